//! Sources of a body's bytes. The consumer supplies the buffer, so a socket can fill it directly.

use std::future::poll_fn;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures::{Stream, StreamExt};

pub trait ReadBody {
    type Error;
    /// Whether a read waits for the client, rather than for the cluster.
    const IS_FROM_CLIENT: bool = true;

    /// Appends 1 to `max_length` bytes to `buffer` and returns their count, or returns 0 at the
    /// end of the body. `max_length` must not be 0.
    fn poll_read(
        &mut self,
        context: &mut Context,
        buffer: &mut Vec<u8>,
        max_length: usize,
    ) -> Poll<Result<usize, Self::Error>>;
}

/// See [`ReadBody::poll_read`]. Cancellation loses nothing.
pub fn read_body<B: ReadBody>(
    body: &mut B,
    buffer: &mut Vec<u8>,
    max_length: usize,
) -> impl Future<Output = Result<usize, B::Error>> {
    poll_fn(move |context| body.poll_read(context, buffer, max_length))
}

/// Reads a body that is produced in blocks.
pub struct StreamReader<S> {
    stream: S,
    remainder: Bytes,
}

impl<S> StreamReader<S> {
    pub fn new(stream: S) -> Self {
        Self { stream, remainder: Bytes::new() }
    }
}

impl<E, S: Stream<Item = Result<Bytes, E>> + Unpin> ReadBody for StreamReader<S> {
    type Error = E;
    const IS_FROM_CLIENT: bool = false;

    fn poll_read(
        &mut self,
        context: &mut Context,
        buffer: &mut Vec<u8>,
        max_length: usize,
    ) -> Poll<Result<usize, E>> {
        while self.remainder.is_empty() {
            match ready!(self.stream.poll_next_unpin(context)?) {
                Some(block) => self.remainder = block,
                None => return Poll::Ready(Ok(0)),
            }
        }
        let length = max_length.min(self.remainder.len());
        buffer.extend_from_slice(&self.remainder[..length]);
        // An empty slice releases the block.
        self.remainder = self.remainder.slice(length..);
        Poll::Ready(Ok(length))
    }
}
