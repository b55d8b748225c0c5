//! Takes the erasures in the controller's queues through their removal and their pass.
//!
//! Invariant: a worker keeps nothing that it cannot compute again, so any number of workers may run,
//! pause or stop at any point. Clocks decide only when a pass starts, never what a receipt says.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::StreamExt;
use futures::future::join5;
use futures::stream::FuturesUnordered;
use groupstore_controller::erasures::{
    Blockers, Command, PassOutcome, Query, Queue, Removal, Summary,
};
use groupstore_controller::{ClusterMap, ControllerClient, MapWatch, Role};
use groupstore_feed::Subscriptions;
use groupstore_index::erasure::{ErasureKey, FindOpenErasures};
use groupstore_index::protocol::{self, Receipt};
use groupstore_maintenance::MaintenanceIndex;
use groupstore_runtime::warn_rate_limited;
use groupstore_types::{BucketId, NodeId};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::ErasureClient;
use crate::error::Result;
use crate::pass::Pass;
use crate::removal::{remove_changes, remove_prefixes};

pub const POLL_INTERVAL: Duration = Duration::from_millis(250);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// The limit for the removals of versions, so that a large one does not delay all others. Each
/// bucket has it again for the removals that wait for its targets.
const MAX_CONCURRENT_REMOVALS: usize = 8;
/// The pause between two searches for rolled-back erasures, as a multiple of their duration.
const ROLLBACK_CHECK_PAUSE_FACTOR: u32 = 8;
/// A command rewrites the row of each erasure, which has up to 30 KB.
const MAX_ERASURES_PER_COMMAND: usize = 128;
/// Each round of expiries sends a command to every shard.
const EXPIRY_INTERVAL: Duration = Duration::from_secs(30);

pub fn start_deadline() -> Instant {
    Instant::now() + REQUEST_TIMEOUT
}

/// Works while `node_id` is the live storage node with the lowest ID.
pub async fn run_erasure_worker(controller: ControllerClient, mut maps: MapWatch, node_id: NodeId) {
    let is_first = |map: &Arc<ClusterMap>| {
        let first = map.list_nodes(Role::Storage).find(|(_, node)| node.is_up);
        first.is_some_and(|(first_id, _)| first_id == node_id)
    };
    while maps.wait_for(is_first).await.is_ok() {
        let worker = Worker::new(&controller, maps.clone());
        tokio::select! {
            biased;
            result = maps.wait_for(|map| !is_first(map)) => if result.is_err() { return },
            _ = join5(worker.track_summary(), worker.run_removals(), worker.run_passes(), worker.run_expiries(), worker.detect_rollbacks()) => {}
        }
    }
}

struct Worker {
    client: ErasureClient,
    subscriptions: Subscriptions,
    index: MaintenanceIndex,
    maps: MapWatch,
    /// As the controller had it at the last poll.
    summary: Mutex<Summary>,
    /// The running removals, each with its last error if it has failed repeatedly.
    removals: Mutex<BTreeMap<ErasureKey, Option<Failure>>>,
    version_slots: Semaphore,
    feed_slots: Mutex<BTreeMap<BucketId, Weak<Semaphore>>>,
    pass_blocker: Mutex<Option<String>>,
}

struct Failure {
    /// An attempt that is still running then has outlasted the cause.
    expires_at: Instant,
    message: String,
}

impl Worker {
    fn new(controller: &ControllerClient, maps: MapWatch) -> Self {
        let index = controller.create_index_client(&maps.borrow());
        let controller = controller.clone();
        Self {
            client: ErasureClient { controller: controller.clone(), get_deadline: start_deadline },
            index: MaintenanceIndex::for_operator(index.clone()),
            subscriptions: Subscriptions { controller, index, timeout: REQUEST_TIMEOUT },
            maps,
            summary: Mutex::default(),
            removals: Mutex::default(),
            version_slots: Semaphore::new(MAX_CONCURRENT_REMOVALS),
            feed_slots: Mutex::default(),
            pass_blocker: Mutex::default(),
        }
    }

    /// The only task that calls the controller while no erasure is pending.
    async fn track_summary(&self) {
        loop {
            sleep(POLL_INTERVAL).await;
            if let Err(error) = self.refresh_summary().await {
                warn_rate_limited!(%error, "cannot read the queue of erasures");
            }
        }
    }

    async fn refresh_summary(&self) -> Result {
        let summary = self.client.fetch_summary().await?;
        let removal = (self.removals.lock().values().flatten())
            .find(|failure| Instant::now() < failure.expires_at)
            .map(|failure| failure.message.clone());
        let blockers = Blockers { removal, pass: self.pass_blocker.lock().clone() };
        let is_changed = blockers != summary.blockers;
        *self.summary.lock() = summary;
        if is_changed {
            self.client.run_command::<()>(Command::SetBlockers(blockers)).await?;
        }
        Ok(())
    }

    async fn run_removals(&self) {
        let mut tasks = FuturesUnordered::new();
        loop {
            let next_keys = self.find_next_removals();
            let run_tasks = async {
                while tasks.next().await.is_some() {}
                std::future::pending().await
            };
            let keys = tokio::select! {
                biased;
                keys = next_keys => keys,
                never = run_tasks => never,
            };
            self.removals.lock().extend(keys.iter().map(|key| (*key, None)));
            tasks.extend(keys.into_iter().map(|key| self.retry_removal(key)));
        }
    }

    /// Waits for removals that are not running.
    async fn find_next_removals(&self) -> Vec<ErasureKey> {
        loop {
            let running_count = self.removals.lock().len();
            if running_count < self.summary.lock().removing_count as usize {
                match self.client.list_queue(Queue::Removal, u64::MAX).await {
                    Ok(mut keys) => {
                        keys.retain(|key| !self.removals.lock().contains_key(key));
                        if !keys.is_empty() {
                            return keys;
                        }
                    }
                    Err(error) => warn_rate_limited!(%error, "cannot list the erasures"),
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn retry_removal(&self, key: ErasureKey) {
        let mut wait_deadline = None;
        let late_targets = Mutex::default();
        for attempt_index in 0_u64.. {
            let start = Instant::now();
            let Err(error) = self.run_removal(key, &mut wait_deadline, &late_targets).await else {
                break;
            };
            warn_rate_limited!(id = %key.id, %error, "the removal of an erasure will be retried");
            let expires_at =
                Instant::now() + start.elapsed().min(REQUEST_TIMEOUT) + 4 * POLL_INTERVAL;
            let failure = Failure { expires_at, message: error.to_string() };
            self.removals.lock().insert(key, (attempt_index > 0).then_some(failure));
            sleep(POLL_INTERVAL).await;
        }
        self.removals.lock().remove(&key);
    }

    /// Holds the prefixes only together with a slot, which bounds the memory of waiting removals.
    /// All attempts share `wait_deadline`, until which the targets can receive the changes, and
    /// `late_targets`.
    async fn run_removal(
        &self,
        key: ErasureKey,
        wait_deadline: &mut Option<Instant>,
        late_targets: &Mutex<BTreeSet<String>>,
    ) -> Result {
        let fetch_removal = || self.client.run_query::<Option<Removal>>(Query::GetRemoval(key));
        let version_slot = self.version_slots.acquire().await;
        let Some(removal) = fetch_removal().await? else { return Ok(()) };
        let Removal { bucket_id, delivery_timeout, .. } = removal;
        let prefixes = remove_prefixes(&self.subscriptions, key, removal).await?;
        drop(version_slot);

        let wait_deadline = *wait_deadline.get_or_insert_with(|| Instant::now() + delivery_timeout);
        let _feed_slot = self.get_feed_slots(bucket_id).acquire_owned().await;
        let Some(removal) = fetch_removal().await? else { return Ok(()) };
        let Some(erasure) = self.client.fetch_erasure(key.id).await? else { return Ok(()) };
        let bucket_name = &erasure.bucket_name;
        // No target may delay the pass, which is due after two fifths of the deadline.
        let period_ms = erasure.deadline_unix_ms.saturating_sub(erasure.requested_unix_ms);
        let may_block =
            self.client.get_unix_time_ms() < erasure.requested_unix_ms + period_ms / 5 * 2;
        let result = remove_changes(
            &self.subscriptions,
            bucket_name,
            removal,
            prefixes,
            wait_deadline,
            late_targets,
            may_block,
        )
        .await?;
        Ok(self.client.run_command(Command::FinishRemoval { key, result }).await?)
    }

    fn get_feed_slots(&self, bucket_id: BucketId) -> Arc<Semaphore> {
        let mut buckets = self.feed_slots.lock();
        buckets.retain(|_, slots| slots.strong_count() > 0);
        let slots = (buckets.get(&bucket_id).and_then(Weak::upgrade))
            .unwrap_or_else(|| Arc::new(Semaphore::new(MAX_CONCURRENT_REMOVALS)));
        buckets.insert(bucket_id, Arc::downgrade(&slots));
        slots
    }

    async fn run_expiries(&self) {
        let mut announced_number = 0;
        loop {
            sleep(EXPIRY_INTERVAL).await;
            match self.expire_erasures(announced_number).await {
                Ok(min_number) => announced_number = min_number,
                Err(error) => warn_rate_limited!(%error, "cannot expire the receipts of erasures"),
            }
        }
    }

    /// Returns the number below which no shard has a row. `announced_number` is the previous result.
    async fn expire_erasures(&self, announced_number: u64) -> Result<u64> {
        let client = &self.client;
        let mut summary = self.summary.lock().clone();
        while summary
            .next_expiry_unix_ms
            .is_some_and(|unix_ms| unix_ms <= client.get_unix_time_ms())
        {
            client.run_command::<()>(Command::ExpireReceipts).await?;
            sleep(POLL_INTERVAL).await;
            summary = client.fetch_summary().await?;
        }
        let min_number = summary.retained_numbers.start;
        let command = protocol::Command::ExpireErasures { min_number };
        let index = &self.index.client;
        for shard_id in index.list_shards().filter(|_| min_number > announced_number) {
            while index.run_command(shard_id, &command, start_deadline()).await?? != Receipt::Done {
            }
        }
        Ok(min_number)
    }

    async fn run_passes(&self) {
        loop {
            sleep(POLL_INTERVAL).await;
            let error = self.run_pass_if_due().await.err();
            if let Some(error) = &error {
                warn_rate_limited!(%error, "the pass of the erasures will be retried");
            }
            *self.pass_blocker.lock() = error.map(|error| error.to_string());
        }
    }

    /// One due erasure starts a pass, and every removed one shares it.
    async fn run_pass_if_due(&self) -> Result {
        let Summary { pending_count, removing_count, .. } = *self.summary.lock();
        let client = &self.client;
        if pending_count == removing_count
            || client.list_queue(Queue::Pass, client.get_unix_time_ms()).await?.is_empty()
        {
            return Ok(());
        }
        let keys = client.list_queue(Queue::Pass, u64::MAX).await?;
        let set_blocker = &|blocker| *self.pass_blocker.lock() = blocker;
        let Self { index, maps, .. } = self;
        let pass = Pass { controller: &client.controller, index, maps, set_blocker };
        let outcome = PassOutcome::Erased { unreachable_node_names: pass.run().await? };
        for keys in keys.chunks(MAX_ERASURES_PER_COMMAND) {
            // Returning the error would repeat the whole pass.
            while let Err(error) = self.finish_erasures(keys, &outcome).await {
                set_blocker(Some(error.to_string()));
                sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    /// Every recovery starts a reclamation hold, so this searches during a hold and once after it.
    /// The first search covers what happened without a worker.
    async fn detect_rollbacks(&self) {
        let mut maps = self.maps.clone();
        loop {
            let start = Instant::now();
            let was_held = maps.borrow().reclamation_hold.is_some();
            match self.finish_rolled_back_erasures().await {
                Ok(()) if was_held => {
                    sleep(POLL_INTERVAL.max(start.elapsed() * ROLLBACK_CHECK_PAUSE_FACTOR)).await
                }
                Ok(()) if maps.wait_for(|map| map.reclamation_hold.is_some()).await.is_ok() => {}
                Ok(()) => return,
                Err(error) => {
                    warn_rate_limited!(%error, "cannot search for rolled-back erasures");
                    sleep(POLL_INTERVAL).await;
                }
            }
        }
    }

    async fn finish_rolled_back_erasures(&self) -> Result {
        let keys = self.client.list_queue(Queue::Pass, u64::MAX).await?;
        for keys in keys.chunks(MAX_ERASURES_PER_COMMAND) {
            self.finish_open_erasures(keys).await?;
        }
        Ok(())
    }

    /// A shard closes an erasure after its last step, so one that is open again has lost steps.
    async fn finish_open_erasures(&self, keys: &[ErasureKey]) -> Result {
        let index = &self.index.client;
        let mut open_keys = BTreeSet::new();
        for shard_id in index.list_shards() {
            let query = FindOpenErasures(keys.into());
            open_keys.extend(index.query(shard_id, query, start_deadline()).await?);
        }
        if !open_keys.is_empty() {
            let keys = open_keys.into_iter().collect();
            let command = Command::FinishPass { keys, outcome: PassOutcome::RolledBack };
            self.client.run_command::<()>(command).await?;
        }
        Ok(())
    }

    /// `outcome` applies only to those of `keys` that are not rolled back, and so still pending.
    async fn finish_erasures(&self, keys: &[ErasureKey], outcome: &PassOutcome) -> Result {
        self.finish_open_erasures(keys).await?;
        let command = Command::FinishPass { keys: keys.into(), outcome: outcome.clone() };
        Ok(self.client.run_command(command).await?)
    }
}
