//! The wire format of one message: a fixed prefix, an encoded header and a payload.

use std::io;
use std::num::NonZeroU64;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use groupstore_runtime::TraceId;
use groupstore_types::{codec, compute_crc};
use serde::Serialize;
use tokio::io::{AsyncRead, AsyncReadExt};

const PREFIX_LENGTH: usize = 38;
const MAX_FRAME_LENGTH: usize = 64 << 20;
const MIN_READ_LENGTH: usize = 8 << 10;

/// The `code` of a request that only asks for a response, and of every successful response.
pub const CODE_PING: u16 = 0;
pub const CODE_OK: u16 = 0;
/// The `code` of a response whose header is an error string.
pub const CODE_FAILED: u16 = 1;
/// The `call_id` of a request that expects no response.
pub const ONE_WAY_CALL_ID: u64 = 0;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Envelope {
    /// The method ID of a request, or the status of a response.
    pub code: u16,
    pub call_id: u64,
    /// Microseconds on the server's monotonic clock since it accepted this connection: the
    /// deadline of a request, or the send time of a response.
    pub server_time_us: u64,
    pub trace_id: Option<TraceId>,
}

impl Envelope {
    pub fn new(code: u16, call_id: u64, server_time_us: u64) -> Self {
        Self { code, call_id, server_time_us, trace_id: None }
    }
}

pub struct Frame {
    pub envelope: Envelope,
    pub header: Bytes,
    pub payload: Bytes,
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
    let crc = compute_crc(&head[4..]);
    head[..4].copy_from_slice(&crc.to_le_bytes());
}

/// The fixed-length start of a frame. Untrusted until [`Prefix::is_head_valid`] confirms it.
struct Prefix {
    head_crc: u32,
    head_length: usize,
    frame_length: usize,
    envelope: Envelope,
}

impl Prefix {
    fn parse(bytes: &[u8]) -> Option<Self> {
        let mut bytes = bytes.get(..PREFIX_LENGTH)?;
        let head_crc = bytes.get_u32_le();
        let head_length = PREFIX_LENGTH + bytes.get_u32_le() as usize;
        let frame_length = head_length + bytes.get_u32_le() as usize;
        let envelope = Envelope {
            code: bytes.get_u16_le(),
            call_id: bytes.get_u64_le(),
            server_time_us: bytes.get_u64_le(),
            trace_id: NonZeroU64::new(bytes.get_u64_le()).map(TraceId),
        };
        Some(Self { head_crc, head_length, frame_length, envelope })
    }

    fn is_head_valid(&self, frame: &[u8]) -> bool {
        frame.get(4..self.head_length).is_some_and(|head| compute_crc(head) == self.head_crc)
    }
}

/// The length of the frame that `bytes` starts with, if its head is complete and valid.
pub fn find_frame_length(bytes: &[u8]) -> Option<usize> {
    let prefix = Prefix::parse(bytes)?;
    prefix.is_head_valid(bytes).then_some(prefix.frame_length)
}

pub struct FrameReader<R> {
    stream: R,
    buffer: BytesMut,
    read_ahead_length: usize,
}

impl<R: AsyncRead + Unpin> FrameReader<R> {
    /// A larger `read_ahead_length` saves system calls, but each frame that is still referenced
    /// keeps about that many bytes allocated besides its own.
    pub fn new(stream: R, read_ahead_length: usize) -> Self {
        Self { stream, buffer: BytesMut::new(), read_ahead_length }
    }

    pub async fn read_frame(&mut self) -> io::Result<Frame> {
        let prefix = loop {
            match Prefix::parse(&self.buffer) {
                Some(prefix) => break prefix,
                None => self.fill_buffer(MIN_READ_LENGTH).await?,
            }
        };
        let Prefix { head_length, frame_length, envelope, .. } = prefix;
        if frame_length > MAX_FRAME_LENGTH {
            let message = format!("frame_length={frame_length} exceeds {MAX_FRAME_LENGTH}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        while self.buffer.len() < frame_length {
            self.fill_buffer(frame_length).await?;
        }
        if !prefix.is_head_valid(&self.buffer) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "frame header CRC mismatch"));
        }
        let mut header = self.buffer.split_to(frame_length).freeze();
        let payload = header.split_off(head_length);
        header.advance(PREFIX_LENGTH);
        Ok(Frame { envelope, header, payload })
    }

    /// Reads once, into a buffer of at least `min_capacity` bytes.
    async fn fill_buffer(&mut self, min_capacity: usize) -> io::Result<()> {
        if !self.buffer.try_reclaim(min_capacity - self.buffer.len()) {
            let mut buffer = BytesMut::with_capacity(min_capacity + self.read_ahead_length);
            buffer.extend_from_slice(&self.buffer);
            self.buffer = buffer;
        }
        match self.stream.read_buf(&mut self.buffer).await? {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests;
