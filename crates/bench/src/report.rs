//! Summarizes a run as a table or as JSON.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use hdrhistogram::Histogram;
use parking_lot::Mutex;
use serde::Serialize;

use crate::BenchOptions;
use crate::recorder::{Operation, Recorder, Tally};

#[derive(Serialize)]
pub struct Summary {
    pub success_count: u64,
    pub refused_count: u64,
    pub error_count: u64,
    pub wrong_answer_count: u64,
    /// The share of all requests that succeeded within the latency limit.
    pub within_limit_fraction: f64,
    pub per_second: f64,
    pub within_limit_per_second: f64,
    pub megabytes_per_second: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
    /// The time that attempts waited in the generator for a free connection or for CPU time.
    pub send_delay_p99_ms: f64,
    /// The next five describe single attempts, timed from when they were sent.
    pub accepted_within_limit_per_second: f64,
    pub accepted_p99_ms: f64,
    pub refused_attempt_count: u64,
    pub refusal_p99_ms: f64,
    pub max_answer_ms: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sample_error: Option<String>,
}

impl Summary {
    fn new(
        recorders: &[Mutex<Recorder>],
        options: &BenchOptions,
        operation: Operation,
        seconds: Range<usize>,
    ) -> Self {
        let tally = Tally::sum_recorders(recorders, operation, &seconds);
        let Tally { latencies_us, refused_count, error_count, wrong_answer_count, .. } = tally;
        let success_count = latencies_us.len();
        let request_count = success_count + refused_count + error_count + wrong_answer_count;
        let limit_us = u64::from(options.latency_limit_ms) * 1000;
        let within_limit_count = latencies_us.count_between(0, limit_us);
        let get_quantile_ms = |histogram: &Histogram<u64>, quantile| {
            histogram.value_at_quantile(quantile) as f64 / 1000.0
        };
        let get_rate = |count| count as f64 / seconds.len() as f64;
        Self {
            success_count,
            refused_count,
            error_count,
            wrong_answer_count,
            within_limit_fraction: within_limit_count as f64 / request_count.max(1) as f64,
            per_second: get_rate(success_count),
            within_limit_per_second: get_rate(within_limit_count),
            megabytes_per_second: get_rate(tally.byte_count) / 1e6,
            p50_ms: get_quantile_ms(&latencies_us, 0.5),
            p99_ms: get_quantile_ms(&latencies_us, 0.99),
            max_ms: get_quantile_ms(&latencies_us, 1.0),
            send_delay_p99_ms: get_quantile_ms(&tally.send_delays_us, 0.99),
            accepted_within_limit_per_second: get_rate(
                tally.accepted_latencies_us.count_between(0, limit_us),
            ),
            accepted_p99_ms: get_quantile_ms(&tally.accepted_latencies_us, 0.99),
            refused_attempt_count: tally.refusal_latencies_us.len(),
            refusal_p99_ms: get_quantile_ms(&tally.refusal_latencies_us, 0.99),
            max_answer_ms: tally.max_answer_time.as_secs_f64() * 1000.0,
            sample_error: tally.sample_error,
        }
    }
}

pub fn format_progress(
    recorders: &[Mutex<Recorder>],
    options: &BenchOptions,
    second: usize,
) -> String {
    let summary = Summary::new(recorders, options, options.operation, second..second + 1);
    let Summary { success_count, p50_ms, p99_ms, refused_count, .. } = summary;
    format!(
        "{:>4} s {success_count:>8}/s  p50 {p50_ms:>6.1} ms  p99 {p99_ms:>6.1} ms  \
         {refused_count} refused  {} failed",
        second + 1,
        summary.error_count + summary.wrong_answer_count
    )
}

#[derive(Serialize)]
pub struct Report {
    pub offered_rate: Option<f64>,
    #[serde(flatten)]
    pub operations: BTreeMap<Operation, Summary>,
    /// Of the main operation.
    pub by_second: Vec<Summary>,
}

impl Report {
    pub fn new(
        recorders: &[Mutex<Recorder>],
        offered_rate: Option<f64>,
        options: &BenchOptions,
    ) -> Self {
        let seconds = 0..options.duration_seconds.get() as usize;
        let summarize = |operation, seconds| Summary::new(recorders, options, operation, seconds);
        let operations = [
            Some(options.operation),
            options.read_back.then_some(Operation::Get),
            options.delete.map(|_| Operation::Delete),
        ];
        Self {
            offered_rate,
            operations: operations
                .into_iter()
                .flatten()
                .map(|operation| (operation, summarize(operation, seconds.clone())))
                .collect(),
            by_second: seconds
                .map(|second| summarize(options.operation, second..second + 1))
                .collect(),
        }
    }

    /// Whether the p99 of each operation is within the limit, counting every failure as a miss.
    pub fn meets_latency_limit(&self) -> bool {
        self.operations.values().all(|summary| summary.within_limit_fraction >= 0.99)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "       per second     MB/s   p50 ms   p99 ms   max ms  refused   errors    wrong"
        )?;
        for (operation, summary) in &self.operations {
            let Summary { per_second, megabytes_per_second, p50_ms, p99_ms, max_ms, .. } = summary;
            write!(
                formatter,
                "\n{:<6} {per_second:>10.0}",
                format!("{operation:?}").to_uppercase()
            )?;
            for value in [megabytes_per_second, p50_ms, p99_ms, max_ms] {
                write!(formatter, " {value:>8.1}")?;
            }
            for count in [summary.refused_count, summary.error_count, summary.wrong_answer_count] {
                write!(formatter, " {count:>8}")?;
            }
            if let Some(error) = &summary.sample_error {
                write!(formatter, "\n    for example: {error:?}")?;
            }
        }
        Ok(())
    }
}
