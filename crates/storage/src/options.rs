//! The limits of one volume.

use std::num::NonZeroUsize;
use std::time::Duration;

use groupstore_commit_log::DEFAULT_IO_TIMEOUT;

/// Enough for every group of a 30 TB disk. A read of any other group first opens its file, and reads
/// its first block to learn whether it is packed.
const MAX_OPEN_FILES: NonZeroUsize = NonZeroUsize::new(32 << 10).unwrap();

#[derive(Debug, Clone, Copy)]
pub struct VolumeOptions {
    pub max_group_bytes: u64,
    pub max_queued_bytes: usize,
    pub max_batch_bytes: usize,
    /// The limit of the reads in progress.
    pub max_read_bytes: usize,
    /// The limit of the cache of recently synced fragments.
    pub max_cached_bytes: usize,
    /// The limit of the record lists in memory. A group with more records is partly scanned.
    pub max_list_bytes: usize,
    /// The limit of the cached descriptors, and also of the reads that hold a descriptor.
    pub max_open_files: NonZeroUsize,
    /// The disk counts as failed while one of its operations is older than this.
    pub io_timeout: Duration,
}

impl VolumeOptions {
    /// The process needs up to about 100 MiB besides its queues.
    pub const MIN_MEMORY_BYTES: usize = 256 << 20;

    /// Divides one disk's `memory_bytes`, at least [`Self::MIN_MEMORY_BYTES`], among its queues.
    /// A third or more is left for the program, the allocator, maintenance and connection buffers.
    pub fn with_memory_budget(memory_bytes: usize) -> Self {
        Self {
            max_group_bytes: 1 << 30,
            max_queued_bytes: memory_bytes / 8,
            max_batch_bytes: (memory_bytes / 16).min(32 << 20),
            max_read_bytes: memory_bytes / 8,
            max_cached_bytes: memory_bytes.saturating_sub(208 << 20) / 3,
            max_list_bytes: (memory_bytes / 64).min(32 << 20),
            max_open_files: MAX_OPEN_FILES,
            io_timeout: DEFAULT_IO_TIMEOUT,
        }
    }

    /// Reads may use a quarter of one disk's `descriptor_count`. The rest is for connections, the
    /// writer and maintenance.
    pub fn limit_descriptors(self, descriptor_count: usize) -> Self {
        let file_count = NonZeroUsize::new(descriptor_count / 8).unwrap_or(NonZeroUsize::MIN);
        Self { max_open_files: file_count.min(MAX_OPEN_FILES), ..self }
    }
}

impl Default for VolumeOptions {
    fn default() -> Self {
        Self::with_memory_budget(1 << 30)
    }
}
