//! Why the controller refuses a command or query, and the encoding of its responses.

use groupstore_types::{NodeId, codec};
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum Rejection {
    #[error("the cluster is not initialized; run `groupstore cluster init`")]
    NotInitialized,
    #[error("the cluster is already initialized")]
    AlreadyInitialized,
    #[error("the cluster map changed after it was read; retry")]
    StaleMap,
    #[error("the node or disk still holds fragments or index replicas; drain it first")]
    NotEmpty,
    #[error("the next disk ID or incarnation exceeds 32 bits")]
    IdentifiersExhausted,
    #[error("node_id={0} was removed from the cluster; to rejoin, start it with empty directories")]
    NodeRemoved(NodeId),
    #[error(transparent)]
    Catalog(#[from] CatalogRejection),
    #[error("a restored cluster creates no bucket until one of its storage nodes has started")]
    StorageNotStarted,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum CatalogRejection {
    #[error("the cluster has reached max_bucket_count={max_bucket_count}")]
    TooManyBuckets { max_bucket_count: u32 },
    #[error("access_key={access_key:?} does not exist")]
    UnknownKey { access_key: String },
}

pub(crate) fn encode_success(value: impl Serialize) -> Vec<u8> {
    codec::encode(&Ok::<_, Rejection>(value))
}

pub(crate) fn encode_rejection(rejection: Rejection) -> Vec<u8> {
    codec::encode(&Err::<(), _>(rejection))
}
