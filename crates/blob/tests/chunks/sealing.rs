use std::sync::Arc;

use groupstore_types::{ChunkSeal, CustomerKey};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::cluster::TestKeys;
use super::*;

const SEGMENT_LENGTH: usize = ChunkSeal::SEGMENT_LENGTH as usize;

fn is_plaintext_stored(cluster: &TestCluster) -> bool {
    let marker = generate_bytes(0..16);
    let has_marker = |bytes: &bytes::Bytes| bytes.windows(16).any(|window| window == marker);
    cluster.nodes.iter().any(|node| node.lock().fragments.iter().any(has_marker))
}

#[tokio::test(start_paused = true)]
async fn any_range_of_any_length_is_read_back_and_no_node_has_plaintext() {
    let cluster = TestCluster::start(8).await;
    let random = &mut StdRng::seed_from_u64(1);
    for length in [
        1,
        99,
        100,
        SEGMENT_LENGTH - 1,
        SEGMENT_LENGTH,
        SEGMENT_LENGTH + 1,
        4 * SEGMENT_LENGTH,
        500_003,
    ] {
        let chunk = write_chunk(&cluster.blobs, length).await.unwrap();
        assert_readable(&cluster.blobs, &chunk, 0..length).await;
        for _ in 0..50 {
            let start = random.random_range(0..length);
            assert_readable(&cluster.blobs, &chunk, start..random.random_range(start..=length))
                .await;
        }
    }
    assert!(!is_plaintext_stored(&cluster));
}

#[tokio::test(start_paused = true)]
async fn a_short_range_fetches_only_its_segments() {
    let cluster = TestCluster::start(8).await;
    let chunk = write_chunk(&cluster.blobs, 3_000_000).await.unwrap();
    // The second range spans two fragments.
    for start in [0, 749_990] {
        assert_readable(&cluster.blobs, &chunk, start..start + 20).await;
    }
    let sent_byte_count: usize = cluster.nodes.iter().map(|node| node.lock().sent_byte_count).sum();
    assert_eq!(sent_byte_count, 2 * (SEGMENT_LENGTH + ChunkSeal::TAG_LENGTH as usize));
}

#[tokio::test(start_paused = true)]
async fn a_customer_key_is_required_even_after_repeated_reads() {
    let cluster = TestCluster::start(8).await;
    let blobs = cluster.blobs.clone().with_chunk_cache(|| usize::MAX);
    let (key, data) = (CustomerKey([7; 32]), generate_bytes(0..CODED_LENGTH));
    let sealed = blobs.seal_chunk(&OWNER, &data.clone().into(), Some(&key), start_deadline()).await;
    let chunk =
        blobs.write_sealed_chunk(&OWNER, sealed.unwrap(), start_deadline()).await.unwrap().chunk;
    let read = async |customer_key| {
        let options = ReadOptions { customer_key, md5: None };
        blobs.read_chunk(&OWNER, &chunk, 0..CODED_LENGTH, options, start_deadline()).await
    };
    for _ in 0..3 {
        assert_eq!(read(Some(&key)).await.unwrap().bytes, data);
    }
    for wrong_key in [None, Some(&CustomerKey([8; 32]))] {
        assert_eq!(read(wrong_key).await.unwrap_err().get_kind(), BlobErrorKind::WrongCustomerKey);
    }
}

#[tokio::test(start_paused = true)]
async fn a_wrong_data_key_is_data_loss_and_blames_no_fragment() {
    let cluster = TestCluster::start(8).await;
    let chunk = write_chunk(&cluster.blobs, CODED_LENGTH).await.unwrap();
    let blobs = (cluster.blobs.clone().with_key_source(Arc::new(TestKeys(2))))
        .with_damage_handler(|report| panic!("{report:?}"));
    let error = read_range(&blobs, &chunk, 0..CODED_LENGTH).await.unwrap_err();
    assert!(matches!(error, BlobError::AuthenticationFailed(_)), "{error}");
    assert_eq!(error.get_kind(), BlobErrorKind::DataLoss);
}

#[tokio::test(start_paused = true)]
async fn resealing_encrypts_a_chunk_and_then_changes_its_salt() {
    for length in [REPLICATED_LENGTH, CODED_LENGTH] {
        let cluster = TestCluster::start(8).await;
        let unsealed = write_unsealed_chunk(&cluster.blobs, length).await;
        assert!(is_plaintext_stored(&cluster));
        let first = cluster.blobs.reseal_chunk(&OWNER, &unsealed, start_deadline()).await.unwrap();
        let second = cluster.blobs.reseal_chunk(&OWNER, &first, start_deadline()).await.unwrap();
        assert_ne!(first.seal.unwrap().salt, second.seal.unwrap().salt);
        for location in &unsealed.locations {
            cluster.lock_node(*location).fragments[location.offset as usize].clear();
        }
        assert!(!is_plaintext_stored(&cluster));
        assert_readable(&cluster.blobs, &second, 0..length).await;
    }
}

#[tokio::test(start_paused = true)]
async fn only_sealed_fragments_travel_beside_tls() {
    const LENGTH: usize = 100_000;
    let cluster = TestCluster::start_with_tls(8).await;
    let unsealed = write_unsealed_chunk(&cluster.blobs, LENGTH).await;
    let sealed = cluster.blobs.reseal_chunk(&OWNER, &unsealed, start_deadline()).await.unwrap();
    // The first fragment is appended, read by a gateway, read by a repair and appended again.
    for (chunk, expected_count) in [(unsealed, 0), (sealed, 4)] {
        assert_readable(&cluster.blobs, &chunk, 0..LENGTH).await;
        let blobs = &cluster.repair_blobs;
        blobs.relocate_fragments(&OWNER, &chunk, &[0], &[], start_deadline()).await.unwrap();
        let location = chunk.locations[0];
        let fragment = cluster.lock_node(location).fragments[location.offset as usize].clone();
        assert_eq!(cluster.count_transmissions(&fragment[..32]), expected_count);
    }
}
