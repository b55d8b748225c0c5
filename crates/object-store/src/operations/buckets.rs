//! CreateBucket, DeleteBucket, and the settings of which every shard has a copy.
//!
//! A deletion fences every shard, checks that all are empty, and lets the controller decide.
//! Invariant: a name is freed only after every shard has the old ID's tombstone, so a gateway
//! with a stale ID never reports absence. The cleanup worker resumes an interrupted deletion.

use futures::future::{join_all, try_join_all};
use groupstore_controller::catalog::{
    Bucket, BucketChange, BucketCreation, BucketSettings, CreationResult, Deletion, RequestOutcome,
};
use groupstore_index::protocol::{Command, ListPage, ListQuery, Rejection};
use groupstore_index::queries::ListBucketFences;
use groupstore_index::rows::{BucketState, VersionSummary};
use groupstore_types::{BucketId, RequestId};

use crate::{Catalog, GatewayError, ObjectStore, RequestContext};

#[derive(Debug, PartialEq, Eq)]
pub enum DeletionResult {
    Deleted,
    NotEmpty,
    /// Another attempt of the request deleted the bucket that had the name then.
    Duplicate,
    /// Another attempt of the request found no bucket.
    NoSuchBucket,
}

impl From<RequestOutcome> for DeletionResult {
    fn from(outcome: RequestOutcome) -> Self {
        match outcome {
            RequestOutcome::Applied => Self::Duplicate,
            RequestOutcome::BucketNotEmpty => Self::NotEmpty,
            RequestOutcome::NoSuchBucket => Self::NoSuchBucket,
        }
    }
}

impl ObjectStore {
    /// A conflict is never with a deleted bucket, whose deletion this finishes.
    pub async fn create_bucket(
        &self,
        context: &RequestContext,
        catalog: &Catalog,
        creation: &BucketCreation,
    ) -> Result<CreationResult, GatewayError> {
        loop {
            match catalog.create_bucket_once(context, creation.clone()).await? {
                CreationResult::Conflict(bucket)
                    if bucket.deletion == Some(Deletion::Committed) =>
                {
                    self.finish_deletion(context, catalog, &bucket.name, bucket.id).await?
                }
                result => return Ok(result),
            }
        }
    }

    /// Fails with [`Rejection::BucketDeleted`] if the bucket does not exist.
    pub async fn delete_bucket(
        &self,
        context: &RequestContext,
        catalog: &Catalog,
        name: &str,
        request_id: RequestId,
    ) -> Result<DeletionResult, GatewayError> {
        let id = catalog.fetch_bucket(context, name).await?.ok_or(Rejection::BucketDeleted)?.id;
        // A fence refuses writes, so a bucket that has objects must not get one.
        if !self.is_bucket_empty(context, id).await? {
            let outcome = RequestOutcome::BucketNotEmpty;
            return Ok(catalog.record_request(context, request_id, outcome).await?.into());
        }
        let change_once =
            |change| catalog.change_bucket_once(context, request_id, name, id, change);
        let bucket = match change_once(BucketChange::BeginDeletion).await? {
            Ok(bucket) => bucket,
            Err(outcome) => return Ok(outcome.into()),
        };
        let Some(Deletion::Tentative { attempt }) = bucket.and_then(|bucket| bucket.deletion)
        else {
            return Err(Rejection::BucketDeleted.into());
        };
        let fence_and_check = async {
            self.advance_shards(
                context,
                id,
                BucketState::Deleting { attempt, is_cancelled: false },
            )
            .await?;
            self.is_bucket_empty(context, id).await
        };
        let is_empty = fence_and_check.await;
        let decision = match is_empty {
            Ok(true) => change_once(BucketChange::DecideDeletion { attempt, is_empty: true })
                .await?
                .map(drop),
            _ => Ok(()),
        };
        let is_deleted = self.end_attempt(context, catalog, name, id, attempt).await?;
        if let Err(outcome) = decision {
            Ok(outcome.into())
        } else if is_deleted {
            catalog.record_request(context, request_id, RequestOutcome::Applied).await?;
            Ok(DeletionResult::Deleted)
        } else if is_empty? {
            // Another attempt superseded this one.
            Err(Rejection::BucketFenced.into())
        } else {
            let outcome = RequestOutcome::BucketNotEmpty;
            Ok(catalog.record_request(context, request_id, outcome).await?.into())
        }
    }

    /// Cancels `attempt` unless it has committed, and returns whether the bucket is deleted.
    async fn end_attempt(
        &self,
        context: &RequestContext,
        catalog: &Catalog,
        name: &str,
        id: BucketId,
        attempt: u32,
    ) -> Result<bool, GatewayError> {
        let change = BucketChange::DecideDeletion { attempt, is_empty: false };
        let bucket = catalog.change_bucket(context, name, id, change).await?;
        let is_deleted = bucket.is_none_or(|bucket| bucket.deletion == Some(Deletion::Committed));
        if is_deleted {
            self.finish_deletion(context, catalog, name, id).await?;
        } else {
            self.advance_shards(context, id, BucketState::Deleting { attempt, is_cancelled: true })
                .await?;
        }
        Ok(is_deleted)
    }

    async fn finish_deletion(
        &self,
        context: &RequestContext,
        catalog: &Catalog,
        name: &str,
        id: BucketId,
    ) -> Result<(), GatewayError> {
        self.advance_shards(context, id, BucketState::Deleted).await?;
        catalog.change_bucket(context, name, id, BucketChange::FinishDeletion).await.map(drop)
    }

    /// Returns once every shard has the versioning state of `bucket`, or a newer one.
    pub async fn install_settings(
        &self,
        context: &RequestContext,
        catalog: &Catalog,
        bucket: &Bucket,
    ) -> Result<(), GatewayError> {
        if bucket.settings.is_installed() {
            return Ok(());
        }
        let BucketSettings { revision, versioning, .. } = bucket.settings;
        self.run_on_all_shards(
            context,
            Command::ConfigureBucket { bucket_id: bucket.id, revision, versioning },
        )
        .await?;
        let change = BucketChange::MarkInstalled { revision };
        catalog.change_bucket(context, &bucket.name, bucket.id, change).await.map(drop)
    }

    /// Finishes committed deletions and interrupted changes of settings, cancels
    /// `stalled_attempts`, and lifts the fences of attempts that have ended. Returns the attempts that are still tentative.
    pub async fn resume_deletions(
        &self,
        catalog: &Catalog,
        stalled_attempts: &[u32],
    ) -> Result<Vec<u32>, GatewayError> {
        let index = self.index();
        let context = &RequestContext::start_now();
        let queries =
            index.list_shards().map(|id| index.query(id, ListBucketFences, context.get_deadline()));
        // Read first: an attempt that has a fence began before the catalog is read.
        let mut fences: Vec<(BucketId, u32)> = try_join_all(queries).await?.concat();
        let mut tentative_attempts = Vec::new();
        for bucket in catalog.list_buckets(context).await? {
            let context = &RequestContext::start_now();
            let name = &bucket.name;
            let id = bucket.id;
            if bucket.needs_installation
                && let Some(bucket) = catalog.fetch_bucket(context, name).await?
            {
                self.install_settings(context, catalog, &bucket).await?;
            }
            match bucket.deletion {
                None => continue,
                Some(Deletion::Committed) => {
                    self.finish_deletion(context, catalog, name, id).await?
                }
                Some(Deletion::Tentative { attempt }) if stalled_attempts.contains(&attempt) => {
                    self.end_attempt(context, catalog, name, id, attempt).await?;
                }
                Some(Deletion::Tentative { attempt }) => tentative_attempts.push(attempt),
            }
            fences.retain(|(fenced_id, _)| *fenced_id != id);
        }
        fences.sort();
        fences.dedup();
        for (id, attempt) in fences {
            let context = &RequestContext::start_now();
            self.advance_shards(context, id, BucketState::Deleting { attempt, is_cancelled: true })
                .await?;
        }
        Ok(tentative_attempts)
    }

    async fn is_bucket_empty(
        &self,
        context: &RequestContext,
        bucket_id: BucketId,
    ) -> Result<bool, GatewayError> {
        let page: ListPage<VersionSummary> =
            self.list_items(context, ListQuery::new(bucket_id, "", 1)).await?;
        Ok(page.items.is_empty())
    }

    async fn advance_shards(
        &self,
        context: &RequestContext,
        bucket_id: BucketId,
        state: BucketState,
    ) -> Result<(), GatewayError> {
        self.run_on_all_shards(context, Command::AdvanceBucket { bucket_id, state }).await
    }

    /// One shard's failure does not keep `command` from the others.
    async fn run_on_all_shards(
        &self,
        context: &RequestContext,
        command: Command,
    ) -> Result<(), GatewayError> {
        let index = self.index();
        let commands =
            index.list_shards().map(|id| index.run_command(id, &command, context.get_deadline()));
        for outcome in join_all(commands).await {
            outcome??;
        }
        Ok(())
    }
}
