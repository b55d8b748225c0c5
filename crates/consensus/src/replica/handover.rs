//! Both sides of [`crate::rejoin::handover`]: leaving a floor before a shutdown, and keeping one.

use std::time::Duration;

use groupstore_types::NodeId;
use raft::StateRole;

use super::Replica;
use super::writes::PendingWrite;
use crate::context::Context;
use crate::messages::RaftGroupMessage;
use crate::peers::PeerState;
use crate::rejoin::Floor;
use crate::rejoin::handover::HandoverMessage;

const STUCK_WRITE_DURATION: Duration = Duration::from_secs(2);

/// `custodian_id` is final once `is_silent` is set, so only one peer ever receives the floor.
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

    /// The voters that can take this replica's floor and may be running, best first.
    fn list_custodians<'a>(&self, context: &'a Context) -> Vec<(NodeId, &'a PeerState)> {
        let voters = self.log().membership.voters.iter().copied();
        let mut custodians: Vec<_> = (voters.filter(|id| self.can_hand_over(context, *id)))
            .filter_map(|id| Some((id, context.peers.get(id)?)))
            .filter(|(_, peer)| !peer.is_disconnected)
            .collect();
        custodians.sort_by_key(|(id, peer)| {
            (!peer.is_timely(), self.get_leader_id() != Some(*id), peer.is_rejoining())
        });
        custodians
    }

    /// Whether the group allows a handover, and no custodian has confirmed this replica's floor.
    pub fn is_handover_incomplete(&self) -> bool {
        self.log().membership.voters.len() == 3
            && !self.handover.as_ref().is_some_and(|handover| handover.is_stored)
    }

    /// Sends the next request of a stopping replica. Returns false once the floor is stored, or no
    /// running peer can store it.
    pub fn continue_handover(&mut self, context: &mut Context) -> bool {
        // This process may have claimed the previous floor, and has none to leave until it has rejoined.
        if self.is_rejoining() && self.is_handover_incomplete() {
            let mut peers =
                self.log().membership.voters.iter().filter(|id| **id != context.node_id);
            return peers.any(|id| context.peers.get(*id).is_none_or(|peer| !peer.is_disconnected));
        }
        let custodians = self.list_custodians(context);
        let custodian_id = match self.handover {
            Some(Handover { custodian_id, is_silent: true, is_stored }) => {
                if is_stored || custodians.iter().all(|(id, _)| *id != custodian_id) {
                    return false;
                }
                custodian_id
            }
            _ => {
                let Some(&(custodian_id, peer)) = custodians.first() else { return false };
                if !peer.is_timely() {
                    return true;
                }
                self.handover = Some(Handover { custodian_id, is_silent: false, is_stored: false });
                custodian_id
            }
        };
        // No follower took the leadership in time.
        if let Some(term) = self.leader_term {
            self.node.raft.become_follower(term, raft::INVALID_ID);
            self.observe_leadership();
        }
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

    /// Returns the floor once the log is synced, or its disk is stuck. Until then the request is
    /// repeated. A floor above the synced log is safe, but only a peer's log may reach it.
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
        let is_stuck = |write: &PendingWrite| write.started_at.elapsed() >= STUCK_WRITE_DURATION;
        let is_final = self.pending_writes.front().is_none_or(is_stuck) && !self.node.has_ready();
        is_final.then(|| Floor { term: self.node.raft.term, last_entry: self.get_last_entry() })
    }
}
