//! Scripted races and faults in reclamation and repair.

mod harness;
mod reclamation;
mod repair;
mod restart;
