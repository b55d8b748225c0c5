//! Makes one key of the target equal to the local one.
//!
//! Invariant: the target is read before the local row, and the write is conditional on what was
//! read. So also a site without fences refuses a late write, unless its ETag is the same again.

use std::sync::Arc;

use groupstore_consensus::ExecuteError;
use groupstore_controller::MapWatch;
use groupstore_index::feed::GetCheckpoint;
use groupstore_index::rows::ObjectRow;
use groupstore_object_store::{ObjectStore, create_deadline};
use groupstore_runtime::metrics::get_event_counter;
use groupstore_types::ObjectKey;
use groupstore_types::object::ReplicaOrigin;
use parking_lot::Mutex;

use super::cause::Cause;
use super::plan::{KeyState, Plan, is_echo};
use crate::limiter::TargetLimiter;
use crate::{
    RemoteWrite, ReplicationRule, Site, SourceObject, Subscription, TargetError, TargetResult,
};

pub enum AttemptResult {
    Done,
    /// The cause asks for no write, so the key may still differ at the target.
    Ignored,
    /// The write was applied, but the key has changed here since it was read.
    Outdated,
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
}

fn convert_index_error(error: ExecuteError) -> TargetError {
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
        let target_site_id = Mutex::default();
        Self { objects, subscription, rule, site, maps, target_site_id, limiter }
    }

    /// False if that is not known.
    pub(super) fn is_target_groupstore(&self) -> bool {
        self.target_site_id.lock().flatten().is_some()
    }

    async fn get_target_site_id(&self) -> TargetResult<Option<u64>> {
        if let Some(site_id) = *self.target_site_id.lock() {
            return Ok(site_id);
        }
        self.refresh_target_site_id().await
    }

    async fn refresh_target_site_id(&self) -> TargetResult<Option<u64>> {
        let result = self.site.fetch_site_id().await;
        *self.target_site_id.lock() = result.as_ref().ok().copied();
        result
    }

    pub(super) async fn run_attempt(&self, attempt: &Attempt) -> AttemptResult {
        let permit = self.limiter.acquire_permit(attempt.is_retry).await;
        let result = self.try_attempt(attempt).await.unwrap_or_else(AttemptResult::Failed);
        match result {
            AttemptResult::Done => permit.finish(true),
            AttemptResult::Failed(_) => permit.finish(false),
            _ => {}
        }
        result
    }

    async fn try_attempt(&self, attempt: &Attempt) -> Result<AttemptResult, AttemptFailure> {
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
        let mut is_write_sent = false;
        let result = match (is_fence, target_site_id) {
            (true, None) => Ok(AttemptResult::Unfenced),
            (true, Some(_)) => {
                self.site.fence_write(key, *write_id).await.map(|()| AttemptResult::Fenced)
            }
            (false, _) => self.synchronize_key(attempt, target_site_id, &mut is_write_sent).await,
        };
        let error = match result {
            Ok(result) => return Ok(result),
            Err(error) => error,
        };
        // A target that also refuses a request without a key is at fault, and not the object.
        let scope = match (self.refresh_target_site_id().await, &error) {
            (Err(_), _) => FailureScope::AllKeys,
            (Ok(_), TargetError::Overloaded(_)) => FailureScope::Overload,
            (Ok(_), TargetError::Rejected(_)) => FailureScope::Object,
            (Ok(_), _) => FailureScope::Unknown,
        };
        let is_answered = matches!(error, TargetError::Rejected(_) | TargetError::Failed(_));
        let is_write_uncertain = *is_fence || is_write_sent && !is_answered;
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

    async fn synchronize_key(
        &self,
        attempt: &Attempt,
        target_site_id: Option<u64>,
        is_write_sent: &mut bool,
    ) -> TargetResult<AttemptResult> {
        let Attempt { ref key, write_id, cause, .. } = *attempt;
        let is_echo = is_echo(cause, target_site_id);
        if is_echo && cause.received_deletion_unix_ms == 0 {
            return Ok(AttemptResult::Ignored);
        }
        let remote = self.site.head_object(key).await;
        let object = ObjectKey { bucket_id: self.subscription.bucket_id, key: key.into() };
        let (remote, row) = match remote {
            Err(TargetError::Rejected(_)) if is_echo => return Ok(AttemptResult::Ignored),
            Err(error @ TargetError::Rejected(_)) => match self.find_row(&object).await? {
                Some(row) if row.value.customer_key_check.is_none() => return Err(error),
                // A groupstore accepts every name, so its object is encrypted with SSE-C.
                None if target_site_id.is_some() && self.rule.replicates_deletions => {
                    let reason = "the target's object is encrypted with a customer's key (SSE-C)";
                    return Ok(AttemptResult::Skipped(reason.into()));
                }
                row => (None, row),
            },
            remote => (remote?, self.find_row(&object).await?),
        };
        // The hold may have started while the target was read.
        self.check_hold()?;
        let state = KeyState {
            subscription: &self.subscription,
            rule: &self.rule,
            target_site_id,
            cause,
            row: row.as_ref(),
            remote: remote.as_ref(),
        };
        let plan = state.plan_write();
        let create_write = |modified_unix_ms| RemoteWrite {
            key: key.into(),
            write_id,
            expected_etag: remote.as_ref().map(|remote| remote.etag.clone()),
            expected_modified_unix_ms: target_site_id
                .and(remote.as_ref().map(|remote| remote.modified_unix_ms)),
            origin: ReplicaOrigin { site_id: self.subscription.site_id, modified_unix_ms },
        };
        let take_value = || row.expect("only a key with a row is copied").value;
        match plan {
            Plan::Nothing => {}
            Plan::Ignore => return Ok(AttemptResult::Ignored),
            Plan::Superseded => get_event_counter("replication_superseded").inc(),
            Plan::Skip(reason) => return Ok(AttemptResult::Skipped(reason.into())),
            Plan::PutObject { unix_ms } => {
                let objects = self.objects.clone();
                let source = SourceObject { objects, object, value: take_value() };
                *is_write_sent = true;
                self.site.put_object(&create_write(unix_ms), &source).await?;
            }
            Plan::CompareTags { unix_ms } => {
                let tags = take_value().attributes.tags;
                if self.site.get_tags(key).await? != tags {
                    *is_write_sent = true;
                    self.site.put_tags(&create_write(unix_ms), &tags).await?;
                    // Tags have no condition, so two sites that write at once can exchange them.
                    let row = self.find_row(&object).await?;
                    if row.is_some_and(|row| row.value.attributes.tags != tags) {
                        return Ok(AttemptResult::Outdated);
                    }
                }
            }
            Plan::Delete { unix_ms, skip_reason } => {
                self.check_shard_history(&object).await?;
                *is_write_sent = true;
                self.site.delete_object(&create_write(unix_ms)).await?;
                if let Some(reason) = skip_reason {
                    return Ok(AttemptResult::Skipped(reason.into()));
                }
            }
        }
        Ok(AttemptResult::Done)
    }
}
