//! The Prometheus metric families that all roles share.
//!
//! Looking up a label takes a lock, so hot paths keep the returned handle.

use std::sync::LazyLock;

pub use prometheus::{Histogram, IntCounter, IntGauge};
use prometheus::{
    HistogramVec, IntCounterVec, IntGaugeVec, TextEncoder, exponential_buckets,
    register_histogram_vec, register_int_counter_vec, register_int_gauge_vec,
};

/// Successive bounds differ by 9%, which is the largest error of a latency quantile.
const LATENCY_BUCKETS_PER_DOUBLING: u8 = 8;

struct Buckets {
    first_bound: f64,
    doubling_count: u8,
    count_per_doubling: u8,
}

fn register_histogram(name: &str, help: &str, label: &str, buckets: Buckets) -> HistogramVec {
    let factor = f64::from(buckets.count_per_doubling).recip().exp2();
    let count = usize::from(buckets.doubling_count) * usize::from(buckets.count_per_doubling) + 1;
    exponential_buckets(buckets.first_bound, factor, count)
        .and_then(|buckets| register_histogram_vec!(name, help, &[label], buckets))
        .expect("the metric definition is valid")
}

/// `groupstore_stage_seconds{stage}`: the latency of one pipeline stage or queue.
pub fn get_stage_histogram(stage: &str) -> Histogram {
    static FAMILY: LazyLock<HistogramVec> = LazyLock::new(|| {
        let count_per_doubling = LATENCY_BUCKETS_PER_DOUBLING;
        let buckets = Buckets { first_bound: 0.000_125, doubling_count: 17, count_per_doubling };
        register_histogram("groupstore_stage_seconds", "Latency per stage", "stage", buckets)
    });
    FAMILY.with_label_values(&[stage])
}

/// `groupstore_request_seconds{operation}`: the latency of answered S3 requests.
pub fn get_request_histogram(operation: &str) -> Histogram {
    static FAMILY: LazyLock<HistogramVec> = LazyLock::new(|| {
        let count_per_doubling = LATENCY_BUCKETS_PER_DOUBLING;
        let buckets = Buckets { first_bound: 0.000_25, doubling_count: 19, count_per_doubling };
        register_histogram(
            "groupstore_request_seconds",
            "Latency per operation",
            "operation",
            buckets,
        )
    });
    FAMILY.with_label_values(&[operation])
}

/// `groupstore_disk_sync_seconds{disk}`: the latency of one data directory's syncs.
pub fn get_disk_sync_histogram(disk: &str) -> Histogram {
    static FAMILY: LazyLock<HistogramVec> = LazyLock::new(|| {
        let buckets = Buckets { first_bound: 0.000_25, doubling_count: 17, count_per_doubling: 2 };
        register_histogram("groupstore_disk_sync_seconds", "Sync latency per disk", "disk", buckets)
    });
    FAMILY.with_label_values(&[disk])
}

/// `groupstore_batch_size{batch}`: items per batch.
pub fn get_batch_histogram(batch: &str) -> Histogram {
    static FAMILY: LazyLock<HistogramVec> = LazyLock::new(|| {
        let buckets = Buckets { first_bound: 1.0, doubling_count: 15, count_per_doubling: 1 };
        register_histogram("groupstore_batch_size", "Items per batch", "batch", buckets)
    });
    FAMILY.with_label_values(&[batch])
}

/// `groupstore_events_total{event}`.
pub fn get_event_counter(event: &str) -> IntCounter {
    static FAMILY: LazyLock<IntCounterVec> = LazyLock::new(|| {
        register_int_counter_vec!("groupstore_events_total", "Event counts", &["event"])
            .expect("the metric definition is valid")
    });
    FAMILY.with_label_values(&[event])
}

/// `groupstore_state{name}`: a current quantity.
pub fn get_state_gauge(name: &str) -> IntGauge {
    static FAMILY: LazyLock<IntGaugeVec> = LazyLock::new(|| {
        register_int_gauge_vec!("groupstore_state", "Current quantities", &["name"])
            .expect("the metric definition is valid")
    });
    FAMILY.with_label_values(&[name])
}

/// Records the time since `$start` in the histogram of the constant `$stage`.
#[macro_export]
macro_rules! observe_stage {
    ($stage:literal, $start:expr) => {{
        static HISTOGRAM: std::sync::LazyLock<$crate::metrics::Histogram> =
            std::sync::LazyLock::new(|| $crate::metrics::get_stage_histogram($stage));
        HISTOGRAM.observe($start.elapsed().as_secs_f64());
    }};
}

/// Renders every metric of this process in the Prometheus text format.
pub fn render_metrics() -> String {
    TextEncoder::new().encode_to_string(&prometheus::gather()).expect("every family has a name")
}
