//! Prepares a request for `s3s`, which verifies the signature but not what it leaves out.
//!
//! Invariant: every `x-amz-` header that reaches an operation is covered by the signature.

use std::collections::BTreeSet;
use std::time::Duration;

use http::{HeaderMap, HeaderName, HeaderValue, Request, Response, StatusCode, Uri, header};
use s3s::dto::{Range, Timestamp, TimestampFormat};
use s3s::{Body, S3Result, s3_error};
use time::OffsetDateTime;
use time::format_description::well_known::Rfc2822;

use super::Settings;
use super::headers::get_text;

const MAX_URL_LIFETIME_SECONDS: u32 = 7 * 24 * 3600;
const MAX_CLOCK_SKEW: Duration = Duration::from_mins(15);
/// The `x-amz-` query parameters that stand for no header.
const SIGNATURE_PARAMETERS: [&str; 7] =
    ["algorithm", "content-sha256", "credential", "date", "expires", "signature", "signedheaders"];

pub fn list_parameters(uri: &Uri) -> form_urlencoded::Parse<'_> {
    form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes())
}

pub fn find_parameter<'a>(uri: &'a Uri, expected_name: &str) -> Option<std::borrow::Cow<'a, str>> {
    list_parameters(uri).find(|(name, _)| name == expected_name).map(|(_, value)| value)
}

/// Selects the kind of signature in the same order as `s3s`.
pub fn prepare_request(request: &mut Request<Body>) -> S3Result {
    let (uri, headers) = (request.uri(), request.headers());
    let authorization = get_text(headers, "authorization").unwrap_or_default();
    let is_presigned_v2 = find_parameter(uri, "Signature").is_some();
    let is_presigned_v4 = find_parameter(uri, "X-Amz-Signature").is_some();
    let header_count = headers.get_all(header::AUTHORIZATION).iter().count();
    if header_count + usize::from(is_presigned_v2) + usize::from(is_presigned_v4) > 1 {
        return Err(s3_error!(InvalidArgument, "Only one authentication mechanism is allowed."));
    }
    let get_lifetime = || find_parameter(uri, "X-Amz-Expires")?.parse::<u32>().ok();
    if is_presigned_v4 && get_lifetime().is_none_or(|seconds| seconds > MAX_URL_LIFETIME_SECONDS) {
        return Err(s3_error!(
            AccessDenied,
            "X-Amz-Expires must be 1 to {MAX_URL_LIFETIME_SECONDS}."
        ));
    }
    let mut signed_names = "".into();
    if is_presigned_v2 || authorization.starts_with("AWS ") {
        check_v2_request(uri, headers, is_presigned_v2)?;
    } else if is_presigned_v4 || header_count > 0 {
        signed_names = match is_presigned_v4 {
            true => find_parameter(uri, "X-Amz-SignedHeaders").unwrap_or_default(),
            false => extract_signed_names(authorization).unwrap_or_default().into(),
        };
        check_v4_headers(headers, &signed_names)?;
    }
    let ignored_names: Vec<_> = (headers.iter())
        .filter(|(name, value)| is_ignored(name, value) && !is_signed(&signed_names, name))
        .map(|(name, _)| name.clone())
        .collect();
    for name in ignored_names {
        request.headers_mut().remove(name);
    }
    if is_presigned_v2 || is_presigned_v4 { copy_parameters_to_headers(request) } else { Ok(()) }
}

/// For SigV2, botocore sends `/BUCKET` but signs `/BUCKET/`, and other clients sign what they send.
/// Returns the head of such a request with the slash, which names the same bucket.
pub fn create_v2_alternative(
    request: &Request<Body>,
    settings: &Settings,
) -> Option<Box<Request<Body>>> {
    let (uri, headers) = (request.uri(), request.headers());
    if !settings.split_target(request).1.is_empty() || uri.path().ends_with('/') {
        return None;
    }
    if !get_text(headers, "authorization").is_some_and(|value| value.starts_with("AWS ")) {
        find_parameter(uri, "Signature")?;
    }
    let uri = format!("{}/?{}", uri.path(), uri.query().unwrap_or_default());
    let mut builder = Request::builder().method(request.method()).uri(uri);
    builder.headers_mut()?.clone_from(headers);
    builder.extensions_mut()?.clone_from(request.extensions());
    builder.body(Body::empty()).ok().map(Box::new)
}

pub fn is_signature_mismatch(response: &Response<Body>) -> bool {
    response.status() == StatusCode::FORBIDDEN
        && String::from_utf8_lossy(&response.body().bytes().unwrap_or_default())
            .contains("<Code>SignatureDoesNotMatch</Code>")
}

fn extract_signed_names(authorization: &str) -> Option<&str> {
    authorization.rsplit(',').nth(1)?.trim_ascii().strip_prefix("SignedHeaders=")
}

fn is_signed(signed_names: &str, name: &HeaderName) -> bool {
    signed_names
        .as_bytes()
        .split(|byte| *byte == b';')
        .any(|signed| signed == name.as_str().as_bytes())
}

fn check_v4_headers(headers: &HeaderMap, signed_names: &str) -> S3Result {
    let needs_signature = |name: &str| name.starts_with("x-amz-") && name != "x-amz-content-sha256";
    match headers
        .keys()
        .find(|name| needs_signature(name.as_str()) && !is_signed(signed_names, name))
    {
        Some(name) => Err(s3_error!(AccessDenied, "The header {name} is present but not signed.")),
        None => Ok(()),
    }
}

/// SigV2 covers every `x-amz-` header, but no custom query parameter.
fn check_v2_request(uri: &Uri, headers: &HeaderMap, is_presigned: bool) -> S3Result {
    if list_parameters(uri).any(|(name, _)| name.eq_ignore_ascii_case("idempotency-key")) {
        return Err(s3_error!(
            InvalidRequest,
            "SigV2 does not sign the Idempotency-Key parameter. Use SigV4."
        ));
    }
    // `s3s` leaves a repeated parameter out of the signature, but selects the operation by it.
    let mut names = BTreeSet::new();
    if !list_parameters(uri).all(|(name, _)| names.insert(name)) {
        return Err(s3_error!(InvalidArgument, "SigV2 does not sign a repeated query parameter."));
    }
    // `s3s` leaves a header that is not UTF-8 out of the signature.
    if headers.iter().any(|(name, value)| {
        name.as_str().starts_with("x-amz-") && str::from_utf8(value.as_bytes()).is_err()
    }) {
        return Err(s3_error!(InvalidArgument, "An x-amz- header is not UTF-8."));
    }
    if is_presigned {
        return Ok(());
    }
    let date = get_text(headers, "x-amz-date").or(get_text(headers, "date"));
    let date = (date.and_then(|date| OffsetDateTime::parse(date, &Rfc2822).ok()))
        .ok_or_else(|| s3_error!(AccessDenied, "A valid Date or x-amz-date header is required."))?;
    if (OffsetDateTime::now_utc() - date).abs() > MAX_CLOCK_SKEW {
        return Err(s3_error!(
            RequestTimeTooSkewed,
            "The request's date is too far from the server's."
        ));
    }
    Ok(())
}

/// HTTP ignores a range or a date condition that the server cannot parse. `s3s` would refuse it.
fn is_ignored(name: &HeaderName, value: &HeaderValue) -> bool {
    let get_value = || value.to_str().unwrap_or_default();
    if name == header::IF_MODIFIED_SINCE || name == header::IF_UNMODIFIED_SINCE {
        return Timestamp::parse(TimestampFormat::HttpDate, get_value()).is_err();
    }
    name == header::RANGE && Range::parse(get_value()).is_err()
}

/// SDKs move `x-amz-` headers into the query of a presigned URL. SigV4 signs them there, and SigV2
/// as the headers that they become here.
fn copy_parameters_to_headers(request: &mut Request<Body>) -> S3Result {
    for (name, value) in list_parameters(&request.uri().clone()) {
        let name = name.to_ascii_lowercase();
        // The JavaScript SDK presigns with the CRC32 of an empty body, whatever is sent later.
        let is_placeholder = name == "x-amz-checksum-crc32" && value == "AAAAAA==";
        if !is_placeholder
            && name
                .strip_prefix("x-amz-")
                .is_some_and(|suffix| !SIGNATURE_PARAMETERS.contains(&suffix))
        {
            let (name, value) = super::headers::parse_header(&name, value.as_bytes())?;
            request.headers_mut().insert(name, value);
        }
    }
    Ok(())
}
