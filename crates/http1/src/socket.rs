//! A client's TCP socket, which follows its connection from one worker to another.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::net::IpAddr;
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use groupstore_runtime::get_worker_index;
use rustix::net::{RecvFlags, SocketFlags, acceptfrom_with, recv, sockopt};
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::{TcpListener, TcpStream};

/// Bounds the bytes that the kernel holds for a slow reader, beyond those that are in flight.
pub(super) const MAX_UNSENT_LENGTH: usize = 256 << 10;

/// Unlike Tokio's listener, it leaves registering a socket to the worker that serves it.
pub struct ClientListener(AsyncFd<std::net::TcpListener>);

impl ClientListener {
    pub fn new(listener: TcpListener) -> io::Result<Self> {
        let listener = listener.into_std()?;
        // Accepted sockets inherit these options.
        let options = socket2::SockRef::from(&listener);
        options.set_tcp_nodelay(true)?;
        options.set_tcp_notsent_lowat(MAX_UNSENT_LENGTH as u32)?;
        // SAFETY: `listener` owns its descriptor, and is never replaced.
        Ok(Self(unsafe { AsyncFd::register_with_interest(listener, Interest::READABLE) }?))
    }

    /// Returns the socket and its peer's address.
    pub async fn accept_socket(&self) -> io::Result<(ClientSocket, IpAddr)> {
        let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
        let accept = |listener: &_| Ok(acceptfrom_with(listener, flags)?);
        let (descriptor, address) = self.0.async_io(Interest::READABLE, accept).await?;
        let address = std::net::SocketAddr::try_from(address.ok_or(io::ErrorKind::NotConnected)?)?;
        let socket = ClientSocket {
            accepted: Some(descriptor.into()),
            stream: None,
            worker_index: 0,
            received_length: 0,
            written_length: 0,
        };
        Ok((socket, address.ip().to_canonical()))
    }
}

pub struct ClientSocket {
    /// Becomes `stream` at the first use.
    accepted: Option<std::net::TcpStream>,
    /// `None` after a failed registration.
    stream: Option<TcpStream>,
    /// The worker whose reactor has `stream`.
    worker_index: usize,
    received_length: u64,
    written_length: u64,
}

impl ClientSocket {
    /// Returns the stream, registered with the calling worker.
    pub fn get_stream(&mut self) -> io::Result<&mut TcpStream> {
        if std::mem::replace(&mut self.worker_index, get_worker_index()) != self.worker_index
            && let Some(stream) = self.stream.take()
        {
            self.stream = Some(TcpStream::from_std(stream.into_std()?)?);
        }
        if let Some(stream) = self.accepted.take() {
            self.stream = Some(TcpStream::from_std(stream)?);
        }
        self.stream.as_mut().ok_or_else(|| io::ErrorKind::NotConnected.into())
    }

    /// Returns the time since the peer last sent data, which includes a wait in the listener's backlog.
    pub fn measure_data_age(&mut self) -> io::Result<Duration> {
        let mut info = MaybeUninit::<libc::tcp_info>::zeroed();
        let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
        let descriptor = self.get_stream()?.as_raw_fd();
        // SAFETY: the descriptor is open, and the kernel writes at most `length` bytes to `info`.
        let result = unsafe {
            libc::getsockopt(
                descriptor,
                libc::IPPROTO_TCP,
                libc::TCP_INFO,
                info.as_mut_ptr().cast(),
                &mut length,
            )
        };
        if result != 0 {
            return Err(io::Error::last_os_error());
        }
        // SAFETY: `tcp_info` has only integers, for which zeros are valid.
        Ok(Duration::from_millis(unsafe { info.assume_init() }.tcpi_last_data_recv.into()))
    }

    pub(super) fn received_length(&self) -> u64 {
        self.received_length
    }

    /// Returns how many bytes the peer's TCP has acknowledged.
    pub(super) fn count_acknowledged_bytes(&mut self) -> io::Result<u64> {
        Ok(self.written_length.saturating_sub(self.count_queued_bytes()? as u64))
    }

    /// Returns a lower estimate of the bytes that the next write will accept.
    pub(super) fn estimate_writable_length(&mut self) -> io::Result<usize> {
        let capacity = sockopt::socket_send_buffer_size(self.get_stream()?)?;
        Ok(capacity.min(MAX_UNSENT_LENGTH).saturating_sub(self.count_queued_bytes()?))
    }

    /// Returns how many written bytes are unsent or unacknowledged.
    fn count_queued_bytes(&mut self) -> io::Result<usize> {
        let mut length: libc::c_int = 0;
        // SAFETY: the descriptor is open, and `TIOCOUTQ` writes one `int` through its argument.
        match unsafe { libc::ioctl(self.get_stream()?.as_raw_fd(), libc::TIOCOUTQ, &mut length) } {
            0 => Ok(length as usize),
            _ => Err(io::Error::last_os_error()),
        }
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
        let previous_length = buffer.filled().len();
        ready!(Pin::new(self.get_stream()?).poll_read(context, buffer))?;
        self.received_length += (buffer.filled().len() - previous_length) as u64;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for ClientSocket {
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
        let stream = Pin::new(self.get_stream()?);
        let length = ready!(match slices {
            // `send` skips the file system layer that `writev` passes through.
            [bytes] => stream.poll_write(context, bytes),
            _ => stream.poll_write_vectored(context, slices),
        })?;
        self.written_length += length as u64;
        Poll::Ready(Ok(length))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(self.get_stream()?).poll_shutdown(context)
    }
}
