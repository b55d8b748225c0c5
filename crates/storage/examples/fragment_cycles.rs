//! One storage node's share of the lifecycle load, over loopback RPC with TLS.
//!
//! Fragments are appended at a fixed rate, the data fragments are read back within 900 ms, and old
//! groups are deleted whole. Prints the CPU time of the node's threads per append.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use clap::Parser;
use groupstore_commit_log::{DelayedDisk, LocalDisk, SyncLatency};
use groupstore_rpc::{CallResult, Client, ClusterSecret, Router, Transport};
use groupstore_runtime::Environment;
use groupstore_storage::protocol::{
    AppendFragment, ChunkDescription, FragmentHeader, ReadFragment,
};
use groupstore_storage::{Volume, VolumeOptions, add_storage_handlers};
use groupstore_tls::{InternalNetwork, InternalTlsMode};
use groupstore_types::{BlobId, BucketId, ChunkOwner, DiskId, Layout, ObjectKey, compute_crc};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const DISK_ID: DiskId = DiskId(1);
const NODE_THREAD_NAME: &str = "node";
const TIMEOUT: Duration = Duration::from_secs(10);
const WARMUP_DURATION: Duration = Duration::from_secs(3);

#[derive(Parser)]
struct Options {
    #[arg(long, default_value = "/dev/shm")]
    parent_directory: PathBuf,
    /// Appends per second. The default is an eighth of 9,000 photos per second.
    #[arg(long, default_value_t = 6750)]
    rate: u32,
    #[arg(long, default_value_t = 51_264)]
    fragment_length: u32,
    #[arg(long, default_value_t = 4)]
    data_count: u8,
    #[arg(long, default_value_t = 8)]
    client_count: usize,
    #[arg(long, default_value_t = 1)]
    node_threads: usize,
    #[arg(long, default_value = "2..10")]
    sync_latency_ms: SyncLatency,
    #[arg(long, default_value_t = VolumeOptions::default().max_cached_bytes)]
    max_cached_bytes: usize,
    #[arg(long, default_value_t = 5)]
    duration_seconds: u64,
}

/// The CPU time of the node's threads. None of them ends while it has work.
fn sum_node_cpu_time() -> anyhow::Result<Duration> {
    let mut nanoseconds = 0;
    for task in std::fs::read_dir("/proc/self/task")? {
        let path = task?.path();
        if std::fs::read_to_string(path.join("comm"))?.trim() == NODE_THREAD_NAME {
            let fields = std::fs::read_to_string(path.join("schedstat"))?;
            nanoseconds += fields.split(' ').next().unwrap_or_default().parse::<u64>()?;
        }
    }
    Ok(Duration::from_nanos(nanoseconds))
}

/// Returns the node's address.
async fn start_node(options: &Options, disk: LocalDisk, client: &Client) -> anyhow::Result<String> {
    let environment = client.environment().clone();
    let disk = DelayedDisk::new(environment.clone(), Arc::new(disk), options.sync_latency_ms);
    let volume_options = VolumeOptions {
        max_group_bytes: 256 << 20,
        max_cached_bytes: options.max_cached_bytes,
        ..VolumeOptions::default()
    };
    let volume = Arc::new(Volume::open(Arc::new(disk), DISK_ID, 1, volume_options).await?);
    let mut router = Router::default();
    add_storage_handlers(&mut router, vec![volume.clone()]);
    let listener = environment.network.listen("127.0.0.1:0").await?;
    let address = listener.get_local_address()?;
    tokio::spawn(router.serve(listener, environment, client.secret().clone()));
    tokio::spawn(async move {
        while let Ok(group_ids) = volume.list_group_ids().await {
            for group_id in group_ids.into_iter().rev().skip(5) {
                volume.delete_group(group_id).await.expect("the group is sealed");
            }
            sleep(Duration::from_millis(200)).await;
        }
    });
    Ok(address)
}

async fn call_node<M: groupstore_rpc::Method>(
    client: &Client,
    address: &str,
    message: M,
    payload: Bytes,
    transport: Transport,
) -> CallResult<M> {
    let (sender, receiver) = oneshot::channel();
    let deadline = Instant::now() + TIMEOUT;
    let completion = |result| drop(sender.send(result));
    client.start_transfer(address, message, payload.into(), transport, deadline, completion);
    receiver.await.expect("every call completes")
}

/// Returns the latency of the append.
async fn run_cycle(
    client: Client,
    address: Arc<str>,
    payload: Bytes,
    layout: Layout,
) -> anyhow::Result<Duration> {
    let environment = client.environment();
    let length = payload.len() as u32;
    let blob_id = BlobId(environment.generate_bytes());
    let fragment_index = environment.generate_in_range(0..layout.fragment_count() as u64) as u8;
    let key = format!("photos/{:x}.jpg", environment.generate_in_range(0..u64::MAX));
    let object = ObjectKey { bucket_id: BucketId(1), key };
    let chunk = Some(ChunkDescription { length, layout, seal: None, written_unix_ms: 0 });
    let owner = ChunkOwner { object, blob_id, chunk_index: 0 };
    let header = FragmentHeader { owner, fragment_index, chunk };
    let payload_crc = compute_crc(&payload);
    let append = AppendFragment { disk_id: DISK_ID, header, payload_crc };
    let start = Instant::now();
    let response = call_node(&client, &address, append, payload.clone(), Transport::Authenticated);
    let location = response.await?.0?.location;
    let latency = start.elapsed();
    if fragment_index < layout.data_count {
        sleep(Duration::from_millis(environment.generate_in_range(0..900))).await;
        let read =
            ReadFragment { location, blob_id, chunk_index: 0, fragment_index, length, range: None };
        let response = call_node(&client, &address, read, Bytes::new(), Transport::Unauthenticated);
        let (result, bytes) = response.await?;
        result?;
        anyhow::ensure!(bytes == payload, "the read of {location:?} returned wrong bytes");
    }
    Ok(latency)
}

async fn run_load(options: &Options, clients: &[Client], address: Arc<str>) -> anyhow::Result<()> {
    let mut payload = vec![0; options.fragment_length as usize];
    clients[0].environment().system.fill_random(&mut payload);
    let payload = Bytes::from(payload);
    let layout = Layout { data_count: options.data_count, parity_count: 2 };
    let mut cycles = JoinSet::new();
    let mut send_time = Instant::now();
    let mut cpu_times = Vec::new();
    for duration in [WARMUP_DURATION, Duration::from_secs(options.duration_seconds)] {
        cycles.detach_all();
        for client in
            clients.iter().cycle().take(duration.as_secs() as usize * options.rate as usize)
        {
            send_time += Duration::from_secs(1) / options.rate;
            if send_time > Instant::now() {
                sleep_until(send_time).await;
            }
            cycles.spawn(run_cycle(client.clone(), address.clone(), payload.clone(), layout));
        }
        cpu_times.push(sum_node_cpu_time()?);
    }
    let mut latencies = cycles.join_all().await.into_iter().collect::<Result<Vec<_>, _>>()?;
    latencies.sort();
    println!(
        "cpu_us_per_append={:.1} p50={:.1?} p99={:.1?}",
        (cpu_times[1] - cpu_times[0]).as_secs_f64() * 1e6 / latencies.len() as f64,
        latencies[latencies.len() / 2],
        latencies[latencies.len() * 99 / 100],
    );
    Ok(())
}

fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    rustix::thread::disable_transparent_huge_pages(true)?;
    let directory = tempfile::tempdir_in(&options.parent_directory)?;
    let mut environment = Environment::new_production();
    let secret = ClusterSecret::generate(&environment);
    let seed = secret.derive_authority_seed();
    environment.network =
        Arc::new(InternalNetwork::new(environment.network, InternalTlsMode::Always, &seed)?);
    let create_client = |_| Client::new(environment.clone(), secret.clone());
    let clients: Vec<_> = (0..options.client_count).map(create_client).collect();
    let node = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(options.node_threads)
        .thread_name(NODE_THREAD_NAME)
        .enable_all()
        .build()?;
    let disk = LocalDisk::open(directory.path())?;
    let address = node.block_on(start_node(&options, disk, &clients[0]))?;
    let load =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    load.block_on(run_load(&options, &clients, address.into()))
}
