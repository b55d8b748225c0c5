//! Decodes and verifies a request's body as `x-amz-content-sha256` describes it.
//!
//! Invariant: the end is reported only for a body that has its declared length and signature.

use std::io;
use std::task::{Context, Poll, ready};

use groupstore_types::ReadBody;
use hex::FromHex;
use http::{HeaderMap, header};
use sha2::{Digest, Sha256};

use crate::aws_chunked::AwsChunkDecoder;
use crate::checksums::ExpectedDigest;
use crate::headers::{get_text, parse_value};
use crate::signing::{ChunkVerifier, PAYLOAD_HEADER, UNSIGNED_PAYLOAD};
use crate::{S3Error, S3Result, s3_error};

/// The limit of a PUT, a part or a form's file.
pub const MAX_DATA_SIZE: u64 = 5 << 30;

enum Encoding {
    Unsigned,
    Signed(Box<SignedPayload>),
    AwsChunked(Box<AwsChunkDecoder>),
}

struct SignedPayload {
    hasher: Sha256,
    expected_digest: [u8; 32],
}

pub struct VerifiedBody<R> {
    source: R,
    encoding: Encoding,
    declared_size: Option<u64>,
    received_size: u64,
}

fn check_data_size(size: u64) -> S3Result {
    (size <= MAX_DATA_SIZE).then_some(()).ok_or_else(|| {
        s3_error!(EntityTooLarge, "The body has {size} bytes; the limit is {MAX_DATA_SIZE}.")
    })
}

impl<R> VerifiedBody<R> {
    /// `source` yields the body without its transfer encoding.
    pub fn new(
        source: R,
        headers: &HeaderMap,
        chunk_verifier: Option<Box<ChunkVerifier>>,
    ) -> S3Result<Self> {
        let encoding = match get_text(headers, PAYLOAD_HEADER) {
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
                let expected_digest = FromHex::from_hex(digest).map_err(|_| {
                    s3_error!(InvalidArgument, "x-amz-content-sha256 is malformed.")
                })?;
                Encoding::Signed(Box::new(SignedPayload { hasher: Sha256::new(), expected_digest }))
            }
        };
        let decoded_size = parse_value(headers, "x-amz-decoded-content-length")?;
        // A decoded length that differs from Content-Length shows chunks that nothing announced.
        let declared_size = match (&encoding, decoded_size) {
            (Encoding::AwsChunked(_), _) | (_, Some(_)) => decoded_size,
            _ => parse_value(headers, header::CONTENT_LENGTH.as_str())?,
        };
        Ok(Self { source, encoding, declared_size, received_size: 0 })
    }

    /// The size after decoding, if the request declares it.
    pub fn declared_size(&self) -> Option<u64> {
        self.declared_size
    }

    /// Checks what the head says about an object's data.
    pub fn check_data_framing(&self, headers: &HeaderMap) -> S3Result {
        match self.declared_size {
            Some(size) => check_data_size(size),
            None if headers.contains_key(header::TRANSFER_ENCODING) => Ok(()),
            None if headers.contains_key(header::CONTENT_LENGTH) => Ok(()),
            None => Err(s3_error!(
                MissingContentLength,
                "Content-Length or Transfer-Encoding: chunked is required."
            )),
        }
    }

    /// The result can verify a digest once the body has ended.
    pub fn parse_expected_digest(&self, headers: &HeaderMap) -> S3Result<ExpectedDigest> {
        let trailers = match &self.encoding {
            Encoding::AwsChunked(decoder) => Some(decoder.trailers.clone()),
            _ => None,
        };
        Ok(ExpectedDigest::parse(headers)?.with_trailers(trailers))
    }
}

impl<R: ReadBody<Error = io::Error>> ReadBody for VerifiedBody<R> {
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
        self.received_size += length as u64;
        match self.declared_size {
            None => check_data_size(self.received_size)?,
            Some(size) if self.received_size > size || length == 0 && self.received_size < size => {
                Err(s3_error!(IncompleteBody, "The body does not have its declared {size} bytes."))?
            }
            Some(_) => {}
        }
        if let Encoding::Signed(payload) = &mut self.encoding {
            payload.hasher.update(&buffer[buffer.len() - length..]);
            if length == 0 && payload.hasher.clone().finalize() != payload.expected_digest {
                Err(s3_error!(
                    XAmzContentSHA256Mismatch,
                    "The body does not match x-amz-content-sha256."
                ))?;
            }
        }
        Poll::Ready(Ok(length))
    }
}

pub(crate) fn convert_body_error(error: io::Error) -> S3Error {
    match error.kind() {
        io::ErrorKind::TimedOut => s3_error!(RequestTimeout, "The body arrived too slowly."),
        _ => s3_error!(IncompleteBody, "The body is truncated or malformed: {error}"),
    }
}
