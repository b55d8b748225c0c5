//! Values that many responses share, and corrections that `s3s` has no hook for.

use std::io::Write;
use std::time::{Duration, SystemTime};

use groupstore_index::rows;
use http::{Response, StatusCode, header};
use s3s::Body;
use s3s::dto::{ETag, Owner, Timestamp};
use time::OffsetDateTime;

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

/// Applies the status that an operation put into the extensions, and repairs XML bodies.
pub fn correct_response(response: &mut Response<Body>) {
    if let Some(&status) = response.extensions().get::<StatusCode>() {
        *response.status_mut() = status;
    }
    // Only the response that carries an object's bytes has `Accept-Ranges`.
    let is_object = || response.headers().contains_key(header::ACCEPT_RANGES);
    let Some(xml) = response.body().bytes().filter(|xml| !xml.is_empty() && !is_object()) else {
        return;
    };
    // An XML parser would reject a raw control character, or turn a carriage return into a line feed.
    let needs_escape = |byte: u8| byte < b' ' && byte != b'\n' && byte != b'\t';
    if response.extensions().get::<UnquotedETag>().is_some() {
        let xml = String::from_utf8_lossy(&xml).replace("<ETag>\"", "<ETag>");
        *response.body_mut() = xml.replace("\"</ETag>", "</ETag>").into();
    } else if xml.iter().fold(false, |is_found, &byte| is_found | needs_escape(byte)) {
        let mut escaped = Vec::with_capacity(xml.len());
        for byte in xml {
            match needs_escape(byte) {
                true => write!(escaped, "&#x{byte:x};").expect("a Vec accepts every write"),
                false => escaped.push(byte),
            }
        }
        *response.body_mut() = escaped.into();
    }
}
