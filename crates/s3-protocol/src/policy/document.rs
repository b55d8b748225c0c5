//! Parses and validates the JSON of a policy.

use std::fmt::{self, Display};
use std::marker::PhantomData;

use serde::de::value::{MapAccessDeserializer, SeqAccessDeserializer};
use serde::de::{Error, IntoDeserializer, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};

use super::conditions::Condition;
use super::{ActionPattern, Effect, Policy, Principal, Selector, Statement, matches_pattern};
use crate::{OWNER_ID, Operation, S3Error, S3Result, s3_error};

const MAX_POLICY_LENGTH: usize = 20 << 10;
/// Common in policies, but never evaluated: their operations get `NotImplemented`, or concern no
/// existing bucket.
#[rustfmt::skip]
pub(super) const INERT_ACTIONS: &[&str] = &[
    "s3:BypassGovernanceRetention", "s3:CreateBucket", "s3:GetBucketObjectLockConfiguration",
    "s3:GetObjectLegalHold", "s3:GetObjectRetention", "s3:ListAllMyBuckets",
    "s3:PutBucketObjectLockConfiguration", "s3:PutObjectLegalHold", "s3:PutObjectRetention",
    "s3:RestoreObject",
];

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "PascalCase")]
struct PolicyDocument {
    version: Option<String>,
    #[serde(rename = "Id")]
    _id: Option<String>,
    statement: List<StatementDocument>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "PascalCase")]
struct StatementDocument {
    #[serde(rename = "Sid")]
    _id: Option<String>,
    effect: Effect,
    principal: Option<PrincipalDocument>,
    not_principal: Option<PrincipalDocument>,
    action: Option<List<String>>,
    not_action: Option<List<String>>,
    resource: Option<List<String>>,
    not_resource: Option<List<String>>,
    /// By operator, and then by key.
    condition: Option<Entries<Entries<List<String>>>>,
}

#[derive(Deserialize)]
#[serde(untagged, deny_unknown_fields, expecting = r#"a principal must be "*" or {"AWS": ...}"#)]
enum PrincipalDocument {
    Wildcard(String),
    Accounts {
        #[serde(rename = "AWS")]
        names: List<String>,
    },
}

/// An array, or one value in its place. A lone boolean reads as its text.
struct List<T>(Vec<T>);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for List<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct ListVisitor<T>(PhantomData<T>);

        impl<'de, T: Deserialize<'de>> Visitor<'de> for ListVisitor<T> {
            type Value = Vec<T>;

            fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
                formatter.write_str("a value or an array of values")
            }

            fn visit_bool<E: Error>(self, value: bool) -> Result<Vec<T>, E> {
                self.visit_str(&value.to_string())
            }

            fn visit_str<E: Error>(self, text: &str) -> Result<Vec<T>, E> {
                Ok(vec![T::deserialize(text.into_deserializer())?])
            }

            fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Vec<T>, A::Error> {
                Ok(vec![T::deserialize(MapAccessDeserializer::new(map))?])
            }

            fn visit_seq<A: SeqAccess<'de>>(self, values: A) -> Result<Vec<T>, A::Error> {
                Vec::deserialize(SeqAccessDeserializer::new(values))
            }
        }

        match deserializer.deserialize_any(ListVisitor(PhantomData))? {
            values if values.is_empty() => Err(Error::custom("an array is empty")),
            values => Ok(Self(values)),
        }
    }
}

/// An object's members. Unlike a map, it loses none that repeats a name.
struct Entries<T>(Vec<(String, T)>);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Entries<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct EntriesVisitor<T>(PhantomData<T>);

        impl<'de, T: Deserialize<'de>> Visitor<'de> for EntriesVisitor<T> {
            type Value = Vec<(String, T)>;

            fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
                formatter.write_str("an object")
            }

            fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
                std::iter::from_fn(|| map.next_entry().transpose()).collect()
            }
        }

        deserializer.deserialize_map(EntriesVisitor(PhantomData)).map(Self)
    }
}

pub(super) fn create_error(reason: impl Display) -> S3Error {
    s3_error!(MalformedPolicy, "The policy is invalid: {reason}.")
}

pub(super) fn refuse_variables(text: &str) -> S3Result {
    match text.contains("${") {
        true => Err(create_error(format_args!("the variable in {text:?} is not supported"))),
        false => Ok(()),
    }
}

impl Policy {
    /// Every resource must be in `bucket`.
    pub fn parse(json: &str, bucket: &str) -> S3Result<Self> {
        if json.len() > MAX_POLICY_LENGTH {
            return Err(create_error(format_args!("it exceeds {MAX_POLICY_LENGTH} bytes")));
        }
        let document: PolicyDocument = serde_json::from_str(json).map_err(create_error)?;
        if !matches!(document.version.as_deref(), None | Some("2008-10-17" | "2012-10-17")) {
            return Err(create_error("Version must be 2012-10-17"));
        }
        let statements =
            document.statement.0.into_iter().map(|statement| parse_statement(statement, bucket));
        Ok(Self { statements: statements.collect::<S3Result<_>>()? })
    }
}

fn parse_selector<D, T>(
    name: &str,
    direct: Option<D>,
    complement: Option<D>,
    parse_values: impl FnOnce(D) -> S3Result<Vec<T>>,
) -> S3Result<Selector<T>> {
    let is_complement = complement.is_some();
    let document = direct.xor(complement).ok_or_else(|| {
        create_error(format_args!("a statement needs exactly one of {name} and Not{name}"))
    })?;
    Ok(Selector { values: parse_values(document)?, is_complement })
}

fn parse_statement(document: StatementDocument, bucket: &str) -> S3Result<Statement> {
    if document.effect == Effect::Allow && document.not_principal.is_some() {
        return Err(create_error("NotPrincipal needs the effect Deny"));
    }
    let mut conditions = Vec::new();
    let mut empty_operator = None;
    for (operator, keys) in document.condition.into_iter().flat_map(|operators| operators.0) {
        if keys.0.is_empty() {
            empty_operator = Some(operator.clone());
        }
        for (key, values) in keys.0 {
            conditions.push(Condition::parse(&operator, &key, values.0)?);
        }
    }
    let parse_resources =
        |names: List<String>| names.0.iter().map(|name| parse_resource(name, bucket)).collect();
    let StatementDocument { principal, not_principal, resource, not_resource, .. } = document;
    Ok(Statement {
        effect: document.effect,
        principals: parse_selector("Principal", principal, not_principal, parse_principals)?,
        actions: parse_selector("Action", document.action, document.not_action, expand_actions)?,
        resources: parse_selector("Resource", resource, not_resource, parse_resources)?,
        conditions,
        empty_operator,
    })
}

fn parse_principals(document: PrincipalDocument) -> S3Result<Vec<Principal>> {
    let user_prefix = format!("arn:aws:iam::{OWNER_ID}:user/");
    let parse_principal = |name: &String| match name.strip_prefix(&user_prefix) {
        _ if name == "*" => Ok(Principal::Everyone),
        Some(key_name) if !key_name.contains('*') => Ok(Principal::KeyName(key_name.into())),
        None if !name.is_empty() && !name.contains([':', '*']) => {
            Ok(Principal::AccessKey(name.clone()))
        }
        _ => Err(create_error(format_args!(
            "the principal {name:?} is not *, an access key or {user_prefix}KEY_NAME"
        ))),
    };
    match document {
        PrincipalDocument::Wildcard(name) if name == "*" => Ok(vec![Principal::Everyone]),
        PrincipalDocument::Wildcard(_) => Err(create_error(r#"a principal needs {"AWS": ...}"#)),
        PrincipalDocument::Accounts { names } => names.0.iter().map(parse_principal).collect(),
    }
}

/// Every action that a policy can name. Some are repeated.
pub(super) fn list_actions() -> impl Iterator<Item = &'static str> {
    let served_actions = Operation::ALL.iter().flat_map(|operation| operation.list_actions());
    served_actions.chain(INERT_ACTIONS.iter().copied())
}

fn expand_actions(patterns: List<String>) -> S3Result<Vec<ActionPattern>> {
    let expand_pattern = |text: String| {
        let lowercase_text = text.to_ascii_lowercase();
        let mut actions: Vec<_> = list_actions()
            .filter(|action| matches_pattern(&lowercase_text, &action.to_ascii_lowercase()))
            .collect();
        actions.sort_unstable();
        actions.dedup();
        match actions.is_empty() {
            true => Err(create_error(format_args!("the action {text:?} is unknown"))),
            false => Ok(ActionPattern { text, actions }),
        }
    };
    patterns.0.into_iter().map(expand_pattern).collect()
}

fn parse_resource(name: &str, bucket: &str) -> S3Result<String> {
    refuse_variables(name)?;
    let pattern = name.strip_prefix("arn:aws:s3:::").or((name == "*").then_some(name));
    let names_bucket =
        |pattern: &&str| matches_pattern(pattern.split('/').next().unwrap_or_default(), bucket);
    pattern.filter(names_bucket).map(String::from).ok_or_else(|| {
        create_error(format_args!("the resource {name:?} is outside arn:aws:s3:::{bucket}"))
    })
}
