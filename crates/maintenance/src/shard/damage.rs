//! Relinks and repairs the chunks in a shard's damage rows. A row is removed once its chunk is
//! whole or deleted, so `status` counts it until then.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use groupstore_index::maintenance::{ChunkDamage, DamageChange, DamageCounts, Query};
use groupstore_runtime::warn_rate_limited;
use groupstore_types::{ChunkOwner, Location, ShardId};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::context::Context;
use crate::domains::list_misplaced_fragments;
use crate::error::{MaintenanceError, Result};
use crate::rebuild::Exclusion;
use crate::relink::{ExaminedChunk, RelinkOutcome};
use crate::verify::{Defect, Readability, count_spare_fragments};

pub const MAX_CONCURRENT_CHUNKS: usize = 32;
/// The pause after a page in which nothing changed.
const POLLS_PER_IDLE_PAGE: u32 = 8;

/// What one attempt left of a chunk's damage.
struct RepairOutcome {
    /// `None` if the row can be removed.
    spare_count: Option<i8>,
    is_unreadable: bool,
}

/// `counts` follows the shard's counts, so an idle shard gets no further query.
pub async fn repair_damaged_chunks(
    context: &Context,
    shard_id: ShardId,
    mut counts: watch::Receiver<DamageCounts>,
) {
    let poll_interval = context.options.poll_interval;
    let has_new_rows = |counts: &DamageCounts| counts.contains_key(&None);
    let mut last_owner = None;
    while counts.wait_for(|counts| !counts.is_empty()).await.is_ok() {
        // Chunks with new found fragments go first: many of them cannot be read until their turn.
        let skips_examined = has_new_rows(&counts.borrow());
        let result = repair_page(context, shard_id, &mut last_owner, skips_examined).await;
        if let Err(error) = &result {
            warn_rate_limited!(%shard_id, %error, "cannot repair the damaged chunks");
        }
        if result.is_err() || last_owner.is_none() {
            sleep(poll_interval).await;
        } else if matches!(result, Ok(false)) && !skips_examined {
            let pause = poll_interval * POLLS_PER_IDLE_PAGE;
            timeout(pause, async { counts.wait_for(has_new_rows).await.is_ok() }).await.ok();
        }
    }
}

/// Processes the rows after `last_owner`, which it advances. Returns whether any row changed.
async fn repair_page(
    context: &Context,
    shard_id: ShardId,
    last_owner: &mut Option<ChunkOwner>,
    skips_examined: bool,
) -> Result<bool> {
    let query = Query::ListDamage { after: last_owner.take() };
    let mut rows: Vec<ChunkDamage> = context.index.run_query(shard_id, query).await?;
    *last_owner = rows.last().map(|row| row.owner.clone());
    rows.retain(|row| !skips_examined || row.spare_count.is_none());
    if rows.iter().any(|row| !row.found.is_empty()) {
        context.wait_for_current_map().await?;
    }
    let repairs = stream::iter(rows)
        .map(|row| async move { repair_row(context, &row).await.map(|outcome| (row, outcome)) });
    let outcomes: Vec<_> = repairs.buffered(MAX_CONCURRENT_CHUNKS).try_collect().await?;

    let mut changes = Vec::new();
    let mut owners_by_unreadability = BTreeMap::<_, Vec<_>>::new();
    for (row, RepairOutcome { spare_count, is_unreadable }) in outcomes {
        let found_count = row.found.len();
        let change = match spare_count {
            None => DamageChange::Remove { found_count },
            Some(_) if spare_count == row.spare_count => continue,
            Some(spare_count) => DamageChange::Update { found_count, spare_count },
        };
        if is_unreadable || spare_count.is_none_or(|count| count >= 0) {
            owners_by_unreadability.entry(is_unreadable).or_default().push(row.owner.clone());
        }
        changes.push((row.owner, change));
    }
    for (is_unreadable, owners) in owners_by_unreadability {
        context.set_unreadable(owners, is_unreadable).await?;
    }
    let has_changes = !changes.is_empty();
    context.change_damage(shard_id, changes).await?;
    Ok(has_changes)
}

/// A failure to write is recorded and leaves the row, so that one chunk blocks no other.
async fn repair_row(context: &Context, row: &ChunkDamage) -> Result<RepairOutcome> {
    const RESOLVED: RepairOutcome = RepairOutcome { spare_count: None, is_unreadable: false };
    let owner = &row.owner;
    let record_error = |error: MaintenanceError| context.record_repair_error(owner, &error);
    if row.spare_count == Some(-1) && row.found.is_empty() && !context.is_chunk_used(owner).await? {
        return Ok(RESOLVED);
    }
    // Such a row may stay for long, and the heads alone usually show that nothing has changed.
    if row.spare_count == Some(-1)
        && row.found.is_empty()
        && let Some(chunk) = context.index.find_chunk(owner).await?
        && let readability = context.assess_chunk(owner, &chunk).await?
        && readability != Readability::Readable
    {
        let is_unreadable = readability == Readability::Unreadable;
        return Ok(RepairOutcome { spare_count: row.spare_count, is_unreadable });
    }
    let mut examined = context.examine_chunk(owner).await?;
    if let Some(current) = &examined {
        let result = context.relink_chunk(owner, current, &row.found).await;
        // A relocation that failed may have met a concurrent one, which changed the chunk too.
        if matches!(result.map_err(record_error), Ok(RelinkOutcome::Relinked) | Err(())) {
            examined = context.examine_chunk(owner).await?;
        }
    }
    let Some(ExaminedChunk { chunk, mut defects }) = examined else { return Ok(RESOLVED) };
    let map = context.get_map();
    let readability = Readability::from_defects(&chunk, &defects, &map);
    let mut misplaced =
        list_misplaced_fragments(&chunk, &map, |location| defects.contains_key(location));
    let is_confirmed = |defect: &Defect| defect.is_confirmed();
    if readability == Readability::Readable {
        let needs_rebuild = |location: &Location| {
            defects.get(location).is_some_and(is_confirmed) || misplaced.contains(location)
        };
        match context.repair_chunk(owner, chunk.clone(), needs_rebuild, Exclusion::None).await {
            Ok(()) => {
                defects.retain(|_, defect| !is_confirmed(defect));
                misplaced.clear();
            }
            Err(error) => record_error(error),
        }
    }
    // A fragment on a node that is down is left to the evacuation, unless a found one may replace it.
    let has_unused_fragment =
        row.found.iter().any(|fragment| !chunk.locations.contains(&fragment.location));
    if misplaced.is_empty()
        && !defects.values().any(|defect| is_confirmed(defect) || has_unused_fragment)
    {
        return Ok(RESOLVED);
    }
    Ok(RepairOutcome {
        spare_count: Some(count_spare_fragments(&chunk, defects.len(), misplaced.len())),
        is_unreadable: readability == Readability::Unreadable,
    })
}
