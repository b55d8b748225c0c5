//! The loops with which the controller's leader keeps the map true and the replicas placed.
//!
//! Every change is a compare-and-swap, on the map's version or on a group's membership, so a
//! deposed leader's late or duplicated request has no effect.

pub(crate) mod liveness;
mod metrics;
pub(crate) mod replicas;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use liveness::{LivenessTracker, PASSES_PER_TIMEOUT};
use tokio::time::{Instant, sleep};

use crate::protocol::Rejection;
use crate::service::AnnounceMap;
use crate::{
    CONTROLLER_RAFT_GROUP_ID, ClusterMap, ControllerError, ControllerService, MapChange, Role,
};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

impl ControllerService {
    /// Registers the node, and reconciles the cluster whenever it leads the controller. Returns
    /// only if the cluster rejects or removes the node.
    pub async fn run(self: Arc<Self>) -> Rejection {
        let descriptor = self.descriptor.clone();
        let map = match self.controller.register_node(self.node_id, descriptor, Vec::new()).await {
            Ok(map) => map,
            Err(rejection) => return rejection,
        };
        let maps = self.controller.start_heartbeats(self.node_id, map, Vec::new);
        let map = maps.borrow().clone();
        tokio::select! {
            biased;
            () = self.controller.wait_for_restart_request() => Rejection::NodeRemoved(self.node_id),
            never = self.run_liveness_loop(map) => match never {},
            never = self.run_reachability_loop() => match never {},
            never = self.run_replica_loop() => match never {},
        }
    }

    fn get_pass_interval(&self) -> Duration {
        self.options.down_timeout / PASSES_PER_TIMEOUT
    }

    fn is_leader(&self) -> bool {
        self.state.lock().leader_id == Some(self.node_id)
    }

    async fn run_liveness_loop(&self, mut map: Arc<ClusterMap>) -> Infallible {
        let mut tracker = LivenessTracker::default();
        let mut previous_version = 0;
        loop {
            let status = self.consensus.get_status().await;
            let replica =
                status.replicas.iter().find(|replica| replica.group_id == CONTROLLER_RAFT_GROUP_ID);
            self.state.lock().leader_id = replica.and_then(|replica| replica.leader_id);

            map = self.controller.install_map(map);
            for (node_id, node) in map.list_nodes(Role::Index) {
                if node.registered_version > previous_version {
                    map.find_peer(node_id)
                        .into_iter()
                        .for_each(|peer| self.consensus.update_peer(peer));
                }
            }
            previous_version = map.version;
            tracker.observe_map(&map);
            metrics::publish_gauges(&map, &status, self.is_leader());

            if !self.is_leader() {
                tracker.forget_heartbeats();
            } else if let Err(error) = self.reconcile_liveness(&mut tracker).await {
                tracing::debug!(%error, "cannot update the cluster map");
            }
            sleep(self.get_pass_interval()).await;
        }
    }

    async fn reconcile_liveness(
        &self,
        tracker: &mut LivenessTracker,
    ) -> Result<(), ControllerError> {
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        let map = self.controller.refresh_map(deadline).await?;
        tracker.observe_map(&map);
        let heartbeats = std::mem::take(&mut self.state.lock().heartbeats);
        let changes = tracker.plan_changes(&map, heartbeats, self.options.repair_delay);
        for node in tracker.list_timed_out_nodes().map(|node_id| &map.nodes[&node_id]) {
            if node.role == Role::Index {
                let client = self.controller.rpc_client();
                drop(client.send(&node.address, &AnnounceMap(map.clone()), usize::MAX));
            }
        }
        self.publish_changes(&map, changes).await
    }

    async fn publish_changes(
        &self,
        map: &ClusterMap,
        changes: Vec<MapChange>,
    ) -> Result<(), ControllerError> {
        if !changes.is_empty() {
            self.controller
                .update_map(map, changes.clone(), Instant::now() + REQUEST_TIMEOUT)
                .await?;
        }
        for change in changes {
            match change {
                MapChange::SetLiveness { node_id, is_up } => {
                    tracing::info!(name = map.nodes[&node_id].name, is_up, "node liveness changed")
                }
                MapChange::UpdateDisk(report) if !report.has_failed => {}
                change => tracing::info!(?change, "changed the cluster map"),
            }
        }
        Ok(())
    }
}
