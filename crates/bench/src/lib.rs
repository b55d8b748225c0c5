//! An S3 load generator that works against any S3 endpoint and checks every answer.

pub mod bodies;
pub mod client;
mod command;
pub mod keys;
mod load;
mod options;
mod recorder;
mod report;
mod signer;
mod worker;

pub use command::run_benchmark;
pub use options::{BenchOptions, TargetOptions};
