//! Removes the rows of buckets that do not exist. A recovery leaves them if it undoes a bucket's
//! creation in the controller, or the deletion of its objects in a shard.
//!
//! Invariant: a bucket is created before its rows, and its ID is never reused. So a row is an orphan
//! if a later read of the catalog lacks its bucket.

use std::collections::{BTreeMap, BTreeSet};

use groupstore_controller::ControllerClient;
use groupstore_controller::catalog::{self, BucketSummary, Deletion};
use groupstore_controller::protocol::Query;
use groupstore_index::IndexClient;
use groupstore_index::protocol::Command;
use groupstore_index::reconciliation::{self, DescribeBuckets, ListOrphans, Orphan, OrphanPage};
use groupstore_index::rows::BucketState;
use groupstore_types::{BucketId, ShardId};

use crate::{Error, compute_deadline};

async fn fetch_bucket_ids(controller: &ControllerClient) -> Result<BTreeSet<BucketId>, Error> {
    let query = Query::Catalog(catalog::Query::ListBuckets);
    let mut buckets: Vec<BucketSummary> = controller.run_query(&query, compute_deadline()).await?;
    buckets.retain(|bucket| bucket.deletion != Some(Deletion::Committed));
    Ok(buckets.iter().map(|bucket| bucket.id).collect())
}

/// Passes each page of orphans to `visit`.
async fn visit_orphans(
    controller: &ControllerClient,
    index: &IndexClient,
    mut visit: impl AsyncFnMut(ShardId, Vec<Orphan>) -> Result<(), Error>,
) -> Result<(), Error> {
    let mut bucket_ids = fetch_bucket_ids(controller).await?;
    for shard_id in index.list_shards() {
        let mut next_cursor = Some(Vec::new());
        while let Some(cursor) = next_cursor {
            let query = ListOrphans { bucket_ids: bucket_ids.clone(), cursor };
            let OrphanPage { mut orphans, next_cursor: cursor } =
                index.query(shard_id, query, compute_deadline()).await?;
            next_cursor = cursor;
            if orphans.is_empty() {
                continue;
            }
            bucket_ids = fetch_bucket_ids(controller).await?;
            orphans.retain(|orphan| !bucket_ids.contains(&orphan.object.bucket_id));
            visit(shard_id, orphans).await?;
        }
    }
    Ok(())
}

/// Counts, by bucket, the orphans that no client is known to have deleted. A tombstone in any shard
/// shows that the bucket was empty and was then deleted.
pub async fn count_orphans(
    controller: &ControllerClient,
    index: &IndexClient,
) -> Result<BTreeMap<BucketId, usize>, Error> {
    let mut counts = BTreeMap::new();
    visit_orphans(controller, index, async |_, orphans| {
        for orphan in orphans {
            *counts.entry(orphan.object.bucket_id).or_default() += 1;
        }
        Ok(())
    })
    .await?;
    for shard_id in index.list_shards() {
        if !counts.is_empty() {
            let query = DescribeBuckets(counts.keys().copied().collect());
            let buckets = index.query(shard_id, query, compute_deadline()).await?;
            counts.retain(|bucket_id, _| !buckets.deleted_ids.contains(bucket_id));
        }
    }
    Ok(counts)
}

/// Returns the number of removed versions, delete markers and uploads. Can be repeated.
pub async fn remove_orphans(
    controller: &ControllerClient,
    index: &IndexClient,
) -> Result<usize, Error> {
    let mut removed_count = 0;
    visit_orphans(controller, index, async |shard_id, orphans| {
        removed_count += orphans.len();
        let deleted_ids = BTreeSet::from_iter(orphans.iter().map(|orphan| orphan.object.bucket_id));
        let tombstones = (deleted_ids.into_iter())
            .map(|bucket_id| Command::AdvanceBucket { bucket_id, state: BucketState::Deleted });
        let removal = Command::Reconciliation(reconciliation::Command::RemoveOrphans(orphans));
        for command in tombstones.chain([removal]) {
            index.run_command(shard_id, &command, compute_deadline()).await??;
        }
        Ok(())
    })
    .await?;
    Ok(removed_count)
}
