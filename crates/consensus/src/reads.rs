//! One group's linearizable queries, batched into ReadIndex rounds.
//!
//! Invariant: a query is answered only through a round that started after it arrived, in which a
//! majority confirmed the leader's term. A round number is never reused, even across restarts.
//!
//! A query waits only until the entries of earlier terms are applied. Nobody can have observed a
//! later entry that is not applied here: this leader sends its response, and answers queries, only
//! from its store.
//!
//! Rounds do not use the heartbeats of `raft`, each of which also costs an append and its response.

use std::collections::VecDeque;
use std::time::Duration;

use groupstore_runtime::observe_stage;
use groupstore_types::NodeId;
use tokio::time::Instant;

use crate::pending_read::PendingRead;
use crate::protocol::RaftGroupError;

/// A round that has run for this long no longer delays the next one. On a faster network, the
/// queries that arrive during a round share the next.
const OVERLAP_DELAY: Duration = Duration::from_millis(2);
const MAX_RUNNING_ROUND_COUNT: usize = 16;

struct Round {
    number: u64,
    started_at: Instant,
    calls: Vec<PendingRead>,
    /// The followers that answered this round or a later one.
    responders: Vec<NodeId>,
}

#[derive(Default)]
pub struct ReadQueue {
    queued: Vec<PendingRead>,
    /// Starts at a random value.
    last_round_number: u64,
    /// Oldest first.
    running: VecDeque<Round>,
    /// The number of the oldest round that was running at the previous tick.
    oldest_number_at_tick: Option<u64>,
    /// The followers that confirmed the last finished round.
    previous_responders: Vec<NodeId>,
    confirmed: Vec<PendingRead>,
    /// The index of the leader's first entry in its term.
    term_start_index: u64,
}

/// Whether `followers` and the leader are a majority of `voters`.
fn is_quorum(followers: &[NodeId], voters: &[NodeId]) -> bool {
    voters.iter().filter(|voter| followers.contains(voter)).count() >= voters.len() / 2
}

impl ReadQueue {
    pub fn new(random_bytes: [u8; 8]) -> Self {
        Self { last_round_number: u64::from_le_bytes(random_bytes), ..Self::default() }
    }

    pub fn push(&mut self, call: PendingRead) {
        self.queued.push(call);
    }

    /// Returns the number of a new round, if some query waits and a round may start.
    pub fn start_round(&mut self) -> Option<u64> {
        if self.queued.is_empty() || self.running.len() >= MAX_RUNNING_ROUND_COUNT {
            return None;
        }
        let now = Instant::now();
        if self.running.back().is_some_and(|round| now < round.started_at + OVERLAP_DELAY) {
            return None;
        }
        let number = self.last_round_number.wrapping_add(1);
        let calls = std::mem::take(&mut self.queued);
        self.running.push_back(Round { number, started_at: now, calls, responders: Vec::new() });
        self.last_round_number = number;
        Some(number)
    }

    /// Whether a round must ask `voter`. The followers that confirmed the previous round are
    /// enough, until a round is overdue.
    pub fn needs_probe(&self, voter: NodeId, voters: &[NodeId]) -> bool {
        self.previous_responders.contains(&voter) || !is_quorum(&self.previous_responders, voters)
    }

    pub fn is_empty(&self) -> bool {
        self.queued.is_empty() && self.running.is_empty() && self.confirmed.is_empty()
    }

    /// Returns the number of the latest round, if no round has ended since the previous tick.
    pub fn find_overdue_round(&mut self) -> Option<u64> {
        let oldest_number = self.running.front().map(|round| round.number);
        let previous_number = std::mem::replace(&mut self.oldest_number_at_tick, oldest_number);
        (oldest_number? == previous_number?).then_some(self.last_round_number)
    }

    /// The response also counts for the earlier rounds, whose queries arrived before its probe left.
    pub fn record_response(&mut self, sender_id: NodeId, round_number: u64) {
        if let Some(index) = self.running.iter().position(|round| round.number == round_number) {
            for round in self.running.range_mut(..=index) {
                if !round.responders.contains(&sender_id) {
                    round.responders.push(sender_id);
                }
            }
        }
    }

    /// Ends the rounds to which a majority has responded. The leader must be one of `voters`.
    pub fn confirm_rounds(&mut self, voters: &[NodeId]) {
        let is_confirmed = |round: &mut Round| is_quorum(&round.responders, voters);
        while let Some(mut round) = self.running.pop_front_if(is_confirmed) {
            assert!(
                round.calls.iter().all(|call| call.received_at <= round.started_at),
                "a query arrived after the start of its round with number={}",
                round.number
            );
            observe_stage!("read_index_round", round.started_at);
            self.confirmed.append(&mut round.calls);
            self.previous_responders = round.responders;
        }
    }

    pub fn take_runnable(&mut self, applied_index: u64) -> impl Iterator<Item = PendingRead> {
        let is_runnable = applied_index >= self.term_start_index;
        self.confirmed.drain(..if is_runnable { self.confirmed.len() } else { 0 })
    }

    pub fn expire_calls(&mut self, now: Instant) {
        let running = self.running.iter_mut().map(|round| &mut round.calls);
        for calls in running.chain([&mut self.confirmed, &mut self.queued]) {
            let expired = calls.extract_if(.., |call| call.deadline <= now);
            expired.for_each(|call| call.fail(RaftGroupError::Expired));
        }
    }

    /// Redirects every query after a change of role. Even a confirmed one may wait for a stuck disk.
    /// In a new leader's log, `last_index` is the first entry of its term.
    pub fn reset(&mut self, last_index: u64) {
        self.term_start_index = last_index;
        let running = self.running.drain(..).flat_map(|round| round.calls);
        let calls = running.chain(self.confirmed.drain(..)).chain(self.queued.drain(..));
        calls.for_each(|call| call.fail(RaftGroupError::NotLeader));
    }
}
