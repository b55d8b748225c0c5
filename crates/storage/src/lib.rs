//! The storage node: appends fragments to group files and reads them back.
//!
//! It keeps no index of its own. A record describes itself, and a read names what it expects,
//! so start-up scans nothing and memory does not grow with the object count.

mod groups;
mod health;
mod list_store;
mod options;
mod packed;
mod packing;
pub mod protocol;
mod rate_limit;
mod recent;
mod record_list;
pub mod record_search;
mod scanner;
mod service;
mod space;
mod unreadable;
mod volume;

pub use groups::GroupStatus;
pub use groupstore_commit_log::{AppendError, MIN_ALIGNED_LENGTH, Priority, ScanMode};
pub use health::probe_disk;
pub use options::VolumeOptions;
pub use packed::GRANULE_LENGTH;
pub use record_list::SmallRecordSizes;
pub use scanner::{GroupEntry, GroupScanner, ScannedFragment};
pub use service::add_storage_handlers;
pub use space::AppendPurpose;
pub use volume::{Fragment, GROUP_FILE_EXTENSION, Volume};
