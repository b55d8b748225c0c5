//! The headers by which two sites tell each other where an object was written.

use groupstore_controller::catalog::Permission;
use groupstore_feed::{
    ABSENT_STATE, CUSTOMER_KEY_STATE, ERASED_COPY_HEADER, ERASURE_HEADER, LOST_STATE,
    ORIGIN_HEADER, REPLICATION_START_HEADER, SHARD_COUNT_HEADER, STATE_HEADER, SubscriptionKind,
    TAGS_ORIGIN_HEADER, TIMESTAMPS_HEADER, compute_site_id, create_erased_copy_query,
    create_erasure_query, format_origin, parse_origin, parse_timestamps,
};
use groupstore_http1::Response;
use groupstore_index::feed::{GetKeyRecord, RowOrigins};
use groupstore_index::rows::ObjectRow;
use groupstore_object_store::GatewayError;
use groupstore_s3_protocol::headers::{format_header_value, get_text};
use groupstore_s3_protocol::signing::Mechanism;
use groupstore_s3_protocol::{Operation, S3Result, s3_error};
use groupstore_types::object::{ReplicaOrigin, RequestSource};
use http::{HeaderMap, HeaderValue, StatusCode};

use super::buckets::notification::create_subscriptions;
use super::objects::read::insert_last_modified;
use crate::pipeline::response::insert_etag;
use crate::pipeline::{Request, RequestResult, Service};

impl Request<'_> {
    /// The holder of a presigned URL or of a form cannot pose as a site.
    fn find_origin_text(&self) -> Option<&str> {
        let text = get_text(&self.head.headers, ORIGIN_HEADER)?;
        (self.caller.proof.as_ref()?.mechanism == Mechanism::HeaderV4).then_some(text)
    }

    fn find_origin(&self) -> Option<ReplicaOrigin> {
        parse_origin(self.find_origin_text()?)
    }

    fn may_replicate(&self) -> bool {
        (self.caller.key.as_ref()).is_some_and(|key| {
            key.is_permitted(Permission::Replicate, &self.head.bucket, &self.head.key)
        })
    }

    /// Checks a mutation. One with an origin is not replicated to that site, and its time decides
    /// conflicts, so it needs a key that is meant to replicate.
    pub fn authorize_origin(&self) -> S3Result {
        if self.find_origin_text().is_none() {
            return Ok(());
        }
        let bucket = &self.head.bucket;
        if !self.may_replicate() {
            return Err(s3_error!(
                AccessDenied,
                "{ORIGIN_HEADER} needs an access key with --replicate {bucket}."
            ));
        }
        (self.find_origin().map(drop))
            .ok_or_else(|| s3_error!(InvalidArgument, "{ORIGIN_HEADER} is malformed."))
    }

    pub fn get_source(&self) -> RequestSource {
        let Some(origin) = self.find_origin() else { return RequestSource::Client };
        get_text(&self.head.headers, TIMESTAMPS_HEADER)
            .and_then(|text| parse_timestamps(origin, text))
            .map_or(RequestSource::Replica(origin), RequestSource::ConditionalReplica)
    }

    /// Whether this is the HEAD by which another site reads a key's state before it writes.
    pub fn is_replica_head(&self) -> bool {
        self.operation == Operation::HeadObject
            && matches!(self.get_source(), RequestSource::ConditionalReplica(_))
            && self.may_replicate()
    }

    /// Tells another site, and no other client, the origin of `row`, or without it of the bucket.
    pub fn insert_origin(&self, headers: &mut HeaderMap, row: Option<&ObjectRow>) {
        if self.find_origin().is_none() {
            return;
        }
        let origins = row.map_or([ReplicaOrigin::create_local(0); 2], |row| {
            let RowOrigins { content, tags, .. } = row.get_origins();
            [content, tags]
        });
        for (name, mut origin) in [ORIGIN_HEADER, TAGS_ORIGIN_HEADER].into_iter().zip(origins) {
            if origin.site_id == ReplicaOrigin::LOCAL_SITE_ID {
                origin.site_id = compute_site_id(self.get_bucket());
            }
            headers.insert(name, format_header_value(format_origin(origin)));
        }
    }
}

/// Tells another site that asks the shard count, and since when this one replicates the bucket.
pub async fn insert_site_details(
    service: &Service,
    request: &Request<'_>,
    headers: &mut HeaderMap,
) -> RequestResult<()> {
    if request.head.headers.contains_key(SHARD_COUNT_HEADER) && request.may_replicate() {
        headers.insert(SHARD_COUNT_HEADER, service.objects.index().list_shards().count().into());
    }
    if request.head.headers.contains_key(REPLICATION_START_HEADER) && request.may_replicate() {
        let settings = create_subscriptions(service, request).fetch_settings().await?;
        let replications = (settings.list_subscriptions(request.get_bucket().id))
            .filter(|subscription| matches!(subscription.kind, SubscriptionKind::Replication(_)));
        if let Some(unix_ms) = replications.map(|replication| replication.created_unix_ms).min() {
            headers.insert(REPLICATION_START_HEADER, unix_ms.into());
        }
    }
    Ok(())
}

/// Answers another site's HEAD of a key that is absent, or whose object is encrypted with SSE-C.
/// Of such an object it reveals only what a listing does, and its origin.
pub async fn describe_unreadable_key(
    service: &Service,
    request: &Request<'_>,
) -> RequestResult<Option<Response>> {
    let index = service.objects.index();
    let object = request.get_object();
    let (shard_id, deadline) = (index.find_shard(&object), request.context.get_deadline());
    let query = index.query(shard_id, GetKeyRecord(object.clone()), deadline);
    let record = query.await.map_err(GatewayError::from)?;
    let mut response = Response::default();
    let headers = response.headers_mut();
    match &record.row {
        Some(row) if row.value.customer_key_check.is_some() => {
            insert_etag(headers, row.value.digest.etag);
            insert_last_modified(headers, row);
            request.insert_origin(headers, Some(row));
            headers.insert(STATE_HEADER, HeaderValue::from_static(CUSTOMER_KEY_STATE));
        }
        Some(_) => return Ok(None),
        None => {
            let may_be_lost = record.lost_unix_ms.is_some() || service.catalog.is_index_recovered();
            let state = if may_be_lost { LOST_STATE } else { ABSENT_STATE };
            headers.insert(STATE_HEADER, HeaderValue::from_static(state));
            // It is read after the row, so it covers the erasure that has removed that.
            let query = index.query(shard_id, create_erasure_query(index, &object), deadline);
            if let Some(unix_ms) = query.await.map_err(GatewayError::from)? {
                headers.insert(ERASURE_HEADER, unix_ms.into());
                let query =
                    index.query(shard_id, create_erased_copy_query(index, &object), deadline);
                if let Some(unix_ms) = query.await.map_err(GatewayError::from)? {
                    headers.insert(ERASED_COPY_HEADER, unix_ms.into());
                }
            }
            *response.status_mut() = StatusCode::NOT_FOUND;
        }
    }
    Ok(Some(response))
}
