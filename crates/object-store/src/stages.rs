//! Where a request waited, for its metrics and its lines in the logs.

use std::sync::LazyLock;
use std::time::Duration;

use groupstore_blob::SlowestAppend;
use groupstore_runtime::metrics::{Histogram, get_stage_histogram};
use groupstore_types::ShardId;
use serde::Serialize;
use tokio::time::Instant;

use crate::RequestContext;

/// Durations in microseconds. The chunks of a long body overlap, and each adds its own durations.
#[derive(Debug, Default, Clone, Copy, Serialize)]
pub struct StageTimes {
    pub admission_us: u64,
    /// Includes the waits for the client.
    pub receive_us: u64,
    pub append_us: u64,
    /// The part of hashing the body that did not overlap with its append.
    pub digest_us: u64,
    pub commit_us: u64,
    pub lookup_us: u64,
    pub read_us: u64,
    pub shard_id: Option<ShardId>,
    /// The disk that was the last to confirm a fragment of the last chunk, and its sync.
    pub slowest_disk_id: Option<u32>,
    pub slowest_disk_sync_us: u64,
}

#[derive(Clone, Copy)]
pub(crate) enum RequestStage {
    Admission,
    Receive,
    Append,
    Digest,
    Commit,
    Lookup,
    Read,
}

/// In the order of [`RequestStage`].
const METRIC_LABELS: [&str; 7] = [
    "gateway_admission_wait",
    "gateway_receive",
    "gateway_append",
    "gateway_digest_wait",
    "gateway_index_commit",
    "gateway_index_lookup",
    "gateway_read",
];

impl StageTimes {
    fn add_duration(&mut self, stage: RequestStage, duration: Duration) {
        *match stage {
            RequestStage::Admission => &mut self.admission_us,
            RequestStage::Receive => &mut self.receive_us,
            RequestStage::Append => &mut self.append_us,
            RequestStage::Digest => &mut self.digest_us,
            RequestStage::Commit => &mut self.commit_us,
            RequestStage::Lookup => &mut self.lookup_us,
            RequestStage::Read => &mut self.read_us,
        } += duration.as_micros() as u64;
    }
}

impl RequestContext {
    /// Adds the time since `start` to the stage's histogram, and to the request.
    pub(crate) fn record_stage(&self, stage: RequestStage, start: Instant) {
        static HISTOGRAMS: LazyLock<[Histogram; METRIC_LABELS.len()]> =
            LazyLock::new(|| METRIC_LABELS.map(get_stage_histogram));
        let duration = start.elapsed();
        HISTOGRAMS[stage as usize].observe(duration.as_secs_f64());
        self.update_stage_times(|times| times.add_duration(stage, duration));
    }

    pub(crate) fn record_slowest_append(&self, append: SlowestAppend) {
        self.update_stage_times(|times| {
            times.slowest_disk_id = Some(append.disk_id.0);
            times.slowest_disk_sync_us = append.sync_latency_us;
        });
    }
}
