//! Lists one shard, and merges the pages of all shards into key order.

use std::io;

use groupstore_consensus::Reader;
use groupstore_consensus::store::ScanStep;
use groupstore_types::codec;

use crate::keys::{OBJECT_PREFIX_LENGTH, encode_object_bound, get_prefix_end};
use crate::protocol::{ListItem, ListPage, ListQuery, ObjectSummary};
use crate::rows::ObjectRow;

pub fn list_shard(reader: &Reader, query: &ListQuery) -> io::Result<ListPage> {
    let ListQuery { bucket_id, prefix, delimiter, start, max_items } = query;
    let start_key = encode_object_bound(*bucket_id, start.as_slice().max(prefix.as_bytes()));
    let end_key = encode_object_bound(*bucket_id, &get_prefix_end(prefix));
    let mut page = ListPage::default();
    reader.scan(&start_key, &end_key, &mut |row_key, value| {
        let key = str::from_utf8(&row_key[OBJECT_PREFIX_LENGTH..]).map_err(io::Error::other)?;
        let delimiter_index = key[prefix.len()..].find(delimiter).filter(|_| !delimiter.is_empty());
        let (item, step) = match delimiter_index {
            Some(index) => {
                let name = &key[..prefix.len() + index + delimiter.len()];
                let step = ScanStep::Seek(encode_object_bound(*bucket_id, &get_prefix_end(name)));
                if name.as_bytes() < start.as_slice() {
                    return Ok(step);
                }
                (ListItem { name: name.into(), summary: None }, step)
            }
            None => {
                let ObjectRow { modified_unix_ms, value, .. } = codec::decode(value)?;
                let summary = ObjectSummary { modified_unix_ms, size: value.size, md5: value.md5 };
                (ListItem { name: key.into(), summary: Some(summary) }, ScanStep::Next)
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

/// The page size at which one round over `shard_count` shards nearly always yields `item_count`
/// items: the mean share of a shard plus four standard deviations.
pub fn compute_shard_page_size(item_count: usize, shard_count: usize) -> usize {
    let mean = item_count.div_ceil(shard_count);
    item_count.min(mean + 4 * mean.isqrt() + 2)
}

/// Merges shard pages up to the smallest last item of a truncated page. Beyond that item, the
/// truncated shard may hold keys that were not fetched.
pub fn merge_pages(pages: Vec<ListPage>, max_items: usize) -> ListPage {
    let truncated_pages = pages.iter().filter(|page| page.is_truncated);
    let last_complete_name =
        truncated_pages.filter_map(|page| page.items.last()).map(|item| &item.name).min().cloned();
    let mut items: Vec<_> = pages
        .into_iter()
        .flat_map(|page| page.items)
        .filter(|item| last_complete_name.as_ref().is_none_or(|last| item.name <= *last))
        .collect();
    items.sort_by(|left, right| left.name.cmp(&right.name));
    items.dedup_by(|left, right| left.name == right.name);
    let is_truncated = last_complete_name.is_some() || items.len() > max_items;
    items.truncate(max_items);
    ListPage { items, is_truncated }
}
