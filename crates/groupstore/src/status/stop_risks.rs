//! Decides for each node whether it may be stopped now, without the loss of any request.

use groupstore_controller::{ClusterMap, DiskState, IndexSpaces, Role};

use super::disk_report::{DiskCondition, DiskSummary, is_index_full};
use super::groups::GroupReport;
use super::node_report::NodeReport;
use super::report::ClusterReport;

impl ClusterReport {
    /// Must follow everything that lowers the tolerated failures.
    pub(super) fn add_stop_risks(&mut self, map: &ClusterMap, spaces: &IndexSpaces) {
        let find_risk = |node: &NodeReport| match node.descriptor.role {
            Role::Gateway => self.find_gateway_risk(node),
            Role::Storage => self.find_storage_risk(node, map),
            Role::Index => self.find_index_risk(node, map, spaces),
        };
        let risks = Vec::from_iter(self.nodes.iter().map(find_risk));
        for (node, risk) in self.nodes.iter_mut().zip(risks) {
            node.stop_risk = risk;
        }
    }

    fn find_gateway_risk(&self, node: &NodeReport) -> Option<&'static str> {
        let is_alternative = |other: &NodeReport| {
            other.descriptor.role == Role::Gateway
                && other.node_id != node.node_id
                && other.is_running()
                && other.state != "stopping"
        };
        (!self.nodes.iter().any(is_alternative)).then_some("no gateway would remain")
    }

    fn find_storage_risk(&self, node: &NodeReport, map: &ClusterMap) -> Option<&'static str> {
        let holds_fragments = node.disks.iter().any(|disk| disk.state != DiskState::Evacuated);
        let takes_uploads = node.disks.iter().any(|disk| disk.accepts_uploads);
        let parity_count = usize::from(map.settings.parity_count);
        let is_other = |other: &NodeReport, _: &DiskSummary| other.node_id != node.node_id;
        let is_other_and_fast = |other: &NodeReport, disk: &DiskSummary| {
            is_other(other, disk) && disk.condition != DiskCondition::Slow
        };
        if holds_fragments && self.tolerated_storage_failures == 0 {
            Some("objects could become unreadable")
        } else if takes_uploads && self.count_writable_domains(is_other) <= parity_count {
            Some("too few failure domains would take uploads")
        } else if takes_uploads && self.count_writable_domains(is_other_and_fast) <= parity_count {
            Some("uploads would depend on a slow disk")
        } else {
            None
        }
    }

    fn find_index_risk(
        &self,
        node: &NodeReport,
        map: &ClusterMap,
        spaces: &IndexSpaces,
    ) -> Option<&'static str> {
        let mut other_spaces = IndexSpaces(spaces.0.clone());
        other_spaces.0.remove(&node.node_id);
        let groups = self.groups.iter().filter(|group| group.voter_ids.contains(&node.node_id));
        let slow_nodes =
            self.nodes.iter().filter(|other| other.is_slow && other.node_id != node.node_id);
        let slow_node_ids = Vec::from_iter(slow_nodes.map(|other| other.node_id));
        let needs_slow_voter = |group: &GroupReport| {
            let slow_voters = group.voter_ids.iter().filter(|id| slow_node_ids.contains(id));
            slow_voters.count() >= group.tolerated_failures
        };
        if groups.clone().any(|group| group.tolerated_failures == 0) {
            Some("shards could lose their quorum")
        } else if groups.clone().any(needs_slow_voter) {
            Some("shards would depend on a slow disk")
        } else if is_index_full(map, &other_spaces) && !is_index_full(map, spaces) {
            Some("shards would depend on a full index disk")
        } else {
            None
        }
    }
}
