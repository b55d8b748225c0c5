//! Repairs the buckets that the shards know in a later state than a recovered catalog does.
//!
//! A deletion or a change of versioning reaches the catalog before any shard. So if a shard has one
//! that a later read of the catalog lacks, a recovery has undone it there. No step removes an object.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use groupstore_controller::catalog::BucketChange;
use groupstore_index::protocol::Command;
use groupstore_index::reconciliation::{self, BucketVersioning, DescribeBuckets};
use groupstore_types::Versioning;

use crate::{Catalog, GatewayError, ObjectStore, RequestContext, create_deadline};

impl ObjectStore {
    /// Makes each bucket of the catalog usable in every shard, with one versioning state.
    pub async fn reconcile_buckets(&self, catalog: &Catalog) -> Result<(), GatewayError> {
        let index = self.index();
        let summaries = catalog.list_buckets(&RequestContext::start_now()).await?;
        let query = DescribeBuckets(summaries.iter().map(|summary| summary.id).collect());
        let queries =
            index.list_shards().map(|id| index.query(id, query.clone(), create_deadline()));
        let shards = try_join_all(queries).await?;
        let mut latest_states = BTreeMap::new();
        for state in shards.iter().flat_map(|shard| &shard.versioned_buckets) {
            let latest = latest_states.entry(state.bucket_id).or_insert(state);
            *latest = std::cmp::max_by_key(*latest, state, |state| state.revision);
        }

        let mut revivals = Vec::new();
        let mut adoptions = Vec::new();
        for summary in &summaries {
            let bucket_id = summary.id;
            let has_tombstone = shards.iter().any(|shard| shard.deleted_ids.contains(&bucket_id));
            let versioning = latest_states.get(&bucket_id).map(|state| state.versioning);
            if (has_tombstone || versioning.is_some())
                && let Some(bucket) =
                    catalog.fetch_bucket(&RequestContext::start_now(), &summary.name).await?
                && bucket.id == bucket_id
                && (has_tombstone || bucket.settings.versioning == Versioning::Unversioned)
            {
                tracing::warn!(
                    bucket.name,
                    has_tombstone,
                    "a shard is ahead of the bucket's catalog row"
                );
                adoptions.push((summary, versioning.unwrap_or(Versioning::Unversioned)));
                let (revision, versioning) = (bucket.settings.revision, bucket.settings.versioning);
                revivals.push(BucketVersioning { bucket_id, revision, versioning });
            }
        }
        for (shard_id, shard) in index.list_shards().zip(&shards) {
            let mut buckets = revivals.clone();
            buckets.retain(|bucket| shard.deleted_ids.contains(&bucket.bucket_id));
            if !buckets.is_empty() {
                let expected_count = shard.revival_count;
                let command = reconciliation::Command::ReviveBuckets { expected_count, buckets };
                let command = Command::Reconciliation(command);
                index.run_command(shard_id, &command, create_deadline()).await??;
            }
        }
        for (summary, versioning) in adoptions {
            let context = &RequestContext::start_now();
            let change = BucketChange::AdoptVersioning(versioning);
            if let Some(bucket) =
                catalog.change_bucket(context, &summary.name, summary.id, change).await?
            {
                self.install_settings(context, catalog, &bucket).await?;
            }
        }
        Ok(())
    }
}
