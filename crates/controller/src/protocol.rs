//! The commands and queries of the controller. Each returns `Result<T, Rejection>`.

use groupstore_types::{DiskId, NodeId};
use serde::{Deserialize, Serialize};

use crate::catalog::{self, Credential};
use crate::{ClusterMap, DiskSpace, NodeDescriptor};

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
    /// States that every shard has fenced `incarnation` of a draining or lost disk and holds no
    /// reference to it. Ignored if the disk has a newer incarnation. Returns `()`.
    ReportEvacuated {
        disk_id: DiskId,
        incarnation: u32,
    },
    Catalog(catalog::Command),
}

/// What a storage node says about one of its disks in each heartbeat.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct DiskReport {
    pub disk_id: DiskId,
    pub space: DiskSpace,
    /// Whether it currently fails I/O. A full disk has not failed.
    pub has_failed: bool,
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
