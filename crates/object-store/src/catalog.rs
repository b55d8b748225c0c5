//! Buckets and access keys, cached from the controller.
//!
//! Absence is never cached: a miss is looked up linearizably. An entry is used only during its
//! [lease](CACHE_LEASE), which the controller's leader or half of the index nodes extend. So requests
//! continue while the controller is unavailable, and stop on a gateway that learns of no changes.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use groupstore_controller::catalog::{
    AccessKey, Bucket, BucketChange, BucketSummary, CACHE_LEASE, Command, Deletion, Query, Quota,
    RecentChanges, RowName, WITNESS_POLL_INTERVAL,
};
use groupstore_controller::{ControllerClient, protocol};
use groupstore_types::{BucketId, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use crate::catalog_cache::Cache;
use crate::{GatewayError, RequestContext};

const REFRESH_INTERVAL: Duration = Duration::from_millis(500);
/// The index nodes are asked once the leader has not answered for this long.
const MAX_LEADER_SILENCE: Duration = Duration::from_millis(600);
/// `create-key` accepts 128 bytes, but an operator may have chosen a longer root key.
const MAX_ACCESS_KEY_LENGTH: usize = 1024;
const MAX_CONCURRENT_REFRESHES: usize = 64;

pub struct Catalog {
    controller: ControllerClient,
    buckets: Cache<Bucket>,
    keys: Cache<AccessKey>,
    /// That of the entries that the latest successful poll found unchanged.
    lease_end: watch::Sender<Instant>,
}

/// Strings and lists take more memory than their encoding.
fn estimate_row_bytes<T: Serialize>(row: &T) -> usize {
    size_of::<T>() + 2 * codec::encode(row).len()
}

/// Includes the parsed policy, which lives as long as the bucket.
fn estimate_bucket_bytes(bucket: &Bucket) -> usize {
    estimate_row_bytes(bucket)
        + size_of_val(&bucket.lifecycle_rules[..])
        + size_of_val(&bucket.cors_rules[..])
        + 8 * bucket.settings.policy.as_ref().map_or(0, String::len)
}

fn is_present(bucket: &Arc<Bucket>) -> bool {
    bucket.deletion != Some(Deletion::Committed)
}

impl Catalog {
    /// Whether the index was recovered, and its operator has not released the reclamation since.
    pub fn is_index_recovered(&self) -> bool {
        let map = self.controller.get_cached_map();
        map.is_some_and(|map| map.has_recovery_hold())
    }

    pub fn new(controller: ControllerClient) -> Self {
        Self {
            controller,
            buckets: Cache::new(RowName::Bucket, estimate_bucket_bytes),
            keys: Cache::new(RowName::AccessKey, estimate_row_bytes),
            lease_end: watch::Sender::new(Instant::now() + CACHE_LEASE),
        }
    }

    /// Limits the cached buckets to about `max_bytes`, and the access keys to as much.
    pub fn with_cache_limit(mut self, max_bytes: usize) -> Self {
        self.buckets.max_bytes = max_bytes;
        self.keys.max_bytes = max_bytes;
        self
    }

    pub fn controller(&self) -> &ControllerClient {
        &self.controller
    }

    /// Whether any bucket that this process has used has a quota.
    pub fn has_cached_quota(&self) -> bool {
        self.buckets.has_value(|bucket| bucket.settings.quota != Quota::default())
    }

    /// After this time, every request needs an answer from the controller's leader.
    pub fn watch_lease_end(&self) -> watch::Receiver<Instant> {
        self.lease_end.subscribe()
    }

    /// May return a deleted bucket. Its shards then answer `Rejection::BucketDeleted`.
    pub async fn find_bucket(
        &self,
        context: &RequestContext,
        name: &str,
    ) -> Result<Option<Arc<Bucket>>, GatewayError> {
        if let Some(bucket) = self.buckets.find_value(name).filter(is_present) {
            return Ok(Some(bucket));
        }
        Box::pin(self.fetch_bucket(context, name)).await
    }

    /// Linearizable.
    pub async fn fetch_bucket(
        &self,
        context: &RequestContext,
        name: &str,
    ) -> Result<Option<Arc<Bucket>>, GatewayError> {
        Ok(self.fetch_entry(context, &self.buckets, name.into()).await?.filter(is_present))
    }

    /// Linearizable. Returns the rows that have changed since the catalog had `after_version`.
    pub(crate) async fn list_changes(
        &self,
        after_version: u64,
    ) -> Result<RecentChanges, GatewayError> {
        self.run_query(&RequestContext::start_now(), Query::ListChanges { after_version }).await
    }

    pub async fn find_key(
        &self,
        context: &RequestContext,
        access_key: &str,
    ) -> Result<Option<Arc<AccessKey>>, GatewayError> {
        if let Some(key) = self.keys.find_value(access_key) {
            return Ok(Some(key));
        }
        // Such queries need no credential, and could fill the controller's queue.
        if access_key.len() > MAX_ACCESS_KEY_LENGTH {
            return Ok(None);
        }
        Box::pin(self.fetch_entry(context, &self.keys, access_key.into())).await
    }

    /// Returns the bucket that has `name`, even if its deletion is committed.
    pub async fn create_bucket(
        &self,
        context: &RequestContext,
        name: String,
    ) -> Result<Bucket, GatewayError> {
        self.run_command(context, Command::CreateBucket { name }).await
    }

    pub async fn change_bucket(
        &self,
        context: &RequestContext,
        name: &str,
        id: BucketId,
        change: BucketChange,
    ) -> Result<Option<Bucket>, GatewayError> {
        self.run_command(context, Command::ChangeBucket { name: name.into(), id, change }).await
    }

    /// Includes buckets whose deletion is committed but unfinished.
    pub async fn list_buckets(
        &self,
        context: &RequestContext,
    ) -> Result<Vec<BucketSummary>, GatewayError> {
        self.run_query(context, Query::ListBuckets).await
    }

    /// Includes the keys that are revoked or expired.
    pub async fn list_keys(
        &self,
        context: &RequestContext,
    ) -> Result<Vec<AccessKey>, GatewayError> {
        self.run_query(context, Query::ListKeys).await
    }

    /// Keeps the cached entries current for as long as the catalog has another owner.
    pub async fn refresh_periodically(self: Arc<Self>) {
        let follow_leader = async {
            while Arc::strong_count(&self) > 1 {
                sleep(REFRESH_INTERVAL).await;
                if let Err(error) = self.poll_leader().await {
                    tracing::warn!(%error, "cannot refresh buckets and access keys");
                }
            }
        };
        tokio::select! {
            biased;
            () = follow_leader => {}
            () = self.follow_witnesses() => {}
        }
    }

    async fn poll_leader(&self) -> Result<(), GatewayError> {
        let start = Instant::now();
        let versions = [self.keys.find_min_version(), self.buckets.find_min_version()];
        let after_version = versions.into_iter().flatten().min().unwrap_or(u64::MAX);
        let changes = self.list_changes(after_version).await?;
        self.apply_changes(&changes, Some(start));
        self.refresh_entries(&self.keys, changes.version).await?;
        self.refresh_entries(&self.buckets, changes.version).await
    }

    /// Asks the index nodes whenever the leader is silent. Never returns.
    async fn follow_witnesses(&self) {
        loop {
            let poll_time = *self.lease_end.borrow() + MAX_LEADER_SILENCE - CACHE_LEASE;
            if Instant::now() < poll_time {
                sleep_until(poll_time).await;
                continue;
            }
            tokio::join!(self.poll_witnesses(), sleep(WITNESS_POLL_INTERVAL));
        }
    }

    async fn poll_witnesses(&self) {
        let start = Instant::now();
        let (witness_count, mut answers) = self.controller.poll_witnesses();
        let mut newest = Arc::<RecentChanges>::default();
        let mut answer_count = 0;
        while let Some(changes) = answers.next().await {
            answer_count += 1;
            newest = std::cmp::max_by_key(newest, changes, |changes| changes.version);
            self.apply_changes(&newest, (2 * answer_count >= witness_count).then_some(start));
        }
    }

    /// Extends the leases if `poll_start` is present.
    fn apply_changes(&self, changes: &RecentChanges, poll_start: Option<Instant>) {
        self.keys.apply_changes(changes, poll_start);
        self.buckets.apply_changes(changes, poll_start);
        if let Some(start) = poll_start {
            self.lease_end.send_modify(|end| *end = (start + CACHE_LEASE).max(*end));
        }
    }

    async fn refresh_entries<T: DeserializeOwned + PartialEq>(
        &self,
        cache: &Cache<T>,
        version: u64,
    ) -> Result<(), GatewayError> {
        let stale_names = cache.list_stale_names(version);
        let refresh = |name| async {
            self.fetch_entry(&RequestContext::start_now(), cache, name).await.map(drop)
        };
        stream::iter(stale_names)
            .map(Ok)
            .try_for_each_concurrent(MAX_CONCURRENT_REFRESHES, refresh)
            .await
    }

    async fn fetch_entry<T: DeserializeOwned + PartialEq>(
        &self,
        context: &RequestContext,
        cache: &Cache<T>,
        name: String,
    ) -> Result<Option<Arc<T>>, GatewayError> {
        let query = match cache.get_row_name(name.clone()) {
            RowName::Bucket(name) => Query::GetBucket(name),
            RowName::AccessKey(access_key) => Query::GetKey(access_key),
        };
        cache.update_entry(name, self.run_query(context, query)).await
    }

    async fn run_command<R: DeserializeOwned>(
        &self,
        context: &RequestContext,
        command: Command,
    ) -> Result<R, GatewayError> {
        let command = protocol::Command::Catalog(command);
        Ok(self.controller.run_command(&command, context.get_deadline()).await?)
    }

    async fn run_query<R: DeserializeOwned>(
        &self,
        context: &RequestContext,
        query: Query,
    ) -> Result<R, GatewayError> {
        let query = protocol::Query::Catalog(query);
        Ok(self.controller.run_query(&query, context.get_deadline()).await?)
    }
}
