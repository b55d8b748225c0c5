//! Row keys. Integers are big-endian, so rows sort by bucket and then by key in UTF-8 byte order.
//!
//! | Key | Row |
//! |---|---|
//! | `b`, blob ID | `BlobRow` |
//! | `c`, blob ID, chunk index | `Chunk` |
//! | `d`, bucket ID | `BucketState` |
//! | `f`, `h` and `m` | see [`crate::maintenance`] |
//! | `g`, kind, elapsed time, ID | `CleanupTask` |
//! | `k`, data key ID | `DataKey` |
//! | `n` | the request table's state |
//! | `o`, bucket ID, key | `ObjectRow` |
//! | `p`, upload ID, part number | `PartRow` |
//! | `q`, epoch, request ID | `RequestRow` of formats 1 and 2 |
//! | `r`, period, last 12 bytes of the request ID | `RequestRow` |
//! | `s` | `ShardSettings` |
//! | `u`, bucket ID, key, NUL, upload ID in hexadecimal | `UploadRow` |

use std::io;

use groupstore_types::{BlobId, BucketId, DataKeyId, ObjectKey, RequestId};

use crate::rows::{CleanupKey, UploadId};

pub const SETTINGS_KEY: &[u8] = b"s";
pub const REQUEST_TABLE_KEY: &[u8] = b"n";
pub const FORMAT_2_REQUEST_TAG: u8 = b'q';
pub const REQUEST_TAG: u8 = b'r';
pub const OBJECT_TAG: u8 = b'o';
pub const UPLOAD_TAG: u8 = b'u';
/// The length of an object or upload row's key before the object key.
pub const OBJECT_PREFIX_LENGTH: usize = 5;
/// The length of an upload row's key after the object key.
pub const UPLOAD_SUFFIX_LENGTH: usize = 33;
/// The length of a request row's key before the request ID.
pub const REQUEST_PREFIX_LENGTH: usize = 9;

pub fn encode_blob_key(blob_id: BlobId) -> Vec<u8> {
    [&b"b"[..], &blob_id.0].concat()
}

pub fn encode_chunk_key(blob_id: BlobId, chunk_index: u32) -> Vec<u8> {
    [&b"c"[..], &blob_id.0, &chunk_index.to_be_bytes()].concat()
}

pub fn decode_chunk_index(chunk_key: &[u8]) -> io::Result<u32> {
    let bytes = chunk_key.last_chunk().ok_or_else(|| io::Error::other("a chunk key is too short"));
    Ok(u32::from_be_bytes(*bytes?))
}

pub fn encode_bucket_key(bucket_id: BucketId) -> Vec<u8> {
    encode_bucket_bound(b'd', bucket_id, &[])
}

pub fn encode_cleanup_key(key: CleanupKey) -> Vec<u8> {
    [&[b'g', key.kind as u8][..], &key.elapsed_ms.to_be_bytes(), &key.id].concat()
}

pub fn encode_object_key(object: &ObjectKey) -> Vec<u8> {
    encode_bucket_bound(OBJECT_TAG, object.bucket_id, object.key.as_bytes())
}

pub fn encode_bucket_bound(tag: u8, bucket_id: BucketId, key: &[u8]) -> Vec<u8> {
    [&[tag][..], &bucket_id.0.to_be_bytes(), key].concat()
}

pub fn encode_part_key(upload_id: UploadId, part_number: u16) -> Vec<u8> {
    [&b"p"[..], &upload_id.0, &part_number.to_be_bytes()].concat()
}

/// The ID is a hash. With 96 bits of it, a year of 120,000 requests per second on 256 shards has a
/// collision with a probability below one in a hundred million.
pub fn encode_request_key(period: u64, request_id: RequestId) -> Vec<u8> {
    [&[REQUEST_TAG][..], &period.to_be_bytes(), &request_id.0[4..]].concat()
}

pub fn encode_format_2_request_key(epoch: u64, request_id: RequestId) -> Vec<u8> {
    [&[FORMAT_2_REQUEST_TAG][..], &epoch.to_be_bytes(), &request_id.0].concat()
}

pub fn locate_data_key(id: DataKeyId) -> Vec<u8> {
    [&b"k"[..], &id.0].concat()
}

pub fn encode_upload_key(object: &ObjectKey, upload_id: UploadId) -> Vec<u8> {
    let name = format!("{}\0{upload_id}", object.key);
    encode_bucket_bound(UPLOAD_TAG, object.bucket_id, name.as_bytes())
}

/// The smallest byte string above every key that starts with `prefix`. UTF-8 has no `0xff`.
pub fn get_prefix_end(prefix: &str) -> Vec<u8> {
    [prefix.as_bytes(), &[0xff]].concat()
}
