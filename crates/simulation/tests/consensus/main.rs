//! Scripted faults against consensus nodes on a simulated network, disks and clock.

mod applying;
mod clocks;
mod disk_faults;
mod elections;
mod failover;
mod harness;
mod log;
mod membership;
mod merged_queries;
mod old_disks;
mod power_loss;
mod recovery;
mod rocks_directory;
mod table;
