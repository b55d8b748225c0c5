//! A request's query parameters.

use std::borrow::Cow;

use http::Uri;

pub fn list_parameters(uri: &Uri) -> form_urlencoded::Parse<'_> {
    form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes())
}

pub fn find_parameter<'a>(uri: &'a Uri, expected_name: &str) -> Option<Cow<'a, str>> {
    list_parameters(uri).find(|(name, _)| name == expected_name).map(|(_, value)| value)
}

pub fn has_parameter(uri: &Uri, names: &[&str]) -> bool {
    list_parameters(uri).any(|(name, _)| names.contains(&&*name))
}

/// Returns the path and query of `uri` without the parameters that have one of `names`.
pub fn remove_parameters(uri: &Uri, names: &[&str]) -> Result<Uri, http::uri::InvalidUri> {
    let is_kept = |pair: &&str| {
        form_urlencoded::parse(pair.as_bytes()).all(|(name, _)| !names.contains(&&*name))
    };
    let pairs: Vec<_> = uri.query().unwrap_or_default().split('&').filter(is_kept).collect();
    format!("{}?{}", uri.path(), pairs.join("&")).parse()
}
