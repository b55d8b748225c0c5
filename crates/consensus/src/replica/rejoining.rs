//! Both sides of the rule in [`crate::rejoin`]: asking for a floor, and answering a peer.

use groupstore_types::NodeId;

use super::Replica;
use crate::context::Context;
use crate::messages::RaftGroupMessage;
use crate::protocol::Peer;
use crate::rejoin::{Floor, Rejoin, RejoinAnswer, RejoinRequest};
use crate::wire::{EntryId, Membership};

/// The entry that a leader appended after it received a rejoining peer's `nonce`.
pub struct Barrier {
    nonce: [u8; 16],
    entry_id: EntryId,
}

impl Replica {
    /// A silent replica is part of no vote, commit or ReadIndex quorum.
    pub(super) fn is_silent(&self) -> bool {
        self.lacks_floor() || self.handover.as_ref().is_some_and(|handover| handover.is_silent)
    }

    pub(super) fn lacks_floor(&self) -> bool {
        self.rejoin.as_ref().is_some_and(|rejoin| rejoin.floor().is_none())
    }

    pub fn is_rejoining(&self) -> bool {
        self.rejoin.is_some()
    }

    /// Whether a log that ends with `last_entry` has everything that this replica may have lost.
    pub(super) fn is_at_floor(&self, last_entry: EntryId) -> bool {
        let is_reached = |floor: Floor| last_entry >= floor.last_entry;
        self.rejoin.as_ref().is_none_or(|rejoin| rejoin.floor().is_some_and(is_reached))
    }

    /// Includes a learner whose promotion is in its log: a leader may have counted its copies.
    pub(super) fn is_possible_voter(&self) -> bool {
        let node_id = NodeId(self.node.raft.id);
        self.node.raft.promotable()
            || self.log().list_memberships().list_possible_voters().any(|voter| voter == node_id)
    }

    /// Trusts the disk on the operator's word. An empty replica has nothing to trust.
    pub fn declare_intact(&mut self) {
        if !self.log().is_empty() && self.rejoin.take().is_some() {
            tracing::warn!(group_id = self.group_id.0, "the replica was declared intact");
        }
    }

    /// Adds `voters` to the possible voters of a replica that knows no other. Must precede its
    /// first tick.
    pub fn require_answers(&mut self, context: &mut Context, voters: Vec<Peer>) {
        if self.lacks_floor() {
            return;
        }
        let mut memberships =
            self.log().list_memberships().commit_up_to(self.log().hard_state.commit);
        let node_ids = voters.iter().map(|voter| voter.node_id).collect();
        memberships.uncommitted.push(Membership { voters: node_ids, ..Membership::default() });
        let nonce = context.environment.generate_bytes();
        self.rejoin = Some(Rejoin::new(context.node_id, nonce, memberships));
        voters.into_iter().for_each(|voter| context.update_peer(voter));
    }

    pub(super) fn tick_rejoin(&mut self, context: &mut Context) {
        let Some(rejoin) = &self.rejoin else { return };
        if self.is_at_floor(self.get_last_entry()) {
            tracing::debug!(group_id = self.group_id.0, "rejoined");
            self.rejoin = None;
        } else {
            self.send_rejoin_requests(context, rejoin.list_missing_peers());
        }
    }

    pub(super) fn send_rejoin_requests(
        &self,
        context: &mut Context,
        peers: impl IntoIterator<Item = NodeId>,
    ) {
        let Some(rejoin) = &self.rejoin else { return };
        for peer in peers {
            let request = RaftGroupMessage::RejoinRequest(rejoin.request());
            context.transport.queue_message(self.group_id, peer, request);
        }
    }

    pub(super) fn record_rejoin_answer(
        &mut self,
        context: &Context,
        sender_id: NodeId,
        answer: RejoinAnswer,
    ) {
        let Some(rejoin) = &mut self.rejoin else { return };
        let Some(floor) = rejoin.record_answer(sender_id, answer) else { return };
        let raft = &mut self.node.raft;
        if floor.term > raft.term {
            raft.become_follower(floor.term, raft::INVALID_ID);
        }
        if raft.vote == raft::INVALID_ID {
            raft.vote = context.node_id.0;
        }
    }

    pub(super) fn answer_rejoin_request(
        &mut self,
        context: &mut Context,
        sender_id: NodeId,
        request: RejoinRequest,
    ) {
        let handed_floor = self.custodian.claim_floor(sender_id, request.nonce);
        // An empty replica may replace a destroyed one that knew a later membership.
        if self.log().is_empty() || self.is_installing_snapshot {
            return;
        }
        let last_entry =
            if self.is_possible_voter() { self.get_last_entry() } else { EntryId::default() };
        let state = Floor { term: self.node.raft.term, last_entry };
        // A barrier would discard the floor, which must be repeated if this answer is lost.
        let barrier = match handed_floor {
            Some(_) => None,
            None => self.advance_barrier(sender_id, request.nonce),
        };
        let memberships = self.log().list_memberships().commit_up_to(self.log().hard_state.commit);
        let answer = RejoinAnswer { request, state, barrier, handed_floor, memberships };
        context.transport.queue_message(
            self.group_id,
            sender_id,
            RaftGroupMessage::RejoinAnswer(Box::new(answer)),
        );
    }

    /// Appends an entry for a new nonce, and returns that entry once it is committed.
    fn advance_barrier(&mut self, peer: NodeId, nonce: [u8; 16]) -> Option<EntryId> {
        if let Some(barrier) = self.barriers.get(&peer).filter(|barrier| barrier.nonce == nonce) {
            let is_committed = barrier.entry_id.index <= self.node.raft.raft_log.committed;
            return is_committed.then_some(barrier.entry_id);
        }
        if self.can_propose() && self.log().membership.contains(peer) {
            self.node.propose(Vec::new(), Vec::new()).ok()?;
            self.barriers.insert(peer, Barrier { nonce, entry_id: self.get_last_entry() });
        }
        None
    }
}
