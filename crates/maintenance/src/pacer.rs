//! Spreads background work evenly over time. Idle time earns no burst.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

pub struct Pacer {
    units_per_second: f64,
    next_start: Mutex<Instant>,
}

impl Pacer {
    pub fn new(units_per_second: u64) -> Self {
        Self { units_per_second: units_per_second as f64, next_start: Mutex::new(Instant::now()) }
    }

    /// Waits until all earlier units have had their time.
    pub async fn consume_units(&self, unit_count: u64) {
        let start = {
            let mut next_start = self.next_start.lock();
            let start = Instant::now().max(*next_start);
            *next_start =
                start + Duration::from_secs_f64(unit_count as f64 / self.units_per_second);
            start
        };
        sleep_until(start).await;
    }
}
