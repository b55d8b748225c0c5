//! The steps that every request takes: parse, authenticate, authorize, admit and dispatch.
//!
//! Invariant: a handler runs only for a request that was authorized against the very bucket that
//! the handler then uses. No byte of a body is read before admission, except a form's fields.
//! A request is authorized again after its body, which the client can delay without a limit.

mod authenticate;
mod authorize;
mod cors;
mod errors;
mod options;
mod permissions;
mod quota;
mod renewal;
mod request;
pub mod response;

use std::sync::Arc;

pub use authorize::{Authority, create_denial};
pub use cors::CorsRequest;
pub use errors::{RequestError, RequestResult};
use groupstore_controller::catalog::Bucket;
use groupstore_http1::{RequestBody, Response, ResponseBody};
use groupstore_object_store::{
    AdmissionRequest, Catalog, ObjectStore, RequestClass, RequestContext,
};
use groupstore_s3_protocol::encryption::EncryptionRequest;
use groupstore_s3_protocol::headers::check_headers;
use groupstore_s3_protocol::operation::{AdmissionClass, BodyKind, route_request};
use groupstore_s3_protocol::request_id::is_retry;
use groupstore_s3_protocol::{Domains, ErrorCode, Head, Operation, S3Error, s3_error};
use http::request::Parts;
pub use options::OptionTarget;
use permissions::PolicyCache;
pub use permissions::get_identity;
use quota::QuotaMonitor;
pub use renewal::RenewableAuthorization;
pub use request::{Request, Upload};
use response::create_error_response;

use crate::handlers::{answer_repeated_deletion, dispatch_request};
use crate::server::RequestRecord;

#[derive(Clone)]
pub struct Settings {
    pub region: String,
    /// The domains under which `BUCKET.DOMAIN` names a bucket. Any other host uses the path style.
    pub domains: Vec<String>,
    /// Lets canned ACLs permit anonymous requests, for an application that was written for them,
    /// and leaves new buckets without a public access block. Off by default, because any key that
    /// can write could then publish its objects. See `journal/s3-protocol.md`.
    pub allows_public_acls: bool,
    /// The deadline of an erasure that names none, and the earliest that an erase grant permits.
    pub erasure_deadline: std::time::Duration,
}

pub struct Service {
    pub(crate) objects: Arc<ObjectStore>,
    pub(crate) catalog: Arc<Catalog>,
    pub(crate) settings: Settings,
    domains: Domains,
    policies: PolicyCache,
    quotas: Arc<QuotaMonitor>,
}

pub fn require_bucket<T>(bucket: Option<T>) -> RequestResult<T> {
    Ok(bucket.ok_or_else(|| s3_error!(NoSuchBucket, "The bucket does not exist."))?)
}

impl Service {
    /// Also keeps `catalog` current until the service is dropped.
    pub fn new(objects: Arc<ObjectStore>, catalog: Catalog, settings: Settings) -> Self {
        let catalog = Arc::new(catalog);
        tokio::spawn(catalog.clone().refresh_periodically());
        let domains = Domains::new(&settings.domains);
        let quotas = QuotaMonitor::start(objects.clone(), Arc::downgrade(&catalog));
        Self { objects, catalog, settings, domains, policies: PolicyCache::default(), quotas }
    }

    pub(crate) fn get_unix_time_ms(&self) -> u64 {
        self.objects.environment().system.get_unix_time_ms()
    }

    /// Asks the controller, and so also brings the cached bucket up to date.
    pub(crate) async fn fetch_bucket(
        &self,
        context: &RequestContext,
        name: &str,
    ) -> RequestResult<Arc<Bucket>> {
        require_bucket(Box::pin(self.catalog.fetch_bucket(context, name)).await?)
    }

    pub(crate) async fn answer_request(
        &self,
        context: &Arc<RequestContext>,
        parts: &mut Parts,
        body: RequestBody<'_>,
        record: &mut RequestRecord,
    ) -> Response {
        let head = match Head::parse(parts, &self.domains) {
            Ok(head) => head,
            Err(error) => return create_error_response(error, record),
        };
        record.bucket = (!head.bucket.is_empty()).then(|| head.bucket.to_string());
        let cors_request = CorsRequest::parse(&head);
        let is_read_only = head.method.is_safe();
        let mut bucket = None;
        let result = self.run_request(context, head, body, record, &mut bucket).await;
        let mut response = result.unwrap_or_else(|error| create_error_response(error.0, record));
        if let ResponseBody::Whole(bytes) = response.body_mut() {
            let access_key = record.access_key.as_deref().unwrap_or_default();
            if let Err(error) = self.objects.reserve_response(access_key, bytes, is_read_only) {
                response = create_error_response(RequestError::from(error).0, record);
            }
        }
        // A browser shows a page its error only if that has the bucket's CORS headers too.
        if let (None, Some(_), Some(name)) = (&bucket, &cors_request, &record.bucket) {
            bucket = self.catalog.find_bucket(context, name).await.unwrap_or_default();
        }
        if let Some(bucket) = bucket {
            record.has_bucket = true;
            cors::insert_headers(&bucket, cors_request.as_deref(), response.headers_mut());
        }
        response
    }

    /// Sets `used_bucket` if it finds the request's bucket.
    async fn run_request<'a>(
        &self,
        context: &'a Arc<RequestContext>,
        head: Head<'a>,
        body: RequestBody<'a>,
        record: &mut RequestRecord,
        used_bucket: &mut Option<Arc<Bucket>>,
    ) -> RequestResult<Response> {
        let mut request = self.parse_and_authenticate(context, head, body, record).await?;
        let result = async {
            self.authorize_request(&mut request).await?;
            self.check_options(&mut request)?;
            let access_key = request.caller.get_access_key();
            let _reservation = self.objects.reserve_head(access_key, request.head.count_bytes())?;
            let _upload_guard = self.quotas.admit_upload(self, &request).await?;
            self.admit_request(&request).await?;
            request.read_document(&self.objects).await?;
            let result = match self.confirm_authorization(&mut request).await {
                Ok(()) => dispatch_request(self, &mut request).await,
                Err(error) => Err(error),
            };
            match result {
                Err(error) if error.code() == ErrorCode::NoSuchBucket => {
                    Box::pin(self.repeat_if_bucket_is_stale(&mut request, error)).await
                }
                result => result,
            }
        };
        let result = match result.await {
            Err(error)
                if request.operation == Operation::DeleteBucket
                    && error.code() == ErrorCode::NoSuchBucket =>
            {
                Box::pin(answer_repeated_deletion(self, &request, error)).await
            }
            result => result,
        };
        *used_bucket = request.bucket;
        result
    }

    async fn parse_and_authenticate<'a>(
        &self,
        context: &'a Arc<RequestContext>,
        mut head: Head<'a>,
        body: RequestBody<'a>,
        record: &mut RequestRecord,
    ) -> RequestResult<Request<'a>> {
        let route = route_request(&head);
        record.operation = route.as_ref().map_or("", |operation| operation.get_name());
        let authentication = self.authenticate_request(context, &mut head, route, body).await;
        record.key = (!head.key.is_empty()).then(|| head.key.to_string());
        let (operation, caller, body) = authentication?;
        record.access_key = caller.key.as_ref().map(|key| key.credential.access_key[..].into());
        Ok(Request::new(context, head, operation, caller, body, record))
    }

    /// Checks what an authorized request asks for beside its operation.
    fn check_options(&self, request: &mut Request) -> RequestResult {
        if request.operation == Operation::PreflightRequest {
            return Ok(());
        }
        check_headers(request.operation, &request.head)?;
        request.encryption = EncryptionRequest::parse(&request.head.headers, request.is_https)?;
        self.authorize_options(request)
    }

    /// Fails unless the request's access key and bucket, as they are now, still permit it.
    pub(crate) async fn confirm_authorization(&self, request: &mut Request<'_>) -> RequestResult {
        let mut has_changed = false;
        if let Some(key) = &mut request.caller.key {
            let current = self.resolve_key(request.context, &key.credential.access_key).await?;
            has_changed |= !Arc::ptr_eq(key, &current);
            *key = current;
        }
        let bucket_id = request.bucket.as_ref().map(|bucket| bucket.id);
        if let Some(bucket) = &request.bucket {
            let current = self.catalog.find_bucket(request.context, &bucket.name).await?;
            has_changed |= current.is_none_or(|current| !Arc::ptr_eq(bucket, &current));
        }
        if has_changed {
            Box::pin(self.authorize_request(request)).await?;
            let is_same_bucket = request.bucket.as_ref().map(|bucket| bucket.id) == bucket_id;
            require_bucket(is_same_bucket.then_some(()))?;
            self.check_options(request)?;
        }
        Ok(())
    }

    async fn admit_request(&self, request: &Request<'_>) -> RequestResult {
        let class = match request.operation.get_admission_class() {
            AdmissionClass::Read => RequestClass::Read,
            AdmissionClass::Upload => RequestClass::Upload,
            AdmissionClass::Mutation => RequestClass::Mutation,
        };
        let admission = AdmissionRequest {
            class,
            access_key: request.caller.get_access_key(),
            object_key: Some(&*request.head.key).filter(|key| !key.is_empty()),
            is_retry: is_retry(&request.head.headers),
            size: request.estimate_size(),
        };
        Ok(self.objects.admit_request(request.context, admission).await?)
    }

    /// `error` may come from the cached ID of a bucket that was deleted and created again.
    async fn repeat_if_bucket_is_stale(
        &self,
        request: &mut Request<'_>,
        error: RequestError,
    ) -> RequestResult<Response> {
        // A bucket that was created again meanwhile is not the target of a deletion.
        if request.operation == Operation::DeleteBucket {
            return Err(error);
        }
        self.fetch_bucket(request.context, &request.head.bucket).await?;
        if matches!(request.operation.get_body_kind(), BodyKind::Data | BodyKind::Form) {
            let message = "The bucket was just created again. Retry.";
            return Err(S3Error::create_refusal("conflict", message).into());
        }
        self.authorize_request(request).await?;
        self.check_options(request)?;
        dispatch_request(self, request).await
    }
}
