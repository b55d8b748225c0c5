//! The rule that makes an old or empty disk safe. Performs no I/O.
//!
//! No local check reveals a rollback, so every replica starts silent: it sends only a fresh nonce.
//! The answers give it a [`Floor`], which bounds every vote and acknowledgement that it may have
//! forgotten. It then adopts the floor's term, counts as having voted in it, and acknowledges
//! leaders again. Until its own log reaches the floor, it does not campaign and votes only for a
//! log that does. `model.rs` checks the rule exhaustively.

#[cfg(test)]
mod model;

use std::collections::BTreeSet;

use groupstore_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::wire::{EntryId, Membership};

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Floor {
    pub term: u64,
    pub last_entry: EntryId,
}

impl Floor {
    fn merge(self, other: Self) -> Self {
        Self { term: self.term.max(other.term), last_entry: self.last_entry.max(other.last_entry) }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RejoinRequest {
    pub nonce: [u8; 16],
    round: u64,
}

/// Sent by any replica that is not empty, even a silent one.
#[derive(Clone, Serialize, Deserialize)]
pub struct RejoinAnswer {
    pub request: RejoinRequest,
    /// The sender's term and last entry.
    pub state: Floor,
    /// An entry that the sender appended as leader after it received the nonce, and then
    /// committed. The silent replica was therefore no part of that quorum.
    pub barrier: Option<EntryId>,
    pub memberships: KnownMemberships,
}

#[derive(Default, Clone, Serialize, Deserialize)]
pub struct KnownMemberships {
    pub committed: Membership,
    pub uncommitted: Vec<Membership>,
}

pub struct Rejoin {
    node_id: NodeId,
    request: RejoinRequest,
    /// Merged from all answers, because the local membership may be rolled back too.
    memberships: KnownMemberships,
    answered: BTreeSet<NodeId>,
    current_round: Floor,
    /// One round is not enough. A peer may answer and then complete a quorum with a forgotten
    /// acknowledgement, whose leader loses its own copy before it answers.
    previous_round: Option<Floor>,
    floor: Option<Floor>,
}

impl Rejoin {
    pub fn new(node_id: NodeId, nonce: [u8; 16], memberships: KnownMemberships) -> Self {
        let mut rejoin = Self {
            node_id,
            request: RejoinRequest { nonce, round: 0 },
            memberships,
            answered: BTreeSet::new(),
            current_round: Floor::default(),
            previous_round: None,
            floor: None,
        };
        let is_only_voter = rejoin.memberships.committed.voters == [node_id];
        if is_only_voter && rejoin.list_missing_peers().is_empty() {
            rejoin.floor = Some(Floor::default());
        }
        rejoin
    }

    pub fn request(&self) -> RejoinRequest {
        self.request
    }

    /// `None` while the replica must stay silent.
    pub fn floor(&self) -> Option<Floor> {
        self.floor
    }

    /// The possible voters that have not answered the current round.
    pub fn list_missing_peers(&self) -> BTreeSet<NodeId> {
        let KnownMemberships { committed, uncommitted } = &self.memberships;
        let newer = uncommitted.iter().filter(|membership| membership.index > committed.index);
        let voters = newer.chain([committed]).flat_map(|membership| &membership.voters).copied();
        voters.filter(|voter| *voter != self.node_id && !self.answered.contains(voter)).collect()
    }

    /// Returns the floor if `answer` sets or lowers it. Rounds go on after the first floor,
    /// because its last entry may be uncommitted and vanish.
    pub fn record_answer(&mut self, sender_id: NodeId, answer: RejoinAnswer) -> Option<Floor> {
        if answer.request != self.request {
            return None;
        }
        self.merge_memberships(answer.memberships);
        self.answered.insert(sender_id);
        self.current_round = self.current_round.merge(answer.state);
        let floor = match answer.barrier {
            Some(barrier) => Floor { term: barrier.term, last_entry: barrier },
            None => self.complete_round()?,
        };
        let is_lower = self.floor.is_none_or(|old| floor.last_entry < old.last_entry);
        is_lower.then(|| *self.floor.insert(floor))
    }

    fn complete_round(&mut self) -> Option<Floor> {
        if !self.list_missing_peers().is_empty() {
            return None;
        }
        self.request.round += 1;
        self.answered.clear();
        let completed = std::mem::take(&mut self.current_round);
        Some(self.previous_round.replace(completed)?.merge(completed))
    }

    fn merge_memberships(&mut self, other: KnownMemberships) {
        if other.committed.index > self.memberships.committed.index {
            self.memberships.committed = other.committed;
        }
        for membership in other.uncommitted {
            if !self.memberships.uncommitted.contains(&membership) {
                self.memberships.uncommitted.push(membership);
            }
        }
    }
}
