//! The `If-*` and `Range` headers.

use std::ops::Range;

use groupstore_types::object::Condition;
use http::{HeaderMap, HeaderValue, header};

use crate::headers::{format_header_value, get_text, parse_value};
use crate::timestamps::parse_date;
use crate::{S3Result, s3_error};

/// Whose conditions a header states.
#[derive(Clone, Copy, PartialEq)]
pub enum ConditionSubject {
    Target,
    CopySource,
}

/// An ETag is unquoted or `*`. Times are Unix seconds.
#[derive(Debug, Default, PartialEq)]
pub struct ConditionHeaders {
    pub if_match: Option<Vec<String>>,
    pub if_none_match: Option<Vec<String>>,
    pub if_modified_since: Option<u64>,
    pub if_unmodified_since: Option<u64>,
}

/// Removes the quotes. A weak ETag matches only if `allows_weak`.
fn parse_etag(text: &str, allows_weak: bool) -> String {
    let text = text.trim();
    text.strip_prefix("W/").filter(|_| allows_weak).unwrap_or(text).trim_matches('"').into()
}

fn get_lossy_text(value: &HeaderValue) -> &str {
    value.to_str().unwrap_or_default()
}

/// RFC 9110 has a read ignore an invalid date. A copy is a mutation, and refuses one.
pub fn parse_read_conditions(
    headers: &HeaderMap,
    subject: ConditionSubject,
) -> S3Result<ConditionHeaders> {
    let prefix = match subject {
        ConditionSubject::Target => "if-",
        ConditionSubject::CopySource => "x-amz-copy-source-if-",
    };
    let mut conditions = ConditionHeaders::default();
    for (name, value) in headers {
        let Some(suffix) = name.as_str().strip_prefix(prefix) else { continue };
        let text = get_lossy_text(value);
        let append_etags = |etags: &mut Option<Vec<_>>, allows_weak| {
            etags
                .get_or_insert_default()
                .extend(text.split(',').map(|etag| parse_etag(etag, allows_weak)));
        };
        let parse_time = || match parse_date(text) {
            None if subject == ConditionSubject::CopySource => {
                Err(s3_error!(InvalidArgument, "{name} is not a valid date."))
            }
            time => Ok(time),
        };
        match suffix {
            "match" => append_etags(&mut conditions.if_match, false),
            "none-match" => append_etags(&mut conditions.if_none_match, true),
            "modified-since" => conditions.if_modified_since = parse_time()?,
            "unmodified-since" => conditions.if_unmodified_since = parse_time()?,
            _ => {}
        }
    }
    Ok(conditions)
}

pub fn create_etag_condition(etag: &str) -> Condition {
    match parse_etag(etag, false) {
        etag if etag == "*" => Condition::Exists,
        etag => Condition::ETag(etag),
    }
}

/// Refuses a condition that it cannot enforce.
pub fn parse_write_conditions(headers: &HeaderMap) -> S3Result<Vec<Condition>> {
    let conditions = headers.iter().filter(|(name, _)| name.as_str().starts_with("if-"));
    conditions
        .map(|(name, value)| match get_lossy_text(value) {
            "*" | "\"*\"" if name == header::IF_NONE_MATCH => Ok(Condition::Absent),
            etag if name == header::IF_NONE_MATCH && !etag.contains(',') => {
                Ok(Condition::OtherETag(parse_etag(etag, true)))
            }
            etag if name == header::IF_MATCH && !etag.contains(',') => {
                Ok(create_etag_condition(etag))
            }
            _ => Err(s3_error!(NotImplemented, "A write does not support {name} with this value.")),
        })
        .collect()
}

/// The conditions that only a deletion has, from headers or from XML.
pub fn create_delete_conditions(
    modified_date: Option<&str>,
    size: Option<u64>,
) -> S3Result<impl Iterator<Item = Condition> + use<>> {
    let parse_time = |text| {
        parse_date(text).ok_or_else(|| s3_error!(InvalidArgument, "{text:?} is not a valid date."))
    };
    let modified = modified_date.map(parse_time).transpose()?.map(Condition::ModifiedUnixSeconds);
    Ok(modified.into_iter().chain(size.map(Condition::Size)))
}

pub fn parse_delete_conditions(headers: &HeaderMap) -> S3Result<Vec<Condition>> {
    let mut conditions = parse_write_conditions(headers)?;
    conditions.extend(create_delete_conditions(
        get_text(headers, "x-amz-if-match-last-modified-time"),
        parse_value(headers, "x-amz-if-match-size")?,
    )?);
    Ok(conditions)
}

/// One range of bytes. Positions are inclusive.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum ByteRange {
    Bounded { first: u64, last: u64 },
    From { first: u64 },
    Suffix { length: u64 },
}

/// A position beyond `u64` is beyond every object.
fn parse_position(digits: &str) -> Option<u64> {
    let is_number = !digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit());
    is_number.then(|| digits.parse().unwrap_or(u64::MAX))
}

impl ByteRange {
    /// Returns `None` for several ranges, and for invalid syntax.
    pub fn parse(text: &str) -> Option<Self> {
        let (_, range) =
            text.split_once('=').filter(|(unit, _)| unit.eq_ignore_ascii_case("bytes"))?;
        match range.trim().split_once('-')? {
            ("", length) => Some(Self::Suffix { length: parse_position(length)? }),
            (first, "") => Some(Self::From { first: parse_position(first)? }),
            (first, last) => {
                let first = parse_position(first)?;
                let last = parse_position(last)?;
                (first <= last).then_some(Self::Bounded { first, last })
            }
        }
    }

    /// Returns the nonempty part of the range that lies within `size` bytes. `text` is the header.
    pub fn select_bytes(self, text: &str, size: u64) -> S3Result<Range<u64>> {
        let range = match self {
            Self::Bounded { first, last } => first..last.saturating_add(1).min(size),
            Self::From { first } => first..size,
            Self::Suffix { length } => size.saturating_sub(length)..size,
        };
        if !range.is_empty() {
            return Ok(range);
        }
        // The AWS CRT recognizes an empty object by `ActualObjectSize`.
        Err(s3_error!(InvalidRange, "The range is outside the object's {size} bytes.")
            .with_detail("RangeRequested", text)
            .with_detail("ActualObjectSize", size)
            .with_header(
                header::CONTENT_RANGE,
                format_header_value(format_args!("bytes */{size}")),
            ))
    }
}

pub fn parse_copy_range(headers: &HeaderMap) -> S3Result<Option<Range<u64>>> {
    match get_text(headers, "x-amz-copy-source-range").map(ByteRange::parse) {
        None => Ok(None),
        Some(Some(ByteRange::Bounded { first, last })) => Ok(Some(first..last.saturating_add(1))),
        Some(_) => {
            Err(s3_error!(InvalidArgument, "x-amz-copy-source-range must be bytes=FIRST-LAST."))
        }
    }
}
