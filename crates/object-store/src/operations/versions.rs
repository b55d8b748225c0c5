//! The undelete of a prefix, which can be interrupted and repeated, and the buckets' counts.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures::{StreamExt, TryStreamExt, stream};
use groupstore_controller::catalog::Bucket;
use groupstore_index::erasure::MAX_PREFIX_LENGTH;
use groupstore_index::protocol::{KeyVersion, Mutation, Rejection};
use groupstore_index::queries::ListRestorable;
use groupstore_index::rows::Usage;
use groupstore_index::scan::PrefixScan;
use groupstore_types::{BucketId, ObjectKey, RequestId, ShardId, Versioning};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::time::{Instant, sleep};

use super::{RequestScope, WriteRequest};
use crate::{ErrorClass, GatewayError, ObjectStore, RequestContext, create_deadline};

const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const MAX_CONCURRENT_SHARDS: usize = 8;
const MAX_CONCURRENT_RESTORES_PER_SHARD: usize = 32;

#[derive(Debug, thiserror::Error)]
pub enum UndeleteError {
    #[error("at={} is in the future; give it in UTC", humantime::format_rfc3339(*.0))]
    FutureTime(SystemTime),
    #[error("bucket={0:?} has no older versions, because versioning was never enabled")]
    Unversioned(String),
    #[error("the prefix exceeds {MAX_PREFIX_LENGTH} bytes")]
    PrefixTooLong,
    #[error("the prefix is matched literally; omit the final *")]
    Wildcard,
}

#[derive(Debug, Clone)]
pub struct UndeleteRequest {
    bucket_id: BucketId,
    bucket_name: String,
    prefix: String,
    at_unix_ms: u64,
    is_dry_run: bool,
}

impl UndeleteRequest {
    pub fn new(
        bucket: &Bucket,
        prefix: String,
        at: SystemTime,
        now: SystemTime,
        is_dry_run: bool,
    ) -> Result<Self, UndeleteError> {
        let bucket_name = bucket.name.clone();
        let [at_unix_ms, now_unix_ms] = [at, now]
            .map(|time| time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64);
        if at_unix_ms > now_unix_ms {
            Err(UndeleteError::FutureTime(at))
        } else if bucket.settings.versioning == Versioning::Unversioned {
            Err(UndeleteError::Unversioned(bucket_name))
        } else if prefix.len() > MAX_PREFIX_LENGTH {
            Err(UndeleteError::PrefixTooLong)
        } else if prefix.ends_with('*') {
            Err(UndeleteError::Wildcard)
        } else {
            Ok(Self { bucket_id: bucket.id, bucket_name, prefix, at_unix_ms, is_dry_run })
        }
    }
}

/// The JSON document of a finished undelete.
#[derive(Serialize)]
pub struct UndeleteReport {
    bucket: String,
    prefix: String,
    at: String,
    is_dry_run: bool,
    restored_count: u64,
    missing_count: u64,
}

#[derive(Debug, Default, Clone)]
pub struct UndeleteProgress {
    pub finished_shard_count: usize,
    /// In a dry run, the objects that would be restored.
    pub restored_count: u64,
    /// The versions that were removed for good while the undelete ran.
    pub missing_count: u64,
    /// The versions that the latest step restored.
    pub last_restored: Vec<KeyVersion>,
}

/// Progress that the scans of several shards share.
struct ProgressReporter<P, F>(Mutex<(P, F)>);

impl<P: Default + Clone, F: FnMut(&P)> ProgressReporter<P, F> {
    fn new(on_progress: F) -> Self {
        Self(Mutex::new((P::default(), on_progress)))
    }

    fn update_progress(&self, update: impl FnOnce(&mut P)) {
        let (progress, on_progress) = &mut *self.0.lock();
        update(progress);
        on_progress(progress);
    }

    fn get_progress(&self) -> P {
        self.0.lock().0.clone()
    }
}

impl ObjectStore {
    /// The counts of each bucket that has had an object, or `None` while a shard is still counting
    /// the rows of format 1 or 2.
    pub async fn get_usage(
        &self,
        context: &RequestContext,
    ) -> Result<Option<BTreeMap<BucketId, Usage>>, GatewayError> {
        Ok(self.index().fetch_usage(context.get_deadline()).await?)
    }

    /// Makes each object that was current at `at_unix_ms` current again, as a new version that shares
    /// its bytes. Removes nothing, so a key that had no object at that time stays as it is.
    pub async fn undelete_prefix(
        &self,
        request: UndeleteRequest,
        on_progress: impl FnMut(&UndeleteProgress),
    ) -> Result<UndeleteReport, GatewayError> {
        let reporter = ProgressReporter::new(on_progress);
        self.scan_shards(|shard_id| self.undelete_shard(shard_id, &request, &reporter)).await?;
        let UndeleteProgress { restored_count, missing_count, .. } = reporter.get_progress();
        let UndeleteRequest { bucket_name: bucket, prefix, at_unix_ms, is_dry_run, .. } = request;
        let at = humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(at_unix_ms))
            .to_string();
        Ok(UndeleteReport { bucket, prefix, at, is_dry_run, restored_count, missing_count })
    }

    async fn scan_shards<F: Future<Output = Result<(), GatewayError>>>(
        &self,
        scan_shard: impl Fn(ShardId) -> F,
    ) -> Result<(), GatewayError> {
        let shard_ids = stream::iter(self.index().list_shards()).map(Ok);
        shard_ids.try_for_each_concurrent(MAX_CONCURRENT_SHARDS, scan_shard).await
    }

    async fn undelete_shard(
        &self,
        shard_id: ShardId,
        request: &UndeleteRequest,
        reporter: &ProgressReporter<UndeleteProgress, impl FnMut(&UndeleteProgress)>,
    ) -> Result<(), GatewayError> {
        let &UndeleteRequest { bucket_id, ref prefix, at_unix_ms, is_dry_run, .. } = request;
        let mut next_cursor = Some(Vec::new());
        while let Some(cursor) = next_cursor {
            let scan = PrefixScan { bucket_id, prefix: prefix.clone(), cursor };
            let query = &ListRestorable { scan, at_unix_ms };
            let page = retry_refusals(|| async {
                Ok(self.index().query(shard_id, query.clone(), create_deadline()).await?)
            })
            .await?;
            next_cursor = page.next_cursor;
            let found_count = page.items.len() as u64;
            let restored: Vec<_> = stream::iter(page.items)
                .map(|version| async move {
                    let is_restored =
                        is_dry_run || self.restore_version(bucket_id, &version).await?;
                    Ok::<_, GatewayError>(is_restored.then_some(version))
                })
                .buffered(MAX_CONCURRENT_RESTORES_PER_SHARD)
                .try_filter_map(|version| std::future::ready(Ok(version)))
                .try_collect()
                .await?;
            reporter.update_progress(|progress| {
                progress.restored_count += restored.len() as u64;
                progress.missing_count += found_count - restored.len() as u64;
                progress.finished_shard_count += usize::from(next_cursor.is_none());
                progress.last_restored = restored;
            });
        }
        Ok(())
    }

    /// Returns false if the version no longer exists.
    async fn restore_version(
        &self,
        bucket_id: BucketId,
        version: &KeyVersion,
    ) -> Result<bool, GatewayError> {
        let object = ObjectKey { bucket_id, key: version.key.clone() };
        let request = WriteRequest::new(object, RequestId(self.environment().generate_bytes()));
        let restore = || async {
            let mutation = Mutation::RestoreVersion(version.version_id);
            let context = &RequestContext::start_now();
            self.commit_bodiless(context, request.clone(), RequestScope::CopyObject, mutation).await
        };
        match retry_refusals(restore).await {
            Err(GatewayError::Rejected(Rejection::NoSuchVersion | Rejection::DeleteMarker)) => {
                Ok(false)
            }
            result => result.map(|_| true),
        }
    }
}

/// Lets a long operation outlast a failover or a spike of load.
async fn retry_refusals<T, F: Future<Output = Result<T, GatewayError>>>(
    attempt: impl Fn() -> F,
) -> Result<T, GatewayError> {
    let deadline = Instant::now() + RETRY_TIMEOUT;
    loop {
        match attempt().await {
            Err(error)
                if matches!(error.classify(), ErrorClass::Refused(_))
                    && Instant::now() < deadline =>
            {
                sleep(RETRY_INTERVAL).await
            }
            result => return result,
        }
    }
}
