//! Answers queries from a snapshot of one shard.
//!
//! Invariant: absence is never reported for a deleted bucket, whose name may have a new ID.

use std::io;

use groupstore_consensus::Reader;
use groupstore_consensus::store::ScanStep;
use groupstore_types::{BlobId, BucketId, DataKey, ObjectKey, VersionId, Versioning, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::bucket_fences::list_bucket_fences;
use crate::buckets::list_usage;
use crate::duplicates::{RequestHistory, find_history};
use crate::expiry::list_expired;
use crate::keys::{
    decode_chunk_index, decode_cleanup_key, encode_bucket_key, encode_chunk_key,
    encode_cleanup_key, encode_data_key_key, encode_deletion_key, encode_object_key,
    encode_part_key, encode_upload_key,
};
use crate::listing::{Listable, list_objects, list_uploads, list_versions, merge_pages};
use crate::protocol::{
    IndexedChunk, ListPage, ListQuery, MergedListing, Query, Rejection, UploadParts,
};
use crate::requests::RequestTable;
use crate::rows::{
    BucketRow, BucketState, CleanupKey, CleanupKind, MAX_UNITS_PER_CHUNK, ObjectRow, VersionRow,
};
use crate::scan::list_restorable;
use crate::versions::RowSource;

const MAX_CLEANUP_KEYS: usize = 256;

pub fn run_query(reader: &Reader, query: Query) -> io::Result<Vec<u8>> {
    Ok(match query {
        Query::Maintenance(query) => crate::maintenance::run_query(reader, query)?,
        Query::Reconciliation(query) => crate::reconciliation::run_query(reader, query)?,
        Query::Feed(query) => crate::feed::run_query(reader, query)?,
        Query::Erasure(query) => crate::erasure::run_query(reader, query)?,
        Query::GetObject(object) => match reader.get_bytes(&encode_object_key(&object))? {
            // `Ok(row)` encodes as `Ok(())` followed by the row.
            Some(row) => [codec::encode(&Ok::<(), Rejection>(())), row].concat(),
            None => encode_response::<()>(reader, object.bucket_id, Err(Rejection::NoSuchKey))?,
        },
        Query::GetVersion { object, version_id } => get_version(reader, &object, version_id)?,
        Query::ListObjects(ListQuery { max_items, .. })
        | Query::ListUploads(ListQuery { max_items, .. })
        | Query::ListVersions(ListQuery { max_items, .. }) => run_listing(
            std::slice::from_ref(reader),
            MergedListing { shard_query: query, max_items },
        )?,
        Query::GetUpload { object, upload_id, first_part_number, max_parts } => {
            let bounds = [first_part_number, u16::MAX].map(|part| encode_part_key(upload_id, part));
            let response = match reader.get(&encode_upload_key(&object, upload_id))? {
                Some(upload) => {
                    Ok(UploadParts { upload, parts: collect_rows(reader, bounds, max_parts)? })
                }
                None => Err(Rejection::NoSuchUpload),
            };
            encode_response(reader, object.bucket_id, response)?
        }
        Query::FindOutcome { object, request } => {
            let current = reader.get(&encode_object_key(&object))?;
            let table = RequestTable::open_snapshot(reader)?;
            let find_row =
                |id, request| table.find_record(id, request, false, |key, _| reader.get(key));
            let history = find_history(&table, current.as_ref(), request, find_row)?;
            codec::encode(&match history {
                RequestHistory::Duplicate(outcome) => Some(outcome),
                RequestHistory::New | RequestHistory::RepeatedId(_) => None,
            })
        }
        Query::FindChunks { blob_id, unit_index, max_count } => {
            codec::encode(&find_chunks(reader, blob_id, unit_index, max_count)?)
        }
        Query::ListCleanupTasks(kind) => codec::encode(&list_cleanup_keys(reader, kind)?),
        Query::GetDataKey(id) => codec::encode(&reader.get::<DataKey>(&encode_data_key_key(id))?),
        Query::ListBucketFences => codec::encode(&list_bucket_fences(reader)?),
        Query::ListExpired(query) => codec::encode(&list_expired(reader, query)?),
        Query::GetUsage => codec::encode(&list_usage(reader)?),
        Query::ListRestorable { scan, at_unix_ms } => {
            codec::encode(&list_restorable(reader, scan, at_unix_ms, u64::MAX)?)
        }
        Query::ListRestorableWithClock { scan, at_unix_ms, now_unix_ms } => {
            codec::encode(&list_restorable(reader, scan, at_unix_ms, now_unix_ms)?)
        }
    })
}

pub fn run_listing(readers: &[Reader], listing: MergedListing) -> io::Result<Vec<u8>> {
    let MergedListing { shard_query, max_items } = listing;
    match &shard_query {
        Query::ListObjects(query) => merge_shards(readers, query, max_items, list_objects),
        Query::ListUploads(query) => merge_shards(readers, query, max_items, list_uploads),
        Query::ListVersions(query) => merge_shards(readers, query, max_items, list_versions),
        _ => Err(io::Error::new(io::ErrorKind::InvalidInput, "shard_query is not a listing")),
    }
}

/// Returns the encoding of a `Result<ListPage<T>, Rejection>`.
fn merge_shards<T: Listable + Serialize>(
    readers: &[Reader],
    query: &ListQuery,
    max_items: usize,
    list_shard: fn(&Reader, &ListQuery, Option<&str>) -> io::Result<ListPage<T>>,
) -> io::Result<Vec<u8>> {
    let mut merged = ListPage { items: Vec::new(), is_truncated: false };
    for reader in readers {
        if is_bucket_deleted(reader, query.bucket_id)? {
            return Ok(codec::encode(&Err::<(), _>(Rejection::BucketDeleted)));
        }
        // The merge would discard every item after the last one of a truncated page.
        let last_item = merged.items.last().filter(|_| merged.is_truncated);
        let page = list_shard(reader, query, last_item.map(|item| item.name.as_str()))?;
        merged = merge_pages(vec![merged, page], max_items);
    }
    Ok(codec::encode(&Ok::<_, Rejection>(merged)))
}

pub(crate) fn is_bucket_deleted(reader: &Reader, bucket_id: BucketId) -> io::Result<bool> {
    Ok(reader.get(&encode_deletion_key(bucket_id))? == Some(BucketState::Deleted))
}

/// Returns the encoding of a `Result<VersionRow, Rejection>`.
fn get_version(
    reader: &Reader,
    object: &ObjectKey,
    version_id: Option<VersionId>,
) -> io::Result<Vec<u8>> {
    /// The variant indexes of `Ok` and `VersionRow::Object`. They spare a GET decoding the row.
    const OBJECT_RESPONSE_PREFIX: &[u8] = &[0, 0];
    let bucket: Option<BucketRow> = reader.get(&encode_bucket_key(object.bucket_id))?;
    let is_versioned = bucket.is_some_and(|bucket| bucket.versioning != Versioning::Unversioned);
    // An object from before its bucket was versioned is the null version.
    let name_version = |row: ObjectRow| {
        let version = is_versioned.then(|| row.get_version());
        VersionRow::Object(ObjectRow { version, ..row })
    };
    let response = if let Some(version_id) = version_id {
        match reader.find_current(object)?.filter(|row| row.get_version().id == version_id) {
            Some(row) => Ok(name_version(row)),
            None => reader.find_version_row(object, version_id)?.ok_or(Rejection::NoSuchVersion),
        }
    } else if let Some(row) = reader.get_bytes(&encode_object_key(object))? {
        return Ok(match is_versioned {
            true => codec::encode(&Ok::<_, Rejection>(name_version(codec::decode(&row)?))),
            false => [OBJECT_RESPONSE_PREFIX, &row].concat(),
        });
    } else if is_versioned {
        reader.find_newest_version_row(object)?.ok_or(Rejection::NoSuchKey)
    } else {
        Err(Rejection::NoSuchKey)
    };
    encode_response(reader, object.bucket_id, response)
}

/// Encodes `response`, or [`Rejection::BucketDeleted`] in its place.
fn encode_response<T: Serialize>(
    reader: &Reader,
    bucket_id: BucketId,
    response: Result<T, Rejection>,
) -> io::Result<Vec<u8>> {
    let is_deleted = is_bucket_deleted(reader, bucket_id)?;
    Ok(codec::encode(&if is_deleted { Err(Rejection::BucketDeleted) } else { response }))
}

fn collect_rows<T: DeserializeOwned>(
    reader: &Reader,
    [start, end]: [Vec<u8>; 2],
    max_rows: usize,
) -> io::Result<Vec<T>> {
    let mut rows = Vec::new();
    if max_rows > 0 {
        reader.scan(&start, &end, &mut |_, value| {
            rows.push(codec::decode(value)?);
            Ok(if rows.len() < max_rows { ScanStep::Next } else { ScanStep::Stop })
        })?;
    }
    Ok(rows)
}

fn find_chunks(
    reader: &Reader,
    blob_id: BlobId,
    unit_index: u32,
    max_count: usize,
) -> io::Result<Vec<IndexedChunk>> {
    let mut chunks = Vec::new();
    let mut start = encode_chunk_key(blob_id, unit_index);
    if reader.get_bytes(&start)?.is_none() {
        start = encode_chunk_key(blob_id, unit_index.saturating_sub(MAX_UNITS_PER_CHUNK - 1));
    }
    reader.scan(&start, &encode_chunk_key(blob_id, u32::MAX), &mut |key, value| {
        let chunk_index = decode_chunk_index(key)?;
        if chunk_index <= unit_index {
            chunks.clear();
        } else if chunks.is_empty() || chunks.len() >= max_count {
            return Ok(ScanStep::Stop);
        }
        chunks.push(IndexedChunk { chunk_index, chunk: codec::decode(value)? });
        Ok(ScanStep::Next)
    })?;
    Ok(chunks)
}

fn list_cleanup_keys(reader: &Reader, kind: CleanupKind) -> io::Result<Vec<CleanupKey>> {
    let encode_bound =
        |elapsed_ms| encode_cleanup_key(CleanupKey { kind, elapsed_ms, id: [0; 16] });
    let mut keys = Vec::new();
    reader.scan(&encode_bound(0), &encode_bound(u64::MAX), &mut |key, _| {
        keys.push(decode_cleanup_key(key)?);
        Ok(if keys.len() < MAX_CLEANUP_KEYS { ScanStep::Next } else { ScanStep::Stop })
    })?;
    Ok(keys)
}
