//! [`Store`] on RocksDB.
//!
//! The Raft log is the write-ahead log, so RocksDB's own is off. There is one column family,
//! which makes every flush a consistent prefix of the writes.

use std::io;
use std::path::Path;
use std::sync::Arc;

use rocksdb::perf::{PerfStatsLevel, set_perf_stats};
use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, Cache, DB, DBCompressionType, DBRawIterator, Options,
    ReadOptions, ReadTier, Snapshot, WriteBatch, WriteBufferManager,
};

use super::{Mutation, PointReader, RowVisitor, ScanStep, Store, StoreReader};
use crate::CorruptionError;

const MAX_MEMTABLE_BYTES: usize = 64 << 20;
const MAX_MEMTABLE_COUNT: usize = 4;
/// Equal for data, filters and indexes, so that any block can reuse an evicted block's memory.
const BLOCK_BYTES: usize = 8 << 10;

pub struct RocksStore {
    database: Arc<DB>,
    cache: Cache,
    read_options: ReadOptions,
}

self_cell::self_cell! {
    struct RocksSnapshot {
        owner: Arc<DB>,
        #[covariant]
        dependent: Snapshot,
    }
}

impl RocksStore {
    /// `memory_bytes` covers memtables, filters, indexes and data blocks, which share one cache.
    pub fn open(path: &Path, memory_bytes: usize) -> io::Result<Self> {
        let cache = Cache::new_lru_cache(memory_bytes);
        let memtable_bytes = MAX_MEMTABLE_BYTES.min(memory_bytes / 2 / MAX_MEMTABLE_COUNT);
        let mut table = BlockBasedOptions::default();
        table.set_block_cache(&cache);
        // Each insert probes about six filters, and each false positive is a disk read. Above
        // level 0, Ribbon filters give the rate of a 15-bit Bloom filter in about 11 bits.
        table.set_hybrid_ribbon_filter(15.0, 1);
        table.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
        table.set_partition_filters(true);
        table.set_metadata_block_size(BLOCK_BYTES);
        table.set_block_size(BLOCK_BYTES);
        table.set_cache_index_and_filter_blocks(true);
        table.set_pin_l0_filter_and_index_blocks_in_cache(true);

        let mut options = Options::default();
        options.create_if_missing(true);
        options.set_block_based_table_factory(&table);
        // The last level holds nine tenths of the rows, and takes half of the writes.
        options.set_compression_type(DBCompressionType::None);
        options.set_bottommost_compression_type(DBCompressionType::Lz4);
        options.set_write_buffer_size(memtable_bytes);
        options.set_max_write_buffer_number(MAX_MEMTABLE_COUNT as i32);
        // Without a limit of its own, the manager only charges memtables to the cache.
        let manager =
            WriteBufferManager::new_write_buffer_manager_with_cache(0, false, cache.clone());
        options.set_write_buffer_manager(&manager);
        options.set_memtable_prefix_bloom_ratio(0.02);
        options.set_memtable_whole_key_filtering(true);
        options.set_max_background_jobs(4);
        options.set_bytes_per_sync(1 << 20);
        options.set_keep_log_file_num(4);
        let database = Arc::new(DB::open(&options, path).map_err(convert_error)?);
        Ok(Self { database, cache, read_options: ReadOptions::default() })
    }

    /// Evicts blocks beyond `memory_bytes`. Memtables keep the size that [`Self::open`] gave them.
    pub fn set_memory_limit(&self, memory_bytes: usize) {
        self.cache.clone().set_capacity(memory_bytes);
    }
}

fn convert_error(error: rocksdb::Error) -> io::Error {
    match error.kind() {
        rocksdb::ErrorKind::Corruption => CorruptionError(error.to_string()).into(),
        rocksdb::ErrorKind::Incomplete => io::ErrorKind::WouldBlock.into(),
        _ => io::Error::other(error),
    }
}

fn create_scan_options(end: &[u8]) -> ReadOptions {
    let mut options = ReadOptions::default();
    options.set_iterate_upper_bound(end);
    options
}

fn visit_rows(mut cursor: DBRawIterator, start: &[u8], visit: &mut RowVisitor) -> io::Result<()> {
    cursor.seek(start);
    while let Some((key, value)) = cursor.item() {
        match visit(key, value)? {
            ScanStep::Next => cursor.next(),
            ScanStep::Seek(key) => cursor.seek(key),
            ScanStep::Stop => break,
        }
    }
    cursor.status().map_err(convert_error)
}

impl StoreReader for RocksStore {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        // The level is per thread. The default updates counters at every key comparison.
        set_perf_stats(PerfStatsLevel::Disable);
        self.database.get_opt(key, &self.read_options).map_err(convert_error)
    }

    fn scan(&self, start: &[u8], end: &[u8], visit: &mut RowVisitor) -> io::Result<()> {
        visit_rows(self.database.raw_iterator_opt(create_scan_options(end)), start, visit)
    }
}

impl StoreReader for RocksSnapshot {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.borrow_dependent().get(key).map_err(convert_error)
    }

    fn scan(&self, start: &[u8], end: &[u8], visit: &mut RowVisitor) -> io::Result<()> {
        visit_rows(self.borrow_dependent().raw_iterator_opt(create_scan_options(end)), start, visit)
    }
}

impl Store for RocksStore {
    fn write(&self, mutations: Vec<Mutation>) -> io::Result<()> {
        let mut batch = WriteBatch::default();
        for mutation in mutations {
            match mutation {
                Mutation::Put(key, value) => batch.put(key, value),
                Mutation::Delete(key) => batch.delete(key),
                Mutation::DeleteRange(range) => batch.delete_range(range.start, range.end),
            }
        }
        self.database.write_without_wal(batch).map_err(convert_error)
    }

    fn flush(&self) -> io::Result<()> {
        self.database.flush().map_err(convert_error)
    }

    fn create_snapshot(&self) -> Arc<dyn StoreReader> {
        Arc::new(RocksSnapshot::new(self.database.clone(), |database| database.snapshot()))
    }

    fn create_nonblocking_snapshot(&self) -> Box<dyn StoreReader + '_> {
        let snapshot = self.database.snapshot();
        Box::new(PointReader(move |key: &[u8]| {
            let mut options = ReadOptions::default();
            options.set_read_tier(ReadTier::BlockCache);
            snapshot.get_opt(key, options).map_err(convert_error)
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nonblocking_lookup_of_an_uncached_row_fails_instead_of_returning_an_older_version() {
        let directory = tempfile::tempdir().unwrap();
        let store = RocksStore::open(directory.path(), 64 << 20).unwrap();
        let keys = || (0..100_000_u32).map(|number| number.to_be_bytes().to_vec());
        for version in [vec![1; 50], vec![2; 50]] {
            store.write(keys().map(|key| Mutation::Put(key, version.clone())).collect()).unwrap();
            store.flush().unwrap();
            let snapshot = store.create_nonblocking_snapshot();
            for key in keys().step_by(1000) {
                assert_eq!(snapshot.get(&key).unwrap_err().kind(), io::ErrorKind::WouldBlock);
                assert_eq!(store.get(&key).unwrap().as_ref(), Some(&version));
                assert_eq!(snapshot.get(&key).unwrap().as_ref(), Some(&version));
            }
        }
    }
}
