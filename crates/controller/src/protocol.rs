//! The commands and queries of the controller. Each returns `Result<T, Rejection>`.

use groupstore_runtime::Environment;
use groupstore_types::{BucketId, NodeId};
use serde::{Deserialize, Serialize};

use crate::{ClusterMap, NodeDescriptor};

#[derive(Serialize, Deserialize)]
pub enum Command {
    /// Returns `()`. Repeating it with the same credential changes nothing.
    Initialize { map: ClusterMap, root_credential: Credential },
    /// Gives each directory a disk ID and a new incarnation. Returns the new [`ClusterMap`].
    RegisterNode { node_id: NodeId, descriptor: NodeDescriptor, directory_ids: Vec<u64> },
    /// Returns the [`Bucket`], which may have existed before.
    CreateBucket { name: String },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Query {
    /// Returns `Option<ClusterMap>`, which is `None` unless the map is newer than `known_version`.
    GetMap { known_version: u64 },
    /// Returns `Option<Bucket>`.
    GetBucket { name: String },
    /// Returns `Vec<Bucket>`, ordered by name.
    ListBuckets,
    /// Returns `Option<Credential>`.
    GetCredential { access_key: String },
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum Rejection {
    #[error("the cluster is not initialized; run `groupstore cluster init`")]
    NotInitialized,
    #[error("the cluster is already initialized")]
    AlreadyInitialized,
    #[error("the cluster has reached max_bucket_count={max_bucket_count}")]
    TooManyBuckets { max_bucket_count: u32 },
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bucket {
    pub id: BucketId,
    pub name: String,
    pub created_unix_ms: u64,
}

/// Deliberately not `Debug`, which keeps the secret out of logs.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credential {
    pub access_key: String,
    pub secret_key: String,
}

impl Credential {
    pub fn generate(environment: &Environment) -> Self {
        Self {
            access_key: format!("GS{}", hex::encode_upper(environment.generate_bytes::<9>())),
            secret_key: hex::encode(environment.generate_bytes::<20>()),
        }
    }
}
