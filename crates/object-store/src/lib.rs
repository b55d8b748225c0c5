//! Object operations over the storage nodes and the index. It has no HTTP, so the simulation runs it.

mod catalog;
mod error;
mod housekeeper;
pub mod objects;
pub mod operations;
pub mod s3_errors;

pub use catalog::Catalog;
pub use error::GatewayError;
pub use housekeeper::Housekeeper;
