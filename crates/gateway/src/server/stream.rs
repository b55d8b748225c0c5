//! Disconnects a client that stops reading its response.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use groupstore_runtime::Stream;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::stall::{STALL_TIMEOUT, StallTimer};

/// Replaces [`STALL_TIMEOUT`] while other clients need the response's memory.
const EVICTION_TIMEOUT: Duration = Duration::from_millis(250);

pub struct ClientStream<F> {
    stream: Box<dyn Stream>,
    stall_timer: StallTimer,
    should_evict: F,
}

impl<F: Fn() -> bool> ClientStream<F> {
    pub fn new(stream: Box<dyn Stream>, should_evict: F) -> Self {
        Self { stream, stall_timer: StallTimer::new(EVICTION_TIMEOUT), should_evict }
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

impl<F: Unpin> AsyncRead for ClientStream<F> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl<F: Fn() -> bool + Unpin> AsyncWrite for ClientStream<F> {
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
