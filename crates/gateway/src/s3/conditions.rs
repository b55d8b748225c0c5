//! Parses the `If-*` headers.

use groupstore_index::protocol::Condition;
use http::{HeaderMap, header};
use s3s::{S3Result, s3_error};
use time::OffsetDateTime;
use time::format_description::well_known::{Rfc2822, Rfc3339};

use groupstore_object_store::operations::ReadConditions;

pub fn parse_date(text: &str) -> Option<u64> {
    let time = (httpdate::parse_http_date(text).map(OffsetDateTime::from).ok())
        .or_else(|| OffsetDateTime::parse(&text.replace("UTC", "GMT"), &Rfc2822).ok())
        .or_else(|| OffsetDateTime::parse(text, &Rfc3339).ok())?;
    Some(time.unix_timestamp().max(0) as u64)
}

/// Reads the headers whose names start with `prefix`, such as `if-`.
pub fn parse_read_conditions(headers: &HeaderMap, prefix: &str) -> ReadConditions {
    let mut conditions = ReadConditions::default();
    for (name, value) in headers {
        let Some(suffix) = name.as_str().strip_prefix(prefix) else { continue };
        let value = value.to_str().unwrap_or_default();
        let list_etags = |ignored_prefix: &str| {
            let etags = value.split(',').map(|etag| etag.trim().trim_start_matches(ignored_prefix));
            Some(etags.map(|etag| etag.trim_matches('"').into()).collect())
        };
        match suffix {
            "match" => conditions.if_match = list_etags(""),
            "none-match" => conditions.if_none_match = list_etags("W/"),
            "modified-since" => conditions.if_modified_since = parse_date(value),
            "unmodified-since" => conditions.if_unmodified_since = parse_date(value),
            _ => {}
        }
    }
    conditions
}

pub fn create_etag_condition(etag: &str) -> Condition {
    match etag.trim_matches('"') {
        "*" => Condition::Exists,
        etag => Condition::ETag(etag.into()),
    }
}

/// Refuses a condition that it cannot enforce.
pub fn parse_write_conditions(headers: &HeaderMap) -> S3Result<Vec<Condition>> {
    let conditions = headers.iter().filter(|(name, _)| name.as_str().starts_with("if-"));
    conditions
        .map(|(name, value)| match value.to_str().unwrap_or_default() {
            "*" if name == header::IF_NONE_MATCH => Ok(Condition::Absent),
            etag if name == header::IF_NONE_MATCH && !etag.contains(',') => {
                Ok(Condition::OtherETag(etag.trim_start_matches("W/").trim_matches('"').into()))
            }
            etag if name == header::IF_MATCH && !etag.contains(',') => {
                Ok(create_etag_condition(etag))
            }
            _ => Err(s3_error!(NotImplemented, "A write does not support {name} with this value.")),
        })
        .collect()
}
