//! Removes the names of erased keys from a bucket's feeds, and leaves every other change.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::try_join_all;
use groupstore_consensus::ExecuteError;
use groupstore_index::erasure::PrefixSet;
use groupstore_index::feed::{
    Action, FindErasedEntries, GetCheckpoint, ReadFeed, SavedConsumer, Sequence,
};
use groupstore_index::protocol::Outcome;
use groupstore_types::{BucketId, ShardId};
use tokio::time::{Instant, sleep};

use crate::consumer::run_action;
use crate::{Subscription, SubscriptionError, Subscriptions};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);
/// A watcher holds its own cursor, so it gets this long to read the deletions.
const WATCHER_DELAY: Duration = Duration::from_secs(1);

struct ShardErasure<'a> {
    client: &'a Subscriptions,
    shard_id: ShardId,
    bucket_id: BucketId,
    prefixes: &'a PrefixSet,
    subscriptions: &'a [Subscription],
}

impl Subscriptions {
    /// Removes the entries and dead letters of the keys under `prefixes` that no longer exist. It first
    /// gives the consumers `max_wait` to deliver them, and returns the targets that have not. Those
    /// are told of the erasure, and so is a watcher that is behind.
    pub async fn erase_changes(
        &self,
        bucket_id: BucketId,
        prefixes: &PrefixSet,
        max_wait: Duration,
    ) -> Result<BTreeSet<String>, SubscriptionError> {
        let settings = self.fetch_settings().await?;
        let subscriptions = &Vec::from_iter(settings.list_subscriptions(bucket_id).cloned());
        let wait_deadline = Instant::now() + max_wait;
        let erasures = self.index.list_shards().map(|shard_id| {
            ShardErasure { client: self, shard_id, bucket_id, prefixes, subscriptions }
                .run(wait_deadline)
        });
        Ok(try_join_all(erasures).await?.into_iter().flatten().collect())
    }
}

impl ShardErasure<'_> {
    async fn run(self, wait_deadline: Instant) -> Result<Vec<String>, ExecuteError> {
        let Self { client, shard_id, bucket_id, .. } = self;
        let query = ReadFeed { bucket_id, position: None, max_entry_count: 0 };
        let head =
            client.index.query(shard_id, query, client.compute_deadline()).await?.next_position;
        let mut last_sequence = Sequence(0);
        let mut position = Some(Sequence(0));
        while let Some(sequences) = self.read_erased_entries(&mut position, head).await? {
            last_sequence = sequences.into_iter().fold(last_sequence, Sequence::max);
        }
        if last_sequence > Sequence(0) {
            sleep(WATCHER_DELAY).await;
        }
        let mut late_targets = self.list_late_targets(last_sequence, head).await?;
        while !late_targets.is_empty() && Instant::now() < wait_deadline {
            sleep(PROGRESS_INTERVAL).await;
            late_targets = self.list_late_targets(last_sequence, head).await?;
        }
        let mut position = Some(Sequence(0));
        while let Some(sequences) = self.read_erased_entries(&mut position, last_sequence).await? {
            _ = self.run_action(Action::EraseEntries { sequences }).await?;
        }
        // Only now can no consumer turn one of those entries into a dead letter.
        for subscription in self.subscriptions {
            if self.erase_dead_letters(subscription).await? {
                late_targets.push(subscription.target_name.clone());
            }
        }
        Ok(late_targets)
    }

    async fn run_action(&self, action: Action) -> Result<Outcome, ExecuteError> {
        let Self { client, shard_id, bucket_id, .. } = *self;
        run_action(&client.index, shard_id, bucket_id, action, client.compute_deadline()).await
    }

    /// Returns the next nonempty page, and advances `position`.
    async fn read_erased_entries(
        &self,
        position: &mut Option<Sequence>,
        through: Sequence,
    ) -> Result<Option<Vec<Sequence>>, ExecuteError> {
        let Self { client, shard_id, bucket_id, prefixes, .. } = *self;
        while let Some(after) = *position {
            let query = FindErasedEntries { bucket_id, prefixes: prefixes.clone(), after, through };
            let page = client.index.query(shard_id, query, client.compute_deadline()).await?;
            *position = page.next_position;
            if !page.sequences.is_empty() {
                return Ok(Some(page.sequences));
            }
        }
        Ok(None)
    }

    /// The targets that have not read `last_sequence`, or are still copying a change up to `head`.
    async fn list_late_targets(
        &self,
        last_sequence: Sequence,
        head: Sequence,
    ) -> Result<Vec<String>, ExecuteError> {
        let Self { client, shard_id, bucket_id, .. } = *self;
        let mut late_targets = Vec::new();
        for subscription in self.subscriptions {
            let query = GetCheckpoint { bucket_id, consumer_id: subscription.id };
            let saved = client.index.query(shard_id, query, client.compute_deadline()).await?;
            if let Some(SavedConsumer { position, checkpoint, .. }) = saved
                && let pending_unix_ms = checkpoint.report.oldest_pending_unix_ms
                && (position < last_sequence
                    || pending_unix_ms.is_some_and(|time| time <= head.get_unix_time_ms()))
            {
                late_targets.push(subscription.target_name.clone());
            }
        }
        Ok(late_targets)
    }

    /// Returns whether `subscription` had dead letters under the prefixes.
    async fn erase_dead_letters(&self, subscription: &Subscription) -> Result<bool, ExecuteError> {
        let mut reader = self.client.read_dead_letters(subscription, self.shard_id, "");
        let mut has_letters = false;
        while let Some(page) = reader.read_page().await? {
            let mut ids = Vec::from_iter(page.into_iter().map(|letter| letter.id));
            ids.retain(|id| self.prefixes.find_prefix(&id.key).is_some());
            if ids.is_empty() {
                continue;
            }
            has_letters = true;
            // A rejection means that the subscription is removed, and its dead letters with it.
            _ = self
                .run_action(Action::EraseDeadLetters { consumer_id: subscription.id, ids })
                .await?;
        }
        Ok(has_letters)
    }
}
