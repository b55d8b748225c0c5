//! Scripted races and faults in reclamation and repair.

mod archive;
mod disk_faults;
mod erasure;
mod foreign_index;
mod full_archive;
mod harness;
mod quorum_source;
mod reclamation;
mod recovery;
mod releases;
mod repair;
mod restart;
mod rollback;
mod status;
