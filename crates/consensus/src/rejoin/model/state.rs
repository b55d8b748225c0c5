//! The states of the model, and the steps between them.
//!
//! A request and its response are one step. A candidate or leader keeps every vote and
//! acknowledgement for as long as it has its role, which covers responses that are delayed past
//! their sender's rollback. A leader's last entries and its commit index may be unsynced.

use std::cmp::Ordering;

use super::handover::Custody;
use super::log::{Disk, Entry, EntryId, Log};
use super::{Model, Rule};

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Rejoin {
    answered: u8,
    is_last_round: bool,
    floor_term: u8,
    floor_entry: EntryId,
    barrier: Option<EntryId>,
    membership_index: u8,
    pub possible_voters: u8,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Role<const N: usize> {
    Silent(Rejoin),
    Follower {
        floor_entry: EntryId,
    },
    Candidate {
        votes: u8,
    },
    Leader {
        match_indexes: [u8; N],
        commit_index: u8,
        synced_membership_index: u8,
    },
    /// Has handed over its floor.
    Stopped,
    Destroyed,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct State<const N: usize> {
    pub disks: [Disk; N],
    pub roles: [Role<N>; N],
    /// A copy of node 0's disk, until it is restored.
    pub backup: Option<Disk>,
    pub restart_count: u8,
    pub custodies: [Custody; N],
    pub handover_count: u8,
    pub committed: Log,
    pub terms_with_leader: u8,
}

impl<const N: usize> State<N> {
    pub const FOLLOWER: Role<N> = Role::Follower { floor_entry: (0, 0) };

    pub fn select_nodes(predicate: impl Fn(usize) -> bool) -> u8 {
        (0..N).map(|node| u8::from(predicate(node)) << node).sum()
    }

    pub fn start_campaign(mut self, node: usize, model: &Model) -> Option<Self> {
        let voters = match model.rule {
            Rule::LearnerNeverLeads => self.disks[node].get_membership(model.memberships).voters,
            _ => self.disks[node].list_possible_voters(model.memberships),
        };
        let is_at_floor = self.roles[node] == Self::FOLLOWER
            || matches!(self.roles[node], Role::Candidate { .. });
        self.disks[node].term += 1;
        self.disks[node].has_voted = true;
        self.roles[node] = Role::Candidate { votes: 1 << node };
        (is_at_floor && voters & 1 << node != 0).then_some(self)
    }

    /// Returns `None` if `node` ignores a message from `sender`.
    pub fn receive_term(mut self, node: usize, sender: usize) -> Option<Self> {
        let term = self.disks[sender].term;
        if matches!(self.roles[node], Role::Silent(_) | Role::Stopped | Role::Destroyed)
            || self.disks[node].term > term
        {
            return None;
        }
        if self.disks[node].term < term {
            self.disks[node] = Disk { term, has_voted: false, ..self.disks[node] };
            if !matches!(self.roles[node], Role::Follower { .. }) {
                self.roles[node] = Self::FOLLOWER;
            }
        }
        Some(self)
    }

    pub fn request_vote(self, candidate: usize, voter: usize, model: &Model) -> Option<Self> {
        let Role::Candidate { votes } = self.roles[candidate] else { return None };
        let voters = self.disks[candidate].get_membership(model.memberships).voters;
        let mut next = self.receive_term(voter, candidate).filter(|_| voters & 1 << voter != 0)?;
        let Role::Follower { floor_entry } = next.roles[voter] else { return None };
        let last_entry = next.disks[candidate].log.get_last_entry();
        if !next.disks[voter].has_voted
            && last_entry >= next.disks[voter].log.get_last_entry()
            && (last_entry >= floor_entry || model.rule == Rule::NoVoteFloor)
        {
            next.disks[voter].has_voted = true;
            next.roles[candidate] = Role::Candidate { votes: votes | 1 << voter };
        }
        Some(next)
    }

    fn append_entry(mut self, leader: usize, entry: Entry, model: &Model) -> Option<Self> {
        let Role::Leader { .. } = self.roles[leader] else { return None };
        let Disk { term, log, .. } = &mut self.disks[leader];
        let length = log.len();
        *log.0[..model.max_log_length].get_mut(length)? = Entry { term: *term, ..entry };
        self.observe_entry(leader, entry, model);
        Some(self)
    }

    /// The initial state counts as a commit of term 1, which keeps the logs short.
    fn change_membership(self, leader: usize, membership_id: u8, model: &Model) -> Option<Self> {
        let Role::Leader { commit_index, .. } = self.roles[leader] else { return None };
        let disk = self.disks[leader];
        let old = disk.get_membership(model.memberships);
        let new = model.memberships[usize::from(membership_id)];
        let is_allowed = (commit_index > 0 || disk.term == 1)
            && disk.membership_index == disk.log.find_membership_index()
            && ((old.voters ^ new.voters) | (old.learners ^ new.learners)).count_ones() == 1
            && (new.voters | new.learners) & !(old.voters | old.learners) == 0
            && new.voters & 1 << leader != 0
            && (new.voters.count_ones() >= old.voters.count_ones().min(3)
                || model.rule == Rule::RunningThirdVoterRemoved);
        self.append_entry(leader, Entry { membership_id, ..Entry::default() }, model)
            .filter(|_| is_allowed)
    }

    /// Makes `node` a follower, which forgets its floor once its log has reached it.
    pub fn follow_log(&mut self, node: usize) {
        let last_entry = self.disks[node].log.get_last_entry();
        if !matches!(self.roles[node], Role::Follower { floor_entry } if last_entry < floor_entry) {
            self.roles[node] = Self::FOLLOWER;
        }
    }

    /// Makes the leader's log and commit index durable on `node`, which may be the leader itself.
    fn replicate_log(self, leader: usize, node: usize, model: &Model) -> Option<Self> {
        let Role::Leader { mut match_indexes, mut commit_index, mut synced_membership_index } =
            self.roles[leader]
        else {
            return None;
        };
        let mut next = self.receive_term(node, leader)?;
        let Disk { term, log, membership_index, .. } = next.disks[leader];
        if !next.disks[node].log.starts_with(log) {
            let old_log = std::mem::replace(&mut next.disks[node].log, log);
            for (_, entry) in old_log.0.into_iter().zip(log.0).skip_while(|(old, new)| old == new) {
                next.observe_entry(node, entry, model);
            }
        }
        next.disks[node].membership_index = next.disks[node].membership_index.max(membership_index);
        next.follow_log(node);
        if node == leader {
            synced_membership_index = membership_index;
        }
        match_indexes[node] = log.len() as u8;
        let membership = next.disks[leader].get_membership(model.memberships);
        let is_committed = |index: &u8| {
            log.take_prefix(*index).get_last_entry().0 == term
                && membership.has_majority(Self::select_nodes(|node| match_indexes[node] >= *index))
        };
        commit_index = match_indexes.into_iter().filter(is_committed).fold(commit_index, u8::max);
        next.disks[leader].membership_index =
            membership_index.max(log.take_prefix(commit_index).find_membership_index());
        next.roles[leader] = Role::Leader { match_indexes, commit_index, synced_membership_index };
        if next.disks[leader].list_possible_voters(model.memberships) & 1 << leader == 0 {
            next.roles[leader] = Self::FOLLOWER;
        }
        Some(next)
    }

    /// The controller destroys a replica that a leader does not report as a member.
    fn destroy_replica(mut self, leader: usize, node: usize, model: &Model) -> Option<Self> {
        let Role::Leader { .. } = self.roles[leader] else { return None };
        let disk = match model.rule {
            Rule::UnsyncedRemoval => self.disks[leader],
            _ => self.get_synced_disk(leader),
        };
        let membership = disk.get_membership(model.memberships);
        (self.disks[node], self.roles[node]) = (Disk::default(), Role::Destroyed);
        ((membership.voters | membership.learners) & 1 << node == 0).then_some(self)
    }

    pub fn get_synced_disk(self, node: usize) -> Disk {
        let mut disk = self.disks[node];
        if let Role::Leader { match_indexes, synced_membership_index, .. } = self.roles[node] {
            let inherited_count =
                disk.log.0.iter().filter(|entry| (1..disk.term).contains(&entry.term)).count();
            disk.log = disk.log.take_prefix(match_indexes[node].max(inherited_count as u8));
            disk.membership_index = synced_membership_index;
        }
        disk
    }

    pub fn restart_node(mut self, node: usize, disk: Disk, model: &Model) -> Self {
        (self.disks[node], self.custodies[node]) = (disk, Custody::Empty);
        self.roles[node] = match model.rule {
            Rule::Off => Self::FOLLOWER,
            _ => Role::Silent(Rejoin {
                answered: 1 << node,
                is_last_round: model.rule == Rule::OneRound,
                membership_index: disk.membership_index,
                possible_voters: disk.list_possible_voters(model.memberships),
                ..Rejoin::default()
            }),
        };
        self
    }

    fn crash_node(mut self, node: usize, model: &Model) -> Option<Self> {
        let disk =
            if model.is_restart_a_rollback { Disk::default() } else { self.get_synced_disk(node) };
        self.restart_count += 1;
        (self.restart_count <= model.max_restart_count
            && self.roles[node] != Role::Destroyed
            && model.candidates.iter().any(|nodes| nodes.contains(&node)))
        .then(|| self.restart_node(node, disk, model))
    }

    pub fn adopt_floor(mut self, node: usize, term: u8, floor_entry: EntryId, rule: Rule) -> Self {
        let disk = &mut self.disks[node];
        disk.has_voted = rule != Rule::NoAssumedVote || (disk.has_voted && disk.term >= term);
        disk.term = disk.term.max(term);
        let is_behind = disk.log.get_last_entry() < floor_entry;
        self.roles[node] = if is_behind { Role::Follower { floor_entry } } else { Self::FOLLOWER };
        self
    }

    pub fn answer_round(mut self, peer: usize, node: usize, model: &Model) -> Option<Self> {
        let Role::Silent(mut rejoin) = self.roles[node] else { return None };
        let disk = (self.roles[peer] != Role::Destroyed).then_some(self.disks[peer])?;
        if node == 0 {
            self.observe_nonce(peer, model);
        }
        let possible_voters = disk.list_possible_voters(model.memberships);
        match disk.membership_index.cmp(&rejoin.membership_index) {
            _ if model.rule == Rule::LocalMembership => {}
            Ordering::Less => {}
            Ordering::Equal => rejoin.possible_voters |= possible_voters,
            Ordering::Greater => {
                rejoin.membership_index = disk.membership_index;
                rejoin.possible_voters = possible_voters;
            }
        }
        let counted_peers = match model.rule {
            Rule::LearnerLogIgnored => disk.get_membership(model.memberships).voters,
            Rule::EveryLogCounted => u8::MAX,
            _ => possible_voters,
        };
        if counted_peers & 1 << peer != 0 {
            rejoin.floor_entry = rejoin.floor_entry.max(disk.log.get_last_entry());
        }
        rejoin.floor_term = rejoin.floor_term.max(disk.term);
        rejoin.answered |= 1 << peer;
        if rejoin.possible_voters & !rejoin.answered == 0 {
            rejoin.answered = 1 << node;
            if std::mem::replace(&mut rejoin.is_last_round, true) {
                let Rejoin { floor_term, floor_entry, .. } = rejoin;
                return Some(self.adopt_floor(node, floor_term, floor_entry, model.rule));
            }
        }
        self.roles[node] = Role::Silent(rejoin);
        Some(self)
    }

    fn advance_barrier(mut self, leader: usize, node: usize, model: &Model) -> Option<Self> {
        let Role::Leader { commit_index, .. } = self.roles[leader] else { return None };
        let Disk { term, log, .. } = self.disks[leader];
        let Role::Silent(Rejoin { barrier, .. }) = &mut self.roles[node] else { return None };
        let Some(entry) = barrier.filter(|entry| entry.0 == term) else {
            *barrier = Some((term, log.len() as u8 + 1));
            let is_barrier = model.max_handover_count > 0;
            return self.append_entry(leader, Entry { is_barrier, ..Entry::default() }, model);
        };
        (entry.1 <= commit_index || model.rule == Rule::UncommittedBarrier)
            .then(|| self.adopt_floor(node, term, entry, model.rule))
    }

    pub fn list_successors(self, model: &Model) -> Vec<Self> {
        let mut successors = match model.max_handover_count {
            0 => Vec::new(),
            _ => self.list_handover_successors(model),
        };
        if let Some(backup) = self.backup.filter(|_| self.roles[0] != Role::Destroyed) {
            successors.push(Self { backup: Some(self.disks[0]), ..self });
            successors.push(Self { backup: None, ..self }.restart_node(0, backup, model));
        }
        for node in 0..N {
            let candidates = model.candidates.get(usize::from(self.disks[node].term));
            if candidates.is_some_and(|nodes| nodes.contains(&node)) {
                successors.extend(self.start_campaign(node, model));
            }
            successors.extend(self.append_entry(node, Entry::default(), model));
            for membership_id in 1..model.memberships.len() as u8 {
                successors.extend(self.change_membership(node, membership_id, model));
            }
            successors.extend(self.replicate_log(node, node, model));
            successors.extend(self.crash_node(node, model));
            for other in (0..N).filter(|other| *other != node) {
                successors.extend(self.request_vote(node, other, model));
                successors.extend(self.replicate_log(node, other, model));
                successors.extend(self.destroy_replica(node, other, model));
                successors.extend(self.answer_round(node, other, model));
                successors.extend(self.advance_barrier(node, other, model));
            }
        }
        successors
    }
}
