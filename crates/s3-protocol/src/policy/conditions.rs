//! The `Condition` element of a statement.

use std::borrow::Cow;
use std::net::IpAddr;

use ipnet::IpNet;

use super::document::{create_error, refuse_variables};
use super::{Effect, Requester, UNKNOWN_ADDRESS, matches_pattern};
use crate::Operation::{CompleteMultipartUpload, UploadPart, UploadPartCopy};
use crate::S3Result;

/// The headers that a key `s3:NAME` can test.
const HEADER_KEYS: [&str; 6] = [
    "x-amz-acl",
    "x-amz-content-sha256",
    "x-amz-metadata-directive",
    "x-amz-server-side-encryption",
    "x-amz-server-side-encryption-customer-algorithm",
    "x-amz-storage-class",
];

pub(super) struct Condition {
    key: Key,
    test: Test,
    is_negated: bool,
    /// Whether a request without the key meets the condition.
    is_met_if_absent: bool,
}

enum Key {
    SourceAddress,
    SecureTransport,
    ListParameter(&'static str),
    Header(&'static str),
}

/// A request passes if it matches any of the values.
enum Test {
    Equals(Vec<String>),
    EqualsIgnoringCase(Vec<String>),
    MatchesPattern(Vec<String>),
    InNetwork(Vec<IpNet>),
    IsPresent,
}

impl Key {
    fn parse(name: &str) -> Option<Self> {
        Some(match &*name.to_ascii_lowercase() {
            "aws:sourceip" => Self::SourceAddress,
            "aws:securetransport" => Self::SecureTransport,
            "aws:referer" => Self::Header("referer"),
            "aws:useragent" => Self::Header("user-agent"),
            "s3:prefix" => Self::ListParameter("prefix"),
            "s3:delimiter" => Self::ListParameter("delimiter"),
            name => {
                let name = name.strip_prefix("s3:")?;
                Self::Header(HEADER_KEYS.into_iter().find(|header| *header == name)?)
            }
        })
    }

    fn find_text<'a>(&self, requester: Requester<'a>) -> Option<Cow<'a, str>> {
        match *self {
            Self::SourceAddress => Some(requester.address.to_canonical().to_string().into()),
            Self::SecureTransport => Some(if requester.is_https { "true" } else { "false" }.into()),
            // Any other operation ignores the parameter, so its sender could choose it freely.
            Self::ListParameter(_) if !requester.operation.is_listing() => None,
            Self::ListParameter(name) => requester.head.query.find_text(name).ok()?.map(Cow::from),
            Self::Header(name) => {
                let value = requester.head.headers.get(name).filter(|value| !value.is_empty())?;
                Some(String::from_utf8_lossy(value.as_bytes()))
            }
        }
    }
}

fn parse_network(text: &String) -> S3Result<IpNet> {
    (text.parse().or_else(|_| text.parse::<IpAddr>().map(IpNet::from)))
        .map_err(|_| create_error(format_args!("{text:?} is not an IP address or a CIDR block")))
}

fn parse_boolean(values: &[String]) -> S3Result<bool> {
    let value = values.first().filter(|_| values.len() == 1);
    (value.and_then(|text| text.to_ascii_lowercase().parse().ok()))
        .ok_or_else(|| create_error(format_args!("{values:?} is not true or false")))
}

impl Condition {
    pub fn parse(operator: &str, key_name: &str, values: Vec<String>) -> S3Result<Self> {
        let key = Key::parse(key_name).ok_or_else(|| {
            create_error(format_args!("the condition key {key_name:?} is not supported"))
        })?;
        values.iter().try_for_each(|value| refuse_variables(value))?;
        if operator == "Null" {
            let is_negated = parse_boolean(&values)?;
            return Ok(Self {
                key,
                test: Test::IsPresent,
                is_negated,
                is_met_if_absent: is_negated,
            });
        }
        let base_operator = operator.strip_suffix("IfExists").unwrap_or(operator);
        let test = match (base_operator, &key) {
            ("IpAddress" | "NotIpAddress", Key::SourceAddress) => {
                Test::InNetwork(values.iter().map(parse_network).collect::<S3Result<_>>()?)
            }
            ("Bool", Key::SecureTransport) => {
                Test::Equals(vec![parse_boolean(&values)?.to_string()])
            }
            ("StringEquals" | "StringNotEquals", _) => Test::Equals(values),
            ("StringEqualsIgnoreCase" | "StringNotEqualsIgnoreCase", _) => {
                Test::EqualsIgnoringCase(values)
            }
            ("StringLike" | "StringNotLike", _) => Test::MatchesPattern(values),
            _ => {
                return Err(create_error(format_args!(
                    "the operator {operator:?} is not supported for {key_name}"
                )));
            }
        };
        let is_negated = operator.contains("Not");
        Ok(Self {
            key,
            test,
            is_negated,
            is_met_if_absent: is_negated || base_operator != operator,
        })
    }

    /// Whether the condition tests a header that the request's multipart upload got when it was
    /// created. The later requests of an upload do not repeat it.
    fn was_decided_for_upload(&self, requester: Requester) -> bool {
        matches!(requester.operation, UploadPart | UploadPartCopy | CompleteMultipartUpload)
            && matches!(self.key, Key::Header(name)
                if HEADER_KEYS.contains(&name) && name != "x-amz-content-sha256")
    }

    /// `effect` is that of the condition's statement.
    pub fn is_met(&self, requester: Requester, effect: Effect) -> bool {
        if self.was_decided_for_upload(requester) {
            return effect == Effect::Allow;
        }
        if matches!(self.key, Key::SourceAddress) && requester.address == UNKNOWN_ADDRESS {
            return effect == Effect::Deny;
        }
        let Some(text) = self.key.find_text(requester) else {
            return self.is_met_if_absent;
        };
        let is_match = match &self.test {
            Test::Equals(values) => values.iter().any(|value| *value == text),
            Test::EqualsIgnoringCase(values) => {
                values.iter().any(|value| value.to_lowercase() == text.to_lowercase())
            }
            Test::MatchesPattern(patterns) => {
                patterns.iter().any(|pattern| matches_pattern(pattern, &text))
            }
            Test::InNetwork(networks) => {
                networks.iter().any(|network| network.contains(&requester.address.to_canonical()))
            }
            Test::IsPresent => true,
        };
        is_match != self.is_negated
    }

    /// As on AWS, a block that is wider than /8 in IPv4 or /32 in IPv6 restricts nothing.
    pub fn is_address_restriction(&self) -> bool {
        let is_narrow = |network: &IpNet| match network {
            IpNet::V4(network) => network.prefix_len() >= 8,
            IpNet::V6(network) => network.prefix_len() >= 32,
        };
        !self.is_negated
            && matches!(&self.test, Test::InNetwork(networks) if networks.iter().all(is_narrow))
    }
}
