//! [`Store`] on RocksDB.
//!
//! The Raft log is the write-ahead log, so RocksDB's own is off. There is one column family,
//! which makes every flush a consistent prefix of the writes.

mod compaction;
mod deletion_samples;
mod errors;
mod options;
mod reader;
mod short_reader;
#[cfg(test)]
mod tests;
mod verification;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;
use std::{fs, io};

use groupstore_commit_log::DiskSpace;
use parking_lot::Mutex;
use rocksdb::{Cache, DB, LiveFile, WriteBatch, WriteOptions};

use self::deletion_samples::{DeletionSamples, RowFilter};
pub(crate) use self::errors::is_device_error;
use self::errors::{convert_error, retry_while_full};
use self::reader::RocksReader;
use self::short_reader::ShortReader;
use super::{
    Mutation, ReadLimit, RowVisitor, Store, StoreReader, StoreTask, TaskStep, compute_space_reserve,
};

/// What a range deletion counts as: it may remove any number of rows.
const RANGE_DELETION_ROW_COUNT: u64 = 1 << 40;

struct Database {
    rocks: DB,
    write_options: WriteOptions,
    /// Limits the flushes that a full disk can fail at once to one.
    flush_lock: Mutex<()>,
    /// The start and end of each run of deleted rows that slowed a scan.
    requested_ranges: Mutex<BTreeMap<Vec<u8>, Vec<u8>>>,
    /// Since the last full compaction.
    deletion_count: AtomicU64,
    deletion_samples: Mutex<DeletionSamples>,
}

self_cell::self_cell! {
    struct OwnedReader {
        owner: Arc<Database>,
        #[covariant]
        dependent: RocksReader,
    }
}

pub struct RocksStore {
    current: OwnedReader,
    cache: Cache,
}

impl RocksStore {
    /// `memory_bytes` covers memtables, filters, indexes and data blocks, which share one cache.
    pub fn open(path: &Path, memory_bytes: usize) -> io::Result<Self> {
        fs::create_dir_all(path)?;
        let cache = Cache::new_lru_cache(memory_bytes);
        let reserve_bytes = compute_space_reserve(read_space(path)?.total_bytes);
        let options = options::create_options(&cache, memory_bytes, reserve_bytes);
        let options = options.map_err(convert_error)?;
        let rocks = retry_while_full(path, || DB::open(&options, path))?;
        remove_info_logs(path)?;
        let mut write_options = WriteOptions::default();
        write_options.disable_wal(true);
        let database = Database {
            rocks,
            write_options,
            flush_lock: Mutex::default(),
            requested_ranges: Mutex::default(),
            // The deletions before a restart are unknown.
            deletion_count: RANGE_DELETION_ROW_COUNT.into(),
            deletion_samples: Mutex::default(),
        };
        let current = OwnedReader::new(database.into(), |owner| RocksReader::new_current(owner));
        Ok(Self { current, cache })
    }

    /// Evicts blocks beyond `memory_bytes`. Memtables keep the size that [`Self::open`] gave them.
    pub fn set_memory_limit(&self, memory_bytes: usize) {
        self.cache.clone().set_capacity(memory_bytes);
    }

    /// Has bulk deletions of the rows that `filter` selects compacted before a scan meets them.
    pub fn compact_bulk_deletions(&self, filter: RowFilter) {
        self.database().deletion_samples.lock().filter = Some(filter);
    }

    fn database(&self) -> &Arc<Database> {
        self.current.borrow_owner()
    }
}

/// Releases before format 3 wrote these files, which contain keys.
fn remove_info_logs(directory: &Path) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if entry.file_name().as_encoded_bytes().starts_with(b"LOG") {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

fn read_space(path: &Path) -> io::Result<DiskSpace> {
    let status = rustix::fs::statvfs(path)?;
    Ok(DiskSpace {
        total_bytes: status.f_blocks * status.f_frsize,
        available_bytes: status.f_bavail * status.f_frsize,
    })
}

impl Database {
    fn write(&self, mutations: &[Mutation]) -> io::Result<()> {
        let mut byte_count = 0;
        let mut deletion_count = 0;
        let mut samples = self.deletion_samples.lock();
        for mutation in mutations {
            match mutation {
                Mutation::Put(key, value) => byte_count += key.len() + value.len(),
                Mutation::Delete(key) => {
                    byte_count += key.len();
                    deletion_count += 1;
                    samples.record_deletion(key);
                }
                Mutation::DeleteRange(_) => {
                    self.deletion_count.fetch_max(RANGE_DELETION_ROW_COUNT, Relaxed);
                }
            }
        }
        drop(samples);
        self.deletion_count.fetch_add(deletion_count, Relaxed);
        retry_while_full(self.rocks.path(), || {
            let mut batch = WriteBatch::with_capacity_bytes(byte_count + 16 * mutations.len());
            for mutation in mutations {
                match mutation {
                    Mutation::Put(key, value) => batch.put(key, value),
                    Mutation::Delete(key) => batch.delete(key),
                    Mutation::DeleteRange(range) => batch.delete_range(&range.start, &range.end),
                }
            }
            self.rocks.write_opt(batch, &self.write_options)
        })
    }

    fn flush(&self) -> io::Result<()> {
        let _flush = self.flush_lock.lock();
        retry_while_full(self.rocks.path(), || {
            // A stopped RocksDB takes 1 s to discard each queued flush, and resumes only with an
            // empty queue. An empty write fails while it is stopped, and queues nothing.
            self.rocks.write_opt(WriteBatch::default(), &self.write_options)?;
            self.rocks.flush()
        })
    }

    fn list_live_files(&self) -> io::Result<Vec<LiveFile>> {
        self.rocks.live_files().map_err(convert_error)
    }
}

impl StoreReader for OwnedReader {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.borrow_dependent().get(key)
    }

    fn scan(&self, start: &[u8], end: &[u8], visit: &mut RowVisitor) -> io::Result<()> {
        self.borrow_dependent().scan(start, end, visit)
    }
}

impl StoreReader for RocksStore {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.current.get(key)
    }

    fn scan(&self, start: &[u8], end: &[u8], visit: &mut RowVisitor) -> io::Result<()> {
        self.current.scan(start, end, visit)
    }
}

impl Store for RocksStore {
    fn write(&self, mutations: Vec<Mutation>) -> io::Result<()> {
        self.database().write(&mutations)
    }

    fn flush(&self) -> io::Result<()> {
        self.database().flush()
    }

    fn create_snapshot(&self) -> Arc<dyn StoreReader> {
        let database = self.database().clone();
        Arc::new(OwnedReader::new(database, |owner| RocksReader::new_snapshot(owner, None)))
    }

    fn create_query_snapshot(&self, limit: ReadLimit) -> Box<dyn StoreReader + '_> {
        match limit {
            ReadLimit::Short => Box::new(ShortReader::new(self.database())),
            _ => Box::new(RocksReader::new_snapshot(self.database(), Some(limit))),
        }
    }

    fn plan_task(&self, task: StoreTask) -> io::Result<Vec<TaskStep>> {
        let database = self.database();
        match task {
            StoreTask::Verify => database.plan_verification(),
            StoreTask::Erase => database.plan_erasure(),
            StoreTask::Compact => database.plan_compaction(Instant::now()),
        }
    }
}
