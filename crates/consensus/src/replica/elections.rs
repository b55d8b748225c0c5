//! Decides when a replica campaigns.
//!
//! Voters start one after another, which avoids split votes. The first one starts as soon as the
//! connection to the leader is refused or closed, and otherwise after a timeout. Either way it asks
//! for pre-votes, so a leader that a majority still hears from is not disturbed.

use groupstore_types::NodeId;
use raft::StateRole;

use super::Replica;
use crate::context::Context;
use crate::wire::EntryId;

pub const HEARTBEAT_TICKS: usize = 2;
/// For this long after a leader's message, a follower ignores candidates. A leader that hears
/// from no majority for as long steps down.
pub const ELECTION_TICKS: usize = 10;
/// The timeout of the first candidate. By then the other followers accept candidates.
const MIN_TIMEOUT_TICKS: usize = ELECTION_TICKS + 1;
/// The difference between two voters' timeouts, which is enough for an election.
const RANK_TICKS: usize = 3;
/// A request for pre-votes is repeated for this long, for voters that notice the failure later.
const PRE_VOTE_REPEAT_TICKS: usize = 2;
const MAX_BACKOFF_EXPONENT: u64 = 3;

#[derive(Default)]
pub struct ElectionTimer {
    jitter_ticks: usize,
    /// The last term in which this replica knew a leader or could not lead.
    pub stable_term: u64,
    previous_leader_id: Option<NodeId>,
}

impl Replica {
    pub(super) fn tick_election(&mut self, context: &Context) {
        let is_eligible = self.can_lead(context);
        self.record_current_leader();
        if !is_eligible {
            self.election_timer.stable_term = self.node.raft.term;
        }
        // A candidate's requests wait for its own log writes, so its timeout does too.
        let is_waiting = !is_eligible || !self.pending_writes.is_empty();
        match self.node.raft.state {
            StateRole::Leader => return,
            StateRole::Candidate | StateRole::PreCandidate if is_waiting => return,
            _ => self.node.raft.election_elapsed += 1,
        }
        if let Some(leader) = self.find_confirmed_leader(context) {
            let elapsed_ticks = &mut self.node.raft.election_elapsed;
            *elapsed_ticks = (leader.silent_ticks as usize).min(*elapsed_ticks);
        }
        // The connection may have closed before this replica learned of the leader.
        let leader = self.get_leader_id().and_then(|leader_id| context.peers.get(leader_id));
        if leader.is_some_and(|leader| leader.is_disconnected && leader.silent_ticks > 1) {
            self.forget_leader();
        }
        let state = self.node.raft.state;
        let elapsed_ticks = self.node.raft.election_elapsed;
        if is_waiting {
            if elapsed_ticks > 2 * ELECTION_TICKS {
                self.node.raft.leader_id = raft::INVALID_ID;
            }
        } else if elapsed_ticks >= self.compute_election_timeout(context) {
            self.start_campaign(context);
        } else if state == StateRole::PreCandidate && elapsed_ticks <= PRE_VOTE_REPEAT_TICKS {
            self.request_votes(context);
        }
    }

    /// `raft` does not campaign while a committed membership is above its applied index. This replica
    /// adopts each one when it scans it, and if its store has failed, that index never advances.
    fn request_votes(&mut self, context: &Context) {
        let applied_index = self.node.raft.raft_log.applied;
        if context.apply_pool.has_failed(self.group_id) {
            self.node.raft.raft_log.applied = self.scanned_index;
        }
        self.node.campaign().expect("`raft` accepts every MsgHup");
        self.node.raft.raft_log.applied = applied_index;
    }

    pub(super) fn record_current_leader(&mut self) {
        if let Some(leader_id) = self.get_leader_id() {
            self.election_timer.previous_leader_id = Some(leader_id);
            self.election_timer.stable_term = self.node.raft.term;
            self.election_timer.jitter_ticks = 0;
        }
    }

    fn forget_leader(&mut self) {
        self.record_current_leader();
        let raft = &mut self.node.raft;
        raft.leader_id = raft::INVALID_ID;
        raft.election_elapsed = raft.election_elapsed.max(MIN_TIMEOUT_TICKS);
    }

    /// Acts on a connection to `node_id` that was refused or closed.
    pub fn handle_disconnection(&mut self, context: &Context, node_id: NodeId) {
        if self.get_leader_id() == Some(node_id) {
            self.forget_leader();
            let is_due = self.node.raft.election_elapsed >= self.compute_election_timeout(context);
            if is_due && self.can_lead(context) {
                self.start_campaign(context);
            }
        }
    }

    /// Follows a request for a vote from `candidate_id`, whose log ends with `last_entry`. If this
    /// replica has refused it, the candidate may lack a majority, so this one campaigns at once.
    pub(super) fn react_to_candidate(
        &mut self,
        context: &Context,
        candidate_id: NodeId,
        last_entry: EntryId,
        term: u64,
    ) {
        let raft = &self.node.raft;
        let own_entry = self.get_last_entry();
        let is_better = match raft.state {
            StateRole::Follower => {
                let is_free = raft.leader_id == raft::INVALID_ID && raft.vote == raft::INVALID_ID;
                last_entry < own_entry && (is_free || raft.election_elapsed >= ELECTION_TICKS)
            }
            // Both have voted for themselves, and exactly one starts again.
            StateRole::Candidate => {
                let is_absent =
                    |id: &NodeId| context.peers.get(*id).is_some_and(|peer| !peer.is_timely());
                term == raft.term
                    && (last_entry, candidate_id) < (own_entry, context.node_id)
                    && self.log().membership.voters.iter().any(is_absent)
            }
            // Of those that started together, only the best one goes on, so no vote is split.
            StateRole::PreCandidate => {
                if (last_entry, candidate_id) > (own_entry, context.node_id) {
                    self.node.raft.become_follower(raft.term, raft::INVALID_ID);
                }
                false
            }
            StateRole::Leader => false,
        };
        if is_better && self.can_lead(context) {
            self.start_campaign(context);
        }
    }

    /// A learner may campaign too. `raft` does not count its vote for itself.
    fn start_campaign(&mut self, context: &Context) {
        self.election_timer.jitter_ticks = context.environment.generate_in_range(0..2) as usize;
        self.node.raft.election_elapsed = 0;
        self.request_votes(context);
        self.observe_leadership();
    }

    /// The order differs per group, which spreads the leaders. The previous leader and degraded
    /// nodes come last. Repeated failures double the timeout, for slow disks and links.
    fn compute_election_timeout(&self, context: &Context) -> usize {
        let ElectionTimer { jitter_ticks, stable_term, previous_leader_id } = self.election_timer;
        let voters = &self.log().membership.voters;
        let candidates = || voters.iter().filter(|voter| Some(**voter) != previous_leader_id);
        let candidate_count = candidates().count();
        let rank = match candidates().position(|voter| *voter == context.node_id) {
            Some(index) => (index + usize::from(self.group_id.0)) % candidate_count,
            None => candidate_count,
        } + usize::from(context.is_degraded) * voters.len();
        let failure_count = self.node.raft.term.saturating_sub(stable_term + 1);
        (MIN_TIMEOUT_TICKS + rank * RANK_TICKS + jitter_ticks)
            << if voters.len() > 1 { failure_count.min(MAX_BACKOFF_EXPONENT) } else { 0 }
    }
}
