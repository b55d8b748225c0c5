//! Apply workers: the only writers of group state in the store.
//!
//! Each group is assigned to one worker, which keeps its jobs in order. A worker waits only for
//! the local store, never for a peer, and turns everything that is queued into one store write.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry as MapEntry;
use std::io;
use std::sync::Arc;

use groupstore_runtime::{Environment, metrics, observe_stage};
use groupstore_types::codec;
use parking_lot::Mutex;
use raft::eraftpb::Entry;
use tokio::time::Instant;

use crate::driver::{Event, EventSender, GroupEvent};
use crate::keyspace::GroupMeta;
use crate::proposals::Call;
use crate::protocol::MembershipError;
use crate::store::Store;
use crate::wire::{CommandBatch, EntryId, Membership};
use crate::{LogTime, RaftGroupId, Reader, StateMachineSelector, Transaction};

type Batch = BTreeMap<RaftGroupId, Vec<(Entry, Vec<Call>)>>;
type StoreTask = Box<dyn FnOnce(&dyn Store) -> io::Result<Option<Event>> + Send>;

enum Job {
    Apply(RaftGroupId, Entry, Vec<Call>),
    Run(StoreTask),
}

/// The queues are bounded by each replica's limit on unapplied bytes.
pub struct ApplyPool(Vec<WorkerHandle>);

struct WorkerHandle {
    worker: Arc<Worker>,
    undispatched: Vec<Job>,
    has_urgent_job: bool,
}

#[derive(Default)]
struct Queue {
    jobs: Vec<Job>,
    is_running: bool,
}

struct Worker {
    environment: Environment,
    store: Arc<dyn Store>,
    select_state_machine: StateMachineSelector,
    events: EventSender,
    commands_per_entry: metrics::Histogram,
    queue: Mutex<Queue>,
    /// A cache that only the running job uses.
    metas: Mutex<BTreeMap<RaftGroupId, GroupMeta>>,
}

impl ApplyPool {
    pub fn new(
        environment: &Environment,
        store: &Arc<dyn Store>,
        select_state_machine: StateMachineSelector,
        events: &EventSender,
        worker_count: usize,
    ) -> Self {
        let create_worker = |_| {
            let worker = Worker {
                environment: environment.clone(),
                store: store.clone(),
                select_state_machine,
                events: events.clone(),
                commands_per_entry: metrics::get_batch_histogram("commands_per_raft_entry"),
                queue: Mutex::default(),
                metas: Mutex::default(),
            };
            WorkerHandle {
                worker: Arc::new(worker),
                undispatched: Vec::new(),
                has_urgent_job: false,
            }
        };
        Self((0..worker_count).map(create_worker).collect())
    }

    /// An entry that is not urgent may wait for the next tick, to share a wakeup and a write.
    pub fn submit_entry(
        &mut self,
        group_id: RaftGroupId,
        entry: Entry,
        calls: Vec<Call>,
        is_urgent: bool,
    ) {
        self.submit_job(group_id, Job::Apply(group_id, entry, calls), is_urgent);
    }

    /// Runs `task` after the group's earlier jobs. Its event is sent once its writes are durable.
    pub fn submit_task(
        &mut self,
        group_id: RaftGroupId,
        task: impl FnOnce(&dyn Store) -> io::Result<Option<Event>> + Send + 'static,
    ) {
        self.submit_job(group_id, Job::Run(Box::new(task)), true);
    }

    fn submit_job(&mut self, group_id: RaftGroupId, job: Job, is_urgent: bool) {
        let worker_index = usize::from(group_id.0) % self.0.len();
        self.0[worker_index].undispatched.push(job);
        self.0[worker_index].has_urgent_job |= is_urgent;
    }

    pub fn dispatch_jobs(&mut self, is_tick: bool) {
        for WorkerHandle { worker, undispatched, has_urgent_job } in &mut self.0 {
            if !(std::mem::take(has_urgent_job) || is_tick) || undispatched.is_empty() {
                continue;
            }
            let mut queue = worker.queue.lock();
            queue.jobs.append(undispatched);
            let was_running = std::mem::replace(&mut queue.is_running, true);
            drop(queue);
            if !was_running {
                let owner = worker.clone();
                worker.events.spawn_blocking(&worker.environment, move || {
                    owner.drain_queue().map(|()| None)
                });
            }
        }
    }
}

impl Worker {
    /// After an error `is_running` stays set, so no later job runs.
    fn drain_queue(&self) -> io::Result<()> {
        loop {
            let mut queue = self.queue.lock();
            queue.is_running = !queue.jobs.is_empty();
            if !queue.is_running {
                return Ok(());
            }
            let jobs = std::mem::take(&mut queue.jobs);
            drop(queue);
            self.run_jobs(jobs)?;
        }
    }

    fn run_jobs(&self, jobs: Vec<Job>) -> io::Result<()> {
        let mut batch = Batch::new();
        for job in jobs {
            match job {
                Job::Apply(group_id, entry, calls) => {
                    batch.entry(group_id).or_default().push((entry, calls))
                }
                Job::Run(task) => {
                    self.apply_batch(std::mem::take(&mut batch))?;
                    self.metas.lock().clear();
                    if let Some(event) = task(&*self.store)? {
                        let store = self.store.clone();
                        self.events.spawn_blocking(&self.environment, move || {
                            store.flush().map(|()| Some(event))
                        });
                    }
                }
            }
        }
        self.apply_batch(batch)
    }

    fn apply_batch(&self, batch: Batch) -> io::Result<()> {
        if batch.is_empty() {
            return Ok(());
        }
        let (start, mut metas) = (Instant::now(), self.metas.lock());
        let (mut mutations, mut responses, mut events) = (Vec::new(), Vec::new(), Vec::new());
        for (group_id, entries) in batch {
            let meta = match metas.entry(group_id) {
                MapEntry::Occupied(cached) => cached.into_mut(),
                MapEntry::Vacant(missing) => {
                    missing.insert(GroupMeta::load(&*self.store, group_id)?)
                }
            };
            let mut transaction =
                Transaction::new(Reader::new(&*self.store, group_id, meta.generation));
            for (entry, calls) in entries {
                let outputs = self.apply_entry(group_id, meta, &mut transaction, &entry)?;
                responses.extend(calls.into_iter().zip(outputs));
            }
            mutations.extend(transaction.into_mutations());
            mutations.push(meta.to_mutation(group_id));
            events.push(Event::Group(group_id, GroupEvent::Applied(meta.applied)));
        }
        self.store.write(mutations)?;
        observe_stage!("index_apply", start);
        responses.into_iter().for_each(|(call, output)| call.complete(Ok(output)));
        events.into_iter().for_each(|event| self.events.send(event));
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
