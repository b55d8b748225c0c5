//! Serializable mirrors of the `raft` crate's types. No protobuf is ever decoded.

use bytes::Bytes;
use raft::eraftpb::{ConfState, Entry, EntryType, Message, MessageType};
use serde::{Deserialize, Serialize};

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryId {
    pub index: u64,
    pub term: u64,
}

impl From<&Entry> for EntryId {
    fn from(entry: &Entry) -> Self {
        Self { index: entry.index, term: entry.term }
    }
}

#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    pub voters: Vec<u64>,
    pub learners: Vec<u64>,
}

impl From<Membership> for ConfState {
    fn from(membership: Membership) -> Self {
        (membership.voters, membership.learners).into()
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
    is_conf_change: bool,
    data: Bytes,
}

impl From<Entry> for WireEntry {
    fn from(entry: Entry) -> Self {
        let is_conf_change = entry.entry_type != EntryType::EntryNormal;
        Self { id: EntryId::from(&entry), is_conf_change, data: entry.data }
    }
}

impl From<WireEntry> for Entry {
    fn from(WireEntry { id, is_conf_change, data }: WireEntry) -> Self {
        let entry_type =
            if is_conf_change { EntryType::EntryConfChangeV2 } else { EntryType::EntryNormal };
        Self { entry_type, index: id.index, term: id.term, data, ..Self::default() }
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

    pub fn into_message(self, from: u64, to: u64) -> Option<Message> {
        Some(Message {
            msg_type: *MESSAGE_TYPES.get(usize::from(self.type_code))?,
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
