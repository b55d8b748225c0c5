//! A bucket's CORS rules, and preflight requests.

use groupstore_controller::catalog::{BucketChange, CorsRule};
use groupstore_http1::Response;
use groupstore_s3_protocol::headers::parse_header;
use groupstore_s3_protocol::xml::{Children, Element};
use groupstore_s3_protocol::{S3Result, s3_error};
use http::StatusCode;

use super::configure_bucket;
use crate::pipeline::response::create_xml_response;
use crate::pipeline::{CorsRequest, Request, RequestResult, Service};

const MAX_RULE_COUNT: usize = 100;
const METHODS: [&str; 5] = ["DELETE", "GET", "HEAD", "POST", "PUT"];

/// The pipeline adds the rule's headers, as it does to every response.
pub async fn answer_preflight(_: &Service, request: &mut Request<'_>) -> RequestResult<Response> {
    let cors_request = CorsRequest::parse(&request.head)
        .filter(|cors_request| cors_request.method != "OPTIONS" && !request.head.bucket.is_empty())
        .ok_or_else(|| {
            s3_error!(
                InvalidRequest,
                "Expected a bucket, Origin and Access-Control-Request-Method."
            )
        })?;
    match cors_request.find_rule(request.get_bucket()) {
        Some(_) => Ok(Response::default()),
        None => Err(s3_error!(AccessDenied, "No CORS rule allows this request."))?,
    }
}

fn parse_rule(rule: &mut Children) -> S3Result<CorsRule> {
    let rule = CorsRule {
        id: rule.take_text("ID")?,
        allowed_origins: rule.take_texts("AllowedOrigin")?,
        allowed_methods: rule.take_texts("AllowedMethod")?,
        allowed_headers: rule.take_texts("AllowedHeader")?,
        expose_headers: rule.take_texts("ExposeHeader")?,
        max_age_seconds: rule.take_value("MaxAgeSeconds")?,
    };
    if rule.allowed_origins.is_empty() || rule.allowed_methods.is_empty() {
        return Err(s3_error!(MalformedXML, "A rule needs an AllowedOrigin and an AllowedMethod."));
    }
    if !rule.allowed_methods.iter().all(|method| METHODS.contains(&method.as_str())) {
        return Err(s3_error!(InvalidRequest, "AllowedMethod must be one of {METHODS:?}."));
    }
    let mut patterns = rule.allowed_origins.iter().chain(&rule.allowed_headers);
    if let Some(pattern) = patterns.find(|pattern| pattern.matches('*').count() > 1) {
        return Err(s3_error!(InvalidRequest, "{pattern:?} has more than one wildcard."));
    }
    rule.expose_headers.iter().try_for_each(|name| parse_header(name, b"").map(drop))?;
    Ok(rule)
}

pub async fn put_bucket_cors(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let rules: Vec<_> = Element::parse(request.get_document(), &["CORSConfiguration"])?
        .read_children(|root| {
            root.take_all("CORSRule").map(|rule| rule.read_children(parse_rule)).collect()
        })?;
    if !(1..=MAX_RULE_COUNT).contains(&rules.len()) {
        Err(s3_error!(MalformedXML, "Expected 1 to {MAX_RULE_COUNT} rules."))?;
    }
    configure_bucket(service, request, BucketChange::SetCorsRules(rules), StatusCode::OK).await
}

pub async fn delete_bucket_cors(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let change = BucketChange::SetCorsRules(Vec::new());
    configure_bucket(service, request, change, StatusCode::NO_CONTENT).await
}

pub async fn get_bucket_cors(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let bucket = request.fetch_bucket(service).await?;
    if bucket.cors_rules.is_empty() {
        Err(s3_error!(NoSuchCORSConfiguration, "The bucket has no CORS rules."))?;
    }
    Ok(create_xml_response("CORSConfiguration", |xml| {
        for rule in &bucket.cors_rules {
            xml.write_element("CORSRule", |xml| {
                xml.write_texts("ID", &rule.id);
                xml.write_texts("AllowedOrigin", &rule.allowed_origins);
                xml.write_texts("AllowedMethod", &rule.allowed_methods);
                xml.write_texts("AllowedHeader", &rule.allowed_headers);
                xml.write_texts("ExposeHeader", &rule.expose_headers);
                xml.write_texts("MaxAgeSeconds", rule.max_age_seconds);
            });
        }
    }))
}
