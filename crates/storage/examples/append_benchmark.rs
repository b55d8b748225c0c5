//! Closed-loop writers against one storage node over loopback RPC, with injected sync latency.
//!
//! Prints one line per batch cap. A cap of 1 byte is one sync per write.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytesize::ByteSize;
use clap::Parser;
use groupstore_commit_log::{DelayedDisk, LocalDisk, SyncLatency};
use groupstore_rpc::{Client, ClusterSecret, Router};
use groupstore_runtime::{Environment, metrics};
use groupstore_storage::protocol::{AppendFragment, FragmentHeader};
use groupstore_storage::{Volume, VolumeOptions, add_storage_handlers};
use groupstore_types::{BlobId, BucketId, ChunkOwner, DiskId, ObjectKey, Payload};
use tokio::task::JoinSet;
use tokio::time::Instant;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const DISK_ID: DiskId = DiskId(1);
const APPEND_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Parser)]
struct Options {
    #[arg(long, default_value = "/dev/shm")]
    parent_directory: PathBuf,
    #[arg(long, default_value_t = 1000)]
    writers: usize,
    #[arg(long, default_value = "4KiB")]
    size: ByteSize,
    #[arg(long, default_value = "5")]
    sync_latency_ms: SyncLatency,
    #[arg(long, value_delimiter = ',', default_value = "32MiB,1B")]
    batch_caps: Vec<ByteSize>,
    #[arg(long, default_value_t = 5)]
    duration_seconds: u64,
}

/// Appends back to back until `end`, and returns the latencies.
async fn run_writer(
    client: Client,
    address: String,
    payload: Payload,
    end: Instant,
) -> anyhow::Result<Vec<Duration>> {
    let payload_crc = payload.compute_crc();
    let mut latencies = Vec::new();
    while Instant::now() < end {
        let object = ObjectKey { bucket_id: BucketId(1), key: "photo".into() };
        let blob_id = BlobId(client.environment().generate_bytes());
        let header = FragmentHeader {
            owner: ChunkOwner { object, blob_id, chunk_index: 0 },
            fragment_index: 0,
            chunk: None,
        };
        let message = AppendFragment { disk_id: DISK_ID, header, payload_crc };
        let start = Instant::now();
        client
            .call_with_payload(&address, &message, payload.clone(), start + APPEND_TIMEOUT)
            .await?
            .0?;
        latencies.push(start.elapsed());
    }
    Ok(latencies)
}

#[tokio::main(worker_threads = 4)]
async fn measure_batch_cap(options: &Options, batch_cap: ByteSize) -> anyhow::Result<()> {
    let directory = tempfile::tempdir_in(&options.parent_directory)?;
    let environment = Environment::new_production();
    let disk = Arc::new(LocalDisk::open(directory.path())?);
    let disk = Arc::new(DelayedDisk::new(environment.clone(), disk, options.sync_latency_ms));
    let volume_options =
        VolumeOptions { max_batch_bytes: batch_cap.0 as usize, ..VolumeOptions::default() };
    let mut router = Router::default();
    add_storage_handlers(
        &mut router,
        vec![Arc::new(Volume::open(disk, DISK_ID, 1, volume_options).await?)],
    );
    let listener = environment.network.listen("127.0.0.1:0").await?;
    let address = listener.get_local_address()?;
    let secret = ClusterSecret::generate(&environment);
    tokio::spawn(router.serve(listener, environment.clone(), secret.clone()));

    let mut bytes = vec![0; options.size.0 as usize];
    environment.system.fill_random(&mut bytes);
    let client = Client::new(environment, secret);
    let payload = Payload::from(bytes);
    let sync_counter = metrics::get_event_counter("group_sync");
    sync_counter.reset();
    let start = Instant::now();
    let end = start + Duration::from_secs(options.duration_seconds);
    let start_writer = |_| run_writer(client.clone(), address.clone(), payload.clone(), end);
    let results = JoinSet::from_iter((0..options.writers).map(start_writer)).join_all().await;
    let elapsed_seconds = start.elapsed().as_secs_f64();
    let mut latencies = results.into_iter().collect::<Result<Vec<_>, _>>()?.concat();
    latencies.sort();
    let append_count = latencies.len();
    println!(
        "batch_cap_bytes={} appends_per_second={:.0} appends_per_sync={:.1} p50={:.1?} p99={:.1?}",
        batch_cap.0,
        append_count as f64 / elapsed_seconds,
        append_count as f64 / sync_counter.get() as f64,
        latencies[append_count / 2],
        latencies[append_count * 99 / 100],
    );
    Ok(())
}

fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    options.batch_caps.iter().try_for_each(|batch_cap| measure_batch_cap(&options, *batch_cap))
}
