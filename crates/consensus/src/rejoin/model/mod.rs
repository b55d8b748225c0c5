//! An exhaustive search of a small model of Raft with membership changes, snapshots, and the
//! rejoin and handover rules.
//!
//! It checks safety in every state, and that a power loss of all nodes in any state without a
//! rollback is followed by an election.

mod fingerprint;
mod handover;
mod log;
mod state;

use fingerprint::compute_fingerprint;
use log::{Disk, Log, Membership};
use rayon::iter::{IntoParallelIterator, ParallelIterator};
use rustc_hash::FxHashSet;
use state::{Role, State};

const BATCH_STATE_COUNT: usize = 4096;

/// The rule, or the rule with one of its parts removed or replaced.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Rule {
    Complete,
    Off,
    OneRound,
    UncommittedBarrier,
    NoVoteFloor,
    NoAssumedVote,
    LocalMembership,
    LearnerNeverLeads,
    LearnerLogIgnored,
    EveryLogCounted,
    UnsyncedRemoval,
    /// The controller removes one of three voters only if that one can never run again.
    RunningThirdVoterRemoved,
    NoChallenge,
    NonceKeepsFloor,
    BarrierKeepsFloor,
    ActiveAfterHandover,
    HandoverBelowFloor,
    HandoverAmongFive,
    TwoCustodians,
}

#[derive(Debug, PartialEq)]
enum Violation {
    TwoLeadersInOneTerm,
    CommittedEntryLost,
    StaleRead,
    NoLeaderAfterPowerLoss,
}

#[derive(Clone, Copy)]
struct Model {
    rule: Rule,
    /// The nodes that may campaign in terms 1, 2 and so on.
    candidates: &'static [&'static [usize]],
    /// The initial membership, and those to which leaders may promote or remove a node.
    memberships: &'static [Membership],
    max_log_length: usize,
    /// Restarts of possible candidates on an intact disk, besides the one rollback of node 0.
    max_restart_count: u8,
    /// Turns those restarts into rollbacks to the initial disk.
    is_restart_a_rollback: bool,
    /// Clean restarts of node 0. A model with any also has snapshots.
    max_handover_count: u8,
}

impl<const N: usize> State<N> {
    fn has_won_election(self, node: usize, model: &Model) -> bool {
        matches!(self.roles[node], Role::Candidate { votes }
            if self.disks[node].get_membership(model.memberships).has_majority(votes))
    }

    /// Lets a candidate with a majority lead, records commits, and checks the invariants.
    fn record_outcomes(mut self, model: &Model) -> Result<Self, Violation> {
        for node in 0..N {
            let disk = self.disks[node];
            if self.has_won_election(node, model) {
                if self.terms_with_leader & 1 << disk.term != 0 {
                    return Err(Violation::TwoLeadersInOneTerm);
                }
                self.terms_with_leader |= 1 << disk.term;
                self.roles[node] = Role::Leader {
                    match_indexes: [0; N],
                    commit_index: 0,
                    synced_membership_index: disk.membership_index,
                };
            }
            let Role::Leader { commit_index, .. } = self.roles[node] else { continue };
            let committed = disk.log.take_prefix(commit_index);
            let confirming_nodes =
                Self::select_nodes(|other| self.receive_term(other, node).is_some());
            if committed.starts_with(self.committed) {
                self.committed = committed;
            } else if !self.committed.starts_with(committed) {
                return Err(Violation::CommittedEntryLost);
            } else if commit_index > 0
                && disk.get_membership(model.memberships).has_majority(confirming_nodes)
            {
                return Err(Violation::StaleRead);
            }
        }
        Ok(self)
    }

    fn can_elect_after_power_loss(mut self, model: &Model) -> bool {
        for node in 0..N {
            if self.roles[node] != Role::Destroyed {
                self = self.restart_node(node, self.get_synced_disk(node), model);
            }
        }
        for node in 0..N {
            // Two rounds, and one more pass over the peers for each membership to learn.
            for peer in (0..N).cycle().take(N * (2 + model.memberships.len())) {
                if matches!(self.roles[node], Role::Silent(rejoin) if rejoin.possible_voters & 1 << peer != 0)
                {
                    self = self.answer_round(peer, node, model).unwrap_or(self);
                }
            }
        }
        (0..N).any(|node| {
            let request_vote =
                |state: Self, voter| state.request_vote(node, voter, model).unwrap_or(state);
            self.start_campaign(node, model)
                .is_some_and(|state| (0..N).fold(state, request_vote).has_won_election(node, model))
        })
    }
}

/// Returns the number of reachable states. The search is depth-first, in parallel batches.
fn explore_states<const N: usize>(model: Model) -> Result<usize, Violation> {
    let initial = State::<N> {
        disks: [Disk::default(); N],
        roles: [State::FOLLOWER; N],
        backup: Some(Disk::default()),
        restart_count: 0,
        custodies: [Default::default(); N],
        handover_count: 0,
        committed: Log::default(),
        terms_with_leader: 0,
    };
    let mut visited = FxHashSet::from_iter([compute_fingerprint(&initial)]);
    let mut stack = vec![initial];
    while !stack.is_empty() {
        let batch = stack.split_off(stack.len().saturating_sub(BATCH_STATE_COUNT));
        let expand_state = |state: State<N>| {
            // States that differ only in an unused backup recover alike.
            let is_intact = state.backup == initial.backup && !model.is_restart_a_rollback;
            if is_intact && !state.can_elect_after_power_loss(&model) {
                println!("{state:?}");
                return Err(Violation::NoLeaderAfterPowerLoss);
            }
            let mut new_states = Vec::new();
            for successor in state.list_successors(&model).into_iter().filter(|next| *next != state)
            {
                let successor =
                    successor.record_outcomes(&model).inspect_err(|_| println!("{successor:?}"))?;
                let fingerprint = compute_fingerprint(&successor);
                if !visited.contains(&fingerprint) {
                    new_states.push((fingerprint, successor));
                }
            }
            Ok(new_states)
        };
        // Results keep the batch's order, so the violation that is found does not depend on timing.
        for new_states in batch.into_par_iter().map(expand_state).collect::<Vec<_>>() {
            let new_states = new_states?.into_iter();
            let unvisited = new_states.filter(|(fingerprint, _)| visited.insert(*fingerprint));
            stack.extend(unvisited.map(|(_, state)| state));
        }
    }
    Ok(visited.len())
}

fn check_model<const N: usize>(model: Model) {
    println!("state_count={}", explore_states::<N>(model).unwrap());
}

const fn create_membership(voters: u8, learners: u8) -> Membership {
    Membership { voters, learners }
}

const ANY_NODE: &[usize] = &[0, 1, 2, 3];
const TWO_TERMS: Model = Model {
    rule: Rule::Complete,
    candidates: &[ANY_NODE; 2],
    memberships: &[create_membership(0b111, 0)],
    max_log_length: 2,
    max_restart_count: 0,
    is_restart_a_rollback: false,
    max_handover_count: 0,
};
const FIVE_VOTERS: Model =
    Model { candidates: &[&[1], &[0]], memberships: &[create_membership(0b11111, 0)], ..TWO_TERMS };
const TWO_ROLLBACKS: Model =
    Model { max_log_length: 1, max_restart_count: 1, is_restart_a_rollback: true, ..FIVE_VOTERS };
/// Learner 2 is promoted to the third voter, or removed.
const THIRD_VOTER: Model = Model {
    memberships: &[
        create_membership(0b011, 0b100),
        create_membership(0b111, 0),
        create_membership(0b011, 0),
    ],
    ..TWO_TERMS
};
/// The replica of node 2 moves to node 3.
const MOVE: Model = Model {
    candidates: &[&[1]],
    memberships: &[
        create_membership(0b0111, 0b1000),
        create_membership(0b1111, 0),
        create_membership(0b1011, 0),
    ],
    ..TWO_TERMS
};
const MOVE_FROM_ROLLED_BACK_NODE: Model = Model {
    memberships: &[MOVE.memberships[0], MOVE.memberships[1], create_membership(0b1110, 0)],
    ..MOVE
};
const MOVE_TO_ROLLED_BACK_NODE: Model = Model {
    memberships: &[create_membership(0b1110, 0b0001), MOVE.memberships[1], MOVE.memberships[2]],
    ..MOVE
};
const MOVE_WITH_TWO_LEADERS: Model = Model { candidates: &[&[1], &[2]], max_log_length: 1, ..MOVE };
const MOVES: [Model; 3] = [MOVE, MOVE_FROM_ROLLED_BACK_NODE, MOVE_TO_ROLLED_BACK_NODE];
const HANDOVER: Model = Model { candidates: &[&[2], &[0, 1]], max_handover_count: 1, ..TWO_TERMS };
const HANDOVER_DURING_MOVE: Model = Model { max_handover_count: 1, ..MOVE };

#[test]
fn rule_holds_with_handovers_and_snapshots() {
    check_model::<3>(HANDOVER);
    check_model::<3>(Model { max_handover_count: 2, max_log_length: 1, ..HANDOVER });
    check_model::<3>(Model { max_handover_count: 1, max_log_length: 1, ..TWO_TERMS });
    check_model::<3>(Model { candidates: &[&[1], &[0]], max_handover_count: 1, ..THIRD_VOTER });
}

#[test]
fn safety_needs_these_parts_of_the_handover() {
    for rule in [
        Rule::NoChallenge,
        Rule::NonceKeepsFloor,
        Rule::BarrierKeepsFloor,
        Rule::ActiveAfterHandover,
        Rule::HandoverBelowFloor,
        Rule::TwoCustodians,
    ] {
        let violation = explore_states::<3>(Model { rule, ..HANDOVER }).unwrap_err();
        assert_ne!(violation, Violation::NoLeaderAfterPowerLoss, "{rule:?}");
    }
}

#[test]
fn handover_holds_during_a_move_and_fails_among_five_voters() {
    check_model::<4>(HANDOVER_DURING_MOVE);
    let model = Model { rule: Rule::HandoverAmongFive, max_handover_count: 1, ..FIVE_VOTERS };
    assert_eq!(explore_states::<5>(model), Err(Violation::TwoLeadersInOneTerm));
}

#[test]
fn rule_holds_with_a_fixed_membership() {
    check_model::<3>(TWO_TERMS);
    check_model::<3>(Model { max_log_length: 1, max_restart_count: 1, ..TWO_TERMS });
    check_model::<5>(Model { max_log_length: 1, ..FIVE_VOTERS });
}

#[test]
fn rule_holds_during_membership_changes() {
    check_model::<3>(THIRD_VOTER);
    check_model::<4>(MOVE_WITH_TWO_LEADERS);
    MOVES.into_iter().for_each(check_model::<4>);
}

#[test]
fn safety_needs_every_part_of_the_rule() {
    let rules = [Rule::Off, Rule::UncommittedBarrier, Rule::NoVoteFloor, Rule::NoAssumedVote];
    let membership_rules =
        [Rule::LocalMembership, Rule::LearnerLogIgnored, Rule::RunningThirdVoterRemoved];
    let models = (rules.map(|rule| Model { rule, ..TWO_TERMS }).into_iter())
        .chain(membership_rules.map(|rule| Model { rule, ..THIRD_VOTER }));
    let one_round = explore_states::<5>(Model { rule: Rule::OneRound, ..TWO_ROLLBACKS });
    for result in models.map(explore_states::<3>).chain([one_round]) {
        println!("{result:?}");
        assert_ne!(result.unwrap_err(), Violation::NoLeaderAfterPowerLoss);
    }
}

#[test]
fn recovery_needs_every_part_of_the_rule() {
    let results = [
        explore_states::<4>(Model { rule: Rule::LearnerNeverLeads, ..MOVE }),
        explore_states::<4>(Model { rule: Rule::UnsyncedRemoval, ..MOVE }),
        explore_states::<4>(Model { rule: Rule::EveryLogCounted, ..MOVE_WITH_TWO_LEADERS }),
    ];
    assert_eq!(results, [const { Err(Violation::NoLeaderAfterPowerLoss) }; 3]);
}

#[test]
fn rule_holds_in_larger_models_with_a_fixed_membership() {
    check_model::<3>(Model { max_restart_count: 1, ..TWO_TERMS });
    check_model::<3>(Model { max_log_length: 1, max_restart_count: 2, ..TWO_TERMS });
    check_model::<3>(Model { candidates: &[ANY_NODE; 3], ..TWO_TERMS });
    check_model::<5>(TWO_ROLLBACKS);
    check_model::<5>(FIVE_VOTERS);
    check_model::<5>(Model { candidates: &[&[1], &[2]], ..FIVE_VOTERS });
}

#[test]
fn rule_holds_in_larger_models_during_membership_changes() {
    check_model::<3>(Model { max_restart_count: 1, ..THIRD_VOTER });
    check_model::<3>(Model { max_log_length: 3, ..THIRD_VOTER });
    for model in MOVES {
        check_model::<4>(Model { max_log_length: 3, ..model });
        check_model::<4>(Model { candidates: &[&[1], &[0, 3]], ..model });
    }
}
