//! The properties of an object that both the S3 protocol and the index know.

use std::fmt;

use serde::{Deserialize, Serialize};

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

impl ChecksumAlgorithm {
    /// The length of a checksum, in bytes.
    pub fn get_length(self) -> usize {
        match self {
            Self::Crc32 | Self::Crc32c => 4,
            Self::Crc64Nvme => 8,
            Self::Sha1 => 20,
            Self::Sha256 => 32,
        }
    }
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
    /// Big-endian. With SSE-C, the index holds the result of [`crate::CustomerKey::seal_checksum`].
    pub value: Vec<u8>,
}

impl Checksum {
    pub fn is_sealed(&self) -> bool {
        self.value.len() > self.scheme.algorithm.get_length()
    }
}

/// Sorted by key.
pub type Tags = Vec<(String, String)>;

/// Selects the objects to which a lifecycle rule applies. The default selects all.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectFilter {
    /// An object must have all of these.
    pub tags: Tags,
    pub size_greater_than: Option<u64>,
    pub size_less_than: Option<u64>,
}

impl ObjectFilter {
    pub fn matches(&self, size: u64, tags: &[(String, String)]) -> bool {
        self.size_greater_than.is_none_or(|bound| size > bound)
            && self.size_less_than.is_none_or(|bound| size < bound)
            && self.tags.iter().all(|tag| tags.contains(tag))
    }
}

/// Where a replicated change was first made.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaOrigin {
    pub site_id: u64,
    pub modified_unix_ms: u64,
}

impl ReplicaOrigin {
    /// The index does not know the ID of its own site.
    pub const LOCAL_SITE_ID: u64 = 0;

    pub fn create_local(modified_unix_ms: u64) -> Self {
        Self { site_id: Self::LOCAL_SITE_ID, modified_unix_ms }
    }
}

/// Orders the states of a key among sites: when it got its object, and when that got its tags.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timestamps {
    pub content_unix_ms: u64,
    pub tags_unix_ms: u64,
}

impl Timestamps {
    pub fn from_write(unix_ms: u64) -> Self {
        Self { content_unix_ms: unix_ms, tags_unix_ms: unix_ms }
    }

    pub fn get_max(self) -> u64 {
        self.content_unix_ms.max(self.tags_unix_ms)
    }
}

/// A replicated change that applies only to the state that its sender has read.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaWrite {
    pub origin: ReplicaOrigin,
    pub tags_unix_ms: u64,
    /// Those of the key's current object. Both are 0 if it must have none.
    pub expected: Timestamps,
}

/// How a mutation reached the gateway.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum RequestSource {
    #[default]
    Client,
    /// A browser's form upload.
    Form,
    /// Replication from a site of format 3 or 4.
    Replica(ReplicaOrigin),
    /// Replication from another site.
    ConditionalReplica(ReplicaWrite),
}

impl RequestSource {
    pub fn get_origin(self) -> Option<ReplicaOrigin> {
        match self {
            Self::Replica(origin) | Self::ConditionalReplica(ReplicaWrite { origin, .. }) => {
                Some(origin)
            }
            _ => None,
        }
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

/// A requirement on the current object. All but `Absent` and `OtherETag` need it to exist.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    Absent,
    Exists,
    /// Without quotes.
    ETag(String),
    OtherETag(String),
    Size(u64),
    ModifiedUnixSeconds(u64),
    /// Concerns the source of a copy onto itself, which may be a noncurrent version.
    SourceUnchanged(Box<SourceState>),
    /// Always met. A PUT with this as its last condition gets this reserved ID, unless its key has a
    /// newer version.
    PreferredVersion(crate::VersionId),
}

/// Identifies the row that a copy read, and those of its copied fields that can change in place.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceState {
    /// `None` selects the current object.
    pub version_id: Option<crate::VersionId>,
    pub request_id: crate::RequestId,
    pub modified_unix_ms: u64,
    pub tags: Tags,
}
