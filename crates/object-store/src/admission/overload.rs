//! Decides whether the demand is more than the cluster can serve. Performs no I/O.
//!
//! An overload is a backlog that keeps growing although the cluster is saturated. So a load that
//! longer queues and larger batches sustain is none, and neither is a stall or a fixed number of
//! clients. All gateways see the same queues, and therefore recognize it at about the same time.

use std::mem::take;
use std::time::Duration;

use crate::thresholds::{
    DRAIN_DURATION, FULL_QUEUE_GAIN, MAX_BACKLOG, MAX_BACKLOG_PER_WINDOW, OVERLOAD_PERIOD,
};

/// The requests of a span of time.
#[derive(Default, Clone, Copy)]
pub struct RequestCounts {
    pub duration: Duration,
    /// Retries are no demand: refusals cause them, so they would keep an overload going.
    pub first_attempt_count: usize,
    /// Includes timeouts, because the requests that a stall held leave no backlog.
    pub completion_count: usize,
}

impl RequestCounts {
    fn add_counts(&mut self, other: Self) {
        self.duration += other.duration;
        self.first_attempt_count += other.first_attempt_count;
        self.completion_count += other.completion_count;
    }

    fn compute_served_fraction(self) -> f64 {
        self.completion_count as f64 / self.first_attempt_count.max(1) as f64
    }
}

/// What the limit observed during one window.
pub struct WindowOutcome {
    pub counts: RequestCounts,
    /// The median.
    pub latency: Duration,
    /// Whether the cluster's queues were full, or the gate delayed or refused requests.
    pub is_saturated: bool,
    pub has_min_limit: bool,
}

#[derive(Default)]
pub struct OverloadDetector {
    /// The demand that was left unserved, in seconds of demand.
    backlog_seconds: f64,
    overload: Option<Overload>,
}

#[derive(Default)]
struct Overload {
    duration: Duration,
    period: RequestCounts,
    /// The lowest latency that this gateway's refusals have achieved.
    min_latency: Duration,
    min_limit_span: Option<Span>,
}

/// Consecutive windows.
#[derive(Clone, Copy)]
struct Span {
    duration: Duration,
    min_latency: Duration,
}

impl OverloadDetector {
    pub fn is_overloaded(&self) -> bool {
        self.overload.is_some()
    }

    /// Returns the latency that remains when this gateway's queues are drained, once it is known.
    pub fn get_min_latency(&self) -> Option<Duration> {
        let overload = self.overload.as_ref()?;
        (overload.duration >= DRAIN_DURATION).then_some(overload.min_latency)
    }

    pub fn record_window(&mut self, window: &WindowOutcome) {
        let Some(overload) = &mut self.overload else { return self.update_backlog(window) };
        overload.record_window(window);
        if overload.period.duration >= OVERLOAD_PERIOD
            && take(&mut overload.period).compute_served_fraction() * FULL_QUEUE_GAIN > 1.0
        {
            *self = Self::default();
        }
    }

    fn update_backlog(&mut self, window: &WindowOutcome) {
        let unserved_fraction = 1.0 - window.counts.compute_served_fraction();
        let growth_rate =
            if window.is_saturated { unserved_fraction } else { unserved_fraction.min(0.0) };
        // A stall is one long window, which alone must not start an overload.
        let duration = window.counts.duration.min(MAX_BACKLOG_PER_WINDOW);
        self.backlog_seconds =
            (self.backlog_seconds + growth_rate * duration.as_secs_f64()).max(0.0);
        if self.backlog_seconds >= MAX_BACKLOG.as_secs_f64() {
            self.overload = Some(Overload { min_latency: window.latency, ..Overload::default() });
        }
    }
}

impl Overload {
    fn record_window(&mut self, window: &WindowOutcome) {
        let duration = window.counts.duration;
        self.duration += duration;
        self.period.add_counts(window.counts);
        self.min_latency = self.min_latency.min(window.latency);
        // A latency that lasts at the lowest limit includes no queue of this gateway's.
        self.min_limit_span = window.has_min_limit.then(|| match self.min_limit_span {
            Some(span) => Span {
                duration: span.duration + duration,
                min_latency: span.min_latency.min(window.latency),
            },
            None => Span { duration, min_latency: window.latency },
        });
        if let Some(span) = self.min_limit_span.take_if(|span| span.duration >= OVERLOAD_PERIOD) {
            self.min_latency = span.min_latency;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// On saturated cores, requests complete in bursts, and some windows look idle.
    fn detect_overload(completion_counts: [usize; 2]) -> bool {
        let mut detector = OverloadDetector::default();
        (0..200).any(|window_index| {
            detector.record_window(&WindowOutcome {
                counts: RequestCounts {
                    duration: Duration::from_millis(50),
                    first_attempt_count: 100,
                    completion_count: completion_counts[window_index % 2],
                },
                latency: Duration::from_millis(200),
                is_saturated: window_index % 3 != 0,
                has_min_limit: false,
            });
            detector.is_overloaded()
        })
    }

    #[test]
    fn noisy_windows_neither_hide_an_overload_nor_start_one() {
        assert!(detect_overload([20, 120]));
        assert!(!detect_overload([20, 180]));
    }
}
