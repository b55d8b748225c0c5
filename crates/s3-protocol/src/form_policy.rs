//! The fields of a browser form, and the signed policy that limits them.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use http::HeaderMap;
use serde::Deserialize;
use serde_json::Value;

use crate::attributes::CONTENT_HEADERS;
use crate::encryption::is_encryption_header;
use crate::headers::insert_header;
use crate::request_id::IDEMPOTENCY_KEY;
use crate::signing::v4::{Credential, SigningKey};
use crate::signing::{
    CLOUDFRONT_ID_HEADER, Mechanism, PAYLOAD_HEADER, Proof, create_unsigned_error, v2,
};
use crate::timestamps::parse_iso_date;
use crate::{Head, S3Error, S3Result, check_key, s3_error};

pub(crate) const MAX_FIELD_BYTES: usize = 20 << 10;
const FILE_NAME_VARIABLE: &str = "${filename}";
const FIELDS_WITHOUT_CONDITION: [&str; 4] =
    ["awsaccesskeyid", "policy", "signature", "x-amz-signature"];

/// The fields before the file, by lowercase name.
#[derive(Default)]
pub struct FormFields {
    values: BTreeMap<String, String>,
    /// The values that had `${filename}`, as they were sent.
    templates: BTreeMap<String, String>,
    total_bytes: usize,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PolicyDocument {
    expiration: String,
    conditions: Vec<Value>,
}

enum PolicyCondition<'a> {
    Equals { name: String, value: &'a str },
    StartsWith { name: String, prefix: &'a str },
    SizeRange(RangeInclusive<u64>),
}

fn create_policy_error(reason: impl std::fmt::Display) -> S3Error {
    s3_error!(InvalidPolicyDocument, "The policy is invalid: {reason}.")
}

impl<'a> PolicyCondition<'a> {
    fn parse(condition: &'a Value) -> Option<Self> {
        let parse_name = |name: &str| name.strip_prefix('$').unwrap_or(name).to_ascii_lowercase();
        if let Value::Object(entries) = condition {
            let (name, value) = entries.iter().next().filter(|_| entries.len() == 1)?;
            return Some(Self::Equals { name: parse_name(name), value: value.as_str()? });
        }
        let [operator, left, right] = &condition.as_array()?[..] else { return None };
        match &*operator.as_str()?.to_ascii_lowercase() {
            "eq" => Some(Self::Equals { name: parse_name(left.as_str()?), value: right.as_str()? }),
            "starts-with" => {
                Some(Self::StartsWith { name: parse_name(left.as_str()?), prefix: right.as_str()? })
            }
            "content-length-range" => {
                let parse_size =
                    |size: &Value| size.as_u64().or_else(|| size.as_str()?.parse().ok());
                let sizes = parse_size(left)?..=parse_size(right)?;
                (!sizes.is_empty()).then_some(Self::SizeRange(sizes))
            }
            _ => None,
        }
    }
}

impl FormFields {
    fn count_bytes(&mut self, length: usize) -> S3Result {
        self.total_bytes += length;
        (self.total_bytes <= MAX_FIELD_BYTES).then_some(()).ok_or_else(|| {
            s3_error!(
                MaxPostPreDataLengthExceededError,
                "The fields exceed {MAX_FIELD_BYTES} bytes."
            )
        })
    }

    pub(crate) fn insert_field(&mut self, name: String, value: String) -> S3Result {
        self.count_bytes(name.len() + value.len())?;
        if self.values.contains_key(&name) {
            return Err(s3_error!(InvalidArgument, "The form repeats the field {name}."));
        }
        self.values.insert(name, value);
        Ok(())
    }

    /// Completes the fields with what follows them and with the request's `bucket`.
    pub(crate) fn finish_fields(&mut self, file_name: Option<&str>, bucket: &str) -> S3Result {
        let counts = self.values.values().map(|value| value.matches(FILE_NAME_VARIABLE).count());
        self.count_bytes(counts.sum::<usize>() * file_name.map_or(0, str::len))?;
        for (name, value) in &mut self.values {
            if value.contains(FILE_NAME_VARIABLE) {
                let file_name = file_name.ok_or_else(|| {
                    s3_error!(
                        InvalidArgument,
                        "The field {name} has {FILE_NAME_VARIABLE}, but the file's name is \
                         missing or is not UTF-8."
                    )
                })?;
                let expanded = value.replace(FILE_NAME_VARIABLE, file_name);
                self.templates.insert(name.clone(), std::mem::replace(value, expanded));
            }
        }
        self.values.insert("bucket".into(), bucket.into());
        Ok(())
    }

    pub fn find_field(&self, name: &str) -> Option<&str> {
        self.values.get(name).map(String::as_str)
    }

    fn get_field(&self, name: &str) -> S3Result<&str> {
        self.find_field(name).ok_or_else(|| {
            s3_error!(InvalidArgument, "The form has no field {name} before its file.")
        })
    }

    fn find_credential(&self) -> S3Result<Option<Credential<'_>>> {
        let parse_credential = |text| {
            Credential::parse(text)
                .ok_or_else(|| s3_error!(InvalidArgument, "x-amz-credential is malformed."))
        };
        self.find_field("x-amz-credential").map(parse_credential).transpose()
    }

    /// Returns the key that claims to have signed the policy, or `None` for an anonymous form.
    pub fn find_access_key(&self) -> S3Result<Option<&str>> {
        if self.find_field("policy").is_none() {
            return Ok(None);
        }
        match self.find_credential()? {
            Some(credential) => Ok(Some(credential.access_key)),
            None => self.get_field("signature").and(self.get_field("awsaccesskeyid")).map(Some),
        }
    }

    /// Verifies the policy's signature, in SigV4 or SigV2.
    pub(crate) fn verify_signature(&self, secret_key: &str) -> S3Result<Proof> {
        let policy = self.get_field("policy")?.as_bytes();
        let signature = match self.find_credential()? {
            Some(Credential { scope, .. }) => SigningKey::derive(secret_key, scope)
                .verify_lines(&[policy], self.get_field("x-amz-signature")?)?
                .to_vec(),
            None => v2::verify_message(secret_key, policy, self.get_field("signature")?)?,
        };
        let covers_idempotency_key = self.values.contains_key(IDEMPOTENCY_KEY.as_str());
        Ok(Proof { covers_idempotency_key, ..Proof::new(Mechanism::Form, &signature) })
    }

    /// Checks the fields against the policy, and returns the file sizes that it allows.
    pub(crate) fn check_policy(&self, now_unix_seconds: u64) -> S3Result<RangeInclusive<u64>> {
        let json = base64_simd::forgiving_decode_to_vec(self.get_field("policy")?.as_bytes());
        let json = json.map_err(|_| create_policy_error("it is not base64"))?;
        let policy: PolicyDocument = serde_json::from_slice(&json).map_err(create_policy_error)?;
        let expiry_unix_seconds = parse_iso_date(&policy.expiration)
            .ok_or_else(|| create_policy_error("expiration is not an ISO 8601 date"))?;
        if expiry_unix_seconds <= now_unix_seconds {
            return Err(s3_error!(AccessDenied, "The policy has expired."));
        }
        let mut sizes = 0..=u64::MAX;
        let mut covered_names = FIELDS_WITHOUT_CONDITION.map(String::from).to_vec();
        for json in &policy.conditions {
            let condition = PolicyCondition::parse(json)
                .ok_or_else(|| create_policy_error(format_args!("{json} is not a condition")))?;
            let is_met = self.is_condition_met(&condition);
            match condition {
                PolicyCondition::SizeRange(range) => {
                    sizes = *sizes.start().max(range.start())..=*sizes.end().min(range.end());
                }
                _ if !is_met => {
                    return Err(s3_error!(AccessDenied, "The form does not meet {json}."));
                }
                PolicyCondition::Equals { name, .. } | PolicyCondition::StartsWith { name, .. } => {
                    covered_names.push(name);
                }
            }
        }
        let is_exempt =
            |name: &str| name.starts_with("x-ignore-") || name.starts_with("x-amz-checksum-");
        match self.values.keys().find(|name| !is_exempt(name) && !covered_names.contains(name)) {
            Some(name) => Err(s3_error!(AccessDenied, "The policy has no condition on {name}.")),
            None => Ok(sizes),
        }
    }

    fn is_condition_met(&self, condition: &PolicyCondition) -> bool {
        let get_value = |name| self.find_field(name).unwrap_or_default();
        match condition {
            // A policy that spells out `${filename}` accepts whatever it expands to.
            PolicyCondition::Equals { name, value } => {
                get_value(name) == *value
                    || self.templates.get(name).is_some_and(|template| template == value)
            }
            // A browser uses the last type in a list, so each must match.
            PolicyCondition::StartsWith { name, prefix } if name == "content-type" => {
                get_value(name).split(',').all(|item| item.trim().starts_with(prefix))
            }
            PolicyCondition::StartsWith { name, prefix } => get_value(name).starts_with(prefix),
            PolicyCondition::SizeRange(_) => true,
        }
    }

    /// Makes `head` that of the equivalent PUT. The request's own S3 headers are not signed, so
    /// they are refused. Its content headers describe the form, so the fields replace them.
    pub(crate) fn apply_to_head(&self, head: &mut Head) -> S3Result {
        let is_object_header = |name: &str| {
            name.starts_with("x-amz-") || name == "content-md5" || CONTENT_HEADERS.contains(&name)
        };
        if let Some(name) = head.headers.keys().find(|name| is_encryption_header(name)) {
            return Err(s3_error!(InvalidArgument, "{name} must be a field of the form."));
        }
        let is_unsigned = |name: &&str| {
            name.starts_with("x-amz-") && *name != CLOUDFRONT_ID_HEADER && *name != PAYLOAD_HEADER
        };
        if let Some(name) = head.headers.keys().map(|name| name.as_str()).find(is_unsigned) {
            return Err(create_unsigned_error(name));
        }
        let mut headers: HeaderMap = (head.headers.iter())
            .filter(|(name, _)| !is_object_header(name.as_str()))
            .map(|(name, value)| (name.clone(), value.clone()))
            .collect();
        for (name, value) in &self.values {
            let name = if name == "acl" { "x-amz-acl" } else { name };
            if is_object_header(name) || name.starts_with("if-") || name == IDEMPOTENCY_KEY {
                insert_header(&mut headers, name, value.as_bytes())?;
            }
        }
        let key = self.get_field("key")?;
        check_key(key)?;
        head.key = key.to_owned().into();
        head.headers = headers;
        Ok(())
    }
}
