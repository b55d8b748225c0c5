//! Lets a replica that stops cleanly rejoin while one of three voters is down. Performs no I/O.
//!
//! The stopping replica falls silent, and leaves its own term and last entry with one other voter,
//! its *custodian*. That floor is valid until the replica takes part in the group again.
//!
//! Invariant: the custodian has discarded the floor by then. With three voters, every other way to
//! rejoin needs the custodian: it answers the nonce, or it stores the leader's barrier entry. The
//! floor is kept only in memory, so that a rollback of the custodian cannot restore it.

use std::collections::BTreeMap;

use groupstore_types::NodeId;
use serde::{Deserialize, Serialize};

use super::{Floor, KnownMemberships};

pub type Challenge = [u8; 16];

#[derive(Serialize, Deserialize)]
pub enum HandoverMessage {
    Request {
        membership_index: u64,
    },
    Challenge(Challenge),
    /// The challenge shows that the floor is not from before something that invalidated it.
    Floor(Challenge, Floor),
    Stored,
}

impl KnownMemberships {
    /// With more voters, a barrier could commit without the custodian.
    pub fn allows_handover(&self, node_ids: [NodeId; 2]) -> bool {
        let voters = &self.committed.voters;
        self.uncommitted.is_empty()
            && voters.len() == 3
            && node_ids.iter().all(|node_id| voters.contains(node_id))
    }
}

enum Custody {
    Open { challenge: Challenge, floor: Option<Floor> },
    Claimed { nonce: [u8; 16], floor: Floor },
}

/// The floors that one replica keeps for its peers.
#[derive(Default)]
pub struct Custodian(BTreeMap<NodeId, Custody>);

impl Custodian {
    /// Returns the peer's current challenge, which is `fresh` if it had none.
    pub fn issue_challenge(&mut self, peer: NodeId, fresh: Challenge) -> Challenge {
        if let Some(Custody::Open { challenge, .. }) = self.0.get(&peer) {
            return *challenge;
        }
        self.0.insert(peer, Custody::Open { challenge: fresh, floor: None });
        fresh
    }

    /// Returns whether `answered` is current.
    pub fn store_floor(&mut self, peer: NodeId, answered: Challenge, new_floor: Floor) -> bool {
        match self.0.get_mut(&peer) {
            Some(Custody::Open { challenge, floor }) if *challenge == answered => {
                *floor = Some(new_floor);
                true
            }
            _ => false,
        }
    }

    /// Gives the floor to the peer's first nonce alone. Any other nonce discards it.
    pub fn claim_floor(&mut self, peer: NodeId, nonce: [u8; 16]) -> Option<Floor> {
        let floor = match self.0.remove(&peer)? {
            Custody::Open { floor, .. } => floor?,
            Custody::Claimed { nonce: first, floor } => (first == nonce).then_some(floor)?,
        };
        self.0.insert(peer, Custody::Claimed { nonce, floor });
        Some(floor)
    }

    /// Must precede the acknowledgement of a barrier, a membership entry or a snapshot.
    pub fn discard_floors(&mut self) {
        self.0.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: NodeId = NodeId(2);

    #[test]
    fn floor_goes_to_the_first_nonce_alone() {
        let mut custodian = Custodian::default();
        let floor = Floor { term: 7, ..Floor::default() };
        let challenge = custodian.issue_challenge(PEER, [1; 16]);
        assert!(custodian.store_floor(PEER, challenge, floor));
        let claims = [5, 5, 6, 5].map(|byte| custodian.claim_floor(PEER, [byte; 16]));
        assert_eq!(claims, [Some(floor), Some(floor), None, None]);
    }

    #[test]
    fn floor_that_arrives_after_a_nonce_is_refused() {
        let mut custodian = Custodian::default();
        let challenge = custodian.issue_challenge(PEER, [1; 16]);
        assert_eq!(custodian.claim_floor(PEER, [5; 16]), None);
        custodian.issue_challenge(PEER, [2; 16]);
        assert!(!custodian.store_floor(PEER, challenge, Floor::default()));
    }
}
