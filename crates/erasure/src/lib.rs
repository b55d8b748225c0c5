//! Erases prefixes on request. It has no HTTP, so the simulation runs it.
//!
//! An [`ErasureClient`] records a request in the controller. The worker on one storage node then
//! takes it through two steps: its `removal` from the index, at once, and a `pass` over the disks,
//! which all removed erasures share. `journal/erasure-queue.md` has the alternatives.

mod client;
mod error;
mod pass;
pub mod receipt;
mod removal;
mod worker;

pub use client::{DEFAULT_DELIVERY_TIMEOUT, ErasureClient, QueueStatus};
pub use worker::run_erasure_worker;
