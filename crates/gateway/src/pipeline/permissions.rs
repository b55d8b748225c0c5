//! What an access key's grants and a bucket's policy say about one operation.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use groupstore_controller::catalog::{AccessKey, Bucket, Permission};
use groupstore_s3_protocol::operation::RequiredGrant;
use groupstore_s3_protocol::policy::{Effect, Identity, Policy, Requester, Resource};
use groupstore_s3_protocol::{Operation, Query, s3_error};
use parking_lot::RwLock;

use super::RequestResult;

pub fn get_identity(key: &AccessKey) -> Identity<'_> {
    Identity { access_key: &key.credential.access_key, name: &key.name }
}

/// The prefix that a grant must cover. `object_key` is empty for an operation on the bucket.
pub(super) fn get_scope<'a>(
    operation: Operation,
    query: &'a Query,
    object_key: &'a str,
) -> RequestResult<&'a str> {
    Ok(if operation.is_listing() { query.get_text("prefix")? } else { object_key })
}

pub(super) fn is_granted(
    key: &AccessKey,
    operation: Operation,
    bucket_name: &str,
    scope: &str,
) -> bool {
    match operation.get_required_grant() {
        RequiredGrant::None => true,
        RequiredGrant::AnyInBucket => key.is_bucket_visible(bucket_name),
        RequiredGrant::Read => key.is_permitted(Permission::Read, bucket_name, scope),
        RequiredGrant::Write => key.is_permitted(Permission::Write, bucket_name, scope),
        RequiredGrant::Erase => key.is_permitted(Permission::Erase, bucket_name, scope),
        RequiredGrant::Admin => key.is_admin,
    }
}

struct CachedPolicy {
    /// The catalog replaces a bucket that changes, so its address identifies the policy's text.
    bucket: Weak<Bucket>,
    policy: Arc<Policy>,
}

/// Parsed policies, by bucket name. Clones share their entries.
#[derive(Default, Clone)]
pub struct PolicyCache(Arc<RwLock<HashMap<String, CachedPolicy>>>);

impl PolicyCache {
    pub(super) fn find_policy(&self, bucket: &Arc<Bucket>) -> RequestResult<Option<Arc<Policy>>> {
        let Some(json) = &bucket.settings.policy else { return Ok(None) };
        if let Some(cached) = self.0.read().get(&bucket.name)
            && cached.bucket.as_ptr() == Arc::as_ptr(bucket)
        {
            return Ok(Some(cached.policy.clone()));
        }
        let policy = Arc::new(Policy::parse(json, &bucket.name).map_err(|error| {
            s3_error!(InternalError, "Replace the bucket's stored policy. {}", error.message())
        })?);
        let mut entries = self.0.write();
        entries.retain(|_, cached| cached.bucket.strong_count() > 0);
        let cached = CachedPolicy { bucket: Arc::downgrade(bucket), policy: policy.clone() };
        entries.insert(bucket.name.clone(), cached);
        Ok(Some(policy))
    }

    /// Returns whether the policy allows `action`, and fails if it denies it. Without `object_key`,
    /// asks whether `action` is allowed on any resource.
    pub(super) fn evaluate_action(
        &self,
        requester: Requester,
        action: &str,
        bucket: &Arc<Bucket>,
        object_key: Option<&str>,
    ) -> RequestResult<bool> {
        if bucket.settings.policy.is_none() {
            return Ok(false);
        }
        let name = object_key.map(|object_key| match object_key {
            "" => bucket.name.clone(),
            _ => format!("{}/{object_key}", bucket.name),
        });
        let resource = name.as_deref().map_or(Resource::Any, Resource::Exact);
        self.evaluate_resource(requester, action, bucket, resource)
    }

    /// Like [`Self::evaluate_operation`], for an operation on all keys under `prefix`.
    pub(super) fn evaluate_prefix(
        &self,
        requester: Requester,
        bucket: &Arc<Bucket>,
        prefix: &str,
    ) -> RequestResult<bool> {
        let name = format!("{}/{prefix}", bucket.name);
        let evaluate =
            |action| self.evaluate_resource(requester, action, bucket, Resource::Prefix(&name));
        for action in requester.operation.list_restricting_actions(false) {
            evaluate(action)?;
        }
        requester.operation.get_policy_action().map_or(Ok(false), evaluate)
    }

    fn evaluate_resource(
        &self,
        requester: Requester,
        action: &str,
        bucket: &Arc<Bucket>,
        resource: Resource,
    ) -> RequestResult<bool> {
        let Some(policy) = self.find_policy(bucket)? else { return Ok(false) };
        let block = bucket.settings.public_access.get_block();
        let is_restricted = block.is_some_and(|block| block.restricts_public_buckets);
        match policy.evaluate(requester, action, resource, is_restricted) {
            Some(Effect::Deny) => {
                Err(s3_error!(AccessDenied, "The bucket's policy denies {action}.").into())
            }
            effect => Ok(effect == Some(Effect::Allow)),
        }
    }

    /// Returns whether the policy allows `operation`, and fails if it denies any of its actions.
    pub(super) fn evaluate_operation(
        &self,
        requester: Requester,
        operation: Operation,
        bucket: &Arc<Bucket>,
        object_key: &str,
        has_version_id: bool,
    ) -> RequestResult<bool> {
        let Some(action) = operation.get_policy_action() else { return Ok(false) };
        let evaluate = |action, key| self.evaluate_action(requester, action, bucket, key);
        // Each of its keys is then checked as a DeleteObject.
        if operation == Operation::DeleteObjects {
            return Ok(evaluate(action, None)? || evaluate("s3:DeleteObjectVersion", None)?);
        }
        // Each of its prefixes is then checked. No policy permits it without an access key.
        if operation.get_required_grant() == RequiredGrant::Erase {
            return Ok(requester.identity.is_some() && evaluate(action, None)?);
        }
        for action in operation.list_restricting_actions(has_version_id) {
            evaluate(action, Some(object_key))?;
        }
        let is_allowed = evaluate(action, Some(object_key))?;
        match operation.get_version_action().filter(|_| has_version_id) {
            Some(version_action) => evaluate(version_action, Some(object_key)),
            None => Ok(is_allowed),
        }
    }
}
