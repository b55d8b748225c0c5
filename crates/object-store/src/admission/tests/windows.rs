//! Single windows of saturated or cold clusters, whose noise the model lacks.

use tokio::time::Instant;

use super::model::convert_ms;
use crate::admission::limit::{AdaptiveLimit, Sample, Waits, WindowLoad};
use crate::admission::pressure::{Demand, DemandWindow, PressureMeter};
use crate::thresholds::{IDLE_LIMIT, UPLOAD_QUEUE_DELAYS};

/// Returns a new limit after one window, in which all slots were in use and requests waited.
fn run_full_window(base_latency_ms: u64, latency_ms: u64) -> AdaptiveLimit {
    let mut limit = AdaptiveLimit::new(UPLOAD_QUEUE_DELAYS);
    let now = Instant::now() + convert_ms(50);
    let sample = Sample {
        latency: convert_ms(latency_ms),
        size_allowance: convert_ms(0),
        slot_count: 1,
        has_timed_out: false,
        load: limit.get_limit(),
        waits: Waits { slot: convert_ms(100), ..Waits::default() },
    };
    limit.record_sample(sample, now);
    let load = WindowLoad {
        base_latency: convert_ms(base_latency_ms),
        demand: Demand::default(),
        is_shedding: false,
        has_quiet_key: false,
    };
    limit.finish_window(load, now);
    limit
}

#[test]
fn one_fast_window_does_not_admit_the_whole_backlog() {
    assert_eq!(run_full_window(26, 50).get_limit(), (1.5 * IDLE_LIMIT) as usize);
}

#[test]
fn request_may_wait_for_the_time_that_the_measured_latency_leaves() {
    assert_eq!(run_full_window(700, 400).get_max_wait(), convert_ms(900));
}

#[test]
fn one_stall_causes_no_pressure_even_after_a_refusal() {
    let mut meter = PressureMeter::default();
    meter.record_window(DemandWindow {
        demand: Demand { requested_count: 1400, released_count: 8 },
        duration: convert_ms(1400),
        slot_wait: convert_ms(0),
        is_shedding: true,
        has_cluster_queues: true,
        has_quiet_key: false,
    });
    assert_eq!(meter.compute_pressure(), 0.0);
}

#[test]
fn backlog_causes_pressure_only_if_the_cluster_has_queues() {
    for (has_cluster_queues, expected_pressure) in [(false, 0.0), (true, 1.0)] {
        let mut meter = PressureMeter::default();
        for _ in 0..10 {
            meter.record_window(DemandWindow {
                demand: Demand { requested_count: 350, released_count: 100 },
                duration: convert_ms(100),
                slot_wait: convert_ms(400),
                is_shedding: false,
                has_quiet_key: false,
                has_cluster_queues,
            });
        }
        assert_eq!(meter.compute_pressure(), expected_pressure);
    }
}

/// On saturated cores, requests complete in bursts, and some windows look idle.
fn measure_max_pressure(released_counts: [isize; 2]) -> f64 {
    let mut meter = PressureMeter::default();
    let pressures = (0..200).map(|window_index| {
        let is_saturated = window_index % 3 != 0;
        meter.record_window(DemandWindow {
            demand: Demand {
                requested_count: 100,
                released_count: released_counts[window_index % 2],
            },
            duration: convert_ms(50),
            slot_wait: convert_ms(if is_saturated { 100 } else { 0 }),
            is_shedding: false,
            has_cluster_queues: true,
            has_quiet_key: false,
        });
        meter.compute_pressure()
    });
    pressures.fold(0.0, f64::max)
}

#[test]
fn noisy_windows_neither_hide_an_overload_nor_start_one() {
    assert_eq!(measure_max_pressure([20, 120]), 1.0);
    assert_eq!(measure_max_pressure([20, 180]), 0.0);
}
