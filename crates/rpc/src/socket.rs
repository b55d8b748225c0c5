//! The two directions of a connection, and zero-copy sends on plain TCP (`journal/zero-copy.md`).
//!
//! A zero-copy send gives the socket references to the caller's pages. The peer receives whatever
//! they hold when they are transmitted, so the caller keeps them until the peer has read them.

use std::any::Any;
use std::cell::Cell;
use std::io::{self, IoSlice, PipeReader, PipeWriter};

use groupstore_runtime::Stream;
use rustix::net::{SendFlags, send};
use rustix::pipe::{IoSliceRaw, SpliceFlags, splice, vmsplice};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, Interest, WriteHalf};
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedWriteHalf;

thread_local! {
    /// Always empty: a pipe that a full socket did not drain is dropped.
    static SPARE_PIPE: Cell<Option<(PipeReader, PipeWriter)>> = const { Cell::new(None) };
}

pub type SocketReader = Box<dyn AsyncRead + Send + Unpin>;

pub enum SocketWriter {
    Tcp(OwnedWriteHalf),
    /// TLS, or a simulated stream.
    Other(WriteHalf<Box<dyn Stream>>),
}

pub fn split_stream(stream: Box<dyn Stream>) -> (SocketReader, SocketWriter) {
    if (&*stream as &dyn Any).is::<TcpStream>() {
        let socket = (stream as Box<dyn Any>).downcast::<TcpStream>();
        let (reader, writer) = socket.expect("the type was checked").into_split();
        return (Box::new(reader), SocketWriter::Tcp(writer));
    }
    let (reader, writer) = tokio::io::split(stream);
    (Box::new(reader), SocketWriter::Other(writer))
}

impl SocketWriter {
    pub fn as_stream(&mut self) -> &mut (dyn AsyncWrite + Send + Unpin) {
        match self {
            Self::Tcp(writer) => writer,
            Self::Other(writer) => writer,
        }
    }

    /// Sends a prefix of `slices`, and returns its length. Where possible, `slices[i]` is not copied if
    /// `is_zero_copy[i]`.
    pub async fn send_slices(
        &mut self,
        slices: &[IoSlice<'_>],
        is_zero_copy: &[bool],
    ) -> io::Result<usize> {
        let zero_copy_index = is_zero_copy.iter().position(|is_zero_copy| *is_zero_copy);
        let (Self::Tcp(writer), Some(zero_copy_index)) = (&*self, zero_copy_index) else {
            return self.as_stream().write_vectored(slices).await;
        };
        let socket: &TcpStream = writer.as_ref();
        let send_prefix = || match zero_copy_index {
            0 => splice_bytes(socket, &slices[0], slices.len() > 1),
            count => {
                let (control, flags) =
                    (&mut Default::default(), SendFlags::MORE | SendFlags::NOSIGNAL);
                Ok(rustix::net::sendmsg(socket, &slices[..count], control, flags)?)
            }
        };
        socket.async_io(Interest::WRITABLE, send_prefix).await
    }

    /// Makes closing the socket discard its unsent bytes, whose pages may then be reused.
    pub fn discard_on_close(&self) -> io::Result<()> {
        match self {
            Self::Tcp(writer) => writer.as_ref().set_zero_linger(),
            Self::Other(_) => Ok(()),
        }
    }
}

fn splice_bytes(socket: &TcpStream, bytes: &[u8], has_more: bool) -> io::Result<usize> {
    let fill_pipe = || {
        let pipe = SPARE_PIPE.take().map_or_else(io::pipe, Ok)?;
        // SAFETY: `vmsplice` only reads the slice, because the descriptor is a pipe's write end.
        let length =
            unsafe { vmsplice(&pipe.1, &[IoSliceRaw::from_slice(bytes)], SpliceFlags::NONBLOCK) }?;
        io::Result::Ok((pipe, length))
    };
    // The process may be out of descriptors, and some container runtimes forbid `vmsplice`.
    let Ok((pipe, length)) = fill_pipe() else {
        return Ok(send(socket, bytes, SendFlags::NOSIGNAL)?);
    };
    let mut flags = SpliceFlags::NONBLOCK;
    flags.set(SpliceFlags::MORE, has_more || length < bytes.len());
    let sent_length = splice(&pipe.0, None, socket, None, length, flags)?;
    SPARE_PIPE.set((sent_length == length).then_some(pipe));
    Ok(sent_length)
}
