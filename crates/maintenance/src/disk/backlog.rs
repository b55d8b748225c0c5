//! Detects that deletions outrun reclamation. Performs no I/O.
//!
//! Only the dead bytes that wait for a job count. Those of the newest groups wait for their fences
//! instead, and are proportional to the write rate however fast reclamation is.

use std::time::Duration;

use tokio::time::Instant;

use super::ranking::Total;
use super::table::GroupTable;
use crate::MaintenanceOptions;

/// A backlog is twice the limit of dead bytes and several whole groups, for this many poll intervals.
const BACKLOG_POLL_COUNT: u32 = 40;
const MIN_BACKLOG_GROUP_COUNT: u64 = 4;

impl GroupTable {
    /// Must be called once per poll interval.
    pub fn track_backlog(
        &mut self,
        options: &MaintenanceOptions,
        max_group_bytes: u64,
        proof_delay: Duration,
    ) {
        let waiting_bytes = self.groups.get_total(Total::WaitingDeadBytes);
        let collectable_bytes = waiting_bytes - self.sum_unfenced_dead_bytes(proof_delay);
        let max_fraction = (2.0 * options.max_dead_fraction).min(0.75);
        let is_behind = collectable_bytes > MIN_BACKLOG_GROUP_COUNT * max_group_bytes
            && collectable_bytes as f64
                > self.groups.get_total(Total::AllocatedBytes) as f64 * max_fraction;
        self.backlog_since = is_behind.then(|| self.backlog_since.unwrap_or_else(Instant::now));
    }

    pub fn has_backlog(&self, options: &MaintenanceOptions) -> bool {
        self.backlog_since
            .is_some_and(|time| time.elapsed() >= options.poll_interval * BACKLOG_POLL_COUNT)
    }

    /// Sums the waiting dead bytes of this incarnation's groups that are too young to be collected.
    pub fn sum_unfenced_dead_bytes(&self, proof_delay: Duration) -> u64 {
        let young_groups = self.groups.get_all().iter().rev().take_while(|(group_id, group)| {
            group_id.incarnation == self.min_open_group_id.incarnation
                && group.sealed_at.is_none_or(|time| time.elapsed() < proof_delay)
        });
        young_groups
            .filter(|(_, group)| group.running_bytes.is_none())
            .map(|(_, group)| group.get_dead_bytes())
            .sum()
    }
}
