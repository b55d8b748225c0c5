//! How much of its disk a node gives to its log and to incoming snapshots. Performs no I/O.

use groupstore_commit_log::DiskSpace;

use crate::store::SpaceLevel;

/// The retained log files take at most this fraction of the disk.
const LOG_DIVISOR: u64 = 16;
/// The open file, and one whose removal has started, add this fraction each.
const FILE_DIVISOR: u64 = 64;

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

    pub fn get_level(self) -> SpaceLevel {
        SpaceLevel::from_space(self.space.total_bytes, self.space.available_bytes)
    }

    /// The number of sealed log files that may be kept for followers.
    pub fn get_max_log_file_count(self) -> u64 {
        match self.get_level() {
            SpaceLevel::Normal => self.space.total_bytes / LOG_DIVISOR / self.log_file_bytes,
            _ => 0,
        }
    }

    pub fn accepts_snapshots(self) -> bool {
        self.get_level() < SpaceLevel::Critical
    }
}
