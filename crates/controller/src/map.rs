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

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeDescriptor {
    pub role: Role,
    pub name: String,
    /// The RPC address.
    pub address: String,
    /// No two fragments of a chunk are placed in one failure domain.
    pub failure_domain: String,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskEntry {
    /// The random identity that is stored in the disk's directory.
    pub directory_id: u64,
    pub node_id: NodeId,
    pub incarnation: u32,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// Increases with every change.
    pub version: u64,
    pub settings: ClusterSettings,
    pub nodes: BTreeMap<NodeId, NodeDescriptor>,
    pub disks: BTreeMap<DiskId, DiskEntry>,
    /// The replicas of each Raft group, indexed by group ID.
    pub groups: Vec<Vec<NodeId>>,
}

impl ClusterMap {
    pub fn find_peer(&self, node_id: NodeId) -> Option<Peer> {
        Some(Peer { node_id, address: self.nodes.get(&node_id)?.address.clone() })
    }

    pub fn find_disk(&self, directory_id: u64) -> Option<(DiskId, &DiskEntry)> {
        self.disks
            .iter()
            .find(|(_, disk)| disk.directory_id == directory_id)
            .map(|(disk_id, disk)| (*disk_id, disk))
    }
}
