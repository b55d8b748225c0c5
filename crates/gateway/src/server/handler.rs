//! What surrounds every S3 request: its ID, its timeout, retry hints, metrics and the access log.

use std::num::NonZeroU64;
use std::pin::pin;
use std::sync::Arc;

use groupstore_http1::{HeadError, RequestBody, Response, ResponseBody};
use groupstore_object_store::{ObjectStore, share_timeout_since};
use groupstore_runtime::TraceId;
use groupstore_runtime::panics::isolate_panic;
use http::request::Parts;
use http::{HeaderName, HeaderValue, Method, StatusCode, header};
use tokio::time::Instant;

use super::access_log::AccessLog;
use super::metrics::RequestMetrics;
use super::record::{Origin, Outcome, RequestRecord};
use crate::s3::{self, format_header_value};

const REQUEST_ID_HEADER: HeaderName = HeaderName::from_static("x-amz-request-id");
const RETRY_AFTER_MS_HEADER: HeaderName = HeaderName::from_static("x-amz-retry-after");
const RETRY_AFTER_SECONDS: HeaderValue = HeaderValue::from_static("1");
/// A random delay keeps refused clients from returning together. An SDK's two retries end within
/// 2 s of an overload, and so do not prolong it.
const RETRY_AFTER_MS: std::ops::Range<u64> = 250..750;

pub struct Handler {
    objects: Arc<ObjectStore>,
    service: s3::Service,
    pub metrics: RequestMetrics,
    access_log: Option<Arc<AccessLog>>,
}

impl Handler {
    pub fn new(
        objects: Arc<ObjectStore>,
        service: s3::Service,
        access_log: Option<Arc<AccessLog>>,
    ) -> Self {
        Self { objects, service, metrics: RequestMetrics::new(), access_log }
    }

    pub fn create_record(&self, origin: Origin) -> RequestRecord {
        let random = u64::from_le_bytes(self.objects.environment().generate_bytes());
        RequestRecord::new(TraceId(NonZeroU64::MIN | random), origin)
    }

    /// The request's timeout counts from `start`.
    pub async fn handle_request(
        &self,
        head: &mut Parts,
        body: RequestBody<'_>,
        record: &mut RequestRecord,
        start: Instant,
    ) -> Response {
        let request_id = record.request_id;
        tracing::debug!(%request_id, method = %head.method, path = head.uri.path(), "request started");

        // A browser can read a refusal only if the S3 layer adds the bucket's CORS headers.
        let response = if head.method == Method::PUT
            && body.get_unread_length() != Some(0)
            && self.objects.should_refuse_put(|| self.service.decode_key(head))
            && !head.headers.contains_key(header::ORIGIN)
        {
            let message = "The cluster is overloaded. Retry with backoff.";
            create_error(StatusCode::SERVICE_UNAVAILABLE, "SlowDown", message, record)
        } else {
            let result = {
                let call = pin!(self.service.answer_request(head, body));
                let call = share_timeout_since(start, isolate_panic(call));
                TraceId::enter_scope(Some(request_id), call).await
            };
            result.unwrap_or_else(|_| create_panic_response(record))
        };

        let status = response.status();
        tracing::debug!(%request_id, status = status.as_u16(), "request answered");
        if !status.is_server_error() {
            self.metrics.record_latency(record.operation, start.elapsed());
        }
        self.finish_response(response, request_id)
    }

    pub fn refuse_connection(&self, record: &mut RequestRecord) -> Response {
        record.refusal_reason = Some("connections");
        let message = "The gateway is at its connection limit. Retry with backoff.";
        let response = create_error(StatusCode::SERVICE_UNAVAILABLE, "SlowDown", message, record);
        self.finish_response(response, record.request_id)
    }

    pub fn refuse_head(&self, error: &HeadError, record: &mut RequestRecord) -> Response {
        let response =
            create_error(error.get_status(), "InvalidRequest", &error.to_string(), record);
        self.finish_response(response, record.request_id)
    }

    pub fn record_request(&self, record: &RequestRecord, outcome: &Outcome) {
        self.metrics.record_request(record, outcome);
        if let Some(access_log) = &self.access_log {
            access_log.append_line(record, outcome);
        }
    }

    fn finish_response(&self, mut response: Response, request_id: TraceId) -> Response {
        let (status, headers) = (response.status(), response.headers_mut());
        headers.insert(REQUEST_ID_HEADER, format_header_value(request_id));
        if status == StatusCode::SERVICE_UNAVAILABLE {
            let delay_ms = self.objects.environment().generate_in_range(RETRY_AFTER_MS);
            headers.insert(header::RETRY_AFTER, RETRY_AFTER_SECONDS);
            headers.insert(RETRY_AFTER_MS_HEADER, delay_ms.into());
        }
        // SDKs read the ID of a failed request from its error document.
        if !status.is_success()
            && let ResponseBody::Whole(document) = response.body_mut()
            && let Some(prefix) = document.strip_suffix(b"</Error>")
        {
            let suffix = format!("<RequestId>{request_id}</RequestId></Error>");
            *document = [prefix, suffix.as_bytes()].concat().into();
        }
        response
    }
}

fn create_panic_response(record: &mut RequestRecord) -> Response {
    tracing::error!(request_id = %record.request_id, record.operation, "a request panicked");
    let message = "The gateway failed to process the request. Its log has the cause.";
    create_error(StatusCode::INTERNAL_SERVER_ERROR, "InternalError", message, record)
}

/// `message` is not escaped, so it must not quote the request.
fn create_error(
    status: StatusCode,
    code: &'static str,
    message: &str,
    record: &mut RequestRecord,
) -> Response {
    record.error_code = Some(code);
    let prefix = "<?xml version=\"1.0\" encoding=\"UTF-8\"?><Error><Code>";
    let document = [prefix, code, "</Code><Message>", message, "</Message></Error>"].concat();
    let mut response = Response::new(ResponseBody::Whole(document.into()));
    *response.status_mut() = status;
    response
        .headers_mut()
        .insert(header::CONTENT_TYPE, HeaderValue::from_static("application/xml"));
    response
}
