//! Bucket policies: a subset of the IAM policy language.
//!
//! Invariant: a policy is understood whole or refused. An ignored condition would widen an `Allow`,
//! and an ignored action would narrow a `Deny`.

mod conditions;
mod contradictions;
mod document;
mod keys;
mod options;
mod text_search;
mod validation;

use std::net::{IpAddr, Ipv4Addr};

use conditions::Condition;
pub use conditions::ConditionResults;
use http::HeaderMap;
pub use options::RequestOption;

use crate::{Operation, Query};

/// Stands for a client whose address a proxy did not report. A condition on the address then holds
/// in every `Deny`, and in no `Allow`.
pub const UNKNOWN_ADDRESS: IpAddr = IpAddr::V4(Ipv4Addr::UNSPECIFIED);

pub struct Policy {
    statements: Vec<Statement>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Deserialize)]
pub enum Effect {
    Allow,
    Deny,
}

struct Statement {
    effect: Effect,
    principals: Selector<Principal>,
    actions: Selector<ActionPattern>,
    /// Patterns of `BUCKET` or `BUCKET/KEY`.
    resources: Selector<String>,
    conditions: Vec<Condition>,
    /// A condition operator without keys, which only a stored policy can have. It holds in every
    /// `Deny`, and in no `Allow`.
    empty_operator: Option<String>,
}

struct ActionPattern {
    text: String,
    /// The names of the actions that match `text`.
    actions: Vec<&'static str>,
}

/// The value of an element such as `Action`, or of its complement `NotAction`.
struct Selector<T> {
    values: Vec<T>,
    is_complement: bool,
}

#[derive(PartialEq)]
enum Principal {
    Everyone,
    AccessKey(String),
    /// A key keeps its name when it is rotated.
    KeyName(String),
}

#[derive(Clone, Copy)]
pub struct Identity<'a> {
    pub access_key: &'a str,
    pub name: &'a str,
}

/// Who sent a request, and how.
#[derive(Clone, Copy)]
pub struct Requester<'a> {
    /// `None` for an anonymous request.
    pub identity: Option<Identity<'a>>,
    pub address: IpAddr,
    pub is_https: bool,
    pub operation: Operation,
    pub query: &'a Query<'a>,
    pub headers: &'a HeaderMap,
    /// Whether the signature covers an `x-amz-content-sha256` in `headers`.
    pub is_payload_header_signed: bool,
    pub condition_results: &'a ConditionResults,
}

/// What a policy is asked about.
#[derive(Clone, Copy)]
pub enum Resource<'a> {
    /// The answer is `Allow` if that is possible for any resource.
    Any,
    /// `BUCKET` or `BUCKET/KEY`.
    Exact(&'a str),
    /// All keys under `BUCKET/PREFIX`. A `Deny` needs to match only one of the possible keys, and an
    /// `Allow` must match all.
    Prefix(&'a str),
}

impl Principal {
    fn matches(&self, identity: Option<Identity>) -> bool {
        match (self, identity) {
            (Self::Everyone, _) => true,
            (Self::AccessKey(access_key), Some(identity)) => access_key == identity.access_key,
            (Self::KeyName(name), Some(identity)) => name == identity.name,
            (_, None) => false,
        }
    }
}

impl<T> Selector<T> {
    fn is_selected(&self, is_match: impl FnMut(&T) -> bool) -> bool {
        self.values.iter().any(is_match) != self.is_complement
    }
}

impl Statement {
    fn has_action(&self, action: &str) -> bool {
        // A policy that allows everything but deletions must not allow an erasure.
        let is_implicit_allow = self.effect == Effect::Allow && self.actions.is_complement;
        if is_implicit_allow && matches!(action, "s3:EraseObjects" | "s3:UndeleteObjects") {
            return false;
        }
        self.actions.is_selected(|pattern| pattern.actions.contains(&action))
    }

    /// Whether the statement applies to `action` on some resource.
    fn is_applicable(&self, requester: Requester, action: &str) -> bool {
        self.has_action(action)
            && (self.empty_operator.is_none() || self.effect == Effect::Deny)
            && self.principals.is_selected(|principal| principal.matches(requester.identity))
            && self
                .conditions
                .iter()
                .all(|condition| condition.is_met(requester, action, self.effect))
    }

    fn covers_resource(&self, resource: Resource) -> bool {
        let is_allow = self.effect == Effect::Allow;
        match resource {
            Resource::Any => is_allow,
            Resource::Exact(name) => {
                self.resources.is_selected(|pattern| matches_pattern(pattern, name))
            }
            Resource::Prefix(prefix) if is_allow == self.resources.is_complement => {
                self.resources.is_selected(|pattern| matches_some_extension(pattern, prefix))
            }
            Resource::Prefix(prefix) => (self.resources)
                .is_selected(|pattern| pattern.ends_with('*') && matches_pattern(pattern, prefix)),
        }
    }

    /// Whether it allows anyone, from more than a fixed range of addresses.
    fn is_public(&self) -> bool {
        self.effect == Effect::Allow
            && self.principals.values.contains(&Principal::Everyone)
            && !self.conditions.iter().any(Condition::is_address_restriction)
    }
}

impl Policy {
    pub fn is_public(&self) -> bool {
        self.statements.iter().any(Statement::is_public)
    }

    /// Decides `action` on `resource`. A `Deny` prevails.
    pub fn evaluate(
        &self,
        requester: Requester,
        action: &str,
        resource: Resource,
        ignores_public_statements: bool,
    ) -> Option<Effect> {
        let mut effect = None;
        for statement in &self.statements {
            if statement.covers_resource(resource)
                && statement.is_applicable(requester, action)
                && !(ignores_public_statements && statement.is_public())
            {
                effect = Some(statement.effect);
                if statement.effect == Effect::Deny {
                    break;
                }
            }
        }
        effect
    }
}

/// Whether `pattern` matches any text that starts with `prefix`.
fn matches_some_extension(pattern: &str, prefix: &str) -> bool {
    let mut pattern = pattern.chars();
    for actual in prefix.chars() {
        match pattern.next() {
            Some('*') => break,
            Some(expected) if expected == actual || expected == '?' => {}
            _ => return false,
        }
    }
    true
}

/// In `pattern`, `*` matches any text and `?` any one character.
fn matches_pattern(pattern: &str, text: &str) -> bool {
    let mut pattern = pattern.chars();
    let mut text = text.chars();
    // The positions after the latest `*`. A mismatch lets it consume one more character.
    let mut resumption = None;
    loop {
        let unconsumed_text = text.clone();
        match (pattern.next(), text.next()) {
            (None, None) => return true,
            (Some('*'), _) if pattern.as_str().is_empty() => return true,
            (Some('*'), _) => {
                text = unconsumed_text;
                resumption = Some((pattern.clone(), text.clone()));
            }
            (Some(expected), Some(actual)) if expected == actual || expected == '?' => {}
            _ => {
                let Some((resumed_pattern, resumed_text)) = &mut resumption else { return false };
                if resumed_text.next().is_none() {
                    return false;
                }
                pattern = resumed_pattern.clone();
                text = resumed_text.clone();
            }
        }
    }
}
