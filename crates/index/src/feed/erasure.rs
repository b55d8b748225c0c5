//! Finds the feed entries that name erased keys, and keeps what a replication needs of them.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use groupstore_consensus::store::ScanStep;
use groupstore_consensus::{Reader, Transaction};
use groupstore_types::{BucketId, ObjectKey, codec};
use serde::{Deserialize, Serialize};

use super::{
    ConsumerRequest, Entry, EntryContent, FeedState, Sequence, encode_entry_successor,
    encode_floor_key, encode_state_key,
};
use crate::erasure::PrefixSet;
use crate::versions::RowSource;

const MAX_VISITED_ENTRY_COUNT: usize = 8192;
const MAX_FOUND_ENTRY_COUNT: usize = 512;

/// The entries in `after..=through`, without `after`, whose keys have one of `prefixes` and are erased.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FindErasedEntries {
    pub bucket_id: BucketId,
    pub prefixes: PrefixSet,
    pub after: Sequence,
    pub through: Sequence,
}

#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErasedEntries {
    /// In ascending order.
    pub sequences: Vec<Sequence>,
    /// The timestamp of each key's latest change of its current object among these entries.
    pub change_timestamps: BTreeMap<String, u64>,
    /// The `after` of the next page, if there is one.
    pub next_position: Option<Sequence>,
}

/// A hash of a key's name, which is keyed by a secret that the index does not hold.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct KeyDigest(pub [u8; 16]);

/// An erased key whose deletion may not have reached a replication's target. Replication stores its
/// other facts about a key whose name must not be stored in the same form, under other digests.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ErasedKey {
    pub digest: KeyDigest,
    pub deleted_unix_ms: u64,
}

/// Returns the highest [`ErasedKey::deleted_unix_ms`] of `digests`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct GetErasedKey {
    pub bucket_id: BucketId,
    pub digests: Vec<KeyDigest>,
}

impl GetErasedKey {
    pub(super) fn run(&self, reader: &Reader) -> io::Result<Option<u64>> {
        self.digests.iter().try_fold(None, |max_unix_ms, digest| {
            Ok(max_unix_ms.max(reader.get(&digest.encode_key(self.bucket_id))?))
        })
    }
}

impl KeyDigest {
    /// Of a digest in [`crate::erasure::ErasureStep::RemoveReplicatedVersions`]. Its record has the
    /// highest timestamp of the key's erased versions that another site had written.
    pub fn derive_copy_digest(self) -> Self {
        Self(self.0.map(|byte| !byte))
    }

    pub(super) fn encode_key(self, bucket_id: BucketId) -> Vec<u8> {
        [&encode_floor_key(bucket_id)[..], &[1], &self.0].concat()
    }
}

impl ErasedKey {
    pub(crate) fn store(
        self,
        transaction: &mut Transaction,
        bucket_id: BucketId,
    ) -> io::Result<()> {
        let row_key = self.digest.encode_key(bucket_id);
        if transaction.get(&row_key)? < Some(self.deleted_unix_ms) {
            transaction.put(row_key, &self.deleted_unix_ms);
        }
        Ok(())
    }
}

pub(super) fn encode_retention_key(bucket_id: BucketId) -> Vec<u8> {
    [&encode_floor_key(bucket_id)[..], &[2]].concat()
}

/// The bucket's timestamp floor, losses and erased keys.
pub(crate) fn encode_record_range(bucket_id: BucketId) -> Range<Vec<u8>> {
    let start = encode_floor_key(bucket_id);
    let end = [&start[..], &[u8::MAX]].concat();
    start..end
}

/// Whether a replication may still owe its target the deletions of the bucket's erased keys.
pub(crate) fn are_records_needed(
    transaction: &Transaction,
    bucket_id: BucketId,
) -> io::Result<bool> {
    let state: Option<FeedState> = transaction.get(&encode_state_key(bucket_id))?;
    Ok(state.is_some_and(|state| !state.cursors.is_empty())
        && transaction.get::<()>(&encode_retention_key(bucket_id))?.is_some())
}

/// A key that was written again is not erased: its name is stored anyway, and its consumers need it.
pub(super) fn is_key_erased(
    rows: &impl RowSource,
    bucket_id: BucketId,
    key: &str,
) -> io::Result<bool> {
    let object = ObjectKey { bucket_id, key: key.into() };
    Ok(rows.find_current(&object)?.is_none() && rows.find_newest_version_row(&object)?.is_none())
}

impl FindErasedEntries {
    pub(super) fn run(&self, reader: &Reader) -> io::Result<ErasedEntries> {
        let mut found = ErasedEntries::default();
        if self.after >= self.through {
            return Ok(found);
        }
        let [start, end] =
            [self.after, self.through].map(|bound| encode_entry_successor(self.bucket_id, bound));
        let mut candidates = Vec::new();
        let mut visited_count = 0;
        reader.scan(&start, &end, &mut |_, value| {
            let Entry { sequence, content, unix_time_ms, .. } = codec::decode(value)?;
            let mut timestamp = None;
            let key = match content {
                EntryContent::Change(change) => {
                    let unix_ms = change.timestamps.map_or(0, |x| x.content_unix_ms);
                    timestamp = change.affects_current.then_some(unix_ms.max(unix_time_ms));
                    Some(change.key)
                }
                EntryContent::Request {
                    request:
                        ConsumerRequest::CheckKey(key)
                        | ConsumerRequest::ForceKey(key)
                        | ConsumerRequest::RecheckKey(key),
                    ..
                } => Some(key),
                EntryContent::Request { .. } | EntryContent::Erased => None,
            };
            let key = key.filter(|key| self.prefixes.find_prefix(key).is_some());
            candidates.extend(key.map(|key| (key, sequence, timestamp)));
            visited_count += 1;
            if visited_count < MAX_VISITED_ENTRY_COUNT && candidates.len() < MAX_FOUND_ENTRY_COUNT {
                return Ok(ScanStep::Next);
            }
            found.next_position = Some(sequence);
            Ok(ScanStep::Stop)
        })?;
        for (key, sequence, timestamp) in candidates {
            if is_key_erased(reader, self.bucket_id, &key)? {
                found.sequences.push(sequence);
                found.change_timestamps.extend(timestamp.map(|unix_ms| (key, unix_ms)));
            }
        }
        Ok(found)
    }
}
