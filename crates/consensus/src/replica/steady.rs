//! Lets the nodes' heartbeats stand in for those of a healthy group (see [`crate::peers`]).
//!
//! A *steady* replica skips the tick of `raft`, and so neither sends nor expects heartbeats. One
//! that also has no work is *quiescent*: it gets no tick until the driver wakes it. Anything
//! unusual ends both states, and the group falls back to its own heartbeats.

use groupstore_types::NodeId;
use raft::{Progress, ProgressState};

use super::Replica;
use crate::context::Context;
use crate::health::{EpochPair, improves_balance};
use crate::peers::{Epoch, PeerState};

/// A follower must acknowledge an entry within one to two of these periods.
const PROGRESS_TICKS: u64 = 4;

/// What the node's epoch covers.
#[derive(Default, PartialEq, Eq)]
struct Role {
    term: u64,
    leader_id: u64,
    membership_index: u64,
    is_rejoining: bool,
}

#[derive(Default)]
pub struct SteadyState {
    published_role: Option<Role>,
    /// The leader's epoch in its last heartbeat. Cleared when the role changes.
    leader_epoch: Option<Epoch>,
    /// The last index at the start of the previous period, and of the current one.
    overdue_index: u64,
    recent_index: u64,
    is_steady: bool,
    /// The last tick that a quiescent replica got.
    quiescent_since: Option<u64>,
}

impl Replica {
    pub(super) fn publish_role(&mut self, context: &mut Context) {
        let role = Some(Role {
            term: self.node.raft.term,
            leader_id: self.node.raft.leader_id,
            membership_index: self.log().membership.index,
            is_rejoining: self.is_rejoining(),
        });
        if self.steady.published_role != role {
            self.steady.published_role = role;
            self.steady.leader_epoch = None;
            context.is_epoch_outdated = true;
            self.record_current_leader();
        }
    }

    pub(super) fn record_leader_epoch(
        &mut self,
        context: &mut Context,
        sender_id: NodeId,
        term: u64,
        epoch: Epoch,
    ) -> Option<EpochPair> {
        self.publish_role(context);
        (self.node.raft.term == term && self.get_leader_id() == Some(sender_id)).then(|| {
            self.steady.leader_epoch = Some(epoch);
            EpochPair { leader: epoch, follower: context.transport.heartbeat.epoch }
        })
    }

    /// The leader's node, if its last frame showed that it still leads.
    pub(super) fn find_confirmed_leader<'a>(&self, context: &'a Context) -> Option<&'a PeerState> {
        let epoch = self.steady.leader_epoch?;
        let leader = context.peers.get(self.get_leader_id()?)?;
        leader.has_epoch(epoch).then_some(leader)
    }

    fn list_followers(&self) -> impl Iterator<Item = (NodeId, &Progress)> {
        let members = self.node.raft.prs().iter();
        members
            .filter(|(id, _)| **id != self.node.raft.id)
            .map(|(id, progress)| (NodeId(*id), progress))
    }

    fn is_follower_steady(&self, context: &Context, node_id: NodeId, progress: &Progress) -> bool {
        let (Some(report), Some(peer)) =
            (self.health.get_report(node_id), context.peers.get(node_id))
        else {
            return false;
        };
        let is_current = |epochs: EpochPair| {
            epochs.leader == context.transport.heartbeat.epoch && peer.has_epoch(epochs.follower)
        };
        report.epochs.is_some_and(is_current)
            && peer.is_timely()
            && report.can_lead
            && !improves_balance(context.leader_count, report.leader_count)
            && progress.state == ProgressState::Replicate
            && progress.matched >= self.steady.overdue_index
    }

    /// Returns whether the replica is steady.
    pub(super) fn tick_steady_state(&mut self, context: &Context) -> bool {
        if context.tick_count.is_multiple_of(PROGRESS_TICKS) {
            let last_index = self.log().get_last_index();
            self.steady.overdue_index =
                std::mem::replace(&mut self.steady.recent_index, last_index);
        }
        // A quiescent follower got no ticks while its leader fell silent.
        if self.steady.is_steady
            && let Some(leader) = self.find_confirmed_leader(context)
        {
            self.node.raft.election_elapsed = leader.silent_ticks.saturating_sub(1) as usize;
        }
        self.steady.is_steady = !self.is_rejoining()
            && match self.leader_term {
                None => self.find_confirmed_leader(context).is_some_and(PeerState::is_timely),
                Some(_) => {
                    self.can_propose()
                        && !(self.health.is_slow() || context.is_stopping || context.is_degraded)
                        && (self.list_followers())
                            .all(|(id, progress)| self.is_follower_steady(context, id, progress))
                }
            };
        self.steady.is_steady
    }

    fn is_commit_announced(&self) -> bool {
        let commit_index = self.node.raft.raft_log.committed;
        self.leader_term.is_none()
            || self.list_followers().all(|(_, progress)| progress.committed_index >= commit_index)
    }

    pub(super) fn skip_raft_tick(&mut self, context: &Context) {
        self.node.raft.election_elapsed = match self.find_confirmed_leader(context) {
            Some(leader) => leader.silent_ticks as usize,
            None => 0,
        };
        if self.leader_term.is_some() {
            let get_silent_ticks =
                |id| context.peers.get(id).map_or(u32::MAX / 2, |peer| peer.silent_ticks);
            self.health.renew_reports(get_silent_ticks);
            // An append carries the commit index, so only the last commit needs a heartbeat.
            if context.tick_count.is_multiple_of(PROGRESS_TICKS)
                && self.steady.overdue_index == self.log().get_last_index()
                && !self.is_commit_announced()
            {
                self.node.ping();
            }
        }
    }

    /// Follows a tick. Returns whether the replica needs no further one until it is woken.
    pub fn try_quiesce(&mut self, tick_count: u64) -> bool {
        let is_idle = self.steady.is_steady
            && self.log().released_index == self.log().get_last_index()
            && self.proposals.is_empty()
            && self.reads.is_empty()
            && !self.write_sets.has_unsent()
            && !self.has_running_effects()
            && !self.health.is_slow()
            && self.is_commit_announced();
        self.steady.quiescent_since = is_idle.then_some(tick_count);
        is_idle
    }

    /// Returns whether the replica was quiescent.
    pub fn wake(&mut self, tick_count: u64) -> bool {
        let Some(last_tick) = self.steady.quiescent_since.take() else { return false };
        self.health.skip_ticks((tick_count - last_tick).try_into().unwrap_or(u32::MAX));
        true
    }
}
