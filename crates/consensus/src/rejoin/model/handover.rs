//! The steps of a handover by node 0, and of snapshots, which hide entries from a custodian.

use super::log::{Entry, EntryId};
use super::state::{Role, State};
use super::{Model, Rule};

/// What a node knows of node 0's floor.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Custody {
    #[default]
    Empty,
    /// The message with the floor is delayed, and its challenge is still current.
    InFlight {
        term: u8,
        last_entry: EntryId,
    },
    Stored {
        term: u8,
        last_entry: EntryId,
    },
}

impl<const N: usize> State<N> {
    /// Also changes the challenge.
    pub fn discard_floor(&mut self, node: usize, model: &Model) {
        if model.rule != Rule::NoChallenge || matches!(self.custodies[node], Custody::Stored { .. })
        {
            self.custodies[node] = Custody::Empty;
        }
    }

    pub fn observe_entry(&mut self, node: usize, entry: Entry, model: &Model) {
        if entry.is_barrier && model.rule != Rule::BarrierKeepsFloor || entry.membership_id > 0 {
            self.discard_floor(node, model);
        }
    }

    fn hand_over(mut self, custodian: usize, model: &Model) -> Option<Self> {
        let own = self.disks[0];
        let other = self.disks[custodian];
        let voters = own.get_membership(model.memberships).voters;
        let is_ready = match self.roles[0] {
            Role::Follower { floor_entry } => {
                floor_entry == (0, 0) || model.rule == Rule::HandoverBelowFloor
            }
            _ => false,
        };
        let is_allowed = is_ready
            && self.handover_count < model.max_handover_count
            && !matches!(self.roles[custodian], Role::Silent(_) | Role::Destroyed)
            && (voters.count_ones() == 3 || model.rule == Rule::HandoverAmongFive)
            && voters & 1 != 0
            && voters & 1 << custodian != 0
            && [own, other]
                .iter()
                .all(|disk| disk.log.find_membership_index() == disk.membership_index)
            && own.membership_index == other.membership_index;
        let custody = Custody::InFlight { term: own.term, last_entry: own.log.get_last_entry() };
        match model.rule {
            Rule::TwoCustodians => self.custodies[1..].fill(custody),
            _ => self.custodies[custodian] = custody,
        }
        if model.rule != Rule::ActiveAfterHandover {
            self.roles[0] = Role::Stopped;
        }
        self.handover_count += 1;
        is_allowed.then_some(self)
    }

    fn deliver_floor(mut self, custodian: usize) -> Option<Self> {
        let Custody::InFlight { term, last_entry } = self.custodies[custodian] else { return None };
        self.custodies[custodian] = Custody::Stored { term, last_entry };
        Some(self)
    }

    /// [`Self::answer_round`] covers a claim whose answer is lost.
    fn claim_floor(mut self, custodian: usize, model: &Model) -> Option<Self> {
        let Custody::Stored { term, last_entry } = self.custodies[custodian] else { return None };
        let Role::Silent(_) = self.roles[0] else { return None };
        self.observe_nonce(custodian, model);
        Some(self.adopt_floor(0, term, last_entry, model.rule))
    }

    pub fn observe_nonce(&mut self, node: usize, model: &Model) {
        if model.rule != Rule::NonceKeepsFloor {
            self.discard_floor(node, model);
        }
    }

    /// Replaces the log of `node` by the leader's committed entries, which it does not inspect.
    fn install_snapshot(self, leader: usize, node: usize, model: &Model) -> Option<Self> {
        let Role::Leader { commit_index, .. } = self.roles[leader] else { return None };
        let committed = self.disks[leader].log.take_prefix(commit_index);
        let mut next = self.receive_term(node, leader)?;
        if next.disks[node].log.starts_with(committed) {
            return None;
        }
        next.disks[node].log = committed;
        next.disks[node].membership_index = committed.find_membership_index();
        next.follow_log(node);
        next.discard_floor(node, model);
        Some(next)
    }

    pub fn list_handover_successors(self, model: &Model) -> Vec<Self> {
        let mut successors = Vec::new();
        if self.roles[0] == Role::Stopped {
            successors.push(self.restart_node(0, self.disks[0], model));
        }
        for node in 1..N {
            successors.extend(self.hand_over(node, model));
            successors.extend(self.deliver_floor(node));
            successors.extend(self.claim_floor(node, model));
        }
        for leader in 0..N {
            successors.extend((0..N).filter_map(|node| self.install_snapshot(leader, node, model)));
        }
        successors
    }
}
