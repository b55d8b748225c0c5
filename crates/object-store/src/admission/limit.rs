//! Finds the concurrency that keeps the cluster busy and its queues short. Performs no I/O.
//!
//! The target is the unloaded latency plus a queue delay. After each window, the limit moves toward
//! `load * target / latency + 2 * sqrt(load)`. The first term is Little's law. The second makes
//! gateways with slightly different targets share the cluster, instead of starving one another.
//!
//! The unloaded latency falls with any faster window. It rises only on evidence that the latency is
//! not caused by load: a window with almost no load, or a probe. All saturated gateways probe at the
//! same Unix time, by cutting their limits, because one gateway alone cannot drain a shared queue.
//! A wrong clock makes the estimate less accurate, and affects nothing else.

use std::time::Duration;

use tokio::time::Instant;

use crate::thresholds::{
    INITIAL_LIMIT, MAX_TARGET_LATENCY, MAX_WINDOW_DURATION, MIN_COLLAPSED_LATENCY, MIN_LIMIT,
    MIN_PROBE_SAMPLE_COUNT, MIN_SIGNIFICANT_LOAD, MIN_SLOW_TARGET_LATENCY, MIN_WINDOW_DURATION,
    MIN_WINDOW_SAMPLE_COUNT, PROBE_LIMIT_DIVISOR, PROBE_PERIOD_MS, QUEUE_DELAY_FRACTION,
    RELAXED_TARGET_FACTOR, SLOW_PROBE_PERIOD_MS,
};

/// The weights of one sample and of one window in the estimate of the unloaded latency.
const SAMPLE_WEIGHT: f64 = 1.0 / 256.0;
const MAX_WINDOW_WEIGHT: f64 = 0.25;
/// A probe has few samples, so it changes the estimate only if they differ by this factor.
const PROBE_TOLERANCE_FACTOR: f64 = 1.25;
/// A write waits for CPUs up to this many times as long as a read.
const READ_LATENCY_FACTOR: u32 = 2;
/// While shedding, the limit grows with this time constant, plus a multiple of the time that clients take to send
/// a body. Read-backs and deletions add their load only some time after an upload.
const SHEDDING_GROWTH_DURATION: Duration = Duration::from_millis(250);
/// A part of the wait for a slot adds to the target, so that the gateway with the longest queue
/// gains share from the others.
const SLOT_WAIT_DIVISOR: u32 = 12;
const MAX_GROWTH_FACTOR: f64 = 2.0;
/// An unreached limit stays this far above the load, so that a spike passes without a delay.
const HEADROOM_FACTOR: usize = 4;

/// One completed request or chunk.
pub struct Sample {
    pub start: Instant,
    /// Excludes waits for admission and for the client.
    pub latency: Duration,
    /// The part of `latency` that the length of a large chunk may explain.
    pub size_allowance: Duration,
    pub waits: Waits,
}

/// The time before the cluster's work started.
#[derive(Default, Clone, Copy)]
pub struct Waits {
    pub client: Duration,
    pub slot: Duration,
}

/// What the gate observed during a window.
#[derive(Default, Clone, Copy)]
pub struct WindowLoad {
    pub peak_load: usize,
    /// Whether the gate was shedding, or had a queue throughout.
    pub is_saturated: bool,
    pub is_shedding: bool,
    /// The recent latency of reads, if this window is of writes.
    pub read_latency: Duration,
}

#[derive(Clone, Copy)]
enum ProbeState {
    Idle,
    Scheduled { start: Instant },
    Running,
}

/// The highest recent median latency of reads. A value halves each second.
pub struct ReadLatency {
    latency: Duration,
    recorded_at: Instant,
}

impl ReadLatency {
    pub fn new() -> Self {
        Self { latency: Duration::ZERO, recorded_at: Instant::now() }
    }

    pub fn get_latency(&self, now: Instant) -> Duration {
        self.latency.mul_f64((-(now - self.recorded_at).as_secs_f64()).exp2())
    }

    pub fn record_latency(&mut self, latency: Duration, now: Instant) {
        *self = Self { latency: latency.max(self.get_latency(now)), recorded_at: now };
    }
}

pub struct AdaptiveLimit {
    limit: usize,
    min_queue_delay: Duration,
    /// `None` until the first window ends.
    unloaded_latency: Option<Duration>,
    was_unloaded: bool,
    was_late: bool,
    probe: ProbeState,
    /// Work that started earlier met a queue from before a probe's start or end.
    min_sample_start: Instant,
    window_start: Instant,
    window_duration: Duration,
    latencies: Vec<Duration>,
    total_waits: Waits,
}

impl AdaptiveLimit {
    pub fn new(min_queue_delay: Duration) -> Self {
        let now = Instant::now();
        Self {
            limit: INITIAL_LIMIT,
            min_queue_delay,
            unloaded_latency: None,
            was_unloaded: false,
            was_late: false,
            probe: ProbeState::Idle,
            min_sample_start: now,
            window_start: now,
            window_duration: MIN_WINDOW_DURATION,
            latencies: Vec::new(),
            total_waits: Waits::default(),
        }
    }

    pub fn get_limit(&self) -> usize {
        match self.probe {
            ProbeState::Running => self.limit / PROBE_LIMIT_DIVISOR,
            ProbeState::Idle | ProbeState::Scheduled { .. } => self.limit,
        }
    }

    pub fn get_target_latency(&self) -> Duration {
        let unloaded_latency = self.unloaded_latency.unwrap_or_default();
        MAX_TARGET_LATENCY.min(
            unloaded_latency
                + unloaded_latency.mul_f64(QUEUE_DELAY_FRACTION).max(self.min_queue_delay),
        )
    }

    /// Returns whether the window is complete, so that [`Self::finish_window`] must be called.
    pub fn record_sample(&mut self, sample: Sample, now: Instant) -> bool {
        if let ProbeState::Scheduled { start } = self.probe
            && now >= start
        {
            // After an idle period, the other gateways are no longer probing.
            let is_on_time = now < start + MAX_WINDOW_DURATION;
            self.probe = if is_on_time { ProbeState::Running } else { ProbeState::Idle };
            self.min_sample_start = now;
            self.start_window(now);
        }
        if sample.start < self.min_sample_start {
            return false;
        }
        if self.unloaded_latency.is_none() && self.latencies.is_empty() {
            // The first requests to finish are the fastest, and would give too low an estimate.
            self.window_start = now;
            self.window_duration =
                (sample.latency / 2).clamp(MIN_WINDOW_DURATION, MAX_WINDOW_DURATION);
        }
        let min_latency = sample.latency.min(self.unloaded_latency.unwrap_or(Duration::MAX));
        self.latencies.push(sample.latency.saturating_sub(sample.size_allowance).max(min_latency));
        self.total_waits.client += sample.waits.client;
        self.total_waits.slot += sample.waits.slot;
        let has_elapsed = |duration| now >= self.window_start + duration;
        self.latencies.len() >= MIN_WINDOW_SAMPLE_COUNT
            && match self.probe {
                ProbeState::Running => {
                    self.latencies.len() >= self.get_limit().max(MIN_PROBE_SAMPLE_COUNT)
                        || has_elapsed(3 * self.window_duration)
                }
                ProbeState::Idle | ProbeState::Scheduled { .. } => {
                    has_elapsed(self.window_duration)
                }
            }
    }

    /// Returns the window's median latency.
    pub fn finish_window(&mut self, load: WindowLoad, now: Instant, unix_time_ms: u64) -> Duration {
        let sample_count = self.latencies.len();
        let latency = *self.latencies.select_nth_unstable(sample_count / 2).1;
        if let ProbeState::Running = self.probe {
            self.finish_probe(latency, load, now);
        } else {
            self.update_unloaded_latency(latency, load);
            let target_latency = self.choose_window_target(latency, load);
            self.update_limit(latency, target_latency, load);
            self.window_duration = latency.clamp(MIN_WINDOW_DURATION, MAX_WINDOW_DURATION);
            self.probe = self.schedule_probe(latency, target_latency, load, now, unix_time_ms);
        }
        self.start_window(now);
        latency
    }

    /// A probe is needed only while the target is what holds the limit down.
    fn schedule_probe(
        &self,
        latency: Duration,
        target_latency: Duration,
        load: WindowLoad,
        now: Instant,
        unix_time_ms: u64,
    ) -> ProbeState {
        let is_limiting = match load.is_saturated {
            true => latency.mul_f64(PROBE_TOLERANCE_FACTOR) > target_latency,
            false => latency > target_latency && 2 * load.peak_load >= self.limit,
        };
        if !is_limiting || latency > MIN_COLLAPSED_LATENCY {
            return ProbeState::Idle;
        }
        let period_ms = match self.get_target_latency() < MIN_SLOW_TARGET_LATENCY {
            true => PROBE_PERIOD_MS,
            false => SLOW_PROBE_PERIOD_MS,
        };
        ProbeState::Scheduled {
            start: now + Duration::from_millis(period_ms - unix_time_ms % period_ms),
        }
    }

    fn start_window(&mut self, now: Instant) {
        self.latencies.clear();
        self.total_waits = Waits::default();
        self.window_start = now;
    }

    /// Refusals, read-backs and reclamation still compete for CPUs during a probe. They delay the
    /// median much more than the fastest request, so only that one can raise the estimate. Reads
    /// wait for the same CPUs but for no sync, so their latency is deducted from it, unless the
    /// probe's load is insignificant. Otherwise a gateway that sheds while other gateways keep the
    /// index slow would refuse nearly all uploads until their load falls.
    fn finish_probe(&mut self, latency: Duration, load: WindowLoad, now: Instant) {
        let estimate = self.unloaded_latency.unwrap_or(latency);
        let min_latency = self.latencies.iter().copied().min().unwrap_or(latency);
        let min_latency = match self.limit / PROBE_LIMIT_DIVISOR < MIN_SIGNIFICANT_LOAD {
            true => min_latency,
            false => min_latency.saturating_sub(READ_LATENCY_FACTOR * load.read_latency),
        };
        if latency.mul_f64(PROBE_TOLERANCE_FACTOR) < estimate {
            self.unloaded_latency = Some(latency);
        } else if min_latency > estimate.mul_f64(PROBE_TOLERANCE_FACTOR) {
            // The further the fastest request exceeds the estimate, the more credible the median is.
            self.unloaded_latency = Some(latency.min(2 * min_latency - estimate));
        }
        (self.probe, self.min_sample_start) = (ProbeState::Idle, now + latency);
    }

    fn update_unloaded_latency(&mut self, latency: Duration, load: WindowLoad) {
        // A window's requests started during the previous one, so both must be unloaded.
        let is_unloaded = load.peak_load < MIN_SIGNIFICANT_LOAD && !load.is_saturated;
        let is_unloaded = std::mem::replace(&mut self.was_unloaded, is_unloaded) && is_unloaded;
        let estimate = self.unloaded_latency.get_or_insert(latency);
        if is_unloaded || latency < *estimate {
            let weight = MAX_WINDOW_WEIGHT.min(self.latencies.len() as f64 * SAMPLE_WEIGHT);
            *estimate = estimate.mul_f64(1.0 - weight) + latency.mul_f64(weight);
        }
    }

    fn compute_mean_waits(&self) -> Waits {
        let sample_count = self.latencies.len() as u32;
        Waits {
            client: self.total_waits.client / sample_count,
            slot: self.total_waits.slot / sample_count,
        }
    }

    /// Until there is a backlog, a queue is better in the cluster, where it makes batches larger.
    fn choose_window_target(&self, latency: Duration, load: WindowLoad) -> Duration {
        let has_backlog = load.is_shedding || self.compute_mean_waits().slot > latency / 2;
        let factor = if has_backlog { 1 } else { RELAXED_TARGET_FACTOR };
        MAX_TARGET_LATENCY.min(self.get_target_latency() * factor)
    }

    fn update_limit(&mut self, latency: Duration, target_latency: Duration, load: WindowLoad) {
        let (limit, peak_load) = (self.limit as f64, load.peak_load as f64);
        let Waits { client: mean_client_wait, slot: mean_slot_wait } = self.compute_mean_waits();
        let target_latency = target_latency + mean_slot_wait / SLOT_WAIT_DIVISOR;
        let ratio = target_latency.div_duration_f64(latency).min(MAX_GROWTH_FACTOR);
        let desired_limit = peak_load * ratio + 2.0 * peak_load.sqrt();
        let is_reached = load.peak_load >= self.limit;
        let was_late = std::mem::replace(&mut self.was_late, ratio < 1.0);
        let new_limit = if was_late && latency > MIN_COLLAPSED_LATENCY {
            // Timeouts hide how long the queue is, and work that times out is wasted.
            limit.min(peak_load) * ratio / 2.0
        } else if ratio < 1.0 && !is_reached {
            // A stall must not cut the limit below a load that the cluster was handling.
            limit.min((limit * ratio).max(1.25 * peak_load))
        } else if ratio < 1.0 && desired_limit < limit {
            // One slightly slow window may be noise.
            desired_limit + (limit - desired_limit) * ratio.min(0.5)
        } else if load.is_shedding {
            // Unless bodies are waiting, a higher limit adds load only after new ones have arrived.
            let client_lag =
                if mean_slot_wait < latency { 4 * mean_client_wait } else { Duration::ZERO };
            let lag = self.window_duration + SHEDDING_GROWTH_DURATION + client_lag;
            limit + (desired_limit - limit).max(0.0) * self.window_duration.div_duration_f64(lag)
        } else if is_reached {
            desired_limit
        } else {
            let idle_limit = (limit * ratio).min(INITIAL_LIMIT as f64);
            limit.max(idle_limit).max((HEADROOM_FACTOR * load.peak_load) as f64)
        };
        self.limit = MIN_LIMIT.max(new_limit.round() as usize);
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn slow_probe_raises_the_target_only_if_reads_are_fast() {
    for (read_latency_ms, is_raised) in [(3, true), (90, false)] {
        let mut limit = AdaptiveLimit::new(Duration::ZERO);
        limit.unloaded_latency = Some(Duration::from_millis(30));
        let (initial_target, latency) = (limit.get_target_latency(), Duration::from_millis(200));
        limit.latencies.push(latency);
        let read_latency = Duration::from_millis(read_latency_ms);
        limit.finish_probe(
            latency,
            WindowLoad { read_latency, ..Default::default() },
            Instant::now(),
        );
        assert_eq!(limit.get_target_latency() > initial_target, is_raised);
    }
}

/// The latency rises from 45 to 120 ms whatever this gateway admits, and reads are slow too.
#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn limit_recovers_from_a_latency_that_other_gateways_cause() {
    const DEMANDED_LOAD: usize = 240;
    let (latency, start) = (Duration::from_millis(120), Instant::now());
    let mut limit = AdaptiveLimit::new(Duration::from_millis(20));
    limit.unloaded_latency = Some(Duration::from_millis(45));
    limit.limit = DEMANDED_LOAD / 2;
    let mut now = start;
    while now < start + Duration::from_secs(10) {
        let peak_load = limit.get_limit().min(DEMANDED_LOAD);
        let is_shedding = peak_load < DEMANDED_LOAD;
        let load = WindowLoad {
            peak_load,
            is_saturated: is_shedding,
            is_shedding,
            read_latency: latency / 2,
        };
        now += latency / peak_load as u32;
        let (size_allowance, waits) = (Duration::ZERO, Waits::default());
        if limit.record_sample(Sample { start: now - latency, latency, size_allowance, waits }, now)
        {
            limit.finish_window(load, now, (now - start).as_millis() as u64);
        }
    }
    assert!(limit.get_limit() >= DEMANDED_LOAD, "limit={}", limit.get_limit());
}
