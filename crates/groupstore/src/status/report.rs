//! The state of a cluster, and its health. The page, the command and the alerts all show this.

use std::collections::{BTreeMap, BTreeSet};

use groupstore_consensus::protocol::NodeStatus;
use groupstore_controller::{
    ClusterMap, DiskSpace, DiskState, IndexSpaces, NodeDescriptor, NodeEntry, Role, find_leaders,
};
use groupstore_feed::SubscriptionStatus;
use groupstore_maintenance::MaintenanceStatus;
use groupstore_types::{DiskId, NodeId};
use serde::Serialize;

use super::disks::DiskHealth;
use super::groups::GroupReport;
use super::node_health::NodeHealth;
use super::sample::Activity;
use super::usage::BucketReport;

/// A problem names at most this many shards.
const MAX_LISTED_SHARD_COUNT: usize = 8;
/// Less than this fraction of free space is a problem.
const LOW_SPACE_DIVISOR: u64 = 10;

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Health {
    #[default]
    Healthy,
    Degraded,
    /// Some requests fail.
    Unavailable,
}

#[derive(Default, Serialize)]
pub struct ClusterReport {
    pub health: Health,
    pub problems: Vec<String>,
    /// `None` if no index node has a map.
    pub map_version: Option<u64>,
    /// How many more failure domains can fail before an object may be unreadable.
    pub tolerated_storage_failures: usize,
    /// How many more index nodes can fail before a group may lose its quorum.
    pub tolerated_index_failures: usize,
    #[serde(flatten)]
    pub space: DiskSpace,
    pub maintenance: MaintenanceStatus,
    /// The notifications and replications.
    pub feeds: Vec<SubscriptionStatus>,
    /// `None` if the usage is unknown.
    pub buckets: Option<Vec<BucketReport>>,
    pub nodes: Vec<NodeReport>,
    pub groups: Vec<GroupReport>,
    #[serde(skip)]
    pub activity: ClusterActivity,
}

/// Rates over the last few seconds.
#[derive(Default, Serialize)]
pub struct ClusterActivity {
    pub total: Activity,
    /// The nodes that answer.
    pub nodes: BTreeMap<NodeId, Activity>,
}

#[derive(Serialize)]
pub struct NodeReport {
    pub node_id: NodeId,
    #[serde(flatten)]
    pub descriptor: NodeDescriptor,
    pub state: &'static str,
    pub is_slow: bool,
    pub metrics_address: Option<String>,
    /// `None` unless this is an index node that answers.
    pub index_disk: Option<DiskHealth>,
    pub replica_count: usize,
    pub leader_count: usize,
    /// `None` unless this is an index node that answers.
    pub index_space: Option<DiskSpace>,
    pub disks: Vec<DiskSummary>,
}

#[derive(Serialize)]
pub struct DiskSummary {
    pub disk_id: DiskId,
    pub state: DiskState,
    pub has_failed: bool,
    /// `None` if the node does not answer, or runs without the disk.
    #[serde(flatten)]
    pub health: Option<DiskHealth>,
    #[serde(flatten)]
    pub space: DiskSpace,
}

fn is_space_low(space: DiskSpace) -> bool {
    space.free_bytes < space.capacity_bytes / LOW_SPACE_DIVISOR
}

/// The nodes with the role of `node_id` that registered after it.
fn list_newer_nodes(map: &ClusterMap, node_id: NodeId) -> impl Iterator<Item = &NodeEntry> {
    let node = &map.nodes[&node_id];
    let others = map.list_nodes(node.role).map(|(_, other)| other);
    others.filter(|other| other.registered_version > node.registered_version)
}

impl ClusterReport {
    pub(super) fn add_problem(&mut self, health: Health, description: String) {
        self.health = self.health.max(health);
        self.problems.push(description);
    }

    pub fn describe_disk(&self, disk_id: DiskId) -> String {
        for node in &self.nodes {
            if let Some(disk) = node.disks.iter().find(|disk| disk.disk_id == disk_id) {
                let location = match &disk.health {
                    Some(DiskHealth { directory, device: Some(device), .. }) => {
                        format!(" ({directory}, on {device})")
                    }
                    Some(DiskHealth { directory, .. }) => format!(" ({directory})"),
                    None => String::new(),
                };
                return format!("{disk_id} on {}{location}", node.descriptor.name);
            }
        }
        disk_id.to_string()
    }

    /// Does nothing if `items` is empty.
    fn add_problem_list(&mut self, health: Health, title: &str, items: Vec<String>) {
        if !items.is_empty() {
            self.add_problem(health, format!("{title}: {}", items.join(", ")));
        }
    }

    fn add_shard_list(&mut self, health: Health, title: &str, mut names: Vec<String>) {
        if names.len() > MAX_LISTED_SHARD_COUNT {
            let omitted_count = names.split_off(MAX_LISTED_SHARD_COUNT - 1).len();
            names.push(format!("and {omitted_count} more"));
        }
        self.add_problem_list(health, title, names);
    }

    pub(super) fn add_groups(&mut self, groups: Vec<GroupReport>) {
        if groups.is_empty() {
            self.add_problem(
                Health::Unavailable,
                "the index nodes hold no replicas; run `groupstore cluster init`".into(),
            );
        }
        let blocked = groups.iter().filter(|group| group.leader.is_none());
        self.add_shard_list(
            Health::Unavailable,
            "shards without a quorum",
            blocked.map(|group| group.name.clone()).collect(),
        );
        let is_degraded = |group: &&GroupReport| {
            group.leader.is_some() && 2 * group.tolerated_failures + 2 < group.voters.len()
        };
        if let count @ 1.. = groups.iter().filter(is_degraded).count() {
            self.add_problem(
                Health::Degraded,
                format!("{count} of {} Raft groups lack a working voter", groups.len()),
            );
        }
        self.tolerated_index_failures =
            groups.iter().map(|group| group.tolerated_failures).min().unwrap_or(0);
        self.groups = groups;
    }

    pub(super) fn add_nodes(
        &mut self,
        map: &ClusterMap,
        statuses: &[NodeStatus],
        answers: &BTreeMap<NodeId, NodeHealth>,
    ) {
        let leaders = find_leaders(statuses);
        for (&node_id, node) in &map.nodes {
            let answer = answers.get(&node_id);
            let disk_health = answer.map_or(&[][..], |answer| &answer.disks);
            self.nodes.push(NodeReport {
                node_id,
                descriptor: node.descriptor.clone(),
                state: match (node.is_up, node.is_draining) {
                    (false, _) if map.is_superseded(node_id) => "superseded",
                    (false, _) => "down",
                    (true, _) if answer.is_none() => "unreachable",
                    (true, true) if map.is_node_empty(node_id) => "drained",
                    (true, true) => "draining",
                    (true, false) => "up",
                },
                is_slow: false,
                metrics_address: answer.and_then(|answer| answer.metrics_address.clone()),
                index_disk: disk_health.first().filter(|_| node.role == Role::Index).cloned(),
                replica_count: map.count_replicas(node_id),
                leader_count: leaders
                    .values()
                    .filter(|leader| leader.leader_id == Some(node_id))
                    .count(),
                index_space: None,
                disks: (map.list_disks(node_id))
                    .map(|(disk_id, disk)| DiskSummary {
                        disk_id,
                        state: disk.state,
                        has_failed: disk.has_failed,
                        health: disk_health
                            .iter()
                            .find(|health| health.directory_id == disk.directory_id)
                            .cloned(),
                        space: disk.space,
                    })
                    .collect(),
            });
        }
        self.nodes.sort_by_cached_key(|NodeReport { descriptor: node, .. }| {
            (node.role as u8, node.name.len(), node.name.clone())
        });
        self.map_version = Some(map.version);
        let replica_count = usize::from(map.settings.index_replica_count);
        let short_groups = (self.groups.iter().zip(&map.groups))
            .filter(|(group, recorded)| group.voters.len().min(recorded.len()) < replica_count);
        self.add_shard_list(
            Health::Degraded,
            &format!("shards with fewer than {replica_count} voters"),
            short_groups.map(|(group, _)| group.name.clone()).collect(),
        );
        // A wiped node's old identity counts as up until its heartbeats time out.
        let replaced_nodes = map.nodes.iter().filter(|(node_id, node)| {
            !map.is_node_empty(**node_id)
                && list_newer_nodes(map, **node_id)
                    .any(|newer| newer.name == node.name || newer.address == node.address)
        });
        self.add_problem_list(
            Health::Degraded,
            "nodes that await repair, because a new identity has their name or address",
            replaced_nodes.map(|(_, node)| node.name.clone()).collect(),
        );
        for (state, title) in [("down", "nodes down"), ("unreachable", "nodes that do not answer")]
        {
            let nodes = self.nodes.iter().filter(|node| node.state == state);
            let names = nodes.map(|node| node.descriptor.name.clone()).collect();
            self.add_problem_list(Health::Degraded, title, names);
        }
    }

    /// Describes the running repair or drain, if there is one.
    pub fn describe_repair(&self) -> Option<String> {
        let progress = self.maintenance.repair?;
        let is_evacuating =
            |disk: &DiskSummary| matches!(disk.state, DiskState::Lost | DiskState::Draining);
        let nodes = self.nodes.iter().filter(|node| node.disks.iter().any(is_evacuating));
        let names = Vec::from_iter(nodes.map(|node| node.descriptor.name.as_str())).join(", ");
        let remainder = match progress.remaining_count {
            0 => "scanning the index for more".into(),
            count => format!("at least {count} to go"),
        };
        Some(format!("{} chunks moved off {names}; {remainder}", progress.done_count))
    }

    pub(super) fn add_index_spaces(&mut self, map: &ClusterMap, spaces: &IndexSpaces) {
        for node in &mut self.nodes {
            node.index_space = spaces.0.get(&node.node_id).copied();
        }
        let low_nodes = self.nodes.iter().filter(|node| node.index_space.is_some_and(is_space_low));
        self.add_problem_list(
            Health::Degraded,
            &format!("index nodes with less than {}% free space", 100 / LOW_SPACE_DIVISOR),
            low_nodes.map(|node| node.descriptor.name.clone()).collect(),
        );
        if map.groups.iter().skip(1).any(|voters| spaces.is_out_of_space(map, voters)) {
            self.add_problem(
                Health::Unavailable,
                "uploads are refused, because index disks are full".into(),
            );
        }
    }

    pub(super) fn add_maintenance(&mut self, map: &ClusterMap, maintenance: MaintenanceStatus) {
        for problem in maintenance.list_problems(map) {
            let health =
                if problem.fails_requests { Health::Unavailable } else { Health::Degraded };
            self.add_problem(health, problem.description);
        }
        self.tolerated_storage_failures =
            self.tolerated_storage_failures.min(maintenance.count_tolerated_failures(map));
        self.maintenance = maintenance;
    }

    pub(super) fn add_storage(&mut self, map: &ClusterMap, answers: &BTreeMap<NodeId, NodeHealth>) {
        let parity_count = usize::from(map.settings.parity_count);
        let mut failed_domains = BTreeSet::new();
        let mut writable_domains = BTreeSet::new();
        let mut failed_disks = Vec::new();
        let mut lost_disks = Vec::new();
        for (disk_id, disk) in
            map.disks.iter().filter(|(_, disk)| disk.state != DiskState::Evacuated)
        {
            let describe_disk = || self.describe_disk(*disk_id);
            if disk.state == DiskState::Lost {
                lost_disks.push(describe_disk());
            } else if disk.has_failed {
                failed_disks.push(describe_disk());
            }
            let is_replaced = list_newer_nodes(map, disk.node_id)
                .any(|newer| newer.address == map.nodes[&disk.node_id].address);
            let is_available = map.is_disk_available(disk) && answers.contains_key(&disk.node_id);
            if is_replaced || !disk.provides_redundancy() || !is_available {
                failed_domains.insert(map.get_failure_domain(disk));
            } else if disk.state == DiskState::Active {
                writable_domains.insert(map.get_failure_domain(disk));
            }
        }
        self.tolerated_storage_failures = parity_count.saturating_sub(failed_domains.len());
        self.space = map.sum_active_space();
        self.add_problem_list(Health::Degraded, "failed disks", failed_disks);
        self.add_problem_list(Health::Degraded, "lost disks under repair", lost_disks);
        if let count = writable_domains.len()
            && count <= parity_count
        {
            self.add_problem(
                Health::Unavailable,
                format!(
                    "writes need {} failure domains, but {count} are writable",
                    parity_count + 1
                ),
            );
        }
        if let count = failed_domains.len()
            && count > parity_count
        {
            self.add_problem(Health::Unavailable, format!("{count} failure domains have unavailable disks, so some objects may be unreadable"));
        }
        if map.is_repair_suspended() {
            self.add_problem(Health::Degraded, "repair is suspended, because this may be a network partition; use `groupstore admin drain` on nodes that will not return".into());
        }
        if is_space_low(self.space) {
            self.add_problem(
                Health::Degraded,
                format!("less than {}% of the capacity is free", 100 / LOW_SPACE_DIVISOR),
            );
        }
        if let Some(reason) = &map.reclamation_hold {
            self.add_problem(Health::Degraded, format!("reclamation is on hold: {reason}"));
        }
    }
}
