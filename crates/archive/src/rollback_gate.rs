//! Keeps a group that was rolled back from serving its old state.
//!
//! A rollback needs a restart of every replica. So a node refuses the requests of the groups that it
//! held at its start, until it has a [`Verdict`]: from its own writer if it leads, or else from a
//! replica whose process has run for longer. Only the storage nodes can show a rollback. If they do
//! not answer within [`CHECK_TIMEOUT`] of the controller, the group serves,
//! and its archive stays unchanged until they do.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use futures::stream::{FuturesUnordered, StreamExt};
use groupstore_consensus::protocol::{NodeStatus, Operation, RaftGroupError};
use groupstore_consensus::store::Store;
use groupstore_consensus::{CallFilter, ConsensusNode, RaftGroupId, RaftGroupMeta};
use groupstore_controller::protocol::{Command, Query};
use groupstore_controller::{CONTROLLER_RAFT_GROUP_ID, ControllerClient, Role};
use groupstore_rpc::{Lane, Method, Request, Router};
use groupstore_types::{NodeId, codec};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

/// How long a group waits for a first listing, and then its archive for the remaining disks.
const CHECK_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const CALL_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_TERM_COUNT: usize = 64;
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// A [`ReportRollback`] applies for this long.
const REPORT_LIFETIME: Duration = Duration::from_secs(10);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// No listed file shows a rollback, but a disk that has not answered yet still could.
    ProbablyCurrent,
    Current,
    RolledBack,
}

#[derive(Serialize, Deserialize)]
struct ListVerdicts;

impl Method for ListVerdicts {
    const ID: u16 = 0x060a;
    const LANE: Lane = Lane::Control;
    /// `None` for a group that serves without a verdict, because its timeout has expired.
    type Response = BTreeMap<RaftGroupId, Option<Verdict>>;
}

/// From a storage node that has an incarnation which the controller has forgotten. It cannot
/// register, so no leader sees its archive files.
#[derive(Serialize, Deserialize)]
struct ReportRollback;

impl Method for ReportRollback {
    const ID: u16 = 0x060b;
    const LANE: Lane = Lane::Control;
    type Response = ();
}

/// Tells the index nodes that the controller was rolled back. Returns when that must be repeated.
pub async fn report_rollback(controller: &ControllerClient) {
    let map = controller.get_cached_map();
    let nodes = map.iter().flat_map(|map| map.list_nodes(Role::Index));
    let deadline = Instant::now() + REPORT_INTERVAL;
    let client = controller.rpc_client();
    let calls = Vec::from_iter(
        nodes.map(|(_, node)| client.call(&node.address, &ReportRollback, deadline)),
    );
    join(join_all(calls), sleep(REPORT_INTERVAL)).await;
}

/// Nodes must still register and read the map, so that the archive can be listed. A storage node must
/// not select another range of IDs, which the writers would take for a restore.
fn is_client_state(operation: Operation, input: &[u8]) -> bool {
    match operation {
        Operation::Command => {
            matches!(
                codec::decode(input),
                Ok(Command::Catalog(_)
                    | Command::Erasure(_)
                    | Command::Recover { id_floor: 1.., .. })
            )
        }
        _ => matches!(codec::decode(input), Ok(Query::Catalog(_) | Query::Erasure(_))),
    }
}

#[derive(Default)]
struct GroupState {
    verdict: Option<Verdict>,
    /// When `verdict` was set. Without one, when this node first knew a leader and the controller.
    changed_at: Option<Instant>,
    /// The index of an early entry of each term that the replica has applied while it needed a check.
    term_indexes: BTreeMap<u64, u64>,
    /// Whether this process has created the replica. It then serves unless another node objects.
    is_new: bool,
    /// Whether another replica's timeout has expired, so that this one need not wait again.
    has_peer_expired: bool,
}

impl GroupState {
    fn awaits_verdict(&self) -> bool {
        self.verdict.is_none() && !self.is_new && !self.has_peer_expired && !self.has_expired()
    }

    fn has_expired(&self) -> bool {
        self.changed_at.is_some_and(|time| time.elapsed() >= CHECK_TIMEOUT)
    }
}

#[derive(Default)]
struct State {
    groups: BTreeMap<RaftGroupId, GroupState>,
    reported_at: Option<Instant>,
    /// No leader can list its archive before the controller has answered.
    has_controller_answered: bool,
}

impl State {
    fn is_reported(&self) -> bool {
        self.reported_at.is_some_and(|time| time.elapsed() < REPORT_LIFETIME)
    }
}

pub struct RollbackGate {
    consensus: Arc<ConsensusNode>,
    state: Mutex<State>,
}

impl RollbackGate {
    /// Must precede the serving of `router`.
    pub fn start(
        controller: ControllerClient,
        consensus: Arc<ConsensusNode>,
        store: &dyn Store,
        router: &mut Router,
    ) -> std::io::Result<Arc<Self>> {
        let group_ids = RaftGroupMeta::load_all(store)?.into_keys();
        let groups = group_ids.map(|group_id| (group_id, GroupState::default())).collect();
        let gate =
            Arc::new(Self { consensus, state: Mutex::new(State { groups, ..State::default() }) });
        gate.update_filters(&gate.state.lock());
        router.add_async_handler(&gate, |gate, _: Request<ListVerdicts>| async move {
            let state = gate.state.lock();
            let groups = state.groups.iter().filter(|(_, group)| {
                group.verdict.is_some() || !(group.is_new || group.awaits_verdict())
            });
            groups.map(|(id, group)| (*id, group.verdict)).collect()
        });
        router.add_async_handler(&gate, |gate, _: Request<ReportRollback>| async move {
            let mut state = gate.state.lock();
            state.reported_at = Some(Instant::now());
            gate.update_filters(&state);
        });
        tokio::spawn(gate.clone().wait_for_controller(controller.clone()));
        tokio::spawn(gate.clone().poll_peers(controller));
        Ok(gate)
    }

    /// Starts to follow the verdicts of the replicas that were created since the last call. Each can
    /// be a copy of a rolled-back one.
    pub fn add_new_replicas(&self, status: &NodeStatus) {
        let mut state = self.state.lock();
        for replica in &status.replicas {
            let create = || GroupState { is_new: true, ..GroupState::default() };
            state.groups.entry(replica.group_id).or_insert_with(create);
        }
    }

    /// Whether the group may have been rolled back.
    pub fn needs_check(&self, group_id: RaftGroupId) -> bool {
        let state = self.state.lock();
        state.groups.get(&group_id).is_some_and(|group| match group.verdict {
            None => !group.is_new || state.is_reported(),
            Some(verdict) => verdict != Verdict::Current,
        })
    }

    /// The index of an early entry of the first term after `term` that this process has recorded.
    pub fn find_next_term_index(&self, group_id: RaftGroupId, term: u64) -> Option<u64> {
        let state = self.state.lock();
        state.groups.get(&group_id)?.term_indexes.range(term + 1..).next().map(|(_, index)| *index)
    }

    /// Whether a storage node has recently shown that the controller was rolled back.
    pub fn is_reported(&self) -> bool {
        self.state.lock().is_reported()
    }

    /// Whether the group has waited long enough for the disks that have not answered.
    pub fn has_wait_expired(&self, group_id: RaftGroupId) -> bool {
        self.state.lock().groups.get(&group_id).is_some_and(|group| {
            group.verdict == Some(Verdict::ProbablyCurrent) && group.has_expired()
        })
    }

    pub fn set_verdict(&self, group_id: RaftGroupId, verdict: Verdict) {
        let mut state = self.state.lock();
        let group = state.groups.entry(group_id).or_default();
        if group.verdict != Some(verdict) {
            (group.verdict, group.changed_at) = (Some(verdict), Some(Instant::now()));
            self.update_filter(group_id, &state);
        }
        if verdict == Verdict::Current {
            self.consensus.log_times().stop_recording(group_id);
        }
    }

    fn update_filters(&self, state: &State) {
        state.groups.keys().for_each(|group_id| self.update_filter(*group_id, state));
    }

    fn update_filter(&self, group_id: RaftGroupId, state: &State) {
        let group = &state.groups[&group_id];
        let error = match group.verdict {
            Some(Verdict::Current) => None,
            Some(Verdict::RolledBack) => Some(RaftGroupError::RolledBack),
            _ if state.is_reported() => Some(RaftGroupError::RolledBack),
            None if group.awaits_verdict() => Some(RaftGroupError::RollbackNotExcluded),
            _ => None,
        };
        let is_refused: fn(Operation, &[u8]) -> bool =
            if group_id == CONTROLLER_RAFT_GROUP_ID { is_client_state } else { |_, _| true };
        self.consensus
            .set_call_filter(group_id, error.map(|error| CallFilter { is_refused, error }));
    }

    /// Returns the other voters of the groups that need a check.
    fn observe_replicas(&self, status: &NodeStatus) -> BTreeSet<NodeId> {
        let mut state = self.state.lock();
        let mut peer_ids = BTreeSet::new();
        let now = state.has_controller_answered.then(Instant::now);
        for replica in &status.replicas {
            if let Some(group) = state.groups.get_mut(&replica.group_id)
                && group.verdict != Some(Verdict::Current)
            {
                group.changed_at = group.changed_at.or(replica.leader_id.and(now));
                let (term, index) = self.consensus.change_log().get_latest_term(replica.group_id);
                if group.term_indexes.len() < MAX_TERM_COUNT {
                    group.term_indexes.entry(term).or_insert(index);
                }
                peer_ids.extend(replica.voters.iter().chain(&replica.leader_id));
            }
        }
        let held_ids = BTreeSet::from_iter(status.replicas.iter().map(|replica| replica.group_id));
        for (group_id, _) in state.groups.extract_if(.., |group_id, _| !held_ids.contains(group_id))
        {
            self.consensus.set_call_filter(group_id, None);
            self.consensus.log_times().stop_recording(group_id);
        }
        self.update_filters(&state);
        peer_ids.remove(&status.node_id);
        peer_ids
    }

    /// Only the leader's verdict replaces another, since a follower's can be outdated.
    fn adopt_verdicts(
        &self,
        status: &NodeStatus,
        peer_id: NodeId,
        verdicts: &BTreeMap<RaftGroupId, Option<Verdict>>,
    ) {
        for replica in &status.replicas {
            let own = self.state.lock().groups.get_mut(&replica.group_id).map(|group| {
                group.has_peer_expired |= verdicts.get(&replica.group_id) == Some(&None);
                group.verdict
            });
            if let Some(&Some(verdict)) = verdicts.get(&replica.group_id)
                && own.is_some_and(|own| {
                    own.is_none()
                        || (own != Some(Verdict::Current) && replica.leader_id == Some(peer_id))
                })
            {
                self.set_verdict(replica.group_id, verdict);
            }
        }
    }

    async fn wait_for_controller(self: Arc<Self>, controller: ControllerClient) {
        // Without old replicas, no group waits.
        while !self.state.lock().groups.values().all(|group| group.is_new)
            && controller.refresh_map(Instant::now() + CALL_TIMEOUT).await.is_err()
        {
            sleep(POLL_INTERVAL).await;
        }
        self.state.lock().has_controller_answered = true;
    }

    async fn poll_peers(self: Arc<Self>, controller: ControllerClient) {
        loop {
            if self
                .state
                .lock()
                .groups
                .values()
                .any(|group| group.verdict != Some(Verdict::Current))
            {
                let status = self.consensus.get_status().await;
                let map = controller.get_cached_map();
                let peer_ids = self.observe_replicas(&status).into_iter();
                let peers = peer_ids.filter_map(|node_id| map.as_ref()?.find_peer(node_id));
                let (client, deadline) = (controller.rpc_client(), Instant::now() + CALL_TIMEOUT);
                let mut calls = FuturesUnordered::from_iter(peers.map(|peer| async move {
                    (peer.node_id, client.call(&peer.address, &ListVerdicts, deadline).await)
                }));
                while let Some((peer_id, response)) = calls.next().await {
                    self.adopt_verdicts(&status, peer_id, &response.unwrap_or_default());
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}
