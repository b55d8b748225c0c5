use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use groupstore_commit_log::Disk;
use groupstore_controller::MapChange;
use groupstore_index::protocol::{Command, Completion, Mutation, NewPart, Receipt, Rejection};
use groupstore_index::rows::{BlobExtent, Content, ObjectValue};
use groupstore_maintenance::MaintenanceOptions;
use groupstore_storage::ScanMode;
use tokio::time::sleep;

use crate::harness::{Body, Cluster, create_options};

/// Too small for a hole to free a block.
const COPIED_LENGTH: usize = 1000;

fn create_blob_value(body: &Body) -> ObjectValue {
    let blob_id = body.owner.blob_id;
    let chunk_length = body.chunk.length;
    let extent = BlobExtent { blob_id, size: chunk_length.into(), chunk_length };
    ObjectValue { content: Content::Blobs(vec![extent]), ..Default::default() }
}

#[test]
fn put_paused_across_a_whole_collection_is_rejected() {
    let cluster = Cluster::start_replicated(1, 3);
    let live = cluster.put_objects(4, 5000);
    let paused = cluster.write_bodies(8, 5000);
    assert!(cluster.has_remains(&paused));
    cluster.collect_all_groups();
    assert!(!cluster.has_remains(&paused));
    for body @ Body { owner, chunk, .. } in &paused {
        assert_eq!(cluster.hosts.run(cluster.commit_body(body)), Err(Rejection::LocationFenced));
        let append = Command::AppendChunk { owner: owner.clone(), chunk: chunk.clone() };
        assert_eq!(
            cluster.hosts.run(cluster.run_command(&owner.object, append)),
            Err(Rejection::LocationFenced)
        );
    }
    cluster.assert_intact(&live);
}

#[test]
fn put_that_commits_at_any_moment_of_a_collection_is_intact_or_rejected() {
    let cluster = Cluster::start_replicated(2, 3);
    let bodies = cluster.write_bodies(100, COPIED_LENGTH);
    cluster.request_pass(ScanMode::Headers);
    let commits = (0..).zip(&bodies).map(async |(index, body)| {
        sleep(Duration::from_millis(100 + 4 * index)).await;
        cluster.commit_body(body).await.ok().map(|_| body.clone())
    });
    let committed: Vec<_> = cluster.hosts.run(join_all(commits)).into_iter().flatten().collect();
    assert!((1..bodies.len()).contains(&committed.len()), "the commits did not span the fence");
    cluster.collect_all_groups();
    cluster.assert_intact(&committed);
}

#[test]
fn slow_upload_commits_after_its_first_chunk_was_fenced_and_moved() {
    let cluster = Cluster::start_replicated(3, 3);
    let bodies = cluster.write_bodies(40, COPIED_LENGTH);
    let body @ Body { owner, chunk, .. } = &bodies[0];
    let append = Command::AppendChunk { owner: owner.clone(), chunk: chunk.clone() };
    cluster.hosts.run(cluster.run_command(&owner.object, append.clone())).unwrap();
    cluster.collect_all_groups();
    assert_ne!(cluster.hosts.run(cluster.find_chunk(owner)), *chunk);
    // A delayed duplicate must not restore the old locations.
    cluster.hosts.run(cluster.run_command(&owner.object, append)).unwrap();
    let put = Mutation::Put(Box::new(create_blob_value(body)));
    cluster.hosts.run(cluster.mutate_object(body, put)).unwrap();
    cluster.assert_intact(&bodies[..1]);
}

#[test]
fn multipart_upload_that_completes_at_any_moment_of_a_collection_is_intact() {
    // An overlap lasts about a millisecond, so few seeds have one, and the first 100 may have none.
    let mut outcomes = BTreeSet::from_iter((4..104).flat_map(complete_uploads_during_collection));
    for seed in 104..1000 {
        if !outcomes.contains(&(false, true)) {
            outcomes.extend(complete_uploads_during_collection(seed));
        }
    }
    assert_eq!(
        outcomes,
        [(false, false), (false, true), (true, true)].into(),
        "completions must precede, overlap and follow the relocations of their parts"
    );
}

/// Returns for each upload whether its part had moved before its completion, and after it.
fn complete_uploads_during_collection(seed: u64) -> Vec<(bool, bool)> {
    let cluster = Cluster::start_replicated(seed, 3);
    // Records are relocated only from a group of which under a sixteenth is live.
    let batches = (0..10).flat_map(|_| cluster.write_bodies(300, 400));
    let bodies: Vec<_> = batches.step_by(30).collect();
    let upload_part = async |body: &Body| {
        let create =
            Mutation::CreateUpload { attributes: Default::default(), checksum_scheme: None };
        let Ok(Receipt::UploadCreated(upload_id)) = cluster.mutate_object(body, create).await
        else {
            panic!("cannot create an upload");
        };
        let part = NewPart {
            upload_id,
            part_number: 1,
            digest: Default::default(),
            content: body.to_content(),
        };
        cluster.mutate_object(body, Mutation::PutPart(Box::new(part))).await.unwrap();
        Completion {
            upload_id,
            overwrite_count: 0,
            part_numbers: vec![1],
            value: create_blob_value(body),
        }
    };
    let completions = cluster.hosts.run(join_all(bodies.iter().map(upload_part)));
    cluster.request_pass(ScanMode::Headers);
    let commits = completions.into_iter().enumerate().map(async |(index, completion)| {
        sleep(Duration::from_millis(150 + 4 * index as u64)).await;
        let body = &bodies[index];
        let is_relocated = async || cluster.find_chunk(&body.owner).await != body.chunk;
        let was_relocated = is_relocated().await;
        cluster.mutate_object(body, Mutation::CompleteUpload(Box::new(completion))).await.unwrap();
        (was_relocated, is_relocated().await)
    });
    let relocations = cluster.hosts.run(join_all(commits));
    cluster.collect_all_groups();
    assert_ne!(cluster.hosts.run(cluster.find_chunk(&bodies[0].owner)), bodies[0].chunk);
    cluster.assert_intact(&bodies);
    relocations
}

/// Each round deletes all but every `step`th of `count` objects, calls `start_collection`, and cuts
/// the power of three disks, which are at different steps. `is_unfinished` must hold at some
/// of the cuts, and not at others.
fn cut_power_during_collections(
    count: usize,
    length: usize,
    step: usize,
    start_collection: impl Fn(&Cluster),
    is_unfinished: impl Fn(&Cluster, &[Body]) -> bool,
) {
    let mut interrupted_count = 0;
    let mut round_count = 0;
    for delay_ms in (200..1500).step_by(10) {
        // A collection waits for the archive's next flush, so it can end after 800 ms.
        if delay_ms >= 800 && interrupted_count < round_count {
            break;
        }
        round_count += 1;
        let cluster = Cluster::start_replicated(delay_ms, 3);
        let (live, deleted) = cluster.keep_every_nth(&cluster.put_objects(count, length), step);
        start_collection(&cluster);
        cluster.hosts.advance_time(delay_ms);
        (0..3).for_each(|index| cluster.hosts.stop_node(index));
        interrupted_count += usize::from(is_unfinished(&cluster, &deleted));
        (0..3).for_each(|index| cluster.hosts.cut_power(index));
        (0..3).for_each(|index| cluster.hosts.start_node(index));
        cluster.wait_until(|| cluster.fetch_status().disks.len() == 3);
        let report = cluster.run_fsck();
        assert!(report.is_clean(), "delay_ms={delay_ms} {report:?}");
        cluster.collect_all_groups();
        assert!(!cluster.has_remains(&deleted), "delay_ms={delay_ms}");
        assert!(!cluster.has_keys(&deleted), "delay_ms={delay_ms}");
        cluster.assert_intact(&live);
    }
    assert!(
        (1..round_count).contains(&interrupted_count),
        "the delays did not span a collection: interrupted_count={interrupted_count}"
    );
}

#[test]
fn power_loss_at_any_step_of_packing_keeps_live_bytes_and_erases_dead_ones() {
    cut_power_during_collections(40, COPIED_LENGTH, 2, |_| {}, Cluster::has_remains);
}

#[test]
fn power_loss_at_any_step_of_a_relocation_keeps_live_bytes_and_erases_dead_ones() {
    cut_power_during_collections(120, 900, 24, |_| {}, Cluster::has_remains);
}

#[test]
fn power_loss_at_any_step_of_an_erasure_keeps_live_bytes_and_erases_dead_ones() {
    let request_erasure = |cluster: &Cluster| cluster.request_pass(ScanMode::Headers);
    cut_power_during_collections(2, 50_000, 2, request_erasure, Cluster::has_remains);
}

/// Reclamation does not sync its holes, so only the allocated bytes show that it has run.
#[test]
fn power_loss_before_or_after_a_punch_keeps_live_bytes_and_erases_dead_ones() {
    let is_unpunched =
        |cluster: &Cluster, _: &[Body]| cluster.hosts.disks[0].count_allocated_bytes() > 100_000;
    cut_power_during_collections(2, 50_000, 2, |_| {}, is_unpunched);
}

/// The space that the record lists of the first disk take.
fn count_list_bytes(cluster: &Cluster) -> u64 {
    let disk = &cluster.hosts.disks[0];
    cluster.hosts.run(async {
        let mut byte_count = 0;
        for name in disk.list_files().await.unwrap().iter().filter(|name| name.contains(".list")) {
            if let Ok(file) = disk.open_file(name).await {
                byte_count += file.get_allocated_bytes().await.unwrap();
            }
        }
        byte_count
    })
}

/// The usage of the first disk without the index archive, whose size does not depend on packing.
struct ObjectUsage {
    byte_count: u64,
    file_count: u64,
}

fn measure_object_usage(cluster: &Cluster) -> ObjectUsage {
    let mut files = cluster.hosts.disks[0].list_allocated_bytes();
    files.retain(|name, _| !name.ends_with("archive"));
    ObjectUsage { byte_count: files.values().sum(), file_count: files.len() as u64 }
}

#[test]
fn small_records_are_packed_repeatedly_without_changing_their_locations() {
    let cluster = Cluster::start_replicated(8, 3);
    let mut live = cluster.put_objects(400, COPIED_LENGTH);
    for _ in 0..3 {
        let deleted;
        (live, deleted) = cluster.keep_every_nth(&live, 2);
        cluster.wait_until(|| !cluster.has_remains(&deleted));
        let live_bytes = (live.len() * COPIED_LENGTH) as u64;
        let used_bytes = measure_object_usage(&cluster).byte_count - count_list_bytes(&cluster);
        assert!(used_bytes < live_bytes * 5 / 4, "used_bytes={used_bytes} live_bytes={live_bytes}");

        // A record list is rewritten after its group. Heads and lists take up to a fifth, and each
        // file a map page and a partial block.
        cluster.wait_until(|| !cluster.has_keys(&deleted));
        let fragment_bytes: u64 =
            live.iter().map(|body| u64::from(body.chunk.get_fragment_length())).sum();
        let ObjectUsage { byte_count: used_bytes, file_count } = measure_object_usage(&cluster);
        let max_bytes = fragment_bytes * 6 / 5 + file_count * 1024;
        assert!(used_bytes < max_bytes, "used_bytes={used_bytes} max_bytes={max_bytes}");
    }
    for body in &live {
        assert_eq!(cluster.hosts.run(cluster.find_chunk(&body.owner)), body.chunk);
    }
    // One record does not justify another copy, so it is punched out of the packed file.
    let deleted = [live.remove(7)];
    cluster.delete_objects(&deleted);
    cluster.collect_all_groups();
    assert!(!cluster.has_remains(&deleted));
    cluster.assert_intact(&live);
}

#[test]
fn packed_file_with_a_corrupt_header_or_map_is_repaired() {
    for is_header in [true, false] {
        let cluster = Cluster::start_replicated(9, 3);
        let (live, _) = cluster.keep_every_nth(&cluster.put_objects(100, COPIED_LENGTH), 2);
        cluster.collect_all_groups();
        // A late release starts another collection, which would repair chunks before fsck counts them.
        cluster.hosts.advance_time(3000);
        cluster.hosts.run(async {
            let disk = &cluster.hosts.disks[0];
            let oldest_group = disk.list_files().await.unwrap().into_iter().min().unwrap();
            let file = disk.open_file(&oldest_group).await.unwrap();
            let offset = if is_header { 4 } else { file.get_length().await.unwrap() - 100 };
            file.write_at(offset, vec!["corrupt".into()]).await.unwrap();
        });
        assert_eq!(cluster.run_fsck().degraded_chunk_count, 50);
        cluster.collect_all_groups();
        cluster.assert_intact(&live);
    }
}

#[test]
fn nearly_full_disk_is_compacted_without_room_for_a_group() {
    let cluster = Cluster::start_replicated(5, 3);
    let bodies = cluster.put_objects(600, 200);
    let used_bytes = measure_object_usage(&cluster).byte_count;
    // This seals the group without a record list, which a simulated disk would take beyond its capacity.
    for index in 0..3 {
        cluster.hosts.stop_node(index);
        cluster.hosts.start_node(index);
    }
    // Repeated, because the compaction must not depend on space that the archive frees.
    let limit_capacity = || {
        for index in 0..3 {
            let mut files = cluster.hosts.disks[index].list_allocated_bytes();
            files.retain(|name, _| name.ends_with("archive"));
            let archive_bytes: u64 = files.values().sum();
            cluster.hosts.set_capacity(index, archive_bytes + used_bytes + used_bytes / 12);
        }
    };
    let check_usage = || {
        let byte_count = measure_object_usage(&cluster).byte_count;
        limit_capacity();
        assert!(byte_count <= used_bytes + used_bytes / 12, "byte_count={byte_count}");
        byte_count
    };
    // The free space holds the archive's changes only a few at a time.
    cluster.hosts.advance_time(2000);
    limit_capacity();
    // After an earlier compaction, the last batches would be too few dead bytes for another one.
    cluster.change_map(&[MapChange::SetReclamationHold(Some("test".into()))]);
    let (mut live, mut deleted) = (Vec::new(), Vec::new());
    for batch in bodies.chunks(40) {
        let (kept_bodies, deleted_bodies) = cluster.keep_every_nth(batch, 2);
        live.extend(kept_bodies);
        deleted.extend(deleted_bodies);
        for _ in 0..20 {
            cluster.hosts.advance_time(50);
            check_usage();
        }
    }
    cluster.change_map(&[MapChange::SetReclamationHold(None)]);
    let mut previous_files = cluster.hosts.disks[0].list_allocated_bytes();
    let mut max_batch_bytes = 0;
    cluster.wait_until(|| {
        let files = cluster.hosts.disks[0].list_allocated_bytes();
        for (name, old_bytes) in previous_files.iter().filter(|(name, _)| name.ends_with(".group"))
        {
            let freed_bytes = old_bytes.saturating_sub(files.get(name).copied().unwrap_or(0));
            max_batch_bytes = max_batch_bytes.max(freed_bytes);
        }
        previous_files = files;
        check_usage() < used_bytes * 2 / 3 && !cluster.has_remains(&deleted)
    });
    // The first batch is an eighth of the free space, and so about `used_bytes / 96`.
    assert!(max_batch_bytes > used_bytes / 32, "max_batch_bytes={max_batch_bytes}");
    cluster.assert_intact(&live);
}

#[test]
fn orphans_are_erased_within_the_erasure_period() {
    let options = MaintenanceOptions { erasure_period: Duration::from_secs(3), ..create_options() };
    let cluster = Cluster::start(6, 3, 1, options);
    let live = cluster.put_objects(50, COPIED_LENGTH);
    let orphans = cluster.write_bodies(1, COPIED_LENGTH);
    assert!(cluster.has_remains(&orphans));
    cluster.hosts.advance_time(2800);
    assert!(!cluster.has_remains(&orphans));
    cluster.assert_intact(&live);
}

#[test]
fn hold_stops_a_collection_that_has_started() {
    let cluster = Cluster::start_replicated(7, 3);
    let unindexed = cluster.write_bodies(1, 5000);
    cluster.request_pass(ScanMode::Headers);
    cluster.hosts.advance_time(100);
    cluster.change_map(&[MapChange::SetReclamationHold(Some("restore".into()))]);
    cluster.hosts.advance_time(3000);
    assert!(cluster.hosts.disks[..3].iter().all(|disk| disk.count_allocated_bytes() > 5000));
    cluster.change_map(&[MapChange::SetReclamationHold(None)]);
    cluster.wait_until(|| !cluster.has_remains(&unindexed));
}
