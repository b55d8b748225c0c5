//! Decides how many workers are active. Performs no I/O.

use std::time::Duration;

/// Workers are added when the process uses more than this fraction of a core per active worker.
const MAX_UTILIZATION: f64 = 0.8;
/// One is removed when the others would have stayed below this for [`SHRINK_DELAY`].
const TARGET_UTILIZATION: f64 = 0.7;
const SHRINK_DELAY: Duration = Duration::from_millis(400);

/// What a gateway used during one period.
#[derive(Default, Clone, Copy)]
pub struct Usage {
    pub elapsed_time: Duration,
    pub cpu_time: Duration,
    /// The time that workers ran or waited for a core.
    pub busy_time: Duration,
}

impl Usage {
    fn count_needed_workers(self, utilization: f64) -> usize {
        (self.cpu_time.div_duration_f64(self.elapsed_time) / utilization).ceil() as usize
    }
}

pub struct Scaler {
    max_count: usize,
    pub active_count: usize,
    /// Since the last decision.
    window: Usage,
}

impl Scaler {
    pub fn new(max_count: usize) -> Self {
        Self { max_count, active_count: 1, window: Usage::default() }
    }

    pub fn record_interval(&mut self, mut usage: Usage) {
        // A worker that shares its core never reaches `MAX_UTILIZATION`. But counting all waits for
        // a core would activate every worker, so they can activate only a quarter, or two.
        let max_busy_cores = self.max_count.div_ceil(4).max(2) as f64 * TARGET_UTILIZATION;
        let counted_busy_time = usage.busy_time.min(usage.elapsed_time.mul_f64(max_busy_cores));
        usage.cpu_time = usage.cpu_time.max(counted_busy_time);
        self.window.elapsed_time += usage.elapsed_time;
        self.window.cpu_time += usage.cpu_time;
        let needed_count = usage.count_needed_workers(MAX_UTILIZATION);
        if needed_count > self.active_count {
            self.active_count = needed_count.min(self.max_count);
            self.window = Usage::default();
        } else if self.window.elapsed_time >= SHRINK_DELAY {
            let window = std::mem::take(&mut self.window);
            let needed_count = window.count_needed_workers(TARGET_UTILIZATION);
            self.active_count -= usize::from(needed_count.max(1) < self.active_count);
        }
    }
}

#[cfg(test)]
#[test]
fn worker_count_follows_the_load_and_contention_activates_only_a_quarter() {
    let elapsed_time = Duration::from_millis(40);
    let mut scaler = Scaler::new(16);
    // The load needs `core_count` cores, and a thread gets at most `core_share` of one.
    for (core_count, core_share, interval_count, expected_count) in [
        (4.5, 1.0, 5, 6),
        (9.0, 0.7, 99, 6),
        (99.0, 1.0, 5, 16),
        (0.0, 1.0, 150, 1),
        (9.0, 0.3, 99, 4),
    ] {
        for _ in 0..interval_count {
            let used_core_count = f64::min(core_count, scaler.active_count as f64 * core_share);
            let cpu_time = elapsed_time.mul_f64(used_core_count);
            let busy_time = cpu_time.div_f64(core_share);
            scaler.record_interval(Usage { elapsed_time, cpu_time, busy_time });
        }
        assert_eq!(scaler.active_count, expected_count, "core_count={core_count}");
    }
}
