//! The storage node: appends fragments to group files and reads them back.
//!
//! It keeps no index of its own. A record describes itself, and a read names what it expects,
//! so start-up scans nothing and memory does not grow with the object count.

mod groups;
mod packed;
pub mod protocol;
mod recent;
mod service;
mod space;
mod volume;

pub use groups::{GroupEntry, GroupScanner, GroupStatus, ScannedFragment};
pub use groupstore_commit_log::{AppendError, Priority, ScanMode};
pub use packed::GRANULE_LENGTH;
pub use service::add_storage_handlers;
pub use volume::{GROUP_FILE_EXTENSION, Volume, VolumeOptions};
