//! A bucket's versioning state.

use groupstore_http1::Response;
use groupstore_s3_protocol::s3_error;

use crate::pipeline::{Request, RequestResult, Service};
use crate::pipeline::response::create_xml_response;

/// Reports that versioning was never enabled.
pub async fn get_bucket_versioning(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    request.fetch_bucket(service).await?;
    Ok(create_xml_response("VersioningConfiguration", |_| {}))
}

pub async fn put_bucket_versioning(_: &Service, _: &mut Request<'_>) -> RequestResult<Response> {
    Err(s3_error!(NotImplemented, "Versioning is not supported.").into())
}
