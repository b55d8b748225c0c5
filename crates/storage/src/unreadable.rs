//! Presents the blocks that a disk cannot read as corrupt bytes, so that a scan continues after
//! them and their records are repaired.
//!
//! Invariant: once a scan has seen a block as corrupt, so does every later scan and verification,
//! until the block is freed or the node restarts. Damage is erased after a verification has found no
//! record in it, so an error that comes and goes would otherwise cost live records. Reads for
//! clients and repair always ask the disk.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use groupstore_commit_log::{BLOCK_LENGTH, DiskFile, is_media_error, read_with_retries};
use groupstore_runtime::metrics::get_event_counter;
use groupstore_runtime::warn_rate_limited;
use groupstore_types::GroupId;
use parking_lot::Mutex;

/// What unreadable bytes read as. Unlike zeros, a scan reports them as damage.
pub const DAMAGE_BYTE: u8 = 0xff;
/// A failing read can take seconds. After this many bad blocks in one read, the rest of it counts
/// as unreadable too.
const MAX_BAD_BLOCKS_PER_READ: usize = 8;

/// The byte ranges of each group's file that scans could not read.
#[derive(Clone, Default)]
pub struct UnreadableRanges(Arc<Mutex<BTreeMap<GroupId, Vec<Range<u64>>>>>);

impl UnreadableRanges {
    pub fn add_range(&self, group_id: GroupId, range: Range<u64>) {
        warn_rate_limited!(?group_id, ?range, "the disk cannot read part of a group file");
        get_event_counter("unreadable_ranges").inc();
        let mut groups = self.0.lock();
        let ranges = groups.entry(group_id).or_default();
        let previous = ranges.pop_if(|previous| previous.end == range.start);
        ranges.push(previous.map_or(range.start, |previous| previous.start)..range.end);
    }

    pub fn set_whole_file(&self, group_id: GroupId) {
        self.0.lock().insert(group_id, Vec::from_iter(std::iter::once(0..u64::MAX)));
    }

    /// For a file that was removed or replaced.
    pub fn remove_group(&self, group_id: GroupId) {
        self.0.lock().remove(&group_id);
    }

    /// Returns the first unreadable part of `range`.
    pub fn find_overlap(&self, group_id: GroupId, range: &Range<u64>) -> Option<Range<u64>> {
        let groups = self.0.lock();
        let overlaps = (groups.get(&group_id)?.iter())
            .map(|known| known.start.max(range.start)..known.end.min(range.end));
        overlaps.filter(|overlap| !overlap.is_empty()).min_by_key(|overlap| overlap.start)
    }

    fn remove_hole(&self, group_id: GroupId, hole: &Range<u64>) {
        if let Some(ranges) = self.0.lock().get_mut(&group_id) {
            let parts = ranges.iter().flat_map(|range| {
                [range.start..range.end.min(hole.start), range.start.max(hole.end)..range.end]
            });
            *ranges = parts.filter(|part| !part.is_empty()).collect();
        }
    }
}

/// Decides how a [`MaskedFile`] treats unreadable bytes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum FileUse {
    /// Masks the known ranges, and adds to them on a persistent error.
    Scan,
    /// Masks the known ranges, and fails on any other error.
    Verify,
    /// Masks nothing: bytes that are copied, or that decide what to erase, must be the real ones.
    Change,
}

/// A group's file, in which the ranges in `unreadable` read as [`DAMAGE_BYTE`].
pub struct MaskedFile {
    pub file: Arc<dyn DiskFile>,
    pub group_id: GroupId,
    pub unreadable: UnreadableRanges,
    pub file_use: FileUse,
}

impl MaskedFile {
    /// Reads block by block, after an error or around a known one.
    async fn read_around_errors(&self, range: Range<u64>) -> io::Result<Bytes> {
        let end = range.end.min(self.file.get_length().await?);
        let mut bytes = Vec::new();
        let mut offset = range.start;
        let mut bad_block_count = 0;
        while offset < end {
            let block = offset..end.min((offset + 1).next_multiple_of(BLOCK_LENGTH));
            if let Some(overlap) = self.unreadable.find_overlap(self.group_id, &block) {
                offset = self.read_block(offset..overlap.start, &mut bytes).await?.max(overlap.end);
                bytes.resize((offset - range.start) as usize, DAMAGE_BYTE);
                continue;
            }
            match self.read_block(block.clone(), &mut bytes).await {
                Ok(block_end) => offset = block_end,
                Err(error) if self.should_mark(&error) => {
                    bad_block_count += 1;
                    let is_last = bad_block_count == MAX_BAD_BLOCKS_PER_READ;
                    let bad_end = if is_last { end } else { block.end };
                    self.unreadable.add_range(self.group_id, offset..bad_end);
                }
                Err(error) => return Err(error),
            }
        }
        Ok(bytes.into())
    }

    /// Appends `range` to `output`, and returns its end.
    async fn read_block(&self, range: Range<u64>, output: &mut Vec<u8>) -> io::Result<u64> {
        let length = (range.end - range.start) as usize;
        if length > 0 {
            let bytes = read_with_retries(&*self.file, range.start, length).await?;
            output.extend_from_slice(bytes.get(..length).ok_or(io::ErrorKind::UnexpectedEof)?);
        }
        Ok(range.end)
    }

    fn should_mark(&self, error: &io::Error) -> bool {
        self.file_use == FileUse::Scan && is_media_error(error)
    }
}

#[async_trait]
impl DiskFile for MaskedFile {
    async fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let range = offset..offset.saturating_add(length as u64);
        if self.file_use == FileUse::Change
            || self.unreadable.find_overlap(self.group_id, &range).is_none()
        {
            match self.file.read_at(offset, length).await {
                Err(error) if self.should_mark(&error) => {}
                result => return result,
            }
        }
        self.read_around_errors(range).await
    }

    async fn punch_holes(&self, ranges: Vec<Range<u64>>) -> io::Result<()> {
        self.file.punch_holes(ranges.clone()).await?;
        ranges.iter().for_each(|hole| self.unreadable.remove_hole(self.group_id, hole));
        Ok(())
    }

    async fn sync_data(&self) -> io::Result<()> {
        self.file.sync_data().await
    }

    async fn get_length(&self) -> io::Result<u64> {
        self.file.get_length().await
    }

    async fn list_holes(&self) -> io::Result<Vec<Range<u64>>> {
        match self.file.list_holes().await {
            Err(error) if is_media_error(&error) => Ok(Vec::new()),
            result => result,
        }
    }

    async fn get_allocated_bytes(&self) -> io::Result<u64> {
        self.file.get_allocated_bytes().await
    }

    async fn write_at(&self, _: u64, _: Vec<Bytes>) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    async fn set_length(&self, _: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
