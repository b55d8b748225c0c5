//! Scans the records of a sealed file that may have gaps.
//!
//! Invariant: a scan reports every record whose head is intact. Zeros between records are padding
//! or erased records, and any other unparseable bytes are reported as damage. A head's CRC covers
//! its offset, so a log file stored as a payload is not mistaken for records after damage.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use crate::format::{RECORD_PREFIX_LENGTH, RECORD_TAG, RecordPrefix};
use crate::reader::{ReadError, SCAN_WINDOW_LENGTH, Window};
use crate::{BLOCK_LENGTH, DiskFile};

/// After a record of this length, a scan of heads reads only the next head instead of a window.
const MIN_SKIPPED_RECORD_LENGTH: usize = 32 << 10;
const HEAD_WINDOW_LENGTH: usize = 256 << 10;

#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum ScanMode {
    /// Verifies the heads, and that the file is long enough for the payloads.
    Headers,
    /// Also reads the payloads and verifies their CRCs.
    Payloads,
}

#[derive(Debug)]
pub struct ScannedRecord {
    /// Includes the padding of an aligned record.
    pub extent: Range<u64>,
    pub head_length: usize,
    pub header: Bytes,
    pub payload_length: usize,
    pub payload_crc: u32,
    /// Present if it was read and is intact. Shares a large buffer.
    pub payload: Option<Bytes>,
    pub is_corrupt: bool,
}

impl ScannedRecord {
    /// Describes the record at `offset` that starts with `head`, which is not verified.
    pub fn from_head(head: &Bytes, offset: u64, file_length: u64) -> Option<Self> {
        let prefix = RecordPrefix::parse(head).filter(|prefix| prefix.head_length <= head.len())?;
        Some(Self {
            extent: prefix.get_extent(offset),
            head_length: prefix.head_length,
            header: head.slice(RECORD_PREFIX_LENGTH..prefix.head_length),
            payload_length: prefix.record_length - prefix.head_length,
            payload_crc: prefix.payload_crc,
            payload: None,
            is_corrupt: offset + prefix.record_length as u64 > file_length,
        })
    }
}

#[derive(Debug)]
pub enum SparseEntry {
    Record(ScannedRecord),
    Damage(Range<u64>),
}

pub struct SparseScanner {
    file: Arc<dyn DiskFile>,
    file_length: u64,
    mode: ScanMode,
    window: Window,
    /// Listed on first use, because reading one record does not need them.
    holes: Option<Vec<Range<u64>>>,
}

impl SparseScanner {
    pub async fn open(file: Arc<dyn DiskFile>, mode: ScanMode) -> io::Result<Self> {
        let window = Window::new(0, BLOCK_LENGTH as usize);
        Ok(Self { file_length: file.get_length().await?, file, mode, window, holes: None })
    }

    pub fn file_length(&self) -> u64 {
        self.file_length
    }

    pub fn seek(&mut self, offset: u64) {
        self.window.seek(offset);
    }

    /// Ascending.
    pub async fn list_holes(&mut self) -> io::Result<&[Range<u64>]> {
        if self.holes.is_none() {
            self.holes = Some(self.file.list_holes().await?);
        }
        Ok(self.holes.as_deref().unwrap_or_default())
    }

    /// Moves past the hole at the window's offset, if any, and ends reading ahead at the next one.
    async fn skip_hole(&mut self) -> io::Result<()> {
        let offset = self.window.offset;
        let holes = self.list_holes().await?;
        let mut holes = holes[holes.partition_point(|hole| hole.end <= offset)..].iter().peekable();
        let offset = holes.next_if(|hole| hole.start <= offset).map_or(offset, |hole| hole.end);
        let read_limit = holes.next().map_or(u64::MAX, |hole| hole.start);
        self.window.read_limit = read_limit;
        self.window.seek(offset);
        Ok(())
    }

    /// Reads the record at `offset`. The scan continues after it.
    pub async fn read_at(&mut self, offset: u64) -> Result<ScannedRecord, ReadError> {
        self.window.seek(offset);
        let prefix = self.window.peek_head(&*self.file).await?;
        Ok(self.take_record(prefix).await?)
    }

    pub async fn read_next(&mut self) -> io::Result<Option<SparseEntry>> {
        if !self.skip_until(|byte| byte != 0).await? {
            return Ok(None);
        }
        let start_offset = self.window.offset;
        loop {
            match self.window.peek_head(&*self.file).await {
                Ok(prefix) if self.window.offset == start_offset => {
                    return Ok(Some(SparseEntry::Record(self.take_record(prefix).await?)));
                }
                Ok(_) => break,
                Err(ReadError::Io(error)) => return Err(error),
                Err(_) => self.window.advance(1),
            }
            if !self.skip_until(|byte| byte == RECORD_TAG[0]).await? {
                break;
            }
        }
        let damage = start_offset..self.window.offset;
        assert!(!damage.is_empty(), "the scan does not advance beyond start_offset={start_offset}");
        Ok(Some(SparseEntry::Damage(damage)))
    }

    /// Returns `false` at the end of the file.
    async fn skip_until(&mut self, is_match: impl Fn(u8) -> bool) -> io::Result<bool> {
        loop {
            self.skip_hole().await?;
            self.window.fill(&*self.file, 1).await?;
            let bytes = &self.window.bytes;
            // The fold has no early exit, so the compiler vectorizes it.
            let has_match = |run: &[u8]| run.iter().fold(false, |any, byte| any | is_match(*byte));
            let skipped_length: usize =
                bytes.chunks(64).take_while(|run| !has_match(run)).map(<[u8]>::len).sum();
            let index = bytes[skipped_length..].iter().position(|byte| is_match(*byte));
            self.window.advance(skipped_length + index.unwrap_or(0));
            if index.is_some() || skipped_length == 0 {
                return Ok(index.is_some());
            }
            self.window.read_length = (self.window.read_length * 8).min(SCAN_WINDOW_LENGTH);
        }
    }

    async fn take_record(&mut self, prefix: RecordPrefix) -> io::Result<ScannedRecord> {
        let mut record =
            ScannedRecord::from_head(&self.window.bytes, self.window.offset, self.file_length)
                .expect("the window starts with a verified head");
        self.window.read_length = match self.mode {
            ScanMode::Payloads => {
                self.window.fill(&*self.file, prefix.record_length).await?;
                record.payload = prefix.extract_payload(&self.window.bytes);
                record.is_corrupt = record.payload.is_none();
                SCAN_WINDOW_LENGTH
            }
            _ if prefix.record_length < MIN_SKIPPED_RECORD_LENGTH => HEAD_WINDOW_LENGTH,
            ScanMode::Headers => BLOCK_LENGTH as usize,
        };
        self.window.seek(record.extent.end);
        Ok(record)
    }
}
