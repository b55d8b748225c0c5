//! Shares one sync among the short appends to all of a disk's archive files.
//!
//! Each shard appends once per second, so a sync per append could take all of a disk's time from
//! the PUTs. An append is instead synced in a *segment* of the journal, and then written to its file
//! without a sync. A *checkpoint* writes a closed segment's entries to their files again, syncs
//! those, and removes the segment. That is also the recovery after a power loss.
//!
//! An entry is its body's length, its body's CRC, and the body: an encoded [`Entry`]. An erased
//! entry has a body of zeros.

mod overlay;

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use groupstore_commit_log::{Disk, DiskFile, is_media_error, read_with_retries};
use groupstore_types::{codec, compute_crc};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep};

pub use self::overlay::JournalOverlay;
use crate::file::{ArchiveFile, FileName};
use crate::placement::WRITE_TIMEOUT;

/// A longer append gains little from a shared sync, and would be written three times.
pub const MAX_ENTRY_BYTES: usize = 256 << 10;
/// A checkpoint merges the entries that start in one aligned range of this length.
const MERGED_WRITE_BYTES: u64 = 1 << 20;
/// A segment is closed at this length, or once half of it is erased and no other is closed.
const MAX_SEGMENT_BYTES: u64 = 16 << 20;
/// With this many closed segments, changes wait for a checkpoint, and fail if it does.
const MAX_CLOSED_SEGMENT_COUNT: usize = 4;
pub const MAX_QUEUED_CHANGES: usize = 256;
/// A batch is followed by a pause of this multiple of its duration, which leaves most of a slow
/// disk's syncs to the PUTs. The maximum keeps the archive current.
const PAUSE_FACTOR: u32 = 3;
const MAX_PAUSE: Duration = Duration::from_millis(500);
/// Applies instead after two batches that outlasted their writers' timeout. Such a disk cannot keep
/// the archive current, and the retries would take half of its syncs.
const OVERDUE_PAUSE: Duration = WRITE_TIMEOUT.saturating_mul(2);
const HEADER_LENGTH: u64 = 2 * size_of::<u32>() as u64;

#[derive(Serialize, Deserialize)]
pub struct Entry {
    pub file: ArchiveFile,
    pub offset: u64,
    pub bytes: Bytes,
}

/// A change of the archive's files that must become durable.
pub enum Change {
    Append(Entry),
    /// A file was created or renamed.
    Link,
    Remove(ArchiveFile),
    /// Closes the open segment.
    Checkpoint,
}

/// The byte ranges of the bodies of each file's entries in a segment, unless they are known to be erased.
type EntryRanges = BTreeMap<ArchiveFile, Vec<Range<u64>>>;

fn list_removed_files(changes: &[Change]) -> impl Iterator<Item = &ArchiveFile> {
    changes.iter().filter_map(|change| match change {
        Change::Remove(file) => Some(file),
        _ => None,
    })
}

fn list_removed_ranges(entry_ranges: &EntryRanges, changes: &[Change]) -> Vec<Range<u64>> {
    list_removed_files(changes)
        .filter_map(|file| entry_ranges.get(file))
        .flatten()
        .cloned()
        .collect()
}

fn forget_removed_ranges(entry_ranges: &mut EntryRanges, changes: &[Change]) {
    list_removed_files(changes).for_each(|file| drop(entry_ranges.remove(file)));
}

async fn write_zeros(file: &dyn DiskFile, ranges: &[Range<u64>]) -> io::Result<()> {
    for &Range { start, end } in ranges {
        file.write_at(start, vec![vec![0; (end - start) as usize].into()]).await?;
    }
    Ok(())
}

struct QueuedChange {
    change: Change,
    result_sender: oneshot::Sender<io::Result<()>>,
}

fn format_segment_name(number: u64) -> String {
    format!("journal-{number:010}.archive")
}

fn parse_segment_name(name: &str) -> Option<u64> {
    name.strip_prefix("journal-")?.strip_suffix(".archive")?.parse().ok()
}

/// Skips the entries that are erased or damaged.
fn parse_entries(mut contents: Bytes) -> Vec<Entry> {
    let mut entries = Vec::new();
    while let (Ok(length), Ok(crc)) = (contents.try_get_u32_le(), contents.try_get_u32_le()) {
        let body = contents.split_to(contents.len().min(length as usize));
        if compute_crc(&body) == crc {
            entries.extend(codec::decode::<Entry>(&body).ok());
        }
    }
    entries
}

async fn read_entries(segment: &dyn DiskFile, name: &str) -> io::Result<Vec<Entry>> {
    let length = segment.get_length().await? as usize;
    let contents = match read_with_retries(segment, 0, length).await {
        Err(error) if is_media_error(&error) => {
            // The files have other copies, and a scrub replaces those that lack an append.
            tracing::warn!(name, %error, "cannot read a segment of the archive's journal");
            Bytes::new()
        }
        result => result?,
    };
    Ok(parse_entries(contents))
}

/// Skips a range with a bad sector, which would otherwise fail every later checkpoint. A scrub
/// replaces that file.
async fn rewrite_bytes(file: &dyn DiskFile, offset: u64, bytes: Bytes) -> io::Result<()> {
    let length = bytes.len();
    let Err(write_error) = file.write_at(offset, vec![bytes]).await else { return Ok(()) };
    // A write beyond the file's end reads its last sector.
    let end_offset = file.get_length().await?.min(offset + length as u64);
    let start_offset = offset.min(end_offset.saturating_sub(1));
    match read_with_retries(file, start_offset, (end_offset - start_offset) as usize).await {
        Err(error) if is_media_error(&error) => {
            tracing::warn!(offset, length, %error, "an archive file has a bad sector");
            Ok(())
        }
        _ => Err(write_error),
    }
}

/// Merges adjacent entries of one file into one write. On a busy disk each write waits in its queue, and
/// a node that has restarted archives nothing until its checkpoint has finished.
async fn rewrite_entries(file: &dyn DiskFile, entries: &[Entry]) -> io::Result<()> {
    let is_mergeable = |earlier: &Entry, later: &Entry| {
        earlier.offset + earlier.bytes.len() as u64 == later.offset
            && earlier.offset / MERGED_WRITE_BYTES == later.offset / MERGED_WRITE_BYTES
    };
    for run in entries.chunk_by(is_mergeable) {
        let merge_bytes = || Vec::from_iter(run.iter().map(|entry| &entry.bytes[..])).concat();
        // After an error, only the entries with a bad sector may be skipped.
        if run.len() == 1 || file.write_at(run[0].offset, vec![merge_bytes().into()]).await.is_err()
        {
            for entry in run {
                rewrite_bytes(file, entry.offset, entry.bytes.clone()).await?;
            }
        }
    }
    Ok(())
}

/// Runs one sync at a time, so that a PUT's sync queues behind at most one of the archive's.
struct JournalDisk {
    inner: Arc<dyn Disk>,
    sync_lock: tokio::sync::Mutex<()>,
}

impl JournalDisk {
    async fn sync_file(&self, file: &dyn DiskFile) -> io::Result<()> {
        let _guard = self.sync_lock.lock().await;
        file.sync_data().await
    }

    async fn sync_directory(&self) -> io::Result<()> {
        let _guard = self.sync_lock.lock().await;
        self.inner.sync_directory().await
    }

    async fn open_existing_file(&self, name: &str) -> io::Result<Option<Arc<dyn DiskFile>>> {
        match self.inner.open_file(name).await {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            result => result.map(Some),
        }
    }

    /// Tries the partial name first, so that it finds a snapshot that is committed meanwhile.
    async fn open_archive_file(&self, file: ArchiveFile) -> io::Result<Option<Arc<dyn DiskFile>>> {
        let format_name = |is_partial| FileName { file: file.clone(), is_partial }.to_string();
        match self.open_existing_file(&format_name(true)).await? {
            None => self.open_existing_file(&format_name(false)).await,
            partial_file => Ok(partial_file),
        }
    }
}

/// The segments that take no more entries.
struct ClosedSegments {
    disk: JournalDisk,
    /// By segment number.
    entry_ranges: Mutex<BTreeMap<u64, EntryRanges>>,
    checkpoint_lock: tokio::sync::Mutex<()>,
}

impl ClosedSegments {
    /// Lets removals finish before the checkpoint does, which takes a sync for each shard.
    async fn erase_removed_files(&self, changes: &[Change]) -> io::Result<()> {
        let removed_ranges =
            Vec::from_iter(self.entry_ranges.lock().iter().map(|(number, entry_ranges)| {
                (*number, list_removed_ranges(entry_ranges, changes))
            }));
        for (number, ranges) in removed_ranges {
            if !ranges.is_empty()
                && let Some(segment) =
                    self.disk.open_existing_file(&format_segment_name(number)).await?
            {
                write_zeros(&*segment, &ranges).await?;
                self.disk.sync_file(&*segment).await?;
                if let Some(entry_ranges) = self.entry_ranges.lock().get_mut(&number) {
                    forget_removed_ranges(entry_ranges, changes);
                }
            }
        }
        Ok(())
    }

    async fn run_checkpoint(&self) -> io::Result<()> {
        let _guard = self.checkpoint_lock.lock().await;
        let segments = self.entry_ranges.lock().clone();
        for (number, entry_ranges) in segments {
            self.apply_segment(&format_segment_name(number), entry_ranges).await?;
            self.disk.sync_directory().await?;
            self.entry_ranges.lock().remove(&number);
        }
        Ok(())
    }

    /// Writing the entries again, rather than only syncing their files, is also right after a failed
    /// sync, which may have discarded them. The files of `entry_ranges` are synced even if their
    /// entries are damaged.
    async fn apply_segment(&self, name: &str, entry_ranges: EntryRanges) -> io::Result<()> {
        let Some(segment) = self.disk.open_existing_file(name).await? else { return Ok(()) };
        let mut files =
            BTreeMap::from_iter(entry_ranges.into_keys().map(|file| (file, Vec::new())));
        for entry in read_entries(&*segment, name).await? {
            files.entry(entry.file.clone()).or_default().push(entry);
        }
        for (file, entries) in files {
            let Some(file) = self.disk.open_archive_file(file).await? else { continue };
            rewrite_entries(&*file, &entries).await?;
            self.disk.sync_file(&*file).await?;
        }
        self.disk.inner.remove_file(name).await
    }
}

/// The segment that takes new entries.
#[derive(Default)]
struct OpenSegment {
    number: u64,
    /// `None` until the first entry.
    file: Option<Arc<dyn DiskFile>>,
    length: u64,
    erased_bytes: u64,
    entry_ranges: EntryRanges,
}

impl OpenSegment {
    /// Makes all `changes` durable, with at most one sync of the segment and one of the directory.
    async fn commit_changes(&mut self, disk: &JournalDisk, changes: &[Change]) -> io::Result<()> {
        let old_length = self.length;
        let mut buffer = Vec::new();
        let mut needs_directory_sync = false;
        for change in changes {
            needs_directory_sync |= match change {
                Change::Append(entry) => {
                    self.add_entry(entry, &mut buffer);
                    entry.offset == 0
                }
                Change::Link | Change::Remove(_) => true,
                Change::Checkpoint => false,
            };
        }
        let erased_ranges = list_removed_ranges(&self.entry_ranges, changes);
        if self.file.is_none() && !buffer.is_empty() {
            self.file = Some(disk.inner.create_file(&format_segment_name(self.number)).await?);
            needs_directory_sync = true;
        }
        if let Some(file) = &self.file
            && !(buffer.is_empty() && erased_ranges.is_empty())
        {
            if !buffer.is_empty() {
                file.write_at(old_length, vec![buffer.into()]).await?;
            }
            write_zeros(&**file, &erased_ranges).await?;
            for Range { start, end } in erased_ranges {
                self.erased_bytes += HEADER_LENGTH + end - start;
            }
            disk.sync_file(&**file).await?;
        }
        forget_removed_ranges(&mut self.entry_ranges, changes);
        if needs_directory_sync { disk.sync_directory().await } else { Ok(()) }
    }

    fn add_entry(&mut self, entry: &Entry, buffer: &mut Vec<u8>) {
        let body = codec::encode(entry);
        buffer.extend((body.len() as u32).to_le_bytes());
        buffer.extend(compute_crc(&body).to_le_bytes());
        buffer.extend_from_slice(&body);
        let start = self.length + HEADER_LENGTH;
        self.length = start + body.len() as u64;
        self.entry_ranges.entry(entry.file.clone()).or_default().push(start..self.length);
    }

    fn needs_closing(&self, closed: &ClosedSegments) -> bool {
        self.length >= MAX_SEGMENT_BYTES
            || (self.erased_bytes > self.length / 2 && closed.entry_ranges.lock().is_empty())
    }
}

async fn commit_batches(
    mut queue: mpsc::Receiver<QueuedChange>,
    closed: Arc<ClosedSegments>,
    first_number: u64,
) {
    let mut segment = OpenSegment { number: first_number, ..OpenSegment::default() };
    let mut batch = Vec::new();
    let mut previous_duration = Duration::ZERO;
    while queue.recv_many(&mut batch, MAX_QUEUED_CHANGES).await > 0 {
        let (changes, result_senders): (Vec<_>, Vec<_>) =
            batch.drain(..).map(|queued| (queued.change, queued.result_sender)).unzip();
        let start = Instant::now();
        let result = segment.commit_changes(&closed.disk, &changes).await;
        if result.is_ok()
            && let Err(error) = closed.erase_removed_files(&changes).await
        {
            tracing::warn!(%error, "removals wait for a checkpoint of the archive's journal");
        }
        let is_requested = changes.iter().any(|change| matches!(change, Change::Checkpoint))
            && closed.entry_ranges.lock().is_empty();
        // After an error, the end of the segment is unknown.
        if segment.needs_closing(&closed)
            || ((result.is_err() || is_requested) && segment.length > 0)
        {
            let next = OpenSegment { number: segment.number + 1, ..OpenSegment::default() };
            let OpenSegment { number, entry_ranges, .. } = std::mem::replace(&mut segment, next);
            closed.entry_ranges.lock().insert(number, entry_ranges);
            let closed = closed.clone();
            tokio::spawn(async move {
                if let Err(error) = closed.run_checkpoint().await {
                    tracing::warn!(%error, "a checkpoint of the archive's journal failed");
                }
            });
        }
        for result_sender in result_senders {
            let copy_error = |error: &io::Error| io::Error::new(error.kind(), error.to_string());
            drop(result_sender.send(result.as_ref().copied().map_err(copy_error)));
        }
        let duration = start.elapsed();
        let is_overdue = duration.min(previous_duration) > WRITE_TIMEOUT;
        previous_duration = duration;
        sleep(if is_overdue { OVERDUE_PAUSE } else { MAX_PAUSE.min(PAUSE_FACTOR * duration) })
            .await;
    }
}

pub struct Journal {
    queue: mpsc::Sender<QueuedChange>,
    closed: Arc<ClosedSegments>,
}

impl Journal {
    /// Applies the segments among `file_names`. Afterwards each file has all its acknowledged appends.
    pub async fn open(disk: Arc<dyn Disk>, file_names: &[String]) -> io::Result<Self> {
        let numbers = file_names.iter().filter_map(|name| parse_segment_name(name));
        let next_number = numbers.clone().max().map_or(0, |number| number + 1);
        let entry_ranges = Mutex::new(numbers.map(|number| (number, EntryRanges::new())).collect());
        let disk = JournalDisk { inner: disk, sync_lock: Default::default() };
        let closed =
            Arc::new(ClosedSegments { disk, entry_ranges, checkpoint_lock: Default::default() });
        closed.run_checkpoint().await?;
        let (queue, receiver) = mpsc::channel(MAX_QUEUED_CHANGES);
        tokio::spawn(commit_batches(receiver, closed.clone(), next_number));
        Ok(Self { queue, closed })
    }

    /// Does nothing while the queue is full, or an earlier checkpoint is unfinished.
    pub fn request_checkpoint(&self) {
        let (result_sender, _) = oneshot::channel();
        drop(self.queue.try_send(QueuedChange { change: Change::Checkpoint, result_sender }));
    }

    /// For bytes that are not in the journal.
    pub async fn sync_file(&self, file: &dyn DiskFile) -> io::Result<()> {
        self.closed.disk.sync_file(file).await
    }

    /// Returns once `change` is durable. After a removal, no segment holds bytes of the file.
    pub async fn commit_change(&self, change: Change) -> io::Result<()> {
        let removed_file =
            if let Change::Remove(file) = &change { Some(file.clone()) } else { None };
        if self.closed.entry_ranges.lock().len() >= MAX_CLOSED_SEGMENT_COUNT {
            self.closed.run_checkpoint().await?;
        }
        let (result_sender, result) = oneshot::channel();
        self.queue.send(QueuedChange { change, result_sender }).await.map_err(io::Error::other)?;
        result.await.map_err(io::Error::other)??;
        if let Some(file) = removed_file
            && self.closed.entry_ranges.lock().values().any(|ranges| ranges.contains_key(&file))
        {
            self.closed.run_checkpoint().await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
