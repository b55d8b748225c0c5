//! Spreads the leaderships evenly over the nodes.
//!
//! A leader offers its leadership, and transfers it only once the follower has accepted. Nodes that
//! acted on the followers' reports alone would all choose the same node, and overload it.

use groupstore_types::NodeId;

use super::Replica;
use crate::context::Context;
use crate::health::{TransferReason, improves_balance};
use crate::messages::RaftGroupMessage;

impl Replica {
    /// Returns whether some follower leads few enough groups to get an offer.
    pub fn offer_leadership(&self, context: &mut Context, leader_count: usize) -> bool {
        let Some(successor_id) = self.select_successor(TransferReason::Balance { leader_count })
        else {
            return false;
        };
        let offer = RaftGroupMessage::LeadershipOffer { leader_count };
        context.transport.queue_message(self.group_id, successor_id, offer);
        true
    }

    pub(super) fn answer_leadership_offer(
        &self,
        context: &mut Context,
        sender_id: NodeId,
        sender_leader_count: usize,
    ) {
        let expected_count = context.leader_count + context.accepted_offers.len();
        if self.get_leader_id() == Some(sender_id)
            && improves_balance(sender_leader_count, expected_count)
        {
            context.accepted_offers.insert(self.group_id, context.tick_count);
            let acceptance = RaftGroupMessage::LeadershipAcceptance;
            context.transport.queue_message(self.group_id, sender_id, acceptance);
        }
    }

    pub(super) fn transfer_for_balance(&mut self, successor_id: NodeId) {
        if self.can_transfer_to(successor_id) {
            self.start_transfer(successor_id, "Balance");
        }
    }
}
