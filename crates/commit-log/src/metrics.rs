//! What one log reports about its writes and syncs.

use std::sync::Arc;
use std::time::Duration;

use groupstore_runtime::disk_meter::{DiskMeter, get_disk_meter};
use groupstore_runtime::metrics::{self, Histogram, IntCounter};

pub struct Metrics {
    pub queue_delay: Histogram,
    pub write_latency: Histogram,
    /// Of this kind of log, and of this disk.
    sync_latencies: [Histogram; 2],
    records_per_sync: Histogram,
    sync_count: IntCounter,
    pub written_bytes: IntCounter,
    pub disk_meter: Arc<DiskMeter>,
}

impl Metrics {
    pub fn new(prefix: &str, disk_name: &str) -> Self {
        Self {
            queue_delay: metrics::get_stage_histogram(&format!("{prefix}_queue")),
            write_latency: metrics::get_stage_histogram(&format!("{prefix}_write")),
            sync_latencies: [
                metrics::get_stage_histogram(&format!("{prefix}_sync")),
                metrics::get_disk_sync_histogram(disk_name),
            ],
            records_per_sync: metrics::get_batch_histogram(&format!("{prefix}_records_per_sync")),
            sync_count: metrics::get_event_counter(&format!("{prefix}_sync")),
            written_bytes: metrics::get_event_counter(&format!("{prefix}_written_bytes")),
            disk_meter: get_disk_meter(disk_name),
        }
    }

    pub fn record_sync(&self, record_count: usize, duration: Duration) {
        self.records_per_sync.observe(record_count as f64);
        self.sync_count.inc();
        self.sync_latencies.iter().for_each(|histogram| histogram.observe(duration.as_secs_f64()));
    }
}
