//! An in-memory disk with a page cache.
//!
//! Invariant: a change is certain to survive a power loss only if a sync that started after it
//! succeeded. Any subset of the other sectors and directory changes may survive. A failed sync
//! forgets its sectors but leaves them readable, as Linux does.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use groupstore_commit_log::{Disk, DiskFile, DiskSpace};
use parking_lot::Mutex;

use crate::random::Random;

const SECTOR_LENGTH: usize = 512;
const CAPACITY_BYTES: u64 = 1 << 30;
const HANG_POLL_INTERVAL: Duration = Duration::from_millis(20);
const EIO: i32 = 5;

/// Faults that lose no synced data.
#[derive(Debug, Default, Clone, Copy)]
pub struct DiskCondition {
    pub error_probability: f64,
    pub is_full: bool,
    /// Without it, the disk is half empty whatever it holds.
    pub capacity_bytes: Option<u64>,
    /// The share of the capacity that is reported as free, whatever the disk holds.
    pub free_fraction: Option<f64>,
    pub extra_latency: Duration,
    /// File syncs that start now never finish.
    pub stalls_syncs: bool,
    /// File syncs fail with EIO, while all other operations succeed.
    pub fails_syncs: bool,
    /// Every operation waits until the condition ends, and then completes.
    pub hangs_io: bool,
}

trait Change<T> {
    fn apply(&self, target: &mut T);
}

/// A value as processes see it, and as it is stored.
struct Cached<T, C> {
    current: T,
    durable: T,
    unsynced_changes: VecDeque<C>,
    change_count: usize,
}

impl<T: Clone, C: Change<T>> Cached<T, C> {
    fn new(value: T) -> Self {
        let unsynced_changes = VecDeque::new();
        Self { current: value.clone(), durable: value, unsynced_changes, change_count: 0 }
    }

    fn apply_change(&mut self, change: C) {
        change.apply(&mut self.current);
        self.unsynced_changes.push_back(change);
        self.change_count += 1;
    }

    /// Stores each unsynced one of the first `change_count` changes with `probability`.
    fn store_changes(&mut self, change_count: usize, probability: f64, random: &Random) {
        let count = self.unsynced_changes.len().saturating_sub(self.change_count - change_count);
        let stored = self.unsynced_changes.drain(..count).filter(|_| random.draw_bool(probability));
        stored.for_each(|change| change.apply(&mut self.durable));
    }

    fn lose_power(&mut self, random: &Random) {
        self.store_changes(self.change_count, random.choose_value(&[0.0, 0.0, 0.5, 0.9]), random);
        self.current = self.durable.clone();
    }
}

enum FileChange {
    Write { offset: usize, bytes: Bytes },
    SetLength(usize),
}

impl Change<Vec<u8>> for FileChange {
    fn apply(&self, contents: &mut Vec<u8>) {
        match self {
            Self::Write { offset, bytes } => {
                contents.resize(contents.len().max(offset + bytes.len()), 0);
                contents[*offset..][..bytes.len()].copy_from_slice(bytes);
            }
            Self::SetLength(length) => contents.resize(*length, 0),
        }
    }
}

type Inode = Arc<Mutex<Cached<Vec<u8>, FileChange>>>;
type Entries = BTreeMap<String, Inode>;

/// A creation, a removal, or both as an atomic rename.
struct DirectoryChange {
    removed_name: Option<String>,
    added_entry: Option<(String, Inode)>,
}

impl Change<Entries> for DirectoryChange {
    fn apply(&self, entries: &mut Entries) {
        if let Some(name) = &self.removed_name {
            entries.remove(name);
        }
        entries.extend(self.added_entry.clone());
    }
}

fn create_inode(contents: Vec<u8>) -> Inode {
    Arc::new(Mutex::new(Cached::new(contents)))
}

/// Reading it fails, and so does changing part of it. Overwriting or freeing all of it mends it.
struct BrokenSector {
    inode: Inode,
    range: Range<usize>,
}

#[derive(Clone)]
pub struct SimulatedDisk {
    random: Random,
    directory: Arc<Mutex<Cached<Entries, DirectoryChange>>>,
    condition: Arc<Mutex<DiskCondition>>,
    broken_sectors: Arc<Mutex<Vec<BrokenSector>>>,
}

impl SimulatedDisk {
    pub fn new(random: Random) -> Self {
        let directory = Arc::new(Mutex::new(Cached::new(Entries::new())));
        Self { random, directory, condition: Arc::default(), broken_sectors: Arc::default() }
    }

    pub fn has_transient_errors(&self) -> bool {
        let DiskCondition { error_probability, fails_syncs, .. } = *self.condition.lock();
        error_probability > 0.0 || fails_syncs
    }

    pub fn set_condition(&self, condition: DiskCondition) {
        *self.condition.lock() = condition;
    }

    pub fn lose_power(&self) {
        let mut directory = self.directory.lock();
        directory.lose_power(&self.random);
        directory.current.values().for_each(|inode| inode.lock().lose_power(&self.random));
    }

    /// Returns an independent disk with the synced contents of this one.
    pub fn take_snapshot(&self) -> Self {
        let entries = (self.directory.lock().durable.iter())
            .map(|(name, inode)| (name.clone(), create_inode(inode.lock().durable.clone())))
            .collect();
        let directory = Arc::new(Mutex::new(Cached::new(entries)));
        Self { directory, ..Self::new(self.random.clone()) }
    }

    pub fn flip_random_bit(&self) {
        let directory = self.directory.lock();
        let inodes = directory.current.values().filter(|inode| !inode.lock().durable.is_empty());
        let Some(inode) = self.random.choose_item(inodes) else { return };
        let Cached { current, durable, .. } = &mut *inode.lock();
        let offset = self.random.draw_number(0..durable.len());
        let mask = 1 << self.random.draw_number(0..8);
        for byte in [current.get_mut(offset), durable.get_mut(offset)].into_iter().flatten() {
            *byte ^= mask;
        }
    }

    /// Makes the sector of the existing file `name` that holds `offset` fail with EIO.
    pub fn break_sector(&self, name: &str, offset: u64) {
        let inode = self.find_inode(name).expect("the file exists");
        let start = offset as usize / SECTOR_LENGTH * SECTOR_LENGTH;
        self.broken_sectors
            .lock()
            .push(BrokenSector { inode, range: start..start + SECTOR_LENGTH });
    }

    pub fn break_random_sector(&self) {
        let files = self.directory.lock().current.clone().into_iter();
        let files = files.map(|(name, inode)| (name, inode.lock().durable.len() as u64));
        if let Some((name, length)) = self.random.choose_item(files.filter(|file| file.1 > 0)) {
            self.break_sector(&name, self.random.draw_number(0..length));
        }
    }

    /// The broken sectors that are still part of a file.
    pub fn count_broken_sectors(&self) -> usize {
        let directory = self.directory.lock();
        let is_linked = |sector: &&BrokenSector| {
            directory.current.values().any(|inode| Arc::ptr_eq(inode, &sector.inode))
        };
        self.broken_sectors.lock().iter().filter(is_linked).count()
    }

    /// Sectors of zeros count as holes.
    pub fn count_allocated_bytes(&self) -> u64 {
        self.directory.lock().current.values().map(count_file_bytes).sum()
    }

    /// The allocated bytes of each file, by its name, at one instant.
    pub fn list_allocated_bytes(&self) -> BTreeMap<String, u64> {
        let files = &self.directory.lock().current;
        files.iter().map(|(name, inode)| (name.clone(), count_file_bytes(inode))).collect()
    }

    /// Waits for one operation, which may fail with EIO.
    async fn perform_io(&self, max_latency_ms: u64) -> io::Result<()> {
        let DiskCondition { error_probability, extra_latency, .. } = *self.condition.lock();
        let latency = Duration::from_millis(self.random.draw_number(0..=max_latency_ms));
        tokio::time::sleep(latency + extra_latency).await;
        while self.condition.lock().hangs_io {
            tokio::time::sleep(HANG_POLL_INTERVAL).await;
        }
        if self.random.draw_bool(error_probability) {
            return Err(io::Error::from_raw_os_error(EIO));
        }
        Ok(())
    }

    fn measure_space(&self) -> DiskSpace {
        let DiskCondition { is_full, capacity_bytes, free_fraction, .. } = *self.condition.lock();
        let total_bytes = capacity_bytes.unwrap_or(CAPACITY_BYTES);
        let available_bytes = match (free_fraction, capacity_bytes) {
            _ if is_full => 0,
            (Some(fraction), _) => (total_bytes as f64 * fraction) as u64,
            (None, Some(capacity)) => capacity.saturating_sub(self.count_allocated_bytes()),
            (None, None) => CAPACITY_BYTES / 2,
        };
        DiskSpace { total_bytes, available_bytes }
    }

    fn check_space(&self) -> io::Result<()> {
        if self.measure_space().available_bytes == 0 {
            Err(io::ErrorKind::StorageFull.into())
        } else {
            Ok(())
        }
    }

    fn find_inode(&self, name: &str) -> io::Result<Inode> {
        Ok(self.directory.lock().current.get(name).ok_or(io::ErrorKind::NotFound)?.clone())
    }

    fn change_directory(&self, removed_name: Option<&str>, added_entry: Option<(&str, Inode)>) {
        self.directory.lock().apply_change(DirectoryChange {
            removed_name: removed_name.map(Into::into),
            added_entry: added_entry.map(|(name, inode)| (name.into(), inode)),
        });
    }
}

fn count_file_bytes(inode: &Inode) -> u64 {
    let is_allocated = |sector: &&[u8]| sector.iter().any(|&byte| byte != 0);
    (inode.lock().current.chunks(SECTOR_LENGTH).filter(is_allocated).count() * SECTOR_LENGTH) as u64
}

#[async_trait]
impl Disk for SimulatedDisk {
    async fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.perform_io(1).await?;
        self.check_space()?;
        if self.find_inode(name).is_ok() {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        let inode = create_inode(Vec::new());
        self.change_directory(None, Some((name, inode.clone())));
        Ok(Arc::new(SimulatedFile { disk: self.clone(), inode }))
    }

    async fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.perform_io(1).await?;
        Ok(Arc::new(SimulatedFile { disk: self.clone(), inode: self.find_inode(name)? }))
    }

    async fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.perform_io(1).await?;
        self.change_directory(Some(old_name), Some((new_name, self.find_inode(old_name)?)));
        Ok(())
    }

    async fn remove_file(&self, name: &str) -> io::Result<()> {
        self.perform_io(1).await?;
        self.find_inode(name)?;
        self.change_directory(Some(name), None);
        Ok(())
    }

    async fn list_files(&self) -> io::Result<Vec<String>> {
        self.perform_io(1).await?;
        Ok(self.directory.lock().current.keys().rev().cloned().collect())
    }

    /// A journaling filesystem keeps the changes of a failed directory sync for the next one.
    async fn sync_directory(&self) -> io::Result<()> {
        let change_count = self.directory.lock().change_count;
        self.perform_io(20).await?;
        self.directory.lock().store_changes(change_count, 1.0, &self.random);
        Ok(())
    }

    async fn get_space(&self) -> io::Result<DiskSpace> {
        self.perform_io(1).await?;
        Ok(self.measure_space())
    }
}

struct SimulatedFile {
    disk: SimulatedDisk,
    inode: Inode,
}

impl SimulatedFile {
    fn write_sectors(&self, mut offset: usize, mut remaining: Bytes) {
        let mut inode = self.inode.lock();
        while !remaining.is_empty() {
            let length = remaining.len().min(SECTOR_LENGTH - offset % SECTOR_LENGTH);
            inode.apply_change(FileChange::Write { offset, bytes: remaining.split_to(length) });
            offset += length;
        }
    }

    fn check_readable(&self, range: &Range<usize>) -> io::Result<()> {
        let is_broken = self.disk.broken_sectors.lock().iter().any(|sector| {
            Arc::ptr_eq(&sector.inode, &self.inode)
                && range.start.max(sector.range.start) < range.end.min(sector.range.end)
        });
        if is_broken { Err(io::Error::from_raw_os_error(EIO)) } else { Ok(()) }
    }

    /// Mends the sectors that `range` covers. It fails if it must read the rest of a broken one.
    fn prepare_overwrite(&self, range: &Range<usize>) -> io::Result<()> {
        let length = self.inode.lock().current.len();
        self.disk.broken_sectors.lock().retain(|sector| {
            !Arc::ptr_eq(&sector.inode, &self.inode)
                || range.start > sector.range.start
                || range.end < sector.range.end.min(length)
        });
        self.check_readable(range)
    }

    fn clamp_range(&self, range: Range<u64>) -> Range<usize> {
        let length = self.inode.lock().current.len();
        length.min(range.start as usize)..length.min(range.end as usize)
    }
}

#[async_trait]
impl DiskFile for SimulatedFile {
    /// A failed write leaves a prefix of its bytes.
    async fn write_at(&self, offset: u64, segments: Vec<Bytes>) -> io::Result<()> {
        let result = self.disk.perform_io(1).await.and_then(|()| self.disk.check_space());
        let mut bytes = segments.concat();
        self.prepare_overwrite(&(offset as usize..offset as usize + bytes.len()))?;
        if result.is_err() {
            bytes.truncate(self.disk.random.draw_number(0..=bytes.len()));
        }
        self.write_sectors(offset as usize, bytes.into());
        result
    }

    async fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        self.disk.perform_io(2).await?;
        let range = self.clamp_range(offset..offset + length as u64);
        self.check_readable(&range)?;
        Ok(Bytes::copy_from_slice(&self.inode.lock().current[range]))
    }

    async fn sync_data(&self) -> io::Result<()> {
        if self.disk.condition.lock().stalls_syncs {
            return std::future::pending().await;
        }
        let change_count = self.inode.lock().change_count;
        let mut result = self.disk.perform_io(20).await;
        if self.disk.condition.lock().fails_syncs {
            result = Err(io::Error::from_raw_os_error(EIO));
        }
        let probability = if result.is_ok() { 1.0 } else { 0.3 };
        self.inode.lock().store_changes(change_count, probability, &self.disk.random);
        result
    }

    async fn get_length(&self) -> io::Result<u64> {
        Ok(self.inode.lock().current.len() as u64)
    }

    async fn set_length(&self, length: u64) -> io::Result<()> {
        self.disk.perform_io(1).await?;
        self.inode.lock().apply_change(FileChange::SetLength(length as usize));
        Ok(())
    }

    async fn punch_holes(&self, ranges: Vec<Range<u64>>) -> io::Result<()> {
        for range in ranges {
            self.disk.perform_io(1).await?;
            let range = self.clamp_range(range);
            self.prepare_overwrite(&range)?;
            self.write_sectors(range.start, vec![0; range.len()].into());
        }
        Ok(())
    }

    async fn list_holes(&self) -> io::Result<Vec<Range<u64>>> {
        self.disk.perform_io(1).await?;
        let inode = self.inode.lock();
        let mut holes = Vec::<Range<u64>>::new();
        for (index, sector) in inode.current.chunks(SECTOR_LENGTH).enumerate() {
            let range = index * SECTOR_LENGTH..index * SECTOR_LENGTH + sector.len();
            if sector == &[0; SECTOR_LENGTH][..sector.len()] && self.check_readable(&range).is_ok()
            {
                let previous = holes.pop_if(|hole| hole.end == range.start as u64);
                holes
                    .push(previous.map_or(range.start as u64, |hole| hole.start)..range.end as u64);
            }
        }
        Ok(holes)
    }

    async fn get_allocated_bytes(&self) -> io::Result<u64> {
        Ok(count_file_bytes(&self.inode))
    }
}
