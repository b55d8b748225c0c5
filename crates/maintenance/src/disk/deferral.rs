//! Reclaims a group while some of the shards that own its records lack a leader or a current archive.
//!
//! Invariant: a collection with excluded shards treats their records as live, and frees no damaged
//! bytes, which name no owner.

use groupstore_index::get_raft_group_id;
use groupstore_runtime::metrics::get_event_counter;
use groupstore_storage::{GroupStatus, ScanMode, ScannedFragment};

use super::collect::Collection;
use super::scan_result::{Extent, is_punching_faster};
use crate::error::{MaintenanceError, Result};
use crate::protocol::DeadRecord;

/// A group is packed only if its dead bytes are at least this fraction of the bytes to copy.
const MIN_PACKED_DEAD_DIVISOR: u64 = 8;

/// What remains of a group whose other dead records were freed.
#[derive(Debug, Default)]
pub struct DeferredRecords {
    /// Those that releases have proven dead.
    pub dead_records: Vec<DeadRecord>,
    /// The length of the others, and of any damage.
    pub unknown_bytes: u64,
    pub allocated_bytes: u64,
}

impl Collection<'_> {
    /// Does nothing if no excluded shard can own any of the group's bytes. Otherwise frees the other
    /// shards' dead records, and fails with [`MaintenanceError::Deferred`].
    pub async fn defer_excluded_shards(&self, status: GroupStatus) -> Result {
        if self.excluded_shards.is_empty() {
            return Ok(());
        }
        let mut deferred = self.find_deferred_records().await?;
        if deferred.dead_records.is_empty() && deferred.unknown_bytes == 0 {
            return Ok(());
        }
        let extents = self.find_unaffected_dead_extents().await?;
        let dead_bytes: u64 = extents.iter().map(|extent| extent.end - extent.start).sum();
        let live_bytes = status.allocated_bytes.saturating_sub(dead_bytes);
        if self.purpose.is_copy()
            && dead_bytes >= live_bytes / MIN_PACKED_DEAD_DIVISOR
            && !is_punching_faster(&extents, live_bytes)
            && self.can_copy(live_bytes).await?
        {
            self.pack_group(&extents, live_bytes).await?;
        } else if !extents.is_empty() {
            self.erase_extents(&extents).await?;
        }
        deferred.allocated_bytes =
            self.worker.volume.get_group_status(self.group_id).await?.allocated_bytes;
        let freed_bytes = status.allocated_bytes.saturating_sub(deferred.allocated_bytes);
        get_event_counter("freed_bytes").inc_by(freed_bytes);
        let cause = self.worker.select_barrier(self.context).check_lagging_groups().err();
        let reason = cause.map_or("a shard was unavailable".into(), |error| error.to_string());
        Err(MaintenanceError::Deferred { records: deferred, reason })
    }

    fn is_excluded(&self, record: &ScannedFragment) -> bool {
        let shard_id = self.context.index.client.find_shard(&record.header.owner.object);
        self.excluded_shards.contains(&get_raft_group_id(shard_id))
    }

    async fn find_deferred_records(&self) -> Result<DeferredRecords> {
        let mut deferred = DeferredRecords::default();
        let mut reader = self.open_reader(ScanMode::Headers, &[]).await?;
        while let Some(batch) = reader.read_batch(u64::MAX).await? {
            for record in batch.iter().filter(|record| self.is_excluded(record)) {
                let length = record.extent.end - record.extent.start;
                match self.is_listed(record) {
                    true => (deferred.dead_records)
                        .push(DeadRecord { offset: record.location.offset, length: length as u32 }),
                    false => deferred.unknown_bytes += length,
                }
            }
        }
        deferred.unknown_bytes +=
            reader.damage.iter().map(|range| range.end - range.start).sum::<u64>();
        Ok(deferred)
    }

    /// Returns ascending extents.
    async fn find_unaffected_dead_extents(&self) -> Result<Vec<Extent>> {
        let mut extents = Vec::new();
        let mut reader = self.open_reader(ScanMode::Headers, &[]).await?;
        while let Some(mut batch) = reader.read_batch(u64::MAX).await? {
            batch.retain(|record| {
                !self.is_excluded(record) && (self.purpose.has_lookups() || self.is_listed(record))
            });
            let classified = self.classify_records(batch, self.scan_cause).await?.into_iter();
            let dead_records = classified.filter(|liveness| liveness.chunk.is_none());
            extents.extend(dead_records.map(|liveness| liveness.record.extent));
        }
        Ok(extents)
    }
}
