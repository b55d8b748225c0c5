//! Starts the jobs of one disk and records their results.

use std::sync::Arc;

use groupstore_runtime::warn_rate_limited;
use groupstore_storage::GroupStatus;
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::job::{Job, Purpose};
use super::policy::SchedulingState;
use super::{DiskWorker, collect, rebalance};
use crate::context::Context;
use crate::error::{MaintenanceError, Result};
use crate::shard::compute_proof_delay;

/// A collection mostly waits for the file system or the index, so one cannot keep up with the writer.
const MAX_RECLAIM_JOBS: usize = 4;
/// Until a copy has replaced its group, both take space.
const MAX_COPY_JOBS: usize = 2;

/// Also counts those that wait for their confirmation, and so hold no [`JobSlot`].
const MAX_STARTED_RECLAIM_JOBS: usize = 64;

/// The permits of one disk's reclamations.
struct SlotPool {
    reclaim_permits: Arc<Semaphore>,
    copy_permits: Arc<Semaphore>,
    slot_released: Notify,
}

impl SlotPool {
    /// In the order in which a job acquires them.
    fn list_semaphores(&self, purpose: Purpose) -> impl Iterator<Item = Arc<Semaphore>> + use<> {
        let copy = purpose.is_copy().then(|| self.copy_permits.clone());
        copy.into_iter().chain(purpose.is_reclamation().then(|| self.reclaim_permits.clone()))
    }
}

/// One job's share of [`MAX_RECLAIM_JOBS`] and [`MAX_COPY_JOBS`].
pub struct JobSlot {
    pool: Arc<SlotPool>,
    purpose: Purpose,
    permits: Mutex<Vec<OwnedSemaphorePermit>>,
}

impl JobSlot {
    /// The job must hold no lock that another job can wait for.
    pub async fn release_during(&self, wait: impl Future<Output = Result>) -> Result {
        self.permits.lock().clear();
        self.pool.slot_released.notify_one();
        wait.await?;
        self.acquire_permits().await;
        Ok(())
    }

    async fn acquire_permits(&self) {
        for semaphore in self.pool.list_semaphores(self.purpose) {
            let permit = semaphore.acquire_owned().await.expect("the semaphore is never closed");
            self.permits.lock().push(permit);
        }
    }
}

struct FinishedJob {
    job: Job,
    result: Result<Option<GroupStatus>>,
}

/// Runs up to [`MAX_RECLAIM_JOBS`] reclamations, and beside them one audit or rebalance.
pub struct Scheduler {
    worker: Arc<DiskWorker>,
    context: Arc<Context>,
    jobs: JoinSet<FinishedJob>,
    running_purposes: Vec<Purpose>,
    slots: Arc<SlotPool>,
    rebalance_at: Instant,
}

impl Scheduler {
    pub fn new(worker: Arc<DiskWorker>, context: Arc<Context>) -> Self {
        Self {
            worker,
            context,
            jobs: JoinSet::new(),
            running_purposes: Vec::new(),
            slots: Arc::new(SlotPool {
                reclaim_permits: Arc::new(Semaphore::new(MAX_RECLAIM_JOBS)),
                copy_permits: Arc::new(Semaphore::new(MAX_COPY_JOBS)),
                slot_released: Notify::new(),
            }),
            rebalance_at: Instant::now(),
        }
    }

    /// Starts jobs whenever one ends, until `end` or a failure.
    pub async fn run_until(&mut self, end: Instant) {
        loop {
            if self.context.get_map().reclamation_hold.is_none() {
                while self.start_next_job().await {}
            }
            let output = tokio::select! {
                biased;
                output = timeout_at(end, self.jobs.join_next()) => output,
                () = self.slots.slot_released.notified() => continue,
            };
            let FinishedJob { job, result } = match output {
                Ok(Some(Ok(output))) => output,
                Ok(Some(Err(error))) if error.is_panic() => {
                    std::panic::resume_unwind(error.into_panic())
                }
                _ => break,
            };
            if !self.finish_job(job, result) || end <= Instant::now() {
                break;
            }
        }
        sleep_until(end).await;
    }

    fn count_jobs(&self, is_counted: impl Fn(Purpose) -> bool) -> usize {
        self.running_purposes.iter().filter(|purpose| is_counted(**purpose)).count()
    }

    /// Returns whether a job was started.
    async fn start_next_job(&mut self) -> bool {
        let Some(job) = self.select_next_job() else { return false };
        let slot =
            JobSlot { pool: self.slots.clone(), purpose: job.purpose, permits: Mutex::default() };
        // This waits only if a confirmed job has just taken the free permit.
        slot.acquire_permits().await;
        self.running_purposes.push(job.purpose);
        let worker = self.worker.clone();
        let context = self.context.clone();
        self.jobs.spawn(async move {
            let result = collect::collect_group(&context, &worker, &job, &slot).await;
            FinishedJob { job, result }
        });
        true
    }

    /// Marks the job's group as being collected.
    fn select_next_job(&self) -> Option<Job> {
        let Self { worker, context, slots, .. } = self;
        let space = *worker.space.lock();
        let state = SchedulingState {
            options: &context.options,
            max_group_bytes: worker.max_group_bytes,
            proof_delay: compute_proof_delay(&context.get_map(), &context.options),
            is_nearly_full: worker.is_nearly_full(),
            can_start_copy: slots.copy_permits.available_permits() > 0,
            unix_time_ms: context.get_unix_time_ms(),
        };
        let mut table = worker.table.lock();
        table.end_retry_delays();
        let reclaim_count = self.count_jobs(Purpose::is_reclamation);
        let can_reclaim = reclaim_count < MAX_STARTED_RECLAIM_JOBS
            && slots.reclaim_permits.available_permits() > 0;
        let mut next = can_reclaim.then(|| table.find_reclaimable(&state)).flatten();
        if next.is_none() && reclaim_count == self.jobs.len() {
            next = table.find_audit(&state);
        }
        if next.is_none()
            && self.jobs.is_empty()
            && self.rebalance_at <= Instant::now()
            && rebalance::is_overfull(&context.get_map(), worker.volume.disk_id(), space)
        {
            next = table.find_oldest_sealed().zip(Some(Purpose::Rebalance));
        }
        let (group_id, purpose) = next?;
        Some(table.start_job(group_id, purpose, state.unix_time_ms))
    }

    /// Returns whether the next job may start at once.
    fn finish_job(&mut self, job: Job, result: Result<Option<GroupStatus>>) -> bool {
        let index = self.running_purposes.iter().position(|purpose| *purpose == job.purpose);
        self.running_purposes.swap_remove(index.expect("the job was started"));
        let options = &self.context.options;
        match result {
            Ok(status) => {
                self.worker.table.lock().complete_job(job, status);
                true
            }
            Err(error) => {
                let disk_id = self.worker.volume.disk_id();
                warn_rate_limited!(%disk_id, ?job.group_id, ?job.purpose, %error, "collection is delayed");
                if job.purpose == Purpose::Rebalance {
                    self.rebalance_at = Instant::now() + options.compute_retry_delay(6);
                }
                self.worker.table.lock().fail_job(job, &error, options);
                // Any other error would probably fail the next group too, so the worker pauses.
                matches!(
                    error,
                    MaintenanceError::DamageNotVerified | MaintenanceError::Deferred { .. }
                )
            }
        }
    }
}
