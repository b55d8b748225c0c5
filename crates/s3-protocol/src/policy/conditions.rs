//! The `Condition` element of a statement.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Mutex;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use ipnet::IpNet;

use super::document::{create_error, refuse_variables};
use super::keys::Key;
use super::{Effect, Requester, UNKNOWN_ADDRESS, matches_pattern};
use crate::{Operation, S3Result};

pub(super) struct Condition {
    /// Unique in the process.
    id: u64,
    pub key: Key,
    pub key_name: String,
    pub test: Test,
    pub is_negated: bool,
    /// Whether a request without the key meets the condition.
    pub is_met_if_absent: bool,
    /// Whether the operator asks if the request names the key, as `Null` and `IfExists` do. Any
    /// other sees the key's default value.
    tests_presence: bool,
}

/// The results of conditions in one request, by their IDs. A match can take as long as a header is,
/// and a batch is checked for each of its keys.
#[derive(Default)]
pub struct ConditionResults(Mutex<BTreeMap<u64, bool>>);

/// A request passes if it matches any of the values.
pub(super) enum Test {
    Equals(Vec<String>),
    EqualsIgnoringCase(Vec<String>),
    MatchesPattern(Vec<String>),
    InNetwork(Vec<IpNet>),
    IsPresent,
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
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        let id = NEXT_ID.fetch_add(1, Relaxed);
        if operator == "Null" {
            let is_negated = parse_boolean(&values)?;
            return Ok(Self {
                id,
                key,
                key_name: key_name.into(),
                test: Test::IsPresent,
                is_negated,
                is_met_if_absent: is_negated,
                tests_presence: true,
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
        let tests_presence = base_operator != operator;
        Ok(Self {
            id,
            key,
            key_name: key_name.into(),
            test,
            is_negated,
            is_met_if_absent: is_negated || tests_presence,
            tests_presence,
        })
    }

    /// Whether some request for `action` can meet the condition.
    pub fn can_hold_for(&self, action: &str) -> bool {
        let defines_key = |operation: &Operation| {
            // An upload is also checked for the actions of its options.
            let has_action = operation.list_actions().any(|other| other == action)
                || *operation == Operation::CopyObject && action.starts_with("s3:PutObject");
            has_action && self.key.is_defined(*operation, action)
        };
        self.is_met_if_absent || Operation::ALL.iter().any(defines_key)
    }

    /// Refuses a value that no request can have, whether or not the operator is negated.
    pub fn check_values(&self) -> S3Result {
        let find_impossible = |values: &[String], can_match: &dyn Fn(&str) -> bool| {
            // Policies written for AWS list the empty value beside others.
            let is_padding = |value: &str| value.is_empty() && values.len() > 1;
            values.iter().find(|value| !is_padding(value) && !can_match(value)).cloned()
        };
        let key = self.key;
        let impossible_value = match &self.test {
            Test::Equals(values) => {
                find_impossible(values, &|value| key.can_have_value(value, str::eq))
            }
            Test::EqualsIgnoringCase(values) => find_impossible(values, &|value| {
                [value.to_lowercase(), value.to_uppercase()]
                    .iter()
                    .any(|value| key.can_have_value(value, str::eq_ignore_ascii_case))
            }),
            Test::MatchesPattern(patterns) => {
                find_impossible(patterns, &|pattern| key.can_match_pattern(pattern))
            }
            // A request's address is converted to IPv4 if it can be.
            Test::InNetwork(networks) => (networks.iter())
                .find(|network| network.network().to_canonical() != network.network())
                .map(IpNet::to_string),
            Test::IsPresent => (self.is_negated && key.is_always_present()).then(|| "Null".into()),
        };
        impossible_value.map_or(Ok(()), |value| {
            let Self { key_name, .. } = self;
            let hint = key.describe_values();
            Err(create_error(format_args!("{key_name} never matches {value:?}; it is {hint}")))
        })
    }

    /// `effect` is that of the condition's statement.
    pub fn is_met(&self, requester: Requester, action: &str, effect: Effect) -> bool {
        if self.key.was_decided_for_upload(requester.operation, action)
            || self.key.is_decided_with_body(requester)
        {
            return effect == Effect::Allow;
        }
        if self.key == Key::SourceAddress && requester.address == UNKNOWN_ADDRESS {
            return effect == Effect::Deny;
        }
        if !self.key.is_defined(requester.operation, action) {
            return self.is_met_if_absent;
        }
        // A handler may supply the ACL later.
        if self.key == Key::Acl {
            return self.test_request(requester);
        }
        let mut results = requester.condition_results.0.lock().expect("a panic aborts the process");
        *results.entry(self.id).or_insert_with(|| self.test_request(requester))
    }

    fn test_request(&self, requester: Requester) -> bool {
        self.test_value(self.key.find_text(requester).as_deref(), Some(requester.address))
    }

    /// `text` is the key's value in a request that defines it, and `address` that request's source.
    pub(super) fn test_value(&self, text: Option<&str>, address: Option<IpAddr>) -> bool {
        let default = self.key.get_default().filter(|_| !self.tests_presence);
        let Some(text) = text.or(default) else {
            return self.is_met_if_absent;
        };
        let is_match = |text: &str| match &self.test {
            Test::Equals(values) => values.iter().any(|value| value == text),
            Test::EqualsIgnoringCase(values) => {
                let text = text.to_lowercase();
                values.iter().any(|value| value.to_lowercase() == text)
            }
            Test::MatchesPattern(patterns) => {
                patterns.iter().any(|pattern| matches_pattern(pattern, text))
            }
            Test::InNetwork(networks) => address.is_some_and(|address| {
                networks.iter().any(|network| network.contains(&address.to_canonical()))
            }),
            Test::IsPresent => true,
        };
        (is_match(text) || self.key.find_synonym(text).is_some_and(is_match)) != self.is_negated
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
