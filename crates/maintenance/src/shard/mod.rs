//! The worker of one shard: it evacuates disks, verifies suspect groups and scrubs the index.
//!
//! Shards are divided among the storage nodes that are up. A worker keeps its progress in the
//! shard, so any node can resume it. Two workers for one shard only repeat work.

mod damage;
mod page;
mod pass;
mod releases;
mod unproven;
mod unreadable;

use std::collections::BTreeMap;
use std::sync::Arc;

pub use damage::MAX_CONCURRENT_CHUNKS;
use futures::future::{join4, try_join, try_join_all};
use groupstore_archive::{ArchiveGoal, wait_for_archive};
use groupstore_controller::protocol::Command as ControllerCommand;
use groupstore_controller::{ClusterMap, DiskEntry, DiskState};
use groupstore_index::maintenance::{
    Command, DamageCounts, GroupRanges, MaintenanceState, Query, RepairState,
};
use groupstore_index::protocol::Rejection;
use groupstore_runtime::warn_rate_limited;
use groupstore_types::{DiskId, NodeId, ShardId, codec};
use page::Goal;
pub use page::Urgency;
use pass::Pass;
pub use releases::compute_proof_delay;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};
use unreadable::UnreadableChunks;

use crate::MaintenanceIndex;
use crate::context::{Context, select_disk_ranges, start_deadline};
use crate::domains::ALL_GROUPS;
use crate::error::{MaintenanceError, Result};
use crate::index_passes::remove_overdue_blobs;
use crate::status::list_up_storage_nodes;

#[derive(Default, Serialize, Deserialize)]
pub struct Checkpoint {
    pub evacuation: Pass,
    /// Verifies the groups that were reported as suspect.
    pub verification: Pass,
    /// Separate from `verification`: a scrub can take days, and the repair of a rolled-back disk
    /// must not wait for it.
    pub scrub: Pass,
    /// The shard has no reference to these disks up to these incarnations.
    evacuated_incarnations: BTreeMap<DiskId, u32>,
    scrub_start_unix_ms: Option<u64>,
}

/// A shard's [`MaintenanceState`], decoded.
#[derive(Default)]
pub struct ShardProgress {
    pub checkpoint: Checkpoint,
    pub is_scrub_requested: bool,
    pub unreadable_chunk_count: u64,
    pub damage_counts: DamageCounts,
    stored: RepairState,
}

impl ShardProgress {
    pub async fn fetch(index: &MaintenanceIndex, shard_id: ShardId) -> Result<Self> {
        let MaintenanceState {
            repair: stored,
            is_scrub_requested,
            unreadable_chunk_count,
            damage_counts,
        } = index.run_query(shard_id, Query::GetState).await?;
        let checkpoint = match stored.version {
            0 => Checkpoint::default(),
            _ => codec::decode(&stored.checkpoint).map_err(std::io::Error::from)?,
        };
        Ok(Self { checkpoint, is_scrub_requested, unreadable_chunk_count, damage_counts, stored })
    }

    pub async fn fetch_all(index: &MaintenanceIndex) -> Result<Vec<Self>> {
        try_join_all(index.client.list_shards().map(|shard_id| Self::fetch(index, shard_id))).await
    }

    /// Moves the cursor of each unfinished scan to the next row that exists. The worker of such a
    /// scan loses its unsaved progress, whose cursor may name a deleted key too.
    pub(crate) async fn refresh_cursors(index: &MaintenanceIndex, shard_id: ShardId) -> Result {
        loop {
            let Self { mut checkpoint, stored, .. } = Self::fetch(index, shard_id).await?;
            let Checkpoint { evacuation, verification, scrub, .. } = &mut checkpoint;
            let passes = [evacuation, verification, scrub];
            if passes.iter().all(|pass| pass.is_finished()) {
                return Ok(());
            }
            for pass in passes {
                pass.refresh_cursor(index, shard_id).await?;
            }
            let command = Command::SaveCheckpoint {
                expected_version: stored.version,
                checkpoint: codec::encode(&checkpoint),
                taken_suspects: GroupRanges::default(),
            };
            match index.run_command(shard_id, command).await {
                Err(MaintenanceError::Rejected(Rejection::Conflict)) => {}
                result => return result,
            }
        }
    }

    /// The disks with suspect groups whose verification has not finished.
    pub fn list_suspect_disks(&self) -> impl Iterator<Item = &DiskId> {
        self.stored.suspects.0.keys().chain(self.checkpoint.verification.ranges.0.keys())
    }

    /// The suspect disks whose chunks may have several fragments in one failure domain.
    pub fn list_relabeled_disks(&self) -> impl Iterator<Item = &DiskId> {
        let ranges = self.stored.suspects.0.iter().chain(&self.checkpoint.verification.ranges.0);
        ranges.filter(|(_, range)| **range == ALL_GROUPS).map(|(disk_id, _)| disk_id)
    }

    /// Whether the verification has failed, and no new suspects will start it over.
    pub fn is_verification_failing(&self) -> bool {
        self.stored.suspects.0.is_empty() && self.checkpoint.verification.is_failing()
    }

    /// Whether the evacuation has counted, or removed, all references to the disk.
    pub fn has_counted_disk(&self, disk_id: DiskId, disk: &DiskEntry) -> bool {
        let pass = &self.checkpoint.evacuation;
        self.is_evacuated(disk_id, disk)
            || (pass.ranges.0.contains_key(&disk_id) && pass.has_counted_chunks())
    }

    fn is_evacuated(&self, disk_id: DiskId, disk: &DiskEntry) -> bool {
        self.checkpoint.evacuated_incarnations.get(&disk_id) >= Some(&disk.incarnation)
    }
}

pub fn needs_evacuation(disk: &DiskEntry) -> bool {
    matches!(disk.state, DiskState::Draining | DiskState::Lost)
}

/// Runs the shard's worker whenever the cluster map assigns it to `node_id`.
pub async fn supervise_shard(context: Arc<Context>, node_id: NodeId, shard_id: ShardId) {
    let is_assigned = |map: &Arc<ClusterMap>| {
        let nodes = list_up_storage_nodes(map);
        nodes.cycle().nth(shard_id.0.into()).is_some_and(|(assigned_id, _)| *assigned_id == node_id)
    };
    let mut maps = context.maps.clone();
    while maps.wait_for(is_assigned).await.is_ok() {
        let (damage_counts, damage_receiver) = watch::channel(DamageCounts::new());
        let worker = Worker {
            damage_counts,
            context: &context,
            shard_id,
            progress: ShardProgress::default(),
            unreadable: UnreadableChunks::new(),
            next_verification_at: Instant::now(),
        };
        tokio::select! {
            biased;
            result = maps.wait_for(|map| !is_assigned(map)) => if result.is_err() { return },
            _ = join4(
                worker.run(),
                damage::repair_damaged_chunks(&context, shard_id, damage_receiver),
                releases::forward_releases(&context, shard_id),
                remove_overdue_blobs(&context, shard_id),
            ) => {}
        }
    }
}

struct Worker<'a> {
    context: &'a Context,
    shard_id: ShardId,
    progress: ShardProgress,
    unreadable: UnreadableChunks,
    damage_counts: watch::Sender<DamageCounts>,
    /// Until then new suspects accumulate, so that they share a scan even in a small shard.
    next_verification_at: Instant,
}

impl Worker<'_> {
    async fn run(mut self) {
        loop {
            let round_end = Instant::now() + self.context.options.poll_interval * 2;
            match self.run_round().await {
                Ok(true) => continue,
                Ok(false) => {}
                Err(error) => {
                    warn_rate_limited!(shard_id = self.shard_id.0, %error, "repair is delayed")
                }
            }
            sleep_until(round_end).await;
        }
    }

    /// Loads the state, advances the passes and saves the progress. Returns whether there was work.
    async fn run_round(&mut self) -> Result<bool> {
        let context = self.context;
        let shard_id = self.shard_id;
        let mut latest = ShardProgress::fetch(&context.index, shard_id).await?;
        if latest.stored.version == self.progress.stored.version {
            // Keeps the checkpoint in memory, because the backoffs of its passes are not stored.
            latest.checkpoint = std::mem::take(&mut self.progress.checkpoint);
        }
        self.progress = latest;
        self.unreadable.set_count(self.progress.unreadable_chunk_count);
        self.damage_counts.send_replace(self.progress.damage_counts.clone());
        self.plan_evacuation().await?;
        self.plan_scrub().await?;
        self.plan_verification().await?;

        let had_work = self.run_passes().await?;
        self.save_checkpoint(GroupRanges::default()).await?;
        if shard_id == ShardId(0) {
            self.report_evacuated_disks().await?;
        }
        self.unreadable.check_next_page(context, shard_id).await?;
        Ok(had_work)
    }

    /// Starts over whenever the set of disks changes, because that changes which chunks are urgent.
    async fn plan_evacuation(&mut self) -> Result {
        let map = self.context.get_map();
        let ranges = select_disk_ranges(&map, |disk_id, disk| {
            needs_evacuation(disk) && !self.progress.is_evacuated(disk_id, disk)
        });
        let checkpoint = &mut self.progress.checkpoint;
        if ranges != checkpoint.evacuation.ranges {
            sleep(self.context.options.fence_delay).await;
            try_join_all(ranges.0.iter().map(|(&disk_id, range)| {
                let command = Command::RaiseFence { disk_id, min_group_id: range.end };
                self.context.index.run_command(self.shard_id, command)
            }))
            .await?;
            checkpoint.evacuation = Pass::new(ranges);
            checkpoint.evacuated_incarnations.retain(|disk_id, _| map.disks.contains_key(disk_id));
        }
        Ok(())
    }

    async fn plan_scrub(&mut self) -> Result {
        let checkpoint = &mut self.progress.checkpoint;
        let now_ms = self.context.get_unix_time_ms();
        let is_requested = self.progress.is_scrub_requested;
        let scrub_start_ms = checkpoint.scrub_start_unix_ms.get_or_insert(now_ms);
        let is_due = u128::from(now_ms.abs_diff(*scrub_start_ms))
            >= self.context.options.scrub_period.as_millis();
        if is_requested || (is_due && checkpoint.scrub.is_between_scans()) {
            *scrub_start_ms = now_ms;
            let map = self.context.get_map();
            checkpoint.scrub = Pass::new(select_disk_ranges(&map, |_, disk| {
                !is_requested || map.is_disk_available(disk)
            }));
        }
        if is_requested {
            self.save_checkpoint(GroupRanges::default()).await?;
            self.context.index.run_command(self.shard_id, Command::SetScrubRequest(false)).await?;
        }
        Ok(())
    }

    async fn plan_verification(&mut self) -> Result {
        let checkpoint = &mut self.progress.checkpoint;
        let suspects = &self.progress.stored.suspects;
        if checkpoint.verification.is_between_scans()
            && !suspects.0.is_empty()
            && self.next_verification_at <= Instant::now()
        {
            self.next_verification_at = Instant::now() + self.context.options.poll_interval;
            let mut ranges = suspects.clone();
            ranges.merge_ranges(checkpoint.verification.ranges.clone());
            checkpoint.verification = Pass::new(ranges);
            // Before the scan starts, so that a suspect that is reported again during it is kept.
            self.save_checkpoint(suspects.clone()).await?;
        }
        Ok(())
    }

    /// Advances each runnable pass for about four poll intervals, and returns whether there was one.
    async fn run_passes(&mut self) -> Result<bool> {
        let end = Instant::now() + self.context.options.poll_interval * 4;
        let context = self.context;
        let shard_id = self.shard_id;
        let map = self.context.get_map();
        let Checkpoint { evacuation, verification, scrub, evacuated_incarnations, .. } =
            &mut self.progress.checkpoint;
        let is_evacuating = evacuation.is_runnable(&map);
        let evacuate = async {
            if is_evacuating {
                let finished = evacuation.run_pages(context, shard_id, Goal::Evacuate, end).await?;
                for (disk_id, range) in finished.0 {
                    evacuated_incarnations.insert(disk_id, range.end.incarnation - 1);
                }
            }
            Result::<()>::Ok(())
        };
        let (pass, goal) = match is_evacuating || verification.is_runnable(&map) {
            true => (verification, Goal::Verify),
            false => (scrub, Goal::Scrub),
        };
        let is_verifying = pass.is_runnable(&map);
        let verify = async {
            if is_verifying {
                pass.run_pages(context, shard_id, goal, end).await?;
            }
            Ok(())
        };
        try_join(evacuate, verify).await?;
        Ok(is_evacuating || is_verifying)
    }

    async fn save_checkpoint(&mut self, taken_suspects: GroupRanges) -> Result {
        let stored = &mut self.progress.stored;
        let encoded = codec::encode(&self.progress.checkpoint);
        if encoded != stored.checkpoint || !taken_suspects.0.is_empty() {
            let expected_version = stored.version;
            let checkpoint = encoded.clone();
            let command = Command::SaveCheckpoint { expected_version, checkpoint, taken_suspects };
            self.context.index.run_command(self.shard_id, command).await?;
            stored.version = expected_version + 1;
            stored.checkpoint = encoded;
        }
        Ok(())
    }

    async fn report_evacuated_disks(&self) -> Result {
        let map = self.context.get_map();
        let mut disks: Vec<_> = map.disks.iter().collect();
        disks.retain(|(id, disk)| needs_evacuation(disk) && self.progress.is_evacuated(**id, disk));
        if disks.is_empty() {
            return Ok(());
        }
        let shards = ShardProgress::fetch_all(&self.context.index).await?;
        for (&disk_id, disk) in disks {
            if shards.iter().all(|shard| shard.is_evacuated(disk_id, disk)) {
                let groups = self.context.controller.raft_group_client();
                wait_for_archive(groups, &map, ArchiveGoal::Redundant, start_deadline()).await?;
                let command =
                    ControllerCommand::ReportEvacuated { disk_id, incarnation: disk.incarnation };
                self.context.controller.run_command::<()>(&command, start_deadline()).await?;
            }
        }
        Ok(())
    }
}
