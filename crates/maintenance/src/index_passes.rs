//! Erases deleted names from the index, and verifies its replicas.
//!
//! The name of a deleted object is erased within the erasure period: its chunk rows are removed
//! after a quarter of the period, and each index node rewrites its files once they are half a period
//! old. Storage nodes send the requests for that at least eight times per period.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use groupstore_consensus::store::passes::{PassKind, PassStatus, PassTrigger, RunStorePass};
use groupstore_controller::{ClusterMap, Role};
use groupstore_index::protocol::{Command, Query, Receipt};
use groupstore_index::rows::{CleanupKey, CleanupKind};
use groupstore_rpc::Client;
use groupstore_runtime::warn_rate_limited;
use groupstore_types::ShardId;
use tokio::time::{Instant, sleep};

use crate::MaintenanceIndex;
use crate::context::{Context, start_deadline};
use crate::error::Result;

const MAX_REQUEST_INTERVAL: Duration = Duration::from_secs(60);
/// Covers the difference between a command's clock and the time in a shard's log.
const TASK_AGE_MARGIN: Duration = Duration::from_secs(1);

/// How far the index nodes are with one pass.
#[derive(Default)]
pub struct StorePassProgress {
    pub unfinished_node_count: usize,
    pub done_bytes: u64,
    pub total_bytes: u64,
    /// Why nodes cannot finish, each with the node's name.
    pub blockers: Vec<String>,
}

/// Sends `request` to every index node that is up or holds replicas. It may be repeated.
pub async fn run_store_passes(
    client: &Client,
    map: &ClusterMap,
    request: RunStorePass,
) -> StorePassProgress {
    let mut nodes = Vec::from_iter(map.list_nodes(Role::Index));
    nodes.retain(|(node_id, node)| node.is_up || map.count_replicas(*node_id) > 0);
    let calls =
        nodes.iter().map(|(_, node)| client.call(&node.address, &request, start_deadline()));
    let mut progress = StorePassProgress::default();
    for ((node_id, node), result) in nodes.iter().zip(join_all(calls).await) {
        let blocker = match result {
            Ok(status) if status.node_id != *node_id => Some("another node has its address".into()),
            Ok(PassStatus { is_finished, done_bytes, total_bytes, blocker, .. }) => {
                progress.done_bytes += done_bytes;
                progress.total_bytes += total_bytes;
                if is_finished {
                    continue;
                }
                blocker
            }
            Err(error) => Some(error.to_string()),
        };
        progress.unfinished_node_count += 1;
        progress.blockers.extend(blocker.map(|blocker| format!("{}: {blocker}", node.name)));
    }
    progress
}

fn compute_request_interval(period: Duration) -> Duration {
    MAX_REQUEST_INTERVAL.min(period / 8)
}

/// Has every index node start a pass of `kind` twice per `period`.
pub async fn request_periodic_passes(context: Arc<Context>, kind: PassKind, period: Duration) {
    let request = RunStorePass { kind, trigger: PassTrigger::Periodic { max_age: period / 2 } };
    loop {
        sleep(compute_request_interval(period)).await;
        let map = context.get_map();
        for blocker in
            run_store_passes(context.controller.rpc_client(), &map, request).await.blockers
        {
            warn_rate_limited!(?kind, blocker, "an index node's periodic pass is delayed");
        }
    }
}

/// Removes the rows of deleted large objects, as gateways normally do. This keeps the erasure deadline
/// when no gateway runs, or when the download grace is longer than the erasure period allows.
pub async fn remove_overdue_blobs(context: &Context, shard_id: ShardId) {
    let period = context.options.erasure_period;
    loop {
        sleep(compute_request_interval(period)).await;
        if let Err(error) = context.index.run_cleanup_tasks(shard_id, || period / 4).await {
            warn_rate_limited!(%shard_id, %error, "cannot remove the chunks of deleted objects");
        }
    }
}

impl MaintenanceIndex {
    /// Removes the rows of every large object and part that was deleted before the call. A download
    /// that is still reading one of them fails.
    pub async fn remove_deleted_blobs(&self) -> Result {
        // The cleanup task of a closed upload schedules the tasks of its parts, which need a second run.
        for _ in 0..2 {
            let start = Instant::now();
            let get_min_age = || start.elapsed().saturating_sub(TASK_AGE_MARGIN);
            let shards = self.client.list_shards();
            try_join_all(shards.map(|shard_id| self.run_cleanup_tasks(shard_id, get_min_age)))
                .await?;
        }
        Ok(())
    }

    /// Returns a lower bound of the uploads, multipart or not, that have stored chunks and are open.
    pub async fn count_open_uploads(&self) -> Result<usize> {
        let queries = self.client.list_shards().flat_map(|shard_id| {
            [CleanupKind::OpenUpload, CleanupKind::OpenBlob]
                .map(|kind| self.list_cleanup_tasks(shard_id, kind))
        });
        Ok(try_join_all(queries).await?.iter().map(Vec::len).sum())
    }

    async fn list_cleanup_tasks(
        &self,
        shard_id: ShardId,
        kind: CleanupKind,
    ) -> Result<Vec<CleanupKey>> {
        Ok(self
            .client
            .run_query(shard_id, &Query::ListCleanupTasks(kind), start_deadline())
            .await?)
    }

    async fn run_cleanup_tasks(
        &self,
        shard_id: ShardId,
        get_min_age: impl Fn() -> Duration,
    ) -> Result {
        loop {
            let keys = self.list_cleanup_tasks(shard_id, CleanupKind::Unreferenced).await?;
            if keys.is_empty() {
                return Ok(());
            }
            let command = Command::Clean { keys, min_age_ms: get_min_age().as_millis() as u64 };
            if self.client.run_command(shard_id, &command, start_deadline()).await??
                == Receipt::Done
            {
                return Ok(());
            }
        }
    }
}
