//! Apply workers: the only writers of group state in the store.
//!
//! Invariant: at most one worker holds a group at a time, which keeps its jobs in order. A worker
//! turns the jobs of several groups into one store write. More workers start only while a backlog
//! remains, so a low load costs one wakeup, and under a high one the store's disk reads overlap.
//! Nobody waits for a follower's entries, so they are applied after urgent jobs.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;

use groupstore_runtime::{Environment, metrics, observe_stage};
use groupstore_types::codec;
use parking_lot::{Mutex, MutexGuard};
use raft::eraftpb::Entry;
use tokio::time::Instant;

use crate::events::{AppliedBatch, Event, EventSender};
use crate::keyspace::GroupMeta;
use crate::proposals::Call;
use crate::protocol::MembershipError;
use crate::store::{Mutation, Store};
use crate::wire::{CommandBatch, EntryId, Membership};
use crate::{LogTime, RaftGroupId, Reader, RowCache, StateMachineSelector, Transaction};

/// A worker takes no further group once it has this many bytes of entries.
const MAX_BATCH_BYTES: usize = 32 << 10;
/// Urgent jobs start a worker only if fewer than this many are running.
const MAX_EAGER_WORKER_COUNT: usize = 2;

type StoreTask = Box<dyn FnOnce(&dyn Store) -> io::Result<Option<Event>> + Send>;

enum Job {
    Apply(Entry, Vec<Call>),
    Run(StoreTask),
}

#[derive(Default)]
struct GroupWork {
    jobs: Vec<Job>,
    entry_bytes: usize,
    cache: Option<(GroupMeta, RowCache)>,
    /// Whether the group is ready, deferred or held by a worker.
    is_scheduled: bool,
}

#[derive(Default)]
struct Queue {
    groups: BTreeMap<RaftGroupId, GroupWork>,
    ready_groups: VecDeque<RaftGroupId>,
    /// They start no further worker, unless they are still waiting at the next tick.
    deferred_groups: VecDeque<RaftGroupId>,
    worker_count: usize,
}

impl Queue {
    fn push_job(&mut self, group_id: RaftGroupId, job: Job, is_urgent: bool) {
        let group = self.groups.entry(group_id).or_default();
        if let Job::Apply(entry, _) = &job {
            group.entry_bytes += entry.data.len();
        }
        group.jobs.push(job);
        if !std::mem::replace(&mut group.is_scheduled, true) {
            let groups = if is_urgent { &mut self.ready_groups } else { &mut self.deferred_groups };
            groups.push_back(group_id);
        }
    }

    fn acquire_groups(&mut self) -> Vec<(RaftGroupId, GroupWork)> {
        let (mut batch, mut entry_bytes) = (Vec::new(), 0);
        let is_idle = self.ready_groups.is_empty();
        let groups = if is_idle { &mut self.deferred_groups } else { &mut self.ready_groups };
        while entry_bytes < MAX_BATCH_BYTES
            && let Some(group_id) = groups.pop_front()
        {
            let held = GroupWork { is_scheduled: true, ..GroupWork::default() };
            let work = self.groups.insert(group_id, held).expect("a ready group has jobs");
            entry_bytes += work.entry_bytes;
            batch.push((group_id, work));
        }
        batch
    }

    fn release_groups(&mut self, batch: Vec<(RaftGroupId, GroupWork)>) {
        for (group_id, finished) in batch {
            let group = self.groups.entry(group_id).or_default();
            group.cache = finished.cache;
            group.is_scheduled = !group.jobs.is_empty();
            self.ready_groups.extend(group.is_scheduled.then_some(group_id));
        }
    }
}

/// One store write, and what is reported after it.
#[derive(Default)]
struct Output {
    mutations: Vec<Mutation>,
    applied: AppliedBatch,
}

/// The queues are bounded by each replica's limit on unapplied bytes.
pub struct ApplyPool {
    workers: Arc<Workers>,
    submitted_jobs: Vec<SubmittedJob>,
}

struct SubmittedJob {
    group_id: RaftGroupId,
    job: Job,
    is_urgent: bool,
}

struct Workers {
    environment: Environment,
    store: Arc<dyn Store>,
    select_state_machine: StateMachineSelector,
    events: EventSender,
    commands_per_entry: metrics::Histogram,
    max_worker_count: usize,
    queue: Mutex<Queue>,
}

impl ApplyPool {
    pub fn new(
        environment: &Environment,
        store: &Arc<dyn Store>,
        select_state_machine: StateMachineSelector,
        events: &EventSender,
        max_worker_count: usize,
    ) -> Self {
        let workers = Workers {
            environment: environment.clone(),
            store: store.clone(),
            select_state_machine,
            events: events.clone(),
            commands_per_entry: metrics::get_batch_histogram("commands_per_raft_entry"),
            max_worker_count,
            queue: Mutex::default(),
        };
        Self { workers: Arc::new(workers), submitted_jobs: Vec::new() }
    }

    pub fn submit_entry(
        &mut self,
        group_id: RaftGroupId,
        entry: Entry,
        calls: Vec<Call>,
        is_urgent: bool,
    ) {
        self.submitted_jobs.push(SubmittedJob {
            group_id,
            job: Job::Apply(entry, calls),
            is_urgent,
        });
    }

    /// Runs `task` after the group's earlier jobs. Its event is sent once its writes are durable.
    pub fn submit_task(
        &mut self,
        group_id: RaftGroupId,
        task: impl FnOnce(&dyn Store) -> io::Result<Option<Event>> + Send + 'static,
    ) {
        let job = Job::Run(Box::new(task));
        self.submitted_jobs.push(SubmittedJob { group_id, job, is_urgent: true });
    }

    pub fn dispatch_jobs(&mut self, is_tick: bool) {
        if self.submitted_jobs.is_empty() && !is_tick {
            return;
        }
        let mut queue = self.workers.queue.lock();
        if is_tick {
            let Queue { ready_groups, deferred_groups, .. } = &mut *queue;
            ready_groups.append(deferred_groups);
        }
        for SubmittedJob { group_id, job, is_urgent } in self.submitted_jobs.drain(..) {
            queue.push_job(group_id, job, is_urgent);
        }
        let has_work = !queue.ready_groups.is_empty() || !queue.deferred_groups.is_empty();
        if has_work && (is_tick || queue.worker_count < MAX_EAGER_WORKER_COUNT) {
            self.workers.start_worker(queue);
        }
    }
}

impl Workers {
    fn start_worker(self: &Arc<Self>, mut queue: MutexGuard<Queue>) {
        if queue.worker_count < self.max_worker_count {
            queue.worker_count += 1;
            drop(queue);
            let workers = self.clone();
            self.events
                .spawn_blocking(&self.environment, move || workers.drain_queue().map(|()| None));
        }
    }

    /// After an error the worker's groups stay held, so none of their later jobs runs.
    fn drain_queue(self: &Arc<Self>) -> io::Result<()> {
        let mut batch = Vec::new();
        loop {
            let mut queue = self.queue.lock();
            queue.release_groups(batch);
            batch = queue.acquire_groups();
            if batch.is_empty() {
                queue.worker_count -= 1;
                return Ok(());
            }
            match queue.ready_groups.is_empty() {
                true => drop(queue),
                false => self.start_worker(queue),
            }
            let (start, mut output) = (Instant::now(), Output::default());
            for (group_id, work) in &mut batch {
                self.run_jobs(*group_id, work, &mut output)?;
            }
            self.write_output(output)?;
            observe_stage!("index_apply", start);
        }
    }

    fn run_jobs(
        &self,
        group_id: RaftGroupId,
        work: &mut GroupWork,
        output: &mut Output,
    ) -> io::Result<()> {
        let mut entries = Vec::new();
        for job in std::mem::take(&mut work.jobs) {
            match job {
                Job::Apply(entry, calls) => entries.push((entry, calls)),
                Job::Run(task) => {
                    self.apply_entries(group_id, work, std::mem::take(&mut entries), output)?;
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
        self.apply_entries(group_id, work, entries, output)
    }

    fn apply_entries(
        &self,
        group_id: RaftGroupId,
        work: &mut GroupWork,
        entries: Vec<(Entry, Vec<Call>)>,
        output: &mut Output,
    ) -> io::Result<()> {
        if entries.is_empty() {
            return Ok(());
        }
        let (mut meta, rows) = match work.cache.take() {
            Some(cache) => cache,
            None => (GroupMeta::load(&*self.store, group_id)?, RowCache::default()),
        };
        let reader = Reader::new(&*self.store, group_id, meta.generation);
        let mut transaction = Transaction::with_cache(reader, rows);
        for (entry, calls) in entries {
            let responses = self.apply_entry(group_id, &mut meta, &mut transaction, &entry)?;
            output.applied.responses.extend(calls.into_iter().zip(responses));
        }
        let rows = transaction.take_cache();
        output.mutations.extend(transaction.into_mutations());
        output.mutations.push(meta.to_mutation(group_id));
        output.applied.entries.push((group_id, meta.applied));
        work.cache = Some((meta, rows));
        Ok(())
    }

    fn write_output(&self, Output { mutations, applied }: Output) -> io::Result<()> {
        if !mutations.is_empty() {
            self.store.write(mutations)?;
            self.events.send(Event::Applied(applied));
        }
        Ok(())
    }

    fn apply_entry(
        &self,
        group_id: RaftGroupId,
        meta: &mut GroupMeta,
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
        (self.select_state_machine)(group_id).apply(transaction, time, &batch.commands)
    }
}
