//! Describes each node, and derives problems from its state, its own reports and its clock.

use std::collections::BTreeMap;
use std::time::Duration;

use groupstore_consensus::protocol::NodeStatus;
use groupstore_controller::{ClusterMap, DiskSpace, NodeDescriptor, NodeEntry, Role, find_leaders};
use groupstore_types::NodeId;
use serde::Serialize;

use super::disk_report::DiskSummary;
use super::node_health::NodeHealth;
use super::report::{ClusterReport, Health};

const MAX_CLOCK_OFFSET: Duration = Duration::from_secs(30);

#[derive(Serialize)]
pub struct NodeReport {
    pub node_id: NodeId,
    #[serde(flatten)]
    pub descriptor: NodeDescriptor,
    pub state: &'static str,
    pub is_slow: bool,
    /// What stopping this node now could cause. `None` if it may be stopped.
    pub stop_risk: Option<&'static str>,
    pub metrics_address: Option<String>,
    /// `None` unless this is an index node.
    pub index_disk: Option<DiskSummary>,
    pub replica_count: usize,
    pub leader_count: usize,
    /// `None` unless this is an index node that answers.
    pub index_space: Option<DiskSpace>,
    pub disks: Vec<DiskSummary>,
}

impl NodeReport {
    pub fn is_running(&self) -> bool {
        !matches!(self.state, "superseded" | "down" | "unreachable")
    }
}

/// The nodes with the role of `node_id` that registered after it.
pub fn list_newer_nodes(map: &ClusterMap, node_id: NodeId) -> impl Iterator<Item = &NodeEntry> {
    let node = &map.nodes[&node_id];
    let others = map.list_nodes(node.role).map(|(_, other)| other);
    others.filter(|other| other.registered_version > node.registered_version)
}

impl ClusterReport {
    pub(super) fn add_nodes(
        &mut self,
        map: &ClusterMap,
        statuses: &[NodeStatus],
        answers: &BTreeMap<NodeId, NodeHealth>,
    ) {
        let leaders = find_leaders(statuses);
        for (&node_id, node) in &map.nodes {
            let answer = answers.get(&node_id);
            self.nodes.push(NodeReport {
                node_id,
                descriptor: node.descriptor.clone(),
                state: match (node.is_up, node.is_draining) {
                    (false, _) if map.is_superseded(node_id) => "superseded",
                    (false, _) => "down",
                    (true, _) if answer.is_none() => "unreachable",
                    (true, _)
                        if node.role == Role::Gateway
                            && answer.is_some_and(|answer| answer.is_stopping) =>
                    {
                        "stopping"
                    }
                    (true, true) if map.is_node_empty(node_id) => "drained",
                    (true, true) => "draining",
                    (true, false) => "up",
                },
                is_slow: false,
                metrics_address: answer.and_then(|answer| answer.metrics_address.clone()),
                stop_risk: None,
                index_disk: None,
                replica_count: map.count_replicas(node_id),
                leader_count: leaders
                    .values()
                    .filter(|leader| leader.leader_id == Some(node_id))
                    .count(),
                index_space: None,
                disks: Vec::new(),
            });
        }
        self.nodes.sort_by_cached_key(|NodeReport { descriptor: node, .. }| {
            (node.role as u8, node.name.len(), node.name.clone())
        });
        self.map_version = Some(map.version);
        let replica_count = usize::from(map.settings.index_replica_count);
        let short_groups = (self.groups.iter().zip(&map.groups))
            .filter(|(group, recorded)| group.voters.len().min(recorded.len()) < replica_count);
        self.add_problem_list(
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

    pub(super) fn add_node_health(
        &mut self,
        map: &ClusterMap,
        nodes: &BTreeMap<NodeId, NodeHealth>,
    ) {
        for (node_id, health) in nodes {
            self.archive_lag_ms = self.archive_lag_ms.max(health.archive_lag_ms);
            for problem in &health.problems {
                let name = &map.nodes[node_id].name;
                self.add_problem(Health::Degraded, format!("{name}: {problem}"));
            }
        }
        let is_serving = |node_id| nodes.get(&node_id).is_some_and(|health| !health.is_stopping);
        if !map.list_nodes(Role::Gateway).any(|(node_id, _)| is_serving(node_id)) {
            self.add_problem(Health::Unavailable, "no gateway answers".into());
        }
        self.add_wrong_clocks(map, nodes);
    }

    fn add_wrong_clocks(&mut self, map: &ClusterMap, nodes: &BTreeMap<NodeId, NodeHealth>) {
        let mut offsets = Vec::from_iter(nodes.values().map(|node| node.clock_offset_ms));
        offsets.sort();
        let Some(median_ms) = offsets.get(offsets.len() / 2) else { return };
        for (node_id, node) in nodes {
            let error_ms = node.clock_offset_ms - median_ms;
            let error = Duration::from_secs(error_ms.unsigned_abs() / 1000);
            if error > MAX_CLOCK_OFFSET {
                let description = format!(
                    "{}: its clock is {} {} the median of all nodes",
                    map.nodes[node_id].name,
                    humantime::format_duration(error),
                    if error_ms > 0 { "ahead of" } else { "behind" },
                );
                self.add_problem(Health::Degraded, description);
            }
        }
    }
}
