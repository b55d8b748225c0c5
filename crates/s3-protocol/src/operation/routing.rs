//! Selects a request's operation from its method, its target and its subresource.
//!
//! Invariant: a request for an operation that is not served never runs as another one. S3 keeps
//! adding operations, so every parameter of a mutation counts as a subresource unless it is known
//! to be harmless. Reads ignore unknown parameters, such as cache busters.

use http::header;

use super::Operation::{self, *};
use crate::{Head, S3Error, S3Result, s3_error};

/// These select no operation. Some SDKs copy content headers into a presigned URL.
const NEUTRAL_PARAMETERS: [&str; 6] =
    ["awsaccesskeyid", "cache-control", "expires", "idempotency-key", "signature", "versionid"];
const NEUTRAL_PREFIXES: [&str; 2] = ["content-", "x-"];
#[rustfmt::skip]
const OBJECT_READ_SUBRESOURCES: &[&str] = &[
    "acl", "annotation", "attributes", "legal-hold", "part", "retention", "tagging", "torrent",
    "uploadId",
];
#[rustfmt::skip]
const BUCKET_READ_SUBRESOURCES: &[&str] = &[
    "abac", "accelerate", "acl", "analytics", "cors", "default-storage-class", "encryption",
    "erasure", "events", "intelligent-tiering", "inventory", "lifecycle", "location", "logging",
    "metadataAnnotationTable", "metadataConfiguration", "metadataInventoryTable",
    "metadataJournalTable", "metadataTable", "metrics", "notification", "object-lock",
    "ownershipControls", "policy", "policyStatus", "publicAccessBlock", "replication",
    "requestPayment", "session", "tagging", "uploads", "versioning", "versions", "website",
];

pub fn route_request(head: &Head) -> S3Result<Operation> {
    let method = head.method.as_str();
    if method == "OPTIONS" {
        return Ok(PreflightRequest);
    }
    let subresources = list_subresources(head);
    let operation = if head.bucket.is_empty() {
        match (method, &subresources[..]) {
            ("GET", []) => Some(ListBuckets),
            ("GET", ["erasure"]) => Some(GetErasure),
            _ => None,
        }
    } else if head.key.is_empty() {
        route_bucket_request(head, &subresources)?
    } else {
        route_object_request(head, &subresources)
    };
    operation.ok_or_else(|| describe_unsupported_request(head, &subresources))
}

/// Sorted and distinct.
fn list_subresources<'a>(head: &'a Head) -> Vec<&'a str> {
    let is_subresource = |name: &&str| {
        if !head.method.is_safe() {
            let has_prefix = |prefix: &&str| {
                name.get(..prefix.len()).is_some_and(|start| start.eq_ignore_ascii_case(prefix))
            };
            // Another spelling of `versionId` must not delete the current version.
            let is_neutral = |neutral: &&str| match *neutral {
                "versionid" => *name == "versionId",
                neutral => name.eq_ignore_ascii_case(neutral),
            };
            !NEUTRAL_PREFIXES.iter().any(has_prefix) && !NEUTRAL_PARAMETERS.iter().any(is_neutral)
        } else if head.key.is_empty() {
            BUCKET_READ_SUBRESOURCES.contains(name)
        } else {
            OBJECT_READ_SUBRESOURCES.contains(name)
        }
    };
    let names = head.query.list_parameters().iter().map(|parameter| &*parameter.name);
    let mut names: Vec<_> = names.filter(is_subresource).collect();
    names.sort_unstable();
    names.dedup();
    names
}

fn route_object_request(head: &Head, subresources: &[&str]) -> Option<Operation> {
    let is_copy = || head.headers.contains_key("x-amz-copy-source");
    Some(match (head.method.as_str(), subresources) {
        ("GET", []) => GetObject,
        ("GET", ["acl"]) => GetObjectAcl,
        ("GET", ["attributes"]) => GetObjectAttributes,
        ("GET", ["tagging"]) => GetObjectTagging,
        ("GET", ["uploadId"]) => ListParts,
        ("HEAD", []) => HeadObject,
        ("PUT", []) if is_copy() => CopyObject,
        ("PUT", []) => PutObject,
        ("PUT", ["acl"]) => PutObjectAcl,
        ("PUT", ["partNumber", "uploadId"]) if is_copy() => UploadPartCopy,
        ("PUT", ["partNumber", "uploadId"]) => UploadPart,
        ("PUT", ["tagging"]) => PutObjectTagging,
        ("POST", ["uploadId"]) => CompleteMultipartUpload,
        ("POST", ["uploads"]) => CreateMultipartUpload,
        ("DELETE", []) => DeleteObject,
        ("DELETE", ["tagging"]) => DeleteObjectTagging,
        ("DELETE", ["uploadId"]) => AbortMultipartUpload,
        _ => return None,
    })
}

fn route_bucket_request(head: &Head, subresources: &[&str]) -> S3Result<Option<Operation>> {
    Ok(Some(match (head.method.as_str(), subresources) {
        ("GET", []) => match head.query.get_text("list-type")? {
            "" | "1" => ListObjects,
            "2" => ListObjectsV2,
            _ => return Err(s3_error!(InvalidArgument, "list-type must be 2.")),
        },
        ("GET", ["acl"]) => GetBucketAcl,
        ("GET", ["cors"]) => GetBucketCors,
        ("GET", ["encryption"]) => GetBucketEncryption,
        ("GET", ["events"]) => ListenBucketNotification,
        ("GET", ["lifecycle"]) => GetBucketLifecycleConfiguration,
        ("GET", ["location"]) => GetBucketLocation,
        ("GET", ["notification"]) => GetBucketNotificationConfiguration,
        ("GET", ["policy"]) => GetBucketPolicy,
        ("GET", ["policyStatus"]) => GetBucketPolicyStatus,
        ("GET", ["publicAccessBlock"]) => GetPublicAccessBlock,
        ("GET", ["tagging"]) => GetBucketTagging,
        ("GET", ["uploads"]) => ListMultipartUploads,
        ("GET", ["versioning"]) => GetBucketVersioning,
        ("GET", ["versions"]) => ListObjectVersions,
        ("HEAD", []) => HeadBucket,
        ("PUT", []) => CreateBucket,
        ("PUT", ["acl"]) => PutBucketAcl,
        ("PUT", ["cors"]) => PutBucketCors,
        ("PUT", ["encryption"]) => PutBucketEncryption,
        ("PUT", ["lifecycle"]) => PutBucketLifecycleConfiguration,
        ("PUT", ["notification"]) => PutBucketNotificationConfiguration,
        ("PUT", ["policy"]) => PutBucketPolicy,
        ("PUT", ["publicAccessBlock"]) => PutPublicAccessBlock,
        ("PUT", ["tagging"]) => PutBucketTagging,
        ("PUT", ["versioning"]) => PutBucketVersioning,
        ("POST", ["delete"]) => DeleteObjects,
        ("POST", ["erase"]) => EraseObjects,
        ("POST", ["undelete"]) => UndeleteObjects,
        // The page that holds a form may add any parameter to its URL.
        ("POST", _) if is_form(head) => PostObject,
        ("DELETE", []) => DeleteBucket,
        ("DELETE", ["cors"]) => DeleteBucketCors,
        ("DELETE", ["encryption"]) => DeleteBucketEncryption,
        ("DELETE", ["lifecycle"]) => DeleteBucketLifecycle,
        ("DELETE", ["policy"]) => DeleteBucketPolicy,
        ("DELETE", ["publicAccessBlock"]) => DeletePublicAccessBlock,
        ("DELETE", ["tagging"]) => DeleteBucketTagging,
        _ => return Ok(None),
    }))
}

fn is_form(head: &Head) -> bool {
    const FORM_TYPE: &[u8] = b"multipart/form-data";
    let content_type = head.headers.get(header::CONTENT_TYPE);
    (content_type.and_then(|value| value.as_bytes().get(..FORM_TYPE.len())))
        .is_some_and(|prefix| prefix.eq_ignore_ascii_case(FORM_TYPE))
}

fn describe_unsupported_request(head: &Head, subresources: &[&str]) -> S3Error {
    let method = head.method;
    let feature = match subresources {
        [] if method == "POST" => {
            return s3_error!(MethodNotAllowed, "Post a multipart/form-data form to a bucket.");
        }
        [] => return s3_error!(MethodNotAllowed, "{method} is not allowed on this resource."),
        ["legal-hold" | "object-lock" | "retention"] => "Object Lock",
        ["replication"] => "Configuring replication through the S3 API",
        ["website"] => "Website hosting",
        _ => "The operation",
    };
    s3_error!(NotImplemented, "{feature} is not supported: {method} ?{}", subresources.join("&"))
}
