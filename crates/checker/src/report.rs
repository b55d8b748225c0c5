//! The result of a check, as a table or JSON.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use crate::history::{History, Interval, Observation, Outcome, ReadMethod, State};
use crate::versions::{VersionChange, VersionObservation, VersionedKeyHistory};

const MAX_PRINTED_VIOLATIONS: usize = 20;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// A lost write, a stale read, or a key that went backward.
    NotLinearizable,
    /// A partial or damaged body, a wrong ETag, or a listing out of order.
    CorruptResponse,
    /// Not linearizable, in a way that a second application of a retried write would explain.
    AppliedTwice,
    /// A write that got an error overwrote a write that started after the error.
    LateCommit,
    /// An event without a write, out of order, or with the sequencer of another.
    WrongEvent,
    /// A committed write without an event.
    MissingEvent,
    /// The second site went back to an older state, or did not reach the last one.
    WrongReplica,
    /// The final sweep got no answer for a key.
    Unreadable,
    /// An error response other than `503 SlowDown`.
    UnexpectedError,
    SlowAnswer,
}

/// A violation of one key: its kind and its description.
pub(crate) type Finding = (ViolationKind, String);

#[derive(Debug, Serialize)]
pub struct Violation {
    pub kind: ViolationKind,
    pub key: String,
    pub description: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?} key={:?}: {}", self.kind, self.key, self.description)
    }
}

#[derive(Debug, Default, Serialize)]
pub struct RequestSummary {
    pub success_count: u64,
    pub failure_count: u64,
    pub max_latency_ms: u64,
}

#[derive(Debug, Default, Serialize)]
pub struct Report {
    pub key_count: usize,
    /// By operation. `list` counts one observation per key that a page covers.
    pub requests: BTreeMap<&'static str, RequestSummary>,
    /// Attempts after the first with the same request ID: retries and deliberate replays.
    pub repeated_attempt_count: usize,
    pub violations: Vec<Violation>,
}

impl Report {
    pub(crate) fn summarize(history: &History) -> Self {
        let key_count = history.keys.len() + history.versioned_keys.len();
        let mut report = Self { key_count, ..Self::default() };
        for write in history.keys.values().flat_map(|history| &history.writes) {
            report.repeated_attempt_count += write.attempts.len().saturating_sub(1);
            let name = if write.new_state == State::Absent { "delete" } else { "put" };
            for attempt in &write.attempts {
                let has_failed = matches!(attempt.outcome, Outcome::Error | Outcome::NoAnswer);
                report.count_request(name, attempt.interval, has_failed);
            }
        }
        for read in history.keys.values().flat_map(|history| &history.reads) {
            let name = match read.method {
                ReadMethod::Get => "get",
                ReadMethod::Head => "head",
                ReadMethod::List => "list",
                ReadMethod::Sweep => "sweep",
            };
            report.count_request(name, read.interval, read.observation == Observation::Failed);
        }
        history
            .versioned_keys
            .values()
            .for_each(|history| report.count_versioned_requests(history));
        report
    }

    /// Such a history has only the attempts that were answered.
    fn count_versioned_requests(&mut self, history: &VersionedKeyHistory) {
        for write in &history.writes {
            self.repeated_attempt_count += write.answers.len().saturating_sub(1);
            let Some(answer) = write.answers.first() else { continue };
            let name = match &answer.change {
                Some(VersionChange::Add(version)) if version.content != State::Absent => "put",
                Some(_) => "delete",
                None => continue,
            };
            self.count_request(
                name,
                Interval { start_us: write.start_us, end_us: answer.end_us },
                false,
            );
        }
        for read in &history.reads {
            let is_listing = matches!(read.observation, VersionObservation::Listing(_));
            self.count_request(if is_listing { "list" } else { "get" }, read.interval, false);
        }
    }

    fn count_request(&mut self, name: &'static str, interval: Interval, has_failed: bool) {
        let summary = self.requests.entry(name).or_default();
        summary.success_count += u64::from(!has_failed);
        summary.failure_count += u64::from(has_failed);
        let latency_ms = interval.end_us.saturating_sub(interval.start_us) / 1000;
        summary.max_latency_ms = summary.max_latency_ms.max(latency_ms);
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "operation   succeeded     failed  max latency")?;
        for (name, summary) in &self.requests {
            let RequestSummary { success_count, failure_count, max_latency_ms } = summary;
            writeln!(
                formatter,
                "{name:<9} {success_count:>11} {failure_count:>10} {max_latency_ms:>9} ms"
            )?;
        }
        for violation in self.violations.iter().take(MAX_PRINTED_VIOLATIONS) {
            writeln!(formatter, "{violation}")?;
        }
        write!(
            formatter,
            "{} keys, {} retries and replays, {} violations",
            self.key_count,
            self.repeated_attempt_count,
            self.violations.len()
        )
    }
}
