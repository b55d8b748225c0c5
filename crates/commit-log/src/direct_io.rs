//! Writes that bypass the page cache (`journal/direct-io.md`).

use std::fs::File;
use std::io;

use bytes::Bytes;
use rustix::fs::{AtFlags, OFlags, StatxFlags};

use crate::{BLOCK_LENGTH, allocate_aligned};

#[derive(Clone, Copy)]
pub struct DirectWriter {
    pub alignment: usize,
}

impl DirectWriter {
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
