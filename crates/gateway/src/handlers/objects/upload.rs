//! The operations that receive an object's data: PutObject, PostObject and UploadPart.

use groupstore_http1::Response;
use groupstore_object_store::Written;
use groupstore_s3_protocol::attributes::{MAX_OBJECT_TAG_COUNT, parse_tagging_document};
use groupstore_s3_protocol::checksums::insert_checksum;
use groupstore_s3_protocol::conditions::parse_write_conditions;
use groupstore_s3_protocol::form::FormFields;
use groupstore_s3_protocol::headers::insert_header;
use groupstore_s3_protocol::policy::RequestOption;
use groupstore_s3_protocol::versions::insert_new_version_id;
use groupstore_s3_protocol::xml::Document;
use groupstore_s3_protocol::{S3Result, encode_key};
use groupstore_types::object::RequestSource;
use groupstore_types::object::{BodyDigest, Tags};
use http::{HeaderMap, StatusCode, Uri};

use super::extract_attributes;
use super::multipart::parse_part_target;
use crate::handlers::buckets::lifecycle::insert_expiration;
use crate::pipeline::response::{convert_document, create_empty_response, insert_etag, write_etag};
use crate::pipeline::{Request, RequestResult, Service, Upload};

fn describe_data(headers: &mut HeaderMap, request: &Request, digest: &BodyDigest) {
    request.encryption.insert_headers(headers);
    insert_etag(headers, digest.etag);
    insert_checksum(headers, digest.checksum.as_ref(), digest);
}

fn describe_new_object(
    service: &Service,
    request: &Request,
    written: &Written<BodyDigest>,
    tags: &Tags,
) -> HeaderMap {
    let mut headers = HeaderMap::new();
    describe_data(&mut headers, request, &written.value);
    insert_new_version_id(&mut headers, written.version_id);
    let get_modified_unix_ms = || service.get_unix_time_ms();
    insert_expiration(&mut headers, request, written.value.size, tags, get_modified_unix_ms);
    headers
}

/// Runs between the last byte of an upload and its commit.
async fn verify_upload(
    service: &Service,
    request: &mut Request<'_>,
    digest_verification: S3Result,
) -> RequestResult {
    digest_verification?;
    service.confirm_authorization(request).await
}

pub async fn put_object(service: &Service, request: &mut Request<'_>) -> RequestResult<Response> {
    let Upload { source, expected_digest, .. } = request.open_upload()?;
    let mut write = request.create_write(service)?;
    write.conditions = parse_write_conditions(&request.head.headers)?;
    let attributes = extract_attributes(&request.head.headers)?;
    let tags = attributes.tags.clone();
    let context = request.context;
    let upload = service.objects.put_object(context, write, attributes, source, |digest| {
        verify_upload(service, request, expected_digest.verify_digest(digest))
    });
    let written = upload.await?;
    let mut response = Response::default();
    *response.headers_mut() = describe_new_object(service, request, &written, &tags);
    Ok(response)
}

pub async fn post_object(service: &Service, request: &mut Request<'_>) -> RequestResult<Response> {
    let Upload { source, expected_digest, form_fields } = request.open_upload()?;
    let mut write = request.create_write(service)?;
    write.conditions = parse_write_conditions(&request.head.headers)?;
    write.source = RequestSource::Form;
    let mut attributes = extract_attributes(&request.head.headers)?;
    let tagging = form_fields.find_field("tagging");
    if let Some(xml) = tagging {
        service.authorize_option(request, RequestOption::SetObjectTags)?;
        attributes.tags = parse_tagging_document(xml.as_bytes(), MAX_OBJECT_TAG_COUNT)?;
    }
    let tags = attributes.tags.clone();
    let context = request.context;
    let upload = service.objects.put_object(context, write, attributes, source, |digest| {
        let verification = expected_digest.verify_digest(digest);
        let request = &mut *request;
        async move {
            verify_upload(service, request, verification).await?;
            let option = RequestOption::SetObjectTags;
            tagging.map_or(Ok(()), |_| service.authorize_option(request, option))
        }
    });
    let written = upload.await?;
    let mut response = create_form_response(request, &form_fields, &written.value)?;
    response.headers_mut().extend(describe_new_object(service, request, &written, &tags));
    Ok(response)
}

/// As on AWS, a redirect that is not an absolute URL is ignored.
fn format_redirect(request: &Request, fields: &FormFields, digest: &BodyDigest) -> Option<String> {
    let url = fields.find_field("success_action_redirect").or(fields.find_field("redirect"))?;
    let (url, fragment) = url.split_at(url.find('#').unwrap_or(url.len()));
    let url = url.parse::<Uri>().ok().filter(|url| url.scheme().is_some())?;
    let separator = if url.query().is_some() { '&' } else { '?' };
    let fragment: String = fragment.chars().filter(char::is_ascii_graphic).collect();
    Some(format!(
        "{url}{separator}bucket={}&key={}&etag=%22{}%22{fragment}",
        request.head.bucket,
        encode_key(&request.head.key),
        digest.etag
    ))
}

fn create_form_response(
    request: &Request,
    fields: &FormFields,
    digest: &BodyDigest,
) -> RequestResult<Response> {
    let object_url = request.head.format_object_url(request.is_https);
    let redirect = format_redirect(request, fields, digest);
    let mut response = match (&redirect, fields.find_field("success_action_status")) {
        (Some(_), _) => create_empty_response(StatusCode::SEE_OTHER),
        (None, Some("200")) => create_empty_response(StatusCode::OK),
        (None, Some("201")) => {
            let document = Document::create_without_namespace("PostResponse", |xml| {
                xml.write_text("Location", &object_url);
                xml.write_text("Bucket", &request.head.bucket);
                xml.write_text("Key", &request.head.key);
                write_etag(xml, digest.etag);
            });
            let mut response = convert_document(document);
            *response.status_mut() = StatusCode::CREATED;
            response
        }
        (None, _) => create_empty_response(StatusCode::NO_CONTENT),
    };
    let location = redirect.unwrap_or(object_url);
    insert_header(response.headers_mut(), "location", location.as_bytes())?;
    Ok(response)
}

pub async fn upload_part(service: &Service, request: &mut Request<'_>) -> RequestResult<Response> {
    let part = parse_part_target(&request.head.query)?;
    let Upload { source, expected_digest, .. } = request.open_upload()?;
    let write = request.create_write(service)?;
    let context = request.context;
    let upload = service.objects.upload_part(context, write, part, source, |digest| {
        verify_upload(service, request, expected_digest.verify_digest(digest))
    });
    let summary = upload.await?;
    let mut response = Response::default();
    describe_data(response.headers_mut(), request, &summary.digest);
    Ok(response)
}
