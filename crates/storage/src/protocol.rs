//! The requests that a storage node serves.

use std::fmt::Display;
use std::ops::Range;

use groupstore_commit_log::{AppendError, ScanMode};
use groupstore_rpc::{Lane, Method};
use groupstore_types::{BlobId, Chunk, ChunkOwner, ChunkSeal, DiskId, Layout, Location, codec};
use serde::{Deserialize, Serialize};

/// The limit of S3, in bytes. It bounds the length of a record's head.
pub const MAX_KEY_LENGTH: usize = 1024;

/// The header of a group file record.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FragmentHeader {
    pub owner: ChunkOwner,
    pub fragment_index: u8,
    /// `None` in a record of format 1 or 2, and in its copies.
    pub chunk: Option<ChunkDescription>,
}

/// What it takes to decode a chunk from its records, without the index.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkDescription {
    /// As [`Chunk::length`].
    pub length: u32,
    pub layout: Layout,
    pub seal: Option<ChunkSeal>,
    /// On the clock of the gateway that wrote the fragment, or of the node that rebuilt it.
    pub written_unix_ms: u64,
}

impl ChunkDescription {
    /// Ignores the locations of `chunk`.
    pub fn new(chunk: &Chunk, written_unix_ms: u64) -> Self {
        Self { length: chunk.length, layout: chunk.layout, seal: chunk.seal, written_unix_ms }
    }
}

impl FragmentHeader {
    /// Decodes a record's header of any format. Earlier ones end before `chunk`.
    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        codec::decode(bytes).ok().or_else(|| {
            let (owner, fragment_index) = codec::decode(bytes).ok()?;
            Some(Self { owner, fragment_index, chunk: None })
        })
    }

    pub(crate) fn check_length(&self) -> Result<(), StorageError> {
        match self.owner.object.key.len() {
            0..=MAX_KEY_LENGTH => Ok(()),
            key_length => Err(StorageError::KeyTooLong(key_length)),
        }
    }

    /// Whether a read asks for this fragment while its disk is healthy.
    pub(crate) fn is_read_first(&self) -> bool {
        self.chunk.is_none_or(|chunk| self.fragment_index < chunk.layout.data_count)
    }
}

/// Appends the request payload. A successful response means that it is synced.
#[derive(Debug, Serialize, Deserialize)]
pub struct AppendFragment {
    pub disk_id: DiskId,
    pub header: FragmentHeader,
    pub payload_crc: u32,
}

impl Method for AppendFragment {
    const ID: u16 = 0x0101;
    const LANE: Lane = Lane::Data;
    type Response = Result<AppendReceipt, StorageError>;

    fn find_failure(response: &Self::Response) -> Option<&dyn Display> {
        response.as_ref().err().map(|error| error as _)
    }
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct AppendReceipt {
    pub location: Location,
    /// How many more bytes of foreground appends the disk can take. Placement is weighted by it.
    pub writable_bytes: u64,
    /// The duration of the one sync that covered the append, without its queueing and its write.
    pub sync_latency_us: u64,
}

/// Reads one fragment into the response payload. The response is the CRC from its append, against
/// which the caller verifies the payload.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadFragment {
    pub location: Location,
    pub blob_id: BlobId,
    pub chunk_index: u32,
    pub fragment_index: u8,
    pub length: u32,
    /// Selects part of the payload, which the storage node then cannot verify.
    pub range: Option<Range<u32>>,
}

impl ReadFragment {
    pub fn new(owner: &ChunkOwner, chunk: &Chunk, fragment_index: u8) -> Self {
        Self {
            location: chunk.locations[usize::from(fragment_index)],
            blob_id: owner.blob_id,
            chunk_index: owner.chunk_index,
            fragment_index,
            length: chunk.get_fragment_length(),
            range: None,
        }
    }

    /// The requested bytes that lie within the payload.
    pub fn get_payload_range(&self) -> Range<usize> {
        let range = self.range.clone().unwrap_or(0..self.length);
        let end = range.end.min(self.length);
        range.start.min(end) as usize..end as usize
    }
}

impl Method for ReadFragment {
    const ID: u16 = 0x0102;
    const LANE: Lane = Lane::Read;
    type Response = Result<u32, StorageError>;

    fn find_failure(response: &Self::Response) -> Option<&dyn Display> {
        response.as_ref().err().map(|error| error as _)
    }
}

/// An [`AppendFragment`] or [`ReadFragment`] that yields to foreground requests.
#[derive(Debug, Serialize, Deserialize)]
pub struct Background<M>(pub M);

impl<M: Method> Method for Background<M> {
    const ID: u16 = M::ID | 0x80;
    const LANE: Lane = Lane::Background;
    type Response = M::Response;
}

pub const MAX_VERIFY_COUNT: usize = 256;

/// Checks that each of at most [`MAX_VERIFY_COUNT`] fragments exists intact, without sending it.
/// A slow disk answers for as many of the first ones as it has time for.
#[derive(Debug, Serialize, Deserialize)]
pub struct VerifyFragments {
    pub fragments: Vec<ReadFragment>,
    pub mode: ScanMode,
}

impl Method for VerifyFragments {
    const ID: u16 = 0x0103;
    const LANE: Lane = Lane::Background;
    type Response = Result<Vec<Result<(), StorageError>>, StorageError>;
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum StorageError {
    #[error("disk_id={0} is not on this node")]
    UnknownDisk(DiskId),
    #[error("the payload does not match its CRC")]
    PayloadCrcMismatch,
    #[error(transparent)]
    Append(#[from] AppendError),
    #[error("the expected fragment is not at {0:?}")]
    Missing(Location),
    #[error("the record at {0:?} is corrupt")]
    Corrupt(Location),
    /// Says nothing about the fragment. A read that the device fails is [`Self::Unreadable`].
    #[error("read failed: {0}")]
    Io(String),
    #[error("the disk has too many reads in progress, or its reclamation is behind")]
    Overloaded,
    #[error("disk_id={0} is full; record not written")]
    DiskFull(DiskId),
    #[error("fragment_count={0} exceeds {MAX_VERIFY_COUNT}")]
    TooManyFragments(usize),
    /// The fragment needs repair, but is not known to be lost: a failing cable or controller gives
    /// the same errors as a bad sector.
    #[error("the device cannot read the record at {0:?}")]
    Unreadable(Location),
    #[error("key_length={0} exceeds {MAX_KEY_LENGTH}; record not written")]
    KeyTooLong(usize),
}
