//! Checksums in headers, trailers and XML.

use std::sync::{Arc, OnceLock};

use base64_simd::STANDARD;
use groupstore_types::object::ChecksumAlgorithm::{self, Crc32, Crc32c, Crc64Nvme, Sha1, Sha256};
use groupstore_types::object::{BodyDigest, Checksum, ChecksumScheme};
use http::{HeaderMap, HeaderName, HeaderValue};

use crate::headers::{format_header_value, get_text};
use crate::xml::{Children, XmlWriter};
use crate::{S3Result, s3_error};

const ALGORITHMS: [ChecksumAlgorithm; 5] = [Crc32, Crc32c, Crc64Nvme, Sha1, Sha256];
const CHECKSUM_PREFIX: &str = "x-amz-checksum-";
const ALGORITHM_HEADER: HeaderName = HeaderName::from_static("x-amz-checksum-algorithm");
const TYPE_HEADER: HeaderName = HeaderName::from_static("x-amz-checksum-type");

/// Set at the end of an `aws-chunked` body.
pub(crate) type Trailers = Arc<OnceLock<HeaderMap>>;

fn get_element_name(algorithm: ChecksumAlgorithm) -> &'static str {
    match algorithm {
        Crc32 => "ChecksumCRC32",
        Crc32c => "ChecksumCRC32C",
        Crc64Nvme => "ChecksumCRC64NVME",
        Sha1 => "ChecksumSHA1",
        Sha256 => "ChecksumSHA256",
    }
}

fn get_algorithm_name(algorithm: ChecksumAlgorithm) -> &'static str {
    &get_element_name(algorithm)["Checksum".len()..]
}

fn get_header_name(algorithm: ChecksumAlgorithm) -> HeaderName {
    match algorithm {
        Crc32 => const { HeaderName::from_static("x-amz-checksum-crc32") },
        Crc32c => const { HeaderName::from_static("x-amz-checksum-crc32c") },
        Crc64Nvme => const { HeaderName::from_static("x-amz-checksum-crc64nvme") },
        Sha1 => const { HeaderName::from_static("x-amz-checksum-sha1") },
        Sha256 => const { HeaderName::from_static("x-amz-checksum-sha256") },
    }
}

pub fn get_type_name(scheme: ChecksumScheme) -> &'static str {
    if scheme.is_composite { "COMPOSITE" } else { "FULL_OBJECT" }
}

fn parse_algorithm(name: &str) -> S3Result<ChecksumAlgorithm> {
    (ALGORITHMS.into_iter().find(|&other| name.eq_ignore_ascii_case(get_algorithm_name(other))))
        .ok_or_else(|| s3_error!(NotImplemented, "The checksum algorithm {name} is not supported."))
}

/// Reads `x-amz-checksum-algorithm`.
pub fn parse_algorithm_header(headers: &HeaderMap) -> S3Result<Option<ChecksumAlgorithm>> {
    get_text(headers, ALGORITHM_HEADER).map(parse_algorithm).transpose()
}

/// Reads the scheme of a new multipart upload.
pub fn parse_scheme(headers: &HeaderMap) -> S3Result<Option<ChecksumScheme>> {
    let algorithm = parse_algorithm_header(headers)?;
    let is_composite = match (get_text(headers, TYPE_HEADER), algorithm) {
        (None, _) => algorithm != Some(Crc64Nvme),
        (Some("FULL_OBJECT"), Some(Crc32 | Crc32c | Crc64Nvme)) => false,
        (Some("COMPOSITE"), Some(Crc32 | Crc32c | Sha1 | Sha256)) => true,
        (Some(type_name), _) => {
            return Err(s3_error!(
                InvalidRequest,
                "The checksum type {type_name} needs an x-amz-checksum-algorithm that supports it."
            ));
        }
    };
    Ok(algorithm.map(|algorithm| ChecksumScheme { algorithm, is_composite }))
}

/// A completion may repeat the type of its upload's checksum.
pub fn check_type_header(headers: &HeaderMap, scheme: Option<ChecksumScheme>) -> S3Result {
    match get_text(headers, TYPE_HEADER).zip(scheme.map(get_type_name)) {
        Some((actual, expected)) if actual != expected => {
            Err(s3_error!(BadDigest, "The upload's checksum type is {expected}, not {actual}."))
        }
        _ => Ok(()),
    }
}

pub fn insert_scheme(headers: &mut HeaderMap, scheme: ChecksumScheme) {
    headers
        .insert(ALGORITHM_HEADER, HeaderValue::from_static(get_algorithm_name(scheme.algorithm)));
    headers.insert(TYPE_HEADER, HeaderValue::from_static(get_type_name(scheme)));
}

pub fn write_scheme(xml: &mut XmlWriter, scheme: Option<ChecksumScheme>) {
    xml.write_texts("ChecksumAlgorithm", scheme.map(|scheme| get_algorithm_name(scheme.algorithm)));
    xml.write_texts("ChecksumType", scheme.map(get_type_name));
}

fn format_checksum(Checksum { scheme, value }: &Checksum, part_count: u16) -> String {
    let text = STANDARD.encode_to_string(value);
    if scheme.is_composite { format!("{text}-{part_count}") } else { text }
}

/// `checksum` covers the object that has `digest`, or one of its parts.
pub fn insert_checksum(headers: &mut HeaderMap, checksum: Option<&Checksum>, digest: &BodyDigest) {
    if let Some((checksum, scheme)) = checksum.zip(digest.get_scheme()) {
        let value = format_header_value(format_checksum(checksum, digest.etag.part_count));
        headers.insert(get_header_name(scheme.algorithm), value);
        headers.insert(TYPE_HEADER, HeaderValue::from_static(get_type_name(scheme)));
    }
}

/// `part_count` is 0 for a part.
pub fn write_checksum(xml: &mut XmlWriter, checksum: Option<&Checksum>, part_count: u16) {
    if let Some(checksum) = checksum {
        let name = get_element_name(checksum.scheme.algorithm);
        xml.write_text(name, format_checksum(checksum, part_count));
    }
}

/// Writes an object's checksum and its type.
pub fn write_object_checksum(xml: &mut XmlWriter, digest: &BodyDigest) {
    write_checksum(xml, digest.checksum.as_ref(), digest.etag.part_count);
    xml.write_texts("ChecksumType", digest.get_scheme().map(get_type_name));
}

/// Drops the part count of a composite checksum.
fn decode_checksum(text: &[u8]) -> S3Result<Vec<u8>> {
    let text = text.split(|byte| *byte == b'-').next().unwrap_or_default();
    (STANDARD.decode_to_vec(text.trim_ascii()))
        .map_err(|_| s3_error!(BadDigest, "A checksum is not valid base64."))
}

/// Takes the checksum of a part that a completion lists. Some clients send empty elements for the
/// other algorithms.
pub fn take_checksum(part: &mut Children) -> S3Result<Option<(ChecksumAlgorithm, Vec<u8>)>> {
    let mut checksum = None;
    for algorithm in ALGORITHMS {
        let text = part.take_text(get_element_name(algorithm))?.unwrap_or_default();
        if !text.is_empty()
            && checksum.replace((algorithm, decode_checksum(text.as_bytes())?)).is_some()
        {
            return Err(s3_error!(InvalidRequest, "A part has more than one checksum."));
        }
    }
    Ok(checksum)
}

/// A request's `Content-MD5`, and its one checksum, sent as a header or announced as a trailer.
pub struct ExpectedDigest {
    md5: Option<[u8; 16]>,
    algorithm: Option<ChecksumAlgorithm>,
    header_value: Option<HeaderValue>,
    trailers: Option<Trailers>,
}

impl ExpectedDigest {
    pub fn parse(headers: &HeaderMap) -> S3Result<Self> {
        let parse_md5 = |value: &HeaderValue| {
            let md5 = STANDARD.decode_to_vec(value).ok().and_then(|bytes| bytes.try_into().ok());
            md5.ok_or_else(|| s3_error!(InvalidDigest, "Content-MD5 must be 16 bytes in base64."))
        };
        let md5 = headers.get("content-md5").map(parse_md5).transpose()?;
        let trailer_name = get_text(headers, "x-amz-trailer").map(str::to_ascii_lowercase);
        if trailer_name.as_ref().is_some_and(|name| !name.starts_with(CHECKSUM_PREFIX)) {
            return Err(s3_error!(InvalidRequest, "x-amz-trailer must name a checksum."));
        }
        let mut checksums = (headers.iter().map(|(name, value)| (name.as_str(), Some(value))))
            .chain(trailer_name.as_deref().map(|name| (name, None)))
            .filter_map(|(name, value)| Some((name.strip_prefix(CHECKSUM_PREFIX)?, value)))
            .filter(|(suffix, _)| !matches!(*suffix, "algorithm" | "mode" | "type"));
        let (name, header_value) = checksums.next().unzip();
        if checksums.next().is_some() {
            return Err(s3_error!(InvalidRequest, "Expected a single x-amz-checksum- header."));
        }
        let algorithm = name.map(parse_algorithm).transpose()?;
        Ok(Self { md5, algorithm, header_value: header_value.flatten().cloned(), trailers: None })
    }

    pub(crate) fn with_trailers(self, trailers: Option<Trailers>) -> Self {
        Self { trailers, ..self }
    }

    /// A client may send a source's `Content-MD5` among the metadata of its copy.
    pub fn without_md5(self) -> Self {
        Self { md5: None, ..self }
    }

    pub fn algorithm(&self) -> Option<ChecksumAlgorithm> {
        self.algorithm
    }

    pub fn is_empty(&self) -> bool {
        self.md5.is_none() && self.algorithm.is_none()
    }

    /// The checksum header of a completion describes the object, and not the request's body.
    pub fn take_object_checksum(&mut self) -> S3Result<Option<Vec<u8>>> {
        self.algorithm = None;
        self.header_value.take().map(|value| decode_checksum(value.as_bytes())).transpose()
    }

    /// `actual` must have a checksum of [`Self::algorithm`].
    pub fn verify_digest(&self, actual: &BodyDigest) -> S3Result {
        if self.md5.is_some_and(|md5| md5 != actual.etag.md5) {
            return Err(s3_error!(BadDigest, "The body does not match Content-MD5."));
        }
        let trailers = self.trailers.as_ref().and_then(|trailers| trailers.get());
        let announced_name = self.algorithm.filter(|_| self.header_value.is_none());
        let announced_name = announced_name.map(get_header_name);
        let mut trailer_names = trailers.into_iter().flat_map(HeaderMap::keys);
        if let Some(name) = trailer_names.find(|name| Some(*name) != announced_name.as_ref()) {
            return Err(s3_error!(InvalidRequest, "x-amz-trailer does not announce {name}."));
        }
        let Some(algorithm) = self.algorithm else { return Ok(()) };
        let name = get_algorithm_name(algorithm);
        let expected = (self.header_value.as_ref().or_else(|| trailers?.get(announced_name?)))
            .ok_or_else(|| s3_error!(IncompleteBody, "The announced {name} trailer is missing."))?;
        match &actual.checksum {
            Some(checksum) if *expected == STANDARD.encode_to_string(&checksum.value) => Ok(()),
            _ => Err(s3_error!(BadDigest, "The body does not match its {name} checksum.")),
        }
    }
}
