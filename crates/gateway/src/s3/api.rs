//! Dispatches the operations of `s3s`. One that is absent here answers `NotImplemented`.

use std::sync::Arc;

use async_trait::async_trait;
use groupstore_controller::catalog::Bucket;
use groupstore_types::ObjectKey;
use s3s::dto::*;
use s3s::{S3, S3ErrorCode, S3Request, S3Response, S3Result, s3_error};

use super::auth::get_caller;
use super::request_id::derive_request_id;
use super::{
    Settings, acl, buckets, copy, cors, lifecycle, listing, multipart, read, tagging, write,
};
use groupstore_object_store::Catalog;
use groupstore_object_store::objects::ObjectStore;
use groupstore_object_store::operations::WriteRequest;

pub type Reply<T> = S3Result<S3Response<T>>;

#[derive(Clone)]
pub struct Api {
    pub objects: Arc<ObjectStore>,
    pub catalog: Arc<Catalog>,
    pub settings: Settings,
}

pub fn require_bucket<T>(bucket: Option<T>) -> S3Result<T> {
    bucket.ok_or_else(|| s3_error!(NoSuchBucket, "The bucket does not exist."))
}

impl Api {
    /// Uses the cache.
    pub async fn resolve_bucket(&self, name: &str) -> S3Result<Arc<Bucket>> {
        require_bucket(self.catalog.find_bucket(name).await?)
    }

    /// Asks the controller.
    pub async fn fetch_bucket(&self, name: &str) -> S3Result<Arc<Bucket>> {
        require_bucket(self.catalog.fetch_bucket(name).await?)
    }

    pub async fn resolve_object(&self, bucket: &str, key: &str) -> S3Result<ObjectKey> {
        Ok(ObjectKey { bucket_id: self.resolve_bucket(bucket).await?.id, key: key.into() })
    }

    pub async fn resolve_write<T>(
        &self,
        request: &S3Request<T>,
        bucket: &str,
        key: &str,
    ) -> S3Result<WriteRequest> {
        Ok(self.create_write(request, bucket, self.resolve_object(bucket, key).await?))
    }

    pub fn create_write<T>(
        &self,
        request: &S3Request<T>,
        bucket: &str,
        object: ObjectKey,
    ) -> WriteRequest {
        let (S3Request { uri, headers, .. }, environment) = (request, self.objects.environment());
        let request_id =
            derive_request_id(uri, headers, get_caller(request), bucket, &object.key, environment);
        WriteRequest::new(object, request_id)
    }

    /// Whether `error` came from the cached ID of a bucket that was deleted and created again.
    /// The cache then holds the new ID.
    async fn is_bucket_stale(&self, name: &str, error: Option<&s3s::S3Error>) -> S3Result<bool> {
        Ok(error.is_some_and(|error| *error.code() == S3ErrorCode::NoSuchBucket)
            && Box::pin(self.catalog.fetch_bucket(name)).await?.is_some())
    }

    /// Runs `attempt`, and once more if it used a stale ID for the bucket `name`.
    pub async fn repeat_if_stale<T, F: Future<Output = S3Result<T>>>(
        &self,
        name: &str,
        attempt: impl Fn() -> F,
    ) -> S3Result<T> {
        let result = attempt().await;
        if self.is_bucket_stale(name, result.as_ref().err()).await? {
            attempt().await
        } else {
            result
        }
    }

    /// Asks the client for the retry that the gateway cannot make without the body.
    pub async fn refuse_if_stale(&self, name: &str, error: Option<&s3s::S3Error>) -> S3Result {
        match self.is_bucket_stale(name, error).await? {
            true => Err(s3_error!(SlowDown, "The bucket was just created again. Retry.")),
            false => Ok(()),
        }
    }
}

/// Implements [`S3`] with the functions of the same names.
macro_rules! implement_operations {
    ($($module:ident::$name:ident($input:ty) -> $output:ty,)*) => {
        #[async_trait]
        impl S3 for Api {
            async fn list_buckets(&self, request: S3Request<ListBucketsInput>) -> Reply<ListBucketsOutput> {
                buckets::list_buckets(self, &request).await
            }

            /// Never repeated: a bucket that was created again meanwhile is not the request's target.
            async fn delete_bucket(&self, request: S3Request<DeleteBucketInput>) -> Reply<DeleteBucketOutput> {
                buckets::delete_bucket(self, &request).await
            }

            $(async fn $name(&self, request: S3Request<$input>) -> Reply<$output> {
                self.repeat_if_stale(&request.input.bucket, || $module::$name(self, &request)).await
            })*
        }
    };
}

implement_operations! {
    acl::get_bucket_acl(GetBucketAclInput) -> GetBucketAclOutput,
    acl::put_bucket_acl(PutBucketAclInput) -> PutBucketAclOutput,
    acl::get_object_acl(GetObjectAclInput) -> GetObjectAclOutput,
    acl::put_object_acl(PutObjectAclInput) -> PutObjectAclOutput,
    buckets::create_bucket(CreateBucketInput) -> CreateBucketOutput,
    buckets::head_bucket(HeadBucketInput) -> HeadBucketOutput,
    buckets::get_bucket_location(GetBucketLocationInput) -> GetBucketLocationOutput,
    buckets::get_bucket_policy(GetBucketPolicyInput) -> GetBucketPolicyOutput,
    buckets::get_bucket_versioning(GetBucketVersioningInput) -> GetBucketVersioningOutput,
    copy::copy_object(CopyObjectInput) -> CopyObjectOutput,
    copy::upload_part_copy(UploadPartCopyInput) -> UploadPartCopyOutput,
    cors::put_bucket_cors(PutBucketCorsInput) -> PutBucketCorsOutput,
    cors::delete_bucket_cors(DeleteBucketCorsInput) -> DeleteBucketCorsOutput,
    cors::get_bucket_cors(GetBucketCorsInput) -> GetBucketCorsOutput,
    lifecycle::put_bucket_lifecycle_configuration(PutBucketLifecycleConfigurationInput)
        -> PutBucketLifecycleConfigurationOutput,
    lifecycle::delete_bucket_lifecycle(DeleteBucketLifecycleInput)
        -> DeleteBucketLifecycleOutput,
    lifecycle::get_bucket_lifecycle_configuration(GetBucketLifecycleConfigurationInput)
        -> GetBucketLifecycleConfigurationOutput,
    listing::list_objects(ListObjectsInput) -> ListObjectsOutput,
    listing::list_objects_v2(ListObjectsV2Input) -> ListObjectsV2Output,
    listing::list_object_versions(ListObjectVersionsInput) -> ListObjectVersionsOutput,
    listing::list_multipart_uploads(ListMultipartUploadsInput) -> ListMultipartUploadsOutput,
    multipart::create_multipart_upload(CreateMultipartUploadInput)
        -> CreateMultipartUploadOutput,
    multipart::complete_multipart_upload(CompleteMultipartUploadInput)
        -> CompleteMultipartUploadOutput,
    multipart::abort_multipart_upload(AbortMultipartUploadInput) -> AbortMultipartUploadOutput,
    multipart::list_parts(ListPartsInput) -> ListPartsOutput,
    read::get_object_attributes(GetObjectAttributesInput) -> GetObjectAttributesOutput,
    tagging::get_object_tagging(GetObjectTaggingInput) -> GetObjectTaggingOutput,
    tagging::put_object_tagging(PutObjectTaggingInput) -> PutObjectTaggingOutput,
    tagging::delete_object_tagging(DeleteObjectTaggingInput) -> DeleteObjectTaggingOutput,
    write::delete_object(DeleteObjectInput) -> DeleteObjectOutput,
    write::delete_objects(DeleteObjectsInput) -> DeleteObjectsOutput,
}
