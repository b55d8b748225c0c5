//! Stores the late writes that do not fit in the checkpoint, and checks each once it has expired.
//!
//! Invariant: such a write is stored in the queue before it leaves the checkpoint, and is in the
//! checkpoint again before it leaves the queue.

use std::collections::BTreeMap;

use groupstore_index::feed::{
    Action, DeadLetter, DeadLetterChange, DeadLetterId, ListDeadLetters, Sequence,
};
use groupstore_types::codec;
use serde::{Deserialize, Serialize};

use super::cause::Cause;
use super::recheck::{MAX_REQUEST_AGE_MS, SentWrite};
use super::{MAX_SCAN_TASK_COUNT, MAX_TASK_COUNT, Replicator};
use crate::consumer::{Consumer, OwnershipLost, retry_index_call};

#[derive(Default, Serialize, Deserialize)]
pub struct DeferredRechecks {
    /// `None` if the queue is empty.
    next_due_unix_ms: Option<u64>,
    /// The writes that have left the queue, for as long as their key has a task.
    pub due_writes: BTreeMap<String, Vec<SentWrite>>,
    /// When the target is listed for the late writes of erased keys, whose names are not stored.
    pub sweep_due_unix_ms: Option<u64>,
}

impl DeferredRechecks {
    pub fn is_empty(&self) -> bool {
        self.next_due_unix_ms.is_none() && self.due_writes.is_empty()
    }
}

/// The payload of a row, whose ID and time are those at which it is due.
#[derive(Serialize, Deserialize)]
struct DeferredRecheck {
    key: String,
    writes: Vec<SentWrite>,
}

/// Returns the key of a row of the queue.
pub fn decode_deferred_key(letter: &DeadLetter) -> Option<String> {
    decode_deferred_writes(letter).map(|(key, _)| key)
}

/// Returns the key of a row of the queue, with its late writes.
pub fn decode_deferred_writes(letter: &DeadLetter) -> Option<(String, Vec<SentWrite>)> {
    codec::decode(&letter.payload).ok().map(|DeferredRecheck { key, writes }| (key, writes))
}

impl Replicator {
    pub(super) fn defer_recheck(&mut self, key: &str, writes: Vec<SentWrite>) {
        let due_unix_ms = self.get_unix_time_ms() + MAX_REQUEST_AGE_MS;
        let sequence = Sequence(self.generate_write_id());
        let id = DeadLetterId { key: format!("{due_unix_ms:016x}"), sequence };
        let payload = codec::encode(&DeferredRecheck { key: key.into(), writes });
        let letter = DeadLetter { id, reason: None, unix_time_ms: due_unix_ms, payload };
        self.unsaved_rechecks.push(DeadLetterChange::Put(letter));
        let next_due_unix_ms = self.state.deferred.next_due_unix_ms.get_or_insert(due_unix_ms);
        *next_due_unix_ms = due_unix_ms.min(*next_due_unix_ms);
    }

    pub(super) async fn save_deferred_rechecks(&mut self) {
        let changes = std::mem::take(&mut self.unsaved_rechecks);
        if !changes.is_empty() {
            let consumer_id = self.consumer.subscription.id;
            let action = Action::ChangeDeferredWork { consumer_id, changes };
            self.run_feed_action(self.consumer.shard_id, action).await;
        }
    }

    pub(super) async fn start_deferred_rechecks(&mut self) -> Result<(), OwnershipLost> {
        let now_unix_ms = self.get_unix_time_ms();
        if self.state.deferred.sweep_due_unix_ms.take_if(|due| *due <= now_unix_ms).is_some() {
            self.request_sweep(false).await;
        }
        let DeferredRechecks { next_due_unix_ms, due_writes, .. } = &mut self.state.deferred;
        due_writes.retain(|key, _| self.state.tasks.contains_key(key));
        let max_count = (MAX_SCAN_TASK_COUNT.saturating_sub(due_writes.len()))
            .min(MAX_TASK_COUNT.saturating_sub(self.state.tasks.len()));
        if max_count == 0 || next_due_unix_ms.is_none_or(|unix_ms| now_unix_ms < unix_ms) {
            return Ok(());
        }
        let Consumer { objects, shard_id, dead_letters, .. } = &self.consumer;
        let query = ListDeadLetters::new(dead_letters.queue.get_deferred_queue(), max_count);
        let attempt = |deadline| objects.index().query(*shard_id, query.clone(), deadline);
        let page = retry_index_call(attempt).await;
        self.state.deferred.next_due_unix_ms = page.first().map(|letter| letter.unix_time_ms);
        for letter in page.into_iter().filter(|letter| letter.unix_time_ms <= now_unix_ms) {
            if let Ok(DeferredRecheck { key, writes }) = codec::decode(&letter.payload) {
                let due_writes = self.state.deferred.due_writes.entry(key.clone()).or_default();
                due_writes.retain(|write| !writes.contains(write));
                due_writes.extend(writes);
                self.add_task(key, Cause::RECHECK, None);
            }
            self.unsaved_rechecks.push(DeadLetterChange::Remove(letter.id));
        }
        if !self.unsaved_rechecks.is_empty() {
            self.consumer.save_checkpoint(self.state.encode()).await?;
            self.save_deferred_rechecks().await;
        }
        Ok(())
    }
}
