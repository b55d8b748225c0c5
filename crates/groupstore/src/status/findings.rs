//! Derives problems from what the nodes measure: failing requests, slow disks and wrong clocks.

use std::collections::BTreeMap;
use std::time::Duration;

use groupstore_controller::{ClusterMap, Role};
use groupstore_types::NodeId;

use super::format_seconds;
use super::node_health::NodeHealth;
use super::report::{ClusterReport, Health};
use super::sample::Activity;

/// The cluster is unavailable while more than this share of requests is refused or fails.
const MAX_FAILED_REQUEST_SHARE: f64 = 0.01;
/// A disk is slow if its syncs exceed those of its role's typical disk by both of these.
const SLOW_SYNC_FACTOR: f64 = 3.0;
const SLOW_SYNC_MARGIN_SECONDS: f64 = 0.025;
/// A PUT waits for up to four syncs, so at this latency it misses its deadline on any disk.
const MAX_SYNC_SECONDS: f64 = 0.4;
const MAX_CLOCK_OFFSET: Duration = Duration::from_secs(30);

impl ClusterReport {
    pub(super) fn add_node_health(
        &mut self,
        map: &ClusterMap,
        nodes: &BTreeMap<NodeId, NodeHealth>,
    ) {
        for (node_id, health) in nodes {
            for problem in &health.problems {
                let name = &map.nodes[node_id].name;
                self.add_problem(Health::Degraded, format!("{name}: {problem}"));
            }
        }
        if !map.list_nodes(Role::Gateway).any(|(node_id, _)| nodes.contains_key(&node_id)) {
            self.add_problem(Health::Unavailable, "no gateway answers".into());
        }
        self.add_slow_disks(map, nodes, Role::Storage);
        self.add_slow_disks(map, nodes, Role::Index);
        self.add_wrong_clocks(map, nodes);
    }

    pub(super) fn add_failed_requests(&mut self, total: &Activity) {
        let refusal_rate = total.get_rate("slow_down");
        let error_rate = total.get_rate("server_error");
        let answer_rate: f64 = total.operations.values().map(|operation| operation.rate).sum();
        let failed_share = (refusal_rate + error_rate) / (refusal_rate + error_rate + answer_rate);
        let description = format!(
            "{:.1}% of requests fail: {refusal_rate:.1} per second with SlowDown, and \
             {error_rate:.1} with InternalError",
            100.0 * failed_share
        );
        if failed_share > MAX_FAILED_REQUEST_SHARE {
            self.add_problem(Health::Unavailable, description);
        } else if error_rate > 0.0 {
            self.add_problem(Health::Degraded, description);
        }
    }

    fn add_slow_disks(
        &mut self,
        map: &ClusterMap,
        nodes: &BTreeMap<NodeId, NodeHealth>,
        role: Role,
    ) {
        let disks = || {
            let nodes = nodes.iter().filter(|(node_id, _)| map.nodes[node_id].role == role);
            nodes.flat_map(|(node_id, node)| node.disks.iter().map(move |disk| (*node_id, disk)))
        };
        let mut latencies = Vec::from_iter(disks().filter_map(|(_, disk)| disk.sync_seconds));
        latencies.sort_by(f64::total_cmp);
        // The lower quartile stays typical even if most disks are slow.
        let Some(&typical) = latencies.get(latencies.len() / 4) else { return };
        let threshold = (SLOW_SYNC_FACTOR * typical).max(typical + SLOW_SYNC_MARGIN_SECONDS);
        for (node_id, disk) in disks() {
            let is_slow = |seconds: &f64| *seconds > threshold.min(MAX_SYNC_SECONDS);
            let Some(seconds) = disk.sync_seconds.filter(is_slow) else { continue };
            let description = format!(
                "{} is slow: Disk sync takes {} in {}; the faster {} disks take {}",
                map.nodes[&node_id].name,
                format_seconds(seconds),
                disk.directory,
                role.as_str(),
                format_seconds(typical),
            );
            self.add_problem(Health::Degraded, description);
            for node in self.nodes.iter_mut().filter(|node| node.node_id == node_id) {
                node.is_slow = true;
            }
        }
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
