//! One collection of one group.

use groupstore_storage::ScanMode;
use groupstore_types::GroupId;
use tokio::time::Instant;

use super::group::DeadList;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// Only seals the open group, so that it can be fenced and its releases proven.
    Seal,
    /// Frees the large listed records, and reads no record.
    Punch,
    /// Frees all listed records by copying the others.
    Pack,
    /// Frees space by looking up the records that are not listed.
    Scan,
    /// Meets the erasure deadline of a group whose dead records are all listed.
    Erase,
    /// A periodic or requested collection with lookups, at the scrub rate.
    Audit(ScanMode),
    /// Moves the live records to emptier disks.
    Rebalance,
}

impl Purpose {
    /// Whether deletions start it, and it runs as fast as they require.
    pub fn is_reclamation(self) -> bool {
        matches!(self, Self::Seal | Self::Punch | Self::Pack | Self::Scan)
    }

    /// Whether deletions start it, and it may write a copy of the group.
    pub fn is_copy(self) -> bool {
        matches!(self, Self::Pack | Self::Scan)
    }

    /// Whether nothing remains of the records that were released before its start.
    pub fn erases_all_dead_records(self) -> bool {
        self.has_lookups() || self == Self::Erase
    }

    /// Whether it also finds the dead records that are not listed.
    pub fn has_lookups(self) -> bool {
        matches!(self, Self::Scan | Self::Audit(_) | Self::Rebalance)
    }
}

pub struct Job {
    pub group_id: GroupId,
    pub purpose: Purpose,
    /// Whether the previous job of this group failed.
    pub is_retry: bool,
    pub max_length: u64,
    /// `None` if the group may still be open.
    pub sealed_at: Option<Instant>,
    /// No listed record was received later.
    pub listed_at: Instant,
    pub large_records: DeadList,
    pub small_records: DeadList,
    pub unlisted_bytes: u64,
    pub start_unix_ms: u64,
    /// The number of passes that had been requested when the job began.
    pub request_count: u64,
}

impl Job {
    /// Returns the offsets of the records that are proven dead, in ascending order.
    pub fn list_dead_offsets(&self) -> Vec<u64> {
        let mut offsets = [&self.large_records.offsets[..], &self.small_records.offsets].concat();
        offsets.sort_unstable();
        offsets.dedup();
        offsets
    }
}
