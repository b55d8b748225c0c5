//! Sends commands and queries to a group's leader, and retries them within a budget.
//!
//! There are no batching workers: each caller retries on its own, and concurrent requests to one
//! node leave in one write. Commands must tolerate being applied twice.
//!
//! Invariant: a command fails only once no attempt can be appended to the log any more, so it is
//! never ordered after a command that started after that failure.

mod merged;
mod route;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::select_all;
use groupstore_rpc::{Client, RpcError};
use groupstore_runtime::{RunningMedian, metrics, polling};
use groupstore_types::codec;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, sleep_until};

use self::route::Route;
use crate::protocol::{
    Execute, MembershipChange, MembershipError, Operation, Peer, RaftGroupError,
};
use crate::store::SpaceLevel;
use crate::{MAX_RAFT_GROUP_COUNT, RaftGroupId};

/// Bounds how long a failed command stays in doubt.
const COMMAND_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);
/// After this long without a response, the other replicas are asked whether one of them leads.
/// A request is not sent again to a leader that is merely slow.
const SUCCESSOR_SEARCH_DELAY: Duration = Duration::from_millis(200);
const MAX_ATTEMPT_COUNT: u32 = 12;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(1);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Debug, Clone, thiserror::Error)]
pub enum ExecuteError {
    #[error("{group_id:?} is unavailable ({reason}); not applied; retry with backoff")]
    Unavailable { group_id: RaftGroupId, reason: String },
    /// The command may already be in the log, but can no longer be appended to it.
    #[error("{group_id:?} did not confirm the command ({reason}); retry with the same request ID")]
    OutcomeUnknown { group_id: RaftGroupId, reason: String },
    /// The leader could not read its store, or decode the query. This is not overload.
    #[error("{group_id:?} could not answer the query ({reason})")]
    QueryFailed { group_id: RaftGroupId, reason: String },
    #[error(transparent)]
    Decode(#[from] codec::DecodeError),
}

#[derive(Debug, thiserror::Error)]
enum AttemptError {
    #[error(transparent)]
    Group(#[from] RaftGroupError),
    #[error(transparent)]
    Rpc(#[from] RpcError),
    #[error("the leader was replaced before it responded")]
    LeaderReplaced,
    #[error("no leader was found")]
    NoLeader,
}

impl AttemptError {
    fn is_overload(&self) -> bool {
        matches!(
            self,
            Self::Group(RaftGroupError::QueueFull) | Self::Rpc(RpcError::QueueFull { .. })
        )
    }
}

impl SpaceLevel {
    /// Refuses a command that needs the disks of `group_id` to be at most at `max_level`.
    pub fn check_at_most(self, max_level: Self, group_id: RaftGroupId) -> Result<(), ExecuteError> {
        if self <= max_level {
            return Ok(());
        }
        let reason = format!("its index disks are full: space_level={self:?}");
        Err(ExecuteError::Unavailable { group_id, reason })
    }
}

struct RaftGroup {
    route: Arc<Route>,
    space_level: Mutex<SpaceLevel>,
}

#[derive(Clone)]
pub struct RaftGroupClient {
    client: Client,
    groups: Arc<[RaftGroup]>,
    sync_latency: Arc<RunningMedian>,
    archive_space_level: Arc<Mutex<SpaceLevel>>,
}

impl RaftGroupClient {
    pub fn new(client: Client) -> Self {
        let create_group = |id| RaftGroup {
            route: Route::new(client.clone(), RaftGroupId(id)),
            space_level: Mutex::default(),
        };
        let groups = (0..MAX_RAFT_GROUP_COUNT as u16).map(create_group).collect();
        Self { client, groups, sync_latency: Arc::default(), archive_space_level: Arc::default() }
    }

    pub fn rpc_client(&self) -> &Client {
        &self.client
    }

    /// The median duration of a log sync on the nodes that answered recent commands.
    pub fn get_sync_latency(&self) -> Duration {
        self.sync_latency.get()
    }

    fn get_group(&self, group_id: RaftGroupId) -> &RaftGroup {
        &self.groups[usize::from(group_id.0)]
    }

    pub fn set_replicas(&self, group_id: RaftGroupId, replicas: Vec<Peer>) {
        let addresses = replicas.into_iter().map(|peer| peer.address).collect();
        self.get_group(group_id).route.set_addresses(addresses);
    }

    /// Only callers check the level, because they know which commands free space.
    pub fn set_space_level(&self, group_id: RaftGroupId, level: SpaceLevel) {
        *self.get_group(group_id).space_level.lock() = level;
    }

    pub fn get_space_level(&self, group_id: RaftGroupId) -> SpaceLevel {
        *self.get_group(group_id).space_level.lock()
    }

    /// The level of the storage disks' space for the index archive, which all groups share.
    pub fn set_archive_space_level(&self, level: SpaceLevel) {
        *self.archive_space_level.lock() = level;
    }

    pub fn get_archive_space_level(&self) -> SpaceLevel {
        *self.archive_space_level.lock()
    }

    pub fn get_replica_count(&self, group_id: RaftGroupId) -> usize {
        self.get_group(group_id).route.get_address_count()
    }

    pub(crate) async fn find_leader_address(
        &self,
        group_id: RaftGroupId,
        deadline: Instant,
    ) -> Option<String> {
        Some(self.get_group(group_id).route.wait_for_leader(deadline).await?.address.clone())
    }

    /// Applies `change` if the group's `membership_index` is `expected_index`.
    pub async fn change_membership(
        &self,
        group_id: RaftGroupId,
        expected_index: u64,
        change: MembershipChange,
        deadline: Instant,
    ) -> Result<Result<(), MembershipError>, ExecuteError> {
        self.execute(group_id, Operation::ChangeMembership, &(expected_index, change), deadline)
            .await
    }

    /// Runs `input` on the group's state machine, and decodes its response.
    pub async fn execute<R: DeserializeOwned>(
        &self,
        group_id: RaftGroupId,
        operation: Operation,
        input: &impl Serialize,
        deadline: Instant,
    ) -> Result<R, ExecuteError> {
        let input = Bytes::from(codec::encode(input));
        let output =
            self.send_with_retries(Execute { group_id, operation }, input, deadline).await?;
        Ok(codec::decode(&output)?)
    }

    async fn send_with_retries(
        &self,
        message: Execute,
        input: Bytes,
        deadline: Instant,
    ) -> Result<Bytes, ExecuteError> {
        let group_id = message.group_id;
        let is_write = message.operation.is_write();
        let route = &self.get_group(group_id).route;
        // The time until which an unanswered attempt can still be appended to the log.
        let mut in_doubt_until = None;
        let mut attempt_count = 0;
        let error = loop {
            let Some(leader) = route.wait_for_leader(deadline).await else {
                break AttemptError::NoLeader;
            };
            let start = Instant::now();
            let attempt_deadline =
                if is_write { deadline.min(start + COMMAND_ATTEMPT_TIMEOUT) } else { deadline };
            let group_ids = [group_id];
            let attempt =
                self.send_attempt(&leader.address, &group_ids, &message, &input, attempt_deadline);
            let error = match attempt.await {
                Ok(output) => {
                    if is_write {
                        polling::record_commit(start.elapsed());
                    }
                    return Ok(output);
                }
                Err(error) => error,
            };
            match &error {
                _ if error.is_overload() => break error,
                AttemptError::Group(RaftGroupError::QueryFailed(_)) => break error,
                AttemptError::Group(RaftGroupError::LeadershipLost) => {
                    in_doubt_until = in_doubt_until.max(Some(start))
                }
                AttemptError::Group(_) => {}
                AttemptError::Rpc(error) if !error.is_outcome_unknown() => {}
                _ => in_doubt_until = Some(attempt_deadline),
            }
            let retry_delay = MAX_RETRY_DELAY.min(MIN_RETRY_DELAY * (1 << attempt_count));
            attempt_count += 1;
            route.invalidate_leader(&leader);
            if attempt_count == MAX_ATTEMPT_COUNT || Instant::now() + retry_delay >= deadline {
                break error;
            }
            metrics::get_event_counter("index_retry").inc();
            sleep(retry_delay).await;
        };
        let reason = error.to_string();
        match in_doubt_until.filter(|_| is_write) {
            Some(time) => {
                sleep_until(time).await;
                Err(ExecuteError::OutcomeUnknown { group_id, reason })
            }
            None => Err(match error {
                AttemptError::Group(
                    RaftGroupError::QueryFailed(_) | RaftGroupError::ReplicaDamaged(_),
                ) => ExecuteError::QueryFailed { group_id, reason },
                _ => ExecuteError::Unavailable { group_id, reason },
            }),
        }
    }

    /// Gives up once another node than `address` is known to lead one of `group_ids`.
    async fn send_attempt(
        &self,
        address: &str,
        group_ids: &[RaftGroupId],
        message: &Execute,
        input: &Bytes,
        deadline: Instant,
    ) -> Result<Bytes, AttemptError> {
        let call = self.client.call_with_payload(address, message, input.clone().into(), deadline);
        let wait_for_successor = async {
            sleep(SUCCESSOR_SEARCH_DELAY).await;
            let search = |id: &RaftGroupId| self.get_group(*id).route.wait_for_successor(address);
            let searches = select_all(group_ids.iter().map(search).map(Box::pin));
            searches.await;
        };
        let (result, output) = tokio::select! {
            biased;
            response = call => response?,
            () = wait_for_successor => return Err(AttemptError::LeaderReplaced),
        };
        let sync_duration = Duration::from_micros(result?.into());
        if message.operation.is_write() {
            self.sync_latency.record_sample(sync_duration);
        }
        Ok(output)
    }
}
