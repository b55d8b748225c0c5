//! How a command ends.

use std::io;

use groupstore_types::VersionId;
use serde::{Deserialize, Serialize};

use crate::rows::{ChecksumAlgorithm, ObjectSummary, UploadId};

/// The response to every command.
pub type Outcome = Result<Receipt, Rejection>;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Receipt {
    Done,
    /// What a request with [`crate::rows::RequestIdentity::needs_summary`] wrote.
    Stored(ObjectSummary),
    UploadCreated(UploadId),
    /// A command that does a bounded amount of work may have more to do.
    CleanupPending,
    /// Replaces `Done` and `Stored` if the object has a version ID.
    Version(VersionReceipt),
    /// Wraps the receipt of a copy whose source has a version ID.
    Copied {
        source_version_id: VersionId,
        receipt: Box<Receipt>,
    },
    /// The record of a finished undelete.
    Undeleted(UndeleteCounts),
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct UndeleteCounts {
    /// In a dry run, the objects that would be restored.
    pub restored_count: u64,
    /// The versions that were removed for good while the undelete ran.
    pub missing_count: u64,
    /// The keys that stay as they are, because their version at the undelete's time is unknown.
    pub uncertain_count: u64,
}

/// The version that a mutation created, changed or removed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionReceipt {
    pub version_id: VersionId,
    pub is_delete_marker: bool,
    /// As in [`Receipt::Stored`].
    pub summary: Option<ObjectSummary>,
}

impl Receipt {
    pub(crate) fn with_source_version(self, version_id: Option<VersionId>) -> Self {
        match version_id {
            Some(source_version_id) => Self::Copied { source_version_id, receipt: self.into() },
            None => self,
        }
    }

    pub fn into_summary(self) -> Option<ObjectSummary> {
        match self {
            Self::Stored(summary) => Some(summary),
            Self::Version(receipt) => receipt.summary,
            Self::Copied { receipt, .. } => receipt.into_summary(),
            _ => None,
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum Rejection {
    #[error("the request ID was already used for a different request")]
    RequestIdReused,
    #[error("the body's upload was aborted or has expired")]
    BlobClosed,
    #[error("the command describes an impossible chunk or content")]
    MalformedContent,
    #[error("the key does not exist")]
    NoSuchKey,
    #[error("at least one of the preconditions does not hold")]
    PreconditionFailed,
    #[error("the upload does not exist; it may have been completed, aborted or expired")]
    NoSuchUpload,
    #[error("a part was overwritten during the completion; retry")]
    PartOverwritten,
    #[error("part_number={part_number} is missing, or has another ETag or checksum")]
    InvalidPart { part_number: u16 },
    #[error("part_number={part_number} is not the last part and is below min_size={min_size}")]
    PartTooSmall { part_number: u16, min_size: u64 },
    #[error("the parts do not have the expected checksum or total size")]
    DigestMismatch,
    #[error("the upload's checksum algorithm is {expected:?}")]
    WrongChecksumAlgorithm { expected: ChecksumAlgorithm },
    #[error("the range is outside the source object of size={size}")]
    InvalidRange { size: u64 },
    #[error("the copy source exceeds max_size={max_size}; use a multipart copy")]
    SourceTooLarge { max_size: u64 },
    #[error("the clock of the shard's leader has not reached the time of expiry")]
    NotYetExpired,
    #[error("a deletion of the bucket is in progress; retry")]
    BucketFenced,
    #[error("the bucket was deleted")]
    BucketDeleted,
    #[error("the body's fragments were fenced before they were committed; retry")]
    LocationFenced,
    #[error("the row changed after it was read; read it again")]
    Conflict,
    #[error("the object is encrypted with a customer's key, which the request must provide")]
    CustomerKeyRequired,
    #[error("the version does not exist")]
    NoSuchVersion,
    #[error("the version is a delete marker")]
    DeleteMarker,
    #[error(
        "an identical request with this invocation ID was applied, and the key has changed since; \
         this one was not applied, because it may be a retry or come from a forked process; \
         read the key, and send a new request if the write is still needed"
    )]
    AmbiguousDuplicate,
    #[error("the object changed while it was copied onto itself; retry")]
    SourceChanged,
    #[error(transparent)]
    CustomerKey(CustomerKeyError),
    #[error("the checksum cannot be verified; name its algorithm in CreateMultipartUpload")]
    UnverifiableChecksum,
}

/// A request's encryption key does not fit the object or the upload.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum CustomerKeyError {
    #[error("The object is encrypted with a customer key, and the request has none.")]
    Missing,
    #[error("The object is encrypted with a different customer key.")]
    Wrong,
    #[error("The request has a customer key, and the object is not encrypted with one.")]
    Unexpected,
}

/// A rejection answers the command. An I/O error stops the node.
#[derive(Debug, thiserror::Error)]
pub enum ApplyError {
    #[error(transparent)]
    Rejected(#[from] Rejection),
    #[error(transparent)]
    Io(#[from] io::Error),
}

pub type ApplyResult<T = ()> = Result<T, ApplyError>;
