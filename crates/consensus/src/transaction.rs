//! The writes that applying some entries makes, before they reach the store.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::ops::{Bound, Range};

use groupstore_types::codec;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::keyspace::{Reader, decode_row};
use crate::row_cache::RowCache;
use crate::store::{Mutation, RowVisitor, ScanStep};
use crate::write_set::RowChange;

/// Enough for the tag and the lengths of nearly every encoded [`RowChange`].
const CHANGE_OVERHEAD_BYTES: usize = 6;

/// Buffered writes to the rows of one group. Reads see them.
pub struct Transaction<'a> {
    reader: Reader<'a>,
    deleted_ranges: Vec<Range<Vec<u8>>>,
    /// Newer than `deleted_ranges`. `None` is a deletion.
    writes: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
    cache: RefCell<RowCache>,
}

impl<'a> Transaction<'a> {
    pub fn new(reader: Reader<'a>) -> Self {
        Self::with_cache(reader, RowCache::default())
    }

    /// `cache` must come from the group's previous transaction, with no other write in between.
    pub fn with_cache(reader: Reader<'a>, cache: RowCache) -> Self {
        Self { reader, deleted_ranges: Vec::new(), writes: BTreeMap::new(), cache: cache.into() }
    }

    /// Returns the cache for the next transaction. Must follow the last write.
    pub fn take_cache(&mut self) -> RowCache {
        let mut cache = self.cache.take();
        cache.record_writes(self.writes.keys(), |key| self.find_write(key));
        cache
    }

    pub fn get<T: DeserializeOwned>(&self, key: &[u8]) -> io::Result<Option<T>> {
        self.find_write(key).map_or_else(|| self.reader.get(key), decode_row)
    }

    /// Like [`Self::get`], for the few rows that nearly every log entry reads.
    pub fn get_cached<T: DeserializeOwned>(&self, key: &[u8]) -> io::Result<Option<T>> {
        match self.find_write(key) {
            Some(value) => decode_row(value),
            None => decode_row(self.cache.borrow_mut().load_row(&self.reader, key)?),
        }
    }

    /// Like [`Self::get`], for a row that is usually absent. A filter of the keys that share
    /// the first `prefix_length` bytes of `key` avoids the lookup. Two prefixes have filters at a time.
    pub fn get_filtered<T: DeserializeOwned>(
        &self,
        key: &[u8],
        prefix_length: usize,
    ) -> io::Result<Option<T>> {
        match self.cache.borrow_mut().may_contain(&self.reader, &key[..prefix_length], key)? {
            true => self.get(key),
            false => decode_row(self.find_write(key).flatten()),
        }
    }

    /// `Some(None)` is a deletion.
    fn find_write(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        let write = self.writes.get(key).map(Option::as_deref);
        write.or_else(|| self.is_in_deleted_range(key).then_some(None))
    }

    fn is_in_deleted_range(&self, key: &[u8]) -> bool {
        self.deleted_ranges.iter().any(|range| *range.start <= *key && *key < *range.end)
    }

    /// Visits the rows in `start..end` in key order.
    pub fn scan(&self, start: &[u8], end: &[u8], visit: &mut RowVisitor) -> io::Result<()> {
        let mut position = start.to_vec();
        while *position < *end {
            match self.scan_until_seek(&position, end, visit)? {
                ScanStep::Seek(key) => position = key,
                _ => break,
            }
        }
        Ok(())
    }

    /// Merges stored rows with buffered writes, until `visit` returns another step than `Next`.
    fn scan_until_seek(
        &self,
        start: &[u8],
        end: &[u8],
        visit: &mut RowVisitor,
    ) -> io::Result<ScanStep> {
        let bounds = (Bound::Included(start), Bound::Excluded(end));
        let writes = self.writes.range::<[u8], _>(bounds);
        let mut puts =
            writes.filter_map(|(key, value)| Some((&key[..], value.as_deref()?))).peekable();
        let mut last_step = ScanStep::Next;
        // Visits the buffered rows that precede `stored`, and then `stored` itself.
        let mut visit_through = |mut stored: Option<(&[u8], &[u8])>| {
            let limit = stored.map_or(end, |(key, _)| key);
            while matches!(last_step, ScanStep::Next) {
                match puts.next_if(|(key, _)| *key < limit).or_else(|| stored.take()) {
                    Some((key, value)) => last_step = visit(key, value)?,
                    None => return Ok(ScanStep::Next),
                }
            }
            io::Result::Ok(ScanStep::Stop)
        };
        self.reader.scan(start, end, &mut |key, value| {
            if self.find_write(key).is_some() {
                return Ok(ScanStep::Next);
            }
            visit_through(Some((key, value)))
        })?;
        visit_through(None)?;
        Ok(last_step)
    }

    /// The number of distinct rows that were put or deleted.
    pub fn count_written_rows(&self) -> usize {
        self.writes.len()
    }

    pub fn put(&mut self, key: Vec<u8>, value: &impl Serialize) {
        self.writes.insert(key, Some(codec::encode(value)));
    }

    pub fn delete(&mut self, key: Vec<u8>) {
        self.writes.insert(key, None);
    }

    /// Range tombstones slow every read until they are compacted, so use this rarely.
    pub fn delete_range(&mut self, range: Range<Vec<u8>>) {
        self.writes.retain(|key, _| !range.contains(key));
        self.deleted_ranges.push(range);
    }

    /// Encodes the writes as an element of [`WriteSet::transactions`](crate::write_set::WriteSet).
    pub(crate) fn encode_changes(&self) -> Vec<u8> {
        let mut changes = Vec::with_capacity(self.deleted_ranges.len() + self.writes.len());
        let mut byte_count = 0;
        for Range { start, end } in &self.deleted_ranges {
            changes.push(RowChange::DeleteRange { start, end });
        }
        for (key, value) in &self.writes {
            byte_count += key.len() + value.as_ref().map_or(0, Vec::len) + CHANGE_OVERHEAD_BYTES;
            changes.push(match value {
                Some(value) => RowChange::Put { key, value },
                None => RowChange::Delete { key },
            });
        }
        codec::encode_after(Vec::with_capacity(byte_count), &changes)
    }

    pub fn into_mutations(self) -> impl Iterator<Item = Mutation> + use<> {
        let prefix = self.reader.get_prefix();
        let range_deletions = self.deleted_ranges.into_iter().map(move |range| {
            Mutation::DeleteRange(prefix.encode_key(&range.start)..prefix.encode_key(&range.end))
        });
        range_deletions.chain(self.writes.into_iter().map(move |(key, value)| match value {
            Some(value) => Mutation::Put(prefix.encode_key(&key), value),
            None => Mutation::Delete(prefix.encode_key(&key)),
        }))
    }
}
