use std::time::Duration;

use groupstore_index::maintenance::{MaintenanceState, Query};
use groupstore_maintenance::{MaintenanceIndex, MaintenanceOptions};
use groupstore_simulation::disk::{DiskCondition, SimulatedDisk};
use groupstore_storage::ScanMode;

use crate::harness::{Body, Cluster, create_options};

fn restart_with_disk(cluster: &mut Cluster, disk: SimulatedDisk) {
    cluster.hosts.cut_power(2);
    cluster.hosts.disks[2] = disk;
    cluster.hosts.start_node(2);
}

#[test]
fn rolled_back_disk_is_repaired_before_a_running_scrub_ends() {
    let options = MaintenanceOptions { repair_bytes_per_second: 32 << 20, ..create_options() };
    let mut cluster = Cluster::start(3, 3, 1, options);
    cluster.put_objects(3000, 200);
    cluster.request_pass(ScanMode::Payloads);
    cluster.hosts.advance_time(3000);
    let snapshot = cluster.hosts.disks[2].take_snapshot();
    let bodies = cluster.put_objects(20, 200);
    restart_with_disk(&mut cluster, snapshot);
    for body in bodies {
        cluster.wait_until(|| cluster.hosts.run(cluster.find_chunk(&body.owner)) != body.chunk);
    }
    cluster.hosts.advance_time(1000);
    assert_eq!(cluster.fetch_status().verifying_shard_count, 2);
}

/// Returns the objects of the last round, of which most are in the last group of disk 2. A group ends
/// with the batch that fills it, so that depends on timing.
fn put_objects_into_one_group(cluster: &Cluster, count: usize) -> Vec<Body> {
    let disk_id = cluster.find_disk_id(2);
    loop {
        let bodies = cluster.put_objects(count, 200);
        let locations = bodies.iter().flat_map(|body| &body.chunk.locations);
        let group_ids = locations.filter(|x| x.disk_id == disk_id).map(|x| x.group_id);
        let last_group_id = group_ids.clone().max();
        if group_ids.filter(|id| Some(*id) == last_group_id).count() >= count * 7 / 8 {
            return bodies;
        }
        cluster.delete_objects(&bodies);
    }
}

#[test]
fn fragments_reclaimed_during_a_verification_do_not_count_as_degraded() {
    // At this rate a page waits for seconds between its scan and its verification.
    let options = MaintenanceOptions { repair_bytes_per_second: 8 << 20, ..create_options() };
    let cluster = Cluster::start(1, 3, 1, options);
    // A restart reports only the last group, and a shard's first page does not wait. So that group
    // must fill a second page in both shards.
    let bodies = put_objects_into_one_group(&cluster, 700);
    cluster.hosts.cut_power(2);
    cluster.hosts.start_node(2);
    cluster.wait_until(|| cluster.fetch_status().verifying_shard_count == 2);
    // A shard starts its scan once its worker has taken the suspects over.
    let index = MaintenanceIndex::for_operator(cluster.index.clone());
    for shard_id in cluster.index.list_shards() {
        cluster.wait_until(|| {
            let query = index.run_query::<MaintenanceState>(shard_id, Query::GetState);
            cluster.hosts.run(query).unwrap().repair.suspects.0.is_empty()
        });
    }
    cluster.hosts.advance_time(150);
    let (live, deleted) = cluster.keep_every_nth(&bodies, 35);
    cluster.request_pass(ScanMode::Headers);
    cluster.wait_until(|| {
        let status = cluster.fetch_status();
        assert_eq!(status.degraded_chunk_count, 0);
        status.verifying_shard_count == 0
    });
    assert!(!cluster.has_remains(&deleted), "the verification ended before the collection");
    cluster.assert_intact(&live);
}

#[test]
fn rolled_back_disk_is_repaired_soon_after_a_long_series_of_failed_scans() {
    let mut cluster = Cluster::start_replicated(2, 3);
    let snapshot = cluster.hosts.disks[2].take_snapshot();
    let bodies = cluster.put_objects(4, 1000);
    restart_with_disk(&mut cluster, snapshot);
    let set_source_error_probability = |error_probability| {
        for disk in &cluster.hosts.disks[..2] {
            disk.set_condition(DiskCondition { error_probability, ..Default::default() });
        }
    };
    set_source_error_probability(1.0);
    cluster.hosts.advance_time(80_000);
    assert_eq!(cluster.fetch_status().degraded_chunk_count, 4);
    set_source_error_probability(0.0);
    cluster.hosts.advance_time(3000);
    cluster.assert_intact(&bodies);
}

#[test]
fn rolled_back_disk_is_reported_as_unverified_until_it_is_repaired() {
    let options = MaintenanceOptions { fence_delay: Duration::from_secs(2), ..create_options() };
    let mut cluster = Cluster::start(5, 3, 1, options);
    let snapshot = cluster.hosts.disks[2].take_snapshot();
    let bodies = cluster.put_objects(20, 1000);
    assert!(cluster.fetch_status().unverified_disks.is_empty());
    restart_with_disk(&mut cluster, snapshot);
    cluster.wait_until(|| cluster.fetch_status().disks.len() == 3);
    assert_eq!(cluster.fetch_status().unverified_disks, [cluster.find_disk_id(2)].into());
    cluster.wait_until(|| cluster.fetch_status().unverified_disks.is_empty());
    cluster.assert_intact(&bodies);
}

#[test]
fn restart_scans_the_index_unless_the_disk_is_as_a_clean_shutdown_left_it() {
    let mut cluster = Cluster::start_replicated(4, 4);
    let mut bodies = cluster.put_objects(20, 1000);
    cluster.hosts.shut_down_node(2);
    let snapshot = cluster.hosts.disks[2].take_snapshot();
    // The snapshot lacks these, so the stopping node must not acknowledge them.
    bodies.extend(cluster.put_objects(20, 1000));
    restart_with_disk(&mut cluster, snapshot.take_snapshot());
    for _ in 0..100 {
        assert_eq!(cluster.fetch_status().verifying_shard_count, 0);
        cluster.hosts.advance_time(10);
    }
    cluster.assert_intact(&bodies);

    let disk_id = cluster.find_disk_id(2);
    let mut newer = cluster.write_until_placed(disk_id, || cluster.put_objects(20, 1000));
    bodies.extend(newer.clone());
    newer.retain(|body| body.has_fragment_on(disk_id));
    cluster.hosts.shut_down_node(2);
    restart_with_disk(&mut cluster, snapshot);
    for body in newer {
        cluster.wait_until(|| cluster.hosts.run(cluster.find_chunk(&body.owner)) != body.chunk);
    }
    cluster.assert_intact(&bodies);
}
