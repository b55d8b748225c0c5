//! AWS Signature Version 2, in a header or a presigned URL.

use std::collections::BTreeMap;
use std::sync::Arc;

use groupstore_controller::catalog::AccessKey;
use hmac::{Hmac, Mac};
use http::header;
use http::request::Parts;
use s3s::{S3Result, s3_error};
use sha1::Sha1;
use time::OffsetDateTime;
use time::format_description::well_known::Rfc2822;

use super::{
    check_clock_skew, check_expiry, compute_age_seconds, copy_parameters_to_headers,
    create_mismatch, start_hmac,
};
use crate::s3::api::Api;
use crate::s3::headers::get_text;
use crate::s3::query::list_parameters;

pub(super) const SIGNATURE_PARAMETER: &str = "Signature";
pub(super) const HEADER_PREFIX: &str = "AWS ";
/// The query parameters that are signed, beside those that start with `response-`.
const SUBRESOURCES: &str = "accelerate acl analytics cors defaultObjectAcl delete inventory \
    lifecycle location logging metrics notification object-lock partNumber policy replication \
    requestPayment restore select select-type storageClass tagging torrent uploadId uploads \
    versionId versioning versions website";

pub fn verify_signature(key: &AccessKey, message: &[u8], signature: &str) -> S3Result {
    let signature = base64_simd::STANDARD.decode_to_vec(signature).unwrap_or_default();
    let hmac = start_hmac::<Hmac<Sha1>>(key.credential.secret_key.as_bytes());
    hmac.chain_update(message).verify_slice(&signature).map_err(|_| create_mismatch())
}

pub(super) async fn verify_request(
    api: &Api,
    head: &mut Parts,
    is_presigned: bool,
) -> S3Result<Arc<AccessKey>> {
    if is_presigned {
        copy_parameters_to_headers(head)?;
    }
    let parameters = collect_parameters(head)?;
    let get_header = |name| get_text(&head.headers, name);
    let get_parameter = |name| parameters.get(name).map_or("", String::as_str);
    let (access_key, signature, signed_date);
    if is_presigned {
        [access_key, signature, signed_date] =
            ["AWSAccessKeyId", SIGNATURE_PARAMETER, "Expires"].map(get_parameter);
        check_expiry(api, signed_date.parse().unwrap_or(0))?;
    } else {
        (access_key, signature) = get_header("authorization")
            .and_then(|value| value.strip_prefix(HEADER_PREFIX)?.split_once(':'))
            .ok_or_else(|| s3_error!(InvalidArgument, "The Authorization header is malformed."))?;
        let (amz_date, date) = (get_header("x-amz-date"), get_header("date"));
        signed_date = date.filter(|_| amz_date.is_none()).unwrap_or_default();
        // rclone sends the time zone `UTC`, which RFC 2822 lacks.
        let parse_date =
            |date: &str| OffsetDateTime::parse(&date.replace("UTC", "GMT"), &Rfc2822).ok();
        let time = (amz_date.or(date).and_then(parse_date))
            .ok_or_else(|| s3_error!(AccessDenied, "A valid Date or x-amz-date is required."))?;
        check_clock_skew(compute_age_seconds(api, time.unix_timestamp()).abs())?;
    }
    let key = api.resolve_key(access_key).await?;
    let is_listing =
        head.method == http::Method::GET && api.settings.parse_path(head)?.as_object().is_none();
    let (bucket, path) = (api.settings.find_virtual_bucket(&head.headers), head.uri.path());
    let verify_resource = |resource: String| {
        let message = create_string_to_sign(head, signed_date, &resource, &parameters);
        verify_signature(&key, &message, signature)
    };
    match bucket {
        Some(bucket) => verify_resource(format!("/{bucket}{path}")),
        // botocore sends `/BUCKET` but signs `/BUCKET/`, and other clients sign what they send.
        None if path.rfind('/') == Some(0) => {
            verify_resource(path.into()).or_else(|_| verify_resource(format!("{path}/")))
        }
        None => verify_resource(path.into()),
    }?;
    if is_presigned && is_listing {
        return Err(s3_error!(AccessDenied, "SigV2 does not sign a listing's prefix. Use SigV4."));
    }
    Ok(key)
}

fn is_subresource(name: &str) -> bool {
    SUBRESOURCES.split(' ').any(|subresource| subresource == name)
}

/// Refuses the parameters that would change a request without being signed.
fn collect_parameters(head: &Parts) -> S3Result<BTreeMap<String, String>> {
    let mut parameters = BTreeMap::new();
    for (name, value) in list_parameters(&head.uri).into_owned() {
        if name.eq_ignore_ascii_case("idempotency-key") {
            return Err(s3_error!(
                InvalidRequest,
                "SigV2 does not sign the Idempotency-Key parameter. Use SigV4."
            ));
        }
        // The string to sign has decoded values, so this one could stand for two parameters.
        if is_subresource(&name) && value.contains('&') {
            return Err(s3_error!(InvalidArgument, "SigV2 cannot sign a {name} that contains &."));
        }
        if parameters.insert(name, value).is_some() {
            return Err(s3_error!(InvalidArgument, "SigV2 does not sign a repeated parameter."));
        }
    }
    Ok(parameters)
}

fn create_string_to_sign(
    head: &Parts,
    date: &str,
    resource: &str,
    parameters: &BTreeMap<String, String>,
) -> Vec<u8> {
    let join_values = |name: &str| {
        let values = head.headers.get_all(name).iter().map(|value| value.as_bytes().trim_ascii());
        values.collect::<Vec<_>>().join(&b',')
    };
    let mut lines = vec![
        head.method.as_str().into(),
        join_values("content-md5"),
        join_values(header::CONTENT_TYPE.as_str()),
        date.into(),
    ];
    let names = head.headers.keys().map(|name| name.as_str());
    let mut names: Vec<_> = names.filter(|name| name.starts_with("x-amz-")).collect();
    names.sort_unstable();
    lines.extend(names.iter().map(|name| [name.as_bytes(), &join_values(name)].join(&b':')));
    let is_signed = |name: &str| name.starts_with("response-") || is_subresource(name);
    let subresources: Vec<_> = (parameters.iter().filter(|(name, _)| is_signed(name)))
        .map(
            |(name, value)| if value.is_empty() { name.clone() } else { format!("{name}={value}") },
        )
        .collect();
    let separator = if subresources.is_empty() { "" } else { "?" };
    lines.push([resource, separator, &subresources.join("&")].concat().into());
    lines.join(&b'\n')
}
