//! Lookups and scans.
//!
//! A scan steps over every deleted row that compaction has not dropped yet. One that meets a long
//! run of them has that run compacted, so only ranges that are scanned pay for extra compactions.

use std::io;
use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use rocksdb::perf::{PerfStatsLevel, set_perf_stats};
use rocksdb::{DBRawIterator, ErrorKind, ReadOptions, ReadTier, Snapshot};

use super::{Database, convert_error};
use crate::store::{ReadLimit, RowVisitor, ScanStep, StoreReader};

/// Skipping a deleted row takes about 0.2 microseconds.
pub const MAX_SHORT_SKIP_COUNT: u64 = 64;
const COMPACTION_SKIP_COUNT: u64 = 1024;
const MAX_QUERY_SKIP_COUNT: u64 = 1 << 20;
/// For one short scan. A seek counts as [`SEEK_COST`] steps.
const MAX_SHORT_STEP_COUNT: usize = 128;
/// For all scans of one nonblocking snapshot.
const MAX_NONBLOCKING_STEP_COUNT: usize = 1024;
const SEEK_COST: usize = 8;
/// Above every stored key.
const END_KEY: &[u8] = &[0xff];

pub struct RocksReader<'a> {
    database: &'a Database,
    snapshot: Option<Snapshot<'a>>,
    limit: Option<ReadLimit>,
    step_count: AtomicUsize,
    /// Refers to `snapshot`.
    lookup_options: ReadOptions,
}

impl<'a> RocksReader<'a> {
    /// Each read sees the latest write.
    pub fn new_current(database: &'a Database) -> Self {
        let (step_count, lookup_options) = Default::default();
        Self { database, snapshot: None, limit: None, step_count, lookup_options }
    }

    pub fn new_snapshot(database: &'a Database, limit: Option<ReadLimit>) -> Self {
        let snapshot = Some(database.rocks.snapshot());
        let mut reader = Self { snapshot, limit, ..Self::new_current(database) };
        reader.lookup_options = reader.create_options();
        reader
    }

    /// Whether this is the long-lived snapshot of a replica move, a backup or the archive. It reads
    /// each block once, so caching them would only evict the blocks that requests need.
    fn is_copying_rows(&self) -> bool {
        self.limit.is_none() && self.snapshot.is_some()
    }

    fn create_options(&self) -> ReadOptions {
        let mut options = ReadOptions::default();
        self.snapshot.iter().for_each(|snapshot| options.set_snapshot(snapshot));
        if self.limit == Some(ReadLimit::NonBlocking) {
            options.set_read_tier(ReadTier::BlockCache);
        }
        options
    }

    /// Adds `count` to `scan_step_count`, and fails beyond the reader's limit.
    fn count_steps(&self, scan_step_count: &mut usize, count: usize) -> io::Result<()> {
        *scan_step_count += count;
        match self.limit {
            None | Some(ReadLimit::Long) => Ok(()),
            _ if *scan_step_count > MAX_SHORT_STEP_COUNT => {
                Err(io::ErrorKind::QuotaExceeded.into())
            }
            Some(ReadLimit::NonBlocking)
                if self.step_count.fetch_add(count, Relaxed) >= MAX_NONBLOCKING_STEP_COUNT =>
            {
                Err(io::ErrorKind::WouldBlock.into())
            }
            _ => Ok(()),
        }
    }

    /// Scans from `position`, and keeps it above the visited rows. Returns false if a row was not
    /// cached, or was behind `max_skip_count` deleted rows. A count of 0 is no limit.
    fn try_scan(
        &self,
        position: &mut Vec<u8>,
        end: &[u8],
        max_skip_count: u64,
        visit: &mut RowVisitor,
    ) -> io::Result<bool> {
        let mut cursor = self.create_cursor(Some(end), max_skip_count);
        self.visit_rows(&mut cursor, position, visit)?;
        match cursor.status() {
            Err(error) if error.kind() == ErrorKind::Incomplete => Ok(false),
            result => result.map(|()| true).map_err(convert_error),
        }
    }

    pub fn create_cursor(&self, end: Option<&[u8]>, max_skip_count: u64) -> DBRawIterator<'a> {
        set_perf_stats(PerfStatsLevel::Disable);
        let mut options = self.create_options();
        options.fill_cache(!self.is_copying_rows());
        end.into_iter().for_each(|end| options.set_iterate_upper_bound(end));
        options.set_max_skippable_internal_keys(max_skip_count);
        self.database.rocks.raw_iterator_opt(options)
    }

    /// Keeps `position` above the visited rows. The caller must check the status of `cursor`.
    pub fn visit_rows(
        &self,
        cursor: &mut DBRawIterator,
        position: &mut Vec<u8>,
        visit: &mut RowVisitor,
    ) -> io::Result<()> {
        let mut step_count = 0;
        self.count_steps(&mut step_count, SEEK_COST)?;
        cursor.seek(&position);
        while let Some((key, value)) = cursor.item() {
            match visit(key, value)? {
                ScanStep::Next => {
                    position.clear();
                    position.extend_from_slice(key);
                    position.push(0);
                    self.count_steps(&mut step_count, 1)?;
                    cursor.next()
                }
                ScanStep::Seek(key) => {
                    *position = key;
                    self.count_steps(&mut step_count, SEEK_COST)?;
                    cursor.seek(&position)
                }
                ScanStep::Stop => break,
            }
        }
        Ok(())
    }

    /// If a long run of deleted rows follows `key`, returns the range between the live rows around it.
    pub fn find_deleted_run(&self, key: &[u8]) -> io::Result<Option<Range<Vec<u8>>>> {
        let visit: &mut RowVisitor = &mut |_, _| Ok(ScanStep::Stop);
        if self.try_scan(&mut key.to_vec(), END_KEY, COMPACTION_SKIP_COUNT, visit)? {
            return Ok(None);
        }
        let mut options = self.create_options();
        options.fill_cache(false);
        let mut cursor = self.database.rocks.raw_iterator_opt(options);
        cursor.seek_for_prev(key);
        cursor.status().map_err(convert_error)?;
        let start = cursor.key().unwrap_or_default().to_vec();
        cursor.seek(key);
        cursor.status().map_err(convert_error)?;
        Ok(Some(start..cursor.key().unwrap_or(END_KEY).to_vec()))
    }
}

impl StoreReader for RocksReader<'_> {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        // The level is per thread. The default updates counters at every key comparison.
        set_perf_stats(PerfStatsLevel::Disable);
        self.database.rocks.get_opt(key, &self.lookup_options).map_err(convert_error)
    }

    fn scan(&self, start: &[u8], end: &[u8], visit: &mut RowVisitor) -> io::Result<()> {
        let mut position = start.to_vec();
        if let Some(limit @ (ReadLimit::NonBlocking | ReadLimit::Short)) = self.limit {
            return match self.try_scan(&mut position, end, MAX_SHORT_SKIP_COUNT, visit)? {
                true => Ok(()),
                false if limit == ReadLimit::Short => Err(io::ErrorKind::QuotaExceeded.into()),
                false => Err(io::ErrorKind::WouldBlock.into()),
            };
        }
        // A long-lived snapshot also skips the rows that are newer, which no compaction drops.
        if self.is_copying_rows() {
            return self.try_scan(&mut position, end, 0, visit).map(drop);
        }
        if self.try_scan(&mut position, end, COMPACTION_SKIP_COUNT, visit)? {
            return Ok(());
        }
        let mut deleted_range = position.clone()..end.to_vec();
        let mut next_key = None;
        let max_skip_count = self.limit.map_or(0, |_| MAX_QUERY_SKIP_COUNT);
        let is_complete =
            self.try_scan(&mut position, end, max_skip_count, &mut |key, value| {
                next_key.get_or_insert_with(|| key.to_vec());
                visit(key, value)
            })?;
        deleted_range.end = next_key.unwrap_or(deleted_range.end);
        self.database.request_compaction(deleted_range);
        if !is_complete {
            self.database.request_compaction(position..end.to_vec());
            let message = format!("the scan skipped max_skip_count={max_skip_count} deleted rows");
            return Err(io::Error::new(io::ErrorKind::TimedOut, message));
        }
        Ok(())
    }
}
