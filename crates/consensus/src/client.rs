//! Sends commands and queries to a group's leader, and retries them until their deadline.
//!
//! There are no batching workers: each caller retries on its own, and the transport coalesces
//! concurrent requests to one node into one write. Commands must tolerate being applied twice.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use groupstore_rpc::Client;
use groupstore_types::{NodeId, codec};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, sleep_until};

use crate::protocol::{Execute, GroupError, Operation, Peer};
use crate::{MAX_GROUP_COUNT, RaftGroupId};

const ATTEMPT_TIMEOUT: Duration = Duration::from_millis(700);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(1);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(40);

#[derive(Debug, Clone, thiserror::Error)]
pub enum ExecuteError {
    #[error("{group_id:?} is unavailable ({reason}); not applied; retry with backoff")]
    Unavailable { group_id: RaftGroupId, reason: String },
    /// The command may already be in the log, but can no longer be appended to it.
    #[error("{group_id:?} did not confirm the command ({reason}); retry with the same request ID")]
    OutcomeUnknown { group_id: RaftGroupId, reason: String },
    #[error(transparent)]
    Decode(#[from] codec::DecodeError),
}

#[derive(Default)]
struct Route {
    replicas: Vec<Arc<Peer>>,
    /// The index in `replicas` of the presumed leader.
    leader_index: usize,
}

impl Route {
    fn get_leader(&self) -> Option<Arc<Peer>> {
        self.replicas.get(self.leader_index).cloned()
    }

    /// Moves on from `failed`, unless another caller already has.
    fn replace_leader(&mut self, failed: &Peer, hint: Option<NodeId>) {
        if self.get_leader().as_deref() == Some(failed) {
            let hinted_index = self.replicas.iter().position(|peer| Some(peer.node_id) == hint);
            self.leader_index =
                hinted_index.unwrap_or((self.leader_index + 1) % self.replicas.len());
        }
    }
}

#[derive(Clone)]
pub struct GroupClient {
    client: Client,
    routes: Arc<[Mutex<Route>]>,
}

impl GroupClient {
    pub fn new(client: Client) -> Self {
        Self { client, routes: (0..MAX_GROUP_COUNT).map(|_| Mutex::default()).collect() }
    }

    pub fn rpc_client(&self) -> &Client {
        &self.client
    }

    pub fn set_replicas(&self, group_id: RaftGroupId, replicas: Vec<Peer>) {
        let mut route = self.routes[usize::from(group_id.0)].lock();
        let leader = route.get_leader();
        let is_leader =
            |peer: &Peer| leader.as_ref().is_some_and(|leader| leader.address == peer.address);
        route.leader_index = replicas.iter().position(is_leader).unwrap_or(0);
        route.replicas = replicas.into_iter().map(Arc::new).collect();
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
        let message = Execute { group_id, operation };
        let route = &self.routes[usize::from(group_id.0)];
        let mut retry_delay = MIN_RETRY_DELAY;
        // The time until which an unanswered attempt can still be appended to the log.
        let mut in_doubt_until = None;
        let reason = loop {
            let Some(leader) = route.lock().get_leader() else { break "no known replica".into() };
            let attempt_deadline = deadline.min(Instant::now() + ATTEMPT_TIMEOUT);
            let result = self
                .client
                .call_with_payload(
                    &leader.address,
                    &message,
                    input.clone().into(),
                    attempt_deadline,
                )
                .await;
            let reason = match result {
                Ok((Ok(()), output)) => return Ok(codec::decode(&output)?),
                Ok((Err(error), _)) => {
                    match error {
                        GroupError::QueueFull | GroupError::QueryFailed(_) => {
                            break error.to_string();
                        }
                        GroupError::NotLeader { leader_id } => {
                            route.lock().replace_leader(&leader, leader_id)
                        }
                        GroupError::LeadershipLost => {
                            in_doubt_until = in_doubt_until.max(Some(Instant::now()))
                        }
                        GroupError::Expired => {}
                    }
                    error.to_string()
                }
                Err(error) => {
                    if error.is_outcome_unknown() {
                        in_doubt_until = Some(attempt_deadline);
                    }
                    route.lock().replace_leader(&leader, None);
                    error.to_string()
                }
            };
            if Instant::now() + retry_delay >= deadline {
                break reason;
            }
            sleep(retry_delay).await;
            retry_delay = MAX_RETRY_DELAY.min(retry_delay * 2);
        };
        match in_doubt_until.filter(|_| operation == Operation::Command) {
            Some(time) => {
                sleep_until(time).await;
                Err(ExecuteError::OutcomeUnknown { group_id, reason })
            }
            None => Err(ExecuteError::Unavailable { group_id, reason }),
        }
    }
}
