//! The cluster map, which every node caches.

use std::collections::BTreeMap;

use groupstore_consensus::protocol::Peer;
use groupstore_index::rows::ShardSettings;
use groupstore_types::{DiskId, NodeId};
use serde::{Deserialize, Serialize};

/// Fixed when the cluster is created.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterSettings {
    pub region: String,
    pub shard_count: u16,
    pub index_replica_count: u8,
    /// How many failure domains an object's bytes survive losing.
    pub parity_count: u8,
    /// The data fragments of an erasure-coded chunk, if there are enough failure domains.
    pub max_data_count: u8,
    /// A shorter chunk is stored as `parity_count + 1` copies.
    pub min_erasure_coded_bytes: u32,
    pub shard: ShardSettings,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Gateway,
    Storage,
    Index,
}

impl Role {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Gateway => "gateway",
            Self::Storage => "storage",
            Self::Index => "index",
        }
    }
}

/// What a node states about itself when it registers.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeDescriptor {
    pub role: Role,
    pub name: String,
    /// The RPC address.
    pub address: String,
    pub host: String,
    pub rack: Option<String>,
    pub failure_domain: String,
}

impl NodeDescriptor {
    /// Describes a node that is alone on a host called `name`.
    pub fn new(role: Role, name: &str, address: &str) -> Self {
        Self {
            role,
            name: name.into(),
            address: address.into(),
            host: name.into(),
            rack: None,
            failure_domain: name.into(),
        }
    }

    /// The widest labelled unit that can fail at once.
    pub fn get_failure_domain(&self) -> &str {
        self.rack.as_ref().unwrap_or(&self.host)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeEntry {
    pub descriptor: NodeDescriptor,
    /// Whether the controller receives its heartbeats. A hint: safety never depends on it.
    pub is_up: bool,
    /// Whether its fragments and replicas are being moved away, so that it can be removed.
    pub is_draining: bool,
}

impl From<NodeDescriptor> for NodeEntry {
    fn from(descriptor: NodeDescriptor) -> Self {
        Self { descriptor, is_up: true, is_draining: false }
    }
}

impl std::ops::Deref for NodeEntry {
    type Target = NodeDescriptor;

    fn deref(&self) -> &NodeDescriptor {
        &self.descriptor
    }
}

/// A disk returns to `Active` only together with a higher incarnation, so a fence over all the
/// incarnations of a disk in any other state never has to be lifted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum DiskState {
    Active,
    /// Readable and counted as redundancy, while its fragments are moved away.
    Draining,
    /// Not counted as redundancy, while its fragments are rebuilt. It may still answer reads.
    Lost,
    /// No index entry references it.
    Evacuated,
}

/// Both values are 0 until the disk's first report.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskSpace {
    pub capacity_bytes: u64,
    pub free_bytes: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskEntry {
    /// The random identity that is stored in the disk's directory.
    pub directory_id: u64,
    /// Always a key of [`ClusterMap::nodes`].
    pub node_id: NodeId,
    pub incarnation: u32,
    pub state: DiskState,
    /// Coarse, so that writes rarely change the map.
    pub space: DiskSpace,
}

impl DiskEntry {
    pub fn new(directory_id: u64, node_id: NodeId) -> Self {
        Self {
            directory_id,
            node_id,
            incarnation: 1,
            state: DiskState::Active,
            space: DiskSpace::default(),
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// Increases with every change.
    pub version: u64,
    pub settings: ClusterSettings,
    pub nodes: BTreeMap<NodeId, NodeEntry>,
    pub disks: BTreeMap<DiskId, DiskEntry>,
    /// The replicas of each Raft group, indexed by group ID.
    pub groups: Vec<Vec<NodeId>>,
    /// While this holds a reason, no node frees unreferenced bytes.
    pub reclamation_hold: Option<String>,
}

impl ClusterMap {
    pub fn new(settings: ClusterSettings) -> Self {
        let (nodes, disks, groups) = Default::default();
        Self { version: 0, settings, nodes, disks, groups, reclamation_hold: None }
    }

    pub fn find_peer(&self, node_id: NodeId) -> Option<Peer> {
        Some(Peer { node_id, address: self.nodes.get(&node_id)?.address.clone() })
    }

    pub fn find_disk(&self, directory_id: u64) -> Option<(DiskId, &DiskEntry)> {
        self.disks
            .iter()
            .find(|(_, disk)| disk.directory_id == directory_id)
            .map(|(disk_id, disk)| (*disk_id, disk))
    }

    /// No two fragments of a chunk are placed on disks with the same failure domain.
    pub fn get_failure_domain(&self, disk: &DiskEntry) -> &str {
        self.nodes[&disk.node_id].get_failure_domain()
    }
}
