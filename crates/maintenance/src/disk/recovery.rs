//! After a recovery, reads the head of every record, and reports to the shards the fragments of
//! their chunks that they do not reference: the index has forgotten the moves since its recovery point.
//!
//! Invariant: a disk frees nothing and asks for no fence until its [`RecoveryPhase`] is `Finished`.
//! This holds without the reclamation hold, so it also protects a directory that starts late.

use std::io::ErrorKind;

use futures::future::try_join_all;
use groupstore_commit_log::{read_state_file, write_state_file};
use groupstore_index::maintenance::{ChunkEncoding, DamageChange, FoundFragment, Query};
use groupstore_runtime::warn_rate_limited;
use groupstore_storage::{ScannedFragment, Volume};
use groupstore_types::{Chunk, GroupId, Layout, ShardId};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::DiskWorker;
use super::reader::BatchReader;
use super::saving::POLLS_PER_SAVE;
use super::table::compute_fence;
use crate::context::Context;
use crate::error::{MaintenanceError, Result};
use crate::index::SCAN_DELAY_PER_ROW;
use crate::protocol::RecoveryPhase;

const PROGRESS_FILE_NAME: &str = "recovery";

/// How far the disk is with one recovery.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct RecoveryProgress {
    recovery_id: u64,
    /// The groups below this one have been scanned.
    next_group_id: GroupId,
    /// Whether the shards have also been asked to verify their references to the disk.
    is_finished: bool,
}

/// Returns `None` if the disk has nothing to do for the controller's latest recovery.
pub async fn find_open_recovery(
    volume: &Volume,
    recovery_id: Option<u64>,
) -> Option<RecoveryProgress> {
    let recovery_id = recovery_id?;
    // An unreadable file only costs a scan.
    let saved = read_state_file::<RecoveryProgress>(&*volume.disk(), PROGRESS_FILE_NAME).await;
    let progress = match saved {
        Ok(Some(progress)) if progress.recovery_id == recovery_id => progress,
        _ => {
            RecoveryProgress { recovery_id, next_group_id: GroupId::default(), is_finished: false }
        }
    };
    (!progress.is_finished).then_some(progress)
}

/// Returns how `record` encodes `chunk`, or `None` if that is unknown or it must not replace it.
///
/// A head of format 1 or 2 describes no chunk. Its bytes are not sealed, and their length gives
/// the number of data fragments, unless the chunk is so short that several numbers fit.
fn infer_encoding(
    record: &ScannedFragment,
    chunk: &Chunk,
    max_data_count: u8,
) -> Option<ChunkEncoding> {
    let fragment_index = record.header.fragment_index;
    let encoding = match record.header.chunk {
        Some(description) => (description.length == chunk.length)
            .then_some(ChunkEncoding { layout: description.layout, seal: description.seal })?,
        None => {
            let layouts =
                (1..=max_data_count).map(|data_count| Layout { data_count, ..chunk.layout });
            let layouts = Vec::from_iter(layouts.filter(|layout| {
                layout.compute_fragment_length(chunk.length) as usize == record.payload_length
            }));
            let layout = match layouts[..] {
                [layout] => layout,
                // Data fragments of equal length have the same bytes in every layout.
                [narrowest, ..]
                    if fragment_index < narrowest.data_count && layouts.contains(&chunk.layout) =>
                {
                    chunk.layout
                }
                _ => return None,
            };
            ChunkEncoding { layout, seal: None }
        }
    };
    let keeps_protection = match (chunk.seal, encoding.seal) {
        (None, found) => found.is_none_or(|seal| !seal.has_customer_key),
        (Some(current), Some(found)) => current.has_customer_key == found.has_customer_key,
        (Some(_), None) => false,
    };
    (keeps_protection && usize::from(fragment_index) < encoding.layout.fragment_count())
        .then_some(encoding)
}

/// Looks up `records`, which belong to one shard, and adds the unreferenced ones to its damage rows.
async fn report_found_fragments(
    context: &Context,
    shard_id: ShardId,
    records: Vec<ScannedFragment>,
) -> Result {
    let owners = records.iter().map(|record| record.header.owner.clone()).collect();
    let chunks: Vec<Option<Chunk>> =
        context.index.run_query(shard_id, Query::FindChunks(owners)).await?;
    assert_eq!(chunks.len(), records.len(), "one chunk per owner");
    let max_data_count = context.get_map().settings.max_data_count;
    let mut changes = Vec::new();
    for (record, chunk) in records.into_iter().zip(chunks) {
        let location = record.location;
        if let Some(chunk) = chunk.filter(|chunk| !chunk.locations.contains(&location))
            && let Some(encoding) = infer_encoding(&record, &chunk, max_data_count)
        {
            let fragment_index = record.header.fragment_index;
            let fragment = FoundFragment { location, fragment_index, encoding };
            changes.push((record.header.owner, DamageChange::AddFound(fragment)));
        }
    }
    context.change_damage(shard_id, changes).await
}

impl DiskWorker {
    pub(crate) fn get_recovery_phase(&self) -> RecoveryPhase {
        self.recovery_phase.lock().clone()
    }

    /// Scans the groups of earlier incarnations. Retries until it has succeeded.
    pub(crate) async fn scan_after_recovery(&self, context: &Context) {
        let Some(mut progress) = self.open_recovery else { return };
        while let Err(error) = self.scan_remaining_groups(context, &mut progress).await {
            let disk_id = self.volume.disk_id();
            let message = format!("cannot scan disk_id={disk_id} after the recovery: {error}");
            warn_rate_limited!("{message}");
            *self.recovery_phase.lock() = RecoveryPhase::Failing(message);
            sleep(context.options.compute_retry_delay(2)).await;
        }
        *self.recovery_phase.lock() = RecoveryPhase::Scanned;
    }

    async fn scan_remaining_groups(
        &self,
        context: &Context,
        progress: &mut RecoveryProgress,
    ) -> Result {
        let unscanned = progress.next_group_id..self.get_first_own_group_id();
        let mut saved_at = Instant::now();
        for group_id in self.volume.list_group_ids().await? {
            if !unscanned.contains(&group_id) {
                continue;
            }
            match self.scan_group(context, group_id).await {
                Err(MaintenanceError::Io(error)) if error.kind() == ErrorKind::NotFound => {}
                result => result?,
            }
            progress.next_group_id = compute_fence(group_id);
            *self.recovery_phase.lock() = RecoveryPhase::Scanning;
            if saved_at.elapsed() >= context.options.poll_interval * POLLS_PER_SAVE {
                saved_at = Instant::now();
                self.save_recovery_progress(*progress).await;
            }
        }
        Ok(())
    }

    async fn scan_group(&self, context: &Context, group_id: GroupId) -> Result {
        let scanner = self.volume.list_records(group_id).await?;
        let mut reader =
            BatchReader { scanner, skipped_extents: &[], pacer: None, damage: Vec::new() };
        while let Some(batch) = reader.read_batch(u64::MAX).await? {
            sleep(SCAN_DELAY_PER_ROW * batch.len() as u32).await;
            let shards = context.index.group_by_shard(batch, |record| &record.header.owner);
            let report = |(shard_id, records)| report_found_fragments(context, shard_id, records);
            try_join_all(shards.into_iter().map(report)).await?;
        }
        Ok(())
    }

    /// Must follow the scan, and the report of all the disk's earlier groups as suspects.
    pub(super) async fn finish_recovery(&self) {
        if let Some(progress) = self.open_recovery {
            self.save_recovery_progress(RecoveryProgress { is_finished: true, ..progress }).await;
            *self.recovery_phase.lock() = RecoveryPhase::Finished;
        }
    }

    /// After a failure, the next start only repeats the scan.
    async fn save_recovery_progress(&self, progress: RecoveryProgress) {
        let result = write_state_file(&*self.volume.disk(), PROGRESS_FILE_NAME, &progress).await;
        if let Err(error) = result {
            warn_rate_limited!(disk_id = self.volume.disk_id().0, %error, "cannot save the progress of the recovery");
        }
    }
}
