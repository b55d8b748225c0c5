//! Starts the attempts of a shard's tasks, and decides what follows each result.
//!
//! Invariant: while the target's bucket answers, at most [`MAX_FAILING_TASK_COUNT`] failing tasks
//! stay in the window. Every other one becomes a dead letter, which is retried without a time limit.

use std::iter;
use std::time::Duration;

use futures::future::join_all;
use groupstore_runtime::metrics::{get_event_counter, get_stage_histogram};
use groupstore_runtime::warn_rate_limited;
use groupstore_types::codec;
use tokio::time::Instant;

use super::cause::Cause;
use super::object::{Attempt, AttemptFailure, AttemptResult, FailureScope};
use super::recheck::SentWrite;
use super::state::{Failure, Phase, Successor, Suspicion, Task};
use super::{MAX_SCAN_TASK_COUNT, MAX_TASK_COUNT, Replicator};
use crate::consumer::compute_backoff;

/// How often a failing target gets another attempt.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// Leaves room for a scan, and for the retries of dead letters.
const MAX_FAILING_TASK_COUNT: usize = MAX_SCAN_TASK_COUNT / 2;
const MAX_DEAD_LETTER_TASK_COUNT: usize = MAX_SCAN_TASK_COUNT / 4;
/// A task becomes a dead letter after this many failures, if other keys have succeeded meanwhile.
const MAX_ISOLATED_FAILURE_COUNT: u32 = 4;
/// The same without such evidence, which takes about 20 s.
const MAX_FAILURE_COUNT: u32 = 10;

impl Replicator {
    pub(super) async fn retry_dead_letters(&mut self) {
        let tasks = &self.state.tasks;
        let running_count = tasks.values().filter(|task| task.has_dead_letter).count();
        let max_count = (MAX_DEAD_LETTER_TASK_COUNT.saturating_sub(running_count))
            .min(MAX_TASK_COUNT.saturating_sub(tasks.len()));
        for letter in self.consumer.read_due_dead_letters(max_count).await {
            let key = letter.id.key;
            let cause = codec::decode(&letter.payload);
            self.add_task(key.clone(), cause.unwrap_or(Cause::SCAN), None).has_dead_letter = true;
        }
    }

    pub(super) fn start_attempts(&mut self) {
        let now = Instant::now();
        let get_retry_time = |task: &Task| task.failure.as_ref().map(|failure| failure.retry_at);
        let mut due_tasks = Vec::from_iter(self.state.tasks.iter_mut().filter(|(_, task)| {
            task.phase != Phase::Running && get_retry_time(task).is_none_or(|time| time <= now)
        }));
        if let Some(next_probe_at) = &mut self.next_probe_at {
            due_tasks.sort_by_key(|(_, task)| (get_retry_time(task), task.has_dead_letter));
            due_tasks.truncate(usize::from(*next_probe_at <= now));
            if !due_tasks.is_empty() {
                *next_probe_at = now + PROBE_INTERVAL;
            }
        }
        for (key, task) in due_tasks {
            let mut late_writes = self.state.rechecks.list_writes(key);
            late_writes.extend(self.state.deferred.due_writes.get(key).into_iter().flatten());
            let attempt = Attempt {
                key: key.clone(),
                write_id: task.write_id,
                cause: task.cause,
                is_fence: task.phase == Phase::Uncertain,
                is_retry: task.failure.is_some() || task.has_dead_letter,
                late_writes,
                signal: self.consumer.clone_signal(),
                intent_sender: Some(self.intent_sender.clone()),
            };
            task.phase = Phase::Running;
            let replication = self.replication.clone();
            self.attempts.spawn(async move {
                let result = replication.run_attempt(&attempt).await;
                (attempt.key, result)
            });
        }
    }

    async fn find_letter_cause(&self, key: &str) -> Option<Cause> {
        let letter = self.consumer.find_latest_letter(key).await?;
        codec::decode(&letter.payload).ok()
    }

    pub(super) async fn finish_attempts(&mut self) {
        let results = iter::from_fn(|| self.attempts.try_join_next());
        let results = Vec::from_iter(results.map(|x| x.expect("a panic aborts the process")));
        let letter_causes =
            join_all(results.iter().map(|(key, _)| self.find_letter_cause(key))).await;
        for ((key, result), letter_cause) in results.into_iter().zip(letter_causes) {
            self.finish_attempt(key, result, letter_cause).await;
        }
    }

    async fn finish_attempt(
        &mut self,
        key: String,
        result: AttemptResult,
        letter_cause: Option<Cause>,
    ) {
        let mut task = self.state.tasks.remove(&key).expect("a running task stays in the window");
        let successor = task.successor.take();
        let is_uncertain = matches!(&result, AttemptResult::Failed(x) if x.is_write_uncertain);
        let sent_write = match is_uncertain {
            true => None,
            false => self.state.sent_writes.remove(&key),
        };
        match result {
            AttemptResult::AppliedLate => {
                self.add_recheck(&key, sent_write);
                self.continue_task(key, task).await
            }
            AttemptResult::Done | AttemptResult::Ignored if task.has_dead_letter => {
                self.complete_task(key, task, successor, letter_cause)
            }
            AttemptResult::Done if task.cause.has_change() => {
                self.complete_task(key, task, successor, letter_cause)
            }
            // A dead letter of the key stays, because its own cause may still ask for a write.
            AttemptResult::Done | AttemptResult::Ignored => self.close_task(key, task, successor),
            AttemptResult::Skipped(reason) => {
                warn_rate_limited!(key, reason, "an object is not replicated");
                self.count_skip(reason);
                match task.has_dead_letter || task.cause.has_change() {
                    true => self.complete_task(key, task, successor, letter_cause),
                    false => self.close_task(key, task, successor),
                }
            }
            AttemptResult::Outdated | AttemptResult::Fenced => self.continue_task(key, task).await,
            AttemptResult::Unfenced => {
                if sent_write.is_some() {
                    self.add_recheck(&key, sent_write);
                }
                self.continue_task(key, task).await
            }
            AttemptResult::Failed(failure) => {
                self.handle_failure(key, task, failure, successor.is_some()).await
            }
        }
    }

    pub(super) fn count_skip(&mut self, reason: String) {
        get_event_counter("replication_skipped").inc();
        self.consumer.report.skipped_count += 1;
        self.consumer.report.last_skip_unix_ms = Some(self.get_unix_time_ms());
        self.consumer.report.last_skip_reason = Some(reason);
    }

    pub(super) fn add_recheck(&mut self, key: &str, write: Option<SentWrite>) {
        let now_unix_ms = self.get_unix_time_ms();
        if !self.state.rechecks.add_key(key, write, now_unix_ms) {
            self.defer_recheck(key, Vec::from_iter(write));
        }
    }

    /// Removes the key's dead letter, once an attempt has had its cause.
    fn complete_task(
        &mut self,
        key: String,
        task: Task,
        successor: Option<Successor>,
        letter_cause: Option<Cause>,
    ) {
        if let Some(cause) = letter_cause.map(|x| x.merge(task.cause)).filter(|x| *x != task.cause)
        {
            self.close_task(key.clone(), task, successor);
            self.add_task(key, cause, None).has_dead_letter = true;
            return;
        }
        if task.has_dead_letter
            && let Some(Successor { pending_since_unix_ms: None }) = successor
        {
            // The attempt may have started before the dead letter's cause joined its task.
            self.next_probe_at = None;
            self.add_task(key, task.cause, None).has_dead_letter = true;
            return;
        }
        self.consumer.dead_letters.remove_key(&key);
        self.close_task(key, task, successor);
    }

    fn close_task(&mut self, key: String, task: Task, successor: Option<Successor>) {
        self.next_probe_at = None;
        if let Some(unix_ms) = task.pending_since_unix_ms {
            let lag = self.consumer.measure_age(unix_ms);
            get_stage_histogram("replication").observe(lag.as_secs_f64());
        }
        if let Some(Successor { pending_since_unix_ms }) = successor {
            self.add_task(key, task.cause, pending_since_unix_ms);
        }
    }

    /// Gives the task a new write ID, or makes it a dead letter after its final failure.
    async fn continue_task(&mut self, key: String, mut task: Task) {
        if let Some(failure) = task.failure.take_if(|failure| failure.is_final) {
            // A dead letter does not have the writes whose effect was to be checked.
            if let Some(writes) = self.state.deferred.due_writes.remove(&key)
                && !writes.is_empty()
            {
                self.defer_recheck(&key, writes);
            }
            if task.has_dead_letter && task.pending_since_unix_ms.is_none() {
                // The dead letter is still stored, unless an operator has just skipped it.
                return;
            }
            let unix_ms = task.pending_since_unix_ms.unwrap_or_else(|| self.get_unix_time_ms());
            // The new dead letter replaces the key's stored one, whose change is still owed.
            let stored_cause = self.find_letter_cause(&key).await;
            let payload = codec::encode(&stored_cause.map_or(task.cause, |x| x.merge(task.cause)));
            return self.consumer.dead_letters.add_key(&key, failure.description, unix_ms, payload);
        }
        task.write_id = self.generate_write_id();
        task.phase = Phase::Unsaved;
        self.state.tasks.insert(key, task);
    }

    async fn handle_failure(
        &mut self,
        key: String,
        mut task: Task,
        AttemptFailure { description, scope, is_write_uncertain }: AttemptFailure,
        has_successor: bool,
    ) {
        get_event_counter("replication_failed").inc();
        let target = &self.consumer.subscription.target_name;
        warn_rate_limited!(target, key, error = description, "cannot replicate; retrying");
        let previous = task.failure.take();
        let count = previous.as_ref().map_or(1, |failure| failure.count + 1);
        let was_final = previous.as_ref().is_some_and(|failure| failure.is_final);
        let success_count = self.replication.limiter.get_success_count();
        // An outage says nothing about the keys that failed during it.
        let suspicion = (scope != FailureScope::AllKeys).then(|| {
            let first = Suspicion { failure_count: 0, initial_success_count: success_count };
            let suspicion = previous.and_then(|failure| failure.suspicion).unwrap_or(first);
            Suspicion { failure_count: suspicion.failure_count + 1, ..suspicion }
        });
        let is_isolated = suspicion.is_some_and(|suspicion| {
            suspicion.failure_count >= MAX_ISOLATED_FAILURE_COUNT
                && suspicion.initial_success_count < success_count
        });
        let suspicions = self.state.tasks.values().filter_map(|x| x.failure.as_ref()?.suspicion);
        let is_crowded = suspicions.count() >= MAX_FAILING_TASK_COUNT;
        let is_final = match scope {
            FailureScope::AllKeys => false,
            // The object that failed may have been replaced.
            _ if has_successor => false,
            FailureScope::Object => true,
            _ if was_final || task.has_dead_letter || is_crowded || is_isolated => true,
            FailureScope::Overload => false,
            FailureScope::Unknown => {
                suspicion.is_some_and(|x| x.failure_count >= MAX_FAILURE_COUNT)
            }
        };
        match scope {
            FailureScope::AllKeys | FailureScope::Overload => {
                self.next_probe_at.get_or_insert_with(Instant::now);
            }
            FailureScope::Unknown | FailureScope::Object => self.next_probe_at = None,
        }
        let backoff = if is_final { Duration::ZERO } else { compute_backoff(count) };
        let retry_at = Instant::now() + backoff;
        task.failure = Some(Failure { description, count, retry_at, suspicion, is_final });
        if is_write_uncertain && !(was_final && is_final) {
            task.phase = Phase::Uncertain;
            self.state.tasks.insert(key, task);
            return;
        }
        if is_write_uncertain {
            // The target refuses the fence of this key too.
            let sent_write = self.state.sent_writes.remove(&key);
            self.add_recheck(&key, sent_write);
        }
        self.continue_task(key, task).await;
    }
}
