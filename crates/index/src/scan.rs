//! Resumable scans of one shard, each page of which does a bounded amount of work.

use std::io;
use std::ops::Range;

use groupstore_consensus::Reader;
use groupstore_consensus::store::ScanStep;
use groupstore_types::{BucketId, ObjectKey, codec};
use serde::{Deserialize, Serialize};

use crate::keys::{Table, encode_version_key, encode_versions_end};
use crate::rows::{KeyVersion, ObjectRow, VersionRow};
use crate::versions::RowSource;

const MAX_VISITED_ROW_COUNT: usize = 2048;
/// The items of a page become one command.
const MAX_ITEM_COUNT: usize = 256;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ScanPage<T, Cursor = Vec<u8>> {
    pub items: Vec<T>,
    /// `None` at the end of the shard.
    pub next_cursor: Option<Cursor>,
}

/// One page of the rows that concern the keys with a prefix.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PrefixScan {
    pub bucket_id: BucketId,
    pub prefix: String,
    /// Empty for the first page.
    pub cursor: Vec<u8>,
}

/// A version that an undelete selects.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestorableVersion {
    pub version: KeyVersion,
    /// False if the index cannot tell whether the version was current at the undelete's time.
    pub is_certain: bool,
}

/// Calls `visit` with the key and the value of each row from `cursor` on, until the page is full.
pub(crate) fn scan_prefix<T>(
    reader: &Reader,
    range: Range<Vec<u8>>,
    cursor: Vec<u8>,
    mut visit: impl FnMut(&[u8], &[u8], &mut Vec<T>) -> io::Result<ScanStep>,
) -> io::Result<ScanPage<T>> {
    let mut page = ScanPage { items: Vec::new(), next_cursor: None };
    let mut rows = 0..MAX_VISITED_ROW_COUNT;
    reader.scan(&cursor.max(range.start), &range.end, &mut |row_key, value| {
        if rows.next().is_none() || page.items.len() >= MAX_ITEM_COUNT {
            page.next_cursor = Some(row_key.to_vec());
            return Ok(ScanStep::Stop);
        }
        visit(row_key, value, &mut page.items)
    })?;
    Ok(page)
}

/// The versions of one key that are dated after an undelete's time.
#[derive(Default)]
struct SkippedVersions {
    key: String,
    min_unix_ms: u64,
    /// One is dated well after a later version, so it may have been written before the undelete's time.
    has_wrong_time: bool,
}

impl SkippedVersions {
    /// Leaders' clocks may differ by this much without being corrected.
    const MAX_CLOCK_DIFFERENCE_MS: u64 = 2000;

    /// Takes each key's versions from the newest to the oldest.
    fn add_version(&mut self, key: &str, unix_ms: u64) {
        if self.key != key {
            *self = Self { key: key.into(), min_unix_ms: unix_ms, has_wrong_time: false };
        }
        self.has_wrong_time |= unix_ms > self.min_unix_ms + Self::MAX_CLOCK_DIFFERENCE_MS;
        self.min_unix_ms = self.min_unix_ms.min(unix_ms);
    }
}

/// Finds the objects that were current at `at_unix_ms`, and differ from what is current now.
pub(crate) fn list_restorable(
    reader: &Reader,
    PrefixScan { bucket_id, prefix, cursor }: PrefixScan,
    at_unix_ms: u64,
) -> io::Result<ScanPage<RestorableVersion>> {
    let range = Table::Versions.encode_range(bucket_id, &prefix);
    let mut skipped = SkippedVersions::default();
    scan_prefix(reader, range, cursor, |row_key, value, found| {
        let row: VersionRow = codec::decode(value)?;
        let key = Table::Versions.decode_key(row_key)?;
        if row.get_modified_unix_ms() > at_unix_ms {
            skipped.add_version(&key, row.get_modified_unix_ms());
            return Ok(ScanStep::Next);
        }
        let object = ObjectKey { bucket_id, key: key.into() };
        let next_key = encode_versions_end(&object);
        let VersionRow::Object(row) = row else { return Ok(ScanStep::Seek(next_key)) };
        let was_noncurrent = row.history.was_noncurrent_at(at_unix_ms);
        let current = reader.find_current(&object)?;
        if was_noncurrent != Some(true)
            && current.as_ref().is_none_or(|current| {
                current.modified_unix_ms > at_unix_ms && current.value != row.value
            })
        {
            let is_certain = was_noncurrent.is_some()
                && !(skipped.has_wrong_time && skipped.key == object.key)
                && !may_have_lost_successor(reader, &object, &row, current.as_ref())?;
            let version = KeyVersion { key: object.key, version_id: row.get_version().id };
            found.push(RestorableVersion { version, is_certain });
        }
        Ok(ScanStep::Seek(next_key))
    })
}

/// Only its successor tells when a version of format 3 became noncurrent. Any sequence between its own
/// and that of the next existing version may have been a successor that was removed or replaced.
fn may_have_lost_successor(
    reader: &Reader,
    object: &ObjectKey,
    row: &ObjectRow,
    current: Option<&ObjectRow>,
) -> io::Result<bool> {
    let next_sequence = row.get_version().sequence + 1;
    Ok(row.history.is_empty()
        && current.is_none_or(|current| current.get_version().sequence != next_sequence)
        && reader.get_bytes(&encode_version_key(object, next_sequence))?.is_none())
}
