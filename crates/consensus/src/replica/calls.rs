//! Turns clients' calls into proposals and read rounds.

use std::io;

use super::Replica;
use crate::context::Context;
use crate::messages::RaftGroupMessage;
use crate::pending_read::PendingRead;
use crate::proposals::{Call, fail_calls};
use crate::protocol::{Operation, RaftGroupError};
use crate::queries::StoredState;
use crate::transport::ReadProbeMessage;

const MAX_PENDING_WRITES: usize = 256;

impl Replica {
    pub fn accept_call(&mut self, context: &mut Context, call: Call) {
        match call.operation {
            _ if self.leader_term.is_none() => call.complete(Err(RaftGroupError::NotLeader)),
            Operation::Command => self.proposals.push(call),
            Operation::Query | Operation::ReadIndex | Operation::MergedQuery => {
                self.reads.push(PendingRead::new(call))
            }
            Operation::ChangeMembership => self.accept_membership_change(context, call),
        }
    }

    pub fn accept_read(&mut self, read: PendingRead) {
        match self.leader_term {
            Some(_) => self.reads.push(read),
            None => read.fail(RaftGroupError::NotLeader),
        }
    }

    /// A congested leader proposes nothing. A congested follower discards appends and asks its
    /// leader to send none. True only while the local disk or store has work that ends the congestion.
    pub(super) fn is_congested(&self) -> bool {
        let finished_index = self.log().applied.index.max(self.log().abandoned_index);
        let has_backlog =
            self.node.raft.raft_log.committed > finished_index || !self.pending_writes.is_empty();
        (has_backlog && self.log().exceeds_memory_quota())
            || self.pending_writes.len() >= MAX_PENDING_WRITES
    }

    /// Starts every effect that the preceding events made possible.
    pub fn advance(&mut self, context: &mut Context) -> io::Result<()> {
        self.release_synced_writes(context);
        if self.is_installing_snapshot {
            self.publish_role(context);
            return Ok(());
        }
        loop {
            self.propose_commands(context);
            if !self.node.has_ready() {
                break;
            }
            let ready = self.node.ready();
            self.process_ready(context, ready)?;
        }
        self.submit_write_sets(context);
        let released_index = self.log().applied.index.min(self.node.raft.raft_log.persisted);
        if released_index > self.node.raft.raft_log.applied {
            self.node.advance_apply_to(released_index);
            self.log_mut().released_index = released_index;
        }
        self.assert_invariants();
        self.publish_role(context);
        self.update_log_memory(context);
        if !self.reads.is_empty() {
            self.advance_reads(context);
        }
        if let Some(request) = self.log().fetch_request.take()
            && !std::mem::replace(&mut self.is_fetching, true)
        {
            context.start_fetch(self.group_id, request);
        }
        Ok(())
    }

    fn update_log_memory(&mut self, context: &Context) {
        if self.log().has_released_entries() {
            let followers = self.leader_term.iter().flat_map(|_| self.node.raft.prs().iter());
            let replicated_index =
                followers.fold(u64::MAX, |index, (_, peer)| index.min(peer.matched));
            self.log_mut().evict_released_entries(replicated_index, context.max_released_bytes);
        }
        // Its group may need it for a quorum, or as the only possible leader,
        // so it must not stay congested.
        if context.is_degraded
            && self.node.raft.state != raft::StateRole::Leader
            && self.log().exceeds_memory_quota()
            && context.apply_pool.has_failed(self.group_id)
        {
            let last_index = self.submitted_index.min(self.node.raft.raft_log.persisted);
            self.log_mut().abandon_entries(last_index);
            if last_index > self.node.raft.raft_log.applied {
                self.node.advance_apply_to(last_index);
            }
        }
        self.log_mut().charge_memory(&context.log_memory);
    }

    /// During a leadership transfer, commands stay queued until it succeeds or times out.
    pub(super) fn can_propose(&self) -> bool {
        self.leader_term.is_some() && self.node.raft.lead_transferee.is_none()
    }

    fn propose_commands(&mut self, context: &Context) {
        while self.proposals.has_queued_calls()
            && self.can_propose()
            && !self.is_congested()
            && let Some((data, calls)) = self.proposals.take_batch(|| context.get_unix_time_ms())
        {
            self.resume_probes_of_new_term();
            match self.node.propose(Vec::new(), data) {
                Ok(()) => self.proposals.record_proposal(self.get_last_entry(), calls),
                Err(_) => fail_calls(calls, &RaftGroupError::NotLeader),
            }
        }
    }

    /// A new leader would send no second entry before a follower has synced the first, which
    /// would add a sync to every failover.
    fn resume_probes_of_new_term(&mut self) {
        if !self.node.raft.commit_to_current_term() {
            self.node.raft.mut_prs().iter_mut().for_each(|(_, progress)| progress.resume());
        }
    }

    fn advance_reads(&mut self, context: &mut Context) {
        // Before its term's first commit, a leader may not know the committed membership.
        if self.leader_term.is_some() && self.node.raft.commit_to_current_term() {
            let voters = &self.node.store().membership.voters;
            assert!(
                voters.contains(&context.node_id),
                "the leader of {:?} counts itself toward a quorum of voters={voters:?}",
                self.group_id
            );
            self.reads.confirm_rounds(voters);
            if let Some(round) = self.reads.start_round() {
                for peer in voters.iter().filter(|peer| **peer != context.node_id) {
                    context.transport.queue_read_probe(ReadProbeMessage {
                        group_id: self.group_id,
                        recipient_id: *peer,
                        message: RaftGroupMessage::ReadProbe { term: self.node.raft.term, round },
                        is_required: self.reads.needs_probe(*peer, voters),
                    });
                }
                // A single voter needs no answer.
                self.reads.confirm_rounds(voters);
            }
        }
        let state = StoredState {
            group_id: self.group_id,
            applied_index: self.log().applied.index,
            generation: self.log().generation,
        };
        let reads = self.reads.take_runnable(state.applied_index);
        reads.filter_map(|read| read.confirm(state)).for_each(|query| context.queries.push(query));
    }

    /// Asks all voters, on the connection that no append delays.
    pub(super) fn repeat_read_probes(&self, context: &mut Context, round: u64) {
        for peer in self.log().membership.voters.iter().filter(|peer| **peer != context.node_id) {
            let probe = RaftGroupMessage::ReadProbe { term: self.node.raft.term, round };
            context.transport.queue_message(self.group_id, *peer, probe);
        }
    }
}
