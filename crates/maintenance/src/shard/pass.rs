//! A resumable series of scans that repairs a shard's references into some groups.
//!
//! Invariant: a disk leaves [`Pass::ranges`] only after a whole scan in which every chunk with a
//! location in its range was relocated or found intact. A reference moves only to a row that the
//! scan visits later, so for a fenced range that scan has missed none.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use futures::stream::try_unfold;
use futures::{StreamExt, TryStreamExt};
use groupstore_controller::ClusterMap;
use groupstore_index::maintenance::{GroupRanges, Query};
use groupstore_types::{DiskId, ShardId};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::page::{Goal, PageRepair, Urgency};
use crate::context::Context;
use crate::error::Result;
use crate::index::{MaintenanceIndex, SCAN_DELAY_PER_ROW};

/// The first scan of an evacuation only counts, so that progress has a total. Past this many rows
/// the count takes too long, and it also repairs the chunks that have no spare fragment.
const MAX_COUNT_ONLY_ROWS: u64 = 1_000_000;
/// The next page keeps the pacer busy while the last repairs of a page commit.
const CONCURRENT_PAGE_COUNT: usize = 2;

#[derive(Default, Serialize, Deserialize)]
pub struct Pass {
    /// Empty once the pass has ended.
    pub ranges: GroupRanges,
    pub repaired_count: u64,
    cursor: Vec<u8>,
    /// By the current scan.
    visited_row_count: u64,
    /// The current scan of an evacuation defers the chunks that are less urgent than this. For a
    /// verification, it is `None` exactly during the first scan.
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

    /// Replaces the cursor by an equivalent one that names no deleted key.
    pub async fn refresh_cursor(&mut self, index: &MaintenanceIndex, shard_id: ShardId) -> Result {
        if !self.is_between_scans() {
            let query = Query::RefreshCursor(self.cursor.clone());
            self.cursor = index.run_query(shard_id, query).await?;
        }
        Ok(())
    }

    /// Whether a whole scan of this verification has left chunks unverified or unrepaired.
    pub fn is_failing(&self) -> bool {
        !self.is_finished() && self.max_urgency.is_some()
    }

    /// Whether a whole scan has counted the chunks that [`Self::list_pending`] returns.
    pub fn has_counted_chunks(&self) -> bool {
        !self.backlog.is_empty()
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

    /// Processes at least one page, and continues until `end` or the end of the scan. Returns the
    /// ranges that are thereby finished.
    pub async fn run_pages(
        &mut self,
        context: &Context,
        shard_id: ShardId,
        goal: Goal,
        end: Instant,
    ) -> Result<GroupRanges> {
        if goal == Goal::Evacuate && self.visited_row_count > MAX_COUNT_ONLY_ROWS {
            self.max_urgency.get_or_insert(Urgency::Degraded { spare_fragment_count: 0 });
        }
        let ranges = &self.ranges.clone();
        let map_version = context.get_map().version;
        let repair = PageRepair { context, goal, ranges, max_urgency: self.max_urgency };
        let pages = try_unfold(Some(self.cursor.clone()), |cursor| async move {
            let Some(cursor) = cursor else { return Ok(None) };
            let page = context.index.scan_page(shard_id, cursor, Some(ranges.clone())).await?;
            let next_cursor = page.next_cursor.clone().filter(|_| Instant::now() < end);
            Ok(Some((page, next_cursor)))
        });
        let mut outcomes = pages
            .map_ok(|page| repair.repair_page(page))
            .try_buffered(CONCURRENT_PAGE_COUNT)
            .boxed();
        while let Some((page, outcome)) = outcomes.try_next().await? {
            for urgency in outcome.repaired {
                self.repaired_count += 1;
                self.backlog.entry(urgency).and_modify(|count| *count = count.saturating_sub(1));
            }
            for urgency in outcome.deferred {
                *self.deferred.entry(urgency).or_default() += 1;
            }
            self.unfinished_disks.extend(outcome.unfinished_disks);
            self.visited_row_count += page.visited_row_count;
            self.cursor = page.next_cursor.unwrap_or_default();
        }
        Ok(if self.is_between_scans() {
            self.finish_scan(context, goal, map_version)
        } else {
            GroupRanges::default()
        })
    }

    fn finish_scan(&mut self, context: &Context, goal: Goal, map_version: u64) -> GroupRanges {
        self.backlog = take(&mut self.deferred);
        let scan_duration = SCAN_DELAY_PER_ROW.mul_f64(take(&mut self.visited_row_count) as f64);
        let next_urgency = self.backlog.keys().find(|urgency| Some(**urgency) > self.max_urgency);
        if next_urgency.is_none() {
            let failure_count =
                self.backoff.as_ref().map_or(0, |backoff| backoff.failure_count + 1);
            // Redundancy is reduced meanwhile, so the delay grows only as far as a scan is costly.
            let max_delay = context.options.compute_retry_delay(4) + 4 * scan_duration;
            let delay = context.options.compute_retry_delay(failure_count).min(max_delay);
            self.backoff =
                Some(Backoff { failure_count, end: Instant::now() + delay, map_version });
        }
        let max_urgency = next_urgency.or(self.backlog.keys().next());
        self.max_urgency = Some(*max_urgency.unwrap_or(&Urgency::Unreadable));
        let unfinished = take(&mut self.unfinished_disks);
        // A scrub reads whole chunks, so the defect may be on a disk that an earlier scan finished.
        if unfinished.iter().any(|disk_id| !self.ranges.0.contains_key(disk_id))
            && goal == Goal::Scrub
        {
            return GroupRanges::default();
        }
        GroupRanges(
            self.ranges.0.extract_if(.., |disk_id, _| !unfinished.contains(disk_id)).collect(),
        )
    }
}
