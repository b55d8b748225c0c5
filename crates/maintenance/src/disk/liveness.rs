//! Asks the shards which records of a group are live.
//!
//! Invariant: a record counts as dead only if one snapshot of its shard shows both that the group
//! is fenced and that nothing references the record.

use futures::future::try_join_all;
use groupstore_index::get_raft_group_id;
use groupstore_index::maintenance::{Command, Query, References};
use groupstore_runtime::metrics::get_event_counter;
use groupstore_storage::ScannedFragment;
use groupstore_types::{Chunk, ShardId};

use super::collect::Collection;
use super::scan_result::Extent;
use super::table::compute_fence;
use crate::error::{MaintenanceError, Result};
use crate::shard::ShardProgress;

pub struct RecordLiveness {
    pub record: ScannedFragment,
    /// The chunk that references the record. Without one, the record may be freed.
    pub chunk: Option<Chunk>,
}

/// Why records are looked up. Each cause has its own counter.
#[derive(Clone, Copy)]
pub enum LookupCause {
    /// Releases arrived without a proof.
    UnprovenRelease,
    /// Little of the group is left, and that may be records of failed PUTs.
    Remainder,
    /// Before and after a record is moved.
    Relocation,
    Audit,
}

impl LookupCause {
    fn get_event_name(self) -> &'static str {
        match self {
            Self::UnprovenRelease => "unproven_release_lookups",
            Self::Remainder => "remainder_lookups",
            Self::Relocation => "relocation_lookups",
            Self::Audit => "audit_lookups",
        }
    }
}

impl Collection<'_> {
    /// Whether a release has proven `record` dead.
    pub fn is_listed(&self, record: &ScannedFragment) -> bool {
        self.dead_offsets.binary_search(&record.location.offset).is_ok()
    }

    /// Returns the records in file order.
    pub async fn classify_records(
        &self,
        mut records: Vec<ScannedFragment>,
        cause: LookupCause,
    ) -> Result<Vec<RecordLiveness>> {
        let is_listed = |record: &mut ScannedFragment| self.is_listed(record);
        let listed =
            records.extract_if(.., is_listed).map(|record| RecordLiveness { record, chunk: None });
        let mut classified = Vec::from_iter(listed);
        get_event_counter(cause.get_event_name()).inc_by(records.len() as u64);
        let shards = self.context.index.group_by_shard(records, |record| &record.header.owner);
        let queries =
            shards.into_iter().map(|(shard_id, records)| self.classify_in_shard(shard_id, records));
        classified.extend(try_join_all(queries).await?.into_iter().flatten());
        classified.sort_by_cached_key(|liveness| liveness.record.extent.start);
        Ok(classified)
    }

    async fn classify_in_shard(
        &self,
        shard_id: ShardId,
        records: Vec<ScannedFragment>,
    ) -> Result<Vec<RecordLiveness>> {
        let index = &self.context.index;
        let disk_id = self.disk_id;
        let required_fence = compute_fence(self.group_id);
        loop {
            let owners = records.iter().map(|record| record.header.owner.clone()).collect();
            let result = index.run_query(shard_id, Query::FindReferences { disk_id, owners }).await;
            if let Err(MaintenanceError::Index(error)) = &result {
                let barrier = self.worker.select_barrier(self.context);
                barrier.report_lagging_group(get_raft_group_id(shard_id), Some(error.to_string()));
            }
            let References { fence, chunks } = result?;
            if fence >= required_fence {
                assert_eq!(chunks.len(), records.len(), "one chunk per owner");
                let classified = records.into_iter().zip(chunks).map(|(record, chunk)| {
                    let chunk = chunk.filter(|chunk| chunk.locations.contains(&record.location));
                    RecordLiveness { record, chunk }
                });
                return Ok(classified.collect());
            }
            // Only a shard that has no releases for this disk lacks the fence. One command then
            // also serves the scans of all other sealed groups.
            let fence_delay = self.context.options.fence_delay;
            let permitted_fence = self.worker.lock_table(self.context).advance_fence(fence_delay);
            let min_group_id = permitted_fence.max(required_fence);
            index.run_command(shard_id, Command::RaiseFence { disk_id, min_group_id }).await?;
            get_event_counter("scan_fence_commands").inc();
        }
    }

    /// Damaged bytes name no owner, so only a scan of every shard can find references to them.
    pub async fn check_damage_unreferenced(&self, damage: &Vec<Extent>) -> Result {
        let index = &self.context.index;
        let reported = &self.worker.reported_damage;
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
}
