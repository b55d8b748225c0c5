//! The layout of a log file. Performs no I/O.
//!
//! A file is a sequence of batches. A batch is a [`Marker`] followed by records. A record is a
//! fixed prefix, a caller-defined header and a payload. Integers are little-endian.

use bytes::{Buf, BufMut, Bytes};
use groupstore_types::{Payload, codec, compute_crc};
use serde::Serialize;

use crate::Position;
use crate::disk::FORMAT_VERSION;

pub const RECORD_PREFIX_LENGTH: usize = 16;
pub const MARKER_LENGTH: usize = 32;
const RECORD_TAG: [u8; 2] = [b'R', FORMAT_VERSION];
const MARKER_TAG: [u8; 4] = [b'G', b'S', b'B', FORMAT_VERSION];

pub fn format_file_name(file_id: u64, extension: &str) -> String {
    format!("{file_id:016x}.{extension}")
}

/// An encoded record that is ready to append.
pub struct Record {
    pub(crate) head: Bytes,
    pub(crate) payload: Payload,
}

impl Record {
    /// `payload_crc` must be the CRC of `payload`, and `header` must encode to under 64 KiB.
    pub fn new(header: &impl Serialize, payload: Payload, payload_crc: u32) -> Self {
        let mut head = Vec::with_capacity(160);
        head.resize(RECORD_PREFIX_LENGTH, 0);
        let mut head = codec::encode_after(head, header);
        let header_length = head.len() - RECORD_PREFIX_LENGTH;
        let mut prefix = &mut head[4..RECORD_PREFIX_LENGTH];
        prefix.put_slice(&RECORD_TAG);
        prefix.put_u16_le(header_length.try_into().expect("header_length is under 64 KiB"));
        prefix.put_u32_le(payload.len().try_into().expect("payload_length is under 4 GiB"));
        prefix.put_u32_le(payload_crc);
        let head_crc = compute_crc(&head[4..]);
        head[..4].copy_from_slice(&head_crc.to_le_bytes());
        Self { head: head.into(), payload }
    }

    pub fn encoded_length(&self) -> usize {
        self.head.len() + self.payload.len()
    }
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
        let mut prefix = bytes.get(..RECORD_PREFIX_LENGTH)?;
        let head_crc = prefix.get_u32_le();
        prefix = prefix.strip_prefix(&RECORD_TAG)?;
        let head_length = RECORD_PREFIX_LENGTH + usize::from(prefix.get_u16_le());
        let record_length = head_length + prefix.get_u32_le() as usize;
        Some(Self { head_crc, head_length, record_length, payload_crc: prefix.get_u32_le() })
    }

    /// Whether `bytes` begins with this record's intact prefix and header.
    pub fn verify_head(&self, bytes: &[u8]) -> bool {
        bytes.get(4..self.head_length).is_some_and(|head| compute_crc(head) == self.head_crc)
    }
}

/// Opens a batch, and states how much of the file was durable when the batch was written.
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
