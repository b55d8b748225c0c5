//! Reads each group's membership from its leader, and runs the planner's steps.
//!
//! Raft's membership is the truth. The map's copy of it only routes requests.

use std::collections::BTreeMap;
use std::convert::Infallible;

use futures::future::join_all;
use groupstore_consensus::RaftGroupId;
use groupstore_consensus::protocol::{
    DestroyReplica, GetStatus, MembershipChange, NodeStatus, ReplicaStatus,
};
use groupstore_types::NodeId;
use tokio::time::{Instant, sleep};

use super::REQUEST_TIMEOUT;
use super::liveness::Timers;
use crate::placement::{Planner, RaftGroupMembers, Step};
use crate::{ClusterMap, ControllerClient, ControllerError, ControllerService, MapChange, Role};

/// Passes are this many times more frequent while replicas move.
const ACTIVE_PASS_FACTOR: u32 = 5;

/// Returns the status that each group's leader reports, taking the highest term if several do.
pub fn find_leaders(statuses: &[NodeStatus]) -> BTreeMap<RaftGroupId, &ReplicaStatus> {
    let mut leaders: Vec<_> = (statuses.iter())
        .flat_map(|node| {
            node.replicas.iter().filter(|replica| replica.leader_id == Some(node.node_id))
        })
        .collect();
    leaders.sort_by_key(|leader| leader.term);
    leaders.into_iter().map(|leader| (leader.group_id, leader)).collect()
}

impl ControllerClient {
    async fn fetch_statuses(&self, map: &ClusterMap) -> Vec<NodeStatus> {
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        let nodes = map.list_nodes(Role::Index).filter(|(_, node)| node.is_up);
        let mut calls = Vec::new();
        for (node_id, node) in nodes {
            let call = self.rpc_client().call(&node.address, &GetStatus, deadline);
            calls.push(async move { call.await.ok().filter(|status| status.node_id == node_id) });
        }
        join_all(calls).await.into_iter().flatten().collect()
    }

    /// Counts the groups whose newest reported membership has `node_id` as a voter or learner, and
    /// those that no node reports. `map` omits learners, and shows a promotion late.
    pub async fn count_memberships(&self, map: &ClusterMap, node_id: NodeId) -> usize {
        if map.nodes.get(&node_id).is_none_or(|node| node.role != Role::Index) {
            return 0;
        }
        let statuses = self.fetch_statuses(map).await;
        let mut replicas = Vec::from_iter(statuses.iter().flat_map(|status| &status.replicas));
        replicas.sort_by_key(|replica| replica.membership_index);
        let newest =
            BTreeMap::from_iter(replicas.into_iter().map(|replica| (replica.group_id, replica)));
        let members =
            newest.values().flat_map(|replica| replica.voters.iter().chain(&replica.learners));
        let unreported_count = map.groups.len().saturating_sub(newest.len());
        unreported_count + members.filter(|member| **member == node_id).count()
    }
}

impl ControllerService {
    pub(crate) async fn run_replica_loop(&self) -> Infallible {
        let mut down_nodes = Timers::default();
        loop {
            let map = self.controller.get_cached_map();
            down_nodes.set_keys(map.iter().flat_map(|map| map.list_down_nodes()));
            let mut interval = self.get_pass_interval();
            if self.is_leader() {
                match self.reconcile_replicas(&down_nodes).await {
                    Ok(0) => {}
                    Ok(_) => interval /= ACTIVE_PASS_FACTOR,
                    Err(error) => tracing::debug!(%error, "cannot reconcile the replicas"),
                }
            }
            sleep(interval).await;
        }
    }

    /// Returns the number of groups whose membership is changing.
    async fn reconcile_replicas(
        &self,
        down_nodes: &Timers<NodeId>,
    ) -> Result<usize, ControllerError> {
        let map = self.controller.refresh_map(Instant::now() + REQUEST_TIMEOUT).await?;
        let statuses = self.controller.fetch_statuses(&map).await;
        let leaders = find_leaders(&statuses);
        let mut groups = BTreeMap::new();
        let mut changes = Vec::new();
        for (group_id, recorded) in (0..).map(RaftGroupId).zip(&map.groups) {
            let Some(leader) = leaders.get(&group_id) else { continue };
            let mut voters = leader.voters.clone();
            voters.sort_unstable();
            if voters != *recorded {
                changes.push(MapChange::SetReplicas(group_id, voters.clone()));
            }
            groups.insert(group_id, RaftGroupMembers { voters, learners: leader.learners.clone() });
        }
        self.publish_changes(&map, changes).await?;

        let is_dead = |id: &NodeId| {
            down_nodes.has_elapsed(*id, self.options.replace_delay) || map.is_superseded(*id)
        };
        let reachable = statuses.iter().map(|status| status.node_id).collect();
        let full_nodes = statuses.iter().filter(|status| status.is_disk_full);
        let followers = leaders.values().flat_map(|leader| &leader.followers);
        let responsive_ids = followers.filter(|x| x.is_responsive).map(|follower| follower.node_id);
        let steps = Planner::new(&map, reachable, map.list_down_nodes().filter(is_dead).collect())
            .with_full_nodes(full_nodes.map(|status| status.node_id).collect())
            .with_responsive_nodes(responsive_ids.collect())
            .plan_steps(&groups);
        // A former replica would catch up as the learner, and could be promoted once it is destroyed.
        let has_former_replica = |group_id: RaftGroupId, step: Step| {
            let nodes = statuses.iter().filter(|node| step == Step::AddLearner(node.node_id));
            nodes.flat_map(|node| &node.replicas).any(|replica| replica.group_id == group_id)
        };
        let ready_steps = steps.iter().filter(|(id, step)| !has_former_replica(**id, **step));
        join_all(ready_steps.map(|(group_id, step)| self.run_step(&map, leaders[group_id], *step)))
            .await;
        join_all(
            statuses.iter().map(|status| self.destroy_former_replicas(&map, status, &leaders)),
        )
        .await;
        Ok(steps.len())
    }

    async fn run_step(&self, map: &ClusterMap, leader: &ReplicaStatus, step: Step) {
        let change = match step {
            Step::AddLearner(node_id) => MembershipChange::AddLearner(
                map.find_peer(node_id).expect("every target is in the map"),
            ),
            Step::Promote(node_id) => MembershipChange::Promote(node_id),
            Step::Remove(node_id) => MembershipChange::Remove(node_id),
        };
        let ReplicaStatus { group_id, membership_index, .. } = *leader;
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        match self
            .controller
            .raft_group_client()
            .change_membership(group_id, membership_index, change, deadline)
            .await
        {
            Ok(Ok(())) => {
                tracing::info!(group_id = group_id.0, ?step, "changed a group's membership")
            }
            result => tracing::debug!(
                group_id = group_id.0,
                ?step,
                ?result,
                "postponed a membership change"
            ),
        }
    }

    async fn destroy_former_replicas(
        &self,
        map: &ClusterMap,
        status: &NodeStatus,
        leaders: &BTreeMap<RaftGroupId, &ReplicaStatus>,
    ) {
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        for &ReplicaStatus { group_id, .. } in &status.replicas {
            if let Some(leader) = leaders.get(&group_id)
                && !leader.voters.contains(&status.node_id)
                && !leader.learners.contains(&status.node_id)
            {
                let request =
                    DestroyReplica { group_id, membership_index: leader.membership_index };
                let address = &map.nodes[&status.node_id].address;
                let result = self.controller.rpc_client().call(address, &request, deadline).await;
                tracing::debug!(
                    group_id = group_id.0,
                    address,
                    ?result,
                    "asked a node to destroy a replica"
                );
            }
        }
    }
}
