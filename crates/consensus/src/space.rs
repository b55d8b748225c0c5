//! How much of its disk a node gives to its log and to incoming snapshots. Performs no I/O.

use groupstore_commit_log::DiskSpace;

/// The retained log files take at most this fraction of the disk.
const LOG_DIVISOR: u64 = 16;
/// The open file, and one whose removal has started, add this fraction each.
const FILE_DIVISOR: u64 = 64;
/// Below this fraction of free space, or [`MAX_LOW_SPACE_BYTES`], no applied entries are retained.
/// Below half as much, snapshots are refused. Uploads are refused at a still lower level.
const LOW_SPACE_DIVISOR: u64 = 8;
const MAX_LOW_SPACE_BYTES: u64 = 16 << 30;

#[derive(Clone, Copy)]
pub struct SpaceBudget {
    pub space: DiskSpace,
    pub log_file_bytes: u64,
}

impl SpaceBudget {
    pub fn new(space: DiskSpace, max_log_file_bytes: u64) -> Self {
        Self {
            space,
            log_file_bytes: (space.total_bytes / FILE_DIVISOR).clamp(1, max_log_file_bytes),
        }
    }

    fn get_low_space_bytes(self) -> u64 {
        MAX_LOW_SPACE_BYTES.min(self.space.total_bytes / LOW_SPACE_DIVISOR)
    }

    /// The number of sealed log files that may be kept for followers.
    pub fn get_max_log_file_count(self) -> u64 {
        match self.space.available_bytes < self.get_low_space_bytes() {
            true => 0,
            false => self.space.total_bytes / LOG_DIVISOR / self.log_file_bytes,
        }
    }

    pub fn accepts_snapshots(self) -> bool {
        self.space.available_bytes >= self.get_low_space_bytes() / 2
    }
}
