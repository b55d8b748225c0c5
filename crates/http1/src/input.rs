//! A connection's transport with its timeouts and the bytes that were read ahead.
//!
//! Invariant: an empty read-ahead buffer holds no memory.

use std::io;
use std::pin::pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BufMut, BytesMut};
use tokio::io::AsyncReadExt;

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
    buffer: BytesMut,
    pub has_timed_out: bool,
}

impl Input {
    pub fn new(transport: Transport, slot: Option<Slot>) -> Self {
        Self { transport, slot, buffer: BytesMut::new(), has_timed_out: false }
    }

    pub fn get_buffered(&self) -> &[u8] {
        &self.buffer
    }

    /// Drops up to `max_length` buffered bytes, and returns their count.
    pub fn consume_bytes(&mut self, max_length: u64) -> usize {
        let length = max_length.min(self.buffer.len() as u64) as usize;
        self.buffer.advance(length);
        if self.buffer.is_empty() {
            self.buffer = BytesMut::new();
        }
        length
    }

    /// Runs `poll` as a wait of the given kind.
    pub fn poll_wait<T>(
        &mut self,
        kind: WaitKind,
        context: &mut Context,
        poll: impl FnOnce(&mut Self, &mut Context) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        let poll = poll(self, context);
        let (Some(slot), is_pending) = (&mut self.slot, poll.is_pending()) else { return poll };
        let poll = slot.record_poll(kind, poll, context);
        self.has_timed_out |= is_pending && poll.is_ready();
        poll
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
        ready!(self.transport.poll_readable(context))?;
        self.buffer.reserve(READ_AHEAD_LENGTH);
        let poll = pin!(self.transport.get_stream().read_buf(&mut self.buffer)).poll(context);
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
        if self.buffer.is_empty() && max_length >= MIN_DIRECT_READ_LENGTH {
            buffer.reserve(max_length);
            return self.poll_transport(WaitKind::Body, context, |transport, context| {
                pin!(transport.get_stream().read_buf(&mut buffer.limit(max_length))).poll(context)
            });
        }
        if self.buffer.is_empty() {
            ready!(self.poll_wait(WaitKind::Body, context, Self::poll_fill))?;
        }
        buffer.extend_from_slice(&self.buffer[..max_length.min(self.buffer.len())]);
        Poll::Ready(Ok(self.consume_bytes(max_length as u64)))
    }
}
