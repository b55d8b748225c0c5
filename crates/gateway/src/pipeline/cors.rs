//! Applies a bucket's CORS rules to a response.

use groupstore_controller::catalog::{Bucket, CorsRule};
use groupstore_s3_protocol::Head;
use groupstore_s3_protocol::headers::{get_text, insert_header};
use http::{HeaderMap, HeaderValue, header};

const VARYING_HEADERS: &str =
    "Origin, Access-Control-Request-Headers, Access-Control-Request-Method";

pub struct CorsRequest {
    origin: String,
    pub method: String,
    /// Lowercase and separated by commas.
    header_names: String,
}

fn matches_pattern(pattern: &str, text: &str) -> bool {
    match pattern.split_once('*') {
        Some((prefix, suffix)) => {
            text.strip_prefix(prefix).is_some_and(|rest| rest.ends_with(suffix))
        }
        None => pattern == text,
    }
}

impl CorsRequest {
    /// Returns `None` without an `Origin` header.
    pub fn parse(head: &Head) -> Option<Box<Self>> {
        let origin = get_text(&head.headers, header::ORIGIN)?;
        let method = get_text(&head.headers, header::ACCESS_CONTROL_REQUEST_METHOD);
        let header_names = get_text(&head.headers, header::ACCESS_CONTROL_REQUEST_HEADERS);
        Some(Box::new(Self {
            origin: origin.into(),
            method: method.unwrap_or(head.method.as_str()).into(),
            header_names: header_names.unwrap_or_default().to_lowercase(),
        }))
    }

    pub fn find_rule<'a>(&self, bucket: &'a Bucket) -> Option<&'a CorsRule> {
        bucket.cors_rules.iter().find(|rule| {
            let is_header_allowed = |name: &str| {
                let mut patterns = rule.allowed_headers.iter();
                name.is_empty() || patterns.any(|x| matches_pattern(&x.to_lowercase(), name))
            };
            rule.allowed_origins.iter().any(|pattern| matches_pattern(pattern, &self.origin))
                && rule.allowed_methods.contains(&self.method)
                && self.header_names.split(',').map(str::trim).all(is_header_allowed)
        })
    }
}

/// Unless a rule allows the request, the browser hides the response from the page.
pub fn insert_headers(bucket: &Bucket, request: Option<&CorsRequest>, headers: &mut HeaderMap) {
    if bucket.cors_rules.is_empty() {
        return;
    }
    // A cache must not answer a request from a page with the response to one without `Origin`.
    let varying_headers = if request.is_some() { VARYING_HEADERS } else { "Origin" };
    headers.insert(header::VARY, HeaderValue::from_static(varying_headers));
    let Some(request) = request else { return };
    let Some(rule) = request.find_rule(bucket) else { return };
    let is_any_origin = rule.allowed_origins.iter().any(|pattern| pattern == "*");
    let max_age = rule.max_age_seconds.map(|seconds| seconds.to_string());
    for (name, value) in [
        ("access-control-allow-origin", if is_any_origin { "*" } else { &request.origin }),
        ("access-control-allow-credentials", if is_any_origin { "" } else { "true" }),
        ("access-control-allow-methods", &rule.allowed_methods.join(", ")),
        ("access-control-allow-headers", &request.header_names),
        ("access-control-expose-headers", &rule.expose_headers.join(", ")),
        ("access-control-max-age", &max_age.unwrap_or_default()),
    ] {
        if !value.is_empty() {
            insert_header(headers, name, value.as_bytes())
                .expect("the value is a header's, or a validated rule's");
        }
    }
}
