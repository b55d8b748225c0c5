//! The values that a shard stores.
//!
//! Invariant: a chunk is referenced from its object's row or from one chunk row. The reference moves
//! at most once, to a chunk row, when its version becomes noncurrent or shares its bytes.

mod buckets;
mod encoding;
mod identity;
mod versions;

use std::fmt;
use std::num::NonZeroU64;

pub use crate::keys::is_listed_row;
use groupstore_types::object::SourceState;
pub use groupstore_types::object::{
    BodyDigest, CannedAcl, Checksum, ChecksumAlgorithm, ChecksumScheme, ETag, Tags,
};
use groupstore_types::{BlobId, Chunk, ObjectKey, VersionId};
use serde::{Deserialize, Serialize};

pub use self::buckets::{BucketRow, BucketState, Usage};
pub(crate) use self::encoding::decode_leading_fields;
use self::encoding::{EncodedObjectValue, EncodedUploadSummary};
pub(crate) use self::identity::mix_into_id;
pub use self::identity::{Attempt, Format3Identity, Format5Options, IdSharing, RequestIdentity};
pub use self::versions::{
    DeleteMarker, KeyVersion, Version, VersionHistory, VersionRow, VersionSummary,
};
use crate::feed::RowOrigins;

/// A chunk of a blob is at most this many times [`BlobExtent::chunk_length`] long.
pub const MAX_UNITS_PER_CHUNK: u32 = 256;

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

/// Starts with the encoding of an [`ObjectSummary`], which is all that a listing decodes.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ObjectRow {
    pub modified_unix_ms: u64,
    pub value: ObjectValue,
    /// The row doubles as the deduplication record of the request that wrote it.
    pub request: RequestIdentity,
    /// `None` if the row was written before its bucket was versioned, and was never noncurrent.
    pub version: Option<Version>,
    pub history: VersionHistory,
    /// `None` while they follow from the request. See [`Self::get_origins`].
    pub origins: Option<Box<RowOrigins>>,
}

impl ObjectRow {
    /// Whether a completion of `upload_id`, with the parts that yield `etag`, wrote these bytes.
    pub fn is_completion_of(&self, upload_id: UploadId, etag: ETag) -> bool {
        self.value.multipart.as_ref().is_some_and(|origin| origin.upload_id == upload_id)
            && self.value.digest.etag == etag
    }

    /// `version_id` is what a copy named to select this row.
    pub fn describe_as_source(&self, version_id: Option<VersionId>) -> SourceState {
        SourceState {
            version_id,
            request_id: self.request.get_unique_id(),
            modified_unix_ms: self.modified_unix_ms,
            tags: self.value.attributes.tags.clone(),
        }
    }

    pub fn get_version(&self) -> Version {
        self.version.unwrap_or(Version::UNVERSIONED)
    }

    /// The ID that responses name.
    pub fn get_version_id(&self) -> Option<VersionId> {
        self.version.map(|version| version.id)
    }
}

/// Describes an object or a part.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectSummary {
    pub modified_unix_ms: u64,
    pub digest: BodyDigest,
}

#[derive(Debug, Default, Clone, PartialEq, Eq, Deserialize)]
#[serde(from = "EncodedObjectValue")]
pub struct ObjectValue {
    pub digest: BodyDigest,
    pub attributes: Attributes,
    pub multipart: Option<Box<MultipartOrigin>>,
    pub content: Content,
    pub customer_key_check: Option<CustomerKeyCheck>,
}

/// Recognizes the client's own key (SSE-C) with which a body is encrypted. The key is not stored.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct CustomerKeyCheck {
    pub salt: [u8; 16],
    pub verifier: [u8; 16],
}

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
    /// A body of one chunk, described in the object's own row. That of an empty object is one byte of padding.
    Inline { blob_id: BlobId, chunk: Chunk },
    /// The concatenation of blobs whose chunks have rows of their own.
    Blobs(Vec<BlobExtent>),
}

/// An inline chunk of up to this length stays inline while a gateway has the memory to read it at once.
pub const MAX_FIXED_INLINE_LENGTH: u32 = 256 << 10;

impl Content {
    /// Returns the ID of the cleanup task that removes this content once it is released.
    pub fn find_first_blob_id(&self) -> Option<BlobId> {
        match self {
            Self::Empty => None,
            Self::Inline { blob_id, .. } => Some(*blob_id),
            Self::Blobs(extents) => {
                extents.iter().find(|extent| extent.size > 0).map(|extent| extent.blob_id)
            }
        }
    }

    /// Returns the blob of content that is released without the download grace unless it is
    /// [`BlobState::Protected`].
    pub fn find_single_chunk_blob_id(&self) -> Option<BlobId> {
        match self {
            Self::Inline { blob_id, .. } => Some(*blob_id),
            Self::Blobs(extents) if extents.len() == 1 && extents[0].chunk_count() == 1 => {
                Some(extents[0].blob_id)
            }
            _ => None,
        }
    }
}

/// A blob, measured in units of `chunk_length` bytes. The chunk with index `i` starts at unit `i`,
/// and every chunk but the last is a whole number of units long. So indexes have gaps, except in
/// formats 1 and 2, where each chunk is one unit.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlobExtent {
    pub blob_id: BlobId,
    pub size: u64,
    pub chunk_length: u32,
}

impl BlobExtent {
    /// An empty part. It has no rows.
    pub const EMPTY: Self = Self { blob_id: BlobId([0; 16]), size: 0, chunk_length: 1 };

    /// The number of units, which exceeds every chunk's index.
    pub fn chunk_count(&self) -> u32 {
        self.size.div_ceil(self.chunk_length.max(1).into()) as u32
    }
}

/// Exists as long as any chunk row of the blob does, and for an inline chunk that was protected while unsealed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlobRow {
    pub object: ObjectKey,
    /// Every chunk row has a lower index.
    pub chunk_count: u32,
    pub state: BlobState,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum BlobState {
    /// Still uploading. The time is the log's elapsed time at the latest chunk. The count is in units.
    Open { updated_elapsed_ms: u64, appended_count: u32 },
    /// Belongs to an object, a part or a cleanup task.
    Closed,
    /// The first blob of content that several versions of a key have. The count is at least 2.
    Shared { version_count: u64 },
    /// The only chunk of at least one version. A download has asked for it to get the download grace.
    Protected { version_count: u64 },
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
#[serde(from = "EncodedUploadSummary", into = "EncodedUploadSummary")]
pub struct UploadSummary {
    pub upload_id: UploadId,
    pub created_unix_ms: u64,
    pub checksum_scheme: Option<ChecksumScheme>,
    pub customer_key_check: Option<CustomerKeyCheck>,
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

#[derive(Serialize, Deserialize)]
pub(crate) enum CleanupTask {
    AbortBlob,
    AbortUpload(ObjectKey),
    RemoveBlobs(Vec<BlobId>),
    /// The blobs of `used_part_numbers` belong to the completed object.
    RemoveParts {
        max_part_number: u16,
        used_part_numbers: Vec<u16>,
    },
    /// No object or part has referred to the blob, so no download needs it.
    RemoveDiscardedBlob,
}
