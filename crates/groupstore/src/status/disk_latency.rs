//! Turns the readings of a disk's timer into the latency that is reported. Performs no I/O.

use std::collections::VecDeque;
use std::fmt;
use std::time::Duration;

use groupstore_runtime::disk_meter::TimerReading;
use serde::{Deserialize, Serialize};

use super::format_seconds;

pub const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(1);
/// The reported latency is the lowest of this many measurements, which hides a brief stall.
const MEASUREMENT_COUNT: usize = 3;
/// A running operation is reported once it has taken this many times the known latency. Before that,
/// it may only be waiting behind one that is not timed.
const OVERDUE_FACTOR: f64 = 2.5;

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Latency {
    pub seconds: f64,
    /// Whether `seconds` is the age of an operation that has not returned, or its share of several
    /// that overlapped.
    pub is_lower_bound: bool,
}

impl fmt::Display for Latency {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let prefix = if self.is_lower_bound { "at least " } else { "" };
        write!(formatter, "{prefix}{}", format_seconds(self.seconds))
    }
}

/// The latest measurements, oldest first.
#[derive(Default)]
pub struct LatencyWindow(VecDeque<Latency>);

impl LatencyWindow {
    /// Must be called once per [`MEASUREMENT_INTERVAL`].
    pub fn add_reading(&mut self, reading: TimerReading) {
        let mean_seconds = reading.mean_duration.map(|duration| duration.as_secs_f64());
        let last_exact = self.0.back().filter(|latency| !latency.is_lower_bound);
        let known_seconds = mean_seconds.or(last_exact.map(|latency| latency.seconds));
        let running_seconds = (reading.running_duration)
            .filter(|duration| *duration >= MEASUREMENT_INTERVAL)
            .or(reading.min_overlapped_duration.filter(|_| mean_seconds.is_none()))
            .map(|duration| duration.as_secs_f64());
        let latency = match (running_seconds, mean_seconds) {
            (Some(seconds), _) if seconds > OVERDUE_FACTOR * known_seconds.unwrap_or(0.0) => {
                Latency { seconds, is_lower_bound: true }
            }
            (_, Some(seconds)) => Latency { seconds, is_lower_bound: false },
            _ => return,
        };
        // The lower bounds were measurements of the same operation.
        for earlier in self.0.iter_mut().rev().take_while(|earlier| earlier.is_lower_bound) {
            *earlier = latency;
        }
        if self.0.len() == MEASUREMENT_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(latency);
    }

    /// `None` until the window is full.
    pub fn get_latency(&self) -> Option<Latency> {
        let lowest = self.0.iter().min_by(|left, right| left.seconds.total_cmp(&right.seconds));
        lowest.copied().filter(|_| self.0.len() == MEASUREMENT_COUNT)
    }

    /// Whether the window is full, and its last measurement is below `seconds`.
    pub fn was_faster_than(&self, seconds: f64) -> bool {
        self.0.get(MEASUREMENT_COUNT - 1).is_some_and(|latency| latency.seconds < seconds)
    }
}

#[cfg(test)]
mod tests {
    use futures::future::{OptionFuture, join};
    use groupstore_runtime::disk_meter::OperationTimer;
    use tokio::time::sleep;

    use super::*;

    /// Returns the distinct reports while operations with `durations_ms` run one after another.
    fn list_reports(durations_ms: &[u64]) -> Vec<String> {
        let mut window = LatencyWindow::default();
        let mut reports = Vec::new();
        for &duration_ms in durations_ms {
            let running = (1..duration_ms / 1000).map(|seconds| TimerReading {
                running_duration: Some(Duration::from_secs(seconds)),
                ..TimerReading::default()
            });
            let mean_duration = Some(Duration::from_millis(duration_ms));
            let end = TimerReading { completed_count: 1, mean_duration, ..TimerReading::default() };
            for reading in running.chain([end]) {
                window.add_reading(reading);
                reports.extend(window.get_latency().map(|latency| latency.to_string()));
            }
        }
        reports.dedup();
        reports
    }

    #[test]
    fn long_operation_is_a_lower_bound_and_then_its_real_duration() {
        let expected = ["1.0 ms", "at least 3.0 s", "at least 4.0 s", "5.0 s", "1.0 ms"];
        assert_eq!(list_reports(&[1, 1, 1, 5000, 10_000, 5000, 1]), expected);
    }

    #[test]
    fn slow_disk_that_hangs_is_a_lower_bound_again() {
        let expected = ["2.0 s", "at least 8.0 s", "9.0 s"];
        assert_eq!(list_reports(&[2000, 2000, 9000]), expected);
    }

    #[tokio::test(start_paused = true)]
    async fn disk_that_slows_down_during_background_syncs_is_reported() {
        let (timer, mut window) = (OperationTimer::default(), LatencyWindow::default());
        for (duration_ms, has_background_sync, expected) in
            [(10, false, "10 ms"), (20, true, "10 ms"), (900, true, "at least 450 ms")]
        {
            for _ in 0..MEASUREMENT_COUNT {
                let run_sync = || sleep(Duration::from_millis(duration_ms));
                let background = has_background_sync.then(|| timer.track_operation(run_sync()));
                join(OptionFuture::from(background), timer.time_operation(run_sync())).await;
                window.add_reading(timer.take_reading());
            }
            assert_eq!(window.get_latency().unwrap().to_string(), expected);
        }
    }

    #[test]
    fn brief_stall_is_not_reported() {
        assert_eq!(list_reports(&[1, 1, 1, 2000, 1, 1]), ["1.0 ms"]);
    }
}
