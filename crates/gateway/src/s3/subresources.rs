//! Refuses the query parameters that name an operation which the gateway does not serve.
//!
//! Invariant: such a request never runs as the plain PUT or DELETE of its path. S3 keeps adding
//! operations, so a mutation may have only the parameters that are known to be harmless.

use http::Method;
use http::request::Parts;
use s3s::path::S3Path;
use s3s::{S3Result, s3_error};

use super::query::list_parameters;

/// These select no operation. Some SDKs copy content headers into a presigned URL.
const NEUTRAL_PARAMETERS: [&str; 6] =
    ["awsaccesskeyid", "cache-control", "expires", "idempotency-key", "signature", "versionid"];
const NEUTRAL_PREFIXES: [&str; 2] = ["content-", "x-"];
/// Reads ignore unknown parameters, such as cache busters, except these.
const UNSUPPORTED_READS: [&str; 8] = [
    "abac",
    "annotation",
    "default-storage-class",
    "metadataConfiguration",
    "metadataInventoryTable",
    "metadataJournalTable",
    "part",
    "session",
];

/// Returns the sorted parameters of each served mutation that has any.
fn list_mutations(method: &Method, path: &S3Path) -> &'static [&'static [&'static str]] {
    match (method.as_str(), path) {
        ("PUT", S3Path::Object { .. }) => &[&["acl"], &["tagging"], &["partNumber", "uploadId"]],
        ("DELETE", S3Path::Object { .. }) => &[&["tagging"], &["uploadId"]],
        ("POST", S3Path::Object { .. }) => &[&["uploads"], &["uploadId"]],
        ("PUT", _) => &[&["acl"], &["cors"], &["lifecycle"]],
        ("DELETE", _) => &[&["cors"], &["lifecycle"]],
        _ => &[&["delete"]],
    }
}

pub fn check_subresources(head: &Parts, path: &S3Path) -> S3Result {
    let is_read = head.method.is_safe();
    let is_subresource = |name: &str| {
        let lowercase_name = name.to_ascii_lowercase();
        match is_read {
            true => UNSUPPORTED_READS.contains(&name),
            false => {
                !NEUTRAL_PREFIXES.iter().any(|prefix| lowercase_name.starts_with(prefix))
                    && !NEUTRAL_PARAMETERS.contains(&&*lowercase_name)
            }
        }
    };
    let names = list_parameters(&head.uri).map(|(name, _)| name);
    let mut names: Vec<_> = names.filter(|name| is_subresource(name)).collect();
    names.sort_unstable();
    let is_served = names.is_empty()
        || !is_read && list_mutations(&head.method, path).iter().any(|served| names == *served);
    is_served.then_some(()).ok_or_else(|| {
        s3_error!(
            NotImplemented,
            "{} is not supported with the query parameters {names:?}.",
            head.method
        )
    })
}
