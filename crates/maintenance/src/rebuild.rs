//! Moves or rebuilds fragments on other disks: write, sync, then compare-and-swap.

use std::collections::BTreeSet;
use std::time::Duration;

use groupstore_blob::{BlobError, BlobErrorKind, ReportDamage};
use groupstore_controller::{ClusterMap, DiskState};
use groupstore_runtime::metrics::get_event_counter;
use groupstore_runtime::warn_rate_limited;
use groupstore_storage::ScanMode;
use groupstore_types::{Chunk, ChunkOwner, DiskId, Layout, Location};
use tokio::time::Instant;

use crate::context::{Context, MAX_REBUILD_BYTES_IN_PROGRESS, find_up_address, start_deadline};
use crate::domains::list_misplaced_fragments;
use crate::error::{MaintenanceError, Result};
use crate::verify::Readability;

/// What a small operation counts toward the repair rate, which thereby also limits CPU use.
pub const MIN_OPERATION_BYTES: u32 = 64 << 10;
/// A rebuild takes the path of a PUT, so when it is slower than this, PUTs are too, and repair yields.
const TARGET_LATENCY: Duration = Duration::from_millis(50);
const TARGET_LATENCY_PER_BYTE: Duration = Duration::from_nanos(20);
/// Without space for their results, rebuilds would only load the disks with reads.
const OUT_OF_SPACE_PAUSE_POLLS: u32 = 16;
const MAX_REPAIR_ATTEMPTS: usize = 4;

/// The disks that must not receive a fragment.
#[derive(Clone, Copy)]
pub enum Exclusion<'a> {
    None,
    Disks(&'a [DiskId]),
    /// For the move of an intact fragment, which must leave uploads their space.
    NearlyFullDisks,
}

impl Context {
    /// Success means that the index references none of the locations that `is_selected` accepts.
    /// Compaction may have moved fragments since `chunk` was read, so a failure rereads the row.
    /// A chunk that turns out to be unreadable is recorded in its shard.
    pub async fn repair_chunk(
        &self,
        owner: &ChunkOwner,
        mut chunk: Chunk,
        is_selected: impl Fn(&Location) -> bool,
        exclusion: Exclusion<'_>,
    ) -> Result {
        for attempt in 1.. {
            let fragments = (0..).zip(&chunk.locations);
            let indexes: Vec<_> = fragments
                .filter_map(|(index, location)| is_selected(location).then_some(index))
                .collect();
            if indexes.is_empty() {
                break;
            }
            let rebuild = self.rebuild_fragments(owner, &chunk, &chunk, &indexes, exclusion);
            let Err(error) = rebuild.await else { break };
            let Some(current) = self.index.find_chunk(owner).await? else { break };
            if current == chunk || attempt == MAX_REPAIR_ATTEMPTS {
                if matches!(&error, MaintenanceError::Blob(error) if error.get_kind() == BlobErrorKind::DataLoss)
                    && self.assess_chunk(owner, &current).await? == Readability::Unreadable
                    && self.is_chunk_used(owner).await?
                {
                    self.set_unreadable(vec![owner.clone()], true).await?;
                }
                return Err(error);
            }
            chunk = current;
        }
        Ok(())
    }

    /// Writes `fragment_indexes` of `chunk` again, and commits the result in place of `expected`,
    /// which is the chunk in the index. The two differ only when found fragments are relinked.
    pub async fn rebuild_fragments(
        &self,
        owner: &ChunkOwner,
        expected: &Chunk,
        chunk: &Chunk,
        fragment_indexes: &[u8],
        exclusion: Exclusion<'_>,
    ) -> Result {
        let map = self.get_map();
        let data_count = chunk.layout.data_count;
        let sources =
            chunk.locations.iter().filter_map(|source| find_up_address(&map, source.disk_id));
        if sources.count() < data_count.into() {
            return Err(MaintenanceError::TooFewFragments { data_count });
        }
        let is_on_active_disk = |index: &u8| {
            let disk = map.disks.get(&chunk.locations[usize::from(*index)].disk_id);
            disk.is_some_and(|disk| disk.state == DiskState::Active)
        };
        let min_fragment_count = usize::from(chunk.layout.parity_count) + 1;
        let has_distinct_domains = list_misplaced_fragments(chunk, &map, |_| false).is_empty();
        if (has_distinct_domains && fragment_indexes.iter().all(is_on_active_disk))
            || has_active_domains(&map, chunk.locations.len())
        {
            let write = |excluded_disks: Vec<_>, deadline| async move {
                self.blobs
                    .relocate_fragments(owner, chunk, fragment_indexes, &excluded_disks, deadline)
                    .await
            };
            self.replace_chunk(owner, expected, chunk.length, exclusion, write).await?;
        } else if has_active_domains(&map, min_fragment_count) {
            // The cluster has shrunk. A narrower layout keeps the fault tolerance.
            self.reencode_chunk(owner, expected, chunk, exclusion).await?;
        } else {
            return Err(BlobError::TooFewDomains { fragment_count: min_fragment_count }.into());
        }
        let fragment_count = fragment_indexes.len() as u64;
        get_event_counter("rebuilt_fragments").inc_by(fragment_count);
        get_event_counter("rebuilt_bytes")
            .inc_by(fragment_count * u64::from(chunk.get_fragment_length()));
        Ok(())
    }

    /// Re-encodes the chunk if a PUT would now give it more data fragments, and so less overhead.
    pub async fn widen_chunk(&self, owner: &ChunkOwner, chunk: &Chunk) -> Result {
        if chunk.layout.data_count < self.blobs.choose_layout(chunk.length as usize).data_count
            && self.get_map().reclamation_hold.is_none()
        {
            self.reencode_chunk(owner, chunk, chunk, Exclusion::None).await?;
            get_event_counter("widened_chunks").inc();
        }
        Ok(())
    }

    async fn reencode_chunk(
        &self,
        owner: &ChunkOwner,
        expected: &Chunk,
        chunk: &Chunk,
        exclusion: Exclusion<'_>,
    ) -> Result {
        let Layout { data_count, parity_count } = self.blobs.choose_layout(chunk.length as usize);
        let parity_bytes =
            (chunk.length / u32::from(data_count)).saturating_mul(parity_count.into());
        let write = |excluded_disks: Vec<_>, deadline| async move {
            self.blobs.reencode_chunk(owner, chunk, &excluded_disks, deadline).await
        };
        self.replace_chunk(
            owner,
            expected,
            chunk.length.saturating_add(parity_bytes),
            exclusion,
            write,
        )
        .await
    }

    /// Calls `write` with the excluded disks and a deadline, within the repair rate, and commits the
    /// chunk that it synced. `byte_count` is the larger of what it reads and what it writes.
    async fn replace_chunk<F: Future<Output = Result<Chunk, BlobError>>>(
        &self,
        owner: &ChunkOwner,
        chunk: &Chunk,
        byte_count: u32,
        exclusion: Exclusion<'_>,
        write: impl FnOnce(Vec<DiskId>, Instant) -> F,
    ) -> Result {
        let cost = byte_count.clamp(MIN_OPERATION_BYTES, MAX_REBUILD_BYTES_IN_PROGRESS);
        let _memory = self.rebuild_memory.acquire_many(cost).await;
        self.repair_pacer.consume_units(cost.into()).await;

        let _copy = self.running_copies.start_copy();
        // It precedes the lookup, so a node that was paused since then writes nothing.
        let deadline = start_deadline();
        if self.index.find_chunk(owner).await?.is_none() {
            return Ok(());
        }
        let start = Instant::now();
        let excluded_disks = match exclusion {
            Exclusion::None => Vec::new(),
            Exclusion::Disks(disk_ids) => disk_ids.to_vec(),
            Exclusion::NearlyFullDisks => self.blobs.list_nearly_full_disks(),
        };
        let excludes_full_disks =
            matches!(exclusion, Exclusion::NearlyFullDisks) && !excluded_disks.is_empty();
        let write = write(excluded_disks, deadline);
        let result = async { self.index.relocate_chunk(owner, chunk, write.await?).await }.await;
        // Repairs may still use those disks, so the pacer is not paused.
        if excludes_full_disks
            && matches!(result, Err(MaintenanceError::Blob(BlobError::TooFewDomains { .. })))
        {
            *self.out_of_space_at.lock() = Some(Instant::now());
        }
        let target_latency = TARGET_LATENCY + TARGET_LATENCY_PER_BYTE * chunk.length;
        self.repair_pacer.record_operation(start.elapsed() > target_latency);
        if matches!(result, Err(MaintenanceError::Blob(BlobError::DisksFull { .. }))) {
            *self.out_of_space_at.lock() = Some(Instant::now());
            self.repair_pacer.pause(self.options.poll_interval * OUT_OF_SPACE_PAUSE_POLLS);
        }
        result
    }

    /// Whether a rebuild failed for lack of space recently enough that it may not have been retried.
    pub fn is_repair_out_of_space(&self) -> bool {
        let max_age = self.options.poll_interval * OUT_OF_SPACE_PAUSE_POLLS * 8;
        self.out_of_space_at.lock().is_some_and(|time| time.elapsed() < max_age)
    }

    /// Does nothing unless the fragment is still referenced and its chunk is really damaged.
    pub async fn repair_damage(&self, ReportDamage { owner, location }: ReportDamage) -> Result {
        let chunk = self.index.find_chunk(&owner).await?;
        let Some(chunk) = chunk.filter(|chunk| chunk.locations.contains(&location)) else {
            return Ok(());
        };
        let chunks = [(owner, chunk)];
        let is_reported = |other: &Location| *other == location;
        let mut defects = self.find_defects(&chunks, ScanMode::Payloads, is_reported).await?;
        self.add_wrong_fragments(&chunks, &mut defects, None).await?;
        defects.retain(|_, defect| defect.is_confirmed());
        if !defects.is_empty() {
            warn_rate_limited!(?location, "repairing a fragment that a read found damaged");
        }
        let [(owner, chunk)] = chunks;
        self.repair_chunk(&owner, chunk, |location| defects.contains_key(location), Exclusion::None)
            .await
    }
}

fn has_active_domains(map: &ClusterMap, min_domain_count: usize) -> bool {
    let mut domains = BTreeSet::new();
    let mut disks = map.disks.values().filter(|disk| disk.state == DiskState::Active);
    disks.any(|disk| {
        domains.insert(map.get_failure_domain(disk)) && domains.len() >= min_domain_count
    })
}
