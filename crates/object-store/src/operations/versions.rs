//! An operator's operations on all versions under a prefix, and the buckets' counts.
//!
//! Each can be interrupted and repeated.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use groupstore_index::erasure::{ErasureId, ErasureRecord, ErasureStep, GetErasure};
use groupstore_index::protocol::{
    Command, KeyVersion, ListPage, ListQuery, Mutation, Query, Receipt, Rejection,
};
use groupstore_index::queries::{ListPrefixTasks, ListRestorable};
use groupstore_index::rows::{Usage, VersionSummary};
use groupstore_index::scan::PrefixScan;
use groupstore_types::{BucketId, ObjectKey, RequestId, ShardId};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::time::{Instant, sleep};

use super::{RequestScope, WriteRequest};
use crate::{ErrorClass, GatewayError, ObjectStore, get_deadline};

const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const MAX_CONCURRENT_SHARDS: usize = 8;
const MAX_CONCURRENT_RESTORES_PER_SHARD: usize = 32;
const MAX_VERSIONS_PER_COMMAND: usize = 256;

#[derive(Debug, Clone)]
pub struct UndeleteRequest {
    pub bucket_id: BucketId,
    pub prefix: String,
    pub at_unix_ms: u64,
    pub is_dry_run: bool,
}

#[derive(Debug, Default, Clone, Serialize)]
pub struct UndeleteProgress {
    pub finished_shard_count: usize,
    /// In a dry run, the objects that would be restored.
    pub restored_count: u64,
    /// The versions that were removed for good while the undelete ran.
    pub missing_count: u64,
    /// The versions that the latest step restored.
    #[serde(skip)]
    pub last_restored: Vec<KeyVersion>,
}

#[derive(Debug, Default, Clone, Serialize)]
pub struct EraseProgress {
    pub finished_shard_count: usize,
    /// The versions and delete markers that this run has found.
    pub version_count: u64,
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
    pub async fn get_usage(&self) -> Result<Option<BTreeMap<BucketId, Usage>>, GatewayError> {
        Ok(self.index().fetch_usage(get_deadline()).await?)
    }

    /// Makes each object that was current at `at_unix_ms` current again, as a new version that shares
    /// its bytes. Removes nothing, so a key that had no object at that time stays as it is.
    pub async fn undelete_prefix(
        &self,
        request: UndeleteRequest,
        on_progress: impl FnMut(&UndeleteProgress),
    ) -> Result<UndeleteProgress, GatewayError> {
        let reporter = ProgressReporter::new(on_progress);
        self.scan_shards(|shard_id| self.undelete_shard(shard_id, &request, &reporter)).await?;
        Ok(reporter.get_progress())
    }

    fn compute_erasure_id(&self, bucket_id: BucketId, prefix: &str) -> ErasureId {
        let scope = [&bucket_id.0.to_be_bytes(), prefix.as_bytes()].concat();
        let digest = self.index().groups().rpc_client().secret().derive_erasure_id(&scope);
        ErasureId(*digest.first_chunk().expect("the digest is longer than an ID"))
    }

    /// What all the runs of [`Self::erase_prefix`] for exactly this prefix have removed.
    pub async fn fetch_erasure_record(
        &self,
        bucket_id: BucketId,
        prefix: &str,
    ) -> Result<ErasureRecord, GatewayError> {
        let erasure_id = self.compute_erasure_id(bucket_id, prefix);
        let total = &Mutex::new(ErasureRecord::default());
        self.scan_shards(|shard_id| async move {
            let record = retry_refusals(|| async {
                Ok(self.index().query(shard_id, GetErasure(erasure_id), get_deadline()).await?)
            })
            .await?;
            *total.lock() += record.unwrap_or_default();
            Ok(())
        })
        .await?;
        Ok(*total.lock())
    }

    /// Removes every version, delete marker and upload under `prefix` from the index, without a
    /// download grace. The nodes' next erasure passes then remove the bytes from the disks.
    pub async fn erase_prefix(
        &self,
        bucket_id: BucketId,
        prefix: &str,
        on_progress: impl FnMut(&EraseProgress),
    ) -> Result<(), GatewayError> {
        let reporter = &ProgressReporter::new(on_progress);
        let scan = &PrefixScan { bucket_id, prefix: prefix.into(), cursor: Vec::new() };
        self.scan_shards(|shard_id| async move {
            // Removing the latest version first would make a deleted one readable again.
            self.erase_versions(shard_id, scan, |summary| !summary.is_latest, reporter).await?;
            self.erase_versions(shard_id, scan, |_| true, reporter).await?;
            self.run_prefix_tasks(shard_id, scan).await?;
            reporter.update_progress(|progress| progress.finished_shard_count += 1);
            Ok(())
        })
        .await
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
        let &UndeleteRequest { bucket_id, ref prefix, at_unix_ms, is_dry_run } = request;
        let mut next_cursor = Some(Vec::new());
        while let Some(cursor) = next_cursor {
            let scan = PrefixScan { bucket_id, prefix: prefix.clone(), cursor };
            let query = &ListRestorable { scan, at_unix_ms };
            let page = retry_refusals(|| async {
                Ok(self.index().query(shard_id, query.clone(), get_deadline()).await?)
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
        let restore = || {
            let mutation = Mutation::RestoreVersion(version.version_id);
            self.commit_bodiless(request.clone(), RequestScope::CopyObject, mutation)
        };
        match retry_refusals(restore).await {
            Err(GatewayError::Rejected(Rejection::NoSuchVersion | Rejection::DeleteMarker)) => {
                Ok(false)
            }
            result => result.map(|_| true),
        }
    }

    async fn erase_versions(
        &self,
        shard_id: ShardId,
        &PrefixScan { bucket_id, ref prefix, .. }: &PrefixScan,
        is_selected: impl Fn(&VersionSummary) -> bool,
        reporter: &ProgressReporter<EraseProgress, impl FnMut(&EraseProgress)>,
    ) -> Result<(), GatewayError> {
        let erasure_id = self.compute_erasure_id(bucket_id, prefix);
        let mut list_query = ListQuery::new(bucket_id, prefix, MAX_VERSIONS_PER_COMMAND);
        loop {
            let query = &Query::ListVersions(list_query.clone());
            let page: ListPage<VersionSummary> = retry_refusals(|| async {
                let page: Result<_, Rejection> =
                    self.index().run_query(shard_id, query, get_deadline()).await?;
                Ok(page?)
            })
            .await?;
            let Some(last) = page.items.last() else { return Ok(()) };
            list_query.start = last.get_successor();
            let versions = Vec::from_iter(page.items.into_iter().filter_map(|item| {
                let version_id = item.summary.filter(&is_selected)?.version.id;
                Some(KeyVersion { key: item.name, version_id })
            }));
            if versions.is_empty() {
                continue;
            }
            let version_count = versions.len() as u64;
            let step = ErasureStep::RemoveVersions { bucket_id, versions };
            let command = Command::Erase { erasure_id, step };
            retry_refusals(|| self.commit_command(shard_id, &command, get_deadline())).await?;
            reporter.update_progress(|progress| progress.version_count += version_count);
        }
    }

    /// Aborts the uploads under the prefix, and removes their parts and all unreferenced blobs.
    async fn run_prefix_tasks(
        &self,
        shard_id: ShardId,
        scan: &PrefixScan,
    ) -> Result<(), GatewayError> {
        // An aborted upload leaves a task for its parts, which leaves tasks for their blobs.
        const PASS_COUNT: usize = 3;
        let erasure_id = self.compute_erasure_id(scan.bucket_id, &scan.prefix);
        for _ in 0..PASS_COUNT {
            let mut next_cursor = Some(Vec::new());
            while let Some(cursor) = next_cursor {
                let query = &ListPrefixTasks(PrefixScan { cursor, ..scan.clone() });
                let page = retry_refusals(|| async {
                    Ok(self.index().query(shard_id, query.clone(), get_deadline()).await?)
                })
                .await?;
                next_cursor = page.next_cursor;
                if page.items.is_empty() {
                    continue;
                }
                let command =
                    Command::Erase { erasure_id, step: ErasureStep::FinishTasks(page.items) };
                let run_step = || self.commit_command(shard_id, &command, get_deadline());
                while retry_refusals(run_step).await? == Receipt::CleanupPending {}
            }
        }
        Ok(())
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
