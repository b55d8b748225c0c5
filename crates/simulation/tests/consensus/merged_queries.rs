//! Queries of several groups in one call.

use groupstore_consensus::{ExecuteError, NodeOptions, RaftGroupClient, RaftGroupId};

use crate::harness::{Cluster, LONG_LOG, SECOND, create_deadline};
use crate::table::{read_row, write_row};

const KEY: u32 = 0;

/// Returns the values that each call found.
async fn query_groups(
    client: RaftGroupClient,
    group_count: u16,
) -> Result<Vec<Vec<Option<String>>>, ExecuteError> {
    let group_ids: Vec<_> = (0..group_count).map(RaftGroupId).collect();
    client.query_groups(&group_ids, &KEY, create_deadline()).await
}

impl Cluster {
    /// Writes a new value to each group, and reads them with `reader`. Returns the number of calls
    /// that answered.
    fn assert_query_sees_new_values(
        &mut self,
        reader: &RaftGroupClient,
        group_count: u16,
        label: &str,
    ) -> usize {
        let mut expected = Vec::new();
        for id in 0..group_count {
            let value = format!("{label} {id}");
            self.run_task(write_row(self.client.clone(), RaftGroupId(id), KEY, value.clone()))
                .unwrap();
            expected.push(Some(value));
        }
        let responses = self.run_task(query_groups(reader.clone(), group_count)).unwrap();
        let mut values = responses.concat();
        values.sort();
        assert_eq!(values, expected);
        responses.len()
    }
}

#[test]
fn query_makes_one_call_per_leader_and_follows_a_failover() {
    const GROUP_COUNT: u16 = 9;
    let faults: [fn(&mut Cluster); _] = [
        |cluster| cluster.kill_node(0),
        |cluster| cluster.hosts[0].is_paused = true,
        |cluster| cluster.isolate_nodes(&[0]),
    ];
    for inject_fault in faults {
        let mut cluster = Cluster::start(3, 3, GROUP_COUNT, LONG_LOG);
        cluster.wait_until(|cluster| (0..3).all(|host| cluster.count_leaderships(host) == 3));
        let reader = cluster.create_client(0..3);
        cluster.assert_query_sees_new_values(&reader, GROUP_COUNT, "unknown leaders");
        assert_eq!(cluster.assert_query_sees_new_values(&reader, GROUP_COUNT, "healthy"), 3);
        inject_fault(&mut cluster);
        cluster.run_for(5 * SECOND);
        cluster.client = cluster.create_client(1..3);
        cluster.assert_query_sees_new_values(&reader, GROUP_COUNT, "outdated leaders");
        assert_eq!(cluster.assert_query_sees_new_values(&reader, GROUP_COUNT, "recovered"), 2);
    }
}

#[test]
fn group_without_a_quorum_fails_the_query_and_blocks_no_other_group() {
    const HEALTHY_ID: RaftGroupId = RaftGroupId(0);
    const DEGRADED_ID: RaftGroupId = RaftGroupId(1);
    let mut cluster = Cluster::start_empty(3, NodeOptions { pool_bytes: 64 << 10, ..LONG_LOG });
    // Each other host leads one group, so that no leadership moves for balance.
    cluster.create_group(DEGRADED_ID, &[0, 1, 2]);
    let leader = cluster.find_leader(DEGRADED_ID).unwrap();
    cluster.create_group(RaftGroupId(2), &[(leader + 1) % 3]);
    cluster.create_group(RaftGroupId(3), &[(leader + 2) % 3]);
    cluster.create_group(HEALTHY_ID, &[leader]);
    let client = cluster.client.clone();
    assert_eq!(cluster.assert_query_sees_new_values(&client, 2, "healthy"), 1);

    cluster.isolate_nodes(&[leader]);
    let backlog: Vec<_> =
        (0..300).map(|_| cluster.spawn_task(query_groups(client.clone(), 2))).collect();
    cluster.run_for(SECOND / 20);
    assert!(backlog.iter().any(|query| query.is_finished()), "the backlog must fill its queue");
    cluster.run_task(write_row(client.clone(), HEALTHY_ID, KEY, "new".into())).unwrap();
    assert_eq!(cluster.run_task(read_row(client, HEALTHY_ID, KEY)).unwrap(), Some("new".into()));
    assert!(!backlog.iter().all(|query| query.is_finished()), "the backlog must still wait");
    assert!(backlog.into_iter().all(|query| cluster.join_task(query).is_err()));
}
