//! The latency that a gate's limit aims for. Performs no I/O.
//!
//! It is the time that a request needs for its syncs and round trips, plus a queue delay that falls
//! with the pressure. Those times are measured directly, so nothing has to be inferred from latencies
//! that include queues.

use std::time::Duration;

use super::pressure::scale_delay;
use crate::thresholds::{BASE_WINDOW_COUNT, DRAIN_DURATION, MAX_TARGET_LATENCY, QueueDelays};

pub struct TargetLatency {
    queue_delays: QueueDelays,
    base_latency: Duration,
    /// The lowest median since the gate last stayed at its lowest limit. It includes
    /// the queues of networks and of other gateways, which this gate's refusals cannot shorten.
    min_latency: Duration,
    /// The latest consecutive windows at that limit.
    drained_span: Option<Span>,
}

struct Span {
    duration: Duration,
    min_latency: Duration,
}

impl TargetLatency {
    pub fn new(queue_delays: QueueDelays) -> Self {
        Self {
            queue_delays,
            base_latency: Duration::ZERO,
            min_latency: Duration::ZERO,
            drained_span: None,
        }
    }

    pub fn record_base_latency(&mut self, base_latency: Duration) {
        // All requests of a batch report the same sync, so one window has few independent samples.
        self.base_latency = match self.base_latency {
            Duration::ZERO => base_latency,
            latency => (latency * (BASE_WINDOW_COUNT - 1) + base_latency) / BASE_WINDOW_COUNT,
        };
    }

    /// `latency` is the median of a window of `duration`.
    pub fn record_latency(&mut self, latency: Duration, has_min_limit: bool, duration: Duration) {
        self.min_latency = self.min_latency.min(latency);
        if !has_min_limit {
            self.drained_span = None;
            return;
        }
        let span = (self.drained_span)
            .get_or_insert(Span { duration: Duration::ZERO, min_latency: latency });
        span.duration += duration;
        span.min_latency = span.min_latency.min(latency);
        if let Some(span) = self.drained_span.take_if(|span| span.duration >= DRAIN_DURATION) {
            self.min_latency = span.min_latency;
        }
    }

    pub fn get_base_latency(&self) -> Duration {
        self.base_latency
    }

    pub fn is_near_min_latency(&self, latency: Duration) -> bool {
        latency <= self.min_latency + self.min_latency / 8
    }

    pub fn compute_target(&self, pressure: f64) -> Duration {
        let target = self.add_base_latency(scale_delay(self.queue_delays, pressure));
        let unreachable_delay = self.min_latency.saturating_sub(target);
        // A target below `min_latency` would refuse requests without making any faster.
        let queue_delay = self.queue_delays.min.min(2 * unreachable_delay);
        self.compute_max_target().min(target + unreachable_delay + queue_delay)
    }

    pub fn compute_max_target(&self) -> Duration {
        self.add_base_latency(self.queue_delays.max)
    }

    fn add_base_latency(&self, queue_delay: Duration) -> Duration {
        MAX_TARGET_LATENCY.min(self.base_latency + queue_delay.max(self.base_latency / 2))
    }
}
