//! Periods and rates. Safety depends on none of them.

use std::time::Duration;

const DAY: Duration = Duration::from_secs(24 * 3600);

#[derive(Debug, Clone, Copy)]
pub struct MaintenanceOptions {
    /// How often an idle worker looks for work, and the first delay after a failure.
    pub poll_interval: Duration,
    /// The time that PUTs get to commit their locations before a fence rejects them.
    pub fence_delay: Duration,
    /// Unreferenced bytes are physically erased within this time.
    pub erasure_period: Duration,
    /// Every record and every index entry is verified once in this time.
    pub scrub_period: Duration,
    /// A disk is reclaimed while more than this fraction of its allocated bytes is dead.
    pub max_dead_fraction: f64,
    /// The limit for one node on the bytes read to repair, drain and rebalance. Must be positive.
    pub repair_bytes_per_second: u64,
    /// The limit for one disk on the bytes read by periodic and requested passes. Must be positive.
    pub scrub_bytes_per_second: u64,
}

impl Default for MaintenanceOptions {
    fn default() -> Self {
        Self {
            poll_interval: Duration::from_millis(250),
            fence_delay: Duration::from_secs(2),
            erasure_period: 7 * DAY,
            scrub_period: 30 * DAY,
            max_dead_fraction: 0.2,
            repair_bytes_per_second: 200 << 20,
            scrub_bytes_per_second: 50 << 20,
        }
    }
}

impl MaintenanceOptions {
    /// Doubles with each consecutive failure, up to 4,096 poll intervals.
    pub(crate) fn compute_retry_delay(&self, failure_count: u32) -> Duration {
        self.poll_interval * (1 << failure_count.min(12))
    }
}
