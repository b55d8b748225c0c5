//! Lookups, listings and the conditions of reads.

use groupstore_index::Listable;
use groupstore_index::protocol::{ListPage, ListQuery};
use groupstore_index::queries::GetObject;
use groupstore_index::rows::ObjectRow;
use groupstore_runtime::observe_stage;
use groupstore_types::ObjectKey;
use serde::Serialize;
use tokio::time::Instant;

use crate::admission::scope::record_work;
use crate::{GatewayError, ObjectStore, RequestClass, get_deadline};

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
        object: &ObjectKey,
        deadline: Instant,
    ) -> Result<ObjectRow, GatewayError> {
        let start = Instant::now();
        let query = GetObject(object.clone());
        let result = self.query_shard(object, query, deadline).await;
        observe_stage!("gateway_index_lookup", start);
        Ok(result??)
    }

    /// Lists objects or multipart uploads.
    pub async fn list_items<T: Listable>(
        &self,
        query: ListQuery,
    ) -> Result<ListPage<T>, GatewayError> {
        let page = self.index().list_items(query, get_deadline()).await??;
        record_work(&[RequestClass::Read]);
        Ok(page)
    }
}
