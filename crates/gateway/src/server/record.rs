//! What is known about one request, for its metrics and its line in the access log.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use groupstore_http1::BodyLengths;
use groupstore_object_store::StageTimes;
use groupstore_runtime::TraceId;
use http::{Method, StatusCode};

/// The server sets the first three fields. The S3 layer sets the others as soon as it knows them,
/// so the record is also valid after a cancellation or a panic.
pub struct RequestRecord {
    pub request_id: TraceId,
    /// Whether the client uses TLS, to this gateway or to a trusted proxy.
    pub is_https: bool,
    pub client_address: IpAddr,
    /// Such as `PutObject`. Empty until the request is parsed.
    pub operation: &'static str,
    /// Set only after authentication.
    pub access_key: Option<Arc<str>>,
    pub bucket: Option<String>,
    /// Whether `bucket` is known to exist. Only then does it become a metric label.
    pub has_bucket: bool,
    pub key: Option<String>,
    pub error_code: Option<&'static str>,
    /// The metric label of a `SlowDown`.
    pub refusal_reason: Option<&'static str>,
    /// Set when the response is ready.
    pub stage_times: StageTimes,
}

impl RequestRecord {
    pub fn new(request_id: TraceId, origin: Origin) -> Self {
        Self {
            request_id,
            is_https: origin.is_https,
            client_address: origin.address,
            operation: "",
            access_key: None,
            bucket: None,
            has_bucket: false,
            key: None,
            error_code: None,
            refusal_reason: None,
            stage_times: StageTimes::default(),
        }
    }
}

/// Where a connection or a request comes from.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Origin {
    pub address: IpAddr,
    pub is_https: bool,
}

/// How an exchange ended.
pub struct Outcome {
    /// `None` if the head was invalid or was not read.
    pub method: Option<Method>,
    /// `None` if the client disconnected before the response.
    pub status: Option<StatusCode>,
    /// The status of the error that the body reported, or that aborted it.
    pub body_error_status: Option<StatusCode>,
    /// Whether the whole response was written.
    pub is_complete: bool,
    pub lengths: BodyLengths,
    /// From the head to the end of the response.
    pub duration: Duration,
}

impl Outcome {
    /// The status that the response would have had if its end had been known at its start.
    pub fn get_final_status(&self) -> Option<StatusCode> {
        self.body_error_status.or(self.status)
    }
}
