//! The requests that a storage node serves.

use groupstore_commit_log::AppendError;
use groupstore_rpc::{Lane, Method};
use groupstore_types::{BlobId, ChunkOwner, DiskId, Location};
use serde::{Deserialize, Serialize};

/// The header of a group file record.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FragmentHeader {
    pub owner: ChunkOwner,
    pub fragment_index: u8,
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
    type Response = Result<Location, StorageError>;
}

/// Reads one fragment into the response payload. The response is the CRC from its append.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadFragment {
    pub location: Location,
    pub blob_id: BlobId,
    pub chunk_index: u32,
    pub fragment_index: u8,
    pub length: u32,
}

impl Method for ReadFragment {
    const ID: u16 = 0x0102;
    const LANE: Lane = Lane::Read;
    type Response = Result<u32, StorageError>;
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
    #[error("read failed: {0}")]
    Io(String),
    #[error("too many bytes of reads are in progress")]
    Overloaded,
}
