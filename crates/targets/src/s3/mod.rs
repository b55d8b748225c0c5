//! A bucket of any S3 endpoint.
//!
//! A proxy can answer any request with 404 or 200 itself. So an answer without a request ID counts
//! only if the endpoint confirms it with a body in S3's format.

mod download;
mod headers;
mod mirror;
mod sdk;
mod upload;

use std::collections::BTreeSet;
use std::str::FromStr;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use async_trait::async_trait;
use aws_sdk_s3::Client;
use aws_sdk_s3::config::http::HttpRequest;
use aws_sdk_s3::error::{ProvideErrorMetadata, SdkError};
use aws_sdk_s3::operation::RequestId;
use aws_sdk_s3::primitives::DateTime;
use aws_sdk_s3::types::{EncodingType, ServerSideEncryption, Tag, Tagging};
use aws_smithy_runtime_api::http::Headers;
use groupstore_feed::{
    ABSENT_STATE, CUSTOMER_KEY_STATE, ERASED_COPY_HEADER, ERASURE_HEADER, LOST_STATE,
    MARKER_HEADER, ORIGIN_HEADER, REPLICATION_START_HEADER, RemoteItem, RemoteKey, RemoteMarker,
    RemoteObject, RemotePage, RemoteWrite, SHARD_COUNT_HEADER, STATE_HEADER, Site, SourceObject,
    TAGS_ORIGIN_HEADER, TIMESTAMPS_HEADER, Target, TargetError, TargetResult, format_origin,
    format_timestamps, normalize_headers, parse_origin,
};
use groupstore_s3_protocol::attributes::is_stored_header;
use groupstore_types::object::{ETag, ReplicaOrigin, Tags, Timestamps};
use groupstore_types::{BucketId, ObjectKey};

use self::headers::HeaderCapture;
pub use self::mirror::S3MirrorTarget;
use self::sdk::{create_client, escape_key, run_request};
use crate::transport::describe_error;

/// No object has this ETag.
const IMPOSSIBLE_ETAG: &str = "fence";
const REQUEST_ID_HEADER: &str = "x-amz-request-id";
/// Has the error code in MinIO's answer to a HEAD.
const MINIO_ERROR_HEADER: &str = "x-minio-error-code";
/// Is expected to be absent.
const PROBE_KEY: &str = "groupstore-probe";
const VERSION_ID_HEADER: &str = "x-amz-version-id";
const UNKNOWN_ORIGIN: ReplicaOrigin = ReplicaOrigin { site_id: 0, modified_unix_ms: 0 };

pub struct S3Site {
    client: Client,
    bucket_name: String,
    /// From the latest HEAD of an object, which precedes every write.
    is_minio: AtomicBool,
    /// Whether any object had a marker. A proxy in front of MinIO can replace the `Server` header.
    has_returned_marker: AtomicBool,
    /// From the latest confirmed HEAD of the bucket.
    has_request_ids: AtomicBool,
    has_versions: AtomicBool,
}

impl S3Site {
    pub fn new(target: &Target, bucket_name: &str) -> Self {
        Self {
            client: create_client(target),
            bucket_name: bucket_name.into(),
            is_minio: AtomicBool::new(false),
            has_returned_marker: AtomicBool::new(false),
            has_request_ids: AtomicBool::new(false),
            has_versions: AtomicBool::new(false),
        }
    }

    /// The answer to a HEAD has no error code, so a GET finds the reason for its `status`. Succeeds
    /// only if the key is absent.
    async fn confirm_absence(&self, key: &str, status: u16) -> TargetResult {
        let request = self.client.get_object().bucket(&self.bucket_name).key(escape_key(key));
        let send = async {
            match request.range("bytes=0-0").send().await {
                Err(error) if error.code() == Some("NoSuchKey") && status == 404 => Ok(Ok(())),
                Err(error) if needs_customer_key(&error) => Ok(Err(TargetError::Rejected(
                    "the target's object is encrypted with a customer's key (SSE-C)".into(),
                ))),
                result => result
                    .map(|_| Err(TargetError::Failed(format!("the target answered {status}")))),
            }
        };
        run_request(0, send).await?
    }

    /// Whether the store is MinIO, also behind a proxy that replaces the `Server` header.
    async fn probe_minio(&self) -> TargetResult<bool> {
        let request =
            self.client.head_object().bucket(&self.bucket_name).key(escape_key(PROBE_KEY));
        let send = async {
            match request.send().await {
                Err(SdkError::ServiceError(error)) if error.raw().status().as_u16() == 404 => {
                    Ok(error.raw().headers().contains_key(MINIO_ERROR_HEADER))
                }
                result => result.map(|_| false),
            }
        };
        run_request(0, send).await
    }

    fn check_request_id(&self, answer: &impl RequestId) -> TargetResult {
        if self.has_request_ids.load(Relaxed) {
            require_field(answer.request_id(), REQUEST_ID_HEADER)?;
        }
        Ok(())
    }

    fn detect_versioning(&self, version_id: Option<&str>) {
        self.has_versions.fetch_or(version_id.is_some(), Relaxed);
    }

    fn parse_marker(&self, headers: &Headers, is_minio: bool) -> RemoteMarker {
        match headers.get(MARKER_HEADER).and_then(|text| u64::from_str_radix(text, 16).ok()) {
            Some(marker) => {
                self.has_returned_marker.store(true, Relaxed);
                RemoteMarker::Present(marker)
            }
            None if is_minio || self.has_returned_marker.load(Relaxed) => RemoteMarker::Absent,
            None => RemoteMarker::Unknown,
        }
    }

    /// Returns `None` unless the site is a groupstore, which answers the header with a number.
    async fn fetch_site_detail<T: FromStr>(&self, header: &'static str) -> TargetResult<Option<T>> {
        let capture = HeaderCapture::default();
        let request = self.client.head_bucket().bucket(&self.bucket_name).customize();
        let request = request.mutate_request(move |x| _ = x.headers_mut().insert(header, "0"));
        self.check_request_id(&run_request(0, request.interceptor(capture.clone()).send()).await?)?;
        Ok(capture.take_headers().get(header).and_then(|text| text.parse().ok()))
    }

    async fn head_bucket(&self) -> TargetResult<Option<u64>> {
        let capture = HeaderCapture::default();
        let request = self.client.head_bucket().bucket(&self.bucket_name).customize();
        let request = request.mutate_request(request_origin).interceptor(capture.clone());
        let output = run_request(0, request.send()).await?;
        let site_id = find_origin(&capture.take_headers()).map(|origin| origin.site_id);
        if site_id.is_none() && output.request_id().is_none() {
            let request = self.client.list_objects_v2().bucket(&self.bucket_name).max_keys(1);
            let listing = run_request(0, request.send()).await?;
            require_field(listing.name(), "Name")?;
            if listing.request_id().is_some() {
                require_field(output.request_id(), REQUEST_ID_HEADER)?;
            }
        }
        self.has_request_ids.store(output.request_id().is_some(), Relaxed);
        Ok(site_id)
    }
}

/// The ETag of an object that KMS encrypts is no MD5.
fn is_kms(encryption: Option<&ServerSideEncryption>) -> bool {
    encryption.is_some_and(|name| name.as_str().starts_with("aws:kms"))
}

fn needs_customer_key(error: &impl ProvideErrorMetadata) -> bool {
    error.code() == Some("InvalidRequest")
        && error.message().is_some_and(|message| message.to_lowercase().contains("encrypt"))
}

/// Makes a groupstore name the origin of a bucket or an object in its response.
fn request_origin(request: &mut HttpRequest) {
    request.headers_mut().insert(ORIGIN_HEADER, format_origin(UNKNOWN_ORIGIN));
    request.headers_mut().insert(TIMESTAMPS_HEADER, format_timestamps(0, Timestamps::default()));
}

fn find_origin(headers: &Headers) -> Option<ReplicaOrigin> {
    parse_origin(headers.get(ORIGIN_HEADER)?)
}

/// Adds the write's ID and origin, which endpoints other than a groupstore ignore.
fn identify_write(write: &RemoteWrite) -> impl Fn(&mut HttpRequest) + Send + Sync + 'static {
    let write_id = write.write_id;
    let origin = write.origin;
    let timestamps =
        write.expected_timestamps.map(|expected| format_timestamps(write.tags_unix_ms, expected));
    move |request| {
        request.headers_mut().insert("idempotency-key", format!("replica-{write_id:016x}"));
        request.headers_mut().insert(ORIGIN_HEADER, format_origin(origin));
        if let Some(timestamps) = &timestamps {
            // A groupstore limits the number of headers, which the user metadata needs.
            request.headers_mut().remove("x-amz-user-agent");
            request.headers_mut().insert(TIMESTAMPS_HEADER, timestamps.clone());
        }
    }
}

fn format_if_match(write: &RemoteWrite) -> Option<String> {
    write.expected_etag.as_ref().map(|etag| format!("\"{etag}\""))
}

fn format_if_none_match(write: &RemoteWrite) -> Option<String> {
    write.expected_etag.is_none().then(|| "*".into())
}

fn require_field<T>(value: Option<T>, name: &str) -> TargetResult<T> {
    value.ok_or_else(|| TargetError::Unavailable(format!("the target's answer has no {name}")))
}

/// Returns the ETag without quotes. A proxy that compresses responses marks it as weak.
fn parse_etag(etag: Option<&str>) -> TargetResult<String> {
    Ok(require_field(etag, "ETag")?.trim_start_matches("W/").trim_matches('"').into())
}

#[async_trait]
impl Site for S3Site {
    async fn fetch_site_id(&self) -> TargetResult<Option<u64>> {
        self.head_bucket().await.map_err(|error| {
            TargetError::Unavailable(format!("cannot use bucket={:?}: {error}", self.bucket_name))
        })
    }

    async fn fetch_replication_start(&self) -> TargetResult<Option<u64>> {
        self.fetch_site_detail(REPLICATION_START_HEADER).await
    }

    fn has_versions(&self) -> bool {
        self.has_versions.load(Relaxed)
    }

    async fn head_object(&self, key: &str) -> TargetResult<RemoteKey> {
        let capture = HeaderCapture::default();
        let request =
            self.client.head_object().bucket(&self.bucket_name).key(escape_key(key)).customize();
        let request = request.mutate_request(request_origin).interceptor(capture.clone());
        let send = async {
            match request.send().await {
                Err(SdkError::ServiceError(error)) => match error.raw().status().as_u16() {
                    status @ (400 | 404) => Ok(Err(status)),
                    _ => Err(SdkError::ServiceError(error)),
                },
                result => result.map(Ok),
            }
        };
        let output = run_request(0, send).await?;
        let response_headers = capture.take_headers();
        let state = response_headers.get(STATE_HEADER);
        // An absent bucket has the same status as an absent key.
        let is_key_absent = matches!(state, Some(ABSENT_STATE | LOST_STATE))
            || response_headers.get(MINIO_ERROR_HEADER) == Some("NoSuchKey");
        if let Err(status) = output
            && (status != 404 || response_headers.request_id().is_none() || !is_key_absent)
        {
            self.confirm_absence(key, status).await?;
        }
        self.check_request_id(&response_headers)?;
        self.detect_versioning(response_headers.get(VERSION_ID_HEADER));
        let is_minio = response_headers.get("server").is_some_and(|x| x.starts_with("MinIO"));
        self.is_minio.store(is_minio, Relaxed);
        // MinIO drops a key's empty segments, and stores `a/` as `a__XLDIR__`, so a write would
        // change another object.
        if (key.starts_with('/') || key.contains("//") || key.ends_with("__XLDIR__"))
            && find_origin(&response_headers).is_none()
            && (is_minio
                || response_headers.contains_key(MINIO_ERROR_HEADER)
                || output.is_ok() && self.probe_minio().await?)
        {
            return Err(TargetError::InvalidKey(
                "the target cannot store its key unchanged".into(),
            ));
        }
        let Ok(output) = output else {
            let [erased_unix_ms, erased_copy_unix_ms] = [ERASURE_HEADER, ERASED_COPY_HEADER]
                .map(|name| response_headers.get(name).and_then(|x| x.parse().ok()));
            let may_be_lost = state == Some(LOST_STATE);
            return Ok(RemoteKey {
                object: None,
                may_be_lost,
                erased_unix_ms,
                erased_copy_unix_ms,
            });
        };
        let stored_headers =
            response_headers.iter_bytes().filter(|(name, _)| is_stored_header(name));
        let modified_time = require_field(output.last_modified, "Last-Modified")?;
        let etag = parse_etag(output.e_tag())?;
        let size = require_field(output.content_length, "Content-Length")? as u64;
        // With SSE-S3, MinIO can return the encrypted ETag of a directory key.
        let is_etag_encrypted =
            is_kms(output.server_side_encryption()) || is_minio && key.ends_with('/');
        let object = RemoteObject {
            size,
            plain_etag: (!is_etag_encrypted).then(|| etag.clone()),
            etag,
            modified_unix_ms: modified_time.secs().max(0) as u64 * 1000,
            headers: normalize_headers(stored_headers),
            rewrites_headers: is_minio,
            origin: find_origin(&response_headers),
            tags_origin: response_headers.get(TAGS_ORIGIN_HEADER).and_then(parse_origin),
            has_customer_key: state == Some(CUSTOMER_KEY_STATE),
            marker: self.parse_marker(&response_headers, is_minio),
        };
        Ok(RemoteKey { object: Some(object), ..Default::default() })
    }

    async fn compute_plain_etag(&self, key: &str, object: &RemoteObject) -> TargetResult<ETag> {
        self.hash_object(key, object).await
    }

    async fn get_tags(&self, key: &str) -> TargetResult<Tags> {
        let request =
            self.client.get_object_tagging().bucket(&self.bucket_name).key(escape_key(key));
        let output = run_request(0, request.send()).await?;
        let mut tags = Tags::from_iter(output.tag_set.into_iter().map(|tag| (tag.key, tag.value)));
        tags.sort();
        Ok(tags)
    }

    async fn list_objects(&self, start_after: &str) -> TargetResult<RemotePage> {
        let request = (self.client.list_objects_v2().bucket(&self.bucket_name))
            .encoding_type(EncodingType::Url)
            .set_start_after((!start_after.is_empty()).then(|| start_after.into()));
        let mut pages = request.into_paginator().send();
        // A page may be empty although more follow.
        while let Some(output) = run_request(0, pages.try_next()).await? {
            let items = output.contents().iter().map(|object| {
                let mut key = require_field(object.key(), "Key")?.to_owned();
                if output.encoding_type == Some(EncodingType::Url) {
                    let encoded = key.replace('+', " ");
                    key = percent_encoding::percent_decode_str(&encoded).decode_utf8_lossy().into();
                }
                let size = require_field(object.size, "Size")? as u64;
                Ok(RemoteItem { key, size, etag: parse_etag(object.e_tag())? })
            });
            let items = items.collect::<TargetResult<Vec<_>>>()?;
            if !items.is_empty() {
                return Ok(RemotePage { items, is_truncated: output.is_truncated == Some(true) });
            }
        }
        Ok(RemotePage::default())
    }

    async fn put_object(&self, write: &RemoteWrite, source: &SourceObject) -> TargetResult {
        match source.list_part_sizes() {
            None => self.put_whole_object(write, source).await,
            Some(part_sizes) => self.put_multipart_object(write, source, &part_sizes).await,
        }
    }

    async fn put_tags(&self, write: &RemoteWrite, tags: &Tags) -> TargetResult {
        let tags = tags.iter().map(|(key, value)| Tag::builder().key(key).value(value).build());
        let tagging = (tags.collect::<Result<_, _>>())
            .and_then(|tags| Tagging::builder().set_tag_set(Some(tags)).build())
            .map_err(|error| describe_error(&error))?;
        let request =
            self.client.put_object_tagging().bucket(&self.bucket_name).key(escape_key(&write.key));
        let request = request.tagging(tagging).customize().mutate_request(identify_write(write));
        self.check_request_id(&run_request(0, request.send()).await?)
    }

    async fn delete_object(&self, write: &RemoteWrite) -> TargetResult {
        let request =
            self.client.delete_object().bucket(&self.bucket_name).key(escape_key(&write.key));
        let modified_time =
            write.expected_modified_unix_ms.map(|x| DateTime::from_millis(x as i64));
        let request = (request.set_if_match(format_if_match(write)))
            .set_if_match_last_modified_time(modified_time)
            .customize();
        let request = request.mutate_request(identify_write(write));
        let output = run_request(0, request.send()).await?;
        self.detect_versioning(output.version_id());
        self.check_request_id(&output)
    }

    /// Each shard of a groupstore has its own records of IDs, so the fence is sent with a key of each.
    async fn fence_unnamed_write(&self, write_id: u64) -> TargetResult {
        let shard_count = self.fetch_site_detail(SHARD_COUNT_HEADER).await?.unwrap_or(0_u16);
        let mut fenced_shards = BTreeSet::new();
        for number in 0_u64.. {
            if fenced_shards.len() == usize::from(shard_count) {
                break;
            }
            let object = ObjectKey { bucket_id: BucketId(0), key: format!("fence-{number}") };
            if fenced_shards.insert(object.compute_shard(shard_count)) {
                self.fence_write(&object.key, write_id).await?;
            }
        }
        Ok(())
    }

    /// A groupstore records the failed condition as the outcome of the ID.
    async fn fence_write(&self, key: &str, write_id: u64) -> TargetResult {
        let expected_etag = Some(IMPOSSIBLE_ETAG.into());
        let write = RemoteWrite {
            key: key.into(),
            write_id,
            expected_etag,
            expected_modified_unix_ms: None,
            expected_timestamps: None,
            origin: UNKNOWN_ORIGIN,
            tags_unix_ms: 0,
            marker: None,
        };
        match self.delete_object(&write).await {
            Err(TargetError::Conflict) => Ok(()),
            result => result,
        }
    }
}
