//! Configures the AWS SDK, and translates its errors.

use std::io;
use std::time::Duration;

use aws_sdk_s3::config::http::{HttpRequest, HttpResponse};
use aws_sdk_s3::config::interceptors::BeforeTransmitInterceptorContextMut;
use aws_sdk_s3::config::retry::RetryConfig;
use aws_sdk_s3::config::{
    BehaviorVersion, ConfigBag, Credentials, Intercept, Region, RequestChecksumCalculation,
    RuntimeComponents,
};
use aws_sdk_s3::error::{BoxError, ConnectorError, ProvideErrorMetadata, SdkError};
use aws_sdk_s3::primitives::SdkBody;
use aws_sdk_s3::{Client, Config};
use aws_smithy_runtime_api::client::http::{
    HttpConnector, HttpConnectorFuture, SharedHttpConnector, http_client_fn,
};
use futures::TryFutureExt;
use groupstore_feed::{Target, TargetError, TargetProtocol, TargetResult};
use http_body_util::Limited;

use crate::transport::{
    HttpClient, create_http_client, describe_error, limit_duration, sanitize_text,
};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// Extends the timeout of a request with a body. The SDK ends an upload that stalls altogether.
const MIN_BYTES_PER_SECOND: u64 = 16 << 10;
/// Holds a listing of 1,000 encoded keys of the greatest length.
pub const MAX_RESPONSE_BYTES: usize = 8 << 20;
/// A URL has it unencoded, and no bucket's name ends with it.
const KEY_SUFFIX: char = '~';

/// A proxy may have forwarded the request all the same.
const REQUEST_TIMEOUT_STATUS: u16 = 408;
const NOT_IMPLEMENTED_STATUS: u16 = 501;
const OVERLOAD_STATUSES: [u16; 3] = [429, 503, 507];
/// The write's condition does not hold, or its `Idempotency-Key` was used.
const CONFLICT_CODES: [&str; 4] = [
    "ConditionalRequestConflict",
    "IdempotencyParameterMismatch",
    "NoSuchKey",
    "PreconditionFailed",
];
/// The object itself is beyond what the target accepts.
const REJECTION_CODES: [&str; 5] = [
    "EntityTooLarge",
    "EntityTooSmall",
    "InvalidTag",
    "MetadataTooLarge",
    "XMinioObjectExistsAsDirectory",
];
const INVALID_KEY_CODES: [&str; 4] = [
    "InvalidObjectName",
    "KeyTooLongError",
    "XMinioInvalidObjectName",
    "XMinioInvalidResourceName",
];

#[derive(Debug)]
struct Transport(HttpClient);

impl HttpConnector for Transport {
    fn call(&self, request: HttpRequest) -> HttpConnectorFuture {
        let client = self.0.clone();
        HttpConnectorFuture::new(async move {
            let request = request.try_into_http1x().map_err(|x| ConnectorError::user(x.into()))?;
            let response =
                client.request(request).await.map_err(|x| ConnectorError::io(x.into()))?;
            let (head, body) = response.into_parts();
            let body = SdkBody::from_body_1_x(Limited::new(body, MAX_RESPONSE_BYTES));
            let response = http::Response::from_parts(head, body).try_into();
            response.map_err(|error| ConnectorError::other(Box::new(error), None))
        })
    }
}

/// The client sends each request once, because the replication decides what a retry needs.
pub fn create_client(target: &Target) -> Client {
    let transport = SharedHttpConnector::new(Transport(create_http_client(target)));
    let mut config = Config::builder()
        .behavior_version(BehaviorVersion::latest())
        .http_client(http_client_fn(move |_, _| transport.clone()))
        .endpoint_url(&target.url)
        .force_path_style(true)
        .disable_s3_express_session_auth(true)
        .interceptor(KeySuffixRemoval)
        .retry_config(RetryConfig::disabled())
        .request_checksum_calculation(RequestChecksumCalculation::WhenRequired);
    if let TargetProtocol::S3 { region, credential } = &target.protocol {
        let credentials =
            Credentials::new(&credential.access_key, &credential.secret_key, None, None, "target");
        config = config.region(Region::new(region.clone())).credentials_provider(credentials);
    }
    Client::from_conf(config.build())
}

/// Returns what the SDK must be given for `key`. It refuses a key that has only white space, so
/// every key gets a suffix, which [`KeySuffixRemoval`] removes from the request.
pub fn escape_key(key: &str) -> String {
    format!("{key}{KEY_SUFFIX}")
}

#[derive(Debug)]
struct KeySuffixRemoval;

impl Intercept for KeySuffixRemoval {
    fn name(&self) -> &'static str {
        "KeySuffixRemoval"
    }

    fn modify_before_signing(
        &self,
        context: &mut BeforeTransmitInterceptorContextMut<'_>,
        _: &RuntimeComponents,
        _: &mut ConfigBag,
    ) -> Result<(), BoxError> {
        let request = context.request_mut();
        let uri = request.uri();
        let (location, query) = uri.split_at(uri.find('?').unwrap_or(uri.len()));
        if let Some(location) = location.strip_suffix(KEY_SUFFIX) {
            request.set_uri(format!("{location}{query}"))?;
        }
        Ok(())
    }
}

/// Runs `request`, which makes the target read or write up to `byte_count` bytes.
pub async fn run_request<T, E>(
    byte_count: u64,
    request: impl Future<Output = Result<T, SdkError<E, HttpResponse>>>,
) -> TargetResult<T>
where
    E: ProvideErrorMetadata + std::error::Error + 'static,
{
    limit_request(byte_count, request.map_err(convert_error)).await
}

/// Like [`run_request`], without the meaning that replication gives to each error code.
pub async fn run_plain_request<T, E>(
    operation_name: &str,
    byte_count: u64,
    request: impl Future<Output = Result<T, SdkError<E, HttpResponse>>>,
) -> io::Result<T>
where
    E: ProvideErrorMetadata + std::error::Error + 'static,
{
    let request = request.map_err(|error| TargetError::Unavailable(describe_sdk_error(&error)));
    let result = limit_request(byte_count, request).await;
    result.map_err(|error| io::Error::other(format!("{operation_name} failed: {error}")))
}

pub fn limit_request<T>(
    byte_count: u64,
    request: impl Future<Output = TargetResult<T>>,
) -> impl Future<Output = TargetResult<T>> {
    let timeout = REQUEST_TIMEOUT + Duration::from_secs(byte_count / MIN_BYTES_PER_SECOND);
    // The SDK's futures have tens of kilobytes.
    limit_duration(timeout, Box::pin(request))
}

/// Leaves out the target's own message, which can quote the request's credentials.
fn describe_sdk_error<E>(error: &SdkError<E, HttpResponse>) -> String
where
    E: ProvideErrorMetadata + std::error::Error + 'static,
{
    let SdkError::ServiceError(service_error) = error else {
        return describe_error(error).to_string();
    };
    let status = service_error.raw().status().as_u16();
    let code = error.code().unwrap_or_default();
    sanitize_text(format!("the target answered {status} {code}").trim_end())
}

fn convert_error<E>(error: SdkError<E, HttpResponse>) -> TargetError
where
    E: ProvideErrorMetadata + std::error::Error + 'static,
{
    let (SdkError::ServiceError(_), Some(response)) = (&error, error.raw_response()) else {
        return describe_error(&error);
    };
    let status = response.status().as_u16();
    let code = error.code().unwrap_or_default();
    let description = describe_sdk_error(&error);
    if REJECTION_CODES.contains(&code) {
        TargetError::Rejected(description)
    } else if INVALID_KEY_CODES.contains(&code) {
        TargetError::InvalidKey(description)
    } else if CONFLICT_CODES.contains(&code) {
        TargetError::Conflict
    } else if code == "AccessDenied" {
        TargetError::Failed(format!("{description}; at a groupstore, the key needs --replicate"))
    } else if OVERLOAD_STATUSES.contains(&status) {
        TargetError::Overloaded(description)
    } else if response.status().is_client_error() && status != REQUEST_TIMEOUT_STATUS
        || status == NOT_IMPLEMENTED_STATUS
    {
        TargetError::Failed(description)
    } else {
        TargetError::Unavailable(description)
    }
}
