//! Talks to the controller, and keeps a node's copy of the cluster map current.

use std::sync::Arc;
use std::time::Duration;

use groupstore_consensus::protocol::{Operation, Peer};
use groupstore_consensus::{ExecuteError, GroupClient, RaftGroupId};
use groupstore_index::IndexClient;
use groupstore_rpc::Client;
use groupstore_types::NodeId;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::protocol::{Command, Query, Rejection};
use crate::{CONTROLLER_GROUP_ID, ClusterMap, DiskReport, NodeDescriptor};

const MAP_POLL_INTERVAL: Duration = Duration::from_millis(500);
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// The latest known cluster map.
pub type MapWatch = watch::Receiver<Arc<ClusterMap>>;

#[derive(Debug, thiserror::Error)]
pub enum ControllerError {
    #[error("controller: {0}")]
    Execute(#[from] ExecuteError),
    #[error(transparent)]
    Rejected(#[from] Rejection),
}

#[derive(Clone)]
pub struct ControllerClient {
    groups: GroupClient,
}

/// Repeats `attempt(deadline)` while the cluster is unreachable or not yet initialized.
pub async fn retry_until_available<T, F>(attempt: impl Fn(Instant) -> F) -> Result<T, Rejection>
where
    F: Future<Output = Result<T, ControllerError>>,
{
    loop {
        match attempt(Instant::now() + ATTEMPT_TIMEOUT).await {
            Ok(value) => return Ok(value),
            Err(ControllerError::Rejected(rejection)) if rejection != Rejection::NotInitialized => {
                return Err(rejection);
            }
            Err(error) => tracing::warn!(%error, "waiting for the cluster"),
        }
        sleep(RETRY_DELAY).await;
    }
}

impl ControllerClient {
    /// `seed_addresses` are the RPC addresses of the index nodes that host the controller.
    pub fn new(client: Client, seed_addresses: &[String]) -> Self {
        let groups = GroupClient::new(client);
        let create_seed = |address: &String| Peer { node_id: NodeId(0), address: address.clone() };
        groups.set_replicas(CONTROLLER_GROUP_ID, seed_addresses.iter().map(create_seed).collect());
        Self { groups }
    }

    pub fn rpc_client(&self) -> &Client {
        self.groups.rpc_client()
    }

    /// The returned client shares this one's routes, which [`Self::watch_map`] keeps current.
    pub fn create_index_client(&self, map: &ClusterMap) -> IndexClient {
        self.update_routes(map);
        IndexClient::new(self.groups.clone(), map.settings.shard_count)
    }

    pub async fn run_command<R: DeserializeOwned>(
        &self,
        command: &Command,
        deadline: Instant,
    ) -> Result<R, ControllerError> {
        self.execute(Operation::Command, command, deadline).await
    }

    pub async fn run_query<R: DeserializeOwned>(
        &self,
        query: &Query,
        deadline: Instant,
    ) -> Result<R, ControllerError> {
        self.execute(Operation::Query, query, deadline).await
    }

    async fn execute<R: DeserializeOwned>(
        &self,
        operation: Operation,
        input: &impl Serialize,
        deadline: Instant,
    ) -> Result<R, ControllerError> {
        let response: Result<R, Rejection> =
            self.groups.execute(CONTROLLER_GROUP_ID, operation, input, deadline).await?;
        Ok(response?)
    }

    /// Waits for the controller, and returns the map that holds this registration.
    pub async fn register_node(
        &self,
        node_id: NodeId,
        descriptor: NodeDescriptor,
        directory_ids: Vec<u64>,
    ) -> Result<ClusterMap, Rejection> {
        let command = Command::RegisterNode { node_id, descriptor, directory_ids };
        retry_until_available(|deadline| self.run_command(&command, deadline)).await
    }

    /// Reads the current map linearizably.
    pub async fn fetch_map(&self, deadline: Instant) -> Result<ClusterMap, ControllerError> {
        let map: Option<_> = self.run_query(&Query::GetMap { known_version: 0 }, deadline).await?;
        Ok(map.ok_or(Rejection::NotInitialized)?)
    }

    /// Like [`Self::watch_map`], for the registered node `node_id`.
    pub fn start_heartbeats(
        &self,
        _node_id: NodeId,
        map: ClusterMap,
        _report_disks: impl Fn() -> Vec<DiskReport> + Send + Sync + 'static,
    ) -> MapWatch {
        self.watch_map(map)
    }

    /// Polls for newer maps until every clone of the returned watch is dropped.
    pub fn watch_map(&self, map: ClusterMap) -> MapWatch {
        self.update_routes(&map);
        let (sender, receiver) = watch::channel(Arc::new(map));
        let client = self.clone();
        tokio::spawn(async move {
            while !sender.is_closed() {
                sleep(MAP_POLL_INTERVAL).await;
                let query = Query::GetMap { known_version: sender.borrow().version };
                match client.run_query(&query, Instant::now() + ATTEMPT_TIMEOUT).await {
                    Ok(Some(map)) => {
                        client.update_routes(&map);
                        sender.send_replace(Arc::new(map));
                    }
                    Ok(None) => {}
                    Err(error) => tracing::warn!(%error, "cannot refresh the cluster map"),
                }
            }
        });
        receiver
    }

    fn update_routes(&self, map: &ClusterMap) {
        for (group_id, replicas) in (0..).map(RaftGroupId).zip(&map.groups) {
            self.groups.set_replicas(
                group_id,
                replicas.iter().filter_map(|node_id| map.find_peer(*node_id)).collect(),
            );
        }
    }
}
