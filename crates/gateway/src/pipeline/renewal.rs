//! Authorizes a long-lived request again, so that it ends when its permission does.

use std::net::IpAddr;
use std::sync::Arc;

use groupstore_object_store::{Catalog, RequestContext};
use groupstore_runtime::Environment;
use groupstore_s3_protocol::policy::Requester;
use groupstore_s3_protocol::{Operation, Query};
use groupstore_types::BucketId;
use http::HeaderMap;

use super::permissions::{PolicyCache, get_identity, get_scope, is_granted};
use super::{Request, RequestResult, Service, create_denial, require_bucket};

/// What authorization needs to know about a request on a bucket, for which no ACL counts.
pub struct RenewableAuthorization {
    catalog: Arc<Catalog>,
    policies: PolicyCache,
    environment: Environment,
    bucket_name: String,
    bucket_id: BucketId,
    /// `None` for an anonymous request.
    access_key: Option<String>,
    operation: Operation,
    query: Query<'static>,
    headers: HeaderMap,
    address: IpAddr,
    is_https: bool,
    is_payload_header_signed: bool,
}

impl Service {
    pub(crate) fn retain_authorization(&self, request: &Request) -> RenewableAuthorization {
        let requester = request.get_requester();
        RenewableAuthorization {
            catalog: self.catalog.clone(),
            policies: self.policies.clone(),
            environment: self.objects.environment().clone(),
            bucket_name: request.get_bucket().name.clone(),
            bucket_id: request.get_bucket().id,
            access_key: requester.identity.map(|identity| identity.access_key.into()),
            operation: requester.operation,
            query: requester.query.to_static(),
            headers: requester.headers.clone(),
            address: requester.address,
            is_https: requester.is_https,
            is_payload_header_signed: requester.is_payload_header_signed,
        }
    }
}

impl RenewableAuthorization {
    /// Whether the same request would be permitted now. Reads only the gateway's caches, unless the
    /// bucket was deleted.
    pub async fn is_still_valid(&self) -> bool {
        self.check_permission().await.is_ok()
    }

    async fn check_permission(&self) -> RequestResult {
        let context = &RequestContext::start_now();
        let bucket = self.catalog.find_bucket(context, &self.bucket_name).await?;
        let bucket = require_bucket(bucket.filter(|bucket| bucket.id == self.bucket_id))?;
        let key = match &self.access_key {
            Some(access_key) => {
                let key = self.catalog.find_key(context, access_key).await?;
                let key = key.filter(|key| !key.is_expired(&self.environment));
                Some(key.ok_or_else(create_denial)?)
            }
            None => None,
        };
        let requester = Requester {
            identity: key.as_deref().map(get_identity),
            address: self.address,
            is_https: self.is_https,
            operation: self.operation,
            query: &self.query,
            headers: &self.headers,
            is_payload_header_signed: self.is_payload_header_signed,
            condition_results: &Default::default(),
        };
        let scope = get_scope(self.operation, &self.query, "")?;
        let is_permitted =
            self.policies.evaluate_operation(requester, self.operation, &bucket, "", false)?
                || key.is_some_and(|key| is_granted(&key, self.operation, &bucket.name, scope));
        Ok(is_permitted.then_some(()).ok_or_else(create_denial)?)
    }
}
