//! Writes a [packed](crate::packed) copy of a group.
//!
//! Each kept byte is copied once, from a read's buffer into a buffer that is written as it is.
//! Reads follow the source's file offsets, so packing a packed file again costs only its stored bytes.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::{BufMut, Bytes, BytesMut};
use groupstore_commit_log::{DiskFile, allocate_aligned};

use crate::packed::{
    BITMAP_LENGTH, GRANULE_LENGTH, GroupLayout, HEADER_LENGTH, PAGE_SPAN, Run, TAG, append_crc,
    read_layout,
};
use crate::unreadable::DAMAGE_BYTE;

/// One read covers the runs that start in one such part of the file.
const READ_SPAN: u64 = 512 << 10;
/// Reading across a shorter gap costs less than a second read.
const MIN_SKIPPED_LENGTH: u64 = 64 << 10;
const MIN_WRITE_LENGTH: usize = 1 << 20;
const BUFFER_CAPACITY: usize = MIN_WRITE_LENGTH + 2 * READ_SPAN as usize;

/// Returns the parts of the ascending `runs` outside `dropped_ranges`, cut at the ends of pages.
fn list_kept_runs(runs: &[Run], mut dropped_ranges: Vec<Range<u64>>) -> Vec<Run> {
    dropped_ranges.sort_by_key(|range| range.start);
    let mut dropped_ranges =
        dropped_ranges.into_iter().filter(|range| !range.is_empty()).peekable();
    let mut kept_runs = Vec::new();
    let mut offset = 0;
    for run in runs {
        offset = offset.max(run.range.start);
        while offset < run.range.end {
            if let Some(dropped) = dropped_ranges.next_if(|dropped| dropped.start <= offset) {
                offset = offset.max(dropped.end);
                continue;
            }
            let dropped_start = dropped_ranges.peek().map_or(u64::MAX, |dropped| dropped.start);
            let end =
                run.range.end.min(dropped_start).min((offset + 1).next_multiple_of(PAGE_SPAN));
            kept_runs.push(run.select_range(offset..end));
            offset = end;
        }
    }
    kept_runs
}

fn shares_read(left: &Run, right: &Run) -> bool {
    left.get_file_range().zip(right.get_file_range()).is_some_and(|(left, right)| {
        left.start / READ_SPAN == right.start / READ_SPAN
            && (left.end..left.end + MIN_SKIPPED_LENGTH).contains(&right.start)
    })
}

fn is_zero(bytes: &[u8]) -> bool {
    bytes.iter().all(|byte| *byte == 0)
}

async fn read_exact(file: &dyn DiskFile, range: Range<u64>) -> io::Result<Bytes> {
    let bytes = file.read_at(range.start, range.clone().count()).await?;
    (bytes.len() == range.count()).then_some(bytes).ok_or(io::ErrorKind::UnexpectedEof.into())
}

struct PackedWriter<'a> {
    target: &'a dyn DiskFile,
    written_length: u64,
    /// The bytes that follow `written_length`.
    buffer: BytesMut,
    /// The finished pages.
    map: Vec<u8>,
    /// The end of the group's bytes that were added.
    added_end_offset: u64,
    page_index: u64,
    page_file_offset: u64,
    bitmap: [u8; BITMAP_LENGTH],
}

impl PackedWriter<'_> {
    fn finish_pages_below(&mut self, page_index: u64) {
        while self.page_index < page_index {
            let page = [&self.page_file_offset.to_le_bytes()[..], &self.bitmap].concat();
            self.map.put(append_crc(page, self.page_index));
            self.page_index += 1;
            self.page_file_offset = self.written_length + self.buffer.len() as u64;
            self.bitmap = [0; BITMAP_LENGTH];
        }
    }

    /// Marks the granule at `offset` as stored, and returns whether it already was.
    fn mark_granule(&mut self, offset: u64) -> bool {
        let index = (offset % PAGE_SPAN / GRANULE_LENGTH) as usize;
        let was_stored = self.bitmap[index / 8] & 1 << (index % 8) != 0;
        self.bitmap[index / 8] |= 1 << (index % 8);
        was_stored
    }

    /// Adds `bytes`, which lie within one granule and start at `offset`, unless they are all zeros.
    fn add_partial_granule(&mut self, offset: u64, bytes: &[u8]) {
        const LENGTH: usize = GRANULE_LENGTH as usize;
        if is_zero(bytes) {
            return;
        }
        if !self.mark_granule(offset) {
            self.buffer.put_bytes(0, LENGTH);
        }
        let start = self.buffer.len() - LENGTH + offset as usize % LENGTH;
        self.buffer[start..][..bytes.len()].copy_from_slice(bytes);
    }

    /// `bytes` must lie within one page, and the offsets of successive calls must ascend.
    fn add_bytes(&mut self, offset: u64, bytes: &[u8]) {
        let added_end_offset = self.added_end_offset;
        assert!(offset >= added_end_offset, "offset={offset} is below {added_end_offset}");
        let end_offset = offset + bytes.len() as u64;
        assert!(
            offset % PAGE_SPAN + bytes.len() as u64 <= PAGE_SPAN,
            "{offset}..{end_offset} spans pages"
        );
        self.added_end_offset = end_offset;
        self.finish_pages_below(offset / PAGE_SPAN);
        let first_length = (offset.next_multiple_of(GRANULE_LENGTH) - offset) as usize;
        let (first, rest) = bytes.split_at(first_length.min(bytes.len()));
        let (granules, last) = rest.as_chunks::<{ GRANULE_LENGTH as usize }>();
        self.add_partial_granule(offset, first);
        let mut offset = offset + first.len() as u64;
        for nonzero_granules in granules.split(|granule| is_zero(granule)) {
            self.buffer.extend_from_slice(nonzero_granules.as_flattened());
            for _ in nonzero_granules {
                self.mark_granule(offset);
                offset += GRANULE_LENGTH;
            }
            offset += GRANULE_LENGTH;
        }
        self.add_partial_granule(end_offset - last.len() as u64, last);
    }

    /// Adds `runs`, of which each [shares its read](shares_read) with the next.
    async fn copy_runs(&mut self, source: &dyn DiskFile, runs: &[Run]) -> io::Result<()> {
        let file_ranges = runs.iter().filter_map(Run::get_file_range);
        let Some(read_range) = file_ranges.clone().reduce(|first, last| first.start..last.end)
        else {
            let range = runs[0].range.clone();
            self.add_bytes(range.start, &vec![DAMAGE_BYTE; range.count()]);
            return Ok(());
        };
        let covering = read_exact(source, read_range.clone()).await;
        for (run, file_range) in runs.iter().zip(file_ranges) {
            match &covering {
                Ok(bytes) => {
                    let start = (file_range.start - read_range.start) as usize;
                    self.add_bytes(run.range.start, &bytes[start..][..file_range.count()]);
                }
                // The error may concern only dropped bytes.
                Err(_) => self.add_bytes(run.range.start, &read_exact(source, file_range).await?),
            }
        }
        Ok(())
    }

    /// Writes the buffer's whole blocks before its last granule, to which bytes may still be added.
    async fn write_buffer(&mut self) -> io::Result<()> {
        let mut full = std::mem::replace(&mut self.buffer, allocate_aligned(BUFFER_CAPACITY));
        let final_length = full.len() - GRANULE_LENGTH as usize;
        let length = final_length - final_length % self.target.get_write_alignment();
        self.buffer.extend_from_slice(&full[length..]);
        full.truncate(length);
        self.target.write_at(self.written_length, vec![full.freeze()]).await?;
        self.written_length += length as u64;
        Ok(())
    }
}

/// Writes and syncs a packed copy of the group in the plain or packed file `source`, without the
/// group's `dropped_ranges`, which may be unreadable.
pub async fn write_packed_file(
    source: &Arc<dyn DiskFile>,
    dropped_ranges: Vec<Range<u64>>,
    target: &dyn DiskFile,
) -> io::Result<()> {
    let GroupLayout { group_length: length, runs } = read_layout(source).await?;
    let mut writer = PackedWriter {
        target,
        written_length: 0,
        buffer: allocate_aligned(BUFFER_CAPACITY),
        map: Vec::new(),
        added_end_offset: 0,
        page_index: 0,
        page_file_offset: HEADER_LENGTH as u64,
        bitmap: [0; BITMAP_LENGTH],
    };
    writer.buffer.put(append_crc([&TAG[..], &length.to_le_bytes()].concat(), 0));
    let kept_runs = list_kept_runs(&runs, dropped_ranges);
    let reads: Vec<_> = kept_runs.chunk_by(shares_read).collect();
    for runs in reads {
        writer.copy_runs(&**source, runs).await?;
        if writer.buffer.len() >= MIN_WRITE_LENGTH {
            writer.write_buffer().await?;
        }
        // I/O on cached pages never suspends, and the caller may share this thread or cancel the copy.
        tokio::task::yield_now().await;
    }
    let page_count = length.div_ceil(PAGE_SPAN);
    writer.finish_pages_below(page_count);
    // A reader locates the map by its length.
    assert_eq!(writer.page_index, page_count, "the map does not match length={length}");
    let PackedWriter { mut buffer, map, written_length, .. } = writer;
    let tail_length = buffer.len() + map.len();
    buffer.put_bytes(0, tail_length.next_multiple_of(target.get_write_alignment()) - tail_length);
    target.write_at(written_length, vec![buffer.freeze(), map.into()]).await?;
    target.sync_data().await
}

#[cfg(test)]
#[test]
fn reads_of_a_packed_source_follow_its_stored_bytes_and_not_its_group_length() {
    const RUN_LENGTH: u64 = 8 << 10;
    // One record remains in each MiB of the group.
    let runs = Vec::from_iter((0..256).map(|index| Run {
        range: index << 20..(index << 20) + RUN_LENGTH,
        file_offset: Some(index * RUN_LENGTH),
    }));
    let dropped_ranges = runs.iter().step_by(2).map(|run| run.range.clone()).collect();
    let kept_runs = list_kept_runs(&runs, dropped_ranges);
    let expected_ranges = runs.iter().skip(1).step_by(2).map(Run::get_file_range);
    assert!(kept_runs.iter().map(Run::get_file_range).eq(expected_ranges));
    assert_eq!(kept_runs.chunk_by(shares_read).count() as u64, 256 * RUN_LENGTH / READ_SPAN);
}
