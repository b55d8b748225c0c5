//! Bucket CORS rules, preflight requests, and the CORS headers of other responses.

use groupstore_controller::catalog::{BucketChange, CorsRule};
use http::request::Parts;
use http::{HeaderMap, HeaderValue, header};
use s3s::dto::*;
use s3s::{S3Request, S3Response, S3Result, s3_error};

use super::Settings;
use super::api::{Api, Reply};
use super::buckets::configure_bucket;
use super::headers::{get_text, parse_header};
use super::xml_body::verify_xml_checksum;
use groupstore_http1::Response;

const MAX_RULE_COUNT: usize = 100;
const METHODS: [&str; 5] = ["DELETE", "GET", "HEAD", "POST", "PUT"];
const VARYING_HEADERS: HeaderValue = HeaderValue::from_static(
    "Origin, Access-Control-Request-Headers, Access-Control-Request-Method",
);

pub struct CorsRequest {
    bucket: String,
    origin: String,
    method: String,
    /// Lowercase and separated by commas.
    header_names: String,
}

fn is_match(pattern: &str, text: &str) -> bool {
    match pattern.split_once('*') {
        Some((prefix, suffix)) => {
            text.strip_prefix(prefix).is_some_and(|rest| rest.ends_with(suffix))
        }
        None => pattern == text,
    }
}

impl CorsRequest {
    pub fn parse(head: &Parts, settings: &Settings) -> Option<Box<Self>> {
        let get_header = |name| get_text(&head.headers, name);
        Some(Box::new(Self {
            origin: get_text(&head.headers, header::ORIGIN)?.into(),
            bucket: settings.parse_path(head).ok()?.get_bucket_name()?.into(),
            method: get_header("access-control-request-method")
                .unwrap_or(head.method.as_str())
                .into(),
            header_names: get_header("access-control-request-headers")
                .unwrap_or_default()
                .to_lowercase(),
        }))
    }

    fn is_allowed(&self, rule: &CorsRule) -> bool {
        let is_header_allowed = |name: &str| {
            name.is_empty()
                || rule
                    .allowed_headers
                    .iter()
                    .any(|pattern| is_match(&pattern.to_lowercase(), name))
        };
        rule.allowed_origins.iter().any(|pattern| is_match(pattern, &self.origin))
            && rule.allowed_methods.contains(&self.method)
            && self.header_names.split(',').map(str::trim).all(is_header_allowed)
    }

    async fn create_headers(&self, api: &Api) -> S3Result<HeaderMap> {
        let bucket = api.resolve_bucket(&self.bucket).await?;
        let rule = (bucket.cors_rules.iter().find(|rule| self.is_allowed(rule)))
            .ok_or_else(|| s3_error!(AccessDenied, "No CORS rule allows this request."))?;
        let is_any_origin = rule.allowed_origins.iter().any(|pattern| pattern == "*");
        let mut headers = HeaderMap::from_iter([(header::VARY, VARYING_HEADERS)]);
        for (name, value) in [
            ("allow-origin", if is_any_origin { "*" } else { &self.origin }),
            ("allow-credentials", if is_any_origin { "" } else { "true" }),
            ("allow-methods", &rule.allowed_methods.join(", ")),
            ("allow-headers", &self.header_names),
            ("expose-headers", &rule.expose_headers.join(", ")),
            (
                "max-age",
                &rule.max_age_seconds.map(|seconds| seconds.to_string()).unwrap_or_default(),
            ),
        ] {
            if !value.is_empty() {
                headers
                    .extend([parse_header(&format!("access-control-{name}"), value.as_bytes())?]);
            }
        }
        Ok(headers)
    }

    /// Adds nothing unless a rule allows the request, and the browser then hides the response.
    pub async fn add_headers(&self, api: &Api, headers: &mut HeaderMap) {
        headers.extend(self.create_headers(api).await.unwrap_or_default());
    }
}

pub async fn answer_preflight(api: &Api, request: Option<Box<CorsRequest>>) -> S3Result<Response> {
    let request = request.filter(|request| request.method != "OPTIONS").ok_or_else(|| {
        s3_error!(InvalidRequest, "Origin and Access-Control-Request-Method are required.")
    })?;
    let mut response = Response::default();
    *response.headers_mut() = request.create_headers(api).await?;
    Ok(response)
}

fn parse_rule(rule: CORSRule) -> S3Result<CorsRule> {
    let rule = CorsRule {
        id: rule.id,
        allowed_origins: rule.allowed_origins,
        allowed_methods: rule.allowed_methods,
        allowed_headers: rule.allowed_headers.unwrap_or_default(),
        expose_headers: rule.expose_headers.unwrap_or_default(),
        max_age_seconds: rule.max_age_seconds,
    };
    if !rule.allowed_methods.iter().all(|method| METHODS.contains(&method.as_str())) {
        return Err(s3_error!(InvalidRequest, "AllowedMethod must be one of {METHODS:?}."));
    }
    let mut patterns = rule.allowed_origins.iter().chain(&rule.allowed_headers);
    if let Some(pattern) = patterns.find(|pattern| pattern.matches('*').count() > 1) {
        return Err(s3_error!(
            InvalidRequest,
            "The pattern {pattern:?} has more than one wildcard."
        ));
    }
    rule.expose_headers.iter().try_for_each(|name| parse_header(name, b"").map(drop))?;
    Ok(rule)
}

pub async fn put_bucket_cors(
    api: &Api,
    request: &S3Request<PutBucketCorsInput>,
) -> Reply<PutBucketCorsOutput> {
    verify_xml_checksum(request)?;
    let input = &request.input;
    let rules = &input.cors_configuration.cors_rules;
    if rules.len() > MAX_RULE_COUNT {
        return Err(s3_error!(MalformedXML, "Expected at most {MAX_RULE_COUNT} rules."));
    }
    let rules = rules.iter().cloned().map(parse_rule).collect::<S3Result<_>>()?;
    configure_bucket(api, &input.bucket, BucketChange::SetCorsRules(rules)).await
}

pub async fn delete_bucket_cors(
    api: &Api,
    request: &S3Request<DeleteBucketCorsInput>,
) -> Reply<DeleteBucketCorsOutput> {
    configure_bucket(api, &request.input.bucket, BucketChange::SetCorsRules(Vec::new())).await
}

pub async fn get_bucket_cors(
    api: &Api,
    request: &S3Request<GetBucketCorsInput>,
) -> Reply<GetBucketCorsOutput> {
    let bucket = api.fetch_bucket(&request.input.bucket).await?;
    if bucket.cors_rules.is_empty() {
        return Err(s3_error!(NoSuchCORSConfiguration, "The bucket has no CORS rules."));
    }
    let rules = bucket.cors_rules.iter().cloned().map(|rule| CORSRule {
        id: rule.id,
        allowed_origins: rule.allowed_origins,
        allowed_methods: rule.allowed_methods,
        allowed_headers: Some(rule.allowed_headers),
        expose_headers: Some(rule.expose_headers),
        max_age_seconds: rule.max_age_seconds,
    });
    Ok(S3Response::new(GetBucketCorsOutput { cors_rules: Some(rules.collect()) }))
}
