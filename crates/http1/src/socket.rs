//! A client's TCP socket, which follows its connection from one worker to another.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use groupstore_runtime::get_worker_index;
use rustix::net::{RecvFlags, recv};
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::{TcpListener, TcpStream};

/// Unlike Tokio's listener, it leaves registering a socket to the worker that serves it.
pub struct ClientListener(AsyncFd<std::net::TcpListener>);

impl ClientListener {
    pub fn new(listener: TcpListener) -> io::Result<Self> {
        let listener = listener.into_std()?;
        // SAFETY: `listener` owns its descriptor, and is never replaced.
        Ok(Self(unsafe { AsyncFd::register_with_interest(listener, Interest::READABLE) }?))
    }

    pub async fn accept_socket(&self) -> io::Result<ClientSocket> {
        let (stream, _) = self.0.async_io(Interest::READABLE, |listener| listener.accept()).await?;
        Ok(ClientSocket { accepted: Some(stream), stream: None, worker_index: 0 })
    }
}

pub struct ClientSocket {
    /// Becomes `stream` at the first use.
    accepted: Option<std::net::TcpStream>,
    /// `None` after a failed registration.
    stream: Option<TcpStream>,
    /// The worker whose reactor has `stream`.
    worker_index: usize,
}

impl ClientSocket {
    /// Returns the stream, registered with the calling worker.
    pub(super) fn get_stream(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        if std::mem::replace(&mut self.worker_index, get_worker_index()) != self.worker_index
            && let Some(stream) = self.stream.take()
        {
            self.stream = Some(TcpStream::from_std(stream.into_std()?)?);
        }
        if let Some(stream) = self.accepted.take() {
            stream.set_nonblocking(true)?;
            stream.set_nodelay(true)?;
            self.stream = Some(TcpStream::from_std(stream)?);
        }
        self.stream.as_mut().map(Pin::new).ok_or_else(|| io::ErrorKind::NotConnected.into())
    }

    /// Drops up to `scratch.len()` received bytes without copying them.
    pub(super) fn poll_discard(
        &mut self,
        context: &mut Context,
        scratch: &mut [MaybeUninit<u8>],
    ) -> Poll<io::Result<usize>> {
        let stream = self.get_stream()?;
        loop {
            ready!(stream.poll_read_ready(context))?;
            let discard = || Ok(recv(&*stream, &mut *scratch, RecvFlags::TRUNC)?.1);
            match stream.try_io(Interest::READABLE, discard) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
    }
}

impl AsyncRead for ClientSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.get_stream()?.poll_read(context, buffer)
    }
}

impl AsyncWrite for ClientSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.get_stream()?.poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        match slices {
            // `send` skips the file system layer that `writev` passes through.
            [bytes] => self.poll_write(context, bytes),
            _ => self.get_stream()?.poll_write_vectored(context, slices),
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.get_stream()?.poll_shutdown(context)
    }
}
