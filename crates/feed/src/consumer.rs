//! One subscription's cursor in one shard.
//!
//! Invariant: a checkpoint is replaced only by the owner that read or wrote it, so of two gateways
//! that both believe they own a shard, one loses and starts again from the other's checkpoint.

use std::sync::Arc;
use std::time::Duration;

use groupstore_consensus::ExecuteError;
use groupstore_index::IndexClient;
use groupstore_index::feed::{
    self, Action, Checkpoint, ConsumerReport, Cursor, DeadLetterQueue, FeedPage, GetCheckpoint,
    ReadFeed, SavedConsumer, Sequence,
};
use groupstore_index::protocol::{Command, Outcome};
use groupstore_object_store::{ObjectStore, create_deadline};
use groupstore_runtime::warn_rate_limited;
use groupstore_types::{BucketId, ShardId};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::Subscription;
use crate::dead_letters::DeadLetters;

/// Progress that nothing depends on is saved this often. A new owner repeats that much work.
const SAVE_INTERVAL: Duration = Duration::from_millis(500);
pub const INDEX_RETRY_DELAY: Duration = Duration::from_millis(100);
const MIN_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_secs(5);

/// The pause after `failure_count` consecutive failures of a target.
pub fn compute_backoff(failure_count: u32) -> Duration {
    MAX_BACKOFF.min(MIN_BACKOFF * 2_u32.pow(failure_count.clamp(1, 8) - 1))
}

pub async fn run_action(
    index: &IndexClient,
    shard_id: ShardId,
    bucket_id: BucketId,
    action: Action,
    deadline: Instant,
) -> Result<Outcome, ExecuteError> {
    let command = Command::Feed(feed::Command { bucket_id, action });
    index.run_command(shard_id, &command, deadline).await
}

/// Repeats `attempt` until the shard answers. `status` reports an unavailable shard by itself.
pub async fn retry_index_call<T, F>(attempt: impl Fn(Instant) -> F) -> T
where
    F: Future<Output = Result<T, ExecuteError>>,
{
    loop {
        match attempt(create_deadline()).await {
            Ok(response) => return response,
            Err(error) => warn_rate_limited!(%error, "a change feed waits for its shard"),
        }
        sleep(INDEX_RETRY_DELAY).await;
    }
}

/// What a shard's poller tells its consumers.
#[derive(Default, Clone, Copy, PartialEq, Eq)]
pub struct FeedSignal {
    pub head: Sequence,
    /// The newest revision of the settings in which the consumer's subscription is unchanged.
    pub revision: u64,
}

/// Another owner has saved a checkpoint, or the shard does not have the consumer.
pub struct OwnershipLost;

pub struct Consumer {
    pub objects: Arc<ObjectStore>,
    pub subscription: Arc<Subscription>,
    pub shard_id: ShardId,
    /// The entries up to here are delivered, or are part of the consumer's state.
    pub position: Sequence,
    pub report: ConsumerReport,
    pub dead_letters: DeadLetters,
    signal: watch::Receiver<FeedSignal>,
    saved_position: Sequence,
    saved: Checkpoint,
    saved_at: Instant,
}

impl Consumer {
    pub async fn load(
        objects: Arc<ObjectStore>,
        subscription: Arc<Subscription>,
        shard_id: ShardId,
        signal: watch::Receiver<FeedSignal>,
    ) -> Result<Self, OwnershipLost> {
        let query =
            GetCheckpoint { bucket_id: subscription.bucket_id, consumer_id: subscription.id };
        let attempt = |deadline| objects.index().query(shard_id, query.clone(), deadline);
        let SavedConsumer { position, checkpoint: saved, dead_letter_count } =
            retry_index_call(attempt).await.ok_or(OwnershipLost)?;
        let queue = DeadLetterQueue { bucket_id: query.bucket_id, consumer_id: query.consumer_id };
        Ok(Self {
            objects,
            subscription,
            shard_id,
            position,
            report: saved.report.clone(),
            dead_letters: DeadLetters::new(queue, dead_letter_count),
            signal,
            saved_position: position,
            saved,
            saved_at: Instant::now(),
        })
    }

    pub fn clone_signal(&self) -> watch::Receiver<FeedSignal> {
        self.signal.clone()
    }

    pub fn get_saved_token(&self) -> u64 {
        self.saved.token
    }

    /// Empty before the first checkpoint.
    pub fn get_saved_state(&self) -> &[u8] {
        &self.saved.state
    }

    pub fn has_new_entries(&self) -> bool {
        self.signal.borrow().head > self.position
    }

    /// Returns when the feed has new entries, or when it is time to save progress.
    pub async fn wait_for_entries(&mut self) {
        let position = self.position;
        let arrival = self.signal.wait_for(|signal| signal.head > position);
        if timeout(SAVE_INTERVAL, arrival).await.is_ok_and(|result| result.is_err()) {
            // The poller has stopped, and this task is about to be aborted.
            sleep(SAVE_INTERVAL).await;
        }
    }

    /// Like [`Self::wait_for_entries`] for a consumer without state, which takes no CPU time once
    /// its progress is saved.
    pub async fn wait_for_work(&mut self) {
        if self.is_progress_saved() {
            let position = self.position;
            _ = self.signal.wait_for(|signal| signal.head > position).await;
        }
        self.wait_for_entries().await;
    }

    fn is_progress_saved(&self) -> bool {
        self.position == self.saved_position
            && self.report == self.saved.report
            && self.dead_letters.unsaved_changes.is_empty()
    }

    /// Returns the entries after `position`, once the subscription's rules are known to be at least
    /// as new as the entries.
    pub async fn read_page(&mut self, max_entry_count: usize) -> Result<FeedPage, OwnershipLost> {
        let bucket_id = self.subscription.bucket_id;
        let position = Some(self.position);
        let query = ReadFeed { bucket_id, position, max_entry_count };
        let attempt = |deadline| self.objects.index().query(self.shard_id, query.clone(), deadline);
        let page = retry_index_call(attempt).await;
        let confirmation = self.signal.wait_for(|signal| signal.revision >= page.revision);
        confirmation.await.map_err(|_| OwnershipLost)?;
        Ok(page)
    }

    /// Saves `position`, `report`, the dead letters and `state`.
    /// Success proves that no other owner has saved since.
    pub async fn save_checkpoint(&mut self, state: Vec<u8>) -> Result<(), OwnershipLost> {
        let token = u64::from_le_bytes(self.objects.environment().generate_bytes());
        let checkpoint = Checkpoint { token, report: self.report.clone(), state };
        let action = Action::SaveWithDeadLetters {
            cursor: Cursor { consumer_id: self.subscription.id, position: self.position },
            expected_token: self.saved.token,
            checkpoint: checkpoint.clone(),
            changes: std::mem::take(&mut self.dead_letters.unsaved_changes),
        };
        let index = self.objects.index();
        let bucket_id = self.subscription.bucket_id;
        let attempt =
            |deadline| run_action(index, self.shard_id, bucket_id, action.clone(), deadline);
        retry_index_call(attempt).await.map_err(|_| OwnershipLost)?;
        self.saved_position = self.position;
        self.saved = checkpoint;
        self.saved_at = Instant::now();
        Ok(())
    }

    /// Like [`Self::save_checkpoint`], but only for a change, and once per [`SAVE_INTERVAL`].
    pub async fn save_progress(
        &mut self,
        encode_state: impl FnOnce() -> Vec<u8>,
    ) -> Result<(), OwnershipLost> {
        if self.saved_at.elapsed() < SAVE_INTERVAL {
            return Ok(());
        }
        let state = encode_state();
        let is_saved = self.is_progress_saved() && state == self.saved.state;
        if is_saved { Ok(()) } else { self.save_checkpoint(state).await }
    }

    /// Counts the gap of `page`, and moves the position to its end.
    pub fn skip_gap(&mut self, page: &FeedPage) {
        self.count_gap();
        self.position = page.start_position;
    }

    pub fn count_gap(&mut self) {
        let Subscription { bucket_name, target_name, .. } = &*self.subscription;
        tracing::warn!(
            bucket = bucket_name,
            target = target_name,
            shard_id = %self.shard_id,
            "changes passed the feed's retention before their delivery"
        );
        self.report.gap_count += 1;
    }

    pub fn measure_age(&self, unix_time_ms: u64) -> Duration {
        let now_ms = self.objects.environment().system.get_unix_time_ms();
        Duration::from_millis(now_ms.saturating_sub(unix_time_ms))
    }
}
