//! Reads XML bodies for `s3s`, which has no memory budget and answers a failed read with a 500.
//!
//! Invariant: nothing is read until `s3s` polls the body, so a refused request reserves no memory.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, TryFutureExt, TryStreamExt, stream};
use hex::FromHex;
use http::{Method, Request};
use hyper::body::Body as _;
use s3s::{Body, S3Error, S3Request, S3Result, StdError, s3_error};
use sha2::{Digest, Sha256};

use super::api::Api;
use super::body::{convert_body_error, create_body, create_sha256_mismatch};
use super::buffer::BodyBuffer;
use super::checksums::ExpectedDigest;
use super::headers::get_text;
use super::signing::list_parameters;
use crate::objects::ObjectStore;
use crate::operations::compute_body_digest;

/// Holds a DeleteObjects or CompleteMultipartUpload request of the largest size.
const MAX_XML_SIZE: u64 = 8 << 20;
/// The received blocks, their concatenation in `s3s`, and the parsed input.
const COPY_COUNT: usize = 3;
/// The query parameters with which `s3s` takes the body of an object's PUT for XML.
const XML_SUBRESOURCES: [&str; 5] = ["acl", "legal-hold", "object-lock", "retention", "tagging"];

#[derive(Clone)]
pub struct XmlBody(Shared<BoxFuture<'static, Result<Vec<Bytes>, Arc<S3Error>>>>);

impl XmlBody {
    /// Takes over the body of `request`, unless it is empty or is an object's data.
    pub fn intercept_body(api: &Api, request: &mut Request<Body>) -> S3Result<Option<Self>> {
        let is_xml = request.method() == Method::POST
            || request.method() == Method::PUT
                && (api.settings.split_target(request).1.is_empty()
                    || list_parameters(request.uri())
                        .any(|(name, _)| XML_SUBRESOURCES.contains(&&*name)));
        if !is_xml {
            return Ok(None);
        }
        let payload = get_text(request.headers(), "x-amz-content-sha256").unwrap_or_default();
        if payload.starts_with("STREAMING-") {
            return Err(s3_error!(InvalidRequest, "Only an object's data can be aws-chunked."));
        }
        let sha256 = FromHex::from_hex(payload).ok();
        let size = request.body().size_hint().exact().ok_or_else(|| {
            s3_error!(MissingContentLength, "An XML body needs a Content-Length header.")
        })?;
        if size == 0 {
            return verify_sha256(sha256, Sha256::new()).map(|()| None);
        }
        let read = read_xml(api.objects.clone(), std::mem::take(request.body_mut()), size, sha256);
        let xml = Self(read.map_err(Arc::new).boxed().shared());
        *request.body_mut() = xml.create_reader();
        request.extensions_mut().insert(xml.clone());
        Ok(Some(xml))
    }

    /// Every reader yields the whole body.
    pub fn create_reader(&self) -> Body {
        let blocks = self.0.clone().map_ok(|blocks| stream::iter(blocks.into_iter().map(Ok)));
        create_body(blocks.map_err(StdError::from).try_flatten_stream())
    }

    /// Fails with the reason for which the body could not be read.
    pub fn check_read(&self) -> S3Result {
        let Some(Err(cause)) = self.0.peek() else { return Ok(()) };
        let message = cause.message().unwrap_or_default().to_owned();
        let mut error = S3Error::with_message(cause.code().clone(), message);
        cause.status_code().into_iter().for_each(|status| error.set_status_code(status));
        Err(error)
    }
}

fn verify_sha256(expected: Option<[u8; 32]>, hasher: Sha256) -> S3Result {
    let is_equal = expected.is_none_or(|expected| hasher.finalize() == expected);
    is_equal.then_some(()).ok_or_else(create_sha256_mismatch)
}

async fn read_xml(
    objects: Arc<ObjectStore>,
    mut body: Body,
    size: u64,
    expected_sha256: Option<[u8; 32]>,
) -> S3Result<Vec<Bytes>> {
    let mut buffer = BodyBuffer::new(&objects.buffer_memory, COPY_COUNT);
    let max_size = MAX_XML_SIZE.min(buffer.get_max_size());
    if size > max_size {
        return Err(s3_error!(
            MaxMessageLengthExceeded,
            "The XML has {size} bytes; the limit is {max_size}."
        ));
    }
    let mut hasher = Sha256::new();
    while let Some(bytes) = body.try_next().await.map_err(convert_body_error)? {
        hasher.update(&bytes);
        buffer.append_bytes(&bytes)?;
    }
    verify_sha256(expected_sha256, hasher).map(|()| buffer.into_blocks())
}

/// Verifies `Content-MD5` and `x-amz-checksum-*`, which `s3s` does not.
pub fn verify_xml_checksum<T>(request: &S3Request<T>) -> S3Result {
    let Some(Ok(blocks)) = request.extensions.get().and_then(|XmlBody(read)| read.peek()) else {
        return Ok(());
    };
    let expected = ExpectedDigest::parse(&request.headers, None)?;
    let actual = compute_body_digest(&blocks.concat(), expected.algorithm);
    expected.verify_digest(&actual)
}
