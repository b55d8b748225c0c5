//! Operations on objects and on multipart uploads.

pub mod attributes;
pub mod copy;
pub mod delete;
pub mod multipart;
pub mod read;
pub mod tagging;
pub mod upload;

use groupstore_index::protocol::Rejection;
use groupstore_index::rows::{Attributes, ObjectRow};
use groupstore_object_store::{GatewayError, ReadConditions, check_customer_key, get_deadline};
use groupstore_s3_protocol::S3Result;
use groupstore_s3_protocol::attributes::{extract_stored_headers, parse_acl, parse_tagging_header};
use groupstore_s3_protocol::conditions::{
    ConditionHeaders, ConditionSubject, parse_read_conditions,
};
use http::HeaderMap;

use crate::pipeline::{Authority, Request, RequestResult, Service, create_denial};

/// Looks the request's object up, and finishes the authorization that depends on the result.
pub async fn fetch_row(service: &Service, request: &Request<'_>) -> RequestResult<ObjectRow> {
    let result = service.objects.get_row(&request.get_object(), get_deadline()).await;
    match &result {
        _ if request.authority == Authority::Grant => {}
        Ok(row)
            if request.authority == Authority::ObjectAcl
                && !request.is_permitted_to_read(row.value.attributes.acl) =>
        {
            return Err(create_denial().into());
        }
        // Only a caller who may list the bucket learns which keys are absent.
        Err(GatewayError::Rejected(Rejection::NoSuchKey))
            if !service.is_bucket_listable(request) =>
        {
            return Err(create_denial().into());
        }
        _ => {}
    }
    Ok(result?)
}

/// Fails unless the request has the customer key of `row`, or both have none.
fn check_read_key(request: &Request, row: &ObjectRow) -> Result<(), GatewayError> {
    let key = request.encryption.customer_key.as_ref();
    Ok(check_customer_key(row.value.customer_key_check.as_ref(), key)?)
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
