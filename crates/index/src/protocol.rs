//! The commands and queries of a shard.

pub use groupstore_types::object::Condition;
use groupstore_types::{
    BlobId, BucketId, Chunk, ChunkOwner, DataKey, DataKeyId, ObjectKey, VersionId, Versioning,
};
use serde::{Deserialize, Serialize};

use crate::erasure::{ErasureKey, ErasureStep};
use crate::expiry::{ExpiredKey, ExpiredQuery, ExpiryRule};
pub use crate::outcome::{
    CustomerKeyError, Outcome, Receipt, Rejection, UndeleteCounts, VersionReceipt,
};
pub use crate::request_row::create_object_receipt;
pub use crate::rows::KeyVersion;
use crate::rows::{
    Attributes, BodyDigest, BucketState, CannedAcl, ChecksumScheme, CleanupKey, CleanupKind,
    Content, CustomerKeyCheck, ObjectSummary, ObjectValue, PartRow, RequestIdentity, ShardSettings,
    Tags, UploadId, UploadRow,
};
use crate::scan::PrefixScan;

/// Applying a command twice is harmless.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Command {
    /// Takes effect only on a shard that has no settings yet.
    Configure(ShardSettings),
    Mutate {
        object: ObjectKey,
        request: RequestIdentity,
        conditions: Vec<Condition>,
        mutation: Mutation,
    },
    /// Adds a chunk row to an open blob, in any order. The first one opens the blob.
    AppendChunk { owner: ChunkOwner, chunk: Chunk },
    /// [`Command::DiscardBlob`] whose task an erasure's pass does not recognize. Only in logs.
    AbortBlob(BlobId),
    /// Takes effect only if `state` is above the shard's.
    AdvanceBucket { bucket_id: BucketId, state: BucketState },
    /// [`Command::Expire`] as the logs of formats 1 and 2 hold it.
    ExpireObjects {
        bucket_id: BucketId,
        keys: Vec<String>,
        cutoff_unix_ms: u64,
        not_before_unix_ms: u64,
    },
    /// Does a bounded amount of the tasks in `keys` that are at least `min_age_ms` old.
    Clean { keys: Vec<CleanupKey>, min_age_ms: u64 },
    /// Fences and relocates fragments.
    Maintenance(crate::maintenance::Command),
    /// Like [`Command::AppendChunk`], for a chunk that covers `unit_count` units of its blob.
    AppendUnits { owner: ChunkOwner, chunk: Chunk, unit_count: u32 },
    /// Keeps a copy of a key that the shard's chunks use. Answers `Conflict` if another key has its ID.
    StoreDataKey(DataKey),
    /// Applies the encoded `command` as if the log's clock showed at least `unix_time_ms`. So a slow
    /// clock on a shard's only replica cannot make a new object look old.
    WithMinTime { unix_time_ms: u64, command: Vec<u8> },
    /// Takes effect only if `revision` is above the shard's.
    ConfigureBucket { bucket_id: BucketId, revision: u64, versioning: Versioning },
    /// Applies `rule` to those of `keys` that it still expires.
    Expire {
        bucket_id: BucketId,
        rule: ExpiryRule,
        keys: Vec<ExpiredKey>,
        /// The leader's clock must have reached this time, so one wrong clock deletes nothing.
        not_before_unix_ms: u64,
    },
    /// [`ErasureStep::RemoveVersions`] as the logs of format 3 hold it.
    EraseVersions { bucket_id: BucketId, versions: Vec<KeyVersion> },
    /// Adds a bounded number of the object rows of formats 1 and 2 to their buckets' counts.
    CountObjects,
    /// Like [`ErasureStep::FinishTasks`], but counts nothing. For deleted buckets, and in the logs of
    /// format 3.
    FinishTasks(Vec<CleanupKey>),
    /// Changes the consumers of a bucket's feed, or trims it.
    Feed(crate::feed::Command),
    /// Removes versions or uploads, and counts them in the record of `erasure`.
    Erase { erasure: ErasureKey, step: ErasureStep },
    /// `RemoveAndReportUnreadable` without feed entries. Only in logs.
    RemoveUnreadable(crate::maintenance::UnreadableRemoval),
    /// Removes a bounded number of the rows of the erasures below `min_number`. Answers `Done` once
    /// none remains.
    ExpireErasures { min_number: u64 },
    /// Gives the current version's inline chunk rows of its own, if its blob is `blob_id` and it is
    /// longer than [`crate::rows::MAX_FIXED_INLINE_LENGTH`]. Only in logs.
    MoveInlineChunk { object: ObjectKey, blob_id: BlobId },
    /// Makes the shard agree with the catalog after a recovery.
    Reconciliation(crate::reconciliation::Command),
    /// Gives the download grace to `blob_id`, the only chunk of a version of `object`. Answers
    /// `NoSuchVersion` if that chunk was released.
    ProtectChunk { object: ObjectKey, blob_id: BlobId },
    /// Issues a version ID for [`Condition::PreferredVersion`], as a [`Receipt::Version`]. Answers
    /// `Done` if the bucket was never versioned.
    ReserveVersion { object: ObjectKey, nonce: u64 },
    /// Removes the versions and parts that contain a lost chunk.
    RemoveAndReportUnreadable(crate::maintenance::UnreadableRemoval),
    /// Releases a blob if it is still open. Its closed row rejects the chunks that are on their way,
    /// for the download grace or until an erasure's pass.
    DiscardBlob(BlobId),
}

/// A change that is applied at most once per request ID.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Mutation {
    Put(Box<ObjectValue>),
    Delete,
    SetTags(Tags),
    SetAcl(CannedAcl),
    /// A copy onto itself: a new version with the same bytes. `None` keeps the current value.
    ReplaceAttributes {
        headers: Option<Vec<(String, Vec<u8>)>>,
        tags: Option<Tags>,
        acl: CannedAcl,
    },
    CreateUpload {
        attributes: Attributes,
        checksum_scheme: Option<ChecksumScheme>,
    },
    PutPart(Box<NewPart>),
    CompleteUpload(Box<Completion>),
    AbortUpload(UploadId),
    /// Records a failure that the gateway decided, so that a stalled attempt cannot succeed later.
    Reject(Rejection),
    /// Like [`Mutation::CreateUpload`], whose encoding is part of recorded fingerprints.
    CreateEncryptedUpload {
        attributes: Attributes,
        checksum_scheme: Option<ChecksumScheme>,
        customer_key_check: CustomerKeyCheck,
    },
    /// Removes a version or a delete marker for good. Succeeds if it does not exist.
    DeleteVersion(VersionId),
    SetVersionTags {
        version_id: VersionId,
        tags: Tags,
    },
    SetVersionAcl {
        version_id: VersionId,
        acl: CannedAcl,
    },
    /// Adds a version with the bytes and the attributes of an existing one.
    RestoreVersion(VersionId),
    /// Records a success that changes nothing, so that its duplicates get it too.
    Confirm(Receipt),
}

impl Mutation {
    /// The version that this mutation changes and its conditions test, instead of the current one.
    pub fn get_version_id(&self) -> Option<VersionId> {
        match *self {
            Self::DeleteVersion(version_id)
            | Self::SetVersionTags { version_id, .. }
            | Self::SetVersionAcl { version_id, .. } => Some(version_id),
            _ => None,
        }
    }

    /// The newly written bytes that this mutation references.
    pub fn get_new_content(&self) -> Option<&Content> {
        match self {
            Self::Put(value) => Some(&value.content),
            Self::PutPart(part) => Some(&part.content),
            _ => None,
        }
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct NewPart {
    pub upload_id: UploadId,
    pub part_number: u16,
    pub digest: BodyDigest,
    /// At most one blob.
    pub content: Content,
}

/// An object that the gateway assembled from the parts that it read, so apply reads none of them.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Completion {
    pub upload_id: UploadId,
    /// [`UploadRow::overwrite_count`] when the parts were read.
    pub overwrite_count: u64,
    /// Ascending.
    pub part_numbers: Vec<u16>,
    pub value: ObjectValue,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Query {
    /// Returns `Result<ObjectRow, Rejection>`.
    GetObject(ObjectKey),
    /// Returns `Result<ListPage<ObjectSummary>, Rejection>`.
    ListObjects(ListQuery),
    /// Returns `Result<ListPage<UploadSummary>, Rejection>`.
    ListUploads(ListQuery),
    /// Returns `Result<UploadParts, Rejection>`.
    GetUpload { object: ObjectKey, upload_id: UploadId, first_part_number: u16, max_parts: usize },
    /// Returns `Option<Outcome>`: what a duplicate of `request` gets.
    FindOutcome { object: ObjectKey, request: RequestIdentity },
    /// Returns `Vec<CleanupKey>`: the oldest tasks.
    ListCleanupTasks(CleanupKind),
    /// Returns `Vec<(BucketId, u32)>`: the deletion attempts that block mutations.
    ListBucketFences,
    /// Returns `ScanPage<ExpiredKey, ExpiryCursor>`.
    ListExpired(ExpiredQuery),
    /// Returns what the inner query documents.
    Maintenance(crate::maintenance::Query),
    /// Returns `Vec<IndexedChunk>`: the last chunk that starts at or before `unit_index`, and the
    /// following ones. If the blob is being removed, they may end before that unit.
    FindChunks { blob_id: BlobId, unit_index: u32, max_count: usize },
    /// Returns `Option<DataKey>`.
    GetDataKey(DataKeyId),
    /// Returns `Result<VersionRow, Rejection>`. `None` selects the latest version or delete marker.
    GetVersion { object: ObjectKey, version_id: Option<VersionId> },
    /// Returns `Result<ListPage<VersionSummary>, Rejection>`.
    ListVersions(ListQuery),
    /// Returns `Option<BTreeMap<BucketId, Usage>>`, which is `None` while old rows are being counted.
    GetUsage,
    /// Returns `ScanPage<RestorableVersion>`: the objects that were current at `at_unix_ms`, and are not now.
    ListRestorable { scan: PrefixScan, at_unix_ms: u64 },
    /// Returns what the inner query documents.
    Feed(crate::feed::Query),
    /// Returns what the inner query documents.
    Erasure(crate::erasure::Query),
    /// Returns what the inner query documents.
    Reconciliation(crate::reconciliation::Query),
    /// Like [`Self::ListRestorable`], but a key with a change that is dated after `now_unix_ms` is uncertain.
    ListRestorableWithClock { scan: PrefixScan, at_unix_ms: u64, now_unix_ms: u64 },
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexedChunk {
    pub chunk_index: u32,
    pub chunk: Chunk,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct UploadParts {
    pub upload: UploadRow,
    pub parts: Vec<PartRow>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ListQuery {
    pub bucket_id: BucketId,
    pub prefix: String,
    /// Empty for no delimiter.
    pub delimiter: String,
    /// An inclusive lower bound on item positions, such as [`ListItem::get_successor`].
    pub start: Vec<u8>,
    pub max_items: usize,
}

/// Lists several shards of one node. The response is that of `shard_query`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct MergedListing {
    /// A listing of objects, uploads or versions.
    pub shard_query: Query,
    /// Of the merged page.
    pub max_items: usize,
}

impl ListQuery {
    pub fn new(bucket_id: BucketId, prefix: &str, max_items: usize) -> Self {
        Self {
            bucket_id,
            prefix: prefix.into(),
            delimiter: String::new(),
            start: Vec::new(),
            max_items,
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListPage<T = ObjectSummary> {
    pub items: Vec<ListItem<T>>,
    pub is_truncated: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListItem<T = ObjectSummary> {
    pub name: String,
    /// `None` if `name` is a common prefix.
    pub summary: Option<T>,
}
