//! Checksums in headers, trailers and XML.

use base64_simd::STANDARD;
use groupstore_index::rows::ChecksumAlgorithm::{self, Crc32, Crc32c, Crc64Nvme, Sha1, Sha256};
use groupstore_index::rows::{BodyDigest, Checksum, ChecksumScheme};
use http::{HeaderMap, HeaderName, HeaderValue};
use s3s::dto::{self, ChecksumType};
use s3s::{S3Result, header, s3_error};

use super::aws_chunked::Trailers;
use super::headers::get_text;
use super::response::format_header_value;

const CHECKSUM_PREFIX: &str = "x-amz-checksum-";

fn get_algorithm_name(algorithm: ChecksumAlgorithm) -> &'static str {
    match algorithm {
        Crc32 => "CRC32",
        Crc32c => "CRC32C",
        Crc64Nvme => "CRC64NVME",
        Sha1 => "SHA1",
        Sha256 => "SHA256",
    }
}

fn get_header_name(algorithm: ChecksumAlgorithm) -> HeaderName {
    match algorithm {
        Crc32 => header::X_AMZ_CHECKSUM_CRC32,
        Crc32c => header::X_AMZ_CHECKSUM_CRC32C,
        Crc64Nvme => header::X_AMZ_CHECKSUM_CRC64NVME,
        Sha1 => header::X_AMZ_CHECKSUM_SHA1,
        Sha256 => header::X_AMZ_CHECKSUM_SHA256,
    }
}

pub fn parse_algorithm(name: &str) -> S3Result<ChecksumAlgorithm> {
    [Crc32, Crc32c, Crc64Nvme, Sha1, Sha256]
        .into_iter()
        .find(|&algorithm| name.eq_ignore_ascii_case(get_algorithm_name(algorithm)))
        .ok_or_else(|| s3_error!(NotImplemented, "The checksum algorithm {name} is not supported."))
}

/// The scheme of a multipart upload.
pub fn parse_scheme(name: &str, type_name: Option<&str>) -> S3Result<ChecksumScheme> {
    let algorithm = parse_algorithm(name)?;
    let is_composite = match (type_name, algorithm) {
        (None, _) => algorithm != Crc64Nvme,
        (Some(ChecksumType::FULL_OBJECT), Crc32 | Crc32c | Crc64Nvme) => false,
        (Some(ChecksumType::COMPOSITE), Crc32 | Crc32c | Sha1 | Sha256) => true,
        (Some(type_name), _) => {
            return Err(s3_error!(
                InvalidRequest,
                "The checksum type {type_name} cannot be used with {name}."
            ));
        }
    };
    Ok(ChecksumScheme { algorithm, is_composite })
}

pub fn format_algorithm(scheme: ChecksumScheme) -> dto::ChecksumAlgorithm {
    dto::ChecksumAlgorithm::from_static(get_algorithm_name(scheme.algorithm))
}

pub fn format_type(scheme: ChecksumScheme) -> ChecksumType {
    ChecksumType::from_static(if scheme.is_composite {
        ChecksumType::COMPOSITE
    } else {
        ChecksumType::FULL_OBJECT
    })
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
        let type_name = format_header_value(format_type(scheme).as_str());
        headers.insert(header::X_AMZ_CHECKSUM_TYPE, type_name);
    }
}

/// An `s3s` type with one field per algorithm.
pub trait ChecksumFields: Sized {
    /// In the order of [`ChecksumAlgorithm`].
    fn get_fields(&mut self) -> [&mut Option<String>; 5];

    /// Decodes the first field that is set, without its part count.
    fn decode_checksum(&self) -> S3Result<Option<Vec<u8>>>;

    fn with_checksum(mut self, checksum: Option<&Checksum>, part_count: u16) -> Self {
        if let Some(checksum) = checksum {
            let text = format_checksum(checksum, part_count);
            *self.get_fields()[checksum.scheme.algorithm as usize] = Some(text);
        }
        self
    }

    fn with_digest(self, digest: &BodyDigest) -> Self {
        self.with_checksum(digest.checksum.as_ref(), digest.etag.part_count)
    }
}

fn decode_first_field(fields: [&Option<String>; 5]) -> S3Result<Option<Vec<u8>>> {
    let text = fields.into_iter().flatten().find_map(|text| text.split('-').next());
    let value = text.map(|text| STANDARD.decode_to_vec(text)).transpose();
    value.map_err(|_| s3_error!(BadDigest, "A checksum is not valid base64."))
}

macro_rules! implement_checksum_fields {
    ($($name:ident)*) => {$(
        impl ChecksumFields for dto::$name {
            fn get_fields(&mut self) -> [&mut Option<String>; 5] {
                [
                    &mut self.checksum_crc32, &mut self.checksum_crc32c,
                    &mut self.checksum_crc64nvme, &mut self.checksum_sha1, &mut self.checksum_sha256,
                ]
            }

            fn decode_checksum(&self) -> S3Result<Option<Vec<u8>>> {
                decode_first_field([
                    &self.checksum_crc32, &self.checksum_crc32c,
                    &self.checksum_crc64nvme, &self.checksum_sha1, &self.checksum_sha256,
                ])
            }
        }
    )*};
}

implement_checksum_fields! {
    Checksum CompleteMultipartUploadInput CompleteMultipartUploadOutput CompletedPart
    CopyObjectResult CopyPartResult ObjectPart Part
}

/// A request's `Content-MD5`, and its one checksum, sent as a header or announced as a trailer.
pub struct ExpectedDigest {
    md5: Option<[u8; 16]>,
    pub algorithm: Option<ChecksumAlgorithm>,
    header_value: Option<HeaderValue>,
    trailers: Option<Trailers>,
}

impl ExpectedDigest {
    pub fn parse(headers: &HeaderMap, trailers: Option<Trailers>) -> S3Result<Self> {
        let parse_md5 = |text| {
            let md5 = STANDARD.decode_to_vec(text).ok().and_then(|bytes| bytes.try_into().ok());
            md5.ok_or_else(|| s3_error!(InvalidDigest, "Content-MD5 must be 16 bytes in base64."))
        };
        let md5 = get_text(headers, "content-md5").map(parse_md5).transpose()?;
        let trailer_name = get_text(headers, "x-amz-trailer").map(str::to_ascii_lowercase);
        let mut checksums = (headers.iter().map(|(name, value)| (name.as_str(), Some(value))))
            .chain(trailer_name.as_deref().map(|name| (name, None)))
            .filter_map(|(name, value)| Some((name.strip_prefix(CHECKSUM_PREFIX)?, value)))
            .filter(|(suffix, _)| !matches!(*suffix, "algorithm" | "mode" | "type"));
        let (name, header_value) = checksums.next().unzip();
        if checksums.next().is_some() {
            return Err(s3_error!(InvalidRequest, "Expected a single x-amz-checksum- header."));
        }
        let algorithm = name.map(parse_algorithm).transpose()?;
        Ok(Self { md5, algorithm, header_value: header_value.flatten().cloned(), trailers })
    }

    pub fn verify_digest(self, actual: &BodyDigest) -> S3Result {
        if self.md5.is_some_and(|md5| md5 != actual.etag.md5) {
            return Err(s3_error!(BadDigest, "The body does not match Content-MD5."));
        }
        let Some(algorithm) = self.algorithm else { return Ok(()) };
        let name = get_algorithm_name(algorithm);
        let expected = (self.header_value)
            .or_else(|| self.trailers?.get()?.get(get_header_name(algorithm)).cloned())
            .ok_or_else(|| s3_error!(IncompleteBody, "The announced {name} trailer is missing."))?;
        match &actual.checksum {
            Some(checksum) if expected == STANDARD.encode_to_string(&checksum.value) => Ok(()),
            _ => Err(s3_error!(BadDigest, "The body does not match its {name} checksum.")),
        }
    }
}
