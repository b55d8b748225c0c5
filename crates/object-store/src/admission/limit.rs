//! Finds the concurrency that keeps the cluster busy and its queues short. Performs no I/O.
//!
//! The target latency is the time that a request needs for its syncs and round trips, plus a queue
//! delay. Those are measured directly, so nothing has to be inferred from latencies that include
//! queues, and all gateways have the same target. After each window, the limit moves to
//! `load * target / latency + sqrt(load)`. The first term is Little's law. The second makes the
//! shares of gateways converge.
//!
//! The queue delay is long while that may serve the whole demand, and short when nothing would.

use std::time::Duration;

use tokio::time::Instant;

use super::overload::{OverloadDetector, RequestCounts, WindowOutcome};
use crate::thresholds::{
    ADMISSION_TIMEOUT, BASE_WINDOW_COUNT, CONTINUATION_TIMEOUT, FULL_QUEUE_FRACTION, IDLE_LIMIT,
    MAX_TARGET_LATENCY, MIN_LIMIT, MIN_WINDOW_DURATION, MIN_WINDOW_SAMPLE_COUNT,
    OVERLOAD_GROWTH_DURATION, OVERLOAD_PERIOD, QueueDelays, REQUEST_TIMEOUT, SPARE_SLOT_COUNT,
    UNREACHABLE_TARGET_FACTOR,
};

/// One completed request or chunk.
pub struct Sample {
    /// Excludes waits for admission and for the client.
    pub latency: Duration,
    /// The part of `latency` that the length of a large chunk may explain.
    pub size_allowance: Duration,
    pub slot_count: usize,
    pub has_timed_out: bool,
    /// The slots in use when it started.
    pub load: usize,
    pub waits: Waits,
}

/// The time before the cluster's work started.
#[derive(Default, Clone, Copy)]
pub struct Waits {
    pub client: Duration,
    pub slot: Duration,
}

/// What the gate observed during a window.
#[derive(Clone, Copy)]
pub struct WindowLoad {
    /// The latency of this class of requests without queues.
    pub base_latency: Duration,
    pub is_shedding: bool,
}

/// The medians and means of a window's samples.
struct WindowSummary {
    latency: Duration,
    load: f64,
    slot_count: f64,
    success_count: usize,
    waits: Waits,
    duration: Duration,
}

pub struct AdaptiveLimit {
    limit: f64,
    /// `None` unless the cluster's queues were full in the last window.
    max_waiter_count: Option<usize>,
    queue_delays: QueueDelays,
    pub overload: OverloadDetector,
    /// In this window.
    pub first_attempt_count: usize,
    base_latency: Duration,
    /// The highest successes per second of the last few windows.
    max_success_rate: f64,
    target_latency: Duration,
    window_start: Instant,
    last_sample_time: Instant,
    samples: Vec<Sample>,
}

impl AdaptiveLimit {
    pub fn new(queue_delays: QueueDelays) -> Self {
        Self {
            limit: IDLE_LIMIT,
            max_waiter_count: None,
            queue_delays,
            overload: OverloadDetector::default(),
            first_attempt_count: 0,
            base_latency: Duration::ZERO,
            max_success_rate: 0.0,
            target_latency: queue_delays.normal,
            window_start: Instant::now(),
            last_sample_time: Instant::now(),
            samples: Vec::new(),
        }
    }

    pub fn get_limit(&self) -> usize {
        self.limit as usize
    }

    pub fn get_target_latency(&self) -> Duration {
        self.target_latency
    }

    /// How long a new request may wait for a slot, and still have time for the cluster's work.
    pub fn get_max_wait(&self) -> Duration {
        REQUEST_TIMEOUT
            .saturating_sub(self.compute_target(self.queue_delays.normal).mul_f64(1.5))
            .clamp(ADMISSION_TIMEOUT, CONTINUATION_TIMEOUT)
    }

    /// Returns whether the window is complete, so that [`Self::finish_window`] must be called.
    pub fn record_sample(&mut self, sample: Sample, now: Instant) -> bool {
        self.samples.push(sample);
        self.last_sample_time = now;
        self.samples.len() >= MIN_WINDOW_SAMPLE_COUNT
            && now >= self.window_start + MIN_WINDOW_DURATION
    }

    pub fn finish_window(&mut self, load: WindowLoad, now: Instant) {
        // All requests of a batch report the same sync, so one window has few independent samples.
        self.base_latency = match self.base_latency {
            Duration::ZERO => load.base_latency,
            latency => (latency * (BASE_WINDOW_COUNT - 1) + load.base_latency) / BASE_WINDOW_COUNT,
        };
        let summary = self.summarize_samples(now);
        self.update_limit(&summary, load.is_shedding);
        let full_latency = self.compute_target(self.queue_delays.normal);
        let has_full_queues = summary.latency >= full_latency.mul_f64(FULL_QUEUE_FRACTION);
        let WindowSummary { success_count, duration, .. } = summary;
        self.overload.record_window(&WindowOutcome {
            counts: RequestCounts {
                duration,
                first_attempt_count: std::mem::take(&mut self.first_attempt_count),
                completion_count: self.samples.len(),
            },
            is_saturated: has_full_queues || load.is_shedding || !summary.waits.slot.is_zero(),
            has_min_limit: self.limit == MIN_LIMIT,
            latency: summary.latency,
        });
        self.samples.clear();
        self.window_start = now;

        // The window that ends a stall has a low rate, and so may any short one.
        let rate = success_count as f64 / duration.as_secs_f64();
        let decay = (-duration.min(OVERLOAD_PERIOD).div_duration_f64(OVERLOAD_PERIOD)).exp();
        self.max_success_rate = rate.max(self.max_success_rate * decay);
        self.max_waiter_count = has_full_queues
            .then_some((self.max_success_rate * REQUEST_TIMEOUT.as_secs_f64()) as usize);
    }

    /// More waiters than this would not get a slot in time.
    pub fn get_max_waiter_count(&self) -> usize {
        self.max_waiter_count.unwrap_or(usize::MAX)
    }

    /// Forgets what was measured before a pause. Call it only while no slot is in use.
    pub fn reset_after_pause(&mut self, now: Instant) {
        if now >= self.last_sample_time + REQUEST_TIMEOUT {
            *self = Self::new(self.queue_delays);
        }
    }

    fn summarize_samples(&mut self, now: Instant) -> WindowSummary {
        let base_latency = self.base_latency;
        let get_latency = |sample: &Sample| {
            let latency = sample.latency.saturating_sub(sample.size_allowance);
            latency.max(sample.latency.min(base_latency))
        };
        let count = self.samples.len();
        let latency =
            get_latency(self.samples.select_nth_unstable_by_key(count / 2, get_latency).1);
        let compute_mean_wait = |get_wait: fn(&Sample) -> Duration| {
            self.samples.iter().map(get_wait).sum::<Duration>() / count as u32
        };
        let compute_mean_count = |get_count: fn(&Sample) -> usize| {
            self.samples.iter().map(get_count).sum::<usize>() as f64 / count as f64
        };
        WindowSummary {
            latency,
            load: compute_mean_count(|sample| sample.load),
            slot_count: compute_mean_count(|sample| sample.slot_count),
            success_count: self.samples.iter().filter(|sample| !sample.has_timed_out).count(),
            waits: Waits {
                client: compute_mean_wait(|sample| sample.waits.client),
                slot: compute_mean_wait(|sample| sample.waits.slot),
            },
            duration: now - self.window_start,
        }
    }

    fn compute_target(&self, queue_delay: Duration) -> Duration {
        MAX_TARGET_LATENCY.min(self.base_latency + queue_delay.max(self.base_latency / 2))
    }

    /// A target below the latency without queues would refuse requests without making any faster.
    fn compute_overload_target(&self) -> Duration {
        let queue_delay = self.queue_delays.overloaded;
        let target = self.compute_target(queue_delay);
        match self.overload.get_min_latency() {
            Some(latency) if latency > target.mul_f64(UNREACHABLE_TARGET_FACTOR) => {
                latency + queue_delay
            }
            _ => target,
        }
    }

    fn update_limit(&mut self, summary: &WindowSummary, is_shedding: bool) {
        let normal_target = self.compute_target(self.queue_delays.normal);
        let (target_latency, spare_count, min_rate) = if self.overload.is_overloaded() {
            (self.compute_overload_target().min(normal_target), 0.0, 0.0)
        } else if summary.latency > 2 * normal_target {
            // The requests that a stall held have a long latency, but then complete at the full rate.
            let success_rate = summary.success_count as f64 / summary.duration.as_secs_f64();
            (normal_target, SPARE_SLOT_COUNT, success_rate)
        } else {
            (normal_target, SPARE_SLOT_COUNT, 0.0)
        };
        self.target_latency = target_latency;
        let min_load =
            min_rate * summary.slot_count * summary.latency.min(normal_target).as_secs_f64();
        let ratio = target_latency.div_duration_f64(summary.latency.max(Duration::from_millis(1)));
        let target_load = (summary.load + spare_count) * ratio + summary.load.sqrt();
        let desired_limit = target_load.max(min_load);
        let limit = if desired_limit > self.limit && is_shedding {
            // Read-backs and deletions add their load only some time after an upload. And unless
            // bodies are waiting, a higher limit adds load only after new ones have arrived.
            let has_waiting_bodies = summary.waits.slot > summary.latency;
            let client_lag = if has_waiting_bodies { Duration::ZERO } else { summary.waits.client };
            let lag = summary.duration + OVERLOAD_GROWTH_DURATION + 4 * client_lag;
            self.limit + (desired_limit - self.limit) * summary.duration.div_duration_f64(lag)
        } else if ratio > 1.0 && !is_shedding && summary.waits.slot.is_zero() {
            desired_limit.max(IDLE_LIMIT)
        } else {
            // One slightly slow window may be noise.
            let weight = (ratio / 2.0).min(0.5);
            weight * self.limit + (1.0 - weight) * desired_limit
        };
        self.limit = limit.max(MIN_LIMIT);
    }
}
