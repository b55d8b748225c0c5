//! Log entries and memberships, as replicas send and store them.

use bytes::Bytes;
use groupstore_types::{NodeId, codec};
use raft::eraftpb::{ConfState, Entry, EntryType};
use serde::{Deserialize, Serialize};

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

    /// Whether `raft` accepts it: there is a voter, and no node has ID 0 or both roles.
    pub fn is_valid(&self) -> bool {
        !self.voters.is_empty()
            && !self.contains(NodeId(raft::INVALID_ID))
            && !self.learners.iter().any(|learner| self.voters.contains(learner))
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

/// Whether `entries` can follow `previous` in a log whose current term is `max_term`. Entries from a
/// peer or a disk must pass this, because `raft` and the replica's log panic otherwise.
pub fn are_entries_valid(mut previous: EntryId, entries: &[WireEntry], max_term: u64) -> bool {
    entries.iter().all(|WireEntry { id, membership, .. }| {
        let previous = std::mem::replace(&mut previous, *id);
        previous.index.checked_add(1) == Some(id.index)
            && (previous.term.max(1)..=max_term).contains(&id.term)
            && (membership.as_ref())
                .is_none_or(|membership| membership.index == id.index && membership.is_valid())
    })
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
