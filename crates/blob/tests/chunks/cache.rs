use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use super::*;

/// Returns a client that has read a chunk `read_count` times, after which its fragments were lost.
async fn read_and_erase_chunk(
    read_count: usize,
    get_capacity: impl Fn() -> usize + Send + Sync + 'static,
) -> (TestCluster, Chunk) {
    let mut cluster = TestCluster::start(8).await;
    cluster.blobs = cluster.blobs.with_chunk_cache(get_capacity);
    let chunk = write_chunk(&cluster.blobs, CODED_LENGTH).await.unwrap();
    for _ in 0..read_count {
        assert_readable(&cluster.blobs, &chunk, 0..CODED_LENGTH).await;
    }
    cluster.take_append_counts();
    (cluster, chunk)
}

async fn is_cached(cluster: &TestCluster, owner: &ChunkOwner, chunk: &Chunk) -> bool {
    cluster
        .blobs
        .read_chunk(owner, chunk, 0..CODED_LENGTH, ReadOptions::default(), start_deadline())
        .await
        .is_ok()
}

#[tokio::test(start_paused = true)]
async fn one_read_does_not_admit_a_chunk() {
    let (cluster, chunk) = read_and_erase_chunk(1, || usize::MAX).await;
    assert!(!is_cached(&cluster, &OWNER, &chunk).await);
}

#[tokio::test(start_paused = true)]
async fn an_entry_serves_only_its_own_blob_and_chunk_index() {
    let (cluster, chunk) = read_and_erase_chunk(2, || usize::MAX).await;
    assert_readable(&cluster.blobs, &chunk, 0..CODED_LENGTH).await;
    assert!(
        !is_cached(&cluster, &ChunkOwner { blob_id: BlobId([2; 16]), ..OWNER.clone() }, &chunk)
            .await
    );
    assert!(!is_cached(&cluster, &ChunkOwner { chunk_index: 1, ..OWNER.clone() }, &chunk).await);
}

#[tokio::test(start_paused = true)]
async fn hits_do_not_extend_the_lifetime_of_an_entry() {
    let (cluster, chunk) = read_and_erase_chunk(2, || usize::MAX).await;
    for expected in [true, true, false] {
        sleep(Duration::from_secs(2)).await;
        assert_eq!(is_cached(&cluster, &OWNER, &chunk).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_lower_capacity_evicts_entries_without_further_reads() {
    let capacity = Arc::new(AtomicUsize::new(usize::MAX));
    let shared_capacity = capacity.clone();
    let get_capacity = move || shared_capacity.load(Ordering::Relaxed);
    let (cluster, chunk) = read_and_erase_chunk(2, get_capacity).await;
    assert!(is_cached(&cluster, &OWNER, &chunk).await);
    capacity.store(CODED_LENGTH - 1, Ordering::Relaxed);
    sleep(Duration::from_millis(300)).await;
    assert!(!is_cached(&cluster, &OWNER, &chunk).await);
}
