//! Delivers one shard's events to a webhook.
//!
//! Invariant: the cursor passes an event only after the receiver has acknowledged it, or together
//! with its dead letter. An event is sent only after the earlier ones of its key were acknowledged
//! or skipped. So delivery is at least once, and the first deliveries of a key's events are in order.

mod redelivery;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use groupstore_index::IndexClient;
use groupstore_index::feed::{
    ConsumerRequest, DeadLetter, DeadLetterId, DeadLetterQueue, Entry, EntryContent,
    FindDeadLetters, FoundDeadLetters, GetCheckpoint, ReadFeed, Sequence,
};
use groupstore_runtime::metrics::{get_event_counter, get_stage_histogram};
use groupstore_runtime::warn_rate_limited;
use groupstore_types::{ShardId, codec};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use self::redelivery::Redelivery;
use crate::consumer::{Consumer, OwnershipLost, compute_backoff, retry_index_call};
use crate::dead_letters::find_dead_letter;
use crate::limiter::{TargetLimiter, TargetPermit};
use crate::{Event, EventSink, NotificationRule, Subscription, TargetError, TargetResult};

const MAX_ENTRIES_PER_REQUEST: usize = 100;
/// After this many failures of its own request, an event becomes a dead letter.
const MAX_ATTEMPT_COUNT: u32 = 12;
/// Applies instead if the receiver refuses the content, or accepts other requests meanwhile.
const MAX_REFUSED_ATTEMPT_COUNT: u32 = 3;
/// For each subscription and shard. Further events wait in the feed.
const MAX_DEAD_LETTER_COUNT: u64 = 100_000;
/// A consumer whose shard takes longer returns its permit, so that it delays no other shard.
const PERMIT_READ_TIMEOUT: Duration = Duration::from_secs(2);
const PREDECESSOR_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// What the shards of one subscription share.
pub struct Webhook {
    bucket_name: String,
    /// With decoded filters.
    rules: Vec<NotificationRule>,
    sink: Arc<dyn EventSink>,
    limiter: Arc<TargetLimiter>,
    /// The same target's subscriptions of deleted buckets with this name. Their events come first.
    predecessors: Vec<DeadLetterQueue>,
}

/// What a request tells the receiver. It is also the payload of a dead letter.
#[derive(Serialize, Deserialize)]
enum Message {
    Changes(Vec<Entry>),
    Gap,
    Erasure,
}

impl Webhook {
    pub fn new(
        bucket_name: &str,
        mut rules: Vec<NotificationRule>,
        sink: Arc<dyn EventSink>,
        limiter: Arc<TargetLimiter>,
        predecessors: Vec<DeadLetterQueue>,
    ) -> Self {
        for rule in &mut rules {
            rule.filter = rule.filter.decode_key_filters().expect("only valid filters are stored");
        }
        Self { bucket_name: bucket_name.into(), rules, sink, limiter, predecessors }
    }

    /// Returns once each event of the predecessors in the shard is delivered, or is a dead letter.
    async fn wait_for_predecessors(&self, index: &IndexClient, shard_id: ShardId) {
        for &DeadLetterQueue { bucket_id, consumer_id } in &self.predecessors {
            let has_entries = |deadline| async move {
                let query = GetCheckpoint { bucket_id, consumer_id };
                let Some(saved) = index.query(shard_id, query, deadline).await? else {
                    return Ok(false);
                };
                let query =
                    ReadFeed { bucket_id, position: Some(saved.position), max_entry_count: 1 };
                Ok(!index.query(shard_id, query, deadline).await?.entries.is_empty())
            };
            while retry_index_call(has_entries).await {
                sleep(PREDECESSOR_POLL_INTERVAL).await;
            }
        }
    }

    async fn has_predecessor_letter(
        &self,
        index: &IndexClient,
        shard_id: ShardId,
        key: &str,
    ) -> bool {
        for &queue in &self.predecessors {
            if find_dead_letter(index, shard_id, queue, key).await.is_some() {
                return true;
            }
        }
        false
    }

    /// One event for each rule that matches `entry`.
    fn select_events(&self, entry: &Entry) -> Vec<Event> {
        let Some(event) = Event::from_entry(entry.clone()) else { return Vec::new() };
        let rules = self.rules.iter().filter(|rule| rule.filter.matches_event(&event));
        rules.map(|rule| Event { rule_id: rule.id.clone(), ..event.clone() }).collect()
    }

    /// Without `delays_failure`, a failure frees `permit` at once, so the caller must bound its rate.
    async fn send_message(
        &self,
        message: &Message,
        permit: TargetPermit<'_>,
        delays_failure: bool,
    ) -> TargetResult {
        let Self { bucket_name, sink, .. } = self;
        let result = match message {
            Message::Changes(entries) => {
                let events = Vec::from_iter(entries.iter().flat_map(|x| self.select_events(x)));
                if events.is_empty() {
                    // The rules have changed since the entries became dead letters.
                    return Ok(());
                }
                sink.deliver_events(bucket_name, &events).await
            }
            Message::Gap => sink.deliver_gap(bucket_name).await,
            Message::Erasure => sink.deliver_erasure(bucket_name).await,
        };
        if result.is_ok() || delays_failure {
            permit.finish(result.is_ok());
        }
        result.inspect_err(|_| get_event_counter("event_delivery_failed").inc())
    }
}

/// What the cursor passes with one request.
struct Batch {
    /// The cursor after the batch.
    end_position: Sequence,
    /// Of the feed, whether or not a rule selects them.
    entry_count: usize,
    /// `None` if no entry needs a request.
    message: Option<Message>,
    /// The entries whose keys have dead letters, which must be delivered first.
    deferred: Vec<Entry>,
    has_retry_request: bool,
    is_queue_full: bool,
}

impl Batch {
    fn is_gap(&self) -> bool {
        matches!(self.message, Some(Message::Gap))
    }
}

fn get_key(entry: &Entry) -> &str {
    match &entry.content {
        EntryContent::Change(change) => &change.key,
        EntryContent::Request { .. } | EntryContent::Erased => "",
    }
}

fn create_dead_letter(entry: Entry, reason: Option<String>) -> DeadLetter {
    DeadLetter {
        id: DeadLetterId { key: get_key(&entry).into(), sequence: entry.sequence },
        reason,
        unix_time_ms: entry.unix_time_ms,
        payload: codec::encode(&Message::Changes(vec![entry])),
    }
}

/// The consecutive failures of a request that cannot be split further.
struct Failures {
    count: u32,
    /// The target's at the first failure.
    success_count: u64,
}

struct Notifier<'a> {
    consumer: Consumer,
    webhook: &'a Webhook,
    redelivery: &'a Redelivery<'a>,
    /// Halved after a failure. That isolates a refused event, and lets a slow receiver progress.
    max_entry_count: usize,
    is_retrying: bool,
    failures: Option<Failures>,
    /// The latest gap notice that became a dead letter. The next one replaces it.
    gap_letter_id: Option<DeadLetterId>,
}

pub async fn deliver_notifications(
    consumer: Consumer,
    webhook: &Webhook,
) -> Result<Infallible, OwnershipLost> {
    webhook.wait_for_predecessors(consumer.objects.index(), consumer.shard_id).await;
    let redelivery = &Redelivery::new(&consumer, webhook);
    let mut notifier = Notifier {
        consumer,
        webhook,
        redelivery,
        max_entry_count: MAX_ENTRIES_PER_REQUEST,
        is_retrying: false,
        failures: None,
        gap_letter_id: None,
    };
    let deliver_batches = async {
        loop {
            notifier.consumer.save_progress(Vec::new).await?;
            if notifier.consumer.has_new_entries() {
                notifier.deliver_batch().await?;
            } else {
                notifier.consumer.wait_for_work().await;
            }
        }
    };
    tokio::select! {
        biased;
        result = deliver_batches => result,
        never = redelivery.run_passes() => match never {},
        never = redelivery.run_batch_passes() => match never {},
    }
}

impl<'a> Notifier<'a> {
    async fn read_batch(&mut self) -> Result<Batch, OwnershipLost> {
        let page = self.consumer.read_page(self.max_entry_count).await?;
        let mut batch = Batch {
            end_position: page.start_position,
            entry_count: 0,
            message: page.has_gap.then_some(Message::Gap),
            deferred: Vec::new(),
            has_retry_request: false,
            is_queue_full: false,
        };
        let own_id = self.consumer.subscription.id;
        let mut selected = Vec::new();
        for entry in page.entries {
            let request = match &entry.content {
                EntryContent::Request { consumer_id, request } if *consumer_id == own_id => {
                    Some(request)
                }
                _ => None,
            };
            let is_erasure = entry.content == EntryContent::Erased
                || request == Some(&ConsumerRequest::ReportErasure);
            // A notice has a batch of its own.
            if batch.message.is_some() || is_erasure && batch.entry_count > 0 {
                break;
            }
            batch.end_position = entry.sequence;
            batch.entry_count += 1;
            batch.has_retry_request |= request == Some(&ConsumerRequest::RetryDeadLetters);
            if is_erasure {
                batch.message = Some(Message::Erasure);
            } else if !self.webhook.select_events(&entry).is_empty() {
                selected.push(entry);
            }
        }
        let mut found = self.find_dead_letters(&selected).await?;
        let Consumer { objects, shard_id, .. } = &self.consumer;
        for entry in &selected {
            if self.webhook.has_predecessor_letter(objects.index(), *shard_id, get_key(entry)).await
            {
                found.keys.insert(get_key(entry).into());
            }
        }
        batch.is_queue_full = found.total_count >= MAX_DEAD_LETTER_COUNT;
        batch.deferred = selected.extract_if(.., |x| found.keys.contains(get_key(x))).collect();
        if !selected.is_empty() {
            batch.message = Some(Message::Changes(selected));
        }
        Ok(batch)
    }

    async fn find_dead_letters(
        &self,
        entries: &[Entry],
    ) -> Result<FoundDeadLetters, OwnershipLost> {
        let Consumer { objects, shard_id, dead_letters, .. } = &self.consumer;
        if !dead_letters.may_exist {
            return Ok(FoundDeadLetters::default());
        }
        let keys = entries.iter().map(|entry| get_key(entry).into()).collect();
        let expected_token = self.consumer.get_saved_token();
        let query = FindDeadLetters { queue: dead_letters.queue, keys, expected_token };
        let attempt = |deadline| objects.index().query(*shard_id, query.clone(), deadline);
        retry_index_call(attempt).await.ok_or(OwnershipLost)
    }

    /// The permit is `None` only for a batch without a message. A consumer holds no entries while it
    /// waits for one, so that a silent target takes little memory.
    async fn read_batch_with_permit(
        &mut self,
    ) -> Result<(Batch, Option<TargetPermit<'a>>), OwnershipLost> {
        let limiter = &*self.webhook.limiter;
        loop {
            let batch = self.read_batch().await?;
            if batch.message.is_none() {
                return Ok((batch, None));
            }
            let is_gap_confirmed = batch.is_gap();
            if is_gap_confirmed {
                // Entries that another owner has delivered are no gap.
                self.consumer.save_checkpoint(Vec::new()).await?;
            }
            if let Some(permit) = limiter.acquire_permit(self.is_retrying).now_or_never() {
                return Ok((batch, Some(permit)));
            }
            drop(batch);
            let permit = limiter.acquire_permit(self.is_retrying).await;
            if let Ok(result) = timeout(PERMIT_READ_TIMEOUT, self.read_batch()).await
                && let batch = result?
                && (is_gap_confirmed || !batch.is_gap())
            {
                return Ok((batch, Some(permit)));
            }
        }
    }

    async fn deliver_batch(&mut self) -> Result<(), OwnershipLost> {
        let (batch, permit) = self.read_batch_with_permit().await?;
        if batch.is_queue_full && !batch.deferred.is_empty() {
            drop(permit);
            let error = format!("a shard has {MAX_DEAD_LETTER_COUNT} dead letters, its limit");
            self.consumer.report.error = Some(error);
            sleep(compute_backoff(u32::MAX)).await;
            return Ok(());
        }
        let result = match batch.message.as_ref().zip(permit) {
            Some((message, permit)) => self.webhook.send_message(message, permit, true).await,
            None => Ok(()),
        };
        match result {
            Ok(()) => self.record_success(&batch),
            Err(error) => {
                if !self.record_failure(&batch, &error) || batch.is_queue_full {
                    let failure_count = self.failures.as_ref().map_or(0, |failures| failures.count);
                    sleep(compute_backoff(failure_count)).await;
                    return Ok(());
                }
                self.add_refused_message(&batch, error.to_string());
            }
        }
        self.advance_cursor(batch).await
    }

    fn record_success(&mut self, batch: &Batch) {
        if let Some(Message::Changes(entries)) = &batch.message {
            let delays = get_stage_histogram("event_delivery");
            for entry in entries {
                delays.observe(self.consumer.measure_age(entry.unix_time_ms).as_secs_f64());
            }
        }
        let count = self.max_entry_count;
        self.max_entry_count = MAX_ENTRIES_PER_REQUEST.min(count + count / 4 + 1);
        self.is_retrying &= batch.message.is_none();
    }

    /// Returns whether `batch` cannot be split, and has used up its attempts.
    fn record_failure(&mut self, batch: &Batch, error: &TargetError) -> bool {
        let target = &self.consumer.subscription.target_name;
        warn_rate_limited!(target, %error, "cannot deliver events; retrying");
        self.consumer.report.error = Some(error.to_string());
        self.is_retrying = true;
        self.max_entry_count = batch.entry_count.div_ceil(2).max(1);
        if batch.entry_count > 1 {
            return false;
        }
        let success_count = self.webhook.limiter.get_success_count();
        let failures = self.failures.get_or_insert(Failures { count: 0, success_count });
        failures.count = failures.count.saturating_add(1);
        let is_refused =
            matches!(error, TargetError::Rejected(_)) || failures.success_count < success_count;
        failures.count >= if is_refused { MAX_REFUSED_ATTEMPT_COUNT } else { MAX_ATTEMPT_COUNT }
    }

    fn add_refused_message(&mut self, batch: &Batch, reason: String) {
        let Subscription { bucket_name: bucket, target_name: target, .. } =
            &*self.consumer.subscription;
        warn_rate_limited!(bucket, target, reason, "an event has become a dead letter");
        let unix_time_ms = self.consumer.objects.environment().system.get_unix_time_ms();
        let letters = &mut self.consumer.dead_letters;
        match &batch.message {
            Some(Message::Changes(entries)) => {
                for entry in entries {
                    letters.add_letter(create_dead_letter(entry.clone(), Some(reason.clone())));
                }
            }
            Some(notice) => {
                // No object has the empty key.
                let id = DeadLetterId { key: String::new(), sequence: batch.end_position };
                if batch.is_gap()
                    && let Some(previous_id) = self.gap_letter_id.replace(id.clone())
                {
                    letters.remove_letter(previous_id);
                }
                let payload = codec::encode(notice);
                letters.add_letter(DeadLetter { id, reason: Some(reason), unix_time_ms, payload });
            }
            None => {}
        }
    }

    async fn advance_cursor(&mut self, batch: Batch) -> Result<(), OwnershipLost> {
        self.failures = None;
        self.consumer.report.error = None;
        if batch.is_gap() {
            self.consumer.count_gap();
        }
        self.consumer.position = batch.end_position;
        for entry in batch.deferred {
            self.consumer.dead_letters.add_letter(create_dead_letter(entry, None));
        }
        if !self.consumer.dead_letters.unsaved_changes.is_empty() {
            // The next batch looks its keys up in the shard.
            self.consumer.save_checkpoint(Vec::new()).await?;
            self.redelivery.additions.notify_one();
        }
        if batch.has_retry_request {
            self.redelivery.retry_requests.notify_one();
        }
        Ok(())
    }
}
