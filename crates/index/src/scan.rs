//! Resumable scans of one shard, each page of which does a bounded amount of work.

use std::io;
use std::ops::Range;

use groupstore_consensus::Reader;
use groupstore_consensus::store::ScanStep;
use groupstore_types::{BucketId, ObjectKey, codec};
use serde::{Deserialize, Serialize};

use crate::keys::{Table, encode_versions_end};
use crate::rows::{KeyVersion, VersionRow};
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

/// Finds the objects that were current at `at_unix_ms`, and differ from what is current now.
pub(crate) fn list_restorable(
    reader: &Reader,
    PrefixScan { bucket_id, prefix, cursor }: PrefixScan,
    at_unix_ms: u64,
) -> io::Result<ScanPage<KeyVersion>> {
    let range = Table::Versions.encode_range(bucket_id, &prefix);
    scan_prefix(reader, range, cursor, |row_key, value, found| {
        let row: VersionRow = codec::decode(value)?;
        if row.get_modified_unix_ms() > at_unix_ms {
            return Ok(ScanStep::Next);
        }
        let object = ObjectKey { bucket_id, key: Table::Versions.decode_key(row_key)?.into() };
        let next_key = encode_versions_end(&object);
        if let VersionRow::Object(row) = row
            && !row.history.was_noncurrent_at(at_unix_ms)
            && reader.find_current(&object)?.is_none_or(|current| {
                current.modified_unix_ms > at_unix_ms && current.value != row.value
            })
        {
            found.push(KeyVersion { key: object.key, version_id: row.get_version().id });
        }
        Ok(ScanStep::Seek(next_key))
    })
}
