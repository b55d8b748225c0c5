//! Scans and erases the records of a sealed file that may have gaps.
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
use crate::{BLOCK_LENGTH, DiskFile, is_media_error};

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
    pub extent: Range<u64>,
    pub header: Bytes,
    pub payload_length: usize,
    pub payload_crc: u32,
    /// Present if it was read and is intact. Shares a large buffer.
    pub payload: Option<Bytes>,
    pub is_corrupt: bool,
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
}

impl SparseScanner {
    pub async fn open(file: Arc<dyn DiskFile>, mode: ScanMode) -> io::Result<Self> {
        let window = Window::new(0, BLOCK_LENGTH as usize);
        Ok(Self { file_length: file.get_length().await?, file, mode, window })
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
        Ok(Some(SparseEntry::Damage(start_offset..self.window.offset)))
    }

    /// Returns `false` at the end of the file.
    async fn skip_until(&mut self, is_match: impl Fn(u8) -> bool) -> io::Result<bool> {
        loop {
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
        let extent = self.window.offset..self.window.offset + prefix.record_length as u64;
        let header = self.window.bytes.slice(RECORD_PREFIX_LENGTH..prefix.head_length);
        let (mut payload, mut is_corrupt) = (None, extent.end > self.file_length);
        self.window.read_length = match self.mode {
            ScanMode::Payloads => {
                self.window.fill(&*self.file, prefix.record_length).await?;
                payload = prefix.extract_payload(&self.window.bytes);
                is_corrupt = payload.is_none();
                SCAN_WINDOW_LENGTH
            }
            _ if prefix.record_length < MIN_SKIPPED_RECORD_LENGTH => HEAD_WINDOW_LENGTH,
            ScanMode::Headers => BLOCK_LENGTH as usize,
        };
        self.window.seek(extent.end);
        let (payload_length, payload_crc) =
            (prefix.record_length - prefix.head_length, prefix.payload_crc);
        Ok(ScannedRecord { extent, header, payload_length, payload_crc, payload, is_corrupt })
    }
}

/// Durably replaces the records at `extents`, in ascending order, with holes.
///
/// Payloads are erased and synced before heads. After a crash, any remaining payload byte
/// therefore belongs to a record that a scan still reports.
pub async fn erase_records(file: Arc<dyn DiskFile>, extents: &[Range<u64>]) -> io::Result<()> {
    let mut scanner = SparseScanner::open(file.clone(), ScanMode::Headers).await?;
    let mut holes = Vec::new();
    for extent in extents {
        match scanner.read_at(extent.start).await {
            Ok(record) if record.extent != *extent => {
                let message = format!("extent={extent:?} differs from {:?}", record.extent);
                return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
            }
            Ok(record) if record.payload_length > 0 => {
                holes.push(extent.end - record.payload_length as u64..extent.end);
            }
            Err(ReadError::Io(error)) if !is_media_error(&error) => return Err(error),
            _ => {}
        }
    }
    file.punch_holes(std::mem::take(&mut holes)).await?;
    file.sync_data().await?;
    let runs = extents.chunk_by(|left, right| left.end == right.start);
    let runs: Vec<_> = runs.map(|run| run[0].start..run[run.len() - 1].end).collect();
    file.punch_holes(runs.clone()).await?;
    // A block that several holes share is freed only if one call covers all of it.
    for run in runs {
        let block_start = run.start - run.start % BLOCK_LENGTH;
        let block_end =
            run.end.next_multiple_of(BLOCK_LENGTH).min(scanner.file_length.max(run.end));
        let start = extend_over_zeros(&*file, run.start, block_start).await?;
        let hole = start..extend_over_zeros(&*file, run.end, block_end).await?;
        if hole != run {
            holes.push(hole);
        }
    }
    file.punch_holes(holes).await?;
    file.sync_data().await
}

/// Returns `limit` if there are only zeros between it and `offset`, and otherwise `offset`.
async fn extend_over_zeros(file: &dyn DiskFile, offset: u64, limit: u64) -> io::Result<u64> {
    match file.read_at(offset.min(limit), offset.abs_diff(limit) as usize).await {
        Ok(bytes) if bytes.iter().all(|byte| *byte == 0) => Ok(limit),
        Err(error) if !is_media_error(&error) => Err(error),
        _ => Ok(offset),
    }
}
