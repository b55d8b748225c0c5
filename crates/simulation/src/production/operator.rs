//! What an operator does and sees.

use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::try_join_all;
use groupstore_consensus::protocol::{
    DeclareIntact, GetStatus, NodeStatus, ReplicaStatus, WaitReason,
};
use groupstore_controller::catalog::{Bucket, BucketChange, Credential, Expiration, LifecycleRule};
use groupstore_controller::{
    ClusterSettings, ControllerClient, DiskState, MapChange, find_leaders, initialize_cluster,
    retry_until_available,
};
use groupstore_maintenance::fsck::run_fsck;
use groupstore_maintenance::request_pass;
use groupstore_object_store::{Catalog, RequestContext};
use groupstore_storage::ScanMode;
use groupstore_types::NodeId;
use tokio::time::Instant;

use super::Node;
use super::requests::{BUCKET, BUCKET_ID};
use crate::faults::EXPIRATION_DAYS;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

/// The event counters of all nodes together, which show the code paths that a run reached.
pub fn list_event_counts() -> Vec<(String, u64)> {
    let parse_line = |line: &str| {
        let (name, count) = line.split_once("{event=\"")?.1.split_once("\"} ")?;
        Some((format!("event {name}"), count.parse().ok()?))
    };
    groupstore_runtime::metrics::render_metrics().lines().filter_map(parse_line).collect()
}

/// Whether `replica` is blocked by two failures: it restarted and waits for a peer whose damaged
/// disk lost the replica, and the voters that did not restart are no majority.
fn is_blocked_by_double_fault(
    replica: &ReplicaStatus,
    statuses: &[NodeStatus],
    intact_ids: &[NodeId],
) -> bool {
    let Some(WaitReason::PeerAnswers { node_ids }) = &replica.waiting_for else { return false };
    let find_peer = |node_id: &NodeId| {
        let node = statuses.iter().find(|status| status.node_id == *node_id)?;
        node.replicas
            .iter()
            .find(|peer| peer.group_id == replica.group_id && peer.applied_index > 0)
    };
    let can_vote =
        |peer: &&ReplicaStatus| matches!(peer.waiting_for, None | Some(WaitReason::Leader));
    // The restarted replica may lack the commit of the latest membership.
    let peers = statuses.iter().filter_map(|status| find_peer(&status.node_id));
    let voters = &peers.max_by_key(|peer| peer.membership_index).unwrap_or(replica).voters;
    node_ids.iter().any(|node_id| !intact_ids.contains(node_id) && find_peer(node_id).is_none())
        && voters.iter().filter_map(find_peer).filter(can_vote).count() <= voters.len() / 2
}

pub struct Operator(pub Node);

impl Operator {
    pub async fn initialize_cluster(self) -> anyhow::Result<()> {
        let Node { client, index_addresses, parameters, .. } = self.0;
        let settings = ClusterSettings {
            region: "simulation".into(),
            shard_count: parameters.shard_count,
            index_replica_count: parameters.index_replica_count,
            parity_count: parameters.parity_count,
            max_data_count: 4,
            min_erasure_coded_bytes: parameters.erasure_coding_threshold,
            shard: Default::default(),
        };
        let credential = Credential::generate(client.environment());
        Ok(initialize_cluster(&client, &index_addresses, settings, credential).await?)
    }

    /// Creates the workload's bucket, with a rule that only a wrong clock could trigger.
    pub async fn create_expiring_bucket(self) -> anyhow::Result<()> {
        let controller = ControllerClient::new(self.0.client, &self.0.index_addresses);
        let catalog = Catalog::new(controller);
        let Bucket { id, name, .. } =
            catalog.create_bucket(&RequestContext::start_now(), BUCKET.into()).await?;
        ensure!(id == BUCKET_ID, "the first bucket has id={id:?}");
        let expiration = Some(Expiration::Days(EXPIRATION_DAYS));
        let rule = LifecycleRule { is_enabled: true, expiration, ..Default::default() };
        let change = BucketChange::SetLifecycleRules(vec![rule]);
        catalog
            .change_bucket(&RequestContext::start_now(), &name, id, change)
            .await?
            .map(drop)
            .context("the bucket is gone")
    }

    /// Drains a node for `duration`, and then cancels the drain.
    pub async fn drain_node(self, name: String, duration: Duration) -> anyhow::Result<()> {
        let controller = ControllerClient::new(self.0.client, &self.0.index_addresses);
        Self::set_draining(&controller, &name, true).await?;
        tokio::time::sleep(duration).await;
        Self::set_draining(&controller, &name, false).await.context("cannot cancel a drain")
    }

    pub async fn set_draining(
        controller: &ControllerClient,
        name: &str,
        is_draining: bool,
    ) -> anyhow::Result<()> {
        let update_map = move |deadline| async move {
            let map = controller.refresh_map(deadline).await?;
            let nodes = map.nodes.iter().filter(|(_, node)| node.name == name);
            let changes = nodes
                .map(|(&node_id, _)| MapChange::SetDraining { node_id, is_draining })
                .collect();
            controller.update_map(&map, changes, deadline).await.map(drop)
        };
        Ok(retry_until_available(update_map).await?)
    }

    pub async fn request_collection(self) -> anyhow::Result<()> {
        let controller = ControllerClient::new(self.0.client, &self.0.index_addresses);
        let map = controller.fetch_map(Instant::now() + REQUEST_TIMEOUT).await?;
        Ok(request_pass(&controller, &map, ScanMode::Headers).await.map(drop)?)
    }

    pub async fn fetch_statuses(&self) -> anyhow::Result<Vec<NodeStatus>> {
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        let addresses = self.0.index_addresses.iter();
        Ok(try_join_all(addresses.map(|address| self.0.client.call(address, &GetStatus, deadline)))
            .await?)
    }

    /// Declares intact only the replicas that the rejoin rule is allowed to block.
    pub async fn resolve_double_faults(self, intact_addresses: Vec<String>) -> anyhow::Result<()> {
        let statuses = self.fetch_statuses().await?;
        let mut intact_nodes = Vec::from_iter(self.0.index_addresses.iter().zip(&statuses));
        intact_nodes.retain(|(address, _)| intact_addresses.contains(address));
        let intact_ids = Vec::from_iter(intact_nodes.iter().map(|(_, status)| status.node_id));
        for (address, status) in intact_nodes {
            for replica in &status.replicas {
                if is_blocked_by_double_fault(replica, &statuses, &intact_ids) {
                    groupstore_runtime::metrics::get_event_counter("declared_intact").inc();
                    let request = DeclareIntact { group_id: Some(replica.group_id) };
                    self.0.client.call(address, &request, Instant::now() + REQUEST_TIMEOUT).await?;
                }
            }
        }
        Ok(())
    }

    /// Succeeds if every group has a leader and exactly its voters, all of them taking part.
    pub async fn check_replicas(self) -> anyhow::Result<()> {
        let statuses = self.fetch_statuses().await?;
        let Node { index_addresses, parameters, .. } = self.0;
        tracing::debug!(?statuses);
        let leaders = find_leaders(&statuses);
        let mut replica_count = 0;
        for (status, address) in statuses.iter().zip(&index_addresses) {
            for replica in &status.replicas {
                let is_settled = leaders.get(&replica.group_id).is_some_and(|leader| {
                    (leader.term, leader.membership_index)
                        == (replica.last_term, replica.membership_index)
                }) && replica.waiting_for.is_none()
                    && replica.learners.is_empty()
                    && replica.voters.len() == usize::from(parameters.index_replica_count)
                    && replica.voters.contains(&status.node_id);
                ensure!(is_settled, "{address} has {replica:?}");
                replica_count += 1;
            }
        }
        let expected_count =
            (parameters.shard_count + 1) * u16::from(parameters.index_replica_count);
        ensure!(replica_count == expected_count, "replicas are missing: {statuses:?}");
        Ok(())
    }

    /// Succeeds if every referenced fragment exists and passes its CRC, and every disk is active.
    pub async fn check_fragments(self) -> anyhow::Result<()> {
        let controller = ControllerClient::new(self.0.client, &self.0.index_addresses);
        let map = controller.fetch_map(Instant::now() + REQUEST_TIMEOUT).await?;
        ensure!(
            map.disks.len() == self.0.parameters.storage_count
                && map.disks.values().all(|disk| disk.state == DiskState::Active),
            "the disks are {:?}",
            map.disks
        );
        let report = run_fsck(&controller, map, ScanMode::Payloads, |_| ()).await?;
        ensure!(report.is_clean() && report.chunk_count > 0, "{report:?}");
        Ok(())
    }
}
