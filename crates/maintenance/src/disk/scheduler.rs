//! Starts the jobs of one disk and records their results.

use std::sync::Arc;

use groupstore_runtime::warn_rate_limited;
use groupstore_storage::GroupStatus;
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
    rebalance_at: Instant,
}

impl Scheduler {
    pub fn new(worker: Arc<DiskWorker>, context: Arc<Context>) -> Self {
        Self {
            worker,
            context,
            jobs: JoinSet::new(),
            running_purposes: Vec::new(),
            rebalance_at: Instant::now(),
        }
    }

    /// Starts jobs whenever one ends, until `end` or a failure.
    pub async fn run_until(&mut self, end: Instant) {
        loop {
            match &self.context.get_map().reclamation_hold {
                Some(reason) => warn_rate_limited!(reason, "reclamation is on hold"),
                None => while self.start_next_job() {},
            }
            let FinishedJob { job, result } = match timeout_at(end, self.jobs.join_next()).await {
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
    fn start_next_job(&mut self) -> bool {
        let worker = self.worker.clone();
        let context = self.context.clone();
        let space = *worker.space.lock();
        let state = SchedulingState {
            options: &context.options,
            max_group_bytes: worker.max_group_bytes,
            proof_delay: compute_proof_delay(&context.get_map(), &context.options),
            is_nearly_full: worker.table.lock().is_nearly_full(space, worker.max_group_bytes),
            can_start_copy: self.count_jobs(Purpose::is_copy) < MAX_COPY_JOBS,
            unix_time_ms: context.get_unix_time_ms(),
        };
        let mut table = worker.table.lock();
        table.end_retry_delays();
        let reclaim_count = self.count_jobs(Purpose::is_reclamation);
        let mut next =
            (reclaim_count < MAX_RECLAIM_JOBS).then(|| table.find_reclaimable(&state)).flatten();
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
        let Some((group_id, purpose)) = next else { return false };
        let job = table.start_job(group_id, purpose, state.unix_time_ms);
        drop(table);
        self.running_purposes.push(purpose);
        self.jobs.spawn(async move {
            let result = collect::collect_group(&context, &worker, &job).await;
            FinishedJob { job, result }
        });
        true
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
                matches!(error, MaintenanceError::DamageNotVerified)
            }
        }
    }
}
