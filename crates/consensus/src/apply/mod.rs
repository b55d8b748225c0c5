//! Apply workers: the only writers of group state in the store.
//!
//! A worker turns the jobs of several Raft groups into one store write. More workers start only
//! while a backlog remains, so a low load costs one wakeup, and under a high one the store's disk
//! reads overlap. Each [`Priority`] has its own workers.

mod queue;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use groupstore_runtime::{Environment, metrics, observe_stage};
use groupstore_types::codec;
use parking_lot::{Mutex, MutexGuard};
use raft::eraftpb::Entry;
use tokio::time::Instant;

pub use self::queue::Priority;
use self::queue::{ApplyCache, Job, JobQueue, ReplicaJobs};
use crate::change_log::ChangeLog;
use crate::events::{AppliedBatch, AppliedEntries, Event, EventSender};
use crate::keyspace::{RaftGroupMeta, RowPrefix};
use crate::log_times::LogTimes;
use crate::memory::Reservation;
use crate::proposals::{Call, Response};
use crate::protocol::MembershipError;
use crate::store::{Mutation, Store};
use crate::wire::{CommandBatch, EntryId, Membership};
use crate::write_set::WriteSet;
use crate::{LogTime, RaftGroupId, Reader, RowCache, StateMachineSelector, Transaction};

/// Between two ticks, the driver starts a worker only if fewer than this many of its priority run.
const MAX_EAGER_WORKER_COUNT: usize = 4;

#[derive(Default)]
struct PoolState {
    jobs: JobQueue,
    /// Indexed by priority.
    worker_counts: [usize; 2],
    /// The groups of batches that failed. Their later jobs are dropped.
    failed_group_ids: BTreeSet<RaftGroupId>,
}

/// One store write, and what is reported after it.
#[derive(Default)]
struct Output {
    mutations: Vec<Mutation>,
    applied: AppliedBatch,
    changes: Vec<(RaftGroupId, WriteSet)>,
}

impl Output {
    fn finish_group(
        &mut self,
        group_id: RaftGroupId,
        meta: &RaftGroupMeta,
        write_set: Option<WriteSet>,
    ) {
        self.mutations.push(meta.to_mutation(group_id));
        self.applied.groups.push(AppliedEntries { group_id, last_entry: meta.applied, write_set });
    }
}

/// The queues are bounded by each replica's limit on unapplied bytes.
pub struct ApplyPool {
    workers: Arc<Workers>,
    submitted_jobs: Vec<SubmittedJob>,
}

struct SubmittedJob {
    group_id: RaftGroupId,
    job: Job,
    priority: Priority,
}

struct Workers {
    environment: Environment,
    store: Arc<dyn Store>,
    change_log: Arc<ChangeLog>,
    log_times: Arc<LogTimes>,
    select_state_machine: StateMachineSelector,
    events: EventSender,
    commands_per_entry: metrics::Histogram,
    /// For each priority.
    max_worker_count: usize,
    state: Mutex<PoolState>,
}

impl ApplyPool {
    pub fn new(
        environment: &Environment,
        store: &Arc<dyn Store>,
        change_log: &Arc<ChangeLog>,
        log_times: &Arc<LogTimes>,
        select_state_machine: StateMachineSelector,
        events: &EventSender,
        max_worker_count: usize,
    ) -> Self {
        let workers = Workers {
            environment: environment.clone(),
            store: store.clone(),
            change_log: change_log.clone(),
            log_times: log_times.clone(),
            select_state_machine,
            events: events.clone(),
            commands_per_entry: metrics::get_batch_histogram("commands_per_raft_entry"),
            max_worker_count,
            state: Mutex::default(),
        };
        Self { workers: Arc::new(workers), submitted_jobs: Vec::new() }
    }

    pub fn submit_entry(
        &mut self,
        group_id: RaftGroupId,
        entry: Entry,
        calls: Vec<Call>,
        priority: Priority,
    ) {
        self.submitted_jobs.push(SubmittedJob {
            group_id,
            job: Job::Apply(entry, calls),
            priority,
        });
    }

    /// A write set lacks the logged times of its earlier entries, which [`LogTimes`] needs.
    pub fn accepts_write_sets(&self, group_id: RaftGroupId) -> bool {
        !self.workers.log_times.is_recording(group_id)
    }

    /// `memory` is held until `write_set` is stored.
    pub fn submit_write_set(
        &mut self,
        group_id: RaftGroupId,
        write_set: WriteSet,
        memory: Reservation,
    ) {
        let job = Job::Write(write_set, memory);
        self.submitted_jobs.push(SubmittedJob { group_id, job, priority: Priority::Background });
    }

    /// Runs `task` after the group's earlier jobs. Its event is sent once its writes are durable.
    pub fn submit_task(
        &mut self,
        group_id: RaftGroupId,
        task: impl FnOnce(&dyn Store) -> io::Result<Option<Event>> + Send + 'static,
    ) {
        let job = Job::Run(Box::new(task));
        self.submitted_jobs.push(SubmittedJob { group_id, job, priority: Priority::Foreground });
    }

    /// Whether no further entry of `group_id` will ever be applied.
    pub fn has_failed(&self, group_id: RaftGroupId) -> bool {
        self.workers.state.lock().failed_group_ids.contains(&group_id)
    }

    pub fn dispatch_jobs(&mut self, is_tick: bool) {
        if self.submitted_jobs.is_empty() && !is_tick {
            return;
        }
        let mut state = self.workers.state.lock();
        for SubmittedJob { group_id, job, priority } in self.submitted_jobs.drain(..) {
            if !state.failed_group_ids.contains(&group_id) {
                state.jobs.push_job(group_id, job, priority);
            }
        }
        drop(state);
        for priority in Priority::ALL {
            let state = self.workers.state.lock();
            if is_tick || state.worker_counts[priority as usize] < MAX_EAGER_WORKER_COUNT {
                self.workers.start_worker(state, priority);
            }
        }
    }
}

impl Workers {
    /// Starts a worker if jobs of `priority` wait for one.
    fn start_worker(self: &Arc<Self>, mut state: MutexGuard<PoolState>, priority: Priority) {
        if state.jobs.has_waiting_jobs(priority)
            && state.worker_counts[priority as usize] < self.max_worker_count
        {
            state.worker_counts[priority as usize] += 1;
            drop(state);
            let workers = self.clone();
            let work = move || workers.drain_queue(priority).map(|()| None);
            self.events.spawn_blocking(&self.environment, work);
        }
    }

    /// After an error the worker's groups stay held, so none of their later jobs runs.
    fn drain_queue(self: &Arc<Self>, priority: Priority) -> io::Result<()> {
        let mut batch = Vec::new();
        loop {
            let mut state = self.state.lock();
            state.jobs.release_batch(batch);
            batch = state.jobs.acquire_batch(priority);
            if batch.is_empty() {
                state.worker_counts[priority as usize] -= 1;
                // A released group may have changed its priority meanwhile.
                self.start_worker(state, Priority::Foreground);
                return Ok(());
            }
            // A background backlog gets a further worker only if it lasts until the next tick.
            self.start_worker(state, Priority::Foreground);
            let start = Instant::now();
            let mut output = Output::default();
            let result = batch.iter_mut().try_for_each(|work| self.run_jobs(work, &mut output));
            if let Err(error) = result.and_then(|()| self.write_output(output)) {
                let mut state = self.state.lock();
                state.worker_counts[priority as usize] -= 1;
                state.failed_group_ids.extend(batch.iter().map(|work| work.group_id));
                return Err(error);
            }
            match priority {
                Priority::Foreground => observe_stage!("index_apply", start),
                Priority::Background => observe_stage!("index_follower_apply", start),
            }
        }
    }

    fn run_jobs(&self, work: &mut ReplicaJobs, output: &mut Output) -> io::Result<()> {
        let mut entries = Vec::new();
        let mut has_pending_write_set = false;
        for job in std::mem::take(&mut work.jobs) {
            match job {
                Job::Apply(entry, calls) => {
                    // A transaction reads the store, which lacks the pending writes.
                    if std::mem::take(&mut has_pending_write_set) {
                        self.write_output(std::mem::take(output))?;
                    }
                    entries.push((entry, calls))
                }
                Job::Write(write_set, _memory) => {
                    self.apply_entries(work, std::mem::take(&mut entries), output)?;
                    self.store_write_set(work, &write_set, output)?;
                    output.changes.push((work.group_id, write_set));
                    has_pending_write_set = true;
                }
                Job::Run(task) => {
                    self.apply_entries(work, std::mem::take(&mut entries), output)?;
                    self.write_output(std::mem::take(output))?;
                    work.cache = None;
                    if let Some(event) = task(&*self.store)? {
                        let store = self.store.clone();
                        self.events.spawn_blocking(&self.environment, move || {
                            store.flush().map(|()| Some(event))
                        });
                    }
                }
            }
        }
        self.apply_entries(work, entries, output)
    }

    fn apply_entries(
        &self,
        work: &mut ReplicaJobs,
        entries: Vec<(Entry, Vec<Call>)>,
        output: &mut Output,
    ) -> io::Result<()> {
        if entries.is_empty() {
            return Ok(());
        }
        let group_id = work.group_id;
        let ApplyCache { mut meta, rows } = self.take_cache(work)?;
        let first_index = meta.applied.index + 1;
        let reader = Reader::new(&*self.store, group_id, meta.generation);
        let mut transaction = Transaction::with_cache(reader, rows);
        let mut times_ms = Vec::with_capacity(entries.len());
        for (entry, calls) in entries {
            let responses = self.apply_entry(group_id, &mut meta, &mut transaction, &entry)?;
            times_ms.push(meta.elapsed_ms);
            let responses = calls.into_iter().zip(responses);
            output
                .applied
                .responses
                .extend(responses.map(|(call, output)| Response { call, output }));
        }
        self.log_times.add_mutations(
            &mut output.mutations,
            &*self.store,
            group_id,
            first_index,
            times_ms,
        )?;
        let rows = transaction.take_cache();
        let write_set = WriteSet {
            first_index,
            last_entry: meta.applied,
            elapsed_ms: meta.elapsed_ms,
            transactions: vec![transaction.encode_changes().into()],
        };
        output.changes.push((group_id, write_set.clone()));
        let write_set = (work.priority == Priority::Foreground).then_some(write_set);
        output.mutations.extend(transaction.into_mutations());
        output.finish_group(group_id, &meta, write_set);
        work.cache = Some(ApplyCache { meta, rows });
        Ok(())
    }

    fn take_cache(&self, work: &mut ReplicaJobs) -> io::Result<ApplyCache> {
        if let Some(cache) = work.cache.take() {
            return Ok(cache);
        }
        let meta = RaftGroupMeta::load(&*self.store, work.group_id)?;
        Ok(ApplyCache { meta, rows: RowCache::default() })
    }

    fn store_write_set(
        &self,
        work: &mut ReplicaJobs,
        write_set: &WriteSet,
        output: &mut Output,
    ) -> io::Result<()> {
        let group_id = work.group_id;
        let mut meta = self.take_cache(work)?.meta;
        assert_eq!(write_set.first_index, meta.applied.index + 1, "{group_id:?} has a gap");
        let prefix = RowPrefix::new(group_id, meta.generation);
        write_set.add_mutations(&mut output.mutations, |key| prefix.encode_key(key))?;
        meta.applied = write_set.last_entry;
        meta.elapsed_ms = write_set.elapsed_ms;
        output.finish_group(group_id, &meta, None);
        // The cached rows are outdated, and the memory of the filters is left to the leaders.
        work.cache = Some(ApplyCache { meta, rows: RowCache::default() });
        Ok(())
    }

    fn write_output(&self, Output { mutations, applied, changes }: Output) -> io::Result<()> {
        if !mutations.is_empty() {
            self.store.write(mutations)?;
            for (group_id, write_set) in changes {
                self.change_log.record_changes(group_id, write_set);
            }
            self.events.send(Event::Applied(applied));
        }
        Ok(())
    }

    fn apply_entry(
        &self,
        group_id: RaftGroupId,
        meta: &mut RaftGroupMeta,
        transaction: &mut Transaction,
        entry: &Entry,
    ) -> io::Result<Vec<Vec<u8>>> {
        assert_eq!(entry.index, meta.applied.index + 1, "{group_id:?} applied out of order");
        meta.applied = EntryId::from(entry);
        if let Some(membership) = Membership::from_entry(entry) {
            meta.membership = membership;
            return Ok(vec![codec::encode(&Ok::<(), MembershipError>(()))]);
        }
        if entry.data.is_empty() {
            return Ok(Vec::new());
        }
        let batch: CommandBatch<&[u8]> = codec::decode(&entry.data)?;
        self.commands_per_entry.observe(batch.commands.len() as f64);
        let time = LogTime {
            elapsed_ms: meta.elapsed_ms + batch.interval_ms,
            previous_elapsed_ms: meta.elapsed_ms,
            unix_time_ms: batch.unix_time_ms,
        };
        meta.elapsed_ms = time.elapsed_ms;
        let responses =
            (self.select_state_machine)(group_id).apply(transaction, time, &batch.commands)?;
        assert_eq!(responses.len(), batch.commands.len(), "{group_id:?} must answer each command");
        Ok(responses)
    }
}
