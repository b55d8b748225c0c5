//! Identifier types.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! define_integer_id {
    ($(#[$doc:meta])* $name:ident($integer:ty)) => {
        $(#[$doc])*
        #[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_integer_id! {
    /// A random nonzero identity, drawn when a node's directory is created. Also its Raft ID.
    NodeId(u64)
}
define_integer_id! {
    /// Issued by the controller when a data directory first registers. Never reused.
    DiskId(u32)
}
define_integer_id! {
    /// Issued by the controller. Never reused, even for the same bucket name.
    BucketId(u32)
}
define_integer_id! {
    /// A hash partition of the index, in `0..shard_count`.
    ShardId(u16)
}

/// Names a group file on one disk. The controller issues a higher `incarnation` at every start,
/// so an ID is never reused, even after the disk is rolled back.
#[derive(
    Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct GroupId {
    pub incarnation: u32,
    pub sequence: u32,
}

impl From<GroupId> for u64 {
    fn from(id: GroupId) -> Self {
        u64::from(id.incarnation) << 32 | u64::from(id.sequence)
    }
}

impl From<u64> for GroupId {
    fn from(file_id: u64) -> Self {
        Self { incarnation: (file_id >> 32) as u32, sequence: file_id as u32 }
    }
}

/// Identifies one uploaded body. Random, and new for every attempt.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlobId(pub [u8; 16]);

/// The deduplication key of a mutation: a hash of the client's ID, credential, bucket and key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RequestId(pub [u8; 16]);

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ObjectKey {
    pub bucket_id: BucketId,
    pub key: String,
}

impl ObjectKey {
    /// Ignores the bucket ID, so a retry finds its request record after its bucket was re-created.
    pub fn compute_shard(&self, shard_count: u16) -> ShardId {
        let hash = twox_hash::XxHash3_64::oneshot(self.key.as_bytes());
        ShardId((hash % u64::from(shard_count)) as u16)
    }
}
