//! The stateless S3 gateway.
//!
//! `server` owns the connections. It passes each request to `pipeline`, which parses, authenticates,
//! authorizes and admits it. One of the `handlers` then runs it on the `object-store` crate.

mod handlers;
mod pipeline;
mod server;

pub use pipeline::{Service, Settings};
pub use server::{
    Capacity, MIN_DESCRIPTOR_LIMIT, Origin, ProxySettings, RequestRecord, ServerOptions, serve_s3,
};
