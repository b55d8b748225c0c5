//! Talks to the controller, wherever it has moved, and routes requests by the newest known map.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use groupstore_consensus::protocol::{Operation, Peer};
use groupstore_consensus::{ExecuteError, RaftGroupClient, RaftGroupId};
use groupstore_index::IndexClient;
use groupstore_rpc::{Client, RpcError};
use groupstore_runtime::warn_rate_limited;
use groupstore_types::NodeId;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::heartbeat::Heartbeat;
use crate::protocol::{Command, Query, Rejection};
use crate::{CONTROLLER_RAFT_GROUP_ID, ClusterMap, MapChange, NodeDescriptor, Registration, Role};

const DISCOVERY_INTERVAL: Duration = Duration::from_millis(250);
const WARNING_INTERVAL: Duration = Duration::from_secs(5);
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
    groups: RaftGroupClient,
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    seed_addresses: Arc<Mutex<Vec<String>>>,
    map: Mutex<Option<Arc<ClusterMap>>>,
    discovery_lock: tokio::sync::Mutex<()>,
    is_restart_requested: watch::Sender<bool>,
}

/// Repeats `attempt(deadline)` while the cluster is unreachable or not yet initialized, and
/// when the map changes concurrently.
pub async fn retry_until_available<T, F>(attempt: impl Fn(Instant) -> F) -> Result<T, Rejection>
where
    F: Future<Output = Result<T, ControllerError>>,
{
    let mut warned_at = Instant::now();
    loop {
        match attempt(Instant::now() + ATTEMPT_TIMEOUT).await {
            Ok(value) => return Ok(value),
            Err(ControllerError::Rejected(rejection))
                if !matches!(rejection, Rejection::NotInitialized | Rejection::StaleMap) =>
            {
                return Err(rejection);
            }
            Err(error) if warned_at.elapsed() >= WARNING_INTERVAL => {
                warned_at = Instant::now();
                tracing::warn!(%error, "waiting for the cluster");
            }
            Err(_) => {}
        }
        sleep(RETRY_DELAY).await;
    }
}

impl ControllerClient {
    /// `seed_addresses` are the RPC addresses of any index nodes.
    pub fn new(client: Client, seed_addresses: &[String]) -> Self {
        let controller = Self { groups: RaftGroupClient::new(client), shared: Arc::default() };
        controller.add_seed_addresses(seed_addresses);
        controller
    }

    pub fn add_seed_addresses(&self, addresses: &[String]) {
        let known = self.list_seed_addresses();
        let new_addresses = addresses.iter().filter(|address| !known.contains(address));
        self.shared.seed_addresses.lock().extend(new_addresses.cloned());
        let peers = self.list_controller_peers(self.get_cached_map().as_deref());
        self.groups.set_replicas(CONTROLLER_RAFT_GROUP_ID, peers);
    }

    pub fn remove_seed_address(&self, address: &str) {
        self.shared.seed_addresses.lock().retain(|seed| seed != address);
        self.add_seed_addresses(&[]);
    }

    /// Returns a client on other connections, which shares this one's present and future seeds.
    pub fn with_rpc_client(&self, client: Client) -> Self {
        let shared =
            Shared { seed_addresses: self.shared.seed_addresses.clone(), ..Shared::default() };
        let controller = Self { groups: RaftGroupClient::new(client), shared: Arc::new(shared) };
        controller.add_seed_addresses(&[]);
        controller
    }

    pub fn rpc_client(&self) -> &Client {
        self.groups.rpc_client()
    }

    pub fn raft_group_client(&self) -> &RaftGroupClient {
        &self.groups
    }

    pub fn list_seed_addresses(&self) -> Vec<String> {
        self.shared.seed_addresses.lock().clone()
    }

    /// The returned client shares this one's routes, which [`Self::watch_map`] keeps current.
    pub fn create_index_client(&self, map: &ClusterMap) -> IndexClient {
        self.install_map(Arc::new(map.clone()));
        IndexClient::new(self.groups.clone(), map.settings.shard_count)
    }

    pub async fn run_command<R: DeserializeOwned>(
        &self,
        command: &Command,
        deadline: Instant,
    ) -> Result<R, ControllerError> {
        self.check_space(command)?;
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
        let response: Result<R, Rejection> = tokio::select! {
            biased;
            result = self.groups.execute(CONTROLLER_RAFT_GROUP_ID, operation, input, deadline) => result?,
            never = self.search_for_controller() => match never {},
        };
        Ok(response?)
    }

    /// Redirects a slow request, in case the controller has left every node on its route.
    async fn search_for_controller(&self) -> Infallible {
        sleep(DISCOVERY_INTERVAL).await;
        let _discovery = self.shared.discovery_lock.lock().await;
        loop {
            sleep(DISCOVERY_INTERVAL).await;
            if let Err(error) = self.poll_index_nodes(Instant::now() + 2 * DISCOVERY_INTERVAL).await
            {
                warn_rate_limited!(
                    %error,
                    addresses = self.list_seed_addresses().join(","),
                    "no index node answers; if they were replaced, set --join to the current ones"
                );
            }
        }
    }

    /// Returns the newest map that any known index node has cached. It needs no quorum.
    pub async fn discover_map(&self, deadline: Instant) -> Option<Arc<ClusterMap>> {
        self.poll_index_nodes(deadline).await.ok();
        self.get_cached_map()
    }

    /// Installs the index nodes' cached maps. Fails only if no node answers.
    async fn poll_index_nodes(&self, deadline: Instant) -> Result<(), RpcError> {
        let map = self.get_cached_map();
        let request = &Heartbeat {
            known_version: map.as_ref().map_or(0, |map| map.version),
            ..Heartbeat::default()
        };
        let calls = self.list_controller_peers(map.as_deref()).into_iter().map(|peer| async move {
            let response = self.rpc_client().call(&peer.address, request, deadline).await;
            response.map(|response| drop(response.newer_map.map(|map| self.install_map(map))))
        });
        join_all(calls).await.into_iter().reduce(Result::or).unwrap_or(Ok(()))
    }

    /// Waits for the controller, and returns the map that holds this registration.
    pub async fn register_node(
        &self,
        node_id: NodeId,
        descriptor: NodeDescriptor,
        directory_ids: Vec<u64>,
    ) -> Result<ClusterMap, Rejection> {
        let registration_id = self.rpc_client().environment().generate_in_range(1..u64::MAX);
        let template =
            &Registration { node_id, descriptor, directory_ids, registration_id, known_version: 0 };
        retry_until_available(|deadline| async move {
            let known_version = self.refresh_map(deadline).await?.version;
            let command = Command::RegisterNode(Registration { known_version, ..template.clone() });
            self.run_command(&command, deadline).await
        })
        .await
    }

    /// Applies `changes` if `map` is still the current version, and returns the new map.
    pub async fn update_map(
        &self,
        map: &ClusterMap,
        changes: Vec<MapChange>,
        deadline: Instant,
    ) -> Result<Arc<ClusterMap>, ControllerError> {
        let command = Command::UpdateMap { expected_version: map.version, changes };
        Ok(self.install_map(self.run_command(&command, deadline).await?))
    }

    /// Reads the current map linearizably.
    pub async fn fetch_map(&self, deadline: Instant) -> Result<ClusterMap, ControllerError> {
        self.refresh_map(deadline).await.map(Arc::unwrap_or_clone)
    }

    /// Like [`Self::fetch_map`], without a copy.
    pub async fn refresh_map(&self, deadline: Instant) -> Result<Arc<ClusterMap>, ControllerError> {
        let cached = self.get_cached_map();
        let query = Query::GetMap { known_version: cached.as_ref().map_or(0, |map| map.version) };
        let newer: Option<_> = self.run_query(&query, deadline).await?;
        Ok(self.install_map(newer.or(cached).ok_or(Rejection::NotInitialized)?))
    }

    pub fn get_cached_map(&self) -> Option<Arc<ClusterMap>> {
        self.shared.map.lock().clone()
    }

    /// Resolves when the heartbeats show that this process must stop and register again: it is no
    /// longer in the map, or a fenced disk needs a new incarnation.
    pub async fn wait_for_restart_request(&self) {
        drop(
            self.shared
                .is_restart_requested
                .subscribe()
                .wait_for(|is_requested| *is_requested)
                .await,
        );
    }

    pub(crate) fn request_restart(&self) {
        self.shared.is_restart_requested.send_replace(true);
    }

    /// Keeps and returns the newer of `map` and the cached map.
    pub(crate) fn install_map(&self, map: Arc<ClusterMap>) -> Arc<ClusterMap> {
        let mut cached = self.shared.map.lock();
        if let Some(current) = cached.as_ref().filter(|current| current.version >= map.version) {
            return current.clone();
        }
        self.groups.set_replicas(CONTROLLER_RAFT_GROUP_ID, self.list_controller_peers(Some(&map)));
        for (group_id, replicas) in (0..).map(RaftGroupId).zip(&map.groups).skip(1) {
            self.groups.set_replicas(
                group_id,
                replicas.iter().filter_map(|node_id| map.find_peer(*node_id)).collect(),
            );
        }
        cached.insert(map).clone()
    }

    /// Lists the controller's voters, then the other index nodes, then the remaining seeds.
    pub(crate) fn list_controller_peers(&self, map: Option<&ClusterMap>) -> Vec<Peer> {
        let mut peers = Vec::new();
        if let Some(map) = map {
            let is_voter =
                |node_id| map.groups.first().is_some_and(|voters| voters.contains(&node_id));
            let nodes = map
                .list_nodes(Role::Index)
                .filter(|(node_id, node)| node.is_up || is_voter(*node_id));
            peers.extend(nodes.filter_map(|(node_id, _)| map.find_peer(node_id)));
            peers.sort_by_key(|peer| !is_voter(peer.node_id));
        }
        for address in self.list_seed_addresses() {
            if peers.iter().all(|peer| peer.address != address) {
                peers.push(Peer { node_id: NodeId(0), address });
            }
        }
        peers
    }
}
