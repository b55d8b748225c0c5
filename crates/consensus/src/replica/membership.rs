//! Changes a group's voters and learners.
//!
//! A membership entry holds the whole new membership, and takes effect once it is committed.
//! Except for a forced one, it differs from its predecessor in one node.

use std::io;

use groupstore_types::{NodeId, codec};
use raft::eraftpb::{ConfChange, ConfChangeType, Entry, EntryType, Message, MessageType};

use super::Replica;
use crate::context::Context;
use crate::health::TransferReason;
use crate::proposals::Call;
use crate::protocol::{MembershipChange, MembershipError};
use crate::recovery::TERM_MARGIN;
use crate::wire::{CommandBatch, Membership};

impl Replica {
    pub(super) fn accept_membership_change(&mut self, context: &mut Context, call: Call) {
        let result = codec::decode(&call.input)
            .map_err(|error| MembershipError::Invalid(error.to_string()))
            .and_then(|(expected_index, change)| {
                self.start_change(context, expected_index, change)
            });
        match result {
            Ok(true) => self.proposals.record_proposal(self.get_last_entry(), vec![call]),
            result => call.complete(Ok(codec::encode(&result.map(drop)))),
        }
    }

    /// Returns whether an entry was proposed.
    fn start_change(
        &mut self,
        context: &mut Context,
        expected_index: u64,
        change: MembershipChange,
    ) -> Result<bool, MembershipError> {
        let mut membership = self.log().membership.clone();
        let raft = &self.node.raft;
        if !self.can_propose() || raft.has_pending_conf() || !raft.commit_to_current_term() {
            return Err(MembershipError::InProgress);
        }
        if membership.index != expected_index {
            return Err(MembershipError::Stale {
                expected_index,
                membership_index: membership.index,
            });
        }
        match change {
            MembershipChange::AddLearner(peer)
                if !membership.contains(peer.node_id) && peer.node_id.0 != raft::INVALID_ID =>
            {
                membership.learners.push(peer.node_id);
                context.update_peer(peer);
            }
            MembershipChange::Promote(node_id) if membership.learners.contains(&node_id) => {
                self.check_caught_up(node_id)?;
                membership.learners.retain(|learner| *learner != node_id);
                membership.voters.push(node_id);
            }
            MembershipChange::Remove(node_id) if membership.contains(node_id) => {
                membership.learners.retain(|learner| *learner != node_id);
                membership.voters.retain(|voter| *voter != node_id);
                let is_responsive = |voter: &&NodeId| {
                    **voter == context.node_id || self.health.get_report(**voter).is_some()
                };
                if membership.voters.iter().filter(is_responsive).count()
                    <= membership.voters.len() / 2
                {
                    return Err(MembershipError::QuorumAtRisk);
                }
                if node_id == context.node_id {
                    self.transfer_leadership(TransferReason::Departure);
                    return Err(MembershipError::InProgress);
                }
            }
            MembershipChange::TransferLeadership(node_id)
                if membership.voters.contains(&node_id) =>
            {
                if node_id != context.node_id {
                    self.check_caught_up(node_id)?;
                    self.node.transfer_leader(node_id.0);
                }
                return Ok(false);
            }
            _ => {
                return Err(MembershipError::Invalid(format!(
                    "{change:?} does not apply to {membership:?}"
                )));
            }
        }
        membership.index = self.get_last_entry().index + 1;
        // The entry's type makes `raft` allow only one pending change. Its data is not used.
        self.node
            .propose_conf_change(codec::encode(&membership), ConfChange::default())
            .map_err(|_| MembershipError::InProgress)?;
        Ok(true)
    }

    fn check_caught_up(&self, node_id: NodeId) -> Result<(), MembershipError> {
        self.is_follower_caught_up(node_id)
            .then_some(())
            .ok_or(MembershipError::NotCaughtUp { node_id })
    }

    /// Gives a committed membership to `raft`.
    pub(super) fn activate_membership(&mut self, membership: Membership) -> io::Result<()> {
        tracing::info!(group_id = self.group_id.0, ?membership, "membership changed");
        let raft = &mut self.node.raft;
        if !membership.voters.contains(&NodeId(raft.id)) && raft.state != raft::StateRole::Follower
        {
            raft.become_follower(raft.term, raft::INVALID_ID);
            self.observe_leadership();
        }
        let old = std::mem::replace(&mut self.log_mut().membership, membership.clone());
        let removed = old.list_members().filter(|node_id| !membership.contains(*node_id));
        let changes = (membership.voters.iter().map(|voter| (ConfChangeType::AddNode, *voter)))
            .chain(
                membership
                    .learners
                    .iter()
                    .map(|learner| (ConfChangeType::AddLearnerNode, *learner)),
            )
            .chain(removed.map(|node_id| (ConfChangeType::RemoveNode, node_id)));
        for (change_type, NodeId(node_id)) in changes {
            let change = ConfChange { change_type, node_id, ..ConfChange::default() };
            self.node.apply_conf_change(&change).map_err(io::Error::other)?;
        }
        Ok(())
    }

    /// The status reports only a durable membership, because the controller then destroys a removed
    /// replica, for which voters that forgot the removal would wait forever.
    pub(super) fn record_durable_commit(&mut self, commit_index: u64) {
        let membership = &self.node.store().membership;
        if (self.durable_membership.index + 1..=commit_index).contains(&membership.index) {
            self.durable_membership = membership.clone();
        }
    }

    /// Commits the whole local log, followed by `command` and a membership of `voters`, without a
    /// quorum. Returns false if this replica is empty or not one of `voters`.
    pub fn force_membership(
        &mut self,
        context: &Context,
        voters: Vec<NodeId>,
        command: Option<Vec<u8>>,
    ) -> bool {
        let node_id = self.node.raft.id;
        let last = self.get_last_entry();
        let index = last.index + 1 + u64::from(command.is_some());
        let membership = Membership { index, voters, learners: Vec::new() };
        let is_valid = membership.is_valid() && membership.contains(NodeId(node_id));
        if self.log().is_empty() || self.node.snap().is_some() || !is_valid {
            return false;
        }
        tracing::warn!(group_id = self.group_id.0, voters = ?membership.voters, "forcing a membership");
        let term = self.node.raft.term + TERM_MARGIN;
        let command_entry = command.map(|command| {
            let unix_time_ms = context.get_unix_time_ms();
            let commands = vec![bytes::Bytes::from(command)];
            let data = codec::encode(&CommandBatch { interval_ms: 0, unix_time_ms, commands });
            Entry { term, index: last.index + 1, data: data.into(), ..Entry::default() }
        });
        let context = codec::encode(&membership).into();
        let entry = Entry {
            entry_type: EntryType::EntryConfChange,
            term,
            index,
            context,
            ..Entry::default()
        };
        self.declare_intact();
        self.step_message(Message {
            msg_type: MessageType::MsgAppend,
            to: node_id,
            term,
            index: last.index,
            log_term: last.term,
            entries: command_entry.into_iter().chain([entry]).collect(),
            commit: index,
            ..Message::default()
        });
        self.election_timer.stable_term = term;
        true
    }
}
