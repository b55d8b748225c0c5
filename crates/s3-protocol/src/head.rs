//! A request's head: the bucket and key that it addresses, its query and its headers.

use std::borrow::Cow;
use std::fmt::Display;
use std::net::Ipv4Addr;

use http::request::Parts;
use http::{HeaderMap, Method, Version, header};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};

use crate::headers::{get_text, parse_header};
use crate::query::Parameter;
use crate::{Query, S3Result, s3_error};

const MAX_KEY_LENGTH: usize = 1024;
/// The `x-amz-` query parameters that stand for no header.
const SIGNATURE_PARAMETERS: [&str; 7] =
    ["algorithm", "content-sha256", "credential", "date", "expires", "signature", "signedheaders"];

/// The domains under which `BUCKET.DOMAIN` names a bucket. Any other host uses the path style.
#[derive(Default)]
pub struct Domains(Vec<String>);

impl Domains {
    pub fn new(names: &[String]) -> Self {
        let mut names: Vec<_> =
            names.iter().map(|name| name.trim_matches('.').to_ascii_lowercase()).collect();
        names.sort_by_key(|name| std::cmp::Reverse(name.len()));
        Self(names)
    }

    /// Compares whole labels and ignores case, as DNS does. The longest domain decides.
    fn find_bucket(&self, host: &str) -> Option<String> {
        let name = host.split(':').next()?.trim_end_matches('.');
        let prefix = self.0.iter().find_map(|domain| {
            let (prefix, suffix) = name.split_at_checked(name.len().checked_sub(domain.len())?)?;
            let is_label_boundary = prefix.is_empty() || prefix.ends_with('.');
            (is_label_boundary && suffix.eq_ignore_ascii_case(domain)).then_some(prefix)
        })?;
        prefix.strip_suffix('.').map(str::to_ascii_lowercase)
    }
}

pub struct Head<'a> {
    pub method: &'a Method,
    pub version: Version,
    /// The path as it was sent.
    pub encoded_path: &'a str,
    pub query: Query<'a>,
    /// Includes the `x-amz-` headers that were sent as query parameters.
    pub headers: HeaderMap,
    /// Empty if the request addresses the service.
    pub bucket: Cow<'a, str>,
    /// Empty unless the request addresses an object.
    pub key: Cow<'a, str>,
    pub is_bucket_in_host: bool,
}

impl<'a> Head<'a> {
    /// Takes the headers out of `parts`.
    pub fn parse(parts: &'a mut Parts, domains: &Domains) -> S3Result<Self> {
        let mut headers = std::mem::take(&mut parts.headers);
        let host = get_text(&headers, header::HOST).unwrap_or_default();
        if parts.uri.authority().is_some_and(|authority| authority != host) {
            return Err(s3_error!(InvalidURI, "The request target and Host name different hosts."));
        }
        let encoded_path = parts.uri.path();
        let path = percent_decode_str(encoded_path).decode_utf8().ok();
        let path = (path.filter(|path| path.starts_with('/')))
            .ok_or_else(|| s3_error!(InvalidURI, "The path must start with / and be UTF-8."))?;
        let host_bucket = domains.find_bucket(host);
        let is_bucket_in_host = host_bucket.is_some();
        let addresses_service = !is_bucket_in_host && path == "/";
        let (bucket, key) = match host_bucket {
            Some(bucket) => (bucket.into(), slice_text(&path, 1..path.len())),
            None => {
                let bucket_end = path[1..].find('/').map_or(path.len(), |index| index + 1);
                let key_start = path.len().min(bucket_end + 1);
                (slice_text(&path, 1..bucket_end), slice_text(&path, key_start..path.len()))
            }
        };
        if !addresses_service {
            check_bucket_name(&bucket)?;
        }
        if !key.is_empty() {
            check_key(&key)?;
        }
        let query = Query::parse(parts.uri.query().unwrap_or_default())?;
        copy_parameters_to_headers(&query, &mut headers)?;
        let method = &parts.method;
        let version = parts.version;
        Ok(Self { method, version, encoded_path, query, headers, bucket, key, is_bucket_in_host })
    }

    /// Returns the length of the path, the decoded parameters and the headers.
    pub fn count_bytes(&self) -> usize {
        let parameters = self.query.list_parameters().iter();
        let parameter_lengths =
            parameters.map(|Parameter { name, value }| name.len() + value.len());
        let header_lengths =
            self.headers.iter().map(|(name, value)| name.as_str().len() + value.len());
        self.encoded_path.len() + parameter_lengths.chain(header_lengths).sum::<usize>()
    }

    /// Whether the values of the header `name` come from the query.
    pub(crate) fn is_header_from_query(&self, name: &str) -> bool {
        list_header_parameters(&self.query).any(|other| other.name.eq_ignore_ascii_case(name))
    }

    /// The absolute URL of the object, in the addressing style of the request.
    pub fn format_object_url(&self, is_https: bool) -> String {
        let scheme = if is_https { "https" } else { "http" };
        let host = get_text(&self.headers, header::HOST).unwrap_or_default();
        let key = encode_key(&self.key);
        match self.is_bucket_in_host {
            true => format!("{scheme}://{host}/{key}"),
            false => format!("{scheme}://{host}/{}/{key}", self.bucket),
        }
    }
}

fn slice_text<'a>(text: &Cow<'a, str>, range: std::ops::Range<usize>) -> Cow<'a, str> {
    match text {
        Cow::Borrowed(text) => text[range].into(),
        Cow::Owned(text) => text[range].to_owned().into(),
    }
}

/// SDKs move `x-amz-` headers and `Content-MD5` into the query of a presigned URL.
fn list_header_parameters<'a>(query: &'a Query) -> impl Iterator<Item = &'a Parameter<'a>> {
    query.list_parameters().iter().filter(|Parameter { name, value }| {
        if name.eq_ignore_ascii_case("content-md5") {
            return true;
        }
        let Some((prefix, suffix)) = name.split_at_checked("x-amz-".len()) else { return false };
        // The JavaScript SDK presigns with the CRC32 of an empty body, whatever is sent later.
        let is_placeholder =
            suffix.eq_ignore_ascii_case("checksum-crc32") && **value == *b"AAAAAA==";
        prefix.eq_ignore_ascii_case("x-amz-")
            && !is_placeholder
            && !SIGNATURE_PARAMETERS.iter().any(|other| other.eq_ignore_ascii_case(suffix))
    })
}

/// A parameter replaces every header of its name, which may be unsigned.
fn copy_parameters_to_headers(query: &Query, headers: &mut HeaderMap) -> S3Result {
    let mut copies = HeaderMap::new();
    for parameter in list_header_parameters(query) {
        let (name, value) = parse_header(&parameter.name, &parameter.value)?;
        copies.append(name, value);
    }
    if !copies.is_empty() {
        headers.extend(copies);
    }
    Ok(())
}

pub(crate) fn check_bucket_name(name: &str) -> S3Result {
    let is_alphanumeric = |character: char| matches!(character, 'a'..='z' | '0'..='9');
    let is_valid = (3..=63).contains(&name.len())
        && name.chars().all(|character| is_alphanumeric(character) || ".-".contains(character))
        && name.starts_with(is_alphanumeric)
        && name.ends_with(is_alphanumeric)
        && !name.contains("..")
        && !name.starts_with("xn--")
        && name.parse::<Ipv4Addr>().is_err();
    is_valid.then_some(()).ok_or_else(|| {
        s3_error!(
            InvalidBucketName,
            "A bucket name is a DNS name of 3 to 63 lowercase letters, digits, dots and hyphens."
        )
    })
}

pub fn check_key(key: &str) -> S3Result {
    match key.len() {
        0 => Err(s3_error!(InvalidArgument, "The key is missing or empty.")),
        1..=MAX_KEY_LENGTH => Ok(()),
        length => Err(s3_error!(
            KeyTooLongError,
            "The key has {length} bytes; the limit is {MAX_KEY_LENGTH}."
        )),
    }
}

/// Percent-encodes `key` for a URL or a listing.
pub fn encode_key(key: &str) -> impl Display {
    const ENCODED_BYTES: &AsciiSet =
        &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'/');
    utf8_percent_encode(key, ENCODED_BYTES)
}
