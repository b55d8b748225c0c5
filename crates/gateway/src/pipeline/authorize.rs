//! Decides whether a request may run.
//!
//! A `Deny` in the bucket's policy refuses it. Otherwise a grant of its access key permits it, or
//! else an `Allow` in the policy, or else a canned ACL.
//!
//! A request that names a version needs that operation's version action instead, and a `Deny` of
//! either action refuses it. No grant short of an administrator's permits deleting a version.
//!
//! Invariant: without [`Settings::allows_public_acls`](super::Settings), every ACL but `private`
//! is refused, and those that are already stored permit nothing.

use std::collections::HashMap;
use std::sync::Arc;

use groupstore_controller::catalog::{AccessKey, Bucket, Permission};
use groupstore_s3_protocol::Operation::{self, *};
use groupstore_s3_protocol::attributes::parse_acl;
use groupstore_s3_protocol::headers::get_text;
use groupstore_s3_protocol::operation::RequiredGrant;
use groupstore_s3_protocol::policy::{Effect, Policy};
use groupstore_s3_protocol::versions::find_version_id;
use groupstore_s3_protocol::{S3Error, S3Result, s3_error};
use groupstore_types::object::CannedAcl;
use groupstore_types::{VersionId, Versioning};
use parking_lot::RwLock;

use super::{Request, RequestResult, Service, require_bucket};

const MAX_CACHED_POLICY_COUNT: usize = 10_000;

/// What permits a request.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Authority {
    /// Nothing yet. The handler must check the ACL of the very row that it serves.
    ObjectAcl,
    BucketAcl,
    Policy,
    Grant,
}

struct CachedPolicy {
    /// The catalog replaces a bucket that changes, so its address identifies the policy's text.
    bucket: Arc<Bucket>,
    policy: Arc<Policy>,
}

/// Parsed policies, by bucket name.
#[derive(Default)]
pub struct PolicyCache(RwLock<HashMap<String, CachedPolicy>>);

impl PolicyCache {
    fn find_policy(&self, bucket: &Arc<Bucket>) -> RequestResult<Option<Arc<Policy>>> {
        let Some(json) = &bucket.settings.policy else { return Ok(None) };
        if let Some(cached) = self.0.read().get(&bucket.name)
            && Arc::ptr_eq(&cached.bucket, bucket)
        {
            return Ok(Some(cached.policy.clone()));
        }
        let policy = Arc::new(Policy::parse(json, &bucket.name).map_err(|error| {
            s3_error!(InternalError, "Replace the bucket's stored policy. {}", error.message())
        })?);
        let mut entries = self.0.write();
        if entries.len() == MAX_CACHED_POLICY_COUNT {
            entries.clear();
        }
        let cached = CachedPolicy { bucket: bucket.clone(), policy: policy.clone() };
        entries.insert(bucket.name.clone(), cached);
        Ok(Some(policy))
    }
}

pub fn create_denial() -> S3Error {
    s3_error!(AccessDenied, "The request needs an access key or a policy that permits it.")
}

/// `object_key` is the object's key, or empty for an operation on the bucket.
fn is_granted(
    request: &Request,
    operation: Operation,
    bucket_name: &str,
    object_key: &str,
) -> RequestResult<bool> {
    let Some(key): Option<&AccessKey> = request.caller.key.as_deref() else { return Ok(false) };
    let prefix = match operation.is_listing() {
        true => request.head.query.get_text("prefix")?,
        false => object_key,
    };
    Ok(match operation.get_required_grant() {
        RequiredGrant::None => true,
        RequiredGrant::AnyInBucket => key.is_bucket_visible(bucket_name),
        RequiredGrant::Read => key.is_permitted(Permission::Read, bucket_name, prefix),
        RequiredGrant::Write => key.is_permitted(Permission::Write, bucket_name, prefix),
        RequiredGrant::Admin => key.is_admin,
    })
}

impl Request<'_> {
    /// The version that the request's query names.
    pub fn find_version_id(&self) -> S3Result<Option<VersionId>> {
        find_version_id(self.operation, &self.head.query)
    }
}

impl Service {
    /// Sets the request's bucket and authority.
    pub(super) async fn authorize_request(&self, request: &mut Request<'_>) -> RequestResult {
        let Request { operation, head, .. } = &*request;
        let operation = *operation;
        let has_grant = operation == PreflightRequest
            || is_granted(request, operation, &head.bucket, &head.key)?;
        if matches!(operation, ListBuckets | CreateBucket) || head.bucket.is_empty() {
            request.authority = Authority::Grant;
            return has_grant.then_some(()).ok_or_else(|| create_denial().into());
        }
        // A change of a bucket's ACL takes effect at once, on every gateway.
        let may_use_bucket_acl = !has_grant
            && self.settings.allows_public_acls
            && !matches!(operation, GetObject | HeadObject);
        request.bucket = match may_use_bucket_acl {
            true => Box::pin(self.catalog.fetch_bucket(&head.bucket)).await?,
            false => self.catalog.find_bucket(&head.bucket).await?,
        };
        if request.bucket.is_none() && !has_grant && !self.settings.allows_public_acls {
            return Err(create_denial().into());
        }
        let bucket = require_bucket(request.bucket.as_ref())?;
        if operation == PreflightRequest {
            request.authority = Authority::Grant;
            return Ok(());
        }
        let version_id = request.find_version_id()?;
        request.authority = self
            .check_version_access(request, operation, bucket, &request.head.key, version_id)
            .await?;
        Ok(())
    }

    /// Like [`Self::check_access`], for an operation that may name a version.
    pub(crate) async fn check_version_access(
        &self,
        request: &Request<'_>,
        operation: Operation,
        bucket: &Arc<Bucket>,
        object_key: &str,
        version_id: Option<VersionId>,
    ) -> RequestResult<Authority> {
        let unversioned_result = self.check_access(request, operation, bucket, object_key);
        let (Some(version_id), Some(action)) = (version_id, operation.get_version_action()) else {
            return unversioned_result;
        };
        if let Some(unversioned_action) = operation.get_policy_action() {
            self.evaluate_policy(request, unversioned_action, bucket, Some(object_key))?;
        }
        let effect = self.evaluate_policy(request, action, bucket, Some(object_key))?;
        let has_grant = match operation {
            DeleteObject => request.caller.is_admin(),
            _ => is_granted(request, operation, &bucket.name, object_key)?,
        };
        if has_grant {
            return Ok(Authority::Grant);
        }
        if effect == Some(Effect::Allow) {
            return Ok(Authority::Policy);
        }
        // Without versioning, `null` names the object itself. A cached bucket cannot prove that.
        let is_unversioned =
            |bucket: &Bucket| bucket.settings.versioning == Versioning::Unversioned;
        if unversioned_result.is_ok()
            && version_id == VersionId::Null
            && is_unversioned(bucket)
            && is_unversioned(&*self.fetch_bucket(&bucket.name).await?)
        {
            return unversioned_result;
        }
        match operation {
            GetObject | HeadObject if self.is_acl_effective(bucket) => Ok(Authority::ObjectAcl),
            _ => Err(s3_error!(AccessDenied, "A request with a version ID needs {action}.").into()),
        }
    }

    /// Decides whether the caller of `request` may run `operation`, which may be a part of it.
    pub(crate) fn check_access(
        &self,
        request: &Request,
        operation: Operation,
        bucket: &Arc<Bucket>,
        object_key: &str,
    ) -> RequestResult<Authority> {
        // An administrator can always repair a policy that denies too much.
        let is_policy_repair = request.caller.is_admin()
            && matches!(operation, GetBucketPolicy | PutBucketPolicy | DeleteBucketPolicy);
        let mut effect = match operation.get_policy_action().filter(|_| !is_policy_repair) {
            Some(action) => {
                let object_key = (operation != DeleteObjects).then_some(object_key);
                self.evaluate_policy(request, action, bucket, object_key)?
            }
            None => None,
        };
        if operation == DeleteObjects && effect.is_none() {
            effect = self.evaluate_policy(request, "s3:DeleteObjectVersion", bucket, None)?;
        }
        if is_granted(request, operation, &bucket.name, object_key)? {
            return Ok(Authority::Grant);
        }
        let authority = match operation {
            _ if effect == Some(Effect::Allow) => Some(Authority::Policy),
            _ if !self.is_acl_effective(bucket) => None,
            GetObject | HeadObject => Some(Authority::ObjectAcl),
            HeadBucket | ListObjects | ListObjectsV2 | ListObjectVersions => {
                request.is_permitted_to_read(bucket.acl).then_some(Authority::BucketAcl)
            }
            PutObject | PostObject | DeleteObject => {
                (bucket.acl == CannedAcl::PublicReadWrite).then_some(Authority::BucketAcl)
            }
            _ => None,
        };
        Ok(authority.ok_or_else(create_denial)?)
    }

    /// Fails on a `Deny`. Without `object_key`, asks whether `action` is allowed on any resource.
    fn evaluate_policy(
        &self,
        request: &Request,
        action: &str,
        bucket: &Arc<Bucket>,
        object_key: Option<&str>,
    ) -> RequestResult<Option<Effect>> {
        let Some(policy) = self.policies.find_policy(bucket)? else { return Ok(None) };
        let resource = object_key.map(|object_key| match object_key {
            "" => bucket.name.clone(),
            _ => format!("{}/{object_key}", bucket.name),
        });
        let is_restricted = bucket
            .settings
            .public_access
            .get_block()
            .is_some_and(|block| block.restricts_public_buckets);
        match policy.evaluate(request.get_requester(), action, resource.as_deref(), is_restricted) {
            Some(Effect::Deny) => {
                Err(s3_error!(AccessDenied, "The bucket's policy denies {action}.").into())
            }
            effect => Ok(effect),
        }
    }

    /// Checks the options that need a permission of their own.
    pub(super) fn authorize_options(&self, request: &Request) -> RequestResult {
        let Request { operation, head, .. } = request;
        let Some(bucket) = &request.bucket else { return Ok(()) };
        if *operation == GetObjectAttributes {
            self.evaluate_policy(request, "s3:GetObjectAttributes", bucket, Some(&head.key))?;
            if request.find_version_id()?.is_some() {
                let action = "s3:GetObjectVersionAttributes";
                self.evaluate_policy(request, action, bucket, Some(&head.key))?;
            }
        }
        if !matches!(
            operation,
            PutObject
                | PostObject
                | CopyObject
                | CreateMultipartUpload
                | UploadPart
                | UploadPartCopy
        ) {
            return Ok(());
        }
        let acl = parse_acl(&head.headers)?;
        self.check_new_acl(Some(bucket), acl)?;
        if acl != CannedAcl::Private {
            self.authorize_implied(request, PutObjectAcl)?;
        }
        if get_text(&head.headers, "x-amz-tagging").is_some() {
            self.authorize_implied(request, PutObjectTagging)?;
        }
        if request.encryption.customer_key.is_some()
            && bucket.settings.encryption.blocks_customer_keys
        {
            Err(s3_error!(AccessDenied, "The bucket's encryption settings block SSE-C."))?;
        }
        Ok(())
    }

    /// Checks `operation`, whose effect an upload includes. A bucket's ACL permits the whole upload.
    pub(crate) fn authorize_implied(
        &self,
        request: &Request,
        operation: Operation,
    ) -> RequestResult {
        match request.authority {
            Authority::BucketAcl => Ok(()),
            _ => self
                .check_access(request, operation, request.get_bucket(), &request.head.key)
                .map(drop),
        }
    }

    /// Whether the bucket's policy or its ACL lets the caller list every key.
    pub(crate) fn is_bucket_listable(&self, request: &Request) -> bool {
        let bucket = request.get_bucket();
        self.evaluate_policy(request, "s3:ListBucket", bucket, Some("")).is_ok_and(|effect| {
            effect == Some(Effect::Allow)
                || self.is_acl_effective(bucket) && request.is_permitted_to_read(bucket.acl)
        })
    }

    /// `bucket` is `None` if the request creates it.
    pub(crate) fn check_new_acl(&self, bucket: Option<&Bucket>, acl: CannedAcl) -> RequestResult {
        if acl == CannedAcl::Private {
            return Ok(());
        }
        if !self.settings.allows_public_acls {
            Err(s3_error!(NotImplemented, "This ACL needs gateways with --allow-public-acls."))?;
        }
        let block = bucket.and_then(|bucket| bucket.settings.public_access.get_block());
        if block.is_some_and(|block| block.blocks_public_acls) {
            Err(s3_error!(AccessDenied, "The bucket's BlockPublicAcls setting refuses this ACL."))?;
        }
        Ok(())
    }

    fn is_acl_effective(&self, bucket: &Bucket) -> bool {
        self.settings.allows_public_acls
            && bucket
                .settings
                .public_access
                .get_block()
                .is_none_or(|block| !block.ignores_public_acls)
    }

    /// Whether the bucket's policy or its ACL names everyone.
    pub(crate) fn is_bucket_public(&self, bucket: &Arc<Bucket>) -> RequestResult<bool> {
        let has_public_acl = bucket.acl != CannedAcl::Private && self.is_acl_effective(bucket);
        Ok(has_public_acl
            || self.policies.find_policy(bucket)?.is_some_and(|policy| policy.is_public()))
    }
}
