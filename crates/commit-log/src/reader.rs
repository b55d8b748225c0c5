//! Reads records: one by its offset, or a whole file in order.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use groupstore_runtime::FileRange;

use crate::format::{MARKER_LENGTH, Marker, RECORD_PREFIX_LENGTH, RecordPrefix};
use crate::{Disk, DiskFile, Position, is_media_error, read_with_retries};

pub const SCAN_WINDOW_LENGTH: usize = 1 << 20;

#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error("no record starts at offset={offset}")]
    Missing { offset: u64 },
    #[error("the record at offset={offset} is truncated or fails its CRC")]
    Corrupt { offset: u64 },
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// A record whose CRCs were verified.
#[derive(Debug)]
pub struct StoredRecord {
    pub offset: u64,
    pub header: Bytes,
    pub payload: Bytes,
    pub payload_crc: u32,
}

/// Returns the IDs of the log files with `extension`, in ascending order.
pub async fn list_file_ids(disk: &dyn Disk, extension: &str) -> io::Result<Vec<u64>> {
    let parse_id = |name: &String| {
        u64::from_str_radix(name.strip_suffix(extension)?.strip_suffix('.')?, 16).ok()
    };
    let mut file_ids: Vec<_> = disk.list_files().await?.iter().filter_map(parse_id).collect();
    file_ids.sort_unstable();
    Ok(file_ids)
}

/// Reads the record at `offset`, with one disk read if it is at most `length_hint` bytes long.
pub async fn read_record(
    file: &dyn DiskFile,
    offset: u64,
    length_hint: usize,
) -> Result<StoredRecord, ReadError> {
    Window::new(offset, length_hint).take_record(file).await
}

/// Part of a record whose head was verified.
pub struct RecordRange {
    pub header: Bytes,
    pub payload_length: usize,
    pub payload_crc: u32,
    /// Not verified.
    pub bytes: Bytes,
}

/// Reads the part of `range` that lies within the payload of the record at `offset`.
pub async fn read_record_range(
    file: &dyn DiskFile,
    offset: u64,
    range: Range<usize>,
) -> Result<RecordRange, ReadError> {
    // Reading across a short gap costs less than a second read.
    const MAX_SKIPPED_LENGTH: usize = 32 << 10;
    let payload_read_length = if range.start <= MAX_SKIPPED_LENGTH { range.end } else { 0 };
    let mut window = Window::new(offset, crate::BLOCK_LENGTH as usize + payload_read_length);
    let prefix = window.peek_head(file).await?;
    let header = window.bytes.slice(RECORD_PREFIX_LENGTH..prefix.head_length);
    let payload_length = prefix.record_length - prefix.head_length;
    let length = range.end.min(payload_length).saturating_sub(range.start);
    window.advance(prefix.head_length + range.start);
    window.fill(file, length).await?;
    if window.bytes.len() < length {
        return Err(ReadError::Corrupt { offset });
    }
    let bytes = window.bytes.slice(..length);
    Ok(RecordRange { header, payload_length, payload_crc: prefix.payload_crc, bytes })
}

/// A record whose head was verified, and whose unverified payload is in the page cache.
pub struct CachedRecord<'a> {
    pub header: &'a [u8],
    pub payload: FileRange,
    pub payload_crc: u32,
}

/// Never waits for the device. Returns `None` if only [`read_record`] can decide, as for a record
/// at the end of the file or with a head that exceeds `head_buffer`.
pub fn find_cached_record<'a>(
    file: &dyn DiskFile,
    offset: u64,
    payload_length: usize,
    head_buffer: &'a mut [u8],
) -> Option<CachedRecord<'a>> {
    let range = file.find_cached_range(offset, head_buffer.len() + payload_length)?;
    let read_length = file.read_cached(offset, head_buffer);
    let head = &head_buffer[..read_length];
    let prefix = RecordPrefix::parse(head).filter(|prefix| prefix.verify_head(head, offset))?;
    (prefix.record_length == prefix.head_length + payload_length).then(|| CachedRecord {
        header: &head[RECORD_PREFIX_LENGTH..prefix.head_length],
        payload: FileRange {
            offset: offset + prefix.head_length as u64,
            length: payload_length,
            ..range
        },
        payload_crc: prefix.payload_crc,
    })
}

/// Buffered file contents that start at `offset`.
#[derive(Clone)]
pub struct Window {
    pub offset: u64,
    pub bytes: Bytes,
    pub read_length: usize,
    /// No read goes beyond this offset unless it has to.
    pub read_limit: u64,
}

impl Window {
    pub fn new(offset: u64, read_length: usize) -> Self {
        Self { offset, bytes: Bytes::new(), read_length, read_limit: u64::MAX }
    }

    pub async fn fill(&mut self, file: &dyn DiskFile, length: usize) -> io::Result<()> {
        if self.bytes.len() < length {
            let read_length =
                self.read_limit.saturating_sub(self.offset).min(self.read_length as u64);
            self.bytes = match file.read_at(self.offset, length.max(read_length as usize)).await {
                // The error may be transient, or concern only the bytes that were read ahead.
                Err(error) if is_media_error(&error) => {
                    self.read_length = self.read_length.div_ceil(8);
                    read_with_retries(file, self.offset, length).await?
                }
                result => result?,
            };
        }
        Ok(())
    }

    pub fn advance(&mut self, length: usize) {
        self.seek(self.offset + length as u64);
    }

    pub fn seek(&mut self, offset: u64) {
        let distance = offset.checked_sub(self.offset).unwrap_or(u64::MAX);
        self.bytes.advance(distance.min(self.bytes.len() as u64) as usize);
        self.offset = offset;
    }

    /// Buffers and verifies the head of the record at the window's offset.
    pub async fn peek_head(&mut self, file: &dyn DiskFile) -> Result<RecordPrefix, ReadError> {
        let offset = self.offset;
        self.fill(file, RECORD_PREFIX_LENGTH).await?;
        let prefix = RecordPrefix::parse(&self.bytes).ok_or(ReadError::Missing { offset })?;
        self.fill(file, prefix.head_length).await?;
        let is_intact = prefix.verify_head(&self.bytes, offset);
        is_intact.then_some(prefix).ok_or(ReadError::Corrupt { offset })
    }

    async fn take_record(&mut self, file: &dyn DiskFile) -> Result<StoredRecord, ReadError> {
        let offset = self.offset;
        let prefix = self.peek_head(file).await?;
        let header = self.bytes.slice(RECORD_PREFIX_LENGTH..prefix.head_length);
        self.fill(file, prefix.record_length).await?;
        let payload = prefix.extract_payload(&self.bytes).ok_or(ReadError::Corrupt { offset })?;
        self.advance(prefix.record_length);
        Ok(StoredRecord { offset, header, payload, payload_crc: prefix.payload_crc })
    }
}

/// Why a scan found no further record.
#[derive(Debug, PartialEq, Eq)]
pub enum ScanEnd {
    EndOfFile,
    /// Unreadable bytes start at `offset`, and nothing shows that they were ever synced.
    TornTail {
        offset: u64,
    },
    /// Unreadable bytes start at `offset`, and a later batch shows that they were synced.
    Corrupt {
        offset: u64,
    },
}

/// Reads the records of a gapless log's file in order, up to the first damage.
#[derive(Clone)]
pub struct Scanner {
    file: Arc<dyn DiskFile>,
    file_id: u64,
    window: Window,
    synced_offset: u64,
}

impl Scanner {
    pub fn new(file: Arc<dyn DiskFile>, file_id: u64) -> Self {
        let window = Window::new(0, SCAN_WINDOW_LENGTH);
        Self { file, file_id, window, synced_offset: 0 }
    }

    /// The record shares a large buffer: copy its bytes before keeping them.
    pub async fn read_next(&mut self) -> io::Result<Option<StoredRecord>> {
        while let Some(marker) = self.peek_marker().await? {
            self.synced_offset = marker.synced_offset;
            self.window.advance(MARKER_LENGTH);
        }
        match self.window.take_record(&*self.file).await {
            Ok(record) => Ok(Some(record)),
            Err(ReadError::Io(error)) => Err(error),
            Err(ReadError::Missing { .. } | ReadError::Corrupt { .. }) => Ok(None),
        }
    }

    /// Classifies what follows the last record, after [`Self::read_next`] returned `None`.
    pub async fn classify_end(&mut self) -> io::Result<ScanEnd> {
        let offset = self.window.offset;
        if self.window.bytes.is_empty() {
            return Ok(ScanEnd::EndOfFile);
        }
        loop {
            if self.peek_marker().await?.is_some_and(|marker| marker.synced_offset > offset) {
                return Ok(ScanEnd::Corrupt { offset });
            }
            if self.window.bytes.len() < MARKER_LENGTH {
                return Ok(ScanEnd::TornTail { offset });
            }
            self.window.advance(1);
        }
    }

    /// Like [`Self::classify_end`], and unless the file is corrupt, makes exactly the scanned
    /// records durable.
    ///
    /// The last batch may have been read from the page cache of a process that died before its
    /// sync, or whose sync failed and left the pages clean, so it is rewritten before the sync.
    pub async fn recover_tail(mut self) -> io::Result<ScanEnd> {
        let valid_length = self.window.offset;
        let end = self.classify_end().await?;
        if !matches!(end, ScanEnd::Corrupt { .. }) {
            let tail_length = (valid_length - self.synced_offset) as usize;
            let tail = self.file.read_at(self.synced_offset, tail_length).await?;
            self.file.write_at(self.synced_offset, vec![tail]).await?;
            self.file.set_length(valid_length).await?;
            self.file.sync_data().await?;
        }
        Ok(end)
    }

    async fn peek_marker(&mut self) -> io::Result<Option<Marker>> {
        self.window.fill(&*self.file, MARKER_LENGTH).await?;
        let position = Position { file_id: self.file_id, offset: self.window.offset };
        Ok(Marker::parse(&self.window.bytes, position))
    }
}
