//! Collects one thread's results, by operation and by second.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use hdrhistogram::Histogram;
use parking_lot::Mutex;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Operation {
    Put,
    /// Read --key-count objects, which are written first
    Get,
    /// List 1,000 of --key-count objects, which are written first
    List,
    #[value(skip)]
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

pub struct Tally {
    /// Of successful requests, retries included.
    pub latencies_us: Histogram<u64>,
    /// Of single attempts, from when they were sent.
    pub accepted_latencies_us: Histogram<u64>,
    pub refusal_latencies_us: Histogram<u64>,
    /// From when an attempt was due until a connection took it.
    pub send_delays_us: Histogram<u64>,
    pub max_answer_time: Duration,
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
            byte_count: 0,
            refused_count: 0,
            error_count: 0,
            wrong_answer_count: 0,
            sample_error: None,
        }
    }
}

impl Tally {
    pub fn sum_recorders(
        recorders: &[Mutex<Recorder>],
        operation: Operation,
        seconds: &Range<usize>,
    ) -> Self {
        let mut total = Self::default();
        for recorder in recorders {
            for (_, tally) in
                recorder.lock().0.range((operation, seconds.start)..(operation, seconds.end))
            {
                total.latencies_us += &tally.latencies_us;
                total.accepted_latencies_us += &tally.accepted_latencies_us;
                total.refusal_latencies_us += &tally.refusal_latencies_us;
                total.send_delays_us += &tally.send_delays_us;
                total.max_answer_time = total.max_answer_time.max(tally.max_answer_time);
                total.byte_count += tally.byte_count;
                total.refused_count += tally.refused_count;
                total.error_count += tally.error_count;
                total.wrong_answer_count += tally.wrong_answer_count;
                total.sample_error =
                    total.sample_error.take().or_else(|| tally.sample_error.clone());
            }
        }
        total
    }
}

/// In its methods, `second` is `None` during the warm-up, from which only wrong answers count.
#[derive(Default)]
pub struct Recorder(BTreeMap<(Operation, usize), Tally>);

impl Recorder {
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
            Ok(byte_count) => {
                tally.latencies_us += latency.as_micros() as u64;
                tally.byte_count += byte_count as u64;
            }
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
