//! Compares a gateway's demand with what the cluster can serve. Performs no I/O.
//!
//! An overload is a demand above the highest recent throughput, which includes one with full queues.
//! So a load that longer queues and larger batches would sustain is none, and neither is a load that
//! the cluster served before one of its disks became slow.

use std::time::Duration;

use tokio::time::Instant;

use crate::thresholds::{
    MAX_BURST_DURATION, MIN_OVERLOAD_THROUGHPUT_FRACTION, OVERLOAD_DEMAND_FACTOR,
    PEAK_TIME_CONSTANT, RATE_TIME_CONSTANT,
};

/// The minimum rate applies while the throughput is below this multiple of it.
const MIN_RATE_MARGIN: f64 = 1.25;

/// Events per second, with exponentially less weight on older intervals.
#[derive(Default)]
struct RateMeter {
    weighted_rate: f64,
    /// Approaches 1 as the meter gets older.
    total_weight: f64,
}

impl RateMeter {
    fn record_interval(&mut self, count: usize, duration: Duration) {
        let weight = 1.0 - (-duration.div_duration_f64(RATE_TIME_CONSTANT)).exp();
        self.weighted_rate += weight * (count as f64 / duration.as_secs_f64() - self.weighted_rate);
        self.total_weight += weight * (1.0 - self.total_weight);
    }

    fn get_rate(&self) -> f64 {
        self.weighted_rate / self.total_weight.max(f64::MIN_POSITIVE)
    }
}

/// What the limit observed during one window.
pub struct CapacitySample {
    pub success_count: usize,
    pub duration: Duration,
    /// Whether the latency was near the longest that the gate allows.
    pub has_full_queues: bool,
    /// Whether the limit had to exceed its latency target to keep [`Capacity::get_min_rate`].
    pub is_at_min_rate: bool,
    pub is_shedding: bool,
    pub latency: Duration,
}

pub struct Capacity {
    demand: RateMeter,
    demand_interval_start: Instant,
    first_attempt_count: usize,
    throughput: RateMeter,
    /// The throughput when the cluster's queues were last full.
    capacity: Option<f64>,
    /// Decays only while nothing is refused, so a slow disk or a stall does not lower it.
    pub peak_throughput: f64,
    /// The latency that remained at the minimum rate, and so is no queue of this gateway's.
    pub residual_latency: Duration,
    /// For how long the queues have been full with the demand above the peak, and for how long the
    /// limit has been at the minimum rate. Each shrinks while its condition is false.
    excess_duration: Duration,
    min_rate_duration: Duration,
}

impl Capacity {
    pub fn new() -> Self {
        Self {
            demand: RateMeter::default(),
            demand_interval_start: Instant::now(),
            first_attempt_count: 0,
            throughput: RateMeter::default(),
            capacity: None,
            peak_throughput: 0.0,
            residual_latency: Duration::ZERO,
            excess_duration: Duration::ZERO,
            min_rate_duration: Duration::ZERO,
        }
    }

    /// Retries are no demand: refusals cause them, so they would keep an overload going.
    pub fn record_arrival(&mut self, is_retry: bool, now: Instant) {
        self.first_attempt_count += usize::from(!is_retry);
        let duration = now - self.demand_interval_start;
        if duration >= RATE_TIME_CONSTANT / 10 {
            self.demand.record_interval(std::mem::take(&mut self.first_attempt_count), duration);
            self.demand_interval_start = now;
        }
    }

    pub fn record_window(&mut self, sample: CapacitySample) {
        let CapacitySample {
            success_count,
            duration,
            has_full_queues,
            is_at_min_rate,
            is_shedding,
            latency,
        } = sample;
        self.throughput.record_interval(success_count, duration);
        let throughput = self.throughput.get_rate();
        let decay = (-duration.div_duration_f64(PEAK_TIME_CONSTANT)).exp();
        if !is_shedding {
            self.peak_throughput *= decay;
        }
        self.peak_throughput = self.peak_throughput.max(throughput);
        // A long window is a stall, which says nothing about the load.
        let step = duration.min(RATE_TIME_CONSTANT / 2);
        let extend_duration = |total: Duration, condition: bool| {
            if condition {
                MAX_BURST_DURATION.min(total + step)
            } else {
                total.saturating_sub(step)
            }
        };
        self.min_rate_duration =
            extend_duration(self.min_rate_duration, is_at_min_rate && !has_full_queues);
        if self.min_rate_duration >= RATE_TIME_CONSTANT {
            self.min_rate_duration = Duration::ZERO;
            self.residual_latency = latency;
        }
        self.residual_latency = latency.min(self.residual_latency.mul_f64(decay));
        if has_full_queues {
            self.capacity = Some(throughput);
        }
        self.excess_duration =
            extend_duration(self.excess_duration, has_full_queues && self.is_exceeded());
    }

    /// Whether the demand has exceeded the capacity for longer than a burst affects its average.
    pub fn has_lasting_excess(&self) -> bool {
        self.excess_duration >= MAX_BURST_DURATION
    }

    pub fn get_throughput(&self) -> f64 {
        self.throughput.get_rate()
    }

    pub fn is_exceeded(&self) -> bool {
        self.capacity.is_some()
            && self.demand.get_rate() > self.peak_throughput * OVERLOAD_DEMAND_FACTOR
    }

    /// The throughput that is kept even if the latency then misses its target. Zero while the
    /// throughput is well above that, so that a queue can drain at once.
    pub fn get_min_rate(&self) -> f64 {
        let min_rate = self.capacity.unwrap_or_default() * MIN_OVERLOAD_THROUGHPUT_FRACTION;
        if self.throughput.get_rate() < MIN_RATE_MARGIN * min_rate { min_rate } else { 0.0 }
    }
}
