//! Multipart uploads.

use groupstore_index::rows::UploadId;
use hex::FromHex;
use percent_encoding::utf8_percent_encode;
use s3s::dto::*;
use s3s::{S3Request, S3Response, S3Result, s3_error};

use super::api::{Api, Reply};
use super::body::VerifiedBody;
use super::checksums::{ChecksumFields, format_algorithm, format_type, parse_scheme};
use super::conditions::parse_write_conditions;
use super::headers::extract_original_attributes;
use super::listing::{URL_ENCODED_BYTES, parse_page_size};
use super::query::find_parameter;
use super::response::{convert_timestamp, create_owner, create_upload_response, format_etag};
use super::transfer::TransferRequest;
use groupstore_http1::Response;
use groupstore_object_store::operations::{self, CompletionRequest, MAX_PART_NUMBER, PartTarget};

const MIN_PART_SIZE: u64 = 5 << 20;

fn parse_upload_id(text: &str) -> S3Result<UploadId> {
    FromHex::from_hex(text)
        .map(UploadId)
        .map_err(|_| s3_error!(NoSuchUpload, "The upload ID is invalid."))
}

pub fn parse_part_number(number: i32) -> S3Result<u16> {
    (u16::try_from(number).ok().filter(|number| (1..=MAX_PART_NUMBER).contains(number)))
        .ok_or_else(|| s3_error!(InvalidArgument, "A part number must be 1 to {MAX_PART_NUMBER}."))
}

pub fn parse_part_target(upload_id: &str, part_number: i32) -> S3Result<PartTarget> {
    Ok(PartTarget {
        part_number: parse_part_number(part_number)?,
        upload_id: parse_upload_id(upload_id)?,
    })
}

pub fn create_initiator() -> Initiator {
    let Owner { id, display_name } = create_owner();
    Initiator { id, display_name }
}

pub async fn create_multipart_upload(
    api: &Api,
    request: &S3Request<CreateMultipartUploadInput>,
) -> Reply<CreateMultipartUploadOutput> {
    let input = &request.input;
    let type_name = input.checksum_type.as_ref().map(ChecksumType::as_str);
    let scheme = input
        .checksum_algorithm
        .as_ref()
        .map(|name| parse_scheme(name.as_str(), type_name))
        .transpose()?;
    if scheme.is_none() && type_name.is_some() {
        return Err(s3_error!(
            InvalidRequest,
            "x-amz-checksum-type needs x-amz-checksum-algorithm."
        ));
    }
    let attributes = extract_original_attributes(request)?;
    let write = api.resolve_write(request, &input.bucket, &input.key).await?;
    let upload_id = api.objects.create_upload(write, attributes, scheme).await?;
    Ok(S3Response::new(CreateMultipartUploadOutput {
        bucket: Some(input.bucket.clone()),
        key: Some(input.key.clone()),
        upload_id: Some(upload_id.to_string()),
        checksum_algorithm: scheme.map(format_algorithm),
        checksum_type: scheme.map(format_type),
        ..Default::default()
    }))
}

pub async fn upload_part(
    api: &Api,
    request: &TransferRequest<'_>,
    body: VerifiedBody<'_>,
) -> S3Result<Response> {
    let upload_id = find_parameter(&request.head.uri, "uploadId").unwrap_or_default();
    let part = parse_part_target(&upload_id, request.find_part_number().unwrap_or(0))?;
    let (source, expected) = body.open_source(&request.head.headers)?;
    let write = request.create_write(api, api.resolve_bucket(request.bucket).await?.id);
    let verify_digest = |digest: &_| expected.verify_digest(digest);
    let summary = api.objects.upload_part(write, part, source, verify_digest).await?;
    Ok(create_upload_response(&summary.digest))
}

fn parse_completed_part(part: &CompletedPart) -> S3Result<operations::CompletedPart> {
    let part_number = parse_part_number(part.part_number.unwrap_or(0))?;
    let md5 = part.e_tag.as_ref().and_then(|etag| FromHex::from_hex(etag.value()).ok());
    let md5 = md5.ok_or_else(|| s3_error!(InvalidPart, "Part {part_number} has no valid ETag."))?;
    Ok(operations::CompletedPart { part_number, md5, checksum: part.decode_checksum()? })
}

pub async fn complete_multipart_upload(
    api: &Api,
    request: &S3Request<CompleteMultipartUploadInput>,
) -> Reply<CompleteMultipartUploadOutput> {
    let input = &request.input;
    let upload_id = parse_upload_id(&input.upload_id)?;
    let parts = input.multipart_upload.iter().flat_map(|upload| &upload.parts).flatten();
    let parts = parts.map(parse_completed_part).collect::<S3Result<Vec<_>>>()?;
    if parts.is_empty() {
        return Err(s3_error!(MalformedXML, "Expected at least one part."));
    }
    if !parts.is_sorted_by(|left, right| left.part_number < right.part_number) {
        return Err(s3_error!(InvalidPartOrder, "The part numbers must be strictly ascending."));
    }
    let completion = CompletionRequest {
        upload_id,
        parts,
        min_part_size: MIN_PART_SIZE,
        expected_size: input.mpu_object_size.map(|size| size as u64),
        expected_checksum: input.decode_checksum()?,
    };
    let mut write = api.resolve_write(request, &input.bucket, &input.key).await?;
    write.conditions = parse_write_conditions(&request.headers)?;
    let digest = api.objects.complete_upload(write, completion).await?.digest;
    let output = CompleteMultipartUploadOutput {
        bucket: Some(input.bucket.clone()),
        key: Some(input.key.clone()),
        location: Some(format!(
            "/{}/{}",
            input.bucket,
            utf8_percent_encode(&input.key, URL_ENCODED_BYTES)
        )),
        e_tag: Some(format_etag(digest.etag)),
        checksum_type: digest.get_scheme().map(format_type),
        ..Default::default()
    };
    Ok(S3Response::new(output.with_digest(&digest)))
}

pub async fn abort_multipart_upload(
    api: &Api,
    request: &S3Request<AbortMultipartUploadInput>,
) -> Reply<AbortMultipartUploadOutput> {
    let input = &request.input;
    if input.if_match_initiated_time.is_some() {
        return Err(s3_error!(NotImplemented, "x-amz-if-match-initiated-time is not supported."));
    }
    let write = api.resolve_write(request, &input.bucket, &input.key).await?;
    api.objects.abort_upload(write, parse_upload_id(&input.upload_id)?).await?;
    Ok(S3Response::new(Default::default()))
}

pub async fn list_parts(api: &Api, request: &S3Request<ListPartsInput>) -> Reply<ListPartsOutput> {
    let input = &request.input;
    let object = api.resolve_object(&input.bucket, &input.key).await?;
    let (upload_id, max_parts) =
        (parse_upload_id(&input.upload_id)?, parse_page_size(input.max_parts)?);
    let marker = input.part_number_marker.unwrap_or(0).clamp(0, MAX_PART_NUMBER.into());
    let stored =
        api.objects.list_parts(&object, upload_id, marker as u16 + 1, max_parts + 1).await?;
    let parts: Vec<_> = (stored.parts.iter().take(max_parts))
        .map(|part| {
            let description = Part {
                part_number: Some(part.part_number.into()),
                size: Some(part.extent.size as i64),
                e_tag: Some(format_etag(part.summary.digest.etag)),
                last_modified: Some(convert_timestamp(part.summary.modified_unix_ms)),
                ..Default::default()
            };
            description.with_digest(&part.summary.digest)
        })
        .collect();
    let scheme = stored.upload.summary.checksum_scheme;
    Ok(S3Response::new(ListPartsOutput {
        bucket: Some(input.bucket.clone()),
        key: Some(object.key),
        upload_id: Some(input.upload_id.clone()),
        checksum_algorithm: scheme.map(format_algorithm),
        checksum_type: scheme.map(format_type),
        initiator: Some(create_initiator()),
        owner: Some(create_owner()),
        storage_class: Some(StorageClass::from_static("STANDARD")),
        is_truncated: Some(stored.parts.len() > max_parts),
        max_parts: Some(max_parts as i32),
        part_number_marker: Some(marker),
        next_part_number_marker: parts.last().and_then(|part| part.part_number),
        parts: Some(parts),
        ..Default::default()
    }))
}
