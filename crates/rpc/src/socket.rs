//! The two directions of an established connection.

use std::io::{self, IoSlice};
use std::sync::Arc;

use groupstore_runtime::Stream;
use rustix::fs::sendfile;
use rustix::net::{SendFlags, sendmsg};
use tokio::io::{AsyncRead, AsyncWriteExt, Interest, WriteHalf};
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedWriteHalf;
use tokio::task::JoinSet;

use crate::Transport;
use crate::batch::{Batch, Part, PerWrite};
use crate::reader::FrameReader;
use crate::tls::{InternalTlsStream, TlsSession};

/// Linux's `IOV_MAX`.
const MAX_SLICE_COUNT: usize = 1024;
/// Copying a shorter payload costs less than its own system call.
const MIN_FILE_LENGTH: usize = 24 << 10;
/// Bounds the buffers that a section needs on both ends.
const MAX_SECTION_PLAINTEXT_LENGTH: usize = 128 << 10;

pub type SocketReader = FrameReader<Box<dyn AsyncRead + Send + Unpin>>;

/// How payloads can cross one established connection.
#[derive(Clone)]
pub struct Link {
    pub session: Option<Arc<TlsSession>>,
    is_tcp: bool,
}

impl Link {
    /// Whether such a payload goes to a TCP socket unread, and is long enough for `sendfile`.
    pub fn prefers_file(&self, transport: Transport, length: usize) -> bool {
        let is_unread = self.session.is_none() || transport == Transport::Unauthenticated;
        self.is_tcp && is_unread && length >= MIN_FILE_LENGTH
    }
}

pub struct SocketWriter {
    socket: Socket,
    session: Option<Arc<TlsSession>>,
    section: Vec<u8>,
}

enum Socket {
    Tcp(OwnedWriteHalf),
    Simulated(WriteHalf<Box<dyn Stream>>),
}

pub struct SplitStream {
    pub reader: SocketReader,
    pub writer: SocketWriter,
    pub link: Link,
}

/// Takes a stream whose handshakes have ended.
pub fn split_stream(stream: Box<dyn Stream>) -> io::Result<SplitStream> {
    let (session, stream) = match stream.downcast_established::<InternalTlsStream>() {
        Ok(stream) => {
            let (session, stream) = TlsSession::take_over(stream)?;
            (Some(Arc::new(session)), stream)
        }
        Err(stream) => (None, stream),
    };
    let (reader, socket): (Box<dyn AsyncRead + Send + Unpin>, _) =
        match stream.downcast_established().map(TcpStream::into_split).map_err(tokio::io::split) {
            Ok((reader, writer)) => (Box::new(reader), Socket::Tcp(writer)),
            Err((reader, writer)) => (Box::new(reader), Socket::Simulated(writer)),
        };
    let link = Link { session: session.clone(), is_tcp: matches!(socket, Socket::Tcp(_)) };
    let reader = FrameReader::new(reader, session.clone());
    Ok(SplitStream { reader, writer: SocketWriter { socket, session, section: Vec::new() }, link })
}

/// The reader, the writer and the timers of one connection. Each is a task of its own, so that an
/// event polls only the one that it concerns. Dropping this cancels them.
#[derive(Default)]
pub struct ConnectionTasks(JoinSet<io::Result<()>>);

impl ConnectionTasks {
    pub fn spawn(&mut self, task: impl Future<Output = io::Result<()>> + Send + 'static) {
        self.0.spawn(task);
    }

    /// Returns the result of the first task that ends, and cancels the others.
    pub async fn wait_for_first(mut self) -> io::Result<()> {
        self.0.join_next().await.expect("a task was spawned")?
    }
}

impl SocketWriter {
    /// Calls `record_progress` with the number of the batch's bytes that each step sent.
    pub async fn send_batch(
        &mut self,
        batch: &Batch,
        record_progress: impl Fn(usize),
    ) -> io::Result<()> {
        let mut parts = batch.list_parts();
        let Some(session) = &self.session else {
            return self.socket.send_parts(&parts, record_progress).await;
        };
        let mut unsent_parts = &mut parts[..];
        while !unsent_parts.is_empty() {
            let section = Section::take_from(&mut unsent_parts);
            session.encrypt_section(&section.plaintext, &mut self.section)?;
            let mut wire_parts = PerWrite::from_slice(&[Part::Detached(&self.section)]);
            wire_parts.extend_from_slice(&section.detached_parts);
            self.socket.send_parts(&wire_parts, |_| ()).await?;
            record_progress(section.byte_count);
        }
        Ok(())
    }
}

/// The parts that one TLS section carries, and those that follow it.
#[derive(Default)]
struct Section<'a> {
    plaintext: PerWrite<IoSlice<'a>>,
    detached_parts: PerWrite<Part<'a>>,
    byte_count: usize,
}

impl<'a> Section<'a> {
    /// Ends a section only before more plaintext, so a payload stays with the end of its head.
    fn take_from(parts: &mut &mut [Part<'a>]) -> Self {
        let mut section = Self::default();
        let mut free_length = MAX_SECTION_PLAINTEXT_LENGTH;
        while let Some(part) = parts.first_mut() {
            match part {
                Part::Stream(bytes) if bytes.len() > free_length => {
                    let (start, rest) = bytes.split_at(free_length);
                    section.plaintext.push(IoSlice::new(start));
                    section.byte_count += start.len();
                    *bytes = rest;
                    break;
                }
                Part::Stream(bytes) => {
                    section.plaintext.push(IoSlice::new(bytes));
                    free_length -= bytes.len();
                }
                _ => section.detached_parts.push(*part),
            }
            section.byte_count += part.len();
            parts.split_off_first_mut();
        }
        section
    }
}

impl Socket {
    async fn send_parts(
        &mut self,
        mut parts: &[Part<'_>],
        record_progress: impl Fn(usize),
    ) -> io::Result<()> {
        let check_progress = |length| {
            record_progress(length);
            if length == 0 { Err(io::Error::from(io::ErrorKind::WriteZero)) } else { Ok(length) }
        };
        while !parts.is_empty() {
            let mut slices = PerWrite::with_capacity(parts.len());
            while let [Part::Stream(bytes) | Part::Detached(bytes), rest @ ..] = parts {
                slices.push(IoSlice::new(bytes));
                parts = rest;
            }
            let mut slices = &mut slices[..];
            while !slices.is_empty() {
                let length = check_progress(self.send_slices(slices, !parts.is_empty()).await?)?;
                IoSlice::advance_slices(&mut slices, length);
            }
            if let Some(Part::File(range)) = parts.split_off_first() {
                let Self::Tcp(writer) = self else {
                    return Err(io::Error::other("sending a file requires TCP"));
                };
                let socket: &TcpStream = (*writer).as_ref();
                let mut offset = range.offset;
                let mut length = range.length;
                while length > 0 {
                    let send = || Ok(sendfile(socket, &range.file, Some(&mut offset), length)?);
                    length -= check_progress(socket.async_io(Interest::WRITABLE, send).await?)?;
                }
            }
        }
        match self {
            Self::Tcp(_) => Ok(()),
            Self::Simulated(writer) => writer.flush().await,
        }
    }

    async fn send_slices(&mut self, slices: &[IoSlice<'_>], has_more: bool) -> io::Result<usize> {
        let socket: &TcpStream = match self {
            Self::Tcp(writer) => (*writer).as_ref(),
            Self::Simulated(writer) => return writer.write_vectored(slices).await,
        };
        let slices = &slices[..slices.len().min(MAX_SLICE_COUNT)];
        let mut flags = SendFlags::NOSIGNAL;
        flags.set(SendFlags::MORE, has_more);
        let send = || Ok(sendmsg(socket, slices, &mut Default::default(), flags)?);
        socket.async_io(Interest::WRITABLE, send).await
    }
}
