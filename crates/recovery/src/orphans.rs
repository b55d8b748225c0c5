//! Removes the rows of buckets that do not exist. A recovery leaves them if it undoes a bucket's
//! creation in the controller, or the deletion of its objects in a shard.
//!
//! Invariant: a bucket is created before its rows, and its ID is never reused. So a row is an orphan
//! if a later read of the catalog lacks its bucket.

use std::collections::BTreeSet;

use groupstore_controller::ControllerClient;
use groupstore_controller::catalog::{self, BucketSummary, Deletion};
use groupstore_controller::protocol::Query;
use groupstore_index::IndexClient;
use groupstore_index::protocol::Command;
use groupstore_index::reconciliation::{self, ListOrphans, OrphanPage};
use groupstore_index::rows::BucketState;
use groupstore_types::BucketId;

use crate::{Error, compute_deadline};

async fn fetch_bucket_ids(controller: &ControllerClient) -> Result<BTreeSet<BucketId>, Error> {
    let query = Query::Catalog(catalog::Query::ListBuckets);
    let mut buckets: Vec<BucketSummary> = controller.run_query(&query, compute_deadline()).await?;
    buckets.retain(|bucket| bucket.deletion != Some(Deletion::Committed));
    Ok(buckets.iter().map(|bucket| bucket.id).collect())
}

/// Returns the number of removed versions, delete markers and uploads. Can be repeated.
pub async fn remove_orphans(
    controller: &ControllerClient,
    index: &IndexClient,
) -> Result<usize, Error> {
    let mut bucket_ids = fetch_bucket_ids(controller).await?;
    let mut removed_count = 0;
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
            removed_count += orphans.len();
            let deleted_ids =
                BTreeSet::from_iter(orphans.iter().map(|orphan| orphan.object.bucket_id));
            let tombstones = (deleted_ids.into_iter())
                .map(|bucket_id| Command::AdvanceBucket { bucket_id, state: BucketState::Deleted });
            let removal = Command::Reconciliation(reconciliation::Command::RemoveOrphans(orphans));
            for command in tombstones.chain([removal]) {
                index.run_command(shard_id, &command, compute_deadline()).await??;
            }
        }
    }
    Ok(removed_count)
}
