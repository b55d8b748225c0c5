//! The commands and queries of a shard.

use groupstore_types::{BlobId, BucketId, Chunk, ChunkOwner, ObjectKey};
use serde::{Deserialize, Serialize};

use crate::keys::get_prefix_end;
use crate::rows::{ObjectValue, RequestIdentity, ShardSettings};

/// Applying a command twice has the effect of applying it once.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Command {
    /// Takes effect only on a shard that has no settings yet.
    Configure(ShardSettings),
    Mutate {
        object: ObjectKey,
        request: RequestIdentity,
        mutation: Mutation,
    },
    /// Adds the next chunk row of an open blob. Chunk 0 opens the blob.
    AppendChunk {
        owner: ChunkOwner,
        chunk: Chunk,
    },
    /// Removes a blob unless it was committed.
    AbortBlob(BlobId),
}

/// A change to an object that is applied at most once per request ID.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Mutation {
    Put(Box<ObjectValue>),
    Delete,
}

/// The response to every command.
pub type Outcome = Result<(), Rejection>;

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum Rejection {
    #[error("the request ID was already used for a different request")]
    RequestIdReused,
    #[error("the upload was aborted or has expired")]
    BlobClosed,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Query {
    /// Returns `Option<ObjectRow>`.
    GetObject(ObjectKey),
    /// Returns `Vec<Chunk>`, which is empty if the blob was removed.
    GetChunks { blob_id: BlobId, chunk_indexes: std::ops::Range<u32> },
    /// Returns [`ListPage`].
    List(ListQuery),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ListQuery {
    pub bucket_id: BucketId,
    pub prefix: String,
    /// Empty for no delimiter.
    pub delimiter: String,
    /// An inclusive lower bound on item names.
    pub start: Vec<u8>,
    pub max_items: usize,
}

#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListPage {
    pub items: Vec<ListItem>,
    pub is_truncated: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListItem {
    pub name: String,
    /// `None` if `name` is a common prefix.
    pub summary: Option<ObjectSummary>,
}

impl ListItem {
    /// The `start` of the listing that continues after this item.
    pub fn get_successor(&self) -> Vec<u8> {
        match self.summary {
            Some(_) => [self.name.as_bytes(), &[0]].concat(),
            None => get_prefix_end(&self.name),
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectSummary {
    pub modified_unix_ms: u64,
    pub size: u64,
    pub md5: [u8; 16],
}
