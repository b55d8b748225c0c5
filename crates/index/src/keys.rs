//! Row keys. Integers are big-endian, so rows sort by bucket and then by key in UTF-8 byte order.
//!
//! | Key | Row |
//! |---|---|
//! | `b`, blob ID | `BlobRow` |
//! | `c`, blob ID, chunk index | `Chunk` |
//! | `o`, bucket ID, key | `ObjectRow` |
//! | `q`, epoch, request ID | `RequestRow` |
//! | `s` | `ShardSettings` |

use groupstore_types::{BlobId, BucketId, ObjectKey, RequestId};

pub const SETTINGS_KEY: &[u8] = b"s";
/// The length of an object row's key before the object key.
pub const OBJECT_PREFIX_LENGTH: usize = 5;

pub fn encode_blob_key(blob_id: BlobId) -> Vec<u8> {
    [&b"b"[..], &blob_id.0].concat()
}

pub fn encode_chunk_key(blob_id: BlobId, chunk_index: u32) -> Vec<u8> {
    [&b"c"[..], &blob_id.0, &chunk_index.to_be_bytes()].concat()
}

pub fn encode_object_key(object: &ObjectKey) -> Vec<u8> {
    encode_object_bound(object.bucket_id, object.key.as_bytes())
}

pub fn encode_object_bound(bucket_id: BucketId, key: &[u8]) -> Vec<u8> {
    [&b"o"[..], &bucket_id.0.to_be_bytes(), key].concat()
}

pub fn encode_request_key(epoch: u64, request_id: RequestId) -> Vec<u8> {
    [&b"q"[..], &epoch.to_be_bytes(), &request_id.0].concat()
}

/// The smallest byte string above every key that starts with `prefix`. UTF-8 has no `0xff`.
pub fn get_prefix_end(prefix: &str) -> Vec<u8> {
    [prefix.as_bytes(), &[0xff]].concat()
}
