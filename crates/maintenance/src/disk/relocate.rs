//! Moves the live records of a group, within its disk or to other disks.

use futures::future::{join_all, try_join_all};
use groupstore_index::maintenance::{Command, Relocation};
use groupstore_storage::{ScanMode, ScannedFragment};
use groupstore_types::{Chunk, DiskId};

use super::collect::{Collection, MAX_BATCH_BYTES};
use super::job::Purpose;
use super::liveness::{LookupCause, RecordLiveness};
use super::rebalance;
use super::scan_result::{Extent, GroupScanResult};
use crate::context::start_deadline;
use crate::error::{MaintenanceError, Result};
use crate::rebuild::Exclusion;

impl Collection<'_> {
    /// Moves every live record, and deletes the group.
    pub async fn relocate_group(&self, scan: &GroupScanResult, usable_bytes: u64) -> Result {
        let is_local = self.purpose != Purpose::Rebalance;
        let mode = if is_local { ScanMode::Payloads } else { ScanMode::Headers };
        // Without room for all copies, each batch is erased before the next one is copied.
        let is_incremental = is_local && usable_bytes < scan.get_live_bytes();
        let (skipped_extents, mut max_batch_bytes) = match is_incremental {
            true => (&[][..], usable_bytes.min(MAX_BATCH_BYTES)),
            false => (&scan.dead_extents[..], MAX_BATCH_BYTES),
        };
        let mut reader = self.open_reader(mode, skipped_extents).await?;
        while let Some(batch) = reader.read_batch(max_batch_bytes).await? {
            let extents: Vec<_> = batch.iter().map(|record| record.extent.clone()).collect();
            // Any other move is a rebuild, which has a guard of its own.
            let copy = is_local.then(|| self.context.running_copies.start_copy());
            self.move_records(self.classify_records(batch, LookupCause::Relocation).await?).await?;
            drop(copy);
            if is_incremental {
                self.erase_extents(&extents).await?;
                // Each batch waits for the archive, so it must grow with the space that was freed.
                max_batch_bytes = self.measure_usable_bytes().await?.min(MAX_BATCH_BYTES);
            }
        }
        let is_dead = |range: &Extent| {
            scan.dead_extents.iter().any(|dead| dead.start <= range.start && range.end <= dead.end)
        };
        match reader.damage.iter().all(is_dead) {
            true => self.delete_group().await,
            false => Err(MaintenanceError::DamageNotVerified),
        }
    }

    /// Relocates the live records among `classified`, and confirms that all of them are now dead.
    pub async fn move_records(&self, classified: Vec<RecordLiveness>) -> Result {
        let index = &self.context.index;
        let excluded_disks = match self.purpose {
            Purpose::Rebalance => {
                rebalance::list_excluded_disks(&self.context.get_map(), self.disk_id)
            }
            _ => Vec::new(),
        };
        let (records, chunks): (Vec<_>, Vec<_>) = classified
            .into_iter()
            .filter_map(|RecordLiveness { record, chunk }| Some((record, chunk?)))
            .unzip();
        let moves = records
            .iter()
            .zip(chunks)
            .map(|(record, chunk)| self.move_record(record, chunk, &excluded_disks));
        // Copies that are synced are committed even if others failed, so that a retry has less to do.
        let mut relocations = Vec::new();
        let mut result = Ok(());
        for outcome in join_all(moves).await {
            result = result.and(outcome.map(|relocation| relocations.extend(relocation)));
        }
        let shards = index.group_by_shard(relocations, |relocation| &relocation.owner);
        let commit = |(shard_id, batch)| index.run_command(shard_id, Command::Relocate(batch));
        try_join_all(shards.into_iter().map(commit)).await?;
        result?;
        let classified = self.classify_records(records, LookupCause::Relocation).await?;
        match classified.iter().all(|liveness| liveness.chunk.is_none()) {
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
        let header = &record.header;
        let volume = &self.worker.volume;
        let Some(payload) = record.payload.clone() else {
            let is_selected = |location: &_| *location == record.location;
            self.context
                .repair_chunk(
                    &header.owner,
                    expected,
                    is_selected,
                    Exclusion::Disks(excluded_disks),
                )
                .await?;
            return Ok(None);
        };
        self.worker.copied_bytes.inc_by(payload.len() as u64);
        let mut relocated = expected.clone();
        relocated.locations[usize::from(header.fragment_index)] = volume
            .append_background_fragment(header, payload, record.payload_crc, start_deadline())
            .await?;
        Ok(Some(Relocation { owner: header.owner.clone(), expected, relocated }))
    }
}
