//! What is unknown or lost is never reported as good.

use std::time::Duration;

use futures::TryStreamExt;
use groupstore_commit_log::Disk;
use groupstore_consensus::store::Store;
use groupstore_consensus::{Reader, Transaction};
use groupstore_controller::MapChange;
use groupstore_index::get_raft_group_id;
use groupstore_index::rows::Content;
use groupstore_maintenance::fsck::{FsckState, resume_fsck, run_fsck};
use groupstore_object_store::{
    BodySource, CopySource, DownloadRequest, ErrorClass, GatewayError, ObjectStore, RefusalReason,
    RequestContext, StoreOptions, WriteRequest,
};
use groupstore_simulation::disk::{DiskCondition, SimulatedDisk};
use groupstore_storage::ScanMode;
use groupstore_types::{BucketId, ObjectKey, RequestId};
use parking_lot::Mutex;

use crate::harness::Cluster;

pub fn truncate_groups(cluster: &Cluster, disks: &[SimulatedDisk]) {
    cluster.hosts.run(async {
        for disk in disks {
            for name in disk.list_files().await.unwrap() {
                if name.ends_with(".group") {
                    disk.open_file(&name).await.unwrap().set_length(0).await.unwrap();
                }
            }
        }
    });
}

#[test]
fn unreadable_chunks_are_reported_until_they_are_deleted_or_readable() {
    for is_found_by_fsck in [true, false] {
        let mut cluster = Cluster::start_replicated(1, 3);
        let bodies = cluster.put_objects(10, 1000);
        cluster.collect_all_groups();
        let snapshot = cluster.hosts.disks[0].take_snapshot();
        truncate_groups(&cluster, &cluster.hosts.disks[..3]);
        match is_found_by_fsck {
            true => assert_eq!(cluster.run_fsck().unreadable_chunk_count, 10),
            false => cluster.request_pass(ScanMode::Payloads),
        }
        cluster.wait_until(|| cluster.fetch_status().unreadable_chunk_count == 10);
        let problems = cluster.fetch_status().list_problems(&cluster.fetch_map());
        assert!(problems[0].fails_requests && problems[0].description.starts_with("10 object"));

        // Nodes that do not answer are no evidence that the chunks are readable.
        (0..2).for_each(|index| cluster.hosts.cut_power(index));
        cluster.hosts.advance_time(3000);
        cluster.delete_objects(&bodies[..4]);
        cluster.wait_until(|| cluster.fetch_status().unreadable_chunk_count <= 6);
        cluster.hosts.advance_time(3000);
        assert_eq!(cluster.fetch_status().unreadable_chunk_count, 6);

        cluster.hosts.disks[0] = snapshot;
        (0..2).for_each(|index| cluster.hosts.start_node(index));
        cluster.wait_until(|| cluster.fetch_status().unreadable_chunk_count == 0);
    }
}

#[test]
fn damage_that_fsck_finds_is_counted_at_once_and_repaired() {
    for seed in 0..8 {
        let cluster = Cluster::start_replicated(seed, 3);
        let bodies = cluster.put_objects(30, 5000);
        cluster.collect_all_groups();
        let lost_count = 1 + seed as usize % 2;
        truncate_groups(&cluster, &cluster.hosts.disks[..lost_count]);
        // Without space, the chunks stay degraded for as long as the test looks at them.
        (0..lost_count).for_each(|index| cluster.hosts.set_capacity(index, 0));
        cluster.hosts.advance_time(2000);
        let map = cluster.fetch_map();
        let state = FsckState { starts_repairs: true, ..FsckState::new(&map, ScanMode::Headers) };
        cluster.hosts.run(resume_fsck(&cluster.controller, map.clone(), state, |_| {})).unwrap();
        let status = cluster.fetch_status();
        assert_eq!((status.degraded_chunk_count, status.is_count_complete), (30, true));
        assert_eq!(status.count_tolerated_failures(&map), 2 - lost_count);

        (0..lost_count).for_each(|index| cluster.hosts.set_capacity(index, 1 << 40));
        cluster.wait_until(|| cluster.fetch_status().degraded_chunk_count == 0);
        assert_eq!(cluster.fetch_status().count_tolerated_failures(&map), 2);
        cluster.assert_intact(&bodies);
    }
}

#[test]
fn degraded_count_is_incomplete_until_a_stopped_node_is_lost_and_counted() {
    let cluster = Cluster::start_replicated(5, 3);
    cluster.put_objects(10, 1000);
    assert!(cluster.fetch_status().is_count_complete);
    cluster.hosts.stop_node(0);
    assert!(!cluster.fetch_status().is_count_complete);
    cluster.wait_until(|| cluster.fetch_map().list_down_nodes().count() == 1);
    assert!(!cluster.fetch_status().is_count_complete);

    cluster.change_map(&[MapChange::MarkDiskLost(cluster.find_disk_id(0))]);
    cluster.wait_until(|| {
        let status = cluster.fetch_status();
        assert!(!status.is_count_complete || status.degraded_chunk_count == 10, "{status:?}");
        status.is_count_complete
    });
}

#[test]
fn silent_or_unverified_node_counts_as_failed() {
    let cluster = Cluster::start_replicated(2, 4);
    cluster.put_objects(10, 1000);
    let map = cluster.fetch_map();
    let disk_id = cluster.find_disk_id(0);
    assert_eq!(cluster.fetch_status().count_tolerated_failures(&map), 2);

    cluster.hosts.cut_power(0);
    let status = cluster.fetch_status();
    assert_eq!(status.silent_disks, [disk_id].into());
    assert_eq!(status.count_tolerated_failures(&map), 1);
    assert!(status.list_problems(&map)[0].description.contains("on storage-0"));

    cluster.hosts.start_node(0);
    cluster.wait_until(|| cluster.fetch_status().disks.len() == 4);
    assert_eq!(cluster.fetch_status().count_tolerated_failures(&map), 1);
    cluster.wait_until(|| cluster.fetch_status().count_tolerated_failures(&map) == 2);
    assert!(cluster.fetch_status().list_problems(&map).is_empty());
}

#[test]
fn pass_finishes_while_later_passes_keep_being_requested() {
    let cluster = Cluster::start_replicated(4, 3);
    let live: Vec<_> = (0..30).flat_map(|_| cluster.put_objects(7, 20_000)).collect();
    let orphans = cluster.write_bodies(3, 20_000);
    let tracker = cluster.request_tracked_pass(ScanMode::Headers);
    loop {
        let status = cluster.fetch_status();
        if tracker.is_finished(&status) {
            assert!(status.disks.values().all(|disk| disk.requested_group_count > 0));
            break;
        }
        cluster.request_pass(ScanMode::Headers);
    }
    assert!(!cluster.has_remains(&orphans));
    cluster.assert_intact(&live);
}

#[test]
fn pass_is_unfinished_on_a_node_that_restarted_before_it_saved_the_request() {
    let cluster = Cluster::start_replicated(4, 3);
    let hosts = &cluster.hosts;
    let live = cluster.put_objects(20, 20_000);
    let orphans = cluster.write_bodies(3, 20_000);
    hosts.disks[0].set_condition(DiskCondition { hangs_io: true, ..Default::default() });
    let mut tracker = cluster.request_tracked_pass(ScanMode::Headers);
    hosts.cut_power(0);
    hosts.disks[0].set_condition(DiskCondition::default());
    hosts.start_node(0);
    cluster.wait_until(|| {
        let status = cluster.fetch_status();
        let is_finished = status.disks.len() == 3 && tracker.is_finished(&status);
        hosts.run(tracker.repeat_lost_requests(&cluster.fetch_map(), &status));
        is_finished
    });
    assert!(!cluster.has_remains(&orphans));
    cluster.assert_readable(&live);
}

#[test]
fn fsck_resumes_from_any_state_that_it_reported() {
    let cluster = Cluster::start_replicated(3, 4);
    cluster.put_objects(1200, 100);
    // A slow disk makes each shard take several requests.
    let extra_latency = Duration::from_millis(4);
    cluster.hosts.disks[1].set_condition(DiskCondition { extra_latency, ..Default::default() });
    cluster.hosts.cut_power(0);
    let map = cluster.fetch_map();
    let states = Mutex::new(Vec::new());
    let save_state = |state: &FsckState| states.lock().push(state.clone());
    let check = run_fsck(&cluster.controller, map.clone(), ScanMode::Headers, save_state);
    let expected = cluster.hosts.run(check).unwrap();
    assert!(expected.chunk_count == 1200 && expected.degraded_chunk_count > 0, "{expected:?}");
    let states = states.into_inner();
    assert!(states[0].report.finished_shard_count == 0 && states[0].report.chunk_count > 0);
    for state in states {
        let report =
            cluster.hosts.run(resume_fsck(&cluster.controller, map.clone(), state, |_| {}));
        assert_eq!(report.unwrap(), expected);
    }
}

#[test]
fn absent_chunk_row_is_a_loss_for_copies_and_downloads_until_its_object_is_replaced() {
    let cluster = Cluster::start_replicated(1, 3);
    let map = cluster.fetch_map();
    let options = StoreOptions { chunk_length: 20_000, ..StoreOptions::default() };
    let store = cluster.hosts.run(async {
        ObjectStore::start(&cluster.controller, cluster.controller.watch_map(map), options, |_| {})
    });
    let create_write = |key: &str| {
        let object = ObjectKey { bucket_id: BucketId(1), key: key.into() };
        WriteRequest::new(object, RequestId(store.environment().generate_bytes()))
    };
    let object = create_write("video").object;
    let put_object = || {
        let source = BodySource::from_bytes(vec![0; 50_000].into());
        let put = async {
            let context = &RequestContext::start_now();
            store
                .put_object(context, create_write("video"), Default::default(), source, |_| async {
                    Ok(())
                })
                .await
        };
        cluster.hosts.run(put).unwrap();
    };
    let classify_failure = |result: Result<(), GatewayError>| result.unwrap_err().classify();
    for chunk_index in [0_u32, 2] {
        put_object();
        let value =
            cluster.hosts.run(async { store.get_row(&RequestContext::start_now(), &object).await });
        let value = value.unwrap().value;
        let Content::Blobs(extents) = &value.content else { panic!("the object is inline") };
        let rows = cluster.hosts.get_index_store(0);
        let group_id = get_raft_group_id(cluster.index.find_shard(&object));
        let mut transaction = Transaction::new(Reader::new(&*rows, group_id, 0));
        let unit_index = chunk_index * 20_000 / extents[0].chunk_length;
        transaction.delete([&b"c"[..], &extents[0].blob_id.0, &unit_index.to_be_bytes()].concat());
        rows.write(transaction.into_mutations().collect()).unwrap();

        let download = async || {
            let request = DownloadRequest::new(object.clone(), value.clone(), 0..50_000);
            store
                .open_download(&RequestContext::start_now(), request)
                .await?
                .try_for_each(async |_| Ok(()))
                .await
        };
        let copy = async {
            let source = CopySource {
                bucket_name: "source".into(),
                object: object.clone(),
                range: None,
                conditions: Default::default(),
            };
            let context = &RequestContext::start_now();
            let copy =
                store.copy_object(context, create_write("copy"), source, Default::default(), None);
            copy.await.map(drop)
        };
        assert_eq!(classify_failure(cluster.hosts.run(copy)), ErrorClass::DataLost);
        assert_eq!(classify_failure(cluster.hosts.run(download())), ErrorClass::DataLost);
        put_object();
        let conflict = ErrorClass::Refused(RefusalReason::Conflict);
        assert_eq!(classify_failure(cluster.hosts.run(download())), conflict);
    }
}
