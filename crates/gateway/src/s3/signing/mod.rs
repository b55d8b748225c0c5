//! Authenticates every request but a browser form. `s3s` never sees a signature.
//!
//! Invariant: every `x-amz-` header that reaches an operation is covered by the signature.

pub mod v2;
pub mod v4;

use std::sync::Arc;

use groupstore_controller::catalog::AccessKey;
use hmac::{KeyInit, Mac};
use http::header;
use http::request::Parts;
use s3s::{S3Error, S3Result, s3_error};

use super::api::Api;
use super::headers::{get_text, parse_header};
use super::query::{find_parameter, has_parameter, list_parameters, remove_parameters};

const MAX_CLOCK_SKEW_SECONDS: i64 = 15 * 60;
/// The `x-amz-` query parameters that stand for no header.
const SIGNATURE_PARAMETERS: [&str; 7] =
    ["algorithm", "content-sha256", "credential", "date", "expires", "signature", "signedheaders"];

#[derive(Default)]
pub struct Authentication {
    /// `None` for an anonymous request.
    pub key: Option<Arc<AccessKey>>,
    /// Set if the body's chunks have signatures.
    pub chunk_verifier: Option<Box<v4::ChunkVerifier>>,
}

/// Prefixes each unsigned request ID of a presigned URL with the URL's signature, so that it cannot
/// match the ID of any other request.
pub fn scope_unsigned_request_ids(head: &mut Parts) -> S3Result {
    let find = |name| find_parameter(&head.uri, name);
    let Some(signature) = find(v4::SIGNATURE_PARAMETER).or(find(v2::SIGNATURE_PARAMETER)) else {
        return Ok(());
    };
    let signed_names = find(v4::SIGNATURE_PARAMETER).and(find("X-Amz-SignedHeaders"));
    for name in ["idempotency-key", "amz-sdk-invocation-id"] {
        if let Some(value) = head.headers.get(name).filter(|value| !value.is_empty())
            && !signed_names.iter().flat_map(|names| names.split(';')).any(|signed| signed == name)
        {
            let (name, value) =
                parse_header(name, &[signature.as_bytes(), value.as_ref()].concat())?;
            head.headers.insert(name, value);
        }
    }
    Ok(())
}

pub async fn authenticate_request(api: &Api, head: &mut Parts) -> S3Result<Authentication> {
    let is_presigned_v2 = has_parameter(&head.uri, &[v2::SIGNATURE_PARAMETER]);
    let is_presigned_v4 = has_parameter(&head.uri, &[v4::SIGNATURE_PARAMETER]);
    let header_count = head.headers.get_all(header::AUTHORIZATION).iter().count();
    let is_header_v2 = (get_text(&head.headers, header::AUTHORIZATION))
        .is_some_and(|value| value.starts_with(v2::HEADER_PREFIX));
    match header_count + usize::from(is_presigned_v2) + usize::from(is_presigned_v4) {
        0 => Ok(Authentication::default()),
        1 if is_presigned_v2 || is_header_v2 => {
            let key = v2::verify_request(api, head, is_presigned_v2).await?;
            Ok(Authentication { key: Some(key), chunk_verifier: None })
        }
        1 => v4::verify_request(api, head, is_presigned_v4).await,
        _ => Err(s3_error!(InvalidArgument, "Only one authentication mechanism is allowed.")),
    }
}

pub fn remove_signature(head: &mut Parts) -> S3Result {
    head.headers.remove(header::AUTHORIZATION);
    let names = &[v2::SIGNATURE_PARAMETER, v4::SIGNATURE_PARAMETER];
    if has_parameter(&head.uri, names) {
        head.uri = remove_parameters(&head.uri, names).map_err(|_| s3_error!(InvalidURI))?;
    }
    Ok(())
}

/// SDKs move `x-amz-` headers into the query of a presigned URL. SigV4 signs them there, and SigV2
/// as the headers that they become here.
fn copy_parameters_to_headers(head: &mut Parts) -> S3Result {
    for (name, value) in list_parameters(&head.uri) {
        let name = name.to_ascii_lowercase();
        // The JavaScript SDK presigns with the CRC32 of an empty body, whatever is sent later.
        let is_placeholder = name == "x-amz-checksum-crc32" && value == "AAAAAA==";
        if !is_placeholder
            && name
                .strip_prefix("x-amz-")
                .is_some_and(|suffix| !SIGNATURE_PARAMETERS.contains(&suffix))
        {
            let (name, value) = parse_header(&name, value.as_bytes())?;
            head.headers.insert(name, value);
        }
    }
    Ok(())
}

fn compute_age_seconds(api: &Api, unix_seconds: i64) -> i64 {
    (api.objects.environment().system.get_unix_time_ms() as i64 / 1000).saturating_sub(unix_seconds)
}

fn check_clock_skew(skew_seconds: i64) -> S3Result {
    (skew_seconds <= MAX_CLOCK_SKEW_SECONDS).then_some(()).ok_or_else(|| {
        s3_error!(RequestTimeTooSkewed, "The request's date is too far from the server's.")
    })
}

fn check_expiry(api: &Api, expiry_unix_seconds: i64) -> S3Result {
    let is_valid = compute_age_seconds(api, expiry_unix_seconds) < 0;
    is_valid.then_some(()).ok_or_else(|| s3_error!(AccessDenied, "Request has expired"))
}

fn create_mismatch() -> S3Error {
    s3_error!(SignatureDoesNotMatch, "The signature does not match the request and the secret key.")
}

fn start_hmac<M: Mac + KeyInit>(key: &[u8]) -> M {
    M::new_from_slice(key).expect("HMAC accepts any key length")
}
