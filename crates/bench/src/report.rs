//! Summarizes a run as a table or as JSON.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use hdrhistogram::Histogram;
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
    /// The successes that ended within the period. The other fields describe the requests that were
    /// scheduled in it.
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
        recorder: &Recorder,
        options: &BenchOptions,
        operation: Operation,
        seconds: Range<usize>,
    ) -> Self {
        let tally = recorder.sum_seconds(operation, &seconds);
        let Tally { latencies_us, refused_count, error_count, wrong_answer_count, .. } = tally;
        let success_count = latencies_us.len();
        let request_count = success_count + refused_count + error_count + wrong_answer_count;
        let limit_us = u64::from(options.latency_limit_ms) * 1000;
        let within_limit_count = latencies_us.count_between(0, limit_us);
        let get_quantile_ms = |histogram: &Histogram<u64>, quantile| {
            histogram.value_at_quantile(quantile) as f64 / 1000.0
        };
        let get_rate = |count| count as f64 / seconds.len().max(1) as f64;
        Self {
            success_count,
            refused_count,
            error_count,
            wrong_answer_count,
            within_limit_fraction: within_limit_count as f64 / request_count.max(1) as f64,
            per_second: get_rate(tally.completed_count),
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

pub fn format_progress(recorder: &Recorder, options: &BenchOptions, second: usize) -> String {
    let summary = Summary::new(recorder, options, options.operation, second..second + 1);
    let Summary { per_second, p50_ms, p99_ms, refused_count, .. } = summary;
    format!(
        "{:>4} s {per_second:>8}/s  p50 {p50_ms:>6.1} ms  p99 {p99_ms:>6.1} ms  \
         {refused_count} refused  {} failed",
        second + 1,
        summary.error_count + summary.wrong_answer_count
    )
}

/// The results of consecutive seconds.
#[derive(Serialize)]
pub struct Window {
    pub start_second: usize,
    pub end_second: usize,
    /// Whether the p99 of each operation is within the limit, counting every failure as a miss.
    pub meets_latency_limit: bool,
    /// The size of the objects that `--delete` has left at the window's end.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub live_bytes: Option<u64>,
    #[serde(flatten)]
    pub operations: BTreeMap<Operation, Summary>,
}

#[derive(Serialize)]
pub struct Report {
    pub offered_rate: Option<f64>,
    #[serde(flatten)]
    pub total: Window,
    /// Each is `--window-seconds` long, except perhaps the last.
    pub windows: Vec<Window>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub spike: Option<Window>,
    /// Of the main operation.
    pub by_second: Vec<Summary>,
}

impl Report {
    pub fn new(
        recorder: &Recorder,
        offered_rate: Option<f64>,
        options: &BenchOptions,
        live_bytes_by_second: &[u64],
    ) -> Self {
        let summarize = |operation, seconds| Summary::new(recorder, options, operation, seconds);
        let operations = [
            Some(options.operation),
            options.read_back.then_some(Operation::Get),
            options.delete.map(|_| Operation::Delete),
        ];
        let create_window = |seconds: Range<usize>| {
            let summaries = operations.into_iter().flatten();
            let operations = BTreeMap::from_iter(
                summaries.map(|operation| (operation, summarize(operation, seconds.clone()))),
            );
            Window {
                start_second: seconds.start,
                end_second: seconds.end,
                meets_latency_limit: (operations.values())
                    .all(|summary| summary.within_limit_fraction >= 0.99),
                live_bytes: live_bytes_by_second.get(seconds.end.wrapping_sub(1)).copied(),
                operations,
            }
        };
        let second_count = options.duration_seconds.get() as usize;
        let window_length = options.window_seconds.get() as usize;
        Self {
            offered_rate,
            total: create_window(0..second_count),
            windows: ((0..second_count).step_by(window_length))
                .map(|start| create_window(start..second_count.min(start + window_length)))
                .collect(),
            spike: options.spike_rate.map(|_| create_window(options.get_spike_seconds())),
            by_second: (0..second_count)
                .map(|second| summarize(options.operation, second..second + 1))
                .collect(),
        }
    }

    pub fn meets_latency_limit(&self) -> bool {
        self.windows.iter().all(|window| window.meets_latency_limit)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let windows = self.windows.iter().filter(|_| self.windows.len() > 1);
        let windows = windows.map(|window| ("seconds", window));
        for (name, window) in
            windows.chain(self.spike.iter().map(|spike| ("spike, seconds", spike)))
        {
            writeln!(
                formatter,
                "{name} {}-{}\n{window}\n",
                window.start_second, window.end_second
            )?;
        }
        write!(formatter, "{}", self.total)
    }
}

impl fmt::Display for Window {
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
