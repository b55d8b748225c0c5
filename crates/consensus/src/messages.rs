//! What replicas send to each other. Mirrors the `raft` crate's types, so no protobuf is received.

use bytes::Bytes;
use raft::eraftpb::{Entry, Message, MessageType};
use serde::{Deserialize, Serialize};

use crate::health::HealthReport;
use crate::peers::Epoch;
use crate::rejoin::handover::HandoverMessage;
use crate::rejoin::{RejoinAnswer, RejoinRequest};
use crate::wire::{EntryId, WireEntry, are_entries_valid};
use crate::write_set::WriteSet;

#[derive(Serialize, Deserialize)]
pub enum RaftGroupMessage {
    Raft(WireMessage),
    WriteSet(WriteSet),
    /// Asks a follower to confirm that it has seen no term after `term`.
    ReadProbe {
        term: u64,
        round: u64,
    },
    ReadProbeResponse {
        round: u64,
    },
    /// Follows each heartbeat. The sender leads in `term` for as long as its node has `epoch`.
    Leading {
        term: u64,
        epoch: Epoch,
    },
    /// Answers [`Self::Leading`].
    Health(HealthReport),
    /// The sender's node leads `leader_count` groups, and would transfer this one for balance.
    LeadershipOffer {
        leader_count: usize,
    },
    LeadershipAcceptance,
    Handover(HandoverMessage),
    RejoinRequest(RejoinRequest),
    RejoinAnswer(Box<RejoinAnswer>),
}

impl RaftGroupMessage {
    pub fn is_heartbeat(&self) -> bool {
        matches!(self, Self::Raft(message) if message.get_type() == Some(MessageType::MsgHeartbeat))
    }

    /// Whether both messages acknowledge appends of one term, and this one covers `earlier`.
    pub fn supersedes(&self, earlier: &Self) -> bool {
        let (Self::Raft(later), Self::Raft(earlier)) = (self, earlier) else { return false };
        let is_acknowledgement = |message: &WireMessage| {
            message.get_type() == Some(MessageType::MsgAppendResponse)
                && message.reject_hint.is_none()
        };
        is_acknowledgement(later)
            && is_acknowledgement(earlier)
            && later.term == earlier.term
            && later.entry_id.index >= earlier.entry_id.index
    }
}

/// The message types that may cross the network; a type's index here is its wire code.
/// `MsgPropose` is absent because a forwarded proposal could commit after a newer write.
const MESSAGE_TYPES: [MessageType; 9] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgTimeoutNow,
];

#[derive(Serialize, Deserialize)]
pub struct WireMessage {
    type_code: u8,
    term: u64,
    entry_id: EntryId,
    commit: EntryId,
    reject_hint: Option<u64>,
    context: Bytes,
    entries: Vec<WireEntry>,
}

impl WireMessage {
    pub fn from_message(message: Message) -> Option<Self> {
        Some(Self {
            type_code: MESSAGE_TYPES.iter().position(|&known| known == message.msg_type)? as u8,
            term: message.term,
            entry_id: EntryId { index: message.index, term: message.log_term },
            commit: EntryId { index: message.commit, term: message.commit_term },
            reject_hint: message.reject.then_some(message.reject_hint),
            context: message.context,
            entries: message.entries.into_iter().map(WireEntry::from).collect(),
        })
    }

    fn get_type(&self) -> Option<MessageType> {
        MESSAGE_TYPES.get(usize::from(self.type_code)).copied()
    }

    /// Returns `None` for a malformed message. `raft` takes one with term 0 for a local one.
    pub fn into_message(self, from: u64, to: u64) -> Option<Message> {
        let has_valid_ids = from != to && from != raft::INVALID_ID;
        let has_valid_entries = are_entries_valid(self.entry_id, &self.entries, self.term);
        if !has_valid_ids || self.term == 0 || !has_valid_entries {
            return None;
        }
        Some(Message {
            msg_type: self.get_type()?,
            from,
            to,
            term: self.term,
            index: self.entry_id.index,
            log_term: self.entry_id.term,
            commit: self.commit.index,
            commit_term: self.commit.term,
            reject: self.reject_hint.is_some(),
            reject_hint: self.reject_hint.unwrap_or(0),
            context: self.context,
            entries: self.entries.into_iter().map(Entry::from).collect(),
            ..Message::default()
        })
    }
}

#[cfg(test)]
mod tests {
    use groupstore_types::{NodeId, codec};
    use raft::eraftpb::EntryType;

    use super::*;
    use crate::wire::Membership;

    fn set_membership(message: &mut Message, index: u64, voters: &[u64], learners: &[u64]) {
        let [voters, learners] =
            [voters, learners].map(|ids| ids.iter().copied().map(NodeId).collect());
        message.entries[1].entry_type = EntryType::EntryConfChange;
        message.entries[1].context = codec::encode(&Membership { index, voters, learners }).into();
    }

    /// Whether an append of the entries 5 and 6 is received after `change`.
    fn is_received(change: fn(&mut Message)) -> bool {
        let entries = [5, 6].map(|index| Entry { index, term: 3, ..Entry::default() });
        let mut message = Message {
            msg_type: MessageType::MsgAppend,
            from: 1,
            to: 2,
            term: 3,
            index: 4,
            log_term: 2,
            entries: entries.to_vec().into(),
            ..Message::default()
        };
        change(&mut message);
        let Message { from, to, .. } = message;
        WireMessage::from_message(message).unwrap().into_message(from, to).is_some()
    }

    #[test]
    fn malformed_append_does_not_reach_raft() {
        assert!(is_received(|_| ()));
        assert!(is_received(|message| set_membership(message, 6, &[1, 2], &[3])));
        let malformations: [fn(&mut Message); _] = [
            |message| message.from = message.to,
            |message| message.from = raft::INVALID_ID,
            |message| (message.term, message.entries) = Default::default(),
            |message| message.index = 1,
            |message| message.index = u64::MAX,
            |message| message.entries[1].index = 7,
            |message| message.entries[1].term = 2,
            |message| message.entries[1].term = 4,
            |message| set_membership(message, 5, &[1, 2], &[3]),
            |message| set_membership(message, 6, &[], &[3]),
            |message| set_membership(message, 6, &[0, 1], &[]),
            |message| set_membership(message, 6, &[1, 2], &[2]),
        ];
        for (index, malformation) in malformations.into_iter().enumerate() {
            assert!(!is_received(malformation), "index={index}");
        }
    }
}
