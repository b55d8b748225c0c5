//! Runs the queries that a ReadIndex round has confirmed.
//!
//! Waking a thread costs more than a cached lookup, so the driver first tries each small query
//! itself. Invariant: it waits for no disk. A query that misses the cache starts again on a
//! blocking thread. Long scans, merged queries and bulk lookups have threads of their own, so that
//! no single lookup waits behind them.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use groupstore_runtime::{Environment, observe_stage};
use groupstore_types::codec;
use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::time::Instant;

use crate::events::{Event, EventSender};
use crate::keyspace::RaftGroupMeta;
use crate::proposals::{Call, Response};
use crate::protocol::{Operation, RaftGroupError};
use crate::store::{ReadLimit, Store, StoreReader};
use crate::{RaftGroupId, Reader, StateMachineSelector};

/// These two bound the time that one iteration of the driver spends on queries.
const MAX_INLINE_QUERY_COUNT: usize = 128;
const MAX_INLINE_INPUT_BYTES: usize = 512;
/// A longer input lists many keys. One object's key is at most 1 KiB.
const MAX_SHORT_INPUT_BYTES: usize = 4 << 10;
/// A larger batch is split, so that its disk reads overlap.
const MAX_QUERIES_PER_THREAD: usize = 16;
const MAX_SHORT_THREAD_COUNT: usize = 32;
const MAX_MERGED_THREAD_COUNT: usize = 16;
const MAX_LONG_THREAD_COUNT: usize = 4;
const MAX_BULK_THREAD_COUNT: usize = 4;
/// Longer than any caller waits, so a thread that runs for this long is waiting for the disk.
const OVERDUE_DURATION: Duration = Duration::from_secs(3);

/// Where a group's rows are, and which entries they reflect at least.
#[derive(Clone, Copy)]
pub struct StoredState {
    pub group_id: RaftGroupId,
    pub applied_index: u64,
    pub generation: u8,
}

pub struct RunnableQuery {
    /// Holds until the driver's next iteration, which may destroy the replica or replace its rows.
    /// Only a merged query has several.
    pub groups: SmallVec<[StoredState; 1]>,
    pub call: Call,
}

pub struct QueryRunner {
    store: Arc<dyn Store>,
    select_state_machine: StateMachineSelector,
    confirmed: Vec<RunnableQuery>,
    short: Lane,
    merged: Lane,
    long: Lane,
    bulk: Lane,
    last_thread_id: u64,
    /// Queries that a thread of `short` or `merged` found to be long.
    deferred: Arc<Mutex<Vec<RunnableQuery>>>,
}

/// Queries that wait for a thread, and those threads.
struct Lane {
    limit: ReadLimit,
    max_thread_count: usize,
    queue: VecDeque<RunnableQuery>,
    /// When each running thread was started, by its ascending ID.
    thread_start_times: BTreeMap<u64, Instant>,
}

impl Lane {
    fn new(limit: ReadLimit, max_thread_count: usize) -> Self {
        Self {
            limit,
            max_thread_count,
            queue: VecDeque::new(),
            thread_start_times: BTreeMap::new(),
        }
    }

    /// Returns the queries of the new thread `thread_id`, if one should start.
    fn take_batch(&mut self, thread_id: u64) -> Option<Vec<RunnableQuery>> {
        if self.queue.is_empty() || self.thread_start_times.len() >= self.max_thread_count {
            return None;
        }
        let query_count = match self.limit {
            ReadLimit::Long => self.queue.len().div_ceil(self.max_thread_count),
            _ => self.queue.len(),
        };
        self.thread_start_times.insert(thread_id, Instant::now());
        Some(self.queue.drain(..query_count.min(MAX_QUERIES_PER_THREAD)).collect())
    }
}

impl QueryRunner {
    pub fn new(store: &Arc<dyn Store>, select_state_machine: StateMachineSelector) -> Self {
        Self {
            store: store.clone(),
            select_state_machine,
            confirmed: Vec::new(),
            short: Lane::new(ReadLimit::Short, MAX_SHORT_THREAD_COUNT),
            merged: Lane::new(ReadLimit::Short, MAX_MERGED_THREAD_COUNT),
            long: Lane::new(ReadLimit::Long, MAX_LONG_THREAD_COUNT),
            bulk: Lane::new(ReadLimit::Long, MAX_BULK_THREAD_COUNT),
            last_thread_id: 0,
            deferred: Arc::default(),
        }
    }

    pub fn push(&mut self, query: RunnableQuery) {
        self.confirmed.push(query);
    }

    pub fn finish_thread(&mut self, thread_id: u64) {
        self.long.queue.extend(self.deferred.lock().drain(..));
        for lane in [&mut self.short, &mut self.merged, &mut self.long, &mut self.bulk] {
            lane.thread_start_times.remove(&thread_id);
        }
    }

    /// The start of the oldest thread, if it is overdue.
    pub fn find_overdue_start(&self) -> Option<Instant> {
        let oldest = [&self.short, &self.merged, &self.long, &self.bulk]
            .map(|lane| lane.thread_start_times.values().next().copied());
        oldest.into_iter().flatten().min().filter(|time| time.elapsed() >= OVERDUE_DURATION)
    }

    /// Answers the expired queries that wait for a thread, because every thread may be stuck.
    pub fn expire_queries(&mut self, now: Instant) {
        for lane in [&mut self.short, &mut self.merged, &mut self.long, &mut self.bulk] {
            while let Some(query) = lane.queue.pop_front_if(|query| query.call.deadline <= now) {
                query.call.complete(Err(RaftGroupError::Expired));
            }
        }
    }

    /// Returns the responses to the queries that needed no thread.
    pub fn dispatch_queries(
        &mut self,
        environment: &Environment,
        events: &EventSender,
    ) -> Vec<Response> {
        let responses = self.run_cached_queries(events);
        for lane in [&mut self.short, &mut self.merged, &mut self.long, &mut self.bulk] {
            while let Some(queries) = lane.take_batch(self.last_thread_id + 1) {
                self.last_thread_id += 1;
                let store = self.store.clone();
                let select_state_machine = self.select_state_machine;
                let limit = lane.limit;
                let thread_id = self.last_thread_id;
                let deferred = self.deferred.clone();
                let thread_events = events.clone();
                events.spawn_blocking(environment, move || {
                    let mut snapshot = QuerySnapshot::new(&*store, limit);
                    let mut responses = Vec::new();
                    for query in queries {
                        match query.run(&mut snapshot, select_state_machine) {
                            Err(error) if limit == ReadLimit::Short && is_long_scan(&error) => {
                                deferred.lock().push(query)
                            }
                            result => responses.extend(query.finish(result, &thread_events)),
                        }
                        // A long response is not held while its thread runs further long queries.
                        if limit == ReadLimit::Long {
                            responses.drain(..).for_each(Response::send);
                        }
                    }
                    Ok(Some(Event::QueriesFinished { thread_id, responses }))
                });
            }
        }
        responses
    }

    fn run_cached_queries(&mut self, events: &EventSender) -> Vec<Response> {
        let mut snapshot = None;
        let limit = ReadLimit::NonBlocking;
        let mut responses = Vec::new();
        for (index, query) in self.confirmed.drain(..).enumerate() {
            if query.call.operation == Operation::MergedQuery {
                self.merged.queue.push_back(query);
                continue;
            }
            if query.call.input.len() > MAX_SHORT_INPUT_BYTES {
                self.bulk.queue.push_back(query);
                continue;
            }
            if index >= MAX_INLINE_QUERY_COUNT || query.call.input.len() > MAX_INLINE_INPUT_BYTES {
                self.short.queue.push_back(query);
                continue;
            }
            let snapshot = snapshot.get_or_insert_with(|| QuerySnapshot::new(&*self.store, limit));
            match query.run(snapshot, self.select_state_machine) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    self.short.queue.push_back(query)
                }
                Err(error) if is_long_scan(&error) => self.long.queue.push_back(query),
                result => responses.extend(query.finish(result, events)),
            }
        }
        responses
    }
}

fn is_long_scan(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::QuotaExceeded
}

type QueryResult = io::Result<Result<Vec<u8>, RaftGroupError>>;

/// The snapshot that one batch of queries shares.
struct QuerySnapshot<'a> {
    store: Box<dyn StoreReader + 'a>,
    limit: ReadLimit,
    /// What has been read from `store`.
    states: BTreeMap<RaftGroupId, StoredState>,
}

impl<'a> QuerySnapshot<'a> {
    fn new(store: &'a dyn Store, limit: ReadLimit) -> Self {
        Self { store: store.create_query_snapshot(limit), limit, states: BTreeMap::new() }
    }

    /// `None` if the replica was destroyed after it had the state `confirmed`.
    fn find_state(&mut self, confirmed: StoredState) -> io::Result<Option<StoredState>> {
        // Only the driver makes nonblocking reads, in the iteration that confirmed the query.
        if self.limit == ReadLimit::NonBlocking {
            return Ok(Some(confirmed));
        }
        let group_id = confirmed.group_id;
        if let Entry::Vacant(entry) = self.states.entry(group_id)
            && let Some(meta) = RaftGroupMeta::find(&*self.store, group_id)?
        {
            let RaftGroupMeta { applied, generation, .. } = meta;
            entry.insert(StoredState { group_id, applied_index: applied.index, generation });
        }
        let state = self.states.get(&group_id).copied();
        Ok(state.filter(|state| state.applied_index >= confirmed.applied_index))
    }
}

impl RunnableQuery {
    fn run(
        &self,
        snapshot: &mut QuerySnapshot,
        select_state_machine: StateMachineSelector,
    ) -> QueryResult {
        let Self { groups, call } = self;
        if call.deadline <= Instant::now() {
            return Ok(Err(RaftGroupError::Expired));
        }
        let mut states = groups.clone();
        for state in &mut states {
            let Some(stored) = snapshot.find_state(*state)? else {
                return Ok(Err(RaftGroupError::NotLeader));
            };
            *state = stored;
        }
        let create_reader = |state: &StoredState| {
            Reader::new(&*snapshot.store, state.group_id, state.generation)
                .with_scan_deadline((snapshot.limit == ReadLimit::Long).then_some(call.deadline))
        };
        let state_machine = select_state_machine(states[0].group_id);
        let result = match call.operation {
            Operation::ReadIndex => Ok(codec::encode(&states[0].applied_index)),
            Operation::MergedQuery => {
                let readers: Vec<_> = states.iter().map(create_reader).collect();
                state_machine.query_groups(&readers, &call.input)
            }
            _ => state_machine.query(&create_reader(&states[0]), &call.input),
        };
        match result {
            Err(error) if error.kind() == io::ErrorKind::TimedOut => {
                Ok(Err(RaftGroupError::Expired))
            }
            result => result.map(Ok),
        }
    }

    /// Answers a failure at once, and returns any other response.
    fn finish(self, result: QueryResult, events: &EventSender) -> Option<Response> {
        let result = result.unwrap_or_else(|error| match events.report_if_corrupt(&error) {
            true => Err(RaftGroupError::ReplicaDamaged(error.to_string())),
            false => Err(RaftGroupError::QueryFailed(error.to_string())),
        });
        observe_stage!("index_query", self.call.received_at);
        match result {
            Ok(output) => return Some(Response { call: self.call, output }),
            Err(error) => self.call.complete(Err(error)),
        }
        None
    }
}
