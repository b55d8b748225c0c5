//! The condition keys, and their values in a request.
//!
//! Invariant: a key has a value only where that value has an effect. Otherwise the sender could
//! meet a condition with a header or a parameter that the operation ignores.

use std::borrow::Cow;
use std::net::IpAddr;

use super::{Requester, matches_pattern};
use crate::Operation::{self, *};
use crate::signing::{PAYLOAD_HEADER, UNSIGNED_PAYLOAD};

pub(super) const UNSIGNED_STREAM_PREFIX: &str = "STREAMING-UNSIGNED-";

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Key {
    SourceAddress,
    SecureTransport,
    /// A header that describes the client, in any request.
    ClientHeader(&'static str),
    PayloadDigest,
    Prefix,
    Delimiter,
    Acl,
    MetadataDirective,
    StorageClass,
    EncryptionHeader(&'static str),
}

fn creates_object(operation: Operation) -> bool {
    matches!(operation, PutObject | PostObject | CopyObject | CreateMultipartUpload)
}

fn is_hex_or_wildcard(character: char) -> bool {
    matches!(character, '0'..='9' | 'a'..='f' | '*' | '?')
}

impl Key {
    pub fn parse(name: &str) -> Option<Self> {
        Some(match &*name.to_ascii_lowercase() {
            "aws:sourceip" => Self::SourceAddress,
            "aws:securetransport" => Self::SecureTransport,
            "aws:referer" => Self::ClientHeader("referer"),
            "aws:useragent" => Self::ClientHeader("user-agent"),
            "s3:x-amz-content-sha256" => Self::PayloadDigest,
            "s3:prefix" => Self::Prefix,
            "s3:delimiter" => Self::Delimiter,
            "s3:x-amz-acl" => Self::Acl,
            "s3:x-amz-metadata-directive" => Self::MetadataDirective,
            "s3:x-amz-storage-class" => Self::StorageClass,
            "s3:x-amz-server-side-encryption" => {
                Self::EncryptionHeader("x-amz-server-side-encryption")
            }
            "s3:x-amz-server-side-encryption-customer-algorithm" => {
                Self::EncryptionHeader("x-amz-server-side-encryption-customer-algorithm")
            }
            _ => return None,
        })
    }

    /// Whether the key is a header that describes what a request stores.
    fn describes_write(self) -> bool {
        matches!(
            self,
            Self::Acl | Self::MetadataDirective | Self::StorageClass | Self::EncryptionHeader(_)
        )
    }

    /// Whether the key can have a value when a request for `operation` is checked for `action`. The
    /// headers of a copy describe its destination, and so never permit reading its source.
    pub fn is_defined(self, operation: Operation, action: &str) -> bool {
        let has_effect = match self {
            Self::SourceAddress
            | Self::SecureTransport
            | Self::ClientHeader(_)
            | Self::PayloadDigest => true,
            Self::Prefix => operation.is_listing(),
            Self::Delimiter => operation.is_listing() && operation != ListenBucketNotification,
            Self::Acl => {
                creates_object(operation)
                    || matches!(operation, PutObjectAcl | PutBucketAcl | CreateBucket)
            }
            Self::MetadataDirective => operation == CopyObject,
            Self::StorageClass | Self::EncryptionHeader(_) => creates_object(operation),
        };
        has_effect && (!self.describes_write() || action.starts_with("s3:Put"))
    }

    /// Whether the key is a header that the request's multipart upload got when it was created. The
    /// later requests of an upload do not repeat it.
    pub fn was_decided_for_upload(self, operation: Operation, action: &str) -> bool {
        matches!(operation, UploadPart | UploadPartCopy | CompleteMultipartUpload)
            && self.describes_write()
            && self.is_defined(CreateMultipartUpload, action)
    }

    /// Whether the key is an ACL that the request does not have in its head. Its handler authorizes
    /// it again, with that ACL as a header.
    pub fn is_decided_with_body(self, requester: Requester) -> bool {
        self == Self::Acl
            && matches!(requester.operation, PutObjectAcl | PutBucketAcl)
            && self.find_text(requester).is_none()
    }

    pub fn is_always_present(self) -> bool {
        matches!(self, Self::SourceAddress | Self::SecureTransport)
    }

    /// Every value that S3 defines for the key, if they are few.
    pub fn list_values(self) -> Option<&'static [&'static str]> {
        Some(match self {
            Self::SecureTransport => &["true", "false"],
            Self::MetadataDirective => &["COPY", "REPLACE"],
            Self::Acl => &[
                "private",
                "public-read",
                "public-read-write",
                "authenticated-read",
                "aws-exec-read",
                "bucket-owner-read",
                "bucket-owner-full-control",
                "log-delivery-write",
            ],
            Self::EncryptionHeader("x-amz-server-side-encryption") => {
                &["AES256", "aws:kms", "aws:kms:dsse", "aws:fsx"]
            }
            Self::EncryptionHeader(_) => &["AES256"],
            _ => return None,
        })
    }

    /// Whether some request has `text` as the key's value. `is_match` compares it to a listed value.
    pub fn can_have_value(self, text: &str, is_match: fn(&str, &str) -> bool) -> bool {
        if let Some(values) = self.list_values() {
            return values.iter().any(|value| is_match(text, value));
        }
        let is_uppercase = !text.contains(char::is_lowercase);
        match self {
            _ if text.is_empty() => self.get_default() == Some(""),
            Self::SourceAddress => {
                text.parse().is_ok_and(|address: IpAddr| address.to_canonical().to_string() == text)
            }
            Self::StorageClass => is_uppercase,
            Self::PayloadDigest => is_uppercase || text.chars().all(is_hex_or_wildcard),
            _ => true,
        }
    }

    pub fn can_match_pattern(self, pattern: &str) -> bool {
        match self {
            Self::SourceAddress if pattern.contains(['*', '?']) => {
                pattern.split(['.', ':']).all(|part| part.chars().all(is_hex_or_wildcard))
            }
            _ => self.can_have_value(pattern, matches_pattern),
        }
    }

    pub fn describe_values(self) -> String {
        match (self, self.list_values()) {
            (_, Some(values)) => format!("one of {}", values.join(", ")),
            (Self::SourceAddress, _) => {
                "one address, in IPv4 if possible; a CIDR block needs IpAddress".into()
            }
            (Self::StorageClass, _) => "in upper case".into(),
            (Self::PayloadDigest, _) => "a hexadecimal digest, or a name in upper case".into(),
            _ => "absent instead of empty; use Null".into(),
        }
    }

    /// The value that takes effect if a request omits the key, although it is defined.
    pub fn get_default(self) -> Option<&'static str> {
        match self {
            Self::Prefix | Self::Delimiter => Some(""),
            Self::MetadataDirective => Some("COPY"),
            _ => None,
        }
    }

    /// Another value that a request with `text` also has.
    pub fn find_synonym(self, text: &str) -> Option<&'static str> {
        let is_unsigned_stream =
            self == Self::PayloadDigest && text.starts_with(UNSIGNED_STREAM_PREFIX);
        is_unsigned_stream.then_some(UNSIGNED_PAYLOAD)
    }

    /// The key must be defined for the request. An empty value reads as absent.
    pub fn find_text<'a>(self, requester: Requester<'a>) -> Option<Cow<'a, str>> {
        let find_header = |name: &str| {
            let value = requester.headers.get(name).filter(|value| !value.is_empty())?;
            Some(String::from_utf8_lossy(value.as_bytes()))
        };
        // The listing fails if the parameter is ambiguous or is not UTF-8.
        let find_parameter = |name| {
            requester.query.find_text(name).ok()?.filter(|text| !text.is_empty()).map(Cow::from)
        };
        match self {
            Self::SourceAddress => Some(requester.address.to_canonical().to_string().into()),
            Self::SecureTransport => Some(if requester.is_https { "true" } else { "false" }.into()),
            Self::ClientHeader(name) | Self::EncryptionHeader(name) => find_header(name),
            // An anonymous read has neither a signature nor a payload.
            Self::PayloadDigest
                if requester.identity.is_none() && requester.operation.is_read() =>
            {
                None
            }
            Self::PayloadDigest => {
                let header = find_header(PAYLOAD_HEADER.as_str());
                let signed_header = header.filter(|_| requester.is_payload_header_signed);
                signed_header.or(Some(UNSIGNED_PAYLOAD.into()))
            }
            Self::Prefix => find_parameter("prefix"),
            Self::Delimiter => find_parameter("delimiter"),
            Self::Acl => find_header("x-amz-acl"),
            Self::MetadataDirective => find_header("x-amz-metadata-directive"),
            // A class is accepted in any case.
            Self::StorageClass => {
                find_header("x-amz-storage-class").map(|name| name.to_ascii_uppercase().into())
            }
        }
    }
}
