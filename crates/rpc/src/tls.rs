//! Lets payloads that are already encrypted share a socket with a TLS stream.
//!
//! After the handshakes, each direction is a sequence of sections: a 32-bit length, and that many
//! bytes of TLS records, which `rustls` produces and consumes. A section is followed by the detached
//! payloads of the frames whose heads end in it. Only section lengths and detached payloads are
//! outside TLS, and a wrong length makes the next record or MAC fail.

use std::io::{self, BufRead, IoSlice, Write};

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use bytes::BytesMut;
use groupstore_runtime::Stream;
use parking_lot::Mutex;
use rustls::Connection;
use tokio::io::BufReader;
use tokio_rustls::TlsStream;

pub const SECTION_PREFIX_LENGTH: usize = 4;
pub const MAC_LENGTH: usize = 16;
const MAC_KEY_LABEL: &[u8] = b"EXPORTER-groupstore-payload-mac";

/// What `groupstore_tls::InternalNetwork` returns for an encrypted connection.
pub type InternalTlsStream = TlsStream<BufReader<Box<dyn Stream>>>;

pub struct TlsSession {
    connection: Mutex<Connection>,
    send_mac_key: LessSafeKey,
    receive_mac_key: LessSafeKey,
}

/// A call has at most one payload in each direction, and each direction has its own key.
fn create_nonce(call_id: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[..8].copy_from_slice(&call_id.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

fn create_data_error(message: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message.to_string())
}

impl TlsSession {
    /// Returns the session and the socket below it. The peer must have sent nothing that is unread.
    pub fn take_over(stream: InternalTlsStream) -> io::Result<(Self, Box<dyn Stream>)> {
        let (socket, mut connection, directions): (_, Connection, _) = match stream {
            TlsStream::Client(stream) => {
                let (socket, connection) = stream.into_inner();
                (socket, connection.into(), [b"client", b"server"])
            }
            TlsStream::Server(stream) => {
                let (socket, connection) = stream.into_inner();
                (socket, connection.into(), [b"server", b"client"])
            }
        };
        if !socket.buffer().is_empty() {
            return Err(create_data_error("the peer sent data before the handshake ended"));
        }
        connection.set_buffer_limit(None);
        let [send_mac_key, receive_mac_key] = directions.map(|sender| {
            let key = connection.export_keying_material([0; 16], MAC_KEY_LABEL, Some(sender));
            let key = UnboundKey::new(&AES_128_GCM, &key.map_err(io::Error::other)?);
            io::Result::Ok(LessSafeKey::new(key.expect("AES-128 takes 16 bytes")))
        });
        let session = Self {
            connection: Mutex::new(connection),
            send_mac_key: send_mac_key?,
            receive_mac_key: receive_mac_key?,
        };
        Ok((session, socket.into_inner()))
    }

    /// Replaces `section` with one that holds `plaintext`.
    pub fn encrypt_section(&self, plaintext: &[IoSlice], section: &mut Vec<u8>) -> io::Result<()> {
        let mut connection = self.connection.lock();
        let length: usize = plaintext.iter().map(|slice| slice.len()).sum();
        if connection.writer().write_vectored(plaintext)? != length {
            return Err(io::Error::other("the TLS session accepts no more data"));
        }
        section.clear();
        section.resize(SECTION_PREFIX_LENGTH, 0);
        while connection.wants_write() {
            connection.write_tls(section)?;
        }
        let record_bytes = (section.len() - SECTION_PREFIX_LENGTH) as u32;
        section[..SECTION_PREFIX_LENGTH].copy_from_slice(&record_bytes.to_le_bytes());
        Ok(())
    }

    /// Consumes any part of a section's records, and appends what they complete to `plaintext`.
    pub fn decrypt_records(&self, mut records: &[u8], plaintext: &mut BytesMut) -> io::Result<()> {
        let mut connection = self.connection.lock();
        while !records.is_empty() {
            if connection.read_tls(&mut records)? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            let state = connection.process_new_packets().map_err(create_data_error)?;
            let mut unread_length = state.plaintext_bytes_to_read();
            let mut reader = connection.reader();
            while unread_length > 0 {
                let bytes = reader.fill_buf()?;
                let length = bytes.len();
                plaintext.extend_from_slice(bytes);
                reader.consume(length);
                unread_length -= length;
            }
        }
        Ok(())
    }

    /// Returns the GMAC of `payload`: AES-GCM with an empty plaintext.
    pub fn compute_mac(&self, call_id: u64, payload: &[u8]) -> [u8; MAC_LENGTH] {
        let nonce = create_nonce(call_id);
        let aad = Aad::from(payload);
        let tag = self.send_mac_key.seal_in_place_separate_tag(nonce, aad, &mut []);
        let tag = tag.expect("a frame is within the length limit of AES-GCM");
        tag.as_ref().try_into().expect("an AES-GCM tag has 16 bytes")
    }

    pub fn verify_mac(&self, call_id: u64, payload: &[u8], mac: &[u8]) -> io::Result<()> {
        let nonce = create_nonce(call_id);
        let aad = Aad::from(payload);
        match self.receive_mac_key.open_in_place_separate_tag(nonce, aad, mac, &mut []) {
            Ok(_) => Ok(()),
            Err(_) => Err(create_data_error(format!(
                "the payload of call_id={call_id} was altered on the network"
            ))),
        }
    }
}
