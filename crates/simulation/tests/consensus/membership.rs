//! Moving replicas and leaders.

use groupstore_consensus::protocol::MembershipChange::{
    self, AddLearner, Promote, Remove, TransferLeadership,
};
use groupstore_consensus::protocol::{
    CreateReplicas, DestroyReplica, MembershipError, ReplicaStatus,
};
use groupstore_consensus::store::{ScanStep, StoreReader};

use crate::harness::{Cluster, GROUP_ID, LONG_LOG, SECOND, SHORT_LOG, create_deadline, get_peer};

impl Cluster {
    fn get_membership_index(&mut self) -> u64 {
        self.find_leader(GROUP_ID).map_or(0, |leader| self.get_status(leader).membership_index)
    }

    fn request_change(
        &mut self,
        expected_index: u64,
        change: MembershipChange,
    ) -> Result<(), MembershipError> {
        let client = self.client.clone();
        let request = async move {
            client.change_membership(GROUP_ID, expected_index, change, create_deadline()).await
        };
        self.run_task(request).unwrap()
    }

    pub fn change_membership(&mut self, change: MembershipChange) {
        self.wait_until(|cluster| {
            let expected_index = cluster.get_membership_index();
            cluster.request_change(expected_index, change.clone()).is_ok()
        });
    }

    pub fn add_voter(&mut self, host: usize) {
        self.change_membership(AddLearner(get_peer(host)));
        self.change_membership(Promote(get_peer(host).node_id));
    }

    pub fn transfer_leadership(&mut self, host: usize) {
        self.wait_for_catch_up(host);
        self.change_membership(TransferLeadership(get_peer(host).node_id));
        self.wait_until(|cluster| cluster.find_leader(GROUP_ID) == Some(host));
    }

    pub fn move_replica(&mut self, source: usize, target: usize) {
        self.add_voter(target);
        self.change_membership(Remove(get_peer(source).node_id));
        self.wait_until(|cluster| cluster.destroy_removed_replica(source));
    }

    /// Acts as the controller does, and returns whether the replica is destroyed.
    pub fn destroy_removed_replica(&mut self, host: usize) -> bool {
        let Some(leader) = self.find_leader(GROUP_ID) else { return false };
        let ReplicaStatus { voters, learners, membership_index, .. } = self.get_status(leader);
        ![voters, learners].concat().contains(&get_peer(host).node_id)
            && self.call_node(host, DestroyReplica { group_id: GROUP_ID, membership_index })
    }
}

#[test]
fn all_replicas_move_away_and_one_returns_under_load() {
    for options in [SHORT_LOG, LONG_LOG] {
        let mut cluster = Cluster::start(6, 3, 1, options);
        let load = cluster.start_load(GROUP_ID, 600);
        (0..3).for_each(|host| cluster.move_replica(host, host + 3));
        let store = cluster.hosts[0].directory.store.clone();
        store
            .scan(b"r", b"s", &mut |key, _| -> std::io::Result<ScanStep> {
                panic!("key={key:?} remains")
            })
            .unwrap();

        let groups = vec![(GROUP_ID, vec![get_peer(0).node_id])];
        cluster.call_node(0, CreateReplicas { groups, peers: Vec::new() });
        assert!(cluster.list_replicas(0).is_empty(), "a repeated bootstrap founded the group anew");

        cluster.move_replica(3, 0);
        cluster.join_task(load);
        cluster.restart_after_power_loss(&[0, 4, 5]);
        cluster.transfer_leadership(0);
        cluster.assert_rows(0..600);
    }
}

#[test]
fn dead_voter_of_an_idle_group_is_replaced() {
    let mut cluster = Cluster::start(4, 3, 1, SHORT_LOG);
    cluster.write_rows(0..5);
    cluster.kill_node(2);
    cluster.add_voter(3);
    cluster.change_membership(Remove(get_peer(2).node_id));
    cluster.transfer_leadership(3);
    cluster.restart_after_power_loss(&[0, 1, 3]);
    cluster.assert_rows(0..5);
}

#[test]
fn unsafe_changes_are_refused() {
    let mut cluster = Cluster::start(4, 3, 1, SHORT_LOG);
    cluster.kill_node(2);
    cluster.kill_node(3);
    cluster.run_for(SECOND);
    assert_eq!(
        cluster.request_change(1, Remove(get_peer(1).node_id)),
        Err(MembershipError::QuorumAtRisk)
    );
    assert!(matches!(
        cluster.request_change(1, AddLearner(get_peer(1))),
        Err(MembershipError::Invalid(_))
    ));
    assert!(!cluster.call_node(1, DestroyReplica { group_id: GROUP_ID, membership_index: 1 }));

    cluster.change_membership(AddLearner(get_peer(3)));
    cluster.wait_until(|cluster| cluster.get_membership_index() > 1);
    let membership_index = cluster.get_membership_index();
    let node_id = get_peer(3).node_id;
    assert_eq!(
        cluster.request_change(membership_index, Promote(node_id)),
        Err(MembershipError::NotCaughtUp { node_id })
    );
    assert_eq!(
        cluster.request_change(1, Remove(node_id)),
        Err(MembershipError::Stale { expected_index: 1, membership_index })
    );
}

#[test]
fn leaders_leave_before_a_shutdown_and_return_after_the_restart() {
    let mut cluster = Cluster::start(3, 3, 6, LONG_LOG);
    let load = cluster.start_load(GROUP_ID, 2000);
    cluster.run_for(SECOND);
    let node = cluster.get_node(0);
    cluster.join_task(cluster.spawn_task_on(0, async move { node.hand_off_leadership().await }));
    assert_eq!(cluster.count_leaderships(0), 0);
    cluster.restart_after_power_loss(&[0]);
    let max_latency = cluster.join_task(load).into_iter().max().unwrap();
    assert!(max_latency < SECOND / 4, "max_latency={max_latency:?} includes an election timeout");
    assert_eq!([0, 1, 2].map(|host| cluster.count_leaderships(host)), [2, 2, 2]);
}
