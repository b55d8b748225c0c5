//! How fast idle and busy groups replace a leader, and when they must not.

use std::time::Duration;

use groupstore_consensus::{NodeOptions, RaftGroupId};

use crate::harness::{Cluster, GROUP_ID, LONG_LOG, SECOND, SHORT_LOG, read_test_seed};
use crate::table::write_row;

const GROUP_COUNT: u16 = 15;
const SEED_COUNT: u64 = 10;

impl Cluster {
    /// Writes to every group at once, and returns how long the slowest write takes.
    fn measure_writes(&mut self) -> Duration {
        let writes = (0..GROUP_COUNT)
            .map(|id| write_row(self.client.clone(), RaftGroupId(id), 0, String::new()));
        let writes = futures::future::try_join_all(writes);
        self.run_task(async move {
            let start = tokio::time::Instant::now();
            writes.await.unwrap();
            start.elapsed()
        })
    }

    fn list_terms(&mut self, host: usize) -> Vec<u64> {
        self.list_replicas(host).iter().map(|status| status.term).collect()
    }
}

/// The simulated disks take up to 20 ms for each sync.
fn check_failover(voter_count: usize, is_silent: bool, limit: Duration) {
    for seed in (0..SEED_COUNT).map(|offset| read_test_seed() * SEED_COUNT + offset) {
        let mut cluster = Cluster::start_empty_with_seed(voter_count, LONG_LOG, seed);
        for group_id in (0..GROUP_COUNT).map(RaftGroupId) {
            cluster.create_group(group_id, &Vec::from_iter(0..voter_count));
        }
        cluster.measure_writes();
        cluster.run_for(2 * SECOND);
        let old_terms = cluster.list_terms(1);
        match is_silent {
            true => cluster.hosts[0].is_paused = true,
            false => cluster.kill_node(0),
        }
        let latency = cluster.measure_writes();
        let case = format!("seed={seed} voter_count={voter_count}");
        assert!(latency <= limit, "{case}: {latency:?} exceeds {limit:?}");
        let election_count =
            cluster.list_terms(1).iter().sum::<u64>() - old_terms.iter().sum::<u64>();
        assert_eq!(election_count, u64::from(GROUP_COUNT) / voter_count as u64, "{case}");
    }
}

#[test]
fn closed_connection_starts_one_election_per_group_at_once() {
    for voter_count in [3, 5] {
        check_failover(voter_count, false, Duration::from_millis(150));
    }
}

#[test]
fn silence_starts_one_election_per_group_after_a_timeout() {
    for voter_count in [3, 5] {
        check_failover(voter_count, true, Duration::from_millis(400));
    }
}

/// Every node sees that the returned one leads too few groups, and all would transfer some to it.
#[test]
fn leaderships_move_to_a_restarted_node_without_overshooting() {
    const NODE_COUNT: usize = 7;
    let mut cluster = Cluster::start(NODE_COUNT, NODE_COUNT, 14, LONG_LOG);
    cluster.kill_node(0);
    cluster.run_for(6 * SECOND);
    let old_terms = cluster.list_terms(1);
    cluster.start_node(0);
    cluster.run_for(10 * SECOND);
    let leader_counts = Vec::from_iter((0..NODE_COUNT).map(|host| cluster.count_leaderships(host)));
    assert_eq!(leader_counts, [2; NODE_COUNT]);
    let transfer_count = cluster.list_terms(1).iter().sum::<u64>() - old_terms.iter().sum::<u64>();
    assert!(transfer_count <= 4, "transfer_count={transfer_count}");
}

#[test]
fn follower_that_loses_its_connections_causes_no_election() {
    let mut cluster = Cluster::start(3, 3, 1, LONG_LOG);
    let old_terms = cluster.list_terms(0);
    let load = cluster.start_load(GROUP_ID, 1000);
    for _ in 0..8 {
        cluster.run_for(SECOND / 2);
        cluster.fabric.lock().reset_connections(1);
    }
    cluster.join_task(load);
    assert_eq!(cluster.list_terms(0), old_terms);
}

/// A lost packet holds back its connection until TCP retransmits it, after about 200 ms.
#[test]
fn retransmission_delays_cause_no_election() {
    let mut cluster = Cluster::start(3, 3, GROUP_COUNT, LONG_LOG);
    cluster.run_for(2 * SECOND);
    let old_terms = cluster.list_terms(0);
    for step in 0..100 {
        let source = step % 3;
        let destination = (step + 1 + step / 3 % 2) % 3;
        cluster.fabric.lock().delay_packets((source, destination), SECOND * 21 / 100);
        cluster.run_for(SECOND / 10);
    }
    assert_eq!(cluster.list_terms(0), old_terms);
}

/// Only some followers get the leader's last entries, and the first candidate may be among the others.
#[test]
fn five_voters_with_unequal_logs_elect_without_waiting_for_their_turns() {
    for lagging_host in 1..5 {
        let mut cluster = Cluster::start(5, 5, 1, LONG_LOG);
        let load = cluster.start_load(GROUP_ID, 150);
        cluster.run_for(SECOND / 4);
        cluster.fabric.lock().delay_packets((0, lagging_host), SECOND);
        cluster.run_for(SECOND / 50);
        cluster.kill_node(0);
        let latency = cluster.join_task(load).into_iter().max().unwrap();
        assert!(latency.as_millis() <= 150, "lagging_host={lagging_host}: {latency:?}");
    }
}

#[test]
fn idle_leader_that_cannot_hear_its_followers_is_replaced() {
    let mut cluster = Cluster::start(3, 3, 1, LONG_LOG);
    cluster.run_for(2 * SECOND);
    cluster.fabric.lock().blocked_links = [(1, 0), (2, 0)].into();
    cluster.run_for(2 * SECOND);
    assert!(matches!(cluster.find_leader(GROUP_ID), Some(1 | 2)));
}

#[test]
fn idle_followers_apply_the_last_write() {
    let mut cluster = Cluster::start(3, 3, 1, LONG_LOG);
    cluster.run_for(2 * SECOND);
    cluster.write_rows(0..1);
    cluster.run_for(SECOND / 2);
    let last_index = cluster.get_status(0).last_index;
    assert_eq!([1, 2].map(|host| cluster.get_status(host).applied_index), [last_index; 2]);
}

#[test]
fn node_that_reboots_in_time_catches_up_from_the_log() {
    for (max_absence, needs_snapshot) in [(60 * SECOND, false), (SECOND, true)] {
        let mut cluster = Cluster::start(3, 3, 1, NodeOptions { max_absence, ..SHORT_LOG });
        cluster.kill_node(0);
        cluster.join_task(cluster.start_load(GROUP_ID, 1000));
        // The next leader must have kept the log too.
        let follower = 3 - cluster.find_leader(GROUP_ID).unwrap();
        cluster.transfer_leadership(follower);
        cluster.start_node(0);
        cluster.wait_until(|cluster| cluster.get_status(0).last_index > 10);
        assert_eq!(cluster.get_status(0).first_index > 10, needs_snapshot);
        cluster.wait_for_catch_up(0);
        cluster.run_for(3 * SECOND);
        assert!(cluster.get_status(follower).first_index > 500, "the log is still retained");
    }
}

/// The killed leader's last entries reach one follower only after the election has started.
#[test]
fn late_entries_of_a_killed_leader_do_not_make_an_election_wait_for_a_timeout() {
    for (follower, delay_ms) in (4..40).step_by(2).flat_map(|delay| [(1, delay), (2, delay)]) {
        let mut cluster = Cluster::start(3, 3, 1, LONG_LOG);
        let load = cluster.start_load(GROUP_ID, 150);
        cluster.run_for(SECOND / 4);
        cluster.fabric.lock().blocked_links = [(0, 1), (0, 2)].into();
        cluster.run_for(SECOND / 100);
        cluster.fabric.lock().delay_packets((0, follower), Duration::from_millis(delay_ms));
        cluster.fabric.lock().delay_packets((0, 3 - follower), SECOND);
        cluster.isolate_nodes(&[]);
        cluster.kill_node(0);
        let latency = cluster.join_task(load).into_iter().max().unwrap();
        assert!(latency < SECOND / 4, "follower={follower} delay_ms={delay_ms}: {latency:?}");
    }
}
