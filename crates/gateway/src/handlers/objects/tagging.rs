//! Object tags.

use groupstore_http1::Response;
use groupstore_s3_protocol::attributes::{
    MAX_OBJECT_TAG_COUNT, create_tagging_document, parse_tagging_document,
};
use http::StatusCode;

use super::fetch_row;
use crate::pipeline::response::{convert_document, create_empty_response};
use crate::pipeline::{Request, RequestResult, Service};

pub async fn get_object_tagging(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let tags = fetch_row(service, request).await?.value.attributes.tags;
    Ok(convert_document(create_tagging_document(&tags)))
}

pub async fn put_object_tagging(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let tags = parse_tagging_document(request.get_document(), MAX_OBJECT_TAG_COUNT)?;
    service.objects.set_tags(request.create_write(service)?, tags).await?;
    Ok(Response::default())
}

pub async fn delete_object_tagging(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    service.objects.set_tags(request.create_write(service)?, Vec::new()).await?;
    Ok(create_empty_response(StatusCode::NO_CONTENT))
}
