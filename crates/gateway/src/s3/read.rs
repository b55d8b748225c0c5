//! GetObject, HeadObject and GetObjectAttributes.

use futures::{StreamExt, stream};
use groupstore_controller::catalog::Bucket;
use groupstore_index::protocol::Rejection;
use groupstore_index::rows::{Checksum, Content, ObjectRow, ObjectValue};
use groupstore_types::ObjectKey;
use http::{HeaderMap, HeaderValue, Method, StatusCode, header};
use httpdate::HttpDate;
use s3s::dto::{self, *};
use s3s::header::{X_AMZ_CHECKSUM_MODE, X_AMZ_MP_PARTS_COUNT, X_AMZ_TAGGING_COUNT};
use s3s::{S3Request, S3Response, S3Result, s3_error};

use super::api::{Api, Reply};
use super::auth::check_access;
use super::checksums::{ChecksumFields, format_type, insert_checksum};
use super::conditions::{parse_date, parse_read_conditions};
use super::headers::{get_text, override_headers, parse_header, restore_headers};
use super::lifecycle::insert_expiration;
use super::listing::parse_page_size;
use super::multipart::parse_part_number;
use super::query::list_parameters;
use super::response::{
    UnquotedETag, convert_system_time, convert_timestamp, format_etag, format_header_value,
    insert_etag,
};
use super::transfer::TransferRequest;
use groupstore_http1::{Response, ResponseBody};
use groupstore_object_store::GatewayError;
use groupstore_object_store::objects::get_deadline;
use groupstore_object_store::operations::ConditionFailure;

type ByteRange = std::ops::Range<u64>;

/// An object that was not uploaded in parts is one part.
fn list_parts(value: &ObjectValue) -> Vec<(u64, Option<&Checksum>)> {
    match (&value.multipart, &value.content) {
        (Some(origin), Content::Blobs(extents)) => (extents.iter().enumerate())
            .map(|(index, extent)| (extent.size, origin.part_checksums.get(index)))
            .collect(),
        _ => vec![(value.digest.size, value.digest.checksum.as_ref())],
    }
}

/// Returns the partial range, if any, and the checksum of the selected bytes.
fn select_range<'a>(
    request: &TransferRequest,
    row: &'a ObjectRow,
) -> S3Result<(Option<ByteRange>, Option<&'a Checksum>)> {
    let (digest, size) = (&row.value.digest, row.value.digest.size);
    let is_unchanged = |validator: &str| {
        validator.trim_matches('"') == digest.etag.to_string()
            || parse_date(validator) == Some(row.modified_unix_ms / 1000)
    };
    // HTTP ignores a range that the server cannot parse.
    let headers = &request.head.headers;
    let range = get_text(headers, header::RANGE).and_then(|text| Range::parse(text).ok());
    match (request.find_part_number(), range) {
        (Some(_), Some(_)) => {
            Err(s3_error!(InvalidRequest, "Set only one of Range and partNumber."))
        }
        (Some(part_number), None) => {
            let (parts, index) =
                (list_parts(&row.value), usize::from(parse_part_number(part_number)?) - 1);
            let &(size, checksum) = parts.get(index).ok_or_else(|| {
                s3_error!(InvalidPart, "The object has only {} parts.", parts.len())
            })?;
            let start = parts[..index].iter().map(|(size, _)| size).sum();
            Ok((Some(start..start + size), checksum))
        }
        (None, Some(range)) if get_text(headers, "if-range").is_none_or(is_unchanged) => {
            if let Some(range) = range.check(size).ok().filter(|range| !range.is_empty()) {
                return Ok((Some(range), None));
            }
            let mut error =
                s3_error!(InvalidRange, "The range is outside the object's {size} bytes.");
            error.set_headers(HeaderMap::from_iter([
                parse_header("content-range", format!("bytes */{size}").as_bytes())?,
                parse_header("content-type", b"application/xml")?,
            ]));
            Err(error)
        }
        _ => Ok((None, digest.checksum.as_ref())),
    }
}

fn check_public_read(
    request: &TransferRequest,
    bucket: &Bucket,
    row: &Result<ObjectRow, GatewayError>,
) -> S3Result {
    let Some(caller) = request.caller.to_public() else { return Ok(()) };
    check_access(match row {
        Ok(row) => caller.can_read(row.value.attributes.acl),
        // Only a caller who may list the bucket learns which keys are absent.
        Err(GatewayError::Rejected(Rejection::NoSuchKey)) => caller.can_read(bucket.acl),
        Err(_) => true,
    })?;
    if list_parameters(&request.head.uri).any(|(name, _)| name.starts_with("response-")) {
        return Err(s3_error!(InvalidRequest, "Public access cannot override response headers."));
    }
    Ok(())
}

/// Returns the response without its body, and no range if the object is not modified.
fn describe_object(
    request: &TransferRequest,
    bucket: &Bucket,
    row: &ObjectRow,
) -> S3Result<(Response, Option<ByteRange>)> {
    let (ObjectValue { attributes, digest, .. }, head) = (&row.value, &request.head);
    let mut response = Response::default();
    let headers = response.headers_mut();
    *headers = restore_headers(&attributes.headers)?;
    override_headers(headers, &head.uri)?;
    insert_etag(headers, digest.etag);
    let modified_at = HttpDate::from(convert_system_time(row.modified_unix_ms));
    headers.insert(header::LAST_MODIFIED, format_header_value(modified_at));
    match parse_read_conditions(&head.headers, "if-").check_row(row) {
        Ok(()) => {}
        Err(ConditionFailure::PreconditionFailed) => {
            return Err(s3_error!(
                PreconditionFailed,
                "At least one of the preconditions does not hold."
            ));
        }
        Err(ConditionFailure::NotModified) => {
            headers.remove(header::CONTENT_TYPE);
            *response.status_mut() = StatusCode::NOT_MODIFIED;
            return Ok((response, None));
        }
    }
    let (range, checksum) = select_range(request, row)?;
    let (size, part_count) = (digest.size, digest.etag.part_count);
    let checksum = checksum.filter(|_| head.headers.contains_key(X_AMZ_CHECKSUM_MODE));
    insert_checksum(headers, checksum, digest);
    insert_expiration(headers, bucket, request.key, || row.modified_unix_ms);
    headers.insert(header::ACCEPT_RANGES, HeaderValue::from_static("bytes"));
    if part_count > 0 && request.find_part_number().is_some() {
        headers.insert(X_AMZ_MP_PARTS_COUNT, part_count.into());
    }
    if !attributes.tags.is_empty() {
        headers.insert(X_AMZ_TAGGING_COUNT, attributes.tags.len().into());
    }
    if let Some(ByteRange { start, end }) = range.clone().filter(|range| !range.is_empty()) {
        let value = format_header_value(format_args!("bytes {start}-{}/{size}", end - 1));
        headers.insert(header::CONTENT_RANGE, value);
        *response.status_mut() = StatusCode::PARTIAL_CONTENT;
    }
    Ok((response, range.or(Some(0..size))))
}

/// GetObject, or HeadObject with exactly the same status and headers.
pub async fn read_object(api: &Api, request: &TransferRequest<'_>) -> S3Result<Response> {
    let deadline = get_deadline();
    let bucket = api.resolve_bucket(request.bucket).await?;
    let object = ObjectKey { bucket_id: bucket.id, key: request.key.into() };
    let row = api.objects.get_row(&object, deadline).await;
    check_public_read(request, &bucket, &row)?;
    let row = row?;
    let (mut response, range) = describe_object(request, &bucket, &row)?;
    if let Some(range) = range {
        let length = range.end - range.start;
        let segments = match request.head.method {
            Method::HEAD => stream::empty().boxed(),
            _ => api.objects.read_content(object, row.value.content, range, deadline).await?,
        };
        let segments = Box::pin(futures::TryStreamExt::map_err(segments, std::io::Error::other));
        *response.body_mut() = ResponseBody::Streamed { length, segments };
    }
    Ok(response)
}

impl Api {
    pub async fn get_row(&self, bucket: &str, key: &str) -> S3Result<ObjectRow> {
        Ok(self.objects.get_row(&self.resolve_object(bucket, key).await?, get_deadline()).await?)
    }
}

fn describe_parts(
    input: &GetObjectAttributesInput,
    value: &ObjectValue,
) -> S3Result<GetObjectAttributesParts> {
    let (marker, max_parts) =
        (input.part_number_marker.unwrap_or(0).max(0), parse_page_size(input.max_parts)?);
    let parts: Vec<_> = ((1..).zip(list_parts(value)).skip(marker as usize).take(max_parts))
        .map(|(part_number, (size, checksum))| {
            ObjectPart {
                part_number: Some(part_number),
                size: Some(size as i64),
                ..Default::default()
            }
            .with_checksum(checksum, 0)
        })
        .collect();
    let (next_marker, part_count) =
        (marker + parts.len() as i32, value.digest.etag.part_count.into());
    Ok(GetObjectAttributesParts {
        is_truncated: Some(next_marker < part_count),
        max_parts: Some(max_parts as i32),
        next_part_number_marker: Some(next_marker),
        part_number_marker: Some(marker),
        parts: Some(parts),
        total_parts_count: Some(part_count),
    })
}

pub async fn get_object_attributes(
    api: &Api,
    request: &S3Request<GetObjectAttributesInput>,
) -> Reply<GetObjectAttributesOutput> {
    let input = &request.input;
    let ObjectRow { modified_unix_ms, value, .. } = api.get_row(&input.bucket, &input.key).await?;
    let last_modified = Some(convert_timestamp(modified_unix_ms));
    let mut output = GetObjectAttributesOutput { last_modified, ..Default::default() };
    for name in input.object_attributes.iter().flat_map(|names| names.as_str().split(',')) {
        match name.trim() {
            "ETag" => output.e_tag = Some(format_etag(value.digest.etag)),
            "ObjectSize" => output.object_size = Some(value.digest.size as i64),
            "StorageClass" => output.storage_class = Some(StorageClass::from_static("STANDARD")),
            "ObjectParts" if value.multipart.is_none() => {}
            "ObjectParts" => output.object_parts = Some(describe_parts(input, &value)?),
            "Checksum" => {
                output.checksum = value.digest.get_scheme().map(|scheme| {
                    dto::Checksum { checksum_type: Some(format_type(scheme)), ..Default::default() }
                        .with_digest(&value.digest)
                });
            }
            _ => return Err(s3_error!(InvalidArgument, "The attribute {name} is unknown.")),
        }
    }
    let mut response = S3Response::new(output);
    response.extensions.insert(UnquotedETag);
    Ok(response)
}
