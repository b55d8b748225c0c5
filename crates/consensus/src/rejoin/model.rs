//! An exhaustive search of a small model of Raft with the rejoin rule.
//!
//! A request and its response are one step. A candidate or leader keeps every vote and
//! acknowledgement for as long as it has its role, which covers responses that are delayed past
//! their sender's rollback. A leader's last entry may be unsynced. Membership is fixed.

use rustc_hash::FxHashSet;

const MAX_LOG_LENGTH: usize = 3;

/// The rule, or the rule without one of its parts.
#[derive(Clone, Copy, PartialEq)]
enum Rule {
    Complete,
    Off,
    OneRound,
    UncommittedBarrier,
    NoVoteFloor,
    NoAssumedVote,
}

#[derive(Debug, PartialEq)]
enum Violation {
    TwoLeadersInOneTerm,
    CommittedEntryLost,
    StaleRead,
}

#[derive(Clone, Copy)]
struct Limits {
    /// The nodes that may campaign in terms 1, 2 and so on.
    candidates: &'static [&'static [usize]],
    max_log_length: usize,
    /// Restarts of possible candidates on an intact disk, besides the one rollback.
    max_restart_count: u8,
    /// Turns those restarts into rollbacks to the initial disk.
    is_restart_a_rollback: bool,
}

/// The terms of the entries, padded with zeros.
#[derive(Default, Clone, Copy, PartialEq, Eq, Hash)]
struct Log([u8; MAX_LOG_LENGTH]);

impl Log {
    fn len(self) -> usize {
        self.0.iter().filter(|term| **term > 0).count()
    }

    /// Term and index.
    fn get_last_entry(self) -> (u8, u8) {
        (self.0[self.len().saturating_sub(1)], self.len() as u8)
    }

    fn starts_with(self, prefix: Self) -> bool {
        self.take_prefix(prefix.len() as u8) == prefix
    }

    fn take_prefix(mut self, length: u8) -> Self {
        self.0[usize::from(length)..].fill(0);
        self
    }
}

#[derive(Default, Clone, Copy, PartialEq, Eq, Hash)]
struct Disk {
    term: u8,
    has_voted: bool,
    log: Log,
}

/// Term and last entry.
type Floor = (u8, (u8, u8));

fn merge_floors(left: Floor, right: Floor) -> Floor {
    (left.0.max(right.0), left.1.max(right.1))
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Role<const N: usize> {
    Silent { answered: u8, is_last_round: bool, floor: Floor, barrier: Option<(u8, u8)> },
    Follower { floor_entry: (u8, u8) },
    Candidate { voters: u8 },
    Leader { match_indexes: [u8; N], commit_index: u8 },
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct State<const N: usize> {
    disks: [Disk; N],
    roles: [Role<N>; N],
    /// A copy of node 0's disk, until it is restored. By symmetry, other nodes need none.
    backup: Option<Disk>,
    restart_count: u8,
    committed: Log,
    terms_with_leader: u8,
}

impl<const N: usize> State<N> {
    const FOLLOWER: Role<N> = Role::Follower { floor_entry: (0, 0) };

    fn start_campaign(mut self, node: usize, limits: Limits) -> Option<Self> {
        let is_eligible = self.roles[node] == Self::FOLLOWER
            || matches!(self.roles[node], Role::Candidate { .. });
        self.disks[node].term += 1;
        self.disks[node].has_voted = true;
        self.roles[node] = Role::Candidate { voters: 1 << node };
        let candidates = limits.candidates.get(usize::from(self.disks[node].term) - 1)?;
        (is_eligible && candidates.contains(&node)).then_some(self)
    }

    /// Returns `None` if `node` ignores a message from `sender`.
    fn receive_term(mut self, node: usize, sender: usize) -> Option<Self> {
        let term = self.disks[sender].term;
        if matches!(self.roles[node], Role::Silent { .. }) || self.disks[node].term > term {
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

    fn request_vote(self, candidate: usize, voter: usize, rule: Rule) -> Option<Self> {
        let Role::Candidate { voters } = self.roles[candidate] else { return None };
        let mut next = self.receive_term(voter, candidate)?;
        let Role::Follower { floor_entry } = next.roles[voter] else { return None };
        let last_entry = next.disks[candidate].log.get_last_entry();
        if !next.disks[voter].has_voted
            && last_entry >= next.disks[voter].log.get_last_entry()
            && (last_entry >= floor_entry || rule == Rule::NoVoteFloor)
        {
            next.disks[voter].has_voted = true;
            next.roles[candidate] = Role::Candidate { voters: voters | 1 << voter };
        }
        Some(next)
    }

    fn append_entry(mut self, leader: usize, limits: Limits) -> Option<Self> {
        let Role::Leader { .. } = self.roles[leader] else { return None };
        let Disk { term, log, .. } = &mut self.disks[leader];
        let length = log.len();
        *log.0[..limits.max_log_length].get_mut(length)? = *term;
        Some(self)
    }

    /// Makes the leader's log durable on `node`, which may be the leader itself.
    fn replicate_log(self, leader: usize, node: usize) -> Option<Self> {
        let Role::Leader { mut match_indexes, mut commit_index } = self.roles[leader] else {
            return None;
        };
        let mut next = self.receive_term(node, leader)?;
        let Disk { term, log, .. } = next.disks[leader];
        if !next.disks[node].log.starts_with(log) {
            next.disks[node].log = log;
        }
        if !matches!(next.roles[node], Role::Follower { floor_entry } if log.get_last_entry() < floor_entry)
        {
            next.roles[node] = Self::FOLLOWER;
        }
        match_indexes[node] = log.len() as u8;
        let mut sorted = match_indexes;
        sorted.sort_unstable();
        if log.take_prefix(sorted[N / 2]).get_last_entry().0 == term {
            commit_index = sorted[N / 2];
        }
        next.roles[leader] = Role::Leader { match_indexes, commit_index };
        Some(next)
    }

    fn restart_node(mut self, node: usize, disk: Disk, rule: Rule) -> Self {
        self.disks[node] = disk;
        self.roles[node] = match rule {
            Rule::Off => Self::FOLLOWER,
            _ => Role::Silent {
                answered: 1 << node,
                is_last_round: rule == Rule::OneRound,
                floor: Floor::default(),
                barrier: None,
            },
        };
        self
    }

    fn crash_node(mut self, node: usize, rule: Rule, limits: Limits) -> Option<Self> {
        let mut disk = self.disks[node];
        if let Role::Leader { match_indexes, .. } = self.roles[node] {
            let inherited_count =
                disk.log.0.iter().filter(|term| (1..disk.term).contains(term)).count();
            disk.log = disk.log.take_prefix(match_indexes[node].max(inherited_count as u8));
        }
        if limits.is_restart_a_rollback {
            disk = Disk::default();
        }
        self.restart_count += 1;
        let is_candidate = limits.candidates.iter().any(|nodes| nodes.contains(&node));
        (is_candidate && self.restart_count <= limits.max_restart_count)
            .then(|| self.restart_node(node, disk, rule))
    }

    fn adopt_floor(mut self, node: usize, (term, last_entry): Floor, rule: Rule) -> Self {
        let disk = &mut self.disks[node];
        disk.has_voted = rule != Rule::NoAssumedVote || (disk.has_voted && disk.term >= term);
        disk.term = disk.term.max(term);
        let is_behind = disk.log.get_last_entry() < last_entry;
        self.roles[node] =
            if is_behind { Role::Follower { floor_entry: last_entry } } else { Self::FOLLOWER };
        self
    }

    fn answer_round(mut self, peer: usize, node: usize, rule: Rule) -> Option<Self> {
        let Role::Silent { answered, is_last_round, floor, .. } = &mut self.roles[node] else {
            return None;
        };
        *answered |= 1 << peer;
        *floor =
            merge_floors(*floor, (self.disks[peer].term, self.disks[peer].log.get_last_entry()));
        if answered.count_ones() as usize == N {
            *answered = 1 << node;
            if std::mem::replace(is_last_round, true) {
                let floor = *floor;
                return Some(self.adopt_floor(node, floor, rule));
            }
        }
        Some(self)
    }

    fn advance_barrier(
        mut self,
        leader: usize,
        node: usize,
        rule: Rule,
        limits: Limits,
    ) -> Option<Self> {
        let Role::Leader { commit_index, .. } = self.roles[leader] else { return None };
        let Disk { term, log, .. } = self.disks[leader];
        let Role::Silent { barrier, .. } = &mut self.roles[node] else { return None };
        let Some(entry) = barrier.filter(|entry| entry.0 == term) else {
            *barrier = Some((term, log.len() as u8 + 1));
            return self.append_entry(leader, limits);
        };
        (entry.1 <= commit_index || rule == Rule::UncommittedBarrier)
            .then(|| self.adopt_floor(node, (term, entry), rule))
    }

    fn list_successors(self, rule: Rule, limits: Limits) -> Vec<Self> {
        let mut successors = Vec::new();
        if let Some(backup) = self.backup {
            successors.push(Self { backup: Some(self.disks[0]), ..self });
            successors.push(Self { backup: None, ..self }.restart_node(0, backup, rule));
        }
        for node in 0..N {
            successors.extend(self.start_campaign(node, limits));
            successors.extend(self.append_entry(node, limits));
            successors.extend(self.replicate_log(node, node));
            successors.extend(self.crash_node(node, rule, limits));
            for other in (0..N).filter(|other| *other != node) {
                successors.extend(self.request_vote(node, other, rule));
                successors.extend(self.replicate_log(node, other));
                successors.extend(self.answer_round(node, other, rule));
                successors.extend(self.advance_barrier(node, other, rule, limits));
            }
        }
        successors
    }

    /// Lets a candidate with a majority lead, records commits, and checks the invariants.
    fn settle_outcomes(mut self) -> Result<Self, Violation> {
        for node in 0..N {
            let Disk { term, log, .. } = self.disks[node];
            if matches!(self.roles[node], Role::Candidate { voters } if voters.count_ones() as usize > N / 2)
            {
                if self.terms_with_leader & 1 << term != 0 {
                    return Err(Violation::TwoLeadersInOneTerm);
                }
                self.terms_with_leader |= 1 << term;
                self.roles[node] = Role::Leader { match_indexes: [0; N], commit_index: 0 };
            }
            let Role::Leader { commit_index, .. } = self.roles[node] else { continue };
            let committed = log.take_prefix(commit_index);
            let confirming_count =
                (0..N).filter(|other| self.receive_term(*other, node).is_some()).count();
            if committed.starts_with(self.committed) {
                self.committed = committed;
            } else if !self.committed.starts_with(committed) {
                return Err(Violation::CommittedEntryLost);
            } else if commit_index > 0 && confirming_count > N / 2 {
                return Err(Violation::StaleRead);
            }
        }
        Ok(self)
    }
}

/// Returns the number of reachable states.
fn explore_states<const N: usize>(rule: Rule, limits: Limits) -> Result<usize, Violation> {
    let initial = State::<N> {
        disks: [Disk::default(); N],
        roles: [State::FOLLOWER; N],
        backup: Some(Disk::default()),
        restart_count: 0,
        committed: Log::default(),
        terms_with_leader: 0,
    };
    let (mut visited, mut frontier) = (FxHashSet::from_iter([initial]), vec![initial]);
    while let Some(state) = frontier.pop() {
        for successor in state.list_successors(rule, limits) {
            let successor = successor.settle_outcomes()?;
            if visited.insert(successor) {
                frontier.push(successor);
            }
        }
    }
    Ok(visited.len())
}

fn assert_safety<const N: usize>(limits: Limits) {
    println!("state_count={}", explore_states::<N>(Rule::Complete, limits).unwrap());
}

const ANY_NODE: &[usize] = &[0, 1, 2];
const TWO_TERMS: Limits = Limits {
    candidates: &[ANY_NODE; 2],
    max_log_length: 2,
    max_restart_count: 0,
    is_restart_a_rollback: false,
};
const TWO_LEADERS: Limits = Limits { candidates: &[&[1], &[0]], ..TWO_TERMS };
const TWO_ROLLBACKS: Limits =
    Limits { max_log_length: 1, max_restart_count: 1, is_restart_a_rollback: true, ..TWO_LEADERS };

#[test]
fn rule_is_safe_in_small_models() {
    assert_safety::<3>(TWO_TERMS);
    assert_safety::<3>(Limits { max_log_length: 1, max_restart_count: 1, ..TWO_TERMS });
    assert_safety::<5>(Limits { max_log_length: 1, ..TWO_LEADERS });
}

#[test]
fn every_part_of_the_rule_is_necessary() {
    for rule in [Rule::Off, Rule::UncommittedBarrier, Rule::NoVoteFloor, Rule::NoAssumedVote] {
        println!("{:?}", explore_states::<3>(rule, TWO_TERMS).unwrap_err());
    }
    println!("{:?}", explore_states::<5>(Rule::OneRound, TWO_ROLLBACKS).unwrap_err());
}

#[test]
#[ignore = "takes minutes and several gigabytes"]
fn rule_is_safe_in_larger_models() {
    assert_safety::<3>(Limits { max_restart_count: 1, ..TWO_TERMS });
    assert_safety::<3>(Limits { max_log_length: 1, max_restart_count: 2, ..TWO_TERMS });
    assert_safety::<3>(Limits { candidates: &[ANY_NODE; 3], ..TWO_TERMS });
    assert_safety::<5>(TWO_ROLLBACKS);
    assert_safety::<5>(TWO_LEADERS);
    assert_safety::<5>(Limits { candidates: &[&[1], &[2]], ..TWO_TERMS });
}
