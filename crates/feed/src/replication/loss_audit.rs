//! Protects the copies of the objects that a release before 0.5.0 removed as unreadable.
//!
//! Those releases kept no record of the removal, so a scan would take it for a lost deletion. A
//! replication that ran under one of them therefore searches its target once, and records each copy
//! that may be the last one. Until then, a scan spares all such copies.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use groupstore_index::feed::{Action, ErasedKey, GetCheckpoint, KeyDigest};
use groupstore_index::rows::ObjectRow;
use groupstore_object_store::create_deadline;
use groupstore_types::ObjectKey;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::object::{Replication, convert_index_error};
use super::plan::MAX_CLOCK_SKEW_MS;
use super::sweep::MAX_CONCURRENT_LOOKUPS;
use super::{Replicator, SWEEP_SHARD_ID, State};
use crate::consumer::{compute_backoff, run_action};
use crate::erasure::compute_record_digest;
use crate::{Comparison, RemoteItem, RemoteKey, RemoteObject, TargetError, TargetResult};

pub const UNRECORDED_LOSS_REASON: &str = "a release before 0.5.0 may have removed it here as \
    unreadable, so the target may have the last copy; `replicate --resync --prune` discards that";

/// A new owner starts from the first key.
#[derive(Default)]
pub struct LossAudit {
    start_after: String,
    /// Returns the page's last key if more follow.
    pages: JoinSet<TargetResult<Option<String>>>,
    pub error: Option<String>,
}

impl Replicator {
    pub(super) fn advance_loss_audit(&mut self) {
        let audit = &mut self.loss_audit;
        if let Some(result) = audit.pages.try_join_next() {
            let result = result.expect("a panic aborts the process");
            audit.error = result.as_ref().err().map(TargetError::to_string);
            match result {
                Ok(Some(last_key)) => audit.start_after = last_key,
                Ok(None) => self.state.needs_loss_audit = false,
                Err(_) => {}
            }
        }
        if self.state.needs_loss_audit && audit.pages.is_empty() {
            let replication = self.replication.clone();
            let start_after = audit.start_after.clone();
            let is_retry = audit.error.is_some();
            audit.pages.spawn(async move {
                sleep(if is_retry { compute_backoff(u32::MAX) } else { Duration::ZERO }).await;
                replication.audit_page(&start_after, is_retry).await
            });
        }
    }
}

impl Replication {
    /// Whether the removal of an object without a record can have left `row` here, and its copy as `remote`.
    fn may_be_last_copy(&self, row: Option<&ObjectRow>, remote: &RemoteObject) -> bool {
        let own_origin = remote.origin.filter(|x| x.site_id == self.subscription.site_id);
        // A scan deletes only what is known to be a copy.
        let Some(row) = row else { return own_origin.is_some() };
        let written_unix_ms = row.get_origins().content.modified_unix_ms;
        let is_later = match remote.origin {
            Some(_) => own_origin.is_some_and(|origin| origin.modified_unix_ms >= written_unix_ms),
            None => {
                remote.modified_unix_ms + MAX_CLOCK_SKEW_MS
                    > written_unix_ms.max(self.subscription.created_unix_ms)
            }
        };
        row.version.is_some() && is_later && !remote.matches_body(&row.value)
    }

    /// Any later write of the key has another digest.
    fn compute_loss_digest(&self, object: &ObjectKey, row: Option<&ObjectRow>) -> KeyDigest {
        let local_state = row.map(|row| (row.modified_unix_ms, row.value.digest.etag));
        compute_record_digest(self.objects.index(), "loss", object, &local_state)
    }

    /// Whether a scan must leave `remote` as it is.
    pub(super) async fn has_unrecorded_loss(
        &self,
        object: &ObjectKey,
        row: Option<&ObjectRow>,
        remote: &RemoteObject,
    ) -> TargetResult<bool> {
        if !self.may_be_last_copy(row, remote) {
            return Ok(false);
        }
        let query =
            GetCheckpoint { bucket_id: object.bucket_id, consumer_id: self.subscription.id };
        let saved = self.objects.index().query(SWEEP_SHARD_ID, query, create_deadline()).await;
        let saved = saved.map_err(convert_index_error)?;
        if saved.is_none_or(|saved| State::decode(&saved.checkpoint.state).needs_loss_audit) {
            return Ok(true);
        }
        let record = self.find_record(object, vec![self.compute_loss_digest(object, row)]).await?;
        Ok(record >= Some(remote.modified_unix_ms))
    }

    async fn audit_page(&self, start_after: &str, is_retry: bool) -> TargetResult<Option<String>> {
        let is_groupstore = self.get_target_site_id().await?.is_some();
        // At another store only a key with a row is at risk, and MinIO does not list all keys.
        let page = if is_groupstore {
            self.list_target(start_after, is_retry).await?
        } else {
            let (index, bucket_id) = (self.objects.index(), self.subscription.bucket_id);
            let comparison =
                Comparison { index, bucket_id, site: &*self.site, checks_metadata: false };
            match comparison.list_local_objects(start_after.into()).await {
                // The bucket is deleted.
                Err(TargetError::Rejected(_)) => return Ok(None),
                result => result?,
            }
        };
        let last_key = page.items.last().filter(|_| page.is_truncated).map(|item| item.key.clone());
        let audits = stream::iter(page.items).map(|item| self.audit_object(item, is_groupstore));
        audits.buffered(MAX_CONCURRENT_LOOKUPS).try_collect::<()>().await?;
        Ok(last_key)
    }

    /// The record of a key with a pending change is harmless, because only a scan reads it.
    async fn audit_object(&self, item: RemoteItem, is_groupstore: bool) -> TargetResult {
        let bucket_id = self.subscription.bucket_id;
        let object = ObjectKey { bucket_id, key: item.key };
        let row = self.find_row(&object).await?;
        let is_suspect = match &row {
            Some(row) => {
                row.version.is_some()
                    && (!is_groupstore || row.value.digest.etag.to_string() != item.etag)
            }
            None => is_groupstore && self.rule.replicates_deletions,
        };
        if !is_suspect {
            return Ok(());
        }
        let permit = self.limiter.acquire_permit(false).await;
        let modified_unix_ms = match self.site.head_object(&object.key).await {
            Ok(RemoteKey { object: Some(remote), .. })
                if self.may_be_last_copy(row.as_ref(), &remote) =>
            {
                remote.modified_unix_ms
            }
            Ok(_) => return Ok(()),
            // An object that cannot be read is protected, and does not block the others.
            Err(_) => {
                self.site.fetch_site_id().await?;
                self.objects.environment().system.get_unix_time_ms() + MAX_CLOCK_SKEW_MS
            }
        };
        drop(permit);
        let digest = self.compute_loss_digest(&object, row.as_ref());
        let keys = vec![ErasedKey { digest, deleted_unix_ms: modified_unix_ms }];
        let index = self.objects.index();
        let action = Action::RetainErasedKeys { keys };
        let result =
            run_action(index, index.find_shard(&object), bucket_id, action, create_deadline())
                .await;
        // The action is never rejected.
        result.map(drop).map_err(convert_index_error)
    }
}
