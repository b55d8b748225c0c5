//! Resumable scans of one shard, each page of which does a bounded amount of work.

use std::io;
use std::ops::Range;

use groupstore_consensus::Reader;
use groupstore_consensus::store::ScanStep;
use groupstore_types::{BlobId, BucketId, ObjectKey, codec};
use serde::{Deserialize, Serialize};

use crate::keys::{CLEANUP_TAG, Table, decode_cleanup_key, encode_blob_key, encode_versions_end};
use crate::rows::{BlobRow, CleanupKey, CleanupTask, KeyVersion, VersionRow};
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

/// Finds the cleanup tasks that must run before no row names a key with the prefix.
pub(crate) fn list_prefix_tasks(
    reader: &Reader,
    PrefixScan { bucket_id, prefix, cursor }: PrefixScan,
) -> io::Result<ScanPage<CleanupKey>> {
    let has_prefix =
        |object: &ObjectKey| object.bucket_id == bucket_id && object.key.starts_with(&prefix);
    let is_blob_selected = |blob_id| {
        let blob: Option<BlobRow> = reader.get(&encode_blob_key(blob_id))?;
        io::Result::Ok(blob.is_some_and(|blob| has_prefix(&blob.object)))
    };
    scan_prefix(
        reader,
        vec![CLEANUP_TAG]..vec![CLEANUP_TAG + 1],
        cursor,
        |row_key, value, found| {
            let key = decode_cleanup_key(row_key)?;
            let is_selected = match codec::decode(value)? {
                CleanupTask::AbortBlob => is_blob_selected(BlobId(key.id))?,
                CleanupTask::AbortUpload(object) => has_prefix(&object),
                // The blobs of one task belong to one key, and the first is removed last.
                CleanupTask::RemoveBlobs(_) => is_blob_selected(BlobId(key.id))?,
                // It does not name its key. Running it early only schedules other tasks.
                CleanupTask::RemoveParts { .. } => true,
            };
            found.extend(is_selected.then_some(key));
            Ok(ScanStep::Next)
        },
    )
}
