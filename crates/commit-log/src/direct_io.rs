//! Writes that bypass the page cache (`journal/direct-io.md`).

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, OFlags, StatxFlags};

/// A page: appending in smaller units would make the filesystem rewrite a synced block.
const MIN_ALIGNMENT: usize = 4096;

pub struct DirectWriter {
    pub alignment: usize,
    /// Reused by every write, and as long as the longest one.
    spare_buffer: Mutex<Vec<u8>>,
}

/// The bytes of one write, at an aligned address.
pub struct AlignedBytes {
    buffer: Vec<u8>,
    start: usize,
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
        let alignment = MIN_ALIGNMENT.max(status.stx_dio_offset_align as usize);
        Ok(Some(Self { alignment, spare_buffer: Mutex::default() }))
    }

    pub fn copy_segments(&self, segments: &[Bytes]) -> AlignedBytes {
        let mut buffer = std::mem::take(&mut *self.spare_buffer.lock());
        buffer.clear();
        buffer.reserve(self.alignment + segments.iter().map(Bytes::len).sum::<usize>());
        let start = buffer.as_ptr().align_offset(self.alignment);
        buffer.resize(start, 0);
        segments.iter().for_each(|segment| buffer.extend_from_slice(segment));
        AlignedBytes { buffer, start }
    }

    pub fn write_at(&self, file: &File, offset: u64, bytes: AlignedBytes) -> io::Result<()> {
        file.write_all_at(&bytes.buffer[bytes.start..], offset)?;
        *self.spare_buffer.lock() = bytes.buffer;
        Ok(())
    }
}
