//! Gives admitted requests priority over refusals when the gateway is short of CPU time.
//!
//! A refusal is cheap but not free, and clients that retry multiply refusals until they fill the
//! run queue. A connection sends nothing while it waits for a response, so each refusal is delayed
//! by a multiple of the scheduling delay. With idle CPUs that is one timer tick.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// A refused connection is runnable for about one part in this many of its time.
const DELAY_FACTOR: u32 = 24;
const MAX_DELAY: Duration = Duration::from_secs(1);
const TIMER_TICK: Duration = Duration::from_millis(1);
const SMOOTHING_DURATION: Duration = Duration::from_millis(200);

pub struct RefusalPacer(Mutex<Estimate>);

struct Estimate {
    scheduling_delay: Duration,
    updated_at: Instant,
}

impl RefusalPacer {
    pub fn new() -> Self {
        Self(Mutex::new(Estimate { scheduling_delay: Duration::ZERO, updated_at: Instant::now() }))
    }

    /// Returns when the request that began at `start` should be refused.
    pub async fn delay_refusal(&self, start: Instant) {
        let now = Instant::now();
        let due_time = (start + self.compute_delay(now)).max(now + TIMER_TICK);
        sleep_until(due_time).await;
        // Rounding alone makes a timer up to two ticks late.
        self.record_scheduling_delay(due_time.elapsed().saturating_sub(2 * TIMER_TICK));
    }

    fn compute_delay(&self, now: Instant) -> Duration {
        let estimate = self.0.lock();
        let is_stale = now > estimate.updated_at + MAX_DELAY;
        if is_stale {
            Duration::ZERO
        } else {
            MAX_DELAY.min(estimate.scheduling_delay * DELAY_FACTOR)
        }
    }

    fn record_scheduling_delay(&self, delay: Duration) {
        let (mut estimate, now) = (self.0.lock(), Instant::now());
        let weight = (now - estimate.updated_at).div_duration_f64(SMOOTHING_DURATION).min(0.5);
        let scheduling_delay =
            estimate.scheduling_delay.mul_f64(1.0 - weight) + delay.mul_f64(weight);
        *estimate = Estimate { scheduling_delay, updated_at: now };
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn refusals_are_delayed_only_while_tasks_are_and_at_most_by_max_delay() {
    let pacer = RefusalPacer::new();
    let measure_delay = async || {
        let start = Instant::now();
        pacer.delay_refusal(start).await;
        start.elapsed()
    };
    assert_eq!(measure_delay().await, TIMER_TICK);
    sleep_until(Instant::now() + SMOOTHING_DURATION).await;
    pacer.record_scheduling_delay(Duration::from_secs(1));
    assert_eq!(measure_delay().await, MAX_DELAY);
    sleep_until(Instant::now() + 2 * MAX_DELAY).await;
    assert_eq!(measure_delay().await, TIMER_TICK);
}
