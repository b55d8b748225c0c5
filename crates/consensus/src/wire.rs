//! What replicas send and store. Mirrors the `raft` crate's types, so no protobuf is ever received.

use bytes::Bytes;
use groupstore_types::{NodeId, codec};
use raft::eraftpb::{ConfState, Entry, EntryType, Message, MessageType};
use serde::{Deserialize, Serialize};

use crate::health::HealthReport;
use crate::rejoin::{RejoinAnswer, RejoinRequest};

/// Of two logs, the one with the greater last entry is more advanced.
#[derive(
    Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct EntryId {
    pub term: u64,
    pub index: u64,
}

impl From<&Entry> for EntryId {
    fn from(entry: &Entry) -> Self {
        Self { index: entry.index, term: entry.term }
    }
}

#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// The index of the entry that holds this membership.
    pub index: u64,
    pub voters: Vec<NodeId>,
    pub learners: Vec<NodeId>,
}

impl Membership {
    pub fn from_entry(entry: &Entry) -> Option<Self> {
        (entry.entry_type == EntryType::EntryConfChange)
            .then(|| codec::decode(&entry.context).expect("this process encoded the context"))
    }

    pub fn list_members(&self) -> impl Iterator<Item = NodeId> {
        self.voters.iter().chain(&self.learners).copied()
    }

    pub fn contains(&self, node_id: NodeId) -> bool {
        self.list_members().any(|member| member == node_id)
    }
}

impl From<Membership> for ConfState {
    fn from(membership: Membership) -> Self {
        let convert_ids = |node_ids: Vec<NodeId>| node_ids.into_iter().map(|node_id| node_id.0);
        (convert_ids(membership.voters), convert_ids(membership.learners)).into()
    }
}

/// The data of a normal, nonempty entry. `C` is a byte string.
#[derive(Serialize, Deserialize)]
pub struct CommandBatch<C> {
    /// The time since the leader's previous batch or its election, on its monotonic clock.
    pub interval_ms: u64,
    pub unix_time_ms: u64,
    pub commands: Vec<C>,
}

#[derive(Serialize, Deserialize)]
pub struct WireEntry {
    id: EntryId,
    membership: Option<Box<Membership>>,
    data: Bytes,
}

impl From<Entry> for WireEntry {
    fn from(entry: Entry) -> Self {
        let membership = Membership::from_entry(&entry).map(Box::new);
        Self { id: EntryId::from(&entry), membership, data: entry.data }
    }
}

impl From<WireEntry> for Entry {
    fn from(WireEntry { id, membership, data }: WireEntry) -> Self {
        let mut entry = Self { index: id.index, term: id.term, data, ..Self::default() };
        if let Some(membership) = membership {
            entry.entry_type = EntryType::EntryConfChange;
            entry.context = codec::encode(&membership).into();
        }
        entry
    }
}

#[derive(Serialize, Deserialize)]
pub enum GroupMessage {
    Raft(WireMessage),
    /// Asks a follower to confirm that it has seen no term after `term`.
    ReadProbe {
        term: u64,
        round: u64,
    },
    ReadProbeResponse {
        round: u64,
    },
    Health(HealthReport),
    RejoinRequest(RejoinRequest),
    RejoinAnswer(Box<RejoinAnswer>),
}

impl GroupMessage {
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

    pub fn into_message(self, from: u64, to: u64) -> Option<Message> {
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
