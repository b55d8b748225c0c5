//! Finds the nodes that run, but accept no connection from this one.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use groupstore_consensus::protocol::ReportUnreachable;
use groupstore_rpc::{Client, Lane, Method, Ping, Request, Router};
use groupstore_types::NodeId;
use serde::{Deserialize, Serialize};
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
    /// Pings `node_ids` once. Returns none if most of those that are up fail, because the fault is
    /// then probably local.
    async fn find_unreachable(
        &mut self,
        client: &Client,
        map: &ClusterMap,
        node_ids: &BTreeSet<NodeId>,
    ) -> BTreeSet<NodeId> {
        let mut calls = Vec::new();
        for node_id in node_ids {
            let Some(node) = map.nodes.get(node_id) else { continue };
            calls.push(async move {
                let is_reachable = ping_address(client, &node.address).await;
                (!is_reachable).then_some((*node_id, node.registered_version))
            });
        }
        let failures = join_all(calls).await.into_iter().flatten();
        let count_failure = |key| (key, self.failure_counts.get(&key).map_or(1, |count| count + 1));
        self.failure_counts = failures.map(count_failure).collect();
        let is_up = |id: &&NodeId| map.nodes.get(id).is_some_and(|node| node.is_up);
        let failed_count = self.failure_counts.keys().map(|(id, _)| id).filter(is_up).count();
        if failed_count > node_ids.iter().filter(is_up).count() / 2 {
            return BTreeSet::new();
        }
        let lasting = self.failure_counts.iter().filter(|(_, count)| **count >= MIN_FAILURE_COUNT);
        lasting.map(|((node_id, _), _)| *node_id).collect()
    }
}

async fn ping_address(client: &Client, address: &str) -> bool {
    client.call(address, &Ping, Instant::now() + PROBE_TIMEOUT).await.is_ok()
}

/// Asks an index node whether it reaches this address.
#[derive(Serialize, Deserialize)]
struct ProbeAddress(String);

impl Method for ProbeAddress {
    const ID: u16 = 0x040c;
    const LANE: Lane = Lane::Control;
    type Response = bool;
}

impl ControllerClient {
    /// Moves the leaderships away from the index nodes that this gateway cannot reach. One that is
    /// down may still lead, if only the controller's leader does not hear it.
    pub(crate) async fn report_unreachable_index_nodes(self) {
        let mut probe = ReachabilityProbe::default();
        while let Some(map) = self.get_cached_map() {
            let next_probe = Instant::now() + PROBE_TIMEOUT;
            let node_ids = map.list_nodes(Role::Index).map(|(node_id, _)| node_id).collect();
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
    pub(crate) fn add_probe_handler(self: &Arc<Self>, router: &mut Router) {
        router.add_async_handler(self, |service, request: Request<ProbeAddress>| async move {
            ping_address(service.controller.rpc_client(), &request.message.0).await
        });
    }

    /// Whether the other index nodes show that the fault is not on this node's own link: none reaches
    /// `node_id`, and one states so, if there is any.
    async fn confirm_unreachable(&self, map: &ClusterMap, node_id: NodeId) -> bool {
        let request = ProbeAddress(map.nodes[&node_id].address.clone());
        let deadline = Instant::now() + 2 * PROBE_TIMEOUT;
        let mut calls = Vec::new();
        for (id, node) in map.list_nodes(Role::Index) {
            if node.is_up && id != node_id && id != self.node_id {
                calls.push(self.controller.rpc_client().call(&node.address, &request, deadline));
            }
        }
        let has_observers = !calls.is_empty();
        let answers = Vec::from_iter(join_all(calls).await.into_iter().flatten());
        !answers.contains(&true) && (!has_observers || answers.contains(&false))
    }

    /// Makes the leader ignore the heartbeats of nodes that accept no connection.
    pub(crate) async fn run_reachability_loop(&self) -> Infallible {
        let mut probe = ReachabilityProbe::default();
        loop {
            // Every running node sends a heartbeat in this time.
            sleep(PROBE_TIMEOUT.max(self.options.down_timeout / 2)).await;
            let Some(map) = self.controller.get_cached_map() else { continue };
            let mut node_ids = std::mem::take(&mut self.state.lock().sender_ids);
            node_ids.retain(|id| map.nodes.get(id).is_some_and(|node| node.role != Role::Gateway));
            let mut unreachable =
                probe.find_unreachable(self.controller.rpc_client(), &map, &node_ids).await;
            let confirmations =
                Vec::from_iter(unreachable.iter().map(|id| self.confirm_unreachable(&map, *id)));
            let mut confirmations = join_all(confirmations).await.into_iter();
            unreachable.retain(|_| confirmations.next() == Some(true));
            self.state.lock().unreachable_ids = unreachable;
        }
    }
}
