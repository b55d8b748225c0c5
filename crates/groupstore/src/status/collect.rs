//! Asks every node for its state. It works from cached maps when the controller has no quorum.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::{OptionFuture, join_all};
use groupstore_consensus::RaftGroupId;
use groupstore_consensus::protocol::{GetStatus, NodeStatus};
use groupstore_controller::{ClusterMap, ControllerClient, Role};
use groupstore_maintenance::fetch_status;
use groupstore_types::NodeId;
use tokio::time::{Instant, sleep};

use super::disk_locations::fetch_disk_locations;
use super::disk_report::DiskAnswers;
use super::erasures::fetch_erasures;
use super::feeds::{fetch_feeds, hide_keys};
use super::groups::{GroupReport, describe_groups};
use super::node_health::{NodeHealth, fetch_node_health};
use super::report::{ClusterActivity, ClusterReport, Health};
use super::sample::Sample;
use super::usage::fetch_buckets;

const RESPONSE_TIMEOUT: Duration = Duration::from_secs(1);
/// A group without a leader is asked again for this long, which covers an election or a transfer.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(1);
const ELECTION_POLL_INTERVAL: Duration = Duration::from_millis(50);

pub async fn collect_report(controller: &ControllerClient) -> anyhow::Result<ClusterReport> {
    collect_report_for_reader(controller, true).await
}

/// Hides object keys unless the reader `is_authenticated`.
pub(super) async fn collect_report_for_reader(
    controller: &ControllerClient,
    is_authenticated: bool,
) -> anyhow::Result<ClusterReport> {
    controller.rpc_client().resolve_addresses(&controller.list_seed_addresses()).await;
    let map = match controller.refresh_map(Instant::now() + RESPONSE_TIMEOUT).await {
        Ok(map) => Some(map),
        Err(_) => controller.discover_map(Instant::now() + RESPONSE_TIMEOUT).await,
    };
    let map = map.as_deref();
    let addresses = map.iter().flat_map(|map| map.nodes.values()).map(|node| &node.address);
    controller.rpc_client().resolve_addresses(Vec::from_iter(addresses)).await;
    let deadline = Instant::now() + RESPONSE_TIMEOUT;
    let details = OptionFuture::from(map.map(async |map| {
        tokio::join!(
            fetch_status(controller, map, deadline),
            controller.fetch_index_spaces(map, deadline),
            fetch_node_health(controller.rpc_client(), map, deadline),
            fetch_feeds(controller, map, deadline),
            fetch_buckets(controller, map, deadline),
            fetch_disk_locations(controller, map, deadline),
            fetch_erasures(controller, deadline),
        )
    }));
    let (index, details) = tokio::join!(fetch_groups(controller, map), details);
    let IndexState { statuses, groups } = index?;

    let mut report = ClusterReport::default();
    let (Some(map), Some(details)) = (map, details) else {
        report.add_groups(groups);
        let description = "no index node has read the cluster map since its start";
        report.add_problem(Health::Unavailable, description.into());
        return Ok(report);
    };
    let (maintenance, index_spaces, nodes, feeds, buckets, locations, erasures) = details;
    // What clients get is listed before its causes.
    let activity = sum_activity(&nodes);
    report.add_requests(&activity.total);
    report.activity = activity;
    report.add_groups(groups);
    report.add_nodes(map, &statuses, &nodes);
    let disk_answers = DiskAnswers {
        nodes: &nodes,
        recorded_locations: &locations,
        index_spaces: &index_spaces,
        are_degraded_chunks_counted: maintenance.is_count_complete,
    };
    report.add_disks(map, &disk_answers);
    report.add_maintenance(map, maintenance);
    report.add_node_health(map, &nodes);
    report.add_slow_disks();
    report.add_feeds(if is_authenticated { feeds } else { feeds.map(hide_keys) });
    report.add_buckets(buckets);
    report.add_erasures(erasures);
    report.add_stop_risks(map, &index_spaces);
    Ok(report)
}

fn sum_activity(nodes: &BTreeMap<NodeId, NodeHealth>) -> ClusterActivity {
    let mut total = Sample::default();
    let mut activities = BTreeMap::new();
    for (node_id, node) in nodes {
        if let Some(rates) = &node.rates {
            total.add_scaled(rates, 1.0);
            activities.insert(*node_id, rates.clone().into());
        }
    }
    ClusterActivity { total: total.into(), nodes: activities }
}

struct IndexState {
    statuses: Vec<NodeStatus>,
    groups: Vec<GroupReport>,
}

/// Reports a group as leaderless only if it has no leader throughout [`ELECTION_TIMEOUT`].
async fn fetch_groups(
    controller: &ControllerClient,
    map: Option<&ClusterMap>,
) -> anyhow::Result<IndexState> {
    let addresses: BTreeSet<_> = match map {
        Some(map) => map.list_nodes(Role::Index).map(|(_, node)| node.address.clone()).collect(),
        None => controller.list_seed_addresses().into_iter().collect(),
    };
    let end = Instant::now() + ELECTION_TIMEOUT;
    let mut groups = BTreeMap::<RaftGroupId, GroupReport>::new();
    loop {
        let deadline = Instant::now() + RESPONSE_TIMEOUT;
        let calls = Vec::from_iter(
            addresses
                .iter()
                .map(|address| controller.rpc_client().call(address, &GetStatus, deadline)),
        );
        let mut statuses = Vec::new();
        let mut names = BTreeMap::new();
        let mut last_error = None;
        for (result, address) in join_all(calls).await.into_iter().zip(&addresses) {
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
        let nodes = map.iter().flat_map(|map| &map.nodes);
        names.extend(nodes.map(|(node_id, node)| (*node_id, node.name.clone())));
        let recorded_voters = map.map_or(&[][..], |map| &map.groups);
        for (group_id, group) in describe_groups(&statuses, recorded_voters, &names) {
            if group.leader.is_some()
                || groups.get(&group_id).is_none_or(|old| old.leader.is_none())
            {
                groups.insert(group_id, group);
            }
        }
        if Instant::now() >= end || groups.values().all(|group| group.leader.is_some()) {
            return Ok(IndexState { statuses, groups: groups.into_values().collect() });
        }
        sleep(ELECTION_POLL_INTERVAL).await;
    }
}
