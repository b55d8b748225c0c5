//! Retries a webhook's dead letters, beside the delivery of new events and without delaying it.
//!
//! Invariant: a dead letter is removed only after its delivery, and is sent only after the earlier
//! ones of its key. So passes need no checkpoint, and those of two owners only repeat events.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use groupstore_index::feed::{
    Action, DeadLetter, DeadLetterChange, DeadLetterId, DeadLetterQueue, ListDeadLetters, Sequence,
};
use groupstore_object_store::ObjectStore;
use groupstore_types::{ShardId, codec};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use super::Webhook;
use crate::consumer::{Consumer, retry_index_call, run_action};
use crate::dead_letters::{MIN_PASS_INTERVAL, find_dead_letter};

/// From the start of one pass to that of the next. A letter's position in a pass varies, and it must
/// be retried within 30 s.
const MAX_PASS_INTERVAL: Duration = Duration::from_secs(25);
const MAX_CONCURRENT_KEYS: usize = 16;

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
                interval = match self.run_pass().await {
                    PassOutcome { has_failure: false, .. } => break,
                    // What fails now may be an event that was not attempted before.
                    PassOutcome { has_delivery: true, .. } => MIN_PASS_INTERVAL,
                    _ => MAX_PASS_INTERVAL.min(interval * 2),
                };
            }
        }
    }

    /// The target's limiter bounds the rate of the requests that fail.
    async fn run_pass(&self) -> PassOutcome {
        let mut query = Some(ListDeadLetters::new(self.queue, 1));
        let mut total = PassOutcome::default();
        while query.is_some() {
            let mut deliveries = Vec::new();
            while deliveries.len() < MAX_CONCURRENT_KEYS
                && let Some(current) = query.take()
            {
                let read =
                    |deadline| self.objects.index().query(self.shard_id, current.clone(), deadline);
                let Some(letter) = retry_index_call(read).await.pop() else { break };
                deliveries.push(self.redeliver_key(letter.id.key.clone()));
                let after = Some(DeadLetterId { sequence: Sequence(u64::MAX), ..letter.id });
                query = Some(ListDeadLetters { after, ..current });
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
                    self.apply_change(DeadLetterChange::Remove(id)).await;
                }
                Err(reason) => {
                    outcome.has_failure = true;
                    if letter.reason.as_ref() != Some(&reason) {
                        self.apply_change(DeadLetterChange::SetReason { id, reason }).await;
                    }
                }
            }
        }
        outcome
    }

    async fn deliver_letter(&self, letter: &DeadLetter) -> Result<(), String> {
        let message = codec::decode(&letter.payload)
            .map_err(|error| format!("cannot decode the event: {error}"))?;
        let permit = self.webhook.limiter.acquire_permit(true).await;
        self.webhook.send_message(&message, permit).await.map_err(|error| error.to_string())
    }

    async fn apply_change(&self, change: DeadLetterChange) {
        let DeadLetterQueue { bucket_id, consumer_id } = self.queue;
        let action = Action::ChangeDeadLetters { consumer_id, changes: vec![change] };
        let index = self.objects.index();
        let attempt =
            |deadline| run_action(index, self.shard_id, bucket_id, action.clone(), deadline);
        // A rejection means that the subscription is being removed.
        _ = retry_index_call(attempt).await;
    }
}
