//! The storage node: appends fragments to group files and reads them back.
//!
//! It keeps no index of its own. A record describes itself, and a read names what it expects,
//! so start-up scans nothing and memory does not grow with the object count.

pub mod protocol;
mod service;
mod volume;

pub use service::add_storage_handlers;
pub use volume::{GROUP_FILE_EXTENSION, Volume, VolumeOptions};
