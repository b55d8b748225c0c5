//! The S3 protocol, on `s3s`. An operation that is absent here answers `NotImplemented`.

mod auth;
mod body;
mod buckets;
mod errors;
mod headers;
mod listing;
mod read;
mod request_id;
mod write;

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
pub use body::limit_buffering;
use groupstore_types::{BucketId, ObjectKey};
use s3s::dto::*;
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{S3, S3Request, S3Response, S3Result, s3_error};

use crate::Catalog;
use crate::objects::ObjectStore;

type Reply<T> = S3Result<S3Response<T>>;

struct Api {
    objects: Arc<ObjectStore>,
    catalog: Arc<Catalog>,
    region: String,
}

pub fn create_service(
    objects: Arc<ObjectStore>,
    catalog: Arc<Catalog>,
    region: String,
) -> S3Service {
    let mut builder = S3ServiceBuilder::new(Api { objects, catalog: catalog.clone(), region });
    builder.set_auth(auth::Authenticator(catalog));
    builder.set_access(auth::AccessCheck);
    builder.build()
}

fn convert_timestamp(unix_ms: u64) -> Timestamp {
    (SystemTime::UNIX_EPOCH + Duration::from_millis(unix_ms)).into()
}

fn format_etag(md5: [u8; 16]) -> ETag {
    ETag::Strong(hex::encode(md5))
}

impl Api {
    async fn resolve_bucket(&self, name: &str) -> S3Result<BucketId> {
        let bucket = self.catalog.find_bucket(name).await?;
        Ok(bucket.ok_or_else(|| s3_error!(NoSuchBucket, "The bucket does not exist."))?.id)
    }

    async fn resolve_object(&self, bucket: &str, key: String) -> S3Result<ObjectKey> {
        Ok(ObjectKey { bucket_id: self.resolve_bucket(bucket).await?, key })
    }
}

#[async_trait]
impl S3 for Api {
    async fn create_bucket(
        &self,
        request: S3Request<CreateBucketInput>,
    ) -> Reply<CreateBucketOutput> {
        buckets::create_bucket(self, request.input).await
    }

    async fn head_bucket(&self, request: S3Request<HeadBucketInput>) -> Reply<HeadBucketOutput> {
        buckets::head_bucket(self, request.input).await
    }

    async fn list_buckets(&self, request: S3Request<ListBucketsInput>) -> Reply<ListBucketsOutput> {
        buckets::list_buckets(self, request.input).await
    }

    async fn put_object(&self, request: S3Request<PutObjectInput>) -> Reply<PutObjectOutput> {
        write::put_object(self, request).await
    }

    async fn delete_object(
        &self,
        request: S3Request<DeleteObjectInput>,
    ) -> Reply<DeleteObjectOutput> {
        write::delete_object(self, request).await
    }

    async fn get_object(&self, request: S3Request<GetObjectInput>) -> Reply<GetObjectOutput> {
        read::get_object(self, request.input).await
    }

    async fn head_object(&self, request: S3Request<HeadObjectInput>) -> Reply<HeadObjectOutput> {
        read::head_object(self, request.input).await
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
    ) -> Reply<ListObjectsV2Output> {
        listing::list_objects_v2(self, request.input).await
    }
}
