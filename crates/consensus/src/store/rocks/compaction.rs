//! Compactions beyond RocksDB's own: for erasure, for scans and for a full disk.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use rocksdb::properties;
use rocksdb::{BottommostLevelCompaction, CompactOptions};

use super::reader::RocksReader;
use super::{Database, convert_error, read_space};
use crate::store::{Mutation, SpaceLevel, TaskStep, compute_space_reserve};

/// Never stored. Deleting it gives a flush something to write.
const MANIFEST_ROTATION_KEY: &[u8] = b"x";
const MAX_REQUESTED_RANGE_COUNT: usize = 1024;
/// A full disk is compacted after this many rows per deletion, which bounds the cost of a deletion.
const ROWS_PER_DELETION: u64 = 32;

fn create_wait_error(message: &str) -> io::Error {
    io::Error::new(io::ErrorKind::WouldBlock, message)
}

impl Database {
    /// A request that is dropped is repeated by the next scan of `range`.
    pub fn request_compaction(&self, range: Range<Vec<u8>>) {
        let mut ranges = self.requested_ranges.lock();
        if ranges.len() < MAX_REQUESTED_RANGE_COUNT {
            ranges.insert(range.start, range.end);
        }
    }

    /// Requests the compaction of each long run of deleted rows that contains a due sample.
    fn request_sampled_runs(&self, now: Instant) -> io::Result<()> {
        let keys = self.deletion_samples.lock().take_due_keys(now);
        let mut previous_end = Vec::new();
        for key in keys {
            if key >= previous_end
                && let Some(run) = RocksReader::new_current(self).find_deleted_run(&key)?
            {
                previous_end.clone_from(&run.end);
                self.request_compaction(run);
            }
        }
        Ok(())
    }

    pub fn plan_compaction(self: &Arc<Self>, now: Instant) -> io::Result<Vec<TaskStep>> {
        let space = read_space(self.rocks.path())?;
        if SpaceLevel::from_space(space.total_bytes, space.available_bytes) > SpaceLevel::Normal {
            let row_count = self.get_property(properties::ESTIMATE_NUM_KEYS)?;
            if self.deletion_count.load(Relaxed) > row_count / ROWS_PER_DELETION {
                return self.plan_full_compaction();
            }
        }
        self.request_sampled_runs(now)?;
        let ranges = std::mem::take(&mut *self.requested_ranges.lock());
        if ranges.is_empty() {
            return Ok(Vec::new());
        }
        let database = self.clone();
        Ok(vec![TaskStep::new(0, move || {
            // The last level has nothing to drop, unless it is where a file of tombstones moved.
            let mode = BottommostLevelCompaction::ForceOptimized;
            for Range { start, end } in database.merge_close_ranges(&ranges)? {
                database.compact_range(Some(start), Some(end), mode);
            }
            // Scans that ran meanwhile asked for the same ranges.
            database.requested_ranges.lock().retain(|start, _| !ranges.contains_key(start));
            Ok(())
        })])
    }

    /// Merges the ranges whose gap is at most one file, which each of them would rewrite.
    fn merge_close_ranges<'a>(
        &self,
        ranges: &'a BTreeMap<Vec<u8>, Vec<u8>>,
    ) -> io::Result<Vec<Range<&'a Vec<u8>>>> {
        let file_bytes = self.list_live_files()?.iter().map(|file| file.size).max().unwrap_or(0);
        let is_short_gap = |start: &[u8], end: &[u8]| {
            end <= start
                || self.rocks.get_approximate_sizes(&[rocksdb::Range::new(start, end)])[0]
                    <= file_bytes as u64
        };
        let mut merged: Vec<Range<&Vec<u8>>> = Vec::new();
        for (start, end) in ranges {
            match merged.last_mut() {
                Some(last) if is_short_gap(last.end, start) => last.end = end.max(last.end),
                _ => merged.push(start..end),
            }
        }
        Ok(merged)
    }

    pub fn plan_erasure(self: &Arc<Self>) -> io::Result<Vec<TaskStep>> {
        // The write gives each older snapshot a lower sequence number.
        self.rotate_manifest()?;
        let sequence_number = self.rocks.latest_sequence_number();
        let old_files = self.list_live_files()?;
        let database = self.clone();
        let mut steps = vec![TaskStep::new(0, move || {
            let oldest = database.get_property(c"rocksdb.oldest-snapshot-sequence")?;
            let snapshot_count = database.get_property(properties::NUM_SNAPSHOTS)?;
            if oldest < sequence_number && snapshot_count > 0 {
                return Err(create_wait_error("a backup or replica move reads older rows"));
            }
            Ok(())
        })];
        steps.extend(self.plan_full_compaction()?);
        let database = self.clone();
        steps.push(TaskStep::new(0, move || {
            // The crate does not return a compaction's error, so this checks its result.
            for file in database.list_live_files()? {
                if old_files.iter().any(|old| old.name == file.name) {
                    return Err(io::Error::other(format!("{} was not compacted", file.name)));
                }
            }
            database.remove_obsolete_files()?;
            for file in &old_files {
                if database.rocks.path().join(file.name.trim_start_matches('/')).try_exists()? {
                    return Err(create_wait_error("a scan reads a replaced file"));
                }
            }
            database.rotate_manifest()
        }));
        Ok(steps)
    }

    /// Rewrites every file, in key ranges of about a quarter of the disk's reserve.
    fn plan_full_compaction(self: &Arc<Self>) -> io::Result<Vec<TaskStep>> {
        self.deletion_count.store(0, Relaxed);
        let step_bytes = compute_space_reserve(read_space(self.rocks.path())?.total_bytes) / 4;
        let mut files = self.list_live_files()?;
        files.sort_by(|left, right| left.end_key.cmp(&right.end_key));
        let create_step = |byte_count, start: Option<Vec<u8>>, end: Option<Vec<u8>>| {
            let database = self.clone();
            TaskStep::new(byte_count, move || {
                let mode = BottommostLevelCompaction::Force;
                database.compact_range(start.as_ref(), end.as_ref(), mode);
                Ok(())
            })
        };
        let mut steps = Vec::new();
        let mut start = None;
        let mut byte_count = 0;
        for file in files {
            byte_count += file.size as u64;
            if byte_count >= step_bytes {
                steps.push(create_step(byte_count, start, file.end_key.clone()));
                start = file.end_key;
                byte_count = 0;
            }
        }
        steps.push(create_step(byte_count, start, None));
        Ok(steps)
    }

    fn compact_range(
        &self,
        start: Option<&Vec<u8>>,
        end: Option<&Vec<u8>>,
        mode: BottommostLevelCompaction,
    ) {
        let mut options = CompactOptions::default();
        options.set_exclusive_manual_compaction(false);
        options.set_bottommost_level_compaction(mode);
        self.rocks.compact_range_opt(start, end, &options);
    }

    /// A lookup that drops the last reference to a replaced file leaves its removal to the next flush
    /// or compaction, which a store without writes never has. Enabling deletions removes it now.
    fn remove_obsolete_files(&self) -> io::Result<()> {
        self.rocks.disable_file_deletions().map_err(convert_error)?;
        self.rocks.enable_file_deletions().map_err(convert_error)
    }

    /// Each flush of a nonempty memtable starts a new MANIFEST.
    pub fn rotate_manifest(&self) -> io::Result<()> {
        self.write(&[Mutation::Delete(MANIFEST_ROTATION_KEY.into())])?;
        self.flush()
    }

    fn get_property(&self, name: impl AsRef<std::ffi::CStr>) -> io::Result<u64> {
        let value = self.rocks.property_int_value(name.as_ref()).map_err(convert_error)?;
        value.ok_or_else(|| io::Error::other(format!("RocksDB lacks {:?}", name.as_ref())))
    }
}
