//! Decodes and verifies a request's body as `x-amz-content-sha256` describes it.
//!
//! Invariant: the end is reported only for a body that has its declared length and signature.

use std::io;
use std::task::{Context, Poll, ready};

use hex::FromHex;
use http::{HeaderMap, header};
use s3s::header::{X_AMZ_CONTENT_SHA256, X_AMZ_DECODED_CONTENT_LENGTH};
use s3s::{S3Error, S3Result, s3_error};
use sha2::{Digest, Sha256};

use super::aws_chunked::AwsChunkDecoder;
use super::checksums::ExpectedDigest;
use super::headers::get_text;
use super::signing::v4::{ChunkVerifier, UNSIGNED_PAYLOAD};
use groupstore_http1::RequestBody;
use groupstore_object_store::objects::ReadBody;
use groupstore_object_store::operations::BodySource;
use groupstore_object_store::s3_errors::create_client_error;

pub const MAX_BODY_SIZE: u64 = 5 << 30;

enum Encoding {
    Unsigned,
    /// The digest so far, and the expected one.
    Signed(Box<(Sha256, [u8; 32])>),
    AwsChunked(Box<AwsChunkDecoder>),
}

pub struct VerifiedBody<'a> {
    source: RequestBody<'a>,
    encoding: Encoding,
    unread_size: u64,
}

impl<'a> VerifiedBody<'a> {
    pub fn new(
        source: RequestBody<'a>,
        headers: &HeaderMap,
        chunk_verifier: Option<Box<ChunkVerifier>>,
    ) -> S3Result<Self> {
        let encoding = match get_text(headers, X_AMZ_CONTENT_SHA256) {
            None | Some(UNSIGNED_PAYLOAD) => Encoding::Unsigned,
            Some(name)
                if chunk_verifier.is_some() || name == "STREAMING-UNSIGNED-PAYLOAD-TRAILER" =>
            {
                Encoding::AwsChunked(Box::new(AwsChunkDecoder::new(chunk_verifier)))
            }
            Some(name) if name.starts_with("STREAMING-") => {
                return Err(s3_error!(NotImplemented, "Signed chunks need SigV4 in a header."));
            }
            Some(digest) => {
                let expected = FromHex::from_hex(digest).map_err(|_| {
                    s3_error!(InvalidArgument, "x-amz-content-sha256 is malformed.")
                })?;
                Encoding::Signed(Box::new((Sha256::new(), expected)))
            }
        };
        Ok(Self { source, encoding, unread_size: 0 })
    }

    pub fn is_aws_chunked(&self) -> bool {
        matches!(self.encoding, Encoding::AwsChunked(_))
    }

    /// Returns `None` if the request has `Transfer-Encoding`.
    pub fn get_encoded_size(&self) -> Option<u64> {
        self.source.get_unread_length()
    }

    /// Returns an object's data, and the digest to expect.
    pub fn open_source(self, headers: &HeaderMap) -> S3Result<(BodySource<Self>, ExpectedDigest)> {
        let size = self.parse_object_size(headers)?;
        let trailers = match &self.encoding {
            Encoding::AwsChunked(decoder) => Some(decoder.trailers.clone()),
            _ => None,
        };
        let expected = ExpectedDigest::parse(headers, trailers)?;
        let reader = self.expect_size(size);
        Ok((BodySource { reader, size, checksum_algorithm: expected.algorithm }, expected))
    }

    /// Replaces the initial expectation of an empty body.
    pub fn expect_size(self, size: u64) -> Self {
        Self { unread_size: size, ..self }
    }

    fn parse_object_size(&self, headers: &HeaderMap) -> S3Result<u64> {
        let has_length = !self.is_aws_chunked() && headers.contains_key(header::CONTENT_LENGTH);
        let size = (self.get_encoded_size().filter(|_| has_length))
            .or_else(|| get_text(headers, X_AMZ_DECODED_CONTENT_LENGTH)?.parse().ok())
            .ok_or_else(|| {
                s3_error!(
                    MissingContentLength,
                    "Content-Length, or x-amz-decoded-content-length with chunks, is required."
                )
            })?;
        (size <= MAX_BODY_SIZE).then_some(size).ok_or_else(|| {
            s3_error!(EntityTooLarge, "The body has {size} bytes; the limit is {MAX_BODY_SIZE}.")
        })
    }
}

impl ReadBody for VerifiedBody<'_> {
    type Error = S3Error;

    fn poll_read(
        &mut self,
        context: &mut Context,
        buffer: &mut Vec<u8>,
        max_length: usize,
    ) -> Poll<S3Result<usize>> {
        let length = ready!(match &mut self.encoding {
            Encoding::AwsChunked(decoder) => {
                decoder.poll_read(&mut self.source, context, buffer, max_length)
            }
            _ => self.source.poll_read(context, buffer, max_length).map_err(convert_body_error),
        })?;
        self.unread_size = (self.unread_size.checked_sub(length as u64))
            .filter(|unread_size| length > 0 || *unread_size == 0)
            .ok_or_else(|| {
                s3_error!(IncompleteBody, "The body does not have its declared size.")
            })?;
        if let Encoding::Signed(digests) = &mut self.encoding {
            let (hasher, expected) = &mut **digests;
            hasher.update(&buffer[buffer.len() - length..]);
            if length == 0 && hasher.clone().finalize() != *expected {
                let message = "The body does not match x-amz-content-sha256.";
                Err(create_client_error("XAmzContentSHA256Mismatch", message.into()))?;
            }
        }
        Poll::Ready(Ok(length))
    }
}

pub fn convert_body_error(error: io::Error) -> S3Error {
    match error.kind() {
        io::ErrorKind::TimedOut => s3_error!(RequestTimeout, "The body arrived too slowly."),
        _ => s3_error!(IncompleteBody, "The body is truncated or malformed: {error}"),
    }
}
