//! What one group's transactions remember about its stored rows, to spare lookups.
//!
//! Invariant: the cache describes the store after the group's previous transaction. It never
//! changes the result of a read, so replicas with different caches still agree.

use std::io;

use groupstore_types::compute_crc;

use crate::Reader;
use crate::store::ScanStep;

const MAX_ROW_COUNT: usize = 32;
const MAX_FILTER_COUNT: usize = 2;
const FILTER_WORD_COUNT: usize = 4096;
/// With more keys, most probes would be false positives.
const MAX_FILTER_KEY_COUNT: usize = 32 * FILTER_WORD_COUNT;
/// Bounds the time for which loading a filter delays apply.
const MAX_SCANNED_KEY_COUNT: usize = 4 * FILTER_WORD_COUNT;

#[derive(Default)]
pub struct RowCache {
    rows: Vec<(Vec<u8>, Option<Vec<u8>>)>,
    filters: Vec<KeyFilter>,
}

impl RowCache {
    pub(crate) fn load_row(&mut self, reader: &Reader, key: &[u8]) -> io::Result<Option<&[u8]>> {
        let index = self.rows.iter().position(|row| row.0 == key);
        if index.is_none() {
            self.rows.truncate(MAX_ROW_COUNT - 1);
            self.rows.insert(0, (key.to_vec(), reader.get_bytes(key)?));
        }
        Ok(self.rows[index.unwrap_or(0)].1.as_deref())
    }

    /// False only if `key`, which starts with `prefix`, is not stored.
    pub(crate) fn may_contain(
        &mut self,
        reader: &Reader,
        prefix: &[u8],
        key: &[u8],
    ) -> io::Result<bool> {
        let index = self.filters.iter().position(|filter| filter.prefix == prefix);
        if index.is_none() {
            self.filters.truncate(MAX_FILTER_COUNT - 1);
            self.filters.insert(0, KeyFilter::load(reader, prefix)?);
        }
        Ok(self.filters[index.unwrap_or(0)].may_contain(key))
    }

    pub(crate) fn record_writes<'a>(
        &mut self,
        written_keys: impl Iterator<Item = &'a Vec<u8>>,
        is_changed: impl Fn(&[u8]) -> bool,
    ) {
        self.rows.retain(|(key, _)| !is_changed(key));
        for key in written_keys {
            let filters = self.filters.iter_mut().filter(|filter| key.starts_with(&filter.prefix));
            filters.for_each(|filter| filter.insert(key));
        }
    }
}

/// A Bloom filter, with two bits of one word per key, of all stored keys that start with `prefix`.
struct KeyFilter {
    prefix: Vec<u8>,
    key_count: usize,
    /// Empty if there are too many keys.
    words: Vec<u64>,
}

/// Returns the index of the key's word, and its bits.
fn locate_key(key: &[u8]) -> (usize, u64) {
    let hash = compute_crc(key) as usize;
    (hash % FILTER_WORD_COUNT, 1 << (hash >> 26) | 1 << ((hash >> 20) % 64))
}

impl KeyFilter {
    fn load(reader: &Reader, prefix: &[u8]) -> io::Result<Self> {
        let words = vec![0; FILTER_WORD_COUNT];
        let mut filter = Self { prefix: prefix.to_vec(), key_count: 0, words };
        let mut end = prefix.to_vec();
        while end.pop_if(|byte| *byte == 0xff).is_some() {}
        *end.last_mut().expect("no row key starts with 0xff") += 1;
        reader.scan(prefix, &end, &mut |key, _| {
            filter.insert(key);
            if filter.key_count <= MAX_SCANNED_KEY_COUNT {
                return Ok(ScanStep::Next);
            }
            filter.words = Vec::new();
            Ok(ScanStep::Stop)
        })?;
        Ok(filter)
    }

    fn insert(&mut self, key: &[u8]) {
        let (index, bits) = locate_key(key);
        self.key_count += 1;
        match self.words.get_mut(index) {
            Some(word) if self.key_count <= MAX_FILTER_KEY_COUNT => *word |= bits,
            _ => self.words = Vec::new(),
        }
    }

    fn may_contain(&self, key: &[u8]) -> bool {
        let (index, bits) = locate_key(key);
        self.words.get(index).is_none_or(|word| word & bits == bits)
    }
}
