//! Reads frames from a socket: first a head, then its payload into a buffer of its own.

use std::io;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::Transport;
use crate::frame::{Envelope, MAX_FRAME_LENGTH, PREFIX_LENGTH, Prefix};
use crate::tls::{MAC_LENGTH, SECTION_PREFIX_LENGTH, TlsSession};

/// One read fetches up to this many bytes of short frames.
const READ_LENGTH: usize = 64 << 10;
/// After a payload of this length another long one is likely. The next read is then short, so that
/// little of that payload has to be copied out of the read buffer.
const MIN_LONG_PAYLOAD_LENGTH: usize = 16 << 10;
const SHORT_READ_LENGTH: usize = 1 << 10;
/// Bounds the plaintext buffer that a connection keeps after a long frame.
const MAX_RETAINED_LENGTH: usize = 256 << 10;

/// Everything that precedes a payload.
pub struct Head {
    pub envelope: Envelope,
    /// Shares the read buffer.
    pub header: Bytes,
    pub payload_length: usize,
}

/// The bytes of the socket, below TLS.
struct SocketInput<R> {
    stream: R,
    buffer: BytesMut,
    read_length: usize,
}

struct TlsInput {
    session: Arc<TlsSession>,
    plaintext: BytesMut,
}

pub struct FrameReader<R> {
    socket: SocketInput<R>,
    tls: Option<TlsInput>,
}

fn create_data_error(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}

impl<R: AsyncRead + Unpin> SocketInput<R> {
    /// Appends the result of one read to `self.buffer`.
    async fn fill_buffer(&mut self) -> io::Result<()> {
        self.buffer.reserve(self.read_length);
        match self.stream.read_buf(&mut (&mut self.buffer).limit(self.read_length)).await? {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            length => {
                // A peer that keeps the socket full of heads or TLS records needs long reads.
                if length == self.read_length && self.buffer.len() > length {
                    self.read_length = READ_LENGTH;
                }
                Ok(())
            }
        }
    }

    /// Appends the next `length` bytes to `output`, which must have the capacity.
    async fn read_into(&mut self, length: usize, output: &mut BytesMut) -> io::Result<()> {
        let end = output.len() + length;
        let buffered_length = length.min(self.buffer.len());
        output.extend_from_slice(&self.buffer[..buffered_length]);
        self.buffer.advance(buffered_length);
        while output.len() < end {
            // Reading past the payload fetches the next head, or shows that the socket is empty.
            let limit = (end + SHORT_READ_LENGTH).min(output.capacity()) - output.len();
            if self.stream.read_buf(&mut (&mut *output).limit(limit)).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        self.buffer.extend_from_slice(&output[end..]);
        output.truncate(end);
        Ok(())
    }
}

impl TlsInput {
    /// Appends the plaintext of the next section to `self.plaintext`.
    async fn read_section(
        &mut self,
        socket: &mut SocketInput<impl AsyncRead + Unpin>,
    ) -> io::Result<()> {
        while socket.buffer.len() < SECTION_PREFIX_LENGTH {
            socket.fill_buffer().await?;
        }
        let mut unread_length = socket.buffer.get_u32_le() as usize;
        if unread_length > MAX_FRAME_LENGTH {
            let message = format!("section_length={unread_length} exceeds {MAX_FRAME_LENGTH}");
            return Err(create_data_error(message));
        }
        while unread_length > 0 {
            if socket.buffer.is_empty() {
                socket.read_length = socket.read_length.max(unread_length.min(READ_LENGTH));
                socket.fill_buffer().await?;
            }
            let length = unread_length.min(socket.buffer.len());
            self.session.decrypt_records(&socket.buffer[..length], &mut self.plaintext)?;
            socket.buffer.advance(length);
            unread_length -= length;
        }
        Ok(())
    }
}

impl<R: AsyncRead + Unpin> FrameReader<R> {
    pub fn new(stream: R, session: Option<Arc<TlsSession>>) -> Self {
        Self {
            socket: SocketInput { stream, buffer: BytesMut::new(), read_length: SHORT_READ_LENGTH },
            tls: session.map(|session| TlsInput { session, plaintext: BytesMut::new() }),
        }
    }

    /// Returns the buffer of the stream that carries heads, once it holds `min_length` bytes.
    async fn fill_stream_buffer(&mut self, min_length: usize) -> io::Result<&mut BytesMut> {
        let Some(tls) = &mut self.tls else {
            while self.socket.buffer.len() < min_length {
                self.socket.fill_buffer().await?;
            }
            return Ok(&mut self.socket.buffer);
        };
        while tls.plaintext.len() < min_length {
            tls.read_section(&mut self.socket).await?;
        }
        Ok(&mut tls.plaintext)
    }

    /// Must alternate with [`Self::read_payload`] or [`Self::append_payload`].
    pub async fn read_head(&mut self) -> io::Result<Head> {
        let buffer = self.fill_stream_buffer(PREFIX_LENGTH).await?;
        let prefix = Prefix::parse(buffer)
            .ok_or_else(|| create_data_error("the frame has an unknown transport".into()))?;
        let Prefix { head_length, payload_length, envelope, .. } = prefix;
        let frame_length = head_length + payload_length;
        if frame_length > MAX_FRAME_LENGTH {
            let message = format!("frame_length={frame_length} exceeds {MAX_FRAME_LENGTH}");
            return Err(create_data_error(message));
        }
        let buffer = self.fill_stream_buffer(head_length).await?;
        if !prefix.is_head_valid(buffer) {
            return Err(create_data_error("frame header CRC mismatch".into()));
        }
        buffer.advance(PREFIX_LENGTH);
        let header = buffer.split_to(head_length - PREFIX_LENGTH).freeze();
        if head_length > MAX_RETAINED_LENGTH {
            *buffer = BytesMut::from(&buffer[..]);
        }
        let is_long = payload_length >= MIN_LONG_PAYLOAD_LENGTH;
        self.socket.read_length = if is_long { SHORT_READ_LENGTH } else { READ_LENGTH };
        Ok(Head { envelope, header, payload_length })
    }

    pub async fn read_payload(&mut self, head: &Head) -> io::Result<Bytes> {
        if head.payload_length == 0 {
            return Ok(Bytes::new());
        }
        let is_long = head.payload_length >= MIN_LONG_PAYLOAD_LENGTH;
        let read_ahead_length = if is_long { SHORT_READ_LENGTH } else { 0 };
        let mut payload = BytesMut::with_capacity(head.payload_length + read_ahead_length);
        self.append_payload(head, &mut payload).await?;
        Ok(payload.freeze())
    }

    /// May overwrite the spare capacity of `output` after the payload.
    pub async fn append_payload(&mut self, head: &Head, output: &mut BytesMut) -> io::Result<()> {
        let (Envelope { transport, call_id, .. }, length) = (head.envelope, head.payload_length);
        let start = output.len();
        let end = output.len() + length;
        output.reserve(length);
        let Some(tls) = &mut self.tls else { return self.socket.read_into(length, output).await };
        if !transport.is_detached(length) {
            while output.len() < end {
                if tls.plaintext.is_empty() {
                    tls.read_section(&mut self.socket).await?;
                }
                let available_length = tls.plaintext.len().min(end - output.len());
                output.extend_from_slice(&tls.plaintext[..available_length]);
                tls.plaintext.advance(available_length);
            }
            return Ok(());
        }
        if transport == Transport::Unauthenticated {
            return self.socket.read_into(length, output).await;
        }
        while tls.plaintext.len() < MAC_LENGTH {
            tls.read_section(&mut self.socket).await?;
        }
        self.socket.read_into(length, output).await?;
        tls.session.verify_mac(call_id, &output[start..], &tls.plaintext[..MAC_LENGTH])?;
        tls.plaintext.advance(MAC_LENGTH);
        Ok(())
    }
}
