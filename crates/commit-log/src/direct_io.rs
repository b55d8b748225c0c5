//! Writes that bypass the page cache (`journal/direct-io.md`).

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, OFlags, StatxFlags};

/// A page: appending in smaller units would make the filesystem rewrite a synced block.
const MIN_ALIGNMENT: usize = 4096;
const BUFFER_LENGTH: usize = 8 << 20;

pub struct DirectWriter {
    pub alignment: usize,
    /// Reused by every write. Contains an aligned range of `BUFFER_LENGTH` bytes.
    buffer: Mutex<Vec<u8>>,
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
        Ok(Some(Self { alignment, buffer: Mutex::new(vec![0; BUFFER_LENGTH + alignment]) }))
    }

    pub fn write_at(&self, file: &File, mut offset: u64, segments: &[Bytes]) -> io::Result<()> {
        let mut buffer = self.buffer.lock();
        let start = buffer.as_ptr().align_offset(self.alignment);
        let buffer = &mut buffer[start..start + BUFFER_LENGTH];
        let mut filled_length = 0;
        for mut segment in segments.iter().map(|segment| &segment[..]) {
            while !segment.is_empty() {
                filled_length += io::Read::read(&mut segment, &mut buffer[filled_length..])?;
                if filled_length == BUFFER_LENGTH {
                    file.write_all_at(buffer, offset)?;
                    offset += std::mem::take(&mut filled_length) as u64;
                }
            }
        }
        file.write_all_at(&buffer[..filled_length], offset)
    }
}
