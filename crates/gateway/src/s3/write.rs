//! PutObject and DeleteObject.

use groupstore_index::rows::{Attributes, BodyDigest};
use s3s::dto::{DeleteObjectInput, DeleteObjectOutput, PutObjectInput, PutObjectOutput};
use s3s::{S3Request, S3Response, S3Result, s3_error};

use super::body::VerifiedBody;
use super::headers::extract_stored_headers;
use super::request_id::derive_request_id;
use super::{Api, Reply, format_etag};
use crate::operations::{BodySource, WriteRequest};

const MAX_PUT_SIZE: u64 = 5 << 30;

pub async fn put_object(
    api: &Api,
    mut request: S3Request<PutObjectInput>,
) -> Reply<PutObjectOutput> {
    let size = (request.input.content_length.and_then(|length| u64::try_from(length).ok()))
        .ok_or_else(|| s3_error!(MissingContentLength, "The Content-Length header is required."))?;
    if size > MAX_PUT_SIZE {
        return Err(s3_error!(
            EntityTooLarge,
            "The body has {size} bytes; the limit is {MAX_PUT_SIZE}."
        ));
    }
    let expected_md5 = request.input.content_md5.as_deref().map(parse_content_md5).transpose()?;
    let headers = extract_stored_headers(&request.headers)?;
    let source = request.input.body.take();
    let body = VerifiedBody::new(&request, source, size)?.into_stream();
    let object =
        api.resolve_object(&request.input.bucket, std::mem::take(&mut request.input.key)).await?;
    let request_id = derive_request_id(&request, &object, api.objects.environment());

    let verify_md5 = |digest: &BodyDigest| match expected_md5 {
        Some(expected) if expected != digest.etag.md5 => {
            Err(s3_error!(BadDigest, "The body does not match Content-MD5."))
        }
        _ => Ok(()),
    };
    let md5 = api
        .objects
        .put_object(
            WriteRequest::new(object, request_id),
            Attributes { headers, tags: Vec::new() },
            BodySource { stream: body, size, checksum_algorithm: None },
            verify_md5,
        )
        .await?;
    Ok(S3Response::new(PutObjectOutput {
        e_tag: Some(format_etag(md5.etag.md5)),
        ..Default::default()
    }))
}

fn parse_content_md5(text: &str) -> S3Result<[u8; 16]> {
    let digest =
        base64_simd::STANDARD.decode_to_vec(text).ok().and_then(|bytes| bytes.try_into().ok());
    digest.ok_or_else(|| s3_error!(InvalidDigest, "Content-MD5 must be 16 bytes in base64."))
}

pub async fn delete_object(
    api: &Api,
    mut request: S3Request<DeleteObjectInput>,
) -> Reply<DeleteObjectOutput> {
    let object =
        api.resolve_object(&request.input.bucket, std::mem::take(&mut request.input.key)).await?;
    let request_id = derive_request_id(&request, &object, api.objects.environment());
    api.objects.delete_object(WriteRequest::new(object, request_id)).await?;
    Ok(S3Response::new(DeleteObjectOutput::default()))
}
