//! Parses a request's head, and decides how its body is framed.

use std::mem::MaybeUninit;

use bytes::Bytes;
use http::request::Parts;
use http::{HeaderMap, HeaderName, HeaderValue, Method, Request, StatusCode, Uri, header};

pub const MAX_HEAD_LENGTH: usize = 32 << 10;
pub const MAX_HEADER_COUNT: usize = 100;

/// The names in most S3 requests for which `http` would allocate.
static COMMON_HEADER_NAMES: [HeaderName; 8] = [
    HeaderName::from_static("amz-sdk-invocation-id"),
    HeaderName::from_static("amz-sdk-request"),
    HeaderName::from_static("x-amz-checksum-mode"),
    HeaderName::from_static("x-amz-content-sha256"),
    HeaderName::from_static("x-amz-date"),
    HeaderName::from_static("x-amz-decoded-content-length"),
    HeaderName::from_static("x-amz-sdk-checksum-algorithm"),
    HeaderName::from_static("x-amz-trailer"),
];

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum HeadError {
    #[error("The request's head exceeds {MAX_HEAD_LENGTH} bytes or {MAX_HEADER_COUNT} headers.")]
    TooLarge,
    #[error("The request is not valid HTTP/1.1.")]
    Malformed,
    #[error("The request has more than one {0} header.")]
    Repeated(HeaderName),
    #[error("An HTTP/1.1 request needs a Host header.")]
    MissingHost,
    #[error("Content-Length is not a decimal number.")]
    InvalidLength,
    #[error("Transfer-Encoding must be chunked, in HTTP/1.1 and without Content-Length.")]
    InvalidEncoding,
}

impl HeadError {
    pub fn get_status(&self) -> StatusCode {
        match self {
            Self::TooLarge => StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE,
            _ => StatusCode::BAD_REQUEST,
        }
    }
}

/// What a head says about its connection.
pub struct Framing {
    pub head_length: usize,
    /// `None` if the body is chunked.
    pub body_length: Option<u64>,
    pub expects_continue: bool,
    pub is_http_11: bool,
    pub is_persistent: bool,
}

/// Returns `None` if `input` is a prefix of a head.
pub fn parse_head(input: &[u8]) -> Result<Option<(Parts, Framing)>, HeadError> {
    let mut fields = [const { MaybeUninit::uninit() }; MAX_HEADER_COUNT];
    let mut parser = httparse::Request::new(&mut []);
    let input = &input[..input.len().min(MAX_HEAD_LENGTH)];
    let head_length = match parser.parse_with_uninit_headers(input, &mut fields) {
        Ok(httparse::Status::Complete(length)) => length,
        Ok(_) if input.len() < MAX_HEAD_LENGTH => return Ok(None),
        Ok(_) | Err(httparse::Error::TooManyHeaders) => return Err(HeadError::TooLarge),
        Err(_) => return Err(HeadError::Malformed),
    };
    let input = &input[..head_length];
    // `httparse` accepts a bare LF, which a proxy may have taken for a part of a value.
    if memchr::memchr_iter(b'\n', input).any(|index| !input[..index].ends_with(b"\r")) {
        return Err(HeadError::Malformed);
    }
    let head = convert_head(&parser, input).map_err(|_| HeadError::Malformed)?;
    let headers = &head.headers;
    let is_http_11 = parser.version == Some(1);
    if get_unique(headers, header::HOST)?.is_none() && is_http_11 {
        return Err(HeadError::MissingHost);
    }
    let length = get_unique(headers, header::CONTENT_LENGTH)?;
    let body_length = match get_unique(headers, header::TRANSFER_ENCODING)? {
        None => Some(parse_number(length.unwrap_or(b"0"), 10).ok_or(HeadError::InvalidLength)?),
        Some(name) if name.eq_ignore_ascii_case(b"chunked") && is_http_11 && length.is_none() => {
            None
        }
        Some(_) => return Err(HeadError::InvalidEncoding),
    };
    let framing = Framing {
        head_length,
        body_length,
        expects_continue: is_http_11 && has_token(headers, header::EXPECT, b"100-continue"),
        is_http_11,
        is_persistent: is_http_11 && !has_token(headers, header::CONNECTION, b"close"),
    };
    Ok(Some((head, framing)))
}

/// Accepts only digits, and so no sign or space.
pub fn parse_number(digits: &[u8], radix: u32) -> Option<u64> {
    let digits = str::from_utf8(digits).ok().filter(|digits| !digits.starts_with('+'))?;
    u64::from_str_radix(digits, radix).ok()
}

/// The URI and all values share one copy of `input`.
fn convert_head(parser: &httparse::Request, input: &[u8]) -> http::Result<Parts> {
    let copy = Bytes::copy_from_slice(input);
    let share_slice = |slice: &[u8]| match slice.first().and_then(|byte| input.element_offset(byte))
    {
        Some(offset) => copy.slice(offset..offset + slice.len()),
        None => Bytes::new(),
    };
    let (mut head, ()) = Request::new(()).into_parts();
    head.version =
        if parser.version == Some(1) { http::Version::HTTP_11 } else { http::Version::HTTP_10 };
    head.method = Method::try_from(parser.method.unwrap_or_default())?;
    head.uri = Uri::from_maybe_shared(share_slice(parser.path.unwrap_or_default().as_bytes()))?;
    head.headers.reserve(parser.headers.len());
    for field in parser.headers.iter() {
        let value = HeaderValue::from_maybe_shared(share_slice(field.value))?;
        head.headers.append(parse_header_name(field.name)?, value);
    }
    Ok(head)
}

fn parse_header_name(name: &str) -> http::Result<HeaderName> {
    match COMMON_HEADER_NAMES.iter().find(|common| common.as_str().eq_ignore_ascii_case(name)) {
        Some(common) => Ok(common.clone()),
        None => Ok(name.try_into()?),
    }
}

fn get_unique(headers: &HeaderMap, name: HeaderName) -> Result<Option<&[u8]>, HeadError> {
    let mut values = headers.get_all(&name).iter();
    let value = values.next().map(HeaderValue::as_bytes);
    if values.next().is_some() { Err(HeadError::Repeated(name)) } else { Ok(value) }
}

fn has_token(headers: &HeaderMap, name: HeaderName, expected: &[u8]) -> bool {
    (headers.get_all(name).iter().flat_map(|value| value.as_bytes().split(|byte| *byte == b',')))
        .any(|token| token.trim_ascii().eq_ignore_ascii_case(expected))
}
