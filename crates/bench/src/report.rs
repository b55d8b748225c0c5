//! Collects results per second, and summarizes them as a table or as JSON.

use std::fmt;
use std::time::Duration;

use hdrhistogram::Histogram;
use parking_lot::Mutex;
use serde::Serialize;

use crate::BenchOptions;

pub enum Failure {
    /// A 503 response.
    Refused,
    Error(String),
    WrongAnswer(String),
}

struct Tally {
    /// Of successful requests.
    latencies_us: Histogram<u64>,
    byte_count: u64,
    refused_count: u64,
    error_count: u64,
    wrong_answer_count: u64,
    sample_error: Option<String>,
}

impl Default for Tally {
    fn default() -> Self {
        let latencies_us = Histogram::new(2).expect("2 significant digits are supported");
        Self {
            latencies_us,
            byte_count: 0,
            refused_count: 0,
            error_count: 0,
            wrong_answer_count: 0,
            sample_error: None,
        }
    }
}

impl Tally {
    fn merge(&mut self, other: &Self) {
        self.latencies_us += &other.latencies_us;
        self.byte_count += other.byte_count;
        self.refused_count += other.refused_count;
        self.error_count += other.error_count;
        self.wrong_answer_count += other.wrong_answer_count;
        self.sample_error = self.sample_error.take().or_else(|| other.sample_error.clone());
    }
}

/// The results of one operation, by the second in which each request was scheduled.
#[derive(Default)]
pub struct Series(Vec<Tally>);

impl Series {
    /// `second` is `None` during the warm-up, from which only wrong answers count.
    pub fn record_result(
        &mut self,
        second: Option<usize>,
        latency: Duration,
        result: Result<usize, Failure>,
    ) {
        let Some(second) = second.or(matches!(result, Err(Failure::WrongAnswer(_))).then_some(0))
        else {
            return;
        };
        self.0.resize_with(self.0.len().max(second + 1), Tally::default);
        let tally = &mut self.0[second];
        match result {
            Ok(byte_count) => {
                tally.latencies_us += latency.as_micros() as u64;
                tally.byte_count += byte_count as u64;
            }
            Err(Failure::Refused) => tally.refused_count += 1,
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

#[derive(Default)]
pub struct Recorder {
    pub puts: Series,
    pub gets: Series,
}

impl Recorder {
    pub fn format_progress(recorders: &[Mutex<Self>], second: usize) -> String {
        let summary =
            Summary::new(recorders, |recorder| &recorder.puts, second..second + 1, u32::MAX);
        let Summary { success_count, p50_ms, p99_ms, refused_count, .. } = summary;
        let failed_count = summary.error_count + summary.wrong_answer_count;
        format!(
            "{:>4} s {success_count:>8} PUT/s  p50 {p50_ms:>6.1} ms  p99 {p99_ms:>6.1} ms  {refused_count} refused  {failed_count} failed",
            second + 1
        )
    }
}

#[derive(Serialize)]
pub struct Summary {
    pub success_count: u64,
    pub refused_count: u64,
    pub error_count: u64,
    pub wrong_answer_count: u64,
    /// The share of all requests that succeeded within the latency limit.
    pub within_limit_fraction: f64,
    pub per_second: f64,
    pub megabytes_per_second: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sample_error: Option<String>,
}

impl Summary {
    fn new(
        recorders: &[Mutex<Recorder>],
        select: fn(&Recorder) -> &Series,
        seconds: std::ops::Range<usize>,
        limit_ms: u32,
    ) -> Self {
        let mut total = Tally::default();
        for recorder in recorders {
            select(&recorder.lock())
                .0
                .iter()
                .take(seconds.end)
                .skip(seconds.start)
                .for_each(|tally| total.merge(tally));
        }
        let Tally {
            latencies_us,
            byte_count,
            refused_count,
            error_count,
            wrong_answer_count,
            sample_error,
        } = total;
        let success_count = latencies_us.len();
        let request_count = success_count + refused_count + error_count + wrong_answer_count;
        let within_limit_count = latencies_us.count_between(0, u64::from(limit_ms) * 1000);
        let get_quantile_ms = |quantile| latencies_us.value_at_quantile(quantile) as f64 / 1000.0;
        Self {
            success_count,
            refused_count,
            error_count,
            wrong_answer_count,
            within_limit_fraction: within_limit_count as f64 / request_count.max(1) as f64,
            per_second: success_count as f64 / seconds.len() as f64,
            megabytes_per_second: byte_count as f64 / 1e6 / seconds.len() as f64,
            p50_ms: get_quantile_ms(0.5),
            p99_ms: get_quantile_ms(0.99),
            max_ms: get_quantile_ms(1.0),
            sample_error,
        }
    }
}

#[derive(Serialize)]
pub struct Report {
    pub offered_rate: Option<f64>,
    pub put: Summary,
    pub get: Option<Summary>,
    pub put_by_second: Vec<Summary>,
}

impl Report {
    pub fn new(
        recorders: &[Mutex<Recorder>],
        offered_rate: Option<f64>,
        options: &BenchOptions,
    ) -> Self {
        let seconds = 0..options.duration_seconds.get() as usize;
        let summarize =
            |select, seconds| Summary::new(recorders, select, seconds, options.latency_limit_ms);
        Self {
            offered_rate,
            put: summarize(|recorder| &recorder.puts, seconds.clone()),
            get: options.read_back.then(|| summarize(|recorder| &recorder.gets, seconds.clone())),
            put_by_second: seconds
                .map(|second| summarize(|recorder| &recorder.puts, second..second + 1))
                .collect(),
        }
    }

    pub fn list_summaries(&self) -> impl Iterator<Item = (&'static str, &Summary)> {
        [("PUT", &self.put)].into_iter().chain(self.get.as_ref().map(|get| ("GET", get)))
    }

    /// Whether the p99 of each operation is within the limit, counting every failure as a miss.
    pub fn meets_latency_limit(&self) -> bool {
        self.list_summaries().all(|(_, summary)| summary.within_limit_fraction >= 0.99)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "    per second     MB/s   p50 ms   p99 ms   max ms  refused   errors    wrong"
        )?;
        for (name, summary) in self.list_summaries() {
            let Summary { per_second, megabytes_per_second, p50_ms, p99_ms, max_ms, .. } = summary;
            write!(
                formatter,
                "\n{name} {per_second:>10.0} {megabytes_per_second:>8.1} {p50_ms:>8.1} {p99_ms:>8.1} {max_ms:>8.1}"
            )?;
            write!(
                formatter,
                " {:>8} {:>8} {:>8}",
                summary.refused_count, summary.error_count, summary.wrong_answer_count
            )?;
            if let Some(error) = &summary.sample_error {
                write!(formatter, "\n    for example: {error:?}")?;
            }
        }
        Ok(())
    }
}
