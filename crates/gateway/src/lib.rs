//! The stateless S3 gateway.
//!
//! A request passes through `server` (connections, on `http1`), `s3` (authentication and the S3
//! protocol), `operations` (index commands) and `objects` (the pipelines to storage nodes).

mod catalog;
mod error;
mod http1;
pub mod objects;
pub mod operations;
pub mod s3;
mod server;

pub use catalog::Catalog;
pub use error::GatewayError;
pub use server::{ServerOptions, serve_s3};
