//! The `x-amz-copy-source` header.

use groupstore_types::VersionId;
use http::HeaderMap;

use crate::head::check_bucket_name;
use crate::query::{decode_component, decode_utf8};
use crate::versions::parse_version_id;
use crate::{S3Result, check_key, s3_error};

/// The object that `x-amz-copy-source` names.
#[derive(Debug, PartialEq)]
pub struct CopySource {
    pub bucket: String,
    pub key: String,
    pub version_id: Option<VersionId>,
}

impl CopySource {
    /// A plus sign is a space, which is how s5cmd encodes one.
    pub fn parse(headers: &HeaderMap) -> S3Result<Self> {
        let create_error =
            || s3_error!(InvalidArgument, "x-amz-copy-source must be a URL-encoded BUCKET/KEY.");
        let value = headers.get("x-amz-copy-source").ok_or_else(create_error)?;
        let text = str::from_utf8(value.as_bytes()).map_err(|_| create_error())?;
        let (path, query) = text.split_once('?').unwrap_or((text, ""));
        let version_id = match query {
            "" => None,
            _ => {
                Some(parse_version_id(query.strip_prefix("versionId=").ok_or_else(create_error)?)?)
            }
        };
        let path = decode_utf8(decode_component(path)).ok_or_else(create_error)?;
        let path = path.strip_prefix('/').unwrap_or(&path);
        let (bucket, key) = path.split_once('/').ok_or_else(create_error)?;
        check_bucket_name(bucket).map_err(|_| create_error())?;
        check_key(key)?;
        Ok(Self { bucket: bucket.into(), key: key.into(), version_id })
    }
}
