//! An archive file is a sequence of frames: magic, length, nonce, and a [`Frame`] sealed with
//! AES-256-GCM. The key depends on the file's identity, and the frame's offset is authenticated.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::hmac;
use bytes::Bytes;
use groupstore_consensus::recovery::Rows;
use groupstore_rpc::ClusterSecret;
use groupstore_runtime::Environment;
use groupstore_types::codec;
use serde::{Deserialize, Serialize};

use crate::file::ArchiveFile;
use crate::{ArchiveError, Result};

const MAGIC: [u8; 4] = *b"GSA1";
pub const HEADER_LENGTH: usize = MAGIC.len() + size_of::<u32>() + NONCE_LEN;
/// Far above a page of rows, or the rows that one batch of log entries writes.
const MAX_FRAME_LENGTH: usize = 48 << 20;

/// A point in a group's log.
#[derive(Debug, Default, Clone, Copy, Serialize, Deserialize)]
pub struct Position {
    pub index: u64,
    /// The group's logged time.
    pub elapsed_ms: u64,
    /// When the frame was written.
    pub unix_time_ms: u64,
}

#[derive(Serialize, Deserialize)]
pub enum Frame {
    /// A page of a snapshot.
    Rows(Rows),
    /// Ends a snapshot, which is consistent once the changes up to this position are applied to it.
    SnapshotEnd(Position),
    /// [`Self::Changes`] as format 4 stores it. [`FileCipher::open_frame`] converts it.
    ChangesWithoutTerm { first_index: u64, end: Position, transactions: Vec<Bytes> },
    /// Each transaction is an encoded list of [`groupstore_consensus::RowChange`]. `end_term` is the
    /// term of the entry at `end`, which can be lower than that of the file's writer.
    Changes { first_index: u64, end: Position, end_term: Option<u64>, transactions: Vec<Bytes> },
}

fn compute_hmac(key: &[u8; 32], message: &[u8]) -> hmac::Tag {
    hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), message)
}

fn compute_key_id(key: &[u8; 32]) -> [u8; 4] {
    *compute_hmac(key, b"").as_ref().first_chunk().expect("SHA-256 yields 32 bytes")
}

pub fn compute_current_key_id(secret: &ClusterSecret) -> [u8; 4] {
    compute_key_id(&secret.derive_archive_key())
}

/// Returns the length of the frame that starts `bytes`, or `None` if they start with no header.
pub fn find_frame_length(bytes: &[u8]) -> Option<usize> {
    let length = u32::from_le_bytes(*bytes.strip_prefix(&MAGIC)?.first_chunk()?) as usize;
    (HEADER_LENGTH..=MAX_FRAME_LENGTH).contains(&length).then_some(length)
}

pub struct FileCipher(LessSafeKey);

impl FileCipher {
    pub fn new(secret: &ClusterSecret, file: &ArchiveFile) -> Result<Self> {
        let key = secret.list_archive_keys().find(|key| compute_key_id(key) == file.key_id);
        let key = compute_hmac(&key.ok_or(ArchiveError::UnknownKey)?, &codec::encode(file));
        let key = UnboundKey::new(&AES_256_GCM, key.as_ref()).expect("SHA-256 yields 32 bytes");
        Ok(Self(LessSafeKey::new(key)))
    }

    pub fn seal_frame(
        &self,
        environment: &Environment,
        offset: u64,
        frame: &Frame,
    ) -> Result<Bytes> {
        let nonce: [u8; NONCE_LEN] = environment.generate_bytes();
        let mut bytes = codec::encode_after([&MAGIC[..], &[0; 4], &nonce].concat(), frame);
        let tag = self.0.seal_in_place_separate_tag(
            Nonce::assume_unique_for_key(nonce),
            Aad::from(offset.to_le_bytes()),
            &mut bytes[HEADER_LENGTH..],
        );
        bytes.extend(tag.expect("a frame is within the length limit of AES-GCM").as_ref());
        let length = bytes.len();
        if length > MAX_FRAME_LENGTH {
            let message = format!("frame_length={length} exceeds {MAX_FRAME_LENGTH}");
            return Err(std::io::Error::other(message).into());
        }
        bytes[MAGIC.len()..][..4].copy_from_slice(&(length as u32).to_le_bytes());
        Ok(bytes.into())
    }

    /// Returns `None` unless `bytes` start with the whole frame that was written at `offset`.
    pub fn open_frame(&self, offset: u64, bytes: &[u8]) -> Option<Frame> {
        let (header, sealed) = bytes.get(..find_frame_length(bytes)?)?.split_at(HEADER_LENGTH);
        let nonce = Nonce::assume_unique_for_key(*header.last_chunk()?);
        let mut buffer = sealed.to_vec();
        let plaintext = self.0.open_in_place(nonce, Aad::from(offset.to_le_bytes()), &mut buffer);
        Some(match codec::decode(plaintext.ok()?).ok()? {
            Frame::ChangesWithoutTerm { first_index, end, transactions } => {
                Frame::Changes { first_index, end, end_term: None, transactions }
            }
            frame => frame,
        })
    }

    /// Whether a valid frame starts anywhere in `bytes`, which were read at `offset`.
    pub fn contains_frame(&self, offset: u64, bytes: &[u8]) -> bool {
        self.find_frames(offset, bytes).next().is_some()
    }

    /// Returns the valid frames in `bytes`, which were read at `offset`.
    pub fn find_frames(&self, offset: u64, bytes: &[u8]) -> impl Iterator<Item = Frame> {
        memchr::memmem::find_iter(bytes, &MAGIC)
            .filter_map(move |start| self.open_frame(offset + start as u64, &bytes[start..]))
    }
}
