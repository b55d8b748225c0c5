//! CopyObject and UploadPartCopy.

use groupstore_controller::catalog::Permission;
use groupstore_index::protocol::Rejection;
use groupstore_index::rows::ObjectSummary;
use http::HeaderMap;
use s3s::dto::*;
use s3s::{S3Request, S3Response, S3Result, s3_error};

use super::api::{Api, Reply};
use super::auth::{check_permission, check_version_id};
use super::checksums::{ChecksumFields, format_type, parse_algorithm};
use super::conditions::{parse_read_conditions, parse_write_conditions};
use super::headers::{extract_original_attributes, get_text};
use super::multipart::parse_part_target;
use super::response::{convert_timestamp, format_etag};
use groupstore_object_store::GatewayError;
use groupstore_object_store::operations::{self, CopyOptions, WriteRequest};

/// Unlike `s3s`, decodes `+` as a space, which is how s5cmd encodes one.
fn parse_source(headers: &HeaderMap) -> S3Result<CopySource> {
    let text = get_text(headers, "x-amz-copy-source").unwrap_or_default();
    CopySource::parse(&text.replace('+', "%20"))
        .map_err(|error| s3_error!(InvalidArgument, "x-amz-copy-source is invalid: {error}."))
}

fn parse_source_range(text: &str) -> S3Result<std::ops::Range<u64>> {
    match Range::parse(text) {
        Ok(Range::Int { first, last: Some(last) }) => Ok(first..last.saturating_add(1)),
        _ => Err(s3_error!(InvalidArgument, "x-amz-copy-source-range must be bytes=FIRST-LAST.")),
    }
}

async fn run_copy<T>(
    api: &Api,
    request: &S3Request<T>,
    write: WriteRequest,
    options: CopyOptions,
) -> S3Result<ObjectSummary> {
    let CopySource::Bucket { bucket, key, version_id } = &parse_source(&request.headers)? else {
        return Err(s3_error!(NotImplemented, "The copy source must be BUCKET/KEY."));
    };
    check_permission(request, Permission::Read, bucket, key)?;
    check_version_id(version_id.as_deref())?;
    let range = options.part.and(get_text(&request.headers, "x-amz-copy-source-range"));
    let source = operations::CopySource {
        object: api.resolve_object(bucket, key).await?,
        range: range.map(parse_source_range).transpose()?,
        conditions: parse_read_conditions(&request.headers, "x-amz-copy-source-if-"),
    };
    if source.object == write.object && options == CopyOptions::default() {
        return Err(s3_error!(
            InvalidRequest,
            "A copy of an object onto itself must change something."
        ));
    }
    let result = api.objects.copy_object(write, source, options).await;
    if let Err(GatewayError::Rejected(Rejection::BucketDeleted)) = result {
        api.fetch_bucket(bucket).await?;
    }
    Ok(result?)
}

fn is_replacement(directive: Option<&str>) -> S3Result<bool> {
    match directive {
        None | Some("COPY") => Ok(false),
        Some("REPLACE") => Ok(true),
        Some(_) => Err(s3_error!(InvalidArgument, "A directive must be COPY or REPLACE.")),
    }
}

pub async fn copy_object(
    api: &Api,
    request: &S3Request<CopyObjectInput>,
) -> Reply<CopyObjectOutput> {
    let input = &request.input;
    let attributes = extract_original_attributes(request)?;
    let metadata_directive = input.metadata_directive.as_ref().map(MetadataDirective::as_str);
    let tagging_directive = input.tagging_directive.as_ref().map(TaggingDirective::as_str);
    let algorithm = input.checksum_algorithm.as_ref().map(ChecksumAlgorithm::as_str);
    let options = CopyOptions {
        part: None,
        acl: attributes.acl,
        headers: is_replacement(metadata_directive)?.then_some(attributes.headers),
        tags: is_replacement(tagging_directive)?.then_some(attributes.tags),
        checksum_algorithm: algorithm.map(parse_algorithm).transpose()?,
    };
    let mut write = api.resolve_write(request, &input.bucket, &input.key).await?;
    write.conditions = parse_write_conditions(&request.headers)?;
    let summary = run_copy(api, request, write, options).await?;
    let result = CopyObjectResult {
        e_tag: Some(format_etag(summary.digest.etag)),
        last_modified: Some(convert_timestamp(summary.modified_unix_ms)),
        checksum_type: summary.digest.get_scheme().map(format_type),
        ..Default::default()
    };
    let copy_object_result = Some(result.with_digest(&summary.digest));
    Ok(S3Response::new(CopyObjectOutput { copy_object_result, ..Default::default() }))
}

pub async fn upload_part_copy(
    api: &Api,
    request: &S3Request<UploadPartCopyInput>,
) -> Reply<UploadPartCopyOutput> {
    let input = &request.input;
    let part = Some(parse_part_target(&input.upload_id, input.part_number)?);
    let options = CopyOptions { part, ..Default::default() };
    let write = api.resolve_write(request, &input.bucket, &input.key).await?;
    let summary = run_copy(api, request, write, options).await?;
    let result = CopyPartResult {
        e_tag: Some(format_etag(summary.digest.etag)),
        last_modified: Some(convert_timestamp(summary.modified_unix_ms)),
        ..Default::default()
    };
    let copy_part_result = Some(result.with_digest(&summary.digest));
    Ok(S3Response::new(UploadPartCopyOutput { copy_part_result, ..Default::default() }))
}
