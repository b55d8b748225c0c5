//! Checks each key's history against every rule.
//!
//! All attempts with one request ID count as one write, which takes effect at most once between
//! the first attempt's start and the first acknowledgement. A write that is applied twice is
//! therefore not linearizable once a read sees the second application.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::history::{
    History, Interval, KeyHistory, Observation, Outcome, ReadMethod, State, Version, Write,
};
use crate::linearizability::{Conflict, Operations, Zone, check_operations};
use crate::report::{Finding, Report, Violation, ViolationKind};
use crate::versions::check_versions;

#[derive(Debug, Clone, Copy)]
pub struct Rules {
    /// A write that got an error response may not overwrite one that started after the response.
    pub forbids_late_commits: bool,
    pub max_answer_time: Option<Duration>,
}

/// Reports at most one violation of each kind per key.
pub fn check_history(history: &History, rules: Rules) -> Report {
    let mut report = Report::summarize(history);
    for (key, key_history) in &history.keys {
        let results = [
            check_bodies(key_history),
            check_order(key_history, rules),
            rules.max_answer_time.map_or(Ok(()), |limit| check_answer_times(key_history, limit)),
            check_sweep(key_history),
            check_errors(key_history),
        ];
        for (kind, description) in results.into_iter().filter_map(Result::err) {
            report.violations.push(Violation { kind, key: key.clone(), description });
        }
    }
    for (key, key_history) in &history.versioned_keys {
        if let Err((kind, description)) = check_versions(key_history) {
            report.violations.push(Violation { kind, key: key.clone(), description });
        }
    }
    report.violations.sort_by_key(|violation| violation.kind);
    report
}

fn check_bodies(history: &KeyHistory) -> Result<(), Finding> {
    match history.reads.iter().find(|read| matches!(read.observation, Observation::Corrupt(_))) {
        Some(read) => Err((ViolationKind::CorruptResponse, format!("{read:?}"))),
        None => Ok(()),
    }
}

fn check_errors(history: &KeyHistory) -> Result<(), Finding> {
    match &history.unexpected_error {
        Some(description) => Err((ViolationKind::UnexpectedError, description.clone())),
        None => Ok(()),
    }
}

fn check_answer_times(history: &KeyHistory, limit: Duration) -> Result<(), Finding> {
    let attempts = history.writes.iter().flat_map(|write| &write.attempts);
    let reads = history.reads.iter().map(|read| read.interval);
    for Interval { start_us, end_us } in attempts.map(|attempt| attempt.interval).chain(reads) {
        let duration = Duration::from_micros(end_us.saturating_sub(start_us));
        if duration > limit {
            let description =
                format!("a request sent at {start_us} us took {duration:?}, over limit={limit:?}");
            return Err((ViolationKind::SlowAnswer, description));
        }
    }
    Ok(())
}

fn check_sweep(history: &KeyHistory) -> Result<(), Finding> {
    let is_swept = (history.reads.iter())
        .any(|read| read.method == ReadMethod::Sweep && read.observation != Observation::Failed);
    if is_swept || history.writes.is_empty() {
        return Ok(());
    }
    Err((ViolationKind::Unreadable, "the final sweep could not read the key".into()))
}

fn check_order(history: &KeyHistory, rules: Rules) -> Result<(), Finding> {
    let model = Model::build(history)?;
    if let Err(Conflict { stale_version, description }) = check_operations(&model.list_operations())
    {
        let was_retried = stale_version.is_some_and(|(version, replacement_start_us)| {
            let effect = &model.effects[model.put_indexes[&version]];
            let attempts = &effect.write.attempts;
            attempts.len() > 1
                && attempts.iter().any(|attempt| {
                    let Interval { start_us, end_us } = attempt.interval;
                    start_us <= effect.latest_start_us
                        && (attempt.outcome == Outcome::NoAnswer || end_us > replacement_start_us)
                })
        });
        let kind =
            if was_retried { ViolationKind::AppliedTwice } else { ViolationKind::NotLinearizable };
        return Err((kind, description));
    }
    model.check_conditions(history)?;
    if rules.forbids_late_commits {
        model
            .check_late_commits()
            .map_err(|description| (ViolationKind::LateCommit, description))?;
    }
    Ok(())
}

fn find_first_end(write: &Write, outcome: Outcome) -> Option<u64> {
    let attempts = write.attempts.iter().filter(|attempt| attempt.outcome == outcome);
    attempts.map(|attempt| attempt.interval.end_us).min()
}

fn find_first_start(write: &Write) -> Option<u64> {
    write.attempts.iter().map(|attempt| attempt.interval.start_us).min()
}

/// A write that took effect, or may have.
struct Effect<'a> {
    write: &'a Write,
    /// When it can have taken effect.
    interval: Interval,
    /// The latest start among the write and the reads that saw it.
    latest_start_us: u64,
    /// Whether it was acknowledged or seen.
    is_certain: bool,
}

#[derive(Default)]
struct Model<'a> {
    effects: Vec<Effect<'a>>,
    put_indexes: BTreeMap<Version, usize>,
    absent_reads: Vec<Interval>,
}

impl<'a> Model<'a> {
    fn build(history: &'a KeyHistory) -> Result<Self, Finding> {
        let mut model = Self::default();
        for write in &history.writes {
            let Some(start_us) = find_first_start(write) else { continue };
            let acknowledged_us = find_first_end(write, Outcome::Acknowledged);
            if find_first_end(write, Outcome::ConditionFailed).is_some() {
                if acknowledged_us.is_none() {
                    continue;
                }
                let description = format!("one request was accepted and rejected: {write:?}");
                return Err((ViolationKind::AppliedTwice, description));
            }
            if let State::Present(version) = write.new_state {
                model.put_indexes.insert(version, model.effects.len());
            }
            model.effects.push(Effect {
                write,
                interval: Interval { start_us, end_us: acknowledged_us.unwrap_or(u64::MAX) },
                latest_start_us: start_us,
                is_certain: acknowledged_us.is_some(),
            });
        }
        for read in &history.reads {
            if let Observation::State(state) = read.observation {
                model.add_observation(state, read.interval)?;
            }
        }
        // A conditional write that took effect has read the state that it required.
        for index in (0..model.effects.len()).rev() {
            let Effect { write, interval, is_certain, .. } = model.effects[index];
            if let Some(state) = write.condition.filter(|_| is_certain) {
                model.add_observation(state, interval)?;
            }
        }
        Ok(model)
    }

    fn add_observation(&mut self, state: State, interval: Interval) -> Result<(), Finding> {
        let State::Present(version) = state else {
            self.absent_reads.push(interval);
            return Ok(());
        };
        let effect = (self.put_indexes.get(&version).map(|&index| &mut self.effects[index]))
            .filter(|effect| effect.interval.start_us <= interval.end_us)
            .ok_or_else(|| {
                let description = format!(
                    "{version:?} was read by {} us, but its PUT was rejected or not yet sent",
                    interval.end_us
                );
                (ViolationKind::NotLinearizable, description)
            })?;
        effect.is_certain = true;
        effect.interval.end_us = effect.interval.end_us.min(interval.end_us);
        effect.latest_start_us = effect.latest_start_us.max(interval.start_us);
        Ok(())
    }

    /// No version satisfies `If-Match` twice, and none fails it while it is certainly current.
    fn check_conditions(&self, history: &KeyHistory) -> Result<(), Finding> {
        let mut matched_versions = BTreeSet::new();
        for effect in self.effects.iter().filter(|effect| effect.is_certain) {
            if let Some(State::Present(version)) = effect.write.condition
                && !matched_versions.insert(version)
            {
                let description = format!("two conditional writes replaced {version:?}");
                return Err((ViolationKind::NotLinearizable, description));
            }
        }
        for write in &history.writes {
            if let Some(State::Present(version)) = write.condition
                && let Some(end_us) = find_first_end(write, Outcome::ConditionFailed)
                && let Some(effect) =
                    self.put_indexes.get(&version).map(|&index| &self.effects[index])
                && Some(effect.interval.end_us) < find_first_start(write)
                && end_us < effect.latest_start_us
            {
                let description = format!("a condition failed although it held: {write:?}");
                return Err((ViolationKind::NotLinearizable, description));
            }
        }
        Ok(())
    }

    /// A write whose attempts all got errors precedes each write that started after the last
    /// error, so no read that starts after one of those has ended can see it.
    fn check_late_commits(mut self) -> Result<(), String> {
        let certain_effects = self.effects.iter().filter(|effect| effect.is_certain);
        let mut bounds: Vec<_> = certain_effects.map(|effect| effect.interval).collect();
        bounds.sort_unstable_by_key(|interval| interval.start_us);
        for index in (1..bounds.len()).rev() {
            bounds[index - 1].end_us = bounds[index - 1].end_us.min(bounds[index].end_us);
        }
        let mut delete_windows = Vec::new();
        for effect in std::mem::take(&mut self.effects) {
            let attempts = &effect.write.attempts;
            let error_us = attempts.iter().map(|attempt| attempt.interval.end_us).max();
            let later_write = bounds
                .get(bounds.partition_point(|bound| Some(bound.start_us) <= error_us))
                .filter(|_| attempts.iter().all(|attempt| attempt.outcome == Outcome::Error));
            match (effect.write.new_state, later_write) {
                (State::Present(_), Some(later)) if effect.latest_start_us > later.end_us => {
                    return Err(format!(
                        "{:?} was read after {} us, but a later write had ended by {} us",
                        effect.write, effect.latest_start_us, later.end_us
                    ));
                }
                (State::Absent, Some(later)) => {
                    delete_windows.push((effect.interval.start_us, later.end_us));
                }
                _ => self.effects.push(effect),
            }
        }
        // The rest must be linearizable without the failed DELETEs and the reads they may explain.
        delete_windows.sort_unstable();
        for index in 1..delete_windows.len() {
            delete_windows[index].1 = delete_windows[index].1.max(delete_windows[index - 1].1);
        }
        self.absent_reads.retain(|read| {
            let count = delete_windows.partition_point(|&(start_us, _)| start_us <= read.end_us);
            delete_windows[..count].last().is_none_or(|&(_, end_us)| end_us < read.start_us)
        });
        check_operations(&self.list_operations()).map_err(|conflict| conflict.description)
    }

    fn list_operations(&self) -> Operations {
        let mut operations =
            Operations { absent_reads: self.absent_reads.clone(), ..Default::default() };
        for &Effect { write, interval, latest_start_us, is_certain } in &self.effects {
            match (write.new_state, is_certain) {
                (State::Present(version), true) => operations.zones.push(Zone {
                    version,
                    earliest_end_us: interval.end_us,
                    latest_start_us,
                }),
                (State::Present(_), false) => {}
                (State::Absent, true) => operations.acknowledged_deletes.push(interval),
                (State::Absent, false) => operations.possible_deletes.push(interval),
            }
        }
        operations
    }
}
