use groupstore_types::{DiskId, NodeId};

use super::TestState;
use crate::DiskState::{Active, Draining, Evacuated, Lost};
use crate::MapChange;
use crate::membership::mark_evacuated;
use crate::protocol::Rejection;

#[test]
fn duplicate_and_late_registrations_issue_no_incarnation() {
    let mut state = TestState::new(1);
    let [late, current] = [(); 2].map(|()| state.create_registration(1, &[1]));
    assert_eq!(state.apply_registration(current.clone()), Ok(()));
    assert_eq!(state.apply_registration(current), Ok(()));
    assert_eq!(state.apply_registration(late), Err(Rejection::StaleMap));
    assert_eq!(state.list_disks(), [(1, 2, Active)]);
}

#[test]
fn evacuation_report_covers_only_its_incarnation() {
    let mut state = TestState::new(1);
    state.apply_change(MapChange::DrainDisk(DiskId(1))).unwrap();
    mark_evacuated(&mut state.map, DiskId(1), 1);
    assert_eq!(state.list_disks(), [(1, 1, Evacuated)]);
    state.register_node(1, &[1]);
    mark_evacuated(&mut state.map, DiskId(1), 1);
    assert_eq!(state.list_disks(), [(1, 2, Draining)]);
    assert_eq!(state.apply_change(MapChange::RemoveNode(NodeId(1))), Err(Rejection::NotEmpty));
    assert_eq!(state.apply_change(MapChange::RemoveDisk(DiskId(1))), Err(Rejection::NotEmpty));
}

#[test]
fn absent_disk_is_lost_only_when_another_replaces_it() {
    let mut state = TestState::new(0);
    state.register_node(1, &[10, 20]);
    state.register_node(1, &[10]);
    assert_eq!(state.list_disks(), [(1, 2, Active), (2, 1, Active)]);
    assert!(state.map.disks[&DiskId(2)].has_failed);
    state.register_node(1, &[10, 30]);
    assert_eq!(state.list_disks(), [(1, 3, Active), (2, 1, Lost), (3, 1, Active)]);
}

#[test]
fn removed_directory_returns_without_reusing_a_group_id() {
    let mut state = TestState::new(1);
    state.register_node(1, &[1]);
    state.apply_change(MapChange::MarkDiskLost(DiskId(1))).unwrap();
    mark_evacuated(&mut state.map, DiskId(1), 2);
    state.apply_change(MapChange::RemoveDisk(DiskId(1))).unwrap();
    state.register_node(1, &[1]);
    assert_eq!(state.list_disks(), [(2, 3, Active)]);
}

#[test]
fn recovery_skips_the_identifiers_issued_after_the_backup() {
    let mut state = TestState::new(1);
    state.counters.raise_identifiers(&mut state.map, 9000);
    state.register_node(1, &[1, 2]);
    assert_eq!(state.list_disks(), [(1, 9001, Active), (9001, 9001, Active)]);
}
