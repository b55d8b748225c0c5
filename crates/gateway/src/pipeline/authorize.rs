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

use std::sync::Arc;

use groupstore_controller::catalog::{Bucket, Permission};
use groupstore_s3_protocol::Operation::{self, *};
use groupstore_s3_protocol::versions::find_version_id;
use groupstore_s3_protocol::{S3Error, S3Result, s3_error};
use groupstore_types::object::CannedAcl;
use groupstore_types::{VersionId, Versioning};

use super::permissions::{get_scope, is_granted};
use super::{Request, RequestResult, Service, require_bucket};

/// What permits a request.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Authority {
    /// Nothing yet. The handler must check the ACL of the very row that it serves.
    ObjectAcl,
    BucketAcl,
    Policy,
    Grant,
}

pub fn create_denial() -> S3Error {
    s3_error!(AccessDenied, "The request needs an access key or a policy that permits it.")
}

impl Request<'_> {
    /// The version that the request's query names.
    pub fn find_version_id(&self) -> S3Result<Option<VersionId>> {
        find_version_id(self.operation, &self.head.query)
    }

    /// `object_key` is the object's key, or empty for an operation on the bucket.
    fn has_grant(
        &self,
        operation: Operation,
        bucket_name: &str,
        object_key: &str,
    ) -> RequestResult<bool> {
        let Some(key) = self.caller.key.as_deref() else { return Ok(false) };
        if matches!(operation, EraseObjects | UndeleteObjects) {
            return Ok(key.has_permission_in_bucket(Permission::Erase, bucket_name));
        }
        let scope = get_scope(operation, &self.head.query, object_key)?;
        Ok(is_granted(key, operation, bucket_name, scope))
    }
}

impl Service {
    /// Sets the request's bucket and authority.
    pub(crate) async fn authorize_request(&self, request: &mut Request<'_>) -> RequestResult {
        let Request { operation, head, .. } = &*request;
        let operation = *operation;
        let has_grant = operation == PreflightRequest
            || request.has_grant(operation, &head.bucket, &head.key)?;
        if matches!(operation, ListBuckets | CreateBucket) || head.bucket.is_empty() {
            request.authority = Authority::Grant;
            return has_grant.then_some(()).ok_or_else(|| create_denial().into());
        }
        // A change of a bucket's ACL takes effect at once, on every gateway.
        let may_use_bucket_acl = !has_grant
            && self.settings.allows_public_acls
            && !matches!(operation, GetObject | HeadObject);
        request.bucket = match may_use_bucket_acl {
            true => Box::pin(self.catalog.fetch_bucket(request.context, &head.bucket)).await?,
            false => self.catalog.find_bucket(request.context, &head.bucket).await?,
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
        if version_id.is_none() || operation.get_version_action().is_none() {
            return self.check_access(request, operation, bucket, object_key);
        }
        if let Some(authority) =
            self.find_authority(request, operation, bucket, object_key, true)?
        {
            return Ok(authority);
        }
        // Without versioning, `null` names the object itself. A cached bucket cannot prove that.
        let is_unversioned =
            |bucket: &Bucket| bucket.settings.versioning == Versioning::Unversioned;
        if version_id == Some(VersionId::Null)
            && is_unversioned(bucket)
            && let Ok(authority) = self.check_access(request, operation, bucket, object_key)
            && is_unversioned(&*self.fetch_bucket(request.context, &bucket.name).await?)
        {
            return Ok(authority);
        }
        match operation {
            GetObject | HeadObject if self.is_acl_effective(bucket) => Ok(Authority::ObjectAcl),
            _ => {
                let action = operation.get_version_action().unwrap_or_default();
                Err(s3_error!(AccessDenied, "A request with a version ID needs {action}.").into())
            }
        }
    }

    /// Returns the grant or the `Allow` that permits `operation`, and fails on a `Deny`.
    pub(super) fn find_authority(
        &self,
        request: &Request,
        operation: Operation,
        bucket: &Arc<Bucket>,
        object_key: &str,
        has_version_id: bool,
    ) -> RequestResult<Option<Authority>> {
        // An administrator can always repair a policy that denies too much.
        let is_admin = request.caller.is_admin();
        if is_admin && matches!(operation, GetBucketPolicy | PutBucketPolicy | DeleteBucketPolicy) {
            return Ok(Some(Authority::Grant));
        }
        let requester = request.get_requester();
        let is_allowed = self.policies.evaluate_operation(
            requester,
            operation,
            bucket,
            object_key,
            has_version_id,
        )?;
        let has_grant = match operation {
            DeleteObject if has_version_id => is_admin,
            _ => request.has_grant(operation, &bucket.name, object_key)?,
        };
        Ok(has_grant.then_some(Authority::Grant).or(is_allowed.then_some(Authority::Policy)))
    }

    /// Decides whether the caller may run its operation on all keys under `prefix`.
    pub(crate) fn check_prefix_access(
        &self,
        request: &Request,
        bucket: &Arc<Bucket>,
        prefix: &str,
    ) -> RequestResult {
        let key = request.caller.key.as_deref().ok_or_else(create_denial)?;
        let is_allowed = self.policies.evaluate_prefix(request.get_requester(), bucket, prefix)?;
        if !is_allowed && !is_granted(key, request.operation, &bucket.name, prefix) {
            Err(s3_error!(AccessDenied, "No erase grant or policy covers prefix={prefix:?}."))?;
        }
        Ok(())
    }

    /// Decides whether the caller of `request` may run `operation`, which may be a part of it.
    pub(crate) fn check_access(
        &self,
        request: &Request,
        operation: Operation,
        bucket: &Arc<Bucket>,
        object_key: &str,
    ) -> RequestResult<Authority> {
        if let Some(authority) =
            self.find_authority(request, operation, bucket, object_key, false)?
        {
            return Ok(authority);
        }
        let authority = match operation {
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

    pub(super) fn is_acl_effective(&self, bucket: &Bucket) -> bool {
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
