//! AWS Signature Version 4, in a header, a presigned URL or the chunks of a body.

use std::borrow::Cow;
use std::cell::RefCell;

use hex::FromHex;
use hmac::{Hmac, Mac};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, percent_encode};
use sha2::{Digest, Sha256};
use time::UtcDateTime;
use time::macros::format_description;

use super::{
    CLOUDFRONT_ID_HEADER, DATE_HEADER, Mechanism, PAYLOAD_HEADER, Proof, UNSIGNED_PAYLOAD,
    check_clock_skew, check_expiry, create_mismatch, create_unsigned_error, start_hmac,
};
use crate::headers::get_text;
use crate::request_id::IDEMPOTENCY_KEY;
use crate::{Head, Query, S3Error, S3Result, s3_error};

pub(super) const SIGNATURE_PARAMETER: &str = "X-Amz-Signature";
const ALGORITHM: &str = "AWS4-HMAC-SHA256";
const SIGNED_CHUNKS_PAYLOAD: &str = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD";
const MAX_URL_LIFETIME_SECONDS: u64 = 7 * 24 * 3600;
/// Each first header can cancel the second, so it must be signed if that is.
const OVERRIDING_HEADERS: [(&str, &str); 3] = [
    ("if-range", "range"),
    ("if-match", "if-unmodified-since"),
    ("if-none-match", "if-modified-since"),
];
/// With distinct names, this bounds the canonical request by the size of the head.
const MAX_SIGNED_HEADER_COUNT: usize = 100;
const QUERY_ENCODED_BYTES: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'~');
const PATH_ENCODED_BYTES: &AsciiSet = &QUERY_ENCODED_BYTES.remove(b'/');

/// The key for one secret and one scope.
#[derive(Clone)]
pub struct SigningKey(Hmac<Sha256>);

struct CachedSigningKey {
    secret_key: String,
    scope: String,
    key: SigningKey,
}

impl SigningKey {
    /// Each thread remembers its latest result.
    pub fn derive(secret_key: &str, scope: &str) -> Self {
        thread_local! {
            static LATEST: RefCell<Option<CachedSigningKey>> = const { RefCell::new(None) };
        }
        LATEST.with_borrow_mut(|latest| {
            latest.take_if(|cached| cached.secret_key != secret_key || cached.scope != scope);
            let compute_key = || CachedSigningKey {
                secret_key: secret_key.into(),
                scope: scope.into(),
                key: Self::compute(secret_key, scope),
            };
            latest.get_or_insert_with(compute_key).key.clone()
        })
    }

    fn compute(secret_key: &str, scope: &str) -> Self {
        let root = start_hmac(["AWS4", secret_key].concat().as_bytes());
        Self(scope.split('/').fold(root, |hmac: Hmac<Sha256>, component| {
            start_hmac(&hmac.chain_update(component).finalize().into_bytes())
        }))
    }

    /// The message is `lines`, separated by line feeds. Returns the decoded signature.
    pub fn verify_lines(&self, lines: &[&[u8]], signature: &str) -> S3Result<[u8; 32]> {
        let signature = <[u8; 32]>::from_hex(signature).map_err(|_| create_mismatch())?;
        let mut hmac = self.0.clone();
        for (index, line) in lines.iter().enumerate() {
            if index > 0 {
                hmac.update(b"\n");
            }
            hmac.update(line);
        }
        hmac.verify_slice(&signature).map(|()| signature).map_err(|_| create_mismatch())
    }
}

/// `ACCESS_KEY/DATE/REGION/s3/aws4_request`.
pub struct Credential<'a> {
    pub access_key: &'a str,
    pub scope: &'a str,
}

impl<'a> Credential<'a> {
    pub fn parse(text: &'a str) -> Option<Self> {
        let (access_key, scope) = text.split_once('/')?;
        let (_date, region) = scope.strip_suffix("/s3/aws4_request")?.split_once('/')?;
        (!region.contains('/')).then_some(Self { access_key, scope })
    }
}

pub struct SignatureV4<'a> {
    mechanism: Mechanism,
    pub(super) credential: Credential<'a>,
    /// Separated by semicolons.
    signed_names: &'a str,
    signature: &'a str,
    timestamp: &'a str,
    signed_unix_seconds: u64,
    payload: &'a str,
}

fn create_malformed_error() -> S3Error {
    s3_error!(
        InvalidRequest,
        "Expected {ALGORITHM} with a credential for s3, signed headers, a signature, x-amz-date \
         and, outside a URL, x-amz-content-sha256."
    )
}

fn parse_timestamp(timestamp: &str, credential: &Credential) -> S3Result<u64> {
    let format = format_description!("[year][month][day]T[hour][minute][second]Z");
    let time = UtcDateTime::parse(timestamp, format)
        .map_err(|_| s3_error!(InvalidRequest, "x-amz-date is malformed."))?;
    if credential.scope.split('/').next() != timestamp.get(..8) {
        return Err(s3_error!(SignatureDoesNotMatch, "The scope's date is not x-amz-date's."));
    }
    Ok(time.unix_timestamp().max(0) as u64)
}

fn encode_digest(hasher: Sha256) -> [u8; 64] {
    let mut text = [0; 64];
    hex::encode_to_slice(hasher.finalize(), &mut text).expect("SHA-256 has 32 bytes");
    text
}

/// How the values of a repeated parameter are ordered in the canonical query.
#[derive(Clone, Copy)]
enum ValueOrder {
    Sorted,
    /// Clients that use Go's URL encoder sort only the names.
    AsSent,
}

impl<'a> SignatureV4<'a> {
    pub(super) fn parse_header(head: &'a Head, authorization: &'a str, now: u64) -> S3Result<Self> {
        let mut fields = authorization.strip_prefix(ALGORITHM).unwrap_or_default().split(',');
        let mut take_field = |prefix| {
            let field = fields.next().and_then(|field| field.trim_ascii().strip_prefix(prefix));
            field.ok_or_else(create_malformed_error)
        };
        let get_header = |name| get_text(&head.headers, name).ok_or_else(create_malformed_error);
        let credential =
            Credential::parse(take_field("Credential=")?).ok_or_else(create_malformed_error)?;
        let timestamp = get_header(DATE_HEADER)?;
        let signed_unix_seconds = parse_timestamp(timestamp, &credential)?;
        check_clock_skew(now.abs_diff(signed_unix_seconds))?;
        Ok(Self {
            mechanism: Mechanism::HeaderV4,
            credential,
            signed_names: take_field("SignedHeaders=")?,
            signature: take_field("Signature=")?,
            timestamp,
            signed_unix_seconds,
            payload: get_header(PAYLOAD_HEADER)?,
        })
    }

    pub(super) fn parse_query(head: &'a Head, now: u64) -> S3Result<Self> {
        let get_parameter = |name| head.query.find_text(name)?.ok_or_else(create_malformed_error);
        let lifetime_seconds = (head.query.get_text("X-Amz-Expires")?.parse::<u64>().ok())
            .filter(|seconds| (1..=MAX_URL_LIFETIME_SECONDS).contains(seconds))
            .ok_or_else(|| {
                s3_error!(AccessDenied, "X-Amz-Expires must be 1 to {MAX_URL_LIFETIME_SECONDS}.")
            })?;
        if get_parameter("X-Amz-Algorithm")? != ALGORITHM {
            return Err(create_malformed_error());
        }
        let credential = Credential::parse(get_parameter("X-Amz-Credential")?)
            .ok_or_else(create_malformed_error)?;
        let timestamp = get_parameter("X-Amz-Date")?;
        let signed_unix_seconds = parse_timestamp(timestamp, &credential)?;
        check_clock_skew(signed_unix_seconds.saturating_sub(now))?;
        check_expiry(signed_unix_seconds + lifetime_seconds, now)?;
        Ok(Self {
            mechanism: Mechanism::PresignedV4,
            credential,
            signed_names: get_parameter("X-Amz-SignedHeaders")?,
            signature: get_parameter(SIGNATURE_PARAMETER)?,
            timestamp,
            signed_unix_seconds,
            payload: UNSIGNED_PAYLOAD,
        })
    }

    pub(super) fn verify(&self, head: &Head, secret_key: &str) -> S3Result<Proof> {
        let signed_names = self.list_signed_names(head)?;
        let scope = self.credential.scope;
        let signing_key = SigningKey::derive(secret_key, scope);
        let verify_form = |path: &str, order| {
            let digest = self.hash_canonical_request(head, &signed_names, path, order)?;
            let lines =
                [ALGORITHM.as_bytes(), self.timestamp.as_bytes(), scope.as_bytes(), &digest];
            signing_key.verify_lines(&lines, self.signature)
        };
        let signature = verify_form(head.encoded_path, ValueOrder::Sorted)
            // Both paths name the same key. They differ if a proxy changed the encoding.
            .or_else(|_| {
                let path = Cow::from(percent_decode_str(head.encoded_path));
                let path = percent_encode(&path, PATH_ENCODED_BYTES).to_string();
                verify_form(&path, ValueOrder::Sorted)
            })
            .or_else(|_| verify_form(head.encoded_path, ValueOrder::AsSent))?;
        let chunk_verifier = self.payload.starts_with(SIGNED_CHUNKS_PAYLOAD).then(|| {
            let context = format!("{}\n{scope}", self.timestamp);
            let previous_signature = self.signature.into();
            Box::new(ChunkVerifier { signing_key, context, previous_signature })
        });
        let is_in_header = self.mechanism == Mechanism::HeaderV4;
        Ok(Proof {
            signed_unix_seconds: is_in_header.then_some(self.signed_unix_seconds),
            covers_idempotency_key: signed_names.contains(&IDEMPOTENCY_KEY.as_str()),
            covers_payload_header: is_in_header || signed_names.contains(&PAYLOAD_HEADER.as_str()),
            chunk_verifier,
            ..Proof::new(self.mechanism, &signature)
        })
    }

    /// Fails unless the names are distinct, and include every header that needs a signature.
    fn list_signed_names(&self, head: &Head) -> S3Result<Vec<&'a str>> {
        let mut names: Vec<&str> = Vec::with_capacity(16);
        for name in self.signed_names.split(';') {
            let is_repeated = names.iter().any(|other| other.eq_ignore_ascii_case(name));
            if is_repeated || names.len() == MAX_SIGNED_HEADER_COUNT {
                return Err(s3_error!(
                    InvalidRequest,
                    "SignedHeaders must have at most {MAX_SIGNED_HEADER_COUNT} distinct names."
                ));
            }
            names.push(name);
        }
        let is_unsigned = |name: &&str| {
            self.needs_signature(head, name, &names)
                && !names.contains(name)
                && !head.is_header_from_query(name)
        };
        match head.headers.keys().map(|name| name.as_str()).find(is_unsigned) {
            Some(name) => Err(create_unsigned_error(name)),
            None => Ok(names),
        }
    }

    fn needs_signature(&self, head: &Head, name: &str, signed_names: &[&str]) -> bool {
        let is_in_header = self.mechanism == Mechanism::HeaderV4;
        // Outside a URL, the canonical request ends with this header's value.
        if name == PAYLOAD_HEADER {
            let value = get_text(&head.headers, PAYLOAD_HEADER).unwrap_or_default();
            return !is_in_header && value.starts_with("STREAMING-");
        }
        name == "host"
            || name.starts_with("x-amz-") && name != CLOUDFRONT_ID_HEADER
            // These have no effect with a presigned URL.
            || name.starts_with("x-groupstore-") && is_in_header
            || (OVERRIDING_HEADERS.iter())
                .any(|(overriding, overridden)| name == *overriding && signed_names.contains(overridden))
    }

    fn hash_canonical_request(
        &self,
        head: &Head,
        signed_names: &[&str],
        path: &str,
        order: ValueOrder,
    ) -> S3Result<[u8; 64]> {
        let mut text = Vec::with_capacity(640);
        for line in [head.method.as_str(), path, &format_canonical_query(&head.query, order)] {
            text.extend_from_slice(line.as_bytes());
            text.push(b'\n');
        }
        for name in signed_names {
            text.extend_from_slice(name.as_bytes());
            let mut separator = b':';
            for value in head.headers.get_all(*name) {
                text.push(std::mem::replace(&mut separator, b','));
                // These are the only whitespace that a header value can have.
                if !value.as_bytes().contains(&b' ') && !value.as_bytes().contains(&b'\t') {
                    text.extend_from_slice(value.as_bytes());
                    continue;
                }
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
        for line in [self.signed_names, self.payload] {
            text.push(b'\n');
            text.extend_from_slice(line.as_bytes());
        }
        Ok(encode_digest(Sha256::new_with_prefix(text)))
    }
}

fn format_canonical_query(query: &Query, order: ValueOrder) -> String {
    let encode = |bytes| Cow::from(percent_encode(bytes, QUERY_ENCODED_BYTES));
    let mut pairs: Vec<_> = (query.list_parameters().iter())
        .filter(|parameter| parameter.name != SIGNATURE_PARAMETER)
        .map(|parameter| (encode(parameter.name.as_bytes()), encode(&parameter.value)))
        .collect();
    match order {
        ValueOrder::Sorted => pairs.sort_unstable(),
        ValueOrder::AsSent => pairs.sort_by(|left, right| left.0.cmp(&right.0)),
    }
    let mut text = String::new();
    for (name, value) in &pairs {
        text.extend([if text.is_empty() { "" } else { "&" }, name, "=", value]);
    }
    text
}

/// Verifies a chain of signatures that starts at the request's.
pub struct ChunkVerifier {
    signing_key: SigningKey,
    /// The lines of the timestamp and the scope.
    context: String,
    previous_signature: String,
}

impl ChunkVerifier {
    pub(crate) fn verify_chunk(&mut self, data: Sha256, signature: &str) -> S3Result {
        let digests = [Sha256::new(), data].map(encode_digest).join(&b'\n');
        self.verify_link("AWS4-HMAC-SHA256-PAYLOAD", &digests, signature)
    }

    pub(crate) fn verify_trailers(&mut self, trailers: Sha256, signature: &str) -> S3Result {
        self.verify_link("AWS4-HMAC-SHA256-TRAILER", &encode_digest(trailers), signature)
    }

    fn verify_link(&mut self, algorithm: &str, digests: &[u8], signature: &str) -> S3Result {
        let [algorithm, context, previous_signature] =
            [algorithm, &self.context, &self.previous_signature].map(str::as_bytes);
        let lines = [algorithm, context, previous_signature, digests];
        self.signing_key.verify_lines(&lines, signature)?;
        signature.clone_into(&mut self.previous_signature);
        Ok(())
    }
}
