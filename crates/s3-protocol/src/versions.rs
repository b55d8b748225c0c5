//! Version IDs in requests and responses.

use groupstore_types::VersionId;
use http::{HeaderMap, HeaderName, HeaderValue};

use crate::headers::format_header_value;
use crate::{Operation, Query, S3Result, s3_error};

pub const VERSION_ID_HEADER: HeaderName = HeaderName::from_static("x-amz-version-id");
pub const DELETE_MARKER_HEADER: HeaderName = HeaderName::from_static("x-amz-delete-marker");

pub fn parse_version_id(text: &str) -> S3Result<VersionId> {
    text.parse().map_err(|error| s3_error!(InvalidArgument, "{text:?} is invalid: {error}."))
}

/// Reads the parameter `versionId`. An operation that takes none tolerates only `null`.
pub fn find_version_id(operation: Operation, query: &Query) -> S3Result<Option<VersionId>> {
    match query.find_text("versionId")?.map(parse_version_id).transpose()? {
        version_id if operation.get_version_action().is_some() => Ok(version_id),
        None | Some(VersionId::Null) => Ok(None),
        Some(_) => Err(s3_error!(InvalidArgument, "{operation} takes no versionId.")),
    }
}

/// Names the version that a request read, changed or deleted.
pub fn insert_version_id(headers: &mut HeaderMap, version_id: Option<VersionId>) {
    if let Some(version_id) = version_id {
        headers.insert(VERSION_ID_HEADER, format_header_value(version_id));
    }
}

/// Names the version that a request created. As on AWS, a new null version gets no header.
pub fn insert_new_version_id(headers: &mut HeaderMap, version_id: Option<VersionId>) {
    insert_version_id(headers, version_id.filter(|version_id| *version_id != VersionId::Null));
}

pub fn insert_source_version_id(headers: &mut HeaderMap, version_id: Option<VersionId>) {
    if let Some(version_id) = version_id {
        headers.insert("x-amz-copy-source-version-id", format_header_value(version_id));
    }
}

pub fn insert_delete_marker(headers: &mut HeaderMap) {
    headers.insert(DELETE_MARKER_HEADER, HeaderValue::from_static("true"));
}
