//! The values that a shard stores.

use std::num::NonZeroU64;

use groupstore_types::{BlobId, Chunk, ObjectKey, RequestId};
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardSettings {
    /// The minimum time for which the outcome of a request is remembered.
    pub request_retention_ms: NonZeroU64,
}

impl Default for ShardSettings {
    fn default() -> Self {
        Self { request_retention_ms: const { NonZeroU64::new(24 * 3_600_000).unwrap() } }
    }
}

/// Identifies a mutation and its content.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestIdentity {
    pub id: RequestId,
    /// A hash of the operation, its parameters and its body.
    pub fingerprint: [u8; 8],
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectRow {
    pub modified_unix_ms: u64,
    pub value: ObjectValue,
    /// The row doubles as the deduplication record of the request that wrote it.
    pub request: RequestIdentity,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectValue {
    pub size: u64,
    pub md5: [u8; 16],
    /// Content headers and user metadata, by lowercase name. Returned as they were received.
    pub headers: Vec<(String, Vec<u8>)>,
    pub content: Content,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    Empty,
    /// A body of one chunk, described in the object's own row.
    Inline {
        blob_id: BlobId,
        chunk: Chunk,
    },
    /// The concatenation of blobs whose chunks have rows of their own.
    Blobs(Vec<BlobExtent>),
}

/// A blob in which every chunk but the last is `chunk_length` bytes long.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlobExtent {
    pub blob_id: BlobId,
    pub size: u64,
    pub chunk_length: u32,
}

impl BlobExtent {
    pub fn chunk_count(&self) -> u32 {
        self.size.div_ceil(self.chunk_length.into()) as u32
    }
}

/// Owns the chunk rows `0..chunk_count` of a blob. Chunk rows are references from the moment they
/// commit, and completing an upload never moves them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlobRow {
    pub object: ObjectKey,
    pub chunk_count: u32,
    pub state: BlobState,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum BlobState {
    /// Still uploading. The time is the log's elapsed time at the latest chunk.
    Open { updated_elapsed_ms: u64 },
    /// Part of an object, and removed with it.
    Committed,
}
