//! Checks a key's versions, its events and its replica against each other.
//!
//! The events claim an order of commits, and so a sequence of states. That leaves nothing to
//! search: each request takes the earliest state that explains its answer and is not older than the
//! state of a request that ended before it started.

mod history;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

pub use history::*;

use crate::history::{Interval, State};
use crate::report::{Finding, ViolationKind};

/// A key's versions, from the latest down.
type Versions<'a> = Vec<&'a StoredVersion>;

struct CommitLog<'a> {
    /// The first delivery of each event.
    commits: Vec<&'a Delivery>,
    /// `states[count]` is the key after `count` commits.
    states: Vec<Versions<'a>>,
}

#[derive(Debug, Clone, Copy)]
enum Operation<'a> {
    Write(&'a VersionChange),
    Read(&'a VersionObservation),
    /// An event's change must be visible when the event arrives.
    Delivery {
        state_index: usize,
    },
}

pub(crate) fn check_versions(history: &VersionedKeyHistory) -> Result<(), Finding> {
    let writes = list_acknowledged_writes(history)?;
    if history.has_gap {
        return check_convergence(history);
    }
    let log = CommitLog::build(&history.deliveries)?;
    log.check_event_counts(&Vec::from_iter(writes.iter().map(|(_, change)| *change)))?;

    let writes = writes.into_iter().map(|(interval, change)| (interval, Operation::Write(change)));
    let reads =
        history.reads.iter().map(|read| (read.interval, Operation::Read(&read.observation)));
    let deliveries = log.commits.iter().zip(1..).map(|(delivery, state_index)| {
        (Interval { start_us: 0, end_us: delivery.time_us }, Operation::Delivery { state_index })
    });
    log.check_order(writes.chain(reads).chain(deliveries).collect())?;
    log.check_replica(&history.replica_states)
}

/// Without all events, only a listing after the last write shows what the replica must end as.
fn check_convergence(history: &VersionedKeyHistory) -> Result<(), Finding> {
    let first_answers = history.writes.iter().filter_map(|write| write.answers.first());
    let last_write_us = first_answers.map(|answer| answer.end_us).max();
    let actual = history.replica_states.last().map_or(State::Absent, |state| state.content);
    for read in history.reads.iter().filter(|read| Some(read.interval.start_us) > last_write_us) {
        if let VersionObservation::Listing(versions) = &read.observation {
            check_final_content(actual, get_visible_content(&Vec::from_iter(versions)))?;
        }
    }
    Ok(())
}

fn check_final_content(actual: State, expected: State) -> Result<(), Finding> {
    if actual == expected {
        return Ok(());
    }
    let description = format!("the replica ended as {actual:?}, and not as {expected:?}");
    Err((ViolationKind::WrongReplica, description))
}

fn list_acknowledged_writes(
    history: &VersionedKeyHistory,
) -> Result<Vec<(Interval, &VersionChange)>, Finding> {
    let mut writes = Vec::new();
    for write in &history.writes {
        let Some(first) = write.answers.first() else {
            return Err((ViolationKind::Unreadable, format!("never answered: {write:?}")));
        };
        if write.answers.iter().any(|answer| answer.change != first.change) {
            let description = format!("one request ID got different answers: {write:?}");
            return Err((ViolationKind::AppliedTwice, description));
        }
        let interval = Interval { start_us: write.start_us, end_us: first.end_us };
        writes.extend(first.change.as_ref().map(|change| (interval, change)));
    }
    Ok(writes)
}

fn find_version<'a>(versions: &Versions<'a>, id: &str) -> Option<&'a StoredVersion> {
    versions.iter().copied().find(|version| version.id == id)
}

fn get_visible_content(versions: &Versions) -> State {
    versions.first().map_or(State::Absent, |version| version.content)
}

impl<'a> CommitLog<'a> {
    fn build(deliveries: &'a [Delivery]) -> Result<Self, Finding> {
        let mut log = Self { commits: Vec::new(), states: vec![Vec::new()] };
        let mut changes = BTreeMap::new();
        for delivery in deliveries {
            let describe =
                |problem| (ViolationKind::WrongEvent, format!("{problem}: {delivery:?}"));
            match changes.insert(delivery.sequencer, &delivery.change) {
                Some(change) if *change == delivery.change => continue,
                Some(_) => return Err(describe("another event had this sequencer")),
                None if log
                    .commits
                    .last()
                    .is_some_and(|last| last.sequencer > delivery.sequencer) =>
                {
                    return Err(describe("a later event arrived first"));
                }
                None => {}
            }
            let mut versions = log.states[log.commits.len()].clone();
            match &delivery.change {
                VersionChange::Add(added) => {
                    if added.id != NULL_VERSION_ID && find_version(&versions, &added.id).is_some() {
                        return Err(describe("the version ID is in use"));
                    }
                    versions.retain(|version| version.id != added.id);
                    versions.insert(0, added);
                }
                VersionChange::Remove(id) => {
                    if find_version(&versions, id).is_none() {
                        return Err(describe("the events before it leave no such version"));
                    }
                    versions.retain(|version| version.id != *id);
                }
            }
            log.commits.push(delivery);
            log.states.push(versions);
        }
        Ok(log)
    }

    /// Each write has one event, except a removal that found nothing to remove.
    fn check_event_counts(&self, writes: &[&VersionChange]) -> Result<(), Finding> {
        let events = Vec::from_iter(self.commits.iter().map(|commit| &commit.change));
        for &change in writes.iter().chain(&events) {
            let [write_count, event_count] = [writes, &events]
                .map(|changes| changes.iter().filter(|other| **other == change).count());
            let kind = match change {
                _ if event_count > write_count => ViolationKind::WrongEvent,
                VersionChange::Add(_) if event_count < write_count => ViolationKind::MissingEvent,
                _ => continue,
            };
            let description =
                format!("{change:?} has write_count={write_count} and event_count={event_count}");
            return Err((kind, description));
        }
        Ok(())
    }

    fn check_order(&self, mut operations: Vec<(Interval, Operation)>) -> Result<(), Finding> {
        operations.sort_by_key(|(interval, _)| interval.start_us);
        let mut state_indexes_by_end = BinaryHeap::new();
        let mut min_index = 0;
        for (interval, operation) in operations {
            while let Some(&Reverse((end_us, state_index))) = state_indexes_by_end.peek()
                && end_us < interval.start_us
            {
                min_index = min_index.max(state_index);
                state_indexes_by_end.pop();
            }
            let Some(state_index) = self.find_state_index(operation, min_index) else {
                let description = format!(
                    "no state since event number {min_index}, which left {:?}, explains {operation:?} \
                     during {interval:?}",
                    self.states[min_index]
                );
                return Err((ViolationKind::NotLinearizable, description));
            };
            state_indexes_by_end.push(Reverse((interval.end_us, state_index)));
        }
        Ok(())
    }

    /// The earliest state from `min_index` on that can follow `operation`.
    fn find_state_index(&self, operation: Operation, min_index: usize) -> Option<usize> {
        (min_index..self.states.len()).find(|&index| {
            let versions = &self.states[index];
            match operation {
                Operation::Delivery { state_index } => index >= state_index,
                Operation::Write(VersionChange::Remove(id)) => find_version(versions, id).is_none(),
                Operation::Write(change) => {
                    index > min_index && self.commits[index - 1].change == *change
                }
                Operation::Read(VersionObservation::Latest(latest)) => {
                    versions.first().copied() == latest.as_ref()
                }
                Operation::Read(VersionObservation::Version { id, content }) => {
                    find_version(versions, id).map(|version| version.content) == *content
                }
                Operation::Read(VersionObservation::Listing(listed)) => {
                    versions.iter().copied().eq(listed)
                }
            }
        })
    }

    /// The replica may skip states, but must end in the last one.
    fn check_replica(&self, replica_states: &[ReplicaState]) -> Result<(), Finding> {
        let contents = Vec::from_iter(self.states.iter().map(get_visible_content));
        let mut remaining = &contents[..];
        for state in replica_states {
            let Some(index) = remaining.iter().position(|content| *content == state.content) else {
                let description = format!("the replica went from {:?} to {state:?}", remaining[0]);
                return Err((ViolationKind::WrongReplica, description));
            };
            remaining = &remaining[index..];
        }
        check_final_content(remaining[0], remaining[remaining.len() - 1])
    }
}
