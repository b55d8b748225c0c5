//! Canned ACLs, the only way to permit a request that no access key covers.
//!
//! Invariant: without [`Settings::allows_public_acls`](super::Settings), every ACL but `private`
//! is refused, and those that are already stored permit nothing.

use groupstore_controller::catalog::BucketChange;
use groupstore_index::rows::CannedAcl;
use http::HeaderMap;
use s3s::dto::*;
use s3s::header::X_AMZ_ACL;
use s3s::{S3Request, S3Response, S3Result, s3_error};

use super::api::{Api, Reply};
use super::auth::check_access;
use super::buckets::configure_bucket;
use super::headers::get_text;
use super::response::create_owner;

/// No grant of an access key covers the request, so an ACL has to.
#[derive(Clone, Copy)]
pub struct PublicCaller {
    pub is_authenticated: bool,
}

impl PublicCaller {
    pub fn can_read(self, acl: CannedAcl) -> bool {
        match acl {
            CannedAcl::Private => false,
            CannedAcl::AuthenticatedRead => self.is_authenticated,
            CannedAcl::PublicRead | CannedAcl::PublicReadWrite => true,
        }
    }

    pub async fn check_operation(self, api: &Api, bucket: &str, operation: &str) -> S3Result {
        check_access(api.settings.allows_public_acls)?;
        check_access(match operation {
            // The handler checks the ACL of the very row that it serves.
            "GetObject" | "HeadObject" => true,
            "HeadBucket" | "ListObjects" | "ListObjectsV2" | "ListObjectVersions" => {
                self.can_read(api.fetch_bucket(bucket).await?.acl)
            }
            "DeleteObject" | "PutObject" => {
                api.fetch_bucket(bucket).await?.acl == CannedAcl::PublicReadWrite
            }
            _ => false,
        })
    }
}

pub fn parse_acl(headers: &HeaderMap) -> S3Result<CannedAcl> {
    match get_text(headers, X_AMZ_ACL) {
        None | Some("private" | "bucket-owner-full-control" | "bucket-owner-read") => {
            Ok(CannedAcl::Private)
        }
        Some("authenticated-read") => Ok(CannedAcl::AuthenticatedRead),
        Some("public-read") => Ok(CannedAcl::PublicRead),
        Some("public-read-write") => Ok(CannedAcl::PublicReadWrite),
        Some(name) => Err(s3_error!(NotImplemented, "The ACL {name} is not supported.")),
    }
}

pub fn reject_disabled_acl(api: &Api, headers: &HeaderMap) -> S3Result {
    if api.settings.allows_public_acls || parse_acl(headers)? == CannedAcl::Private {
        return Ok(());
    }
    Err(s3_error!(NotImplemented, "This ACL needs gateways with --allow-public-acls."))
}

fn parse_new_acl(headers: &HeaderMap, policy: &Option<AccessControlPolicy>) -> S3Result<CannedAcl> {
    match policy {
        None => parse_acl(headers),
        Some(_) => Err(s3_error!(NotImplemented, "Only canned ACLs are supported.")),
    }
}

fn list_grants(acl: CannedAcl) -> Vec<Grant> {
    let (Owner { id, display_name }, type_) = (create_owner(), Type::from_static("CanonicalUser"));
    let owner = Grantee { id, display_name, type_, email_address: None, uri: None };
    let (group, permissions): (_, &[_]) = match acl {
        CannedAcl::Private => ("", &[]),
        CannedAcl::AuthenticatedRead => ("AuthenticatedUsers", &["READ"]),
        CannedAcl::PublicRead => ("AllUsers", &["READ"]),
        CannedAcl::PublicReadWrite => ("AllUsers", &["READ", "WRITE"]),
    };
    let (uri, type_) = (
        Some(format!("http://acs.amazonaws.com/groups/global/{group}")),
        Type::from_static("Group"),
    );
    let group = Grantee { id: None, display_name: None, type_, email_address: None, uri };
    (permissions.iter().map(|&name| (group.clone(), name)).chain([(owner, "FULL_CONTROL")]))
        .map(|(grantee, name)| Grant {
            grantee: Some(grantee),
            permission: Some(Permission::from_static(name)),
        })
        .collect()
}

pub async fn get_bucket_acl(
    api: &Api,
    request: &S3Request<GetBucketAclInput>,
) -> Reply<GetBucketAclOutput> {
    let grants = Some(list_grants(api.fetch_bucket(&request.input.bucket).await?.acl));
    Ok(S3Response::new(GetBucketAclOutput { owner: Some(create_owner()), grants }))
}

pub async fn put_bucket_acl(
    api: &Api,
    request: &S3Request<PutBucketAclInput>,
) -> Reply<PutBucketAclOutput> {
    let acl = parse_new_acl(&request.headers, &request.input.access_control_policy)?;
    configure_bucket(api, &request.input.bucket, BucketChange::SetAcl(acl)).await
}

pub async fn get_object_acl(
    api: &Api,
    request: &S3Request<GetObjectAclInput>,
) -> Reply<GetObjectAclOutput> {
    let row = api.get_row(&request.input.bucket, &request.input.key).await?;
    let (owner, grants) = (Some(create_owner()), Some(list_grants(row.value.attributes.acl)));
    Ok(S3Response::new(GetObjectAclOutput { owner, grants, request_charged: None }))
}

pub async fn put_object_acl(
    api: &Api,
    request: &S3Request<PutObjectAclInput>,
) -> Reply<PutObjectAclOutput> {
    let input = &request.input;
    let acl = parse_new_acl(&request.headers, &input.access_control_policy)?;
    let write = api.resolve_write(request, &input.bucket, &input.key).await?;
    api.objects.set_acl(write, acl).await?;
    Ok(S3Response::new(Default::default()))
}
