use std::time::Duration;

use groupstore_types::{DiskId, NodeId};

use super::TestState;
use crate::heartbeat::Heartbeat;
use crate::reconciler::liveness::LivenessTracker;
use crate::{DiskReport, DiskSpace, DiskState, NodeDescriptor, Role};

const PASS_INTERVAL: Duration = Duration::from_secs(1);
const REPAIR_DELAY: Duration = Duration::from_secs(100);
const CAPACITY_BYTES: u64 = 100_000;

struct TestLeader {
    state: TestState,
    tracker: LivenessTracker,
    reports: Vec<DiskReport>,
    /// The map version that the senders of heartbeats have.
    known_version: u64,
    update_count: u32,
}

impl TestLeader {
    fn new(storage_count: u64) -> Self {
        let state = TestState::new(storage_count);
        let space = DiskSpace { capacity_bytes: CAPACITY_BYTES, free_bytes: CAPACITY_BYTES };
        let reports = state
            .map
            .disks
            .keys()
            .map(|&disk_id| DiskReport { disk_id, space, has_failed: false })
            .collect();
        Self {
            known_version: state.map.version,
            state,
            tracker: LivenessTracker::default(),
            reports,
            update_count: 0,
        }
    }

    /// The first `silent_count` nodes send no heartbeat. Returns the counts of down nodes and lost disks.
    async fn run_passes(&mut self, pass_count: u32, silent_count: usize) -> (usize, usize) {
        for _ in 0..pass_count {
            tokio::time::advance(PASS_INTERVAL).await;
            let senders = self.state.map.nodes.keys().zip(&self.reports).skip(silent_count);
            let known_version = self.known_version;
            let create_heartbeat =
                |report| Heartbeat { node_id: None, disks: vec![report], known_version };
            let heartbeats = senders.map(|(id, report)| (*id, create_heartbeat(*report))).collect();
            self.tracker.observe_map(&self.state.map);
            let changes = self.tracker.plan_changes(&self.state.map, heartbeats, REPAIR_DELAY);
            self.update_count += u32::from(!changes.is_empty());
            changes.into_iter().for_each(|change| self.state.apply_change(change).unwrap());
        }
        let lost_disks = self.state.map.disks.values().filter(|disk| disk.state == DiskState::Lost);
        (self.state.map.list_down_nodes().count(), lost_disks.count())
    }
}

#[tokio::test(start_paused = true)]
async fn only_an_uninterrupted_outage_starts_a_repair() {
    let mut leader = TestLeader::new(8);
    assert_eq!(leader.run_passes(9, 1).await, (0, 0));
    for _ in 0..3 {
        assert_eq!(leader.run_passes(90, 1).await, (1, 0));
        assert_eq!(leader.run_passes(1, 0).await, (0, 0));
    }
    assert_eq!(leader.run_passes(115, 1).await, (1, 1));
}

#[tokio::test(start_paused = true)]
async fn paused_leader_marks_no_node_down() {
    let mut leader = TestLeader::new(8);
    leader.run_passes(20, 0).await;
    tokio::time::advance(10 * REPAIR_DELAY).await;
    assert_eq!(leader.run_passes(3, 8).await, (0, 0));
}

#[tokio::test(start_paused = true)]
async fn new_leader_waits_for_heartbeats_but_not_for_another_repair_delay() {
    let mut leader = TestLeader::new(8);
    leader.run_passes(20, 1).await;
    leader.tracker.forget_heartbeats();
    tokio::time::advance(REPAIR_DELAY).await;
    assert_eq!(leader.run_passes(9, 1).await, (1, 0));
    assert_eq!(leader.run_passes(3, 1).await, (1, 1));
}

#[tokio::test(start_paused = true)]
async fn index_node_whose_address_another_has_taken_is_down_before_the_timeout() {
    let mut leader = TestLeader::new(0);
    for (id, address) in [(1, "taken:1"), (2, "other:1"), (3, "taken:1")] {
        let mut registration = leader.state.create_registration(id, &[]);
        registration.descriptor = NodeDescriptor::new(Role::Index, address, address);
        leader.state.apply_registration(registration).unwrap();
    }
    assert_eq!(leader.run_passes(3, 3).await, (0, 0));
    leader.run_passes(1, 3).await;
    assert_eq!(Vec::from_iter(leader.state.map.list_down_nodes()), [NodeId(1)]);
}

#[tokio::test(start_paused = true)]
async fn partition_starts_no_repair_even_while_it_heals() {
    let mut leader = TestLeader::new(60);
    assert_eq!(leader.run_passes(300, 7).await, (7, 0));
    assert_eq!(leader.run_passes(30, 6).await, (6, 0));
    assert_eq!(leader.run_passes(80, 1).await, (1, 1));
}

#[tokio::test(start_paused = true)]
async fn failed_disk_on_a_live_node_is_lost_after_the_delay() {
    let mut leader = TestLeader::new(8);
    leader.reports[3].has_failed = true;
    assert_eq!(leader.run_passes(90, 0).await, (0, 0));
    assert_eq!(leader.run_passes(15, 0).await, (0, 1));
}

#[tokio::test(start_paused = true)]
async fn earlier_process_does_not_clear_the_failure_of_an_absent_disk() {
    let mut leader = TestLeader::new(8);
    leader.run_passes(1, 0).await;
    leader.state.register_node(1, &[]);
    leader.run_passes(1, 0).await;
    assert!(leader.state.map.disks[&DiskId(1)].has_failed);
}

#[tokio::test(start_paused = true)]
async fn writes_to_600_nodes_change_the_map_once_per_step_of_the_fastest_disk() {
    let mut leader = TestLeader::new(600);
    for _ in 0..1000 {
        for report in &mut leader.reports {
            report.space.free_bytes -= u64::from(report.disk_id.0 % 11);
        }
        leader.run_passes(1, 0).await;
    }
    assert_eq!(leader.update_count, 5);
    let published_bytes = leader.state.map.disks[&DiskId(10)].space.free_bytes;
    assert!(published_bytes - leader.reports[9].space.free_bytes <= CAPACITY_BYTES / 50);
}
