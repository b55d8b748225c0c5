//! Changes of role, and leadership transfer.

use std::time::Duration;

use groupstore_runtime::metrics;
use groupstore_types::NodeId;
use raft::{ProgressState, StateRole};
use tokio::time::Instant;

use super::Replica;
use crate::context::Context;
use crate::health::TransferReason;

/// A follower within this many entries of the commit index counts as caught up.
const MAX_LAG_ENTRIES: u64 = 16;

impl Replica {
    pub fn leader_term(&self) -> Option<u64> {
        self.leader_term
    }

    pub fn get_leader_id(&self) -> Option<NodeId> {
        let leader_id = self.node.raft.leader_id;
        (leader_id != raft::INVALID_ID).then_some(NodeId(leader_id))
    }

    pub(super) fn can_lead(&self, context: &Context) -> bool {
        let has_applied_snapshot = self.node.snap().is_none()
            && self.node.raft.raft_log.applied >= self.log().base().index;
        self.rejoin.is_none()
            && self.is_possible_voter()
            && has_applied_snapshot
            && !context.is_stopping
            && !self.is_congested()
    }

    pub fn find_oldest_unfinished_apply(&self) -> Option<Instant> {
        (self.log().applied.index < self.apply_probe.index).then_some(self.apply_probe.submitted_by)
    }

    /// The age of the oldest unfinished log write or apply.
    pub(super) fn measure_delay(&self, now: Instant) -> Duration {
        let write_start = self.pending_writes.front().map(|write| write.started_at);
        self.find_oldest_unfinished_apply()
            .into_iter()
            .chain(write_start)
            .min()
            .map_or(Duration::ZERO, |time| now - time)
    }

    pub(super) fn tick_leadership(&mut self, context: &Context) {
        if self.leader_term.is_some() {
            self.node.tick();
        }
        self.tick_election(context);
        self.observe_leadership();
        let reason = if context.is_stopping || context.is_degraded {
            TransferReason::Departure
        } else {
            TransferReason::SlowLeader
        };
        self.transfer_leadership(reason);
    }

    pub(super) fn observe_leadership(&mut self) {
        let raft = &self.node.raft;
        let leader_term = (raft.state == StateRole::Leader).then_some(raft.term);
        if std::mem::replace(&mut self.leader_term, leader_term) != leader_term {
            tracing::info!(group_id = self.group_id.0, term = raft.term, role = ?raft.state, "role changed");
            metrics::get_event_counter("raft_election_won").inc_by(leader_term.is_some().into());
            self.proposals.reset();
            self.reads.reset(raft.raft_log.last_index());
            self.barriers.clear();
        }
    }

    pub(super) fn is_follower_caught_up(&self, node_id: NodeId) -> bool {
        let raft = &self.node.raft;
        self.health.get_report(node_id).is_some()
            && raft.prs().get(node_id.0).is_some_and(|progress| {
                // After a snapshot, only the next append ends the probing state.
                (progress.state == ProgressState::Replicate
                    || progress.matched == raft.raft_log.last_index())
                    && progress.matched + MAX_LAG_ENTRIES >= raft.raft_log.committed
            })
    }

    /// Starts a transfer if a follower suits `reason`. A leader's messages wait for no local
    /// write, so this works with a stuck disk.
    pub(super) fn transfer_leadership(&mut self, reason: TransferReason) {
        if let Some(successor_id) = self.select_successor(reason) {
            self.start_transfer(successor_id, &format!("{reason:?}"));
        }
    }

    pub(super) fn start_transfer(&mut self, successor_id: NodeId, reason: &str) {
        tracing::info!(group_id = self.group_id.0, %successor_id, reason, "transferring leadership");
        metrics::get_event_counter("raft_leadership_transfer").inc();
        self.node.transfer_leader(successor_id.0);
    }

    pub(super) fn can_transfer_to(&self, node_id: NodeId) -> bool {
        self.can_propose()
            && self.log().membership.voters.contains(&node_id)
            && self.is_follower_caught_up(node_id)
    }

    pub(super) fn select_successor(&self, reason: TransferReason) -> Option<NodeId> {
        self.health.select_successor(reason, |node_id| self.can_transfer_to(node_id))
    }

    /// Whether this replica leads, and some follower is willing to take over.
    pub fn has_transferable_leadership(&self) -> bool {
        self.leader_term.is_some()
            && self.health.select_successor(TransferReason::Departure, |_| true).is_some()
    }
}
