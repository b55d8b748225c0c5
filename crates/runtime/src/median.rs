//! An estimate of the median of recent durations, in one word.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// A sample moves the estimate by at most its current value divided by this.
const STEP_DIVISOR: u64 = 32;

/// Steps toward each sample by a fixed ratio, which converges on the median and ignores outliers.
/// Concurrent updates may overwrite one another. By default, the first sample is the estimate.
#[derive(Debug, Default)]
pub struct RunningMedian {
    /// 0 only before the first sample.
    median_us: AtomicU64,
}

impl RunningMedian {
    pub fn new(initial_estimate: Duration) -> Self {
        let median = Self::default();
        median.record_sample(initial_estimate);
        median
    }

    /// Returns zero before the first sample.
    pub fn get(&self) -> Duration {
        Duration::from_micros(self.median_us.load(Relaxed))
    }

    pub fn record_sample(&self, sample: Duration) {
        let sample_us = (sample.as_micros() as u64).max(1);
        let median_us = match self.median_us.load(Relaxed) {
            0 => sample_us,
            median_us => {
                let step_us = 1 + median_us / STEP_DIVISOR;
                sample_us.clamp(median_us - step_us, median_us + step_us)
            }
        };
        self.median_us.store(median_us, Relaxed);
    }
}

#[cfg(test)]
#[test]
fn estimate_starts_at_the_first_sample_and_follows_the_median() {
    let median = RunningMedian::default();
    assert_eq!(median.get(), Duration::ZERO);
    median.record_sample(Duration::from_millis(80));
    assert_eq!(median.get(), Duration::from_millis(80));
    for sample_ms in [1, 5, 9000].repeat(1000) {
        median.record_sample(Duration::from_millis(sample_ms));
    }
    assert!((4800..5400).contains(&median.get().as_micros()), "{median:?}");
}
