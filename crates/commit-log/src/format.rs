//! The layout of a log file. Performs no I/O.
//!
//! A record is a head (a fixed prefix and a caller-defined header) and a payload. The prefix is:
//! tag (2 bytes), head CRC (4), header length (2), payload length (4), payload CRC (4). The head
//! CRC covers the rest of the head, and is XORed with the CRC of the record's offset. Integers are
//! little-endian.
//!
//! In a gapless log, each write starts with a [`Marker`]. In any other log, any number of zeros
//! may lie between two records.

use bytes::{Buf, BufMut, Bytes, BytesMut};
use groupstore_types::{Payload, codec, compute_crc};
use serde::Serialize;
use smallvec::SmallVec;

use crate::Position;

pub const RECORD_PREFIX_LENGTH: usize = 16;
pub const MARKER_LENGTH: usize = 32;
const HEAD_CRC_RANGE: std::ops::Range<usize> = 2..6;
const RECORD_VERSION: u8 = 1;
pub const RECORD_TAG: [u8; 2] = [b'R', RECORD_VERSION];
const MARKER_TAG: [u8; 4] = [b'G', b'S', b'B', RECORD_VERSION];

pub fn format_file_name(file_id: u64, extension: &str) -> String {
    format!("{file_id:016x}.{extension}")
}

/// An encoded record that is ready to append.
pub struct Record {
    /// Inline for most keys: an allocation that outlives a sync misses the CPU cache twice.
    head: SmallVec<[u8; 128]>,
    payload: Payload,
}

impl Record {
    /// `payload_crc` must be the CRC of `payload`, and `header` must encode to under 64 KiB.
    pub fn new(header: &impl Serialize, payload: Payload, payload_crc: u32) -> Self {
        let mut head = codec::encode_after(SmallVec::from_elem(0, RECORD_PREFIX_LENGTH), header);
        let header_length = head.len() - RECORD_PREFIX_LENGTH;
        let mut prefix = &mut head[..RECORD_PREFIX_LENGTH];
        prefix.put_slice(&RECORD_TAG);
        prefix.put_u32_le(0);
        prefix.put_u16_le(header_length.try_into().expect("header_length is under 64 KiB"));
        prefix.put_u32_le(payload.len().try_into().expect("payload_length is under 4 GiB"));
        prefix.put_u32_le(payload_crc);
        Self { head, payload }
    }

    /// Returns the bytes to write at `offset`. The head is stored in the spare capacity of `heads`.
    pub(crate) fn into_segments(
        mut self,
        offset: u64,
        heads: &mut BytesMut,
    ) -> impl Iterator<Item = Bytes> {
        let head_crc = compute_head_crc(&self.head, offset);
        self.head[HEAD_CRC_RANGE].copy_from_slice(&head_crc.to_le_bytes());
        heads.extend_from_slice(&self.head);
        std::iter::once(heads.split().freeze()).chain(self.payload.into_segments())
    }

    pub(crate) fn head_length(&self) -> usize {
        self.head.len()
    }

    pub fn encoded_length(&self) -> usize {
        self.head.len() + self.payload.len()
    }
}

fn compute_head_crc(head: &[u8], offset: u64) -> u32 {
    compute_crc(&head[HEAD_CRC_RANGE.end..]) ^ compute_crc(&offset.to_le_bytes())
}

pub struct RecordPrefix {
    pub head_crc: u32,
    /// The length of the prefix and the header.
    pub head_length: usize,
    pub record_length: usize,
    pub payload_crc: u32,
}

impl RecordPrefix {
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let mut prefix = bytes.get(..RECORD_PREFIX_LENGTH)?.strip_prefix(&RECORD_TAG)?;
        let head_crc = prefix.get_u32_le();
        let head_length = RECORD_PREFIX_LENGTH + usize::from(prefix.get_u16_le());
        let record_length = head_length + prefix.get_u32_le() as usize;
        Some(Self { head_crc, head_length, record_length, payload_crc: prefix.get_u32_le() })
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
