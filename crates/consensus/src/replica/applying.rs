//! Gives committed entries to the apply workers.
//!
//! A leader applies an entry at once, and periodically sends its followers the resulting
//! [`WriteSet`]. A follower stores that, and runs an entry's commands only if none comes in time.

use std::sync::Arc;

use groupstore_types::NodeId;
use raft::ProgressState;

use super::Replica;
use crate::apply::Priority;
use crate::context::Context;
use crate::memory::ReplicaQuota;
use crate::wire::EntryId;
use crate::write_set::WriteSet;

/// A leader sends a write set this often. A follower waits for two to three of these periods.
const WRITE_SET_INTERVAL_TICKS: u64 = 4;
/// A write set of this size is sent before its period ends.
const FULL_WRITE_SET_BYTES: usize = 64 << 10;
/// A larger one is not sent, because it would delay the appends behind it.
const MAX_WRITE_SET_BYTES: usize = 512 << 10;

pub struct WriteSetState {
    unsent: Option<WriteSet>,
    /// Those that arrived in this iteration of the driver.
    received: Vec<WriteSet>,
    /// Bounds those that wait for an apply worker.
    quota: Arc<ReplicaQuota>,
    /// The commit index at the start of the previous period.
    overdue_index: u64,
    /// The commit index at the start of the current period.
    recent_index: u64,
}

impl WriteSetState {
    pub fn new(quota: Arc<ReplicaQuota>) -> Self {
        Self { unsent: None, received: Vec::new(), quota, overdue_index: 0, recent_index: 0 }
    }

    pub fn has_unsent(&self) -> bool {
        self.unsent.is_some()
    }
}

impl Replica {
    pub(super) fn tick_applying(&mut self, context: &mut Context) {
        let tick_count = context.tick_count + u64::from(self.group_id.0);
        if tick_count.is_multiple_of(WRITE_SET_INTERVAL_TICKS) {
            self.send_write_set(context);
            self.submit_entries(context, self.write_sets.overdue_index);
            self.write_sets.overdue_index =
                std::mem::replace(&mut self.write_sets.recent_index, self.scanned_index);
        }
    }

    /// Submits the committed entries up to `last_index`, to run their commands.
    pub(super) fn submit_entries(&mut self, context: &mut Context, last_index: u64) {
        let last_index = last_index.min(self.scanned_index);
        // A snapshot that is being installed is already queued, and replaces these entries.
        if last_index <= self.submitted_index || self.is_installing_snapshot {
            return;
        }
        let submitted_index = std::mem::replace(&mut self.submitted_index, last_index);
        let priority = self.leader_term.map_or(Priority::Background, |_| Priority::Foreground);
        let entries = self.node.store().list_entries_after(submitted_index);
        for entry in entries.take_while(|entry| entry.index <= last_index) {
            let calls = self.proposals.take_committed(EntryId::from(entry));
            context.apply_pool.submit_entry(self.group_id, entry.clone(), calls, priority);
        }
    }

    pub fn record_applied(
        &mut self,
        context: &mut Context,
        last_entry: EntryId,
        write_set: Option<WriteSet>,
    ) {
        self.log_mut().applied = last_entry;
        let Some(write_set) = write_set.filter(|set| set.count_bytes() <= MAX_WRITE_SET_BYTES)
        else {
            return;
        };
        match &mut self.write_sets.unsent {
            Some(unsent) if unsent.is_followed_by(&write_set) => unsent.append(write_set),
            _ => {
                self.send_write_set(context);
                self.write_sets.unsent = Some(write_set);
            }
        }
        if self.write_sets.unsent.iter().any(|set| set.count_bytes() >= FULL_WRITE_SET_BYTES) {
            self.send_write_set(context);
        }
    }

    fn send_write_set(&mut self, context: &mut Context) {
        let unsent = self.write_sets.unsent.take();
        let Some(write_set) = unsent.filter(|_| self.leader_term.is_some()) else { return };
        for (node_id, progress) in self.node.raft.prs().iter() {
            let node_id = NodeId(*node_id);
            if progress.state == ProgressState::Replicate
                && progress.next_idx > write_set.last_entry.index
                && self.health.get_report(node_id).is_some_and(|report| !report.is_congested)
            {
                context.transport.queue_write_set(self.group_id, node_id, write_set.clone());
            }
        }
    }

    /// Its sender has applied the write set's last entry, so that entry is committed.
    pub(super) fn receive_write_set(&mut self, write_set: WriteSet) {
        let EntryId { term, index } = write_set.last_entry;
        if self.leader_term.is_none()
            && write_set.first_index <= index
            && !self.is_silent()
            && self.node.snap().is_none()
            && self.node.raft.raft_log.match_term(index, term)
        {
            self.node.raft.raft_log.maybe_commit(index, term);
            self.write_sets.received.push(write_set);
        }
    }

    /// Follows the scan of the committed entries, which has submitted every membership among them.
    /// So a write set that is used covers no membership.
    pub(super) fn submit_write_sets(&mut self, context: &mut Context) {
        for write_set in std::mem::take(&mut self.write_sets.received) {
            let last_index = write_set.last_entry.index;
            self.submit_entries(context, write_set.first_index.saturating_sub(1));
            if self.submitted_index + 1 == write_set.first_index
                && last_index <= self.scanned_index
                && context.apply_pool.accepts_write_sets(self.group_id)
                && let Some(memory) = self.write_sets.quota.try_reserve(write_set.count_bytes())
            {
                self.submitted_index = last_index;
                context.apply_pool.submit_write_set(self.group_id, write_set, memory);
            }
            // Otherwise this makes the next write set start at the next entry.
            self.submit_entries(context, last_index);
        }
    }
}
