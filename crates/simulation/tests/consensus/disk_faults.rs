//! Erasure of the log, and disks that are damaged, full or hung. Host 0 is the first leader.

use std::io;
use std::time::Duration;

use groupstore_commit_log::{Disk, format_file_name};
use groupstore_consensus::protocol::MembershipChange;
use groupstore_consensus::store::{ScanStep, Store, StoreReader};
use groupstore_consensus::{CorruptionError, NodeOptions};
use groupstore_simulation::disk::DiskCondition;

use crate::harness::{Cluster, GROUP_ID, LONG_LOG, SECOND, get_peer};
use crate::table::{READING_VALUE, write_row};

const MARKER: &str = "erased-name";

impl Cluster {
    fn has_marker(&mut self, host: usize) -> bool {
        let disk = self.hosts[host].directory.disk.take_snapshot();
        self.run_task(async move {
            for name in disk.list_files().await.unwrap() {
                let bytes = disk.open_file(&name).await.unwrap().read_at(0, 1 << 30).await.unwrap();
                if bytes.windows(MARKER.len()).any(|window| window == MARKER.as_bytes()) {
                    return true;
                }
            }
            false
        })
    }

    fn write_and_overwrite_marker(&mut self) {
        self.run_task(write_row(self.client.clone(), GROUP_ID, 0, MARKER.into())).unwrap();
        self.write_rows(0..1);
    }

    fn set_disk_condition(&self, host: usize, condition: DiskCondition) {
        self.hosts[host].directory.disk.set_condition(condition);
    }

    /// Overwrites a part of the oldest log file with rows, or truncates it to nothing.
    fn damage_log(&mut self, host: usize, is_truncated: bool) {
        let disk = self.hosts[host].directory.disk.clone();
        self.run_task(async move {
            let mut names = disk.list_files().await.unwrap();
            names.sort();
            let file = disk.open_file(&names[1]).await.unwrap();
            match is_truncated {
                true => file.set_length(0).await.unwrap(),
                false => file.write_at(2000, vec!["damage".into()]).await.unwrap(),
            }
        });
    }

    fn report_corruption(&self, host: usize) {
        self.get_node(host).report_corruption(CorruptionError("flipped bit".into()));
    }

    fn list_failed_hosts(&self) -> Vec<usize> {
        (0..self.hosts.len()).filter(|host| self.hosts[*host].failure.is_some()).collect()
    }
}

#[test]
fn discarded_log_holds_no_earlier_entry_even_on_a_replica_that_lagged() {
    let mut cluster = Cluster::start(3, 3, 2, LONG_LOG);
    cluster.isolate_nodes(&[2]);
    cluster.write_and_overwrite_marker();
    assert!(cluster.has_marker(0));
    let min_applied = vec![(GROUP_ID, cluster.get_status(0).commit_index)];
    let start_discard = |cluster: &Cluster, host| {
        let node = cluster.get_node(host);
        let min_applied = min_applied.clone();
        cluster.spawn_task_on(host, async move { node.discard_log(min_applied).await.unwrap() })
    };
    let lagging = start_discard(&cluster, 2);
    cluster.run_for(SECOND);
    assert!(!lagging.is_finished());
    cluster.isolate_nodes(&[]);
    cluster.join_task(lagging);
    (0..2).for_each(|host| cluster.join_task(start_discard(&cluster, host)));
    assert_eq!([0, 1, 2].map(|host| cluster.has_marker(host)), [false; 3]);
    cluster.restart_after_power_loss(&[0, 1, 2]);
    cluster.assert_rows(0..1);
}

#[test]
fn idle_log_is_erased_within_two_periods() {
    let mut cluster = Cluster::start(3, 3, 1, NodeOptions { max_log_age: 5 * SECOND, ..LONG_LOG });
    cluster.write_and_overwrite_marker();
    assert!(cluster.has_marker(0));
    cluster.run_for(11 * SECOND);
    assert_eq!([0, 1, 2].map(|host| cluster.has_marker(host)), [false; 3]);
    cluster.restart_after_power_loss(&[0, 1, 2]);
    cluster.assert_rows(0..1);
}

#[test]
fn verification_finds_and_removes_a_damaged_log_file() {
    for is_truncated in [false, true] {
        let mut cluster = Cluster::start(3, 3, 1, LONG_LOG);
        cluster.write_rows(0..60);
        let verify = |cluster: &mut Cluster| {
            cluster.run_on_node(1, async |node| node.verify_log().await.unwrap())
        };
        assert_eq!(verify(&mut cluster), 0);
        cluster.damage_log(1, is_truncated);
        assert_eq!([verify(&mut cluster), verify(&mut cluster)], [1, 0]);
        cluster.restart_after_power_loss(&[0, 1, 2]);
        cluster.transfer_leadership(1);
        cluster.assert_rows(0..60);
    }
}

#[test]
fn leader_with_a_damaged_log_sends_a_snapshot_and_keeps_running() {
    let mut cluster = Cluster::start(
        3,
        3,
        1,
        NodeOptions { pool_bytes: 64 << 10, max_unsent_bytes: 64 << 10, ..LONG_LOG },
    );
    cluster.kill_node(2);
    cluster.write_rows(0..100);
    cluster.damage_log(0, false);
    cluster.start_node(2);
    cluster.transfer_leadership(2);
    assert!(cluster.get_status(2).first_index > 2);
    assert!(cluster.list_failed_hosts().is_empty());
    cluster.assert_rows(0..100);
}

#[test]
fn damaged_node_gives_up_its_leaderships_and_stops_only_once_its_groups_can_spare_it() {
    let mut cluster = Cluster::start(3, 3, 3, LONG_LOG);
    cluster.kill_node(2);
    cluster.report_corruption(0);
    cluster.run_for(5 * SECOND);
    assert_eq!((cluster.count_leaderships(0), cluster.list_failed_hosts()), (0, vec![]));
    assert!(cluster.get_condition(0).corruption.is_some());
    cluster.write_rows(0..3);
    cluster.start_node(2);
    cluster.wait_until(|cluster| cluster.list_failed_hosts() == [0]);
    assert!(CorruptionError::is_cause_of(cluster.hosts[0].failure.as_ref().unwrap()));
    cluster.assert_rows(0..3);
}

#[test]
fn damaged_node_stops_although_it_has_missed_the_move_of_another_replica() {
    let mut cluster = Cluster::start(4, 3, 1, LONG_LOG);
    cluster.transfer_leadership(2);
    cluster.set_disk_condition(0, DiskCondition { stalls_syncs: true, ..Default::default() });
    cluster.move_replica(1, 3);
    cluster.report_corruption(0);
    cluster.wait_until(|cluster| cluster.list_failed_hosts() == [0]);
    cluster.write_rows(0..3);
}

#[test]
fn damaged_node_with_the_longest_log_is_elected_although_it_cannot_apply_a_membership() {
    const KEY: u32 = 0x7777_7777;
    let mut cluster = Cluster::start(4, 3, 1, LONG_LOG);
    cluster.run_task(write_row(cluster.client.clone(), GROUP_ID, KEY, MARKER.into())).unwrap();
    cluster.hosts[0].directory.store.flush().unwrap();
    let store = cluster.hosts[0].directory.take_snapshot().store;
    cluster.kill_node(2);
    let old_directory = cluster.hosts[1].directory.take_snapshot();
    let write = write_row(cluster.client.clone(), GROUP_ID, KEY, READING_VALUE.into());
    cluster.run_task(write).unwrap();
    cluster.change_membership(MembershipChange::AddLearner(get_peer(3)));
    cluster.write_rows(0..3);

    (0..2).for_each(|host| cluster.kill_node(host));
    cluster.hosts[1].directory = old_directory;
    cluster.hosts[0].directory.store = store.clone();
    let mut keys = Vec::new();
    let mut collect_key = |key: &[u8], _: &[u8]| {
        keys.push(key.to_vec());
        Ok(ScanStep::Next)
    };
    store.scan(b"", &[0xff], &mut collect_key).unwrap();
    let row_index = keys.iter().position(|key| key.ends_with(&KEY.to_be_bytes())).unwrap();
    assert!(store.corrupt_row(row_index as u64));
    (0..3).for_each(|host| cluster.start_node(host));
    cluster.wait_until(|cluster| cluster.list_failed_hosts() == [0]);
    cluster.assert_rows(0..3);
}

#[test]
fn only_one_of_two_damaged_nodes_stops() {
    let mut cluster = Cluster::start(3, 3, 3, LONG_LOG);
    (0..2).for_each(|host| cluster.report_corruption(host));
    cluster.run_for(20 * SECOND);
    assert_eq!(cluster.list_failed_hosts().len(), 1);
    cluster.write_rows(0..3);
}

#[test]
fn node_with_a_hung_disk_loses_all_leaderships_and_stops() {
    let mut cluster = Cluster::start(3, 3, 6, LONG_LOG);
    cluster.run_for(SECOND);
    cluster.set_disk_condition(0, DiskCondition { stalls_syncs: true, ..Default::default() });
    cluster.write_rows(0..3);
    cluster.run_for(SECOND);
    assert_eq!(cluster.count_leaderships(0), 0);
    cluster.kill_node(2);
    cluster.run_for(31 * SECOND);
    assert!(cluster.get_condition(0).disk_stall.is_some());
    cluster.start_node(2);
    cluster.wait_until(|cluster| cluster.list_failed_hosts() == [0]);
    assert_eq!(cluster.hosts[0].failure.as_ref().unwrap().kind(), io::ErrorKind::TimedOut);
    cluster.assert_rows(0..3);
}

#[test]
fn full_disks_stop_no_node_and_writes_resume() {
    let mut cluster = Cluster::start(3, 3, 1, LONG_LOG);
    cluster.write_rows(0..3);
    let set_full = |cluster: &Cluster, is_full| {
        let condition = DiskCondition { is_full, ..Default::default() };
        (0..3).for_each(|host| cluster.set_disk_condition(host, condition));
    };
    set_full(&cluster, true);
    cluster.run_task(write_row(cluster.client.clone(), GROUP_ID, 9, String::new())).unwrap_err();
    cluster.run_for(35 * SECOND);
    assert!(cluster.list_failed_hosts().is_empty());
    let condition = cluster.get_condition(0);
    assert!(condition.is_disk_full && condition.disk_stall.is_some(), "{condition:?}");
    cluster.assert_rows(0..3);
    set_full(&cluster, false);
    cluster.write_rows(3..6);
    cluster.restart_after_power_loss(&[0, 1, 2]);
    cluster.assert_rows(0..6);
}

#[test]
fn log_stays_a_small_part_of_its_disk_even_while_a_follower_lags() {
    const CAPACITY_BYTES: u64 = 1 << 20;
    let mut cluster = Cluster::start(3, 3, 1, LONG_LOG);
    let capacity_bytes = Some(CAPACITY_BYTES);
    cluster.set_disk_condition(0, DiskCondition { capacity_bytes, ..Default::default() });
    cluster.set_disk_latency(2, SECOND);
    cluster.run_for(SECOND);
    let load = cluster.start_load(GROUP_ID, 2000);
    cluster.wait_until(|cluster| {
        let used_bytes = cluster.hosts[0].directory.disk.count_allocated_bytes();
        assert!(used_bytes < CAPACITY_BYTES / 4, "used_bytes={used_bytes}");
        load.is_finished()
    });
    cluster.join_task(load);
}

#[test]
fn nearly_full_node_takes_a_large_snapshot_only_after_space_is_freed() {
    let mut cluster = Cluster::start(2, 1, 1, LONG_LOG);
    cluster.join_task(cluster.start_load(GROUP_ID, 1200));
    cluster.set_disk_condition(1, DiskCondition { is_full: true, ..Default::default() });
    cluster.run_for(SECOND);
    cluster.change_membership(MembershipChange::AddLearner(get_peer(1)));
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.get_status(1).applied_index, 0);
    cluster.set_disk_condition(1, DiskCondition::default());
    cluster.wait_for_catch_up(1);
}

#[test]
fn unreadable_sector_of_the_log_is_reported_as_corruption_at_start() {
    let mut cluster = Cluster::start(3, 3, 1, LONG_LOG);
    cluster.write_rows(0..40);
    cluster.kill_node(1);
    cluster.hosts[1].directory.disk.break_sector(&format_file_name(1, "raft"), 2000);
    cluster.start_node(1);
    assert!(CorruptionError::is_cause_of(cluster.hosts[1].failure.as_ref().unwrap()));
}

#[test]
fn unreadable_sector_in_a_torn_tail_is_reported_as_corruption_at_start() {
    let mut cluster = Cluster::start(3, 3, 1, LONG_LOG);
    cluster.write_rows(0..40);
    cluster.kill_node(1);
    let disk = cluster.hosts[1].directory.disk.clone();
    cluster.run_task(async move {
        let name = format_file_name(1, "raft");
        let file = disk.open_file(&name).await.unwrap();
        let valid_length = file.get_length().await.unwrap();
        file.write_at(valid_length, vec![vec![0xff; 8192].into()]).await.unwrap();
        disk.break_sector(&name, valid_length + 4096);
    });
    cluster.start_node(1);
    assert!(CorruptionError::is_cause_of(cluster.hosts[1].failure.as_ref().unwrap()));
}

/// Returns the error with which host 0 fails to start, if `inject_fault` follows `delay` after it began.
fn fail_start(delay: Duration, inject_fault: impl Fn(&Cluster)) -> Option<io::Error> {
    let mut cluster = Cluster::start(3, 3, 1, LONG_LOG);
    cluster.write_rows(0..60);
    cluster.kill_node(0);
    cluster.spawn_node(0);
    cluster.run_for(delay);
    inject_fault(&cluster);
    cluster.run_for(10 * SECOND);
    cluster.hosts[0].failure.take()
}

#[test]
fn start_blames_an_unreadable_sector_but_not_an_outage_of_the_whole_disk() {
    let outage = DiskCondition { error_probability: 1.0, ..Default::default() };
    for delay in (0..40).step_by(2).map(Duration::from_millis) {
        let error = fail_start(delay, |cluster| cluster.set_disk_condition(0, outage));
        assert!(!error.as_ref().is_some_and(CorruptionError::is_cause_of), "{delay:?}: {error:?}");
    }
    let break_sector = |cluster: &Cluster| {
        cluster.hosts[0].directory.disk.break_sector(&format_file_name(1, "raft"), 2000)
    };
    assert!(CorruptionError::is_cause_of(&fail_start(Duration::ZERO, break_sector).unwrap()));
}
