//! Finds the ID by which a client identifies a mutation, and its attempt number.
//!
//! Invariant: an ID that the holder of a signed request can choose never equals the ID of a request
//! that the signer makes, nor, for a presigned URL or a form, the ID of any other request.

use std::borrow::Cow;

use http::{HeaderMap, HeaderName, header};

use crate::headers::get_text;
use crate::signing::{Mechanism, Proof};
use crate::{Head, S3Result};

pub(crate) const IDEMPOTENCY_KEY: HeaderName = HeaderName::from_static("idempotency-key");
const INVOCATION_ID: HeaderName = HeaderName::from_static("amz-sdk-invocation-id");
/// The PHP SDK and older Android SDKs generate this one randomly for each call.
const LEGACY_INVOCATION_ID: HeaderName = HeaderName::from_static("aws-sdk-invocation-id");
const ATTEMPT_HEADER: HeaderName = HeaderName::from_static("amz-sdk-request");

#[derive(Debug, PartialEq)]
pub enum ClientRequestId<'a> {
    /// Means exactly one request.
    Exact(Cow<'a, [u8]>),
    /// An SDK keeps this across its retries. Some share it among the steps of a multipart upload.
    /// `attempt_number` is set only if forked processes of the SDK repeat the ID. Otherwise the ID
    /// alone decides, because clients count their attempts and keep their clocks unreliably.
    Invocation { id: Cow<'a, [u8]>, attempt_number: Option<u32> },
}

/// Uses `Idempotency-Key`, else the SDK's invocation ID. `proof` is `None` if the request is
/// anonymous.
pub fn find_request_id<'a>(
    head: &'a Head,
    proof: Option<&Proof>,
) -> S3Result<Option<ClientRequestId<'a>>> {
    // SigV4 signs this parameter, and SigV2 refuses it.
    let parameter = head.query.find_bytes(|name| name.eq_ignore_ascii_case("idempotency-key"))?;
    let is_form = proof.is_some_and(|proof| proof.mechanism == Mechanism::Form);
    if let Some(id) = parameter.filter(|id| !id.is_empty() && !is_form) {
        return Ok(Some(ClientRequestId::Exact(id.into())));
    }
    let find_header = |name| {
        head.headers.get(name).filter(|value| !value.is_empty()).map(|value| value.as_bytes())
    };
    // No header value contains the NUL that separates a scope.
    let add_scope = |scope: &[u8], id| Cow::from([scope, id].join(&0));
    let delegation = proof.filter(|proof| proof.mechanism.is_delegated());
    let limit_to_delegation = |id: &'a [u8]| match delegation {
        Some(proof) => add_scope(&proof.signature_prefix, id),
        None => id.into(),
    };
    if let Some(id) = find_header(IDEMPOTENCY_KEY) {
        return Ok(Some(ClientRequestId::Exact(match proof {
            Some(proof) if proof.covers_idempotency_key => id.into(),
            // A signer can also hand out the headers of a request that it has signed.
            Some(proof) if proof.mechanism == Mechanism::HeaderV4 => add_scope(b"unsigned", id),
            _ => limit_to_delegation(id),
        })));
    }
    if let Some(id) = find_header(INVOCATION_ID) {
        let attempt_number = parse_attempt_number(&head.headers)
            .filter(|_| delegation.is_none() && repeats_ids_after_fork(&head.headers));
        return Ok(Some(ClientRequestId::Invocation {
            id: limit_to_delegation(id),
            attempt_number,
        }));
    }
    Ok(find_header(LEGACY_INVOCATION_ID).map(|id| ClientRequestId::Invocation {
        id: limit_to_delegation(id),
        attempt_number: None,
    }))
}

/// The random generators of these SDKs survive `fork`.
fn repeats_ids_after_fork(headers: &HeaderMap) -> bool {
    let user_agent = get_text(headers, header::USER_AGENT).unwrap_or_default();
    user_agent.contains("aws-sdk-rust") || is_cpp_sdk(headers)
}

/// Whether the AWS C++ SDK's own HTTP client sent the request.
/// An application can replace its user agent, but not its `x-amz-api-version` and uppercase IDs.
pub fn is_cpp_sdk(headers: &HeaderMap) -> bool {
    let user_agent = get_text(headers, header::USER_AGENT).unwrap_or_default();
    let is_uppercase = |id: &str| !id.bytes().any(|byte| byte.is_ascii_lowercase());
    let is_sdk = user_agent.contains("aws-sdk-cpp")
        || headers.contains_key("x-amz-api-version")
            && get_text(headers, INVOCATION_ID).is_some_and(is_uppercase);
    // The CRT's IDs come from the operating system's generator.
    is_sdk && !user_agent.contains("CRTS3NativeClient")
}

/// Reads `amz-sdk-request`, such as `attempt=2; max=3`. The first attempt is 1.
fn parse_attempt_number(headers: &HeaderMap) -> Option<u32> {
    let mut fields = get_text(headers, ATTEMPT_HEADER)?.split(';');
    fields.find_map(|field| field.trim().strip_prefix("attempt="))?.parse().ok()
}

/// Whether the SDK marks the request as a retry. Older ones start a header with the retry count.
pub fn is_retry(headers: &HeaderMap) -> bool {
    if let Some(attempt_number) = parse_attempt_number(headers) {
        return attempt_number > 1;
    }
    let counts = get_text(headers, "amz-sdk-retry").or_else(|| get_text(headers, "aws-sdk-retry"));
    counts.is_some_and(|counts| !counts.starts_with('0'))
}
