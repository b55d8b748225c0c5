//! The values that a shard stores.
//!
//! Invariant: a chunk is referenced from its object's row or from one chunk row, and the
//! reference never moves. Completing an upload changes only what refers to the blob.

use std::fmt;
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
    /// Whether the receipt carries an [`ObjectSummary`]. A request with a body can compute its own
    /// response, which keeps its record small.
    pub needs_summary: bool,
}

/// Starts with the encoding of an [`ObjectSummary`], which is all that a listing decodes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectRow {
    pub modified_unix_ms: u64,
    pub value: ObjectValue,
    /// The row doubles as the deduplication record of the request that wrote it.
    pub request: RequestIdentity,
}

/// Describes an object or a part.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectSummary {
    pub modified_unix_ms: u64,
    pub digest: BodyDigest,
}

#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectValue {
    pub digest: BodyDigest,
    pub attributes: Attributes,
    pub multipart: Option<Box<MultipartOrigin>>,
    pub content: Content,
}

#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BodyDigest {
    pub size: u64,
    pub etag: ETag,
    pub checksum: Option<Checksum>,
}

impl BodyDigest {
    pub fn get_scheme(&self) -> Option<ChecksumScheme> {
        self.checksum.as_ref().map(|checksum| checksum.scheme)
    }
}

/// The MD5 of the body if `part_count` is 0, and otherwise the MD5 of the parts' MD5s.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ETag {
    pub md5: [u8; 16],
    pub part_count: u16,
}

impl fmt::Display for ETag {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", u128::from_be_bytes(self.md5))?;
        if self.part_count > 0 { write!(formatter, "-{}", self.part_count) } else { Ok(()) }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChecksumAlgorithm {
    Crc32,
    Crc32c,
    Crc64Nvme,
    Sha1,
    Sha256,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChecksumScheme {
    pub algorithm: ChecksumAlgorithm,
    /// Whether the checksum covers the parts' checksums instead of the body.
    pub is_composite: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksum {
    pub scheme: ChecksumScheme,
    /// Big-endian.
    pub value: Vec<u8>,
}

/// Sorted by key.
pub type Tags = Vec<(String, String)>;

/// What a client stores beside the body.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attributes {
    /// Content headers and user metadata, by lowercase name. Returned as they were received.
    pub headers: Vec<(String, Vec<u8>)>,
    pub tags: Tags,
    pub acl: CannedAcl,
}

impl Attributes {
    pub fn replace_fields(
        self,
        headers: Option<Vec<(String, Vec<u8>)>>,
        tags: Option<Tags>,
        acl: CannedAcl,
    ) -> Self {
        Self { headers: headers.unwrap_or(self.headers), tags: tags.unwrap_or(self.tags), acl }
    }
}

/// Who may use an object or a bucket without a grant.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum CannedAcl {
    #[default]
    Private,
    AuthenticatedRead,
    PublicRead,
    PublicReadWrite,
}

/// The upload that created an object. Each extent of the object's content is one part.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MultipartOrigin {
    pub upload_id: UploadId,
    /// One per part, or none.
    pub part_checksums: Vec<Checksum>,
}

#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    #[default]
    Empty,
    /// A body of one chunk, described in the object's own row.
    Inline { blob_id: BlobId, chunk: Chunk },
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
    /// An empty part. It has no rows.
    pub const EMPTY: Self = Self { blob_id: BlobId([0; 16]), size: 0, chunk_length: 1 };

    pub fn chunk_count(&self) -> u32 {
        self.size.div_ceil(self.chunk_length.into()) as u32
    }
}

/// Exists as long as any chunk row of the blob does.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlobRow {
    pub object: ObjectKey,
    /// Every chunk row has a lower index.
    pub chunk_count: u32,
    pub state: BlobState,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum BlobState {
    /// Still uploading. The time is the log's elapsed time at the latest chunk.
    Open { updated_elapsed_ms: u64, appended_count: u32 },
    /// Belongs to an object, a part or a cleanup task.
    Closed,
}

/// Starts with the creation time, so the uploads of a key sort by age.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadId(pub [u8; 16]);

impl fmt::Display for UploadId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", u128::from_be_bytes(self.0))
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadSummary {
    pub upload_id: UploadId,
    pub created_unix_ms: u64,
    pub checksum_scheme: Option<ChecksumScheme>,
}

/// An open multipart upload. A listing decodes only `summary`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadRow {
    pub summary: UploadSummary,
    pub attributes: Attributes,
    pub updated_elapsed_ms: u64,
    pub max_part_number: u16,
    /// How many parts were overwritten. While it is unchanged, so is every part that was read.
    pub overwrite_count: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartRow {
    pub part_number: u16,
    pub summary: ObjectSummary,
    pub extent: BlobExtent,
}

/// A shard's part in DeleteBucket. It only increases, so a delayed command changes nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum BucketState {
    /// Mutations get a retryable error until the attempt is cancelled.
    Deleting { attempt: u32, is_cancelled: bool },
    /// Permanent, because bucket IDs are never reused.
    Deleted,
}

/// Each kind is a queue of cleanup tasks, ordered by age.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum CleanupKind {
    /// A body that is being received. Its gateway may have crashed.
    OpenBlob,
    /// A multipart upload that is neither completed nor aborted.
    OpenUpload,
    /// Blobs and parts that only a running download can still need.
    Unreferenced,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct CleanupKey {
    pub kind: CleanupKind,
    /// The log's elapsed time at the latest activity.
    pub elapsed_ms: u64,
    /// A blob ID or an upload ID.
    pub id: [u8; 16],
}
