//! AWS Signature Version 4, in a header, a presigned URL or the chunks of a body.

use std::borrow::Cow;
use std::cell::RefCell;
use std::sync::Arc;

use groupstore_controller::catalog::AccessKey;
use hex::FromHex;
use hmac::{Hmac, Mac};
use http::request::Parts;
use http::{HeaderMap, Uri, header};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, percent_encode};
use s3s::header::{X_AMZ_CONTENT_SHA256, X_AMZ_DATE};
use s3s::{S3Result, s3_error};
use sha2::{Digest, Sha256};
use time::UtcDateTime;
use time::macros::format_description;

use super::{
    Authentication, check_clock_skew, check_expiry, compute_age_seconds,
    copy_parameters_to_headers, create_mismatch, start_hmac,
};
use crate::s3::api::Api;
use crate::s3::headers::get_text;
use crate::s3::query::{find_parameter, list_parameters};
use groupstore_http1::{MAX_HEAD_LENGTH, MAX_HEADER_COUNT};

pub const UNSIGNED_PAYLOAD: &str = "UNSIGNED-PAYLOAD";
pub const SIGNED_CHUNKS_PAYLOAD: &str = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD";
pub(super) const SIGNATURE_PARAMETER: &str = "X-Amz-Signature";
const ALGORITHM: &str = "AWS4-HMAC-SHA256";
const MAX_URL_LIFETIME_SECONDS: u32 = 7 * 24 * 3600;
/// Percent-encoding at most triples a head, so only a repeated header can exceed this.
const MAX_CANONICAL_LENGTH: usize = 3 * MAX_HEAD_LENGTH;
const QUERY_ENCODED_BYTES: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'~');
const PATH_ENCODED_BYTES: &AsciiSet = &QUERY_ENCODED_BYTES.remove(b'/');

/// The key for one secret and one scope.
#[derive(Clone)]
pub struct SigningKey(Hmac<Sha256>);

impl SigningKey {
    /// Each thread remembers its latest result.
    pub fn derive(key: &Arc<AccessKey>, scope: &str) -> Self {
        thread_local! {
            static LATEST: RefCell<Option<(Arc<AccessKey>, String, SigningKey)>> =
                const { RefCell::new(None) };
        }
        LATEST.with_borrow_mut(|latest| {
            latest.take_if(|(old_key, old_scope, _)| {
                !Arc::ptr_eq(old_key, key) || old_scope != scope
            });
            let (_, _, signing_key) = latest.get_or_insert_with(|| {
                (key.clone(), scope.into(), Self::compute(&key.credential.secret_key, scope))
            });
            signing_key.clone()
        })
    }

    fn compute(secret_key: &str, scope: &str) -> Self {
        let root = start_hmac(["AWS4", secret_key].concat().as_bytes());
        Self(scope.split('/').fold(root, |hmac: Hmac<Sha256>, component| {
            start_hmac(&hmac.chain_update(component).finalize().into_bytes())
        }))
    }

    /// The message is `lines`, separated by line feeds.
    pub fn verify_signature(&self, lines: &[&[u8]], signature: &[u8]) -> S3Result {
        let signature = <[u8; 32]>::from_hex(signature).map_err(|_| create_mismatch())?;
        let hmac = self.0.clone().chain_update(lines.join(&b'\n'));
        hmac.verify_slice(&signature).map_err(|_| create_mismatch())
    }
}

/// Returns the access key and the scope.
pub fn split_credential(credential: &str) -> Option<(&str, &str)> {
    let is_scope = |scope: &str| {
        let date_and_region = scope.strip_suffix("/s3/aws4_request").unwrap_or_default();
        date_and_region.bytes().filter(|byte| *byte == b'/').count() == 1
    };
    credential.split_once('/').filter(|(_, scope)| is_scope(scope))
}

fn encode_digest(hasher: Sha256) -> [u8; 64] {
    let mut text = [0; 64];
    hex::encode_to_slice(hasher.finalize(), &mut text).expect("SHA-256 has 32 bytes");
    text
}

/// The parts of an `Authorization` header, or the same parts of a URL.
struct SignatureFields<'a> {
    credential: Cow<'a, str>,
    signed_names: Cow<'a, str>,
    signature: Cow<'a, str>,
    timestamp: Cow<'a, str>,
    payload: &'a str,
}

impl<'a> SignatureFields<'a> {
    fn parse_headers(headers: &'a HeaderMap) -> Option<Self> {
        let mut fields =
            get_text(headers, header::AUTHORIZATION)?.strip_prefix(ALGORITHM)?.split(',');
        let mut take_field =
            |prefix| fields.next()?.trim_ascii().strip_prefix(prefix).map(Cow::from);
        Some(Self {
            credential: take_field("Credential=")?,
            signed_names: take_field("SignedHeaders=")?,
            signature: take_field("Signature=")?,
            timestamp: get_text(headers, X_AMZ_DATE)?.into(),
            payload: get_text(headers, X_AMZ_CONTENT_SHA256)?,
        })
    }

    fn parse_query(uri: &'a Uri) -> Option<Self> {
        find_parameter(uri, "X-Amz-Algorithm").filter(|algorithm| algorithm == ALGORITHM)?;
        Some(Self {
            credential: find_parameter(uri, "X-Amz-Credential")?,
            signed_names: find_parameter(uri, "X-Amz-SignedHeaders")?,
            signature: find_parameter(uri, SIGNATURE_PARAMETER)?,
            timestamp: find_parameter(uri, "X-Amz-Date")?,
            payload: UNSIGNED_PAYLOAD,
        })
    }

    fn check_time(&self, api: &Api, scope: &str, lifetime_seconds: Option<u32>) -> S3Result {
        let format = format_description!("[year][month][day]T[hour][minute][second]Z");
        let unix_seconds = UtcDateTime::parse(&self.timestamp, format)
            .map_err(|_| s3_error!(InvalidRequest, "x-amz-date is malformed."))?
            .unix_timestamp();
        if scope.split('/').next() != self.timestamp.get(..8) {
            return Err(s3_error!(SignatureDoesNotMatch, "The scope's date is not x-amz-date's."));
        }
        let age_seconds = compute_age_seconds(api, unix_seconds);
        match lifetime_seconds {
            None => check_clock_skew(age_seconds.abs()),
            Some(seconds) => check_clock_skew(-age_seconds)
                .and_then(|()| check_expiry(api, unix_seconds + i64::from(seconds))),
        }
    }

    fn hash_canonical_request(&self, head: &Parts, path: &str) -> S3Result<[u8; 64]> {
        let mut text = Vec::with_capacity(512);
        for line in [head.method.as_str(), path, &canonicalize_query(&head.uri)] {
            text.extend_from_slice(line.as_bytes());
            text.push(b'\n');
        }
        for name in self.signed_names.split(';') {
            if text.len() > MAX_CANONICAL_LENGTH {
                return Err(s3_error!(InvalidRequest, "SignedHeaders repeats a name."));
            }
            text.extend_from_slice(name.as_bytes());
            let mut separator = b':';
            for value in head.headers.get_all(name) {
                text.push(std::mem::replace(&mut separator, b','));
                let words = value.as_bytes().split(u8::is_ascii_whitespace);
                for (index, word) in words.filter(|word| !word.is_empty()).enumerate() {
                    text.extend((index > 0).then_some(b' '));
                    text.extend_from_slice(word);
                }
            }
            if separator == b':' {
                return Err(s3_error!(
                    SignatureDoesNotMatch,
                    "The signed header {name} is absent."
                ));
            }
            text.push(b'\n');
        }
        for line in [&self.signed_names, self.payload] {
            text.push(b'\n');
            text.extend_from_slice(line.as_bytes());
        }
        Ok(encode_digest(Sha256::new_with_prefix(text)))
    }
}

fn canonicalize_query(uri: &Uri) -> String {
    let encode = |text: Cow<str>| percent_encode(text.as_bytes(), QUERY_ENCODED_BYTES).collect();
    let parameters = list_parameters(uri).filter(|(name, _)| name != SIGNATURE_PARAMETER);
    let mut pairs: Vec<[String; 2]> =
        parameters.map(|(name, value)| [name, value].map(encode)).collect();
    pairs.sort_unstable();
    pairs.iter().map(|pair| pair.join("=")).collect::<Vec<_>>().join("&")
}

fn check_signed_headers(headers: &HeaderMap, signed_names: &str) -> S3Result {
    if signed_names.split(';').nth(MAX_HEADER_COUNT).is_some() {
        return Err(s3_error!(InvalidRequest, "SignedHeaders has over {MAX_HEADER_COUNT} names."));
    }
    let is_missing = |name: &&str| {
        name.starts_with("x-amz-")
            && *name != X_AMZ_CONTENT_SHA256.as_str()
            && !signed_names.as_bytes().split(|byte| *byte == b';').any(|x| x == name.as_bytes())
    };
    match headers.keys().map(|name| name.as_str()).find(is_missing) {
        Some(name) => Err(s3_error!(AccessDenied, "The header {name} is present but not signed.")),
        None => Ok(()),
    }
}

fn parse_lifetime(uri: &Uri) -> S3Result<u32> {
    let seconds = find_parameter(uri, "X-Amz-Expires").and_then(|text| text.parse().ok());
    seconds.filter(|seconds| (1..=MAX_URL_LIFETIME_SECONDS).contains(seconds)).ok_or_else(|| {
        s3_error!(AccessDenied, "X-Amz-Expires must be 1 to {MAX_URL_LIFETIME_SECONDS}.")
    })
}

pub(super) async fn verify_request(
    api: &Api,
    head: &mut Parts,
    is_presigned: bool,
) -> S3Result<Authentication> {
    let lifetime_seconds = is_presigned.then(|| parse_lifetime(&head.uri)).transpose()?;
    let create_malformed_error = || {
        s3_error!(
            InvalidRequest,
            "Expected {ALGORITHM} with a credential for s3, signed headers, a signature, \
             x-amz-date and, outside a URL, x-amz-content-sha256."
        )
    };
    let fields;
    if is_presigned {
        let signed_names = find_parameter(&head.uri, "X-Amz-SignedHeaders").unwrap_or_default();
        check_signed_headers(&head.headers, &signed_names)?;
        copy_parameters_to_headers(head)?;
        fields = SignatureFields::parse_query(&head.uri).ok_or_else(create_malformed_error)?;
    } else {
        fields =
            SignatureFields::parse_headers(&head.headers).ok_or_else(create_malformed_error)?;
        check_signed_headers(&head.headers, &fields.signed_names)?;
    }
    let (access_key, scope) =
        split_credential(&fields.credential).ok_or_else(create_malformed_error)?;
    fields.check_time(api, scope, lifetime_seconds)?;
    let key = api.resolve_key(access_key).await?;
    let signing_key = SigningKey::derive(&key, scope);
    let (timestamp, signature) = (fields.timestamp.as_bytes(), fields.signature.as_bytes());
    let verify_path = |path: &str| {
        let digest = fields.hash_canonical_request(head, path)?;
        let lines = [ALGORITHM.as_bytes(), timestamp, scope.as_bytes(), &digest];
        signing_key.verify_signature(&lines, signature)
    };
    // Both forms name the same key. They differ if a client or a proxy changed the path's encoding.
    verify_path(head.uri.path()).or_else(|_| {
        let path = Cow::from(percent_decode_str(head.uri.path()));
        verify_path(&percent_encode(&path, PATH_ENCODED_BYTES).to_string())
    })?;
    let chunk_verifier = fields.payload.starts_with(SIGNED_CHUNKS_PAYLOAD).then(|| {
        let context = [timestamp, scope.as_bytes()].join(&b'\n');
        Box::new(ChunkVerifier { signing_key, context, previous_signature: signature.into() })
    });
    Ok(Authentication { key: Some(key), chunk_verifier })
}

/// Verifies a chain of signatures that starts at the request's.
pub struct ChunkVerifier {
    signing_key: SigningKey,
    /// The lines of the timestamp and the scope.
    context: Vec<u8>,
    previous_signature: Vec<u8>,
}

impl ChunkVerifier {
    pub fn verify_chunk(&mut self, data: Sha256, signature: Vec<u8>) -> S3Result {
        let digests = [Sha256::new(), data].map(encode_digest).join(&b'\n');
        self.verify_link(b"AWS4-HMAC-SHA256-PAYLOAD", &digests, signature)
    }

    pub fn verify_trailers(&mut self, canonical_trailers: Sha256, signature: Vec<u8>) -> S3Result {
        self.verify_link(b"AWS4-HMAC-SHA256-TRAILER", &encode_digest(canonical_trailers), signature)
    }

    fn verify_link(&mut self, algorithm: &[u8], digests: &[u8], signature: Vec<u8>) -> S3Result {
        let lines = [algorithm, &self.context, &self.previous_signature, digests];
        self.signing_key.verify_signature(&lines, &signature)?;
        self.previous_signature = signature;
        Ok(())
    }
}
