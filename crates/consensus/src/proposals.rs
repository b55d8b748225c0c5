//! One group's commands, from arrival until their entry commits.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use groupstore_rpc::Responder;
use groupstore_runtime::observe_stage;
use groupstore_types::codec;
use tokio::time::Instant;

use crate::memory::Reservation;
use crate::protocol::{Execute, Operation, RaftGroupError};
use crate::wire::{CommandBatch, EntryId};

/// While this many entries await commit, new commands accumulate into the next entry.
const MAX_UNCOMMITTED_ENTRIES: usize = 16;
const MAX_ENTRY_COMMANDS: usize = 4096;
const MAX_ENTRY_BYTES: usize = 1 << 20;

/// A command or query whose caller waits. It occupies its group's queue until it is answered.
pub struct Call {
    pub operation: Operation,
    pub input: Bytes,
    pub received_at: Instant,
    pub deadline: Instant,
    pub responder: Responder<Execute>,
    /// Of the node's latest log sync when the call arrived.
    pub sync_duration_us: u32,
    pub _memory: Reservation,
}

impl Call {
    pub fn complete(self, result: Result<Vec<u8>, RaftGroupError>) {
        match result {
            Ok(output) => {
                self.responder.respond_with_payload(&Ok(self.sync_duration_us), output.into())
            }
            Err(error) => self.responder.respond(&Err(error)),
        }
    }
}

/// A successful call whose caller has not been told yet.
pub struct Response {
    pub call: Call,
    pub output: Vec<u8>,
}

impl Response {
    pub fn send(self) {
        self.call.complete(Ok(self.output));
    }
}

pub fn fail_calls(calls: impl IntoIterator<Item = Call>, error: &RaftGroupError) {
    calls.into_iter().for_each(|call| call.complete(Err(error.clone())));
}

struct Proposal {
    entry_id: EntryId,
    proposed_at: Instant,
    calls: Vec<Call>,
}

pub struct ProposalQueue {
    queued: VecDeque<Call>,
    uncommitted: VecDeque<Proposal>,
    /// The time up to which intervals were recorded in the log.
    recorded_until: Instant,
}

impl ProposalQueue {
    pub fn new() -> Self {
        Self {
            queued: VecDeque::new(),
            uncommitted: VecDeque::new(),
            recorded_until: Instant::now(),
        }
    }

    pub fn push(&mut self, call: Call) {
        self.queued.push_back(call);
    }

    pub fn has_queued_calls(&self) -> bool {
        !self.queued.is_empty()
    }

    pub fn is_empty(&self) -> bool {
        self.queued.is_empty() && self.uncommitted.is_empty()
    }

    /// Returns the data of the next entry and its callers. An expired command is never included,
    /// so it cannot be ordered after a write that started once its caller had given up.
    pub fn take_batch(
        &mut self,
        unix_time_ms: impl FnOnce() -> u64,
    ) -> Option<(Vec<u8>, Vec<Call>)> {
        if self.queued.is_empty() || self.uncommitted.len() >= MAX_UNCOMMITTED_ENTRIES {
            return None;
        }
        let now = Instant::now();
        let mut calls = Vec::new();
        let mut commands = Vec::new();
        let mut byte_count = 0;
        while calls.len() < MAX_ENTRY_COMMANDS
            && byte_count < MAX_ENTRY_BYTES
            && let Some(mut call) = self.queued.pop_front()
        {
            if call.deadline <= now {
                call.complete(Err(RaftGroupError::Expired));
                continue;
            }
            byte_count += call.input.len();
            commands.push(std::mem::take(&mut call.input));
            calls.push(call);
        }
        observe_stage!("proposal_queue", calls.first()?.received_at);
        let interval_ms = (now - self.recorded_until).as_millis() as u64;
        self.recorded_until += Duration::from_millis(interval_ms);
        let batch = CommandBatch { interval_ms, unix_time_ms: unix_time_ms(), commands };
        let buffer = Vec::with_capacity(byte_count + 3 * calls.len() + 24);
        Some((codec::encode_after(buffer, &batch), calls))
    }

    pub fn record_proposal(&mut self, id: EntryId, calls: Vec<Call>) {
        self.uncommitted.push_back(Proposal { entry_id: id, proposed_at: Instant::now(), calls });
    }

    /// Returns the callers that wait on this node for the committed entry `id`.
    pub fn take_committed(&mut self, id: EntryId) -> Vec<Call> {
        let Some(proposal) = self.uncommitted.pop_front_if(|proposal| proposal.entry_id == id)
        else {
            return Vec::new();
        };
        observe_stage!("raft_commit", proposal.proposed_at);
        proposal.calls
    }

    pub fn expire_calls(&mut self, now: Instant) {
        while let Some(call) = self.queued.pop_front_if(|call| call.deadline <= now) {
            call.complete(Err(RaftGroupError::Expired));
        }
    }

    /// Answers every caller after a change of role or term.
    pub fn reset(&mut self) {
        fail_calls(self.queued.drain(..), &RaftGroupError::NotLeader);
        fail_calls(
            self.uncommitted.drain(..).flat_map(|proposal| proposal.calls),
            &RaftGroupError::LeadershipLost,
        );
        self.recorded_until = Instant::now();
    }
}
