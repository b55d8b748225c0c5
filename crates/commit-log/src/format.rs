//! The layout of a log file. Performs no I/O.
//!
//! A record is a head (a fixed prefix and a caller-defined header) and a payload. The prefix is:
//! tag (2 bytes), head CRC (4), header length (2), payload length (4), payload CRC (4). The head
//! CRC covers the rest of the head, and is XORed with the CRC of the record's offset. Integers are
//! little-endian.
//!
//! An aligned record has its own tag. It starts on a block boundary and is padded with zeros to the
//! next one, so that it is written without a copy and freed without touching a neighbour.
//!
//! In a gapless log, each write starts with a [`Marker`]. In any other log, any number of zeros
//! may lie between two records.

use std::ops::Range;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use groupstore_types::{Payload, codec, compute_crc};
use serde::Serialize;
use smallvec::SmallVec;

use crate::{BLOCK_LENGTH, Position};

pub const RECORD_PREFIX_LENGTH: usize = 16;
pub const MARKER_LENGTH: usize = 32;
/// A buffered record is aligned if its payload has this length, so that padding adds 12% at most
/// on average.
pub const MIN_ALIGNED_LENGTH: usize = 16 << 10;
const BLOCK: usize = BLOCK_LENGTH as usize;
const HEAD_CRC_RANGE: Range<usize> = 2..6;
const PAYLOAD_CRC_RANGE: Range<usize> = 12..16;
const RECORD_VERSION: u8 = 1;
pub const RECORD_TAG: [u8; 2] = [b'R', RECORD_VERSION];
const ALIGNED_RECORD_TAG: [u8; 2] = [b'R', 2];
const MARKER_TAG: [u8; 4] = [b'G', b'S', b'B', RECORD_VERSION];

pub fn format_file_name(file_id: u64, extension: &str) -> String {
    format!("{file_id:016x}.{extension}")
}

/// Returns an empty buffer whose address suits direct I/O.
pub fn allocate_aligned(capacity: usize) -> BytesMut {
    let mut buffer = BytesMut::with_capacity(capacity + BLOCK);
    buffer.split_off(buffer.as_ptr().align_offset(BLOCK))
}

/// About how much memory [`Record::allocate_buffer`] takes for a payload, besides the head.
pub fn compute_buffer_size(payload_length: usize) -> usize {
    payload_length + if payload_length >= MIN_ALIGNED_LENGTH { 2 * BLOCK } else { 0 }
}

/// Returns a head with zeros for its CRCs. `header` must encode to under 64 KiB.
fn encode_head(
    tag: [u8; 2],
    header: &impl Serialize,
    payload_length: usize,
) -> SmallVec<[u8; 256]> {
    let mut head = codec::encode_after(SmallVec::from_elem(0, RECORD_PREFIX_LENGTH), header);
    let header_length = head.len() - RECORD_PREFIX_LENGTH;
    let mut prefix = &mut head[..RECORD_PREFIX_LENGTH];
    prefix.put_slice(&tag);
    prefix.put_u32_le(0);
    prefix.put_u16_le(header_length.try_into().expect("header_length is under 64 KiB"));
    prefix.put_u32_le(payload_length.try_into().expect("payload_length is under 4 GiB"));
    head
}

/// An encoded record that is ready to append.
pub struct Record {
    /// The head. In a buffered record, also the payload and any padding.
    start: BytesMut,
    rest: Payload,
}

/// A record at its position in a file.
pub struct WrittenRecord {
    pub position: Position,
    /// Of the sync that covered the record. Zero until that has ended.
    pub sync_duration: Duration,
    start: Bytes,
}

impl Record {
    /// `payload_crc` must be the CRC of `payload`, and `header` must encode to under 64 KiB.
    pub fn new(header: &impl Serialize, payload: Payload, payload_crc: u32) -> Self {
        let mut start = BytesMut::from(&encode_head(RECORD_TAG, header, payload.len())[..]);
        start[PAYLOAD_CRC_RANGE].copy_from_slice(&payload_crc.to_le_bytes());
        Self { start, rest: payload }
    }

    /// Starts a buffered record, which no gapless log may have. The caller appends the payload to
    /// the returned head, and calls [`Self::from_buffer`].
    pub fn allocate_buffer(header: &impl Serialize, payload_length: usize) -> BytesMut {
        let is_aligned = payload_length >= MIN_ALIGNED_LENGTH;
        let tag = if is_aligned { ALIGNED_RECORD_TAG } else { RECORD_TAG };
        let head = encode_head(tag, header, payload_length);
        let mut buffer = match is_aligned {
            true => allocate_aligned((head.len() + payload_length).next_multiple_of(BLOCK)),
            false => BytesMut::with_capacity(head.len() + payload_length),
        };
        buffer.extend_from_slice(&head);
        buffer
    }

    /// Returns `None` if the payload in `buffer` does not match `payload_crc`.
    pub fn from_buffer(mut buffer: BytesMut, payload_crc: u32) -> Option<Self> {
        let prefix = RecordPrefix::parse(&buffer).expect("the buffer starts with a head");
        assert_eq!(buffer.len(), prefix.record_length, "the buffer holds the whole payload");
        if compute_crc(&buffer[prefix.head_length..]) != payload_crc {
            return None;
        }
        buffer[PAYLOAD_CRC_RANGE].copy_from_slice(&payload_crc.to_le_bytes());
        buffer.resize(prefix.get_extent_length(), 0);
        Some(Self { start: buffer, rest: Payload::default() })
    }

    pub(crate) fn is_aligned(&self) -> bool {
        self.start.starts_with(&ALIGNED_RECORD_TAG)
    }

    /// Adds the bytes to write at `position` to `segments`.
    pub(crate) fn assign_position(
        mut self,
        position: Position,
        segments: &mut Vec<Bytes>,
    ) -> WrittenRecord {
        assert!(
            !self.is_aligned() || position.offset.is_multiple_of(BLOCK_LENGTH),
            "an aligned record cannot start at {position:?}"
        );
        let head_length = find_head_length(&self.start).expect("the record starts with a head");
        let head_crc = compute_head_crc(&self.start[..head_length], position.offset);
        self.start[HEAD_CRC_RANGE].copy_from_slice(&head_crc.to_le_bytes());
        let start = self.start.freeze();
        segments.push(start.clone());
        segments.extend(self.rest.into_segments());
        WrittenRecord { position, sync_duration: Duration::ZERO, start }
    }

    pub fn encoded_length(&self) -> usize {
        self.start.len() + self.rest.len()
    }
}

impl WrittenRecord {
    fn parse_prefix(&self) -> RecordPrefix {
        RecordPrefix::parse(&self.start).expect("the record starts with a head")
    }

    pub fn get_extent(&self) -> Range<u64> {
        self.parse_prefix().get_extent(self.position.offset)
    }

    pub fn get_head(&self) -> &[u8] {
        &self.start[..self.parse_prefix().head_length]
    }

    /// The payload of a buffered record.
    pub fn get_payload(&self) -> Bytes {
        let prefix = self.parse_prefix();
        self.start.slice(prefix.head_length..prefix.record_length)
    }
}

/// The length of the head that `bytes` starts with, which is not verified.
pub fn find_head_length(bytes: &[u8]) -> Option<usize> {
    RecordPrefix::parse(bytes).map(|prefix| prefix.head_length)
}

fn compute_head_crc(head: &[u8], offset: u64) -> u32 {
    let crc = compute_crc(&head[HEAD_CRC_RANGE.end..]) ^ compute_crc(&offset.to_le_bytes());
    // A damaged tag must not make a record claim its neighbour's bytes as padding.
    if head.starts_with(&ALIGNED_RECORD_TAG) { !crc } else { crc }
}

pub struct RecordPrefix {
    is_aligned: bool,
    pub head_crc: u32,
    /// The length of the prefix and the header.
    pub head_length: usize,
    /// Without padding.
    pub record_length: usize,
    pub payload_crc: u32,
}

impl RecordPrefix {
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let (tag, mut prefix) = bytes.get(..RECORD_PREFIX_LENGTH)?.split_first_chunk()?;
        let is_aligned = match *tag {
            RECORD_TAG => false,
            ALIGNED_RECORD_TAG => true,
            _ => return None,
        };
        let head_crc = prefix.get_u32_le();
        let head_length = RECORD_PREFIX_LENGTH + usize::from(prefix.get_u16_le());
        let record_length = head_length + prefix.get_u32_le() as usize;
        let payload_crc = prefix.get_u32_le();
        Some(Self { is_aligned, head_crc, head_length, record_length, payload_crc })
    }

    fn get_extent_length(&self) -> usize {
        self.record_length.next_multiple_of(if self.is_aligned { BLOCK } else { 1 })
    }

    /// The bytes that a record at `offset` occupies, with its padding.
    pub fn get_extent(&self, offset: u64) -> Range<u64> {
        offset..offset + self.get_extent_length() as u64
    }

    /// Whether `bytes` begins with this record's intact prefix and header.
    pub fn verify_head(&self, bytes: &[u8], offset: u64) -> bool {
        let head = bytes.get(..self.head_length);
        head.is_some_and(|head| compute_head_crc(head, offset) == self.head_crc)
    }

    /// Returns the payload of the record that `bytes` begins with, if it is complete and intact.
    pub fn extract_payload(&self, bytes: &Bytes) -> Option<Bytes> {
        let range = self.head_length..self.record_length;
        (compute_crc(bytes.get(range.clone())?) == self.payload_crc).then(|| bytes.slice(range))
    }
}

/// Starts a write, and states how much of the file was durable at that time.
/// Damage below a later marker's `synced_offset` is corruption; other damage may be a torn write.
pub struct Marker {
    pub synced_offset: u64,
}

impl Marker {
    pub fn encode(&self, position: Position) -> Bytes {
        let mut bytes = vec![0; 4];
        bytes.put_slice(&MARKER_TAG);
        bytes.put_u64_le(position.file_id);
        bytes.put_u64_le(position.offset);
        bytes.put_u64_le(self.synced_offset);
        let crc = compute_crc(&bytes[4..]);
        bytes[..4].copy_from_slice(&crc.to_le_bytes());
        bytes.into()
    }

    /// Parses a marker that was written at exactly `position`.
    pub fn parse(bytes: &[u8], position: Position) -> Option<Self> {
        let bytes = bytes.get(..MARKER_LENGTH).filter(|bytes| bytes[4..8] == MARKER_TAG)?;
        let marker = Self { synced_offset: (&bytes[24..]).get_u64_le() };
        (marker.encode(position) == bytes).then_some(marker)
    }
}
