//! A disk that hangs or cannot read a sector is found and repaired with no operator.

use std::time::Duration;

use groupstore_commit_log::format_file_name;
use groupstore_controller::MapChange;
use groupstore_maintenance::MaintenanceOptions;
use groupstore_simulation::disk::DiskCondition;
use groupstore_storage::ScanMode;
use groupstore_storage::protocol::{AppendFragment, FragmentHeader};
use groupstore_types::compute_crc;

use crate::harness::{Body, Cluster, create_options, start_deadline};

#[test]
fn hung_disk_is_reported_and_its_fragments_are_rebuilt() {
    let cluster = Cluster::start_replicated(1, 4);
    let bodies = cluster.put_objects(20, 1000);
    let disk_id = cluster.find_disk_id(0);
    cluster.hosts.disks[0].set_condition(DiskCondition { hangs_io: true, ..Default::default() });
    cluster.wait_until(|| cluster.fetch_map().disks[&disk_id].has_failed);
    // The controller does this after its repair delay.
    cluster.change_map(&[MapChange::MarkDiskLost(disk_id)]);
    cluster.wait_until(|| cluster.run_fsck().is_clean());
    cluster.assert_intact(&bodies);
}

#[test]
fn scrub_reports_the_error_of_a_disk_that_cannot_verify_its_fragments() {
    let cluster = Cluster::start_replicated(5, 3);
    let bodies = cluster.put_objects(10, 1000);
    cluster.collect_all_groups();
    let expected = format!("cannot verify the fragments on disk_id={}: ", cluster.find_disk_id(0));
    assert_eq!(cluster.fetch_status().errors, Vec::<String>::new());
    cluster.hosts.disks[0].set_condition(DiskCondition { hangs_io: true, ..Default::default() });
    cluster.request_pass(ScanMode::Payloads);
    cluster
        .wait_until(|| cluster.fetch_status().errors.iter().any(|line| line.contains(&expected)));
    // An unverified fragment is not a lost one.
    assert_eq!(cluster.fetch_status().degraded_chunk_count, 0);
    assert_eq!(cluster.hosts.run(cluster.find_chunk(&bodies[0].owner)), bodies[0].chunk);
}

#[test]
fn node_whose_only_disk_hangs_fails_to_start_and_starts_once_it_works() {
    let cluster = Cluster::start_replicated(1, 3);
    let bodies = cluster.put_objects(5, 1000);
    cluster.hosts.cut_power(0);
    cluster.hosts.disks[0].set_condition(DiskCondition { hangs_io: true, ..Default::default() });
    cluster.hosts.start_node(0);
    cluster.wait_until(|| !cluster.hosts.start_errors.lock().is_empty());
    let error = cluster.hosts.start_errors.lock().remove(0);
    assert!(error.contains("disk I/O has not returned"), "{error}");

    cluster.hosts.disks[0].set_condition(DiskCondition::default());
    cluster.hosts.start_node(0);
    cluster.wait_until(|| cluster.run_fsck().is_clean());
    cluster.assert_intact(&bodies);
}

#[test]
fn periodic_scrub_repairs_unreadable_heads_and_payloads() {
    let options = MaintenanceOptions { scrub_period: Duration::from_secs(3), ..create_options() };
    let cluster = Cluster::start(2, 4, 1, options);
    let bodies = cluster.put_objects(40, 20_000);
    let disk_id = cluster.find_disk_id(0);
    let locations = bodies.iter().flat_map(|body| &body.chunk.locations);
    let locations = locations.filter(|location| location.disk_id == disk_id).step_by(3);
    for (location, distance) in locations.zip([0, 10_000].into_iter().cycle()) {
        let name = format_file_name(location.group_id.into(), "group");
        cluster.hosts.disks[0].break_sector(&name, location.offset + distance);
    }
    assert!(cluster.hosts.disks[0].count_broken_sectors() >= 4);
    cluster.wait_until(|| cluster.hosts.disks[0].count_broken_sectors() == 0);
    cluster.assert_intact(&bodies);
}

#[test]
fn repair_stops_at_the_compaction_reserve_and_resumes_with_space() {
    let cluster = Cluster::start_replicated(3, 4);
    let mut bodies = Vec::new();
    // Placement may favour the other disks, whose free space must not suffice for the repair.
    while bodies.len() < 400 || cluster.hosts.disks[0].count_allocated_bytes() < 2_500_000 {
        bodies.extend(cluster.put_objects(40, 10_000));
    }
    let disks = &cluster.hosts.disks[1..4];
    let capacities =
        Vec::from_iter(disks.iter().map(|disk| disk.count_allocated_bytes() * 11 / 10));
    (1..).zip(&capacities).for_each(|(index, bytes)| cluster.hosts.set_capacity(index, *bytes));
    cluster.hosts.advance_time(1000);
    cluster.hosts.cut_power(0);
    cluster.change_map(&[MapChange::MarkDiskLost(cluster.find_disk_id(0))]);
    cluster.wait_until(|| cluster.fetch_status().is_repair_out_of_space);
    cluster.hosts.advance_time(10_000);
    for (disk, capacity_bytes) in disks.iter().zip(capacities) {
        assert!(disk.count_allocated_bytes() < capacity_bytes / 100 * 99);
    }
    let problems = cluster.fetch_status().list_problems(&cluster.fetch_map());
    assert!(problems.iter().any(|problem| problem.description.contains("waits for free space")));

    (1..4).for_each(|index| cluster.hosts.set_capacity(index, 1 << 30));
    cluster.wait_until(|| cluster.fetch_status().repair.is_none());
    cluster.assert_intact(&bodies);
}

#[test]
fn scrub_repairs_a_parity_fragment_that_passes_its_crc_with_wrong_bytes() {
    let cluster = Cluster::start(4, 7, 4, create_options());
    let mut bodies = cluster.write_bodies(1, 8000);
    let Body { owner, chunk, .. } = &mut bodies[0];
    let payload = vec![7; chunk.get_fragment_length() as usize];
    let location = &mut chunk.locations[5];
    let disk_id = location.disk_id;
    let header = FragmentHeader { owner: owner.clone(), fragment_index: 5, chunk: None };
    let append = AppendFragment { disk_id, header, payload_crc: compute_crc(&payload) };
    let map = cluster.fetch_map();
    let client = cluster.controller.rpc_client();
    let address = &map.nodes[&map.disks[&disk_id].node_id].address;
    let call = async {
        client.call_with_payload(address, &append, payload.into(), start_deadline()).await
    };
    *location = cluster.hosts.run(call).unwrap().0.unwrap().location;
    cluster.hosts.run(cluster.commit_body(&bodies[0])).unwrap();
    assert_eq!(cluster.run_fsck().corrupt_fragment_count, 1);

    cluster.request_pass(ScanMode::Payloads);
    cluster.wait_until(|| cluster.fetch_status().verifying_shard_count == 0);
    cluster.assert_intact(&bodies);
}
