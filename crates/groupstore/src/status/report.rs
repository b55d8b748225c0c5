//! The state of a cluster, and its health. The page, the command and the alerts all show this.

use std::collections::BTreeMap;

use groupstore_controller::{ClusterMap, DiskSpace, DiskState};
use groupstore_erasure::QueueStatus;
use groupstore_feed::SubscriptionStatus;
use groupstore_maintenance::MaintenanceStatus;
use groupstore_types::NodeId;
use serde::Serialize;

use super::disk_report::{DiskCondition, DiskSummary};
use super::groups::GroupReport;
use super::node_report::NodeReport;
use super::requests::{FailureReport, OperationReport};
use super::sample::Activity;
use super::usage::BucketReport;

/// A problem names at most this many shards, nodes or disks. The tables have all of them.
const MAX_LISTED_ITEM_COUNT: usize = 8;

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
    /// Those that fail requests come first.
    pub problems: Vec<String>,
    /// How many of `problems` make the cluster unavailable.
    pub unavailable_problem_count: usize,
    /// The recent requests, by the name of their operation.
    pub operations: BTreeMap<String, OperationReport>,
    /// The recent refusals and internal errors, most frequent first.
    pub failures: Vec<FailureReport>,
    /// How many operations fail so often that the cluster is unavailable.
    pub failing_operation_count: usize,
    /// `None` if no index node has a map.
    pub map_version: Option<u64>,
    /// How many more failure domains can fail before an object may be unreadable.
    pub tolerated_storage_failures: usize,
    /// How many more index nodes can fail before a group may lose its quorum.
    pub tolerated_index_failures: usize,
    /// The age of the oldest change that the index archive may lack, among the nodes that answer.
    pub archive_lag_ms: u64,
    /// Of the active storage disks that work. `None` without a map.
    #[serde(flatten)]
    pub space: Option<DiskSpace>,
    pub maintenance: MaintenanceStatus,
    /// The notifications and replications.
    pub feeds: Vec<SubscriptionStatus>,
    /// `None` if the usage is unknown.
    pub buckets: Option<Vec<BucketReport>>,
    /// `None` if the controller does not answer.
    pub erasures: Option<QueueStatus>,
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

fn format_list(mut items: Vec<String>) -> String {
    if items.len() > MAX_LISTED_ITEM_COUNT {
        let omitted_count = items.split_off(MAX_LISTED_ITEM_COUNT - 1).len();
        items.push(format!("and {omitted_count} more"));
    }
    items.join(", ")
}

impl ClusterReport {
    /// Problems of the same `health` stay in the order of these calls.
    pub(super) fn add_problem(&mut self, health: Health, description: String) {
        self.health = self.health.max(health);
        if health == Health::Unavailable {
            self.problems.insert(self.unavailable_problem_count, description);
            self.unavailable_problem_count += 1;
        } else {
            self.problems.push(description);
        }
    }

    /// Does nothing if `items` is empty.
    pub(super) fn add_problem_list(&mut self, health: Health, title: &str, items: Vec<String>) {
        if !items.is_empty() {
            self.add_problem(health, format!("{title}: {}", format_list(items)));
        }
    }

    pub(super) fn add_groups(&mut self, groups: Vec<GroupReport>) {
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

    pub(super) fn add_maintenance(&mut self, map: &ClusterMap, maintenance: MaintenanceStatus) {
        for problem in maintenance.list_problems(map) {
            let health =
                if problem.fails_requests { Health::Unavailable } else { Health::Degraded };
            self.add_problem(health, problem.description);
        }
        self.tolerated_storage_failures =
            self.tolerated_storage_failures.min(maintenance.count_tolerated_failures(map));
        for disk in self.nodes.iter_mut().flat_map(|node| &mut node.disks) {
            if disk.disk_id.is_some_and(|id| maintenance.unverified_disks.contains(&id)) {
                disk.add_condition(DiskCondition::Unverified);
            }
        }
        self.maintenance = maintenance;
    }
}
