//! The stateless S3 gateway.
//!
//! A request passes through `server` (connections) and `s3` (authentication and the S3 protocol)
//! to the `object-store` crate.

pub mod s3;
mod server;

pub use server::{
    Capacity, MIN_DESCRIPTOR_LIMIT, Origin, ProxySettings, RequestRecord, ServerOptions, serve_s3,
};
