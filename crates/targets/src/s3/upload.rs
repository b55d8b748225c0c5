//! Streams a local object to the target, whole or in its original parts.
//!
//! Invariant: every body has a `Content-MD5`, and a write succeeds only with the original's ETag.

use std::fmt::Display;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use aws_sdk_s3::primitives::ByteStream;
use aws_sdk_s3::types::{CompletedMultipartUpload, CompletedPart};
use base64_simd::STANDARD;
use futures::{StreamExt, TryStreamExt, stream};
use groupstore_feed::{RemoteWrite, SourceObject, TargetError, TargetResult, retry_request};
use groupstore_types::object::{ChecksumAlgorithm, ETag};
use http_body_util::StreamBody;
use hyper::body::Frame;
use md5::{Digest, Md5};
use sync_wrapper::SyncStream;

use super::headers::ObjectHeaders;
use super::sdk::{escape_key, run_request};
use super::{
    S3Site, format_if_match, format_if_none_match, identify_write, is_kms, parse_etag,
    require_field,
};
use crate::transport::sanitize_text;

const EXTRACTION_HEADER: &str = "x-amz-meta-snowball-auto-extract";
const MAX_CONCURRENT_PARTS: usize = 4;
/// A target is taken to assemble parts this many times faster than it receives them.
const ASSEMBLY_SPEEDUP: u64 = 1000;

type Md5Digest = [u8; 16];

fn convert_read_error(error: impl Display) -> TargetError {
    TargetError::Failed(format!("cannot read an object: {error}"))
}

async fn open_body(source: &SourceObject, range: Range<u64>) -> TargetResult<ByteStream> {
    let blocks = source.open_range(range).await.map_err(convert_read_error)?;
    Ok(ByteStream::from_body_1_x(StreamBody::new(SyncStream::new(blocks.map_ok(Frame::data)))))
}

/// The index keeps no MD5 of a completed upload's parts, and `Content-MD5` precedes the body. So a
/// part is read twice.
async fn compute_md5(source: &SourceObject, range: Range<u64>) -> TargetResult<Md5Digest> {
    let mut blocks = source.open_range(range).await.map_err(convert_read_error)?;
    let mut hasher = Md5::new();
    while let Some(block) = blocks.try_next().await.map_err(convert_read_error)? {
        hasher.update(&block);
    }
    Ok(hasher.finalize().into())
}

/// Detects corruption at a target that ignores `Content-MD5`.
fn check_etag(expected: ETag, actual: Option<&str>, uses_kms: bool) -> TargetResult {
    let actual = parse_etag(actual)?;
    if !uses_kms && actual != expected.to_string() {
        let description = format!("the target stored etag={actual} instead of etag={expected}");
        return Err(TargetError::Failed(sanitize_text(&description)));
    }
    Ok(())
}

/// MinIO unpacks the body of such a PUT over other keys. A proxy can hide that a store is MinIO, so
/// this applies to every store but a groupstore.
fn check_extraction_header(source: &SourceObject) -> TargetResult {
    let requests_extraction = source.value.attributes.headers.iter().any(|(name, value)| {
        name == EXTRACTION_HEADER && String::from_utf8_lossy(value).contains("true")
    });
    if requests_extraction {
        let reason = format!("its header={EXTRACTION_HEADER} would make MinIO unpack it");
        return Err(TargetError::Rejected(reason));
    }
    Ok(())
}

struct UploadedPart {
    md5: Md5Digest,
    uses_kms: bool,
    description: CompletedPart,
}

impl S3Site {
    fn create_headers(
        &self,
        write: &RemoteWrite,
        source: &SourceObject,
    ) -> TargetResult<ObjectHeaders> {
        ObjectHeaders::new(source, write.marker, self.is_minio.load(Relaxed))
    }

    /// The target verifies the body against the MD5 and the checksum of the original upload.
    pub(super) async fn put_whole_object(
        &self,
        write: &RemoteWrite,
        source: &SourceObject,
    ) -> TargetResult {
        if write.expected_timestamps.is_none() {
            check_extraction_header(source)?;
        }
        let digest = &source.value.digest;
        let mut request =
            (self.client.put_object().bucket(&self.bucket_name).key(escape_key(&write.key)))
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
        let request = request.customize().interceptor(self.create_headers(write, source)?);
        let request = request.mutate_request(identify_write(write));
        let output = run_request(digest.size, request.send()).await?;
        self.detect_versioning(output.version_id());
        check_etag(digest.etag, output.e_tag(), is_kms(output.server_side_encryption()))
    }

    pub(super) async fn put_multipart_object(
        &self,
        write: &RemoteWrite,
        source: &SourceObject,
        part_sizes: &[u64],
    ) -> TargetResult {
        let request = self.client.create_multipart_upload().bucket(&self.bucket_name);
        let request = request
            .key(escape_key(&write.key))
            .customize()
            .interceptor(self.create_headers(write, source)?);
        let upload_id = require_field(run_request(0, request.send()).await?.upload_id, "UploadId")?;
        let result = self.complete_upload(write, source, part_sizes, &upload_id).await;
        if result.is_err() {
            let request = self.client.abort_multipart_upload().bucket(&self.bucket_name);
            let request = request.key(escape_key(&write.key)).upload_id(upload_id);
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
        // A part can be sent again, because each of its requests has the same bytes.
        let uploads = stream::iter((1..).zip(ranges)).map(|(part_number, range)| {
            retry_request(move || self.upload_part(source, upload_id, part_number, range.clone()))
        });
        let parts: Vec<_> = uploads.buffered(MAX_CONCURRENT_PARTS).try_collect().await?;
        let etag = source.value.digest.etag;
        if Md5::digest(Vec::from_iter(parts.iter().flat_map(|part| part.md5)))[..] != etag.md5 {
            return Err(convert_read_error(format!("its bytes do not have etag={etag}")));
        }
        // MinIO does not name the encryption in its answer to a completion.
        let uses_kms = parts.iter().any(|part| part.uses_kms);
        let parts = Vec::from_iter(parts.into_iter().map(|part| part.description));
        let request = (self.client.complete_multipart_upload().bucket(&self.bucket_name))
            .key(escape_key(&write.key))
            .upload_id(upload_id)
            .set_if_match(format_if_match(write))
            .set_if_none_match(format_if_none_match(write))
            .multipart_upload(CompletedMultipartUpload::builder().set_parts(Some(parts)).build());
        let request = request.customize().mutate_request(identify_write(write));
        let output =
            run_request(source.value.digest.size / ASSEMBLY_SPEEDUP, request.send()).await?;
        self.detect_versioning(output.version_id());
        check_etag(etag, output.e_tag(), uses_kms || is_kms(output.server_side_encryption()))
    }

    async fn upload_part(
        &self,
        source: &SourceObject,
        upload_id: &str,
        part_number: i32,
        range: Range<u64>,
    ) -> TargetResult<UploadedPart> {
        let size = range.end - range.start;
        let md5 = compute_md5(source, range.clone()).await?;
        let request = (self.client.upload_part().bucket(&self.bucket_name))
            .key(escape_key(&source.object.key))
            .upload_id(upload_id)
            .part_number(part_number)
            .content_length(size as i64)
            .content_md5(STANDARD.encode_to_string(md5))
            .body(open_body(source, range).await?);
        let output = run_request(size, request.send()).await?;
        let uses_kms = is_kms(output.server_side_encryption());
        check_etag(ETag { md5, part_count: 0 }, output.e_tag(), uses_kms)?;
        let description = CompletedPart::builder().part_number(part_number).set_e_tag(output.e_tag);
        Ok(UploadedPart { md5, uses_kms, description: description.build() })
    }
}
