//! A client's byte stream, plain or encrypted.

use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use bytes::BufMut;
use tokio::io::{AsyncReadExt, AsyncWrite, DuplexStream};

use super::{ClientSocket, TlsStream};

const MAX_DISCARD_LENGTH: u64 = 256 << 10;
/// A full buffer grows by at least this much, unless its caller asks for less.
const MIN_GROWTH_LENGTH: usize = 16 << 10;

pub enum Transport {
    Plain(ClientSocket),
    Tls(Box<TlsStream>),
    /// For tests and fuzzing.
    InMemory(DuplexStream),
}

impl Transport {
    pub(super) fn get_socket(&mut self) -> Option<&mut ClientSocket> {
        match self {
            Self::Plain(socket) => Some(socket),
            Self::Tls(stream) => Some(stream.get_socket()),
            Self::InMemory(_) => None,
        }
    }

    pub(super) fn get_writer(&mut self) -> Pin<&mut (dyn AsyncWrite + Unpin)> {
        match self {
            Self::Plain(socket) => Pin::new(socket),
            Self::Tls(stream) => Pin::new(&mut **stream),
            Self::InMemory(stream) => Pin::new(stream),
        }
    }

    /// Appends 1 to `max_length` bytes and returns their count, or returns 0 at the end.
    /// `buffer` grows only if it is full and bytes have arrived.
    pub(super) fn poll_append(
        &mut self,
        context: &mut Context,
        buffer: &mut Vec<u8>,
        max_length: usize,
    ) -> Poll<io::Result<usize>> {
        let length = match buffer.capacity() - buffer.len() {
            0 => max_length.min(MIN_GROWTH_LENGTH.max(buffer.len())),
            spare_length => max_length.min(spare_length),
        };
        match self {
            Self::Plain(socket) => {
                ready!(socket.get_stream()?.poll_read_ready(context))?;
                buffer.reserve(length);
                pin!(socket.read_buf(&mut buffer.limit(length))).poll(context)
            }
            Self::Tls(stream) => {
                stream.poll_consume(context, length, |bytes| buffer.extend_from_slice(bytes))
            }
            Self::InMemory(stream) => {
                buffer.reserve(length);
                pin!(stream.read_buf(&mut buffer.limit(length))).poll(context)
            }
        }
    }

    /// Like [`Self::poll_discard`], but without decrypting. Nothing can be read afterward.
    pub(super) fn poll_discard_raw(
        &mut self,
        context: &mut Context,
        max_length: u64,
    ) -> Poll<io::Result<usize>> {
        let length = max_length.min(MAX_DISCARD_LENGTH) as usize;
        match self.get_socket() {
            Some(socket) => socket.poll_discard(context, &mut Box::new_uninit_slice(length)),
            None => self.poll_append(context, &mut Vec::new(), length),
        }
    }

    /// Drops 1 to `max_length` bytes and returns their count, or returns 0 at the end.
    pub(super) fn poll_discard(
        &mut self,
        context: &mut Context,
        max_length: u64,
    ) -> Poll<io::Result<usize>> {
        let length = max_length.min(MAX_DISCARD_LENGTH) as usize;
        match self {
            Self::Tls(stream) => stream.poll_consume(context, length, |_| {}),
            _ => self.poll_discard_raw(context, max_length),
        }
    }
}
