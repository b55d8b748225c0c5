//! What surrounds every S3 request: its ID, early refusal, retry hints and metrics.

use std::num::NonZeroU64;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use groupstore_runtime::metrics::{IntCounter, get_event_counter};
use groupstore_runtime::{TraceId, observe_stage};
use http::request::Parts;
use http::{HeaderName, HeaderValue, Method, StatusCode, header};
use tokio::time::Instant;

use crate::s3::{self, format_header_value};
use groupstore_http1::{HeadError, RequestBody, Response, ResponseBody};
use groupstore_object_store::objects::{ObjectStore, share_timeout_since};

const REQUEST_ID_HEADER: HeaderName = HeaderName::from_static("x-amz-request-id");
const RETRY_AFTER_MS_HEADER: HeaderName = HeaderName::from_static("x-amz-retry-after");
const RETRY_AFTER_SECONDS: HeaderValue = HeaderValue::from_static("1");
/// A random delay keeps refused clients from returning together. An SDK's two retries end within
/// 2 s of an overload, and so do not prolong it.
const RETRY_AFTER_MS: std::ops::Range<u64> = 250..750;

struct TransferCounters {
    succeeded: IntCounter,
    bytes: IntCounter,
}

impl TransferCounters {
    fn new(method: &str) -> Self {
        let get_counter = |suffix| get_event_counter(&format!("{method}_{suffix}"));
        Self { succeeded: get_counter("succeeded"), bytes: get_counter("bytes") }
    }

    fn record_transfer(&self, size: u64) {
        self.succeeded.inc();
        self.bytes.inc_by(size);
    }
}

pub struct Handler {
    pub objects: Arc<ObjectStore>,
    service: s3::Service,
    puts: TransferCounters,
    gets: TransferCounters,
    slow_downs: IntCounter,
    server_errors: IntCounter,
}

impl Handler {
    pub fn new(objects: Arc<ObjectStore>, service: s3::Service) -> Self {
        Self {
            objects,
            service,
            puts: TransferCounters::new("put"),
            gets: TransferCounters::new("get"),
            slow_downs: get_event_counter("slow_down"),
            server_errors: get_event_counter("server_error"),
        }
    }

    fn generate_request_id(&self) -> TraceId {
        TraceId(NonZeroU64::MIN | u64::from_le_bytes(self.objects.environment().generate_bytes()))
    }

    /// `queue_delay` is deducted from the request's timeout.
    pub async fn handle_request(
        &self,
        head: &mut Parts,
        body: RequestBody<'_>,
        queue_delay: Duration,
    ) -> Response {
        let (start, request_id) = (Instant::now(), self.generate_request_id());
        let (method, request_size) = (head.method.clone(), body.get_unread_length());
        tracing::debug!(%request_id, %method, path = head.uri.path(), "request started");

        // A browser can read a refusal only if the S3 layer adds the bucket's CORS headers.
        let response = if method == Method::PUT
            && request_size != Some(0)
            && self.objects.should_refuse_put(|| self.service.decode_key(head))
            && !head.headers.contains_key(header::ORIGIN)
        {
            create_refusal()
        } else {
            let call = pin!(self.service.answer_request(head, body));
            TraceId::enter_scope(Some(request_id), share_timeout_since(start - queue_delay, call))
                .await
        };

        let status = response.status();
        tracing::debug!(%request_id, status = status.as_u16(), "request answered");
        match method {
            Method::PUT if status.is_success() => {
                self.puts.record_transfer(request_size.unwrap_or(0))
            }
            Method::GET if status.is_success() => {
                self.gets.record_transfer(response.body().get_length())
            }
            _ if status == StatusCode::INTERNAL_SERVER_ERROR => self.server_errors.inc(),
            _ => {}
        }
        if status != StatusCode::SERVICE_UNAVAILABLE {
            observe_stage!("gateway_request", start);
        }
        self.finish_response(response, request_id)
    }

    pub fn refuse_connection(&self) -> Response {
        self.finish_response(create_refusal(), self.generate_request_id())
    }

    pub fn refuse_head(&self, error: HeadError) -> Response {
        let response = create_error(error.get_status(), "InvalidRequest", &error.to_string());
        self.finish_response(response, self.generate_request_id())
    }

    fn finish_response(&self, mut response: Response, request_id: TraceId) -> Response {
        let (status, headers) = (response.status(), response.headers_mut());
        headers.insert(REQUEST_ID_HEADER, format_header_value(request_id));
        if status == StatusCode::SERVICE_UNAVAILABLE {
            self.slow_downs.inc();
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

/// A `SlowDown` that costs no authentication.
fn create_refusal() -> Response {
    let message = "The cluster is overloaded. Retry with backoff.";
    create_error(StatusCode::SERVICE_UNAVAILABLE, "SlowDown", message)
}

/// `message` is not escaped, so it must not quote the request.
fn create_error(status: StatusCode, code: &str, message: &str) -> Response {
    let prefix = "<?xml version=\"1.0\" encoding=\"UTF-8\"?><Error><Code>";
    let document = [prefix, code, "</Code><Message>", message, "</Message></Error>"].concat();
    let mut response = Response::new(ResponseBody::Whole(document.into()));
    *response.status_mut() = status;
    response
        .headers_mut()
        .insert(header::CONTENT_TYPE, HeaderValue::from_static("application/xml"));
    response
}
