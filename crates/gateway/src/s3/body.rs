//! Request bodies: their declared length, and how much of them a decoder may buffer.

use std::error::Error;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Poll, ready};

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use http::Request;
use http_body_util::StreamBody;
use hyper::body::Frame;
use s3s::dto::StreamingBlob;
use s3s::{Body, S3Error, S3Request, S3Result, StdError, s3_error};

use super::checksums::ExpectedDigest;
use super::errors::create_client_error;
use super::headers::get_text;
use crate::operations::BodySource;

pub const MAX_BODY_SIZE: u64 = 5 << 30;
/// `s3s` holds a whole aws-chunked chunk in memory, at a size that the client chooses.
const MAX_UNDECODED_BYTES: usize = 16 << 20;

/// Counts the bytes that a decoder has read since it last yielded any.
#[derive(Clone, Default)]
pub struct UndecodedBytes(Arc<AtomicUsize>);

impl UndecodedBytes {
    /// Makes `body` fail once the count is above `max_bytes`.
    pub fn limit_body(
        self,
        body: Body,
        max_bytes: usize,
    ) -> impl Stream<Item = Result<Bytes, StdError>> {
        body.map(move |bytes| {
            let bytes = bytes?;
            if self.0.fetch_add(bytes.len(), Relaxed) > max_bytes {
                return Err(format!("an encoded section exceeds {max_bytes} bytes").into());
            }
            Ok(bytes)
        })
    }

    pub fn reset_count(&self) {
        self.0.store(0, Relaxed);
    }
}

pub fn create_body(
    source: impl Stream<Item = Result<Bytes, StdError>> + Send + Sync + 'static,
) -> Body {
    Body::http_body(StreamBody::new(source.map_ok(Frame::data)))
}

/// Limits what `s3s` can buffer of a large body.
pub fn limit_undecoded_bytes(request: &mut Request<Body>) {
    let length = hyper::body::Body::size_hint(request.body()).upper();
    if length.is_none_or(|length| length > MAX_UNDECODED_BYTES as u64) {
        let undecoded = request.extensions_mut().get_or_insert_default::<UndecodedBytes>().clone();
        let body = std::mem::take(request.body_mut());
        *request.body_mut() = create_body(undecoded.limit_body(body, MAX_UNDECODED_BYTES));
    }
}

/// Returns a stream that fails unless it has the declared length, and the digest to expect.
pub fn open_body<T>(
    request: &S3Request<T>,
    body: Option<StreamingBlob>,
    content_length: Option<i64>,
) -> S3Result<(BodySource<impl Stream<Item = S3Result<Bytes>> + use<T>>, ExpectedDigest)> {
    let decoded_length =
        || get_text(&request.headers, "x-amz-decoded-content-length")?.parse().ok();
    let size = (content_length
        .and_then(|length| u64::try_from(length).ok())
        .or_else(decoded_length))
    .ok_or_else(|| s3_error!(MissingContentLength, "The Content-Length header is required."))?;
    if size > MAX_BODY_SIZE {
        return Err(s3_error!(
            EntityTooLarge,
            "The body has {size} bytes; the limit is {MAX_BODY_SIZE}."
        ));
    }
    let expected = ExpectedDigest::parse(&request.headers, request.trailing_headers.clone())?;
    let undecoded = request.extensions.get::<UndecodedBytes>().cloned();
    let (mut body, mut received_size) = (body.unwrap_or_else(|| Body::empty().into()), 0);
    let stream = stream::poll_fn(move |context| {
        let bytes =
            ready!(body.poll_next_unpin(context)).transpose().map_err(convert_body_error)?;
        received_size += bytes.as_ref().map_or(0, Bytes::len) as u64;
        if received_size > size || (bytes.is_none() && received_size < size) {
            Err(s3_error!(IncompleteBody, "The body does not have the declared {size} bytes."))?;
        }
        undecoded.iter().for_each(UndecodedBytes::reset_count);
        Poll::Ready(bytes.map(Ok))
    });
    Ok((BodySource { stream, size, checksum_algorithm: expected.algorithm }, expected))
}

pub fn create_sha256_mismatch() -> S3Error {
    let message = "The body does not match x-amz-content-sha256.";
    create_client_error("XAmzContentSHA256Mismatch", message.into())
}

/// `s3s` does not export its stream error types, so their variants are recognized by name.
pub fn convert_body_error(error: StdError) -> S3Error {
    let causes =
        std::iter::successors(Some(&*error as &(dyn Error + 'static)), |&error| error.source());
    let is_timeout = |error: &io::Error| error.kind() == io::ErrorKind::TimedOut;
    if causes.clone().filter_map(|cause| cause.downcast_ref()).any(is_timeout) {
        return s3_error!(RequestTimeout, "The body arrived too slowly.");
    }
    let description = causes.last().map(ToString::to_string).unwrap_or_default();
    if description.contains("Sha256Mismatch") {
        create_sha256_mismatch()
    } else if description.contains("SignatureMismatch") {
        s3_error!(SignatureDoesNotMatch, "A chunk of the body does not match its signature.")
    } else {
        s3_error!(IncompleteBody, "The body is truncated or malformed: {description}")
    }
}
