//! Verifies signatures, in two steps: [`Signature::parse`] names an access key, and
//! [`Signature::verify`] takes that key's secret.
//!
//! Invariant: every `x-amz-` header of a verified request is covered by its signature, except
//! `x-amz-cf-id`, which has no effect, and an `x-amz-content-sha256` that can only refuse a body.
//! No unsigned header cancels a signed one.

pub(crate) mod v2;
pub(crate) mod v4;

use hmac::{KeyInit, Mac};
use http::{HeaderName, header};
pub use v4::ChunkVerifier;

use crate::headers::get_text;
use crate::{Head, S3Error, S3Result, s3_error};

pub(crate) const PAYLOAD_HEADER: HeaderName = HeaderName::from_static("x-amz-content-sha256");
pub(crate) const UNSIGNED_PAYLOAD: &str = "UNSIGNED-PAYLOAD";
const DATE_HEADER: HeaderName = HeaderName::from_static("x-amz-date");
/// CloudFront adds this to every request that it forwards, after the client has signed it.
pub(crate) const CLOUDFRONT_ID_HEADER: &str = "x-amz-cf-id";
const MAX_CLOCK_SKEW_SECONDS: u64 = 15 * 60;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Mechanism {
    HeaderV2,
    HeaderV4,
    PresignedV2,
    PresignedV4,
    Form,
}

impl Mechanism {
    /// Whether the signer passes the signature to a sender who lacks the secret key.
    pub fn is_delegated(self) -> bool {
        matches!(self, Self::PresignedV2 | Self::PresignedV4 | Self::Form)
    }
}

/// What a verified signature establishes.
pub struct Proof {
    pub mechanism: Mechanism,
    /// Known for a signature in a header.
    pub signed_unix_seconds: Option<u64>,
    /// The first bytes of the signature. They are equal only in a replay.
    pub signature_prefix: [u8; 16],
    /// Whether an `Idempotency-Key` header or form field is signed.
    pub covers_idempotency_key: bool,
    /// Whether an `x-amz-content-sha256` header would be signed.
    pub covers_payload_header: bool,
    /// Set if the body's chunks have signatures.
    pub chunk_verifier: Option<Box<ChunkVerifier>>,
}

impl Proof {
    /// `signature` is a verified MAC.
    pub(crate) fn new(mechanism: Mechanism, signature: &[u8]) -> Self {
        Self {
            mechanism,
            signed_unix_seconds: None,
            signature_prefix: *signature.first_chunk().expect("a MAC has at least 20 bytes"),
            covers_idempotency_key: false,
            covers_payload_header: matches!(
                mechanism,
                Mechanism::HeaderV2 | Mechanism::HeaderV4 | Mechanism::PresignedV2
            ),
            chunk_verifier: None,
        }
    }
}

/// A signature that is well-formed and current, but not yet verified.
pub enum Signature<'a> {
    V2(v2::SignatureV2<'a>),
    V4(v4::SignatureV4<'a>),
}

impl<'a> Signature<'a> {
    /// Returns `None` for an anonymous request.
    pub fn parse(head: &'a Head, now_unix_seconds: u64) -> S3Result<Option<Self>> {
        let is_presigned_v2 = head.query.has_parameter(v2::SIGNATURE_PARAMETER);
        let is_presigned_v4 = head.query.has_parameter(v4::SIGNATURE_PARAMETER);
        let header_count = head.headers.get_all(header::AUTHORIZATION).iter().count();
        match header_count + usize::from(is_presigned_v2) + usize::from(is_presigned_v4) {
            0 => return Ok(None),
            1 => {}
            _ => return Err(s3_error!(InvalidArgument, "A request has at most one signature.")),
        }
        let authorization = get_text(&head.headers, header::AUTHORIZATION).unwrap_or_default();
        Ok(Some(if is_presigned_v2 {
            Self::V2(v2::SignatureV2::parse_query(head, now_unix_seconds)?)
        } else if is_presigned_v4 {
            Self::V4(v4::SignatureV4::parse_query(head, now_unix_seconds)?)
        } else if let Some(fields) = authorization.strip_prefix("AWS ") {
            Self::V2(v2::SignatureV2::parse_header(head, fields, now_unix_seconds)?)
        } else {
            Self::V4(v4::SignatureV4::parse_header(head, authorization, now_unix_seconds)?)
        }))
    }

    pub fn access_key(&self) -> &'a str {
        match self {
            Self::V2(signature) => signature.access_key,
            Self::V4(signature) => signature.credential.access_key,
        }
    }

    pub fn verify(&self, head: &Head, secret_key: &str) -> S3Result<Proof> {
        match self {
            Self::V2(signature) => signature.verify(head, secret_key),
            Self::V4(signature) => signature.verify(head, secret_key),
        }
    }
}

fn check_clock_skew(skew_seconds: u64) -> S3Result {
    (skew_seconds <= MAX_CLOCK_SKEW_SECONDS).then_some(()).ok_or_else(|| {
        s3_error!(RequestTimeTooSkewed, "The request's date is too far from the server's.")
    })
}

fn check_expiry(expiry_unix_seconds: u64, now_unix_seconds: u64) -> S3Result {
    let is_valid = now_unix_seconds < expiry_unix_seconds;
    is_valid.then_some(()).ok_or_else(|| s3_error!(AccessDenied, "Request has expired"))
}

pub(crate) fn create_unsigned_error(header_name: &str) -> S3Error {
    s3_error!(AccessDenied, "The header {header_name} is not signed.")
}

fn create_mismatch() -> S3Error {
    s3_error!(SignatureDoesNotMatch, "The signature does not match the request and the secret key.")
}

fn start_hmac<M: Mac + KeyInit>(key: &[u8]) -> M {
    M::new_from_slice(key).expect("HMAC accepts any key length")
}
