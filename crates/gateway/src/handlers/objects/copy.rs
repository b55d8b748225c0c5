//! CopyObject and UploadPartCopy.

use std::sync::Arc;
use std::time::Duration;

use groupstore_controller::catalog::Bucket;
use groupstore_http1::Response;
use groupstore_index::protocol::Rejection;
use groupstore_index::rows::{ObjectSummary, VersionRow};
use groupstore_object_store::{
    CopyForecast, CopyOptions, CopySource, CopyVersions, GatewayError, WriteRequest, Written,
};
use groupstore_s3_protocol::checksums::{
    parse_algorithm_header, write_checksum, write_object_checksum,
};
use groupstore_s3_protocol::conditions::{
    ConditionSubject, parse_copy_range, parse_write_conditions,
};
use groupstore_s3_protocol::headers::get_text;
use groupstore_s3_protocol::policy::RequestOption;
use groupstore_s3_protocol::request_id::{is_cpp_sdk, is_retry};
use groupstore_s3_protocol::versions::{insert_new_version_id, insert_source_version_id};
use groupstore_s3_protocol::xml::Document;
use groupstore_s3_protocol::{self as protocol, Operation, S3Result, s3_error};
use groupstore_types::{BucketId, ObjectKey, VersionId, Versioning};
use http::HeaderMap;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use super::multipart::parse_part_target;
use super::{extract_attributes, parse_conditions};
use crate::pipeline::response::{LateResult, answer_with_keep_alive, write_etag, write_time};
use crate::pipeline::{Authority, OptionTarget, Request, RequestResult, Service, create_denial};

/// How much longer the head of a response waits if it has version IDs, which a concurrent write can
/// still change. The sum stays below the Java SDK's read timeout of 30 s.
const VERSIONED_HEAD_DELAY: Duration = Duration::from_secs(25);
/// A running copy reserves its version ID this long before its head is due.
const RESERVATION_LEAD_TIME: Duration = Duration::from_millis(500);
/// Lets a copy that misses its deadline fail with a status.
const DEADLINE_MARGIN: Duration = Duration::from_millis(100);

struct ResolvedSource {
    source: CopySource,
    /// `None` if it does not exist.
    bucket: Option<Arc<Bucket>>,
    version_id: Option<VersionId>,
}

/// Also authorizes reading the source.
async fn resolve_source(service: &Service, request: &Request<'_>) -> RequestResult<ResolvedSource> {
    let headers = &request.head.headers;
    let protocol::CopySource { bucket: bucket_name, key, version_id } =
        protocol::CopySource::parse(headers)?;
    let bucket = service.catalog.find_bucket(request.context, &bucket_name).await?;
    let is_permitted = match &bucket {
        Some(bucket) => {
            let operation = Operation::GetObject;
            let access = service.check_version_access(request, operation, bucket, &key, version_id);
            access.await? != Authority::ObjectAcl
        }
        None => request.caller.key.as_ref().is_some_and(|key| key.is_bucket_visible(&bucket_name)),
    };
    if !is_permitted {
        return Err(create_denial().into());
    }
    // No bucket has the ID 0.
    let bucket_id = bucket.as_ref().map_or(BucketId(0), |bucket| bucket.id);
    let source = CopySource {
        bucket_name,
        object: ObjectKey { bucket_id, key },
        range: parse_copy_range(headers)?,
        conditions: parse_conditions(headers, ConditionSubject::CopySource)?,
    };
    Ok(ResolvedSource { source, bucket, version_id })
}

/// Returns whether the caller may copy the source's tags. One who may not can still copy an object
/// that has none.
async fn authorize_source_tags(
    service: &Service,
    request: &Request<'_>,
    source: OptionTarget<'_>,
) -> RequestResult<bool> {
    let authorization = service
        .authorize_option_on(request, RequestOption::ReadObjectTags, source)
        .and_then(|()| service.authorize_option(request, RequestOption::SetObjectTags));
    let Err(denial) = authorization else { return Ok(true) };
    let object = ObjectKey { bucket_id: source.bucket.id, key: source.key.into() };
    match service.objects.get_version(request.context, &object, source.version_id).await {
        Ok(VersionRow::Object(row)) if !row.value.attributes.tags.is_empty() => Err(denial),
        // The copy reports an absent source itself, unless it is the retry of a success.
        Ok(_) | Err(GatewayError::Rejected(_)) => Ok(false),
        Err(error) => Err(error.into()),
    }
}

fn get_root_name(is_part: bool) -> &'static str {
    if is_part { "CopyPartResult" } else { "CopyObjectResult" }
}

fn create_version_headers(versions: CopyVersions) -> HeaderMap {
    let mut headers = HeaderMap::new();
    insert_new_version_id(&mut headers, versions.version_id);
    insert_source_version_id(&mut headers, versions.source_version_id);
    headers
}

fn describe_copy(written: Written<ObjectSummary>, is_part: bool) -> LateResult {
    let Written { value: summary, version_id, source_version_id, .. } = written;
    let headers = create_version_headers(CopyVersions { version_id, source_version_id });
    let document = Document::create(get_root_name(is_part), |xml| {
        write_time(xml, "LastModified", summary.modified_unix_ms);
        write_etag(xml, summary.digest.etag);
        match is_part {
            true => write_checksum(xml, summary.digest.checksum.as_ref(), 0),
            false => write_object_checksum(xml, &summary.digest),
        }
    });
    LateResult { document, headers }
}

/// When to send `200` although the copy has not ended.
fn choose_head_deadline(request: &Request, source_bucket: &Bucket) -> Instant {
    let has_version_ids = [source_bucket, request.get_bucket()]
        .iter()
        .any(|bucket| bucket.settings.versioning != Versioning::Unversioned);
    // The C++ SDK gives up after 3 s without a byte, and any retry may follow such a timeout.
    let headers = &request.head.headers;
    let can_wait = has_version_ids && !is_cpp_sdk(headers) && !is_retry(headers);
    let delay = if can_wait { VERSIONED_HEAD_DELAY } else { Duration::ZERO };
    request.context.get_deadline() + delay
}

/// Only the duplicate of a recorded copy needs no source.
async fn answer_without_source_bucket(
    service: &Service,
    request: &Request<'_>,
    write: &WriteRequest,
    source: &CopySource,
    options: CopyOptions,
) -> RequestResult<Response> {
    // The original request has these options if its caller was not permitted to copy tags.
    let untagged =
        CopyOptions { tags: options.tags.clone().or(Some(Vec::new())), ..options.clone() };
    for options in [options, untagged] {
        let result = service.objects.find_copy_result(request.context, write, source, &options);
        if let Some(written) = result.await? {
            let mut response = describe_copy(written, options.part.is_some()).into_response();
            request.encryption.insert_headers(response.headers_mut());
            return Ok(response);
        }
    }
    Err(s3_error!(NoSuchBucket, "The source's bucket does not exist.").into())
}

async fn run_copy(
    service: &Service,
    request: &Request<'_>,
    mut write: WriteRequest,
    mut options: CopyOptions,
) -> RequestResult<Response> {
    let ResolvedSource { source, bucket: source_bucket, version_id } =
        resolve_source(service, request).await?;
    write.source_version_id = version_id;
    let Some(source_bucket) = source_bucket else {
        return answer_without_source_bucket(service, request, &write, &source, options).await;
    };
    let is_onto_itself =
        source.object == write.object && options.part.is_none() && version_id.is_none();
    let has_changes = options != CopyOptions::default()
        || write.rewrites_data
        || get_text(&request.head.headers, "x-amz-storage-class").is_some();
    if is_onto_itself && !has_changes {
        Err(s3_error!(InvalidRequest, "A copy of an object onto itself must change something."))?;
    }
    let target = OptionTarget { bucket: &source_bucket, key: &source.object.key, version_id };
    let copies_tags = options.tags.is_none() && options.part.is_none() && !is_onto_itself;
    if copies_tags && !authorize_source_tags(service, request, target).await? {
        // The source may get tags before it is read.
        options.tags = Some(Vec::new());
    }
    let hides_absence =
        service.authorize_option_on(request, RequestOption::RevealAbsence, target).is_err();
    // Otherwise the data stays as it is, and may be older than encryption.
    let is_encrypted = !is_onto_itself || write.rewrites_data;
    let objects = service.objects.clone();
    let catalog = service.catalog.clone();
    let is_part = options.part.is_some();
    let context = request.context.clone();
    let head_deadline = choose_head_deadline(request, &source_bucket);
    let (sender, mut forecasts) = watch::channel(None);
    let forecast = CopyForecast { time: head_deadline - RESERVATION_LEAD_TIME, sender };
    // A copy that stored its bytes before its forecast was due has only its commit left.
    let early_headers = async move {
        sleep_until(head_deadline + DEADLINE_MARGIN).await;
        let versions = *forecasts.wait_for(Option::is_some).await.ok()?;
        versions.map(create_version_headers)
    };
    let copy = async move {
        let result = objects.copy_object(&context, write, source, options, Some(&forecast)).await;
        match result {
            // The source's cached ID may be stale, and the pipeline refreshes only the target's.
            Err(GatewayError::Rejected(Rejection::BucketDeleted)) => {
                catalog.fetch_bucket(&context, &source_bucket.name).await?;
            }
            Err(GatewayError::Rejected(
                Rejection::NoSuchKey | Rejection::NoSuchVersion | Rejection::DeleteMarker,
            )) if hides_absence => Err(create_denial())?,
            Err(GatewayError::Rejected(Rejection::DeleteMarker)) => {
                Err(s3_error!(InvalidRequest, "The source version is a delete marker."))?;
            }
            _ => {}
        }
        Ok(describe_copy(result?, is_part))
    };
    let mut response =
        answer_with_keep_alive(request.request_id, early_headers, get_root_name(is_part), copy)
            .await?;
    if is_encrypted {
        request.encryption.insert_headers(response.headers_mut());
    }
    Ok(response)
}

fn is_replacement(headers: &HeaderMap, directive_name: &str) -> S3Result<bool> {
    match get_text(headers, directive_name) {
        None | Some("COPY") => Ok(false),
        Some("REPLACE") => Ok(true),
        Some(_) => Err(s3_error!(InvalidArgument, "{directive_name} must be COPY or REPLACE.")),
    }
}

pub async fn copy_object(service: &Service, request: &mut Request<'_>) -> RequestResult<Response> {
    let headers = &request.head.headers;
    let attributes = extract_attributes(headers)?;
    let options = CopyOptions {
        part: None,
        acl: attributes.acl,
        headers: is_replacement(headers, "x-amz-metadata-directive")?.then_some(attributes.headers),
        tags: is_replacement(headers, "x-amz-tagging-directive")?.then_some(attributes.tags),
        checksum_algorithm: parse_algorithm_header(headers)?,
    };
    let mut write = request.create_write(service)?;
    write.conditions = parse_write_conditions(headers)?;
    write.rewrites_data = request.encryption.is_explicit || write.source_customer_key.is_some();
    run_copy(service, request, write, options).await
}

pub async fn upload_part_copy(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let part = Some(parse_part_target(&request.head.query)?);
    let options = CopyOptions { part, ..Default::default() };
    run_copy(service, request, request.create_write(service)?, options).await
}
