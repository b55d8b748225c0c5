//! Replicates one shard's keys to a second site.
//!
//! A change only says that its key needs a [`Task`], which copies the key's state at that time. The
//! checkpoint holds a window of tasks, so a large object delays no other key.
//!
//! Invariant: a key has one task at a time, and a task's write ID is saved before it is sent. The ID
//! leaves the checkpoint only after the target has answered its write, or has fenced it. So a write
//! of a former owner, or a delayed one, cannot follow a later write of its key.

mod cause;
mod object;
mod recheck;
mod sweep;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use groupstore_index::feed::{Action, ConsumerRequest, Entry, EntryContent};
use groupstore_index::protocol::{ListPage, ListQuery, Query, Rejection};
use groupstore_runtime::metrics::{get_event_counter, get_stage_histogram};
use groupstore_runtime::warn_rate_limited;
use groupstore_types::{ShardId, codec};
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use self::cause::Cause;
use self::object::AttemptResult;
pub use self::object::Replication;
use self::recheck::{DueRecheck, Rechecks};
use self::sweep::Sweep;
use crate::consumer::{Consumer, OwnershipLost, compute_backoff, retry_index_call, run_action};

const MAX_TASK_COUNT: usize = 256;
/// Leaves the other half of the window to new changes.
const MAX_SCAN_TASK_COUNT: usize = MAX_TASK_COUNT / 2;
/// The changes of this period share a checkpoint.
const ROUND_INTERVAL: Duration = Duration::from_millis(50);
/// How often a failing target gets another attempt.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// The shard whose consumer lists the target for all shards.
const SWEEP_SHARD_ID: ShardId = ShardId(0);

#[derive(Serialize, Deserialize)]
struct State {
    tasks: BTreeMap<String, Task>,
    /// The start of the next page of existing objects, while they are scanned.
    scan_start: Option<Vec<u8>>,
    sweep: Option<Sweep>,
    rechecks: Rechecks,
}

#[derive(Serialize, Deserialize)]
struct Task {
    write_id: u64,
    cause: Cause,
    /// The time of the key's oldest change that may not be at the target. `None` for a scan.
    pending_since_unix_ms: Option<u64>,
    #[serde(skip)]
    phase: Phase,
    /// Set if the key got another change after the attempt had started.
    #[serde(skip)]
    successor: Option<Successor>,
    #[serde(skip)]
    failure: Option<Failure>,
}

#[derive(Default, Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// A write with the task's ID may be on its way. Every loaded task starts here.
    #[default]
    Uncertain,
    /// The ID is new.
    Unsaved,
    Ready,
    Running,
}

struct Successor {
    pending_since_unix_ms: Option<u64>,
}

struct Failure {
    description: String,
    count: u32,
    retry_at: Instant,
}

struct Replicator {
    consumer: Consumer,
    replication: Arc<Replication>,
    state: State,
    attempts: JoinSet<(String, AttemptResult)>,
    sweeps: JoinSet<Result<Option<String>, String>>,
    sweep_error: Option<String>,
    /// While the target fails, attempts start one at a time, and the next one at this time.
    next_probe_at: Option<Instant>,
}

pub async fn replicate_shard(
    consumer: Consumer,
    replication: &Arc<Replication>,
) -> Result<Infallible, OwnershipLost> {
    // Without a readable state, a scan finds what is missing.
    let state = codec::decode(consumer.get_saved_state()).unwrap_or(State {
        tasks: BTreeMap::new(),
        scan_start: Some(Vec::new()),
        sweep: None,
        rechecks: Rechecks::default(),
    });
    let mut replicator = Replicator {
        consumer,
        replication: replication.clone(),
        state,
        attempts: JoinSet::new(),
        sweeps: JoinSet::new(),
        sweep_error: None,
        next_probe_at: None,
    };
    loop {
        replicator.run_round().await?;
    }
}

impl Replicator {
    async fn run_round(&mut self) -> Result<(), OwnershipLost> {
        while let Some(result) = self.attempts.try_join_next() {
            let (key, result) = result.expect("a panic aborts the process");
            self.finish_attempt(key, result);
        }
        self.start_rechecks().await;
        self.read_changes().await?;
        self.scan_objects().await;
        self.advance_sweep();
        self.save_state().await?;
        self.start_attempts();
        if self.state.tasks.is_empty() && !self.consumer.report.is_scanning {
            self.consumer.wait_for_entries().await;
        } else {
            sleep(ROUND_INTERVAL).await;
        }
        Ok(())
    }

    fn generate_write_id(&self) -> u64 {
        u64::from_le_bytes(self.consumer.objects.environment().generate_bytes())
    }

    fn get_unix_time_ms(&self) -> u64 {
        self.consumer.objects.environment().system.get_unix_time_ms()
    }

    fn add_task(&mut self, key: String, cause: Cause, pending_since_unix_ms: Option<u64>) {
        let write_id = self.generate_write_id();
        let task = self.state.tasks.entry(key).or_insert(Task {
            write_id,
            cause,
            pending_since_unix_ms,
            phase: Phase::Unsaved,
            successor: None,
            failure: None,
        });
        task.cause = task.cause.merge(cause);
        task.pending_since_unix_ms = task.pending_since_unix_ms.or(pending_since_unix_ms);
        if task.phase == Phase::Running {
            let successor = task.successor.get_or_insert(Successor { pending_since_unix_ms });
            successor.pending_since_unix_ms =
                successor.pending_since_unix_ms.or(pending_since_unix_ms);
        }
    }

    async fn read_changes(&mut self) -> Result<(), OwnershipLost> {
        while self.state.tasks.len() < MAX_TASK_COUNT && self.consumer.has_new_entries() {
            let page = self.consumer.read_page(MAX_TASK_COUNT).await?;
            if page.has_gap {
                // Entries that another owner has replicated are no gap.
                self.consumer.save_checkpoint(codec::encode(&self.state)).await?;
                self.consumer.skip_gap(&page);
                self.resynchronize(false).await;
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
                ConsumerRequest::CheckKey(key) => self.add_task(key, Cause::SCAN, None),
                ConsumerRequest::ForceKey(key) => {
                    self.add_task(key, Cause::from_request(entry.unix_time_ms), time)
                }
                ConsumerRequest::SweepTarget { prunes } => {
                    Sweep::request(&mut self.state.sweep, prunes)
                }
                ConsumerRequest::Resynchronize { prunes } => self.resynchronize(prunes).await,
                ConsumerRequest::RetryDeadLetters => self.consumer.dead_letters.request_retry(),
                ConsumerRequest::ReportErasure => self.resynchronize(false).await,
            },
            EntryContent::Erased => self.resynchronize(false).await,
        }
    }

    /// A scan finds the lost writes, and a sweep of the target the lost deletions.
    async fn resynchronize(&mut self, prunes: bool) {
        self.state.scan_start = Some(Vec::new());
        if self.replication.rule.replicates_deletions {
            self.append_requests(SWEEP_SHARD_ID, vec![ConsumerRequest::SweepTarget { prunes }])
                .await;
        }
    }

    async fn append_requests(&self, shard_id: ShardId, requests: Vec<ConsumerRequest>) {
        let Consumer { objects, subscription, .. } = &self.consumer;
        let action = Action::AppendRequests { consumer_id: subscription.id, requests };
        let attempt = |deadline| {
            run_action(objects.index(), shard_id, subscription.bucket_id, action.clone(), deadline)
        };
        // A rejection means that the subscription is being removed.
        _ = retry_index_call(attempt).await;
    }

    async fn scan_objects(&mut self) {
        let max_items = MAX_SCAN_TASK_COUNT.saturating_sub(self.state.tasks.len());
        let Some(start) = self.state.scan_start.take_if(|_| max_items > 0) else { return };
        let Consumer { objects, subscription, shard_id, .. } = &self.consumer;
        let query = ListQuery { start, ..ListQuery::new(subscription.bucket_id, "", max_items) };
        let query = Query::ListObjects(query);
        let attempt = |deadline| objects.index().run_query(*shard_id, &query, deadline);
        let page: Result<ListPage, Rejection> = retry_index_call(attempt).await;
        // A deleted bucket has no objects.
        let Ok(page) = page else { return };
        self.state.scan_start =
            page.items.last().filter(|_| page.is_truncated).map(|item| item.get_successor());
        for item in page.items {
            self.add_task(item.name, Cause::SCAN, None);
        }
    }

    fn advance_sweep(&mut self) {
        if let Some(result) = self.sweeps.try_join_next() {
            let result = result.expect("a panic aborts the process");
            self.sweep_error = result.map(|key| Sweep::advance(&mut self.state.sweep, key)).err();
        }
        if let Some(sweep) = self.state.sweep.as_ref().filter(|_| self.sweeps.is_empty()) {
            let replication = self.replication.clone();
            let sweep = sweep.clone();
            let delay =
                self.sweep_error.as_ref().map_or(Duration::ZERO, |_| compute_backoff(u32::MAX));
            self.sweeps.spawn(async move {
                sleep(delay).await;
                replication.sweep_page(&sweep).await
            });
        }
    }

    async fn start_rechecks(&mut self) {
        let now_unix_ms = self.get_unix_time_ms();
        match self.state.rechecks.take_due(now_unix_ms) {
            DueRecheck::Nothing => {}
            DueRecheck::Keys(keys) => {
                let requests = keys.into_iter().map(ConsumerRequest::ForceKey).collect();
                self.append_requests(self.consumer.shard_id, requests).await;
            }
            DueRecheck::Everything => self.resynchronize(false).await,
        }
    }

    async fn save_state(&mut self) -> Result<(), OwnershipLost> {
        let state = &mut self.state;
        let report = &mut self.consumer.report;
        let tasks = || state.tasks.values();
        report.oldest_pending_unix_ms = tasks().filter_map(|task| task.pending_since_unix_ms).min();
        report.is_scanning = state.scan_start.is_some()
            || state.sweep.is_some()
            || tasks().any(|task| task.pending_since_unix_ms.is_none());
        let failures = tasks().filter_map(|task| task.failure.as_ref());
        let latest_failure = failures.max_by_key(|failure| failure.retry_at);
        report.error =
            latest_failure.map(|failure| failure.description.clone()).or(self.sweep_error.clone());
        if !tasks().any(|task| task.phase == Phase::Unsaved) {
            return self.consumer.save_progress(|| codec::encode(state)).await;
        }
        self.consumer.save_checkpoint(codec::encode(state)).await?;
        for task in state.tasks.values_mut().filter(|task| task.phase == Phase::Unsaved) {
            task.phase = Phase::Ready;
        }
        Ok(())
    }

    fn start_attempts(&mut self) {
        let now = Instant::now();
        let get_retry_time = |task: &Task| task.failure.as_ref().map(|failure| failure.retry_at);
        let mut due_tasks = Vec::from_iter(self.state.tasks.iter_mut().filter(|(_, task)| {
            task.phase != Phase::Running && get_retry_time(task).is_none_or(|time| time <= now)
        }));
        if let Some(next_probe_at) = &mut self.next_probe_at {
            due_tasks.sort_by_key(|(_, task)| get_retry_time(task));
            due_tasks.truncate(usize::from(*next_probe_at <= now));
            if !due_tasks.is_empty() {
                *next_probe_at = now + PROBE_INTERVAL;
            }
        }
        for (key, task) in due_tasks {
            let is_uncertain =
                std::mem::replace(&mut task.phase, Phase::Running) == Phase::Uncertain;
            let replication = self.replication.clone();
            let key = key.clone();
            let Task { write_id, cause, .. } = *task;
            self.attempts.spawn(async move {
                let result = match is_uncertain {
                    true => replication.fence_write(&key, write_id).await,
                    false => replication.synchronize_key(&key, write_id, cause).await,
                };
                (key, result)
            });
        }
    }

    fn finish_attempt(&mut self, key: String, result: AttemptResult) {
        let mut task = self.state.tasks.remove(&key).expect("a running task stays in the window");
        let successor = task.successor.take();
        if let AttemptResult::Skipped(reason) = &result {
            get_event_counter("replication_skipped").inc();
            warn_rate_limited!(key, reason, "an object is not replicated");
            self.consumer.report.skipped_count += 1;
            self.consumer.report.last_skip_unix_ms = Some(self.get_unix_time_ms());
            self.consumer.report.last_skip_reason = Some(reason.clone());
        }
        match result {
            AttemptResult::Done | AttemptResult::Skipped(_) => {
                self.next_probe_at = None;
                if let Some(unix_ms) = task.pending_since_unix_ms {
                    let lag = self.consumer.measure_age(unix_ms);
                    get_stage_histogram("replication").observe(lag.as_secs_f64());
                }
                if let Some(Successor { pending_since_unix_ms }) = successor {
                    self.add_task(key, task.cause, pending_since_unix_ms);
                }
                return;
            }
            AttemptResult::Fenced | AttemptResult::Unfenced => {
                if matches!(result, AttemptResult::Unfenced) {
                    let now_unix_ms = self.get_unix_time_ms();
                    self.state.rechecks.add_key(&key, now_unix_ms);
                }
                task.write_id = self.generate_write_id();
                task.phase = Phase::Unsaved;
            }
            AttemptResult::Failed { description, is_write_sent } => {
                get_event_counter("replication_failed").inc();
                let target = &self.consumer.subscription.target_name;
                warn_rate_limited!(target, key, error = description, "cannot replicate; retrying");
                let count = task.failure.map_or(1, |failure| failure.count + 1);
                let retry_at = Instant::now() + compute_backoff(count);
                task.failure = Some(Failure { description, count, retry_at });
                task.phase = if is_write_sent { Phase::Uncertain } else { Phase::Ready };
                self.next_probe_at.get_or_insert_with(Instant::now);
            }
        }
        self.state.tasks.insert(key, task);
    }
}
