//! HTTPS, with one system call for a whole photo and no buffer while a connection waits.
//!
//! `rustls` reads 4 KiB per call, and keeps all the ciphertext that a socket does not accept. So
//! each read fetches about as much as its caller can take, and each write encrypts about as much as
//! the socket has room for. See `journal/connections.md`.

use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use groupstore_tls::ConfigurationSelector;
use tokio::io::{AsyncBufRead, AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio_rustls::LazyConfigAcceptor;

use super::ClientSocket;

/// One record of the maximum length, with its header and tag.
const MIN_READ_LENGTH: usize = 17 << 10;
const MAX_READ_LENGTH: usize = 256 << 10;
/// This many bytes are encrypted at once even if the socket is full.
const MIN_WRITE_LENGTH: usize = 32 << 10;

pub struct TlsStream(tokio_rustls::server::TlsStream<ReadAheadSocket>);

impl TlsStream {
    /// Runs the server's side of the handshake.
    pub async fn accept(
        socket: ClientSocket,
        select_configuration: &ConfigurationSelector,
    ) -> io::Result<Box<Self>> {
        let socket =
            ReadAheadSocket { socket, buffer: Vec::new(), offset: 0, read_length: MIN_READ_LENGTH };
        let start = LazyConfigAcceptor::new(Default::default(), socket).await?;
        let configuration = select_configuration(&start.client_hello());
        Ok(Box::new(Self(start.into_stream(configuration).await?)))
    }

    pub fn is_resumed(&self) -> bool {
        self.0.get_ref().1.handshake_kind() == Some(tokio_rustls::rustls::HandshakeKind::Resumed)
    }

    pub(super) fn get_socket(&mut self) -> &mut ClientSocket {
        &mut self.0.get_mut().0.socket
    }

    pub(super) fn get_writer(&mut self) -> Pin<&mut (dyn AsyncWrite + Unpin)> {
        Pin::new(&mut self.0)
    }

    /// Passes 1 to `max_length` bytes to `consume`, in several slices, and returns their count.
    /// Returns 0 at the end of the stream.
    pub(super) fn poll_consume(
        &mut self,
        context: &mut Context,
        max_length: usize,
        mut consume: impl FnMut(&[u8]),
    ) -> Poll<io::Result<usize>> {
        let mut length = 0;
        let last_poll = loop {
            let remaining_length = (max_length - length).min(MAX_READ_LENGTH);
            self.0.get_mut().0.read_length =
                MIN_READ_LENGTH.max(remaining_length + remaining_length / 64);
            match Pin::new(&mut self.0).poll_fill_buf(context) {
                Poll::Ready(Ok(plaintext @ [_, ..])) => {
                    let consumed_length = plaintext.len().min(remaining_length);
                    consume(&plaintext[..consumed_length]);
                    Pin::new(&mut self.0).consume(consumed_length);
                    length += consumed_length;
                    if length == max_length {
                        break Poll::Ready(Ok(0));
                    }
                }
                // Many clients send no `close_notify`. HTTP's own framing detects a truncation.
                Poll::Ready(Err(error)) if error.kind() == io::ErrorKind::UnexpectedEof => {
                    break Poll::Ready(Ok(0));
                }
                poll => break poll.map_ok(<[u8]>::len),
            }
        };
        self.0.get_mut().0.release_consumed_bytes();
        // After an error, the next call fails too or finds the end of the stream.
        if length > 0 { Poll::Ready(Ok(length)) } else { last_poll }
    }

    pub(super) fn poll_write(
        &mut self,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        ready!(Pin::new(&mut self.0).poll_flush(context))?;
        let (ReadAheadSocket { socket, .. }, session) = self.0.get_mut();
        let is_long = slices.iter().map(|slice| slice.len()).sum::<usize>() > MIN_WRITE_LENGTH;
        let writable_length = if is_long { socket.estimate_writable_length()? } else { 0 };
        session.set_buffer_limit(Some(writable_length.max(MIN_WRITE_LENGTH)));
        Pin::new(&mut self.0).poll_write_vectored(context, slices)
    }
}

/// Invariant: `buffer` holds no memory once all its bytes are consumed.
struct ReadAheadSocket {
    socket: ClientSocket,
    buffer: Vec<u8>,
    /// Of the first byte in `buffer` that is not consumed.
    offset: usize,
    read_length: usize,
}

impl ReadAheadSocket {
    fn release_consumed_bytes(&mut self) {
        if self.offset > self.buffer.capacity() / 2 || self.buffer.capacity() > 2 * MIN_READ_LENGTH
        {
            (self.buffer, self.offset) = (self.buffer[self.offset..].to_vec(), 0);
        }
    }
}

impl AsyncRead for ReadAheadSocket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        output: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let Self { socket, buffer, offset, read_length } = self.get_mut();
        if buffer.is_empty() {
            ready!(socket.get_stream()?.poll_read_ready(context))?;
            let mut received = Vec::with_capacity(*read_length);
            ready!(pin!(socket.read_buf(&mut received)).poll(context))?;
            *buffer = received;
        }
        let length = output.remaining().min(buffer.len() - *offset);
        output.put_slice(&buffer[*offset..][..length]);
        *offset += length;
        if *offset == buffer.len() {
            (*buffer, *offset) = (Vec::new(), 0);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for ReadAheadSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
