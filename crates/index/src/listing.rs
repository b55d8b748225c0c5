//! Lists one shard, and merges the pages of all shards into key order.
//!
//! A listing with an `end_name` omits the keys from that name on, and does not count them as a
//! truncation. The name is that of an item of another shard. No key is in two shards, so every
//! omitted item follows that item, or is the same common prefix.

use std::io;

use groupstore_consensus::Reader;
use groupstore_consensus::store::{RowVisitor, ScanStep};
use groupstore_types::{ObjectKey, codec};
use serde::de::DeserializeOwned;

use crate::buckets::is_known_empty;
use crate::keys::{Table, encode_version_key, get_prefix_end};
use crate::protocol::{ListItem, ListPage, ListQuery, Query};
use crate::rows::{
    ObjectSummary, UploadSummary, VersionRow, VersionSummary, decode_leading_fields,
};
use crate::upload_listing::{UploadScanner, decode_uploads_start, encode_uploads_start};
use crate::versions::RowSource;

/// For a short listing whose keys are spread evenly over the shards.
const MAX_SECOND_ROUND_PROBABILITY: f64 = 0.025;

/// What a listing returns for each row.
pub trait Listable: DeserializeOwned + Clone {
    fn create_query(query: ListQuery) -> Query;

    /// Orders the items of one key.
    fn get_rank(&self) -> u128;

    /// The [`ListQuery::start`] that continues after this item of the key `name`.
    fn encode_successor(&self, name: &str) -> Vec<u8>;
}

impl Listable for ObjectSummary {
    fn create_query(query: ListQuery) -> Query {
        Query::ListObjects(query)
    }

    fn get_rank(&self) -> u128 {
        0
    }

    fn encode_successor(&self, name: &str) -> Vec<u8> {
        format!("{name}\0").into()
    }
}

impl Listable for UploadSummary {
    fn create_query(query: ListQuery) -> Query {
        Query::ListUploads(query)
    }

    fn get_rank(&self) -> u128 {
        u128::from_be_bytes(self.upload_id.0)
    }

    fn encode_successor(&self, name: &str) -> Vec<u8> {
        encode_uploads_start(name, &self.upload_id.to_string())
    }
}

impl Listable for VersionSummary {
    fn create_query(query: ListQuery) -> Query {
        Query::ListVersions(query)
    }

    fn get_rank(&self) -> u128 {
        (!self.version.sequence).into()
    }

    fn encode_successor(&self, name: &str) -> Vec<u8> {
        encode_versions_start(name, self.version.sequence)
    }
}

/// Precedes the sequence in the start of a listing of versions. UTF-8 has no such byte.
const SEQUENCE_SEPARATOR: u8 = 0xfe;

/// The [`ListQuery::start`] of the versions of `name` below `end_sequence`, and of all later keys.
pub fn encode_versions_start(name: &str, end_sequence: u64) -> Vec<u8> {
    match end_sequence.checked_sub(1) {
        Some(sequence) => {
            [name.as_bytes(), &[SEQUENCE_SEPARATOR], &sequence.to_be_bytes()].concat()
        }
        None => format!("{name}\0").into(),
    }
}

/// Returns the key and the highest sequence of a `start` that is among the versions of a key.
fn decode_versions_start(start: &[u8]) -> Option<(&str, u64)> {
    let (name, sequence) = start.split_last_chunk()?;
    let name = str::from_utf8(name.strip_suffix(&[SEQUENCE_SEPARATOR])?).ok()?;
    Some((name, u64::from_be_bytes(*sequence)))
}

impl<T: Listable> ListItem<T> {
    /// The `start` of the listing that continues after this item.
    pub fn get_successor(&self) -> Vec<u8> {
        match &self.summary {
            Some(summary) => summary.encode_successor(&self.name),
            None => get_prefix_end(&self.name),
        }
    }

    fn get_position(&self) -> (&str, Option<u128>) {
        (&self.name, self.summary.as_ref().map(T::get_rank))
    }
}

pub fn list_objects(
    reader: &Reader,
    query: &ListQuery,
    end_name: Option<&str>,
) -> io::Result<ListPage<ObjectSummary>> {
    let summarize = |_: &str, row: &[u8]| decode_leading_fields(row);
    list_rows(reader, Table::Objects, query, Vec::new(), end_name, summarize)
}

pub fn list_uploads(
    reader: &Reader,
    query: &ListQuery,
    end_name: Option<&str>,
) -> io::Result<ListPage<UploadSummary>> {
    let summarize = |_: &str, row: &[u8]| decode_leading_fields(row);
    // An upload's row key continues with a NUL, so it may follow such a name that its key precedes.
    let end_name = end_name.filter(|name| !name.contains('\0'));
    let mut key_query = query.clone();
    if let Some((name, _)) = decode_uploads_start(&query.start) {
        key_query.start = [name, b"\0"].concat();
    }
    let scan = |start: &[u8], end: &[u8], visit: &mut RowVisitor| {
        UploadScanner::new(reader, query).scan_rows(start, end, visit)
    };
    list_scanned_rows(reader, Table::Uploads, &key_query, Vec::new(), end_name, summarize, scan)
}

/// Merges the object rows with the version rows.
pub fn list_versions(
    reader: &Reader,
    query: &ListQuery,
    end_name: Option<&str>,
) -> io::Result<ListPage<VersionSummary>> {
    let create_object = |key: &str| ObjectKey { bucket_id: query.bucket_id, key: key.into() };
    let mut key_query = query.clone();
    let mut min_object_key = Vec::new();
    let mut min_version_key = Vec::new();
    if let Some((name, max_sequence)) = decode_versions_start(&query.start) {
        let object = create_object(name);
        // minio-go keeps an earlier version marker if a page ends with a common prefix.
        let is_in_common_prefix = !query.delimiter.is_empty()
            && name.strip_prefix(&query.prefix).is_some_and(|rest| rest.contains(&query.delimiter));
        key_query.start =
            if is_in_common_prefix { format!("{name}\0").into() } else { name.into() };
        min_version_key = encode_version_key(&object, max_sequence);
        let current = reader.find_current(&object)?;
        if current.is_some_and(|row| row.get_version().sequence > max_sequence) {
            let next_name = format!("{name}\0");
            min_object_key = Table::Objects.encode_bound(query.bucket_id, next_name.as_bytes());
        }
    }
    let current =
        list_rows(reader, Table::Objects, &key_query, min_object_key, end_name, |_, row| {
            Ok(VersionSummary::new(VersionRow::Object(codec::decode(row)?), true))
        })?;
    let mut previous_key = String::new();
    let others =
        list_rows(reader, Table::Versions, &key_query, min_version_key, end_name, |key, row| {
            let row: VersionRow = codec::decode(row)?;
            let is_latest =
                key != previous_key && is_latest_marker(reader, &create_object(key), &row)?;
            key.clone_into(&mut previous_key);
            Ok(VersionSummary::new(row, is_latest))
        })?;
    Ok(merge_pages(vec![current, others], query.max_items))
}

fn is_latest_marker(reader: &Reader, object: &ObjectKey, row: &VersionRow) -> io::Result<bool> {
    Ok(row.as_object().is_none()
        && reader.find_current(object)?.is_none()
        && reader.find_newest_version_row(object)?.as_ref() == Some(row))
}

/// Skips the rows below `min_row_key`. `summarize` gets each object key and its encoded row.
fn list_rows<T>(
    reader: &Reader,
    table: Table,
    query: &ListQuery,
    min_row_key: Vec<u8>,
    end_name: Option<&str>,
    summarize: impl FnMut(&str, &[u8]) -> io::Result<T>,
) -> io::Result<ListPage<T>> {
    let scan = |start: &[u8], end: &[u8], visit: &mut RowVisitor| reader.scan(start, end, visit);
    list_scanned_rows(reader, table, query, min_row_key, end_name, summarize, scan)
}

/// `scan` must visit the rows in the order of their object keys.
fn list_scanned_rows<T>(
    reader: &Reader,
    table: Table,
    query: &ListQuery,
    min_row_key: Vec<u8>,
    end_name: Option<&str>,
    mut summarize: impl FnMut(&str, &[u8]) -> io::Result<T>,
    scan: impl FnOnce(&[u8], &[u8], &mut RowVisitor) -> io::Result<()>,
) -> io::Result<ListPage<T>> {
    let ListQuery { bucket_id, prefix, delimiter, start, max_items } = query;
    let range = table.encode_range(*bucket_id, prefix);
    let start_key = range.start.max(table.encode_bound(*bucket_id, start)).max(min_row_key);
    let mut page = ListPage { items: Vec::new(), is_truncated: false };
    let end_key =
        end_name.map_or(range.end, |name| table.encode_bound(*bucket_id, name.as_bytes()));
    if start_key >= end_key || is_known_empty(reader, *bucket_id, table)? {
        return Ok(page);
    }
    scan(&start_key, &end_key, &mut |row_key, value| {
        let key = table.decode_key(row_key)?;
        let Some(rest) = key.strip_prefix(prefix) else { return Ok(ScanStep::Next) };
        let delimiter_index = if delimiter.is_empty() { None } else { rest.find(delimiter) };
        let common_prefix =
            delimiter_index.map(|index| &key[..prefix.len() + index + delimiter.len()]);
        let step = common_prefix.map_or(ScanStep::Next, |name| {
            ScanStep::Seek(table.encode_range(*bucket_id, name).end)
        });
        if common_prefix.is_some_and(|name| name.as_bytes() < start.as_slice()) {
            return Ok(step);
        }
        if page.items.len() == *max_items {
            page.is_truncated = true;
            return Ok(ScanStep::Stop);
        }
        page.items.push(match common_prefix {
            Some(name) => ListItem { name: name.into(), summary: None },
            None => ListItem { summary: Some(summarize(&key, value)?), name: key.into() },
        });
        Ok(step)
    })?;
    Ok(page)
}

/// The page size at which one round over `shard_count` shards nearly always yields `item_count`
/// items: the mean share of a shard plus four standard deviations, or less if that mean is small.
pub fn compute_shard_page_size(item_count: usize, shard_count: usize) -> usize {
    let mean = item_count.div_ceil(shard_count);
    let max_page_size = item_count.min(mean + 4 * mean.isqrt() + 2);
    // Bounds the probability that `page_size` of the items are in one shard.
    let mut probability = shard_count as f64;
    let is_sufficient = |page_size: &usize| {
        probability *= item_count as f64 / (shard_count * page_size) as f64;
        probability <= MAX_SECOND_ROUND_PROBABILITY
    };
    (1..max_page_size).find(is_sufficient).unwrap_or(max_page_size)
}

/// Merges shard pages up to the smallest last item of a truncated page. Beyond that item, the
/// truncated shard may hold keys that were not fetched.
pub fn merge_pages<T: Listable>(pages: Vec<ListPage<T>>, max_items: usize) -> ListPage<T> {
    let truncated_pages = pages.iter().filter(|page| page.is_truncated);
    let last_items = truncated_pages.filter_map(|page| page.items.last());
    let limit = last_items.min_by_key(|item| item.get_position()).cloned();
    let limit = limit.as_ref().map(ListItem::get_position);
    let mut pages = pages.into_iter();
    let mut items = pages.next().map_or_else(Vec::new, |page| page.items);
    pages.for_each(|page| items.extend(page.items));
    items.sort_by(|left, right| left.get_position().cmp(&right.get_position()));
    items.dedup_by(|left, right| left.get_position() == right.get_position());
    if let Some(limit) = limit {
        items.truncate(items.partition_point(|item| item.get_position() <= limit));
    }
    let is_truncated = limit.is_some() || items.len() > max_items;
    items.truncate(max_items);
    ListPage { items, is_truncated }
}

#[cfg(test)]
mod tests {
    use groupstore_types::BucketId;

    use super::*;

    #[test]
    fn short_listing_fetches_few_items_per_shard_and_rarely_needs_a_second_round() {
        const LISTING_COUNT: usize = 2000;
        for (item_count, shard_count, expected_size) in [(5, 32, 3), (10, 32, 4), (10, 256, 3)] {
            let page_size = compute_shard_page_size(item_count, shard_count.into());
            assert_eq!(page_size, expected_size);
            let fills_a_page = |listing_index: &usize| {
                let mut key_counts = vec![0; shard_count.into()];
                for key in (0..item_count).map(|index| format!("{listing_index}/{index}")) {
                    let object = ObjectKey { bucket_id: BucketId(1), key };
                    key_counts[usize::from(object.compute_shard(shard_count).0)] += 1;
                }
                key_counts.iter().any(|key_count| *key_count >= page_size)
            };
            let second_round_count = (0..LISTING_COUNT).filter(fills_a_page).count();
            let fraction = second_round_count as f64 / LISTING_COUNT as f64;
            assert!(fraction <= MAX_SECOND_ROUND_PROBABILITY, "fraction={fraction}");
        }
    }
}
