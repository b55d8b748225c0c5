//! A correct history of a versioned key passes, and each kind of defect in it is reported.

use groupstore_checker::history::{History, Interval, State, Version};
use groupstore_checker::versions::{
    Delivery, ReplicaState, StoredVersion, VersionChange, VersionObservation, VersionedKeyHistory,
    VersionedRead, VersionedWrite, WriteAnswer,
};
use groupstore_checker::{Rules, ViolationKind, check_history};

fn create_object(id: &str, digest: u64) -> StoredVersion {
    StoredVersion { id: id.into(), content: State::Present(Version { digest, size: 1 }) }
}

/// Write `n` runs from 100n to 100n + 10 us, and its event arrives 40 us later.
fn create_history() -> VersionedKeyHistory {
    let changes = [
        VersionChange::Add(create_object("null", 0)),
        VersionChange::Add(create_object("a", 1)),
        VersionChange::Add(create_object("null", 2)),
        VersionChange::Add(StoredVersion { id: "marker".into(), content: State::Absent }),
        VersionChange::Remove("marker".into()),
        VersionChange::Add(create_object("b", 3)),
    ];
    let mut history = VersionedKeyHistory::default();
    for (sequencer, change) in (0..).zip(changes) {
        let start_us = 100 * sequencer;
        let answer = WriteAnswer { end_us: start_us + 10, change: Some(change.clone()) };
        history.writes.push(VersionedWrite { start_us, answers: vec![answer; 2] });
        history.deliveries.push(Delivery { time_us: start_us + 50, sequencer, change });
    }
    history.deliveries.push(Delivery { time_us: 600, ..history.deliveries[1].clone() });
    let versions = vec![create_object("b", 3), create_object("null", 2), create_object("a", 1)];
    add_read(&mut history, 700, VersionObservation::Listing(versions));
    add_read(&mut history, 420, VersionObservation::Latest(Some(create_object("null", 2))));
    add_read(&mut history, 420, VersionObservation::Version { id: "marker".into(), content: None });
    for (time_us, digest) in [(150, 1), (450, 2), (550, 3)] {
        let content = create_object("", digest).content;
        history.replica_states.push(ReplicaState { time_us, content });
    }
    history
}

fn add_read(history: &mut VersionedKeyHistory, start_us: u64, observation: VersionObservation) {
    let interval = Interval { start_us, end_us: start_us + 1 };
    history.reads.push(VersionedRead { interval, observation });
}

fn find_violation(modify: impl FnOnce(&mut VersionedKeyHistory)) -> Option<ViolationKind> {
    let mut key_history = create_history();
    modify(&mut key_history);
    let history =
        History { versioned_keys: [("key".into(), key_history)].into(), ..History::default() };
    let report =
        check_history(&history, Rules { forbids_late_commits: true, max_answer_time: None });
    report.violations.first().map(|violation| violation.kind)
}

#[test]
fn correct_history_passes_also_with_a_removal_of_nothing() {
    assert_eq!(find_violation(|_| ()), None);
    let answer = WriteAnswer { end_us: 810, change: Some(VersionChange::Remove("marker".into())) };
    let write = VersionedWrite { start_us: 800, answers: vec![answer] };
    assert_eq!(find_violation(|history| history.writes.push(write)), None);
}

#[test]
fn retry_with_another_version_id_was_applied_twice() {
    let change = Some(VersionChange::Add(create_object("other", 1)));
    let violation = find_violation(|history| history.writes[1].answers[1].change = change);
    assert_eq!(violation, Some(ViolationKind::AppliedTwice));
}

#[test]
fn events_must_match_the_writes_and_their_order() {
    let missing = find_violation(|history| drop(history.deliveries.remove(2)));
    assert_eq!(missing, Some(ViolationKind::MissingEvent));
    for violation in [
        find_violation(|history| drop(history.writes.remove(2))),
        find_violation(|history| drop(history.writes.remove(4))),
        find_violation(|history| history.deliveries.swap(1, 2)),
        find_violation(|history| history.deliveries[6].sequencer = 2),
        find_violation(|history| history.deliveries[6].sequencer = 6),
    ] {
        assert_eq!(violation, Some(ViolationKind::WrongEvent));
    }
}

#[test]
fn reads_and_writes_must_follow_the_events() {
    let read_at =
        |start_us, observation| find_violation(|history| add_read(history, start_us, observation));
    let read_before_commit = |history: &mut VersionedKeyHistory| {
        history.writes[1].answers.iter_mut().for_each(|answer| answer.end_us = 190);
        add_read(history, 160, VersionObservation::Latest(Some(create_object("null", 0))));
    };
    for violation in [
        read_at(120, VersionObservation::Latest(Some(create_object("null", 0)))),
        read_at(20, VersionObservation::Latest(Some(create_object("a", 1)))),
        read_at(700, VersionObservation::Version { id: "a".into(), content: None }),
        read_at(220, VersionObservation::Listing(vec![create_object("null", 2)])),
        find_violation(read_before_commit),
        find_violation(|history| history.deliveries[1].time_us = 60),
        find_violation(|history| drop(history.deliveries.remove(4))),
    ] {
        assert_eq!(violation, Some(ViolationKind::NotLinearizable));
    }
}

#[test]
fn replica_must_advance_to_the_last_state() {
    for violation in [
        find_violation(|history| history.replica_states.swap(0, 1)),
        find_violation(|history| history.replica_states.truncate(2)),
    ] {
        assert_eq!(violation, Some(ViolationKind::WrongReplica));
    }
}

#[test]
fn gap_excuses_missing_events_but_not_a_stale_replica() {
    for (state_count, expected) in [(3, None), (2, Some(ViolationKind::WrongReplica))] {
        let violation = find_violation(|history| {
            history.has_gap = true;
            history.deliveries.clear();
            history.replica_states.truncate(state_count);
        });
        assert_eq!(violation, expected);
    }
}
