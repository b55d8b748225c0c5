//! Collects one group: seal, fence, classify the records, then punch, pack or relocate.
//!
//! Invariant: a record is freed only after one snapshot of its shard showed both that the group is
//! fenced and that nothing references the record. Nothing else is remembered between the steps, so
//! after an error or a crash the collection simply starts again.

use std::io::ErrorKind;

use futures::future::{join_all, try_join_all};
use groupstore_controller::DiskState;
use groupstore_index::maintenance::{Command, Query, References, Relocation};
use groupstore_runtime::metrics::get_event_counter;
use groupstore_runtime::warn_rate_limited;
use groupstore_storage::{GroupEntry, GroupStatus, ScanMode, ScannedFragment};
use groupstore_types::{Chunk, DiskId, GroupId, ShardId};
use tokio::time::{Instant, sleep_until};

use super::reader::{BatchReader, MAX_BATCH_RECORDS};
use super::survey::{Extent, ReclaimMethod, Survey};
use super::table::{Job, Purpose};
use super::{DiskWorker, rebalance};
use crate::context::{Context, start_deadline};
use crate::error::{MaintenanceError, Result};
use crate::pacer::Pacer;
use crate::shard::ShardProgress;

/// The part of the file whose payloads one batch holds in memory.
const MAX_BATCH_BYTES: u64 = 8 << 20;

/// Returns the group's status afterward, or `None` if it no longer exists.
pub async fn collect_group(
    context: &Context,
    worker: &DiskWorker,
    job: &Job,
) -> Result<Option<GroupStatus>> {
    let (&Job { group_id, purpose, .. }, volume) = (job, &worker.volume);
    if group_id >= volume.get_min_open_group_id() {
        volume.seal_open_group().await;
    }
    let is_sealed = group_id < volume.get_min_open_group_id();
    let before = worker.find_group_status(group_id).await?;
    if !is_sealed {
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

    let pacer = matches!(purpose, Purpose::Audit(_))
        .then(|| Pacer::new(context.options.scrub_bytes_per_second));
    let collection =
        Collection { context, worker, disk_id: volume.disk_id(), group_id, purpose, pacer };
    match job.offsets.is_empty() {
        true => collection.collect_all_records(status).await?,
        false => collection.punch_records(&job.offsets).await?,
    }
    let after = worker.find_group_status(group_id).await?;
    let remaining_bytes = after.map_or(0, |after| after.allocated_bytes);
    get_event_counter("collected_groups").inc();
    get_event_counter("freed_bytes").inc_by(status.allocated_bytes.saturating_sub(remaining_bytes));
    Ok(after)
}

/// The lowest fence that covers the group.
fn compute_fence(group_id: GroupId) -> GroupId {
    (u64::from(group_id) + 1).into()
}

struct Collection<'a> {
    context: &'a Context,
    worker: &'a DiskWorker,
    disk_id: DiskId,
    group_id: GroupId,
    purpose: Purpose,
    pacer: Option<Pacer>,
}

/// A record, with the chunk that references it. Without a chunk, the record may be freed.
type Verdict = (ScannedFragment, Option<Chunk>);

impl Collection<'_> {
    /// Costs one read and one lookup per offset, however many records of the group are live.
    async fn punch_records(&self, offsets: &[u64]) -> Result {
        let mut scanner = self.worker.volume.scan_group(self.group_id, ScanMode::Headers).await?;
        let mut dead_extents = Vec::new();
        for batch in offsets.chunks(MAX_BATCH_RECORDS) {
            let mut records = Vec::new();
            for offset in batch {
                if let Some(GroupEntry::Fragment(record)) = scanner.read_at(*offset).await? {
                    records.push(record);
                }
            }
            for (record, chunk) in self.classify_records(records).await? {
                dead_extents.extend(chunk.is_none().then_some(record.extent));
            }
        }
        self.erase_extents(&dead_extents).await
    }

    async fn collect_all_records(&self, status: GroupStatus) -> Result {
        let survey = self.survey_records().await?;
        if let Some(error) = survey.damage_error {
            self.erase_extents(&survey.dead_extents).await?;
            return Err(error);
        }
        let state = self.context.get_map().disks.get(&self.disk_id).map(|disk| disk.state);
        let method = match self.purpose {
            // A disk in any other state is fenced against its own copies.
            _ if state != Some(DiskState::Active) => ReclaimMethod::Punch,
            Purpose::Rebalance => ReclaimMethod::Relocate,
            _ => survey.choose_method(status.allocated_bytes.min(status.length)),
        };
        if survey.get_live_bytes() == 0 {
            return self.delete_group().await;
        } else if method == ReclaimMethod::Punch {
            return self.erase_extents(&survey.dead_extents).await;
        }
        // Other collections and the writer share the free space.
        let usable_bytes = self.worker.volume.get_space().await?.available_bytes / 8;
        let result = match method == ReclaimMethod::Pack && usable_bytes >= survey.get_live_bytes()
        {
            true => self.pack_group(&survey).await,
            false => self.relocate_group(&survey, usable_bytes).await,
        };
        if result.is_err() {
            self.erase_extents(&survey.dead_extents).await?;
        }
        result
    }

    async fn pack_group(&self, survey: &Survey) -> Result {
        self.worker.registration.confirm(self.context).await?;
        let old_file = self.worker.volume.pack_group(self.group_id, &survey.dead_extents).await?;
        self.context.controller.rpc_client().environment().run_blocking(|| drop(old_file)).await;
        get_event_counter("packed_bytes").inc_by(survey.get_live_bytes());
        Ok(())
    }

    async fn delete_group(&self) -> Result {
        self.worker.registration.confirm(self.context).await?;
        Ok(self.worker.volume.delete_group(self.group_id).await?)
    }

    /// Classifies every record, and repairs the corrupt ones.
    async fn survey_records(&self) -> Result<Survey> {
        let mode = match self.purpose {
            Purpose::Audit(mode) => mode,
            _ => ScanMode::Headers,
        };
        let mut reader = self.open_reader(mode, &[]).await?;
        let max_batch_bytes = if mode == ScanMode::Payloads { MAX_BATCH_BYTES } else { u64::MAX };
        let mut survey = Survey::new(reader.scanner.group_length);
        while let Some(batch) = reader.read_batch(max_batch_bytes).await? {
            for (record, chunk) in self.classify_records(batch).await? {
                let extent = record.extent.clone();
                match chunk {
                    None => survey.dead_extents.push(extent),
                    Some(chunk) if record.is_corrupt => {
                        let location = record.location;
                        warn_rate_limited!(?location, "repairing a corrupt record");
                        get_event_counter("corrupt_records").inc();
                        match self.move_records(vec![(record, Some(chunk))]).await {
                            Ok(()) => survey.dead_extents.push(extent),
                            Err(error) => {
                                survey.damage_error =
                                    Some(MaintenanceError::CorruptRecord(location, error.into()));
                            }
                        }
                    }
                    Some(_) => survey.add_live_extent(&extent),
                }
            }
        }
        match self.check_damage_unreferenced(&reader.damage).await {
            Ok(()) => {
                survey.has_dead_damage = !reader.damage.is_empty();
                survey.dead_extents.extend(reader.damage);
                survey.dead_extents.sort_by_key(|extent| extent.start);
            }
            Err(error) => survey.damage_error = survey.damage_error.or(Some(error)),
        }
        Ok(survey)
    }

    /// Damaged bytes name no owner, so only a scan of every shard can find references to them.
    async fn check_damage_unreferenced(&self, damage: &Vec<Extent>) -> Result {
        let (index, reported) = (&self.context.index, &self.worker.reported_damage);
        if damage.is_empty() {
            return Ok(());
        }
        if reported.lock().get(&self.group_id) != Some(damage) {
            tracing::warn!(%self.disk_id, ?self.group_id, first_range = ?damage[0], "torn or corrupt bytes");
            index
                .report_suspects(self.disk_id, self.group_id..compute_fence(self.group_id))
                .await?;
            reported.lock().insert(self.group_id, damage.clone());
        }
        let mut shards = ShardProgress::fetch_all(index).await?;
        shards.retain(|shard| shard.list_suspect_disks().any(|id| *id == self.disk_id));
        if shards.iter().any(ShardProgress::is_verification_failing) {
            return Err(MaintenanceError::DamageNotRepaired);
        } else if !shards.is_empty() {
            return Err(MaintenanceError::DamageNotVerified);
        }
        reported.lock().remove(&self.group_id);
        Ok(())
    }

    /// Returns the verdicts in file order.
    async fn classify_records(&self, records: Vec<ScannedFragment>) -> Result<Vec<Verdict>> {
        let shards = self.context.index.group_by_shard(records, |record| &record.header.owner);
        let queries =
            shards.into_iter().map(|(shard_id, records)| self.classify_in_shard(shard_id, records));
        let mut verdicts: Vec<_> = try_join_all(queries).await?.into_iter().flatten().collect();
        verdicts.sort_by_cached_key(|(record, _)| record.extent.start);
        Ok(verdicts)
    }

    async fn classify_in_shard(
        &self,
        shard_id: ShardId,
        records: Vec<ScannedFragment>,
    ) -> Result<Vec<Verdict>> {
        let (index, disk_id, min_group_id) =
            (&self.context.index, self.disk_id, compute_fence(self.group_id));
        loop {
            if self.worker.fences.lock().get(&shard_id) < Some(&min_group_id) {
                index.run_command(shard_id, Command::RaiseFence { disk_id, min_group_id }).await?;
            }
            let owners = records.iter().map(|record| record.header.owner.clone()).collect();
            let References { fence, chunks } =
                index.run_query(shard_id, Query::FindReferences { disk_id, owners }).await?;
            self.worker.fences.lock().insert(shard_id, fence);
            if fence >= min_group_id {
                assert_eq!(chunks.len(), records.len(), "one chunk per owner");
                let verdicts = records.into_iter().zip(chunks).map(|(record, chunk)| {
                    let chunk = chunk.filter(|chunk| chunk.locations.contains(&record.location));
                    (record, chunk)
                });
                return Ok(verdicts.collect());
            }
        }
    }

    /// Moves every live record, and deletes the group.
    async fn relocate_group(&self, survey: &Survey, usable_bytes: u64) -> Result {
        let is_local = self.purpose != Purpose::Rebalance;
        let mode = if is_local { ScanMode::Payloads } else { ScanMode::Headers };
        // Without room for all copies, each batch is erased before the next one is copied.
        let is_incremental = is_local && usable_bytes < survey.get_live_bytes();
        let (skipped_extents, max_batch_bytes) = match is_incremental {
            true => (&[][..], usable_bytes.min(MAX_BATCH_BYTES)),
            false => (&survey.dead_extents[..], MAX_BATCH_BYTES),
        };
        let mut reader = self.open_reader(mode, skipped_extents).await?;
        while let Some(batch) = reader.read_batch(max_batch_bytes).await? {
            let extents: Vec<_> = batch.iter().map(|record| record.extent.clone()).collect();
            self.move_records(self.classify_records(batch).await?).await?;
            if is_incremental {
                self.erase_extents(&extents).await?;
            }
        }
        match reader.damage.iter().all(|range| survey.dead_extents.contains(range)) {
            true => self.delete_group().await,
            false => Err(MaintenanceError::DamageNotVerified),
        }
    }

    /// Relocates the live records among `verdicts`, and confirms that all of them are now dead.
    async fn move_records(&self, verdicts: Vec<Verdict>) -> Result {
        let index = &self.context.index;
        let excluded_disks = match self.purpose {
            Purpose::Rebalance => {
                rebalance::list_excluded_disks(&self.context.get_map(), self.disk_id)
            }
            _ => Vec::new(),
        };
        let (records, chunks): (Vec<_>, Vec<_>) =
            verdicts.into_iter().filter_map(|(record, chunk)| Some((record, chunk?))).unzip();
        let moves = records
            .iter()
            .zip(chunks)
            .map(|(record, chunk)| self.move_record(record, chunk, &excluded_disks));
        // Copies that are synced are committed even if others failed, so that a retry has less to do.
        let (mut relocations, mut result) = (Vec::new(), Ok(()));
        for outcome in join_all(moves).await {
            result = result.and(outcome.map(|relocation| relocations.extend(relocation)));
        }
        let shards = index.group_by_shard(relocations, |relocation| &relocation.owner);
        let commit = |(shard_id, batch)| index.run_command(shard_id, Command::Relocate(batch));
        try_join_all(shards.into_iter().map(commit)).await?;
        result?;
        match self.classify_records(records).await?.iter().all(|(_, chunk)| chunk.is_none()) {
            true => Ok(()),
            false => Err(MaintenanceError::StillReferenced),
        }
    }

    /// Copies a record whose payload was read within this disk, and returns the relocation to
    /// commit. Rebuilds any other record on a disk outside `excluded_disks`, and commits that.
    async fn move_record(
        &self,
        record: &ScannedFragment,
        expected: Chunk,
        excluded_disks: &[DiskId],
    ) -> Result<Option<Relocation>> {
        let (header, volume) = (&record.header, &self.worker.volume);
        let Some(payload) = record.payload.clone() else {
            let is_selected = |location: &_| *location == record.location;
            self.context.repair_chunk(&header.owner, expected, is_selected, excluded_disks).await?;
            return Ok(None);
        };
        self.worker.copied_bytes.inc_by(payload.len() as u64);
        let mut relocated = expected.clone();
        relocated.locations[usize::from(header.fragment_index)] = volume
            .append_background_fragment(header, payload, record.payload_crc, start_deadline())
            .await?;
        Ok(Some(Relocation { owner: header.owner.clone(), expected, relocated }))
    }

    async fn erase_extents(&self, extents: &[Extent]) -> Result {
        if !extents.is_empty() {
            let _guard = self.worker.erasure_lock.lock().await;
            self.worker.registration.confirm(self.context).await?;
            self.worker.volume.erase_records(self.group_id, extents).await?;
        }
        Ok(())
    }

    async fn open_reader<'a>(
        &'a self,
        mode: ScanMode,
        skipped_extents: &'a [Extent],
    ) -> Result<BatchReader<'a>> {
        let scanner = self.worker.volume.scan_group(self.group_id, mode).await?;
        Ok(BatchReader { scanner, skipped_extents, pacer: self.pacer.as_ref(), damage: Vec::new() })
    }
}
