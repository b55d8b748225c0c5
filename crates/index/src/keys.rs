//! Row keys. Integers are big-endian, so rows sort by bucket and then by key in UTF-8 byte order.
//!
//! | Key | Row |
//! |---|---|
//! | `a`, bucket ID | `BucketRow` |
//! | `b`, blob ID | `BlobRow` |
//! | `c`, blob ID, chunk index | `Chunk` |
//! | `d`, bucket ID | `BucketState` |
//! | `e` and `j` | see [`crate::feed`] |
//! | `f`, `h`, `i`, `l`, `m` and `z` | see [`crate::maintenance`] |
//! | `g`, kind, elapsed time, ID | `CleanupTask` |
//! | `k`, data key ID | `DataKey` |
//! | `n` | the request table's state |
//! | `o`, bucket ID, key | `ObjectRow` |
//! | `p`, upload ID, part number | `PartRow` |
//! | `q`, epoch, request ID | `RequestRow` of formats 1 and 2 |
//! | `r`, period, last 12 bytes of the request ID | `RequestRow` |
//! | `s` | `ShardSettings` |
//! | `t`, 0, bucket ID | the bytes of the bucket's counted parts, unless 0 |
//! | `t`, 1, upload ID | the bytes of the upload's parts, once they are counted |
//! | `t`, 2, upload ID | the `Condition`s of the upload's creation, if it had any |
//! | `t`, 3 | the buckets that are fenced, see [`crate::bucket_fences`] |
//! | `t`, 9 | where the newest delete markers of a few keys are |
//! | `t`, 4 | how often buckets were revived, see [`crate::reconciliation`] |
//! | `u`, bucket ID, key, NUL, upload ID in hexadecimal | `UploadRow` |
//! | `v`, bucket ID, escaped key, two NULs, inverted sequence | `VersionRow` |
//! | `w`, bucket ID, key | the sequence of the null version's `VersionRow`, unless it is 0 |
//! | `x` | the format of the mutations that the shard has applied, from 4 on |
//! | `y` | the progress of counting the object rows of formats 1 and 2 |
//!
//! An escaped key has `0xff` after each NUL, so the version rows of different keys never interleave.

use std::borrow::Cow;
use std::io;
use std::ops::Range;

use groupstore_types::{BlobId, BucketId, DataKeyId, ObjectKey, RequestId};

use crate::rows::{CleanupKey, CleanupKind, UploadId};

/// The first byte of a row key. The compiler rejects two variants with one value.
#[repr(u8)]
pub enum RowTag {
    Bucket = b'a',
    Blob = b'b',
    Chunk = b'c',
    BucketState = b'd',
    FeedState = b'e',
    Fence = b'f',
    Cleanup = b'g',
    Release = b'h',
    IndexId = b'i',
    FeedEntry = b'j',
    DataKey = b'k',
    Unreadable = b'l',
    MaintenanceState = b'm',
    RequestTable = b'n',
    Object = b'o',
    Part = b'p',
    Format2Request = b'q',
    Request = b'r',
    Settings = b's',
    Supplement = b't',
    Upload = b'u',
    Version = b'v',
    NullVersion = b'w',
    Format = b'x',
    CountState = b'y',
    Damage = b'z',
}

pub const SETTINGS_KEY: &[u8] = &[RowTag::Settings as u8];
pub const REQUEST_TABLE_KEY: &[u8] = &[RowTag::RequestTable as u8];
pub const FORMAT_2_REQUEST_TAG: u8 = RowTag::Format2Request as u8;
pub const REQUEST_TAG: u8 = RowTag::Request as u8;
pub const OBJECT_TAG: u8 = RowTag::Object as u8;
pub const FORMAT_KEY: &[u8] = &[RowTag::Format as u8];
pub const COUNT_STATE_KEY: &[u8] = &[RowTag::CountState as u8];
pub const BUCKET_TAG: u8 = RowTag::Bucket as u8;
pub const CHUNK_TAG: u8 = RowTag::Chunk as u8;
pub const CLEANUP_TAG: u8 = RowTag::Cleanup as u8;
pub const VERSION_TAG: u8 = RowTag::Version as u8;
pub const BUCKET_PART_BYTES_PREFIX: &[u8] = &[RowTag::Supplement as u8, 0];
pub const BUCKET_FENCES_KEY: &[u8] = &[RowTag::Supplement as u8, 3];
pub const MARKER_HINTS_KEY: &[u8] = &[RowTag::Supplement as u8, 9];
pub const REVIVAL_COUNT_KEY: &[u8] = &[RowTag::Supplement as u8, 4];
const UPLOAD_TAG: u8 = RowTag::Upload as u8;
/// The length of a tag and a bucket ID.
const BUCKET_PREFIX_LENGTH: usize = 5;
/// The length of an upload row's key after the object key.
const UPLOAD_SUFFIX_LENGTH: usize = 33;
/// The length of a version row's key after the object key.
const VERSION_SUFFIX_LENGTH: usize = 10;
/// The length of a request row's key before the request ID.
pub const REQUEST_PREFIX_LENGTH: usize = 9;

/// The rows that are ordered by bucket and object key.
#[derive(Clone, Copy)]
pub enum Table {
    Objects,
    Uploads,
    Versions,
}

/// Whether a client's listing scans the row with `row_key`.
pub fn is_listed_row(row_key: &[u8]) -> bool {
    matches!(row_key, [OBJECT_TAG | UPLOAD_TAG | VERSION_TAG, ..])
}

impl Table {
    /// The lowest row key of the object keys that are at least `name`.
    pub fn encode_bound(self, bucket_id: BucketId, name: &[u8]) -> Vec<u8> {
        match self {
            Self::Objects => encode_bucket_bound(OBJECT_TAG, bucket_id, name),
            Self::Uploads => encode_bucket_bound(UPLOAD_TAG, bucket_id, name),
            Self::Versions => {
                let segments: Vec<_> = name.split(|byte| *byte == 0).collect();
                encode_bucket_bound(VERSION_TAG, bucket_id, &segments.join(&[0, 0xff][..]))
            }
        }
    }

    /// The rows of the object keys that start with `prefix`.
    pub fn encode_range(self, bucket_id: BucketId, prefix: &str) -> Range<Vec<u8>> {
        let end = self.encode_bound(bucket_id, &get_prefix_end(prefix));
        self.encode_bound(bucket_id, prefix.as_bytes())..end
    }

    pub fn decode_key(self, row_key: &[u8]) -> io::Result<Cow<'_, str>> {
        let suffix_length = match self {
            Self::Objects => 0,
            Self::Uploads => UPLOAD_SUFFIX_LENGTH,
            Self::Versions => VERSION_SUFFIX_LENGTH,
        };
        let name = row_key.get(BUCKET_PREFIX_LENGTH..row_key.len().saturating_sub(suffix_length));
        let name = name.ok_or_else(|| create_length_error(row_key))?;
        if name.contains(&0xff) {
            let unescaped = name.iter().copied().filter(|byte| *byte != 0xff).collect();
            return String::from_utf8(unescaped).map(Cow::Owned).map_err(io::Error::other);
        }
        str::from_utf8(name).map(Cow::Borrowed).map_err(io::Error::other)
    }
}

pub fn read_array<const N: usize>(row_key: &[u8], offset: usize) -> io::Result<[u8; N]> {
    let array = row_key.get(offset..).and_then(<[u8]>::first_chunk).copied();
    array.ok_or_else(|| create_length_error(row_key))
}

fn create_length_error(row_key: &[u8]) -> io::Error {
    io::Error::other(format!("row_key={row_key:?} is too short"))
}

pub fn decode_bucket_id(row_key: &[u8]) -> io::Result<BucketId> {
    Ok(BucketId(u32::from_be_bytes(read_array(row_key, 1)?)))
}

pub fn encode_blob_key(blob_id: BlobId) -> Vec<u8> {
    [&[RowTag::Blob as u8][..], &blob_id.0].concat()
}

pub fn encode_chunk_key(blob_id: BlobId, chunk_index: u32) -> Vec<u8> {
    [&[CHUNK_TAG][..], &blob_id.0, &chunk_index.to_be_bytes()].concat()
}

pub fn decode_chunk_index(chunk_key: &[u8]) -> io::Result<u32> {
    Ok(u32::from_be_bytes(read_array(chunk_key, 17)?))
}

pub fn encode_bucket_key(bucket_id: BucketId) -> Vec<u8> {
    encode_bucket_bound(BUCKET_TAG, bucket_id, &[])
}

pub fn encode_deletion_key(bucket_id: BucketId) -> Vec<u8> {
    encode_bucket_bound(RowTag::BucketState as u8, bucket_id, &[])
}

pub fn encode_cleanup_key(key: CleanupKey) -> Vec<u8> {
    [&[CLEANUP_TAG, key.kind as u8][..], &key.elapsed_ms.to_be_bytes(), &key.id].concat()
}

pub fn decode_cleanup_key(row_key: &[u8]) -> io::Result<CleanupKey> {
    let kind: CleanupKind = groupstore_types::codec::decode(&read_array::<1>(row_key, 1)?)?;
    let elapsed_ms = u64::from_be_bytes(read_array(row_key, 2)?);
    Ok(CleanupKey { kind, elapsed_ms, id: read_array(row_key, 10)? })
}

pub fn encode_object_key(object: &ObjectKey) -> Vec<u8> {
    encode_bucket_bound(OBJECT_TAG, object.bucket_id, object.key.as_bytes())
}

/// A key's newest version sorts first.
pub fn encode_version_key(object: &ObjectKey, sequence: u64) -> Vec<u8> {
    let mut row_key = Table::Versions.encode_bound(object.bucket_id, object.key.as_bytes());
    row_key.extend([0, 0].into_iter().chain((!sequence).to_be_bytes()));
    row_key
}

/// Above the version rows of `object`, and below those of every later key.
pub fn encode_versions_end(object: &ObjectKey) -> Vec<u8> {
    let mut row_key = Table::Versions.encode_bound(object.bucket_id, object.key.as_bytes());
    row_key.extend([0, 1]);
    row_key
}

pub fn encode_null_version_key(object: &ObjectKey) -> Vec<u8> {
    encode_bucket_bound(RowTag::NullVersion as u8, object.bucket_id, object.key.as_bytes())
}

fn encode_bucket_bound(tag: u8, bucket_id: BucketId, key: &[u8]) -> Vec<u8> {
    [&[tag][..], &bucket_id.0.to_be_bytes(), key].concat()
}

pub fn encode_bucket_part_bytes_key(bucket_id: BucketId) -> Vec<u8> {
    [BUCKET_PART_BYTES_PREFIX, &bucket_id.0.to_be_bytes()].concat()
}

pub fn encode_upload_part_bytes_key(upload_id: UploadId) -> Vec<u8> {
    [&[RowTag::Supplement as u8, 1][..], &upload_id.0].concat()
}

pub fn encode_upload_conditions_key(upload_id: UploadId) -> Vec<u8> {
    [&[RowTag::Supplement as u8, 2][..], &upload_id.0].concat()
}

pub fn encode_part_key(upload_id: UploadId, part_number: u16) -> Vec<u8> {
    [&[RowTag::Part as u8][..], &upload_id.0, &part_number.to_be_bytes()].concat()
}

/// The ID is a hash. With 96 bits of it, a year of 120,000 requests per second on 256 shards has a
/// collision with a probability below one in a hundred million.
pub fn encode_request_key(period: u64, request_id: RequestId) -> Vec<u8> {
    [&[REQUEST_TAG][..], &period.to_be_bytes(), &request_id.0[4..]].concat()
}

pub fn encode_format_2_request_key(epoch: u64, request_id: RequestId) -> Vec<u8> {
    [&[FORMAT_2_REQUEST_TAG][..], &epoch.to_be_bytes(), &request_id.0].concat()
}

pub fn encode_data_key_key(id: DataKeyId) -> Vec<u8> {
    [&[RowTag::DataKey as u8][..], &id.0].concat()
}

pub fn encode_upload_key(object: &ObjectKey, upload_id: UploadId) -> Vec<u8> {
    let name = format!("{}\0{upload_id}", object.key);
    encode_bucket_bound(UPLOAD_TAG, object.bucket_id, name.as_bytes())
}

/// The smallest byte string above every key that starts with `prefix`. UTF-8 has no `0xff`.
pub fn get_prefix_end(prefix: &str) -> Vec<u8> {
    [prefix.as_bytes(), &[0xff]].concat()
}
