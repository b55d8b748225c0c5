mod cache;
mod cluster;
mod sealing;
mod wrong_fragments;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::mpsc;
use std::time::Duration;

use cluster::TestCluster;
use groupstore_blob::{BlobClient, BlobError, BlobErrorKind, ReadOptions};
use groupstore_controller::DiskState;
use groupstore_storage::AppendError;
use groupstore_storage::protocol::StorageError;
use groupstore_types::{BlobId, BucketId, Chunk, ChunkOwner, DiskId, Layout, ObjectKey};
use tokio::time::{Instant, sleep};

const REPLICATED_LENGTH: usize = 50;
const CODED_LENGTH: usize = 1001;
const PAUSED_LATENCY_MS: u64 = 1_000_000;
static OWNER: ChunkOwner = ChunkOwner {
    object: ObjectKey { bucket_id: BucketId(1), key: String::new() },
    blob_id: BlobId([1; 16]),
    chunk_index: 0,
};

fn generate_bytes(range: Range<usize>) -> Vec<u8> {
    range.map(|index| (index * index % 241) as u8).collect()
}

fn start_deadline() -> Instant {
    Instant::now() + Duration::from_millis(1800)
}

async fn write_chunk(blobs: &BlobClient, length: usize) -> Result<Chunk, BlobError> {
    let data = generate_bytes(0..length).into();
    let sealed = blobs.seal_chunk(&OWNER, &data, None, start_deadline()).await?;
    Ok(blobs.write_sealed_chunk(&OWNER, sealed, start_deadline()).await?.chunk)
}

async fn write_unsealed_chunk(blobs: &BlobClient, length: usize) -> Chunk {
    blobs
        .write_unsealed_chunk(&OWNER, generate_bytes(0..length).into(), start_deadline())
        .await
        .unwrap()
}

async fn read_range(
    blobs: &BlobClient,
    chunk: &Chunk,
    range: Range<usize>,
) -> Result<Vec<u8>, BlobError> {
    let data =
        blobs.read_chunk(&OWNER, chunk, range, ReadOptions::default(), start_deadline()).await?;
    Ok(data.bytes.into())
}

async fn assert_readable(blobs: &BlobClient, chunk: &Chunk, range: Range<usize>) {
    let bytes = read_range(blobs, chunk, range.clone()).await.unwrap();
    assert!(bytes == generate_bytes(range.clone()), "range={range:?}");
}

fn list_disks(chunk: &Chunk) -> BTreeSet<u32> {
    chunk.locations.iter().map(|location| location.disk_id.0).collect()
}

/// Writes one chunk per millisecond. Returns the chunks and their sorted latencies in ms.
async fn run_load(blobs: &BlobClient, chunk_count: usize) -> (Vec<Chunk>, Vec<u128>) {
    let mut writes = tokio::task::JoinSet::new();
    for _ in 0..chunk_count {
        let blobs = blobs.clone();
        let start = Instant::now();
        writes.spawn(async move {
            (write_unsealed_chunk(&blobs, CODED_LENGTH).await, start.elapsed().as_millis())
        });
        sleep(Duration::from_millis(1)).await;
    }
    let (chunks, mut latencies): (_, Vec<_>) = writes.join_all().await.into_iter().unzip();
    latencies.sort();
    (chunks, latencies)
}

#[tokio::test(start_paused = true)]
async fn few_domains_lower_data_count_and_keep_parity_count() {
    for (node_count, failed_count, data_count) in
        [(3, 0, 1), (4, 0, 1), (5, 0, 2), (7, 0, 4), (8, 2, 4), (8, 3, 3), (8, 5, 1)]
    {
        let cluster = TestCluster::start(node_count).await;
        for node in &cluster.nodes[..failed_count] {
            node.lock().error = Some(StorageError::DiskFull(DiskId(0)));
        }
        let chunk = write_chunk(&cluster.blobs, CODED_LENGTH).await.unwrap();
        assert_eq!(chunk.layout, Layout { data_count, parity_count: 2 });
        assert_eq!(list_disks(&chunk).len(), chunk.layout.fragment_count());
        assert_readable(&cluster.blobs, &chunk, 0..CODED_LENGTH).await;
    }
}

#[tokio::test(start_paused = true)]
async fn sync_latency_is_what_most_disks_report() {
    let cluster = TestCluster::start(8).await;
    cluster.nodes.iter().for_each(|node| node.lock().sync_latency_us = 4000);
    cluster.nodes[0].lock().sync_latency_us = 400_000;
    assert_eq!(cluster.blobs.get_sync_latency(), Duration::ZERO);
    run_load(&cluster.blobs, 500).await;
    let latency = cluster.blobs.get_sync_latency();
    assert!((4000..5000).contains(&latency.as_micros()), "{latency:?}");
}

#[tokio::test(start_paused = true)]
async fn device_errors_on_every_fragment_are_retryable_for_a_client_and_loss_for_repair() {
    for length in [REPLICATED_LENGTH, CODED_LENGTH] {
        let cluster = TestCluster::start(8).await;
        let (sender, reports) = mpsc::channel();
        let blobs =
            cluster.blobs.clone().with_damage_handler(move |report| sender.send(report).unwrap());
        let chunk = write_chunk(&blobs, length).await.unwrap();
        for location in &chunk.locations {
            cluster.lock_node(*location).error = Some(StorageError::Unreadable(*location));
        }
        let error = read_range(&blobs, &chunk, 0..length).await.unwrap_err();
        assert_eq!(error.get_kind(), BlobErrorKind::Unavailable, "{error}");
        assert!(reports.try_iter().count() > chunk.layout.parity_count.into());
        let repair = blobs.relocate_fragments(&OWNER, &chunk, &[0], &[], start_deadline());
        assert_eq!(repair.await.unwrap_err().get_kind(), BlobErrorKind::DataLoss);

        cluster.nodes.iter().for_each(|node| node.lock().error = None);
        assert_readable(&blobs, &chunk, 0..length).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_fails_instead_of_lowering_fault_tolerance() {
    let cluster = TestCluster::start(3).await;
    cluster.nodes[0].lock().error = Some(AppendError::Io("EIO".into()).into());
    let result = write_chunk(&cluster.blobs, REPLICATED_LENGTH).await;
    assert!(matches!(result, Err(BlobError::TooFewDomains { .. })), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn ranges_are_readable_without_any_two_fragments() {
    for (first, second) in (0..6).flat_map(|first| (first..6).map(move |second| (first, second))) {
        for (is_sealed, length) in [(false, CODED_LENGTH), (true, CODED_LENGTH), (true, 300_001)] {
            let cluster = TestCluster::start(8).await;
            let chunk = match is_sealed {
                true => write_chunk(&cluster.blobs, length).await.unwrap(),
                false => write_unsealed_chunk(&cluster.blobs, length).await,
            };
            cluster.lock_node(chunk.locations[first]).fragments.clear();
            cluster.lock_node(chunk.locations[second]).latency_ms = PAUSED_LATENCY_MS;
            let quarter = length.div_ceil(4);
            for range in [
                0..length,
                0..1,
                quarter - 1..quarter + 1,
                quarter..2 * quarter,
                length - 1..length,
                7..7,
            ] {
                let start = Instant::now();
                assert_readable(&cluster.blobs, &chunk, range).await;
                assert!(start.elapsed() < Duration::from_millis(100), "{:?}", start.elapsed());
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn missing_fragments_fail_a_read_at_once_and_are_reported() {
    let cluster = TestCluster::start(8).await;
    let (sender, reports) = mpsc::channel();
    let blobs = cluster.blobs.clone();
    let blobs =
        blobs.with_damage_handler(move |report| sender.send(report.fragment_index).unwrap());
    let chunk = write_chunk(&blobs, CODED_LENGTH).await.unwrap();
    chunk.locations[..3].iter().for_each(|location| cluster.lock_node(*location).fragments.clear());
    let start = Instant::now();
    let result = read_range(&blobs, &chunk, 0..CODED_LENGTH).await;
    assert!(matches!(result, Err(BlobError::FragmentsMissing)), "{result:?}");
    assert!(start.elapsed() < Duration::from_millis(30));
    assert_eq!(BTreeSet::from_iter(reports.try_iter()), BTreeSet::from([0, 1, 2]));
}

#[tokio::test(start_paused = true)]
async fn only_more_damage_than_parity_is_data_loss() {
    for (missing_count, expected_kind) in [
        (0, BlobErrorKind::Unavailable),
        (2, BlobErrorKind::Unavailable),
        (3, BlobErrorKind::DataLoss),
    ] {
        let cluster = TestCluster::start(8).await;
        let chunk = write_chunk(&cluster.blobs, CODED_LENGTH).await.unwrap();
        for (index, location) in chunk.locations[..3].iter().enumerate() {
            cluster.lock_node(*location).error = Some(match index < missing_count {
                true => StorageError::Missing(*location),
                false => StorageError::UnknownDisk(location.disk_id),
            });
        }
        let error = read_range(&cluster.blobs, &chunk, 0..CODED_LENGTH).await.unwrap_err();
        assert_eq!((error.get_kind(), error.may_have_moved()), (expected_kind, missing_count > 0));
    }
}

#[tokio::test(start_paused = true)]
async fn full_disks_are_named_as_the_cause_of_a_failed_write() {
    let cluster = TestCluster::start(3).await;
    cluster.nodes[0].lock().error = Some(StorageError::DiskFull(DiskId(0)));
    let result = write_chunk(&cluster.blobs, REPLICATED_LENGTH).await;
    assert!(matches!(result, Err(BlobError::DisksFull { .. })), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn a_rebuilt_chunk_survives_two_more_losses() {
    for length in [REPLICATED_LENGTH, CODED_LENGTH] {
        let cluster = TestCluster::start(8).await;
        let chunk = write_chunk(&cluster.blobs, length).await.unwrap();
        let lose_disk = |location| {
            cluster.lock_node(location).error = Some(StorageError::Io("EIO".into()));
        };
        let lost_indexes = [0, chunk.locations.len() as u8 - 1];
        lost_indexes.iter().for_each(|index| lose_disk(chunk.locations[usize::from(*index)]));
        let blobs = &cluster.blobs;
        let rebuilt = (cluster.repair_blobs)
            .relocate_fragments(&OWNER, &chunk, &lost_indexes, &[], start_deadline())
            .await
            .unwrap();
        assert_eq!(list_disks(&rebuilt).len(), chunk.locations.len());
        rebuilt.locations[1..3].iter().copied().for_each(lose_disk);
        assert_readable(blobs, &rebuilt, 0..length).await;
    }
}

#[tokio::test(start_paused = true)]
async fn slow_or_paused_nodes_delay_few_writes() {
    for (slow_count, latency_ms) in
        [(1, 1000), (1, PAUSED_LATENCY_MS), (2, PAUSED_LATENCY_MS), (3, PAUSED_LATENCY_MS)]
    {
        let cluster = TestCluster::start(8).await;
        run_load(&cluster.blobs, 200).await;
        cluster.nodes[..slow_count].iter().for_each(|node| node.lock().latency_ms = latency_ms);
        let (_, latencies) = run_load(&cluster.blobs, 3000).await;
        let p90_ms = latencies[2700];
        let max_ms = latencies[2999];
        let max_expected_ms = if slow_count == 1 { 50 } else { 400 };
        assert!(
            p90_ms < 20 && max_ms < max_expected_ms,
            "slow_count={slow_count} p90_ms={p90_ms} max_ms={max_ms}"
        );

        cluster.nodes.iter().for_each(|node| node.lock().latency_ms = 10);
        run_load(&cluster.blobs, 2000).await;
        cluster.take_append_counts();
        run_load(&cluster.blobs, 400).await;
        assert!(cluster.take_append_counts()[0] > 250, "the recovered node is not used");
    }
}

#[tokio::test(start_paused = true)]
async fn a_uniform_slowdown_keeps_the_layout_and_stops_hedging() {
    let cluster = TestCluster::start(8).await;
    run_load(&cluster.blobs, 200).await;
    cluster.nodes.iter().for_each(|node| node.lock().latency_ms = 300);
    let (chunks, _) = run_load(&cluster.blobs, 1000).await;
    assert!(chunks.iter().all(|chunk| chunk.layout.data_count == 4));
    cluster.take_append_counts();
    run_load(&cluster.blobs, 500).await;
    assert_eq!(cluster.take_append_counts().iter().sum::<usize>(), 500 * 6);
}

#[tokio::test(start_paused = true)]
async fn full_queues_are_overload_and_leave_the_disks_in_use() {
    let cluster = TestCluster::start(8).await;
    let error = StorageError::Append(AppendError::QueueFull { max_queued_bytes: 1 });
    cluster.nodes.iter().for_each(|node| node.lock().error = Some(error.clone()));
    assert!(write_chunk(&cluster.blobs, CODED_LENGTH).await.unwrap_err().is_overload());
    cluster.nodes.iter().for_each(|node| node.lock().error = None);
    assert_eq!(write_chunk(&cluster.blobs, CODED_LENGTH).await.unwrap().layout.data_count, 4);
}

#[tokio::test(start_paused = true)]
async fn an_empty_new_node_gets_a_bounded_share_and_a_slow_one_almost_none() {
    // An equal share is 1,000 appends.
    for (latency_ms, expected_count) in [(10, 1000..1800), (25, 100..700), (1000, 1..20)] {
        let mut cluster = TestCluster::start(11).await;
        run_load(&cluster.blobs, 200).await;
        cluster.add_node().await;
        cluster.nodes[11].lock().latency_ms = latency_ms;
        cluster.nodes[11].lock().writable_bytes = 100 << 30;
        run_load(&cluster.blobs, 2000).await;
        let append_count = cluster.take_append_counts()[11];
        println!("latency_ms={latency_ms} append_count={append_count}");
        assert!(expected_count.contains(&append_count));
    }
}

#[tokio::test(start_paused = true)]
async fn slow_disk_gets_every_chunk_while_the_others_are_nearly_full() {
    let cluster = TestCluster::start(4).await;
    cluster.nodes[3].lock().latency_ms = 40;
    for node in &cluster.nodes[..3] {
        node.lock().writable_bytes = 10 << 20;
    }
    run_load(&cluster.blobs, 200).await;
    cluster.take_append_counts();
    for _ in 0..50 {
        write_chunk(&cluster.blobs, CODED_LENGTH).await.unwrap();
    }
    assert_eq!(cluster.take_append_counts()[3], 50);
}

#[tokio::test(start_paused = true)]
async fn fragments_go_to_distinct_racks_and_active_disks_of_live_nodes() {
    let cluster = TestCluster::start(28).await;
    let update = |map: &mut groupstore_controller::ClusterMap| {
        for (disk_id, disk) in &mut map.disks {
            let node = map.nodes.get_mut(&disk.node_id).unwrap();
            node.descriptor.rack = Some((disk_id.0 % 7).to_string());
            node.is_up = disk_id.0 != 0;
            disk.state = if disk_id.0 == 1 { DiskState::Draining } else { DiskState::Active };
        }
    };
    cluster.update_map(update).await;
    for disks in run_load(&cluster.blobs, 500).await.0.iter().map(list_disks) {
        assert_eq!(BTreeSet::from_iter(disks.iter().map(|disk| disk % 7)).len(), 6);
        assert!(!disks.contains(&0) && !disks.contains(&1));
    }
}

#[tokio::test(start_paused = true)]
async fn in_a_large_cluster_load_is_even_and_a_node_shares_chunks_with_few_others() {
    let cluster = TestCluster::start(200).await;
    let (mut chunks, _) = run_load(&cluster.blobs, 5000).await;
    for chunk in &mut chunks[..500] {
        *chunk = cluster
            .blobs
            .relocate_fragments(&OWNER, chunk, &[0], &[], start_deadline())
            .await
            .unwrap();
    }
    let with_first_node = chunks.iter().map(list_disks).filter(|disks| disks.contains(&0));
    assert!((20..=31).contains(&BTreeSet::from_iter(with_first_node.flatten()).len()));
    let counts = cluster.take_append_counts();
    assert!(counts.iter().all(|count| (110..190).contains(count)), "{counts:?}");
}

#[tokio::test(start_paused = true)]
async fn short_replicas_share_disks_within_a_period_and_spread_over_time() {
    let cluster = TestCluster::start(8).await;
    let mut writes = Vec::new();
    for index in 0..24_000 {
        let blobs = cluster.blobs.clone();
        writes.push(tokio::spawn(async move {
            list_disks(&write_chunk(&blobs, REPLICATED_LENGTH).await.unwrap())
        }));
        if index % 3 == 0 {
            sleep(Duration::from_millis(1)).await;
        }
    }
    let disk_sets = futures::future::try_join_all(writes).await.unwrap();
    let repeat_count = disk_sets.windows(2).filter(|pair| pair[0] == pair[1]).count();
    assert!(repeat_count > 18_000, "repeat_count={repeat_count}");
    let counts = cluster.take_append_counts();
    assert!(counts.iter().all(|count| (7650..10_350).contains(count)), "{counts:?}");
}

#[tokio::test(start_paused = true)]
async fn short_replicas_share_disks_at_a_moderate_rate_but_not_at_a_low_one() {
    for (interval_ms, expected_repeat_count) in [(4, 560..590), (40, 0..10)] {
        let cluster = TestCluster::start(30).await;
        let mut writes = Vec::new();
        run_load(&cluster.blobs, 200).await;
        for _ in 0..600 {
            let blobs = cluster.blobs.clone();
            writes.push(tokio::spawn(async move {
                list_disks(&write_chunk(&blobs, REPLICATED_LENGTH).await.unwrap())
            }));
            sleep(Duration::from_millis(interval_ms)).await;
        }
        let disk_sets = futures::future::try_join_all(writes).await.unwrap();
        let repeat_count = disk_sets.windows(2).filter(|pair| pair[0] == pair[1]).count();
        assert!(expected_repeat_count.contains(&repeat_count), "repeat_count={repeat_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_without_enough_connections_reconnects_once() {
    for (outage_ms, should_succeed) in [(10, true), (200, false)] {
        let cluster = TestCluster::start(3).await;
        cluster.refuse_connections(Duration::from_millis(outage_ms));
        let result = write_chunk(&cluster.blobs, REPLICATED_LENGTH).await;
        assert_eq!(result.is_ok(), should_succeed, "{result:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn reencoding_keeps_the_bytes_and_uses_the_current_layout() {
    let mut cluster = TestCluster::start(5).await;
    let chunk = write_chunk(&cluster.blobs, CODED_LENGTH).await.unwrap();
    cluster.add_node().await;
    cluster.add_node().await;
    cluster.update_map(|_| ()).await;
    let reencoded =
        cluster.repair_blobs.reencode_chunk(&OWNER, &chunk, &[], start_deadline()).await.unwrap();
    assert_eq!((chunk.layout.data_count, reencoded.layout.data_count), (2, 4));
    assert_eq!(reencoded.length, chunk.length);
    assert_readable(&cluster.blobs, &reencoded, 0..CODED_LENGTH).await;
}
