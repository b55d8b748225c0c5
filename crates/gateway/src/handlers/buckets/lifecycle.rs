//! The operations on lifecycle rules. The object store applies them.

use groupstore_controller::catalog::BucketChange;
use groupstore_http1::Response;
use groupstore_s3_protocol::headers::{format_header_value, get_text};
use groupstore_s3_protocol::timestamps::format_http_date;
use groupstore_s3_protocol::{encode_key, s3_error};
use groupstore_types::object::Tags;
use http::{HeaderMap, HeaderName, StatusCode};

use super::configure_bucket;
use super::lifecycle_rules::{parse_rules, write_rule};
use crate::pipeline::response::create_xml_response;
use crate::pipeline::{Request, RequestResult, Service};

const MINIMUM_SIZE_HEADER: HeaderName =
    HeaderName::from_static("x-amz-transition-default-minimum-object-size");
const DEFAULT_MINIMUM_SIZE: &str = "all_storage_classes_128K";

/// The `x-amz-expiration` header: the earliest expiry that a rule gives the request's object.
pub fn insert_expiration(
    headers: &mut HeaderMap,
    request: &Request,
    size: u64,
    tags: &Tags,
    get_modified_unix_ms: impl Fn() -> u64,
) {
    let first_expiry = (request.get_bucket().lifecycle_rules.iter())
        .filter(|rule| rule.is_enabled && request.head.key.starts_with(&rule.prefix))
        .filter(|rule| rule.filter.matches(size, tags))
        .filter_map(|rule| {
            Some((rule.expiration?.compute_expiry(get_modified_unix_ms()), &rule.id))
        })
        .min();
    let Some((expiry_unix_ms, id)) = first_expiry else { return };
    let date = format_http_date(expiry_unix_ms / 1000);
    let value = format_args!("expiry-date=\"{date}\", rule-id=\"{}\"", encode_key(id));
    headers.insert("x-amz-expiration", format_header_value(value));
}

fn insert_minimum_size(response: &mut Response, minimum_size: Option<&str>) {
    let value = format_header_value(minimum_size.unwrap_or(DEFAULT_MINIMUM_SIZE));
    response.headers_mut().insert(MINIMUM_SIZE_HEADER, value);
}

pub async fn put_bucket_lifecycle(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let rules = parse_rules(request.get_document(), service.objects.environment())?;
    let minimum_size = get_text(&request.head.headers, MINIMUM_SIZE_HEADER);
    if !matches!(minimum_size, None | Some(DEFAULT_MINIMUM_SIZE | "varies_by_storage_class")) {
        Err(s3_error!(InvalidArgument, "The value of {MINIMUM_SIZE_HEADER} is unknown."))?;
    }
    let change = BucketChange::SetTransitionMinimumSize(minimum_size.map(String::from));
    configure_bucket(service, request, change, StatusCode::OK).await?;
    let change = BucketChange::SetLifecycleRules(rules);
    let mut response = configure_bucket(service, request, change, StatusCode::OK).await?;
    insert_minimum_size(&mut response, minimum_size);
    Ok(response)
}

pub async fn delete_bucket_lifecycle(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let change = BucketChange::SetLifecycleRules(Vec::new());
    configure_bucket(service, request, change, StatusCode::NO_CONTENT).await
}

pub async fn get_bucket_lifecycle(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let bucket = request.fetch_bucket(service).await?;
    if bucket.lifecycle_rules.is_empty() {
        Err(s3_error!(NoSuchLifecycleConfiguration, "The bucket has no lifecycle rules."))?;
    }
    let mut response = create_xml_response("LifecycleConfiguration", |xml| {
        for rule in &bucket.lifecycle_rules {
            xml.write_element("Rule", |xml| write_rule(xml, rule));
        }
    });
    insert_minimum_size(&mut response, bucket.settings.transition_minimum_size.as_deref());
    Ok(response)
}
