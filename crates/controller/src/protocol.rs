//! The commands and queries of the controller. Each returns `Result<T, Rejection>`.

use groupstore_consensus::protocol::Peer;
use groupstore_index::maintenance::IndexId;
use groupstore_types::{DataKeyId, DiskId, NodeId};
use serde::{Deserialize, Serialize};

use crate::catalog::{self, Credential};
pub use crate::rejection::Rejection;
use crate::{ClusterMap, DiskEntry, DiskLocations, MapChange, Registration};

#[derive(Serialize, Deserialize)]
pub enum Command {
    /// [`Self::InitializeIndex`] as the logs of formats 1 and 2 hold it.
    Initialize {
        map: ClusterMap,
        root_credential: Credential,
    },
    /// Gives each directory a disk ID and a new incarnation. Returns the new [`ClusterMap`].
    RegisterNode(Registration),
    /// Applies all `changes` or none. Returns the new [`ClusterMap`].
    UpdateMap {
        expected_version: u64,
        changes: Vec<MapChange>,
    },
    /// [`Self::Recover`] as the logs of formats 1 to 3 hold it. It stores no recovery ID.
    RecoverWithoutId {
        id_floor: u32,
        index_nodes: Option<Vec<Peer>>,
    },
    /// States that every shard has fenced `incarnation` of a draining or lost disk and holds no
    /// reference to it. Ignored if the disk has a newer incarnation. Returns `()`.
    ReportEvacuated {
        disk_id: DiskId,
        incarnation: u32,
    },
    Catalog(catalog::Command),
    /// Returns `()`. Repeating it with the same credential changes nothing.
    InitializeIndex {
        index_id: IndexId,
        map: ClusterMap,
        root_credential: Credential,
    },
    /// Returns `()`, or [`Rejection::StaleMap`] until the node has registered.
    RecordDiskLocations {
        node_id: NodeId,
        locations: DiskLocations,
    },
    /// Makes state that may be outdated safe to use: raises every counter, to at least `id_floor`,
    /// and holds reclamation. `index_nodes` replace the existing ones. Without them, a nonzero
    /// `id_floor` that was already reached changes nothing. Returns the new [`ClusterMap`].
    Recover {
        id_floor: u32,
        index_nodes: Option<Vec<Peer>>,
    },
    /// Returns `()`.
    RecordBackup(BackupRecord),
    Erasure(crate::erasures::Command),
    /// Links the latest recovery, unless it has a link. Returns `()`.
    RecordArchiveLink(crate::archive_links::ArchiveLink),
    /// Returns the [`DiskId`] that may give up its copy, which is that of an earlier record if there is one.
    RecordCopyRemoval(crate::archive_removals::CopyRemoval),
}

/// Describes the latest complete backup.
#[derive(Debug, Serialize, Deserialize)]
pub struct BackupRecord {
    /// Its current data key, or `None` if it holds no key.
    pub data_key_id: Option<DataKeyId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Query {
    /// Returns `Option<ClusterMap>`, which is `None` unless the map is newer than `known_version`.
    GetMap {
        known_version: u64,
    },
    Catalog(catalog::Query),
    /// Returns the `u32` that no incarnation of a directory outside the map exceeds.
    GetIncarnationFloor,
    /// Returns [`DirectoryRegistration`].
    FindDirectory {
        directory_id: u64,
    },
    /// Returns `BTreeMap<NodeId, DiskLocations>`, without the nodes that have recorded none.
    GetDiskLocations {
        node_ids: Vec<NodeId>,
    },
    /// Returns `Option<BackupRecord>`.
    GetLatestBackup,
    Erasure(crate::erasures::Query),
    /// Returns the `Option<DiskId>` of [`Command::RecordCopyRemoval`].
    FindCopyRemoval(crate::archive_removals::SnapshotId),
}

/// What the controller knows about one storage directory, read from one snapshot.
#[derive(Debug, Serialize, Deserialize)]
pub struct DirectoryRegistration {
    pub index_id: IndexId,
    pub map_version: u64,
    pub reclamation_hold: Option<String>,
    /// Changes with every [`Command::Recover`]. `None` if the index was never recovered.
    pub recovery_id: Option<u64>,
    /// `None` if the directory is not in the map.
    pub disk: Option<(DiskId, DiskEntry)>,
}
