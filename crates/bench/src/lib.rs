//! An S3 load generator that works against any S3 endpoint and checks every answer.

pub mod bodies;
pub mod client;
mod command;
mod cycle;
pub mod keys;
mod load;
mod options;
mod pool;
mod recorder;
mod report;
mod requests;
mod signer;

pub use command::run_benchmark;
pub use options::{BenchOptions, TargetOptions};
