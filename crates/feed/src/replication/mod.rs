//! Replicates one shard's keys to a second site.
//!
//! A change only says that its key needs a [`Task`], which copies the key's state at that time. The
//! checkpoint holds a window of tasks, so a large object delays no other key. A task that keeps
//! failing leaves the window as a dead letter, so no set of objects blocks the others.
//!
//! Invariant: a key has one task at a time, and a task's write ID is saved before it is sent. The ID
//! leaves the checkpoint only after the target has answered its write, or has fenced it. So a write
//! of a former owner, or a delayed one, cannot follow a later write of its key. Where no fence is
//! possible, the write itself is saved before it is sent, and its key is checked for its effect
//! until it has expired. An erasure keeps the ID of a task that it removes, which is then fenced.

mod attempts;
mod cause;
mod deferred_rechecks;
mod erased_writes;
mod late_writes;
mod loss_audit;
mod object;
mod plan;
mod recheck;
mod state;
mod sweep;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use groupstore_index::feed::{
    Action, ConsumerRequest, DeadLetterChange, Entry, EntryContent, ErasedKey,
};
use groupstore_index::protocol::{ListPage, ListQuery, Query, Rejection};
use groupstore_types::ShardId;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use self::cause::Cause;
pub use self::cause::find_change_timestamp;
pub use self::deferred_rechecks::{decode_deferred_key, decode_deferred_writes};
use self::loss_audit::LossAudit;
pub use self::object::Replication;
use self::object::{AttemptResult, WriteIntent};
use self::recheck::DueRecheck;
pub use self::recheck::{MAX_REQUEST_AGE_MS, SentWrite};
pub use self::state::State;
use self::state::{Phase, Scan, Successor, Task};
use self::sweep::{Sweep, SweptPage};
use crate::consumer::{Consumer, OwnershipLost, compute_backoff, retry_index_call, run_action};
use crate::erasure::{compute_key_digest, compute_other_store_digest};

const MAX_TASK_COUNT: usize = 256;
/// Leaves the other half of the window to new changes.
const MAX_SCAN_TASK_COUNT: usize = MAX_TASK_COUNT / 2;
/// The changes of this period share a checkpoint.
const ROUND_INTERVAL: Duration = Duration::from_millis(50);
/// The shard whose consumer lists the target for all shards.
pub const SWEEP_SHARD_ID: ShardId = ShardId(0);

struct Replicator {
    consumer: Consumer,
    replication: Arc<Replication>,
    state: State,
    attempts: JoinSet<(String, AttemptResult)>,
    sweeps: JoinSet<Result<SweptPage, String>>,
    sweep_error: Option<String>,
    loss_audit: LossAudit,
    /// Returns the IDs of the erased writes that it has fenced.
    fences: JoinSet<Vec<u64>>,
    /// Holds at most one intent of each running attempt.
    intent_receiver: mpsc::UnboundedReceiver<WriteIntent>,
    intent_sender: mpsc::UnboundedSender<WriteIntent>,
    /// While the target fails, attempts start one at a time, and the next one at this time.
    next_probe_at: Option<Instant>,
    unsaved_rechecks: Vec<DeadLetterChange>,
    is_other_store_recorded: bool,
    /// Whether this owner has read a page of a scan.
    has_scanned: bool,
}

pub async fn replicate_shard(
    consumer: Consumer,
    replication: &Arc<Replication>,
) -> Result<Infallible, OwnershipLost> {
    let mut state = State::decode(consumer.get_saved_state());
    state.needs_loss_audit &= consumer.shard_id == SWEEP_SHARD_ID;
    let (intent_sender, intent_receiver) = mpsc::unbounded_channel();
    let mut replicator = Replicator {
        consumer,
        replication: replication.clone(),
        state,
        attempts: JoinSet::new(),
        sweeps: JoinSet::new(),
        sweep_error: None,
        loss_audit: LossAudit::default(),
        fences: JoinSet::new(),
        intent_receiver,
        intent_sender,
        next_probe_at: None,
        unsaved_rechecks: Vec::new(),
        is_other_store_recorded: false,
        has_scanned: false,
    };
    replicator.run_feed_action(replicator.consumer.shard_id, Action::EnableTimestamps).await;
    loop {
        replicator.run_round().await?;
    }
}

impl Replicator {
    async fn run_round(&mut self) -> Result<(), OwnershipLost> {
        self.finish_attempts().await;
        self.record_other_store().await;
        self.save_deferred_rechecks().await;
        self.start_deferred_rechecks().await?;
        self.state.erased_writes.remove_expired(self.get_unix_time_ms());
        self.fence_erased_writes().await;
        self.start_rechecks().await;
        self.read_changes().await?;
        self.scan_objects().await;
        self.retry_dead_letters().await;
        self.advance_sweep();
        self.advance_loss_audit();
        self.save_state().await?;
        self.start_attempts();
        if self.state.tasks.is_empty() && !self.consumer.report.is_scanning {
            self.consumer.wait_for_entries().await;
        } else {
            sleep(ROUND_INTERVAL).await;
        }
        Ok(())
    }

    /// Tells erasures that the target may not list all keys, also while it is unreachable.
    async fn record_other_store(&mut self) {
        if self.is_other_store_recorded || !self.replication.is_other_store() {
            return;
        }
        let Consumer { objects, subscription, shard_id, .. } = &self.consumer;
        let digest = compute_other_store_digest(objects.index(), subscription);
        let keys = vec![ErasedKey { digest, deleted_unix_ms: 0 }];
        self.run_feed_action(*shard_id, Action::RetainErasedKeys { keys }).await;
        self.is_other_store_recorded = true;
    }

    fn generate_write_id(&self) -> u64 {
        u64::from_le_bytes(self.consumer.objects.environment().generate_bytes())
    }

    fn get_unix_time_ms(&self) -> u64 {
        self.consumer.objects.environment().system.get_unix_time_ms()
    }

    fn add_task(
        &mut self,
        key: String,
        cause: Cause,
        pending_since_unix_ms: Option<u64>,
    ) -> &mut Task {
        let write_id = self.generate_write_id();
        let Consumer { objects, subscription, .. } = &self.consumer;
        let State { tasks, erased_writes, .. } = &mut self.state;
        let task = tasks.entry(key).or_insert_with_key(|key| {
            let task = Task::new(write_id, cause, pending_since_unix_ms);
            let compute_digest =
                || compute_key_digest(objects.index(), subscription.bucket_id, key);
            match erased_writes.take_write_id(compute_digest) {
                Some(write_id) => Task { write_id, phase: Phase::Uncertain, ..task },
                None => task,
            }
        });
        task.cause = task.cause.merge(cause);
        task.pending_since_unix_ms = task.pending_since_unix_ms.or(pending_since_unix_ms);
        if let Some(failure) = task.failure.as_mut().filter(|_| cause.has_change()) {
            // The key's new state gets an attempt of its own.
            failure.is_final = false;
        }
        if task.phase == Phase::Running {
            let successor = task.successor.get_or_insert(Successor { pending_since_unix_ms });
            successor.pending_since_unix_ms =
                successor.pending_since_unix_ms.or(pending_since_unix_ms);
        }
        task
    }

    async fn read_changes(&mut self) -> Result<(), OwnershipLost> {
        while self.state.tasks.len() < MAX_TASK_COUNT && self.consumer.has_new_entries() {
            let page = self.consumer.read_page(MAX_TASK_COUNT).await?;
            if page.has_gap {
                // Entries that another owner has replicated are no gap.
                self.consumer.save_checkpoint(self.state.encode()).await?;
                self.consumer.skip_gap(&page);
                self.resynchronize().await;
            }
            for entry in page.entries {
                if self.state.tasks.len() >= MAX_TASK_COUNT {
                    break;
                }
                self.consumer.position = entry.sequence;
                self.handle_entry(entry).await;
            }
            if !page.has_more {
                break;
            }
        }
        Ok(())
    }

    async fn handle_entry(&mut self, entry: Entry) {
        let time = Some(entry.unix_time_ms);
        match entry.content {
            EntryContent::Change(change) => {
                if let Some(cause) = Cause::from_change(&change, entry.unix_time_ms) {
                    self.add_task(change.key, cause, time);
                }
            }
            EntryContent::Request { consumer_id, .. }
                if consumer_id != self.consumer.subscription.id => {}
            EntryContent::Request { request, .. } => match request {
                ConsumerRequest::CheckKey(key) => _ = self.add_task(key, Cause::SCAN, None),
                ConsumerRequest::RecheckKey(key) => _ = self.add_task(key, Cause::RECHECK, None),
                ConsumerRequest::ForceKey(key) => {
                    self.add_task(key, Cause::from_request(entry.unix_time_ms), time);
                }
                ConsumerRequest::SweepTarget { prunes } => {
                    Sweep::request(&mut self.state.sweep, prunes)
                }
                ConsumerRequest::RetryDeadLetters => self.consumer.dead_letters.request_retry(),
                ConsumerRequest::ReportErasure => self.request_sweep(false).await,
                ConsumerRequest::Resynchronize { prunes: false } => self.resynchronize().await,
                ConsumerRequest::Resynchronize { prunes: true } => {
                    self.state.restart_scan(Cause::from_request(entry.unix_time_ms));
                    self.request_sweep(true).await
                }
            },
            // Only the entry of a key that has no row is erased.
            EntryContent::Erased => self.request_sweep(false).await,
        }
    }

    /// A scan finds the lost writes, and a sweep of the target the lost deletions.
    async fn resynchronize(&mut self) {
        self.consumer.dead_letters.request_retry();
        self.state.restart_scan(Cause::SCAN);
        self.request_sweep(false).await
    }

    async fn request_sweep(&mut self, prunes: bool) {
        if !self.replication.rule.replicates_deletions {
            return;
        }
        // A running attempt may have read its row before a lost deletion, and its write may reach
        // the target after the sweep has listed that key's range. So its key is compared again.
        for task in self.state.tasks.values_mut().filter(|task| task.phase == Phase::Running) {
            task.successor.get_or_insert(Successor { pending_since_unix_ms: None });
        }
        self.append_requests(SWEEP_SHARD_ID, vec![ConsumerRequest::SweepTarget { prunes }]).await;
    }

    async fn append_requests(&self, shard_id: ShardId, requests: Vec<ConsumerRequest>) {
        let consumer_id = self.consumer.subscription.id;
        self.run_feed_action(shard_id, Action::AppendRequests { consumer_id, requests }).await
    }

    async fn run_feed_action(&self, shard_id: ShardId, action: Action) {
        let Consumer { objects, subscription, .. } = &self.consumer;
        let attempt = |deadline| {
            run_action(objects.index(), shard_id, subscription.bucket_id, action.clone(), deadline)
        };
        // A rejection means that the subscription is being removed.
        _ = retry_index_call(attempt).await;
    }

    async fn scan_objects(&mut self) {
        let max_items = MAX_SCAN_TASK_COUNT.saturating_sub(self.state.tasks.len());
        let Some(Scan { start, cause }) = self.state.scan.take_if(|_| max_items > 0) else {
            return;
        };
        if start.is_empty() || !self.has_scanned {
            self.replication.invalidate_target_site_id();
        }
        self.has_scanned = true;
        let Consumer { objects, subscription, shard_id, .. } = &self.consumer;
        let query = ListQuery { start, ..ListQuery::new(subscription.bucket_id, "", max_items) };
        let query = Query::ListObjects(query);
        let attempt = |deadline| objects.index().run_query(*shard_id, &query, deadline);
        let page: Result<ListPage, Rejection> = retry_index_call(attempt).await;
        // A deleted bucket has no objects.
        let Ok(page) = page else { return };
        let last_item = page.items.last().filter(|_| page.is_truncated);
        self.state.scan = last_item.map(|item| Scan { start: item.get_successor(), cause });
        for item in page.items {
            self.add_task(item.name, cause, None);
        }
    }

    fn advance_sweep(&mut self) {
        if let Some(result) = self.sweeps.try_join_next() {
            let result = result.expect("a panic aborts the process");
            self.sweep_error = result.map_or_else(Some, |page| self.finish_sweep_page(page));
        }
        if let Some(sweep) = self.state.sweep.as_ref().filter(|_| self.sweeps.is_empty()) {
            let replication = self.replication.clone();
            let sweep = sweep.clone();
            let signal = self.consumer.clone_signal();
            let delay =
                self.sweep_error.as_ref().map_or(Duration::ZERO, |_| compute_backoff(u32::MAX));
            self.sweeps.spawn(async move {
                sleep(delay).await;
                replication.sweep_page(&sweep, !delay.is_zero(), &signal).await
            });
        }
    }

    /// Returns the error of a key of `page`.
    fn finish_sweep_page(&mut self, page: SweptPage) -> Option<String> {
        if page.needs_repetition {
            // A repeated prune would delete what the target has received since the command.
            Sweep::request(&mut self.state.sweep, false);
        }
        Sweep::advance(&mut self.state.sweep, page.last_key);
        page.skip_reasons.into_iter().for_each(|reason| self.count_skip(reason));
        page.key_error
    }

    /// Whether no recheck can be waiting, in the window or behind a full one.
    fn are_rechecks_finished(&self) -> bool {
        let State { tasks, rechecks, .. } = &self.state;
        tasks.len() < MAX_SCAN_TASK_COUNT
            && tasks.keys().all(|key| rechecks.list_writes(key).is_empty())
    }

    async fn start_rechecks(&mut self) {
        let now_unix_ms = self.get_unix_time_ms();
        match self.state.rechecks.take_due(now_unix_ms) {
            DueRecheck::Nothing if self.are_rechecks_finished() => {
                self.state.rechecks.remove_expired(now_unix_ms)
            }
            DueRecheck::Nothing => {}
            DueRecheck::Keys(keys) => {
                let requests = keys.into_iter().map(ConsumerRequest::RecheckKey).collect();
                self.append_requests(self.consumer.shard_id, requests).await;
            }
            DueRecheck::Everything => self.resynchronize().await,
        }
    }

    async fn save_state(&mut self) -> Result<(), OwnershipLost> {
        let mut confirmations = Vec::new();
        while let Ok(WriteIntent { key, write, confirmation }) = self.intent_receiver.try_recv() {
            match write {
                SentWrite::BeforeErasure => self.add_recheck(&key, Some(write)),
                _ => _ = self.state.sent_writes.insert(key, write),
            }
            confirmations.push(confirmation);
        }
        self.save_deferred_rechecks().await;
        let state = &mut self.state;
        let report = &mut self.consumer.report;
        let tasks = || state.tasks.values();
        report.oldest_pending_unix_ms = tasks().filter_map(|task| task.pending_since_unix_ms).min();
        report.is_scanning = state.scan.is_some()
            || state.sweep.is_some()
            || state.needs_loss_audit
            || state.erased_writes.list_unfenced_ids().next().is_some()
            || tasks().any(|task| task.pending_since_unix_ms.is_none() && !task.has_dead_letter);
        let failures = tasks().filter_map(|task| task.failure.as_ref());
        let latest_failure = failures.max_by_key(|failure| failure.retry_at);
        let listing_error = self.sweep_error.as_ref().or(self.loss_audit.error.as_ref());
        report.error =
            latest_failure.map(|failure| &failure.description).or(listing_error).cloned();
        if confirmations.is_empty() && !tasks().any(|task| task.phase == Phase::Unsaved) {
            return self.consumer.save_progress(|| state.encode()).await;
        }
        self.consumer.save_checkpoint(state.encode()).await?;
        for task in state.tasks.values_mut().filter(|task| task.phase == Phase::Unsaved) {
            task.phase = Phase::Ready;
        }
        for confirmation in confirmations {
            _ = confirmation.send(());
        }
        Ok(())
    }
}
