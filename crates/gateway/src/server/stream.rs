//! Disconnects a client that stops reading its response.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::Duration;

use groupstore_runtime::Stream;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::stall::{STALL_TIMEOUT, StallTimer};

/// Replaces [`STALL_TIMEOUT`] while other clients need the response's memory.
const EVICTION_TIMEOUT: Duration = Duration::from_millis(250);

pub struct ClientStream<'a, F> {
    stream: Box<dyn Stream>,
    stall_timer: StallTimer,
    should_evict: F,
    /// Set by every completed read or write.
    is_active: &'a AtomicBool,
}

impl<'a, F: Fn() -> bool> ClientStream<'a, F> {
    pub fn new(stream: Box<dyn Stream>, should_evict: F, is_active: &'a AtomicBool) -> Self {
        Self { stream, stall_timer: StallTimer::new(EVICTION_TIMEOUT), should_evict, is_active }
    }

    fn check_stall<T>(
        &mut self,
        poll: Poll<io::Result<T>>,
        context: &mut Context,
    ) -> Poll<io::Result<T>> {
        let duration = self.stall_timer.record_poll(&poll, context);
        if duration >= STALL_TIMEOUT || duration >= EVICTION_TIMEOUT && (self.should_evict)() {
            return Poll::Ready(Err(io::ErrorKind::TimedOut.into()));
        }
        poll
    }
}

impl<'a, F: Unpin> AsyncRead for ClientStream<'a, F> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let poll = Pin::new(&mut self.stream).poll_read(context, buffer);
        self.is_active.fetch_or(poll.is_ready(), Relaxed);
        poll
    }
}

impl<'a, F: Fn() -> bool + Unpin> AsyncWrite for ClientStream<'a, F> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let poll = Pin::new(&mut self.stream).poll_write_vectored(context, slices);
        self.is_active.fetch_or(poll.is_ready(), Relaxed);
        self.check_stall(poll, context)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let poll = Pin::new(&mut self.stream).poll_flush(context);
        self.check_stall(poll, context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let poll = Pin::new(&mut self.stream).poll_shutdown(context);
        self.check_stall(poll, context)
    }
}
