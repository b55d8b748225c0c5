//! Log recovery, truncation and catch-up. Host 0 is the first leader.

use groupstore_commit_log::{Disk, list_file_ids};
use groupstore_consensus::{CorruptionError, ExecuteError, NodeOptions, RaftGroupId};
use groupstore_simulation::disk::DiskCondition;

use crate::harness::{Cluster, GROUP_ID, LONG_LOG, SECOND, SHORT_LOG};
use crate::table::{create_value, read_row, write_row};

const MINIMAL_LOG: NodeOptions = NodeOptions { retained_log_file_count: 0, ..SHORT_LOG };

/// Returns the follower's first log index after it caught up.
fn verify_catch_up(options: NodeOptions) -> u64 {
    let mut cluster = Cluster::start(3, 3, 1, options);
    cluster.kill_node(2);
    // More than the leader caches.
    cluster.join_task(cluster.start_load(GROUP_ID, 1500));
    cluster.start_node(2);
    cluster.wait_for_catch_up(2);
    let first_index = cluster.get_status(2).first_index;
    cluster.restart_after_power_loss(&[0, 1, 2]);
    cluster.transfer_leadership(2);
    cluster.assert_rows(0..1500);
    first_index
}

#[test]
fn follower_catches_up_from_log_files() {
    assert_eq!(verify_catch_up(LONG_LOG), 2);
}

#[test]
fn follower_catches_up_from_a_snapshot_after_truncation() {
    assert!(verify_catch_up(SHORT_LOG) > 100);
}

#[test]
fn follower_catches_up_after_its_connection_failed_with_a_full_send_queue() {
    let mut cluster =
        Cluster::start(3, 3, 1, NodeOptions { max_unsent_bytes: 16 << 10, ..LONG_LOG });
    cluster.fabric.lock().socket_buffer_bytes = Some(4 << 10);
    for round in 0..20 {
        cluster.kill_node(2);
        cluster.write_rows(round * 100..(round + 1) * 100);
        cluster.start_node(2);
        cluster.run_for(SECOND * round / 100);
        cluster.hosts[2].is_paused = true;
        // The leader closes a connection after three unanswered pings.
        cluster.run_for(6 * SECOND);
        cluster.hosts[2].is_paused = false;
        cluster.wait_for_catch_up(2);
    }
    cluster.transfer_leadership(2);
    cluster.assert_rows(0..2000);
}

fn verify_power_losses_during_catch_up(mut cluster: Cluster) {
    for round in 0..30 {
        let follower = round as usize % 3;
        (0..3).for_each(|host| cluster.wait_for_catch_up(host));
        cluster.kill_node(follower);
        cluster.write_rows(round * 20..(round + 1) * 20);
        cluster.start_node(follower);
        cluster.run_for(SECOND * round / 80);
        cluster.restart_after_power_loss(&[0, 1, 2]);
    }
    for host in 0..3 {
        cluster.transfer_leadership(host);
        cluster.assert_rows(0..600);
    }
}

#[test]
fn power_loss_at_any_point_of_truncation_and_catch_up_loses_nothing() {
    verify_power_losses_during_catch_up(Cluster::start(3, 3, 2, MINIMAL_LOG));
}

#[test]
fn rocksdb_loses_nothing_in_a_crash_during_truncation_or_catch_up() {
    verify_power_losses_during_catch_up(Cluster::start_on_rocksdb(3, MINIMAL_LOG));
}

#[test]
fn entry_recovered_from_the_page_cache_survives_a_power_loss() {
    let mut cluster = Cluster::start(3, 3, 1, LONG_LOG);
    for key in 0..8 {
        cluster.isolate_nodes(&[]);
        cluster.wait_for_catch_up(1);
        cluster.run_for(SECOND);
        let old_index = cluster.get_status(1).last_index;
        cluster.set_disk_latency(1, SECOND);
        cluster.write_rows(key..key + 1);
        // The write has finished, and its sync has not.
        cluster.run_for(SECOND * 3 / 2);
        cluster.isolate_nodes(&[1]);
        cluster.kill_node(1);
        cluster.set_disk_latency(1, Default::default());
        cluster.start_node(1);
        cluster.restart_after_power_loss(&[1]);
        assert_eq!(cluster.get_status(1).last_index, old_index + 1);
    }
}

#[test]
fn store_flushed_beyond_the_logged_commit_index_restarts() {
    verify_restart_after_flush(Cluster::start(1, 1, 1, LONG_LOG));
}

#[test]
fn rocksdb_flushed_beyond_the_logged_commit_index_restarts() {
    verify_restart_after_flush(Cluster::start_on_rocksdb(1, LONG_LOG));
}

fn verify_restart_after_flush(mut cluster: Cluster) {
    cluster.write_rows(0..3);
    cluster.hosts[0].get_store().flush().unwrap();
    cluster.restart_after_power_loss(&[0]);
    cluster.assert_rows(0..3);
}

#[test]
fn failed_log_write_stops_the_node_without_an_acknowledgement() {
    let mut cluster = Cluster::start(1, 1, 1, LONG_LOG);
    cluster.write_rows(0..1);
    let condition = DiskCondition { error_probability: 1.0, ..DiskCondition::default() };
    cluster.hosts[0].directory.disk.set_condition(condition);
    let result = cluster.run_task(write_row(cluster.client.clone(), GROUP_ID, 1, create_value(1)));
    assert!(matches!(result, Err(ExecuteError::OutcomeUnknown { .. })), "{result:?}");
    assert!(!CorruptionError::is_cause_of(cluster.hosts[0].failure.as_ref().unwrap()));
}

#[test]
fn damaged_log_and_outdated_store_are_reported_as_corruption() {
    let mut cluster = Cluster::start(3, 3, 1, SHORT_LOG);
    let old_store = cluster.hosts[2].directory.store.clone_flushed();
    cluster.write_rows(0..100);
    cluster.kill_node(1);
    let disk = cluster.hosts[1].directory.disk.clone();
    cluster.run_task(async move {
        let mut names = disk.list_files().await.unwrap().into_iter();
        let name = names.find(|name| name.ends_with(".raft")).unwrap();
        let file = disk.open_file(&name).await.unwrap();
        file.write_at(2000, vec!["damage".into()]).await.unwrap();
    });
    cluster.kill_node(2);
    cluster.hosts[2].directory.store = old_store.into();
    for host in [1, 2] {
        cluster.start_node(host);
        assert!(CorruptionError::is_cause_of(cluster.hosts[host].failure.as_ref().unwrap()));
    }
}

#[test]
fn group_without_a_quorum_keeps_its_entries_and_does_not_block_truncation() {
    let blocked_id = RaftGroupId(2);
    let mut cluster = Cluster::start(2, 1, 1, SHORT_LOG);
    cluster.create_group(blocked_id, &[0, 1]);
    cluster.kill_node(1);
    cluster
        .run_task(write_row(cluster.client.clone(), blocked_id, 7, create_value(7)))
        .unwrap_err();
    cluster.write_rows(0..200);
    let disk = cluster.hosts[0].directory.disk.clone();
    let file_ids = cluster.run_task(async move { list_file_ids(&disk, "raft").await.unwrap() });
    assert!(file_ids.len() <= 6, "file_ids={file_ids:?}");

    cluster.restart_after_power_loss(&[0, 1]);
    let value = cluster.run_task(read_row(cluster.client.clone(), blocked_id, 7)).unwrap();
    assert_eq!(value, Some(create_value(7)));
    cluster.assert_rows(0..200);
}
