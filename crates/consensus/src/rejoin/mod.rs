//! The rule that makes an old or empty disk safe. Performs no I/O.
//!
//! No local check reveals a rollback, so every replica starts silent: it sends only a fresh nonce.
//! The answers give it a [`Floor`], which bounds every vote and acknowledgement that it may have
//! forgotten. It then adopts the floor's term, counts as having voted in it, and acknowledges
//! leaders again. Until its own log reaches the floor, it does not campaign and votes only for a
//! log that does.
//!
//! A log counts toward a floor exactly if its replica may campaign, so after a restart of all
//! replicas the most advanced one can win. The `model` module checks the rule exhaustively.

pub mod handover;
#[cfg(test)]
mod model;

use std::cmp::Ordering;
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
    /// The sender's term and, if it is a possible voter by its own log, its last entry.
    pub state: Floor,
    /// An entry that the sender appended as leader after it received the nonce, and then
    /// committed. The silent replica was therefore no part of that quorum.
    pub barrier: Option<EntryId>,
    /// What the replica left with the sender when it stopped. See [`handover`].
    pub handed_floor: Option<Floor>,
    pub memberships: KnownMemberships,
}

#[derive(Default, Clone, Serialize, Deserialize)]
pub struct KnownMemberships {
    pub committed: Membership,
    pub uncommitted: Vec<Membership>,
}

impl KnownMemberships {
    pub fn list_possible_voters(&self) -> impl Iterator<Item = NodeId> {
        let memberships = self.uncommitted.iter().chain([&self.committed]);
        memberships.flat_map(|membership| &membership.voters).copied()
    }

    /// `uncommitted` must come from the log that has `commit_index`.
    pub fn commit_up_to(mut self, commit_index: u64) -> Self {
        let newer = self.uncommitted.extract_if(.., |membership| membership.index <= commit_index);
        Self { committed: newer.last().unwrap_or(self.committed), ..self }
    }

    /// A log has an uncommitted membership only once it knows the preceding one as committed. In a
    /// log that lacks a later commit, that membership is therefore replaced or can never commit.
    fn merge(&mut self, mut other: Self) {
        match other.committed.index.cmp(&self.committed.index) {
            Ordering::Less => {}
            Ordering::Equal => {
                other.uncommitted.retain(|membership| !self.uncommitted.contains(membership));
                self.uncommitted.extend(other.uncommitted);
            }
            Ordering::Greater => *self = other,
        }
    }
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
        let voters = self.memberships.list_possible_voters();
        voters.filter(|voter| *voter != self.node_id && !self.answered.contains(voter)).collect()
    }

    /// Returns the floor if `answer` sets or lowers it. Rounds go on after the first floor,
    /// because its last entry may be uncommitted and vanish.
    pub fn record_answer(&mut self, sender_id: NodeId, answer: RejoinAnswer) -> Option<Floor> {
        if answer.request != self.request {
            return None;
        }
        self.memberships.merge(answer.memberships);
        self.answered.insert(sender_id);
        self.current_round = self.current_round.merge(answer.state);
        let barrier = answer.barrier.map(|entry| Floor { term: entry.term, last_entry: entry });
        // The custodian repeats its floor, which must not keep the rounds from lowering it.
        let handed_floor = answer.handed_floor.filter(|_| self.floor.is_none());
        // Also with another floor: a round that stayed complete would end all requests.
        let round_floor = self.complete_round();
        let floor = barrier.or(handed_floor).or(round_floor)?;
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
        // The only voter has no peer to ask in a second round.
        let empty_round = self.list_missing_peers().is_empty().then(Floor::default);
        Some(self.previous_round.replace(completed).or(empty_round)?.merge(completed))
    }
}
