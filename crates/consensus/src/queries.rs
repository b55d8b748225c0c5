//! Runs the queries that a ReadIndex round has confirmed.
//!
//! Waking a thread costs more than a cached lookup, so the driver first tries each small query
//! itself. Invariant: it waits for no disk. A query that scans or misses the cache starts again
//! on a blocking thread.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use groupstore_runtime::{Environment, observe_stage};
use groupstore_types::codec;
use tokio::time::Instant;

use crate::events::{Event, EventSender};
use crate::keyspace::GroupMeta;
use crate::proposals::Call;
use crate::protocol::{GroupError, Operation};
use crate::store::{Store, StoreReader};
use crate::{RaftGroupId, Reader, StateMachineSelector};

/// These two bound the time that one iteration of the driver spends on queries.
const MAX_INLINE_QUERY_COUNT: usize = 128;
const MAX_INLINE_INPUT_BYTES: usize = 512;
/// A larger batch is split, so that its disk reads overlap.
const MAX_QUERIES_PER_THREAD: usize = 16;
const MAX_THREAD_COUNT: usize = 32;
/// Longer than any caller waits, so a thread that runs for this long is waiting for the disk.
const OVERDUE_DURATION: Duration = Duration::from_secs(3);

pub struct RunnableQuery {
    pub group_id: RaftGroupId,
    /// An index that the store has reached, unless the replica was destroyed meanwhile.
    pub applied_index: u64,
    pub call: Call,
}

pub struct QueryRunner {
    store: Arc<dyn Store>,
    select_state_machine: StateMachineSelector,
    confirmed: Vec<RunnableQuery>,
    blocking: VecDeque<RunnableQuery>,
    /// When each running thread was started, oldest first.
    thread_start_times: Vec<Instant>,
}

impl QueryRunner {
    pub fn new(store: &Arc<dyn Store>, select_state_machine: StateMachineSelector) -> Self {
        let (confirmed, blocking, thread_start_times) = Default::default();
        Self { store: store.clone(), select_state_machine, confirmed, blocking, thread_start_times }
    }

    pub fn push(&mut self, query: RunnableQuery) {
        self.confirmed.push(query);
    }

    pub fn finish_thread(&mut self, start_time: Instant) {
        let index = self.thread_start_times.iter().position(|time| *time == start_time);
        self.thread_start_times.remove(index.expect("the thread was started"));
    }

    /// The start of the oldest thread, if it is overdue.
    pub fn find_overdue_start(&self) -> Option<Instant> {
        self.thread_start_times.first().copied().filter(|time| time.elapsed() >= OVERDUE_DURATION)
    }

    /// Answers the expired queries that wait for a thread, because every thread may be stuck.
    pub fn expire_queries(&mut self, now: Instant) {
        while let Some(query) = self.blocking.pop_front_if(|query| query.call.deadline <= now) {
            query.call.complete(Err(GroupError::Expired));
        }
    }

    pub fn dispatch_queries(&mut self, environment: &Environment, events: &EventSender) {
        self.run_cached_queries(events);
        while !self.blocking.is_empty() && self.thread_start_times.len() < MAX_THREAD_COUNT {
            let start_time = Instant::now();
            self.thread_start_times.push(start_time);
            let query_count = self.blocking.len().min(MAX_QUERIES_PER_THREAD);
            let queries: Vec<_> = self.blocking.drain(..query_count).collect();
            let (store, select_state_machine) = (self.store.clone(), self.select_state_machine);
            let thread_events = events.clone();
            events.spawn_blocking(environment, move || {
                let snapshot = store.create_snapshot();
                for query in queries {
                    let result = query.run(&*snapshot, select_state_machine);
                    query.complete(result, &thread_events);
                }
                Ok(Some(Event::QueriesFinished(start_time)))
            });
        }
    }

    fn run_cached_queries(&mut self, events: &EventSender) {
        let mut snapshot = None;
        for (index, query) in self.confirmed.drain(..).enumerate() {
            if index >= MAX_INLINE_QUERY_COUNT || query.call.input.len() > MAX_INLINE_INPUT_BYTES {
                self.blocking.push_back(query);
                continue;
            }
            let snapshot = snapshot.get_or_insert_with(|| self.store.create_nonblocking_snapshot());
            match query.run(&**snapshot, self.select_state_machine) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    self.blocking.push_back(query)
                }
                result => query.complete(result, events),
            }
        }
    }
}

type QueryResult = io::Result<Result<Vec<u8>, GroupError>>;

impl RunnableQuery {
    fn run(
        &self,
        snapshot: &dyn StoreReader,
        select_state_machine: StateMachineSelector,
    ) -> QueryResult {
        let Self { group_id, applied_index, call } = self;
        if call.deadline <= Instant::now() {
            return Ok(Err(GroupError::Expired));
        }
        let meta = GroupMeta::find(snapshot, *group_id)?;
        let Some(meta) = meta.filter(|meta| meta.applied.index >= *applied_index) else {
            return Ok(Err(GroupError::NotLeader));
        };
        if call.operation == Operation::ReadIndex {
            return Ok(Ok(codec::encode(&meta.applied.index)));
        }
        let reader = Reader::new(snapshot, *group_id, meta.generation);
        select_state_machine(*group_id).query(&reader, &call.input).map(Ok)
    }

    fn complete(self, result: QueryResult, events: &EventSender) {
        let result = result.unwrap_or_else(|error| match events.report_if_corrupt(&error) {
            true => Err(GroupError::ReplicaDamaged(error.to_string())),
            false => Err(GroupError::QueryFailed(error.to_string())),
        });
        observe_stage!("index_query", self.call.received_at);
        self.call.complete(result);
    }
}
