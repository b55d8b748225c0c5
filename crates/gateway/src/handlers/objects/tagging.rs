//! Object tags.

use groupstore_http1::Response;
use groupstore_s3_protocol::attributes::{
    MAX_OBJECT_TAG_COUNT, create_tagging_document, parse_tagging_document,
};
use http::StatusCode;

use super::{add_version_id, create_version_write, fetch_row};
use crate::pipeline::response::{convert_document, create_empty_response};
use crate::pipeline::{Request, RequestResult, Service};

pub async fn get_object_tagging(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let row = fetch_row(service, request).await?;
    let response = convert_document(create_tagging_document(&row.value.attributes.tags));
    Ok(add_version_id(response, row.get_version_id()))
}

pub async fn put_object_tagging(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let tags = parse_tagging_document(request.get_document(), MAX_OBJECT_TAG_COUNT)?;
    let written = service
        .objects
        .set_tags(request.context, create_version_write(service, request)?, tags)
        .await?;
    Ok(add_version_id(Response::default(), written.version_id))
}

pub async fn delete_object_tagging(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let written = service
        .objects
        .set_tags(request.context, create_version_write(service, request)?, Vec::new())
        .await?;
    Ok(add_version_id(create_empty_response(StatusCode::NO_CONTENT), written.version_id))
}
