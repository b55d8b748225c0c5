//! Append-only files of checksummed records, written with group commit.
//!
//! Storage nodes keep their group files with it, and index nodes their Raft log.

mod commit_loop;
mod direct_io;
mod disk;
mod format;
mod local_disk;
mod page_cache;
mod queue;
mod reader;
mod sparse;
mod sync_latency;
mod writer;

pub use disk::{Disk, DiskFile, DiskSpace, FORMAT_VERSION, read_state_file, write_state_file};
pub use format::{Record, format_file_name};
pub use local_disk::LocalDisk;
pub use queue::Priority;
pub use reader::{
    CachedRecord, ReadError, ScanEnd, Scanner, StoredRecord, find_cached_record, list_file_ids,
    read_record,
};
pub use sparse::{ScanMode, ScannedRecord, SparseEntry, SparseScanner, erase_records};
pub use sync_latency::{DelayedDisk, SyncLatency};
pub use writer::{AppendError, LogWriter, Position, WriterOptions};
