//! Explores every interleaving of the commands that touch one fragment, to check when it may be freed.
//!
//! The fragment has an original location and one for a relocated copy. Once a command was sent it
//! may be applied at any later time, any number of times: the model assumes no deduplication, no
//! timeout and no order. Each rule of the design can be dropped, and each is shown to be needed.
//!
//! Safety: no row references a freed location, unless a restore brought the row back after the
//! controller had confirmed the freeing.

use std::collections::BTreeSet;

const ORIGINAL: usize = 0;
const COPY: usize = 1;
const LOCATIONS: [usize; 2] = [ORIGINAL, COPY];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Rule {
    /// A PUT, a part or a relocation that introduces a fenced location is rejected.
    FenceRejectsReferences,
    /// A release is proof only if its location was fenced when it was applied.
    FenceBeforeRelease,
    /// A lookup reads the fence and the reference from one snapshot.
    LookupReadsOneSnapshot,
    /// A repeated PUT replaces the row of its blob or is rejected, and never adds a second row.
    OneRowPerLocation,
    /// Moving a reference from the object's row to a chunk row releases nothing.
    MoveReleasesNothing,
    /// A lookup reads the object's row and the chunk row from one snapshot.
    LookupReadsBothRows,
    /// A disk ignores a proof that was read before its current incarnation.
    ReportNamesIncarnation,
    /// The controller confirms the incarnation after the evidence and before the freeing.
    ControllerConfirms,
    /// A disk that was rolled back writes to new groups, so a location names one record forever.
    LocationsAreNeverReused,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Shard {
    /// The location in the object's row, and in the chunk row.
    rows: [Option<usize>; 2],
    is_fenced: [bool; 2],
    /// The rows of releases that count as proof.
    has_proof: [bool; 2],
    /// The rows of releases that were not fenced.
    has_unproven_release: [bool; 2],
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Record {
    /// The incarnation that is named by a report in the network.
    reported_incarnation: Option<u8>,
    /// A lookup in two steps has seen no reference.
    has_partial_lookup: bool,
    /// The disk's process holds a proof or the answer to a lookup.
    is_known_dead: bool,
    is_confirmed: bool,
    is_freed: bool,
    /// A restore followed the confirmation, so the backup may name bytes that are gone.
    is_excused: bool,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    shard: Shard,
    backup: Option<Shard>,
    records: [Record; 2],
    /// 1 after the restore.
    issued_incarnation: u8,
    running_incarnation: u8,
    /// A rolled-back disk has put another, acknowledged record at the original location.
    is_original_reused: bool,
}

struct Model {
    dropped_rule: Option<Rule>,
}

impl Model {
    fn has_rule(&self, rule: Rule) -> bool {
        self.dropped_rule != Some(rule)
    }

    fn release_location(&self, shard: &mut Shard, location: Option<usize>) {
        match location {
            Some(location) if shard.is_fenced[location] => shard.has_proof[location] = true,
            Some(location) => shard.has_unproven_release[location] = true,
            None => {}
        }
    }

    fn list_shard_steps(&self, shard: Shard) -> Vec<Shard> {
        let mut steps = Vec::new();
        let mut add_step = |apply: &dyn Fn(&mut Shard)| {
            let mut next = shard;
            apply(&mut next);
            steps.push(next);
        };
        let write_row = |next: &mut Shard, row_index: usize, location: Option<usize>| {
            let replaced = std::mem::replace(&mut next.rows[row_index], location);
            self.release_location(next, replaced);
        };
        let can_introduce = |location: usize| {
            !shard.is_fenced[location] || !self.has_rule(Rule::FenceRejectsReferences)
        };
        if can_introduce(ORIGINAL) {
            for row_index in 0..2 {
                if shard.rows[1 - row_index].is_none() || !self.has_rule(Rule::OneRowPerLocation) {
                    add_step(&|next| write_row(next, row_index, Some(ORIGINAL)));
                }
            }
        }
        if shard.rows[0].is_some() {
            add_step(&|next| {
                write_row(next, 1, shard.rows[0]);
                match self.has_rule(Rule::MoveReleasesNothing) {
                    true => next.rows[0] = None,
                    false => write_row(next, 0, None),
                }
            });
        }
        for row_index in 0..2 {
            add_step(&|next| write_row(next, row_index, None));
            if shard.rows[row_index] == Some(ORIGINAL) && can_introduce(COPY) {
                add_step(&|next| write_row(next, row_index, Some(COPY)));
            }
        }
        for location in LOCATIONS {
            add_step(&|next| next.is_fenced[location] = true);
        }
        steps
    }

    fn list_record_steps(&self, state: &State, location: usize) -> Vec<Record> {
        let shard = &state.shard;
        let record = state.records[location];
        let mut steps = Vec::new();
        let read_row_count = if self.has_rule(Rule::LookupReadsBothRows) { 2 } else { 1 };
        let is_unreferenced = !shard.rows[..read_row_count].contains(&Some(location));
        let is_fenced = shard.is_fenced[location];
        let is_confirmable = is_unreferenced || !self.has_rule(Rule::FenceBeforeRelease);
        if shard.has_proof[location]
            || (shard.has_unproven_release[location] && is_fenced && is_confirmable)
        {
            steps.push(Record { reported_incarnation: Some(state.issued_incarnation), ..record });
        }
        let accepts_report = record.reported_incarnation.is_some_and(|incarnation| {
            incarnation == state.running_incarnation || !self.has_rule(Rule::ReportNamesIncarnation)
        });
        if accepts_report || (is_fenced && (is_unreferenced || record.has_partial_lookup)) {
            steps.push(Record { is_known_dead: true, ..record });
        }
        if is_unreferenced && !self.has_rule(Rule::LookupReadsOneSnapshot) {
            steps.push(Record { has_partial_lookup: true, ..record });
        }
        let is_current = state.running_incarnation == state.issued_incarnation;
        if record.is_known_dead && (is_current || !self.has_rule(Rule::ControllerConfirms)) {
            steps.push(Record { is_confirmed: true, ..record });
        }
        if record.is_confirmed {
            steps.push(Record { is_freed: true, ..record });
        }
        steps
    }

    fn list_steps(&self, state: State) -> Vec<State> {
        let shards = self.list_shard_steps(state.shard).into_iter();
        let mut steps = Vec::from_iter(shards.map(|shard| State { shard, ..state }));
        for location in LOCATIONS {
            for record in self.list_record_steps(&state, location) {
                let mut next = state;
                next.records[location] = record;
                steps.push(next);
            }
        }
        match state.backup {
            None if state.issued_incarnation == 0 => {
                steps.push(State { backup: Some(state.shard), ..state });
            }
            // The hold is left out: an operator may release it at once.
            Some(shard) => {
                let records = state.records.map(|record| Record {
                    is_excused: record.is_confirmed || record.is_freed,
                    ..record
                });
                steps.push(State { shard, backup: None, records, issued_incarnation: 1, ..state });
            }
            None => {}
        }
        // The disk's process restarts, which clears its memory. A rollback also undoes the freeing.
        let records = state.records.map(|record| Record {
            has_partial_lookup: false,
            is_known_dead: false,
            is_confirmed: false,
            ..record
        });
        let restarted = State { records, running_incarnation: state.issued_incarnation, ..state };
        let is_original_reused = !self.has_rule(Rule::LocationsAreNeverReused);
        let records = records.map(|record| Record { is_freed: false, ..record });
        steps.extend([restarted, State { records, is_original_reused, ..restarted }]);
        steps
    }

    /// Returns the reachable states, or one that frees referenced bytes.
    fn explore_states(&self) -> Result<BTreeSet<State>, State> {
        let mut visited = BTreeSet::new();
        let mut frontier = vec![State::default()];
        while let Some(state) = frontier.pop() {
            let is_lost = |location: &usize| {
                state.records[*location].is_freed && !state.records[*location].is_excused
            };
            let reused = state.is_original_reused.then_some(&ORIGINAL);
            if state.shard.rows.iter().flatten().chain(reused).any(is_lost) {
                return Err(state);
            }
            frontier
                .extend(self.list_steps(state).into_iter().filter(|next| visited.insert(*next)));
        }
        Ok(visited)
    }
}

#[test]
fn no_referenced_location_is_freed() {
    let states = Model { dropped_rule: None }.explore_states().unwrap();
    println!("state_count={}", states.len());
    let frees_both_after_restore = |state: &State| {
        state.issued_incarnation == 1
            && state.records.iter().all(|record| record.is_freed && !record.is_excused)
    };
    assert!(states.iter().any(frees_both_after_restore));
}

#[test]
fn each_rule_is_needed() {
    for rule in [
        Rule::FenceRejectsReferences,
        Rule::FenceBeforeRelease,
        Rule::LookupReadsOneSnapshot,
        Rule::OneRowPerLocation,
        Rule::MoveReleasesNothing,
        Rule::LookupReadsBothRows,
        Rule::ReportNamesIncarnation,
        Rule::ControllerConfirms,
        Rule::LocationsAreNeverReused,
    ] {
        assert!(Model { dropped_rule: Some(rule) }.explore_states().is_err(), "rule={rule:?}");
    }
}
