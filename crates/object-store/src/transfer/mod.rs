//! Moves bodies between clients and storage nodes, within the memory budget.
//!
//! Invariant: a transfer that makes progress is never cut to free memory. Under pressure an upload
//! stores shorter chunks, and a download reads shorter windows.

mod backlog;
mod buffer;
pub(crate) mod checksum;
mod crc_combination;
mod document;
mod download;
mod etag_check;
mod forecast;
mod key_memory;
mod loss;
mod md5;
mod memory;
mod planner;
mod progress;
mod receive;
mod registry;
mod throughput;
mod upload;
mod window;

pub use download::{ByteStream, DownloadRequest};
pub(crate) use loss::LossMonitor;
pub use memory::Reservation;
pub(crate) use memory::{BodyMemory, Stage};
pub(crate) use progress::ProgressClock;
pub(crate) use registry::{DownloadRegistry, ListDownloads};
pub(crate) use upload::StoredBody;

pub(crate) use self::md5::Md5Batcher;
