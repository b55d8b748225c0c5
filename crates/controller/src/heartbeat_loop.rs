//! Sends a node's heartbeats, and follows the map that they return.

use std::sync::Arc;
use std::time::Duration;

use groupstore_types::NodeId;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::heartbeat::{DiskReport, Heartbeat};
use crate::protocol::Query;
use crate::{ClusterMap, ControllerClient, DiskState, MapWatch, Role};

/// Applies until the first response.
const INITIAL_INTERVAL: Duration = Duration::from_millis(500);
const MIN_RESPONSE_TIMEOUT: Duration = Duration::from_millis(500);
/// How many index nodes are tried per interval while the leader is unknown.
const ATTEMPTS_PER_INTERVAL: u32 = 5;

impl ControllerClient {
    /// Follows the map, without being a node, until every clone of the returned watch is dropped.
    pub fn watch_map(&self, map: ClusterMap) -> MapWatch {
        self.spawn_heartbeats(None, map, Vec::new)
    }

    /// Like [`Self::watch_map`], for the node whose registration returned `map`.
    pub fn start_heartbeats(
        &self,
        node_id: NodeId,
        map: ClusterMap,
        report_disks: impl Fn() -> Vec<DiskReport> + Send + Sync + 'static,
    ) -> MapWatch {
        let is_gateway = map.nodes.get(&node_id).is_some_and(|node| node.role == Role::Gateway);
        let maps = self.spawn_heartbeats(Some(node_id), map, report_disks);
        if is_gateway {
            tokio::spawn(self.clone().track_index_space());
            tokio::spawn(self.clone().track_archive_space());
            tokio::spawn(self.clone().report_unreachable_index_nodes());
        }
        maps
    }

    fn spawn_heartbeats(
        &self,
        node_id: Option<NodeId>,
        map: ClusterMap,
        report_disks: impl Fn() -> Vec<DiskReport> + Send + Sync + 'static,
    ) -> MapWatch {
        let initial_map = Arc::new(map);
        let mut map = self.install_map(initial_map.clone());
        let (sender, receiver) = watch::channel(map.clone());
        let client = self.clone();
        tokio::spawn(async move {
            let mut interval = INITIAL_INTERVAL;
            let mut leader_address = None;
            let mut probe_index = 0;
            while !sender.is_closed() {
                let address = leader_address.take().unwrap_or_else(|| {
                    let mut peers = client.list_controller_peers(Some(&map));
                    probe_index += 1;
                    peers.swap_remove(probe_index % peers.len()).address
                });
                let request =
                    Heartbeat { node_id, disks: report_disks(), known_version: map.version };
                let deadline = Instant::now() + interval.max(MIN_RESPONSE_TIMEOUT);
                let mut delay = interval / ATTEMPTS_PER_INTERVAL;
                if let Ok(response) = client.rpc_client().call(&address, &request, deadline).await {
                    interval = response.interval;
                    map = client.install_map(response.newer_map.unwrap_or(map));
                    if response.is_leader {
                        if let Some(node_id) = node_id
                            && response.leader_id.is_some_and(|id| !map.nodes.contains_key(&id))
                            && client.is_controller_replaced(node_id, &map, deadline).await
                        {
                            tracing::warn!(address, "the index was restored or initialized again");
                            client.request_restart();
                        }
                        leader_address = Some(address);
                        delay = interval;
                        probe_index = 0;
                    } else if let Some(leader) = response.leader_id.and_then(|id| map.find_peer(id))
                    {
                        leader_address = Some(leader.address);
                    }
                }
                if map.version > request.known_version {
                    sender.send_replace(map.clone());
                }
                if node_id.is_some_and(|id| {
                    is_registration_obsolete(id, &request.disks, &initial_map, &map)
                }) {
                    client.request_restart();
                }
                sleep(delay).await;
            }
        });
        receiver
    }

    /// Whether the controller that answers is older than `map`. Its maps are then never installed,
    /// so the node would keep its obsolete registration. An index node has its own copy of the
    /// controller's state, and is exempt.
    async fn is_controller_replaced(
        &self,
        node_id: NodeId,
        map: &ClusterMap,
        deadline: Instant,
    ) -> bool {
        if map.nodes.get(&node_id).is_some_and(|node| node.role == Role::Index) {
            return false;
        }
        let query = Query::GetMap { known_version: map.version.saturating_sub(1) };
        matches!(self.run_query::<Option<ClusterMap>>(&query, deadline).await, Ok(None))
    }
}

fn is_registration_obsolete(
    node_id: NodeId,
    reports: &[DiskReport],
    initial_map: &ClusterMap,
    map: &ClusterMap,
) -> bool {
    // The registration of a node that nobody can reach would only stop the repair of its disks.
    let is_up = map.nodes.get(&node_id).is_some_and(|node| node.is_up);
    let needs_incarnation = |report: &DiskReport| {
        let disks = map.disks.get(&report.disk_id).zip(initial_map.disks.get(&report.disk_id));
        disks.is_some_and(|(disk, registered)| {
            disk.incarnation != registered.incarnation
                || is_up
                    && disk.state != DiskState::Active
                    && !disk.is_draining
                    && !report.has_failed
        })
    };
    // An index node's earlier process is fenced by its peers instead.
    let is_replaced =
        map.nodes.get(&node_id).zip(initial_map.nodes.get(&node_id)).is_some_and(|(node, own)| {
            node.role == Role::Storage && node.registered_version > own.registered_version
        });
    is_replaced || !map.nodes.contains_key(&node_id) || reports.iter().any(needs_incarnation)
}
