//! The undelete of a prefix, which can be interrupted and repeated, and the buckets' counts.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures::{StreamExt, TryStreamExt, stream};
use groupstore_controller::catalog::Bucket;
use groupstore_index::erasure::MAX_PREFIX_LENGTH;
use groupstore_index::protocol::{KeyVersion, Mutation, Receipt, Rejection, UndeleteCounts};
use groupstore_index::queries::ListRestorable;
use groupstore_index::rows::{RequestIdentity, Usage};
use groupstore_index::scan::{PrefixScan, RestorableVersion};
use groupstore_types::{BucketId, ObjectKey, RequestId, ShardId, Versioning};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::time::{Instant, sleep};

use super::{RequestScope, WriteRequest, compute_digest};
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
    /// Also restores the versions that may not have been current at that time. Set it before the ID.
    pub restores_uncertain: bool,
    /// The same in every attempt of a client's request.
    id: Option<RequestId>,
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
            Ok(Self {
                bucket_id: bucket.id,
                bucket_name,
                prefix,
                at_unix_ms,
                is_dry_run,
                restores_uncertain: false,
                id: None,
            })
        }
    }

    /// Makes the requests with `client_id` and the same parameters restore each key at most once,
    /// and none after one of them has finished.
    pub fn set_client_id(&mut self, client_id: impl Serialize) {
        let scope = ("undelete", client_id, &self.bucket_name, &self.prefix, self.at_unix_ms);
        let digest = match self.restores_uncertain {
            true => compute_digest(&(scope, "restores_uncertain")),
            false => compute_digest(&scope),
        };
        self.id = (!self.is_dry_run).then_some(RequestId(digest));
    }

    /// The request under which the counts are recorded, in the shard of the prefix.
    fn create_record_request(&self) -> Option<(WriteRequest, RequestIdentity)> {
        let object = ObjectKey { bucket_id: self.bucket_id, key: self.prefix.clone() };
        let request = WriteRequest::new(object, self.id?);
        let identity = request.create_identity(RequestScope::CopyObject, "undelete");
        Some((request, identity))
    }
}

/// The JSON document of a finished undelete.
#[derive(Serialize)]
pub struct UndeleteReport {
    bucket: String,
    prefix: String,
    at: String,
    is_dry_run: bool,
    #[serde(flatten)]
    counts: UndeleteCounts,
}

#[derive(Debug, Default, Clone)]
pub struct UndeleteProgress {
    pub finished_shard_count: usize,
    pub counts: UndeleteCounts,
    /// The versions that the latest step restored.
    pub last_restored: Vec<KeyVersion>,
    /// The versions that the latest step left, because they may not have been current at that time.
    pub last_uncertain: Vec<KeyVersion>,
}

fn extract_counts(receipt: Receipt) -> Result<UndeleteCounts, GatewayError> {
    match receipt {
        Receipt::Undeleted(counts) => Ok(counts),
        _ => Err(Rejection::RequestIdReused.into()),
    }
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
        let counts = match self.find_recorded_counts(&request).await? {
            Some(counts) => counts,
            None => {
                let reporter = ProgressReporter::new(on_progress);
                let shard_ids = self.index().list_shards();
                scan_shards(shard_ids, |id| self.undelete_shard(id, &request, &reporter)).await?;
                self.record_counts(&request, reporter.get_progress().counts).await?
            }
        };
        let UndeleteRequest { bucket_name: bucket, prefix, at_unix_ms, is_dry_run, .. } = request;
        let at = humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(at_unix_ms))
            .to_string();
        Ok(UndeleteReport { bucket, prefix, at, is_dry_run, counts })
    }

    /// Returns `None` unless an attempt of `request` has finished.
    pub async fn find_recorded_counts(
        &self,
        request: &UndeleteRequest,
    ) -> Result<Option<UndeleteCounts>, GatewayError> {
        let Some((request, identity)) = request.create_record_request() else { return Ok(None) };
        let find = || async {
            self.find_outcome(&RequestContext::start_now(), &request.object, identity).await
        };
        retry_refusals(find).await?.map(|outcome| extract_counts(outcome?)).transpose()
    }

    /// Returns the counts of the attempt that finished first.
    async fn record_counts(
        &self,
        request: &UndeleteRequest,
        counts: UndeleteCounts,
    ) -> Result<UndeleteCounts, GatewayError> {
        let Some((request, identity)) = request.create_record_request() else { return Ok(counts) };
        let commit = || async {
            let mutation = Mutation::Confirm(Receipt::Undeleted(counts));
            let context = &RequestContext::start_now();
            self.commit_mutation(context, request.clone(), identity, mutation).await
        };
        extract_counts(retry_refusals(commit).await?)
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
            let page = retry_refusals(|| async {
                let now_unix_ms = self.environment().system.get_unix_time_ms();
                let query = ListRestorable { scan: scan.clone(), at_unix_ms, now_unix_ms };
                Ok(self.index().query(shard_id, query, create_deadline()).await?)
            })
            .await?;
            // The page may show the writes that followed the response to a concurrent attempt.
            if !page.items.is_empty() && self.find_recorded_counts(request).await?.is_some() {
                break;
            }
            next_cursor = page.next_cursor;
            let (found, uncertain): (Vec<_>, Vec<_>) = page
                .items
                .into_iter()
                .partition(|item| item.is_certain || request.restores_uncertain);
            let found_count = found.len() as u64;
            let restored: Vec<_> = stream::iter(found)
                .map(|RestorableVersion { version, .. }| async move {
                    let is_restored = is_dry_run || self.restore_version(request, &version).await?;
                    Ok::<_, GatewayError>(is_restored.then_some(version))
                })
                .buffered(MAX_CONCURRENT_RESTORES_PER_SHARD)
                .try_filter_map(|version| std::future::ready(Ok(version)))
                .try_collect()
                .await?;
            reporter.update_progress(|progress| {
                progress.counts.restored_count += restored.len() as u64;
                progress.counts.missing_count += found_count - restored.len() as u64;
                progress.counts.uncertain_count += uncertain.len() as u64;
                progress.last_uncertain = uncertain.into_iter().map(|item| item.version).collect();
                progress.finished_shard_count += usize::from(next_cursor.is_none());
                progress.last_restored = restored;
            });
        }
        Ok(())
    }

    /// Returns false if the version no longer exists.
    async fn restore_version(
        &self,
        undelete: &UndeleteRequest,
        version: &KeyVersion,
    ) -> Result<bool, GatewayError> {
        let object = ObjectKey { bucket_id: undelete.bucket_id, key: version.key.clone() };
        let id = match undelete.id {
            Some(id) => compute_digest(&(id, &version.key)),
            None => self.environment().generate_bytes(),
        };
        let request = WriteRequest::new(object, RequestId(id));
        let restore = || async {
            let mutation = Mutation::RestoreVersion(version.version_id);
            let context = &RequestContext::start_now();
            self.commit_bodiless(context, request.clone(), RequestScope::CopyObject, mutation).await
        };
        match retry_refusals(restore).await {
            // With `RequestIdReused`, an earlier attempt selected another version, which is gone.
            Err(GatewayError::Rejected(
                Rejection::NoSuchVersion | Rejection::DeleteMarker | Rejection::RequestIdReused,
            )) => Ok(false),
            result => result.map(|_| true),
        }
    }
}

/// An error cancels the other scans. It is returned once their commands can no longer be appended
/// to a log, so that none of them replaces a write that starts after it.
async fn scan_shards<F: Future<Output = Result<(), GatewayError>>>(
    shard_ids: impl Iterator<Item = ShardId>,
    scan_shard: impl Fn(ShardId) -> F,
) -> Result<(), GatewayError> {
    let shard_ids = stream::iter(shard_ids).map(Ok);
    let result = shard_ids.try_for_each_concurrent(MAX_CONCURRENT_SHARDS, scan_shard).await;
    if result.is_err() {
        tokio::time::sleep_until(create_deadline()).await;
    }
    result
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

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn error_follows_the_deadlines_of_the_cancelled_commands() {
    let command_deadline = Mutex::new(None);
    let scan_shard = |shard_id: ShardId| {
        let command_deadline = &command_deadline;
        async move {
            if shard_id == ShardId(0) {
                *command_deadline.lock() = Some(create_deadline());
                std::future::pending::<()>().await;
            }
            Err(Rejection::BucketFenced.into())
        }
    };
    assert!(scan_shards([0, 1].map(ShardId).into_iter(), scan_shard).await.is_err());
    assert!(Instant::now() >= command_deadline.lock().unwrap());
}
