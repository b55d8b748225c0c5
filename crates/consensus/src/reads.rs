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

use groupstore_types::NodeId;
use tokio::time::Instant;

use crate::proposals::{Call, fail_calls};
use crate::protocol::GroupError;

#[derive(Default)]
pub struct ReadQueue {
    queued: Vec<Call>,
    /// The number of the latest round. Starts at a random value.
    round: u64,
    /// The running round's queries.
    running: Option<Vec<Call>>,
    round_at_tick: u64,
    responders: Vec<NodeId>,
    previous_responders: Vec<NodeId>,
    confirmed: Vec<Call>,
    /// The index of the leader's first entry in its term.
    term_start_index: u64,
}

/// Whether `followers` and the leader are a majority of `voters`.
fn is_quorum(followers: &[NodeId], voters: &[NodeId]) -> bool {
    voters.iter().filter(|voter| followers.contains(voter)).count() >= voters.len() / 2
}

impl ReadQueue {
    pub fn new(random_bytes: [u8; 8]) -> Self {
        Self { round: u64::from_le_bytes(random_bytes), ..Self::default() }
    }

    pub fn push(&mut self, call: Call) {
        self.queued.push(call);
    }

    /// Returns the number of a new round, unless one is running or no query waits.
    pub fn start_round(&mut self) -> Option<u64> {
        (self.running.is_none() && !self.queued.is_empty()).then(|| {
            self.running = Some(std::mem::take(&mut self.queued));
            std::mem::swap(&mut self.responders, &mut self.previous_responders);
            self.responders.clear();
            self.round = self.round.wrapping_add(1);
            self.round
        })
    }

    /// A round first asks only the followers that confirmed the previous one. Once it is
    /// overdue, it asks all voters.
    pub fn select_peers<'a>(&'a self, voters: &'a [NodeId]) -> &'a [NodeId] {
        if is_quorum(&self.previous_responders, voters) {
            &self.previous_responders
        } else {
            voters
        }
    }

    pub fn is_empty(&self) -> bool {
        self.queued.is_empty() && self.running.is_none() && self.confirmed.is_empty()
    }

    /// Returns the running round if it was already running at the previous tick.
    pub fn find_overdue_round(&mut self) -> Option<u64> {
        let previous_round = std::mem::replace(&mut self.round_at_tick, self.round);
        self.get_running_round().filter(|round| *round == previous_round)
    }

    fn get_running_round(&self) -> Option<u64> {
        self.running.is_some().then_some(self.round)
    }

    pub fn record_response(&mut self, sender_id: NodeId, round: u64) {
        if self.get_running_round() == Some(round) && !self.responders.contains(&sender_id) {
            self.responders.push(sender_id);
        }
    }

    /// Ends the running round if a majority has responded. The leader must be one of `voters`.
    pub fn confirm_round(&mut self, voters: &[NodeId]) {
        if let Some(mut calls) = self.running.take_if(|_| is_quorum(&self.responders, voters)) {
            self.confirmed.append(&mut calls);
        }
    }

    pub fn take_runnable(&mut self, applied_index: u64) -> impl Iterator<Item = Call> {
        let is_runnable = applied_index >= self.term_start_index;
        self.confirmed.drain(..if is_runnable { self.confirmed.len() } else { 0 })
    }

    pub fn expire_calls(&mut self, now: Instant) {
        for calls in self.running.iter_mut().chain([&mut self.confirmed, &mut self.queued]) {
            fail_calls(calls.extract_if(.., |call| call.deadline <= now), &GroupError::Expired);
        }
    }

    /// Redirects every query after a change of role. Even a confirmed one may wait for a stuck disk.
    /// In a new leader's log, `last_index` is the first entry of its term.
    pub fn reset(&mut self, last_index: u64) {
        self.term_start_index = last_index;
        let running = self.running.take().into_iter().flatten();
        let calls = running.chain(self.confirmed.drain(..)).chain(self.queued.drain(..));
        fail_calls(calls, &GroupError::NotLeader);
    }
}
