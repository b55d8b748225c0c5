//! The grant and the policy action that each operation needs.

use super::Operation::{self, *};

/// What an access key needs, unless a bucket policy or an ACL permits the operation.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RequiredGrant {
    /// Any valid key.
    None,
    /// Any grant on the bucket.
    AnyInBucket,
    /// A read grant that covers the key, or the prefix of a listing.
    Read,
    Write,
    /// An erase grant on the bucket. The handler then checks each prefix of the document.
    Erase,
    Admin,
}

impl Operation {
    pub fn get_required_grant(self) -> RequiredGrant {
        match self {
            ListBuckets | PreflightRequest | GetErasure => RequiredGrant::None,
            EraseObjects | UndeleteObjects => RequiredGrant::Erase,
            // Tools create their destination before writing to it, which changes nothing if it
            // exists. DeleteObjects checks each of its keys as a DeleteObject.
            CreateBucket | DeleteObjects | HeadBucket | GetBucketLocation | GetBucketVersioning => {
                RequiredGrant::AnyInBucket
            }
            GetObject
            | HeadObject
            | GetObjectAttributes
            | GetObjectAcl
            | GetObjectTagging
            | ListObjects
            | ListObjectsV2
            | ListObjectVersions
            | ListenBucketNotification => RequiredGrant::Read,
            PutObject
            | PostObject
            | CopyObject
            | DeleteObject
            | PutObjectAcl
            | PutObjectTagging
            | DeleteObjectTagging
            | CreateMultipartUpload
            | UploadPart
            | UploadPartCopy
            | ListParts
            | CompleteMultipartUpload
            | AbortMultipartUpload
            | ListMultipartUploads => RequiredGrant::Write,
            DeleteBucket
            | GetBucketAcl
            | PutBucketAcl
            | GetBucketCors
            | PutBucketCors
            | DeleteBucketCors
            | GetBucketEncryption
            | PutBucketEncryption
            | DeleteBucketEncryption
            | GetBucketLifecycleConfiguration
            | PutBucketLifecycleConfiguration
            | DeleteBucketLifecycle
            | GetBucketPolicy
            | GetBucketPolicyStatus
            | PutBucketPolicy
            | DeleteBucketPolicy
            | GetBucketTagging
            | PutBucketTagging
            | DeleteBucketTagging
            | GetPublicAccessBlock
            | PutPublicAccessBlock
            | DeletePublicAccessBlock
            | PutBucketVersioning
            | GetBucketNotificationConfiguration
            | PutBucketNotificationConfiguration => RequiredGrant::Admin,
        }
    }

    /// The action that names the operation in a bucket policy. `None` if no policy applies.
    pub fn get_policy_action(self) -> Option<&'static str> {
        Some(match self {
            ListBuckets | CreateBucket | PreflightRequest | GetErasure => return None,
            EraseObjects => "s3:EraseObjects",
            UndeleteObjects => "s3:UndeleteObjects",
            HeadBucket | ListObjects | ListObjectsV2 => "s3:ListBucket",
            ListObjectVersions => "s3:ListBucketVersions",
            ListMultipartUploads => "s3:ListBucketMultipartUploads",
            DeleteBucket => "s3:DeleteBucket",
            GetBucketLocation => "s3:GetBucketLocation",
            GetBucketVersioning => "s3:GetBucketVersioning",
            PutBucketVersioning => "s3:PutBucketVersioning",
            GetBucketNotificationConfiguration => "s3:GetBucketNotification",
            PutBucketNotificationConfiguration => "s3:PutBucketNotification",
            ListenBucketNotification => "s3:ListenBucketNotification",
            GetBucketAcl => "s3:GetBucketAcl",
            PutBucketAcl => "s3:PutBucketAcl",
            GetBucketCors => "s3:GetBucketCORS",
            PutBucketCors | DeleteBucketCors => "s3:PutBucketCORS",
            GetBucketEncryption => "s3:GetEncryptionConfiguration",
            PutBucketEncryption | DeleteBucketEncryption => "s3:PutEncryptionConfiguration",
            GetBucketLifecycleConfiguration => "s3:GetLifecycleConfiguration",
            PutBucketLifecycleConfiguration | DeleteBucketLifecycle => {
                "s3:PutLifecycleConfiguration"
            }
            GetBucketPolicy => "s3:GetBucketPolicy",
            GetBucketPolicyStatus => "s3:GetBucketPolicyStatus",
            PutBucketPolicy => "s3:PutBucketPolicy",
            DeleteBucketPolicy => "s3:DeleteBucketPolicy",
            GetBucketTagging => "s3:GetBucketTagging",
            PutBucketTagging | DeleteBucketTagging => "s3:PutBucketTagging",
            GetPublicAccessBlock => "s3:GetBucketPublicAccessBlock",
            PutPublicAccessBlock | DeletePublicAccessBlock => "s3:PutBucketPublicAccessBlock",
            GetObject | HeadObject | GetObjectAttributes => "s3:GetObject",
            PutObject
            | PostObject
            | CopyObject
            | CreateMultipartUpload
            | UploadPart
            | UploadPartCopy
            | CompleteMultipartUpload => "s3:PutObject",
            DeleteObject | DeleteObjects => "s3:DeleteObject",
            GetObjectAcl => "s3:GetObjectAcl",
            PutObjectAcl => "s3:PutObjectAcl",
            GetObjectTagging => "s3:GetObjectTagging",
            PutObjectTagging => "s3:PutObjectTagging",
            DeleteObjectTagging => "s3:DeleteObjectTagging",
            ListParts => "s3:ListMultipartUploadParts",
            AbortMultipartUpload => "s3:AbortMultipartUpload",
        })
    }

    /// Replaces [`Self::get_policy_action`] in a request that names a version. `None` if the
    /// operation takes no version ID.
    pub fn get_version_action(self) -> Option<&'static str> {
        Some(match self {
            GetObject | HeadObject | GetObjectAttributes => "s3:GetObjectVersion",
            DeleteObject => "s3:DeleteObjectVersion",
            GetObjectAcl => "s3:GetObjectVersionAcl",
            PutObjectAcl => "s3:PutObjectVersionAcl",
            GetObjectTagging => "s3:GetObjectVersionTagging",
            PutObjectTagging => "s3:PutObjectVersionTagging",
            DeleteObjectTagging => "s3:DeleteObjectVersionTagging",
            _ => return None,
        })
    }

    /// Further actions whose `Deny` refuses the operation, although it needs no `Allow` of them.
    pub fn list_restricting_actions(self, has_version_id: bool) -> &'static [&'static str] {
        match (self, has_version_id) {
            (GetObjectAttributes, false) => &["s3:GetObjectAttributes"],
            (GetObjectAttributes, true) => {
                &["s3:GetObjectAttributes", "s3:GetObjectVersionAttributes"]
            }
            // Events name keys, as a listing does.
            (ListenBucketNotification, _) => &["s3:ListBucket"],
            (EraseObjects, _) => {
                &["s3:DeleteObject", "s3:DeleteObjectVersion", "s3:AbortMultipartUpload"]
            }
            // It makes older versions readable, as a copy of each would.
            (UndeleteObjects, _) => &["s3:PutObject", "s3:GetObjectVersion"],
            _ => &[],
        }
    }

    /// Every action that can decide the operation.
    pub fn list_actions(self) -> impl Iterator<Item = &'static str> {
        let own_actions = self.get_policy_action().into_iter().chain(self.get_version_action());
        own_actions.chain(self.list_restricting_actions(true).iter().copied())
    }
}
