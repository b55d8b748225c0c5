//! Each kind of violation is detected, and the nearest correct history is accepted.

use std::time::Duration;

use groupstore_checker::ViolationKind::{self, *};
use groupstore_checker::history::Outcome::{self, *};
use groupstore_checker::history::State::{self, Absent};
use groupstore_checker::history::{History, Interval, Observation, Read, ReadMethod, Version};
use groupstore_checker::{Rules, check_history};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

const RULES: Rules =
    Rules { forbids_late_commits: true, max_answer_time: Some(Duration::from_secs(2)) };
const KEY: &str = "key";
const A: State = create_state(1);
const B: State = create_state(2);
const C: State = create_state(3);

const fn create_state(digest: u64) -> State {
    State::Present(Version { digest, size: 1 })
}

#[derive(Default, Clone)]
struct Builder(History);

impl Builder {
    fn add_attempts(
        mut self,
        state: State,
        condition: Option<State>,
        attempts: &[(u64, u64, Outcome)],
    ) -> Self {
        let id = self.0.add_write(KEY, state, condition);
        for &(start_us, end_us, outcome) in attempts {
            self.0.record_attempt(&id, Interval { start_us, end_us }, outcome);
        }
        self
    }

    fn add_write(self, state: State, start_us: u64, end_us: u64) -> Self {
        self.add_attempts(state, None, &[(start_us, end_us, Acknowledged)])
    }

    fn add_observation(mut self, observation: Observation, start_us: u64, end_us: u64) -> Self {
        let interval = Interval { start_us, end_us };
        self.0.record_read(KEY, Read { method: ReadMethod::Sweep, interval, observation });
        self
    }

    fn add_read(self, state: State, start_us: u64, end_us: u64) -> Self {
        self.add_observation(Observation::State(state), start_us, end_us)
    }

    fn list_violations(&self) -> Vec<ViolationKind> {
        check_history(&self.0, RULES).violations.iter().map(|violation| violation.kind).collect()
    }

    fn check_final_read(&self, state: State) -> Vec<ViolationKind> {
        self.clone().add_read(state, 100, 101).list_violations()
    }
}

fn start_with_a() -> Builder {
    Builder::default().add_write(A, 0, 1)
}

#[test]
fn lost_stale_and_unwritten_versions_are_detected() {
    let history = start_with_a().add_write(B, 2, 3);
    assert_eq!(history.check_final_read(B), []);
    for state in [A, C, Absent] {
        assert_eq!(history.check_final_read(state), [NotLinearizable]);
    }
    assert_eq!(history.add_write(Absent, 4, 5).check_final_read(B), [NotLinearizable]);
}

#[test]
fn an_unknown_outcome_is_free_until_it_is_read() {
    for state in [B, Absent] {
        let history = start_with_a().add_attempts(state, None, &[(2, 3, NoAnswer)]);
        assert_eq!(history.check_final_read(A), []);
        assert_eq!(history.check_final_read(state), []);
        assert_eq!(history.add_read(state, 4, 5).check_final_read(A), [NotLinearizable]);
    }
}

#[test]
fn a_replayed_write_must_not_take_effect_again() {
    let attempts = [(0, 1, Acknowledged), (4, 5, Acknowledged)];
    for (state, expected) in [(A, AppliedTwice), (Absent, NotLinearizable)] {
        let history = Builder::default().add_attempts(state, None, &attempts).add_write(B, 2, 3);
        assert_eq!(history.check_final_read(B), []);
        assert_eq!(history.check_final_read(state), [expected]);
    }
}

#[test]
fn only_an_unanswered_write_may_commit_over_a_later_one() {
    for state in [B, Absent] {
        let fail_write = |outcome| start_with_a().add_attempts(state, None, &[(2, 3, outcome)]);
        assert_eq!(fail_write(NoAnswer).add_write(C, 4, 5).check_final_read(state), []);
        assert_eq!(fail_write(Error).add_write(C, 4, 5).check_final_read(state), [LateCommit]);
        assert_eq!(fail_write(Error).add_write(C, 3, 5).check_final_read(state), []);
        assert_eq!(fail_write(Error).add_read(A, 4, 5).check_final_read(state), []);
    }
}

#[test]
fn wrong_answers_to_conditional_writes_are_detected() {
    let add_b =
        |condition, outcome| start_with_a().add_attempts(B, Some(condition), &[(2, 5, outcome)]);
    assert_eq!(add_b(A, Acknowledged).check_final_read(B), []);
    assert_eq!(add_b(Absent, ConditionFailed).check_final_read(A), []);
    assert_eq!(add_b(Absent, Acknowledged).check_final_read(B), [NotLinearizable]);
    assert_eq!(add_b(Absent, ConditionFailed).check_final_read(B), [NotLinearizable]);
    assert_eq!(add_b(A, ConditionFailed).check_final_read(A), [NotLinearizable]);
    let two_winners = add_b(A, Acknowledged).add_attempts(C, Some(A), &[(2, 5, Acknowledged)]);
    assert_eq!(two_winners.check_final_read(C), [NotLinearizable]);
    let attempts = [(2, 3, ConditionFailed), (4, 5, Acknowledged)];
    let two_answers = start_with_a().add_attempts(B, Some(A), &attempts);
    assert_eq!(two_answers.check_final_read(B), [AppliedTwice]);
}

#[test]
fn a_listing_observes_every_key_in_its_range() {
    let check_listing = |keys: &[&str], is_truncated| {
        let mut history = start_with_a();
        let items: Vec<_> =
            keys.iter().map(|&key| (key.into(), Version { digest: 1, size: 1 })).collect();
        history.0.record_listing("", &items, is_truncated, Interval { start_us: 2, end_us: 3 });
        history.check_final_read(A)
    };
    assert_eq!(check_listing(&[KEY], false), []);
    assert_eq!(check_listing(&[], true), []);
    assert_eq!(check_listing(&[], false), [NotLinearizable]);
    assert_eq!(check_listing(&[KEY, "unwritten"], false), [NotLinearizable]);
    assert_eq!(check_listing(&[KEY, KEY], false), [CorruptResponse]);
}

#[test]
fn corrupt_slow_and_missing_answers_are_detected() {
    let check_read = |observation, end_us| {
        start_with_a().add_observation(observation, 2, end_us).list_violations()
    };
    assert_eq!(check_read(Observation::State(A), 2_000_002), []);
    assert_eq!(check_read(Observation::State(A), 2_000_003), [SlowAnswer]);
    assert_eq!(check_read(Observation::Corrupt("short body".into()), 3), [CorruptResponse]);
    assert_eq!(check_read(Observation::Failed, 3), [Unreadable]);
}

#[derive(Debug, Clone, Copy)]
struct Operation {
    /// `None` for a read.
    outcome: Option<Outcome>,
    state: State,
    start_us: u64,
    end_us: u64,
}

/// A linearizable execution in which operation `n` takes effect at time `spread_us + n`.
fn generate_operations(random: &mut SmallRng, count: u64, spread_us: u64) -> Vec<Operation> {
    let mut current = Absent;
    let generate_operation = |number| {
        let (mut outcome, state) = match random.random_range(0..10) {
            0..3 => (Some(Acknowledged), create_state(number)),
            3..5 => (Some(Acknowledged), Absent),
            _ => (None, current),
        };
        if outcome.is_some() && random.random_bool(0.2) {
            outcome = Some(NoAnswer);
        }
        if outcome != Some(NoAnswer) || random.random() {
            current = state;
        }
        let start_us = number + random.random_range(0..=spread_us);
        let end_us = number + spread_us + random.random_range(0..=spread_us);
        Operation { outcome, state, start_us, end_us }
    };
    (0..count).map(generate_operation).collect()
}

fn is_accepted(operations: &[Operation]) -> bool {
    let add_operation =
        |history: Builder, &Operation { outcome, state, start_us, end_us }| match outcome {
            Some(outcome) => history.add_attempts(state, None, &[(start_us, end_us, outcome)]),
            None => history.add_read(state, start_us, end_us),
        };
    let violations = operations.iter().fold(Builder::default(), add_operation).list_violations();
    violations.iter().all(|&kind| kind == Unreadable)
}

fn search_linearization(current: State, remaining: &[Operation]) -> bool {
    let required = remaining.iter().filter(|operation| operation.outcome != Some(NoAnswer));
    let Some(deadline) = required.map(|operation| operation.end_us).min() else { return true };
    remaining.iter().enumerate().any(|(index, next)| {
        next.start_us <= deadline
            && (next.outcome.is_some() || next.state == current)
            && search_linearization(
                next.state,
                &[&remaining[..index], &remaining[index + 1..]].concat(),
            )
    })
}

#[test]
fn the_checker_agrees_with_exhaustive_search() {
    let mut random = SmallRng::seed_from_u64(1);
    let mut rejected_count = 0;
    for _ in 0..200_000 {
        let mut operations = generate_operations(&mut random, 10, 2);
        for _ in 0..random.random_range(1..6) {
            let operation = &mut operations[random.random_range(0..10)];
            operation.start_us = random.random_range(0..14);
            operation.end_us = operation.start_us + random.random_range(0..6);
        }
        let expected = search_linearization(Absent, &operations);
        assert_eq!(is_accepted(&operations), expected, "{operations:#?}");
        rejected_count += u32::from(!expected);
    }
    assert!((40_000..160_000).contains(&rejected_count), "rejected_count={rejected_count}");
}

#[test]
fn one_stale_read_is_found_among_a_million_concurrent_operations_on_one_key() {
    let mut operations = generate_operations(&mut SmallRng::seed_from_u64(2), 1_000_000, 1000);
    assert!(is_accepted(&operations));
    let is_present_read =
        |operation: &&mut Operation| operation.outcome.is_none() && operation.state != Absent;
    let read = operations[500_000..].iter_mut().find(is_present_read).unwrap();
    (read.start_us, read.end_us) = (read.start_us + 5000, read.end_us + 5000);
    assert!(!is_accepted(&operations));
}
