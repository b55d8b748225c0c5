//! Bucket operations.

use groupstore_controller::catalog::{BucketChange, Deletion};
use groupstore_index::rows::CannedAcl;
use groupstore_types::codec;
use s3s::dto::*;
use s3s::{S3Request, S3Response, s3_error};

use super::acl::parse_acl;
use super::api::{Api, Reply, require_bucket};
use super::auth::{check_access, is_caller};
use super::response::{convert_timestamp, create_owner};
use groupstore_object_store::operations::DeletionResult;

const MAX_BUCKETS_PER_PAGE: i32 = 10_000;
const MAX_RULE_BYTES: usize = 256 << 10;

/// Creating an existing bucket succeeds, as it does for its owner in `us-east-1`.
pub async fn create_bucket(
    api: &Api,
    request: &S3Request<CreateBucketInput>,
) -> Reply<CreateBucketOutput> {
    let input = &request.input;
    let configuration = input.create_bucket_configuration.as_ref();
    let region = configuration.and_then(|configuration| configuration.location_constraint.as_ref());
    if region.is_some_and(|region| !["", &api.settings.region].contains(&region.as_str())) {
        return Err(s3_error!(
            InvalidLocationConstraint,
            "The cluster's region is {}.",
            api.settings.region
        ));
    }
    let acl = parse_acl(&request.headers)?;
    let is_admin = is_caller(request, |key| key.is_admin);
    if is_admin {
        let id = api.objects.create_bucket(&api.catalog, &input.bucket).await?.id;
        if acl != CannedAcl::Private {
            api.catalog.change_bucket(&input.bucket, id, BucketChange::SetAcl(acl)).await?;
        }
    }
    // The lookup also replaces a cached bucket of the same name.
    let exists = api.catalog.fetch_bucket(&input.bucket).await?.is_some();
    check_access(is_admin || (exists && acl == CannedAcl::Private))?;
    Ok(S3Response::new(CreateBucketOutput { location: Some(format!("/{}", input.bucket)) }))
}

pub async fn delete_bucket(
    api: &Api,
    request: &S3Request<DeleteBucketInput>,
) -> Reply<DeleteBucketOutput> {
    match api.objects.delete_bucket(&api.catalog, &request.input.bucket).await? {
        DeletionResult::Deleted => Ok(S3Response::new(Default::default())),
        DeletionResult::NotEmpty => Err(s3_error!(BucketNotEmpty, "The bucket is not empty.")),
    }
}

pub async fn head_bucket(
    api: &Api,
    request: &S3Request<HeadBucketInput>,
) -> Reply<HeadBucketOutput> {
    api.fetch_bucket(&request.input.bucket).await?;
    let bucket_region = Some(api.settings.region.clone());
    Ok(S3Response::new(HeadBucketOutput { bucket_region, ..Default::default() }))
}

pub async fn get_bucket_location(
    api: &Api,
    request: &S3Request<GetBucketLocationInput>,
) -> Reply<GetBucketLocationOutput> {
    api.fetch_bucket(&request.input.bucket).await?;
    let location_constraint =
        (api.settings.region != "us-east-1").then(|| api.settings.region.clone().into());
    Ok(S3Response::new(GetBucketLocationOutput { location_constraint }))
}

/// Reports that versioning was never enabled.
pub async fn get_bucket_versioning(
    api: &Api,
    request: &S3Request<GetBucketVersioningInput>,
) -> Reply<GetBucketVersioningOutput> {
    api.fetch_bucket(&request.input.bucket).await?;
    Ok(S3Response::new(Default::default()))
}

pub async fn get_bucket_policy(
    api: &Api,
    request: &S3Request<GetBucketPolicyInput>,
) -> Reply<GetBucketPolicyOutput> {
    api.fetch_bucket(&request.input.bucket).await?;
    Err(s3_error!(NoSuchBucketPolicy, "The bucket has no policy."))
}

/// Replaces a bucket's ACL or rules. This gateway uses them at once.
pub async fn configure_bucket<T: Default>(api: &Api, name: &str, change: BucketChange) -> Reply<T> {
    if codec::encode(&change).len() > MAX_RULE_BYTES {
        return Err(s3_error!(InvalidRequest, "The rules exceed {MAX_RULE_BYTES} bytes."));
    }
    let id = api.fetch_bucket(name).await?.id;
    require_bucket(api.catalog.change_bucket(name, id, change).await?)?;
    api.catalog.fetch_bucket(name).await?;
    Ok(S3Response::new(T::default()))
}

pub async fn list_buckets(
    api: &Api,
    request: &S3Request<ListBucketsInput>,
) -> Reply<ListBucketsOutput> {
    let input = &request.input;
    let max_buckets = input.max_buckets.unwrap_or(MAX_BUCKETS_PER_PAGE);
    if !(1..=MAX_BUCKETS_PER_PAGE).contains(&max_buckets) {
        return Err(s3_error!(InvalidArgument, "max-buckets must be 1 to {MAX_BUCKETS_PER_PAGE}."));
    }
    let mut buckets = api.catalog.list_buckets().await?;
    buckets.retain(|bucket| {
        bucket.deletion != Some(Deletion::Committed)
            && is_caller(request, |key| key.is_bucket_visible(&bucket.name))
            && input.prefix.as_ref().is_none_or(|prefix| bucket.name.starts_with(prefix))
            && input.continuation_token.as_ref().is_none_or(|first_name| bucket.name >= *first_name)
            && input.bucket_region.as_ref().is_none_or(|region| *region == api.settings.region)
    });
    let continuation_token = buckets.get(max_buckets as usize).map(|bucket| bucket.name.clone());
    let buckets = buckets.into_iter().take(max_buckets as usize).map(|bucket| Bucket {
        name: Some(bucket.name),
        creation_date: Some(convert_timestamp(bucket.created_unix_ms)),
        bucket_region: Some(api.settings.region.clone()),
    });
    Ok(S3Response::new(ListBucketsOutput {
        buckets: Some(buckets.collect()),
        continuation_token,
        prefix: input.prefix.clone(),
        owner: Some(create_owner()),
    }))
}
