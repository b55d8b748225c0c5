//! HTTPS, with one system call for a whole photo and no buffer while a connection waits.
//!
//! Ciphertext passes through one buffer per thread, which stays in the CPU's cache. A connection
//! keeps only what is left over. So each read fetches about as much as its caller can take, and each
//! write encrypts about as much as the socket has room for. See `journal/gateway-cycle.md`.

mod session;

use std::cell::RefCell;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use groupstore_runtime::prefetch_value;
use groupstore_tls::ConfigurationSelector;
use rustls::server::Acceptor;
use rustls::{HandshakeKind, ServerConfig};
use session::Session;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};

use super::ClientSocket;

/// One record of the maximum length, with its header and tag.
const MIN_READ_LENGTH: usize = 17 << 10;
const MAX_READ_LENGTH: usize = 256 << 10;
/// The longest handshake message that `rustls` accepts, and the start of another record.
const MAX_INCOMPLETE_LENGTH: usize = (64 << 10) + MIN_READ_LENGTH;
/// This many bytes are encrypted at once even if the socket is full.
const MIN_WRITE_LENGTH: usize = 32 << 10;
const MAX_WRITE_LENGTH: usize = 256 << 10;
/// Each slice starts a record, so this bounds the overhead of one write.
const MAX_WRITE_SLICE_COUNT: usize = 64;
/// Also holds the records of the longest write.
const SCRATCH_LENGTH: usize = MAX_INCOMPLETE_LENGTH + MAX_READ_LENGTH;

thread_local! {
    static SCRATCH: RefCell<Vec<u8>> = RefCell::new(vec![0; SCRATCH_LENGTH]);
}

pub struct TlsStream {
    socket: ClientSocket,
    session: Session,
    /// Decrypted bytes beyond those that the reader asked for. Holds no memory while it is empty.
    unread_plaintext: Vec<u8>,
}

impl TlsStream {
    /// Runs the server's side of the handshake.
    pub async fn accept(
        mut socket: ClientSocket,
        select_configuration: &ConfigurationSelector,
    ) -> io::Result<Box<Self>> {
        let mut input = Vec::new();
        let configuration = read_hello(&mut socket, &mut input, select_configuration).await?;
        let session = Session::new(configuration)?;
        let mut stream = Box::new(Self { socket, session, unread_plaintext: Vec::new() });
        let Self { session, unread_plaintext, .. } = &mut *stream;
        session.process_input(&mut input, |bytes| unread_plaintext.extend_from_slice(bytes));
        drop(input);
        poll_fn(|context| stream.poll_handshake(context)).await?;
        Ok(stream)
    }

    fn poll_handshake(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        loop {
            ready!(self.poll_send_unsent(context))?;
            self.session.check_failure()?;
            if !self.session.get_state().is_handshaking() {
                return Poll::Ready(Ok(()));
            }
            if !ready!(self.poll_receive(context, &mut 0, &mut |_| {}))? {
                return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
            }
        }
    }

    pub fn is_resumed(&self) -> bool {
        self.session.get_state().handshake_kind() == Some(HandshakeKind::Resumed)
    }

    pub(super) fn get_socket(&mut self) -> &mut ClientSocket {
        &mut self.socket
    }

    /// Passes 1 to `max_length` bytes to `consume`, in several slices, and returns their count.
    /// Returns 0 at the end of the stream. Many clients send no `close_notify`, and HTTP's own
    /// framing detects a truncation.
    pub(super) fn poll_consume(
        &mut self,
        context: &mut Context,
        max_length: usize,
        mut consume: impl FnMut(&[u8]),
    ) -> Poll<io::Result<usize>> {
        prefetch_value(self);
        let buffered_length = max_length.min(self.unread_plaintext.len());
        if buffered_length > 0 {
            consume(&self.unread_plaintext[..buffered_length]);
            self.unread_plaintext = self.unread_plaintext[buffered_length..].to_vec();
        }
        let mut missing_length = max_length - buffered_length;
        while missing_length > 0 {
            match self.poll_receive(context, &mut missing_length, &mut consume) {
                Poll::Ready(Ok(true)) => {}
                // After an error, the next call fails too or finds the end of the stream.
                _ if missing_length < max_length => break,
                poll => return poll.map_ok(|_| 0),
            }
        }
        Poll::Ready(Ok(max_length - missing_length))
    }

    /// Reads from the socket once. Passes up to `missing_length` decrypted bytes to `consume`,
    /// subtracts their count, and keeps the others. Returns false at the end of the stream.
    fn poll_receive(
        &mut self,
        context: &mut Context,
        missing_length: &mut usize,
        consume: &mut impl FnMut(&[u8]),
    ) -> Poll<io::Result<bool>> {
        let Self { socket, session, unread_plaintext } = self;
        session.check_failure()?;
        if session.has_peer_closed {
            return Poll::Ready(Ok(false));
        }
        let kept_length = session.get_incomplete_input().len();
        if kept_length > MAX_INCOMPLETE_LENGTH {
            return Poll::Ready(Err(io::ErrorKind::InvalidData.into()));
        }
        let read_length =
            (*missing_length + *missing_length / 64).clamp(MIN_READ_LENGTH, MAX_READ_LENGTH);
        SCRATCH.with_borrow_mut(|scratch| {
            let mut received = ReadBuf::new(&mut scratch[kept_length..][..read_length]);
            ready!(Pin::new(socket).poll_read(context, &mut received))?;
            let received_length @ 1.. = received.filled().len() else {
                return Poll::Ready(Ok(false));
            };
            scratch[..kept_length].copy_from_slice(session.get_incomplete_input());
            session.process_input(&mut scratch[..kept_length + received_length], |bytes| {
                let (requested, excess) = bytes.split_at(bytes.len().min(*missing_length));
                consume(requested);
                *missing_length -= requested.len();
                unread_plaintext.extend_from_slice(excess);
            });
            Poll::Ready(Ok(true))
        })
    }

    fn poll_send_unsent(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        let unsent = &mut self.session.unsent_output;
        while !unsent.is_empty() {
            let length = ready!(Pin::new(&mut self.socket).poll_write(context, unsent))?;
            *unsent = unsent[length..].to_vec();
        }
        Poll::Ready(Ok(()))
    }

    /// Sends the records that `encrypt` writes, and keeps those that the socket does not accept.
    /// No earlier record may be unsent.
    fn send_records(
        &mut self,
        context: &mut Context,
        encrypt: impl FnOnce(&mut Session, &mut [u8]) -> io::Result<usize>,
    ) -> io::Result<()> {
        SCRATCH.with_borrow_mut(|scratch| {
            let length = encrypt(&mut self.session, scratch)?;
            let records = &scratch[..length];
            let sent_length = match Pin::new(&mut self.socket).poll_write(context, records)? {
                Poll::Ready(sent_length) => sent_length,
                Poll::Pending => 0,
            };
            self.session.unsent_output = records[sent_length..].to_vec();
            Ok(())
        })
    }
}

/// Appends to `input` until it holds the `ClientHello`, and returns the configuration for that.
async fn read_hello(
    socket: &mut ClientSocket,
    input: &mut Vec<u8>,
    select_configuration: &ConfigurationSelector,
) -> io::Result<Arc<ServerConfig>> {
    let mut acceptor = Acceptor::default();
    let mut parsed_length = 0;
    loop {
        if parsed_length == input.len() {
            input.reserve(2 << 10);
            if input.len() > MAX_INCOMPLETE_LENGTH || socket.read_buf(input).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        parsed_length += acceptor.read_tls(&mut &input[parsed_length..])?;
        match acceptor.accept() {
            Ok(Some(accepted)) => return Ok(select_configuration(&accepted.client_hello())),
            Ok(None) => {}
            Err((error, mut alert)) => {
                let mut record = Vec::new();
                alert.write_all(&mut record)?;
                socket.write_all(&record).await?;
                return Err(io::Error::new(io::ErrorKind::InvalidData, error));
            }
        }
    }
}

impl AsyncWrite for TlsStream {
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
        ready!(self.poll_send_unsent(context))?;
        let slices = &slices[..slices.len().min(MAX_WRITE_SLICE_COUNT)];
        let mut length = slices.iter().map(|slice| slice.len()).sum();
        if length > MIN_WRITE_LENGTH {
            let writable_length = self.socket.estimate_writable_length()?;
            length = writable_length.clamp(MIN_WRITE_LENGTH, MAX_WRITE_LENGTH).min(length);
        }
        self.send_records(context, |session, output| {
            let mut remaining_length = length;
            let mut output_length = 0;
            for slice in slices {
                let plaintext = &slice[..slice.len().min(remaining_length)];
                output_length += session.encrypt_data(plaintext, &mut output[output_length..])?;
                remaining_length -= plaintext.len();
            }
            Ok(output_length)
        })?;
        Poll::Ready(Ok(length))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.poll_send_unsent(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.poll_send_unsent(context))?;
        if !self.session.has_closed {
            self.send_records(context, Session::encrypt_close_notify)?;
            ready!(self.poll_send_unsent(context))?;
        }
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
