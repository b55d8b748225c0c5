//! Stops a node whose store is damaged or whose disk hangs, once its Raft groups keep a majority
//! without it. A damaged node then rejoins empty. A hung one counts as down, so that its replicas
//! are replaced.
//!
//! A damaged store still holds nearly all rows, and its log still counts toward quorums. So two
//! damaged nodes must not discard their files at once.
//!
//! Invariant: a node leaves only if a majority of each of its groups was voting, and not leaving,
//! after the node declared that it is leaving. Of two concurrent nodes, one sees the other.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::future::join_all;
use groupstore_rpc::{Lane, Method, Request, Router};
use groupstore_types::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::{ConsensusNode, NodeCondition};
use crate::CorruptionError;
use crate::events::Event;
use crate::protocol::{NodeStatus, ReplicaStatus};

/// Drawn at random, so that two damaged nodes do not keep deferring to each other.
const CHECK_INTERVAL_MS: std::ops::Range<u64> = 500..1500;
const CALL_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct GetRebuildStatus;

#[derive(Serialize, Deserialize)]
struct RebuildStatus {
    node: NodeStatus,
    is_damaged: bool,
    is_leaving: bool,
}

impl Method for GetRebuildStatus {
    const ID: u16 = 0x0208;
    const LANE: Lane = Lane::Control;
    type Response = RebuildStatus;
}

/// Whether `peers` keep a majority of the group, with an undamaged replica to copy.
fn has_majority_without(latest: &ReplicaStatus, peers: &BTreeMap<NodeId, RebuildStatus>) -> bool {
    let is_voting = |replica: &ReplicaStatus| {
        replica.group_id == latest.group_id && replica.waiting_for.is_none()
    };
    let remaining: Vec<_> = (latest.voters.iter().filter_map(|voter| peers.get(voter)))
        .filter(|peer| !peer.is_leaving && peer.node.replicas.iter().any(is_voting))
        .collect();
    remaining.len() > latest.voters.len() / 2 && remaining.iter().any(|peer| !peer.is_damaged)
}

/// A full disk also stalls writes, but its node still serves reads, and resumes by itself.
fn find_fatal_error(condition: NodeCondition) -> Option<io::Error> {
    let stall = condition.disk_stall.filter(|_| !condition.is_disk_full);
    let describe_stall = |stall: Duration| {
        let message = format!("the disk has not finished an I/O for {} s", stall.as_secs());
        io::Error::new(io::ErrorKind::TimedOut, message)
    };
    condition.corruption.map(io::Error::from).or(stall.map(describe_stall))
}

impl ConsensusNode {
    /// The node gives up its leaderships at once. Once the other voters of all its groups are
    /// healthy, its task ends with `error`.
    pub fn report_corruption(&self, error: CorruptionError) {
        self.events.send(Event::StoreDamaged(error));
    }

    pub(super) fn add_rebuild_handler(self: &Arc<Self>, router: &mut Router) {
        router.add_async_handler(self, |node, _: Request<GetRebuildStatus>| async move {
            RebuildStatus {
                node: node.get_status().await,
                is_damaged: node.get_condition().await.corruption.is_some(),
                is_leaving: node.is_leaving.load(SeqCst),
            }
        });
    }

    pub(super) async fn stop_when_damaged(self: Arc<Self>) {
        loop {
            let interval_ms = self.client.environment().generate_in_range(CHECK_INTERVAL_MS);
            sleep(Duration::from_millis(interval_ms)).await;
            let Some(error) = find_fatal_error(self.get_condition().await) else { continue };
            self.is_leaving.store(true, SeqCst);
            if self.can_leave().await {
                self.transfer_leaderships().await;
                return self.events.send(Event::Failed(error));
            }
            self.is_leaving.store(false, SeqCst);
        }
    }

    async fn can_leave(&self) -> bool {
        let local = self.get_status().await;
        let mut addresses =
            self.driver.run_task(|driver| driver.context.transport.addresses.clone()).await;
        addresses.remove(&self.node_id);
        let deadline = Instant::now() + CALL_TIMEOUT;
        let calls: Vec<_> = (addresses.values())
            .map(|address| self.client.call(address, &GetRebuildStatus, deadline))
            .collect();
        let answers = join_all(calls).await.into_iter().flatten();
        let peers: BTreeMap<_, _> = answers.map(|status| (status.node.node_id, status)).collect();
        // This node may be unable to apply the changes of its groups' memberships.
        let mut replicas = Vec::from_iter(&local.replicas);
        replicas.extend(peers.values().flat_map(|peer| &peer.node.replicas));
        replicas.sort_by_key(|replica| (replica.group_id, Reverse(replica.membership_index)));
        replicas.dedup_by_key(|replica| replica.group_id);
        replicas.retain(|replica| replica.voters.contains(&self.node_id));
        replicas.iter().all(|replica| has_majority_without(replica, &peers))
    }
}
