//! Why an operation failed, independent of the S3 protocol.

use groupstore_blob::{BlobError, BlobErrorKind};
use groupstore_consensus::ExecuteError;
use groupstore_controller::{ControllerError, catalog, protocol};
pub use groupstore_index::protocol::CustomerKeyError;
use groupstore_index::protocol::Rejection;
use groupstore_runtime::{TraceId, warn_rate_limited};

/// Messages may name internal addresses, so they are for the log. Clients get the [`ErrorClass`].
#[derive(Debug, thiserror::Error)]
pub enum GatewayError {
    #[error(transparent)]
    Refused(#[from] RefusalReason),
    #[error("the object was overwritten or deleted during the download")]
    ObjectReplaced,
    #[error("a version references a blob whose chunk rows are missing")]
    ChunkRowMissing,
    #[error("the bytes that were decoded from parity do not match the object's ETag")]
    EtagMismatch,
    #[error(transparent)]
    CustomerKey(#[from] CustomerKeyError),
    #[error("a task of the request panicked")]
    Panicked,
    #[error(transparent)]
    Rejected(#[from] Rejection),
    #[error(transparent)]
    Blob(#[from] BlobError),
    #[error("index: {0}")]
    Index(#[from] ExecuteError),
    #[error(transparent)]
    Controller(#[from] ControllerError),
}

/// What a client can do about a failure.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ErrorClass {
    /// The same request can succeed later.
    Refused(RefusalReason),
    /// The index's final answer to this request.
    Rejected(Rejection),
    TooManyBuckets,
    CustomerKey(CustomerKeyError),
    /// The index references bytes that too few fragments hold. A retry does not help.
    DataLost,
    /// A defect of groupstore.
    Internal,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum RefusalReason {
    #[error("The cluster is at its capacity. Retry with backoff.")]
    ClusterBusy,
    #[error(
        "The cluster is at its capacity, and retries have used their share. Retry with backoff."
    )]
    RetryShare,
    #[error("The index shard of this key is overloaded or out of space. Retry with backoff.")]
    ShardBusy,
    #[error("The gateway has no free memory for this transfer. Retry with backoff.")]
    OutOfMemory,
    #[error("The access key has exceeded its limit of requests per second.")]
    KeyRequestLimit,
    #[error("The access key has exceeded its limit of bytes per second.")]
    KeyByteLimit,
    #[error("The storage nodes did not answer in time. Retry with backoff.")]
    StorageBusy,
    #[error("Too few storage nodes are available. Retry with backoff.")]
    StorageUnavailable,
    #[error("Too few storage nodes have free space. Delete objects or add disks.")]
    StorageFull,
    #[error("The index did not answer in time. Retry with backoff.")]
    IndexUnavailable,
    #[error("A concurrent change interfered with the request. Retry.")]
    Conflict,
}

impl RefusalReason {
    /// The reason's name in metrics and logs.
    pub fn get_label(self) -> &'static str {
        match self {
            Self::ClusterBusy => "cluster_busy",
            Self::RetryShare => "retry_share",
            Self::ShardBusy => "shard_busy",
            Self::OutOfMemory => "out_of_memory",
            Self::KeyRequestLimit => "key_request_limit",
            Self::KeyByteLimit => "key_byte_limit",
            Self::StorageBusy => "storage_busy",
            Self::StorageUnavailable => "storage_unavailable",
            Self::StorageFull => "storage_full",
            Self::IndexUnavailable => "index_unavailable",
            Self::Conflict => "conflict",
        }
    }
}

impl GatewayError {
    pub fn classify(&self) -> ErrorClass {
        match self {
            Self::Refused(reason) => ErrorClass::Refused(*reason),
            Self::ObjectReplaced => ErrorClass::Refused(RefusalReason::Conflict),
            Self::ChunkRowMissing | Self::EtagMismatch => ErrorClass::DataLost,
            Self::CustomerKey(error) => ErrorClass::CustomerKey(*error),
            Self::Panicked => ErrorClass::Internal,
            Self::Rejected(rejection) => classify_rejection(*rejection),
            Self::Blob(BlobError::DisksFull { .. }) => {
                ErrorClass::Refused(RefusalReason::StorageFull)
            }
            Self::Blob(error) => match error.get_kind() {
                BlobErrorKind::Overloaded => ErrorClass::Refused(RefusalReason::StorageBusy),
                BlobErrorKind::Unavailable => {
                    ErrorClass::Refused(RefusalReason::StorageUnavailable)
                }
                BlobErrorKind::DataLoss => ErrorClass::DataLost,
                BlobErrorKind::WrongCustomerKey => ErrorClass::CustomerKey(CustomerKeyError::Wrong),
            },
            Self::Index(error) | Self::Controller(ControllerError::Execute(error)) => {
                classify_execute_error(error)
            }
            Self::Controller(ControllerError::Rejected(rejection)) => {
                classify_controller_rejection(rejection)
            }
        }
    }

    /// Logs the failures whose cause the client's answer does not show.
    pub fn log_failure(&self, trace_id: Option<TraceId>) {
        let request_id = trace_id.map(tracing::field::display);
        match (self, self.classify()) {
            (_, ErrorClass::DataLost | ErrorClass::Internal) => {
                warn_rate_limited!(request_id, error = %self, "request failed permanently");
            }
            (Self::Blob(_) | Self::Index(_) | Self::Controller(_), ErrorClass::Refused(_)) => {
                warn_rate_limited!(request_id, error = %self, "request failed");
            }
            _ => {}
        }
    }
}

fn classify_execute_error(error: &ExecuteError) -> ErrorClass {
    match error {
        ExecuteError::Unavailable { .. } | ExecuteError::OutcomeUnknown { .. } => {
            ErrorClass::Refused(RefusalReason::IndexUnavailable)
        }
        ExecuteError::QueryFailed { .. } | ExecuteError::Decode(_) => ErrorClass::Internal,
    }
}

fn classify_controller_rejection(rejection: &protocol::Rejection) -> ErrorClass {
    use protocol::Rejection::*;
    match rejection {
        Catalog(catalog::Rejection::TooManyBuckets { .. }) => ErrorClass::TooManyBuckets,
        StorageNotStarted => ErrorClass::Refused(RefusalReason::StorageUnavailable),
        NotInitialized | StaleMap => ErrorClass::Refused(RefusalReason::IndexUnavailable),
        Catalog(catalog::Rejection::UnknownKey { .. })
        | AlreadyInitialized
        | NotEmpty
        | IdentifiersExhausted
        | NodeRemoved(_) => ErrorClass::Internal,
    }
}

fn classify_rejection(rejection: Rejection) -> ErrorClass {
    match rejection {
        Rejection::PartOverwritten
        | Rejection::BucketFenced
        | Rejection::LocationFenced
        | Rejection::SourceChanged
        | Rejection::Conflict => ErrorClass::Refused(RefusalReason::Conflict),
        Rejection::MalformedContent | Rejection::NotYetExpired => ErrorClass::Internal,
        Rejection::CustomerKeyRequired => ErrorClass::CustomerKey(CustomerKeyError::Missing),
        Rejection::CustomerKey(error) => ErrorClass::CustomerKey(error),
        rejection => ErrorClass::Rejected(rejection),
    }
}
