//! Refuses uploads to the buckets that have reached their quotas.
//!
//! Usage is the sum over all shards, so no shard can decide. A gateway reads it periodically. An
//! upload waits for a query only if the usage is unknown, or if this gateway's uploads since the
//! last query may have filled the quota.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use groupstore_controller::catalog::Quota;
use groupstore_index::rows::Usage;
use groupstore_object_store::{Catalog, ObjectStore, RequestContext, RequestScope};
use groupstore_runtime::warn_rate_limited;
use groupstore_s3_protocol::headers::parse_value;
use groupstore_s3_protocol::operation::{AdmissionClass, BodyKind};
use groupstore_s3_protocol::{Operation, S3Error, S3Result, s3_error};
use groupstore_types::BucketId;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout_at};

use super::{Request, RequestResult, Service};
use crate::handlers::parse_part_target;

const REFRESH_INTERVAL: Duration = Duration::from_secs(1);

/// An amount of what a quota limits.
#[derive(Default, Clone, Copy)]
struct QuotaUsage {
    version_count: u64,
    byte_count: u64,
}

impl QuotaUsage {
    fn new(usage: Usage) -> Self {
        Self {
            version_count: usage.object_count + usage.noncurrent_count,
            byte_count: usage.byte_count + usage.noncurrent_byte_count + usage.part_byte_count,
        }
    }

    /// The most that `request` can add. Only its source tells the size of a copy.
    fn estimate_upload(request: &Request) -> Self {
        let has_body = request.operation.get_body_kind() != BodyKind::Empty;
        let length = parse_value(&request.head.headers, "content-length").ok().flatten();
        Self { version_count: 1, byte_count: length.filter(|_| has_body).unwrap_or(u64::MAX) }
    }

    fn add_usage(self, other: Self) -> Self {
        Self {
            version_count: self.version_count.saturating_add(other.version_count),
            byte_count: self.byte_count.saturating_add(other.byte_count),
        }
    }

    fn check_quota(self, quota: Quota) -> S3Result {
        let check_limit = |count: u64, limit: Option<u64>, unit: &str| match limit {
            Some(limit) if count >= limit => {
                Err(s3_error!(QuotaExceeded, "The bucket has reached its quota of {limit} {unit}."))
            }
            _ => Ok(()),
        };
        check_limit(self.version_count, quota.max_version_count, "versions")?;
        check_limit(self.byte_count, quota.max_byte_count, "bytes")
    }
}

#[derive(Default)]
struct MonitorState {
    /// `None` while it is unknown.
    usage: Option<BTreeMap<BucketId, Usage>>,
    /// The uploads that ended after the latest query started.
    recent_uploads: BTreeMap<BucketId, QuotaUsage>,
    /// The uploads that only the running query will report.
    queried_uploads: BTreeMap<BucketId, QuotaUsage>,
    started_query_count: u64,
    /// The value of `started_query_count` when a query last ended. A cancelled one never ends.
    ended_query_number: u64,
    has_query_failed: bool,
}

impl MonitorState {
    fn find_usage(&self, bucket_id: BucketId) -> Option<QuotaUsage> {
        Some(QuotaUsage::new(self.usage.as_ref()?.get(&bucket_id).copied().unwrap_or_default()))
    }

    /// After a failed query, only the periodic one tries again, so no upload waits for a dead shard.
    fn needs_query(&self, bucket_id: BucketId, quota: Quota) -> bool {
        let may_be_outdated = |usage: QuotaUsage| {
            let uploads = [&self.recent_uploads, &self.queried_uploads].into_iter();
            let uploads = uploads.filter_map(|uploads| uploads.get(&bucket_id).copied());
            usage.check_quota(quota).is_ok()
                && uploads.fold(usage, QuotaUsage::add_usage).check_quota(quota).is_err()
        };
        !self.has_query_failed && self.find_usage(bucket_id).is_none_or(may_be_outdated)
    }
}

/// The latest known usage of each bucket.
pub struct QuotaMonitor {
    objects: Arc<ObjectStore>,
    state: Mutex<MonitorState>,
    /// Held during a query, so that all waiting uploads share the next one.
    query_lock: tokio::sync::Mutex<()>,
}

/// Adds an upload to the recent ones when it ends, because it may have committed even if it failed.
pub struct UploadGuard<'a> {
    monitor: &'a QuotaMonitor,
    bucket_id: BucketId,
    max_usage: QuotaUsage,
}

impl Drop for UploadGuard<'_> {
    fn drop(&mut self) {
        let mut state = self.monitor.state.lock();
        let recent = state.recent_uploads.entry(self.bucket_id).or_default();
        *recent = recent.add_usage(self.max_usage);
    }
}

/// Whether an upload gets a recorded outcome, and so adds nothing.
async fn is_duplicate(service: &Service, request: &Request<'_>) -> RequestResult<bool> {
    let scope = match request.operation {
        Operation::CopyObject => RequestScope::CopyObject,
        Operation::CreateMultipartUpload => RequestScope::CreateUpload,
        Operation::UploadPart | Operation::UploadPartCopy => {
            RequestScope::UploadPart(parse_part_target(&request.head.query)?)
        }
        _ => RequestScope::PutObject,
    };
    let write = request.create_write(service)?;
    Ok(service.objects.is_duplicate(request.context, &write, scope).await?)
}

impl QuotaMonitor {
    pub fn start(objects: Arc<ObjectStore>, catalog: Weak<Catalog>) -> Arc<Self> {
        let monitor =
            Arc::new(Self { objects, state: Mutex::default(), query_lock: Default::default() });
        tokio::spawn(monitor.clone().refresh_periodically(catalog));
        monitor
    }

    /// Sends no query while no bucket that this gateway has used has a quota.
    async fn refresh_periodically(self: Arc<Self>, catalog: Weak<Catalog>) {
        while let Some(has_quota) = catalog.upgrade().map(|catalog| catalog.has_cached_quota()) {
            if has_quota {
                self.refresh_usage(&RequestContext::start_now()).await;
            } else {
                let _lock = self.query_lock.lock().await;
                let mut state = self.state.lock();
                // An upload may have cached a bucket with a quota meanwhile.
                if !catalog.upgrade().is_some_and(|catalog| catalog.has_cached_quota()) {
                    let started_query_count = state.started_query_count;
                    *state = MonitorState { started_query_count, ..Default::default() };
                }
            }
            sleep(REFRESH_INTERVAL).await;
        }
    }

    /// Returns after a query that started during the call has ended, or at the deadline.
    async fn refresh_usage(&self, context: &RequestContext) {
        let initial_query_count = self.state.lock().started_query_count;
        let Ok(_lock) = timeout_at(context.get_deadline(), self.query_lock.lock()).await else {
            return;
        };
        {
            let state = &mut *self.state.lock();
            if state.ended_query_number > initial_query_count {
                return;
            }
            state.started_query_count += 1;
            state.queried_uploads = std::mem::take(&mut state.recent_uploads);
        }
        let result = self.objects.get_usage(context).await;
        let mut state = self.state.lock();
        state.ended_query_number = state.started_query_count;
        state.queried_uploads.clear();
        state.has_query_failed = !matches!(result, Ok(Some(_)));
        match result {
            Ok(usage) => state.usage = usage,
            Err(error) => warn_rate_limited!(%error, "quotas use outdated usage"),
        }
    }

    /// Refuses an upload whose bucket has reached its quota, or whose usage is unknown. The guard
    /// must live until the request has ended.
    pub async fn admit_upload(
        &self,
        service: &Service,
        request: &Request<'_>,
    ) -> RequestResult<Option<UploadGuard<'_>>> {
        let adds_data = request.operation.get_admission_class() == AdmissionClass::Upload;
        if !adds_data && request.operation != Operation::CreateMultipartUpload {
            return Ok(None);
        }
        let bucket = request.get_bucket();
        let quota = bucket.settings.quota;
        if quota == Quota::default() {
            return Ok(None);
        }
        if self.state.lock().needs_query(bucket.id, quota) {
            Box::pin(self.refresh_usage(request.context)).await;
        }
        let usage = self.state.lock().find_usage(bucket.id).ok_or_else(|| {
            S3Error::create_refusal(
                "usage_unknown",
                "The usage of the bucket's quota is unknown. Retry.",
            )
        });
        if let Err(error) = usage.and_then(|usage| usage.check_quota(quota)) {
            return match Box::pin(is_duplicate(service, request)).await? {
                true => Ok(None),
                false => Err(error.into()),
            };
        }
        let max_usage = QuotaUsage::estimate_upload(request);
        Ok(adds_data.then(|| UploadGuard { monitor: self, bucket_id: bucket.id, max_usage }))
    }
}
