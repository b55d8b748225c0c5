//! A bucket's versioning state.
//!
//! Invariant: a response states only what every shard has, so a write that follows it obeys it.

use groupstore_controller::catalog::BucketChange;
use groupstore_http1::Response;
use groupstore_s3_protocol::xml::{Children, Element};
use groupstore_s3_protocol::{S3Result, s3_error};
use groupstore_types::Versioning;
use http::StatusCode;

use super::configure_bucket;
use crate::pipeline::response::create_xml_response;
use crate::pipeline::{Request, RequestResult, Service};

const ROOT_NAME: &str = "VersioningConfiguration";

fn parse_configuration(configuration: &mut Children) -> S3Result<Versioning> {
    match configuration.take_text("MfaDelete")?.as_deref() {
        None | Some("Disabled") => {}
        Some("Enabled") => return Err(s3_error!(NotImplemented, "MFA delete is not supported.")),
        Some(_) => return Err(s3_error!(MalformedXML, "MfaDelete must be Enabled or Disabled.")),
    }
    match &*configuration.require_text("Status")? {
        "Enabled" => Ok(Versioning::Enabled),
        "Suspended" => Ok(Versioning::Suspended),
        _ => Err(s3_error!(MalformedXML, "Status must be Enabled or Suspended.")),
    }
}

/// Also finishes a change that was interrupted, or that another request is still installing.
async fn fetch_versioning(service: &Service, request: &Request<'_>) -> RequestResult<Versioning> {
    let bucket = request.fetch_bucket(service).await?;
    service.objects.install_settings(request.context, &service.catalog, &bucket).await?;
    Ok(bucket.settings.versioning)
}

pub async fn get_bucket_versioning(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let status = match fetch_versioning(service, request).await? {
        Versioning::Unversioned => None,
        Versioning::Enabled => Some("Enabled"),
        Versioning::Suspended => Some("Suspended"),
    };
    Ok(create_xml_response(ROOT_NAME, |xml| xml.write_texts("Status", status)))
}

pub async fn put_bucket_versioning(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let root = Element::parse(request.get_document(), &[ROOT_NAME])?;
    let change = BucketChange::SetVersioning(root.read_children(parse_configuration)?);
    let response = configure_bucket(service, request, change, StatusCode::OK).await?;
    fetch_versioning(service, request).await?;
    Ok(response)
}
