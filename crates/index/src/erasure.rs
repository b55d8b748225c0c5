//! What each erasure has removed from a shard, so that a repeated one reports the whole.
//!
//! Invariant: a record changes in the same command as the rows that it counts, so each is counted
//! once, however often a command is repeated. No record holds a key or a prefix.

use std::ops::AddAssign;

use groupstore_types::BucketId;
use serde::{Deserialize, Serialize};

use crate::keys::RowTag;
use crate::protocol::{KeyVersion, Query};
use crate::queries::ShardQuery;
use crate::rows::CleanupKey;

/// A keyed hash of the bucket ID and the prefix.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErasureId(pub [u8; 16]);

impl ErasureId {
    pub(crate) fn encode_key(self) -> Vec<u8> {
        [&[RowTag::FeedState as u8, 4][..], &self.0].concat()
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum ErasureStep {
    /// Removes those of `versions` that exist.
    RemoveVersions { bucket_id: BucketId, versions: Vec<KeyVersion> },
    /// Does a bounded amount of these tasks, at any age. Answers `Done` once all are finished.
    FinishTasks(Vec<CleanupKey>),
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErasureRecord {
    /// `None` if nothing was removed.
    pub first_removal_unix_ms: Option<u64>,
    pub version_count: u64,
    pub marker_count: u64,
    pub upload_count: u64,
    /// The size of the versions.
    pub byte_count: u64,
}

impl ErasureRecord {
    /// The versions, delete markers and uploads together.
    pub fn count_items(&self) -> u64 {
        self.version_count + self.marker_count + self.upload_count
    }
}

impl AddAssign for ErasureRecord {
    fn add_assign(&mut self, other: Self) {
        let times = [self.first_removal_unix_ms, other.first_removal_unix_ms];
        self.first_removal_unix_ms = times.into_iter().flatten().min();
        self.version_count += other.version_count;
        self.marker_count += other.marker_count;
        self.upload_count += other.upload_count;
        self.byte_count += other.byte_count;
    }
}

pub struct GetErasure(pub ErasureId);

impl ShardQuery for GetErasure {
    type Response = Option<ErasureRecord>;

    fn into_query(self) -> Query {
        Query::GetErasure(self.0)
    }
}
