//! Repairs the chunks of one page of a shard's scan.

use std::collections::{BTreeMap, BTreeSet};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use groupstore_controller::DiskEntry;
use groupstore_index::maintenance::{ChunkPage, GroupRanges};
use groupstore_runtime::warn_rate_limited;
use groupstore_storage::ScanMode;
use groupstore_types::{Chunk, ChunkOwner, DiskId, Location};
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::domains::list_misplaced_fragments;
use crate::error::Result;
use crate::rebuild::{Exclusion, MIN_OPERATION_BYTES};
use crate::verify::{Defect, count_spare_fragments, is_disk_gone};

/// Chunks are repaired in this order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Urgency {
    Degraded {
        spare_fragment_count: u8,
    },
    /// Fully redundant, with a fragment on a draining disk; or part of no object.
    Draining,
    /// Repairable only if a lost disk still answers.
    Unreadable,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Goal {
    /// Removes every reference into the ranges.
    Evacuate,
    /// Repairs the references into the ranges whose fragments are missing, and separates the
    /// fragments that share a failure domain.
    Verify,
    /// Also checks each chunk's bytes against its digest, and re-encodes the chunks whose layouts
    /// are narrower than they could be.
    Scrub,
}

pub struct PageRepair<'a> {
    pub context: &'a Context,
    pub goal: Goal,
    pub ranges: &'a GroupRanges,
    /// An evacuation defers the chunks that are less urgent than this.
    pub max_urgency: Option<Urgency>,
}

#[derive(Default)]
pub struct PageOutcome {
    pub repaired: Vec<Urgency>,
    pub deferred: Vec<Urgency>,
    /// The disks with a fragment that still needs verification or repair.
    pub unfinished_disks: BTreeSet<DiskId>,
}

struct ChunkOutcome {
    urgency: Urgency,
    /// The disks with a fragment that still needs repair.
    unfinished_disks: Vec<DiskId>,
}

impl PageRepair<'_> {
    pub async fn repair_page(&self, page: ChunkPage) -> Result<(ChunkPage, PageOutcome)> {
        let mut outcome = PageOutcome::default();
        let mut defects = BTreeMap::new();
        if self.goal != Goal::Evacuate {
            let map = self.context.get_map();
            let is_selected = |location: &Location| {
                self.ranges.contains(location) || is_disk_gone(&map, location.disk_id)
            };
            let locations = page.chunks.iter().flat_map(|(_, chunk)| &chunk.locations);
            let count = locations.filter(|location| is_selected(location)).count() as u64;
            self.context.verify_pacer.consume_units(count * u64::from(MIN_OPERATION_BYTES)).await;
            defects =
                self.context.find_defects(&page.chunks, ScanMode::Headers, is_selected).await?;
        }
        if self.goal == Goal::Scrub {
            let pacer = Some(&self.context.scrub_pacer);
            self.context.add_wrong_fragments(&page.chunks, &mut defects, pacer).await?;
        }
        for (location, _) in defects.extract_if(.., |_, defect| !defect.is_confirmed()) {
            outcome.unfinished_disks.insert(location.disk_id);
        }
        let mut repairs: FuturesUnordered<_> = page
            .chunks
            .iter()
            .map(|(owner, chunk)| self.visit_chunk(owner, chunk, &defects))
            .collect();
        while let Some(repair) = repairs.next().await {
            let Some(ChunkOutcome { urgency, unfinished_disks }) = repair else { continue };
            match unfinished_disks.is_empty() {
                true => outcome.repaired.push(urgency),
                false => outcome.deferred.push(urgency),
            }
            outcome.unfinished_disks.extend(unfinished_disks);
        }
        drop(repairs);
        Ok((page, outcome))
    }

    /// Returns `None` if the chunk needed no repair.
    async fn visit_chunk(
        &self,
        owner: &ChunkOwner,
        chunk: &Chunk,
        defects: &BTreeMap<Location, Defect>,
    ) -> Option<ChunkOutcome> {
        let context = self.context;
        let map = self.context.get_map();
        let is_lost = |location: &Location| {
            defects.contains_key(location)
                || !map.disks.get(&location.disk_id).is_some_and(DiskEntry::provides_redundancy)
        };
        let misplaced = list_misplaced_fragments(chunk, &map, is_lost);
        // A defect can be repaired on its own disk, even if a lost disk has no replacement.
        let needs_rebuild = |location: &Location| match self.goal {
            Goal::Evacuate => is_lost(location) || self.ranges.contains(location),
            Goal::Verify | Goal::Scrub => {
                defects.contains_key(location) || misplaced.contains(location)
            }
        };
        let locations = chunk.locations.iter().copied();
        let mut disks: Vec<_> =
            locations.clone().filter(needs_rebuild).map(|location| location.disk_id).collect();
        if disks.is_empty() {
            if self.goal == Goal::Scrub
                && let Err(error) = context.widen_chunk(owner, chunk).await
            {
                warn_rate_limited!(?owner, %error, "cannot re-encode a chunk; the next scrub retries");
            }
            return None;
        }
        let lost_count = locations.filter(is_lost).count();
        let urgency = match count_spare_fragments(chunk, lost_count, misplaced.len()).try_into() {
            _ if lost_count == 0 && misplaced.is_empty() => Urgency::Draining,
            Ok(spare_fragment_count) => Urgency::Degraded { spare_fragment_count },
            Err(_) if matches!(context.is_chunk_used(owner).await, Ok(false)) => Urgency::Draining,
            Err(_) => Urgency::Unreadable,
        };
        if self.goal != Goal::Evacuate || Some(urgency) <= self.max_urgency {
            let exclusion =
                if lost_count == 0 { Exclusion::NearlyFullDisks } else { Exclusion::None };
            match context.repair_chunk(owner, chunk.clone(), needs_rebuild, exclusion).await {
                Ok(()) => disks.clear(),
                Err(error) if self.goal == Goal::Evacuate => {
                    warn_rate_limited!(?owner, %error, "cannot repair a chunk")
                }
                Err(error) => context.record_repair_error(owner, &error),
            }
        }
        Some(ChunkOutcome { urgency, unfinished_disks: disks })
    }
}
