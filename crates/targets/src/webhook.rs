//! Posts events as JSON.

use std::time::Duration;

use async_trait::async_trait;
use groupstore_feed::{
    Event, EventSink, Target, TargetError, TargetProtocol, TargetResult, format_erasure_document,
    format_event_document, format_gap_document,
};
use http::{Request, StatusCode, header};
use http_body_util::{BodyExt, Limited};

use crate::transport::{HttpClient, create_http_client, describe_error, limit_duration};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// A response's body is read only to keep its connection.
const BODY_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_BODY_BYTES: usize = 64 << 10;
/// The answers that tend to depend on a request's events, and not on the state of the receiver.
const REFUSAL_STATUSES: [StatusCode; 4] = [
    StatusCode::BAD_REQUEST,
    StatusCode::PAYLOAD_TOO_LARGE,
    StatusCode::UNPROCESSABLE_ENTITY,
    StatusCode::INTERNAL_SERVER_ERROR,
];

pub struct Webhook {
    client: HttpClient,
    target: Target,
    region: String,
}

impl Webhook {
    pub fn new(target: &Target, region: &str) -> Self {
        Self { client: create_http_client(target), target: target.clone(), region: region.into() }
    }

    async fn post_document(&self, document: String) -> TargetResult {
        let mut request = Request::post(&self.target.url)
            .header(header::CONTENT_TYPE, "application/json")
            .header(header::USER_AGENT, concat!("groupstore/", env!("CARGO_PKG_VERSION")));
        if let TargetProtocol::Webhook { authorization: Some(value) } = &self.target.protocol {
            request = request.header(header::AUTHORIZATION, value);
        }
        let request = request.body(document.into()).map_err(|error| describe_error(&error))?;
        let send = async { self.client.request(request).await.map_err(|x| describe_error(&x)) };
        let (head, body) = limit_duration(REQUEST_TIMEOUT, send).await?.into_parts();
        _ = tokio::time::timeout(BODY_TIMEOUT, Limited::new(body, MAX_BODY_BYTES).collect()).await;
        let description = || format!("the webhook answered {}", head.status);
        match head.status {
            status if status.is_success() => Ok(()),
            status if REFUSAL_STATUSES.contains(&status) => {
                Err(TargetError::Rejected(description()))
            }
            _ => Err(TargetError::Unavailable(description())),
        }
    }
}

#[async_trait]
impl EventSink for Webhook {
    async fn deliver_events(&self, bucket_name: &str, events: &[Event]) -> TargetResult {
        self.post_document(format_event_document(bucket_name, &self.region, events)).await
    }

    async fn deliver_gap(&self, bucket_name: &str) -> TargetResult {
        self.post_document(format_gap_document(bucket_name)).await
    }

    async fn deliver_erasure(&self, bucket_name: &str) -> TargetResult {
        self.post_document(format_erasure_document(bucket_name)).await
    }
}
