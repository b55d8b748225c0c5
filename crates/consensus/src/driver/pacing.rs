//! Makes a busy node work in rounds.
//!
//! A round costs one frame to every peer and client, however many calls and groups it covers. It
//! proposes the commands and starts the ReadIndex probes of all groups together, and all responses
//! leave together once per round. A light load pays no latency
//! (`journal/index-batching.md`).

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use crate::inbox::{AddressedCall, CallInbox};
use crate::proposals::Response;
use crate::protocol::Operation;

/// From this rate on, a round holds several commands, and may last a third of a log write.
const MIN_PACED_COMMANDS_PER_TICK: u32 = 16;
/// From this rate on, a round may last two thirds of a log write, and grows even on a fast disk.
const HIGH_COMMANDS_PER_TICK: u32 = 64;
const INTERVAL_PER_COMMAND: Duration = Duration::from_micros(30);
const MAX_INTERVAL: Duration = Duration::from_millis(3);
/// Applies at a high rate on a slow disk.
const MAX_SLOW_DISK_INTERVAL: Duration = Duration::from_millis(6);

pub struct Pacer {
    inbox: Arc<CallInbox>,
    /// Those of the round that has just started.
    calls: Vec<AddressedCall>,
    responses: Vec<Response>,
    has_query_response: bool,
    /// The commands since the last tick.
    command_count: u32,
    interval: Duration,
    next_round: Instant,
    responded_at: Instant,
}

impl Pacer {
    pub fn new(inbox: Arc<CallInbox>) -> Self {
        Self {
            inbox,
            calls: Vec::new(),
            responses: Vec::new(),
            has_query_response: false,
            command_count: 0,
            interval: Duration::ZERO,
            next_round: Instant::now(),
            responded_at: Instant::now(),
        }
    }

    pub fn push_responses(&mut self, responses: Vec<Response>) {
        self.has_query_response |=
            responses.iter().any(|response| !response.call.operation.is_write());
        self.responses.extend(responses);
    }

    pub fn tick(&mut self, write_latency: Duration) {
        let command_count = std::mem::take(&mut self.command_count);
        self.interval = match command_count {
            ..MIN_PACED_COMMANDS_PER_TICK => Duration::ZERO,
            MIN_PACED_COMMANDS_PER_TICK..HIGH_COMMANDS_PER_TICK => {
                MAX_INTERVAL.min(write_latency / 3)
            }
            HIGH_COMMANDS_PER_TICK.. => {
                let rate_interval = INTERVAL_PER_COMMAND * (command_count - HIGH_COMMANDS_PER_TICK);
                let disk_interval = MAX_SLOW_DISK_INTERVAL.min(write_latency * 2 / 3);
                MAX_INTERVAL.min(rate_interval).max(disk_interval)
            }
        };
    }

    /// The time at which the driver must run even without an event.
    pub fn get_deadline(&self) -> Option<Instant> {
        let round = (!self.inbox.is_empty()).then_some(self.next_round);
        round.into_iter().chain(self.get_response_deadline()).min()
    }

    /// The first queries of a round are confirmed about one interval after those of the previous
    /// one. The tolerance lets them leave at once, together with the responses to commands.
    fn get_response_deadline(&self) -> Option<Instant> {
        let quarter_count = if self.has_query_response { 3 } else { 5 };
        (!self.responses.is_empty()).then(|| self.responded_at + self.interval * quarter_count / 4)
    }

    /// Returns whether a round is due and has calls, which [`Self::drain_calls`] then yields.
    pub fn start_round(&mut self, now: Instant) -> bool {
        if now < self.next_round || self.inbox.is_empty() {
            return false;
        }
        self.next_round = now + self.interval;
        self.inbox.take_calls(&mut self.calls);
        let calls = self.calls.iter().map(|addressed| &addressed.call);
        self.command_count +=
            calls.filter(|call| call.operation == Operation::Command).count() as u32;
        true
    }

    pub fn drain_calls(&mut self) -> impl Iterator<Item = AddressedCall> {
        self.calls.drain(..)
    }

    pub fn send_due_responses(&mut self, now: Instant) {
        if self.get_response_deadline().is_some_and(|deadline| deadline <= now) {
            self.responded_at = now;
            self.has_query_response = false;
            self.responses.drain(..).for_each(Response::send);
        }
    }
}
