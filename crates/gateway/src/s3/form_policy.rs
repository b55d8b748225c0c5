//! Verifies the signature and the policy of a browser form.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use groupstore_controller::catalog::AccessKey;
use s3s::post_policy::{PostPolicy, PostPolicyCondition};
use s3s::{S3Result, s3_error};

use super::api::Api;
use super::response::convert_unix_seconds;
use super::signing::v2;
use super::signing::v4::{SigningKey, split_credential};

const FIELDS_WITHOUT_CONDITION: [&str; 4] =
    ["awsaccesskeyid", "policy", "signature", "x-amz-signature"];

/// The fields before the file, by lowercase name.
#[derive(Default)]
pub struct FormFields(pub BTreeMap<String, String>);

impl FormFields {
    pub fn find_field(&self, name: &str) -> Option<&str> {
        self.0.get(name).map(String::as_str)
    }

    pub fn get_field(&self, name: &str) -> S3Result<&str> {
        self.find_field(name).ok_or_else(|| {
            s3_error!(InvalidArgument, "The form has no field {name} before its file.")
        })
    }

    /// Returns the key that signed the policy, with SigV4 or SigV2.
    pub async fn verify_signature(&self, api: &Api) -> S3Result<Arc<AccessKey>> {
        let policy = self.get_field("policy")?.as_bytes();
        let Some(credential) = self.find_field("x-amz-credential") else {
            let signature = self.get_field("signature")?;
            let key = api.resolve_key(self.get_field("awsaccesskeyid")?).await?;
            return v2::verify_signature(&key, policy, signature).map(|()| key);
        };
        let signature = self.get_field("x-amz-signature")?.as_bytes();
        let (access_key, scope) = split_credential(credential)
            .ok_or_else(|| s3_error!(InvalidArgument, "x-amz-credential is malformed."))?;
        let key = api.resolve_key(access_key).await?;
        let signing_key = SigningKey::derive(&key, scope);
        signing_key.verify_signature(&[policy], signature).map(|()| key)
    }

    /// Checks the fields against the policy, and returns the file sizes that it allows.
    pub fn check_policy(&self, now_unix_ms: u64) -> S3Result<RangeInclusive<u64>> {
        let policy = PostPolicy::from_base64(self.get_field("policy")?)
            .map_err(|error| s3_error!(InvalidPolicyDocument, "The policy is invalid: {error}"))?;
        if convert_unix_seconds(&policy.expiration) <= now_unix_ms / 1000 {
            return Err(s3_error!(AccessDenied, "The policy has expired."));
        }
        let (mut sizes, mut covered_names) = (0..=u64::MAX, FIELDS_WITHOUT_CONDITION.to_vec());
        for condition in &policy.conditions {
            let get_value = |name| self.find_field(name).unwrap_or_default();
            let (name, is_met) = match condition {
                PostPolicyCondition::Eq { field, value } => (field, get_value(field) == value),
                // A browser uses the last type in a list, so each must match.
                PostPolicyCondition::StartsWith { field, prefix } if field == "content-type" => {
                    (field, get_value(field).split(',').all(|item| item.trim().starts_with(prefix)))
                }
                PostPolicyCondition::StartsWith { field, prefix } => {
                    (field, get_value(field).starts_with(prefix))
                }
                PostPolicyCondition::ContentLengthRange { min, max } => {
                    sizes = *sizes.start().max(min)..=*sizes.end().min(max);
                    continue;
                }
            };
            if !is_met {
                return Err(s3_error!(AccessDenied, "The field {name} does not meet the policy."));
            }
            covered_names.push(name);
        }
        let is_exempt =
            |name: &str| name.starts_with("x-ignore-") || name.starts_with("x-amz-checksum-");
        match self.0.keys().find(|name| !is_exempt(name) && !covered_names.contains(&name.as_str()))
        {
            Some(name) => Err(s3_error!(AccessDenied, "The policy has no condition on {name}.")),
            None => Ok(sizes),
        }
    }
}
