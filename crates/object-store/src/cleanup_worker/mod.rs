//! Background work: cleanup tasks, interrupted bucket changes, lifecycle rules and the count of old rows.
//!
//! Invariant: every step is idempotent and is decided at apply, so any number of workers may
//! run, pause or stop at any point.

mod downloads;
mod lifecycle;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, join5};
use groupstore_consensus::store::SpaceLevel;
use groupstore_controller::{ClusterMap, MapWatch, Role};
use groupstore_index::get_raft_group_id;
use groupstore_index::protocol::{Command, Receipt};
use groupstore_index::queries::{GetUsage, ListCleanupTasks};
use groupstore_index::rows::CleanupKind;
use groupstore_runtime::problems::{clear_problem, raise_problem};
use groupstore_types::{BlobId, NodeId, ShardId};
use tokio::time::{Instant, sleep};

use self::downloads::DownloadLists;
use self::lifecycle::LifecycleScanner;
use crate::{Catalog, GatewayError, ObjectStore, create_deadline};

/// Longer than the slowest accepted client needs for one chunk.
const OPEN_BLOB_TIMEOUT: Duration = Duration::from_hours(6);
/// A shard's cleanup skips at most this many blobs for their downloads. It is half of one listing of
/// tasks, so downloads cannot keep the tasks behind theirs from running.
const MAX_SKIPPED_TASK_COUNT: usize = 128;
/// Between two commands that count old rows, for each shard of the cluster. All shards together then
/// count at most 200,000 rows per second, which takes a tenth of a core for each replica.
const COUNT_PAUSE_PER_SHARD: Duration = Duration::from_millis(5);

pub struct CleanupWorker {
    pub objects: Arc<ObjectStore>,
    pub catalog: Catalog,
    /// The pause between passes. A bucket deletion that two passes see is cancelled.
    pub interval: Duration,
    /// How long an upload may go without new data before it is aborted.
    pub upload_timeout: Duration,
    /// How long the chunks of a deleted large object stay readable, unless a download still reads them.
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
            let mut lists = DownloadLists::default();
            let client = self.objects.index().groups().rpc_client();
            loop {
                sleep(self.interval).await;
                let map = maps.borrow().clone();
                // The other half of the grace is for this pass, and for calls that fail.
                let read_blob_ids =
                    lists.refresh_lists(client, &map, self.download_grace / 2).await;
                let clean_shard = |shard_id| self.clean_shard(shard_id, &read_blob_ids);
                monitor.record_result(visit_shards(&self.objects, clean_shard).await);
            }
        };
        let apply_lifecycle = async {
            let mut scanner = LifecycleScanner::new(&self.objects, &self.catalog);
            let mut monitor = TaskMonitor::new("expiry by lifecycle rules");
            loop {
                sleep(self.interval).await;
                let map = maps.borrow().clone();
                monitor.record_result(scanner.scan_buckets(&map).await);
            }
        };
        let count_objects = async {
            let mut monitor = TaskMonitor::new("the count of old objects");
            loop {
                let result = visit_shards(&self.objects, |id| self.count_objects(id)).await;
                if result.is_ok() {
                    break;
                }
                monitor.record_result(result);
                sleep(self.interval).await;
            }
        };
        let reconcile_buckets = async {
            let mut reconciled_map: Option<Arc<ClusterMap>> = None;
            let mut monitor = TaskMonitor::new("the comparison of buckets with the shards");
            loop {
                let map = maps.borrow().clone();
                if reconciled_map.as_ref().is_none_or(|earlier| map.is_recovered_since(earlier)) {
                    let result = self.objects.reconcile_buckets(&self.catalog).await;
                    monitor.record_result(result.map(|()| reconciled_map = Some(map)));
                }
                sleep(self.interval).await;
            }
        };
        join5(resume_deletions, clean_shards, apply_lifecycle, count_objects, reconcile_buckets)
            .await
            .0
    }

    /// Adds the object rows of formats 1 and 2 to their buckets' counts.
    async fn count_objects(&self, shard_id: ShardId) -> Result<(), GatewayError> {
        let index = self.objects.index();
        let pause = COUNT_PAUSE_PER_SHARD * index.list_shards().count() as u32;
        if index.query(shard_id, GetUsage, create_deadline()).await?.is_none() {
            let count_rows =
                || index.run_command(shard_id, &Command::CountObjects, create_deadline());
            while count_rows().await?? == Receipt::CleanupPending {
                sleep(pause).await;
            }
        }
        Ok(())
    }

    async fn clean_shard(
        &self,
        shard_id: ShardId,
        read_blob_ids: &BTreeSet<BlobId>,
    ) -> Result<(), GatewayError> {
        let index = self.objects.index();
        // A full shard may get no other command, and request records expire only at a command.
        if index.groups().get_space_level(get_raft_group_id(shard_id)) > SpaceLevel::Normal {
            let command = Command::Clean { keys: Vec::new(), min_age_ms: 0 };
            index.run_command(shard_id, &command, create_deadline()).await??;
        }
        for (kind, min_age) in [
            (CleanupKind::OpenBlob, self.upload_timeout.min(OPEN_BLOB_TIMEOUT)),
            (CleanupKind::OpenUpload, self.upload_timeout),
            (CleanupKind::Unreferenced, self.download_grace),
        ] {
            let min_age_ms = min_age.as_millis() as u64;
            loop {
                let mut keys =
                    index.query(shard_id, ListCleanupTasks(kind), create_deadline()).await?;
                let mut skips = 0..MAX_SKIPPED_TASK_COUNT;
                keys.retain(|key| {
                    !read_blob_ids.contains(&BlobId(key.id)) || skips.next().is_none()
                });
                if keys.is_empty() {
                    break;
                }
                let command = Command::Clean { keys, min_age_ms };
                if index.run_command(shard_id, &command, create_deadline()).await?? == Receipt::Done
                {
                    break;
                }
            }
        }
        Ok(())
    }
}

/// One shard's failure does not stop the others.
async fn visit_shards<F: Future<Output = Result<(), GatewayError>>>(
    objects: &ObjectStore,
    visit: impl Fn(ShardId) -> F,
) -> Result<(), GatewayError> {
    join_all(objects.index().list_shards().map(visit)).await.into_iter().collect()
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
