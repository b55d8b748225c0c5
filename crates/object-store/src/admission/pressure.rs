//! Measures how much of the demand a gate leaves unserved. Performs no I/O.
//!
//! Long queues in the cluster make large batches, and so serve the most. That is worth its latency only
//! if it serves everyone. So every tolerated delay falls continuously as the pressure rises from 0 to 1.
//!
//! The pressure is 1 at an unserved fraction that exceeds the throughput which short queues cost. So the
//! refusals that a short delay causes cannot keep it that short on all gateways.

use std::time::Duration;

use crate::thresholds::{
    DEMAND_NOISE_FACTOR, DEMAND_TIME_CONSTANT, EARLIER_DEMAND_TIME_FACTOR, MAX_BURST_SECONDS,
    MAX_STANDING_BACKLOG_CHANGE, MAX_WINDOW_WEIGHT, MIN_STANDING_BACKLOG, QueueDelays,
    UNSERVED_FRACTION_AT_MIN_DELAY,
};

/// The requests of one window.
#[derive(Default, Clone, Copy)]
pub struct Demand {
    /// Excludes retries: refusals cause them, so they would keep an overload going.
    pub requested_count: usize,
    /// The slots released, less those that admitted uploads asked for again for a chunk.
    pub released_count: isize,
}

pub struct DemandWindow {
    pub demand: Demand,
    pub duration: Duration,
    /// The mean wait at the gate of the requests that completed.
    pub slot_wait: Duration,
    pub is_shedding: bool,
    pub has_quiet_key: bool,
    /// If the cluster has none, requests wait only because the limit is still growing.
    pub has_cluster_queues: bool,
}

/// Rates are moving averages, per second.
#[derive(Default)]
pub struct PressureMeter {
    requested_rate: f64,
    /// The same over a longer time.
    earlier_requested_rate: f64,
    /// Requests less completions.
    excess_rate: f64,
    /// The excess since requests began to wait, in seconds of demand.
    backlog_seconds: f64,
    /// The fraction of the time in which a quiet key met a backlog of constant length. That is a fixed
    /// number of clients, who can wait at the gate instead of delaying the quiet key in the cluster.
    standing_backlog_fraction: f64,
}

impl PressureMeter {
    pub fn record_window(&mut self, window: DemandWindow) {
        let DemandWindow { demand, duration, slot_wait, is_shedding, has_quiet_key, .. } = window;
        let weight = duration.div_duration_f64(DEMAND_TIME_CONSTANT).min(MAX_WINDOW_WEIGHT);
        let update_average =
            |average: &mut f64, value: f64| *average += weight * (value - *average);

        let requested_rate = demand.requested_count as f64 / duration.as_secs_f64();
        let excess_rate = requested_rate - demand.released_count as f64 / duration.as_secs_f64();
        update_average(&mut self.requested_rate, requested_rate);
        update_average(&mut self.excess_rate, excess_rate);
        self.earlier_requested_rate +=
            weight / EARLIER_DEMAND_TIME_FACTOR * (requested_rate - self.earlier_requested_rate);

        if window.has_cluster_queues && (is_shedding || !slot_wait.is_zero()) {
            let excess_fraction = self.compute_demand_fraction(excess_rate).min(1.0);
            let growth_seconds = excess_fraction * weight * DEMAND_TIME_CONSTANT.as_secs_f64();
            self.backlog_seconds =
                (self.backlog_seconds + growth_seconds).clamp(0.0, 3.0 * MAX_BURST_SECONDS);
        } else {
            update_average(&mut self.backlog_seconds, 0.0);
        }

        let has_standing_backlog = !is_shedding
            && slot_wait > MIN_STANDING_BACKLOG
            && self.excess_rate.abs() < MAX_STANDING_BACKLOG_CHANGE * self.requested_rate;
        let delays_quiet_key = has_standing_backlog && has_quiet_key;
        update_average(&mut self.standing_backlog_fraction, delays_quiet_key.into());
    }

    pub fn compute_pressure(&self) -> f64 {
        // All gateways see the demand fall, and return to long queues together. One that stayed
        // behind would bear the whole cost of the short queues, and so keep its pressure.
        let demand_drop =
            self.compute_demand_fraction(self.earlier_requested_rate) - DEMAND_NOISE_FACTOR;
        let unserved_fraction =
            self.compute_demand_fraction(self.excess_rate) - demand_drop.max(0.0);
        let max_pressure = self.backlog_seconds / MAX_BURST_SECONDS - 1.0;
        // A backlog that is draining looks constant in some windows, but not in half of them.
        let min_pressure = (2.0 * self.standing_backlog_fraction - 1.0).max(0.0);
        (unserved_fraction / UNSERVED_FRACTION_AT_MIN_DELAY)
            .min(max_pressure)
            .max(min_pressure)
            .min(1.0)
    }

    fn compute_demand_fraction(&self, rate: f64) -> f64 {
        rate / self.requested_rate.max(1.0)
    }
}

/// Interpolates geometrically, from `delays.max` at a `pressure` of 0 to `delays.min` at 1.
pub fn scale_delay(delays: QueueDelays, pressure: f64) -> Duration {
    delays.max.mul_f64(delays.min.div_duration_f64(delays.max).powf(pressure))
}
