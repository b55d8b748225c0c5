//! Refuses uploads to the buckets that have reached their quotas.
//!
//! Usage is the sum over all shards, so no shard can decide, and an upload never waits for one.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use groupstore_controller::catalog::{Bucket, Quota};
use groupstore_index::rows::Usage;
use groupstore_object_store::{Catalog, ObjectStore};
use groupstore_runtime::warn_rate_limited;
use groupstore_s3_protocol::{S3Result, s3_error};
use groupstore_types::BucketId;
use parking_lot::RwLock;
use tokio::time::sleep;

const REFRESH_INTERVAL: Duration = Duration::from_secs(1);

/// The latest known usage of each bucket.
#[derive(Default)]
pub struct QuotaMonitor(RwLock<BTreeMap<BucketId, Usage>>);

impl QuotaMonitor {
    pub fn start(objects: Arc<ObjectStore>, catalog: Weak<Catalog>) -> Arc<Self> {
        let monitor = Arc::new(Self::default());
        tokio::spawn(monitor.clone().refresh_periodically(objects, catalog));
        monitor
    }

    /// Sends no query while no bucket that this gateway has used has a quota.
    async fn refresh_periodically(
        self: Arc<Self>,
        objects: Arc<ObjectStore>,
        catalog: Weak<Catalog>,
    ) {
        while let Some(has_quota) = catalog.upgrade().map(|catalog| catalog.has_cached_quota()) {
            if has_quota {
                match objects.get_usage().await {
                    Ok(usage) => *self.0.write() = usage.unwrap_or_default(),
                    Err(error) => warn_rate_limited!(%error, "quotas use outdated usage"),
                }
            } else {
                self.0.write().clear();
            }
            sleep(REFRESH_INTERVAL).await;
        }
    }

    pub fn check_bucket(&self, bucket: &Bucket) -> S3Result {
        let quota = bucket.settings.quota;
        if quota == Quota::default() {
            return Ok(());
        }
        let usage = self.0.read().get(&bucket.id).copied().unwrap_or_default();
        let check_limit = |count: u64, limit: Option<u64>, unit: &str| match limit {
            Some(limit) if count >= limit => {
                Err(s3_error!(QuotaExceeded, "The bucket has reached its quota of {limit} {unit}."))
            }
            _ => Ok(()),
        };
        check_limit(
            usage.object_count + usage.noncurrent_count,
            quota.max_version_count,
            "versions",
        )?;
        check_limit(usage.byte_count + usage.noncurrent_byte_count, quota.max_byte_count, "bytes")
    }
}
