//! GetObject, HeadObject and GetObjectAttributes.

use groupstore_index::protocol::Rejection;
use groupstore_index::rows::{Checksum, Content, ObjectRow, ObjectValue};
use groupstore_types::ObjectKey;
use http::{HeaderMap, StatusCode, header};
use s3s::dto::{self, *};
use s3s::{S3Request, S3Response, S3Result, s3_error};
use sync_wrapper::SyncStream;
use tokio::time::Instant;

use super::acl::PublicCaller;
use super::api::{Api, Reply};
use super::auth::check_access;
use super::checksums::{ChecksumFields, format_type};
use super::conditions::{parse_date, parse_read_conditions};
use super::headers::{get_text, override_headers, parse_header, restore_headers};
use super::lifecycle::format_expiration;
use super::listing::parse_page_size;
use super::multipart::parse_part_number;
use super::response::{UnquotedETag, convert_timestamp, format_etag};
use super::signing::list_parameters;
use crate::GatewayError;
use crate::objects::start_deadline;
use crate::operations::ConditionFailure;

type ByteRange = std::ops::Range<u64>;

/// The bytes that a GET streams.
struct Selection {
    object: ObjectKey,
    content: Content,
    range: ByteRange,
}

/// The fields that the inputs of GET and HEAD share.
struct ReadTarget<'a> {
    bucket: &'a str,
    key: &'a str,
    range: Option<Range>,
    part_number: Option<i32>,
}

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
    target: &ReadTarget,
    headers: &HeaderMap,
    row: &'a ObjectRow,
) -> S3Result<(Option<ByteRange>, Option<&'a Checksum>)> {
    let (digest, size) = (&row.value.digest, row.value.digest.size);
    let is_unchanged = |validator: &str| {
        validator.trim_matches('"') == digest.etag.to_string()
            || parse_date(validator) == Some(row.modified_unix_ms / 1000)
    };
    match (target.part_number, target.range) {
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

/// Returns the response without its body, and no selection if the object is not modified.
async fn describe_object<T>(
    api: &Api,
    request: &S3Request<T>,
    target: ReadTarget<'_>,
    deadline: Instant,
) -> S3Result<(Box<S3Response<GetObjectOutput>>, Option<Selection>)> {
    let bucket = api.resolve_bucket(target.bucket).await?;
    let object = ObjectKey { bucket_id: bucket.id, key: target.key.into() };
    let row = api.objects.get_row(&object, deadline).await;
    if let Some(caller) = request.extensions.get::<PublicCaller>() {
        check_access(match &row {
            Ok(row) => caller.can_read(row.value.attributes.acl),
            // Only a caller who may list the bucket learns which keys are absent.
            Err(GatewayError::Rejected(Rejection::NoSuchKey)) => caller.can_read(bucket.acl),
            Err(_) => true,
        })?;
        if list_parameters(&request.uri).any(|(name, _)| name.starts_with("response-")) {
            return Err(s3_error!(
                InvalidRequest,
                "Public access cannot override response headers."
            ));
        }
    }
    let row = row?;
    let (attributes, size) = (&row.value.attributes, row.value.digest.size);
    let mut headers = restore_headers(&attributes.headers)?;
    override_headers(&mut headers, &request.uri)?;
    let validators = GetObjectOutput {
        e_tag: Some(format_etag(row.value.digest.etag)),
        last_modified: Some(convert_timestamp(row.modified_unix_ms)),
        ..Default::default()
    };
    match parse_read_conditions(&request.headers, "if-").check_row(&row) {
        Ok(()) => {}
        Err(ConditionFailure::PreconditionFailed) => {
            return Err(s3_error!(
                PreconditionFailed,
                "At least one of the preconditions does not hold."
            ));
        }
        Err(ConditionFailure::NotModified) => {
            headers.remove(header::CONTENT_TYPE);
            let mut response = Box::new(S3Response::with_headers(validators, headers));
            response.extensions.insert(StatusCode::NOT_MODIFIED);
            return Ok((response, None));
        }
    }
    let (range, checksum) = select_range(&target, &request.headers, &row)?;
    let checksum = checksum.filter(|_| request.headers.contains_key("x-amz-checksum-mode"));
    let content_range = (range.as_ref().filter(|range| !range.is_empty()))
        .map(|range| format!("bytes {}-{}/{size}", range.start, range.end - 1));
    let (range, part_count) = (range.unwrap_or(0..size), row.value.digest.etag.part_count);
    let output = GetObjectOutput {
        accept_ranges: Some("bytes".into()),
        content_length: Some((range.end - range.start) as i64),
        content_range,
        checksum_type: checksum.and(row.value.digest.get_scheme()).map(format_type),
        expiration: format_expiration(&bucket, target.key, || row.modified_unix_ms),
        parts_count: target.part_number.and((part_count > 0).then_some(part_count.into())),
        tag_count: Some(attributes.tags.len() as i32).filter(|count| *count > 0),
        ..validators
    };
    let response = S3Response::with_headers(output.with_checksum(checksum, part_count), headers);
    Ok((Box::new(response), Some(Selection { object, content: row.value.content, range })))
}

pub async fn get_object(api: &Api, request: &S3Request<GetObjectInput>) -> Reply<GetObjectOutput> {
    let deadline = start_deadline();
    let GetObjectInput { ref bucket, ref key, range, part_number, .. } = request.input;
    let target = ReadTarget { bucket, key, range, part_number };
    let (mut response, selection) = describe_object(api, request, target, deadline).await?;
    if let Some(Selection { object, content, range }) = selection {
        let body = api.objects.read_content(object, content, range, deadline).await?;
        response.output.body = Some(StreamingBlob::wrap(SyncStream::new(body)));
    }
    Ok(*response)
}

/// Answers with exactly the status and headers of a GET.
pub async fn head_object(
    api: &Api,
    request: &S3Request<HeadObjectInput>,
) -> Reply<HeadObjectOutput> {
    let HeadObjectInput { ref bucket, ref key, range, part_number, .. } = request.input;
    let target = ReadTarget { bucket, key, range, part_number };
    let (response, _) = describe_object(api, request, target, start_deadline()).await?;
    let tag_count = response.output.tag_count;
    let mut response = response.map_output(|mut get| {
        let mut head = HeadObjectOutput::default();
        for (to, from) in head.get_fields().into_iter().zip(get.get_fields()) {
            *to = from.take();
        }
        HeadObjectOutput {
            e_tag: get.e_tag,
            last_modified: get.last_modified,
            accept_ranges: get.accept_ranges,
            content_length: get.content_length,
            content_range: get.content_range,
            checksum_type: get.checksum_type,
            expiration: get.expiration,
            parts_count: get.parts_count,
            ..head
        }
    });
    response
        .headers
        .extend(tag_count.map(|count| (s3s::header::X_AMZ_TAGGING_COUNT, count.into())));
    if response.output.content_range.is_some() {
        response.extensions.insert(StatusCode::PARTIAL_CONTENT);
    }
    Ok(response)
}

impl Api {
    pub async fn get_row(&self, bucket: &str, key: &str) -> S3Result<ObjectRow> {
        Ok(self.objects.get_row(&self.resolve_object(bucket, key).await?, start_deadline()).await?)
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
