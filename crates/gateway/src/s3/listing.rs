//! ListObjects, ListObjectsV2, ListObjectVersions and ListMultipartUploads.

use base64_simd::URL_SAFE_NO_PAD;
use groupstore_controller::catalog::Permission;
use groupstore_index::Listable;
use groupstore_index::protocol::{ListItem, ListQuery};
use groupstore_index::rows::{ObjectSummary, UploadSummary};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use s3s::dto::*;
use s3s::{S3Request, S3Response, S3Result, s3_error};

use super::api::{Api, Reply};
use super::auth::{check_permission, get_caller};
use super::checksums::{format_algorithm, format_type};
use super::multipart::create_initiator;
use super::query::find_parameter;
use super::response::{convert_timestamp, create_owner, format_etag};

const MAX_PAGE_SIZE: i32 = 1000;
pub const URL_ENCODED_BYTES: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'/');

pub fn parse_page_size(requested: Option<i32>) -> S3Result<usize> {
    usize::try_from(requested.unwrap_or(MAX_PAGE_SIZE).min(MAX_PAGE_SIZE))
        .map_err(|_| s3_error!(InvalidArgument, "The page size must not be negative."))
}

/// One page, with every name encoded as the request asks.
struct Listing<T> {
    encode_name: fn(String) -> String,
    prefix: Option<String>,
    delimiter: Option<String>,
    entries: Vec<(String, T)>,
    common_prefixes: Vec<CommonPrefix>,
    /// The last item, not encoded, if the page is truncated.
    continuation: Option<ListItem<T>>,
}

async fn fetch_listing<I, T: Listable>(
    api: &Api,
    request: &S3Request<I>,
    (permission, bucket): (Permission, &str),
    start: Vec<u8>,
    page_size: Option<i32>,
) -> S3Result<Listing<T>> {
    let get_parameter = |name| find_parameter(&request.uri, name).unwrap_or_default().into_owned();
    let (prefix, delimiter) = (get_parameter("prefix"), get_parameter("delimiter"));
    if get_caller(request).is_granted {
        check_permission(request, permission, bucket, &prefix)?;
    }
    let encode_name: fn(String) -> String = match get_parameter("encoding-type").as_str() {
        "" => |name| name,
        EncodingType::URL => |name| utf8_percent_encode(&name, URL_ENCODED_BYTES).collect(),
        _ => return Err(s3_error!(InvalidArgument, "encoding-type must be url.")),
    };
    let query =
        ListQuery::new(api.resolve_bucket(bucket).await?.id, &prefix, parse_page_size(page_size)?);
    let page =
        api.objects.list_items(ListQuery { delimiter: delimiter.clone(), start, ..query }).await?;
    let mut listing = Listing {
        encode_name,
        prefix: Some(encode_name(prefix)),
        delimiter: (!delimiter.is_empty()).then(|| encode_name(delimiter)),
        entries: Vec::with_capacity(page.items.len()),
        common_prefixes: Vec::new(),
        continuation: page.items.last().filter(|_| page.is_truncated).cloned(),
    };
    for ListItem { name, summary } in page.items {
        match summary {
            Some(summary) => listing.entries.push((encode_name(name), summary)),
            None => listing.common_prefixes.push(CommonPrefix { prefix: Some(encode_name(name)) }),
        }
    }
    Ok(listing)
}

fn compute_start_after(marker: &Option<String>) -> Vec<u8> {
    marker.as_ref().map(|key| format!("{key}\0").into()).unwrap_or_default()
}

fn describe_object((key, summary): (String, ObjectSummary), has_owner: bool) -> Object {
    let scheme = summary.digest.get_scheme();
    Object {
        key: Some(key),
        size: Some(summary.digest.size as i64),
        e_tag: Some(format_etag(summary.digest.etag)),
        last_modified: Some(convert_timestamp(summary.modified_unix_ms)),
        storage_class: Some(ObjectStorageClass::from_static("STANDARD")),
        checksum_algorithm: scheme.map(|scheme| vec![format_algorithm(scheme)]),
        checksum_type: scheme.map(format_type),
        owner: has_owner.then(create_owner),
        restore_status: None,
    }
}

pub async fn list_objects(
    api: &Api,
    request: &S3Request<ListObjectsInput>,
) -> Reply<ListObjectsOutput> {
    let input = &request.input;
    let (scope, start) = ((Permission::Read, &*input.bucket), compute_start_after(&input.marker));
    let listing = fetch_listing(api, request, scope, start, input.max_keys).await?;
    Ok(S3Response::new(ListObjectsOutput {
        name: Some(input.bucket.clone()),
        prefix: listing.prefix,
        delimiter: listing.delimiter,
        marker: Some((listing.encode_name)(input.marker.clone().unwrap_or_default())),
        encoding_type: input.encoding_type.clone(),
        max_keys: input.max_keys.or(Some(MAX_PAGE_SIZE)),
        is_truncated: Some(listing.continuation.is_some()),
        next_marker: listing.continuation.map(|item| (listing.encode_name)(item.name)),
        contents: Some(
            listing.entries.into_iter().map(|entry| describe_object(entry, true)).collect(),
        ),
        common_prefixes: Some(listing.common_prefixes),
        request_charged: None,
    }))
}

pub async fn list_objects_v2(
    api: &Api,
    request: &S3Request<ListObjectsV2Input>,
) -> Reply<ListObjectsV2Output> {
    let input = &request.input;
    let start = match input.continuation_token.as_ref().filter(|token| !token.is_empty()) {
        Some(token) => (URL_SAFE_NO_PAD.decode_to_vec(token))
            .map_err(|_| s3_error!(InvalidArgument, "The continuation token is invalid."))?,
        None => compute_start_after(&input.start_after),
    };
    let (scope, has_owner) = ((Permission::Read, &*input.bucket), input.fetch_owner == Some(true));
    let listing = fetch_listing(api, request, scope, start, input.max_keys).await?;
    let next_start = listing.continuation.as_ref().map(ListItem::get_successor);
    Ok(S3Response::new(ListObjectsV2Output {
        name: Some(input.bucket.clone()),
        prefix: listing.prefix,
        delimiter: listing.delimiter,
        start_after: input.start_after.clone().map(listing.encode_name),
        encoding_type: input.encoding_type.clone(),
        max_keys: input.max_keys.or(Some(MAX_PAGE_SIZE)),
        key_count: Some((listing.entries.len() + listing.common_prefixes.len()) as i32),
        is_truncated: Some(next_start.is_some()),
        continuation_token: input.continuation_token.clone(),
        next_continuation_token: next_start.map(|start| URL_SAFE_NO_PAD.encode_to_string(start)),
        contents: Some(
            listing.entries.into_iter().map(|entry| describe_object(entry, has_owner)).collect(),
        ),
        common_prefixes: Some(listing.common_prefixes),
        request_charged: None,
    }))
}

fn describe_version(entry: (String, ObjectSummary)) -> ObjectVersion {
    let object = describe_object(entry, true);
    ObjectVersion {
        key: object.key,
        size: object.size,
        e_tag: object.e_tag,
        last_modified: object.last_modified,
        storage_class: Some(ObjectVersionStorageClass::from_static("STANDARD")),
        checksum_algorithm: object.checksum_algorithm,
        checksum_type: object.checksum_type,
        owner: object.owner,
        restore_status: None,
        version_id: Some("null".into()),
        is_latest: Some(true),
    }
}

pub async fn list_object_versions(
    api: &Api,
    request: &S3Request<ListObjectVersionsInput>,
) -> Reply<ListObjectVersionsOutput> {
    let input = &request.input;
    let (scope, start) =
        ((Permission::Read, &*input.bucket), compute_start_after(&input.key_marker));
    let listing = fetch_listing(api, request, scope, start, input.max_keys).await?;
    Ok(S3Response::new(ListObjectVersionsOutput {
        name: Some(input.bucket.clone()),
        prefix: listing.prefix,
        delimiter: listing.delimiter,
        key_marker: Some((listing.encode_name)(input.key_marker.clone().unwrap_or_default())),
        version_id_marker: Some(input.version_id_marker.clone().unwrap_or_default()),
        encoding_type: input.encoding_type.clone(),
        max_keys: input.max_keys.or(Some(MAX_PAGE_SIZE)),
        is_truncated: Some(listing.continuation.is_some()),
        next_version_id_marker: listing.continuation.as_ref().map(|_| "null".into()),
        next_key_marker: listing.continuation.map(|item| (listing.encode_name)(item.name)),
        versions: Some(listing.entries.into_iter().map(describe_version).collect()),
        common_prefixes: Some(listing.common_prefixes),
        ..Default::default()
    }))
}

fn describe_upload((key, upload): (String, UploadSummary)) -> MultipartUpload {
    MultipartUpload {
        key: Some(key),
        upload_id: Some(upload.upload_id.to_string()),
        initiated: Some(convert_timestamp(upload.created_unix_ms)),
        initiator: Some(create_initiator()),
        owner: Some(create_owner()),
        storage_class: Some(StorageClass::from_static("STANDARD")),
        checksum_algorithm: upload.checksum_scheme.map(format_algorithm),
        checksum_type: upload.checksum_scheme.map(format_type),
    }
}

pub async fn list_multipart_uploads(
    api: &Api,
    request: &S3Request<ListMultipartUploadsInput>,
) -> Reply<ListMultipartUploadsOutput> {
    let input = &request.input;
    let key_marker = input.key_marker.clone().unwrap_or_default();
    let upload_id_marker = input.upload_id_marker.clone().unwrap_or_default();
    let start = match (key_marker.as_str(), upload_id_marker.as_str()) {
        ("", _) => String::new(),
        (key, "") => format!("{key}\x01"),
        (key, upload_id) => format!("{key}\0{upload_id}\0"),
    };
    let scope = (Permission::Write, &*input.bucket);
    let listing: Listing<UploadSummary> =
        fetch_listing(api, request, scope, start.into(), input.max_uploads).await?;
    let last_upload = listing.continuation.as_ref().and_then(|item| item.summary);
    Ok(S3Response::new(ListMultipartUploadsOutput {
        bucket: Some(input.bucket.clone()),
        prefix: listing.prefix,
        delimiter: listing.delimiter,
        key_marker: Some((listing.encode_name)(key_marker)),
        upload_id_marker: Some(upload_id_marker),
        encoding_type: input.encoding_type.clone(),
        max_uploads: input.max_uploads.or(Some(MAX_PAGE_SIZE)),
        is_truncated: Some(listing.continuation.is_some()),
        next_upload_id_marker: last_upload.map(|upload| upload.upload_id.to_string()),
        next_key_marker: listing.continuation.map(|item| (listing.encode_name)(item.name)),
        uploads: Some(listing.entries.into_iter().map(describe_upload).collect()),
        common_prefixes: Some(listing.common_prefixes),
        request_charged: None,
    }))
}
