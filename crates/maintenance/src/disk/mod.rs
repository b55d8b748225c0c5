//! The worker of one disk: it tracks the groups and has them collected.

mod backlog;
mod collect;
mod deferral;
mod group;
mod job;
mod liveness;
mod overhead;
mod policy;
mod ranking;
mod reader;
mod rebalance;
mod recovery;
mod relocate;
mod restart;
mod saving;
mod scan_result;
mod scheduler;
mod table;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

pub use deferral::DeferredRecords;
use groupstore_archive::{ArchiveBarrier, FloorRecorder};
use groupstore_commit_log::read_state_file;
use groupstore_consensus::RaftGroupId;
use groupstore_controller::{CONTROLLER_RAFT_GROUP_ID, DiskReport, DiskSpace};
use groupstore_runtime::metrics::{IntCounter, get_event_counter};
use groupstore_runtime::warn_rate_limited;
use groupstore_storage::{GroupStatus, ScanMode, Volume, VolumeOptions};
use groupstore_types::GroupId;
use parking_lot::{Mutex, MutexGuard};
use recovery::{RecoveryProgress, find_open_recovery};
use scheduler::Scheduler;
use table::{GroupTable, compute_fence};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep};

use crate::context::{Context, start_deadline};
use crate::domains::report_domain_change;
use crate::error::{MaintenanceError, Result};
use crate::protocol::{AcceptedPass, DiskReleases, EraseDeadRecords, GroupReleases, RecoveryPhase};
use crate::registration::DiskRegistration;
use crate::shard::compute_proof_delay;

const TABLE_FILE_NAME: &str = "maintenance";
const GROUPS_PER_PAGE: usize = 1024;
/// Each of the two lists of dead records has one entry per this many bytes of `max_read_bytes`. An
/// entry takes up to 16 bytes with its spare capacity, so the lists take half of that limit.
const READ_BYTES_PER_LISTED_RECORD: usize = 64;
/// One confirmation serves the jobs that start within this time, if their proofs preceded it.
const MAX_CONFIRMATION_AGE: Duration = Duration::from_secs(1);
/// During a backlog, appends are limited to the rate that would fill the disk in this many seconds.
const MIN_SECONDS_TO_FILL: u64 = 60;

/// Tracks the groups of one volume and collects them, once [`crate::start_maintenance`] runs it.
pub struct DiskWorker {
    pub volume: Arc<Volume>,
    registration: DiskRegistration,
    /// When the last successful confirmation of `registration` began, and the shards that it excluded.
    confirmed_at: Mutex<Option<(Instant, BTreeSet<RaftGroupId>)>>,
    floor_recorder: tokio::sync::Mutex<FloorRecorder>,
    confirmation_ended_at: Mutex<Instant>,
    max_group_bytes: u64,
    table: Mutex<GroupTable>,
    save_at: Mutex<Instant>,
    saving_lock: tokio::sync::Mutex<()>,
    /// Held during the save that reports of releases wait for.
    release_saving_lock: Arc<tokio::sync::Mutex<()>>,
    space: Mutex<DiskSpace>,
    /// The groups that may have lost records while the node was stopped.
    restart_suspects: Option<Range<GroupId>>,
    /// Set if the shards must check the failure domains of the chunks with a fragment on this disk.
    pub(crate) new_domain: Option<String>,
    /// The progress at this start, if the disk has not finished the latest recovery.
    open_recovery: Option<RecoveryProgress>,
    recovery_phase: Mutex<RecoveryPhase>,
    copied_bytes: IntCounter,
    /// An erasure syncs twice, and PUTs wait behind those syncs, so only one runs at a time.
    erasure_lock: tokio::sync::Mutex<()>,
    /// Shared by the operations that free bytes, from before their check of the hold to their end.
    freeing_lock: tokio::sync::RwLock<()>,
    /// The ID of the latest [`EraseDeadRecords`]. Locked while its groups are selected.
    erasure_request_id: tokio::sync::Mutex<Option<u64>>,
    /// The damaged ranges of each group that the index was asked to verify.
    reported_damage: Mutex<BTreeMap<GroupId, Vec<Range<u64>>>>,
}

impl DiskWorker {
    /// `recovery_id` is the controller's, read after the registration.
    pub async fn open(
        volume: Arc<Volume>,
        registration: DiskRegistration,
        recovery_id: Option<u64>,
        new_domain: Option<String>,
        options: VolumeOptions,
        unix_time_ms: u64,
    ) -> io::Result<Self> {
        let DiskRegistration { disk_id, incarnation, .. } = registration;
        let saved_table = read_state_file(&*volume.disk(), TABLE_FILE_NAME).await.unwrap_or_else(|error| {
            tracing::warn!(%disk_id, %error, "cannot read the group table; collecting every group");
            None
        });
        let open_group_id = volume.get_min_open_group_id();
        let mut group_ids = volume.list_group_ids().await?;
        group_ids.retain(|group_id| *group_id < open_group_id);
        let max_listed_count = (options.max_read_bytes / READ_BYTES_PER_LISTED_RECORD) as u64;
        let table = GroupTable::restore(
            saved_table.unwrap_or_default(),
            &group_ids,
            open_group_id,
            max_listed_count,
            unix_time_ms,
        );
        let open_recovery = find_open_recovery(&volume, recovery_id).await;
        let (suspects, recovery_phase) = match open_recovery {
            Some(_) => (
                Some(GroupId::default()..GroupId { incarnation, sequence: 0 }),
                RecoveryPhase::Scanning,
            ),
            None => (
                restart::find_suspects(&volume, table.reported_incarnation, incarnation).await,
                RecoveryPhase::Finished,
            ),
        };
        let worker = Self {
            open_recovery,
            recovery_phase: Mutex::new(recovery_phase),
            restart_suspects: suspects,
            new_domain,
            volume,
            confirmed_at: Mutex::default(),
            floor_recorder: Default::default(),
            confirmation_ended_at: Mutex::new(Instant::now()),
            registration,
            max_group_bytes: options.max_group_bytes,
            table: Mutex::new(table),
            save_at: Mutex::new(Instant::now()),
            saving_lock: Default::default(),
            release_saving_lock: Arc::default(),
            space: Mutex::default(),
            erasure_lock: Default::default(),
            freeing_lock: Default::default(),
            erasure_request_id: Default::default(),
            copied_bytes: get_event_counter("compaction_copied_bytes"),
            reported_damage: Mutex::default(),
        };
        worker.refresh_sizes(unix_time_ms).await?;
        Ok(worker)
    }

    pub fn get_directory_id(&self) -> u64 {
        self.registration.directory_id
    }

    pub fn create_report(&self) -> DiskReport {
        let disk_id = self.volume.disk_id();
        let has_failed = self.volume.has_failed();
        DiskReport { disk_id, space: *self.space.lock(), has_failed }
    }

    /// The returned table has every group that holds an acknowledged record.
    pub(crate) fn lock_table(&self, context: &Context) -> MutexGuard<'_, GroupTable> {
        let mut table = self.table.lock();
        table.add_new_groups(self.volume.get_min_open_group_id(), context.get_unix_time_ms());
        table
    }

    /// Returns the lowest group that must not be fenced yet.
    pub(crate) fn add_releases(&self, context: &Context, mut releases: DiskReleases) -> GroupId {
        if releases.incarnation != self.registration.incarnation {
            releases.groups.values_mut().for_each(GroupReleases::discard_proofs);
        }
        let mut table = self.lock_table(context);
        table.gap_count += u64::from(releases.has_gap);
        for (group_id, group_releases) in releases.groups {
            table.add_releases(group_id, group_releases);
        }
        match self.get_recovery_phase() {
            RecoveryPhase::Finished => table.advance_fence(context.options.fence_delay),
            _ => GroupId::default(),
        }
    }

    /// Every lower group is from an earlier start.
    pub(crate) fn get_first_own_group_id(&self) -> GroupId {
        GroupId { incarnation: self.registration.incarnation, sequence: 0 }
    }

    fn is_nearly_full(&self) -> bool {
        let space = *self.space.lock();
        self.table.lock().is_nearly_full(space, self.max_group_bytes)
    }

    fn select_barrier<'a>(&self, context: &'a Context) -> &'a ArchiveBarrier {
        match self.is_nearly_full() || self.volume.is_refusing_uploads() {
            true => &context.full_disk_barrier,
            false => &context.archive_barrier,
        }
    }

    /// Must succeed before bytes are freed on the evidence that the shards outside `excluded_shards`
    /// gave until `evidence_at`.
    async fn confirm_registration(
        &self,
        context: &Context,
        evidence_at: Instant,
        excluded_shards: &BTreeSet<RaftGroupId>,
    ) -> Result {
        let now = Instant::now();
        let is_confirmed = self.confirmed_at.lock().as_ref().is_some_and(|(time, shards)| {
            *time > evidence_at
                && now - *time <= MAX_CONFIRMATION_AGE
                && shards.is_subset(excluded_shards)
        });
        if !is_confirmed {
            let map = match excluded_shards.contains(&CONTROLLER_RAFT_GROUP_ID) {
                true => context.controller.refresh_map(start_deadline()).await?,
                false => context.get_map(),
            };
            let confirmations =
                self.select_barrier(context).wait_for_groups(&map, excluded_shards).await?;
            let disk = self.volume.disk();
            self.floor_recorder.lock().await.raise_floor(&*disk, &confirmations).await?;
            self.registration.confirm(context).await?;
            *self.confirmed_at.lock() = Some((now, excluded_shards.clone()));
            *self.confirmation_ended_at.lock() = Instant::now();
        }
        Ok(())
    }

    /// Runs `operation` unless reclamation is on hold. A job may wait for long after its confirmation,
    /// and this node's map may be outdated, so the controller is asked again unless that is recent.
    async fn free_bytes(
        &self,
        context: &Context,
        operation: impl Future<Output = io::Result<()>>,
    ) -> Result {
        let _guard = self.freeing_lock.read().await;
        let is_confirmed = self.confirmation_ended_at.lock().elapsed() <= MAX_CONFIRMATION_AGE;
        let map = match is_confirmed {
            true => context.get_map(),
            false => context.controller.refresh_map(start_deadline()).await?,
        };
        match &map.reclamation_hold {
            Some(reason) => Err(MaintenanceError::ReclamationHeld(reason.clone())),
            None => Ok(operation.await?),
        }
    }

    pub(crate) fn is_freeing_bytes(&self) -> bool {
        self.freeing_lock.try_write().is_err()
    }

    /// Fences the earlier incarnations, and has the index verify what a rollback would have lost.
    pub(crate) async fn report_restart(self: Arc<Self>, context: Arc<Context>) {
        if let Some(groups) = &self.restart_suspects {
            sleep(context.options.fence_delay).await;
            while let Err(error) =
                context.index.report_suspects(self.volume.disk_id(), groups.clone()).await
            {
                warn_rate_limited!(%error, "cannot fence the groups of the previous incarnation");
                sleep(context.options.compute_retry_delay(4)).await;
            }
            if let Err(error) = self.volume.forget_missing_groups().await {
                tracing::warn!(%error, "the next start will report the missing groups again");
            }
        }
        if let Some(domain) = &self.new_domain {
            // Meanwhile the gateways get the new map, and the PUTs that used the old one commit.
            sleep(context.options.fence_delay).await;
            while let Err(error) = report_domain_change(&context.index, &self.volume, domain).await
            {
                warn_rate_limited!(%error, "cannot report the disk's new failure domain");
                sleep(context.options.compute_retry_delay(4)).await;
            }
        }
        self.finish_recovery().await;
        self.table.lock().reported_incarnation = self.volume.get_min_open_group_id().incarnation;
        self.schedule_save();
    }

    pub(crate) fn is_restart_reported(&self) -> bool {
        self.table.lock().reported_incarnation == self.volume.get_min_open_group_id().incarnation
    }

    /// Saves the table, and writes the marker that lets the next start skip its scan of the index.
    /// Omits the marker while the scan for this start has not been requested.
    pub async fn record_shutdown(&self, unix_time_ms: u64) -> io::Result<()> {
        if self.is_restart_reported() {
            restart::write_shutdown_marker(&self.volume).await?;
        }
        self.write_table(unix_time_ms).await;
        Ok(())
    }

    pub(crate) async fn run(self: Arc<Self>, context: Arc<Context>) {
        tokio::spawn(self.clone().measure_sealed_groups());
        let mut scheduler = Scheduler::new(self.clone(), context.clone());
        loop {
            if let Err(error) = self.refresh_sizes(context.get_unix_time_ms()).await {
                warn_rate_limited!(disk_id = self.volume.disk_id().0, %error, "cannot measure groups");
            }
            if Instant::now() >= *self.save_at.lock() {
                self.save_table(&context).await;
            }
            self.measure_overheads().await;
            self.limit_appends(&context);
            match self.get_recovery_phase() {
                RecoveryPhase::Finished => {
                    scheduler.run_until(Instant::now() + context.options.poll_interval).await
                }
                _ => sleep(context.options.poll_interval).await,
            }
        }
    }

    /// Limits uploads during a backlog, so that reclamation can catch up before the disk is full.
    fn limit_appends(&self, context: &Context) {
        let proof_delay = compute_proof_delay(&context.get_map(), &context.options);
        let mut table = self.table.lock();
        table.track_backlog(&context.options, self.max_group_bytes, proof_delay);
        let max_rate = self.space.lock().free_bytes / MIN_SECONDS_TO_FILL;
        self.volume.limit_append_rate(table.has_backlog(&context.options).then_some(max_rate));
    }

    /// Runs after the start, which therefore does not open every group.
    async fn measure_sealed_groups(self: Arc<Self>) {
        let group_ids = Vec::from_iter(self.table.lock().groups.get_all().keys().copied());
        for group_id in group_ids {
            match self.find_group_status(group_id).await {
                Ok(status) => {
                    status.into_iter().for_each(|status| self.table.lock().set_size(status))
                }
                Err(error) => {
                    warn_rate_limited!(?group_id, %error, "cannot measure a group until its audit")
                }
            }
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
        let open_group_id = self.volume.get_min_open_group_id();
        let mut statuses = Vec::new();
        for file_id in u64::from(first_group_id)..=open_group_id.into() {
            statuses.extend(self.find_group_status(file_id.into()).await?);
        }
        let mut table = self.table.lock();
        table.add_new_groups(open_group_id, unix_time_ms);
        table.min_open_group_id = open_group_id;
        statuses.into_iter().for_each(|status| table.set_size(status));
        Ok(())
    }

    /// Calls `visit` for each group in the table, and lets requests be served between pages.
    async fn visit_groups(&self, mut visit: impl FnMut(&mut GroupTable, GroupId)) {
        let mut first_id = GroupId::default();
        loop {
            {
                let mut table = self.table.lock();
                let groups = table.groups.get_all().range(first_id..).take(GROUPS_PER_PAGE);
                let group_ids = Vec::from_iter(groups.map(|(group_id, _)| *group_id));
                let Some(last_id) = group_ids.last() else { return };
                first_id = compute_fence(*last_id);
                group_ids.into_iter().for_each(|group_id| visit(&mut table, group_id));
            }
            yield_now().await;
        }
    }

    /// Schedules every current group for a collection with lookups.
    pub(crate) async fn request_pass(&self, context: &Context, mode: ScanMode) -> AcceptedPass {
        let request_number = self.lock_table(context).start_pass();
        self.visit_groups(|table, group_id| table.request_collection(group_id, mode)).await;
        self.schedule_save();
        AcceptedPass { incarnation: self.registration.incarnation, request_number }
    }

    /// Starts `request` unless it is the latest one, and returns whether it is finished.
    pub(crate) async fn erase_dead_records(
        &self,
        context: &Context,
        request: &EraseDeadRecords,
    ) -> bool {
        let mut request_id = self.erasure_request_id.lock().await;
        if *request_id != Some(request.request_id) {
            let has_gap = request.gap_disks.contains(&self.volume.disk_id());
            self.lock_table(context).gap_count += u64::from(has_gap);
            self.lock_table(context).start_pass();
            self.visit_groups(GroupTable::request_erasure).await;
            *request_id = Some(request.request_id);
        }
        !self.table.lock().has_requested_erasure()
    }
}
