//! How much of an index disk stays free, and what may be written as that reserve is used up.

use serde::{Deserialize, Serialize};

const MAX_RESERVE_BYTES: u64 = 4 << 30;

/// The free space that deletions, the Raft log and compactions need. The store sizes its files
/// from it.
pub fn compute_space_reserve(capacity_bytes: u64) -> u64 {
    MAX_RESERVE_BYTES.min(capacity_bytes / 4)
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SpaceLevel {
    #[default]
    Normal,
    /// The reserve is in use. Nothing may be added, and anything may be deleted.
    Low,
    /// Half of the reserve is used. A deletion must remove a row, because it adds a request record.
    Critical,
    /// Only an eighth of the reserve is left, for compaction. Clients can only read.
    Exhausted,
}

impl SpaceLevel {
    pub fn from_space(capacity_bytes: u64, free_bytes: u64) -> Self {
        let reserve_bytes = compute_space_reserve(capacity_bytes);
        match free_bytes {
            _ if free_bytes < reserve_bytes / 8 => Self::Exhausted,
            _ if free_bytes < reserve_bytes / 2 => Self::Critical,
            _ if free_bytes < reserve_bytes => Self::Low,
            _ => Self::Normal,
        }
    }
}
