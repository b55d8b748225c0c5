//! Streams a local object to the target, whole or in its original parts.

use std::ops::Range;

use aws_sdk_s3::config::http::HttpRequest;
use aws_sdk_s3::primitives::ByteStream;
use aws_sdk_s3::types::{CompletedMultipartUpload, CompletedPart};
use base64_simd::STANDARD;
use futures::{StreamExt, TryStreamExt, stream};
use groupstore_feed::{
    RemoteWrite, SourceObject, TargetError, TargetResult, list_replicated_headers,
};
use groupstore_types::object::ChecksumAlgorithm;
use http_body_util::StreamBody;
use hyper::body::Frame;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use sync_wrapper::SyncStream;

use super::sdk::run_request;
use super::{S3Site, format_if_match, format_if_none_match, identify_write};

const MAX_CONCURRENT_PARTS: usize = 4;
/// A target is taken to assemble parts this many times faster than it receives them.
const ASSEMBLY_SPEEDUP: u64 = 1000;

async fn open_body(source: &SourceObject, range: Range<u64>) -> TargetResult<ByteStream> {
    let blocks = source
        .open_range(range)
        .await
        .map_err(|error| TargetError::Unavailable(format!("cannot read an object: {error}")))?;
    Ok(ByteStream::from_body_1_x(StreamBody::new(SyncStream::new(blocks.map_ok(Frame::data)))))
}

/// Returns a function that gives a request the object's stored headers and tags.
fn describe_object(
    source: &SourceObject,
) -> TargetResult<impl Fn(&mut HttpRequest) + Send + Sync + 'static> {
    let mut headers = Vec::new();
    for (name, value) in list_replicated_headers(&source.value) {
        let create_error =
            |_| TargetError::Rejected("a header is not UTF-8, so it cannot be signed".into());
        let value = String::from_utf8(value).map_err(create_error)?;
        headers.push((name, value));
    }
    let tags = source.value.attributes.tags.iter().map(|(key, value)| {
        let [key, value] = [key, value].map(|text| utf8_percent_encode(text, NON_ALPHANUMERIC));
        format!("{key}={value}")
    });
    let tagging = Vec::from_iter(tags).join("&");
    headers.extend((!tagging.is_empty()).then(|| ("x-amz-tagging".into(), tagging)));
    Ok(move |request: &mut HttpRequest| {
        request.headers_mut().remove("content-type");
        for (name, value) in &headers {
            request.headers_mut().append(name.clone(), value.clone());
        }
    })
}

impl S3Site {
    /// The target verifies the body against the MD5 and the checksum of the original upload.
    pub(super) async fn put_whole_object(
        &self,
        write: &RemoteWrite,
        source: &SourceObject,
    ) -> TargetResult {
        let digest = &source.value.digest;
        let mut request = (self.client.put_object().bucket(&self.bucket_name).key(&write.key))
            .set_if_match(format_if_match(write))
            .set_if_none_match(format_if_none_match(write))
            .content_length(digest.size as i64)
            .content_md5(STANDARD.encode_to_string(digest.etag.md5))
            .body(open_body(source, 0..digest.size).await?);
        if let Some(checksum) = &digest.checksum {
            let value = STANDARD.encode_to_string(&checksum.value);
            request = match checksum.scheme.algorithm {
                ChecksumAlgorithm::Crc32 => request.checksum_crc32(value),
                ChecksumAlgorithm::Crc32c => request.checksum_crc32_c(value),
                ChecksumAlgorithm::Crc64Nvme => request.checksum_crc64_nvme(value),
                ChecksumAlgorithm::Sha1 => request.checksum_sha1(value),
                ChecksumAlgorithm::Sha256 => request.checksum_sha256(value),
            };
        }
        let request = request.customize().mutate_request(describe_object(source)?);
        run_request(digest.size, request.mutate_request(identify_write(write)).send())
            .await
            .map(drop)
    }

    pub(super) async fn put_multipart_object(
        &self,
        write: &RemoteWrite,
        source: &SourceObject,
        part_sizes: &[u64],
    ) -> TargetResult {
        let request = self.client.create_multipart_upload().bucket(&self.bucket_name);
        let request = request.key(&write.key).customize().mutate_request(describe_object(source)?);
        let upload_id = run_request(0, request.send()).await?.upload_id.unwrap_or_default();
        let result = self.complete_upload(write, source, part_sizes, &upload_id).await;
        if result.is_err() {
            let request = self.client.abort_multipart_upload().bucket(&self.bucket_name);
            let request = request.key(&write.key).upload_id(upload_id);
            if let Err(error) = run_request(0, request.send()).await {
                tracing::warn!(key = write.key, %error, "an upload remains open at the target");
            }
        }
        result
    }

    async fn complete_upload(
        &self,
        write: &RemoteWrite,
        source: &SourceObject,
        part_sizes: &[u64],
        upload_id: &str,
    ) -> TargetResult {
        let ranges = Vec::from_iter(part_sizes.iter().scan(0, |end, size| {
            *end += size;
            Some(*end - size..*end)
        }));
        let uploads = stream::iter((1..).zip(ranges)).map(|(part_number, range)| async move {
            let size = range.end - range.start;
            let request = (self.client.upload_part().bucket(&self.bucket_name).key(&write.key))
                .upload_id(upload_id)
                .part_number(part_number)
                .content_length(size as i64)
                .body(open_body(source, range).await?);
            let etag = run_request(size, request.send()).await?.e_tag;
            Ok(CompletedPart::builder().part_number(part_number).set_e_tag(etag).build())
        });
        let parts: TargetResult<_> = uploads.buffered(MAX_CONCURRENT_PARTS).try_collect().await;
        let request = (self.client.complete_multipart_upload().bucket(&self.bucket_name))
            .key(&write.key)
            .upload_id(upload_id)
            .set_if_match(format_if_match(write))
            .set_if_none_match(format_if_none_match(write))
            .multipart_upload(CompletedMultipartUpload::builder().set_parts(Some(parts?)).build());
        let request = request.customize().mutate_request(identify_write(write));
        run_request(source.value.digest.size / ASSEMBLY_SPEEDUP, request.send()).await.map(drop)
    }
}
