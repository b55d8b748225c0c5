//! Scripted races and faults in reclamation and repair.

mod foreign_index;
mod harness;
mod reclamation;
mod repair;
mod restart;
mod status;
