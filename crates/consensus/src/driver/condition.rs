//! Detects a hung disk, a faulty link, a wrong clock and a damaged store.

use std::time::Duration;

use tokio::time::Instant;

use super::Driver;
use crate::CorruptionError;
use crate::replica::Replica;

/// What is wrong with a node that keeps running.
#[derive(Debug, Default, Clone, PartialEq, Eq)]
pub struct NodeCondition {
    /// The age of the oldest log write, apply, query or flush, once it exceeds
    /// [`NodeOptions::disk_timeout`](crate::NodeOptions::disk_timeout).
    pub disk_stall: Option<Duration>,
    /// The disk has too little free space to take a snapshot.
    pub is_disk_full: bool,
    /// How far the local wall clock is behind the median of the index nodes.
    pub clock_correction_ms: i64,
    /// The node is rebuilt once its Raft groups keep a majority without it.
    pub corruption: Option<CorruptionError>,
}

impl Driver {
    pub(super) fn update_condition(&mut self) {
        let compute_age =
            |time: Option<Instant>| time.map_or(Duration::ZERO, |time| time.elapsed());
        let writes = self.replicas.list_awake().filter_map(Replica::find_oldest_unsynced_write);
        let oldest_io = writes.chain(self.context.queries.find_overdue_start()).min();
        self.context.disk_delay = compute_age(oldest_io);
        let applies = self.replicas.list_awake().filter_map(Replica::find_oldest_unfinished_apply);
        let stall = compute_age(applies.chain(oldest_io).chain(self.log_files.flush_start).min());
        let is_disk_full = !self.context.budget.accepts_snapshots();
        if std::mem::replace(&mut self.condition.is_disk_full, is_disk_full) != is_disk_full {
            self.space_freed_at = (!is_disk_full).then(Instant::now);
        }
        // The time that an I/O waited for space does not show a hung disk.
        let stall = self.space_freed_at.map_or(stall, |time| stall.min(time.elapsed()));
        self.condition.disk_stall = (stall >= self.disk_timeout).then_some(stall);
        let links = &mut self.context.transport.links;
        links.tick_count = self.context.tick_count;
        self.context.link_delay = links.measure_delay(&self.context.peers);
        let is_degraded = links.is_unreachable_by_clients(&self.context.peers)
            || self.condition.disk_stall.is_some()
            || self.condition.corruption.is_some();
        if std::mem::replace(&mut self.context.is_degraded, is_degraded) != is_degraded {
            self.context.is_epoch_outdated = true;
        }
    }

    /// Runs before entries are proposed, because any clock can jump at any time.
    pub(super) fn update_clock(&mut self) {
        let local_time_ms = self.context.environment.system.get_unix_time_ms();
        self.context.clock_correction_ms =
            self.context.transport.clock.compute_correction_ms(local_time_ms);
        self.condition.clock_correction_ms = self.context.clock_correction_ms;
    }

    pub fn record_corruption(&mut self, error: CorruptionError) {
        if self.condition.corruption.is_none() {
            tracing::error!(%error, "this node will be rebuilt from its peers");
            self.condition.corruption = Some(error);
        }
    }
}
