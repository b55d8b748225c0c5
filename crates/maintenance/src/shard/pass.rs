//! A resumable series of scans that repairs a shard's references into some groups.
//!
//! Invariant: a disk leaves [`Pass::ranges`] only after a whole scan in which every chunk with a
//! location in its range was relocated or found intact. References never move between rows, so for
//! a fenced range that scan has missed none.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use futures::future::join_all;
use groupstore_controller::{ClusterMap, DiskEntry};
use groupstore_index::maintenance::GroupRanges;
use groupstore_runtime::warn_rate_limited;
use groupstore_storage::ScanMode;
use groupstore_types::{Chunk, DiskId, Location, ShardId};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::context::{Context, Result};
use crate::rebuild::MIN_OPERATION_BYTES;
use crate::verify::Defect;

/// The first scan of an evacuation only counts, so that progress has a total. Past this many rows
/// the count takes too long, and it also repairs the chunks that have no spare fragment.
const MAX_COUNT_ONLY_ROWS: u64 = 1_000_000;

/// Chunks are repaired in this order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Urgency {
    Degraded {
        spare_fragment_count: u8,
    },
    /// Fully redundant, with a fragment on a draining disk.
    Draining,
    /// Repairable only if a lost disk still answers.
    Unreadable,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Goal {
    /// Removes every reference into the ranges.
    Evacuate,
    /// Repairs the references into the ranges whose fragments are missing.
    Verify,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Pass {
    /// Empty once the pass has ended.
    pub ranges: GroupRanges,
    pub repaired_count: u64,
    cursor: Vec<u8>,
    visited_row_count: u64,
    /// The current scan of an evacuation defers the chunks that are less urgent than this.
    max_urgency: Option<Urgency>,
    /// The chunks that the previous scan deferred and this one has not repaired yet.
    backlog: BTreeMap<Urgency, u64>,
    deferred: BTreeMap<Urgency, u64>,
    unfinished_disks: BTreeSet<DiskId>,
    #[serde(skip)]
    backoff: Option<Backoff>,
}

/// Delays the next scan after failed repairs, unless the cluster map changes.
struct Backoff {
    failure_count: u32,
    end: Instant,
    map_version: u64,
}

impl Pass {
    pub fn new(ranges: GroupRanges) -> Self {
        Self { ranges, ..Self::default() }
    }

    pub fn is_finished(&self) -> bool {
        self.ranges.0.is_empty()
    }

    pub fn is_between_scans(&self) -> bool {
        self.cursor.is_empty()
    }

    pub fn is_runnable(&self, map: &ClusterMap) -> bool {
        let is_over =
            |backoff: &Backoff| backoff.end <= Instant::now() || backoff.map_version != map.version;
        !self.is_finished() && self.backoff.as_ref().is_none_or(is_over)
    }

    /// The chunks that are known to need repair.
    pub fn list_pending(&self) -> BTreeMap<Urgency, u64> {
        let mut pending = self.backlog.clone();
        for (urgency, deferred_count) in &self.deferred {
            let count = pending.entry(*urgency).or_default();
            *count = *deferred_count.max(count);
        }
        pending.retain(|_, count| *count > 0);
        pending
    }

    /// Processes one page. Returns the ranges that are thereby finished.
    pub async fn run_page(
        &mut self,
        context: &Context,
        shard_id: ShardId,
        goal: Goal,
    ) -> Result<GroupRanges> {
        let ranges = &self.ranges;
        let page =
            context.index.scan_page(shard_id, self.cursor.clone(), Some(ranges.clone())).await?;
        self.visited_row_count += page.visited_row_count;
        let mut defects = BTreeMap::new();
        if goal == Goal::Verify {
            let locations = page.chunks.iter().flat_map(|(_, chunk)| &chunk.locations);
            let count = locations.filter(|location| ranges.contains(location)).count() as u64;
            context.repair_pacer.consume_units(count * u64::from(MIN_OPERATION_BYTES)).await;
            let is_selected = |location: &Location| ranges.contains(location);
            defects = context.find_defects(&page.chunks, ScanMode::Headers, is_selected).await;
            self.max_urgency = Some(Urgency::Unreadable);
        } else if self.visited_row_count > MAX_COUNT_ONLY_ROWS {
            self.max_urgency.get_or_insert(Urgency::Degraded { spare_fragment_count: 0 });
        }
        for (location, _) in defects.extract_if(.., |_, defect| *defect == Defect::Unreachable) {
            self.unfinished_disks.insert(location.disk_id);
        }

        let (map, mut repairs) = (context.get_map(), Vec::new());
        for (owner, chunk) in &page.chunks {
            let must_move = |location: &_| goal == Goal::Evacuate && ranges.contains(location);
            let Some((urgency, indexes)) = plan_repair(&map, chunk, &defects, must_move) else {
                continue;
            };
            let is_due = Some(urgency) <= self.max_urgency;
            repairs.push(async move {
                let log_error = |error| warn_rate_limited!(?owner, %error, "cannot repair a chunk");
                let rebuild = context.rebuild_fragments(owner, chunk, &indexes, &[]);
                (chunk, urgency, is_due && rebuild.await.map_err(log_error).is_ok())
            });
        }
        for (chunk, urgency, is_repaired) in join_all(repairs).await {
            if is_repaired {
                self.repaired_count += 1;
                self.backlog.entry(urgency).and_modify(|count| *count = count.saturating_sub(1));
            } else {
                *self.deferred.entry(urgency).or_default() += 1;
                self.unfinished_disks
                    .extend(chunk.locations.iter().map(|location| location.disk_id));
            }
        }
        self.cursor = page.next_cursor.unwrap_or_default();
        Ok(if self.is_between_scans() {
            self.finish_scan(context, &map)
        } else {
            GroupRanges::default()
        })
    }

    fn finish_scan(&mut self, context: &Context, map: &ClusterMap) -> GroupRanges {
        self.backlog = take(&mut self.deferred);
        let next_urgency = self.backlog.keys().find(|urgency| Some(**urgency) > self.max_urgency);
        if next_urgency.is_none() {
            let failure_count =
                self.backoff.as_ref().map_or(0, |backoff| backoff.failure_count + 1);
            let end = Instant::now() + context.options.compute_retry_delay(failure_count);
            self.backoff = Some(Backoff { failure_count, end, map_version: map.version });
        }
        self.max_urgency = next_urgency.or(self.backlog.keys().next()).copied();
        let unfinished = take(&mut self.unfinished_disks);
        GroupRanges(
            self.ranges.0.extract_if(.., |disk_id, _| !unfinished.contains(disk_id)).collect(),
        )
    }
}

/// Returns the chunk's urgency and the indexes of the fragments to rebuild, if there are any.
fn plan_repair(
    map: &ClusterMap,
    chunk: &Chunk,
    defects: &BTreeMap<Location, Defect>,
    must_move: impl Fn(&Location) -> bool,
) -> Option<(Urgency, Vec<u8>)> {
    let (mut indexes, mut lost_count) = (Vec::new(), 0);
    for (index, location) in (0..).zip(&chunk.locations) {
        let is_lost = defects.contains_key(location)
            || !map.disks.get(&location.disk_id).is_some_and(DiskEntry::provides_redundancy);
        lost_count += u8::from(is_lost);
        indexes.extend((is_lost || must_move(location)).then_some(index));
    }
    let urgency = match chunk.layout.parity_count.checked_sub(lost_count) {
        _ if lost_count == 0 => Urgency::Draining,
        Some(spare_fragment_count) => Urgency::Degraded { spare_fragment_count },
        None => Urgency::Unreadable,
    };
    (!indexes.is_empty()).then_some((urgency, indexes))
}
