//! Version IDs in requests and responses.

use crate::{S3Result, s3_error};

/// Every object has the one version `null`.
pub fn check_version_id(version_id: Option<&str>) -> S3Result {
    match version_id {
        None | Some("null") => Ok(()),
        Some(_) => Err(s3_error!(NotImplemented, "Versioning is not supported.")),
    }
}
