//! The wire format of one message: a fixed prefix, an encoded header and a payload.

use std::io;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use groupstore_types::{Payload, codec, compute_crc};
use serde::Serialize;
use tokio::io::{AsyncRead, AsyncReadExt};

const PREFIX_LENGTH: usize = 30;
const MAX_FRAME_LENGTH: usize = 64 << 20;
const READ_BUFFER_LENGTH: usize = 256 << 10;
const MIN_READ_LENGTH: usize = 16 << 10;

/// The `code` of a request that only asks for a response, and of every successful response.
pub const CODE_PING: u16 = 0;
pub const CODE_OK: u16 = 0;
/// The `code` of a response whose header is an error string.
pub const CODE_FAILED: u16 = 1;
/// The `call_id` of a request that expects no response.
pub const ONE_WAY_CALL_ID: u64 = 0;

#[derive(Debug, Clone, Copy)]
pub struct Envelope {
    /// The method ID of a request, or the status of a response.
    pub code: u16,
    pub call_id: u64,
    /// Microseconds on the server's monotonic clock since it accepted this connection: the
    /// deadline of a request, or the send time of a response.
    pub server_time_us: u64,
}

pub struct Frame {
    pub envelope: Envelope,
    pub header: Bytes,
    pub payload: Bytes,
}

/// Encodes everything that precedes `payload`.
pub fn encode_head(envelope: Envelope, header: &impl Serialize, payload: &Payload) -> Vec<u8> {
    let mut head = Vec::with_capacity(192);
    head.resize(PREFIX_LENGTH, 0);
    let mut head = codec::encode_after(head, header);
    let header_length = head.len() - PREFIX_LENGTH;
    let mut prefix = &mut head[4..PREFIX_LENGTH];
    prefix.put_u32_le(header_length as u32);
    prefix.put_u32_le(payload.len() as u32);
    prefix.put_u16_le(envelope.code);
    prefix.put_u64_le(envelope.call_id);
    prefix.put_u64_le(envelope.server_time_us);
    let crc = compute_crc(&head[4..]);
    head[..4].copy_from_slice(&crc.to_le_bytes());
    head
}

pub struct FrameReader<R> {
    stream: R,
    buffer: BytesMut,
}

impl<R: AsyncRead + Unpin> FrameReader<R> {
    pub fn new(stream: R) -> Self {
        Self { stream, buffer: BytesMut::new() }
    }

    pub async fn read_frame(&mut self) -> io::Result<Frame> {
        self.fill_buffer(PREFIX_LENGTH).await?;
        let mut prefix = &self.buffer[..PREFIX_LENGTH];
        let expected_crc = prefix.get_u32_le();
        let head_length = PREFIX_LENGTH + prefix.get_u32_le() as usize;
        let frame_length = head_length + prefix.get_u32_le() as usize;
        let envelope = Envelope {
            code: prefix.get_u16_le(),
            call_id: prefix.get_u64_le(),
            server_time_us: prefix.get_u64_le(),
        };
        if frame_length > MAX_FRAME_LENGTH {
            let message = format!("frame_length={frame_length} exceeds {MAX_FRAME_LENGTH}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        self.fill_buffer(frame_length).await?;
        if compute_crc(&self.buffer[4..head_length]) != expected_crc {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "frame header CRC mismatch"));
        }
        let mut header = self.buffer.split_to(frame_length).freeze();
        let payload = header.split_off(head_length);
        header.advance(PREFIX_LENGTH);
        Ok(Frame { envelope, header, payload })
    }

    async fn fill_buffer(&mut self, length: usize) -> io::Result<()> {
        while self.buffer.len() < length {
            let missing_length = length - self.buffer.len();
            if self.buffer.capacity() - self.buffer.len() < missing_length.max(MIN_READ_LENGTH) {
                self.buffer.reserve(missing_length + READ_BUFFER_LENGTH);
            }
            if self.stream.read_buf(&mut self.buffer).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(())
    }
}
