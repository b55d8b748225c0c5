//! What surrounds every S3 request: its ID, its timeout, retry hints, metrics and the access log.

use std::num::NonZeroU64;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use groupstore_http1::{HeadError, RequestBody, Response};
use groupstore_object_store::{ObjectStore, RequestContext};
use groupstore_runtime::panics::isolate_panic;
use groupstore_runtime::{TraceId, warn_rate_limited};
use groupstore_s3_protocol::headers::format_header_value;
use groupstore_s3_protocol::{S3Error, s3_error};
use http::request::Parts;
use http::{HeaderName, HeaderValue, StatusCode, header};
use tokio::time::Instant;

use super::access_log::AccessLog;
use super::metrics::RequestMetrics;
use super::record::{Origin, Outcome, RequestRecord};
use crate::pipeline::Service;
use crate::pipeline::response::create_error_response;

const REQUEST_ID_HEADER: HeaderName = HeaderName::from_static("x-amz-request-id");
const RETRY_AFTER_MS_HEADER: HeaderName = HeaderName::from_static("x-amz-retry-after");
const RETRY_AFTER_SECONDS: HeaderValue = HeaderValue::from_static("1");
/// A random delay keeps refused clients from returning together. An SDK's two retries end within
/// 2 s of an overload, and so do not prolong it.
const RETRY_AFTER_MS: std::ops::Range<u64> = 250..750;

/// At most one such request per second is logged, with its stage times.
const SLOW_REQUEST_LATENCY: Duration = Duration::from_millis(250);

pub struct Handler {
    objects: Arc<ObjectStore>,
    service: Service,
    pub metrics: RequestMetrics,
    access_log: Option<Arc<AccessLog>>,
}

impl Handler {
    pub fn new(
        objects: Arc<ObjectStore>,
        service: Service,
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

        let answer = async |record: &mut RequestRecord| {
            let context = Arc::new(RequestContext::start_at(start));
            let response = {
                let call = pin!(self.service.answer_request(&context, head, body, record));
                TraceId::enter_scope(Some(request_id), call).await
            };
            record.stage_times = context.get_stage_times();
            response
        };
        let response = answer_or_report_panic(record, answer).await;
        tracing::debug!(%request_id, status = response.status().as_u16(), "request answered");
        self.finish_response(response, request_id)
    }

    pub fn refuse_connection(&self, record: &mut RequestRecord) -> Response {
        let message = "The gateway is at its connection limit. Retry with backoff.";
        let response =
            create_error_response(S3Error::create_refusal("connections", message), record);
        self.finish_response(response, record.request_id)
    }

    pub fn refuse_head(&self, error: &HeadError, record: &mut RequestRecord) -> Response {
        let mut response = create_error_response(s3_error!(InvalidRequest, "{error}"), record);
        *response.status_mut() = error.get_status();
        self.finish_response(response, record.request_id)
    }

    /// `latency` excludes the waits for the client.
    pub fn log_slow_request(&self, record: &RequestRecord, latency: Duration) {
        if latency >= SLOW_REQUEST_LATENCY {
            let stages = format_args!("{:?}", record.stage_times);
            warn_rate_limited!(request_id = %record.request_id, record.operation, ?latency, stages, "slow request");
        }
    }

    pub fn record_request(&self, record: &RequestRecord, outcome: &Outcome) {
        self.metrics.record_request(record, outcome);
        if let Some(access_log) = &self.access_log {
            access_log.append_line(record, outcome);
        }
    }

    fn finish_response(&self, mut response: Response, request_id: TraceId) -> Response {
        let status = response.status();
        let headers = response.headers_mut();
        headers.insert(REQUEST_ID_HEADER, format_header_value(request_id));
        if status == StatusCode::SERVICE_UNAVAILABLE {
            let delay_ms = self.objects.environment().generate_in_range(RETRY_AFTER_MS);
            headers.insert(header::RETRY_AFTER, RETRY_AFTER_SECONDS);
            headers.insert(RETRY_AFTER_MS_HEADER, delay_ms.into());
        }
        response
    }
}

async fn answer_or_report_panic(
    record: &mut RequestRecord,
    answer: impl AsyncFnOnce(&mut RequestRecord) -> Response,
) -> Response {
    if let Ok(response) = isolate_panic(pin!(answer(record))).await {
        return response;
    }
    tracing::error!(request_id = %record.request_id, record.operation, "a request panicked");
    let message = "The gateway failed to process the request. Its log has the cause.";
    create_error_response(s3_error!(InternalError, "{message}"), record)
}

#[cfg(test)]
#[tokio::test]
async fn panic_fails_its_request_with_an_internal_error() {
    let origin = Origin { address: [127, 0, 0, 1].into(), is_https: false };
    let mut record = RequestRecord::new(TraceId(NonZeroU64::MIN), origin);
    let response = answer_or_report_panic(&mut record, async |record| {
        record.operation = "PutObject";
        tokio::task::yield_now().await;
        panic!("a defect in a handler");
    })
    .await;
    assert_eq!(response.status(), StatusCode::INTERNAL_SERVER_ERROR);
    assert_eq!((record.operation, record.error_code), ("PutObject", Some("InternalError")));
}
