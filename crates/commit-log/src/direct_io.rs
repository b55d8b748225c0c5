//! Reads and writes that bypass the page cache (`journal/direct-io.md`).

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use rustix::fs::{AtFlags, OFlags, StatxFlags};

use crate::{BLOCK_LENGTH, allocate_aligned};

#[derive(Clone, Copy)]
pub struct DirectIo {
    pub alignment: usize,
}

impl DirectIo {
    /// Switches `file` to `O_DIRECT`. Returns `None` if its filesystem reports no direct I/O
    /// alignment, as tmpfs does, where the aligned buffer would only add a copy.
    pub fn enable(file: &File) -> io::Result<Option<Self>> {
        let status = rustix::fs::statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN)?;
        if status.stx_dio_offset_align == 0 {
            return Ok(None);
        }
        rustix::fs::fcntl_setfl(file, OFlags::DIRECT)?;
        // Appending in units below a block would make the filesystem rewrite a synced block.
        let alignment = (BLOCK_LENGTH as usize).max(status.stx_dio_offset_align as usize);
        Ok(Some(Self { alignment }))
    }

    /// Reads the aligned range that covers the request, and returns the requested part of it.
    pub fn read_at(self, file: &File, offset: u64, length: usize) -> io::Result<Bytes> {
        let skipped_length = (offset % self.alignment as u64) as usize;
        let start_offset = offset - skipped_length as u64;
        let end = skipped_length + length;
        let mut buffer = allocate_aligned(end.next_multiple_of(self.alignment));
        buffer.resize(end.next_multiple_of(self.alignment), 0);
        let mut filled_length = 0;
        // Only the end of the file leaves an unaligned length.
        while filled_length < end && filled_length.is_multiple_of(self.alignment) {
            match file.read_at(&mut buffer[filled_length..], start_offset + filled_length as u64)? {
                0 => break,
                read_length => filled_length += read_length,
            }
        }
        Ok(buffer.freeze().slice(skipped_length.min(filled_length)..end.min(filled_length)))
    }

    /// Keeps the leading segments that direct I/O accepts, and copies the rest into one that it does.
    pub fn align_segments(self, segments: &mut Vec<Bytes>) {
        let is_aligned = |segment: &&Bytes| {
            segment.as_ptr().addr().is_multiple_of(BLOCK_LENGTH as usize)
                && segment.len().is_multiple_of(self.alignment)
        };
        let aligned_count = segments.iter().take_while(is_aligned).count();
        if aligned_count < segments.len() {
            let mut copy = allocate_aligned(segments[aligned_count..].iter().map(Bytes::len).sum());
            segments.drain(aligned_count..).for_each(|segment| copy.extend_from_slice(&segment));
            segments.push(copy.freeze());
        }
    }
}
