//! A connection's transport with its timeouts and the bytes that were read ahead.
//!
//! Invariant: an empty read-ahead buffer holds no memory.

use std::io;
use std::task::{Context, Poll, ready};

use super::{Slot, Transport, WaitKind};
use groupstore_types::ReadBody;

/// Holds a typical head and the part of a body that needs no reservation.
const READ_AHEAD_LENGTH: usize = 10 << 10;
/// Shorter reads, such as those of chunk headers, go through the read-ahead buffer.
const MIN_DIRECT_READ_LENGTH: usize = 1 << 10;

pub struct Input {
    transport: Transport,
    /// `None` for a connection that is only refused. Its caller then sets the timeout.
    slot: Option<Slot>,
    buffer: Vec<u8>,
    /// Of the first byte in `buffer` that is not consumed.
    offset: usize,
    /// The socket's received length at the end of the head, until a byte of the body is read.
    body_start_offset: Option<u64>,
    pub has_timed_out: bool,
    /// Whether waits for the body count as [`WaitKind::Head`].
    pub is_head_extended: bool,
}

impl Input {
    pub fn new(transport: Transport, slot: Option<Slot>) -> Self {
        let buffer = Vec::new();
        Self {
            transport,
            slot,
            buffer,
            offset: 0,
            body_start_offset: None,
            has_timed_out: false,
            is_head_extended: false,
        }
    }

    pub fn get_buffered(&self) -> &[u8] {
        &self.buffer[self.offset..]
    }

    /// Drops up to `max_length` buffered bytes, and returns their count.
    pub fn consume_bytes(&mut self, max_length: u64) -> usize {
        let length = max_length.min(self.get_buffered().len() as u64) as usize;
        self.offset += length;
        if self.offset == self.buffer.len() {
            self.buffer = Vec::new();
            self.offset = 0;
        }
        length
    }

    pub fn consume_head(&mut self, head_length: usize) {
        self.consume_bytes(head_length as u64);
        if self.buffer.capacity() > READ_AHEAD_LENGTH {
            self.buffer = self.buffer[std::mem::take(&mut self.offset)..].to_vec();
        }
        self.end_wait();
        self.body_start_offset = Some(self.get_received_length());
    }

    fn get_received_length(&mut self) -> u64 {
        self.transport.get_socket().map_or(0, |socket| socket.received_length())
    }

    /// Runs `poll` as a wait of the given kind.
    pub fn poll_wait<T>(
        &mut self,
        mut kind: WaitKind,
        context: &mut Context,
        poll: impl FnOnce(&mut Self, &mut Context) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        if kind == WaitKind::Body && self.is_head_extended {
            kind = WaitKind::Head;
        }
        if let Poll::Ready(result) = poll(self, context) {
            if !matches!(kind, WaitKind::Head | WaitKind::Discard) {
                self.end_wait();
            }
            return Poll::Ready(result);
        }
        // Readiness is no measure of progress. A TLS record can take long to arrive, and a socket
        // becomes writable only after the client has read much of its queue.
        let progress = match (kind, self.transport.get_socket()) {
            (WaitKind::Body, Some(socket)) => socket.received_length(),
            (WaitKind::Response, Some(socket)) => socket.count_acknowledged_bytes()?,
            _ => 0,
        };
        if kind == WaitKind::Body && self.body_start_offset == Some(progress) {
            kind = WaitKind::BodyStart;
        }
        let Some(slot) = &mut self.slot else { return Poll::Pending };
        let error = ready!(slot.poll_expiry(kind, progress, context));
        self.has_timed_out = true;
        Poll::Ready(Err(error))
    }

    pub fn poll_transport<T>(
        &mut self,
        kind: WaitKind,
        context: &mut Context,
        poll: impl FnOnce(&mut Transport, &mut Context) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        self.poll_wait(kind, context, |input, context| poll(&mut input.transport, context))
    }

    pub fn end_wait(&mut self) {
        self.slot.iter_mut().for_each(Slot::end_wait);
    }

    /// Extends the read-ahead buffer, without a timeout. Returns 0 at the end of the stream.
    pub fn poll_fill(&mut self, context: &mut Context) -> Poll<io::Result<usize>> {
        self.buffer.drain(..std::mem::take(&mut self.offset));
        if self.buffer.len() == self.buffer.capacity() && !self.buffer.is_empty() {
            self.buffer.reserve_exact(READ_AHEAD_LENGTH);
        }
        let poll = self.transport.poll_append(context, &mut self.buffer, READ_AHEAD_LENGTH);
        self.consume_bytes(0);
        poll
    }
}

/// Yields the connection's bytes, whichever request they belong to.
impl ReadBody for Input {
    type Error = io::Error;

    fn poll_read(
        &mut self,
        context: &mut Context,
        buffer: &mut Vec<u8>,
        max_length: usize,
    ) -> Poll<io::Result<usize>> {
        let length = if self.buffer.is_empty() && max_length >= MIN_DIRECT_READ_LENGTH {
            ready!(self.poll_transport(WaitKind::Body, context, |transport, context| {
                transport.poll_append(context, buffer, max_length)
            }))?
        } else {
            if self.buffer.is_empty() {
                ready!(self.poll_wait(WaitKind::Body, context, Self::poll_fill))?;
            }
            let buffered = self.get_buffered();
            buffer.extend_from_slice(&buffered[..max_length.min(buffered.len())]);
            self.consume_bytes(max_length as u64)
        };
        self.body_start_offset = None;
        Poll::Ready(Ok(length))
    }
}
