//! Both sides of [`crate::rejoin::handover`]: leaving a floor before a shutdown, and keeping one.

use groupstore_types::NodeId;
use raft::StateRole;

use super::Replica;
use crate::context::Context;
use crate::messages::RaftGroupMessage;
use crate::peers::PeerState;
use crate::rejoin::Floor;
use crate::rejoin::handover::HandoverMessage;

/// A replica has at most one in its process's lifetime, and so only one custodian.
pub struct Handover {
    custodian_id: NodeId,
    /// Set by the first challenge, and never cleared.
    pub is_silent: bool,
    is_stored: bool,
}

impl Replica {
    fn can_hand_over(&self, context: &Context, peer: NodeId) -> bool {
        !self.is_rejoining()
            && self.node.snap().is_none()
            && self.log().list_memberships().allows_handover([context.node_id, peer])
    }

    /// Sends the next request of a stopping replica. Returns false once there is none.
    pub fn continue_handover(&mut self, context: &mut Context) -> bool {
        if self.handover.is_none() && self.leader_term.is_none() {
            let is_timely = |id: &NodeId| context.peers.get(*id).is_some_and(PeerState::is_timely);
            let voters = self.log().membership.voters.iter().copied();
            self.handover = (self.get_leader_id().into_iter().chain(voters))
                .find(|id| is_timely(id) && self.can_hand_over(context, *id))
                .map(|custodian_id| Handover { custodian_id, is_silent: false, is_stored: false });
        }
        let Some(Handover { custodian_id, is_stored: false, .. }) = self.handover else {
            return false;
        };
        let request = HandoverMessage::Request { membership_index: self.log().membership.index };
        context.transport.queue_message(
            self.group_id,
            custodian_id,
            RaftGroupMessage::Handover(request),
        );
        true
    }

    pub(super) fn receive_handover_message(
        &mut self,
        context: &mut Context,
        sender_id: NodeId,
        message: HandoverMessage,
    ) {
        let response = match message {
            HandoverMessage::Request { membership_index } => {
                let is_allowed = membership_index == self.log().membership.index
                    && self.can_hand_over(context, sender_id);
                let new_challenge = context.environment.generate_bytes();
                is_allowed.then(|| {
                    HandoverMessage::Challenge(
                        self.custodian.issue_challenge(sender_id, new_challenge),
                    )
                })
            }
            HandoverMessage::Challenge(challenge) => self
                .stop_voting(context, sender_id)
                .map(|floor| HandoverMessage::Floor(challenge, floor)),
            HandoverMessage::Floor(challenge, floor) => self
                .custodian
                .store_floor(sender_id, challenge, floor)
                .then_some(HandoverMessage::Stored),
            HandoverMessage::Stored => {
                let handover = self.handover.as_mut().filter(|handover| handover.is_silent);
                handover.into_iter().for_each(|handover| handover.is_stored = true);
                None
            }
        };
        if let Some(response) = response {
            context.transport.queue_message(
                self.group_id,
                sender_id,
                RaftGroupMessage::Handover(response),
            );
        }
    }

    /// Returns the floor once the log is synced. Until then the request is repeated.
    fn stop_voting(&mut self, context: &Context, sender_id: NodeId) -> Option<Floor> {
        let is_allowed = self.leader_term.is_none() && self.can_hand_over(context, sender_id);
        let handover = self.handover.as_mut()?;
        if !is_allowed || handover.custodian_id != sender_id {
            return None;
        }
        handover.is_silent = true;
        let raft = &mut self.node.raft;
        if raft.state != StateRole::Follower {
            raft.become_follower(raft.term, raft::INVALID_ID);
        }
        let is_synced = self.pending_writes.is_empty() && !self.node.has_ready();
        is_synced.then(|| Floor { term: self.node.raft.term, last_entry: self.get_last_entry() })
    }
}
