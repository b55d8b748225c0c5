//! Fragments that pass their CRC with wrong bytes, as after a bit flip during encoding.

use md5::{Digest, Md5};

use super::*;

fn flip_bit(cluster: &TestCluster, chunk: &Chunk, index: usize) {
    let location = chunk.locations[index];
    let fragment = &mut cluster.lock_node(location).fragments[location.offset as usize];
    let mut bytes = fragment.to_vec();
    bytes[5] ^= 1;
    *fragment = bytes.into();
}

fn fail_disk(cluster: &TestCluster, chunk: &Chunk, index: usize) {
    let location = chunk.locations[index];
    cluster.lock_node(location).error = Some(StorageError::UnknownDisk(location.disk_id));
}

async fn find_wrong_fragments(cluster: &TestCluster, chunk: &Chunk) -> Vec<u8> {
    cluster.repair_blobs.find_wrong_fragments(&OWNER, chunk, start_deadline()).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_sealed_chunk_is_read_with_one_wrong_and_one_unavailable_fragment() {
    for (wrong, down) in (0..6).flat_map(|wrong| (0..6).map(move |down| (wrong, down))) {
        let cluster = TestCluster::start(8).await;
        let (sender, reports) = mpsc::channel();
        let blobs = (cluster.blobs.clone())
            .with_damage_handler(move |report| sender.send(report.fragment_index).unwrap());
        let chunk = write_chunk(&blobs, CODED_LENGTH).await.unwrap();
        flip_bit(&cluster, &chunk, wrong);
        fail_disk(&cluster, &chunk, down);
        assert_readable(&blobs, &chunk, 0..CODED_LENGTH).await;
        let reported: Vec<_> = reports.try_iter().map(usize::from).collect();
        assert!(reported.iter().all(|index| *index == wrong), "{reported:?}");
        assert!(wrong >= 4 || wrong == down || !reported.is_empty(), "wrong={wrong} down={down}");
    }
}

#[tokio::test(start_paused = true)]
async fn more_wrong_fragments_than_parity_fail_reads_and_repairs() {
    let cluster = TestCluster::start(8).await;
    let chunk = write_chunk(&cluster.blobs, CODED_LENGTH).await.unwrap();
    [0, 2, 5].into_iter().for_each(|index| flip_bit(&cluster, &chunk, index));
    let error = read_range(&cluster.blobs, &chunk, 0..CODED_LENGTH).await.unwrap_err();
    assert_eq!(error.get_kind(), BlobErrorKind::DataLoss);
    let repair =
        cluster.repair_blobs.relocate_fragments(&OWNER, &chunk, &[1], &[], start_deadline());
    assert_eq!(repair.await.unwrap_err().get_kind(), BlobErrorKind::DataLoss);
}

#[tokio::test(start_paused = true)]
async fn any_wrong_fragment_is_found_and_rebuilt_without_a_key() {
    for (length, fragment_count) in [(REPLICATED_LENGTH, 3), (CODED_LENGTH, 6)] {
        for (is_sealed, index) in
            (0..fragment_count).flat_map(|index| [(true, index), (false, index)])
        {
            let cluster = TestCluster::start(8).await;
            let chunk = match is_sealed {
                true => write_chunk(&cluster.blobs, length).await.unwrap(),
                false => write_unsealed_chunk(&cluster.blobs, length).await,
            };
            flip_bit(&cluster, &chunk, index);
            let indexes = find_wrong_fragments(&cluster, &chunk).await;
            assert_eq!(indexes, [index as u8], "length={length} is_sealed={is_sealed}");
            let repair = cluster.repair_blobs.relocate_fragments(
                &OWNER,
                &chunk,
                &indexes,
                &[],
                start_deadline(),
            );
            let repaired = repair.await.unwrap();
            assert!(find_wrong_fragments(&cluster, &repaired).await.is_empty());
            assert_readable(&cluster.blobs, &repaired, 0..length).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_fragment_is_not_rebuilt_from_wrong_parity() {
    for (wrong, state) in [(4, DiskState::Lost), (5, DiskState::Lost), (4, DiskState::Active)] {
        let cluster = TestCluster::start(8).await;
        let chunk = write_chunk(&cluster.blobs, CODED_LENGTH).await.unwrap();
        flip_bit(&cluster, &chunk, wrong);
        fail_disk(&cluster, &chunk, 0);
        let disk_id = chunk.locations[0].disk_id;
        cluster.update_map(|map| map.disks.get_mut(&disk_id).unwrap().state = state).await;
        let repair =
            cluster.repair_blobs.relocate_fragments(&OWNER, &chunk, &[0], &[], start_deadline());
        assert_eq!(find_wrong_fragments(&cluster, &repair.await.unwrap()).await, [wrong as u8]);
    }
}

#[tokio::test(start_paused = true)]
async fn an_unsealed_chunk_with_wrong_parity_needs_its_md5_or_its_data_fragments() {
    for wrong in [4, 5] {
        let cluster = TestCluster::start(8).await;
        let chunk = write_unsealed_chunk(&cluster.blobs, CODED_LENGTH).await;
        flip_bit(&cluster, &chunk, wrong);
        assert_readable(&cluster.blobs, &chunk, 0..CODED_LENGTH).await;
        fail_disk(&cluster, &chunk, 0);
        read_range(&cluster.blobs, &chunk, 0..10).await.unwrap_err();
        let repair =
            cluster.repair_blobs.relocate_fragments(&OWNER, &chunk, &[0], &[], start_deadline());
        repair.await.unwrap_err();
        let md5 = Some(Md5::digest(generate_bytes(0..CODED_LENGTH)).into());
        let options = ReadOptions { md5, customer_key: None };
        let data = cluster.blobs.read_chunk(&OWNER, &chunk, 0..10, options, start_deadline()).await;
        assert_eq!(data.unwrap().bytes, generate_bytes(0..10));
    }
}

#[tokio::test(start_paused = true)]
async fn an_unsealed_chunk_without_a_spare_fragment_is_marked_and_not_sealed() {
    let cluster = TestCluster::start(8).await;
    let chunk = write_unsealed_chunk(&cluster.blobs, CODED_LENGTH).await;
    for (index, is_verified) in [(0, true), (1, false)] {
        fail_disk(&cluster, &chunk, index);
        let read = cluster.blobs.read_chunk(
            &OWNER,
            &chunk,
            0..10,
            ReadOptions::default(),
            start_deadline(),
        );
        assert_eq!(read.await.unwrap().is_verified, is_verified);
        let result = cluster.blobs.reseal_chunk(&OWNER, &chunk, start_deadline()).await;
        assert_eq!(result.is_ok(), is_verified, "{result:?}");
    }
}
