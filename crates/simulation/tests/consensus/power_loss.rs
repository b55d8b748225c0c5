//! Power losses of all nodes during a membership change. Host 0 is the first leader.

use groupstore_consensus::protocol::MembershipChange::{self, AddLearner, Promote, Remove};
use groupstore_consensus::store::Store;
use groupstore_simulation::disk::DiskCondition;

use crate::harness::{Cluster, GROUP_ID, LONG_LOG, SECOND, create_deadline, get_peer};
use crate::table::{create_value, write_row};

impl Cluster {
    /// Long enough to replicate an entry, and much shorter than an election timeout.
    fn run_replication_round(&mut self) {
        self.run_for(SECOND / 20);
    }

    fn start_change(&mut self, change: MembershipChange) {
        let client = self.create_client([0]);
        let index = self.get_status(0).membership_index;
        self.spawn_task(async move {
            client
                .change_membership(GROUP_ID, index, change, create_deadline() - SECOND * 9 / 5)
                .await
        });
        self.run_replication_round();
    }

    fn start_write(&mut self, key: u32) {
        self.spawn_task(write_row(self.create_client([0]), GROUP_ID, key, create_value(key)));
        self.run_replication_round();
    }

    fn stall_syncs(&self, host: usize) {
        let condition = DiskCondition { stalls_syncs: true, ..DiskCondition::default() };
        self.hosts[host].directory.disk.set_condition(condition);
    }

    /// Loses every unsynced write and every message in flight.
    fn restart_all_nodes(&mut self) {
        let hosts = 0..self.hosts.len() - 1;
        for host in hosts.clone() {
            self.kill_node(host);
            self.hosts[host].directory = self.hosts[host].directory.take_snapshot();
            self.fabric.lock().reset_connections(host);
        }
        self.isolate_nodes(&[]);
        hosts.for_each(|host| self.start_node(host));
    }

    /// Returns whether the leader's status allowed it.
    fn destroy_replica_durably(&mut self, host: usize) -> bool {
        let is_destroyed = self.destroy_removed_replica(host);
        self.hosts[host].directory.store.flush().unwrap();
        is_destroyed
    }
}

fn start_with_learner(voter_count: usize) -> Cluster {
    let mut cluster = Cluster::start(voter_count + 1, voter_count, 1, LONG_LOG);
    cluster.change_membership(AddLearner(get_peer(voter_count)));
    cluster.wait_for_catch_up(voter_count);
    cluster.write_rows(0..3);
    cluster.run_for(SECOND);
    cluster
}

#[test]
fn learner_with_the_longest_log_leads_although_its_promotion_is_uncommitted() {
    let mut cluster = start_with_learner(3);
    cluster.isolate_nodes(&[0, 3]);
    cluster.start_change(Promote(get_peer(3).node_id));
    cluster.stall_syncs(0);
    cluster.start_write(3);
    cluster.restart_all_nodes();
    let last_indexes = [0, 1, 2, 3].map(|host| cluster.get_status(host).last_index);
    assert_eq!(last_indexes.map(|index| index - last_indexes[1]), [1, 0, 0, 2]);
    cluster.assert_rows(0..4);
    assert_eq!(cluster.find_leader(GROUP_ID), Some(3));
}

/// Leaves a promotion in the log of host 0 alone, beyond the others' last index.
fn start_with_overwritten_promotion() -> Cluster {
    let mut cluster = start_with_learner(3);
    cluster.fabric.lock().blocked_links.extend([(0, 1), (0, 2), (0, 3)]);
    (10..12).for_each(|key| cluster.start_write(key));
    cluster.start_change(Promote(get_peer(3).node_id));
    assert_eq!(cluster.get_status(0).last_index, cluster.get_status(1).last_index + 3);
    cluster.isolate_nodes(&[0]);
    cluster.run_for(3 * SECOND);
    cluster
}

#[test]
fn learner_without_its_promotion_does_not_raise_the_floor() {
    let mut cluster = start_with_overwritten_promotion();
    cluster.write_rows(3..4);
    [1, 2].into_iter().for_each(|host| cluster.stall_syncs(host));
    cluster.run_task(write_row(cluster.client.clone(), GROUP_ID, 4, create_value(4))).unwrap_err();
    cluster.restart_all_nodes();
    assert!(cluster.get_status(3).last_index > cluster.get_status(1).last_index);
    cluster.assert_rows(0..4);
}

#[test]
fn no_replica_waits_for_a_destroyed_learner_whose_promotion_was_overwritten() {
    let mut cluster = start_with_overwritten_promotion();
    cluster.change_membership(Remove(get_peer(3).node_id));
    cluster.wait_until(|cluster| cluster.destroy_replica_durably(3));
    cluster.restart_all_nodes();
    cluster.assert_rows(0..3);
}

#[test]
fn removed_voter_is_kept_until_the_leader_has_synced_the_commit() {
    let mut cluster = Cluster::start(4, 4, 1, LONG_LOG);
    cluster.write_rows(0..3);
    cluster.run_for(SECOND);
    cluster.fabric.lock().blocked_links.extend([(1, 0), (2, 0), (3, 0)]);
    cluster.start_change(Remove(get_peer(3).node_id));
    (0..3).for_each(|host| cluster.stall_syncs(host));
    let commit_index = cluster.get_status(0).commit_index;
    cluster.isolate_nodes(&[]);
    cluster.wait_until(|cluster| cluster.get_status(0).commit_index > commit_index);
    cluster.run_replication_round();
    cluster.destroy_replica_durably(3);
    cluster.restart_all_nodes();
    cluster.assert_rows(0..3);
    cluster.wait_until(|cluster| cluster.destroy_removed_replica(3));
}

#[test]
fn only_voter_finds_the_removal_of_its_peer_in_its_log() {
    let mut cluster = Cluster::start(2, 2, 1, LONG_LOG);
    cluster.write_rows(0..3);
    cluster.change_membership(Remove(get_peer(1).node_id));
    cluster.wait_until(|cluster| cluster.destroy_replica_durably(1));
    cluster.restart_all_nodes();
    cluster.assert_rows(0..3);
}
