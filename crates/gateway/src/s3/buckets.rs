//! Bucket operations.

use s3s::dto::{
    Bucket, CreateBucketInput, CreateBucketOutput, HeadBucketInput, HeadBucketOutput,
    ListBucketsInput, ListBucketsOutput,
};
use s3s::{S3Response, s3_error};

use super::{Api, Reply, convert_timestamp};

const MAX_BUCKETS_PER_PAGE: i32 = 10_000;

/// Creating an existing bucket succeeds, as it does for its owner in `us-east-1`.
pub async fn create_bucket(api: &Api, input: CreateBucketInput) -> Reply<CreateBucketOutput> {
    let constraint = input
        .create_bucket_configuration
        .and_then(|configuration| configuration.location_constraint);
    if constraint.is_some_and(|region| !region.as_str().is_empty() && region.as_str() != api.region)
    {
        return Err(s3_error!(
            InvalidLocationConstraint,
            "The cluster's region is {}.",
            api.region
        ));
    }
    let bucket = api.catalog.create_bucket(input.bucket).await?;
    Ok(S3Response::new(CreateBucketOutput { location: Some(format!("/{}", bucket.name)) }))
}

pub async fn head_bucket(api: &Api, input: HeadBucketInput) -> Reply<HeadBucketOutput> {
    api.resolve_bucket(&input.bucket).await?;
    Ok(S3Response::new(HeadBucketOutput {
        bucket_region: Some(api.region.clone()),
        ..Default::default()
    }))
}

pub async fn list_buckets(api: &Api, input: ListBucketsInput) -> Reply<ListBucketsOutput> {
    let max_buckets = input.max_buckets.unwrap_or(MAX_BUCKETS_PER_PAGE);
    if !(1..=MAX_BUCKETS_PER_PAGE).contains(&max_buckets) {
        return Err(s3_error!(
            InvalidArgument,
            "max-buckets must be between 1 and {MAX_BUCKETS_PER_PAGE}."
        ));
    }
    let mut buckets = api.catalog.list_buckets().await?;
    buckets.retain(|bucket| {
        input.prefix.as_ref().is_none_or(|prefix| bucket.name.starts_with(prefix))
            && input.continuation_token.as_ref().is_none_or(|first_name| bucket.name >= *first_name)
            && input.bucket_region.as_ref().is_none_or(|region| *region == api.region)
    });
    let continuation_token = buckets.get(max_buckets as usize).map(|bucket| bucket.name.clone());
    let buckets = buckets.into_iter().take(max_buckets as usize).map(|bucket| Bucket {
        name: Some(bucket.name),
        creation_date: Some(convert_timestamp(bucket.created_unix_ms)),
        bucket_region: Some(api.region.clone()),
    });
    Ok(S3Response::new(ListBucketsOutput {
        buckets: Some(buckets.collect()),
        continuation_token,
        prefix: input.prefix,
        owner: None,
    }))
}
