//! The deterministic transitions of the cluster map.
//!
//! Invariants: a disk ID, and an incarnation of a directory, is never issued twice. A disk becomes
//! active only with a new incarnation. A disk or node leaves the map only when it holds nothing.

use groupstore_consensus::RaftGroupId;
use groupstore_types::{DiskId, NodeId};
use serde::{Deserialize, Serialize};

use crate::rejection::Rejection;
use crate::{ClusterMap, DiskEntry, DiskReport, DiskState, NodeDescriptor, NodeEntry, Role};

/// How many identifiers a restore assumes were issued after its backup.
const RECOVERY_ID_MARGIN: u32 = 4096;
/// Half of a restore's range of IDs.
const DISK_ID_OFFSET_COUNT: u32 = 1 << 23;
const RECOVERY_VERSION_MARGIN: u64 = 1 << 20;

/// The number of bucket IDs and incarnations that can be issued between two restores, and twice
/// that of disk IDs.
pub const IDS_PER_RESTORE: u32 = 1 << 24;
/// A recovery raises the map's version to at least its `id_floor`, shifted by this.
const VERSION_FLOOR_SHIFT: u32 = 16;

/// The range of IDs that the recovery `recovery_id`, which is a map version, has selected.
pub fn compute_range_number(recovery_id: Option<u64>) -> u64 {
    (recovery_id.unwrap_or(0) >> VERSION_FLOOR_SHIFT) / u64::from(IDS_PER_RESTORE)
}

/// Exists once the cluster is initialized.
#[derive(Default, Serialize, Deserialize)]
pub struct Counters {
    pub map_version: u64,
    last_disk_id: u32,
    /// No directory that is missing from the map holds a group with a higher incarnation.
    pub incarnation_floor: u32,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Registration {
    pub node_id: NodeId,
    pub descriptor: NodeDescriptor,
    pub directory_ids: Vec<u64>,
    /// Random for each process, which makes a duplicate command a no-op.
    pub registration_id: u64,
    /// A map version that the process has read, which exposes an earlier process's late command.
    pub known_version: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum MapChange {
    SetLiveness {
        node_id: NodeId,
        is_up: bool,
    },
    /// Also applies to each disk of the node.
    SetDraining {
        node_id: NodeId,
        is_draining: bool,
    },
    RemoveNode(NodeId),
    UpdateDisk(DiskReport),
    DrainDisk(DiskId),
    MarkDiskLost(DiskId),
    RemoveDisk(DiskId),
    SetReplicas(RaftGroupId, Vec<NodeId>),
    SetReclamationHold(Option<String>),
}

/// Returns a value above every identifier that was issued after a backup in which `id` was last.
pub fn raise_identifier(id: u32, id_floor: u32) -> u32 {
    id.saturating_add(RECOVERY_ID_MARGIN).max(id_floor)
}

fn issue_identifier(last_id: &mut u32) -> Result<u32, Rejection> {
    *last_id = last_id.checked_add(1).ok_or(Rejection::IdentifiersExhausted)?;
    Ok(*last_id)
}

impl ClusterMap {
    /// Whether the hold of a recovery is in effect. An operator's hold appends its reason to it.
    pub fn has_recovery_hold(&self) -> bool {
        self.reclamation_hold.as_ref().is_some_and(|x| x.starts_with(crate::RECOVERY_HOLD_REASON))
    }

    /// Whether a restore or a quorum recovery has happened since the recent map `earlier`.
    pub fn is_recovered_since(&self, earlier: &Self) -> bool {
        !(earlier.version..earlier.version + RECOVERY_VERSION_MARGIN).contains(&self.version)
    }
}

impl Counters {
    pub fn raise_identifiers(&mut self, map: &mut ClusterMap, id_floor: u32) {
        let incarnations = map.disks.values_mut().map(|disk| &mut disk.incarnation);
        for id in incarnations.chain([&mut self.last_disk_id, &mut self.incarnation_floor]) {
            *id = raise_identifier(*id, id_floor);
        }
        self.map_version = (self.map_version + RECOVERY_VERSION_MARGIN)
            .max(u64::from(id_floor) << VERSION_FLOOR_SHIFT);
    }

    /// Two restores from one copy of the secret get the same range of IDs, and cannot know of each
    /// other. Each has new index nodes, so their random IDs select where its disk IDs start.
    pub fn offset_disk_ids(&mut self, index_node_ids: impl Iterator<Item = NodeId>) {
        let seed = index_node_ids.fold(0, |sum: u64, node_id| sum.wrapping_add(node_id.0));
        self.last_disk_id = self.last_disk_id.saturating_add(seed as u32 % DISK_ID_OFFSET_COUNT);
    }

    fn remove_disks(
        &mut self,
        map: &mut ClusterMap,
        is_removed: impl Fn(DiskId, &DiskEntry) -> bool,
    ) {
        for (_, disk) in map.disks.extract_if(.., |disk_id, disk| is_removed(*disk_id, disk)) {
            self.incarnation_floor = self.incarnation_floor.max(disk.incarnation);
        }
    }
}

impl Registration {
    pub(crate) fn apply(
        self,
        map: &mut ClusterMap,
        counters: &mut Counters,
    ) -> Result<(), Rejection> {
        let Self { node_id, descriptor, directory_ids, registration_id, known_version } = self;
        let previous = map.nodes.get(&node_id);
        if previous.is_some_and(|node| node.registration_id == registration_id) {
            return Ok(());
        }
        let is_draining = previous.is_some_and(|node| node.is_draining);
        // A gateway has no directory, so it has a new ID at every start.
        let is_replaced = |id: &NodeId, node: &NodeEntry| {
            *id == node_id || node.role == Role::Gateway && node.address == descriptor.address
        };
        if map
            .nodes
            .iter()
            .any(|(id, node)| is_replaced(id, node) && node.registered_version > known_version)
        {
            return Err(Rejection::StaleMap);
        }
        map.nodes.retain(|id, node| !is_replaced(id, node));
        let registered_version = map.version + 1;
        map.nodes.insert(
            node_id,
            NodeEntry { descriptor, is_up: true, is_draining, registration_id, registered_version },
        );

        let is_absent = |disk: &DiskEntry| {
            disk.node_id == node_id && !directory_ids.contains(&disk.directory_id)
        };
        counters.remove_disks(map, |_, disk| is_absent(disk) && disk.state == DiskState::Evacuated);
        let has_replacement = directory_ids.iter().any(|id| map.find_disk(*id).is_none());
        for disk in map.disks.values_mut().filter(|disk| is_absent(disk)) {
            disk.has_failed = true;
            if has_replacement {
                disk.state = DiskState::Lost;
            }
        }
        for &directory_id in &directory_ids {
            let disk_id = match map.find_disk(directory_id) {
                Some((disk_id, _)) => disk_id,
                None => DiskId(issue_identifier(&mut counters.last_disk_id)?),
            };
            let disk = map.disks.entry(disk_id).or_insert(DiskEntry {
                incarnation: counters.incarnation_floor,
                ..DiskEntry::new(directory_id, node_id)
            });
            issue_identifier(&mut disk.incarnation)?;
            disk.has_failed = false;
            disk.is_draining |= is_draining;
            // No fence covers the new incarnation, so an evacuated disk must be checked again.
            disk.state = if disk.is_draining { DiskState::Draining } else { DiskState::Active };
        }
        Ok(())
    }
}

impl MapChange {
    /// A change to a node or disk that is not in the map has no effect.
    pub(crate) fn apply(
        self,
        map: &mut ClusterMap,
        counters: &mut Counters,
    ) -> Result<(), Rejection> {
        match self {
            Self::SetLiveness { node_id, is_up } => {
                map.nodes.entry(node_id).and_modify(|node| node.is_up = is_up);
            }
            Self::SetDraining { node_id, is_draining } => {
                map.nodes.entry(node_id).and_modify(|node| node.is_draining = is_draining);
                let disks = map.disks.values_mut().filter(|disk| disk.node_id == node_id);
                disks.for_each(|disk| set_draining(disk, is_draining));
            }
            Self::RemoveNode(node_id) => {
                if !map.is_node_empty(node_id) {
                    return Err(Rejection::NotEmpty);
                }
                counters.remove_disks(map, |_, disk| disk.node_id == node_id);
                map.nodes.remove(&node_id);
            }
            Self::UpdateDisk(DiskReport { disk_id, space, has_failed }) => {
                map.disks
                    .entry(disk_id)
                    .and_modify(|disk| (disk.space, disk.has_failed) = (space, has_failed));
            }
            Self::DrainDisk(disk_id) => {
                map.disks.entry(disk_id).and_modify(|disk| set_draining(disk, true));
            }
            Self::MarkDiskLost(disk_id) => {
                if let Some(disk) =
                    map.disks.get_mut(&disk_id).filter(|disk| disk.provides_redundancy())
                {
                    disk.state = DiskState::Lost;
                }
            }
            Self::RemoveDisk(disk_id) => {
                if map.disks.get(&disk_id).is_some_and(|disk| disk.state != DiskState::Evacuated) {
                    return Err(Rejection::NotEmpty);
                }
                counters.remove_disks(map, |id, _| id == disk_id);
            }
            Self::SetReplicas(group_id, voters) => {
                if let Some(replicas) = map.groups.get_mut(usize::from(group_id.0)) {
                    *replicas = voters;
                }
            }
            Self::SetReclamationHold(reason) => map.reclamation_hold = reason,
        }
        Ok(())
    }
}

/// Cancelling a drain leaves `state` alone. The disk's node then registers a new incarnation.
fn set_draining(disk: &mut DiskEntry, is_draining: bool) {
    disk.is_draining = is_draining;
    if is_draining && disk.state == DiskState::Active {
        disk.state = DiskState::Draining;
    }
}

pub fn mark_evacuated(map: &mut ClusterMap, disk_id: DiskId, incarnation: u32) {
    if let Some(disk) = map.disks.get_mut(&disk_id)
        && disk.incarnation == incarnation
        && disk.state != DiskState::Active
    {
        disk.state = DiskState::Evacuated;
    }
}
