//! Why a chunk could not be written or read, and what its caller can do about that.

use groupstore_rpc::RpcError;
use groupstore_storage::AppendError;
use groupstore_storage::protocol::StorageError;
use groupstore_types::DataKeyId;

#[derive(Debug, thiserror::Error)]
pub enum BlobError {
    #[error("fewer than fragment_count={fragment_count} failure domains accept writes")]
    TooFewDomains { fragment_count: usize },
    #[error("fewer than fragment_count={fragment_count} failure domains have free space")]
    DisksFull { fragment_count: usize },
    #[error("cannot store a fragment before the deadline: {0}")]
    WriteFailed(FragmentError),
    #[error("too few fragments are readable: {0}")]
    ReadFailed(FragmentError),
    #[error("some fragments are missing or corrupt, and too few others are readable: {0}")]
    FragmentsUnavailable(FragmentError),
    #[error("more fragments are missing or corrupt than the chunk has parity")]
    FragmentsMissing,
    #[error("the fragments pass their CRCs, but no subset of them yields verified bytes")]
    FragmentsInconsistent,
    #[error("the chunk has no digest, and too few fragments are readable to verify it")]
    NotVerifiable,
    #[error("cannot obtain a data key: {0}")]
    KeyUnavailable(String),
    #[error("data key key_id={0} is neither in the object's shard nor in the controller")]
    KeyMissing(DataKeyId),
    #[error("the chunk matches its digest, but fails authentication with key_id={0}")]
    AuthenticationFailed(DataKeyId),
    #[error("the request's customer key is not the one that the chunk was sealed with")]
    WrongCustomerKey,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum BlobErrorKind {
    /// A queue was full or too slow. A retry can succeed.
    Overloaded,
    /// Nodes are down or full. A retry can succeed.
    Unavailable,
    /// The chunk cannot be read, unless it [has moved](BlobError::may_have_moved).
    DataLoss,
    WrongCustomerKey,
}

impl BlobError {
    pub fn get_kind(&self) -> BlobErrorKind {
        match self {
            Self::WriteFailed(error) | Self::ReadFailed(error) if error.is_overload() => {
                BlobErrorKind::Overloaded
            }
            Self::TooFewDomains { .. }
            | Self::DisksFull { .. }
            | Self::WriteFailed(_)
            | Self::ReadFailed(_)
            | Self::FragmentsUnavailable(_)
            | Self::NotVerifiable
            | Self::KeyUnavailable(_) => BlobErrorKind::Unavailable,
            Self::FragmentsMissing
            | Self::FragmentsInconsistent
            | Self::KeyMissing(_)
            | Self::AuthenticationFailed(_) => BlobErrorKind::DataLoss,
            Self::WrongCustomerKey => BlobErrorKind::WrongCustomerKey,
        }
    }

    pub fn is_overload(&self) -> bool {
        self.get_kind() == BlobErrorKind::Overloaded
    }

    /// Whether the chunk's descriptor may be stale, so that the caller should look it up again.
    pub fn may_have_moved(&self) -> bool {
        matches!(
            self,
            Self::FragmentsMissing | Self::FragmentsUnavailable(_) | Self::FragmentsInconsistent
        )
    }
}

#[derive(Debug, thiserror::Error)]
pub enum FragmentError {
    #[error(transparent)]
    Rpc(#[from] RpcError),
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("the fragment's disk is not in the cluster map")]
    DiskNotInMap,
}

impl FragmentError {
    /// Whether a queue was full or too slow, which says nothing about the disk's health.
    pub fn is_overload(&self) -> bool {
        matches!(
            self,
            Self::Rpc(RpcError::QueueFull { .. } | RpcError::Timeout { .. })
                | Self::Storage(
                    StorageError::Overloaded
                        | StorageError::Append(
                            AppendError::QueueFull { .. } | AppendError::Expired
                        )
                )
        )
    }

    /// Whether the disk's next request is likely to fail too.
    pub(crate) fn is_disk_failure(&self) -> bool {
        !self.is_overload() && !self.is_damage()
    }

    pub(crate) fn is_damage(&self) -> bool {
        matches!(
            self,
            Self::Storage(
                StorageError::Missing(_) | StorageError::Corrupt(_) | StorageError::Unreadable(_)
            )
        )
    }
}
