//! Decides whether a request may run.
//!
//! An operation on an object is checked here. One on a bucket needs an administrator, unless it is
//! in [`SCOPED_BUCKET_OPERATIONS`], whose handlers check the prefixes and keys that it names.

use std::sync::Arc;

use async_trait::async_trait;
use groupstore_controller::catalog::{AccessKey, Permission};
use s3s::access::{S3Access, S3AccessContext};
use s3s::auth::{S3Auth, SecretKey};
use s3s::path::S3Path;
use s3s::{S3Request, S3Result, s3_error};

use super::acl::{PublicCaller, reject_disabled_acl};
use super::api::Api;
use super::headers::reject_unsupported;
use super::signing::list_parameters;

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

pub fn is_caller<T>(request: &S3Request<T>, predicate: impl FnOnce(&AccessKey) -> bool) -> bool {
    request.extensions.get::<Arc<AccessKey>>().is_some_and(|key| predicate(key))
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

#[async_trait]
impl S3Auth for Api {
    async fn get_secret_key(&self, access_key: &str) -> S3Result<SecretKey> {
        Ok(self.resolve_key(access_key).await?.credential.secret_key.as_str().into())
    }
}

fn is_granted(caller: &AccessKey, context: &S3AccessContext) -> bool {
    let operation = context.s3_op().name();
    match context.s3_path() {
        _ if caller.is_admin => true,
        S3Path::Root => operation == "ListBuckets",
        S3Path::Bucket { bucket } => {
            SCOPED_BUCKET_OPERATIONS.contains(&operation) && caller.is_bucket_visible(bucket)
        }
        S3Path::Object { bucket, key } => {
            let is_read = context.method().is_safe() && operation != "ListParts";
            caller.is_permitted(
                if is_read { Permission::Read } else { Permission::Write },
                bucket,
                key,
            )
        }
    }
}

#[async_trait]
impl S3Access for Api {
    async fn check(&self, context: &mut S3AccessContext<'_>) -> S3Result {
        let key = match context.credentials() {
            Some(credentials) => Some(self.resolve_key(&credentials.access_key).await?),
            None => None,
        };
        let public_caller = PublicCaller { is_authenticated: key.is_some() };
        if let Some(key) = key.filter(|key| is_granted(key, context)) {
            context.extensions_mut().insert(key);
        } else {
            let bucket = context.s3_path().get_bucket_name().unwrap_or_default();
            Box::pin(public_caller.check_operation(self, bucket, context.s3_op().name())).await?;
            context.extensions_mut().insert(public_caller);
        }
        reject_disabled_acl(self, context.headers())?;
        let version_id = list_parameters(context.uri()).find(|(name, _)| name == "versionId");
        check_version_id(version_id.as_ref().map(|(_, value)| &**value))?;
        reject_unsupported(context.headers())
    }
}
