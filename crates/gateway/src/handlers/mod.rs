//! One function for each operation. All have the signature
//! `async fn(&Service, &mut Request) -> RequestResult<Response>`.
//!
//! A handler may run a second time if it fails with `NoSuchBucket`, unless it has taken an upload.

mod acl;
mod buckets;
mod erasure;
mod listing;
mod objects;
mod origin;
mod undelete;

pub use buckets::answer_repeated_deletion;
use futures::future::BoxFuture;
use groupstore_http1::Response;
use groupstore_runtime::Prefetched;
use groupstore_s3_protocol::Operation::*;

use self::buckets::{cors, lifecycle, policy, settings, versioning};
pub use self::objects::delete::estimate_key_count;
use self::objects::{attributes, copy, delete, multipart, read, tagging, upload};
pub use objects::multipart::parse_part_target;

use crate::pipeline::{Request, RequestResult, Service};

/// The box keeps the largest handler's state out of every connection's task.
pub fn dispatch_request<'a>(
    service: &'a Service,
    request: &'a mut Request<'_>,
) -> BoxFuture<'a, RequestResult<Response>> {
    macro_rules! dispatch {
        ($($operation:pat => $handler:path,)+) => {
            match request.operation {
                $($operation => Box::pin(Prefetched::new($handler(service, request))),)+
            }
        };
    }
    dispatch! {
        GetObject | HeadObject => read::read_object,
        PutObject => upload::put_object,
        PostObject => upload::post_object,
        CopyObject => copy::copy_object,
        DeleteObject => delete::delete_object,
        DeleteObjects => delete::delete_objects,
        EraseObjects => erasure::erase_objects,
        GetErasure => erasure::get_erasure,
        UndeleteObjects => undelete::undelete_objects,
        GetObjectAttributes => attributes::get_object_attributes,
        GetObjectAcl => acl::get_object_acl,
        PutObjectAcl => acl::put_object_acl,
        GetObjectTagging => tagging::get_object_tagging,
        PutObjectTagging => tagging::put_object_tagging,
        DeleteObjectTagging => tagging::delete_object_tagging,
        CreateMultipartUpload => multipart::create_multipart_upload,
        UploadPart => upload::upload_part,
        UploadPartCopy => copy::upload_part_copy,
        ListParts => multipart::list_parts,
        CompleteMultipartUpload => multipart::complete_multipart_upload,
        AbortMultipartUpload => multipart::abort_multipart_upload,
        ListObjects => listing::list_objects,
        ListObjectsV2 => listing::list_objects_v2,
        ListObjectVersions => listing::list_object_versions,
        ListMultipartUploads => listing::list_multipart_uploads,
        ListBuckets => buckets::list_buckets,
        CreateBucket => buckets::create_bucket,
        HeadBucket => buckets::head_bucket,
        DeleteBucket => buckets::delete_bucket,
        GetBucketLocation => buckets::get_bucket_location,
        GetBucketAcl => acl::get_bucket_acl,
        PutBucketAcl => acl::put_bucket_acl,
        GetBucketCors => cors::get_bucket_cors,
        PutBucketCors => cors::put_bucket_cors,
        DeleteBucketCors => cors::delete_bucket_cors,
        PreflightRequest => cors::answer_preflight,
        GetBucketLifecycleConfiguration => lifecycle::get_bucket_lifecycle,
        PutBucketLifecycleConfiguration => lifecycle::put_bucket_lifecycle,
        DeleteBucketLifecycle => lifecycle::delete_bucket_lifecycle,
        GetBucketPolicy => policy::get_bucket_policy,
        GetBucketPolicyStatus => policy::get_bucket_policy_status,
        PutBucketPolicy => policy::put_bucket_policy,
        DeleteBucketPolicy => policy::delete_bucket_policy,
        GetPublicAccessBlock => policy::get_public_access_block,
        PutPublicAccessBlock => policy::put_public_access_block,
        DeletePublicAccessBlock => policy::delete_public_access_block,
        GetBucketEncryption => settings::get_bucket_encryption,
        PutBucketEncryption => settings::put_bucket_encryption,
        DeleteBucketEncryption => settings::delete_bucket_encryption,
        GetBucketTagging => settings::get_bucket_tagging,
        PutBucketTagging => settings::put_bucket_tagging,
        DeleteBucketTagging => settings::delete_bucket_tagging,
        GetBucketVersioning => versioning::get_bucket_versioning,
        PutBucketVersioning => versioning::put_bucket_versioning,
        GetBucketNotificationConfiguration => buckets::notification::get_notification,
        PutBucketNotificationConfiguration => buckets::notification::put_notification,
        ListenBucketNotification => buckets::notification::listen_notification,
    }
}
