//! Writes a [packed](crate::packed) copy of a group.
//!
//! Each kept byte is copied once, from a read's buffer into a buffer that is written as it is.

use std::io;
use std::ops::Range;

use bytes::{BufMut, Bytes, BytesMut};
use groupstore_commit_log::{DiskFile, allocate_aligned};

use crate::packed::{BITMAP_LENGTH, GRANULE_LENGTH, HEADER_LENGTH, PAGE_SPAN, TAG, append_crc};

const MAX_READ_LENGTH: u64 = 512 << 10;
/// Reading across a shorter gap costs less than a second read.
const MIN_SKIPPED_LENGTH: u64 = 64 << 10;
const MIN_WRITE_LENGTH: usize = 1 << 20;
const BUFFER_CAPACITY: usize = MIN_WRITE_LENGTH + 2 * MAX_READ_LENGTH as usize;

/// Returns the parts of `0..length` outside `dropped_ranges`, cut at multiples of the read length.
fn list_kept_ranges(length: u64, mut dropped_ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
    dropped_ranges.push(length..length);
    dropped_ranges.sort_by_key(|range| range.start);
    let mut kept_ranges = Vec::new();
    let mut offset = 0;
    for dropped in dropped_ranges {
        while offset < dropped.start.min(length) {
            let end = dropped.start.min((offset + 1).next_multiple_of(MAX_READ_LENGTH));
            kept_ranges.push(offset..end);
            offset = end;
        }
        offset = offset.max(dropped.end);
    }
    kept_ranges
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

    /// Adds `bytes`, which lie within one granule and start at `offset`, unless they are all zeros.
    #[inline(always)]
    fn add_granule(&mut self, offset: u64, bytes: &[u8]) {
        const LENGTH: usize = GRANULE_LENGTH as usize;
        if bytes.iter().fold(0, |any, byte| any | byte) == 0 {
            return;
        }
        if offset / PAGE_SPAN > self.page_index {
            self.finish_pages_below(offset / PAGE_SPAN);
        }
        let index = (offset % PAGE_SPAN / GRANULE_LENGTH) as usize;
        let is_stored = self.bitmap[index / 8] & 1 << (index % 8) != 0;
        self.bitmap[index / 8] |= 1 << (index % 8);
        if bytes.len() == LENGTH {
            return self.buffer.extend_from_slice(bytes);
        } else if !is_stored {
            self.buffer.put_bytes(0, LENGTH);
        }
        let start = self.buffer.len() - LENGTH + offset as usize % LENGTH;
        self.buffer[start..][..bytes.len()].copy_from_slice(bytes);
    }

    /// The offsets of successive calls must ascend.
    fn add_bytes(&mut self, offset: u64, bytes: &[u8]) {
        let added_end_offset = self.added_end_offset;
        assert!(offset >= added_end_offset, "offset={offset} is below {added_end_offset}");
        self.added_end_offset = offset + bytes.len() as u64;
        let first_length = (offset.next_multiple_of(GRANULE_LENGTH) - offset) as usize;
        let (first, rest) = bytes.split_at(first_length.min(bytes.len()));
        let (granules, last) = rest.as_chunks::<{ GRANULE_LENGTH as usize }>();
        self.add_granule(offset, first);
        let mut offset = offset + first.len() as u64;
        for granule in granules {
            self.add_granule(offset, granule);
            offset += GRANULE_LENGTH;
        }
        self.add_granule(offset, last);
    }

    /// Writes the buffer's whole blocks. No stored granule may be added to afterward.
    async fn write_buffer(&mut self) -> io::Result<()> {
        let mut full = std::mem::replace(&mut self.buffer, allocate_aligned(BUFFER_CAPACITY));
        let length = full.len() - full.len() % self.target.get_write_alignment();
        self.buffer.extend_from_slice(&full[length..]);
        full.truncate(length);
        self.target.write_at(self.written_length, vec![full.freeze()]).await?;
        self.written_length += length as u64;
        Ok(())
    }
}

/// Writes and syncs a packed copy of `source` without `dropped_ranges`, which may be unreadable.
pub async fn write_packed_file(
    source: &dyn DiskFile,
    dropped_ranges: Vec<Range<u64>>,
    target: &dyn DiskFile,
) -> io::Result<()> {
    let length = source.get_length().await?;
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
    // Separate reads are in different granules, so the buffer may be written between them.
    let shares_read = |left: &Range<u64>, right: &Range<u64>| {
        left.start / MAX_READ_LENGTH == right.start / MAX_READ_LENGTH
            && right.start - left.end < MIN_SKIPPED_LENGTH
    };
    let kept_ranges = list_kept_ranges(length, dropped_ranges);
    let reads: Vec<_> = kept_ranges.chunk_by(shares_read).collect();
    for ranges in reads {
        let read_offset = ranges[0].start;
        let covering = read_exact(source, read_offset..ranges[ranges.len() - 1].end).await;
        for Range { start, end } in ranges.iter().cloned() {
            match &covering {
                Ok(bytes) => {
                    let range = (start - read_offset) as usize..(end - read_offset) as usize;
                    writer.add_bytes(start, &bytes[range]);
                }
                // The error may concern only dropped bytes.
                Err(_) => writer.add_bytes(start, &read_exact(source, start..end).await?),
            }
        }
        if writer.buffer.len() >= MIN_WRITE_LENGTH {
            writer.write_buffer().await?;
        }
        // I/O on cached pages never suspends, and appends share this thread.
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
