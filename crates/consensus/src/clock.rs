//! The wall-clock time that a leader records in its entries. Performs no I/O.
//!
//! Invariant: one wrong clock never makes that time early, so nothing expires early. It is the
//! median of the node's own clock and its peers', and the later one of two middle values. A peer's
//! last reading advances with the local monotonic clock, so a peer that is down still counts. Nodes
//! relay their readings, so it also counts on a node that has restarted since.

use std::collections::BTreeMap;

use groupstore_types::NodeId;
use tokio::time::Instant;

/// A local clock this close to the median is used as it is, so network delays add no jitter.
const MAX_IGNORED_OFFSET_MS: u64 = 1000;

struct Reading {
    unix_time_ms: u64,
    received_at: Instant,
}

#[derive(Default)]
pub struct ClusterClock {
    readings: BTreeMap<NodeId, Reading>,
}

impl ClusterClock {
    pub fn record_reading(&mut self, node_id: NodeId, unix_time_ms: u64) {
        self.readings.insert(node_id, Reading { unix_time_ms, received_at: Instant::now() });
    }

    /// Keeps a reading that this node has already.
    pub fn record_relayed_reading(&mut self, node_id: NodeId, unix_time_ms: u64) {
        let reading = Reading { unix_time_ms, received_at: Instant::now() };
        self.readings.entry(node_id).or_insert(reading);
    }

    /// Returns the time that each peer's clock should show now.
    pub fn list_readings(&self) -> impl Iterator<Item = (NodeId, u64)> {
        let now = Instant::now();
        self.readings.iter().map(move |(node_id, reading)| {
            let elapsed_ms = (now - reading.received_at).as_millis() as u64;
            (*node_id, reading.unix_time_ms.saturating_add(elapsed_ms))
        })
    }

    pub fn retain_peers(&mut self, is_member: impl Fn(NodeId) -> bool) {
        self.readings.retain(|node_id, _| is_member(*node_id));
    }

    /// What must be added to `local_time_ms` to get the cluster's time.
    pub fn compute_correction_ms(&self, local_time_ms: u64) -> i64 {
        let mut times_ms: Vec<_> =
            self.list_readings().map(|(_, time_ms)| time_ms).chain([local_time_ms]).collect();
        times_ms.sort_unstable();
        let median_ms = times_ms[times_ms.len() / 2];
        match median_ms.abs_diff(local_time_ms) {
            ..=MAX_IGNORED_OFFSET_MS => 0,
            _ => median_ms.wrapping_sub(local_time_ms) as i64,
        }
    }
}
