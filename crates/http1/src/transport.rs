//! A client's byte stream, plain or encrypted.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use groupstore_runtime::Stream;
use tokio::io::ReadBuf;

use super::ClientSocket;

const MAX_DISCARD_LENGTH: u64 = 256 << 10;

pub enum Transport {
    Plain(ClientSocket),
    Wrapped(Box<dyn Stream>),
}

impl Transport {
    pub(super) fn get_stream(&mut self) -> Pin<&mut dyn Stream> {
        Pin::new(match self {
            Self::Plain(socket) => socket,
            Self::Wrapped(stream) => &mut **stream,
        })
    }

    /// Pending only if a read would be too, which then needs no buffer.
    pub(super) fn poll_readable(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        match self {
            Self::Plain(socket) => socket.get_stream()?.poll_read_ready(context),
            Self::Wrapped(_) => Poll::Ready(Ok(())),
        }
    }

    /// Drops 1 to `max_length` bytes and returns their count, or returns 0 at the end.
    pub(super) fn poll_discard(
        &mut self,
        context: &mut Context,
        max_length: u64,
    ) -> Poll<io::Result<usize>> {
        let length = max_length.min(MAX_DISCARD_LENGTH) as usize;
        let mut scratch = Box::new_uninit_slice(length);
        if let Self::Plain(socket) = self {
            return socket.poll_discard(context, &mut scratch);
        }
        let mut buffer = ReadBuf::uninit(&mut scratch);
        self.get_stream().poll_read(context, &mut buffer).map_ok(|()| buffer.filled().len())
    }
}
