//! Lifecycle rules. The object store applies them.

use std::collections::BTreeSet;

use groupstore_controller::catalog::{Bucket, BucketChange, DAY_MS, Expiration, LifecycleRule};
use groupstore_http1::Response;
use groupstore_s3_protocol::headers::{format_header_value, get_text};
use groupstore_s3_protocol::timestamps::{format_http_date, parse_iso_date};
use groupstore_s3_protocol::xml::{Children, Element, XmlWriter};
use groupstore_s3_protocol::{S3Result, encode_key, s3_error};
use http::{HeaderMap, HeaderName, StatusCode};

use super::configure_bucket;
use crate::pipeline::response::{create_xml_response, write_time};
use crate::pipeline::{Request, RequestResult, Service};

const MAX_RULE_COUNT: usize = 1000;
const MAX_ID_LENGTH: usize = 255;
/// Keeps every expiry within the years that an HTTP date can express.
const MAX_DAYS: u32 = 1_000_000;
const MINIMUM_SIZE_HEADER: HeaderName =
    HeaderName::from_static("x-amz-transition-default-minimum-object-size");
const DEFAULT_MINIMUM_SIZE: &str = "all_storage_classes_128K";

/// The `x-amz-expiration` header: the earliest expiry that a rule gives `key`.
pub fn insert_expiration(
    headers: &mut HeaderMap,
    bucket: &Bucket,
    key: &str,
    get_modified_unix_ms: impl Fn() -> u64,
) {
    let first_expiry = (bucket.lifecycle_rules.iter())
        .filter(|rule| rule.is_enabled && key.starts_with(&rule.prefix))
        .filter_map(|rule| {
            Some((rule.expiration?.compute_expiry(get_modified_unix_ms()), &rule.id))
        })
        .min();
    let Some((expiry_unix_ms, id)) = first_expiry else { return };
    let date = format_http_date(expiry_unix_ms / 1000);
    let value = format_args!("expiry-date=\"{date}\", rule-id=\"{}\"", encode_key(id));
    headers.insert("x-amz-expiration", format_header_value(value));
}

fn check_days(days: i64) -> S3Result<u32> {
    (u32::try_from(days).ok().filter(|days| (1..=MAX_DAYS).contains(days)))
        .ok_or_else(|| s3_error!(InvalidArgument, "A number of days must be 1 to {MAX_DAYS}."))
}

fn parse_expiration(expiration: &mut Children) -> S3Result<Expiration> {
    if expiration.take_value("ExpiredObjectDeleteMarker")? == Some(true) {
        return Err(s3_error!(NotImplemented, "Versioning is not supported."));
    }
    match (expiration.take_value("Days")?, expiration.take_text("Date")?) {
        (Some(days), None) => check_days(days).map(Expiration::Days),
        (None, Some(date)) => (parse_iso_date(date.trim()).map(|seconds| seconds * 1000))
            .filter(|unix_ms| unix_ms % DAY_MS == 0 && unix_ms / DAY_MS <= MAX_DAYS.into())
            .map(|unix_ms| Expiration::Date { unix_ms })
            .ok_or_else(|| s3_error!(InvalidArgument, "Date must be a midnight UTC in ISO 8601.")),
        _ => Err(s3_error!(MalformedXML, "Expiration needs exactly one of Days and Date.")),
    }
}

fn parse_abort_days(abort: &mut Children) -> S3Result<u32> {
    check_days(abort.take_value("DaysAfterInitiation")?.unwrap_or(0))
}

/// Takes the prefixes of a rule, of its `Filter` and of that filter's `And`.
fn take_prefixes(parent: &mut Children, nested_names: &[&str]) -> S3Result<Vec<String>> {
    parent.refuse_elements(&["ObjectSizeGreaterThan", "ObjectSizeLessThan", "Tag"])?;
    let mut prefixes = Vec::from_iter(parent.take_text("Prefix")?.filter(|x| !x.is_empty()));
    if let [name, deeper_names @ ..] = nested_names
        && let Some(nested) = parent.take_element(name)?
    {
        prefixes.extend(nested.read_children(|nested| take_prefixes(nested, deeper_names))?);
    }
    Ok(prefixes)
}

fn parse_rule(service: &Service, rule: &mut Children) -> S3Result<LifecycleRule> {
    let unsupported = ["NoncurrentVersionExpiration", "NoncurrentVersionTransition", "Transition"];
    rule.refuse_elements(&unsupported)?;
    let has_filter = rule.has_element("Filter");
    let mut prefixes = take_prefixes(rule, &["Filter", "And"])?;
    let status = rule.require_text("Status")?;
    if prefixes.len() > 1 || !["Enabled", "Disabled"].contains(&&*status) {
        return Err(s3_error!(MalformedXML, "A rule has one prefix, and is Enabled or Disabled."));
    }
    let generate_id = || hex::encode(service.objects.environment().generate_bytes::<16>());
    let expiration = rule.take_element("Expiration")?;
    let abort = rule.take_element("AbortIncompleteMultipartUpload")?;
    let rule = LifecycleRule {
        id: rule.take_text("ID")?.unwrap_or_else(generate_id),
        is_enabled: status == "Enabled",
        prefix: prefixes.pop().unwrap_or_default(),
        has_filter,
        expiration: expiration.map(|x| x.read_children(parse_expiration)).transpose()?,
        abort_upload_days: abort.map(|x| x.read_children(parse_abort_days)).transpose()?,
        ..LifecycleRule::default()
    };
    if rule.id.chars().count() > MAX_ID_LENGTH {
        Err(s3_error!(InvalidArgument, "A rule ID has at most {MAX_ID_LENGTH} characters."))
    } else if rule.expiration.is_none() && rule.abort_upload_days.is_none() {
        Err(s3_error!(InvalidRequest, "A rule needs at least one action."))
    } else {
        Ok(rule)
    }
}

fn parse_rules(service: &Service, xml: &[u8]) -> S3Result<Vec<LifecycleRule>> {
    let root = Element::parse(xml, &["LifecycleConfiguration", "BucketLifecycleConfiguration"])?;
    let parse_element = |rule: Element| rule.read_children(|rule| parse_rule(service, rule));
    let rules: Vec<_> = root.read_children(|x| x.take_all("Rule").map(parse_element).collect())?;
    if !(1..=MAX_RULE_COUNT).contains(&rules.len()) {
        return Err(s3_error!(MalformedXML, "Expected 1 to {MAX_RULE_COUNT} rules."));
    }
    if rules.iter().map(|rule| &rule.id).collect::<BTreeSet<_>>().len() < rules.len() {
        return Err(s3_error!(InvalidArgument, "Rule IDs must be distinct."));
    }
    Ok(rules)
}

fn write_rule(xml: &mut XmlWriter, rule: &LifecycleRule) {
    xml.write_text("ID", &rule.id);
    match rule.has_filter {
        true => xml.write_element("Filter", |xml| xml.write_text("Prefix", &rule.prefix)),
        false => xml.write_text("Prefix", &rule.prefix),
    }
    xml.write_text("Status", if rule.is_enabled { "Enabled" } else { "Disabled" });
    if let Some(expiration) = rule.expiration {
        xml.write_element("Expiration", |xml| match expiration {
            Expiration::Days(days) => xml.write_text("Days", days),
            Expiration::Date { unix_ms } => write_time(xml, "Date", unix_ms),
        });
    }
    if let Some(days) = rule.abort_upload_days {
        xml.write_element("AbortIncompleteMultipartUpload", |xml| {
            xml.write_text("DaysAfterInitiation", days);
        });
    }
}

fn insert_minimum_size(response: &mut Response, minimum_size: Option<&str>) {
    let value = format_header_value(minimum_size.unwrap_or(DEFAULT_MINIMUM_SIZE));
    response.headers_mut().insert(MINIMUM_SIZE_HEADER, value);
}

pub async fn put_bucket_lifecycle(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let rules = parse_rules(service, request.get_document())?;
    let minimum_size = get_text(&request.head.headers, MINIMUM_SIZE_HEADER);
    if !matches!(minimum_size, None | Some(DEFAULT_MINIMUM_SIZE | "varies_by_storage_class")) {
        Err(s3_error!(InvalidArgument, "The value of {MINIMUM_SIZE_HEADER} is unknown."))?;
    }
    let settings = &request.fetch_bucket(service).await?.settings;
    if settings.transition_minimum_size.as_deref() != minimum_size {
        let change = BucketChange::SetTransitionMinimumSize(minimum_size.map(String::from));
        configure_bucket(service, request, change, StatusCode::OK).await?;
    }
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
