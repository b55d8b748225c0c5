//! The worker of one disk: it schedules the collection of groups.

mod collect;
mod reader;
mod rebalance;
mod restart;
mod survey;
mod table;

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use groupstore_commit_log::{Disk, read_state_file, write_state_file};
use groupstore_controller::{DiskReport, DiskSpace};
use groupstore_runtime::metrics::{IntCounter, get_event_counter};
use groupstore_runtime::warn_rate_limited;
use groupstore_storage::{GroupStatus, Volume, VolumeOptions};
use groupstore_types::{GroupId, ShardId};
use parking_lot::{Mutex, MutexGuard};
use table::{GroupTable, Job, Purpose};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::context::Context;
use crate::error::{MaintenanceError, Result};
use crate::registration::DiskRegistration;

const TABLE_FILE_NAME: &str = "maintenance";
const POLLS_PER_SAVE: u32 = 240;
/// A collection mostly waits for the index and for syncs, so one cannot keep up with the writer.
const MAX_RECLAIM_JOBS: usize = 4;
const NEARLY_FULL_FREE_PERCENT: u64 = 10;

pub struct DiskWorker {
    pub volume: Arc<Volume>,
    disk: Arc<dyn Disk>,
    registration: DiskRegistration,
    max_group_bytes: u64,
    table: Mutex<GroupTable>,
    save_at: Mutex<Instant>,
    space: Mutex<DiskSpace>,
    /// The groups that may have lost records while the node was stopped.
    restart_suspects: Option<Range<GroupId>>,
    /// The last fence seen in each shard. It only spares commands: verdicts carry their own fence.
    fences: Mutex<BTreeMap<ShardId, GroupId>>,
    copied_bytes: IntCounter,
    /// An erasure syncs twice, and PUTs wait behind those syncs, so only one runs at a time.
    erasure_lock: tokio::sync::Mutex<()>,
    /// The damaged ranges of each group that the index was asked to verify.
    reported_damage: Mutex<BTreeMap<GroupId, Vec<Range<u64>>>>,
}

impl DiskWorker {
    pub async fn open(
        disk: Arc<dyn Disk>,
        registration: DiskRegistration,
        options: VolumeOptions,
        unix_time_ms: u64,
    ) -> io::Result<Self> {
        let DiskRegistration { disk_id, incarnation, .. } = registration;
        let volume = Arc::new(Volume::open(disk.clone(), disk_id, incarnation, options).await?);
        let saved_table = read_state_file(&*disk, TABLE_FILE_NAME).await.unwrap_or_else(|error| {
            tracing::warn!(%disk_id, %error, "cannot read the group table; collecting every group");
            None
        });
        let mut table: GroupTable = saved_table.unwrap_or_default();
        let (open_group_id, mut groups) =
            (volume.get_min_open_group_id(), volume.list_groups().await?);
        groups.retain(|group| group.group_id < open_group_id);
        table.restore_groups(&groups, open_group_id, unix_time_ms);
        let suspects =
            restart::find_suspects(&*disk, &groups, table.reported_incarnation, incarnation);
        let worker = Self {
            restart_suspects: suspects.await,
            volume,
            disk,
            registration,
            max_group_bytes: options.max_group_bytes,
            table: Mutex::new(table),
            save_at: Mutex::new(Instant::now()),
            space: Mutex::default(),
            fences: Mutex::default(),
            erasure_lock: Default::default(),
            copied_bytes: get_event_counter("compaction_copied_bytes"),
            reported_damage: Mutex::default(),
        };
        worker.refresh_sizes(unix_time_ms).await?;
        Ok(worker)
    }

    pub fn create_report(&self) -> DiskReport {
        let (disk_id, has_failed) = (self.volume.disk_id(), self.volume.has_failed());
        DiskReport { disk_id, space: *self.space.lock(), has_failed }
    }

    /// The returned table has every group that holds an acknowledged record.
    pub fn lock_table(&self, context: &Context) -> MutexGuard<'_, GroupTable> {
        let mut table = self.table.lock();
        table.add_new_groups(self.volume.get_min_open_group_id(), context.get_unix_time_ms());
        table
    }

    /// Fences the earlier incarnations, and has the index verify what a rollback would have lost.
    pub async fn report_restart(self: Arc<Self>, context: Arc<Context>) {
        if let Some(groups) = &self.restart_suspects {
            sleep(context.options.fence_delay).await;
            while let Err(error) =
                context.index.report_suspects(self.volume.disk_id(), groups.clone()).await
            {
                warn_rate_limited!(%error, "cannot fence the groups of the previous incarnation");
                sleep(context.options.compute_retry_delay(4)).await;
            }
        }
        self.table.lock().reported_incarnation = self.volume.get_min_open_group_id().incarnation;
        self.schedule_save();
    }

    pub fn is_restart_reported(&self) -> bool {
        self.table.lock().reported_incarnation == self.volume.get_min_open_group_id().incarnation
    }

    /// Spares the next start its scan of the index, unless this start's is not yet requested.
    pub async fn record_shutdown(&self) -> io::Result<()> {
        if !self.is_restart_reported() {
            return Ok(());
        }
        restart::write_shutdown_marker(&*self.disk, &self.volume).await
    }

    pub async fn run(self: Arc<Self>, context: Arc<Context>) {
        let mut scheduler = Scheduler {
            jobs: JoinSet::new(),
            is_auditing: false,
            rebalance_at: Instant::now(),
            worker: self.clone(),
            context: context.clone(),
        };
        loop {
            if let Err(error) = self.refresh_sizes(context.get_unix_time_ms()).await {
                warn_rate_limited!(disk_id = self.volume.disk_id().0, %error, "cannot measure groups");
            }
            if Instant::now() >= *self.save_at.lock() {
                self.save_table(&context).await;
            }
            match &context.get_map().reclamation_hold {
                Some(reason) => warn_rate_limited!(reason, "reclamation is on hold"),
                None => scheduler.start_jobs(),
            }
            scheduler.wait_for_job().await;
        }
    }

    async fn find_group_status(&self, group_id: GroupId) -> io::Result<Option<GroupStatus>> {
        match self.volume.get_group_status(group_id).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => result.map(Some),
        }
    }

    /// Measures the disk, and the groups that were open at the previous call or are new since.
    async fn refresh_sizes(&self, unix_time_ms: u64) -> io::Result<()> {
        let space = self.volume.get_space().await?;
        *self.space.lock() =
            DiskSpace { capacity_bytes: space.total_bytes, free_bytes: space.available_bytes };
        let first_group_id = self.table.lock().min_open_group_id;
        let (open_group_id, mut statuses) = (self.volume.get_min_open_group_id(), Vec::new());
        for file_id in u64::from(first_group_id)..=open_group_id.into() {
            statuses.extend(self.find_group_status(file_id.into()).await?);
        }
        let mut table = self.table.lock();
        table.min_open_group_id = open_group_id;
        statuses.into_iter().for_each(|status| table.update_group(status, unix_time_ms));
        Ok(())
    }

    pub fn schedule_save(&self) {
        *self.save_at.lock() = Instant::now();
    }

    async fn save_table(&self, context: &Context) {
        *self.save_at.lock() = Instant::now() + context.options.poll_interval * POLLS_PER_SAVE;
        let mut table = self.lock_table(context).clone();
        table.saved_unix_ms = context.get_unix_time_ms();
        if let Err(error) = write_state_file(&*self.disk, TABLE_FILE_NAME, &table).await {
            warn_rate_limited!(disk_id = self.volume.disk_id().0, %error, "cannot save the group table");
        }
    }
}

/// Runs up to [`MAX_RECLAIM_JOBS`] reclamations, and beside them one audit or rebalance.
struct Scheduler {
    worker: Arc<DiskWorker>,
    context: Arc<Context>,
    jobs: JoinSet<(Result<Option<GroupStatus>>, Job)>,
    is_auditing: bool,
    rebalance_at: Instant,
}

impl Scheduler {
    fn start_jobs(&mut self) {
        let Self { worker, context, jobs, is_auditing, rebalance_at } = self;
        let (options, now_ms, space) =
            (&context.options, context.get_unix_time_ms(), *worker.space.lock());
        let is_nearly_full =
            space.free_bytes < space.capacity_bytes / 100 * NEARLY_FULL_FREE_PERCENT;
        let (mut table, mut started) = (worker.table.lock(), Vec::new());
        while jobs.len() + started.len() < MAX_RECLAIM_JOBS + usize::from(*is_auditing)
            && let Some(group_id) =
                table.find_reclaimable(options, worker.max_group_bytes / 64, is_nearly_full)
        {
            started.push(table.start_job(group_id, Purpose::Reclaim, now_ms));
        }
        let find_rebalance = || {
            let is_due = jobs.is_empty()
                && started.is_empty()
                && *rebalance_at <= Instant::now()
                && rebalance::is_overfull(&context.get_map(), worker.volume.disk_id(), space);
            is_due.then(|| table.find_oldest_sealed()).flatten().zip(Some(Purpose::Rebalance))
        };
        if !*is_auditing
            && let Some((group_id, purpose)) =
                table.find_audit(options, now_ms, is_nearly_full).or_else(find_rebalance)
        {
            started.push(table.start_job(group_id, purpose, now_ms));
            *is_auditing = true;
        }
        for job in started {
            let (worker, context) = (worker.clone(), context.clone());
            jobs.spawn(async move { (collect::collect_group(&context, &worker, &job).await, job) });
        }
    }

    /// Returns when a job has ended or a poll interval has passed.
    async fn wait_for_job(&mut self) {
        let options = &self.context.options;
        let (result, job) = match timeout(options.poll_interval, self.jobs.join_next()).await {
            Ok(Some(Ok(output))) => output,
            Ok(Some(Err(error))) if error.is_panic() => {
                std::panic::resume_unwind(error.into_panic())
            }
            Ok(_) => return sleep(options.poll_interval).await,
            Err(_) => return,
        };
        self.is_auditing &= job.purpose == Purpose::Reclaim;
        match result {
            Ok(status) => self.worker.table.lock().complete_job(job, status),
            Err(error) => {
                let disk_id = self.worker.volume.disk_id();
                warn_rate_limited!(%disk_id, ?job.group_id, ?job.purpose, %error, "collection is delayed");
                self.worker.table.lock().fail_job(&job, &error, options);
                if job.purpose == Purpose::Rebalance {
                    self.rebalance_at = Instant::now() + options.compute_retry_delay(6);
                }
                // Other causes are rarely specific to the group.
                if !matches!(error, MaintenanceError::DamageNotVerified) {
                    sleep(options.poll_interval).await;
                }
            }
        }
    }
}
