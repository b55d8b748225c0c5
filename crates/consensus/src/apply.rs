//! Apply workers: the only writers of group state in the store.
//!
//! Each group is assigned to one worker, which keeps its jobs in order. A worker waits only for
//! the local store, never for a peer, and turns everything that is queued into one store write.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use groupstore_rpc::Responder;
use groupstore_runtime::{Environment, metrics, observe_stage};
use groupstore_types::codec;
use raft::eraftpb::Entry;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::time::Instant;

use crate::driver::{Event, EventSender, GroupEvent};
use crate::keyspace::GroupMeta;
use crate::proposals::Call;
use crate::snapshot::{self, SnapshotChunk};
use crate::store::Store;
use crate::wire::{CommandBatch, EntryId};
use crate::{LogTime, RaftGroupId, Reader, StateMachineSelector, Transaction};

const MAX_JOBS_PER_WRITE: usize = 256;

type CommittedEntries = Vec<(Entry, Vec<Call>)>;

pub enum ApplyJob {
    Entries(CommittedEntries),
    StageSnapshot(Box<SnapshotChunk>, Responder<SnapshotChunk>),
    InstallSnapshot(GroupMeta),
}

/// The queues are bounded by each replica's limit on unapplied bytes.
pub struct ApplyPool(Vec<UnboundedSender<(RaftGroupId, ApplyJob)>>);

struct Worker {
    store: Arc<dyn Store>,
    select_state_machine: StateMachineSelector,
    events: EventSender,
    commands_per_entry: metrics::Histogram,
}

impl ApplyPool {
    pub fn start(
        environment: &Environment,
        store: Arc<dyn Store>,
        select_state_machine: StateMachineSelector,
        events: EventSender,
        worker_count: usize,
    ) -> Self {
        let commands_per_entry = metrics::get_batch_histogram("commands_per_raft_entry");
        let worker = Arc::new(Worker { store, select_state_machine, events, commands_per_entry });
        let start_worker = |_| {
            let (sender, mut receiver) = unbounded_channel();
            let (environment, worker) = (environment.clone(), worker.clone());
            worker.events.clone().spawn_critical(async move {
                let mut jobs = Vec::new();
                while receiver.recv_many(&mut jobs, MAX_JOBS_PER_WRITE).await > 0 {
                    let (worker, jobs) = (worker.clone(), std::mem::take(&mut jobs));
                    environment.run_blocking(move || worker.run_jobs(jobs)).await?;
                }
                Ok(None)
            });
            sender
        };
        Self((0..worker_count).map(start_worker).collect())
    }

    pub fn submit_job(&self, group_id: RaftGroupId, job: ApplyJob) {
        // A stopped worker has already reported its error, and dropped callers get theirs.
        drop(self.0[usize::from(group_id.0) % self.0.len()].send((group_id, job)));
    }
}

impl Worker {
    fn run_jobs(&self, jobs: Vec<(RaftGroupId, ApplyJob)>) -> io::Result<()> {
        let mut batch = BTreeMap::<RaftGroupId, CommittedEntries>::new();
        for (group_id, job) in jobs {
            match job {
                ApplyJob::Entries(entries) => batch.entry(group_id).or_default().extend(entries),
                ApplyJob::StageSnapshot(chunk, responder) => {
                    snapshot::stage_chunk(&*self.store, *chunk)?;
                    responder.respond(&true);
                }
                ApplyJob::InstallSnapshot(meta) => {
                    self.apply_batch(std::mem::take(&mut batch))?;
                    snapshot::install_snapshot(&*self.store, group_id, meta.clone())?;
                    self.events.send(Event::Group(group_id, GroupEvent::SnapshotInstalled(meta)));
                }
            }
        }
        self.apply_batch(batch)
    }

    fn apply_batch(&self, batch: BTreeMap<RaftGroupId, CommittedEntries>) -> io::Result<()> {
        let start = Instant::now();
        let (mut mutations, mut responses, mut events) = (Vec::new(), Vec::new(), Vec::new());
        for (group_id, entries) in batch {
            let mut meta = GroupMeta::load(&*self.store, group_id)?;
            let mut transaction =
                Transaction::new(Reader::new(&*self.store, group_id, meta.generation));
            for (entry, calls) in entries {
                let outputs = self.apply_entry(group_id, &mut meta, &mut transaction, &entry)?;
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
