//! Latency in simulated time while a node fails, and what clients are told. Host 0 is the first
//! leader of the first group.

use std::num::NonZeroU32;
use std::time::Duration;

use groupstore_consensus::protocol::{DeclareIntact, Execute, Operation, RaftGroupError};
use groupstore_consensus::{ExecuteError, RaftGroupId, ReplicaThrottle};

use crate::harness::{Cluster, GROUP_ID, LONG_LOG, SECOND};
use crate::table::{WRITE_INTERVAL, create_value, read_row, write_row};

const NORMAL_LATENCY: Duration = Duration::from_millis(100);

#[derive(Debug, Clone, Copy)]
enum Fault {
    Kill,
    Pause,
    Partition,
    SlowDisk,
    StuckDisk,
    Throttle,
}

const FAULTS: [Fault; 6] = [
    Fault::Kill,
    Fault::Pause,
    Fault::Partition,
    Fault::SlowDisk,
    Fault::StuckDisk,
    Fault::Throttle,
];
const THROTTLE: ReplicaThrottle =
    ReplicaThrottle { added_latency_ms: 0, entries_per_second: NonZeroU32::new(10) };

/// Injects `fault` after one second of a ten-second load, and returns the writes' latencies.
fn run_load_with_fault(cluster: &mut Cluster, host: usize, fault: Fault) -> Vec<Duration> {
    cluster.write_rows(0..1);
    let load = cluster.start_load(GROUP_ID, 2500);
    cluster.run_for(SECOND);
    match fault {
        Fault::Kill => cluster.kill_node(host),
        Fault::Pause => cluster.hosts[host].is_paused = true,
        Fault::Partition => cluster.isolate_nodes(&[host]),
        Fault::SlowDisk => cluster.set_disk_latency(host, SECOND / 4),
        Fault::StuckDisk => cluster.set_disk_latency(host, SECOND * 3600),
        Fault::Throttle => cluster.get_node(host).set_throttle(None, THROTTLE),
    }
    cluster.join_task(load)
}

fn assert_max_latency(latencies: &[Duration], limit: Duration, context: impl std::fmt::Debug) {
    let max_latency = *latencies.iter().max().unwrap();
    assert!(max_latency <= limit, "{context:?}: max_latency={max_latency:?} exceeds {limit:?}");
}

#[test]
fn failed_leader_is_replaced_once_and_within_a_second() {
    for fault in FAULTS {
        let mut cluster = Cluster::start(3, 3, 6, LONG_LOG);
        let old_term = cluster.get_status(1).term;
        let latencies = run_load_with_fault(&mut cluster, 0, fault);
        assert_max_latency(&latencies, SECOND, fault);
        let recovered_index = (2 * SECOND).div_duration_f64(WRITE_INTERVAL) as usize;
        assert_max_latency(&latencies[recovered_index..], 2 * NORMAL_LATENCY, fault);
        // One more change may even out the other two nodes.
        assert!((1..=2).contains(&(cluster.get_status(1).term - old_term)), "{fault:?}");
    }
}

#[test]
fn failed_follower_delays_no_write() {
    for fault in FAULTS {
        let mut cluster = Cluster::start(3, 3, 1, LONG_LOG);
        assert_max_latency(&run_load_with_fault(&mut cluster, 1, fault), NORMAL_LATENCY, fault);
        cluster.assert_rows(2490..2500);
    }
}

#[test]
fn follower_with_a_stuck_disk_stops_accepting_entries() {
    let mut cluster = Cluster::start(3, 3, 1, LONG_LOG);
    run_load_with_fault(&mut cluster, 1, Fault::StuckDisk);
    let status = cluster.get_status(1);
    assert!(status.last_index - status.applied_index < 500, "{status:?}");
}

#[test]
fn reads_do_not_wait_for_the_followers_syncs() {
    let mut cluster = Cluster::start(3, 3, 1, LONG_LOG);
    cluster.write_rows(0..1);
    [1, 2].into_iter().for_each(|host| cluster.set_disk_latency(host, 3600 * SECOND));
    cluster
        .run_task(write_row(cluster.client.clone(), GROUP_ID, 0, "uncommitted".into()))
        .unwrap_err();
    cluster.assert_rows(0..1);
}

#[test]
fn delayed_confirmation_of_an_earlier_read_does_not_confirm_a_later_one() {
    let mut cluster = Cluster::start(3, 3, 1, LONG_LOG);
    let stale_client = cluster.create_client([0]);
    cluster.run_task(write_row(stale_client.clone(), GROUP_ID, 0, "old".into())).unwrap();
    cluster.fabric.lock().blocked_links = [(2, 0)].into();
    cluster.run_task(read_row(stale_client.clone(), GROUP_ID, 0)).unwrap();
    cluster.run_for(SECOND / 20);
    verify_delayed_confirmation_is_ignored(cluster);
}

#[test]
fn confirmation_of_a_read_before_a_restart_does_not_confirm_one_after_it() {
    let mut cluster = Cluster::start(3, 3, 1, LONG_LOG);
    cluster.run_task(write_row(cluster.client.clone(), GROUP_ID, 0, "old".into())).unwrap();
    cluster.fabric.lock().blocked_links = [(0, 2), (1, 2), (2, 1)].into();
    cluster.run_task(read_row(cluster.client.clone(), GROUP_ID, 0)).unwrap();
    cluster.fabric.lock().delay_packets((0, 2), 2 * SECOND);
    // Without host 1 there is no election, so host 2 connects to the new process in the old term.
    cluster.isolate_nodes(&[1]);
    cluster.restart_after_power_loss(&[0]);
    cluster.run_for(SECOND * 9 / 5);
    // Host 2 now answers the old process's probe on that connection.
    cluster.fabric.lock().blocked_links.insert((2, 0));
    cluster.run_for(SECOND / 4);
    cluster.isolate_nodes(&[2]);
    cluster.call_node(0, DeclareIntact { group_id: None });
    cluster.transfer_leadership(0);
    cluster.run_for(SECOND / 5);
    verify_delayed_confirmation_is_ignored(cluster);
}

/// Host 0 must lead, and the blocked link from host 2 must hold the confirmation of a read.
fn verify_delayed_confirmation_is_ignored(mut cluster: Cluster) {
    let stale_client = cluster.create_client([0]);
    cluster.isolate_nodes(&[0]);
    cluster.hosts[0].is_paused = true;
    cluster.client = cluster.create_client([1, 2]);
    cluster.run_for(SECOND);
    cluster.write_rows(0..1);

    cluster.hosts[0].is_paused = false;
    let later_read = cluster.spawn_task(read_row(stale_client, GROUP_ID, 0));
    cluster.run_for(SECOND / 20);
    cluster.fabric.lock().blocked_links.remove(&(2, 0));
    cluster.run_for(SECOND / 20);
    cluster.isolate_nodes(&[]);
    assert_eq!(cluster.join_task(later_read).unwrap(), Some(create_value(0)));
}

#[test]
fn command_that_arrives_after_its_failure_is_not_applied() {
    let mut cluster = Cluster::start(3, 3, 1, LONG_LOG);
    cluster.write_rows(0..1);
    cluster.fabric.lock().blocked_links = [(3, 0)].into();
    let result = cluster.run_task(write_row(cluster.client.clone(), GROUP_ID, 1, "late".into()));
    assert!(matches!(result, Err(ExecuteError::OutcomeUnknown { .. })), "{result:?}");
    cluster.isolate_nodes(&[]);
    cluster.run_for(SECOND);
    assert_eq!(cluster.run_task(read_row(cluster.client.clone(), GROUP_ID, 1)).unwrap(), None);
}

#[test]
fn follower_does_not_forward_a_command() {
    let mut cluster = Cluster::start(3, 3, 1, LONG_LOG);
    cluster.write_rows(0..1);
    let last_index = cluster.get_status(0).last_index;
    let request = Execute { group_id: GROUP_ID, operation: Operation::Command };
    assert_eq!(cluster.call_node(1, request), Err(RaftGroupError::NotLeader));
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_status(0).last_index, last_index);
}

#[test]
fn stalls_and_slow_disks_on_all_nodes_cause_no_election() {
    let mut cluster = Cluster::start(3, 3, 3, LONG_LOG);
    let list_terms = |cluster: &mut Cluster| {
        Vec::from_iter(cluster.list_replicas(0).iter().map(|status| status.term))
    };
    let old_terms = list_terms(&mut cluster);
    let load = cluster.start_load(GROUP_ID, 2500);
    (0..3).for_each(|host| cluster.set_disk_latency(host, SECOND / 20));
    for host in (0..3).cycle().take(30) {
        cluster.hosts[host].is_paused = true;
        cluster.run_for(SECOND / 5);
        cluster.hosts[host].is_paused = false;
        cluster.run_for(SECOND / 20);
    }
    cluster.join_task(load);
    assert_eq!(list_terms(&mut cluster), old_terms);
}

#[test]
fn leader_is_elected_when_every_sync_exceeds_the_election_timeout() {
    let mut cluster = Cluster::start(3, 3, 1, LONG_LOG);
    cluster.write_rows(0..1);
    (0..3).for_each(|host| cluster.set_disk_latency(host, SECOND / 2));
    cluster.kill_node(0);
    cluster.wait_for_catch_up(1);
    cluster.run_for(3 * SECOND);
    cluster.assert_rows(0..1);
}

#[test]
fn backlog_of_one_group_ends_by_its_deadline_and_spares_the_others() {
    let mut cluster = Cluster::start(3, 3, 2, LONG_LOG);
    let healthy_id = RaftGroupId(1);
    cluster.run_for(SECOND);
    let throttle = ReplicaThrottle { added_latency_ms: 4000, entries_per_second: None };
    (0..3).for_each(|host| cluster.get_node(host).set_throttle(Some(GROUP_ID), throttle));
    let load = cluster.start_load(healthy_id, 600);
    let start_write =
        |key| cluster.spawn_task(write_row(cluster.client.clone(), GROUP_ID, key, String::new()));
    let backlog: Vec<_> = (0..15_000).map(start_write).collect();
    cluster.run_for(SECOND * 21 / 10);
    assert!(backlog.iter().all(|write| write.is_finished()));
    assert!(backlog.into_iter().all(|write| cluster.join_task(write).is_err()));
    assert_max_latency(&cluster.join_task(load), NORMAL_LATENCY, healthy_id);

    (0..3).for_each(|host| cluster.get_node(host).set_throttle(None, ReplicaThrottle::default()));
    cluster.run_for(5 * SECOND);
    cluster.write_rows(0..1);
}
