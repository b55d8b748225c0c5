//! The timestamps by which two sites order the states of a key.
//!
//! Invariant: in a bucket that has a timestamp floor, each change by a client gets a timestamp above
//! those of the state that it replaces, whatever the clocks show. A replicated change keeps the
//! timestamps of its original. A bucket gets its floor when it is first replicated in either direction.
//! An absent key has no timestamps, so its next write only reaches the floor, which is bounded.
//!
//! The changes that one site makes to a key within one millisecond share a timestamp, and the site's
//! log orders them. So the highest timestamp of a shard advances no faster than its clock.

use std::io;

use groupstore_consensus::Reader;
use groupstore_consensus::store::ScanStep;
use groupstore_types::object::{ReplicaOrigin, RequestSource, Timestamps};
use groupstore_types::{BucketId, ObjectKey};
use serde::{Deserialize, Serialize};

use crate::keys::RowTag;
use crate::rows::ObjectRow;
use crate::versions::RowSource;

/// Where and when a row's object was chosen for its key, and its tags were set.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowOrigins {
    pub content: ReplicaOrigin,
    pub tags: ReplicaOrigin,
    /// Whether the version became current through the deletion of a later one.
    pub is_promoted: bool,
}

impl RowOrigins {
    pub(crate) fn from_write(origin: ReplicaOrigin) -> Self {
        Self { content: origin, tags: origin, is_promoted: false }
    }

    pub fn get_timestamps(self) -> Timestamps {
        Timestamps {
            content_unix_ms: self.content.modified_unix_ms,
            tags_unix_ms: self.tags.modified_unix_ms,
        }
    }
}

impl ObjectRow {
    /// Where and when the version was written.
    pub fn get_written_origin(&self) -> ReplicaOrigin {
        let local = ReplicaOrigin::create_local(self.modified_unix_ms);
        match self.origins.as_deref() {
            Some(origins) if !origins.is_promoted => origins.content,
            _ => self.request.source.get_origin().unwrap_or(local),
        }
    }

    pub fn get_origins(&self) -> RowOrigins {
        self.origins.as_deref().copied().unwrap_or_else(|| {
            let mut origins = RowOrigins::from_write(self.get_written_origin());
            if let RequestSource::ConditionalReplica(write) = self.request.source {
                origins.tags.modified_unix_ms = write.tags_unix_ms;
            }
            origins
        })
    }

    /// Whether this site issued the row's highest timestamp while its clock showed `unix_ms`.
    pub(crate) fn has_local_change_at(&self, unix_ms: u64) -> bool {
        let RowOrigins { content, tags, is_promoted } = self.get_origins();
        let changed_unix_ms = if tags != content {
            // Only the timestamp of a change of tags is stored, which may be ahead of its time.
            Some(tags.modified_unix_ms)
        } else if is_promoted {
            self.history.find_promotion_unix_ms()
        } else {
            Some(self.modified_unix_ms)
        };
        tags.site_id == ReplicaOrigin::LOCAL_SITE_ID && changed_unix_ms == Some(unix_ms)
    }

    /// Stores `origins` only if they differ from the present ones.
    pub(crate) fn set_origins(&mut self, origins: RowOrigins) {
        if origins != self.get_origins() {
            self.origins = Some(Box::new(origins));
        }
    }
}

/// Reads all that replication needs of a key, from one snapshot.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct GetKeyRecord(pub ObjectKey);

#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRecord {
    pub row: Option<ObjectRow>,
    /// The timestamp of the key's latest object that was removed as unreadable.
    pub lost_unix_ms: Option<u64>,
    /// See [`super::FeedState::revision`].
    pub revision: u64,
}

impl GetKeyRecord {
    pub(super) fn run(&self, reader: &Reader, revision: u64) -> io::Result<KeyRecord> {
        let row = reader.find_current(&self.0)?;
        Ok(KeyRecord { row, lost_unix_ms: reader.get(&encode_loss_key(&self.0))?, revision })
    }
}

/// Whether any key of the bucket has a [`KeyRecord::lost_unix_ms`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct HasLosses(pub BucketId);

impl HasLosses {
    pub(super) fn run(&self, reader: &Reader) -> io::Result<bool> {
        let [start, end] = [0, 1].map(|tag| [&encode_floor_key(self.0)[..], &[tag]].concat());
        let mut has_loss = false;
        reader.scan(&start, &end, &mut |_, _| {
            has_loss = true;
            Ok(ScanStep::Stop)
        })?;
        Ok(has_loss)
    }
}

/// The keys of the bucket's losses and erased keys start with it.
pub(crate) fn encode_floor_key(bucket_id: BucketId) -> Vec<u8> {
    [&[RowTag::FeedState as u8, 8][..], &bucket_id.0.to_be_bytes()].concat()
}

/// Has a hash of the key, so that the name of a removed object is not stored.
pub(crate) fn encode_loss_key(object: &ObjectKey) -> Vec<u8> {
    let hash = twox_hash::XxHash3_64::oneshot(object.key.as_bytes());
    [&encode_floor_key(object.bucket_id)[..], &[0], &hash.to_be_bytes()].concat()
}
