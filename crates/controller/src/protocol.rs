//! The commands and queries of the controller. Each returns `Result<T, Rejection>`.

use groupstore_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::catalog::{self, Credential};
use crate::{ClusterMap, NodeDescriptor};

#[derive(Serialize, Deserialize)]
pub enum Command {
    /// Returns `()`. Repeating it with the same credential changes nothing.
    Initialize {
        map: ClusterMap,
        root_credential: Credential,
    },
    /// Gives each directory a disk ID and a new incarnation. Returns the new [`ClusterMap`].
    RegisterNode {
        node_id: NodeId,
        descriptor: NodeDescriptor,
        directory_ids: Vec<u64>,
    },
    Catalog(catalog::Command),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Query {
    /// Returns `Option<ClusterMap>`, which is `None` unless the map is newer than `known_version`.
    GetMap {
        known_version: u64,
    },
    Catalog(catalog::Query),
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum Rejection {
    #[error("the cluster is not initialized; run `groupstore cluster init`")]
    NotInitialized,
    #[error("the cluster is already initialized")]
    AlreadyInitialized,
    #[error(transparent)]
    Catalog(#[from] catalog::Rejection),
}
