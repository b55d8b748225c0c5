//! Stops a replication, and fences the writes that may still be on their way to its target.

use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use groupstore_consensus::ExecuteError;
use groupstore_index::feed::{Action, Checkpoint, Cursor, GetCheckpoint, SavedConsumer};
use groupstore_types::ShardId;
use tokio::time::{Instant, timeout};

use crate::consumer::run_action;
use crate::replication::State;
use crate::worker::RESTART_DELAY;
use crate::{Site, Subscription, SubscriptionError, Subscriptions, TargetResult, retry_request};

const MAX_CONCURRENT_FENCES: usize = 64;
/// Limits the wait for each answer, because a replication must stop while its target is unreachable.
const FENCE_TIMEOUT: Duration = Duration::from_secs(5);

struct PendingWrite {
    write_id: u64,
    /// `None` for an erased key.
    key: Option<String>,
}

impl Subscriptions {
    /// Removes `subscription`, whose target is `site`. Returns whether `site` may still apply a write.
    pub async fn stop_replication(
        &self,
        subscription: &Subscription,
        site: &dyn Site,
    ) -> Result<bool, SubscriptionError> {
        let restart_time = Instant::now() + RESTART_DELAY;
        let states = self.index.list_shards().map(|id| self.take_state(subscription, id));
        let states = join_all(states).await;
        // It takes effect even if it fails in a shard, so the other shards' writes are still fenced.
        let removal = self.remove_subscription(subscription).await;
        // An owner that has restarted may have sent writes that `states` lacks.
        let has_unknown_shard = states.iter().any(Result::is_err) || Instant::now() >= restart_time;
        let states = Vec::from_iter(states.into_iter().flatten().flatten());
        let has_rechecks = states.iter().any(State::has_rechecks);
        let mut writes = Vec::new();
        for State { tasks, erased_writes, .. } in states {
            let tasks = tasks.into_iter().map(|(key, task)| (task.write_id, Some(key)));
            let ids = tasks.chain(erased_writes.list_unfenced_ids().map(|id| (id, None)));
            writes.extend(ids.map(|(write_id, key)| PendingWrite { write_id, key }));
        }
        let is_fenced = writes.is_empty() || fence_writes(site, writes).await.is_some();
        removal.map(|()| has_unknown_shard || has_rechecks || !is_fenced)
    }

    /// Returns the shard's checkpoint, and changes its token. Its owner saves each write ID before it
    /// sends it, so it sends no other one until it has restarted.
    async fn take_state(
        &self,
        subscription: &Subscription,
        shard_id: ShardId,
    ) -> Result<Option<State>, ExecuteError> {
        let Subscription { bucket_id, id: consumer_id, .. } = *subscription;
        let environment = self.controller.rpc_client().environment();
        let deadline = self.compute_deadline();
        loop {
            let query = GetCheckpoint { bucket_id, consumer_id };
            let saved = self.index.query(shard_id, query, deadline).await?;
            let Some(SavedConsumer { position, checkpoint, .. }) = saved else { return Ok(None) };
            let state = State::decode(&checkpoint.state);
            let token = u64::from_le_bytes(environment.generate_bytes());
            let action = Action::SaveCheckpoint {
                cursor: Cursor { consumer_id, position },
                expected_token: checkpoint.token,
                checkpoint: Checkpoint { token, ..checkpoint },
            };
            if run_action(&self.index, shard_id, bucket_id, action, deadline).await?.is_ok() {
                return Ok(Some(state));
            }
        }
    }
}

async fn run_with_timeout<T, F: Future<Output = TargetResult<T>>>(
    request: impl Fn() -> F,
) -> Option<T> {
    timeout(FENCE_TIMEOUT, retry_request(request)).await.ok()?.ok()
}

/// Returns `None` unless `site` is a groupstore, and has fenced all `writes`.
async fn fence_writes(site: &dyn Site, writes: Vec<PendingWrite>) -> Option<()> {
    run_with_timeout(|| site.fetch_site_id()).await??;
    let fences = stream::iter(writes).map(|PendingWrite { write_id, key }| async move {
        let fence = || match &key {
            Some(key) => site.fence_write(key, write_id),
            None => site.fence_unnamed_write(write_id),
        };
        run_with_timeout(fence).await.ok_or(())
    });
    fences.buffer_unordered(MAX_CONCURRENT_FENCES).try_collect().await.ok()
}
