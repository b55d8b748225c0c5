//! Finds the nodes that run, but accept no connection from this one.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use groupstore_consensus::protocol::ReportUnreachable;
use groupstore_rpc::{Client, Ping};
use groupstore_types::NodeId;
use tokio::time::{Instant, sleep, sleep_until};

use crate::{ClusterMap, ControllerClient, ControllerService, Role};

const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const MIN_FAILURE_COUNT: u32 = 3;

#[derive(Default)]
struct ReachabilityProbe {
    /// Consecutive failures, by node ID and `registered_version`.
    failure_counts: BTreeMap<(NodeId, u64), u32>,
}

impl ReachabilityProbe {
    /// Pings `node_ids` once. Returns no node if most fail, because the fault is then probably local.
    async fn find_unreachable(
        &mut self,
        client: &Client,
        map: &ClusterMap,
        node_ids: &BTreeSet<NodeId>,
    ) -> BTreeSet<NodeId> {
        let deadline = Instant::now() + PROBE_TIMEOUT;
        let mut calls = Vec::new();
        for node_id in node_ids {
            let Some(node) = map.nodes.get(node_id) else { continue };
            let call = client.call(&node.address, &Ping, deadline);
            calls.push(async move {
                call.await.is_err().then_some((*node_id, node.registered_version))
            });
        }
        let failures = join_all(calls).await.into_iter().flatten();
        let count_failure = |key| (key, self.failure_counts.get(&key).map_or(1, |count| count + 1));
        self.failure_counts = failures.map(count_failure).collect();
        if self.failure_counts.len() > node_ids.len() / 2 {
            return BTreeSet::new();
        }
        let lasting = self.failure_counts.iter().filter(|(_, count)| **count >= MIN_FAILURE_COUNT);
        lasting.map(|((node_id, _), _)| *node_id).collect()
    }
}

impl ControllerClient {
    /// Moves the leaderships away from the index nodes that this gateway cannot reach.
    pub(crate) async fn report_unreachable_index_nodes(self) {
        let mut probe = ReachabilityProbe::default();
        while let Some(map) = self.get_cached_map() {
            let next_probe = Instant::now() + PROBE_TIMEOUT;
            let up_nodes = map.list_nodes(Role::Index).filter(|(_, node)| node.is_up);
            let node_ids = up_nodes.map(|(node_id, _)| node_id).collect();
            let unreachable = probe.find_unreachable(self.rpc_client(), &map, &node_ids).await;
            if !unreachable.is_empty() {
                let report = ReportUnreachable { node_ids: unreachable.iter().copied().collect() };
                for node_id in node_ids.difference(&unreachable) {
                    drop(self.rpc_client().send(&map.nodes[node_id].address, &report, usize::MAX));
                }
            }
            sleep_until(next_probe).await;
        }
    }
}

impl ControllerService {
    /// Makes the leader ignore the heartbeats of nodes that accept no connection.
    pub(crate) async fn run_reachability_loop(&self) -> Infallible {
        let mut probe = ReachabilityProbe::default();
        loop {
            // Every running node sends a heartbeat in this time.
            sleep(PROBE_TIMEOUT.max(self.options.down_timeout / 2)).await;
            let Some(map) = self.controller.get_cached_map() else { continue };
            let mut node_ids = std::mem::take(&mut self.state.lock().sender_ids);
            node_ids.retain(|id| map.nodes.get(id).is_some_and(|node| node.role != Role::Gateway));
            let unreachable =
                probe.find_unreachable(self.controller.rpc_client(), &map, &node_ids).await;
            self.state.lock().unreachable_ids = unreachable;
        }
    }
}
