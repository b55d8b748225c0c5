//! Makes one key of the target equal to the local one.
//!
//! Invariant: the target is read before the local row, and the write is conditional on what was
//! read. So also a site without fences refuses a late write, unless its ETag is the same again.

use std::sync::Arc;

use groupstore_controller::MapWatch;
use groupstore_index::rows::ObjectRow;
use groupstore_object_store::{ObjectStore, get_deadline};
use groupstore_runtime::metrics::get_event_counter;
use groupstore_types::ObjectKey;
use groupstore_types::object::ReplicaOrigin;
use parking_lot::Mutex;

use super::cause::Cause;
use crate::limiter::TargetLimiter;
use crate::{
    RemoteObject, RemoteWrite, ReplicationRule, Site, SourceObject, Subscription, TargetError,
    TargetResult,
};

pub enum AttemptResult {
    Done,
    /// The key stays different at the target, for this reason.
    Skipped(String),
    /// No write with the ID can take effect any more.
    Fenced,
    /// The site has no fences, so a write with the ID may still take effect.
    Unfenced,
    Failed {
        description: String,
        is_write_sent: bool,
    },
}

/// What a key needs.
enum Plan {
    Nothing,
    Skip(&'static str),
    PutObject(RemoteWrite, Box<SourceObject>),
    PutTags(RemoteWrite, Box<SourceObject>),
    Delete(RemoteWrite),
}

/// What the shards of one replication share.
pub struct Replication {
    pub(super) objects: Arc<ObjectStore>,
    pub(super) subscription: Arc<Subscription>,
    pub(super) rule: ReplicationRule,
    pub(super) site: Arc<dyn Site>,
    maps: MapWatch,
    /// The answer of [`Site::fetch_site_id`], until a request fails.
    target_site_id: Mutex<Option<Option<u64>>>,
    limiter: Arc<TargetLimiter>,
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

    async fn get_target_site_id(&self) -> TargetResult<Option<u64>> {
        if let Some(site_id) = *self.target_site_id.lock() {
            return Ok(site_id);
        }
        let site_id = self.site.fetch_site_id().await?;
        *self.target_site_id.lock() = Some(site_id);
        Ok(site_id)
    }

    fn create_failure(&self, error: TargetError, is_write_sent: bool) -> AttemptResult {
        *self.target_site_id.lock() = None;
        AttemptResult::Failed { description: error.to_string(), is_write_sent }
    }

    pub(super) async fn fence_write(&self, key: &str, write_id: u64) -> AttemptResult {
        let _permit = self.limiter.acquire_permit(true).await;
        let fence = async {
            match self.get_target_site_id().await? {
                Some(_) => {
                    self.site.fence_write(key, write_id).await.map(|()| AttemptResult::Fenced)
                }
                None => Ok(AttemptResult::Unfenced),
            }
        };
        fence.await.unwrap_or_else(|error| self.create_failure(error, true))
    }

    pub(super) async fn synchronize_key(
        &self,
        key: &str,
        write_id: u64,
        cause: Cause,
    ) -> AttemptResult {
        let _permit = self.limiter.acquire_permit(false).await;
        let plan = self.plan_write(key, write_id, cause).await;
        let is_write_sent = plan.is_ok();
        let result = match plan {
            Ok(Plan::Nothing) => Ok(()),
            Ok(Plan::Skip(reason)) => return AttemptResult::Skipped(reason.into()),
            Ok(Plan::PutObject(write, source)) => self.site.put_object(&write, &source).await,
            Ok(Plan::PutTags(write, source)) => {
                self.site.put_tags(&write, &source.value.attributes.tags).await
            }
            Ok(Plan::Delete(write)) => self.site.delete_object(&write).await,
            Err(error) => Err(error),
        };
        match result {
            Ok(()) => AttemptResult::Done,
            // A target that also refuses a request without a key is at fault, and not the object.
            Err(TargetError::Rejected(reason)) => match self.site.fetch_site_id().await {
                Ok(_) => AttemptResult::Skipped(reason),
                Err(error) => self.create_failure(error, is_write_sent),
            },
            Err(error) => self.create_failure(error, is_write_sent),
        }
    }

    pub(super) async fn find_row(&self, object: &ObjectKey) -> TargetResult<Option<ObjectRow>> {
        let result = self.objects.index().get_object(object, get_deadline()).await;
        result.map_err(|error| TargetError::Unavailable(format!("index: {error}")))
    }

    async fn plan_write(&self, key: &str, write_id: u64, cause: Cause) -> TargetResult<Plan> {
        // A restored index may be older than the target.
        if self.maps.borrow().reclamation_hold.is_some() {
            let reason = "paused until `groupstore admin release-reclamation`";
            return Err(TargetError::Unavailable(reason.into()));
        }
        let target_site_id = self.get_target_site_id().await?;
        if target_site_id.is_some() && cause.origin_site_id == target_site_id {
            return Ok(Plan::Nothing);
        }
        let remote = self.site.head_object(key).await?;
        let object = ObjectKey { bucket_id: self.subscription.bucket_id, key: key.into() };
        let row = self.find_row(&object).await?;
        let written_unix_ms = row.as_ref().map(|row| {
            row.request
                .source
                .get_origin()
                .map_or(row.modified_unix_ms, |origin| origin.modified_unix_ms)
        });
        let content_unix_ms = cause.content_unix_ms.max(written_unix_ms.unwrap_or(0));
        let create_write = |modified_unix_ms| RemoteWrite {
            key: key.into(),
            write_id,
            expected_etag: remote.as_ref().map(|remote| remote.etag.clone()),
            origin: ReplicaOrigin { site_id: self.subscription.site_id, modified_unix_ms },
        };
        let write = create_write(content_unix_ms);
        let plan = match (row, &remote) {
            (None, Some(remote)) if self.rule.replicates_deletions => match cause.has_change {
                true => Plan::Delete(write),
                false => self.plan_extra_key(remote, write),
            },
            (None, _) => Plan::Nothing,
            (Some(row), _) if row.value.customer_key_check.is_some() => {
                Plan::Skip("it is encrypted with a customer's key (SSE-C)")
            }
            (Some(ObjectRow { value, .. }), remote) => {
                let has_same_body =
                    remote.as_ref().is_some_and(|remote| remote.matches_value(&value));
                let source =
                    Box::new(SourceObject { objects: self.objects.clone(), object, value });
                if !has_same_body {
                    Plan::PutObject(write, source)
                } else if self.site.get_tags(key).await? != source.value.attributes.tags {
                    Plan::PutTags(create_write(content_unix_ms.max(cause.tags_unix_ms)), source)
                } else {
                    Plan::Nothing
                }
            }
        };
        Ok(match &plan {
            Plan::PutObject(write, _) | Plan::PutTags(write, _) | Plan::Delete(write)
                if remote.as_ref().is_some_and(|remote| is_newer(remote, write.origin)) =>
            {
                get_event_counter("replication_superseded").inc();
                Plan::Nothing
            }
            _ => plan,
        })
    }

    /// A key that only the target has is a lost deletion, or another writer's only copy.
    fn plan_extra_key(&self, remote: &RemoteObject, write: RemoteWrite) -> Plan {
        match remote.origin {
            Some(origin) if origin.site_id == self.subscription.site_id => Plan::Delete(write),
            None if remote.modified_unix_ms / 1000 >= self.subscription.created_unix_ms / 1000 => {
                Plan::Skip("only the target has it; `replicate --resync --prune` deletes such keys")
            }
            _ => Plan::Nothing,
        }
    }
}

/// Between writes at different sites the later one wins. One site's writes are ordered by its feed.
fn is_newer(remote: &RemoteObject, local: ReplicaOrigin) -> bool {
    remote.origin.is_some_and(|origin| {
        origin.site_id != local.site_id
            && (origin.modified_unix_ms, origin.site_id) > (local.modified_unix_ms, local.site_id)
    })
}
