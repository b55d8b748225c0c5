//! Which request headers are stored with an object, and which are refused.

use groupstore_index::rows::Attributes;
use http::header::AsHeaderName;
use http::{HeaderMap, HeaderName, HeaderValue, Uri, header};
use s3s::header::X_AMZ_TAGGING;
use s3s::{S3Result, s3_error};

use super::acl::parse_acl;
use super::query::list_parameters;
use super::response::OWNER_ID;
use super::tagging::parse_tagging_header;

const METADATA_PREFIX: &str = "x-amz-meta-";
const MAX_METADATA_BYTES: usize = 2 << 10;
const MAX_STORED_HEADER_BYTES: usize = 8 << 10;
const CONTENT_HEADERS: [&str; 6] = [
    "cache-control",
    "content-disposition",
    "content-encoding",
    "content-language",
    "content-type",
    "expires",
];

/// Prefixes of headers that change a request's meaning, with the values that are harmless.
const UNSUPPORTED_HEADERS: [(&str, &[&str]); 13] = [
    ("x-amz-bucket-object-lock-enabled", &["false"]),
    ("x-amz-copy-source-server-side-encryption", &[]),
    ("x-amz-expected-bucket-owner", &[OWNER_ID]),
    ("x-amz-grant-", &[]),
    ("x-amz-mfa", &[]),
    ("x-amz-object-lock-", &[]),
    ("x-amz-object-ownership", &["BucketOwnerEnforced"]),
    ("x-amz-rename-source", &[]),
    ("x-amz-server-side-encryption", &[]),
    ("x-amz-source-expected-bucket-owner", &[OWNER_ID]),
    ("x-amz-storage-class", &["STANDARD"]),
    ("x-amz-website-redirect-location", &[]),
    ("x-amz-write-offset-bytes", &[]),
];

/// A value that is not ASCII reads as empty.
pub fn get_text(headers: &HeaderMap, name: impl AsHeaderName) -> Option<&str> {
    headers.get(name).map(|value| value.to_str().unwrap_or_default())
}

pub fn parse_header(name: &str, value: &[u8]) -> S3Result<(HeaderName, HeaderValue)> {
    (HeaderName::try_from(name).ok().zip(HeaderValue::from_bytes(value).ok())).ok_or_else(|| {
        s3_error!(InvalidArgument, "{name:?} or its value is not valid in a header.")
    })
}

pub fn reject_unsupported(headers: &HeaderMap) -> S3Result {
    for (name, value) in headers {
        let is_harmless =
            |harmless: &&str| value.as_bytes().eq_ignore_ascii_case(harmless.as_bytes());
        if UNSUPPORTED_HEADERS.iter().any(|(prefix, harmless)| {
            name.as_str().starts_with(prefix) && !harmless.iter().any(is_harmless)
        }) {
            return Err(s3_error!(
                NotImplemented,
                "The header {name} is not supported with this value."
            ));
        }
    }
    Ok(())
}

/// Returns the headers to store, sorted by name so that a retry has the same fingerprint.
fn extract_stored_headers(headers: &HeaderMap) -> S3Result<Vec<(String, Vec<u8>)>> {
    let mut stored = Vec::new();
    let (mut metadata_bytes, mut total_bytes) = (0, 0);
    for (name, value) in headers {
        let mut value = value.as_bytes();
        let without_framing;
        if let Some(metadata_name) = name.as_str().strip_prefix(METADATA_PREFIX) {
            metadata_bytes += metadata_name.len() + value.len();
        } else if !CONTENT_HEADERS.contains(&name.as_str()) {
            continue;
        } else if name == header::CONTENT_ENCODING {
            let codings = value
                .split(|byte| *byte == b',')
                .filter(|coding| coding.trim_ascii() != b"aws-chunked");
            without_framing = codings.collect::<Vec<_>>().join(&b',');
            value = without_framing.trim_ascii();
            if value.is_empty() {
                continue;
            }
        }
        total_bytes += name.as_str().len() + value.len();
        stored.push((name.as_str().to_owned(), value.to_vec()));
    }
    if metadata_bytes > MAX_METADATA_BYTES {
        return Err(s3_error!(
            MetadataTooLarge,
            "User metadata has {metadata_bytes} bytes; the limit is {MAX_METADATA_BYTES}."
        ));
    }
    if total_bytes > MAX_STORED_HEADER_BYTES {
        return Err(s3_error!(
            MetadataTooLarge,
            "Stored headers have {total_bytes} bytes; the limit is {MAX_STORED_HEADER_BYTES}."
        ));
    }
    stored.sort_by(|left, right| left.0.cmp(&right.0));
    Ok(stored)
}

pub fn extract_attributes(headers: &HeaderMap) -> S3Result<Attributes> {
    let tags = headers.get(X_AMZ_TAGGING).map(|value| parse_tagging_header(value.as_bytes()));
    Ok(Attributes {
        headers: extract_stored_headers(headers)?,
        acl: parse_acl(headers)?,
        tags: tags.transpose()?.unwrap_or_default(),
    })
}

/// A request extension: all headers, including those that `s3s` must not parse.
#[derive(Clone)]
pub struct OriginalHeaders(pub HeaderMap);

pub fn remove_stored_headers(headers: &mut HeaderMap) -> OriginalHeaders {
    let original = headers.clone();
    for name in original.keys().map(HeaderName::as_str) {
        if name.starts_with(METADATA_PREFIX) || CONTENT_HEADERS.contains(&name) {
            headers.remove(name);
        }
    }
    OriginalHeaders(original)
}

pub fn extract_original_attributes<T>(request: &s3s::S3Request<T>) -> S3Result<Attributes> {
    let headers: &OriginalHeaders = request.extensions.get().expect("call_s3s inserts them");
    extract_attributes(&headers.0)
}

pub fn restore_headers(stored: &[(String, Vec<u8>)]) -> S3Result<HeaderMap> {
    // The spare capacity is for the other headers of a response.
    let mut headers = HeaderMap::with_capacity(stored.len() + 6);
    for (name, value) in stored {
        let (name, value) = parse_header(name, value)?;
        headers.append(name, value);
    }
    headers.entry(header::CONTENT_TYPE).or_insert(HeaderValue::from_static("binary/octet-stream"));
    Ok(headers)
}

/// Applies the `response-*` query parameters.
pub fn override_headers(headers: &mut HeaderMap, uri: &Uri) -> S3Result {
    for (name, value) in list_parameters(uri) {
        if let Some(name) =
            name.strip_prefix("response-").filter(|name| CONTENT_HEADERS.contains(name))
        {
            let (name, value) = parse_header(name, value.as_bytes())?;
            headers.insert(name, value);
        }
    }
    Ok(())
}
