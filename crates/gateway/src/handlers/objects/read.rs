//! GetObject and HeadObject.

use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use groupstore_http1::{Response, ResponseBody};
use groupstore_index::rows::{Content, ObjectRow, ObjectValue};
use groupstore_object_store::{ConditionFailure, DownloadRequest, Encryption};
use groupstore_s3_protocol::attributes::{has_response_overrides, restore_headers};
use groupstore_s3_protocol::checksums::insert_checksum;
use groupstore_s3_protocol::conditions::{ByteRange, ConditionSubject};
use groupstore_s3_protocol::headers::{format_header_value, get_text};
use groupstore_s3_protocol::policy::RequestOption;
use groupstore_s3_protocol::timestamps::format_http_date;
use groupstore_s3_protocol::versions::insert_version_id;
use groupstore_s3_protocol::{Head, Operation, S3Result, s3_error};
use groupstore_types::object::Checksum;
use http::{HeaderMap, HeaderValue, StatusCode, header};

use super::multipart::check_part_number;
use super::{fetch_row, parse_conditions, unseal_row};
use crate::handlers::buckets::lifecycle::insert_expiration;
use crate::handlers::origin::describe_unreadable_key;
use crate::pipeline::response::insert_etag;
use crate::pipeline::{Authority, Request, RequestError, RequestResult, Service};
use crate::server::BodyError;

pub struct Part<'a> {
    pub size: u64,
    pub checksum: Option<&'a Checksum>,
}

/// An object that was not uploaded in parts is one part.
pub fn list_parts(value: &ObjectValue) -> Vec<Part<'_>> {
    match (&value.multipart, &value.content) {
        (Some(origin), Content::Blobs(extents)) => (extents.iter().enumerate())
            .map(|(index, extent)| Part {
                size: extent.size,
                checksum: origin.part_checksums.get(index),
            })
            .collect(),
        _ => vec![Part { size: value.digest.size, checksum: value.digest.checksum.as_ref() }],
    }
}

/// The bytes that a request asks for.
struct Selection<'a> {
    /// `None` for the whole object.
    range: Option<Range<u64>>,
    checksum: Option<&'a Checksum>,
    is_part: bool,
}

fn select_bytes<'a>(head: &Head, row: &'a ObjectRow) -> S3Result<Selection<'a>> {
    let digest = &row.value.digest;
    // A date is no strong validator, because two versions can be written within one second.
    let is_unchanged = |validator: &str| validator.trim_matches('"') == digest.etag.to_string();
    // HTTP ignores a range that the server cannot parse.
    let range_text = get_text(&head.headers, header::RANGE).unwrap_or_default();
    match (head.query.parse_value("partNumber")?, ByteRange::parse(range_text)) {
        (Some(_), Some(_)) => {
            Err(s3_error!(InvalidRequest, "Set only one of Range and partNumber."))
        }
        (Some(part_number), None) => {
            let parts = list_parts(&row.value);
            let index = usize::from(check_part_number(part_number)?) - 1;
            let &Part { size, checksum } = parts.get(index).ok_or_else(|| {
                s3_error!(InvalidPart, "The object has only {} parts.", parts.len())
            })?;
            let start = parts[..index].iter().map(|part| part.size).sum();
            Ok(Selection { range: Some(start..start + size), checksum, is_part: true })
        }
        (None, Some(range))
            if get_text(&head.headers, header::IF_RANGE).is_none_or(is_unchanged) =>
        {
            let range = Some(range.select_bytes(range_text, digest.size)?);
            Ok(Selection { range, checksum: None, is_part: false })
        }
        _ => Ok(Selection { range: None, checksum: digest.checksum.as_ref(), is_part: false }),
    }
}

pub fn insert_last_modified(headers: &mut HeaderMap, row: &ObjectRow) {
    let date = format_http_date(row.modified_unix_ms / 1000);
    headers.insert(header::LAST_MODIFIED, format_header_value(date));
}

/// Returns false if the answer is `304 Not Modified`.
pub fn check_conditions(head: &Head, row: &ObjectRow) -> S3Result<bool> {
    match parse_conditions(&head.headers, ConditionSubject::Target)?.check_row(row) {
        Ok(()) => Ok(true),
        Err(ConditionFailure::NotModified) => Ok(false),
        Err(ConditionFailure::PreconditionFailed) => {
            Err(s3_error!(PreconditionFailed, "At least one of the preconditions does not hold."))
        }
    }
}

/// Completes the headers of `response`, and returns the bytes to send.
fn describe_content(
    service: &Service,
    request: &Request,
    row: &ObjectRow,
    response: &mut Response,
) -> S3Result<Range<u64>> {
    let ObjectValue { attributes, digest, .. } = &row.value;
    let selection = select_bytes(&request.head, row)?;
    let headers = response.headers_mut();
    if selection.checksum.is_some() && request.head.headers.contains_key("x-amz-checksum-mode") {
        insert_checksum(headers, selection.checksum, digest);
    }
    // The header describes only a current version, and a named one may be noncurrent.
    if request.find_version_id()?.is_none() {
        insert_expiration(headers, request, digest.size, &attributes.tags, || row.modified_unix_ms);
    }
    headers.insert(header::ACCEPT_RANGES, HeaderValue::from_static("bytes"));
    if selection.is_part && digest.etag.part_count > 0 {
        headers.insert("x-amz-mp-parts-count", digest.etag.part_count.into());
    }
    if !attributes.tags.is_empty()
        && service.authorize_option(request, RequestOption::ReadObjectTags).is_ok()
    {
        headers.insert("x-amz-tagging-count", attributes.tags.len().into());
    }
    if let Some(Range { start, end }) = selection.range.clone().filter(|range| !range.is_empty()) {
        let value = format_header_value(format_args!("bytes {start}-{}/{}", end - 1, digest.size));
        headers.insert(header::CONTENT_RANGE, value);
        *response.status_mut() = StatusCode::PARTIAL_CONTENT;
    }
    Ok(selection.range.unwrap_or(0..digest.size))
}

/// GetObject, or HeadObject with exactly the same status and headers.
pub async fn read_object(service: &Service, request: &mut Request<'_>) -> RequestResult<Response> {
    let head = &request.head;
    if request.is_replica_head()
        && let Some(response) = describe_unreadable_key(service, request).await?
    {
        return Ok(response);
    }
    let mut row = fetch_row(service, request).await?;
    let is_public = request.authority == Authority::ObjectAcl || request.caller.key.is_none();
    if is_public && has_response_overrides(&head.query) {
        Err(s3_error!(InvalidRequest, "Public access cannot override response headers."))?;
    }
    unseal_row(request, &mut row)?;
    let mut response = Response::default();
    let headers = response.headers_mut();
    *headers = restore_headers(std::mem::take(&mut row.value.attributes.headers), &head.query)?;
    insert_etag(headers, row.value.digest.etag);
    insert_last_modified(headers, &row);
    request.insert_origin(headers, Some(&row));
    insert_version_id(headers, row.get_version_id());
    if !check_conditions(head, &row)? {
        headers.remove(header::CONTENT_TYPE);
        *response.status_mut() = StatusCode::NOT_MODIFIED;
        return Ok(response);
    }
    let range = describe_content(service, request, &row, &mut response)?;
    let object = request.get_object();
    if service.objects.find_encryption(request.context, &object, &row.value).await?
        != Encryption::None
    {
        request.encryption.insert_headers(response.headers_mut());
    }
    let length = range.end - range.start;
    let segments = match request.operation {
        Operation::HeadObject => stream::empty().boxed(),
        _ => {
            let customer_key = request.encryption.customer_key.clone();
            let download = DownloadRequest { object, value: row.value, range, customer_key };
            let segments = service.objects.open_download(request.context, download).await?;
            segments.map_err(|error| BodyError::from(&*RequestError::from(error)).into()).boxed()
        }
    };
    *response.body_mut() = ResponseBody::Streamed { length, segments };
    Ok(response)
}
