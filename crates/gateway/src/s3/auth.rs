//! Decides whether a request may run.
//!
//! An operation on an object is checked here. One on a bucket needs an administrator, unless it is
//! in [`SCOPED_BUCKET_OPERATIONS`], whose handlers check the prefixes and keys that it names.

use std::sync::Arc;

use async_trait::async_trait;
use groupstore_controller::catalog::{AccessKey, Permission};
use http::{HeaderMap, Method, Uri};
use s3s::access::{S3Access, S3AccessContext};
use s3s::path::S3Path;
use s3s::{S3Request, S3Result, s3_error};

use super::acl::{PublicCaller, reject_disabled_acl};
use super::api::Api;
use super::headers::reject_unsupported;
use super::query::find_parameter;

const SCOPED_BUCKET_OPERATIONS: [&str; 9] = [
    // Tools create their destination before writing to it, which changes nothing if it exists.
    "CreateBucket",
    "DeleteObjects",
    "GetBucketLocation",
    "GetBucketVersioning",
    "HeadBucket",
    "ListMultipartUploads",
    "ListObjectVersions",
    "ListObjects",
    "ListObjectsV2",
];

pub fn check_access(is_permitted: bool) -> S3Result {
    is_permitted
        .then_some(())
        .ok_or_else(|| s3_error!(AccessDenied, "The request needs an access key that permits it."))
}

/// Who sent a request. For `s3s` it is a request extension.
#[derive(Clone)]
pub struct Caller {
    /// `None` for an anonymous request.
    pub key: Option<Arc<AccessKey>>,
    /// Whether a grant of `key` covers the request.
    pub is_granted: bool,
}

impl Caller {
    /// Returns `None` if the request needs no ACL.
    pub fn to_public(&self) -> Option<PublicCaller> {
        (!self.is_granted).then_some(PublicCaller { is_authenticated: self.key.is_some() })
    }
}

pub fn get_caller<T>(request: &S3Request<T>) -> &Caller {
    request.extensions.get().expect("the access check inserts the caller")
}

pub fn is_caller<T>(request: &S3Request<T>, predicate: impl FnOnce(&AccessKey) -> bool) -> bool {
    let caller = get_caller(request);
    caller.is_granted && caller.key.as_deref().is_some_and(predicate)
}

pub fn check_permission<T>(
    request: &S3Request<T>,
    permission: Permission,
    bucket: &str,
    prefix: &str,
) -> S3Result {
    check_access(is_caller(request, |key| key.is_permitted(permission, bucket, prefix)))
}

/// Every object has the one version `null`.
pub fn check_version_id(version_id: Option<&str>) -> S3Result {
    match version_id {
        None | Some("null") => Ok(()),
        Some(_) => Err(s3_error!(NotImplemented, "Versioning is not supported.")),
    }
}

impl Api {
    pub async fn resolve_key(&self, access_key: &str) -> S3Result<Arc<AccessKey>> {
        let key = self.catalog.find_key(access_key).await?;
        key.filter(|key| !key.is_expired(self.objects.environment())).ok_or_else(|| {
            s3_error!(InvalidAccessKeyId, "The access key does not exist or was revoked.")
        })
    }
}

/// What a request asks for.
pub struct Action<'a> {
    pub operation: &'a str,
    pub path: &'a S3Path,
    pub method: &'a Method,
    pub uri: &'a Uri,
    pub headers: &'a HeaderMap,
}

impl Action<'_> {
    fn is_granted(&self, caller: &AccessKey) -> bool {
        match self.path {
            _ if caller.is_admin => true,
            S3Path::Root => self.operation == "ListBuckets",
            S3Path::Bucket { bucket } => {
                SCOPED_BUCKET_OPERATIONS.contains(&self.operation)
                    && caller.is_bucket_visible(bucket)
            }
            S3Path::Object { bucket, key } => {
                let is_read = self.method.is_safe() && self.operation != "ListParts";
                let permission = if is_read { Permission::Read } else { Permission::Write };
                caller.is_permitted(permission, bucket, key)
            }
        }
    }

    pub async fn authorize_caller(
        &self,
        api: &Api,
        key: Option<Arc<AccessKey>>,
    ) -> S3Result<Caller> {
        let caller =
            Caller { is_granted: key.as_ref().is_some_and(|key| self.is_granted(key)), key };
        if let Some(public_caller) = caller.to_public() {
            let bucket = self.path.get_bucket_name().unwrap_or_default();
            Box::pin(public_caller.check_operation(api, bucket, self.operation)).await?;
        }
        reject_disabled_acl(api, self.headers)?;
        check_version_id(find_parameter(self.uri, "versionId").as_deref())?;
        reject_unsupported(self.headers).map(|()| caller)
    }
}

#[async_trait]
impl S3Access for Api {
    async fn check(&self, context: &mut S3AccessContext<'_>) -> S3Result {
        let key = context.extensions_mut().remove().and_then(|caller: Caller| caller.key);
        let action = Action {
            operation: context.s3_op().name(),
            path: context.s3_path(),
            method: context.method(),
            uri: context.uri(),
            headers: context.headers(),
        };
        let caller = action.authorize_caller(self, key).await?;
        context.extensions_mut().insert(caller);
        Ok(())
    }
}
