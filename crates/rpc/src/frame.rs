//! The wire format of one message: a fixed prefix, an encoded header and a payload.

use std::num::NonZeroU64;

use bytes::{Buf, BufMut};
use groupstore_runtime::TraceId;
use groupstore_types::{codec, compute_crc};
use serde::Serialize;

pub const PREFIX_LENGTH: usize = 39;
pub const MAX_FRAME_LENGTH: usize = 64 << 20;
/// Encrypting a shorter payload again costs less than a MAC and its own element of a write.
const MIN_DETACHED_LENGTH: usize = 1024;

/// The `code` of a request that only asks for a response, and of every successful response.
pub const CODE_PING: u16 = 0;
pub const CODE_OK: u16 = 0;
/// The `code` of a response whose header is an error string.
pub const CODE_FAILED: u16 = 1;
/// The `call_id` of a request that expects no response.
pub const ONE_WAY_CALL_ID: u64 = 0;

/// How the payloads of a call and of its response cross a connection that has TLS.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Transport {
    /// Inside TLS.
    Encrypted,
    /// Beside TLS, with a MAC inside it. Only for bytes that are already encrypted.
    Authenticated,
    /// Beside TLS. Only for bytes that are already encrypted, and that the receiver authenticates.
    Unauthenticated,
}

impl Transport {
    /// Indexed by the encoded value.
    pub(crate) const ALL: [Self; 3] = [Self::Encrypted, Self::Authenticated, Self::Unauthenticated];

    pub(crate) fn is_detached(self, payload_length: usize) -> bool {
        self != Self::Encrypted && payload_length >= MIN_DETACHED_LENGTH
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Envelope {
    /// The method ID of a request, or the status of a response.
    pub code: u16,
    pub call_id: u64,
    /// Microseconds on the server's monotonic clock since it accepted this connection: the
    /// deadline of a request, or the send time of a response.
    pub server_time_us: u64,
    pub trace_id: Option<TraceId>,
    pub transport: Transport,
}

impl Envelope {
    pub fn new(code: u16, call_id: u64, server_time_us: u64) -> Self {
        Self { code, call_id, server_time_us, trace_id: None, transport: Transport::Encrypted }
    }
}

/// Appends everything that precedes the payload to `output`.
pub fn encode_head(
    output: &mut Vec<u8>,
    envelope: Envelope,
    header: &impl Serialize,
    payload_length: usize,
) {
    let start = output.len();
    output.extend_from_slice(&[0; PREFIX_LENGTH]);
    *output = codec::encode_after(std::mem::take(output), header);
    let head = &mut output[start..];
    let header_length = head.len() - PREFIX_LENGTH;
    let mut prefix = &mut head[4..PREFIX_LENGTH];
    prefix.put_u32_le(header_length as u32);
    prefix.put_u32_le(payload_length as u32);
    prefix.put_u16_le(envelope.code);
    prefix.put_u64_le(envelope.call_id);
    prefix.put_u64_le(envelope.server_time_us);
    prefix.put_u64_le(envelope.trace_id.map_or(0, |trace_id| trace_id.0.get()));
    prefix.put_u8(envelope.transport as u8);
    let crc = compute_crc(&head[4..]);
    head[..4].copy_from_slice(&crc.to_le_bytes());
}

/// The fixed-length start of a frame. Untrusted until [`Prefix::is_head_valid`] confirms it.
pub struct Prefix {
    head_crc: u32,
    pub head_length: usize,
    pub payload_length: usize,
    pub envelope: Envelope,
}

impl Prefix {
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let mut bytes = bytes.get(..PREFIX_LENGTH)?;
        let head_crc = bytes.get_u32_le();
        let head_length = PREFIX_LENGTH + bytes.get_u32_le() as usize;
        let payload_length = bytes.get_u32_le() as usize;
        let envelope = Envelope {
            code: bytes.get_u16_le(),
            call_id: bytes.get_u64_le(),
            server_time_us: bytes.get_u64_le(),
            trace_id: NonZeroU64::new(bytes.get_u64_le()).map(TraceId),
            transport: *Transport::ALL.get(usize::from(bytes.get_u8()))?,
        };
        Some(Self { head_crc, head_length, payload_length, envelope })
    }

    pub fn is_head_valid(&self, frame: &[u8]) -> bool {
        frame.get(4..self.head_length).is_some_and(|head| compute_crc(head) == self.head_crc)
    }
}

/// The length of the frame that `bytes` starts with, if its head is complete and valid.
pub fn find_frame_length(bytes: &[u8]) -> Option<usize> {
    let prefix = Prefix::parse(bytes)?;
    prefix.is_head_valid(bytes).then_some(prefix.head_length + prefix.payload_length)
}

#[cfg(test)]
mod tests;
