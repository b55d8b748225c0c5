//! What a shard stores about each bucket.

use std::ops::AddAssign;

use groupstore_types::Versioning;
use serde::{Deserialize, Serialize};

/// A shard's part in DeleteBucket. It only increases, so a delayed command changes nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum BucketState {
    /// Mutations get a retryable error until the attempt is cancelled.
    Deleting { attempt: u32, is_cancelled: bool },
    /// Permanent, because bucket IDs are never reused.
    Deleted,
}

/// The settings and the counters of a bucket. They share a row, so a log entry needs one lookup.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketRow {
    /// The catalog's revision of `versioning`.
    pub revision: u64,
    pub versioning: Versioning,
    /// The sequence of the shard's newest version in this bucket.
    pub last_sequence: u64,
    #[serde(with = "StoredUsage")]
    pub usage: Usage,
}

/// The count of parts has a row of its own.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Usage")]
struct StoredUsage {
    object_count: u64,
    byte_count: u64,
    noncurrent_count: u64,
    noncurrent_byte_count: u64,
    marker_count: u64,
    #[serde(skip)]
    part_byte_count: u64,
}

/// Sizes are those that clients see.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// The current objects.
    pub object_count: u64,
    pub byte_count: u64,
    /// The noncurrent versions, without delete markers.
    pub noncurrent_count: u64,
    pub noncurrent_byte_count: u64,
    pub marker_count: u64,
    /// The parts of unfinished uploads.
    pub part_byte_count: u64,
}

impl AddAssign for Usage {
    fn add_assign(&mut self, other: Self) {
        self.object_count += other.object_count;
        self.byte_count += other.byte_count;
        self.noncurrent_count += other.noncurrent_count;
        self.noncurrent_byte_count += other.noncurrent_byte_count;
        self.marker_count += other.marker_count;
        self.part_byte_count += other.part_byte_count;
    }
}
