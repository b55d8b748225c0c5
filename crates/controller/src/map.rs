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
}

impl NodeDescriptor {
    /// Describes a node that is alone on a host called `name`.
    pub fn new(role: Role, name: &str, address: &str) -> Self {
        Self { role, name: name.into(), address: address.into(), host: name.into(), rack: None }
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
    /// Identifies the process that registered last.
    pub registration_id: u64,
    /// The first map version that holds that registration.
    pub registered_version: u64,
}

impl From<NodeDescriptor> for NodeEntry {
    fn from(descriptor: NodeDescriptor) -> Self {
        Self {
            descriptor,
            is_up: true,
            is_draining: false,
            registration_id: 0,
            registered_version: 0,
        }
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

impl std::iter::Sum for DiskSpace {
    fn sum<I: Iterator<Item = Self>>(spaces: I) -> Self {
        spaces.fold(Self::default(), |total, space| Self {
            capacity_bytes: total.capacity_bytes.saturating_add(space.capacity_bytes),
            free_bytes: total.free_bytes.saturating_add(space.free_bytes),
        })
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskEntry {
    /// The random identity that is stored in the disk's directory.
    pub directory_id: u64,
    /// Always a key of [`ClusterMap::nodes`].
    pub node_id: NodeId,
    pub incarnation: u32,
    pub state: DiskState,
    /// Whether an operator has drained it. It then stays out of use when its node restarts.
    pub is_draining: bool,
    /// Whether it fails I/O, or its node runs without it.
    pub has_failed: bool,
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
            is_draining: false,
            has_failed: false,
            space: DiskSpace::default(),
        }
    }

    pub fn provides_redundancy(&self) -> bool {
        matches!(self.state, DiskState::Active | DiskState::Draining)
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

    pub fn list_nodes(&self, role: Role) -> impl Iterator<Item = (NodeId, &NodeEntry)> {
        self.nodes.iter().filter(move |(_, node)| node.role == role).map(|(id, node)| (*id, node))
    }

    pub fn list_down_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.nodes.iter().filter(|(_, node)| !node.is_up).map(|(node_id, _)| *node_id)
    }

    pub fn list_disks(&self, node_id: NodeId) -> impl Iterator<Item = (DiskId, &DiskEntry)> {
        self.disks
            .iter()
            .filter(move |(_, disk)| disk.node_id == node_id)
            .map(|(id, disk)| (*id, disk))
    }

    pub fn count_replicas(&self, node_id: NodeId) -> usize {
        self.groups.iter().filter(|voters| voters.contains(&node_id)).count()
    }

    /// Omits failed disks and those of nodes that are down, which take no uploads.
    pub fn sum_active_space(&self) -> DiskSpace {
        let disks = self.disks.values().filter(|disk| disk.state == DiskState::Active);
        disks.filter(|disk| self.is_disk_available(disk)).map(|disk| disk.space).sum()
    }

    pub fn is_disk_available(&self, disk: &DiskEntry) -> bool {
        !disk.has_failed && self.nodes[&disk.node_id].is_up
    }

    pub fn is_node_empty(&self, node_id: NodeId) -> bool {
        self.count_replicas(node_id) == 0
            && self.list_disks(node_id).all(|(_, disk)| disk.state == DiskState::Evacuated)
    }

    /// Whether the node is down, and a node with an empty directory has taken its name and address.
    /// A gateway holds nothing, so its name is enough.
    pub fn is_superseded(&self, node_id: NodeId) -> bool {
        let old = &self.nodes[&node_id];
        let is_successor = |new: &NodeEntry| {
            new.is_up
                && (new.role, &new.name) == (old.role, &old.name)
                && (new.address == old.address || old.role == Role::Gateway)
        };
        !old.is_up && self.nodes.values().any(is_successor)
    }

    /// Whether so many storage nodes are down that a network partition is the likely cause. Their
    /// disks are then marked lost only by an operator.
    pub fn is_repair_suspended(&self) -> bool {
        let awaits_repair = |node_id: &NodeId| {
            self.list_disks(*node_id).any(|(_, disk)| disk.provides_redundancy())
                && !self.is_superseded(*node_id)
        };
        let limit =
            (self.list_nodes(Role::Storage).count() / 10).max(self.settings.parity_count.into());
        self.list_down_nodes().filter(awaits_repair).nth(limit).is_some()
    }

    /// No two fragments of a chunk are placed on disks with the same failure domain.
    pub fn get_failure_domain(&self, disk: &DiskEntry) -> &str {
        self.nodes[&disk.node_id].get_failure_domain()
    }
}
