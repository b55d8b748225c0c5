//! Background work: cleanup tasks, interrupted bucket deletions and lifecycle rules.
//!
//! Invariant: every step is idempotent and is decided at apply, so any number of workers may
//! run, pause or stop at any point.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, join3};
use groupstore_consensus::protocol::GetStatus;
use groupstore_consensus::store::SpaceLevel;
use groupstore_controller::catalog::{Bucket, DAY_MS, Expiration, LifecycleRule};
use groupstore_controller::{ClusterMap, MapWatch, Role};
use groupstore_index::get_shard_group_id;
use groupstore_index::protocol::{
    Command, ExpiredPage, ExpiredQuery, ListQuery, Receipt, Rejection,
};
use groupstore_index::queries::ListCleanupTasks;
use groupstore_index::rows::{CleanupKind, UploadSummary};
use groupstore_runtime::problems::{clear_problem, raise_problem};
use groupstore_types::{BucketId, NodeId, ObjectKey, RequestId, ShardId};
use tokio::time::{Instant, sleep};

use crate::{Catalog, GatewayError, ObjectStore, WriteRequest, get_deadline};

/// Longer than the slowest accepted client needs for one chunk.
const OPEN_BLOB_TIMEOUT: Duration = Duration::from_hours(6);

/// The day and the rules of each bucket's latest complete lifecycle pass.
type LifecyclePasses = BTreeMap<BucketId, (u64, Vec<LifecycleRule>)>;

pub struct CleanupWorker {
    pub objects: Arc<ObjectStore>,
    pub catalog: Catalog,
    /// The pause between passes. A bucket deletion that two passes see is cancelled.
    pub interval: Duration,
    /// How long an upload may go without new data before it is aborted.
    pub upload_timeout: Duration,
    /// How long the chunks of a deleted large object stay readable.
    pub download_grace: Duration,
}

/// Reports a periodic task as a problem while all its passes fail.
struct TaskMonitor {
    task: &'static str,
    failing_since: Option<Instant>,
}

impl TaskMonitor {
    const PROBLEM_NAME: &str = "background_task_failing";
    /// Longer than a failover or a restart.
    const PROBLEM_DELAY: Duration = Duration::from_secs(60);

    fn new(task: &'static str) -> Self {
        Self { task, failing_since: None }
    }

    fn record_result(&mut self, result: Result<(), GatewayError>) {
        let task = self.task;
        let Err(error) = result else {
            self.failing_since = None;
            return clear_problem(Self::PROBLEM_NAME, task);
        };
        tracing::warn!(task, %error, "a background task failed and will be retried");
        if self.failing_since.get_or_insert_with(Instant::now).elapsed() >= Self::PROBLEM_DELAY {
            raise_problem(Self::PROBLEM_NAME, task, format!("{task} keeps failing: {error}"));
        }
    }
}

/// Another gateway has taken the task over.
impl Drop for TaskMonitor {
    fn drop(&mut self) {
        clear_problem(Self::PROBLEM_NAME, self.task);
    }
}

impl CleanupWorker {
    /// Works while `node_id` is the live gateway with the lowest ID.
    pub async fn run_when_first(self, node_id: NodeId, mut maps: MapWatch) {
        let is_first = |map: &Arc<ClusterMap>| {
            let first = map.nodes.iter().find(|(_, node)| node.role == Role::Gateway && node.is_up);
            first.is_none_or(|(first_id, _)| *first_id == node_id)
        };
        let current_maps = maps.clone();
        while maps.wait_for(is_first).await.is_ok() {
            tokio::select! {
                biased;
                result = maps.wait_for(|map| !is_first(map)) => if result.is_err() { return },
                () = self.run_forever(&current_maps) => {}
            }
        }
    }

    async fn run_forever(&self, maps: &MapWatch) {
        let resume_deletions = async {
            let mut stalled_attempts = Vec::new();
            let mut monitor = TaskMonitor::new("bucket deletion");
            loop {
                sleep(self.interval).await;
                let result = self.objects.resume_deletions(&self.catalog, &stalled_attempts).await;
                monitor.record_result(result.map(|attempts| stalled_attempts = attempts));
            }
        };
        let clean_shards = async {
            let mut monitor = TaskMonitor::new("the cleanup of uploads and deleted objects");
            loop {
                sleep(self.interval).await;
                monitor.record_result(self.visit_shards(|id| self.clean_shard(id)).await);
            }
        };
        let apply_lifecycle = async {
            let mut passes = LifecyclePasses::new();
            let mut monitor = TaskMonitor::new("expiry by lifecycle rules");
            loop {
                sleep(self.interval).await;
                let map = maps.borrow().clone();
                monitor.record_result(self.apply_lifecycle(&map, &mut passes).await);
            }
        };
        join3(resume_deletions, clean_shards, apply_lifecycle).await.0
    }

    /// One shard's failure does not stop the others.
    async fn visit_shards<F: Future<Output = Result<(), GatewayError>>>(
        &self,
        visit: impl Fn(ShardId) -> F,
    ) -> Result<(), GatewayError> {
        join_all(self.objects.index().list_shards().map(visit)).await.into_iter().collect()
    }

    async fn clean_shard(&self, shard_id: ShardId) -> Result<(), GatewayError> {
        let index = self.objects.index();
        // A full shard may get no other command, and request records expire only at a command.
        if index.groups().get_space_level(get_shard_group_id(shard_id)) > SpaceLevel::Normal {
            let command = Command::Clean { keys: Vec::new(), min_age_ms: 0 };
            index.run_command(shard_id, &command, get_deadline()).await??;
        }
        for (kind, min_age) in [
            (CleanupKind::OpenBlob, self.upload_timeout.min(OPEN_BLOB_TIMEOUT)),
            (CleanupKind::OpenUpload, self.upload_timeout),
            (CleanupKind::Unreferenced, self.download_grace),
        ] {
            let min_age_ms = min_age.as_millis() as u64;
            loop {
                let keys = index.query(shard_id, ListCleanupTasks(kind), get_deadline()).await?;
                if keys.is_empty() {
                    break;
                }
                let command = Command::Clean { keys, min_age_ms };
                if index.run_command(shard_id, &command, get_deadline()).await?? == Receipt::Done {
                    break;
                }
            }
        }
        Ok(())
    }

    /// Scans a bucket once per UTC day, and whenever its rules change.
    async fn apply_lifecycle(
        &self,
        map: &ClusterMap,
        passes: &mut LifecyclePasses,
    ) -> Result<(), GatewayError> {
        let mut buckets = self.catalog.list_buckets().await?;
        buckets.retain(|bucket| bucket.has_lifecycle_rules);
        passes.retain(|id, _| buckets.iter().any(|bucket| bucket.id == *id));
        if buckets.is_empty() {
            return Ok(());
        }
        let Some(now_unix_ms) = self.fetch_confirmed_time(map).await else {
            tracing::warn!("lifecycle rules wait, because too few index nodes answer");
            return Ok(());
        };
        // One bucket's failure does not stop the others.
        let mut result = Ok(());
        for bucket in buckets {
            result = result.and(self.scan_bucket(&bucket.name, now_unix_ms, passes).await);
        }
        result
    }

    /// A time that has passed even if one machine's clock is fast, and that machine runs both this
    /// gateway and an index node.
    async fn fetch_confirmed_time(&self, map: &ClusterMap) -> Option<u64> {
        let (client, deadline) = (self.objects.index().groups().rpc_client(), get_deadline());
        let nodes: Vec<_> = map.list_nodes(Role::Index).collect();
        let calls: Vec<_> = (nodes.iter().filter(|(_, node)| node.is_up))
            .map(|(_, node)| client.call(&node.address, &GetStatus, deadline))
            .collect();
        let answers = join_all(calls).await.into_iter().flatten();
        let mut times: Vec<_> = answers.map(|status| status.unix_time_ms).collect();
        times.sort();
        let own_time = client.environment().system.get_unix_time_ms();
        match times[..] {
            [] => None,
            [time] => (nodes.len() == 1).then_some(time.min(own_time)),
            _ => Some(times[(times.len() - 1) / 2]),
        }
    }

    async fn scan_bucket(
        &self,
        name: &str,
        now_unix_ms: u64,
        passes: &mut LifecyclePasses,
    ) -> Result<(), GatewayError> {
        let Some(bucket) = self.catalog.fetch_bucket(name).await? else { return Ok(()) };
        let pass = (now_unix_ms / DAY_MS, bucket.lifecycle_rules.clone());
        if passes.get(&bucket.id) != Some(&pass) {
            for rule in bucket.lifecycle_rules.iter().filter(|rule| rule.is_enabled) {
                let scan = RuleScan { worker: self, bucket: &bucket, rule, now_unix_ms };
                scan.abort_uploads().await?;
                self.visit_shards(|shard_id| scan.expire_objects(shard_id)).await?;
            }
            passes.insert(bucket.id, pass);
        }
        Ok(())
    }
}

struct RuleScan<'a> {
    worker: &'a CleanupWorker,
    bucket: &'a Bucket,
    rule: &'a LifecycleRule,
    now_unix_ms: u64,
}

impl RuleScan<'_> {
    /// A scan can take hours, and must stop when its rule is removed.
    async fn is_rule_current(&self) -> Result<bool, GatewayError> {
        let bucket = self.worker.catalog.fetch_bucket(&self.bucket.name).await?;
        Ok(bucket.is_some_and(|bucket| bucket.lifecycle_rules.contains(self.rule)))
    }

    async fn expire_objects(&self, shard_id: ShardId) -> Result<(), GatewayError> {
        let Some(expiration) = self.rule.expiration else { return Ok(()) };
        let (index, bucket_id) = (self.worker.objects.index(), self.bucket.id);
        let cutoff_unix_ms = expiration.compute_cutoff(self.now_unix_ms);
        let not_before_unix_ms = self.now_unix_ms / DAY_MS * DAY_MS;
        let mut next_key = (cutoff_unix_ms > 0).then(String::new);
        while let Some(start_key) = next_key {
            let prefix = self.rule.prefix.clone();
            let query = ExpiredQuery { bucket_id, prefix, start_key, cutoff_unix_ms };
            let ExpiredPage { keys, next_start_key } =
                index.query(shard_id, query, get_deadline()).await?;
            if !keys.is_empty() {
                let deadline = get_deadline();
                if !self.is_rule_current().await? {
                    break;
                }
                let command =
                    Command::ExpireObjects { bucket_id, keys, cutoff_unix_ms, not_before_unix_ms };
                index.run_command(shard_id, &command, deadline).await??;
            }
            next_key = next_start_key;
        }
        Ok(())
    }

    async fn abort_uploads(&self) -> Result<(), GatewayError> {
        let Some(days) = self.rule.abort_upload_days else { return Ok(()) };
        let (objects, bucket_id) = (&self.worker.objects, self.bucket.id);
        let cutoff_unix_ms = Expiration::Days(days).compute_cutoff(self.now_unix_ms);
        let mut query = ListQuery::new(bucket_id, &self.rule.prefix, 256);
        while self.is_rule_current().await? {
            let page = objects.list_items::<UploadSummary>(query.clone()).await?;
            let Some(last) = page.items.last() else { break };
            query.start = last.get_successor();
            let aborts = page.items.into_iter().filter_map(|item| {
                let upload =
                    item.summary.filter(|upload| upload.created_unix_ms < cutoff_unix_ms)?;
                let request_id = RequestId(objects.environment().generate_bytes());
                let request =
                    WriteRequest::new(ObjectKey { bucket_id, key: item.name }, request_id);
                Some(objects.abort_upload(request, upload.upload_id))
            });
            for result in join_all(aborts).await {
                if !matches!(result, Err(GatewayError::Rejected(Rejection::NoSuchUpload))) {
                    result?;
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use groupstore_runtime::problems::list_problems;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_task_is_a_problem_from_a_minute_of_failures_until_it_succeeds() {
        let is_reported = || list_problems().iter().any(|text| text.starts_with("example keeps"));
        let mut monitor = TaskMonitor::new("example");
        monitor.record_result(Err(GatewayError::ObjectReplaced));
        assert!(!is_reported());
        sleep(TaskMonitor::PROBLEM_DELAY).await;
        monitor.record_result(Err(GatewayError::ObjectReplaced));
        assert!(is_reported());
        monitor.record_result(Ok(()));
        assert!(!is_reported());
    }
}
