//! Replicas that restart on a rolled-back disk. Host 0 is the first leader.

use groupstore_consensus::protocol::{DeclareIntact, MembershipChange, WaitReason};
use groupstore_simulation::Directory;

use crate::harness::{Cluster, GROUP_ID, LONG_LOG, SECOND, get_peer};
use crate::table::write_row;

impl Cluster {
    fn copy_directory(&self, host: usize) -> Directory {
        self.hosts[host].directory.take_snapshot()
    }

    fn stop_cleanly(&mut self, host: usize) {
        self.run_on_node(host, async |node| node.hand_off_leadership().await);
        self.kill_node(host);
    }

    fn restart_on_directory(&mut self, host: usize, directory: Directory) {
        self.kill_node(host);
        self.hosts[host].directory = directory;
        self.start_node(host);
    }
}

#[test]
fn rolled_back_replica_does_not_elect_a_lagging_one() {
    let mut cluster = Cluster::start(3, 3, 1, LONG_LOG);
    cluster.isolate_nodes(&[2]);
    // Long enough for the connections to close, so that no append arrives after the partition.
    cluster.run_for(6 * SECOND);
    let old_directory = cluster.copy_directory(1);
    cluster.write_rows(0..3);
    cluster.fabric.lock().blocked_links.extend([(0, 1), (1, 0)]);
    cluster.restart_on_directory(1, old_directory);
    cluster.isolate_nodes(&[0]);
    cluster.assert_unavailable(cluster.create_client([1, 2]), 0);
    let expected = WaitReason::PeerAnswers { node_ids: vec![get_peer(0).node_id] };
    assert_eq!(cluster.get_status(1).waiting_for, Some(expected));
    cluster.isolate_nodes(&[]);
    cluster.transfer_leadership(1);
    cluster.assert_rows(0..3);
}

#[test]
fn rolled_back_replica_does_not_confirm_a_deposed_leader() {
    let mut cluster = Cluster::start(3, 3, 1, LONG_LOG);
    cluster.write_rows(0..1);
    let old_directory = cluster.copy_directory(1);
    cluster.hosts[0].is_paused = true;
    cluster.isolate_nodes(&[0]);
    cluster.run_for(SECOND);
    cluster.client = cluster.create_client([1, 2]);
    cluster.write_rows(1..2);
    cluster.fabric.lock().reset_connections(0);
    cluster.isolate_nodes(&[2]);
    cluster.restart_on_directory(1, old_directory);
    cluster.hosts[0].is_paused = false;
    cluster.assert_unavailable(cluster.create_client([0]), 1);
    cluster.isolate_nodes(&[]);
    cluster.assert_rows(0..2);
}

#[test]
fn idle_leader_repairs_a_follower_whose_log_regressed() {
    let mut cluster = Cluster::start_empty(3, LONG_LOG);
    let directory_without_replica = cluster.copy_directory(1);
    cluster.create_group(GROUP_ID, &[0, 1, 2]);
    let directory_without_rows = cluster.copy_directory(1);
    cluster.write_rows(0..20);
    for directory in [directory_without_rows, directory_without_replica] {
        cluster.wait_for_catch_up(1);
        cluster.run_for(SECOND);
        cluster.restart_on_directory(1, directory);
        cluster.wait_until(|cluster| cluster.get_status(0).followers[0].match_index == 0);
    }
    cluster.transfer_leadership(1);
    cluster.assert_rows(0..20);
}

#[test]
fn overwritten_entry_that_a_rollback_restores_is_not_applied() {
    let mut cluster = Cluster::start(3, 3, 1, LONG_LOG);
    cluster.write_rows(0..1);
    cluster.isolate_nodes(&[0]);
    cluster
        .run_task(write_row(cluster.create_client([0]), GROUP_ID, 0, "uncommitted".into()))
        .unwrap_err();
    let old_directory = cluster.copy_directory(0);
    cluster.isolate_nodes(&[]);
    cluster.write_rows(1..5);
    cluster.wait_for_catch_up(0);
    cluster.restart_on_directory(0, old_directory);
    cluster.transfer_leadership(0);
    cluster.assert_rows(0..5);
}

#[test]
fn replica_with_an_old_membership_does_not_form_a_quorum_with_a_removed_one() {
    let mut cluster = Cluster::start(4, 3, 1, LONG_LOG);
    let old_directory = cluster.copy_directory(1);
    cluster.kill_node(2);
    cluster.add_voter(3);
    cluster.change_membership(MembershipChange::Remove(get_peer(2).node_id));
    cluster.write_rows(0..3);
    cluster.kill_node(3);
    cluster.start_node(2);
    cluster.restart_on_directory(1, old_directory);
    cluster.assert_unavailable(cluster.client.clone(), 0);
    cluster.start_node(3);
    cluster.assert_rows(0..3);
}

#[test]
fn one_of_five_replicas_rejoins_while_another_is_down() {
    let mut cluster = Cluster::start(5, 5, 1, LONG_LOG);
    let old_directory = cluster.copy_directory(1);
    cluster.write_rows(0..3);
    cluster.kill_node(4);
    cluster.restart_on_directory(1, old_directory);
    cluster.wait_for_catch_up(1);
    cluster.kill_node(0);
    cluster.assert_rows(0..3);
}

#[test]
fn declaring_a_disk_intact_unblocks_the_group() {
    let mut cluster = Cluster::start(3, 3, 1, LONG_LOG);
    cluster.write_rows(0..3);
    cluster.kill_node(2);
    cluster.restart_after_power_loss(&[1]);
    cluster.assert_unavailable(cluster.client.clone(), 0);
    cluster.call_node(1, DeclareIntact { group_id: None });
    cluster.assert_rows(0..3);
}

#[test]
fn replica_below_its_floor_reports_the_loss_of_its_leader() {
    let mut cluster = Cluster::start(3, 3, 1, LONG_LOG);
    cluster.kill_node(1);
    cluster.write_rows(0..3);
    cluster.start_node(1);
    cluster.wait_until(|cluster| {
        matches!(cluster.get_status(1).waiting_for, Some(WaitReason::CatchUp { .. }))
    });
    cluster.isolate_nodes(&[1]);
    cluster.run_for(SECOND);
    let status = cluster.get_status(1);
    assert_eq!(status.leader_id, None);
    assert!(matches!(status.waiting_for, Some(WaitReason::PeerAnswers { .. })), "{status:?}");
}

#[test]
fn clean_restarts_keep_a_group_available_while_its_third_voter_is_down() {
    let mut cluster = Cluster::start(3, 3, 1, LONG_LOG);
    cluster.kill_node(2);
    for (key, host) in (0..).zip([0, 1, 1, 0]) {
        cluster.write_rows(key..key + 1);
        cluster.run_for(SECOND);
        cluster.stop_cleanly(host);
        cluster.run_for(SECOND * key);
        cluster.restart_after_power_loss(&[host]);
    }
    cluster.assert_rows(0..4);
}

#[test]
fn disk_that_is_rolled_back_after_a_handover_does_not_elect_a_lagging_custodian() {
    let mut cluster = Cluster::start(3, 3, 1, LONG_LOG);
    cluster.isolate_nodes(&[2]);
    cluster.run_for(6 * SECOND);
    let old_directory = cluster.copy_directory(1);
    cluster.write_rows(0..3);
    cluster.kill_node(0);
    // Host 1 campaigns no more, so host 2 gets no entries before it takes the floor.
    cluster.run_on_node(1, async |node| node.hand_off_leadership().await);
    cluster.fabric.lock().blocked_links = [(0, 2), (2, 0)].into();
    cluster.run_for(3 * SECOND);
    cluster.stop_cleanly(1);
    cluster.restart_on_directory(1, old_directory);
    cluster.assert_unavailable(cluster.client.clone(), 0);
    assert_eq!(cluster.get_status(1).leader_id, None);
    cluster.isolate_nodes(&[]);
    cluster.start_node(0);
    cluster.assert_rows(0..3);
}

#[test]
fn floor_is_discarded_when_its_replica_rejoins_through_a_barrier() {
    let mut cluster = Cluster::start(3, 3, 1, LONG_LOG);
    cluster.run_for(SECOND);
    // The leader, host 0, becomes the custodian, and does not hear from host 1 again.
    cluster.stop_cleanly(1);
    let old_directory = cluster.copy_directory(1);
    cluster.transfer_leadership(2);
    cluster.fabric.lock().blocked_links = [(0, 1), (1, 0)].into();
    cluster.start_node(1);
    cluster.wait_for_catch_up(1);
    cluster.isolate_nodes(&[0]);
    cluster.run_for(6 * SECOND);
    cluster.write_rows(0..3);
    cluster.kill_node(2);
    cluster.kill_node(1);
    cluster.run_for(6 * SECOND);
    cluster.fabric.lock().blocked_links = [(0, 2), (2, 0)].into();
    cluster.restart_on_directory(1, old_directory);
    cluster.run_for(3 * SECOND);
    cluster.assert_unavailable(cluster.client.clone(), 0);
    cluster.isolate_nodes(&[]);
    cluster.start_node(2);
    cluster.assert_rows(0..3);
}

#[test]
fn floor_survives_the_election_of_a_custodian_with_slow_syncs() {
    let mut cluster = Cluster::start(3, 3, 1, LONG_LOG);
    cluster.kill_node(2);
    cluster.write_rows(0..3);
    cluster.set_disk_latency(1, SECOND / 7);
    cluster.run_for(SECOND);
    cluster.stop_cleanly(0);
    cluster.run_for(SECOND);
    cluster.start_node(0);
    cluster.wait_for_catch_up(0);
    cluster.assert_rows(0..3);
}

#[test]
fn stopping_replica_waits_for_a_late_custodian() {
    for (stopping_host, late_host) in [(0, 1), (1, 0)] {
        let mut cluster = Cluster::start(3, 3, 1, LONG_LOG);
        cluster.kill_node(2);
        cluster.write_rows(0..3);
        cluster.hosts[late_host].is_paused = true;
        cluster.run_for(SECOND / 4);
        let node = cluster.get_node(stopping_host);
        let stop =
            cluster.spawn_task_on(stopping_host, async move { node.hand_off_leadership().await });
        cluster.run_for(2 * SECOND);
        cluster.hosts[late_host].is_paused = false;
        cluster.join_task(stop);
        cluster.restart_after_power_loss(&[stopping_host]);
        cluster.wait_for_catch_up(stopping_host);
        cluster.assert_rows(0..3);
    }
}

#[test]
fn idle_leader_repairs_a_follower_that_was_rolled_back_after_a_clean_stop() {
    let mut cluster = Cluster::start(3, 3, 1, LONG_LOG);
    let old_directory = cluster.copy_directory(1);
    cluster.write_rows(0..3);
    cluster.run_for(SECOND);
    cluster.stop_cleanly(1);
    cluster.restart_on_directory(1, old_directory);
    cluster.wait_for_catch_up(1);
}
