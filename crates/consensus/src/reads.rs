//! One group's linearizable queries, batched into ReadIndex rounds.
//!
//! Invariant: a query is answered only through a round that started after it arrived, and a
//! round's context is never reused, even across restarts.

use std::collections::VecDeque;

use groupstore_runtime::observe_stage;
use raft::ReadState;
use tokio::time::Instant;

use crate::keyspace::GroupMeta;
use crate::proposals::{Call, fail_calls};
use crate::protocol::GroupError;
use crate::store::Store;
use crate::{RaftGroupId, Reader, StateMachine};

pub struct ReadQueue {
    queued: Vec<Call>,
    /// The context of the latest round. Starts at a random value.
    context: u128,
    in_round: Vec<Call>,
    /// Confirmed queries, with the index that must be applied first.
    confirmed: VecDeque<(u64, Vec<Call>)>,
}

impl ReadQueue {
    pub fn new(random_context: [u8; 16]) -> Self {
        let context = u128::from_le_bytes(random_context);
        Self { queued: Vec::new(), context, in_round: Vec::new(), confirmed: VecDeque::new() }
    }

    pub fn push(&mut self, call: Call) {
        self.queued.push(call);
    }

    /// Returns the context of a new round, unless one is running or no query waits.
    /// Every periodic heartbeat repeats the context, so a lost message needs no retry here.
    pub fn start_round(&mut self) -> Option<Vec<u8>> {
        (self.in_round.is_empty() && !self.queued.is_empty()).then(|| {
            self.in_round = std::mem::take(&mut self.queued);
            self.context = self.context.wrapping_add(1);
            self.context.to_le_bytes().to_vec()
        })
    }

    pub fn confirm_round(&mut self, state: &ReadState) {
        if state.request_ctx == self.context.to_le_bytes() {
            self.confirmed.push_back((state.index, std::mem::take(&mut self.in_round)));
        }
    }

    pub fn take_runnable(&mut self, applied_index: u64) -> Option<Vec<Call>> {
        self.confirmed.pop_front_if(|(index, _)| *index <= applied_index).map(|(_, calls)| calls)
    }

    pub fn reset(&mut self, not_leader: &GroupError) {
        fail_calls(self.queued.drain(..).chain(self.in_round.drain(..)), not_leader);
    }
}

/// Answers confirmed queries from one snapshot. Blocks.
pub fn run_queries(
    store: &dyn Store,
    group_id: RaftGroupId,
    state_machine: &dyn StateMachine,
    calls: Vec<Call>,
) {
    let snapshot = store.create_snapshot();
    let convert_error = |error: std::io::Error| GroupError::QueryFailed(error.to_string());
    let reader = match GroupMeta::load(&*snapshot, group_id) {
        Ok(meta) => Reader::new(&*snapshot, group_id, meta.generation),
        Err(error) => return fail_calls(calls, &convert_error(error)),
    };
    for call in calls {
        let result = if call.deadline <= Instant::now() {
            Err(GroupError::Expired)
        } else {
            state_machine.query(&reader, &call.input).map_err(convert_error)
        };
        observe_stage!("index_query", call.received_at);
        call.complete(result);
    }
}
