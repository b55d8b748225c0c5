//! Collects the state of a cluster. It works from cached maps when the controller has no quorum.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::{OptionFuture, join_all};
use groupstore_consensus::protocol::{GetStatus, NodeStatus};
use groupstore_controller::{
    ClusterMap, ControllerClient, DiskSpace, DiskState, IndexSpaces, NodeDescriptor, NodeEntry,
    Role, find_leaders,
};
use groupstore_maintenance::{MaintenanceStatus, fetch_status};
use groupstore_types::{DiskId, NodeId};
use serde::Serialize;
use tokio::time::Instant;

use super::groups::{GroupReport, describe_groups};

pub const RESPONSE_TIMEOUT: Duration = Duration::from_secs(1);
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
    pub nodes: Vec<NodeReport>,
    pub groups: Vec<GroupReport>,
}

#[derive(Serialize)]
pub struct NodeReport {
    pub node_id: NodeId,
    #[serde(flatten)]
    pub descriptor: NodeDescriptor,
    pub state: &'static str,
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
    #[serde(flatten)]
    pub space: DiskSpace,
}

pub async fn collect_report(controller: &ControllerClient) -> anyhow::Result<ClusterReport> {
    let map = match controller.refresh_map(Instant::now() + RESPONSE_TIMEOUT).await {
        Ok(map) => Some(map),
        Err(_) => controller.discover_map(Instant::now() + RESPONSE_TIMEOUT).await,
    };
    let addresses: BTreeSet<_> = match &map {
        Some(map) => map.list_nodes(Role::Index).map(|(_, node)| node.address.clone()).collect(),
        None => controller.list_seed_addresses().into_iter().collect(),
    };
    let deadline = Instant::now() + RESPONSE_TIMEOUT;
    let calls = Vec::from_iter(
        addresses.iter().map(|address| controller.rpc_client().call(address, &GetStatus, deadline)),
    );
    let (mut statuses, mut names, mut last_error) = (Vec::new(), BTreeMap::new(), None);
    let maintenance =
        OptionFuture::from(map.as_ref().map(|map| fetch_status(controller, map, deadline)));
    let spaces =
        OptionFuture::from(map.as_ref().map(|map| controller.fetch_index_spaces(map, deadline)));
    let (results, maintenance, spaces) = tokio::join!(join_all(calls), maintenance, spaces);
    for (result, address) in results.into_iter().zip(&addresses) {
        match result {
            Ok(status) => {
                names.insert(status.node_id, address.to_string());
                statuses.push(status);
            }
            Err(error) => last_error = Some(error),
        }
    }
    if let Some(error) = last_error.filter(|_| statuses.is_empty()) {
        anyhow::bail!("no index node answers: {error}");
    }
    names.extend(map.iter().flat_map(|map| &map.nodes).map(|(id, node)| (*id, node.name.clone())));

    let mut report = ClusterReport::default();
    report.add_groups(describe_groups(
        &statuses,
        map.as_ref().map_or(&[], |map| &map.groups),
        &names,
    ));
    if let Some(map) = &map {
        report.add_nodes(map, &statuses);
        report.add_index_spaces(map, &spaces.unwrap_or_default());
        report.add_storage(map);
        report.add_maintenance(map, maintenance.unwrap_or_default());
    } else {
        report.add_problem(
            Health::Unavailable,
            "no index node has read the cluster map since its start".into(),
        );
    }
    Ok(report)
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
    fn add_problem(&mut self, health: Health, description: String) {
        self.health = self.health.max(health);
        self.problems.push(description);
    }

    /// Does nothing if `items` is empty.
    fn add_problem_list(&mut self, health: Health, title: &str, items: Vec<String>) {
        if !items.is_empty() {
            self.add_problem(health, format!("{title}: {}", items.join(", ")));
        }
    }

    fn add_groups(&mut self, groups: Vec<GroupReport>) {
        if groups.is_empty() {
            self.add_problem(
                Health::Unavailable,
                "the index nodes hold no replicas; run `groupstore cluster init`".into(),
            );
        }
        let blocked = groups.iter().filter(|group| group.leader.is_none());
        self.add_problem_list(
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

    fn add_nodes(&mut self, map: &ClusterMap, statuses: &[NodeStatus]) {
        let leaders = find_leaders(statuses);
        for (&node_id, node) in &map.nodes {
            self.nodes.push(NodeReport {
                node_id,
                descriptor: node.descriptor.clone(),
                state: match (node.is_up, node.is_draining) {
                    (false, _) if map.is_superseded(node_id) => "superseded",
                    (false, _) => "down",
                    (true, true) if map.is_node_empty(node_id) => "drained",
                    (true, true) => "draining",
                    (true, false) => "up",
                },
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
        let down_nodes = self.nodes.iter().filter(|node| node.state == "down");
        self.add_problem_list(
            Health::Degraded,
            "nodes down",
            down_nodes.map(|node| node.descriptor.name.clone()).collect(),
        );
    }

    fn add_index_spaces(&mut self, map: &ClusterMap, spaces: &IndexSpaces) {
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

    fn add_maintenance(&mut self, map: &ClusterMap, maintenance: MaintenanceStatus) {
        if let Some(spare_count) = maintenance.min_spare_fragment_count {
            let (health, detail) = match spare_count {
                ..0 => (Health::Unavailable, "some are unreadable".into()),
                _ => (Health::Degraded, format!("the worst can lose {spare_count} more fragments")),
            };
            let count = maintenance.degraded_chunk_count;
            self.add_problem(
                health,
                format!("{count} object chunks are below full redundancy; {detail}"),
            );
            self.tolerated_storage_failures =
                self.tolerated_storage_failures.min(spare_count.max(0) as usize);
        }
        let unverified_disks =
            Vec::from_iter(maintenance.unverified_disks.iter().filter_map(|id| {
                let disk = map.disks.get(id).filter(|disk| disk.provides_redundancy())?;
                Some(format!("{id} on {}", map.nodes[&disk.node_id].name))
            }));
        self.add_problem_list(
            Health::Degraded,
            "disks under verification after a crash or damage",
            unverified_disks,
        );
        self.maintenance = maintenance;
    }

    fn add_storage(&mut self, map: &ClusterMap) {
        let parity_count = usize::from(map.settings.parity_count);
        let (mut failed_domains, mut writable_domains) = (BTreeSet::new(), BTreeSet::new());
        let (mut failed_disks, mut lost_disks) = (Vec::new(), Vec::new());
        for (disk_id, disk) in
            map.disks.iter().filter(|(_, disk)| disk.state != DiskState::Evacuated)
        {
            let describe_disk = || format!("{disk_id} on {}", map.nodes[&disk.node_id].name);
            if disk.state == DiskState::Lost {
                lost_disks.push(describe_disk());
            } else if disk.has_failed {
                failed_disks.push(describe_disk());
            }
            let is_replaced = list_newer_nodes(map, disk.node_id)
                .any(|newer| newer.address == map.nodes[&disk.node_id].address);
            if is_replaced || !disk.provides_redundancy() || !map.is_disk_available(disk) {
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
