//! Object operations over the storage nodes and the index. It has no HTTP, so the simulation runs it.
//!
//! A request passes `admission`. Then one of the `operations` turns it into index commands and
//! queries, and `transfer` moves its bytes within the memory budget.

mod admission;
mod batches;
mod catalog;
mod catalog_cache;
mod cleanup_worker;
mod context;
mod error;
mod operations;
mod stages;
mod store;
mod thresholds;
mod transfer;

pub use admission::{AdmissionRequest, KeyLimit, KeyLimitSyntaxError, RequestClass, RequestSize};
pub use catalog::Catalog;
pub use cleanup_worker::CleanupWorker;
pub use context::{RequestContext, create_deadline};
pub use error::{CustomerKeyError, ErrorClass, GatewayError, RefusalReason};
pub use operations::*;
pub use stages::StageTimes;
pub use store::{ObjectStore, StoreOptions};
pub use transfer::{ByteStream, DownloadRequest, Reservation};
