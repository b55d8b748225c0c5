//! Collects one thread's results, by operation and by second.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use hdrhistogram::Histogram;
use parking_lot::Mutex;
use tokio::time::Instant;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Operation {
    /// Write new objects
    Put,
    /// Write new objects as multipart uploads of one part, which take three requests each
    Multipart,
    /// Read --key-count objects, which are written first, as for all operations below
    Get,
    /// Read their metadata
    Head,
    /// List --list-size of them
    List,
    /// Copy them to new keys
    Copy,
    /// Replace their tags
    PutTagging,
    /// Read their tags
    GetTagging,
    /// Delete each of them once
    Delete,
}

#[derive(Debug)]
pub enum Failure {
    /// A 503 response.
    Refused {
        retry_delay: Option<Duration>,
    },
    Error(String),
    WrongAnswer(String),
}

impl Failure {
    pub fn is_wrong_answer(&self) -> bool {
        matches!(self, Self::WrongAnswer(_))
    }
}

/// The measured part of a run, which follows the warm-up.
#[derive(Clone, Copy)]
pub struct Timeline {
    pub start: Instant,
    pub second_count: usize,
}

impl Timeline {
    pub fn get_end(&self) -> Instant {
        self.start + Duration::from_secs(self.second_count as u64)
    }

    /// Returns `None` during the warm-up. A `time` after the end belongs to the last second.
    pub fn find_second(&self, time: Instant) -> Option<usize> {
        let second = time.checked_duration_since(self.start)?.as_secs() as usize;
        Some(second.min(self.second_count - 1))
    }
}

pub struct Tally {
    /// Of successful requests, retries included.
    pub latencies_us: Histogram<u64>,
    /// Of single attempts, from when they were sent.
    pub accepted_latencies_us: Histogram<u64>,
    pub refusal_latencies_us: Histogram<u64>,
    /// From when an attempt was due until a connection took it.
    pub send_delays_us: Histogram<u64>,
    pub max_answer_time: Duration,
    /// Of the successes that ended in this period, whenever they were scheduled.
    pub completed_count: u64,
    pub byte_count: u64,
    pub refused_count: u64,
    pub error_count: u64,
    pub wrong_answer_count: u64,
    pub sample_error: Option<String>,
}

impl Default for Tally {
    fn default() -> Self {
        let histogram = Histogram::new(2).expect("2 significant digits are supported");
        Self {
            latencies_us: histogram.clone(),
            accepted_latencies_us: histogram.clone(),
            refusal_latencies_us: histogram.clone(),
            send_delays_us: histogram,
            max_answer_time: Duration::ZERO,
            completed_count: 0,
            byte_count: 0,
            refused_count: 0,
            error_count: 0,
            wrong_answer_count: 0,
            sample_error: None,
        }
    }
}

impl Tally {
    fn add_tally(&mut self, other: &Self) {
        self.latencies_us += &other.latencies_us;
        self.accepted_latencies_us += &other.accepted_latencies_us;
        self.refusal_latencies_us += &other.refusal_latencies_us;
        self.send_delays_us += &other.send_delays_us;
        self.max_answer_time = self.max_answer_time.max(other.max_answer_time);
        self.completed_count += other.completed_count;
        self.byte_count += other.byte_count;
        self.refused_count += other.refused_count;
        self.error_count += other.error_count;
        self.wrong_answer_count += other.wrong_answer_count;
        if self.sample_error.is_none() || other.wrong_answer_count > 0 {
            self.sample_error.clone_from(&other.sample_error);
        }
    }
}

/// In its methods, `second` is `None` during the warm-up, from which only wrong answers count.
#[derive(Default)]
pub struct Recorder(BTreeMap<(Operation, usize), Tally>);

impl Recorder {
    /// Moves the results of `recorders` into this one.
    pub fn take_results(&mut self, recorders: &[Mutex<Self>]) {
        for recorder in recorders {
            let tallies = std::mem::take(&mut recorder.lock().0);
            for (key, tally) in tallies {
                self.0.entry(key).or_default().add_tally(&tally);
            }
        }
    }

    pub fn sum_seconds(&self, operation: Operation, seconds: &Range<usize>) -> Tally {
        let mut total = Tally::default();
        for (_, tally) in self.0.range((operation, seconds.start)..(operation, seconds.end)) {
            total.add_tally(tally);
        }
        total
    }

    /// Records a success, in the second in which it ended.
    pub fn record_completion(&mut self, operation: Operation, second: usize, byte_count: usize) {
        let tally = self.0.entry((operation, second)).or_default();
        tally.completed_count += 1;
        tally.byte_count += byte_count as u64;
    }

    /// Records one attempt, in the second in which it was sent.
    pub fn record_attempt(
        &mut self,
        operation: Operation,
        second: Option<usize>,
        send_delay: Duration,
        latency: Duration,
        result: &Result<usize, Failure>,
    ) {
        let Some(second) = second else { return };
        let tally = self.0.entry((operation, second)).or_default();
        tally.max_answer_time = tally.max_answer_time.max(latency);
        tally.send_delays_us += send_delay.as_micros() as u64;
        match result {
            Ok(_) => tally.accepted_latencies_us += latency.as_micros() as u64,
            Err(Failure::Refused { .. }) => {
                tally.refusal_latencies_us += latency.as_micros() as u64
            }
            Err(_) => {}
        }
    }

    /// Records the outcome of a request's last attempt, in the second in which it was scheduled.
    pub fn record_result(
        &mut self,
        operation: Operation,
        second: Option<usize>,
        latency: Duration,
        result: Result<usize, Failure>,
    ) {
        let Some(second) =
            second.or(result.as_ref().is_err_and(Failure::is_wrong_answer).then_some(0))
        else {
            return;
        };
        let tally = self.0.entry((operation, second)).or_default();
        match result {
            Ok(_) => tally.latencies_us += latency.as_micros() as u64,
            Err(Failure::Refused { .. }) => tally.refused_count += 1,
            Err(Failure::Error(message)) => {
                tally.error_count += 1;
                tally.sample_error.get_or_insert(message);
            }
            Err(Failure::WrongAnswer(message)) => {
                tally.wrong_answer_count += 1;
                tally.sample_error = Some(message);
            }
        }
    }
}
