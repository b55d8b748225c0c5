//! Identifiers, locations and encodings that every role shares.

mod body;
mod chunk_encoding;
pub mod codec;
mod ids;
mod keys;
mod location;
pub mod object;
mod payload;
mod version;

pub use body::{ReadBody, StreamReader, read_body};
pub use ids::{BlobId, BucketId, DiskId, GroupId, NodeId, ObjectKey, RequestId, ShardId};
pub use keys::{CustomerKey, DataKey, DataKeyId};
pub use location::{Chunk, ChunkOwner, ChunkSeal, Layout, Location};
pub use payload::{Payload, compute_crc};
pub use version::{VersionId, VersionIdSyntaxError, Versioning};
