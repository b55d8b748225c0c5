//! Removes the names of erased keys from a bucket's feeds, and leaves every other change.
//!
//! A replication that is behind still owes its target the deletions. So a digest of each such key is
//! recorded first, by which a listing of the target finds the key again. MinIO does not list `a/b` while
//! it has any version of `a`, so the erasure of such a key waits for the target instead.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use groupstore_consensus::ExecuteError;
use groupstore_index::IndexClient;
use groupstore_index::erasure::PrefixSet;
use groupstore_index::feed::{
    Action, BucketFeed, Checkpoint, ConsumerReport, ConsumerRequest, Cursor, DeadLetter,
    DeadLetterChange, ErasedEntries, ErasedKey, FindErasedEntries, GetCheckpoint, GetErasedKey,
    HasLosses, KeyDigest, ListFeeds, ReadFeed, SavedConsumer, Sequence,
};
use groupstore_index::protocol::{Outcome, Receipt, Rejection};
use groupstore_index::queries::GetVersion;
use groupstore_types::{BucketId, ObjectKey, ShardId, codec};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::time::{Instant, sleep, sleep_until};

use crate::consumer::run_action;
use crate::replication::{
    MAX_REQUEST_AGE_MS, SWEEP_SHARD_ID, SentWrite, State, decode_deferred_key,
    decode_deferred_writes, find_change_timestamp,
};
use crate::{
    DeadLetterReader, FeedSettings, Subscription, SubscriptionError, SubscriptionKind,
    Subscriptions,
};

const MAX_CONCURRENT_LOOKUPS: usize = 32;
const MAX_RECORDS_PER_COMMAND: usize = 512;
const MAX_HEAD_KEY_COUNT: usize = 4096;
/// The pause while a checkpoint has no room for the write IDs of further erased keys.
const FULL_CHECKPOINT_DELAY: Duration = Duration::from_secs(5);
/// The pause before an erasure that needs its target is attempted again.
const UNLISTED_KEY_DELAY: Duration = Duration::from_secs(2);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);
/// The pause between two searches of the dead letters, as a multiple of their duration.
const LETTER_SEARCH_PAUSE_FACTOR: u32 = 8;
/// A watcher holds its own cursor, so it gets this long to read the deletions.
const WATCHER_DELAY: Duration = Duration::from_secs(1);

pub type FeedHeads = BTreeMap<(ShardId, BucketId), FeedHead>;

/// Tells the deletions before one moment from the later ones.
pub struct FeedHead {
    sequence: Sequence,
    /// The deleted keys that the feed's replications could still check for a late write. A recheck has
    /// no sequence. `None` if they exceed [`MAX_HEAD_KEY_COUNT`].
    erased_keys: Option<BTreeSet<String>>,
}

impl FeedHead {
    fn may_have_erased(&self, key: &str) -> bool {
        self.erased_keys.as_ref().is_none_or(|keys| keys.contains(key))
    }
}

struct ShardErasure<'a> {
    client: &'a Subscriptions,
    shard_id: ShardId,
    bucket_id: BucketId,
    prefixes: &'a PrefixSet,
    settings: &'a FeedSettings,
    late_targets: &'a Mutex<BTreeSet<String>>,
    may_block: bool,
}

pub fn compute_key_digest(index: &IndexClient, bucket_id: BucketId, key: &str) -> KeyDigest {
    derive_digest(index, &[b"key:", &bucket_id.0.to_be_bytes(), key.as_bytes()].concat())
}

/// Identifies a record of the kind `kind` about `object`, without its name.
pub fn compute_record_digest(
    index: &IndexClient,
    kind: &str,
    object: &ObjectKey,
    detail: &impl Serialize,
) -> KeyDigest {
    derive_digest(index, &codec::encode_after(format!("{kind}:").into_bytes(), &(object, detail)))
}

/// Its record has a timestamp above those of the erased versions of the versioned `object`.
pub fn compute_removal_digest(index: &IndexClient, object: &ObjectKey) -> KeyDigest {
    compute_record_digest(index, "removal", object, &())
}

/// Returns the query of [`crate::RemoteKey::erased_unix_ms`] for the shard of `object`.
pub fn create_erasure_query(index: &IndexClient, object: &ObjectKey) -> GetErasedKey {
    let key_digest = compute_key_digest(index, object.bucket_id, &object.key);
    let digests = vec![key_digest, compute_removal_digest(index, object)];
    GetErasedKey { bucket_id: object.bucket_id, digests }
}

/// Returns the query of [`crate::RemoteKey::erased_copy_unix_ms`] for the shard of `object`.
pub fn create_erased_copy_query(index: &IndexClient, object: &ObjectKey) -> GetErasedKey {
    let digests = vec![compute_removal_digest(index, object).derive_copy_digest()];
    GetErasedKey { bucket_id: object.bucket_id, digests }
}

/// Its record has the time until which the target can apply `write`.
pub fn compute_write_digest(
    index: &IndexClient,
    object: &ObjectKey,
    write: SentWrite,
) -> KeyDigest {
    compute_record_digest(index, "write", object, &write)
}

/// Its record has the time at which `prefix` was erased, if its shard had a lost object then.
pub fn compute_prefix_digest(index: &IndexClient, bucket_id: BucketId, prefix: &str) -> KeyDigest {
    compute_record_digest(index, "prefix", &ObjectKey { bucket_id, key: prefix.into() }, &())
}

/// Has a record once an erasure has recorded a late write in the shard.
fn compute_late_writes_digest(index: &IndexClient, bucket_id: BucketId) -> KeyDigest {
    compute_record_digest(index, "late writes", &ObjectKey { bucket_id, key: String::new() }, &())
}

/// Has a record once the consumer has found that its target is no groupstore.
pub fn compute_other_store_digest(index: &IndexClient, subscription: &Subscription) -> KeyDigest {
    let object = ObjectKey { bucket_id: subscription.bucket_id, key: String::new() };
    compute_record_digest(index, "other store", &object, &subscription.id)
}

/// Describes a key without revealing it. A bucket has few distinct ones.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct KeyDimensions {
    byte_count: usize,
    slash_count: usize,
}

impl KeyDimensions {
    pub fn from_key(key: &str) -> Self {
        Self { byte_count: key.len(), slash_count: key.matches('/').count() }
    }

    /// Has a record in a shard once such a key of it was replicated to a versioned store other
    /// than a groupstore. Its versions stay there after its deletion, and hide the keys below it.
    pub fn compute_digest(self, index: &IndexClient, subscription: &Subscription) -> KeyDigest {
        let object = ObjectKey { bucket_id: subscription.bucket_id, key: String::new() };
        compute_record_digest(index, "versioned key", &object, &(&subscription.target_name, self))
    }
}

fn derive_digest(index: &IndexClient, scope: &[u8]) -> KeyDigest {
    let digest = index.groups().rpc_client().secret().derive_stable_erasure_id(scope);
    KeyDigest(*digest.first_chunk().expect("it has 32 bytes"))
}

impl Subscriptions {
    /// Removes the entries, dead letters and replication tasks of the keys under `prefixes` that no
    /// longer exist, also from the feeds of earlier buckets with `bucket_name`. It first gives the
    /// consumers until `wait_deadline` to deliver them, and adds those that have not to `late_targets`,
    /// also if it then fails. Those are told of the erasure, and so is a watcher that is behind.
    ///
    /// With `may_block`, it fails while a target lacks a deletion, or may get a late write, that no
    /// listing of it would find.
    pub async fn erase_changes(
        &self,
        bucket_id: BucketId,
        bucket_name: &str,
        prefixes: &PrefixSet,
        wait_deadline: Instant,
        late_targets: &Mutex<BTreeSet<String>>,
        may_block: bool,
    ) -> Result<(), SubscriptionError> {
        let settings = &self.fetch_settings().await?;
        let erasures = self.index.list_shards().map(|shard_id| async move {
            let create_erasure = |bucket_id| ShardErasure {
                client: self,
                shard_id,
                bucket_id,
                prefixes,
                settings,
                late_targets,
                may_block,
            };
            let mut erasures = vec![create_erasure(bucket_id)];
            for feed in self.index.query(shard_id, ListFeeds, self.compute_deadline()).await? {
                let erasure = create_erasure(feed.bucket_id);
                // The feed of a deleted bucket that has only watchers does not tell its name.
                if feed.bucket_id < bucket_id
                    && erasure.list_subscriptions().all(|x| x.bucket_name == bucket_name)
                    && erasure.find_absence("").await? == Some(Rejection::BucketDeleted)
                {
                    erasures.push(erasure);
                }
            }
            let results = join_all(erasures.into_iter().map(|x| x.run(wait_deadline))).await;
            results.into_iter().collect::<Result<(), SubscriptionError>>()
        });
        // A shard that waits for its target must not keep the others from recording their deletions.
        join_all(erasures).await.into_iter().collect()
    }

    /// Whether the target of `subscription` is still being checked for a late write.
    pub(crate) async fn has_late_writes(
        &self,
        subscription: &Subscription,
    ) -> Result<bool, ExecuteError> {
        let Subscription { bucket_id, id: consumer_id, .. } = *subscription;
        let checks = self.index.list_shards().map(|shard_id| async move {
            let query = GetCheckpoint { bucket_id, consumer_id };
            let saved = self.index.query(shard_id, query, self.compute_deadline()).await?;
            let Some(state) = saved.as_ref().and_then(decode_replication_state) else {
                return Ok(false);
            };
            if state.has_rechecks() || state.deferred.sweep_due_unix_ms.is_none() {
                return Ok(state.has_rechecks());
            }
            let query = GetErasedKey {
                bucket_id,
                digests: vec![compute_late_writes_digest(&self.index, bucket_id)],
            };
            let record = self.index.query(shard_id, query, self.compute_deadline()).await?;
            Ok::<_, ExecuteError>(record.is_some())
        });
        Ok(try_join_all(checks).await?.contains(&true))
    }

    pub async fn fetch_feed_heads(&self) -> Result<FeedHeads, SubscriptionError> {
        let settings = &self.fetch_settings().await?;
        let prefixes = &PrefixSet::new(vec![String::new()]).expect("one empty prefix is valid");
        let (late_targets, may_block) = (&Mutex::default(), false);
        let fetches = self.index.list_shards().map(|shard_id| async move {
            let mut heads = Vec::new();
            let feeds = self.index.query(shard_id, ListFeeds, self.compute_deadline()).await?;
            for BucketFeed { bucket_id, state, .. } in feeds {
                let feed = ShardErasure {
                    client: self,
                    shard_id,
                    bucket_id,
                    prefixes,
                    settings,
                    late_targets,
                    may_block,
                };
                let erased_keys = feed.list_replicated_deletions(state.head).await?;
                heads.push(((shard_id, bucket_id), FeedHead { sequence: state.head, erased_keys }));
            }
            Ok::<_, ExecuteError>(heads)
        });
        Ok(try_join_all(fetches).await?.into_iter().flatten().collect())
    }

    /// Removes the entries that no reader needs. Returns the buckets whose feeds still name a key
    /// that no longer exists, except for the changes after `heads`.
    pub async fn trim_feeds(
        &self,
        heads: &FeedHeads,
    ) -> Result<BTreeSet<BucketId>, SubscriptionError> {
        let settings = &self.fetch_settings().await?;
        let prefixes = &PrefixSet::new(vec![String::new()]).expect("one empty prefix is valid");
        let (late_targets, may_block) = (&Mutex::default(), false);
        let trims = self.index.list_shards().map(|shard_id| async move {
            let mut bucket_ids = Vec::new();
            let feeds = self.index.query(shard_id, ListFeeds, self.compute_deadline()).await?;
            for BucketFeed { bucket_id, .. } in feeds {
                let feed = ShardErasure {
                    client: self,
                    shard_id,
                    bucket_id,
                    prefixes,
                    settings,
                    late_targets,
                    may_block,
                };
                let trim = Action::Trim { retention_ms: u64::MAX };
                while feed.run_action(trim.clone()).await? == Ok(Receipt::CleanupPending) {}
                if let Some(head) = heads.get(&(shard_id, bucket_id)) {
                    bucket_ids.extend(feed.has_erased_keys(head).await?.then_some(bucket_id));
                }
            }
            Ok::<_, ExecuteError>(bucket_ids)
        });
        Ok(try_join_all(trims).await?.into_iter().flatten().collect())
    }
}

impl ShardErasure<'_> {
    async fn run(self, wait_deadline: Instant) -> Result<(), SubscriptionError> {
        let Self { client, shard_id, bucket_id, .. } = self;
        let query = ReadFeed { bucket_id, position: None, max_entry_count: 0 };
        let head =
            client.index.query(shard_id, query, client.compute_deadline()).await?.next_position;
        let mut last_sequence = Sequence(0);
        let mut position = Some(Sequence(0));
        while let Some(page) = self.read_erased_entries(&mut position, head).await? {
            last_sequence = page.sequences.into_iter().fold(last_sequence, Sequence::max);
        }
        if last_sequence > Sequence(0) {
            sleep(WATCHER_DELAY).await;
        }
        let late_targets = self.wait_for_targets(last_sequence, head, wait_deadline).await?;
        let mut position = Some(Sequence(0));
        while let Some(page) = self.read_erased_entries(&mut position, last_sequence).await? {
            for late in self.list_subscriptions().filter(|x| late_targets.contains(&x.target_name))
            {
                // What remains of the entries that it has read is in its checkpoint or dead letters.
                let position = self.fetch_consumer(late).await?.map(|saved| saved.position);
                if position < page.sequences.last().copied()
                    && let Err(error) =
                        self.check_listable_keys(late, page.change_timestamps.keys()).await
                {
                    self.record_remaining_entries(late, last_sequence).await?;
                    return Err(error);
                }
                self.record_keys(late, &page.change_timestamps).await?;
            }
            self.late_targets.lock().extend(late_targets.iter().cloned());
            _ = self.run_action(Action::EraseEntries { sequences: page.sequences }).await?;
        }
        self.record_prefixes().await?;
        // Only now can no consumer turn one of those entries into a task or a dead letter.
        for subscription in self.list_subscriptions() {
            if self.erase_pending_keys(subscription).await? {
                self.late_targets.lock().insert(subscription.target_name.clone());
            }
        }
        self.late_targets.lock().extend(late_targets);
        Ok(())
    }

    fn list_subscriptions(&self) -> impl Iterator<Item = &Subscription> {
        self.settings.list_subscriptions(self.bucket_id)
    }

    /// Returns `None` if `key` has a version or a delete marker.
    async fn find_absence(&self, key: &str) -> Result<Option<Rejection>, ExecuteError> {
        let Self { client, bucket_id, .. } = *self;
        let object = ObjectKey { bucket_id, key: key.into() };
        let shard_id =
            if key.is_empty() { self.shard_id } else { client.index.find_shard(&object) };
        let query = GetVersion { object, version_id: None };
        Ok(client.index.query(shard_id, query, client.compute_deadline()).await?.err())
    }

    /// Returns those of `keys` that have one of the prefixes and no row.
    async fn select_erased_keys(
        &self,
        mut keys: BTreeSet<String>,
    ) -> Result<BTreeSet<String>, ExecuteError> {
        // The dead letter of a notice has no key.
        keys.retain(|key| !key.is_empty() && self.prefixes.find_prefix(key).is_some());
        let lookups = stream::iter(keys)
            .map(|key| async move { Ok(self.find_absence(&key).await?.map(|_| key)) });
        let erased_keys = lookups.buffered(MAX_CONCURRENT_LOOKUPS);
        erased_keys.try_filter_map(|key| std::future::ready(Ok(key))).try_collect().await
    }

    async fn fetch_consumer(
        &self,
        subscription: &Subscription,
    ) -> Result<Option<SavedConsumer>, ExecuteError> {
        let Self { client, shard_id, bucket_id, .. } = *self;
        let query = GetCheckpoint { bucket_id, consumer_id: subscription.id };
        client.index.query(shard_id, query, client.compute_deadline()).await
    }

    /// Returns [`FeedHead::erased_keys`]. A key moves from the entries to the checkpoint, and between
    /// that and the queues. So the checkpoint is read after the entries, and again after the queues.
    async fn list_replicated_deletions(
        &self,
        head: Sequence,
    ) -> Result<Option<BTreeSet<String>>, ExecuteError> {
        let subscriptions = self.list_subscriptions();
        let replications = Vec::from_iter(
            subscriptions.filter(|x| matches!(x.kind, SubscriptionKind::Replication(_))),
        );
        let mut keys = BTreeSet::new();
        let mut position = (!replications.is_empty()).then_some(Sequence(0));
        while let Some(page) = self.read_erased_entries(&mut position, head).await? {
            keys.extend(page.change_timestamps.into_keys());
            if keys.len() > MAX_HEAD_KEY_COUNT {
                return Ok(None);
            }
        }
        for subscription in replications {
            keys.extend(self.list_erased_checkpoint_keys(subscription).await?);
            let letters = self.client.read_dead_letters(subscription, self.shard_id, "");
            let rechecks = self.read_deferred_rechecks(subscription);
            let queues: [(_, fn(&DeadLetter) -> _); 2] =
                [(letters, get_letter_key), (rechecks, decode_deferred_key)];
            for (mut reader, get_key) in queues {
                while let Some(page) = self.read_erased_letters(&mut reader, get_key).await? {
                    keys.extend(page.iter().filter_map(get_key));
                    if keys.len() > MAX_HEAD_KEY_COUNT {
                        return Ok(None);
                    }
                }
            }
            keys.extend(self.list_erased_checkpoint_keys(subscription).await?);
        }
        Ok(Some(keys))
    }

    async fn list_erased_checkpoint_keys(
        &self,
        subscription: &Subscription,
    ) -> Result<BTreeSet<String>, ExecuteError> {
        let saved = self.fetch_consumer(subscription).await?;
        let state = saved.as_ref().and_then(decode_replication_state);
        self.select_erased_keys(state.map(|state| state.list_keys()).unwrap_or_default()).await
    }

    /// Whether a dead letter, or an entry, a task or a recheck up to `head` names an erased key.
    async fn has_erased_keys(&self, head: &FeedHead) -> Result<bool, ExecuteError> {
        if self.read_erased_entries(&mut Some(Sequence(0)), head.sequence).await?.is_some() {
            return Ok(true);
        }
        for subscription in self.list_subscriptions() {
            let mut reader = self.client.read_dead_letters(subscription, self.shard_id, "");
            if self.read_erased_letters(&mut reader, get_letter_key).await?.is_some() {
                return Ok(true);
            }
            let mut reader = self.read_deferred_rechecks(subscription);
            while let Some(page) =
                self.read_erased_letters(&mut reader, decode_deferred_key).await?
            {
                if page.iter().filter_map(decode_deferred_key).any(|key| head.may_have_erased(&key))
                {
                    return Ok(true);
                }
            }
            let saved = self.fetch_consumer(subscription).await?;
            let Some(mut state) = saved.as_ref().and_then(decode_replication_state) else {
                continue;
            };
            let later_tasks = state.tasks.extract_if(.., |_, task| {
                task.pending_since_unix_ms > Some(head.sequence.get_unix_time_ms())
            });
            later_tasks.for_each(|(key, _)| _ = state.sent_writes.remove(&key));
            let mut keys = state.list_keys();
            for key in state.list_recheck_keys().filter(|key| !head.may_have_erased(key)) {
                keys.remove(key);
            }
            if !self.select_erased_keys(keys).await?.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn run_action(&self, action: Action) -> Result<Outcome, ExecuteError> {
        let Self { client, shard_id, bucket_id, .. } = *self;
        run_action(&client.index, shard_id, bucket_id, action, client.compute_deadline()).await
    }

    /// Does nothing unless `subscription` replicates deletions.
    async fn record_keys(
        &self,
        subscription: &Subscription,
        timestamps: &BTreeMap<String, u64>,
    ) -> Result<(), SubscriptionError> {
        let SubscriptionKind::Replication(rule) = &subscription.kind else { return Ok(()) };
        if !rule.replicates_deletions || timestamps.is_empty() {
            return Ok(());
        }
        let keys = timestamps.iter().map(|(key, &deleted_unix_ms)| ErasedKey {
            digest: compute_key_digest(&self.client.index, self.bucket_id, key),
            deleted_unix_ms,
        });
        _ = self.run_action(Action::RetainErasedKeys { keys: keys.collect() }).await?;
        Ok(())
    }

    /// Records the deletions up to `through` that stay in the feed while the erasure waits, because
    /// its retention may end first. A record of the last sequence spares the next attempt that work.
    async fn record_remaining_entries(
        &self,
        subscription: &Subscription,
        through: Sequence,
    ) -> Result<(), SubscriptionError> {
        let Self { client, shard_id, bucket_id, prefixes, .. } = *self;
        let object = ObjectKey { bucket_id, key: String::new() };
        let digest = compute_record_digest(&client.index, "recorded entries", &object, prefixes);
        let query = GetErasedKey { bucket_id, digests: vec![digest] };
        let recorded = client.index.query(shard_id, query, client.compute_deadline()).await?;
        let mut position = Some(Sequence(recorded.unwrap_or(0)));
        while let Some(page) = self.read_erased_entries(&mut position, through).await? {
            self.record_keys(subscription, &page.change_timestamps).await?;
            let last_sequence = page.sequences.last().expect("a page is not empty");
            let keys = vec![ErasedKey { digest, deleted_unix_ms: last_sequence.0 }];
            _ = self.run_action(Action::RetainErasedKeys { keys }).await?;
        }
        Ok(())
    }

    /// With `may_block`, fails if a sweep would have to delete one of `keys`, and may not find it.
    async fn check_listable_keys(
        &self,
        subscription: &Subscription,
        keys: impl Iterator<Item = &String>,
    ) -> Result<(), SubscriptionError> {
        if self.may_block
            && matches!(&subscription.kind, SubscriptionKind::Replication(x) if x.replicates_deletions)
            && self.has_unlisted_key(subscription, keys).await?
        {
            sleep(UNLISTED_KEY_DELAY).await;
            return Err(SubscriptionError::Invalid(format!(
                "target={:?} lacks the deletion, or may get a late write, of a key below another \
                 object, which MinIO does not list; the erasure waits for it, for up to two fifths \
                 of its deadline",
                subscription.target_name
            )));
        }
        Ok(())
    }

    /// A key that was removed as unreadable has neither a name nor a deletion here, but a target has
    /// its copy. A sweep finds it by these records.
    async fn record_prefixes(&self) -> Result<(), ExecuteError> {
        let Self { client, shard_id, bucket_id, prefixes, .. } = *self;
        let replications = Vec::from_iter(self.list_subscriptions().filter(|subscription| {
            matches!(&subscription.kind, SubscriptionKind::Replication(x) if x.replicates_deletions)
        }));
        if replications.is_empty()
            || !client
                .index
                .query(shard_id, HasLosses(bucket_id), client.compute_deadline())
                .await?
        {
            return Ok(());
        }
        let now_unix_ms = client.controller.rpc_client().environment().system.get_unix_time_ms();
        let keys = prefixes.as_slice().iter().map(|prefix| ErasedKey {
            digest: compute_prefix_digest(&client.index, bucket_id, prefix),
            deleted_unix_ms: now_unix_ms,
        });
        _ = self.run_action(Action::RetainErasedKeys { keys: keys.collect() }).await?;
        for &Subscription { id: consumer_id, .. } in replications {
            let requests = vec![ConsumerRequest::ReportErasure];
            _ = self.run_action(Action::AppendRequests { consumer_id, requests }).await?;
        }
        Ok(())
    }

    /// The audit after an upgrade ends only once the target has answered the sweeping shard.
    async fn may_be_other_store(&self, subscription: &Subscription) -> Result<bool, ExecuteError> {
        let Self { client, shard_id, bucket_id, .. } = *self;
        let saved = Self { shard_id: SWEEP_SHARD_ID, ..*self }.fetch_consumer(subscription).await?;
        let state = saved.as_ref().and_then(decode_replication_state);
        let mut is_other_store = state.is_some_and(|state| state.needs_loss_audit);
        for shard_id in [shard_id, SWEEP_SHARD_ID] {
            let digests = vec![compute_other_store_digest(&client.index, subscription)];
            let query = GetErasedKey { bucket_id, digests };
            is_other_store |=
                client.index.query(shard_id, query, client.compute_deadline()).await?.is_some();
        }
        Ok(is_other_store)
    }

    /// Whether the target may be MinIO, and one of `keys` continues after a `/` a key that exists here,
    /// or that may have versions there.
    async fn has_unlisted_key(
        &self,
        subscription: &Subscription,
        keys: impl Iterator<Item = &String>,
    ) -> Result<bool, ExecuteError> {
        let list_parents = |key: &String| {
            Vec::from_iter(key.match_indices('/').map(|(end, _)| key[..end].to_owned()))
        };
        let parents = BTreeSet::from_iter(keys.flat_map(list_parents).filter(|x| !x.is_empty()));
        if parents.is_empty() || !self.may_be_other_store(subscription).await? {
            return Ok(false);
        }
        let Self { client, bucket_id, .. } = *self;
        let dimensions = BTreeSet::from_iter(parents.iter().map(|x| KeyDimensions::from_key(x)));
        let digests = dimensions.iter().map(|x| x.compute_digest(&client.index, subscription));
        for digests in Vec::from_iter(digests).chunks(MAX_RECORDS_PER_COMMAND) {
            let queries = client.index.list_shards().map(|shard_id| {
                let query = GetErasedKey { bucket_id, digests: digests.into() };
                client.index.query(shard_id, query, client.compute_deadline())
            });
            if try_join_all(queries).await?.iter().any(Option::is_some) {
                return Ok(true);
            }
        }
        let lookups = stream::iter(parents).map(|key| async move { self.find_absence(&key).await });
        lookups
            .buffered(MAX_CONCURRENT_LOOKUPS)
            .try_any(|absence| std::future::ready(absence.is_none()))
            .await
    }

    /// Records the late writes of each key, by which a sweep recognizes their effect.
    async fn record_late_writes(
        &self,
        subscription: &Subscription,
        key_writes: Vec<(String, Vec<SentWrite>)>,
    ) -> Result<(), SubscriptionError> {
        let uploads = key_writes.iter().filter(|(_, writes)| {
            writes.iter().any(|x| matches!(x, SentWrite::Object { .. } | SentWrite::Copy { .. }))
        });
        let uploaded_keys = Vec::from_iter(uploads.map(|(key, _)| key.clone()));
        self.check_listable_keys(subscription, uploaded_keys.iter()).await?;
        let Self { client, bucket_id, .. } = *self;
        let now_unix_ms = client.controller.rpc_client().environment().system.get_unix_time_ms();
        let mut keys = Vec::new();
        for (key, writes) in key_writes.into_iter().filter(|(_, writes)| !writes.is_empty()) {
            let digest = compute_key_digest(&client.index, bucket_id, &key);
            keys.push(ErasedKey { digest, deleted_unix_ms: 0 });
            let object = ObjectKey { bucket_id, key };
            keys.extend(writes.into_iter().map(|write| ErasedKey {
                digest: compute_write_digest(&client.index, &object, write),
                deleted_unix_ms: now_unix_ms + MAX_REQUEST_AGE_MS,
            }));
        }
        if !keys.is_empty() {
            let digest = compute_late_writes_digest(&client.index, bucket_id);
            keys.push(ErasedKey { digest, deleted_unix_ms: 0 });
        }
        for keys in keys.chunks(MAX_RECORDS_PER_COMMAND) {
            _ = self.run_action(Action::RetainErasedKeys { keys: keys.into() }).await?;
        }
        Ok(())
    }

    /// Returns the next nonempty page, and advances `position`.
    async fn read_erased_entries(
        &self,
        position: &mut Option<Sequence>,
        through: Sequence,
    ) -> Result<Option<ErasedEntries>, ExecuteError> {
        let Self { client, shard_id, bucket_id, prefixes, .. } = *self;
        while let Some(after) = *position {
            let query = FindErasedEntries { bucket_id, prefixes: prefixes.clone(), after, through };
            let page = client.index.query(shard_id, query, client.compute_deadline()).await?;
            *position = page.next_position;
            if !page.sequences.is_empty() {
                return Ok(Some(page));
            }
        }
        Ok(None)
    }

    /// Waits until no target is late or has a dead letter of an erased key, or until `wait_deadline`.
    /// Returns the last result of [`Self::list_late_targets`].
    async fn wait_for_targets(
        &self,
        last_sequence: Sequence,
        head: Sequence,
        wait_deadline: Instant,
    ) -> Result<Vec<String>, ExecuteError> {
        loop {
            let late_targets = self.list_late_targets(last_sequence, head).await?;
            let start = Instant::now();
            // A change becomes a dead letter as the cursor passes it, so the cursors are read first.
            if start >= wait_deadline
                || late_targets.is_empty() && !self.has_erased_letters().await?
            {
                return Ok(late_targets);
            }
            let pause = PROGRESS_INTERVAL.max(start.elapsed() * LETTER_SEARCH_PAUSE_FACTOR);
            sleep_until(wait_deadline.min(Instant::now() + pause)).await;
        }
    }

    async fn has_erased_letters(&self) -> Result<bool, ExecuteError> {
        for subscription in self.list_subscriptions() {
            let mut reader = self.client.read_dead_letters(subscription, self.shard_id, "");
            if self.read_erased_letters(&mut reader, get_letter_key).await?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The targets that have not read `last_sequence`, or are still copying a change up to `head`.
    async fn list_late_targets(
        &self,
        last_sequence: Sequence,
        head: Sequence,
    ) -> Result<Vec<String>, ExecuteError> {
        let mut late_targets = Vec::new();
        for subscription in self.list_subscriptions() {
            let saved = self.fetch_consumer(subscription).await?;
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

    /// Returns the next rows of erased keys, of which there is at least one.
    async fn read_erased_letters(
        &self,
        reader: &mut DeadLetterReader<'_>,
        get_key: fn(&DeadLetter) -> Option<String>,
    ) -> Result<Option<Vec<DeadLetter>>, ExecuteError> {
        while let Some(mut page) = reader.read_page().await? {
            let keys = self.select_erased_keys(page.iter().filter_map(get_key).collect()).await?;
            page.retain(|letter| get_key(letter).is_some_and(|key| keys.contains(&key)));
            if !page.is_empty() {
                return Ok(Some(page));
            }
        }
        Ok(None)
    }

    fn read_deferred_rechecks(&self, subscription: &Subscription) -> DeadLetterReader<'_> {
        let mut reader = self.client.read_dead_letters(subscription, self.shard_id, "");
        reader.query.queue = reader.query.queue.get_deferred_queue();
        reader
    }

    /// Removes the erased keys from the checkpoint and the dead letters, and returns whether there
    /// were any. The owner moves keys between the two, so it ends only when both have none.
    async fn erase_pending_keys(
        &self,
        subscription: &Subscription,
    ) -> Result<bool, SubscriptionError> {
        let consumer_id = subscription.id;
        let mut had_keys = false;
        let mut had_letters = false;
        loop {
            let had_tasks = self.erase_checkpoint_keys(subscription, had_letters).await?;
            if had_tasks {
                let requests = vec![ConsumerRequest::ReportErasure];
                // A rejection means that the subscription is removed, and its rows with it.
                _ = self.run_action(Action::AppendRequests { consumer_id, requests }).await?;
            }
            had_letters = false;
            let mut reader = self.client.read_dead_letters(subscription, self.shard_id, "");
            while let Some(page) = self.read_erased_letters(&mut reader, get_letter_key).await? {
                had_letters = true;
                let timestamps = (page.iter())
                    .filter_map(|letter| get_letter_key(letter).zip(find_change_timestamp(letter)));
                let timestamps = BTreeMap::from_iter(timestamps);
                self.check_listable_keys(subscription, timestamps.keys()).await?;
                self.record_keys(subscription, &timestamps).await?;
                let ids = page.into_iter().map(|letter| letter.id).collect();
                _ = self.run_action(Action::EraseDeadLetters { consumer_id, ids }).await?;
            }
            let mut reader = self.read_deferred_rechecks(subscription);
            while let Some(page) =
                self.read_erased_letters(&mut reader, decode_deferred_key).await?
            {
                had_letters = true;
                let late_writes = page.iter().filter_map(decode_deferred_writes).collect();
                self.record_late_writes(subscription, late_writes).await?;
                let changes = page.into_iter().map(|x| DeadLetterChange::Remove(x.id)).collect();
                _ = self.run_action(Action::ChangeDeferredWork { consumer_id, changes }).await?;
            }
            if !had_tasks && !had_letters {
                return Ok(had_keys);
            }
            had_keys = true;
        }
    }

    /// Returns whether a replication's checkpoint named erased keys. Replacing it makes its owner
    /// start again from it, and `restarts_owner` does so even if it named none.
    async fn erase_checkpoint_keys(
        &self,
        subscription: &Subscription,
        restarts_owner: bool,
    ) -> Result<bool, SubscriptionError> {
        loop {
            let Some(saved) = self.fetch_consumer(subscription).await? else { return Ok(false) };
            let Some(mut state) = decode_replication_state(&saved) else { return Ok(false) };
            let keys = self.select_erased_keys(state.list_keys()).await?;
            if keys.is_empty() && !restarts_owner {
                return Ok(false);
            }
            let environment = self.client.controller.rpc_client().environment();
            let now_unix_ms = environment.system.get_unix_time_ms();
            state.erased_writes.remove_expired(now_unix_ms);
            if state.erased_writes.is_full() && !keys.is_empty() {
                sleep(FULL_CHECKPOINT_DELAY).await;
                continue;
            }
            let timestamps = state.list_change_timestamps(&keys);
            self.check_listable_keys(subscription, timestamps.keys()).await?;
            self.record_keys(subscription, &timestamps).await?;
            let late_writes = keys.iter().map(|key| (key.clone(), state.list_late_writes(key)));
            self.record_late_writes(subscription, late_writes.collect()).await?;
            let compute_digest =
                |key: &str| compute_key_digest(&self.client.index, self.bucket_id, key);
            state.remove_keys(&keys, compute_digest, now_unix_ms);
            let SavedConsumer { position, checkpoint, .. } = saved;
            let action = Action::SaveCheckpoint {
                cursor: Cursor { consumer_id: subscription.id, position },
                expected_token: checkpoint.token,
                checkpoint: Checkpoint {
                    token: u64::from_le_bytes(environment.generate_bytes()),
                    // The message may name a key.
                    report: ConsumerReport { error: None, ..checkpoint.report },
                    state: state.encode(),
                },
            };
            if self.run_action(action).await?.is_ok() {
                return Ok(!keys.is_empty());
            }
        }
    }
}

fn get_letter_key(letter: &DeadLetter) -> Option<String> {
    Some(letter.id.key.clone())
}

/// A webhook's state is empty.
fn decode_replication_state(saved: &SavedConsumer) -> Option<State> {
    let bytes = &saved.checkpoint.state;
    (!bytes.is_empty()).then(|| State::decode(bytes))
}
