//! What surrounds every S3 request: its ID, early refusal, retry hints and metrics.

use std::num::NonZeroU64;
use std::sync::Arc;

use bytes::Bytes;
use groupstore_runtime::metrics::{IntCounter, get_event_counter};
use groupstore_runtime::{TraceId, observe_stage};
use http::{HeaderMap, HeaderName, HeaderValue, Method, Request, Response, StatusCode, header};
use hyper::body::{Body as _, Incoming};
use s3s::{Body, StdError};
use tokio::time::Instant;

use super::body::{RequestBody, is_body_discardable};
use super::pacing::RefusalPacer;
use crate::objects::{ObjectStore, share_timeout};
use crate::s3;

const REQUEST_ID_HEADER: HeaderName = HeaderName::from_static("x-amz-request-id");
const RETRY_AFTER_MS_HEADER: HeaderName = HeaderName::from_static("x-amz-retry-after");
const RETRY_AFTER_SECONDS: HeaderValue = HeaderValue::from_static("1");
/// A random delay keeps refused clients from returning together.
const RETRY_AFTER_MS: std::ops::Range<u64> = 500..1500;
pub const CLOSE_CONNECTION: HeaderValue = HeaderValue::from_static("close");

pub fn get_content_length(headers: &HeaderMap) -> u64 {
    let length = headers.get(header::CONTENT_LENGTH);
    length.and_then(|length| length.to_str().ok()?.parse().ok()).unwrap_or(0)
}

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
    service: Arc<s3::Service>,
    refusal_pacer: RefusalPacer,
    puts: TransferCounters,
    gets: TransferCounters,
    slow_downs: IntCounter,
    server_errors: IntCounter,
}

impl Handler {
    pub fn new(objects: Arc<ObjectStore>, service: Arc<s3::Service>) -> Self {
        Self {
            objects,
            service,
            refusal_pacer: RefusalPacer::new(),
            puts: TransferCounters::new("put"),
            gets: TransferCounters::new("get"),
            slow_downs: get_event_counter("slow_down"),
            server_errors: get_event_counter("server_error"),
        }
    }

    pub async fn handle_request(
        &self,
        request: Request<Incoming>,
    ) -> Result<Response<Body>, StdError> {
        let (start, environment) = (Instant::now(), self.objects.environment());
        let request_id =
            TraceId(NonZeroU64::MIN | u64::from_le_bytes(environment.generate_bytes()));
        let (method, request_size) = (request.method().clone(), request.body().size_hint().lower());
        tracing::debug!(%request_id, %method, path = request.uri().path(), "request started");
        let is_discardable = is_body_discardable(&request);
        let request = request.map(|incoming| RequestBody::new(incoming, is_discardable));

        // A browser can read a refusal only if the S3 layer adds the bucket's CORS headers.
        let mut response = if method == Method::PUT
            && request_size > 0
            && self.objects.should_refuse_put(|| self.service.decode_key(&request))
            && !request.headers().contains_key(header::ORIGIN)
        {
            create_refusal()?
        } else {
            TraceId::enter_scope(
                Some(request_id),
                share_timeout(self.service.call(request.map(Body::http_body))),
            )
            .await?
        };

        if !response.status().is_success() {
            add_request_id(response.body_mut(), request_id);
        }
        let (status, headers) = (response.status(), response.headers_mut());
        tracing::debug!(%request_id, status = status.as_u16(), "request answered");
        headers.insert(REQUEST_ID_HEADER, request_id.to_string().try_into()?);
        if !status.is_success() && !is_discardable {
            headers.insert(header::CONNECTION, CLOSE_CONNECTION);
        }
        match method {
            Method::PUT if status.is_success() => self.puts.record_transfer(request_size),
            Method::GET if status.is_success() => {
                self.gets.record_transfer(get_content_length(headers))
            }
            _ if status == StatusCode::SERVICE_UNAVAILABLE => {
                self.slow_downs.inc();
                headers.insert(header::RETRY_AFTER, RETRY_AFTER_SECONDS);
                headers.insert(
                    RETRY_AFTER_MS_HEADER,
                    environment.generate_in_range(RETRY_AFTER_MS).into(),
                );
                self.refusal_pacer.delay_refusal(start).await;
                return Ok(response);
            }
            _ if status == StatusCode::INTERNAL_SERVER_ERROR => self.server_errors.inc(),
            _ => {}
        }
        observe_stage!("gateway_request", start);
        Ok(response)
    }
}

/// A `SlowDown` that costs no parsing or authentication.
fn create_refusal() -> http::Result<Response<Body>> {
    let document = b"<?xml version=\"1.0\" encoding=\"UTF-8\"?><Error><Code>SlowDown</Code>\
        <Message>The cluster is overloaded. Retry with backoff.</Message></Error>";
    Response::builder()
        .status(StatusCode::SERVICE_UNAVAILABLE)
        .header(header::CONTENT_TYPE, HeaderValue::from_static("application/xml"))
        .body(Bytes::from_static(document).into())
}

/// SDKs read the ID of a failed request from its error document.
fn add_request_id(body: &mut Body, request_id: TraceId) {
    if let Some(prefix) = body.bytes().unwrap_or_default().strip_suffix(b"</Error>") {
        let suffix = format!("<RequestId>{request_id}</RequestId></Error>");
        *body = [prefix, suffix.as_bytes()].concat().into();
    }
}
