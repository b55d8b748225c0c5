//! Identifiers, locations and encodings that every role shares.

pub mod codec;
mod ids;
mod keys;
mod location;
mod payload;

pub use ids::{BlobId, BucketId, DiskId, GroupId, NodeId, ObjectKey, RequestId, ShardId};
pub use keys::{CustomerKey, DataKey, DataKeyId};
pub use location::{Chunk, ChunkOwner, Layout, Location};
pub use payload::{Payload, compute_crc};
