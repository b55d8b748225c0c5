//! Dispatches operations. One that is absent here answers `NotImplemented`.

use std::sync::Arc;

use async_trait::async_trait;
use groupstore_controller::catalog::Bucket;
use groupstore_types::ObjectKey;
use s3s::dto::*;
use s3s::{S3, S3ErrorCode, S3Request, S3Response, S3Result, s3_error};

use super::request_id::derive_request_id;
use super::{
    Settings, acl, buckets, copy, cors, lifecycle, listing, multipart, read, tagging, write,
};
use crate::Catalog;
use crate::objects::ObjectStore;
use crate::operations::WriteRequest;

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

    pub fn create_write<T>(
        &self,
        request: &S3Request<T>,
        bucket: &str,
        object: ObjectKey,
    ) -> WriteRequest {
        let request_id =
            derive_request_id(request, bucket, &object.key, self.objects.environment());
        WriteRequest::new(object, request_id)
    }

    /// Whether `error` came from the cached ID of a bucket that was deleted and created again.
    /// The cache then holds the new ID.
    pub async fn is_bucket_stale(
        &self,
        name: &str,
        error: Option<&s3s::S3Error>,
    ) -> S3Result<bool> {
        Ok(error.is_some_and(|error| *error.code() == S3ErrorCode::NoSuchBucket)
            && Box::pin(self.catalog.fetch_bucket(name)).await?.is_some())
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
    (
        streaming: [$($body_module:ident::$body_name:ident($body_input:ty) -> $body_output:ty,)*],
        repeatable: [$($module:ident::$name:ident($input:ty) -> $output:ty,)*],
    ) => {
        #[async_trait]
        impl S3 for Api {
            async fn list_buckets(&self, request: S3Request<ListBucketsInput>) -> Reply<ListBucketsOutput> {
                buckets::list_buckets(self, &request).await
            }

            /// Never repeated: a bucket that was created again meanwhile is not the request's target.
            async fn delete_bucket(&self, request: S3Request<DeleteBucketInput>) -> Reply<DeleteBucketOutput> {
                buckets::delete_bucket(self, &request).await
            }

            $(async fn $body_name(&self, mut request: S3Request<$body_input>) -> Reply<$body_output> {
                let body = request.input.body.take();
                let result = $body_module::$body_name(self, &request, body).await;
                self.refuse_if_stale(&request.input.bucket, result.as_ref().err()).await?;
                result
            })*

            $(async fn $name(&self, request: S3Request<$input>) -> Reply<$output> {
                let result = $module::$name(self, &request).await;
                let is_stale = self.is_bucket_stale(&request.input.bucket, result.as_ref().err());
                if is_stale.await? { $module::$name(self, &request).await } else { result }
            })*
        }
    };
}

implement_operations! {
    streaming: [
        write::put_object(PutObjectInput) -> PutObjectOutput,
        multipart::upload_part(UploadPartInput) -> UploadPartOutput,
    ],
    repeatable: [
        acl::get_bucket_acl(GetBucketAclInput) -> GetBucketAclOutput,
        acl::put_bucket_acl(PutBucketAclInput) -> PutBucketAclOutput,
        acl::get_object_acl(GetObjectAclInput) -> GetObjectAclOutput,
        acl::put_object_acl(PutObjectAclInput) -> PutObjectAclOutput,
        buckets::create_bucket(CreateBucketInput) -> CreateBucketOutput,
        buckets::head_bucket(HeadBucketInput) -> HeadBucketOutput,
        buckets::get_bucket_location(GetBucketLocationInput) -> GetBucketLocationOutput,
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
        read::get_object(GetObjectInput) -> GetObjectOutput,
        read::head_object(HeadObjectInput) -> HeadObjectOutput,
        read::get_object_attributes(GetObjectAttributesInput) -> GetObjectAttributesOutput,
        tagging::get_object_tagging(GetObjectTaggingInput) -> GetObjectTaggingOutput,
        tagging::put_object_tagging(PutObjectTaggingInput) -> PutObjectTaggingOutput,
        tagging::delete_object_tagging(DeleteObjectTaggingInput) -> DeleteObjectTaggingOutput,
        write::delete_object(DeleteObjectInput) -> DeleteObjectOutput,
        write::delete_objects(DeleteObjectsInput) -> DeleteObjectsOutput,
    ],
}
