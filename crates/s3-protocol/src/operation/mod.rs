//! The operations that the gateway serves. Every property of a request that depends on its
//! operation is an exhaustive `match` here or in `permissions`, so a new operation cannot miss one.

mod permissions;
mod routing;

use std::fmt;

pub use permissions::RequiredGrant;
pub use routing::route_request;

macro_rules! define_operations {
    ($($name:ident)+) => {
        /// Named as in the S3 API reference, or in MinIO's for `ListenBucketNotification`. Erasure
        /// and undelete are groupstore's own.
        #[derive(Debug, Clone, Copy, PartialEq, Eq)]
        pub enum Operation {
            $($name,)+
        }

        impl Operation {
            pub const ALL: &[Self] = &[$(Self::$name,)+];

            pub fn get_name(self) -> &'static str {
                match self {
                    $(Self::$name => stringify!($name),)+
                }
            }
        }
    };
}

define_operations! {
    ListBuckets CreateBucket HeadBucket DeleteBucket GetBucketLocation
    GetBucketVersioning PutBucketVersioning
    GetBucketNotificationConfiguration PutBucketNotificationConfiguration ListenBucketNotification
    GetBucketAcl PutBucketAcl
    GetBucketCors PutBucketCors DeleteBucketCors
    GetBucketEncryption PutBucketEncryption DeleteBucketEncryption
    GetBucketLifecycleConfiguration PutBucketLifecycleConfiguration DeleteBucketLifecycle
    GetBucketPolicy GetBucketPolicyStatus PutBucketPolicy DeleteBucketPolicy
    GetBucketTagging PutBucketTagging DeleteBucketTagging
    GetPublicAccessBlock PutPublicAccessBlock DeletePublicAccessBlock
    ListObjects ListObjectsV2 ListObjectVersions ListMultipartUploads
    GetObject HeadObject GetObjectAttributes PutObject PostObject CopyObject
    DeleteObject DeleteObjects
    GetObjectAcl PutObjectAcl GetObjectTagging PutObjectTagging DeleteObjectTagging
    CreateMultipartUpload UploadPart UploadPartCopy ListParts
    CompleteMultipartUpload AbortMultipartUpload
    PreflightRequest
    EraseObjects GetErasure UndeleteObjects
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum BodyKind {
    /// The method gives a body no meaning.
    Ignored,
    /// A body is an error.
    Empty,
    /// XML or JSON, which is read whole before the operation runs.
    Document,
    /// An object's data, which is streamed.
    Data,
    /// `multipart/form-data`: the signature and the headers as fields, and then the data.
    Form,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum AdmissionClass {
    Read,
    /// Stores an object's data.
    Upload,
    Mutation,
}

impl fmt::Display for Operation {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(self.get_name())
    }
}

use Operation::*;

impl Operation {
    pub fn get_body_kind(self) -> BodyKind {
        match self {
            PutObject | UploadPart => BodyKind::Data,
            PostObject => BodyKind::Form,
            CreateBucket
            | PutBucketAcl
            | PutBucketCors
            | PutBucketEncryption
            | PutBucketLifecycleConfiguration
            | PutBucketPolicy
            | PutBucketTagging
            | PutPublicAccessBlock
            | DeleteObjects
            | PutObjectAcl
            | PutObjectTagging
            | PutBucketVersioning
            | PutBucketNotificationConfiguration
            | EraseObjects
            | UndeleteObjects
            | CompleteMultipartUpload => BodyKind::Document,
            CopyObject | UploadPartCopy | CreateMultipartUpload => BodyKind::Empty,
            ListBuckets
            | HeadBucket
            | DeleteBucket
            | GetBucketLocation
            | GetBucketVersioning
            | GetBucketAcl
            | GetBucketCors
            | DeleteBucketCors
            | GetBucketEncryption
            | DeleteBucketEncryption
            | GetBucketLifecycleConfiguration
            | DeleteBucketLifecycle
            | GetBucketPolicy
            | GetBucketPolicyStatus
            | DeleteBucketPolicy
            | GetBucketTagging
            | DeleteBucketTagging
            | GetPublicAccessBlock
            | DeletePublicAccessBlock
            | ListObjects
            | ListObjectsV2
            | ListObjectVersions
            | ListMultipartUploads
            | GetObject
            | HeadObject
            | GetObjectAttributes
            | DeleteObject
            | GetObjectAcl
            | GetObjectTagging
            | DeleteObjectTagging
            | ListParts
            | AbortMultipartUpload
            | GetBucketNotificationConfiguration
            | ListenBucketNotification
            | GetErasure
            | PreflightRequest => BodyKind::Ignored,
        }
    }

    pub fn get_admission_class(self) -> AdmissionClass {
        match self {
            PutObject | PostObject | CopyObject | UploadPart | UploadPartCopy => {
                AdmissionClass::Upload
            }
            ListBuckets
            | HeadBucket
            | GetBucketLocation
            | GetBucketVersioning
            | GetBucketAcl
            | GetBucketCors
            | GetBucketEncryption
            | GetBucketLifecycleConfiguration
            | GetBucketPolicy
            | GetBucketPolicyStatus
            | GetBucketTagging
            | GetPublicAccessBlock
            | ListObjects
            | ListObjectsV2
            | ListObjectVersions
            | ListMultipartUploads
            | GetObject
            | HeadObject
            | GetObjectAttributes
            | GetObjectAcl
            | GetObjectTagging
            | ListParts
            | GetBucketNotificationConfiguration
            | ListenBucketNotification
            | GetErasure
            | PreflightRequest => AdmissionClass::Read,
            CreateBucket
            | DeleteBucket
            | PutBucketAcl
            | PutBucketCors
            | DeleteBucketCors
            | PutBucketEncryption
            | DeleteBucketEncryption
            | PutBucketLifecycleConfiguration
            | DeleteBucketLifecycle
            | PutBucketPolicy
            | DeleteBucketPolicy
            | PutBucketTagging
            | DeleteBucketTagging
            | PutPublicAccessBlock
            | DeletePublicAccessBlock
            | DeleteObject
            | DeleteObjects
            | PutObjectAcl
            | PutObjectTagging
            | DeleteObjectTagging
            | CreateMultipartUpload
            | CompleteMultipartUpload
            | PutBucketVersioning
            | PutBucketNotificationConfiguration
            | EraseObjects
            | UndeleteObjects
            | AbortMultipartUpload => AdmissionClass::Mutation,
        }
    }

    /// Whether SigV2 signs every query parameter that selects the operation or limits its scope.
    /// Otherwise the holder of a presigned URL could turn it into another request.
    pub fn is_signed_by_v2(self) -> bool {
        match self {
            ListBuckets
            | ListObjects
            | ListObjectsV2
            | ListObjectVersions
            | ListMultipartUploads
            | GetObjectAttributes
            | GetBucketEncryption
            | PutBucketEncryption
            | DeleteBucketEncryption
            | GetBucketPolicyStatus
            | GetPublicAccessBlock
            | PutPublicAccessBlock
            | ListenBucketNotification
            | EraseObjects
            | GetErasure
            | UndeleteObjects
            | DeletePublicAccessBlock => false,
            CreateBucket
            | HeadBucket
            | DeleteBucket
            | GetBucketLocation
            | GetBucketVersioning
            | GetBucketAcl
            | PutBucketAcl
            | GetBucketCors
            | PutBucketCors
            | DeleteBucketCors
            | GetBucketLifecycleConfiguration
            | PutBucketLifecycleConfiguration
            | DeleteBucketLifecycle
            | GetBucketPolicy
            | PutBucketPolicy
            | DeleteBucketPolicy
            | GetBucketTagging
            | PutBucketTagging
            | DeleteBucketTagging
            | GetObject
            | HeadObject
            | PutObject
            | PostObject
            | CopyObject
            | DeleteObject
            | DeleteObjects
            | GetObjectAcl
            | PutObjectAcl
            | GetObjectTagging
            | PutObjectTagging
            | DeleteObjectTagging
            | CreateMultipartUpload
            | UploadPart
            | UploadPartCopy
            | ListParts
            | CompleteMultipartUpload
            | AbortMultipartUpload
            | PutBucketVersioning
            | GetBucketNotificationConfiguration
            | PutBucketNotificationConfiguration
            | PreflightRequest => true,
        }
    }

    pub fn is_read(self) -> bool {
        self.get_admission_class() == AdmissionClass::Read
    }

    /// Whether the grant must cover the `prefix` parameter instead of a key.
    pub fn is_listing(self) -> bool {
        matches!(
            self,
            ListObjects
                | ListObjectsV2
                | ListObjectVersions
                | ListMultipartUploads
                | ListenBucketNotification
        )
    }

    /// Whether the mutation enforces `If-Match` and `If-None-Match`. Any other refuses them.
    pub fn has_write_conditions(self) -> bool {
        matches!(
            self,
            PutObject
                | PostObject
                | CopyObject
                | DeleteObject
                | CreateMultipartUpload
                | CompleteMultipartUpload
        )
    }
}
