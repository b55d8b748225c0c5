//! Drives the unbuffered API of `rustls` over buffers that the caller owns. Performs no I/O.

use std::io;
use std::sync::Arc;

use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, EncodeError, UnbufferedStatus, WriteTraffic};
use rustls::{CommonState, ServerConfig};

type Encrypter<'a> = WriteTraffic<'a, rustls::server::ServerConnectionData>;

pub struct Session {
    connection: UnbufferedServerConnection,
    /// The received bytes of an incomplete record or handshake message.
    incomplete_input: Vec<u8>,
    /// Records that the socket has not accepted yet.
    pub unsent_output: Vec<u8>,
    /// Whether `close_notify` was received.
    pub has_peer_closed: bool,
    /// Whether `close_notify` was encrypted.
    pub has_closed: bool,
    /// Once set, every call fails.
    failure: Option<rustls::Error>,
}

fn convert_error(error: rustls::Error) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}

impl Session {
    pub fn new(configuration: Arc<ServerConfig>) -> io::Result<Self> {
        Ok(Self {
            connection: UnbufferedServerConnection::new(configuration).map_err(convert_error)?,
            incomplete_input: Vec::new(),
            unsent_output: Vec::new(),
            has_peer_closed: false,
            has_closed: false,
            failure: None,
        })
    }

    pub fn get_state(&self) -> &CommonState {
        &self.connection
    }

    /// The bytes that the next `input` of [`Self::process_input`] must start with.
    pub fn get_incomplete_input(&self) -> &[u8] {
        &self.incomplete_input
    }

    pub fn check_failure(&self) -> io::Result<()> {
        self.failure.clone().map_or(Ok(()), |error| Err(convert_error(error)))
    }

    /// Decrypts the complete records of `input` in place, and passes their data to `consume`.
    /// After an invalid record, [`Self::check_failure`] fails and `unsent_output` has the alert.
    pub fn process_input(&mut self, input: &mut [u8], mut consume: impl FnMut(&[u8])) {
        let mut offset = 0;
        loop {
            let UnbufferedStatus { mut discard, state } =
                self.connection.process_tls_records(&mut input[offset..]);
            let mut is_blocked = false;
            match state {
                Ok(ConnectionState::ReadTraffic(mut traffic)) => {
                    while let Some(Ok(record)) = traffic.next_record() {
                        discard += record.discard;
                        consume(record.payload);
                    }
                }
                Ok(ConnectionState::EncodeTlsData(mut data)) => {
                    let Err(EncodeError::InsufficientSize(size)) = data.encode(&mut []) else {
                        unreachable!("a record is never empty");
                    };
                    let start = self.unsent_output.len();
                    self.unsent_output.resize(start + size.required_size, 0);
                    data.encode(&mut self.unsent_output[start..]).expect("the record fits");
                }
                Ok(ConnectionState::TransmitTlsData(data)) => data.done(),
                Ok(ConnectionState::PeerClosed) => self.has_peer_closed = true,
                Ok(_) => is_blocked = true,
                Err(error) => self.failure = Some(error),
            }
            offset += discard;
            // `rustls` yields a pending alert before it looks at more input.
            if self.failure.is_some() && !self.connection.wants_write() {
                return;
            }
            if is_blocked {
                self.incomplete_input = input[offset..].to_vec();
                return;
            }
        }
    }

    /// Writes the records of `plaintext` to `output`, which must be long enough, and returns their
    /// length.
    pub fn encrypt_data(&mut self, plaintext: &[u8], output: &mut [u8]) -> io::Result<usize> {
        // Without data, `rustls` could start a key update and leave its record unwritten.
        if plaintext.is_empty() {
            return Ok(0);
        }
        self.get_encrypter()?.encrypt(plaintext, output).map_err(io::Error::other)
    }

    /// Like [`Self::encrypt_data`].
    pub fn encrypt_close_notify(&mut self, output: &mut [u8]) -> io::Result<usize> {
        self.has_closed = true;
        self.get_encrypter()?.queue_close_notify(output).map_err(io::Error::other)
    }

    fn get_encrypter(&mut self) -> io::Result<Encrypter<'_>> {
        self.check_failure()?;
        // `process_input` left no complete record and no pending event.
        match self.connection.process_tls_records(&mut self.incomplete_input).state {
            Ok(ConnectionState::WriteTraffic(traffic)) => Ok(traffic),
            _ => Err(io::ErrorKind::BrokenPipe.into()),
        }
    }
}
