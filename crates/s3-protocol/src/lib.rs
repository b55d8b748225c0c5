//! The S3 wire protocol. It performs no I/O and reads no clock: callers pass in the time, the
//! secret key and a source of body bytes.
//!
//! A request is parsed once into a [`Head`], and routed once to an [`Operation`]. What the request
//! may do, and which body it has, follow from that value alone.

pub mod attributes;
mod aws_chunked;
pub mod body;
pub mod checksums;
pub mod conditions;
mod copy_source;
pub mod encryption;
mod errors;
pub mod form;
mod form_disposition;
mod form_policy;
mod head;
pub mod headers;
pub mod operation;
pub mod policy;
mod query;
pub mod request_id;
pub mod signing;
pub mod timestamps;
pub mod versions;
pub mod xml;

pub use copy_source::CopySource;
pub use errors::{ErrorCode, S3Error, S3Result};
pub use head::{Domains, Head, check_key, encode_key};
pub use operation::Operation;
pub use query::Query;

/// All buckets and objects belong to this one account.
pub const OWNER_ID: &str = "groupstore";
