//! Buckets and access keys, cached from the controller.
//!
//! Absence is never cached: a miss is looked up linearizably. An entry is replaced or removed only
//! on the controller's answer, so requests continue while the controller is unavailable.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use groupstore_controller::catalog::{
    AccessKey, Bucket, BucketChange, BucketSummary, Command, Deletion, Query, Quota,
};
use groupstore_controller::{ControllerClient, RECOVERY_HOLD_REASON, protocol};
use groupstore_types::BucketId;
use parking_lot::RwLock;
use serde::de::DeserializeOwned;
use tokio::time::sleep;

use crate::{GatewayError, RequestContext};

const REFRESH_INTERVAL: Duration = Duration::from_millis(500);
const MAX_CONCURRENT_REFRESHES: usize = 64;

struct CacheEntry<T> {
    /// The catalog's version at which `value` was read.
    version: u64,
    value: Arc<T>,
}

struct Cache<T> {
    entries: RwLock<BTreeMap<String, CacheEntry<T>>>,
    create_query: fn(String) -> Query,
}

impl<T> Cache<T> {
    /// Stores the result of `query` unless a concurrent query stored a newer one, so a delayed
    /// answer cannot restore a revoked key. A recovered controller may have a lower version.
    async fn update_entry(
        &self,
        name: String,
        query: impl Future<Output = Result<(u64, Option<Arc<T>>), GatewayError>>,
    ) -> Result<Option<Arc<T>>, GatewayError> {
        let initial_version = self.entries.read().get(&name).map(|entry| entry.version);
        let (version, value) = query.await?;
        let mut entries = self.entries.write();
        let cached_version = entries.get(&name).map(|entry| entry.version);
        if cached_version == initial_version || cached_version <= Some(version) {
            match &value {
                Some(value) => entries.insert(name, CacheEntry { version, value: value.clone() }),
                None => entries.remove(&name),
            };
        }
        Ok(value)
    }
}

pub struct Catalog {
    controller: ControllerClient,
    buckets: Cache<Bucket>,
    keys: Cache<AccessKey>,
    /// Whether the buckets that [`Self::create_bucket`] creates have a public access block.
    pub blocks_new_buckets: bool,
}

fn is_present(bucket: &Arc<Bucket>) -> bool {
    bucket.deletion != Some(Deletion::Committed)
}

impl Catalog {
    /// Whether the index was recovered, and its operator has not released the reclamation since.
    pub fn is_index_recovered(&self) -> bool {
        let map = self.controller.get_cached_map();
        map.is_some_and(|map| map.reclamation_hold.as_deref() == Some(RECOVERY_HOLD_REASON))
    }

    pub fn new(controller: ControllerClient) -> Self {
        Self {
            controller,
            buckets: Cache { entries: RwLock::default(), create_query: Query::GetBucket },
            keys: Cache { entries: RwLock::default(), create_query: Query::GetKey },
            blocks_new_buckets: true,
        }
    }

    pub fn controller(&self) -> &ControllerClient {
        &self.controller
    }

    /// Whether any bucket that this process has used has a quota.
    pub fn has_cached_quota(&self) -> bool {
        let entries = self.buckets.entries.read();
        entries.values().any(|entry| entry.value.settings.quota != Quota::default())
    }

    /// May return a deleted bucket. Its shards then answer `Rejection::BucketDeleted`.
    pub async fn find_bucket(
        &self,
        context: &RequestContext,
        name: &str,
    ) -> Result<Option<Arc<Bucket>>, GatewayError> {
        if let Some(CacheEntry { value: bucket, .. }) = self.buckets.entries.read().get(name)
            && is_present(bucket)
        {
            return Ok(Some(bucket.clone()));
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

    pub async fn find_key(
        &self,
        context: &RequestContext,
        access_key: &str,
    ) -> Result<Option<Arc<AccessKey>>, GatewayError> {
        if let Some(CacheEntry { value: key, .. }) = self.keys.entries.read().get(access_key) {
            return Ok(Some(key.clone()));
        }
        Box::pin(self.fetch_entry(context, &self.keys, access_key.into())).await
    }

    /// Returns the bucket that has `name`, even if its deletion is committed.
    pub async fn create_bucket(
        &self,
        context: &RequestContext,
        name: String,
    ) -> Result<Bucket, GatewayError> {
        let command = match self.blocks_new_buckets {
            true => Command::CreateBucket { name },
            false => Command::CreateBucketWithoutBlock { name },
        };
        self.run_command(context, command).await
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
        while Arc::strong_count(&self) > 1 {
            sleep(REFRESH_INTERVAL).await;
            let refresh = async {
                let version =
                    self.run_query(&RequestContext::start_now(), Query::GetVersion).await?;
                self.refresh_entries(&self.keys, version).await?;
                self.refresh_entries(&self.buckets, version).await
            };
            if let Err(error) = refresh.await {
                tracing::warn!(%error, "cannot refresh buckets and access keys");
            }
        }
    }

    async fn refresh_entries<T: DeserializeOwned>(
        &self,
        cache: &Cache<T>,
        version: u64,
    ) -> Result<(), GatewayError> {
        let stale_names: Vec<_> = (cache.entries.read().iter())
            .filter(|(_, entry)| entry.version != version)
            .map(|(name, _)| name.clone())
            .collect();
        let refresh = |name| async {
            self.fetch_entry(&RequestContext::start_now(), cache, name).await.map(drop)
        };
        stream::iter(stale_names)
            .map(Ok)
            .try_for_each_concurrent(MAX_CONCURRENT_REFRESHES, refresh)
            .await
    }

    async fn fetch_entry<T: DeserializeOwned>(
        &self,
        context: &RequestContext,
        cache: &Cache<T>,
        name: String,
    ) -> Result<Option<Arc<T>>, GatewayError> {
        let query = self.run_query(context, (cache.create_query)(name.clone()));
        cache.update_entry(name, query).await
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

#[cfg(test)]
#[tokio::test]
async fn delayed_answer_does_not_replace_a_newer_entry() {
    let cache = Cache { entries: RwLock::default(), create_query: Query::GetKey };
    let create_answer = async |version| Ok((version, Some(Arc::new(()))));
    let delayed_query = async {
        cache.update_entry("key".into(), create_answer(2)).await?;
        create_answer(1).await
    };
    cache.update_entry("key".into(), delayed_query).await.unwrap();
    assert_eq!(cache.entries.read()["key"].version, 2);
    cache.update_entry("key".into(), create_answer(1)).await.unwrap();
    assert_eq!(cache.entries.read()["key"].version, 1);
}
