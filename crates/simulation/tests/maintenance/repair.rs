use std::time::Duration;

use groupstore_commit_log::Disk;
use groupstore_controller::{DiskState, MapChange};
use groupstore_index::maintenance::{self, MaintenanceState, Relocation};
use groupstore_index::protocol::{Command, Receipt, Rejection};
use groupstore_maintenance::{MaintenanceIndex, MaintenanceOptions};
use groupstore_storage::ScanMode;
use groupstore_types::ShardId;
use tokio::time::Instant;

use crate::harness::{Body, Cluster, create_options, start_deadline};

fn lose_disks(cluster: &Cluster, node_indexes: &[usize]) {
    node_indexes.iter().for_each(|index| cluster.hosts.cut_power(*index));
    let mark_lost = |index: &usize| MapChange::MarkDiskLost(cluster.find_disk_id(*index));
    cluster.change_map(&node_indexes.iter().map(mark_lost).collect::<Vec<_>>());
}

fn is_repaired(cluster: &Cluster) -> bool {
    cluster.fetch_map().disks.values().all(|disk| disk.state != DiskState::Lost)
}

#[test]
fn concurrent_relocations_cannot_share_a_failure_domain() {
    let cluster = Cluster::start_replicated(1, 4);
    let bodies = cluster.put_objects(1, 1000);
    let Body { owner, chunk, .. } = &bodies[0];
    // Both fragments can only go to the fourth node.
    let commands = [0, 1].map(|index| {
        let source = [chunk.locations[usize::from(index)].disk_id];
        let copy = async {
            cluster
                .blobs
                .relocate_fragments(owner, chunk, &[index], &source, start_deadline())
                .await
        };
        let relocated = cluster.hosts.run(copy).unwrap();
        let relocation = Relocation { owner: owner.clone(), expected: chunk.clone(), relocated };
        Command::Maintenance(maintenance::Command::Relocate(vec![relocation]))
    });
    let outcomes =
        commands.map(|command| cluster.hosts.run(cluster.run_command(&owner.object, command)));
    assert_eq!(outcomes, [Ok(Receipt::Done), Err(Rejection::Conflict)]);
    cluster.collect_all_groups();
    cluster.assert_intact(&bodies);
}

#[test]
fn location_on_a_lost_disk_is_rejected_after_the_repair() {
    let cluster = Cluster::start_replicated(2, 4);
    let disk_id = cluster.find_disk_id(0);
    let live = cluster.write_until_placed(disk_id, || cluster.put_objects(20, 1000));
    let mut paused = cluster.write_until_placed(disk_id, || cluster.write_bodies(20, 1000));
    paused.retain(|body| body.has_fragment_on(disk_id));
    lose_disks(&cluster, &[0]);
    cluster.wait_until(|| is_repaired(&cluster));
    for body in &paused {
        assert_eq!(cluster.hosts.run(cluster.commit_body(body)), Err(Rejection::LocationFenced));
    }
    cluster.assert_intact(&live);
}

#[test]
fn least_redundant_chunks_are_repaired_first_and_repair_survives_restarts() {
    let options = MaintenanceOptions { repair_bytes_per_second: 8 << 20, ..create_options() };
    let cluster = Cluster::start(3, 6, 2, options);
    let bodies = cluster.put_objects(800, 100);
    lose_disks(&cluster, &[4, 5]);
    let lost_disks = [4, 5].map(|index| cluster.find_disk_id(index));
    let count_lost = |body: &Body| {
        body.chunk
            .locations
            .iter()
            .filter(|location| lost_disks.contains(&location.disk_id))
            .count()
    };
    let shard_id = cluster.index.find_shard(&bodies[0].owner.object);
    let list_repaired = |lost_count| {
        let selected = bodies.iter().filter(|body| {
            count_lost(body) == lost_count
                && cluster.index.find_shard(&body.owner.object) == shard_id
        });
        let checks = selected.map(async |body| cluster.find_chunk(&body.owner).await != body.chunk);
        cluster.hosts.run(futures::future::join_all(checks))
    };
    cluster.wait_until(|| cluster.fetch_status().min_spare_fragment_count == Some(0));
    cluster.wait_until(|| list_repaired(1).contains(&true));
    assert!(!list_repaired(2).contains(&false));

    let before = cluster.fetch_status().repair.unwrap();
    assert!(before.done_count > 0 && before.remaining_count > 0, "{before:?}");
    for index in 0..4 {
        cluster.hosts.cut_power(index);
        cluster.hosts.start_node(index);
    }
    cluster.wait_until(|| {
        let progress = cluster.fetch_status().repair;
        assert!(progress.is_none_or(|progress| progress.done_count >= before.done_count));
        progress.is_none()
    });
    cluster.assert_intact(&bodies);
}

#[test]
fn periodic_scrub_repairs_bit_rot_and_removed_files() {
    let options = MaintenanceOptions { scrub_period: Duration::from_secs(3), ..create_options() };
    let cluster = Cluster::start(4, 5, 2, options);
    let bodies = cluster.put_objects(50, 1000);
    (0..30).for_each(|_| cluster.hosts.disks[0].flip_random_bit());
    cluster.collect_all_groups();
    cluster.hosts.run(async {
        let disk = &cluster.hosts.disks[1];
        let oldest_group = disk.list_files().await.unwrap().into_iter().min().unwrap();
        disk.remove_file(&oldest_group).await.unwrap();
    });
    let report = cluster.run_fsck();
    assert!(report.corrupt_fragment_count > 0, "{report:?}");
    cluster.wait_until(|| cluster.run_fsck().is_clean());
    cluster.hosts.advance_time(6000);
    // No open descriptor of the removed file may stand in for it.
    cluster.hosts.cut_power(1);
    cluster.hosts.start_node(1);
    cluster.wait_until(|| cluster.fetch_status().disks.len() == 5);
    cluster.assert_intact(&bodies);
}

#[test]
fn damaged_groups_of_one_disk_share_index_scans() {
    (0..8).for_each(repair_damaged_groups);
}

fn repair_damaged_groups(seed: u64) {
    const GROUP_COUNT: u64 = 40;
    let poll_interval = MaintenanceOptions::default().poll_interval;
    let cluster =
        Cluster::start(seed, 3, 1, MaintenanceOptions { poll_interval, ..create_options() });
    let bodies: Vec<_> = (0..GROUP_COUNT).flat_map(|_| cluster.put_objects(1, 128 << 10)).collect();
    let damaged_count = cluster.hosts.run(async {
        let disk = &cluster.hosts.disks[0];
        let mut damaged_count = 0;
        for name in disk.list_files().await.unwrap() {
            let file = disk.open_file(&name).await.unwrap();
            if file.read_at(0, 1 << 20).await.unwrap().len() > 128 << 10 {
                file.write_at(0, vec![vec![0xff; 8 << 10].into()]).await.unwrap();
                damaged_count += 1;
            }
        }
        damaged_count
    });
    assert_eq!(damaged_count, GROUP_COUNT);
    let start = cluster.hosts.run(async { Instant::now() });
    cluster.collect_all_groups();
    let duration = cluster.hosts.run(async { start.elapsed() });
    let index = MaintenanceIndex::for_operator(cluster.index.clone());
    let fetch_state = index.run_query(ShardId(0), maintenance::Query::GetState);
    let state: MaintenanceState = cluster.hosts.run(fetch_state).unwrap();
    // A scan saves a checkpoint at its start and at its end.
    let scan_count = state.repair.version / 2;
    assert!(
        scan_count <= GROUP_COUNT / 2 && duration < poll_interval * GROUP_COUNT as u32,
        "seed={seed} scan_count={scan_count} duration={duration:?}"
    );
    cluster.assert_intact(&bodies);
}

#[test]
fn scrub_widens_chunks_that_were_written_while_few_domains_existed() {
    let cluster = Cluster::start(6, 3, 4, create_options());
    let bodies = cluster.put_objects(20, 8000);
    // A sealed chunk is longer than its body.
    let stored_bytes: u64 =
        bodies.iter().map(|body| u64::from(body.chunk.get_fragment_length())).sum();
    assert_eq!(cluster.run_fsck().fragment_bytes, stored_bytes * 3);
    (3..7).for_each(|index| cluster.hosts.start_node(index));
    cluster.hosts.advance_time(2000);
    cluster.request_pass(ScanMode::Payloads);
    cluster.wait_until(|| cluster.fetch_status().verifying_shard_count == 0);
    assert_eq!(cluster.run_fsck().fragment_bytes, stored_bytes * 6 / 4);
    cluster.collect_all_groups();
    cluster.assert_intact(&bodies);
}

#[test]
fn full_disks_are_rebalanced_onto_new_nodes() {
    let cluster = Cluster::start_replicated(5, 3);
    let bodies: Vec<_> = (0..10).flat_map(|_| cluster.put_objects(14, 10_000)).collect();
    let capacity_bytes = cluster.hosts.disks[0].count_allocated_bytes() * 100 / 95;
    (0..6).for_each(|index| cluster.hosts.set_capacity(index, capacity_bytes));
    (3..6).for_each(|index| cluster.hosts.start_node(index));
    let list_used_percents = || {
        cluster.hosts.disks[..3]
            .iter()
            .map(|disk| disk.count_allocated_bytes() * 100 / capacity_bytes)
    };
    cluster.wait_until(|| list_used_percents().all(|percent| percent <= 80));
    cluster.hosts.advance_time(3000);
    assert!(list_used_percents().all(|percent| percent >= 60), "rebalancing did not stop");
    cluster.assert_intact(&bodies);
}
