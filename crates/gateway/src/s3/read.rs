//! GetObject and HeadObject.

use groupstore_index::rows::ObjectRow;
use groupstore_types::ObjectKey;
use s3s::dto::{
    GetObjectInput, GetObjectOutput, HeadObjectInput, HeadObjectOutput, Range, StreamingBlob,
};
use s3s::{S3Response, S3Result, s3_error};
use sync_wrapper::SyncStream;
use tokio::time::Instant;

use super::headers::restore_headers;
use super::{Api, Reply, convert_timestamp, format_etag};
use crate::objects::start_deadline;

/// The bytes of an existing object that a request asks for.
struct Selection {
    row: ObjectRow,
    range: std::ops::Range<u64>,
    content_range: Option<String>,
}

async fn select_range(
    api: &Api,
    object: &ObjectKey,
    requested: Option<Range>,
    deadline: Instant,
) -> S3Result<Selection> {
    let row = api
        .objects
        .find_object(object, deadline)
        .await?
        .ok_or_else(|| s3_error!(NoSuchKey, "The key does not exist."))?;
    let size = row.value.digest.size;
    let Some(requested) = requested else {
        return Ok(Selection { row, range: 0..size, content_range: None });
    };
    let range =
        (requested.check(size).ok().filter(|range| !range.is_empty())).ok_or_else(|| {
            s3_error!(InvalidRange, "The range is outside the object's {size} bytes.")
        })?;
    let content_range = Some(format!("bytes {}-{}/{size}", range.start, range.end - 1));
    Ok(Selection { row, range, content_range })
}

pub async fn get_object(api: &Api, input: GetObjectInput) -> Reply<GetObjectOutput> {
    let deadline = start_deadline();
    let object = api.resolve_object(&input.bucket, input.key).await?;
    let Selection { row, range, content_range } =
        select_range(api, &object, input.range, deadline).await?;
    let body = api.objects.read_content(object, row.value.content, range.clone(), deadline).await?;
    let output = GetObjectOutput {
        body: Some(StreamingBlob::wrap(SyncStream::new(body))),
        accept_ranges: Some("bytes".into()),
        content_length: Some((range.end - range.start) as i64),
        content_range,
        e_tag: Some(format_etag(row.value.digest.etag.md5)),
        last_modified: Some(convert_timestamp(row.modified_unix_ms)),
        ..Default::default()
    };
    Ok(S3Response::with_headers(output, restore_headers(row.value.attributes.headers)?))
}

pub async fn head_object(api: &Api, input: HeadObjectInput) -> Reply<HeadObjectOutput> {
    let deadline = start_deadline();
    let object = api.resolve_object(&input.bucket, input.key).await?;
    let Selection { row, range, content_range } =
        select_range(api, &object, input.range, deadline).await?;
    let output = HeadObjectOutput {
        accept_ranges: Some("bytes".into()),
        content_length: Some((range.end - range.start) as i64),
        content_range,
        e_tag: Some(format_etag(row.value.digest.etag.md5)),
        last_modified: Some(convert_timestamp(row.modified_unix_ms)),
        ..Default::default()
    };
    Ok(S3Response::with_headers(output, restore_headers(row.value.attributes.headers)?))
}
