//! Finds the concurrency that keeps the cluster busy and its queues short. Performs no I/O.
//!
//! After each window, the limit moves to `load * target / latency + sqrt(load)`. The first term is
//! Little's law. The second makes the shares of gateways converge.

use std::time::Duration;

use tokio::time::Instant;

use super::pressure::{Demand, DemandWindow, PressureMeter, scale_delay};
use super::target::TargetLatency;
use crate::thresholds::{
    ADMISSION_TIMEOUT, CONTINUATION_TIMEOUT, GATE_QUEUE_DELAYS, IDLE_GROWTH_FACTOR, IDLE_LIMIT,
    MIN_LIMIT, MIN_WINDOW_DURATION, MIN_WINDOW_SAMPLE_COUNT, OVERLOAD_GROWTH_DURATION, QueueDelays,
    REQUEST_TIMEOUT, SPARE_SLOT_COUNT,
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
    pub demand: Demand,
    pub is_shedding: bool,
    pub has_quiet_key: bool,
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
    /// `None` while the limit is still growing toward the cluster's capacity.
    max_waiter_count: Option<usize>,
    max_wait: Duration,
    queue_delays: QueueDelays,
    pressure: PressureMeter,
    target: TargetLatency,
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
            max_wait: CONTINUATION_TIMEOUT,
            queue_delays,
            pressure: PressureMeter::default(),
            target: TargetLatency::new(queue_delays),
            target_latency: queue_delays.max,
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

    /// How long a new request may wait for a slot.
    pub fn get_max_wait(&self) -> Duration {
        self.max_wait
    }

    /// Returns whether the window is complete, so that [`Self::finish_window`] must be called.
    pub fn record_sample(&mut self, sample: Sample, now: Instant) -> bool {
        self.samples.push(sample);
        self.last_sample_time = now;
        self.samples.len() >= MIN_WINDOW_SAMPLE_COUNT
            && now >= self.window_start + MIN_WINDOW_DURATION
    }

    pub fn finish_window(&mut self, load: WindowLoad, now: Instant) {
        self.target.record_base_latency(load.base_latency);
        let summary = self.summarize_samples(now);
        let WindowSummary { duration, latency, waits, .. } = summary;
        let WindowLoad { demand, is_shedding, has_quiet_key, .. } = load;
        self.pressure.record_window(DemandWindow {
            demand,
            duration,
            slot_wait: waits.slot,
            is_shedding,
            has_quiet_key,
            has_cluster_queues: latency >= self.target.get_base_latency().min(self.target_latency)
                || summary.success_count < self.samples.len(),
        });
        self.target.record_latency(latency, self.limit == MIN_LIMIT, duration);
        self.target_latency = self.target.compute_target(self.pressure.compute_pressure());
        let previous_limit = self.limit;
        self.update_limit(&summary, is_shedding);
        self.update_queue_bounds(&summary, is_shedding, previous_limit);
        self.samples.clear();
        self.window_start = now;
    }

    fn update_queue_bounds(
        &mut self,
        summary: &WindowSummary,
        is_shedding: bool,
        previous_limit: f64,
    ) {
        // A request must still have time for the cluster's work.
        self.max_wait = REQUEST_TIMEOUT
            .saturating_sub(summary.latency.min(self.target_latency).mul_f64(1.5))
            .clamp(ADMISSION_TIMEOUT, CONTINUATION_TIMEOUT);
        // Only the full pressure causes a first refusal. Below it, the backlog may still be absorbed.
        let pressure = self.pressure.compute_pressure();
        let pressure = if is_shedding { pressure } else { pressure.floor() };
        let backlog = scale_delay(GATE_QUEUE_DELAYS, pressure);
        // The window that contains a stall shows almost no throughput, and cuts the limit until the
        // next one ends. So a first refusal needs two windows with a low limit.
        let limit = if is_shedding { self.limit } else { self.limit.max(previous_limit) };
        self.max_waiter_count = (is_shedding || summary.latency >= self.target_latency)
            .then_some((limit * backlog.div_duration_f64(self.target_latency)).ceil() as usize);
    }

    /// Beyond this many waiters, the oldest are refused.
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
        let base_latency = self.target.get_base_latency();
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

    fn compute_desired_limit(&self, summary: &WindowSummary, ratio: f64) -> f64 {
        let spare_count = (1.0 - self.pressure.compute_pressure()) * SPARE_SLOT_COUNT;
        let limit = (summary.load + spare_count) * ratio + summary.load.sqrt();
        if summary.latency <= 2 * self.target.compute_max_target() {
            return limit;
        }
        // The requests that a stall held have a long latency, but then complete at the full rate.
        let slot_count = summary.success_count as f64 * summary.slot_count;
        limit.max(slot_count * self.target_latency.div_duration_f64(summary.duration))
    }

    fn update_limit(&mut self, summary: &WindowSummary, is_shedding: bool) {
        let latency = summary.latency.max(Duration::from_millis(1));
        let ratio = self.target_latency.div_duration_f64(latency);
        let desired_limit = self.compute_desired_limit(summary, ratio);
        let limit = if desired_limit > self.limit && is_shedding {
            // Read-backs and deletions add their load only some time after an upload. And unless
            // bodies are waiting, a higher limit adds load only after new ones have arrived.
            let has_waiting_bodies = summary.waits.slot > summary.latency;
            let client_lag = if has_waiting_bodies { Duration::ZERO } else { summary.waits.client };
            // A gate with no queue in the cluster is far below its share, and need not wait for them.
            let read_lag = if self.target.is_near_min_latency(latency) {
                Duration::ZERO
            } else {
                OVERLOAD_GROWTH_DURATION
            };
            let lag = summary.duration + read_lag + 4 * client_lag;
            self.limit + (desired_limit - self.limit) * summary.duration.div_duration_f64(lag)
        } else if ratio > 1.0 && !is_shedding && latency < self.target.get_base_latency() {
            // The cluster has no queues. With slow syncs, the ratio alone would take seconds to reach the demand.
            let factor = REQUEST_TIMEOUT.div_duration_f64(latency).min(IDLE_GROWTH_FACTOR);
            desired_limit.max(summary.load * factor).max(IDLE_LIMIT)
        } else if ratio > 1.0 && !is_shedding && summary.waits.slot.is_zero() {
            desired_limit.max(IDLE_LIMIT)
        } else {
            // One slightly slow window may be noise, and so may one very fast window.
            let weight = (ratio / 2.0).min(0.5);
            weight * self.limit + (1.0 - weight) * desired_limit.min(2.0 * self.limit)
        };
        self.limit = limit.max(MIN_LIMIT);
    }
}
