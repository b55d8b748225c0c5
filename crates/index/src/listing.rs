//! Lists one shard, and merges the pages of all shards into key order.

use std::io;

use groupstore_consensus::Reader;
use groupstore_consensus::store::ScanStep;
use serde::de::DeserializeOwned;

use crate::keys::{
    OBJECT_PREFIX_LENGTH, OBJECT_TAG, UPLOAD_SUFFIX_LENGTH, UPLOAD_TAG, encode_bucket_bound,
    get_prefix_end,
};
use crate::protocol::{ExpiredPage, ExpiredQuery, ListItem, ListPage, ListQuery, Query};
use crate::rows::{ObjectSummary, UploadId, UploadSummary};

const MAX_EXPIRY_SCAN_ROWS: usize = 4096;
const MAX_EXPIRED_KEYS: usize = 256;

/// The leading fields of rows that are ordered by object key.
pub trait Listable: DeserializeOwned + Clone {
    const TAG: u8;
    /// The length of a row's key after the object key.
    const SUFFIX_LENGTH: usize;

    fn create_query(query: ListQuery) -> Query;

    fn get_upload_id(&self) -> Option<UploadId>;
}

impl Listable for ObjectSummary {
    const TAG: u8 = OBJECT_TAG;
    const SUFFIX_LENGTH: usize = 0;

    fn create_query(query: ListQuery) -> Query {
        Query::ListObjects(query)
    }

    fn get_upload_id(&self) -> Option<UploadId> {
        None
    }
}

impl Listable for UploadSummary {
    const TAG: u8 = UPLOAD_TAG;
    const SUFFIX_LENGTH: usize = UPLOAD_SUFFIX_LENGTH;

    fn create_query(query: ListQuery) -> Query {
        Query::ListUploads(query)
    }

    fn get_upload_id(&self) -> Option<UploadId> {
        Some(self.upload_id)
    }
}

impl<T: Listable> ListItem<T> {
    /// The `start` of the listing that continues after this item.
    pub fn get_successor(&self) -> Vec<u8> {
        match self.summary.as_ref().map(T::get_upload_id) {
            Some(Some(upload_id)) => format!("{}\0{upload_id}\0", self.name).into(),
            Some(None) => format!("{}\0", self.name).into(),
            None => get_prefix_end(&self.name),
        }
    }

    fn get_position(&self) -> (&str, Option<[u8; 16]>) {
        (&self.name, self.summary.as_ref().and_then(T::get_upload_id).map(|id| id.0))
    }
}

fn decode_leading_fields<T: Listable>(row: &[u8]) -> io::Result<T> {
    let result = postcard::take_from_bytes(row);
    Ok(result.map_err(|error| io::Error::other(format!("cannot decode a row: {error:?}")))?.0)
}

fn decode_object_key<T: Listable>(row_key: &[u8]) -> io::Result<&str> {
    str::from_utf8(&row_key[OBJECT_PREFIX_LENGTH..row_key.len() - T::SUFFIX_LENGTH])
        .map_err(io::Error::other)
}

pub fn list_shard<T: Listable>(reader: &Reader, query: &ListQuery) -> io::Result<ListPage<T>> {
    let ListQuery { bucket_id, prefix, delimiter, start, max_items } = query;
    let encode_bound = |name: &[u8]| encode_bucket_bound(T::TAG, *bucket_id, name);
    let start_key = encode_bound(start.as_slice().max(prefix.as_bytes()));
    let mut page = ListPage { items: Vec::new(), is_truncated: false };
    reader.scan(&start_key, &encode_bound(&get_prefix_end(prefix)), &mut |row_key, value| {
        let key = decode_object_key::<T>(row_key)?;
        let Some(rest) = key.strip_prefix(prefix) else { return Ok(ScanStep::Next) };
        let (item, step) = match rest.find(delimiter).filter(|_| !delimiter.is_empty()) {
            Some(index) => {
                let name = &key[..prefix.len() + index + delimiter.len()];
                let step = ScanStep::Seek(encode_bound(&get_prefix_end(name)));
                if name.as_bytes() < start.as_slice() {
                    return Ok(step);
                }
                (ListItem { name: name.into(), summary: None }, step)
            }
            None => {
                let summary = Some(decode_leading_fields(value)?);
                (ListItem { name: key.into(), summary }, ScanStep::Next)
            }
        };
        if page.items.len() == *max_items {
            page.is_truncated = true;
            return Ok(ScanStep::Stop);
        }
        page.items.push(item);
        Ok(step)
    })?;
    Ok(page)
}

pub fn list_expired(reader: &Reader, query: &ExpiredQuery) -> io::Result<ExpiredPage> {
    let ExpiredQuery { bucket_id, prefix, start_key, cutoff_unix_ms } = query;
    let start = encode_bucket_bound(OBJECT_TAG, *bucket_id, start_key.max(prefix).as_bytes());
    let end = encode_bucket_bound(OBJECT_TAG, *bucket_id, &get_prefix_end(prefix));
    let (mut page, mut row_count) = (ExpiredPage::default(), 0);
    reader.scan(&start, &end, &mut |row_key, value| {
        let key = decode_object_key::<ObjectSummary>(row_key)?;
        if row_count == MAX_EXPIRY_SCAN_ROWS || page.keys.len() == MAX_EXPIRED_KEYS {
            page.next_start_key = Some(key.into());
            return Ok(ScanStep::Stop);
        }
        row_count += 1;
        if decode_leading_fields::<ObjectSummary>(value)?.modified_unix_ms < *cutoff_unix_ms {
            page.keys.push(key.into());
        }
        Ok(ScanStep::Next)
    })?;
    Ok(page)
}

/// The page size at which one round over `shard_count` shards nearly always yields `item_count`
/// items: the mean share of a shard plus four standard deviations.
pub fn compute_shard_page_size(item_count: usize, shard_count: usize) -> usize {
    let mean = item_count.div_ceil(shard_count);
    item_count.min(mean + 4 * mean.isqrt() + 2)
}

/// Merges shard pages up to the smallest last item of a truncated page. Beyond that item, the
/// truncated shard may hold keys that were not fetched.
pub fn merge_pages<T: Listable>(pages: Vec<ListPage<T>>, max_items: usize) -> ListPage<T> {
    let truncated_pages = pages.iter().filter(|page| page.is_truncated);
    let last_items = truncated_pages.filter_map(|page| page.items.last());
    let limit = last_items.min_by_key(|item| item.get_position()).cloned();
    let limit = limit.as_ref().map(ListItem::get_position);
    let mut items: Vec<_> = pages
        .into_iter()
        .flat_map(|page| page.items)
        .filter(|item| limit.is_none_or(|limit| item.get_position() <= limit))
        .collect();
    items.sort_by(|left, right| left.get_position().cmp(&right.get_position()));
    items.dedup_by(|left, right| left.get_position() == right.get_position());
    let is_truncated = limit.is_some() || items.len() > max_items;
    items.truncate(max_items);
    ListPage { items, is_truncated }
}
