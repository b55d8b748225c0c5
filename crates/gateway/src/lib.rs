//! The stateless S3 gateway.
//!
//! A request passes through three layers: `server` (HTTP), `s3` (authentication and the S3
//! protocol) and `objects` (the pipelines to storage nodes and the index, free of HTTP).

mod catalog;
mod error;
pub mod objects;
pub mod operations;
pub mod s3;
mod server;

pub use catalog::Catalog;
pub use error::GatewayError;
pub use server::serve_s3;
