//! An accepted stream whose handshake has not necessarily finished.

use std::any::Any;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::timeout;

use crate::Stream;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

pub type StreamResult = io::Result<Box<dyn Stream>>;

enum LazyStream {
    Handshaking(Pin<Box<dyn Future<Output = StreamResult> + Send>>),
    Established(Box<dyn Stream>),
    Failed,
}

/// Returns a stream whose first operation runs `handshake`, and reports its error.
pub fn defer_handshake(
    handshake: impl Future<Output = StreamResult> + Send + 'static,
) -> Box<dyn Stream> {
    let handshake = async { timeout(HANDSHAKE_TIMEOUT, handshake).await? };
    Box::new(LazyStream::Handshaking(Box::pin(handshake)))
}

impl dyn Stream {
    /// Returns the `T` that this stream is, or that its finished handshake produced. Otherwise
    /// returns an equivalent stream.
    pub fn downcast_established<T: Any>(self: Box<Self>) -> Result<T, Box<Self>> {
        match downcast_stream(self) {
            Ok(LazyStream::Established(stream)) | Err(stream) => downcast_stream(stream),
            Ok(stream) => Err(Box::new(stream)),
        }
    }
}

fn downcast_stream<T: Any>(stream: Box<dyn Stream>) -> Result<T, Box<dyn Stream>> {
    if !(&*stream as &dyn Any).is::<T>() {
        return Err(stream);
    }
    Ok(*(stream as Box<dyn Any>).downcast().expect("the type was checked"))
}

impl LazyStream {
    fn poll_established<T>(
        &mut self,
        context: &mut Context,
        poll: impl FnOnce(Pin<&mut dyn Stream>, &mut Context) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        if let Self::Handshaking(handshake) = self {
            let result = ready!(handshake.as_mut().poll(context));
            *self = Self::Failed;
            *self = Self::Established(result?);
        }
        match self {
            Self::Established(stream) => poll(Pin::new(&mut **stream), context),
            _ => Poll::Ready(Err(io::ErrorKind::NotConnected.into())),
        }
    }
}

impl AsyncRead for LazyStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.poll_established(context, |stream, context| stream.poll_read(context, buffer))
    }
}

impl AsyncWrite for LazyStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_established(context, |stream, context| stream.poll_write(context, bytes))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.poll_established(context, |stream, context| {
            stream.poll_write_vectored(context, slices)
        })
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.poll_established(context, |stream, context| stream.poll_flush(context))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.poll_established(context, |stream, context| stream.poll_shutdown(context))
    }
}
