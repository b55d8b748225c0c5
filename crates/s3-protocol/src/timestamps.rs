//! Dates in headers and documents. All values are Unix seconds, and an earlier date reads as 0.

use std::fmt::{self, Display};
use std::time::{Duration, SystemTime};

use httpdate::HttpDate;
use time::OffsetDateTime;
use time::format_description::well_known::{Rfc2822, Rfc3339};

fn convert_unix_seconds(time: OffsetDateTime) -> u64 {
    time.unix_timestamp().max(0) as u64
}

/// Accepts the three forms of RFC 9110, and what SDKs send instead: RFC 2822, which allows a
/// one-digit day and any zone, the zone `UTC`, and RFC 3339.
pub fn parse_date(text: &str) -> Option<u64> {
    (httpdate::parse_http_date(text).map(OffsetDateTime::from).ok())
        .or_else(|| OffsetDateTime::parse(&text.replace("UTC", "GMT"), &Rfc2822).ok())
        .map(convert_unix_seconds)
        .or_else(|| parse_iso_date(text))
}

/// Accepts a date such as `2030-01-31T12:00:00.000Z`.
pub fn parse_iso_date(text: &str) -> Option<u64> {
    let time = OffsetDateTime::parse(text, &Rfc3339).ok();
    time.filter(|_| text.contains(['T', 't'])).map(convert_unix_seconds)
}

/// `unix_seconds` must precede the year 10000.
pub fn format_http_date(unix_seconds: u64) -> impl Display {
    HttpDate::from(SystemTime::UNIX_EPOCH + Duration::from_secs(unix_seconds))
}

/// `unix_seconds` must precede the year 10000.
pub fn format_iso_date(unix_seconds: u64) -> impl Display {
    let time = OffsetDateTime::UNIX_EPOCH + Duration::from_secs(unix_seconds);
    fmt::from_fn(move |formatter| {
        let (year, month, day) = time.to_calendar_date();
        let (hour, minute, second) = time.to_hms();
        let month = u8::from(month);
        write!(formatter, "{year:04}-{month:02}-{day:02}T{hour:02}:{minute:02}:{second:02}.000Z")
    })
}
