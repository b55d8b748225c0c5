//! Which replicas run a command, and when a query sees it.

use std::ops::Range;

use groupstore_consensus::{RaftGroupMeta, Reader};

use crate::harness::{Cluster, GROUP_ID, LONG_LOG, SECOND};
use crate::table::{EXECUTED_COMMAND_COUNT, create_value};

impl Cluster {
    fn assert_stored_rows(&self, host: usize, keys: Range<u32>) {
        let store = self.hosts[host].get_store();
        let generation = RaftGroupMeta::load(&*store, GROUP_ID).unwrap().generation;
        let reader = Reader::new(&*store, GROUP_ID, generation);
        for key in keys {
            let value = reader.get(&key.to_be_bytes()).unwrap();
            assert!(value == Some(create_value(key)), "host={host} lacks key={key}");
        }
    }
}

#[test]
fn followers_store_the_rows_without_running_the_commands() {
    let mut cluster = Cluster::start(5, 5, 1, LONG_LOG);
    cluster.write_rows(0..1);
    cluster.run_for(SECOND);
    EXECUTED_COMMAND_COUNT.set(0);
    cluster.join_task(cluster.start_load(GROUP_ID, 500));
    cluster.run_for(SECOND);
    assert_eq!(EXECUTED_COMMAND_COUNT.get(), 500);
    (0..5).for_each(|host| cluster.assert_stored_rows(host, 0..500));
}

#[test]
fn follower_runs_the_commands_whose_write_set_never_comes() {
    let mut cluster = Cluster::start(3, 3, 1, LONG_LOG);
    cluster.join_task(cluster.start_load(GROUP_ID, 100));
    cluster.write_rows(100..101);
    cluster.kill_node(0);
    cluster.run_for(SECOND);
    (1..3).for_each(|host| cluster.assert_stored_rows(host, 0..101));
}

/// The simulation delays some applies until after the query's round, so this needs many failovers.
#[test]
fn query_to_a_new_leader_sees_the_last_write_of_its_predecessor() {
    let mut cluster = Cluster::start(3, 3, 1, LONG_LOG);
    for key in 0..150 {
        let leader = cluster.find_leader(GROUP_ID).unwrap();
        cluster.write_rows(key..key + 1);
        cluster.kill_node(leader);
        cluster.assert_rows(key..key + 1);
        cluster.start_node(leader);
        cluster.wait_for_catch_up(leader);
    }
}
