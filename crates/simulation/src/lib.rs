//! A whole cluster of production nodes on simulated networks, disks and clocks.
//!
//! Invariant: a run is a pure function of its seed.
//!
//! A run alternates between faults under load and recovery. After each round of faults, every
//! gateway must serve requests again, all replicas must catch up and hold identical rows, and full
//! redundancy must return. Then all hosts lose power, every key and version is read, and the whole
//! history is checked: the clients', the webhook's and the second site's.

#[cfg(test)]
mod dead_letter_tests;
pub mod disk;
#[cfg(test)]
mod drain_tests;
mod faults;
#[cfg(test)]
mod lifecycle_tests;
pub mod network;
mod parameters;
pub mod process;
mod production;
pub mod random;
mod replicas;
#[cfg(test)]
mod replication_tests;
mod scenario;
mod workload;
mod world;

pub use faults::Fault;
pub use scenario::{Counters, Summary, run_seed};
pub use world::{Directory, NOW};
