//! Collects one group: punches, packs or relocates it, according to which records are dead.
//!
//! Invariant: a record is freed only if its shard has proven it dead, by a release or in answer to
//! a lookup, and the controller has confirmed the disk's registration afterward. After an error or
//! a crash the collection simply starts again.

use std::collections::BTreeSet;
use std::io::ErrorKind;

use futures::future::join_all;
use groupstore_commit_log::run_on_own_thread;
use groupstore_consensus::RaftGroupId;
use groupstore_controller::DiskState;
use groupstore_runtime::metrics::get_event_counter;
use groupstore_runtime::warn_rate_limited;
use groupstore_storage::{GroupStatus, ScanMode};
use groupstore_types::{DiskId, GroupId};
use tokio::time::{Instant, sleep_until};

use super::DiskWorker;
use super::job::{Job, Purpose};
use super::liveness::{LookupCause, RecordLiveness};
use super::reader::BatchReader;
use super::scan_result::{
    Extent, GroupScanResult, MIN_REMAINDER_DIVISOR, ReclaimMethod, is_punching_faster,
    merge_overlapping,
};
use super::scheduler::JobSlot;
use super::table::compute_fence;
use crate::context::Context;
use crate::error::{MaintenanceError, Result};
use crate::pacer::Pacer;

/// The part of the file whose payloads one batch holds in memory.
pub const MAX_BATCH_BYTES: u64 = 8 << 20;

/// Returns the group's status afterward, or `None` if it no longer exists.
pub async fn collect_group(
    context: &Context,
    worker: &DiskWorker,
    job: &Job,
    slot: &JobSlot,
) -> Result<Option<GroupStatus>> {
    let Job { group_id, purpose, .. } = *job;
    let volume = &worker.volume;
    if group_id >= volume.get_min_open_group_id() {
        volume.seal_open_group().await;
    }
    let is_sealed = group_id < volume.get_min_open_group_id();
    let before = worker.find_group_status(group_id).await?;
    if !is_sealed || (purpose == Purpose::Seal && before.is_some()) {
        return Ok(before);
    }
    sleep_until(job.sealed_at.unwrap_or_else(Instant::now) + context.options.fence_delay).await;
    volume.remove_partial_copy(group_id).await?;
    let Some(status) = before else {
        tracing::warn!(disk_id = volume.disk_id().0, ?group_id, "a group file has disappeared");
        // Closes any cached descriptor, through which its records would still verify.
        match volume.delete_group(group_id).await {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            result => result?,
        }
        context.index.report_suspects(volume.disk_id(), group_id..compute_fence(group_id)).await?;
        return Ok(None);
    };

    let collection = Collection {
        context,
        worker,
        slot,
        disk_id: volume.disk_id(),
        group_id,
        purpose,
        dead_offsets: job.list_dead_offsets(),
        excluded_shards: match purpose.is_reclamation() {
            true => worker.select_barrier(context).list_lagging_groups(),
            false => BTreeSet::new(),
        },
        is_retry: job.is_retry,
        scan_cause: match purpose {
            Purpose::Audit(_) | Purpose::Erase => LookupCause::Audit,
            Purpose::Rebalance => LookupCause::Relocation,
            _ if job.unlisted_bytes > 0 => LookupCause::UnprovenRelease,
            _ => LookupCause::Remainder,
        },
        pacer: matches!(purpose, Purpose::Audit(_))
            .then(|| Pacer::new(context.options.scrub_bytes_per_second)),
    };
    collection.defer_excluded_shards(status).await?;
    match purpose.has_lookups() {
        true => collection.collect_all_records(status).await?,
        false => collection.free_listed_records(job, status).await?,
    }
    let mut after = worker.find_group_status(group_id).await?;
    if let Some(status) = after
        && matches!(purpose, Purpose::Punch | Purpose::Pack)
        && status.allocated_bytes < job.max_length / MIN_REMAINDER_DIVISOR
    {
        collection.collect_all_records(status).await?;
        after = worker.find_group_status(group_id).await?;
    }
    let remaining_bytes = after.map_or(0, |after| after.allocated_bytes);
    get_event_counter("collected_groups").inc();
    get_event_counter("freed_bytes").inc_by(status.allocated_bytes.saturating_sub(remaining_bytes));
    Ok(after)
}

pub struct Collection<'a> {
    pub context: &'a Context,
    pub worker: &'a DiskWorker,
    pub disk_id: DiskId,
    pub group_id: GroupId,
    pub purpose: Purpose,
    /// Ascending. Releases have proven these records dead.
    pub dead_offsets: Vec<u64>,
    /// The shards that lack a leader or a current archive. None of their records is freed.
    pub excluded_shards: BTreeSet<RaftGroupId>,
    slot: &'a JobSlot,
    is_retry: bool,
    pub scan_cause: LookupCause,
    pacer: Option<Pacer>,
}

impl Collection<'_> {
    /// Frees the records that releases have proven dead, normally without a lookup or a scan.
    async fn free_listed_records(&self, job: &Job, status: GroupStatus) -> Result {
        let volume = &self.worker.volume;
        let extents = volume.find_extents(self.group_id, &self.dead_offsets).await?;
        if self.purpose == Purpose::Punch {
            self.confirm_evidence(job.listed_at).await?;
            return self
                .worker
                .free_bytes(self.context, volume.free_records(self.group_id, &extents))
                .await;
        }
        let dead_bytes = extents.iter().map(|extent| extent.end - extent.start).sum();
        let live_bytes = status.allocated_bytes.saturating_sub(dead_bytes);
        let can_copy = self.can_copy(live_bytes).await?;
        // Punching small records frees no space, so many of them are packed instead.
        let should_punch = self.purpose == Purpose::Erase
            && job.small_records.byte_count <= live_bytes / 8
            && (!can_copy || is_punching_faster(&extents, live_bytes));
        if should_punch {
            self.erase_extents(&extents).await
        } else if can_copy {
            self.pack_group(&extents, live_bytes).await
        } else {
            self.collect_all_records(status).await
        }
    }

    async fn collect_all_records(&self, status: GroupStatus) -> Result {
        let scan = self.scan_records().await?;
        if let Some(error) = scan.damage_error {
            self.erase_extents(&scan.dead_extents).await?;
            return Err(error);
        }
        let usable_bytes = self.measure_usable_bytes().await?;
        let method = match self.purpose {
            _ if !self.is_disk_active() => ReclaimMethod::Punch,
            Purpose::Rebalance => ReclaimMethod::Relocate,
            _ => scan.choose_method(status.allocated_bytes.min(status.length), usable_bytes),
        };
        let live_bytes = scan.get_live_bytes();
        if live_bytes == 0 {
            return self.delete_group().await;
        } else if method == ReclaimMethod::Punch {
            return self.erase_extents(&scan.dead_extents).await;
        }
        let result = match method == ReclaimMethod::Pack && usable_bytes >= live_bytes {
            true => self.pack_group(&scan.dead_extents, live_bytes).await,
            false => self.relocate_group(&scan, usable_bytes).await,
        };
        // Punching every small record is slow, so reclamation first retries a copy that failed.
        if result.is_err() && (self.is_retry || !self.purpose.is_reclamation()) {
            self.erase_extents(&scan.dead_extents).await?;
        }
        result
    }

    /// The shards fence all groups of a disk that is not active, and would reject records relocated
    /// within it.
    fn is_disk_active(&self) -> bool {
        let map = self.context.get_map();
        map.disks.get(&self.disk_id).is_some_and(|disk| disk.state == DiskState::Active)
    }

    pub async fn can_copy(&self, live_bytes: u64) -> Result<bool> {
        Ok(self.is_disk_active() && self.measure_usable_bytes().await? >= live_bytes)
    }

    /// Returns the free space that one job may use. Other jobs and the writer need the rest.
    pub async fn measure_usable_bytes(&self) -> Result<u64> {
        Ok(self.worker.volume.get_space().await?.available_bytes / 8)
    }

    async fn confirm_registration(&self) -> Result {
        self.confirm_evidence(Instant::now()).await
    }

    /// Under load this waits a second or two for the index archive, so other jobs run meanwhile.
    async fn confirm_evidence(&self, evidence_at: Instant) -> Result {
        let confirmation =
            self.worker.confirm_registration(self.context, evidence_at, &self.excluded_shards);
        self.slot.release_during(confirmation).await
    }

    pub async fn pack_group(&self, dead_extents: &[Extent], live_bytes: u64) -> Result {
        self.confirm_registration().await?;
        let volume = self.worker.volume.clone();
        let group_id = self.group_id;
        let extents = dead_extents.to_vec();
        // On the network thread, the copy would delay requests, and each read would wait for them.
        let pack = run_on_own_thread(async move { volume.pack_group(group_id, &extents).await });
        self.worker.free_bytes(self.context, pack).await?;
        get_event_counter("packed_bytes").inc_by(live_bytes);
        Ok(())
    }

    pub async fn delete_group(&self) -> Result {
        self.confirm_registration().await?;
        self.worker.free_bytes(self.context, self.worker.volume.delete_group(self.group_id)).await
    }

    /// Durably erases `extents` and the group's earlier holes, and removes them from its record list.
    pub async fn erase_extents(&self, extents: &[Extent]) -> Result {
        if !extents.is_empty() {
            self.confirm_registration().await?;
        }
        let _guard = self.worker.erasure_lock.lock().await;
        let erase = self.worker.volume.erase_records(self.group_id, extents);
        self.worker.free_bytes(self.context, erase).await
    }

    /// Classifies every record, and repairs the corrupt ones.
    async fn scan_records(&self) -> Result<GroupScanResult> {
        let mode = match self.purpose {
            Purpose::Audit(mode) => mode,
            _ => ScanMode::Headers,
        };
        let mut reader = self.open_reader(mode, &[]).await?;
        let max_batch_bytes = if mode == ScanMode::Payloads { MAX_BATCH_BYTES } else { u64::MAX };
        let mut scan = GroupScanResult::new(reader.scanner.group_length);
        let mut scanned_offsets = Vec::new();
        while let Some(batch) = reader.read_batch(max_batch_bytes).await? {
            scanned_offsets.extend(batch.iter().map(|record| record.extent.start));
            let mut repairs = Vec::new();
            for liveness in self.classify_records(batch, self.scan_cause).await? {
                match liveness.chunk {
                    None => scan.dead_extents.push(liveness.record.extent),
                    Some(_) if liveness.record.is_corrupt => {
                        repairs.push(self.repair_corrupt_record(liveness));
                    }
                    Some(_) => scan.add_live_extent(&liveness.record.extent),
                }
            }
            for result in join_all(repairs).await {
                match result {
                    Ok(extent) => scan.dead_extents.push(extent),
                    Err(error) => scan.damage_error = Some(error),
                }
            }
        }
        match self.check_damage_unreferenced(&reader.damage).await {
            Ok(()) => {
                scan.has_dead_damage = !reader.damage.is_empty();
                let mut remains = reader.damage;
                if matches!(self.purpose, Purpose::Audit(_)) {
                    remains.extend(self.find_stale_list_entries(&scanned_offsets).await?);
                }
                scan.dead_extents.extend(merge_overlapping(remains));
            }
            Err(error) => scan.damage_error = scan.damage_error.or(Some(error)),
        }
        scan.dead_extents.sort_by_key(|extent| extent.start);
        Ok(scan)
    }

    /// Rebuilds a live record elsewhere, and returns its extent, which is then dead.
    async fn repair_corrupt_record(&self, liveness: RecordLiveness) -> Result<Extent> {
        let location = liveness.record.location;
        let extent = liveness.record.extent.clone();
        warn_rate_limited!(?location, "repairing a corrupt record");
        get_event_counter("corrupt_records").inc();
        match self.move_records(vec![liveness]).await {
            Ok(()) => Ok(extent),
            Err(error) => Err(MaintenanceError::CorruptRecord(location, error.into())),
        }
    }

    /// Returns the dead records that only the record list still names. A crash between the freeing
    /// of a record and the update of the list leaves them.
    async fn find_stale_list_entries(&self, scanned_offsets: &[u64]) -> Result<Vec<Extent>> {
        let scanner = self.worker.volume.list_records(self.group_id).await?;
        let mut reader =
            BatchReader { scanner, skipped_extents: &[], pacer: None, damage: Vec::new() };
        let mut extents = Vec::new();
        while let Some(mut batch) = reader.read_batch(u64::MAX).await? {
            batch.retain(|record| scanned_offsets.binary_search(&record.extent.start).is_err());
            let classified = self.classify_records(batch, self.scan_cause).await?.into_iter();
            extents.extend(
                classified
                    .filter(|liveness| liveness.chunk.is_none())
                    .map(|liveness| liveness.record.extent),
            );
        }
        Ok(extents)
    }

    pub async fn open_reader<'a>(
        &'a self,
        mode: ScanMode,
        skipped_extents: &'a [Extent],
    ) -> Result<BatchReader<'a>> {
        let volume = &self.worker.volume;
        let scanner = match mode == ScanMode::Headers && self.purpose.is_reclamation() {
            true => volume.list_records(self.group_id).await?,
            false => volume.scan_group(self.group_id, mode).await?,
        };
        Ok(BatchReader { scanner, skipped_extents, pacer: self.pacer.as_ref(), damage: Vec::new() })
    }
}
