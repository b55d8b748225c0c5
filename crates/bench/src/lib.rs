//! An S3 load generator that works against any S3 endpoint and checks every answer.

mod bodies;
pub mod client;
mod command;
mod keys;
mod load;
mod options;
mod report;
mod signer;

pub use command::run_benchmark;
pub use options::{BenchOptions, TargetOptions};
