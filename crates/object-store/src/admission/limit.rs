//! Finds the concurrency that keeps the cluster busy and its queues short. Performs no I/O.
//!
//! The target latency is the time that a request needs for its syncs and round trips, plus a queue
//! delay. Those are measured directly, so nothing has to be inferred from latencies that include
//! queues, and all gateways have the same target. After each window, the limit moves to
//! `load * target / latency + sqrt(load)`. The first term is Little's law. The second makes the
//! shares of gateways converge.

use std::time::Duration;

use tokio::time::Instant;

use crate::thresholds::{
    BASE_WINDOW_COUNT, IDLE_LIMIT, MAX_OVERLOAD_DURATION, MAX_TARGET_LATENCY, MIN_LIMIT,
    MIN_TIMED_OUT_LATENCY, MIN_WINDOW_DURATION, MIN_WINDOW_SAMPLE_COUNT, OVERLOAD_GROWTH_DURATION,
    OVERLOAD_ONSET_DELAY, QueueDelays, SLOT_WAIT_DIVISOR, SPARE_SLOT_COUNT,
    UNREACHABLE_TARGET_DELAY, UNREACHABLE_TARGET_FACTOR,
};

/// One completed request or chunk.
pub struct Sample {
    /// Excludes waits for admission and for the client.
    pub latency: Duration,
    /// The part of `latency` that the length of a large chunk may explain.
    pub size_allowance: Duration,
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
    pub has_refusal: bool,
}

#[derive(Clone, Copy)]
enum Mode {
    /// A queue in the cluster makes batches larger, and is better than a refusal.
    Normal { overloaded_since: Option<Instant> },
    /// The backlog stays at the gateway, so that the admitted requests are fast.
    Overloaded { start: Instant, late_since: Option<Instant> },
}

/// The medians and means of a window's samples.
struct WindowSummary {
    latency: Duration,
    load: f64,
    waits: Waits,
}

pub struct AdaptiveLimit {
    limit: f64,
    queue_delays: QueueDelays,
    mode: Mode,
    base_latency: Duration,
    window_start: Instant,
    samples: Vec<Sample>,
}

/// Returns for how long `condition` has held, and updates `start`, the time at which it began to.
fn track_condition(start: &mut Option<Instant>, condition: bool, now: Instant) -> Duration {
    *start = condition.then(|| start.unwrap_or(now));
    start.map_or(Duration::ZERO, |start| now - start)
}

impl AdaptiveLimit {
    pub fn new(queue_delays: QueueDelays) -> Self {
        Self {
            limit: IDLE_LIMIT,
            queue_delays,
            mode: Mode::Normal { overloaded_since: None },
            base_latency: Duration::ZERO,
            window_start: Instant::now(),
            samples: Vec::new(),
        }
    }

    pub fn get_limit(&self) -> usize {
        self.limit as usize
    }

    pub fn get_target_latency(&self) -> Duration {
        let queue_delay = match self.mode {
            Mode::Normal { .. } => self.queue_delays.normal,
            Mode::Overloaded { .. } => self.queue_delays.overloaded,
        };
        MAX_TARGET_LATENCY.min(self.base_latency + queue_delay.max(self.base_latency / 2))
    }

    /// Returns whether the window is complete, so that [`Self::finish_window`] must be called.
    pub fn record_sample(&mut self, sample: Sample, now: Instant) -> bool {
        self.samples.push(sample);
        self.samples.len() >= MIN_WINDOW_SAMPLE_COUNT
            && now >= self.window_start + MIN_WINDOW_DURATION
    }

    pub fn finish_window(&mut self, load: WindowLoad, now: Instant) {
        // All requests of a batch report the same sync, so one window has few independent samples.
        self.base_latency = match self.base_latency {
            Duration::ZERO => load.base_latency,
            latency => (latency * (BASE_WINDOW_COUNT - 1) + load.base_latency) / BASE_WINDOW_COUNT,
        };
        let summary = self.summarize_samples();
        self.update_mode(&summary, load, now);
        self.update_limit(&summary, load, now - self.window_start);
        self.samples.clear();
        self.window_start = now;
    }

    fn summarize_samples(&mut self) -> WindowSummary {
        let base_latency = self.base_latency;
        let get_latency = |sample: &Sample| {
            let latency = sample.latency.saturating_sub(sample.size_allowance);
            latency.max(sample.latency.min(base_latency))
        };
        let count = self.samples.len();
        let latency =
            get_latency(self.samples.select_nth_unstable_by_key(count / 2, get_latency).1);
        let compute_mean = |get_wait: fn(&Sample) -> Duration| {
            self.samples.iter().map(get_wait).sum::<Duration>() / count as u32
        };
        WindowSummary {
            latency,
            load: self.samples.iter().map(|sample| sample.load as f64).sum::<f64>() / count as f64,
            waits: Waits {
                client: compute_mean(|sample| sample.waits.client),
                slot: compute_mean(|sample| sample.waits.slot),
            },
        }
    }

    fn compute_window_target(&self, summary: &WindowSummary) -> Duration {
        self.get_target_latency() + summary.waits.slot / SLOT_WAIT_DIVISOR
    }

    fn update_mode(&mut self, summary: &WindowSummary, load: WindowLoad, now: Instant) {
        let has_long_queue = summary.waits.slot > summary.latency;
        let is_late = summary.latency
            > self.compute_window_target(summary).mul_f64(UNREACHABLE_TARGET_FACTOR);
        match &mut self.mode {
            Mode::Normal { overloaded_since } => {
                let is_overloaded = load.has_refusal || has_long_queue;
                if track_condition(overloaded_since, is_overloaded, now) >= OVERLOAD_ONSET_DELAY {
                    self.mode = Mode::Overloaded { start: now, late_since: None };
                }
            }
            Mode::Overloaded { start, late_since } => {
                // If a low limit does not shorten the queue, then other gateways fill it, and
                // refusing more would only give them this gateway's share.
                let is_futile =
                    track_condition(late_since, is_late, now) >= UNREACHABLE_TARGET_DELAY;
                let has_expired = now >= *start + MAX_OVERLOAD_DURATION;
                if is_futile || has_expired || !(load.is_shedding || has_long_queue) {
                    self.mode = Mode::Normal { overloaded_since: None };
                }
            }
        }
    }

    fn update_limit(&mut self, summary: &WindowSummary, load: WindowLoad, duration: Duration) {
        let target_latency = self.compute_window_target(summary);
        // Timeouts hide how long the queue is, and work that times out is wasted.
        let latency = match summary.latency >= MIN_TIMED_OUT_LATENCY {
            true => 2 * summary.latency,
            false => summary.latency.max(Duration::from_millis(1)),
        };
        let ratio = target_latency.div_duration_f64(latency);
        let spare_count =
            if matches!(self.mode, Mode::Normal { .. }) { SPARE_SLOT_COUNT } else { 0.0 };
        let desired_limit = (summary.load + spare_count) * ratio + summary.load.sqrt();
        let limit = if desired_limit > self.limit && load.is_shedding {
            // Read-backs and deletions add their load only some time after an upload. And unless
            // bodies are waiting, a higher limit adds load only after new ones have arrived.
            let has_waiting_bodies = summary.waits.slot > summary.latency;
            let client_lag = if has_waiting_bodies { Duration::ZERO } else { summary.waits.client };
            let lag = duration + OVERLOAD_GROWTH_DURATION + 4 * client_lag;
            self.limit + (desired_limit - self.limit) * duration.div_duration_f64(lag)
        } else if ratio > 1.0 && !load.is_shedding && summary.waits.slot.is_zero() {
            desired_limit.max(IDLE_LIMIT)
        } else {
            // One slightly slow window may be noise.
            let weight = (ratio / 2.0).min(0.5);
            weight * self.limit + (1.0 - weight) * desired_limit
        };
        self.limit = limit.max(MIN_LIMIT);
    }
}

/// Batches make this cluster serve 1,000 requests per second at 50 ms, and 2,000 at 100 ms.
#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn overload_ends_if_a_longer_queue_serves_the_whole_load() {
    const DEMANDED_LOAD: usize = 200;
    let mut limit = AdaptiveLimit::new(crate::thresholds::UPLOAD_QUEUE_DELAYS);
    let start = Instant::now();
    limit.mode = Mode::Overloaded { start, late_since: None };
    let mut now = start;
    let mut min_limit = usize::MAX;
    while now < start + MAX_OVERLOAD_DURATION + Duration::from_secs(3) {
        let load = limit.get_limit().min(DEMANDED_LOAD);
        let latency = Duration::from_millis(50).mul_f64((load as f64 / 50.0).sqrt());
        now += latency / load as u32;
        let sample =
            Sample { latency, size_allowance: Duration::ZERO, load, waits: Waits::default() };
        if limit.record_sample(sample, now) {
            // The first windows of the overload still have the load that started it.
            let is_shedding = load < DEMANDED_LOAD || now < start + Duration::from_secs(1);
            let base_latency = Duration::from_millis(20);
            let window = WindowLoad { base_latency, is_shedding, has_refusal: is_shedding };
            limit.finish_window(window, now);
            min_limit = min_limit.min(limit.get_limit());
        }
    }
    assert!(min_limit < DEMANDED_LOAD / 2, "min_limit={min_limit}");
    assert!(limit.get_limit() >= DEMANDED_LOAD, "limit={}", limit.get_limit());
}
