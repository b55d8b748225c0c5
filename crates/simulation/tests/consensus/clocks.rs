//! The time that leaders record while one clock is wrong. Host 0 is the first leader.

use std::sync::atomic::Ordering::Relaxed;

use crate::harness::{Cluster, GROUP_ID, LONG_LOG, SECOND};
use crate::table::write_row;

const OFFSET_MS: i64 = 60 * 24 * 3600 * 1000;

impl Cluster {
    fn shift_clock(&self, host: usize, offset_ms: i64) {
        self.hosts[host].system.unix_time_ms.fetch_add(offset_ms as u64, Relaxed);
    }

    /// The time in a new entry, minus the client's.
    fn measure_entry_offset_ms(&mut self) -> i64 {
        let write = write_row(self.client.clone(), GROUP_ID, 0, String::new());
        let entry_time_ms = self.run_task(write).unwrap();
        entry_time_ms as i64 - self.hosts.last().unwrap().system.unix_time_ms.load(Relaxed) as i64
    }
}

#[test]
fn one_wrong_clock_changes_no_entry_time_even_while_another_node_is_down() {
    for (host, offset_ms) in [(0, -OFFSET_MS), (0, OFFSET_MS), (1, -OFFSET_MS), (1, OFFSET_MS)] {
        let mut cluster = Cluster::start(3, 3, 3, LONG_LOG);
        cluster.run_for(SECOND);
        cluster.shift_clock(host, offset_ms);
        assert!(cluster.measure_entry_offset_ms().abs() < 1000);
        cluster.run_for(SECOND);
        let is_reported = |host| cluster.get_condition(host).clock_correction_ms != 0;
        assert_eq!([0, 1, 2].map(is_reported), [host == 0, host == 1, false]);
        cluster.kill_node(2);
        cluster.run_for(5 * SECOND);
        assert!(cluster.measure_entry_offset_ms().abs() < 1000);
    }
}

#[test]
fn later_of_two_clocks_is_recorded() {
    for host in [0, 1] {
        let mut cluster = Cluster::start(2, 2, 1, LONG_LOG);
        cluster.shift_clock(host, -OFFSET_MS);
        cluster.run_for(SECOND);
        assert!(cluster.measure_entry_offset_ms().abs() < 1000);
    }
}
