//! What one group's transactions remember about its stored rows, to avoid lookups.
//!
//! Invariant: the cache describes the store after the group's previous transaction. It never
//! changes the result of a read, so replicas with different caches still agree.

mod filter;

use std::io;

use self::filter::KeyFilter;
use crate::Reader;

const MAX_ROW_COUNT: usize = 32;
/// The previous filter is freed once the current one has had this many probes without it.
const MAX_IDLE_PROBE_COUNT: usize = 4096;

struct CachedRow {
    key: Vec<u8>,
    /// `None` if the row is absent.
    value: Option<Vec<u8>>,
}

#[derive(Default)]
pub struct RowCache {
    rows: Vec<CachedRow>,
    /// At most two, by descending prefix.
    filters: Vec<KeyFilter>,
    idle_probe_count: usize,
}

impl RowCache {
    /// Bounds the memory of all filters in this process.
    pub fn set_filter_memory_limit(memory_bytes: usize) {
        filter::set_memory_limit(memory_bytes);
    }

    pub(crate) fn load_row(&mut self, reader: &Reader, key: &[u8]) -> io::Result<Option<&[u8]>> {
        let index = self.rows.iter().position(|row| row.key == key);
        if index.is_none() {
            self.rows.truncate(MAX_ROW_COUNT - 1);
            self.rows.insert(0, CachedRow { key: key.to_vec(), value: reader.get_bytes(key)? });
        }
        Ok(self.rows[index.unwrap_or(0)].value.as_deref())
    }

    /// False only if `key`, which starts with `prefix`, is not stored.
    pub(crate) fn may_contain(
        &mut self,
        reader: &Reader,
        prefix: &[u8],
        key: &[u8],
    ) -> io::Result<bool> {
        let index = match self.filters.iter().position(|filter| filter.prefix == prefix) {
            Some(index) => index,
            None => {
                self.filters.truncate(1);
                let index = self.filters.partition_point(|filter| *filter.prefix > *prefix);
                self.filters.insert(index, KeyFilter::load(reader, prefix)?);
                self.idle_probe_count = 0;
                index
            }
        };
        self.idle_probe_count = if index == 0 { self.idle_probe_count + 1 } else { 0 };
        if self.idle_probe_count > MAX_IDLE_PROBE_COUNT {
            self.filters.truncate(1);
        }
        self.filters[index].continue_loading(reader)?;
        Ok(self.filters[index].may_contain(key))
    }

    /// `find_write` returns a key's new value, or `Some(None)` if the key was deleted.
    pub(crate) fn record_writes<'a>(
        &mut self,
        written_keys: impl Iterator<Item = &'a Vec<u8>>,
        find_write: impl Fn(&[u8]) -> Option<Option<&'a [u8]>>,
    ) {
        for CachedRow { key, value } in &mut self.rows {
            if let Some(new_value) = find_write(key) {
                *value = new_value.map(<[u8]>::to_vec);
            }
        }
        for key in written_keys {
            let filters = self.filters.iter_mut().filter(|filter| key.starts_with(&filter.prefix));
            filters.for_each(|filter| filter.insert(key));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::{MemoryStore, Store};
    use crate::{RaftGroupId, Transaction};

    fn encode_key(number: u64) -> Vec<u8> {
        [&b"r"[..], &number.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_be_bytes()].concat()
    }

    #[test]
    fn new_leader_completes_a_large_filter_while_keys_are_written() {
        const OLD_KEY_COUNT: u64 = 50_000;
        const KEY_COUNT: u64 = 55_000;
        let store = MemoryStore::default();
        let create_reader = || Reader::new(&store, RaftGroupId(1), 0);
        let mut transaction = Transaction::new(create_reader());
        (0..OLD_KEY_COUNT).for_each(|number| transaction.put(encode_key(number), &number));
        store.write(transaction.into_mutations().collect()).unwrap();

        let mut cache = RowCache::default();
        for number in OLD_KEY_COUNT..KEY_COUNT {
            let mut transaction = Transaction::with_cache(create_reader(), cache);
            transaction.put(encode_key(number), &number);
            for stored in [number - OLD_KEY_COUNT, number - 1, number] {
                assert_eq!(transaction.get_filtered(&encode_key(stored), 1).unwrap(), Some(stored));
            }
            cache = transaction.take_cache();
            store.write(transaction.into_mutations().collect()).unwrap();
        }
        let mut count_hits = |numbers: std::ops::Range<u64>| {
            let keys = numbers.map(encode_key);
            keys.filter(|key| cache.may_contain(&create_reader(), b"r", key).unwrap()).count()
        };
        assert!(count_hits(KEY_COUNT..KEY_COUNT + 1000) < 100);
        assert_eq!(count_hits(0..KEY_COUNT), KEY_COUNT as usize);
    }
}
