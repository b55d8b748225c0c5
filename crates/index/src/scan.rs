//! Resumable scans of one shard, each page of which does a bounded amount of work.

use std::io;
use std::ops::Range;

use groupstore_consensus::Reader;
use groupstore_consensus::store::ScanStep;
use groupstore_types::{BucketId, ObjectKey, VersionId, codec};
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

/// The changes of one key that are dated after an undelete's time.
#[derive(Default, Serialize, Deserialize)]
struct SkippedChanges {
    key: String,
    min_unix_ms: u64,
    max_unix_ms: u64,
    /// A version is dated well after a later one.
    is_misordered: bool,
    /// The oldest object that a fast clock may have dated, and that is not known to have been
    /// noncurrent at the undelete's time.
    misdated_version_id: Option<VersionId>,
}

/// The decoded [`PrefixScan::cursor`] of an undelete. One key's versions may span many pages.
#[derive(Default, Serialize, Deserialize)]
struct RestorableCursor {
    row_key: Vec<u8>,
    skipped: SkippedChanges,
}

impl SkippedChanges {
    /// Clocks may differ by this much without being corrected.
    const MAX_CLOCK_DIFFERENCE_MS: u64 = 2000;

    fn is_well_after(unix_ms: u64, reference_unix_ms: u64) -> bool {
        unix_ms.saturating_sub(reference_unix_ms) > Self::MAX_CLOCK_DIFFERENCE_MS
    }

    fn new(key: &str) -> Self {
        Self { key: key.into(), min_unix_ms: u64::MAX, ..Self::default() }
    }

    /// Whether `row` is dated well after one of its successors or after `now_unix_ms`.
    fn is_misdated(&self, row: &ObjectRow, now_unix_ms: u64) -> bool {
        // The history also has the successors that are current, or were removed.
        let successor_unix_ms = row.history.find_min_start_unix_ms().unwrap_or(u64::MAX);
        let max_unix_ms = self.min_unix_ms.min(successor_unix_ms).min(now_unix_ms);
        Self::is_well_after(row.modified_unix_ms, max_unix_ms)
    }

    /// Returns the version that may have been current at `at_unix_ms`, although by the dates the key
    /// had no object then. Call it after the key's last visited row.
    fn find_misdated_candidate(
        &self,
        reader: &Reader,
        bucket_id: BucketId,
        at_unix_ms: u64,
    ) -> io::Result<Option<RestorableVersion>> {
        let Some(version_id) = self.misdated_version_id else { return Ok(None) };
        let object = ObjectKey { bucket_id, key: self.key.clone() };
        let row = reader.find_version_row(&object, version_id)?.and_then(VersionRow::into_object);
        let current = reader.find_current(&object)?;
        let version = KeyVersion { key: object.key, version_id };
        Ok(row
            .is_some_and(|row| is_replaced_after(&row, current.as_ref(), at_unix_ms))
            .then_some(RestorableVersion { version, is_certain: false }))
    }

    /// Takes the noncurrent versions from the newest to the oldest.
    fn add_version(&mut self, unix_ms: u64) {
        self.is_misordered |= Self::is_well_after(unix_ms, self.min_unix_ms);
        self.min_unix_ms = self.min_unix_ms.min(unix_ms);
        self.max_unix_ms = self.max_unix_ms.max(unix_ms);
    }

    /// Whether a change after `row` is dated well after a later one or after `now_unix_ms`, so that it
    /// may have been made before the undelete's time.
    fn has_wrong_time(
        &self,
        row: &ObjectRow,
        current: Option<&ObjectRow>,
        now_unix_ms: u64,
    ) -> bool {
        // The history also has the successors that were removed.
        let max_unix_ms = self.max_unix_ms.max(row.history.find_max_start_unix_ms().unwrap_or(0));
        let current_unix_ms = current.map(|current| current.modified_unix_ms);
        self.is_misordered
            || current_unix_ms.is_some_and(|unix_ms| Self::is_well_after(self.max_unix_ms, unix_ms))
            || Self::is_well_after(max_unix_ms.max(current_unix_ms.unwrap_or(0)), now_unix_ms)
    }
}

/// Finds the objects that were current at `at_unix_ms`, and differ from what is current now.
pub(crate) fn list_restorable(
    reader: &Reader,
    PrefixScan { bucket_id, prefix, cursor }: PrefixScan,
    at_unix_ms: u64,
    now_unix_ms: u64,
) -> io::Result<ScanPage<RestorableVersion>> {
    let range = Table::Versions.encode_range(bucket_id, &prefix);
    // A cursor that does not decode, such as the empty one, starts at the first key.
    let RestorableCursor { row_key, mut skipped } = codec::decode(&cursor).unwrap_or_default();
    let mut page = scan_prefix(reader, range, row_key, |row_key, value, found| {
        let row: VersionRow = codec::decode(value)?;
        let key = Table::Versions.decode_key(row_key)?;
        if skipped.key != key {
            found.extend(skipped.find_misdated_candidate(reader, bucket_id, at_unix_ms)?);
            skipped = SkippedChanges::new(&key);
        }
        if row.get_modified_unix_ms() > at_unix_ms {
            if let Some(row) = row.as_object()
                && skipped.is_misdated(row, now_unix_ms)
                && row.history.was_noncurrent_at(at_unix_ms) != Some(true)
            {
                skipped.misdated_version_id = Some(row.get_version().id);
            }
            skipped.add_version(row.get_modified_unix_ms());
            return Ok(ScanStep::Next);
        }
        let object = ObjectKey { bucket_id, key: key.into() };
        let next_key = encode_versions_end(&object);
        let VersionRow::Object(row) = row else { return Ok(ScanStep::Seek(next_key)) };
        let was_noncurrent = row.history.was_noncurrent_at(at_unix_ms);
        if was_noncurrent == Some(true) {
            return Ok(ScanStep::Seek(next_key));
        }
        // A key has one candidate, so that a repeated undelete does not alternate between two.
        skipped.misdated_version_id = None;
        let current = reader.find_current(&object)?;
        if is_replaced_after(&row, current.as_ref(), at_unix_ms) {
            let is_certain = was_noncurrent.is_some()
                && !skipped.has_wrong_time(&row, current.as_ref(), now_unix_ms)
                && !may_have_lost_successor(reader, &object, &row, current.as_ref())?;
            let version = KeyVersion { key: object.key, version_id: row.get_version().id };
            found.push(RestorableVersion { version, is_certain });
        }
        Ok(ScanStep::Seek(next_key))
    })?;
    if page.next_cursor.is_none() {
        page.items.extend(skipped.find_misdated_candidate(reader, bucket_id, at_unix_ms)?);
    }
    let cursor = page.next_cursor.map(|row_key| RestorableCursor { row_key, skipped });
    Ok(ScanPage { items: page.items, next_cursor: cursor.as_ref().map(codec::encode) })
}

/// Whether the key is deleted, or has had another value than that of `row` since after `at_unix_ms`.
fn is_replaced_after(row: &ObjectRow, current: Option<&ObjectRow>, at_unix_ms: u64) -> bool {
    current
        .is_none_or(|current| current.modified_unix_ms > at_unix_ms && current.value != row.value)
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
