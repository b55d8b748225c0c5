//! Makes one key of the target equal to the local one.
//!
//! Invariant: the target is read before the local row, and the write is conditional on what was
//! read. A groupstore compares the timestamps when it applies the write. Any other site compares
//! the ETag, so it refuses a late write unless that is the same again.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use groupstore_consensus::ExecuteError;
use groupstore_controller::MapWatch;
use groupstore_index::feed::{
    Action, ErasedKey, GetCheckpoint, GetErasedKey, GetKeyRecord, KeyDigest, KeyRecord,
};
use groupstore_index::protocol::{ListPage, ListQuery, Query, Rejection};
use groupstore_index::rows::{ObjectRow, VersionSummary};
use groupstore_object_store::{ObjectStore, create_deadline};
use groupstore_runtime::metrics::get_event_counter;
use groupstore_types::object::{ReplicaOrigin, Timestamps};
use groupstore_types::{ObjectKey, ShardId};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::Instant;

use super::cause::{Cause, Trigger};
use super::loss_audit::UNRECORDED_LOSS_REASON;
use super::plan::{KeyState, ONLY_AT_TARGET_REASON, Plan, UNREPLICABLE_REASON, is_echo};
use super::recheck::SentWrite;
use crate::consumer::{FeedSignal, retry_index_call, run_action};
use crate::erasure::{KeyDimensions, compute_key_digest, compute_prefix_digest};
use crate::limiter::{TargetLimiter, TargetPermit};
use crate::{
    RemoteKey, RemoteObject, RemoteWrite, ReplicationRule, Site, SourceObject, Subscription,
    TargetError, TargetResult,
};

const MAX_SEARCHED_VERSION_COUNT: usize = 1000;
const MAX_CACHED_DIMENSION_COUNT: usize = 4096;
const START_CACHE_DURATION: Duration = Duration::from_secs(5);
const SEEDED_COPY_REASON: &str = "the target had the same bytes, and began to replicate first, so \
    it keeps its metadata and tags; `replicate --resync --prune` replaces them";
const KEPT_VERSION_REASON: &str = "`--keep-deleted` leaves its deleted version at the target";

pub enum AttemptResult {
    Done,
    /// The cause asks for no write, so the key may still differ at the target.
    Ignored,
    /// The key has changed here since it was read, so it needs another attempt.
    Outdated,
    /// A site without fences has applied the write after the key was deleted here. So it counts as a
    /// late write, which is recognized also if an erasure removes that deletion from the feed.
    AppliedLate,
    /// The key stays different at the target, for this reason.
    Skipped(String),
    /// No write with the ID can take effect any more.
    Fenced,
    /// The site has no fences, so a write with the ID may still take effect.
    Unfenced,
    Failed(AttemptFailure),
}

pub struct AttemptFailure {
    pub description: String,
    pub scope: FailureScope,
    /// Whether a write with the task's ID may still take effect.
    pub is_write_uncertain: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum FailureScope {
    /// No key can be replicated now.
    AllKeys,
    /// The target's bucket answers, but the target asks for fewer requests.
    Overload,
    /// The target's bucket answers, so the fault may be the key's.
    Unknown,
    /// The target cannot store this object.
    Object,
}

/// What the shards of one replication share.
pub struct Replication {
    pub(super) objects: Arc<ObjectStore>,
    pub(super) subscription: Arc<Subscription>,
    pub(super) rule: ReplicationRule,
    pub(super) site: Arc<dyn Site>,
    maps: MapWatch,
    /// The latest answer of [`Site::fetch_site_id`], unless the latest such request failed.
    target_site_id: Mutex<Option<Option<u64>>>,
    /// The latest answer of [`Site::fetch_replication_start`], and its time.
    target_start: Mutex<Option<(Instant, Option<u64>)>>,
    recorded_dimensions: Mutex<BTreeSet<(ShardId, KeyDimensions)>>,
    pub(super) limiter: Arc<TargetLimiter>,
}

/// One try to synchronize a key.
pub struct Attempt {
    pub key: String,
    pub write_id: u64,
    pub cause: Cause,
    /// Whether the attempt only fences an earlier write with `write_id`.
    pub is_fence: bool,
    /// Whether the key's previous attempt failed.
    pub is_retry: bool,
    /// The key's earlier writes that the target may have applied late.
    pub late_writes: Vec<SentWrite>,
    pub signal: watch::Receiver<FeedSignal>,
    /// `None` for an erased key, which has no task. Such an attempt can only delete.
    pub intent_sender: Option<mpsc::UnboundedSender<WriteIntent>>,
}

struct AttemptProgress<'a> {
    /// `None` while an upload waits for its transfer window.
    permit: Option<TargetPermit<'a>>,
    is_write_sent: bool,
}

/// Asks the shard's consumer to save `write` in its checkpoint.
pub struct WriteIntent {
    pub key: String,
    pub write: SentWrite,
    pub confirmation: oneshot::Sender<()>,
}

impl Attempt {
    async fn save_intent(&self, write: SentWrite) -> TargetResult {
        let Some(sender) = &self.intent_sender else { return Ok(()) };
        let (confirmation, receiver) = oneshot::channel();
        _ = sender.send(WriteIntent { key: self.key.clone(), write, confirmation });
        receiver.await.map_err(|_| create_stop_error())
    }

    /// Returns once the subscription's rule is known to be unchanged in `revision`.
    async fn confirm_rule(&self, revision: u64) -> TargetResult {
        let mut signal = self.signal.clone();
        let result = signal.wait_for(|signal| signal.revision >= revision).await;
        result.map(drop).map_err(|_| create_stop_error())
    }
}

fn create_stop_error() -> TargetError {
    TargetError::Unavailable("the shard's consumer has stopped".into())
}

pub(super) fn convert_index_error(error: ExecuteError) -> TargetError {
    TargetError::Unavailable(format!("index: {error}"))
}

impl Replication {
    pub fn new(
        objects: Arc<ObjectStore>,
        maps: MapWatch,
        subscription: Arc<Subscription>,
        rule: ReplicationRule,
        site: Arc<dyn Site>,
        limiter: Arc<TargetLimiter>,
    ) -> Self {
        let (target_site_id, target_start, recorded_dimensions) = Default::default();
        Self {
            objects,
            subscription,
            rule,
            site,
            maps,
            target_site_id,
            target_start,
            recorded_dimensions,
            limiter,
        }
    }

    pub(super) async fn get_target_site_id(&self) -> TargetResult<Option<u64>> {
        if let Some(site_id) = *self.target_site_id.lock() {
            return Ok(site_id);
        }
        self.refresh_target_site_id().await
    }

    /// Whether the target's latest answer has shown that it is no groupstore.
    pub(super) fn is_other_store(&self) -> bool {
        *self.target_site_id.lock() == Some(None)
    }

    /// A bucket that is created again has another ID, and no request fails if none was sent meanwhile.
    pub(super) fn invalidate_target_site_id(&self) {
        self.target_site_id.lock().take_if(|site_id| site_id.is_some());
    }

    async fn refresh_target_site_id(&self) -> TargetResult<Option<u64>> {
        let result = self.site.fetch_site_id().await;
        *self.target_site_id.lock() = result.as_ref().ok().copied();
        result
    }

    pub(super) async fn run_attempt(&self, attempt: &Attempt) -> AttemptResult {
        let permit = self.limiter.acquire_permit(attempt.is_retry).await;
        let mut progress = AttemptProgress { permit: Some(permit), is_write_sent: false };
        let result =
            self.try_attempt(attempt, &mut progress).await.unwrap_or_else(AttemptResult::Failed);
        let permit = progress.permit.expect("only a waiting upload has none");
        match result {
            AttemptResult::Done | AttemptResult::AppliedLate => permit.finish(true),
            AttemptResult::Failed(_) => permit.finish(false),
            _ => {}
        }
        result
    }

    async fn try_attempt<'a>(
        &'a self,
        attempt: &Attempt,
        progress: &mut AttemptProgress<'a>,
    ) -> Result<AttemptResult, AttemptFailure> {
        let Attempt { key, write_id, is_fence, .. } = attempt;
        let create_failure = |description| AttemptFailure {
            description,
            scope: FailureScope::AllKeys,
            is_write_uncertain: *is_fence,
        };
        if !is_fence {
            self.check_hold().map_err(|error| create_failure(error.to_string()))?;
        }
        let target_site_id =
            self.get_target_site_id().await.map_err(|error| create_failure(error.to_string()))?;
        let result = match (is_fence, target_site_id) {
            (true, None) => Ok(AttemptResult::Unfenced),
            (true, Some(_)) => {
                self.site.fence_write(key, *write_id).await.map(|()| AttemptResult::Fenced)
            }
            (false, _) => self.synchronize_key(attempt, target_site_id, progress).await,
        };
        let error = match result {
            Ok(result) => return Ok(result),
            Err(error) => error,
        };
        // A target that also refuses a request without a key is at fault, and not the object.
        let scope = match (self.refresh_target_site_id().await, &error) {
            (Err(_), _) => FailureScope::AllKeys,
            (Ok(_), TargetError::Overloaded(_)) => FailureScope::Overload,
            (Ok(_), TargetError::Rejected(_) | TargetError::InvalidKey(_)) => FailureScope::Object,
            (Ok(_), _) => FailureScope::Unknown,
        };
        let is_answered = matches!(
            error,
            TargetError::Rejected(_) | TargetError::InvalidKey(_) | TargetError::Failed(_)
        );
        let is_write_uncertain = *is_fence || progress.is_write_sent && !is_answered;
        Err(AttemptFailure { description: error.to_string(), scope, is_write_uncertain })
    }

    pub(super) async fn find_row(&self, object: &ObjectKey) -> TargetResult<Option<ObjectRow>> {
        let result = self.objects.index().get_object(object, create_deadline()).await;
        result.map_err(convert_index_error)
    }

    /// A restored index may be older than the target.
    fn check_hold(&self) -> TargetResult {
        if self.maps.borrow().reclamation_hold.is_some() {
            let reason = "paused until `groupstore admin release-reclamation`";
            return Err(TargetError::Unavailable(reason.into()));
        }
        Ok(())
    }

    /// An index that was replaced during an attempt has no rows, and the target then has the only
    /// copies. So an absent row counts only if the shard has a checkpoint afterwards, as it had
    /// before the attempt started.
    async fn check_shard_history(&self, object: &ObjectKey) -> TargetResult {
        let index = self.objects.index();
        let query =
            GetCheckpoint { bucket_id: object.bucket_id, consumer_id: self.subscription.id };
        let saved = index.query(index.find_shard(object), query, create_deadline()).await;
        if saved.map_err(convert_index_error)?.is_none_or(|saved| saved.checkpoint.token == 0) {
            let reason = "index: the key's shard no longer has this replication";
            return Err(TargetError::Unavailable(reason.into()));
        }
        Ok(())
    }

    pub(super) async fn fetch_key_record(&self, object: &ObjectKey) -> TargetResult<KeyRecord> {
        let index = self.objects.index();
        let query = GetKeyRecord(object.clone());
        let result = index.query(index.find_shard(object), query, create_deadline()).await;
        result.map_err(convert_index_error)
    }

    /// Returns the latest time that the shard of `object` stores under one of `digests`.
    pub(super) async fn find_record(
        &self,
        object: &ObjectKey,
        digests: Vec<KeyDigest>,
    ) -> TargetResult<Option<u64>> {
        let index = self.objects.index();
        let query = GetErasedKey { bucket_id: object.bucket_id, digests };
        let result = index.query(index.find_shard(object), query, create_deadline()).await;
        result.map_err(convert_index_error)
    }

    /// Returns `None` unless an erasure has removed the key from the replication. The time is that of
    /// its pending deletion, or 0 if only late writes were pending.
    pub(super) async fn find_erasure(
        &self,
        object: &ObjectKey,
        local: &KeyRecord,
    ) -> TargetResult<Option<u64>> {
        let index = self.objects.index();
        let ObjectKey { bucket_id, ref key } = *object;
        let mut digests = vec![compute_key_digest(index, bucket_id, key)];
        if local.lost_unix_ms.is_some() {
            let prefixes = (0..=key.len()).filter_map(|end| key.get(..end));
            digests.extend(prefixes.map(|prefix| compute_prefix_digest(index, bucket_id, prefix)));
        }
        self.find_record(object, digests).await
    }

    /// Returns the pending deletion that an erasure has removed from the feed, unless it was before
    /// `min_unix_ms`.
    async fn find_erased_deletion(
        &self,
        object: &ObjectKey,
        local: &KeyRecord,
        min_unix_ms: u64,
    ) -> TargetResult<Option<Cause>> {
        let unix_ms = self.find_erasure(object, local).await?.filter(|&x| min_unix_ms <= x);
        Ok(unix_ms
            .map(|unix_ms| Cause { deleted_unix_ms: unix_ms, ..Cause::from_request(unix_ms) }))
    }

    /// Of two sites that had the same bytes, the one that began to replicate first has the original.
    async fn is_seeded_copy(&self, state: &KeyState<'_>) -> TargetResult<bool> {
        if !state.compares_seeded_object() {
            return Ok(false);
        }
        let cached =
            (*self.target_start.lock()).filter(|(at, _)| at.elapsed() < START_CACHE_DURATION);
        let start_unix_ms = match cached {
            Some((_, start_unix_ms)) => start_unix_ms,
            None => {
                let start_unix_ms = self.site.fetch_replication_start().await?;
                *self.target_start.lock() = Some((Instant::now(), start_unix_ms));
                start_unix_ms
            }
        };
        Ok(start_unix_ms.is_some_and(|unix_ms| state.yields_to_target(unix_ms)))
    }

    /// Whether a version of `object` has the bytes of `remote`.
    async fn has_version(&self, object: &ObjectKey, remote: &RemoteObject) -> TargetResult<bool> {
        let index = self.objects.index();
        let query = ListQuery::new(object.bucket_id, &object.key, MAX_SEARCHED_VERSION_COUNT);
        let query = Query::ListVersions(query);
        let result = index.run_query(index.find_shard(object), &query, create_deadline()).await;
        let page: Result<ListPage<VersionSummary>, Rejection> =
            result.map_err(convert_index_error)?;
        let items = page.into_iter().flat_map(|page| page.items);
        let versions = items.filter(|item| item.name == object.key);
        let mut digests = versions.filter_map(|item| item.summary?.digest);
        let mut remote = remote.clone();
        remote.resolve_plain_etag(&*self.site, &object.key).await?;
        Ok(digests.any(|digest| remote.has_plain_etag(digest.etag)))
    }

    async fn synchronize_key<'a>(
        &'a self,
        attempt: &Attempt,
        target_site_id: Option<u64>,
        progress: &mut AttemptProgress<'a>,
    ) -> TargetResult<AttemptResult> {
        let Attempt { ref key, mut cause, .. } = *attempt;
        let remote = match self.site.head_object(key).await {
            result @ (Ok(_) | Err(TargetError::Rejected(_) | TargetError::InvalidKey(_))) => result,
            Err(error) => return Err(error),
        };
        let object = ObjectKey { bucket_id: self.subscription.bucket_id, key: key.into() };
        let local = self.fetch_key_record(&object).await?;
        // The rule may have changed, and the hold may have started, while the target was read.
        attempt.confirm_rule(local.revision).await?;
        self.check_hold()?;
        let row = local.row.as_ref();
        let needs_copy = row.is_some_and(|row| row.value.customer_key_check.is_none());
        let mut remote = match remote {
            Err(_) if is_echo(cause, target_site_id) => return Ok(AttemptResult::Ignored),
            Err(TargetError::InvalidKey(_)) if !needs_copy => RemoteKey::default(),
            Err(_) if !needs_copy && !self.rule.replicates_deletions => RemoteKey::default(),
            Err(_) if row.is_none() && !cause.has_change() => {
                return Ok(AttemptResult::Skipped(ONLY_AT_TARGET_REASON.into()));
            }
            result => result?,
        };
        if attempt.intent_sender.is_none() && (row.is_some() || remote.object.is_none()) {
            return Ok(AttemptResult::Ignored);
        }
        // A write from before the key's erasure, or a sweep's deletion, may still replace this state.
        if target_site_id.is_none()
            && row.is_some()
            && cause.trigger != Trigger::Recheck
            && self.find_erasure(&object, &local).await?.is_some()
        {
            attempt.save_intent(SentWrite::BeforeErasure).await?;
        }
        // The target's write may have arrived after a later erasure here, whose task is gone.
        if let Some(origin) = row.map(|row| row.get_origins().content)
            && Some(origin.site_id) == target_site_id
            && let Some(deletion) = self
                .find_erased_deletion(&object, &local, origin.modified_unix_ms.saturating_add(1))
                .await?
        {
            cause = cause.merge(deletion);
        }
        let mut late_writes = &attempt.late_writes[..];
        if let Some(remote) = &mut remote.object {
            if row.is_none() && cause.trigger == Trigger::Scan {
                let unix_ms = match remote.origin {
                    Some(origin) => origin.modified_unix_ms,
                    // The target's clock may be ahead.
                    None if self.has_own_marker(key, remote) => 0,
                    None => remote.modified_unix_ms,
                };
                cause = self.find_erased_deletion(&object, &local, unix_ms).await?.unwrap_or(cause);
            }
            if target_site_id.is_some() || row.is_none() && cause.has_change() {
                // A late write would not change the plan.
                late_writes = &[];
            }
            if row.is_some_and(|row| row.value.digest.size == remote.size)
                || !late_writes.is_empty()
            {
                remote.resolve_plain_etag(&*self.site, key).await?;
            }
        }
        let origin = remote.object.as_ref().and_then(|remote| remote.origin);
        if self.has_late_write(&object, late_writes, row, remote.object.as_ref()).await? {
            cause = cause.merge(Cause::CHANGE);
        } else if cause.trigger == Trigger::Recheck
            && origin.is_none_or(|origin| origin.site_id != self.subscription.site_id)
        {
            return Ok(AttemptResult::Ignored);
        }
        let state = KeyState {
            subscription: &self.subscription,
            rule: &self.rule,
            target_site_id,
            cause,
            local: &local,
            remote: &remote,
        };
        let shard_id = self.objects.index().find_shard(&object);
        let result = self.execute_plan(attempt, object, &state, progress).await?;
        if target_site_id.is_none() && self.site.has_versions() {
            self.record_dimensions(shard_id, KeyDimensions::from_key(key)).await;
        }
        Ok(result)
    }

    /// Is retried without a limit, because a failure would discard the result of a finished write.
    async fn record_dimensions(&self, shard_id: ShardId, dimensions: KeyDimensions) {
        if self.recorded_dimensions.lock().contains(&(shard_id, dimensions)) {
            return;
        }
        let index = self.objects.index();
        let digest = dimensions.compute_digest(index, &self.subscription);
        let attempt = |deadline| {
            let keys = vec![ErasedKey { digest, deleted_unix_ms: 0 }];
            let action = Action::RetainErasedKeys { keys };
            run_action(index, shard_id, self.subscription.bucket_id, action, deadline)
        };
        // The action is never rejected.
        _ = retry_index_call(attempt).await;
        let mut recorded = self.recorded_dimensions.lock();
        if recorded.len() >= MAX_CACHED_DIMENSION_COUNT {
            recorded.clear();
        }
        recorded.insert((shard_id, dimensions));
    }

    async fn execute_plan<'a>(
        &'a self,
        attempt: &Attempt,
        object: ObjectKey,
        state: &KeyState<'_>,
        AttemptProgress { permit, is_write_sent }: &mut AttemptProgress<'a>,
    ) -> TargetResult<AttemptResult> {
        let target_site_id = state.target_site_id;
        let remote = state.remote.object.as_ref();
        let marker = (state.local.row.as_ref().filter(|_| target_site_id.is_none()))
            .and_then(|row| self.select_marker(&attempt.key, &row.value));
        let create_write = |Timestamps { content_unix_ms, tags_unix_ms }| RemoteWrite {
            key: attempt.key.clone(),
            write_id: attempt.write_id,
            expected_etag: remote.map(|remote| remote.etag.clone()),
            expected_modified_unix_ms: target_site_id.and(remote.map(|x| x.modified_unix_ms)),
            expected_timestamps: target_site_id
                .map(|_| remote.map(RemoteObject::get_timestamps).unwrap_or_default()),
            origin: ReplicaOrigin {
                site_id: self.subscription.site_id,
                modified_unix_ms: content_unix_ms,
            },
            tags_unix_ms,
            marker,
        };
        let begin_write = |write| async move {
            if target_site_id.is_none() {
                attempt.save_intent(write).await?;
            }
            *is_write_sent = true;
            TargetResult::Ok(())
        };
        let get_value =
            || &state.local.row.as_ref().expect("only a key with a row is copied").value;
        let plan = state.plan_write();
        if let (Plan::ReplaceStoredVersion(_), Some(remote)) = (&plan, remote)
            && !self.has_version(&object, remote).await?
        {
            return Ok(AttemptResult::Skipped(KEPT_VERSION_REASON.into()));
        }
        if let (Plan::Delete { .. } | Plan::PutObject(_), Some(remote)) = (&plan, remote) {
            if !state.cause.has_change()
                && self.has_unrecorded_loss(&object, state.local.row.as_ref(), remote).await?
            {
                return Ok(AttemptResult::Skipped(UNRECORDED_LOSS_REASON.into()));
            }
            if state.has_later_original()
                && remote
                    .may_exceed_request_head(&object.key, &self.site.get_tags(&object.key).await?)
            {
                return Ok(AttemptResult::Skipped(UNREPLICABLE_REASON.into()));
            }
        }
        match plan {
            Plan::PutObject(_) if self.is_seeded_copy(state).await? => {
                return Ok(AttemptResult::Skipped(SEEDED_COPY_REASON.into()));
            }
            // The sweep takes `Done` for a deletion.
            Plan::Nothing | Plan::Superseded if attempt.intent_sender.is_none() => {
                return Ok(AttemptResult::Ignored);
            }
            Plan::Nothing => {}
            Plan::Ignore => return Ok(AttemptResult::Ignored),
            Plan::Superseded => get_event_counter("replication_superseded").inc(),
            Plan::Skip(reason) => return Ok(AttemptResult::Skipped(reason.into())),
            Plan::PutObject(timestamps) | Plan::ReplaceStoredVersion(timestamps) => {
                let objects = self.objects.clone();
                let source = SourceObject { objects, object, value: get_value().clone() };
                begin_write(SentWrite::from_object(&source.value, marker.is_some())).await?;
                let acquire_transfer =
                    || self.limiter.acquire_transfer_permit(source.value.digest.size);
                let permit = match acquire_transfer().now_or_never() {
                    Some(transfer_permit) => transfer_permit,
                    None => {
                        // Waiting uploads must not hold the permits that other keys need.
                        *permit = None;
                        let transfer_permit = acquire_transfer().await;
                        *permit = Some(self.limiter.acquire_permit(attempt.is_retry).await);
                        if self.find_row(&source.object).await?.is_none() {
                            return Ok(AttemptResult::Outdated);
                        }
                        transfer_permit
                    }
                };
                self.check_hold()?;
                let result = self.site.put_object(&create_write(timestamps), &source).await;
                permit.finish(result.is_ok());
                result?;
                if target_site_id.is_none() && self.find_row(&source.object).await?.is_none() {
                    return Ok(AttemptResult::AppliedLate);
                }
            }
            Plan::CompareTags { unix_ms } => {
                let tags = &get_value().attributes.tags;
                // Equal tags get their later timestamp too, or an older change could replace them.
                let is_renewed = state.cause.tags_unix_ms == unix_ms
                    && !is_echo(state.cause, target_site_id)
                    && (remote.and_then(|remote| remote.tags_origin))
                        .is_some_and(|origin| origin.modified_unix_ms < unix_ms);
                if is_renewed || self.site.get_tags(&attempt.key).await? != *tags {
                    if self.is_seeded_copy(state).await? {
                        return Ok(AttemptResult::Skipped(SEEDED_COPY_REASON.into()));
                    }
                    begin_write(SentWrite::from_tags(tags)).await?;
                    self.site
                        .put_tags(&create_write(Timestamps::from_write(unix_ms)), tags)
                        .await?;
                    // Without a condition on tags, two sites that write at once can exchange them.
                    if remote.is_some_and(|remote| remote.tags_origin.is_none())
                        && let Some(row) = self.find_row(&object).await?
                        && row.value.attributes.tags != *tags
                    {
                        return Ok(AttemptResult::Outdated);
                    }
                }
            }
            Plan::Delete { unix_ms, skip_reason } => {
                self.check_shard_history(&object).await?;
                begin_write(SentWrite::Deletion).await?;
                self.site.delete_object(&create_write(Timestamps::from_write(unix_ms))).await?;
                if let Some(reason) = skip_reason {
                    return Ok(AttemptResult::Skipped(reason.into()));
                }
            }
        }
        Ok(AttemptResult::Done)
    }
}
