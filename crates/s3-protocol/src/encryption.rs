//! The headers of server-side encryption: SSE-S3, which every new object has, and SSE-C.

use base64_simd::STANDARD;
use groupstore_types::CustomerKey;
use http::{HeaderMap, HeaderName, HeaderValue};
use md5::{Digest, Md5};

use crate::headers::{format_header_value, get_text};
use crate::{S3Result, s3_error};

pub const ALGORITHM: &str = "AES256";
const ENCRYPTION_HEADER: HeaderName = HeaderName::from_static("x-amz-server-side-encryption");

/// The names of the three headers that carry a customer's key.
struct CustomerKeyHeaders {
    algorithm: HeaderName,
    key: HeaderName,
    md5: HeaderName,
}

static TARGET_HEADERS: CustomerKeyHeaders = CustomerKeyHeaders {
    algorithm: HeaderName::from_static("x-amz-server-side-encryption-customer-algorithm"),
    key: HeaderName::from_static("x-amz-server-side-encryption-customer-key"),
    md5: HeaderName::from_static("x-amz-server-side-encryption-customer-key-md5"),
};

static COPY_SOURCE_HEADERS: CustomerKeyHeaders = CustomerKeyHeaders {
    algorithm: HeaderName::from_static(
        "x-amz-copy-source-server-side-encryption-customer-algorithm",
    ),
    key: HeaderName::from_static("x-amz-copy-source-server-side-encryption-customer-key"),
    md5: HeaderName::from_static("x-amz-copy-source-server-side-encryption-customer-key-md5"),
};

/// The keys that a request supplies.
#[derive(Default)]
pub struct EncryptionRequest {
    pub customer_key: Option<CustomerKey>,
    pub copy_source_key: Option<CustomerKey>,
    /// Whether the request names an encryption for its target.
    pub is_explicit: bool,
}

fn format_key_md5(key: &CustomerKey) -> String {
    STANDARD.encode_to_string(Md5::digest(key.0))
}

impl CustomerKeyHeaders {
    /// No message quotes a value, which may be the key.
    fn parse_key(&self, headers: &HeaderMap, is_https: bool) -> S3Result<Option<CustomerKey>> {
        let values = [&self.algorithm, &self.key, &self.md5].map(|name| get_text(headers, name));
        if values == [None; 3] {
            return Ok(None);
        }
        let Self { algorithm: algorithm_name, key: key_name, md5: md5_name } = self;
        let [Some(algorithm), Some(key), Some(md5)] = values else {
            return Err(s3_error!(
                InvalidArgument,
                "SSE-C needs all of {algorithm_name}, {key_name} and {md5_name}."
            ));
        };
        if !is_https {
            return Err(s3_error!(InvalidRequest, "SSE-C needs HTTPS."));
        }
        if algorithm != ALGORITHM {
            return Err(s3_error!(
                InvalidEncryptionAlgorithmError,
                "{algorithm_name} must be {ALGORITHM}."
            ));
        }
        let key = STANDARD.decode_to_vec(key).ok().and_then(|bytes| bytes.try_into().ok());
        let key = (key.map(CustomerKey))
            .ok_or_else(|| s3_error!(InvalidArgument, "{key_name} must be 32 bytes in base64."))?;
        match format_key_md5(&key) == md5 {
            true => Ok(Some(key)),
            false => Err(s3_error!(InvalidArgument, "{md5_name} is not the MD5 of the key.")),
        }
    }
}

impl EncryptionRequest {
    pub fn parse(headers: &HeaderMap, is_https: bool) -> S3Result<Self> {
        if !headers.keys().any(is_encryption_header) {
            return Ok(Self::default());
        }
        let customer_key = TARGET_HEADERS.parse_key(headers, is_https)?;
        let method = get_text(headers, ENCRYPTION_HEADER);
        let has_kms_key = get_text(headers, "x-amz-server-side-encryption-aws-kms-key-id")
            .is_some()
            || get_text(headers, "x-amz-server-side-encryption-context").is_some();
        match method {
            Some(_) if customer_key.is_some() => {
                Err(s3_error!(InvalidArgument, "SSE-C excludes x-amz-server-side-encryption."))
            }
            Some(method) if method.starts_with("aws:kms") => {
                Err(s3_error!(NotImplemented, "SSE-KMS is not supported. Use {ALGORITHM}."))
            }
            Some(method) if method != ALGORITHM => {
                Err(s3_error!(InvalidArgument, "x-amz-server-side-encryption must be {ALGORITHM}."))
            }
            _ if has_kms_key => Err(s3_error!(InvalidArgument, "A KMS key needs SSE-KMS.")),
            _ => Ok(Self {
                is_explicit: method.is_some() || customer_key.is_some(),
                customer_key,
                copy_source_key: COPY_SOURCE_HEADERS.parse_key(headers, is_https)?,
            }),
        }
    }

    /// Describes an encrypted target: SSE-C if the request has its key, and otherwise SSE-S3.
    pub fn insert_headers(&self, headers: &mut HeaderMap) {
        let algorithm = HeaderValue::from_static(ALGORITHM);
        match &self.customer_key {
            None => headers.insert(ENCRYPTION_HEADER, algorithm),
            Some(key) => {
                headers.insert(&TARGET_HEADERS.algorithm, algorithm);
                headers.insert(&TARGET_HEADERS.md5, format_header_value(format_key_md5(key)))
            }
        };
    }
}

pub(crate) fn is_encryption_header(name: &HeaderName) -> bool {
    let name = name.as_str();
    name.starts_with("x-amz-server-side-encryption")
        || name.starts_with("x-amz-copy-source-server-side-encryption")
}
