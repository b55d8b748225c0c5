//! Offers an open-loop insert rate to index nodes in this process, and prints the result.
//!
//! The nodes are the production ones: TCP, RocksDB, the object state machine and synced logs.

mod common;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::Parser;
use futures::future::try_join_all;
use groupstore_bench::keys::{KeyDistribution, KeyGenerator};
use groupstore_commit_log::{DelayedDisk, LocalDisk, SyncLatency};
use groupstore_consensus::protocol::{CreateReplicas, Peer};
use groupstore_consensus::store::RocksStore;
use groupstore_consensus::{ConsensusNode, NodeOptions, NodeResources, RaftGroupClient};
use groupstore_index::protocol::{Command, Mutation};
use groupstore_index::{IndexClient, ShardStateMachine, get_raft_group_id};
use groupstore_rpc::{Client, ClusterSecret, Router};
use groupstore_runtime::{Environment, polling};
use groupstore_types::{BucketId, NodeId, ObjectKey, ShardId};
use parking_lot::Mutex;
use rustix::time::ClockId;
use tokio::runtime::Builder;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use self::common::{generate_put, generate_request, read_clock};

const MAX_LIFECYCLE_DELAY: Duration = Duration::from_millis(900);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Parser)]
struct Options {
    /// Inserts per second
    #[arg(long, default_value_t = 120_000)]
    rate: u32,
    #[arg(long, default_value_t = 10)]
    duration_seconds: u32,
    #[arg(long, default_value_t = 1)]
    shards: u16,
    #[arg(long, default_value = "sequential")]
    keys: KeyDistribution,
    /// Follow every insert with a linearizable read, instead of one insert in 1,000
    #[arg(long)]
    read_back: bool,
    /// Read each object back after up to 900 ms, and then delete a random one
    #[arg(long, conflicts_with = "keys")]
    lifecycle: bool,
    /// The number of objects at which `--lifecycle` starts to delete
    #[arg(long, default_value_t = 100_000)]
    live_objects: usize,
    #[arg(long, default_value_t = 3)]
    nodes: usize,
    /// Replicas of each shard
    #[arg(long, default_value_t = 3)]
    replicas: usize,
    /// Clients with connections of their own, like the workers of gateways
    #[arg(long, default_value_t = 2)]
    clients: u32,
    #[arg(long, default_value_t = 2)]
    client_threads: u32,
    #[arg(long, default_value = "2..10")]
    sync_latency_ms: SyncLatency,
    #[arg(long, default_value_t = 1)]
    node_threads: usize,
    #[arg(long, default_value = "/dev/shm")]
    parent_directory: PathBuf,
}

impl Options {
    /// The indexes of the nodes that hold the replicas of `shard_id`.
    fn place_shard(&self, shard_id: ShardId) -> impl Iterator<Item = usize> {
        let first_index = usize::from(shard_id.0) * self.replicas;
        (first_index..first_index + self.replicas).map(|index| index % self.nodes)
    }
}

/// The objects that were read back and are not deleted yet.
struct LiveObjects {
    max_count: usize,
    objects: Mutex<Vec<ObjectKey>>,
}

impl LiveObjects {
    /// Adds `object`, and returns a random one to delete if there are too many.
    fn replace_object(&self, object: ObjectKey) -> Option<ObjectKey> {
        let mut objects = self.objects.lock();
        objects.push(object);
        let index = rand::random_range(0..objects.len());
        (objects.len() > self.max_count).then(|| objects.swap_remove(index))
    }
}

/// What follows one insert.
struct CycleOptions {
    is_read_back: bool,
    /// No other insert has the same key.
    is_unique: bool,
    /// Present with `--lifecycle`.
    live_objects: Option<Arc<LiveObjects>>,
}

#[derive(Default)]
struct Report {
    insert_latencies: Vec<Duration>,
    read_latencies: Vec<Duration>,
    errors: Vec<anyhow::Error>,
    client_cpu_time: Duration,
    duration: Duration,
}

async fn start_node(
    options: &Options,
    path: &Path,
    secret: &ClusterSecret,
    node_id: NodeId,
) -> anyhow::Result<(Peer, Arc<ConsensusNode>)> {
    let environment = Environment::new_production();
    let listener = environment.network.listen("127.0.0.1:0").await?;
    let peer = Peer { node_id, address: listener.get_local_address()? };
    let disk = Arc::new(LocalDisk::open(path)?);
    let resources = NodeResources {
        client: Client::new(environment.clone(), secret.clone()),
        local: peer.clone(),
        log_disk: Arc::new(DelayedDisk::new(environment.clone(), disk, options.sync_latency_ms)),
        store: Arc::new(RocksStore::open(&path.join("store"), 512 << 20)?),
        select_state_machine: |_| &ShardStateMachine,
    };
    let (node, _) = ConsensusNode::start(resources, NodeOptions::default()).await?;
    let mut router = Router::default();
    node.add_handlers(&mut router);
    tokio::spawn(router.serve(listener, environment, secret.clone()));
    Ok((peer, node))
}

/// Returns once every shard accepts commands.
async fn connect_client(
    options: &Options,
    secret: &ClusterSecret,
    peers: &[Peer],
) -> anyhow::Result<IndexClient> {
    let groups = RaftGroupClient::new(Client::new(Environment::new_production(), secret.clone()));
    let index = IndexClient::new(groups.clone(), options.shards);
    let deadline = Instant::now() + Duration::from_secs(30);
    for shard_id in index.list_shards() {
        let replicas = options.place_shard(shard_id).map(|index| peers[index].clone());
        groups.set_replicas(get_raft_group_id(shard_id), replicas.collect());
    }
    let command = Command::Configure(Default::default());
    let commands = index.list_shards().map(|id| index.run_command(id, &command, deadline));
    for outcome in try_join_all(commands).await? {
        outcome?;
    }
    Ok(index)
}

/// Returns the latency of the insert, and that of the read that verified it.
async fn insert_object(
    index: IndexClient,
    key: String,
    start: Instant,
    CycleOptions { is_read_back, is_unique, live_objects }: CycleOptions,
) -> anyhow::Result<(Duration, Option<Duration>)> {
    let object = ObjectKey { bucket_id: BucketId(1), key };
    let request = generate_request();
    let command = generate_put(object.clone(), request);
    index.run_command(index.find_shard(&object), &command, start + REQUEST_TIMEOUT).await??;
    let insert_latency = start.elapsed();
    if !is_read_back {
        return Ok((insert_latency, None));
    }
    if live_objects.is_some() {
        sleep(MAX_LIFECYCLE_DELAY.mul_f64(rand::random())).await;
    }
    let read_start = Instant::now();
    let row = index.get_object(&object, read_start + REQUEST_TIMEOUT).await?;
    let read_latency = read_start.elapsed();
    let row = row.with_context(|| format!("{object:?} is missing"))?;
    ensure!(!is_unique || row.request.id == request.id, "{object:?} has another version");
    if let Some(object) = live_objects.and_then(|objects| objects.replace_object(object)) {
        let shard_id = index.find_shard(&object);
        let request = generate_request();
        let command =
            Command::Mutate { object, request, conditions: Vec::new(), mutation: Mutation::Delete };
        index.run_command(shard_id, &command, Instant::now() + REQUEST_TIMEOUT).await??;
    }
    Ok((insert_latency, Some(read_latency)))
}

async fn offer_load(
    options: &Options,
    keys: &KeyGenerator,
    clients: Vec<IndexClient>,
    report: &Mutex<Report>,
) {
    let start = Instant::now();
    let rate = options.rate / options.client_threads;
    let max_count = options.live_objects / options.client_threads as usize;
    let live_objects = Arc::new(LiveObjects { max_count, objects: Mutex::default() });
    let mut tasks = JoinSet::new();
    let mut results = Vec::new();
    for number in 0..rate * options.duration_seconds {
        let scheduled = start + Duration::from_secs(number.into()) / rate;
        if scheduled > Instant::now() {
            sleep_until(scheduled).await;
        }
        let cycle = CycleOptions {
            is_read_back: options.read_back || options.lifecycle || number % 1000 == 0,
            is_unique: options.keys != KeyDistribution::Zipf,
            live_objects: options.lifecycle.then(|| live_objects.clone()),
        };
        let index = clients[rand::random_range(0..clients.len())].clone();
        tasks.spawn(insert_object(index, keys.generate_key(), scheduled, cycle));
        results.extend(std::iter::from_fn(|| tasks.try_join_next()).map(Result::unwrap));
    }
    results.extend(tasks.join_all().await);
    let mut report = report.lock();
    report.duration = report.duration.max(start.elapsed());
    for result in results {
        match result {
            Ok((insert_latency, read_latency)) => {
                report.insert_latencies.push(insert_latency);
                report.read_latencies.extend(read_latency);
            }
            Err(error) => report.errors.push(error),
        }
    }
    report.client_cpu_time += read_clock(ClockId::ThreadCPUTime);
}

fn format_latencies(mut latencies: Vec<Duration>, duration: Duration) -> String {
    latencies.sort_unstable();
    let [p50, p99] = [50, 99]
        .map(|percent| latencies.get(latencies.len() * percent / 100).copied().unwrap_or_default());
    format!("{:.0}/s p50={p50:.1?} p99={p99:.1?}", latencies.len() as f64 / duration.as_secs_f64())
}

fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    ensure!(options.replicas <= options.nodes, "--replicas exceeds --nodes");
    let directory = tempfile::tempdir_in(&options.parent_directory)?;
    let secret = ClusterSecret::generate(&Environment::new_production());
    let mut peers = Vec::new();
    let mut nodes = Vec::new();
    let node_ids = Vec::from_iter((1..=options.nodes as u64).map(NodeId));
    for &node_id in &node_ids {
        let runtime = Builder::new_multi_thread()
            .worker_threads(options.node_threads)
            .thread_name("index-node")
            .on_thread_park(polling::wait_for_next_poll)
            .enable_all()
            .build()?;
        let path = directory.path().join(node_id.to_string());
        let (peer, node) = runtime.block_on(start_node(&options, &path, &secret, node_id))?;
        peers.push(peer);
        nodes.push((runtime, node));
    }
    for ((runtime, node), node_id) in nodes.iter().zip(&node_ids) {
        let list_voters = |id| Vec::from_iter(options.place_shard(id).map(|index| node_ids[index]));
        let groups = (0..options.shards)
            .map(|id| (get_raft_group_id(ShardId(id)), list_voters(ShardId(id))))
            .filter(|(_, voters)| voters.contains(node_id));
        runtime.block_on(
            node.create_replicas(CreateReplicas { groups: groups.collect(), peers: peers.clone() }),
        );
    }
    nodes[0].0.block_on(connect_client(&options, &secret, &peers))?;

    let keys = KeyGenerator::new(options.keys, 1_000_000)?;
    let report = Mutex::default();
    let run_client = || {
        let runtime = Builder::new_current_thread()
            .on_thread_park(polling::wait_for_next_poll)
            .enable_all()
            .build()?;
        let connections = (0..options.clients.div_ceil(options.client_threads))
            .map(|_| connect_client(&options, &secret, &peers));
        let clients = runtime.block_on(try_join_all(connections))?;
        runtime.block_on(offer_load(&options, &keys, clients, &report));
        anyhow::Ok(())
    };
    // Lets the leaders spread out, and then measures the idle nodes.
    std::thread::sleep(Duration::from_secs(7));
    let idle_start_cpu_time = read_clock(ClockId::ProcessCPUTime);
    std::thread::sleep(Duration::from_secs(2));
    let idle_cpu_time = (read_clock(ClockId::ProcessCPUTime) - idle_start_cpu_time) / 2;
    let read_busy_time = || -> Duration {
        let metrics = nodes.iter().map(|(runtime, _)| runtime.metrics());
        metrics.map(|metrics| metrics.worker_total_busy_duration(0)).sum()
    };
    let start_cpu_time = read_clock(ClockId::ProcessCPUTime);
    let start_busy_time = read_busy_time();
    std::thread::scope(|scope| {
        let clients: Vec<_> =
            (0..options.client_threads).map(|_| scope.spawn(run_client)).collect();
        clients.into_iter().try_for_each(|client| client.join().expect("a client panicked"))
    })?;
    let mut report = report.into_inner();
    let cpu_time = read_clock(ClockId::ProcessCPUTime) - start_cpu_time - report.client_cpu_time;
    let busy_time = (read_busy_time() - start_busy_time) / options.nodes as u32;
    print!("network_thread_busy={:.2} ", busy_time.div_duration_f64(report.duration));
    println!(
        "idle_cpu_per_second={idle_cpu_time:.1?} client_cpu_per_insert={:.1?} node_cpu_per_insert={:.1?} inserts: {} reads: {} error_count={}",
        report.client_cpu_time / report.insert_latencies.len().max(1) as u32,
        cpu_time / report.insert_latencies.len().max(1) as u32,
        format_latencies(report.insert_latencies, report.duration),
        format_latencies(report.read_latencies, report.duration),
        report.errors.len()
    );
    report.errors.pop().map_or(Ok(()), Err)
}
