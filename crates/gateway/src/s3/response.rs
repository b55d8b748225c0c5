//! Values that many responses share, and corrections that `s3s` has no hook for.

use std::fmt::Display;
use std::io::Write;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use groupstore_index::rows::{self, BodyDigest};
use http::{HeaderMap, HeaderValue, StatusCode, header};
use s3s::dto::{ETag, Owner, Timestamp};
use s3s::{HttpResponse, S3Error};
use time::OffsetDateTime;

use super::checksums::insert_checksum;
use groupstore_http1::{Response, ResponseBody};

/// All buckets and objects belong to this one account.
pub const OWNER_ID: &str = "groupstore";

/// A response extension: the ETag in the XML body has no quotes.
#[derive(Clone)]
pub struct UnquotedETag;

pub fn create_owner() -> Owner {
    Owner { id: Some(OWNER_ID.into()), display_name: Some(OWNER_ID.into()) }
}

pub fn convert_system_time(unix_ms: u64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_secs(unix_ms / 1000)
}

/// Drops the milliseconds, so that listings agree with `Last-Modified` headers.
pub fn convert_timestamp(unix_ms: u64) -> Timestamp {
    convert_system_time(unix_ms).into()
}

pub fn convert_unix_seconds(timestamp: &Timestamp) -> u64 {
    OffsetDateTime::from(timestamp.clone()).unix_timestamp().max(0) as u64
}

pub fn format_etag(etag: rows::ETag) -> ETag {
    ETag::Strong(etag.to_string())
}

/// `value` must be printable ASCII.
pub fn format_header_value(value: impl Display) -> HeaderValue {
    let mut text = Vec::with_capacity(64);
    write!(text, "{value}").expect("a Vec accepts every write");
    text.try_into().expect("the value is printable ASCII")
}

pub fn insert_etag(headers: &mut HeaderMap, etag: rows::ETag) {
    headers.insert(header::ETAG, format_header_value(format_args!("\"{etag}\"")));
}

/// The response to PutObject or UploadPart.
pub fn create_upload_response(digest: &BodyDigest) -> Response {
    let mut response = Response::default();
    insert_etag(response.headers_mut(), digest.etag);
    insert_checksum(response.headers_mut(), digest.checksum.as_ref(), digest);
    response
}

pub fn convert_error(error: S3Error) -> Response {
    error.to_http_response().map(convert_response).unwrap_or_else(|_| {
        let mut response = Response::default();
        *response.status_mut() = StatusCode::INTERNAL_SERVER_ERROR;
        response
    })
}

/// No operation that `s3s` serves here streams its response.
pub fn convert_response(response: HttpResponse) -> Response {
    let has_unquoted_etag = response.extensions().get::<UnquotedETag>().is_some();
    response.map(|body| {
        ResponseBody::Whole(correct_xml(body.bytes().unwrap_or_default(), has_unquoted_etag))
    })
}

fn correct_xml(xml: Bytes, has_unquoted_etag: bool) -> Bytes {
    if has_unquoted_etag {
        let xml = String::from_utf8_lossy(&xml).replace("<ETag>\"", "<ETag>");
        return xml.replace("\"</ETag>", "</ETag>").into();
    }
    // An XML parser would reject a raw control character, or turn a carriage return into a line feed.
    let needs_escape = |byte: u8| byte < b' ' && byte != b'\n' && byte != b'\t';
    if !xml.iter().fold(false, |is_found, &byte| is_found | needs_escape(byte)) {
        return xml;
    }
    let mut escaped = Vec::with_capacity(xml.len());
    for byte in xml {
        match needs_escape(byte) {
            true => write!(escaped, "&#x{byte:x};").expect("a Vec accepts every write"),
            false => escaped.push(byte),
        }
    }
    escaped.into()
}
