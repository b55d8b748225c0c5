//! Turns heartbeats, and their absence, into map changes. Performs no I/O.
//!
//! Silence is counted in passes that confirmed leadership, not in elapsed time, so a leader that
//! was paused or has just been elected marks no node down.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use groupstore_types::{DiskId, NodeId};
use tokio::time::Instant;

use crate::heartbeat::Heartbeat;
use crate::{ClusterMap, DiskReport, DiskState, MapChange, NodeEntry, Role};

pub const PASSES_PER_TIMEOUT: u32 = 10;
/// Longer than the heartbeat interval. An index node that has a successor is down after this many.
const PASSES_PER_HEARTBEAT_GAP: u32 = 3;
/// Free space is republished when some disk's has changed by this fraction of its capacity.
const SPACE_STEP_DIVISOR: u64 = 50;

/// Measures for how long each key has been in a set without interruption.
pub struct Timers<K>(BTreeMap<K, Instant>);

impl<K> Default for Timers<K> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Ord + Copy> Timers<K> {
    pub fn set_keys(&mut self, keys: impl Iterator<Item = K>) {
        let now = Instant::now();
        self.0 = keys.map(|key| (key, self.0.get(&key).copied().unwrap_or(now))).collect();
    }

    pub fn has_elapsed(&self, key: K, delay: Duration) -> bool {
        self.0.get(&key).is_some_and(|start| start.elapsed() >= delay)
    }
}

#[derive(Default)]
pub struct LivenessTracker {
    down_nodes: Timers<NodeId>,
    unavailable_disks: Timers<DiskId>,
    /// The remaining fields cover the current period of leadership.
    pass_count: u32,
    last_heartbeats: BTreeMap<NodeId, LastHeartbeat>,
}

#[derive(Default)]
struct LastHeartbeat {
    registered_version: u64,
    missed_pass_count: u32,
    disks: Option<Vec<DiskReport>>,
}

/// Whether another index node has since registered at the address of `node`. Until `node` is down,
/// passes over the index wait for it, and each change of leader restarts its timeout.
fn has_successor(map: &ClusterMap, node: &NodeEntry) -> bool {
    let is_successor = |other: &NodeEntry| {
        other.registered_version > node.registered_version && other.address == node.address
    };
    node.role == Role::Index && map.list_nodes(Role::Index).any(|(_, other)| is_successor(other))
}

impl LivenessTracker {
    /// Every index node calls this, so that a change of leader does not restart the repair delay.
    pub fn observe_map(&mut self, map: &ClusterMap) {
        self.down_nodes.set_keys(map.list_down_nodes());
        // The delay restarts when a suspension ends, because a partition heals node by node.
        let is_suspended = map.is_repair_suspended();
        let disks = map
            .disks
            .iter()
            .filter(|(_, disk)| disk.has_failed || !is_suspended && !map.is_disk_available(disk));
        self.unavailable_disks.set_keys(disks.map(|(disk_id, _)| *disk_id));
    }

    pub fn forget_heartbeats(&mut self) {
        self.pass_count = 0;
        self.last_heartbeats.clear();
    }

    /// The nodes that have just completed another timeout without a heartbeat.
    pub fn list_timed_out_nodes(&self) -> impl Iterator<Item = NodeId> {
        let nodes = self.last_heartbeats.iter();
        nodes
            .filter(|(_, last)| (last.missed_pass_count + 1).is_multiple_of(PASSES_PER_TIMEOUT))
            .map(|(id, _)| *id)
    }

    pub fn plan_changes(
        &mut self,
        map: &ClusterMap,
        mut heartbeats: BTreeMap<NodeId, Heartbeat>,
        repair_delay: Duration,
    ) -> Vec<MapChange> {
        self.pass_count += 1;
        self.last_heartbeats.retain(|node_id, _| map.nodes.contains_key(node_id));
        let mut changes = Vec::new();
        let mut silent_nodes = BTreeSet::new();
        for (&node_id, node) in &map.nodes {
            let last = self.last_heartbeats.entry(node_id).or_default();
            last.missed_pass_count += 1;
            // An earlier process's report would undo what the registration said about the disks.
            let is_current =
                |heartbeat: &Heartbeat| heartbeat.known_version >= node.registered_version;
            let disks =
                heartbeats.remove(&node_id).filter(is_current).map(|heartbeat| heartbeat.disks);
            let has_heartbeat = disks.is_some();
            if has_heartbeat || last.registered_version != node.registered_version {
                *last = LastHeartbeat {
                    registered_version: node.registered_version,
                    missed_pass_count: 0,
                    disks,
                };
            }
            let is_silent = last.missed_pass_count >= PASSES_PER_TIMEOUT
                || last.missed_pass_count >= PASSES_PER_HEARTBEAT_GAP && has_successor(map, node);
            if node.is_up && is_silent || !node.is_up && has_heartbeat {
                changes.push(MapChange::SetLiveness { node_id, is_up: has_heartbeat });
            } else if is_silent {
                silent_nodes.insert(node_id);
            }
        }
        changes.extend(self.plan_disk_updates(map));
        changes.extend(self.plan_disk_removals(map, &silent_nodes, repair_delay));
        let is_obsolete = |node_id: &NodeId| match map.nodes[node_id].role {
            Role::Gateway => self.down_nodes.has_elapsed(*node_id, repair_delay),
            _ => map.is_superseded(*node_id) && map.is_node_empty(*node_id),
        };
        changes.extend(silent_nodes.into_iter().filter(is_obsolete).map(MapChange::RemoveNode));
        changes
    }

    /// Publishes all disks together, so the map changes no more often in a large cluster.
    fn plan_disk_updates(&self, map: &ClusterMap) -> impl Iterator<Item = MapChange> {
        let reports = self.last_heartbeats.values().flat_map(|last| last.disks.iter().flatten());
        let changed =
            reports.filter_map(|report| Some((report, map.disks.get(&report.disk_id)?))).filter(
                |(report, disk)| (report.space, report.has_failed) != (disk.space, disk.has_failed),
            );
        let is_significant = changed.clone().any(|(report, disk)| {
            let change_bytes = report.space.free_bytes.abs_diff(disk.space.free_bytes);
            report.has_failed != disk.has_failed
                || disk.space.capacity_bytes == 0
                || self.pass_count.is_multiple_of(PASSES_PER_TIMEOUT)
                    && (change_bytes > report.space.capacity_bytes / SPACE_STEP_DIVISOR
                        || (report.space.free_bytes == 0) != (disk.space.free_bytes == 0))
        });
        changed.filter(move |_| is_significant).map(|(report, _)| MapChange::UpdateDisk(*report))
    }

    fn plan_disk_removals(
        &self,
        map: &ClusterMap,
        silent_nodes: &BTreeSet<NodeId>,
        repair_delay: Duration,
    ) -> impl Iterator<Item = MapChange> {
        map.disks.iter().filter_map(move |(&disk_id, disk)| {
            let is_overdue = self.unavailable_disks.has_elapsed(disk_id, repair_delay);
            let is_lost = if silent_nodes.contains(&disk.node_id) {
                is_overdue || map.is_superseded(disk.node_id)
            } else {
                is_overdue && disk.has_failed
            };
            let reports = self.last_heartbeats[&disk.node_id].disks.as_ref();
            let is_absent = || {
                reports
                    .is_some_and(|reports| reports.iter().all(|report| report.disk_id != disk_id))
            };
            if disk.provides_redundancy() {
                is_lost.then_some(MapChange::MarkDiskLost(disk_id))
            } else {
                (disk.state == DiskState::Evacuated && is_absent())
                    .then_some(MapChange::RemoveDisk(disk_id))
            }
        })
    }
}
