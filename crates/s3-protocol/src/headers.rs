//! Reads and formats header values, and refuses the headers that an operation would ignore.

use std::cell::RefCell;
use std::fmt::Display;
use std::io::Write;
use std::str::FromStr;

use http::header::AsHeaderName;
use http::{HeaderMap, HeaderName, HeaderValue, header};

use crate::{Head, OWNER_ID, Operation, S3Result, s3_error};

/// Headers of features that are not supported.
struct UnsupportedHeader {
    /// Follows `x-amz-`.
    prefix: &'static str,
    /// These values, and an empty one, ask for nothing that is missing.
    harmless_values: &'static [&'static str],
}

const fn refuse_except(
    prefix: &'static str,
    harmless_values: &'static [&'static str],
) -> UnsupportedHeader {
    UnsupportedHeader { prefix, harmless_values }
}

const UNSUPPORTED_HEADERS: [UnsupportedHeader; 11] = [
    refuse_except("bucket-namespace", &["global"]),
    refuse_except("bucket-object-lock-enabled", &["false"]),
    refuse_except("grant-", &[]),
    refuse_except("if-match-initiated-time", &[]),
    refuse_except("mfa", &[]),
    refuse_except("object-lock-", &[]),
    refuse_except("object-ownership", &["BucketOwnerEnforced"]),
    refuse_except("rename-source", &[]),
    refuse_except("storage-class", &["STANDARD", "REDUCED_REDUNDANCY"]),
    refuse_except("website-redirect-location", &[]),
    refuse_except("write-offset-bytes", &[]),
];

/// Prefixes, after `x-amz-`, of the headers that restrict a request. Ignoring an empty one would
/// make the request do more than its sender meant.
const NONEMPTY_HEADERS: [&str; 4] =
    ["copy-source-range", "expected-bucket-owner", "if-match-", "source-expected-bucket-owner"];

/// An empty value reads as absent, and one that is not ASCII as invalid for every purpose.
pub fn get_text(headers: &HeaderMap, name: impl AsHeaderName) -> Option<&str> {
    let value = headers.get(name).filter(|value| !value.is_empty())?;
    Some(value.to_str().unwrap_or("\u{fffd}"))
}

pub fn parse_value<T: FromStr>(headers: &HeaderMap, name: &str) -> S3Result<Option<T>> {
    let value = get_text(headers, name).map(str::parse).transpose();
    value.map_err(|_| s3_error!(InvalidArgument, "The value of {name} is invalid."))
}

pub fn parse_header(name: &str, value: &[u8]) -> S3Result<(HeaderName, HeaderValue)> {
    (HeaderName::try_from(name).ok().zip(HeaderValue::from_bytes(value).ok())).ok_or_else(|| {
        s3_error!(InvalidArgument, "{name:?} or its value is not valid in a header.")
    })
}

/// Replaces every header that has `name`.
pub fn insert_header(headers: &mut HeaderMap, name: &str, value: &[u8]) -> S3Result {
    let (name, value) = parse_header(name, value)?;
    headers.insert(name, value);
    Ok(())
}

/// `value` must be printable.
pub fn format_header_value(value: impl Display) -> HeaderValue {
    thread_local! {
        static TEXT: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
    }
    TEXT.with_borrow_mut(|text| {
        text.clear();
        write!(text, "{value}").expect("a Vec accepts every write");
        HeaderValue::from_bytes(text).expect("the value is printable")
    })
}

/// Refuses a header that would change the meaning of `operation` if it were honored, and is not.
pub fn check_headers(operation: Operation, head: &Head) -> S3Result {
    let mut previous: Option<(&HeaderName, &HeaderValue)> = None;
    for (name, value) in &head.headers {
        let is_ambiguous = previous
            .replace((name, value))
            .is_some_and(|other| other.0 == name && other.1 != value);
        if let Some(suffix) = name.as_str().strip_prefix("x-amz-") {
            if value.is_empty()
                && (suffix == "copy-source"
                    || NONEMPTY_HEADERS.iter().any(|prefix| suffix.starts_with(prefix)))
            {
                return Err(s3_error!(InvalidArgument, "The header {name} must not be empty."));
            }
            if suffix.starts_with("meta-") || suffix == "object-attributes" || value.is_empty() {
                continue;
            }
            if is_ambiguous {
                return Err(s3_error!(InvalidArgument, "The header {name} has several values."));
            }
            check_amz_header(operation, suffix, value.as_bytes())?;
        } else if !head.method.is_safe() {
            let is_ignored = name == header::CONTENT_RANGE
                || name.as_str().starts_with("if-") && !operation.has_write_conditions();
            if is_ignored {
                return Err(s3_error!(NotImplemented, "{operation} does not support {name}."));
            }
        }
    }
    Ok(())
}

fn check_amz_header(operation: Operation, suffix: &str, value: &[u8]) -> S3Result {
    let is_harmless = |harmless: &&str| value.eq_ignore_ascii_case(harmless.as_bytes());
    let is_refused = |header: &UnsupportedHeader| {
        suffix.starts_with(header.prefix) && !header.harmless_values.iter().any(is_harmless)
    };
    if UNSUPPORTED_HEADERS.iter().any(is_refused) {
        let value = String::from_utf8_lossy(value);
        return Err(s3_error!(NotImplemented, "x-amz-{suffix}: {value} is not supported."));
    }
    let is_applicable = match suffix {
        "expected-bucket-owner" | "source-expected-bucket-owner"
            if value != OWNER_ID.as_bytes() =>
        {
            return Err(s3_error!(AccessDenied, "The owner of every bucket is {OWNER_ID}."));
        }
        "copy-source-range" => operation == Operation::UploadPartCopy,
        _ if suffix == "copy-source" || suffix.starts_with("copy-source-if-") => {
            matches!(operation, Operation::CopyObject | Operation::UploadPartCopy)
        }
        "if-match-last-modified-time" | "if-match-size" => operation == Operation::DeleteObject,
        "server-side-encryption" => !operation.is_read(),
        _ => true,
    };
    is_applicable
        .then_some(())
        .ok_or_else(|| s3_error!(InvalidArgument, "{operation} takes no x-amz-{suffix} header."))
}
