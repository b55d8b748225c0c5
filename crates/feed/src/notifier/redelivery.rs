//! Retries a webhook's dead letters, beside the delivery of new events and without delaying it.
//!
//! Invariant: a dead letter is removed only after its delivery, and is sent only after the earlier
//! ones of its key. So passes need no checkpoint, and those of two owners only repeat events.
//!
//! A pass sends each key's letter by itself, so that it depends on no other key. The rate of failing
//! requests is bounded, so while a pass takes too long, all letters are also sent in batches.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use groupstore_index::feed::{
    Action, DeadLetter, DeadLetterChange, DeadLetterId, DeadLetterQueue, ListDeadLetters, Sequence,
};
use groupstore_object_store::ObjectStore;
use groupstore_types::{ShardId, codec};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use super::{MAX_ENTRIES_PER_REQUEST, Message, Webhook};
use crate::consumer::{Consumer, retry_index_call, run_action};
use crate::dead_letters::{MIN_PASS_INTERVAL, find_dead_letter};

/// From the start of one pass to that of the next. A letter's position in a pass varies, and it must
/// be retried within 30 s.
const MAX_PASS_INTERVAL: Duration = Duration::from_secs(25);
const MAX_CONCURRENT_KEYS: usize = 16;
/// Batches start after a pass has taken this long, which leaves them 20 of the 30 s.
const SLOW_PASS_DURATION: Duration = Duration::from_secs(10);
const BATCH_PASS_INTERVAL: Duration = Duration::from_secs(20);
const MAX_CONCURRENT_BATCHES: usize = 8;

#[derive(Default)]
struct PassOutcome {
    has_delivery: bool,
    has_failure: bool,
}

pub struct Redelivery<'a> {
    objects: Arc<ObjectStore>,
    shard_id: ShardId,
    queue: DeadLetterQueue,
    webhook: &'a Webhook,
    /// Notified after dead letters were saved.
    pub additions: Notify,
    /// Ends the pause between two passes.
    pub retry_requests: Notify,
    /// Whether the latest pass has exceeded [`SLOW_PASS_DURATION`].
    is_pass_slow: watch::Sender<bool>,
}

impl<'a> Redelivery<'a> {
    pub fn new(consumer: &Consumer, webhook: &'a Webhook) -> Self {
        let additions = Notify::new();
        if consumer.dead_letters.may_exist {
            additions.notify_one();
        }
        Self {
            objects: consumer.objects.clone(),
            shard_id: consumer.shard_id,
            queue: consumer.dead_letters.queue,
            webhook,
            additions,
            retry_requests: Notify::new(),
            is_pass_slow: watch::Sender::new(false),
        }
    }

    pub async fn run_passes(&self) -> Infallible {
        loop {
            self.additions.notified().await;
            let mut interval = MIN_PASS_INTERVAL;
            let mut started_at = Instant::now();
            loop {
                _ = timeout_at(started_at + interval, self.retry_requests.notified()).await;
                started_at = Instant::now();
                interval = match self.run_timed_pass().await {
                    PassOutcome { has_failure: false, .. } => break,
                    // What fails now may be an event that was not attempted before.
                    PassOutcome { has_delivery: true, .. } => MIN_PASS_INTERVAL,
                    _ => MAX_PASS_INTERVAL.min(interval * 2),
                };
            }
            self.is_pass_slow.send_replace(false);
        }
    }

    async fn run_timed_pass(&self) -> PassOutcome {
        let mut pass = pin!(self.run_pass());
        let result = timeout(SLOW_PASS_DURATION, &mut pass).await;
        self.is_pass_slow.send_replace(result.is_err());
        match result {
            Ok(outcome) => outcome,
            Err(_) => pass.await,
        }
    }

    pub async fn run_batch_passes(&self) -> Infallible {
        let mut is_pass_slow = self.is_pass_slow.subscribe();
        loop {
            _ = is_pass_slow.wait_for(|is_slow| *is_slow).await;
            let next_pass_at = Instant::now() + BATCH_PASS_INTERVAL;
            let mut query = Some(ListDeadLetters::new(self.queue, MAX_ENTRIES_PER_REQUEST));
            while query.is_some() {
                let mut deliveries = Vec::new();
                while deliveries.len() < MAX_CONCURRENT_BATCHES && query.is_some() {
                    deliveries
                        .push(self.redeliver_batch(self.read_oldest_letters(&mut query).await));
                }
                join_all(deliveries).await;
            }
            sleep_until(next_pass_at).await;
        }
    }

    /// Returns the oldest letter of each key of the page that `query` selects, and advances `query`
    /// beyond those keys. It is `None` after the last page.
    async fn read_oldest_letters(&self, query: &mut Option<ListDeadLetters>) -> Vec<DeadLetter> {
        let Some(current) = query.take() else { return Vec::new() };
        let read = |deadline| self.objects.index().query(self.shard_id, current.clone(), deadline);
        let mut letters = retry_index_call(read).await;
        letters.dedup_by(|later, earlier| later.id.key == earlier.id.key);
        *query = letters.last().map(|letter| {
            let after = DeadLetterId { key: letter.id.key.clone(), sequence: Sequence(u64::MAX) };
            ListDeadLetters { after: Some(after), ..current }
        });
        letters
    }

    /// A failure is not recorded, because it may be that of another letter.
    async fn redeliver_batch(&self, letters: Vec<DeadLetter>) {
        let index = self.objects.index();
        let (mut entries, mut changes) = (Vec::new(), Vec::new());
        for DeadLetter { id, payload, .. } in letters {
            if self.webhook.has_predecessor_letter(index, self.shard_id, &id.key).await {
                continue;
            }
            if let Ok(Message::Changes(letter_entries)) = codec::decode(&payload) {
                entries.extend(letter_entries);
                changes.push(DeadLetterChange::Remove(id));
            } else {
                self.redeliver_key(id.key).await;
            }
        }
        if entries.is_empty() {
            return;
        }
        let permit = self.webhook.limiter.acquire_permit(true).await;
        if self.webhook.send_message(&Message::Changes(entries), permit, false).await.is_ok() {
            self.apply_changes(changes).await;
        }
    }

    /// The target's limiter bounds the rate of the requests that fail.
    async fn run_pass(&self) -> PassOutcome {
        let mut query = Some(ListDeadLetters::new(self.queue, 1));
        let mut total = PassOutcome::default();
        while query.is_some() {
            let mut deliveries = Vec::new();
            while deliveries.len() < MAX_CONCURRENT_KEYS
                && let Some(letter) = self.read_oldest_letters(&mut query).await.pop()
            {
                deliveries.push(self.redeliver_key(letter.id.key));
            }
            for outcome in join_all(deliveries).await {
                total.has_delivery |= outcome.has_delivery;
                total.has_failure |= outcome.has_failure;
            }
        }
        total
    }

    /// Sends the dead letters of `key` in their order, up to the first failure. Each is read just
    /// before it is sent, so none is sent long after an operator has skipped or erased it.
    async fn redeliver_key(&self, key: String) -> PassOutcome {
        let index = self.objects.index();
        let has_failure = self.webhook.has_predecessor_letter(index, self.shard_id, &key).await;
        let mut outcome = PassOutcome { has_delivery: false, has_failure };
        while !outcome.has_failure
            && let Some(letter) = find_dead_letter(index, self.shard_id, self.queue, &key).await
        {
            let id = letter.id.clone();
            match self.deliver_letter(&letter).await {
                Ok(()) => {
                    outcome.has_delivery = true;
                    self.apply_changes(vec![DeadLetterChange::Remove(id)]).await;
                }
                Err(reason) => {
                    outcome.has_failure = true;
                    if letter.reason.as_ref() != Some(&reason) {
                        self.apply_changes(vec![DeadLetterChange::SetReason { id, reason }]).await;
                    }
                }
            }
        }
        outcome
    }

    async fn deliver_letter(&self, letter: &DeadLetter) -> Result<(), String> {
        let message = codec::decode(&letter.payload)
            .map_err(|error| format!("cannot decode the event: {error}"))?;
        let permit = self.webhook.limiter.acquire_letter_permit().await;
        self.webhook.send_message(&message, permit, true).await.map_err(|error| error.to_string())
    }

    async fn apply_changes(&self, changes: Vec<DeadLetterChange>) {
        let DeadLetterQueue { bucket_id, consumer_id } = self.queue;
        let action = Action::ChangeDeadLetters { consumer_id, changes };
        let index = self.objects.index();
        let attempt =
            |deadline| run_action(index, self.shard_id, bucket_id, action.clone(), deadline);
        // A rejection means that the subscription is being removed.
        _ = retry_index_call(attempt).await;
    }
}
