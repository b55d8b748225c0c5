//! Hosts that advance in lockstep, with methods to fail and inspect them.

use std::io;
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::FutureExt;
use groupstore_consensus::protocol::{CreateReplicas, Peer, ReplicaStatus};
use groupstore_consensus::store::Store;
use groupstore_consensus::{
    ConsensusNode, NodeCondition, NodeOptions, NodeResources, RaftGroupClient, RaftGroupId,
};
use groupstore_rpc::{Client, ClusterSecret, Method, Router};
use groupstore_runtime::Environment;
use groupstore_simulation::Directory;
use groupstore_simulation::disk::DiskCondition;
use groupstore_simulation::network::{Fabric, SimulatedNetwork};
use groupstore_simulation::process::{Process, SimulatedSystem, check_for_panic};
use groupstore_simulation::random::Random;
use groupstore_types::NodeId;
use parking_lot::Mutex;
use tokio::task::JoinHandle;
use tokio::time::Instant;

use crate::rocks_directory::RocksDirectory;
use crate::table::Table;

pub const GROUP_ID: RaftGroupId = RaftGroupId(0);
pub const SECOND: Duration = Duration::from_secs(1);
/// Truncates the log after about 50 rows.
pub const SHORT_LOG: NodeOptions = NodeOptions {
    max_log_file_bytes: 16 << 10,
    retained_log_file_count: 2,
    max_absence: Duration::ZERO,
    max_log_age: Duration::from_secs(3600),
    disk_timeout: Duration::from_secs(30),
    apply_worker_count: 2,
    pool_bytes: 64 << 20,
    max_unsent_bytes: 64 << 20,
    max_change_log_bytes: 1 << 20,
    records_log_times: false,
};
pub const LONG_LOG: NodeOptions = NodeOptions { retained_log_file_count: 10_000, ..SHORT_LOG };
const STEP_DURATION: Duration = Duration::from_millis(2);
const INITIAL_UNIX_TIME_MS: u64 = 1 << 40;
const WAIT_TIMEOUT: Duration = Duration::from_secs(60);

pub fn read_test_seed() -> u64 {
    std::env::var("GROUPSTORE_TEST_SEED").map_or(0, |seed| seed.parse().unwrap())
}

pub fn create_deadline() -> Instant {
    Instant::now() + 2 * SECOND
}

pub fn get_peer(host: usize) -> Peer {
    Peer { node_id: NodeId(host as u64 + 1), address: format!("host{host}") }
}

pub struct Host {
    pub directory: Directory,
    pub is_paused: bool,
    /// Why the node stopped by itself.
    pub failure: Option<io::Error>,
    pub system: Arc<SimulatedSystem>,
    environment: Environment,
    process: Option<Process>,
    node: Arc<OnceLock<Arc<ConsensusNode>>>,
    /// Replaces the in-memory store of `directory`.
    rocks_directory: Option<RocksDirectory>,
}

impl Host {
    pub fn get_store(&self) -> Arc<dyn Store> {
        match &self.rocks_directory {
            Some(directory) => directory.store.clone(),
            None => self.directory.store.clone(),
        }
    }
}

pub struct Cluster {
    /// The clients' host is last.
    pub hosts: Vec<Host>,
    pub client: RaftGroupClient,
    pub fabric: Arc<Mutex<Fabric>>,
    options: NodeOptions,
    now: Duration,
}

impl Cluster {
    /// Starts `node_count` nodes without replicas.
    pub fn start_empty(node_count: usize, options: NodeOptions) -> Self {
        Self::start_empty_with_seed(node_count, options, read_test_seed())
    }

    pub fn start_empty_with_seed(node_count: usize, options: NodeOptions, seed: u64) -> Self {
        let random = Random::new(seed);
        let fabric = Arc::<Mutex<Fabric>>::default();
        fabric.lock().host_names = (0..=node_count).map(|host| get_peer(host).address).collect();
        let create_host = |host_index| {
            let unix_time_ms = INITIAL_UNIX_TIME_MS.into();
            let system = Arc::new(SimulatedSystem { random: random.clone(), unix_time_ms });
            let network =
                SimulatedNetwork { fabric: fabric.clone(), host_index, random: random.clone() };
            Host {
                directory: Directory::new(&random),
                is_paused: false,
                failure: None,
                environment: Environment { network: Arc::new(network), system: system.clone() },
                system,
                process: None,
                node: Arc::default(),
                rocks_directory: None,
            }
        };
        let mut hosts: Vec<_> = (0..=node_count).map(create_host).collect();
        hosts[node_count].process = Some(Process::start(std::future::pending()));
        let environment = &hosts[node_count].environment;
        let client = RaftGroupClient::new(Client::new(
            environment.clone(),
            ClusterSecret::generate(environment),
        ));
        let mut cluster = Self { hosts, client, fabric, options, now: Duration::ZERO };
        cluster.client = cluster.create_client(0..node_count);
        (0..node_count).for_each(|host| cluster.start_node(host));
        cluster
    }

    /// Creates `group_count` groups on the first `voter_count` nodes, and waits for their leaders.
    pub fn start(
        node_count: usize,
        voter_count: usize,
        group_count: u16,
        options: NodeOptions,
    ) -> Self {
        let mut cluster = Self::start_empty(node_count, options);
        for group_id in (0..group_count).map(RaftGroupId) {
            cluster.create_group(group_id, &Vec::from_iter(0..voter_count));
        }
        cluster
    }

    /// Creates [`GROUP_ID`] on all nodes.
    pub fn start_on_rocksdb(node_count: usize, options: NodeOptions) -> Self {
        let mut cluster = Self::start_empty(node_count, options);
        let hosts = Vec::from_iter(0..node_count);
        for host in &mut cluster.hosts[..node_count] {
            host.rocks_directory = Some(RocksDirectory::create_empty());
        }
        cluster.restart_after_power_loss(&hosts);
        cluster.create_group(GROUP_ID, &hosts);
        cluster
    }

    pub fn create_group(&mut self, group_id: RaftGroupId, hosts: &[usize]) {
        let peers: Vec<_> = hosts.iter().copied().map(get_peer).collect();
        let groups = vec![(group_id, peers.iter().map(|peer| peer.node_id).collect())];
        for host in hosts {
            self.call_node(*host, CreateReplicas { groups: groups.clone(), peers: peers.clone() });
        }
        self.wait_until(|cluster| cluster.find_leader(group_id).is_some());
    }

    /// A client that knows only `hosts`.
    pub fn create_client(&self, hosts: impl IntoIterator<Item = usize>) -> RaftGroupClient {
        let client = RaftGroupClient::new(self.client.rpc_client().clone());
        let peers: Vec<_> = hosts.into_iter().map(get_peer).collect();
        (0..16).for_each(|id| client.set_replicas(RaftGroupId(id), peers.clone()));
        client
    }

    /// Returns once the node has recovered its log, or has failed to.
    pub fn start_node(&mut self, host_index: usize) {
        self.spawn_node(host_index);
        self.wait_until(|cluster| {
            let host = &cluster.hosts[host_index];
            host.node.get().is_some() || host.process.is_none()
        });
    }

    pub fn spawn_node(&mut self, host_index: usize) {
        let secret = self.client.rpc_client().secret().clone();
        let options = self.options;
        let host = &mut self.hosts[host_index];
        let environment = host.environment.clone();
        let slot = host.node.clone();
        let resources = NodeResources {
            client: Client::new(environment.clone(), secret.clone()),
            local: get_peer(host_index),
            log_disk: Arc::new(host.directory.disk.clone()),
            store: host.get_store(),
            select_state_machine: |_| &Table,
        };
        host.process = Some(Process::start(async move {
            let (node, failure) = ConsensusNode::start(resources, options).await?;
            let listener = environment.network.listen(&get_peer(host_index).address).await?;
            let mut router = Router::default();
            slot.get_or_init(|| node).add_handlers(&mut router);
            tokio::spawn(router.serve(listener, environment, secret));
            Err(failure.await?.into())
        }));
    }

    /// Like SIGKILL: the page cache survives.
    pub fn kill_node(&mut self, host: usize) {
        let host = &mut self.hosts[host];
        self.fabric.lock().discards_writes = true;
        host.node = Arc::default();
        host.process = None;
        self.fabric.lock().discards_writes = false;
        host.directory.store = Arc::new(host.directory.store.clone_flushed());
        host.rocks_directory = host.rocks_directory.as_ref().map(RocksDirectory::clone_flushed);
    }

    pub fn restart_after_power_loss(&mut self, hosts: &[usize]) {
        for host in hosts {
            self.kill_node(*host);
            self.hosts[*host].directory.disk.lose_power();
        }
        hosts.iter().for_each(|host| self.start_node(*host));
    }

    pub fn set_disk_latency(&self, host: usize, extra_latency: Duration) {
        self.hosts[host]
            .directory
            .disk
            .set_condition(DiskCondition { extra_latency, ..DiskCondition::default() });
    }

    /// Replaces the last partition. Clients still reach every node.
    pub fn isolate_nodes(&self, side: &[usize]) {
        let others = (0..self.hosts.len() - 1).filter(|host| !side.contains(host));
        let list_links = |other| side.iter().flat_map(move |host| [(*host, other), (other, *host)]);
        self.fabric.lock().blocked_links = others.flat_map(list_links).collect();
    }

    fn run_step(&mut self) {
        Fabric::deliver_packets(&self.fabric, self.now);
        for host_index in 0..self.hosts.len() {
            let host = &mut self.hosts[host_index];
            host.system.unix_time_ms.fetch_add(STEP_DURATION.as_millis() as u64, Ordering::Relaxed);
            if let Some(process) = host.process.as_mut().filter(|_| !host.is_paused)
                && let Some(result) = process.run_for(STEP_DURATION)
            {
                host.failure = Some(result.unwrap_err().downcast().unwrap());
                self.kill_node(host_index);
            }
        }
        self.now += STEP_DURATION;
        check_for_panic().unwrap();
    }

    #[track_caller]
    pub fn wait_until(&mut self, mut condition: impl FnMut(&mut Self) -> bool) {
        let deadline = self.now + WAIT_TIMEOUT;
        while !condition(self) {
            assert!(self.now < deadline, "the condition is false after timeout={WAIT_TIMEOUT:?}");
            self.run_step();
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        self.wait_until(|cluster| cluster.now >= end);
    }

    pub fn spawn_task_on<T: Send + 'static>(
        &self,
        host: usize,
        task: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<T> {
        self.hosts[host].process.as_ref().unwrap().runtime.spawn(task)
    }

    pub fn spawn_task<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<T> {
        self.spawn_task_on(self.hosts.len() - 1, task)
    }

    pub fn join_task<T>(&mut self, handle: JoinHandle<T>) -> T {
        self.wait_until(|_| handle.is_finished());
        handle.now_or_never().unwrap().unwrap()
    }

    pub fn run_task<T: Send + 'static>(
        &mut self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> T {
        self.join_task(self.spawn_task(task))
    }

    pub fn call_node<M: Method>(&mut self, host: usize, request: M) -> M::Response {
        let client = self.client.rpc_client().clone();
        self.run_task(async move {
            client.call(&get_peer(host).address, &request, create_deadline()).await
        })
        .unwrap()
    }

    pub fn get_node(&self, host: usize) -> Arc<ConsensusNode> {
        self.hosts[host].node.get().unwrap().clone()
    }

    /// Runs `task` in the node's process, and returns its output.
    pub fn run_on_node<F: Future<Output: Send> + Send + 'static>(
        &mut self,
        host: usize,
        task: impl FnOnce(Arc<ConsensusNode>) -> F,
    ) -> F::Output {
        self.join_task(self.spawn_task_on(host, task(self.get_node(host))))
    }

    pub fn get_condition(&mut self, host: usize) -> NodeCondition {
        self.run_on_node(host, async |node| node.get_condition().await)
    }

    pub fn count_leaderships(&mut self, host: usize) -> usize {
        let replicas = self.list_replicas(host).into_iter();
        replicas.filter(|status| status.leader_id == Some(get_peer(host).node_id)).count()
    }

    /// Empty for a node that is stopped or paused.
    pub fn list_replicas(&mut self, host: usize) -> Vec<ReplicaStatus> {
        match self.hosts[host].node.get().filter(|_| !self.hosts[host].is_paused).cloned() {
            Some(node) => self.join_task(
                self.spawn_task_on(host, async move { node.get_status().await.replicas }),
            ),
            None => Vec::new(),
        }
    }

    /// The status of [`GROUP_ID`].
    pub fn get_status(&mut self, host: usize) -> ReplicaStatus {
        self.list_replicas(host).into_iter().find(|status| status.group_id == GROUP_ID).unwrap()
    }

    /// The host that leads in the highest term.
    pub fn find_leader(&mut self, group_id: RaftGroupId) -> Option<usize> {
        let hosts = 0..self.hosts.len();
        let find_term = |host| {
            let status =
                self.list_replicas(host).into_iter().find(|status| status.group_id == group_id)?;
            (status.leader_id == Some(get_peer(host).node_id)).then_some((status.term, host))
        };
        hosts.filter_map(find_term).max().map(|(_, host)| host)
    }

    /// Returns once `host` has rejoined [`GROUP_ID`] and applied what is committed now.
    pub fn wait_for_catch_up(&mut self, host: usize) {
        let mut leader = None;
        self.wait_until(|cluster| {
            leader = cluster.find_leader(GROUP_ID);
            leader.is_some()
        });
        let commit_index = self.get_status(leader.unwrap()).commit_index;
        let is_caught_up = |status: &ReplicaStatus| {
            status.applied_index >= commit_index && status.waiting_for.is_none()
        };
        self.wait_until(|cluster| cluster.list_replicas(host).first().is_some_and(is_caught_up));
    }
}
