//! Reads the frames of one archive file, each from any copy in which it is valid.

use std::time::Duration;

use bytes::Bytes;
use groupstore_rpc::Client;
use tokio::time::Instant;

use crate::file::{ArchiveFile, FileKind, FileName};
use crate::frame::{FileCipher, Frame, HEADER_LENGTH, find_frame_length};
use crate::protocol::{FileCopy, ReadFile};
use crate::{ArchiveError, Result};

const READ_LENGTH: usize = 2 << 20;
/// More than a change file holds.
const MAX_SEARCH_LENGTH: usize = 60 << 20;

pub struct SealedFrame {
    pub frame: Frame,
    /// As the file holds them.
    pub bytes: Bytes,
}

pub struct FileReader {
    client: Client,
    name: FileName,
    cipher: FileCipher,
    /// The one that `buffer` comes from is first.
    copies: Vec<FileCopy>,
    read_timeout: Duration,
    is_direct: bool,
    offset: u64,
    /// The bytes from `offset` on that were already read.
    buffer: Bytes,
    has_invalid_end: bool,
}

impl FileReader {
    pub fn new(
        client: &Client,
        file: &ArchiveFile,
        copies: Vec<FileCopy>,
        read_timeout: Duration,
    ) -> Result<Self> {
        Ok(Self {
            client: client.clone(),
            name: FileName { file: file.clone(), is_partial: false },
            cipher: FileCipher::new(client.secret(), file)?,
            copies,
            read_timeout,
            is_direct: false,
            offset: 0,
            buffer: Bytes::new(),
            has_invalid_end: false,
        })
    }

    /// `offset` must be the start of a frame.
    pub fn start_at(self, offset: u64) -> Self {
        Self { offset, buffer: Bytes::new(), ..self }
    }

    pub fn bypass_page_cache(self) -> Self {
        Self { is_direct: true, ..self }
    }

    pub fn describe_damage(&self) -> ArchiveError {
        let group_id = self.name.file.group_id;
        ArchiveError::Damaged { group_id, file_name: self.name.to_string(), offset: self.offset }
    }

    /// Whether the frames have ended before bytes that every copy has, and that are valid in none.
    pub fn has_invalid_end(&self) -> bool {
        self.has_invalid_end
    }

    pub async fn read_frame(&mut self) -> Result<Option<Frame>> {
        Ok(self.read_sealed_frame().await?.map(|sealed| sealed.frame))
    }

    /// Returns `None` at the end of a change file. Its last append may be torn in every copy, which
    /// is no damage: a valid frame after an invalid one is.
    pub async fn read_sealed_frame(&mut self) -> Result<Option<SealedFrame>> {
        let mut read_error = None;
        let mut invalid_copy_count = 0;
        let mut has_later_frame = false;
        for _ in 0..self.copies.len() {
            if self.copies[0].length > self.offset {
                match self.read_from_first_copy().await {
                    Ok(Some(frame)) => return Ok(Some(frame)),
                    Ok(None) => invalid_copy_count += 1,
                    Err(error) => read_error = Some(error),
                }
            }
            self.buffer.clear();
            self.copies.rotate_left(1);
        }
        if let Some(error) = read_error {
            return Err(error);
        }
        if self.name.file.kind == FileKind::Snapshot {
            return Err(self.describe_damage());
        }
        for copy in self.copies.iter().filter(|_| invalid_copy_count > 0) {
            let remainder = self.read_bytes(copy, MAX_SEARCH_LENGTH).await?;
            has_later_frame |= self.cipher.contains_frame(self.offset, &remainder);
        }
        self.has_invalid_end = invalid_copy_count == self.copies.len();
        if has_later_frame { Err(self.describe_damage()) } else { Ok(None) }
    }

    async fn read_from_first_copy(&mut self) -> Result<Option<SealedFrame>> {
        if self.buffer.len() < HEADER_LENGTH {
            self.buffer = self.read_bytes(&self.copies[0], READ_LENGTH).await?;
        }
        let Some(length) = find_frame_length(&self.buffer) else { return Ok(None) };
        if self.buffer.len() < length {
            self.buffer = self.read_bytes(&self.copies[0], READ_LENGTH.max(length)).await?;
        }
        let Some(frame) = self.cipher.open_frame(self.offset, &self.buffer) else {
            return Ok(None);
        };
        self.offset += length as u64;
        Ok(Some(SealedFrame { frame, bytes: self.buffer.split_to(length) }))
    }

    /// Reads nothing beyond the listed length, which may not be synced.
    async fn read_bytes(&self, copy: &FileCopy, max_length: usize) -> Result<Bytes> {
        let request = ReadFile {
            directory_id: copy.directory_id,
            name: self.name.clone(),
            offset: self.offset,
            length: copy.length.saturating_sub(self.offset).min(max_length as u64) as u32,
            is_direct: self.is_direct,
        };
        let deadline = Instant::now() + self.read_timeout;
        let call =
            self.client.call_with_payload(&copy.address, &request, Default::default(), deadline);
        let (result, bytes) = call.await?;
        result.map(|()| bytes).map_err(|error| error.add_address(&copy.address))
    }

    /// Returns the last valid frame in the last `max_length` bytes of the first copy that has one.
    pub async fn read_last_frame(&mut self, max_length: usize) -> Result<Option<Frame>> {
        let mut result = Ok(None);
        for copy in self.copies.clone() {
            self.offset = copy.length.saturating_sub(max_length as u64);
            match self.read_bytes(&copy, max_length).await {
                Ok(bytes) => {
                    if let Some(frame) = self.cipher.find_frames(self.offset, &bytes).last() {
                        return Ok(Some(frame));
                    }
                }
                Err(error) => result = Err(error),
            }
        }
        result
    }

    /// Reads the whole file.
    pub async fn find_end(mut self) -> Result<FileEnd> {
        let start_index = self.name.file.start_index;
        let mut file_end = FileEnd { last_index: start_index, acknowledged_index: start_index };
        while let Some(frame) = self.read_frame().await? {
            match frame {
                Frame::Rows(_) => {}
                Frame::SnapshotEnd(_) => break,
                Frame::Changes { end, .. } | Frame::ChangesWithoutTerm { end, .. } => {
                    file_end.acknowledged_index = file_end.last_index;
                    file_end.last_index = end.index;
                }
            }
        }
        Ok(file_end)
    }
}

/// Both are the start index for a snapshot.
pub struct FileEnd {
    pub last_index: u64,
    /// The end of the frame before the last. Every copy was synced up to it.
    pub acknowledged_index: u64,
}
