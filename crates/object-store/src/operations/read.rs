//! Lookups, listings and the conditions of reads.

use groupstore_index::protocol::{ListPage, ListQuery, Rejection};
use groupstore_index::queries::GetVersion;
use groupstore_index::rows::{ObjectRow, VersionRow};
use groupstore_index::{Listable, encode_versions_start};
use groupstore_types::{ObjectKey, VersionId};
use serde::Serialize;
use tokio::time::Instant;

use crate::stages::RequestStage;
use crate::{GatewayError, ObjectStore, RequestClass, RequestContext};

/// An ETag is unquoted or `*`. Times are Unix seconds.
#[derive(Default, Clone, PartialEq, Serialize)]
pub struct ReadConditions {
    pub if_match: Option<Vec<String>>,
    pub if_none_match: Option<Vec<String>>,
    pub if_modified_since: Option<u64>,
    pub if_unmodified_since: Option<u64>,
}

pub enum ConditionFailure {
    PreconditionFailed,
    NotModified,
}

impl ReadConditions {
    /// An ETag condition takes precedence over the corresponding time condition.
    pub fn check_row(&self, row: &ObjectRow) -> Result<(), ConditionFailure> {
        let has_etag = |etags: &Vec<String>| {
            let actual = row.value.digest.etag.to_string();
            etags.iter().any(|etag| etag == "*" || *etag == actual)
        };
        let is_unmodified = |seconds| row.modified_unix_ms / 1000 <= seconds;
        let is_same = |etags: &Option<_>, seconds: Option<u64>| {
            etags.as_ref().map(has_etag).or(seconds.map(is_unmodified))
        };
        if is_same(&self.if_match, self.if_unmodified_since) == Some(false) {
            Err(ConditionFailure::PreconditionFailed)
        } else if is_same(&self.if_none_match, self.if_modified_since) == Some(true) {
            Err(ConditionFailure::NotModified)
        } else {
            Ok(())
        }
    }
}

impl ObjectStore {
    /// Fails with `Rejection::NoSuchKey`, or with `Rejection::BucketDeleted` for a stale ID.
    pub async fn get_row(
        &self,
        context: &RequestContext,
        object: &ObjectKey,
    ) -> Result<ObjectRow, GatewayError> {
        let row = self.get_version(context, object, None).await?;
        Ok(row.into_object().ok_or(Rejection::NoSuchKey)?)
    }

    /// Without a `version_id`, returns the latest version or delete marker.
    pub async fn get_version(
        &self,
        context: &RequestContext,
        object: &ObjectKey,
        version_id: Option<VersionId>,
    ) -> Result<VersionRow, GatewayError> {
        let start = Instant::now();
        let query = GetVersion { object: object.clone(), version_id };
        let result = self.query_shard(context, object, query).await;
        context.record_stage(RequestStage::Lookup, start);
        Ok(result??)
    }

    /// The [`ListQuery::start`] of the versions after `version_id`, or after all those of `object`.
    pub async fn find_versions_start(
        &self,
        context: &RequestContext,
        object: &ObjectKey,
        version_id: Option<VersionId>,
    ) -> Result<Vec<u8>, GatewayError> {
        let end_sequence = match version_id {
            None => 0,
            Some(VersionId::Unique { sequence, .. }) => sequence,
            Some(VersionId::Null) => {
                match self.get_version(context, object, version_id).await {
                    // The position was deleted with the version. A listing returns the marker `null`
                    // only for a key's last item, so no other follows.
                    Err(GatewayError::Rejected(Rejection::NoSuchVersion)) => 0,
                    result => result?.get_version().sequence,
                }
            }
        };
        Ok(encode_versions_start(&object.key, end_sequence))
    }

    /// Lists objects, versions or multipart uploads.
    pub async fn list_items<T: Listable>(
        &self,
        context: &RequestContext,
        query: ListQuery,
    ) -> Result<ListPage<T>, GatewayError> {
        let page = self.index().list_items(query, context.get_deadline()).await??;
        context.record_work(&[RequestClass::Read]);
        Ok(page)
    }
}
