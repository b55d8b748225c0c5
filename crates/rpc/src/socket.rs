//! The two directions of a connection, and zero-copy sends on plain TCP (`journal/zero-copy.md`).
//!
//! A zero-copy send gives the socket references to the caller's pages. The peer receives whatever
//! they hold when they are transmitted, so the caller keeps them until the peer has read them.

use std::cell::Cell;
use std::io::{self, IoSlice, PipeReader, PipeWriter};

use groupstore_runtime::{Stream, unwrap_tcp_stream};
use rustix::fs::sendfile;
use rustix::net::{SendFlags, send, sendmsg};
use rustix::pipe::{IoSliceRaw, SpliceFlags, splice, vmsplice};
use tokio::io::{AsyncRead, AsyncWriteExt, Interest, WriteHalf};
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedWriteHalf;

use crate::batch::{Batch, Part};

/// Linux's `IOV_MAX`.
const MAX_SLICE_COUNT: usize = 1024;

thread_local! {
    /// Always empty: a pipe that a full socket did not drain is dropped.
    static SPARE_PIPE: Cell<Option<(PipeReader, PipeWriter)>> = const { Cell::new(None) };
}

pub type SocketReader = Box<dyn AsyncRead + Send + Unpin>;

pub enum SocketWriter {
    Tcp {
        writer: OwnedWriteHalf,
        discards_on_close: bool,
    },
    /// TLS, or a simulated stream.
    Other(WriteHalf<Box<dyn Stream>>),
}

pub fn split_stream(stream: Box<dyn Stream>) -> (SocketReader, SocketWriter) {
    match unwrap_tcp_stream(stream).map(TcpStream::into_split).map_err(tokio::io::split) {
        Ok((reader, writer)) => {
            (Box::new(reader), SocketWriter::Tcp { writer, discards_on_close: false })
        }
        Err((reader, writer)) => (Box::new(reader), SocketWriter::Other(writer)),
    }
}

impl SocketWriter {
    pub fn is_plain_tcp(&self) -> bool {
        matches!(self, Self::Tcp { .. })
    }

    /// Calls `record_progress` with the length of each write.
    pub async fn send_batch(
        &mut self,
        batch: &Batch,
        record_progress: impl Fn(usize),
    ) -> io::Result<()> {
        let check_progress = |length| {
            record_progress(length);
            if length == 0 { Err(io::Error::from(io::ErrorKind::WriteZero)) } else { Ok(length) }
        };
        let mut parts = batch.list_parts().into_iter();
        while let Some(part) = parts.next() {
            let has_more = parts.len() > 0;
            match part {
                Part::Slices(mut slices) => {
                    let mut slices = &mut slices[..];
                    while !slices.is_empty() {
                        let length = check_progress(self.send_slices(slices, has_more).await?)?;
                        IoSlice::advance_slices(&mut slices, length);
                    }
                }
                Part::ZeroCopy(mut bytes) => {
                    let socket = self.prepare_zero_copy()?;
                    while !bytes.is_empty() {
                        let send = || splice_bytes(socket, bytes, has_more);
                        let length = socket.async_io(Interest::WRITABLE, send).await?;
                        bytes = &bytes[check_progress(length)?..];
                    }
                }
                Part::File(range) => {
                    let socket = self.prepare_zero_copy()?;
                    let (mut offset, mut length) = (range.offset, range.length);
                    while length > 0 {
                        let send = || Ok(sendfile(socket, &range.file, Some(&mut offset), length)?);
                        length -= check_progress(socket.async_io(Interest::WRITABLE, send).await?)?;
                    }
                }
            }
        }
        match self {
            Self::Tcp { .. } => Ok(()),
            Self::Other(writer) => writer.flush().await,
        }
    }

    async fn send_slices(&mut self, slices: &[IoSlice<'_>], has_more: bool) -> io::Result<usize> {
        let socket: &TcpStream = match self {
            Self::Tcp { writer, .. } => (*writer).as_ref(),
            Self::Other(writer) => return writer.write_vectored(slices).await,
        };
        let slices = &slices[..slices.len().min(MAX_SLICE_COUNT)];
        let mut flags = SendFlags::NOSIGNAL;
        flags.set(SendFlags::MORE, has_more);
        let send = || Ok(sendmsg(socket, slices, &mut Default::default(), flags)?);
        socket.async_io(Interest::WRITABLE, send).await
    }

    /// Makes closing the socket discard its unsent bytes, whose pages may then be reused.
    fn prepare_zero_copy(&mut self) -> io::Result<&TcpStream> {
        let Self::Tcp { writer, discards_on_close } = self else {
            return Err(io::Error::other("a zero-copy send requires plain TCP"));
        };
        let socket: &TcpStream = (*writer).as_ref();
        if !std::mem::replace(discards_on_close, true) {
            socket.set_zero_linger()?;
        }
        Ok(socket)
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
