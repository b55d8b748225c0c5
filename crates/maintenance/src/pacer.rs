//! Spreads background work evenly over time. Unused time does not accumulate into a burst.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// The rate never falls below this fraction, so that a saturated cluster still regains redundancy.
const MAX_SLOWDOWN: f64 = 8.0;

pub struct Pacer {
    units_per_second: f64,
    slowdown: Mutex<f64>,
    next_start: Mutex<Instant>,
}

impl Pacer {
    pub fn new(units_per_second: u64) -> Self {
        Self {
            units_per_second: units_per_second as f64,
            slowdown: Mutex::new(1.0),
            next_start: Mutex::new(Instant::now()),
        }
    }

    /// Adjusts the rate until about one operation in ten is late.
    pub fn record_operation(&self, is_late: bool) {
        let mut slowdown = self.slowdown.lock();
        *slowdown = (*slowdown * if is_late { 1.05 } else { 0.995 }).clamp(1.0, MAX_SLOWDOWN);
    }

    /// Starts no further units for `duration`.
    pub fn pause(&self, duration: Duration) {
        let mut next_start = self.next_start.lock();
        *next_start = (Instant::now() + duration).max(*next_start);
    }

    /// Waits until the time reserved by earlier calls has passed, and reserves that of `unit_count`.
    pub async fn consume_units(&self, unit_count: u64) {
        let seconds = unit_count as f64 * *self.slowdown.lock() / self.units_per_second;
        let start = {
            let mut next_start = self.next_start.lock();
            let start = Instant::now().max(*next_start);
            *next_start = start + Duration::from_secs_f64(seconds);
            start
        };
        sleep_until(start).await;
    }
}
