//! Operations on objects and on multipart uploads.

pub mod attributes;
pub mod copy;
pub mod delete;
pub mod multipart;
pub mod read;
pub mod tagging;
pub mod upload;

use groupstore_http1::Response;
use groupstore_index::protocol::Rejection;
use groupstore_index::rows::{Attributes, DeleteMarker, ObjectRow, VersionRow};
use groupstore_object_store::{
    ChecksumCipher, GatewayError, ReadConditions, WriteRequest, check_customer_key,
};
use groupstore_s3_protocol::attributes::{extract_stored_headers, parse_acl, parse_tagging_header};
use groupstore_s3_protocol::conditions::{
    ConditionHeaders, ConditionSubject, parse_read_conditions,
};
use groupstore_s3_protocol::headers::format_header_value;
use groupstore_s3_protocol::policy::RequestOption;
use groupstore_s3_protocol::timestamps::format_http_date;
use groupstore_s3_protocol::versions::{
    DELETE_MARKER_HEADER, VERSION_ID_HEADER, insert_version_id,
};
use groupstore_s3_protocol::{S3Error, S3Result, s3_error};
use groupstore_types::VersionId;
use http::{HeaderMap, HeaderValue, header};

use crate::pipeline::{Authority, Request, RequestResult, Service, create_denial};

/// Looks up the version that the request names, or else the current one, and finishes the
/// authorization that depends on the result.
pub async fn fetch_row(service: &Service, request: &Request<'_>) -> RequestResult<ObjectRow> {
    let version_id = request.find_version_id()?;
    let result =
        service.objects.get_version(request.context, &request.get_object(), version_id).await;
    let absence_error = match result {
        Ok(VersionRow::Object(row)) => {
            let is_permitted = request.authority != Authority::ObjectAcl
                || request.is_permitted_to_read(row.value.attributes.acl);
            return if is_permitted { Ok(row) } else { Err(create_denial().into()) };
        }
        Ok(VersionRow::DeleteMarker(marker)) => {
            describe_marker(&marker, version_id.is_some()).into()
        }
        Err(error @ GatewayError::Rejected(Rejection::NoSuchKey | Rejection::NoSuchVersion)) => {
            error.into()
        }
        Err(error) => return Err(error.into()),
    };
    // Only a caller who may list the bucket learns which keys are absent.
    match service.authorize_option(request, RequestOption::RevealAbsence) {
        Ok(()) => Err(absence_error),
        Err(_) => Err(create_denial().into()),
    }
}

/// `is_named` tells whether the request has the marker's version ID.
fn describe_marker(marker: &DeleteMarker, is_named: bool) -> S3Error {
    let error = match is_named {
        false => s3_error!(NoSuchKey, "The key's current version is a delete marker."),
        true => {
            let date = format_header_value(format_http_date(marker.modified_unix_ms / 1000));
            s3_error!(MethodNotAllowed, "The version is a delete marker.")
                .with_header(header::ALLOW, HeaderValue::from_static("DELETE"))
                .with_header(header::LAST_MODIFIED, date)
        }
    };
    error
        .with_header(DELETE_MARKER_HEADER, HeaderValue::from_static("true"))
        .with_header(VERSION_ID_HEADER, format_header_value(marker.version.id))
}

/// A mutation of the version that the request names, or else of the current one.
pub fn create_version_write(service: &Service, request: &Request) -> RequestResult<WriteRequest> {
    Ok(WriteRequest { version_id: request.find_version_id()?, ..request.create_write(service)? })
}

pub fn add_version_id(mut response: Response, version_id: Option<VersionId>) -> Response {
    insert_version_id(response.headers_mut(), version_id);
    response
}

/// Unseals the checksums of `row`. Fails unless the request has its customer key, or both have none.
fn unseal_row(request: &Request, row: &mut ObjectRow) -> Result<(), GatewayError> {
    let key = request.encryption.customer_key.as_ref();
    check_customer_key(row.value.customer_key_check.as_ref(), key)?;
    ChecksumCipher::new(key, &request.head.key).unseal_object(&mut row.value);
    Ok(())
}

fn extract_attributes(headers: &HeaderMap) -> S3Result<Attributes> {
    Ok(Attributes {
        headers: extract_stored_headers(headers)?,
        tags: parse_tagging_header(headers)?,
        acl: parse_acl(headers)?,
    })
}

fn parse_conditions(headers: &HeaderMap, subject: ConditionSubject) -> S3Result<ReadConditions> {
    let ConditionHeaders { if_match, if_none_match, if_modified_since, if_unmodified_since } =
        parse_read_conditions(headers, subject)?;
    Ok(ReadConditions { if_match, if_none_match, if_modified_since, if_unmodified_since })
}
