//! A bucket's policy and its public access block.

use groupstore_controller::catalog::{BucketChange, PublicAccess, PublicAccessBlock};
use groupstore_http1::{Response, ResponseBody};
use groupstore_s3_protocol::policy::Policy;
use groupstore_s3_protocol::xml::Element;
use groupstore_s3_protocol::{S3Error, s3_error};
use http::StatusCode;

use super::configure_bucket;
use crate::pipeline::response::{create_typed_response, create_xml_response};
use crate::pipeline::{Request, RequestResult, Service, get_identity};

const BLOCK_ROOT_NAME: &str = "PublicAccessBlockConfiguration";

fn create_absence_error() -> S3Error {
    s3_error!(NoSuchBucketPolicy, "The bucket has no policy.")
}

pub async fn get_bucket_policy(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let bucket = request.fetch_bucket(service).await?;
    let json = bucket.settings.policy.clone().ok_or_else(create_absence_error)?;
    Ok(create_typed_response("application/json", ResponseBody::Whole(json.into())))
}

pub async fn get_bucket_policy_status(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let bucket = request.fetch_bucket(service).await?;
    let is_public = service.is_bucket_public(&bucket)?;
    Ok(create_xml_response("PolicyStatus", |xml| xml.write_text("IsPublic", is_public)))
}

pub async fn put_bucket_policy(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let json = str::from_utf8(request.get_document())
        .map_err(|_| s3_error!(MalformedPolicy, "The policy is not UTF-8."))?;
    let policy = Policy::parse(json, &request.head.bucket)?;
    let keys = service.catalog.list_keys(request.context).await?;
    policy
        .check_statements(&request.head.bucket, &Vec::from_iter(keys.iter().map(get_identity)))?;
    let block = request.fetch_bucket(service).await?.settings.public_access.get_block();
    if policy.is_public() && block.is_some_and(|block| block.blocks_public_policy) {
        Err(s3_error!(
            AccessDenied,
            "The policy is public, and the bucket has BlockPublicPolicy. Change or delete its \
             public access block first."
        ))?;
    }
    let change = BucketChange::SetPolicy(Some(json.into()));
    configure_bucket(service, request, change, StatusCode::NO_CONTENT).await
}

pub async fn delete_bucket_policy(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    configure_bucket(service, request, BucketChange::SetPolicy(None), StatusCode::NO_CONTENT).await
}

pub async fn get_public_access_block(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let bucket = request.fetch_bucket(service).await?;
    let block = bucket.settings.public_access.get_block().ok_or_else(|| {
        s3_error!(NoSuchPublicAccessBlockConfiguration, "The bucket has no public access block.")
    })?;
    Ok(create_xml_response(BLOCK_ROOT_NAME, |xml| {
        xml.write_text("BlockPublicAcls", block.blocks_public_acls);
        xml.write_text("IgnorePublicAcls", block.ignores_public_acls);
        xml.write_text("BlockPublicPolicy", block.blocks_public_policy);
        xml.write_text("RestrictPublicBuckets", block.restricts_public_buckets);
    }))
}

pub async fn put_public_access_block(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let block =
        Element::parse(request.get_document(), &[BLOCK_ROOT_NAME])?.read_children(|block| {
            let mut take_flag = |name| block.take_value(name).map(Option::unwrap_or_default);
            Ok(PublicAccessBlock {
                blocks_public_acls: take_flag("BlockPublicAcls")?,
                ignores_public_acls: take_flag("IgnorePublicAcls")?,
                blocks_public_policy: take_flag("BlockPublicPolicy")?,
                restricts_public_buckets: take_flag("RestrictPublicBuckets")?,
            })
        })?;
    let change = BucketChange::SetPublicAccess(PublicAccess::Configured(block));
    configure_bucket(service, request, change, StatusCode::OK).await
}

pub async fn delete_public_access_block(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let change = BucketChange::SetPublicAccess(PublicAccess::BlockDeleted);
    configure_bucket(service, request, change, StatusCode::NO_CONTENT).await
}
