//! Describes each disk, and derives from them what is at risk and whether uploads have space.

use std::collections::{BTreeMap, BTreeSet};

use groupstore_consensus::store::SpaceLevel;
use groupstore_controller::{
    ClusterMap, DiskEntry, DiskLocation, DiskLocations, DiskSpace, DiskState, IndexSpaces, Role,
};
use groupstore_types::{DiskId, NodeId};
use serde::Serialize;

use super::disk_latency::Latency;
use super::disks::DiskHealth;
use super::node_health::NodeHealth;
use super::node_report::{NodeReport, list_newer_nodes};
use super::report::{ClusterReport, Health};

/// Less than this fraction of free space is a problem.
const LOW_SPACE_DIVISOR: u64 = 10;
/// A storage disk is full once it cannot take a copy of the longest chunk.
const MIN_WRITABLE_BYTES: u64 = 4 << 20;

/// From the most to the least urgent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum DiskCondition {
    Failed,
    Lost,
    Full,
    Slow,
    /// Its node does not answer, or a new identity has taken the node's address.
    Unreachable,
    /// It may lack fragments, until every shard has checked it.
    Unverified,
    Draining,
    Evacuated,
    Active,
}

#[derive(Serialize)]
pub struct DiskSummary {
    /// `None` for an index node's disk.
    pub disk_id: Option<DiskId>,
    pub state: DiskState,
    pub has_failed: bool,
    /// The most urgent one that applies.
    pub condition: DiskCondition,
    #[serde(flatten)]
    pub location: Option<DiskLocation>,
    pub write_latency: Option<Latency>,
    pub sync_latency: Option<Latency>,
    /// `None` unless the disk works and its node answers.
    #[serde(flatten)]
    pub space: Option<DiskSpace>,
    #[serde(skip)]
    pub accepts_uploads: bool,
}

/// What the nodes and the controller have answered about the disks.
pub struct DiskAnswers<'a> {
    pub nodes: &'a BTreeMap<NodeId, NodeHealth>,
    pub recorded_locations: &'a BTreeMap<NodeId, DiskLocations>,
    pub index_spaces: &'a IndexSpaces,
    /// Whether every failed disk is lost, and each shard has counted the chunks that this affects.
    pub are_degraded_chunks_counted: bool,
}

fn is_space_low(space: DiskSpace) -> bool {
    space.free_bytes < space.capacity_bytes / LOW_SPACE_DIVISOR
}

impl DiskSummary {
    /// Describes an active disk, about which only `health` and `recorded_location` are known.
    fn new(health: Option<&DiskHealth>, recorded_location: Option<&DiskLocation>) -> Self {
        Self {
            disk_id: None,
            state: DiskState::Active,
            has_failed: false,
            condition: health.map_or(DiskCondition::Unreachable, |_| DiskCondition::Active),
            location: health.map(|health| &health.location).or(recorded_location).cloned(),
            write_latency: health.and_then(|health| health.write_latency),
            sync_latency: health.and_then(|health| health.sync_latency),
            space: None,
            accepts_uploads: false,
        }
    }

    pub fn format_id(&self) -> String {
        self.disk_id.map_or("index".into(), |disk_id| disk_id.to_string())
    }

    pub fn add_condition(&mut self, condition: DiskCondition) {
        self.condition = self.condition.min(condition);
    }
}

impl DiskAnswers<'_> {
    fn describe_index_disk(&self, node_id: NodeId) -> DiskSummary {
        let health = self.nodes.get(&node_id).and_then(|node| node.disks.first());
        let location = self.recorded_locations.get(&node_id).and_then(|all| all.values().next());
        let mut summary = DiskSummary::new(health, location);
        summary.space = self.index_spaces.0.get(&node_id).copied();
        if let Some(DiskSpace { capacity_bytes, free_bytes }) = summary.space
            && SpaceLevel::from_space(capacity_bytes, free_bytes) > SpaceLevel::Normal
        {
            summary.add_condition(DiskCondition::Full);
        }
        summary
    }

    fn describe_storage_disk(
        &self,
        map: &ClusterMap,
        disk_id: DiskId,
        disk: &DiskEntry,
    ) -> DiskSummary {
        let DiskEntry { node_id, directory_id, state, has_failed, .. } = *disk;
        let health = (self.nodes.get(&node_id))
            .and_then(|node| node.disks.iter().find(|health| health.directory_id == directory_id));
        let location = self.recorded_locations.get(&node_id).and_then(|all| all.get(&directory_id));
        let is_replaced = list_newer_nodes(map, node_id)
            .any(|newer| newer.address == map.nodes[&node_id].address);
        let is_working = health.is_some() && map.is_disk_available(disk) && !is_replaced;
        let is_full = (health.and_then(|health| health.writable_bytes))
            .is_some_and(|byte_count| byte_count < MIN_WRITABLE_BYTES);
        let condition = match state {
            DiskState::Evacuated => DiskCondition::Evacuated,
            DiskState::Lost => DiskCondition::Lost,
            _ if has_failed => DiskCondition::Failed,
            _ if !is_working => DiskCondition::Unreachable,
            DiskState::Draining => DiskCondition::Draining,
            DiskState::Active if is_full => DiskCondition::Full,
            DiskState::Active => DiskCondition::Active,
        };
        DiskSummary {
            disk_id: Some(disk_id),
            state,
            has_failed,
            condition,
            // The capacity is 0 until the disk's first heartbeat.
            space: Some(disk.space).filter(|space| is_working && space.capacity_bytes > 0),
            accepts_uploads: condition == DiskCondition::Active,
            ..DiskSummary::new(health, location)
        }
    }
}

impl NodeReport {
    /// The storage disks, or the index disk.
    pub fn list_disks(&self) -> impl Iterator<Item = &DiskSummary> {
        self.index_disk.iter().chain(&self.disks)
    }

    pub fn describe_disk(&self, disk: &DiskSummary) -> String {
        let location = match &disk.location {
            Some(DiskLocation { directory, device: Some(device) }) => {
                format!(" ({directory}, on {device})")
            }
            Some(DiskLocation { directory, device: None }) => format!(" ({directory})"),
            None => String::new(),
        };
        format!("{} on {}{location}", disk.format_id(), self.descriptor.name)
    }
}

impl ClusterReport {
    pub fn list_disks(&self) -> impl Iterator<Item = (&NodeReport, &DiskSummary)> {
        self.nodes.iter().flat_map(|node| node.list_disks().map(move |disk| (node, disk)))
    }

    pub fn describe_disk(&self, disk_id: DiskId) -> String {
        let found = self.list_disks().find(|(_, disk)| disk.disk_id == Some(disk_id));
        found.map_or(disk_id.to_string(), |(node, disk)| node.describe_disk(disk))
    }

    /// Counts the failure domains with a disk that takes uploads and for which `is_counted` is true.
    pub(super) fn count_writable_domains(
        &self,
        is_counted: impl Fn(&NodeReport, &DiskSummary) -> bool,
    ) -> usize {
        let disks =
            self.list_disks().filter(|(node, disk)| disk.accepts_uploads && is_counted(node, disk));
        BTreeSet::from_iter(disks.map(|(node, _)| node.descriptor.get_failure_domain())).len()
    }

    pub(super) fn add_disks(&mut self, map: &ClusterMap, answers: &DiskAnswers) {
        for node in &mut self.nodes {
            node.disks = (map.list_disks(node.node_id))
                .map(|(disk_id, disk)| answers.describe_storage_disk(map, disk_id, disk))
                .collect();
            if node.descriptor.role == Role::Index {
                node.index_disk = Some(answers.describe_index_disk(node.node_id));
                node.index_space = answers.index_spaces.0.get(&node.node_id).copied();
            }
        }
        self.add_redundancy(map, answers.are_degraded_chunks_counted);
        for (condition, title) in [
            (DiskCondition::Failed, "failed disks"),
            (DiskCondition::Lost, "lost disks under repair"),
            (DiskCondition::Full, "full disks"),
        ] {
            let disks = self.list_disks().filter(|(_, disk)| disk.condition == condition);
            let descriptions = disks.map(|(node, disk)| node.describe_disk(disk)).collect();
            self.add_problem_list(Health::Degraded, title, descriptions);
        }
        self.add_storage_space(map);
        self.add_index_space(map, answers.index_spaces);
    }

    fn add_redundancy(&mut self, map: &ClusterMap, are_degraded_chunks_counted: bool) {
        use DiskCondition::{Failed, Lost, Unreachable};
        let parity_count = usize::from(map.settings.parity_count);
        let failed_disks = self.list_disks().filter(|(_, disk)| {
            disk.disk_id.is_some() && matches!(disk.condition, Failed | Lost | Unreachable)
        });
        let failed_domains = failed_disks.map(|(node, _)| node.descriptor.get_failure_domain());
        let failed_count = BTreeSet::from_iter(failed_domains).len();
        self.tolerated_storage_failures = parity_count.saturating_sub(failed_count);
        // A complete count reports the unreadable chunks itself.
        if failed_count > parity_count && !are_degraded_chunks_counted {
            let consequence = "so some objects may be unreadable";
            self.add_problem(
                Health::Unavailable,
                format!("{failed_count} failure domains have unavailable disks, {consequence}"),
            );
        }
        if map.is_repair_suspended() {
            let description = "repair is suspended, because this may be a network partition; use \
                               `groupstore admin drain` on nodes that will not return";
            self.add_problem(Health::Degraded, description.into());
        }
    }

    fn add_storage_space(&mut self, map: &ClusterMap) {
        let required_count = usize::from(map.settings.parity_count) + 1;
        let writable_count = self.count_writable_domains(|_, _| true);
        if writable_count < required_count {
            let description = format!(
                "uploads are refused: they need {required_count} failure domains with a disk that \
                 works and is not full, and the cluster has {writable_count}"
            );
            self.add_problem(Health::Unavailable, description);
        }
        let disks = self.nodes.iter().flat_map(|node| &node.disks);
        let active_disks = disks.filter(|disk| disk.state == DiskState::Active);
        self.space = Some(active_disks.filter_map(|disk| disk.space).sum());
        if self.space.is_some_and(is_space_low) {
            self.add_problem(
                Health::Degraded,
                format!("less than {}% of the capacity is free", 100 / LOW_SPACE_DIVISOR),
            );
        }
        if let Some(reason) = &map.reclamation_hold {
            self.add_problem(Health::Degraded, format!("reclamation is on hold: {reason}"));
        }
    }

    fn add_index_space(&mut self, map: &ClusterMap, spaces: &IndexSpaces) {
        let low_nodes = self.nodes.iter().filter(|node| node.index_space.is_some_and(is_space_low));
        self.add_problem_list(
            Health::Degraded,
            &format!("index nodes with less than {}% free space", 100 / LOW_SPACE_DIVISOR),
            low_nodes.map(|node| node.descriptor.name.clone()).collect(),
        );
        if is_index_full(map, spaces) {
            self.add_problem(
                Health::Unavailable,
                "uploads are refused, because index disks are full".into(),
            );
        }
    }
}

/// Whether some shard refuses uploads for lack of space.
pub fn is_index_full(map: &ClusterMap, spaces: &IndexSpaces) -> bool {
    map.groups.iter().skip(1).any(|voters| spaces.is_out_of_space(map, voters))
}
