//! An index that was initialized again with the same secret references nothing.

use std::time::Duration;

use groupstore_controller::protocol::Command as ControllerCommand;
use groupstore_controller::{ClusterMap, MapChange};
use groupstore_index::maintenance::{Command, IndexId, MaintenanceState, Query};
use groupstore_maintenance::{MaintenanceError, MaintenanceIndex, MaintenanceOptions};
use groupstore_simulation::disk::SimulatedDisk;
use groupstore_simulation::random::Random;
use groupstore_storage::ScanMode;
use groupstore_types::ShardId;

use crate::harness::{Body, Cluster, create_options, start_deadline};

fn start_with_short_erasure_period(seed: u64) -> Cluster {
    let options = MaintenanceOptions { erasure_period: Duration::from_secs(2), ..create_options() };
    Cluster::start(seed, 3, 1, options)
}

fn assert_all_copies_remain(cluster: &Cluster, bodies: &[Body]) {
    for (index, disk) in cluster.hosts.disks[..3].iter().enumerate() {
        assert_eq!(cluster.count_remains(disk, bodies), bodies.len(), "node_index={index}");
    }
}

/// The harness ignores restart requests, so the nodes keep running against the new index.
#[test]
fn running_nodes_free_nothing_after_the_index_is_initialized_again() {
    for seed in 0..16 {
        let cluster = start_with_short_erasure_period(seed);
        let length = [1000, 20_000][seed as usize % 2];
        let (live, _) = cluster.keep_every_nth(&cluster.put_objects(20, length), 2);
        // The replacement meets a collection at another step for each seed.
        cluster.request_pass(ScanMode::Headers);
        cluster.hosts.advance_time(seed * 30);
        cluster.hosts.create_index(1);
        cluster.hosts.advance_time(8000);
        assert_all_copies_remain(&cluster, &live);
    }
}

#[test]
fn restarted_node_refuses_an_index_that_was_initialized_again_until_it_is_empty() {
    let mut cluster = start_with_short_erasure_period(1);
    let bodies = cluster.put_objects(10, 1000);
    (0..3).for_each(|index| cluster.hosts.cut_power(index));
    cluster.hosts.create_index(1);
    (0..3).for_each(|index| cluster.hosts.start_node(index));
    cluster.hosts.advance_time(8000);
    assert_all_copies_remain(&cluster, &bodies);
    let errors = std::mem::take(&mut *cluster.hosts.start_errors.lock());
    assert_eq!(errors.len(), 3);
    assert!(errors.iter().all(|error| error.contains("`groupstore cluster init` was repeated")));

    cluster.hosts.disks[0] = SimulatedDisk::new(Random::new(1));
    cluster.hosts.start_node(0);
    cluster.hosts.advance_time(2000);
    assert!(cluster.hosts.start_errors.lock().is_empty());
}

#[test]
fn shard_of_another_index_is_neither_trusted_nor_changed() {
    let cluster = Cluster::start_replicated(2, 3);
    let expected_id = Some(IndexId::LEGACY);
    let index = MaintenanceIndex { client: cluster.index.clone(), expected_id };
    let answer =
        cluster.hosts.run(index.run_query::<MaintenanceState>(ShardId(0), Query::GetState));
    assert!(matches!(answer, Err(MaintenanceError::ForeignShard(ShardId(0)))));
    assert!(
        cluster.hosts.run(index.run_command(ShardId(0), Command::SetScrubRequest(true))).is_err()
    );
    assert_eq!(cluster.fetch_status().verifying_shard_count, 0);
}

#[test]
fn node_that_misses_a_recovery_frees_nothing_after_the_hold_is_released() {
    let cluster = start_with_short_erasure_period(3);
    let recover = ControllerCommand::Recover { id_floor: 0, index_nodes: None };
    let unindexed = cluster.write_bodies(4, 1000);
    let command =
        async { cluster.controller.run_command::<ClusterMap>(&recover, start_deadline()).await };
    cluster.hosts.run(command).unwrap();
    cluster.change_map(&[MapChange::SetReclamationHold(None)]);
    cluster.hosts.advance_time(4000);
    assert_all_copies_remain(&cluster, &unindexed);
    for index in 0..3 {
        cluster.hosts.cut_power(index);
        cluster.hosts.start_node(index);
    }
    cluster.wait_until(|| !cluster.has_remains(&unindexed));
}
