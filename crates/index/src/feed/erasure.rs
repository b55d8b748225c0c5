//! Finds the feed entries that name erased keys.

use std::io;

use groupstore_consensus::Reader;
use groupstore_consensus::store::ScanStep;
use groupstore_types::{BucketId, ObjectKey, codec};
use serde::{Deserialize, Serialize};

use super::{ConsumerRequest, Entry, EntryContent, Sequence, encode_entry_successor};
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
    /// The `after` of the next page, if there is one.
    pub next_position: Option<Sequence>,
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
            let Entry { sequence, content, .. } = codec::decode(value)?;
            let key = match content {
                EntryContent::Change(change) => Some(change.key),
                EntryContent::Request {
                    request:
                        ConsumerRequest::CheckKey(key)
                        | ConsumerRequest::ForceKey(key)
                        | ConsumerRequest::RecheckKey(key),
                    ..
                } => Some(key),
                EntryContent::Request { .. } | EntryContent::Erased => None,
            };
            candidates.extend(
                key.filter(|key| self.prefixes.find_prefix(key).is_some()).zip(Some(sequence)),
            );
            visited_count += 1;
            if visited_count < MAX_VISITED_ENTRY_COUNT && candidates.len() < MAX_FOUND_ENTRY_COUNT {
                return Ok(ScanStep::Next);
            }
            found.next_position = Some(sequence);
            Ok(ScanStep::Stop)
        })?;
        for (key, sequence) in candidates {
            if is_key_erased(reader, self.bucket_id, &key)? {
                found.sequences.push(sequence);
            }
        }
        Ok(found)
    }
}
