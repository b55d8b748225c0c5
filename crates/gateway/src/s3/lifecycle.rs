//! Lifecycle rules. The housekeeper applies them.

use std::collections::BTreeSet;

use groupstore_controller::catalog::{self, Bucket, BucketChange, DAY_MS, Expiration};
use http::HeaderMap;
use percent_encoding::utf8_percent_encode;
use s3s::dto::*;
use s3s::{S3Request, S3Response, S3Result, s3_error};

use super::api::{Api, Reply};
use super::buckets::configure_bucket;
use super::listing::URL_ENCODED_BYTES;
use super::response::{
    convert_system_time, convert_timestamp, convert_unix_seconds, format_header_value,
};
use super::xml_body::verify_xml_checksum;

const MAX_RULE_COUNT: usize = 1000;
const MAX_ID_LENGTH: usize = 255;
/// Keeps every expiry within the years that an HTTP date can express.
const MAX_DAYS: i32 = 1_000_000;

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
    let date = httpdate::fmt_http_date(convert_system_time(expiry_unix_ms));
    let id = utf8_percent_encode(id, URL_ENCODED_BYTES);
    let value = format_header_value(format_args!("expiry-date=\"{date}\", rule-id=\"{id}\""));
    headers.insert(s3s::header::X_AMZ_EXPIRATION, value);
}

fn parse_days(days: i32) -> S3Result<u32> {
    match days {
        1..=MAX_DAYS => Ok(days as u32),
        _ => Err(s3_error!(InvalidArgument, "A number of days must be 1 to {MAX_DAYS}.")),
    }
}

fn parse_expiration(expiration: &LifecycleExpiration) -> S3Result<Expiration> {
    match (expiration.days, expiration.date.as_ref().map(|date| convert_unix_seconds(date) * 1000))
    {
        _ if expiration.expired_object_delete_marker == Some(true) => {
            Err(s3_error!(NotImplemented, "Versioning is not supported."))
        }
        (Some(days), None) => parse_days(days).map(Expiration::Days),
        (None, Some(unix_ms)) if unix_ms % DAY_MS == 0 && unix_ms / DAY_MS <= MAX_DAYS as u64 => {
            Ok(Expiration::Date { unix_ms })
        }
        (None, Some(_)) => Err(s3_error!(InvalidArgument, "Date must be a midnight UTC.")),
        _ => Err(s3_error!(MalformedXML, "Expiration needs exactly one of Days and Date.")),
    }
}

fn parse_rule(api: &Api, rule: &LifecycleRule) -> S3Result<catalog::LifecycleRule> {
    let mut filter = rule.filter.clone().unwrap_or_default();
    let mut conjunction = filter.and.take().unwrap_or_default();
    let prefixes = [rule.prefix.clone(), filter.prefix.take(), conjunction.prefix.take()];
    if (filter, conjunction) != Default::default()
        || rule.transitions.is_some()
        || rule.noncurrent_version_transitions.is_some()
        || rule.noncurrent_version_expiration.is_some()
    {
        return Err(s3_error!(
            NotImplemented,
            "A rule can only expire objects and uploads by prefix."
        ));
    }
    let mut prefixes = prefixes.into_iter().flatten().filter(|prefix| !prefix.is_empty());
    let prefix = prefixes.next().unwrap_or_default();
    if prefixes.next().is_some() || !["Enabled", "Disabled"].contains(&rule.status.as_str()) {
        return Err(s3_error!(MalformedXML, "A rule has one prefix, and is Enabled or Disabled."));
    }
    let generate_id = || hex::encode(api.objects.environment().generate_bytes::<16>());
    let abort = rule.abort_incomplete_multipart_upload.as_ref();
    let rule = catalog::LifecycleRule {
        id: rule.id.clone().unwrap_or_else(generate_id),
        is_enabled: rule.status.as_str() == "Enabled",
        prefix,
        has_filter: rule.filter.is_some(),
        expiration: rule.expiration.as_ref().map(parse_expiration).transpose()?,
        abort_upload_days: abort
            .and_then(|abort| abort.days_after_initiation)
            .map(parse_days)
            .transpose()?,
    };
    if rule.id.chars().count() > MAX_ID_LENGTH {
        Err(s3_error!(InvalidArgument, "A rule ID has at most {MAX_ID_LENGTH} characters."))
    } else if rule.expiration.is_none() && rule.abort_upload_days.is_none() {
        Err(s3_error!(InvalidRequest, "A rule needs at least one action."))
    } else {
        Ok(rule)
    }
}

fn describe_rule(rule: &catalog::LifecycleRule) -> LifecycleRule {
    let prefix = Some(rule.prefix.clone());
    let describe_expiration = |expiration| {
        let (days, date) = match expiration {
            Expiration::Days(days) => (Some(days as i32), None),
            Expiration::Date { unix_ms } => (None, Some(convert_timestamp(unix_ms))),
        };
        LifecycleExpiration { days, date, expired_object_delete_marker: None }
    };
    LifecycleRule {
        id: Some(rule.id.clone()),
        status: ExpirationStatus::from_static(if rule.is_enabled { "Enabled" } else { "Disabled" }),
        prefix: prefix.clone().filter(|_| !rule.has_filter),
        filter: rule.has_filter.then(|| LifecycleRuleFilter { prefix, ..Default::default() }),
        expiration: rule.expiration.map(describe_expiration),
        abort_incomplete_multipart_upload: (rule.abort_upload_days).map(|days| {
            AbortIncompleteMultipartUpload { days_after_initiation: Some(days as i32) }
        }),
        noncurrent_version_expiration: None,
        noncurrent_version_transitions: None,
        transitions: None,
    }
}

pub async fn put_bucket_lifecycle_configuration(
    api: &Api,
    request: &S3Request<PutBucketLifecycleConfigurationInput>,
) -> Reply<PutBucketLifecycleConfigurationOutput> {
    verify_xml_checksum(request)?;
    let input = &request.input;
    let rules = input.lifecycle_configuration.iter().flat_map(|configuration| &configuration.rules);
    let rules = rules.map(|rule| parse_rule(api, rule)).collect::<S3Result<Vec<_>>>()?;
    if !(1..=MAX_RULE_COUNT).contains(&rules.len()) {
        return Err(s3_error!(MalformedXML, "Expected 1 to {MAX_RULE_COUNT} rules."));
    }
    if rules.iter().map(|rule| &rule.id).collect::<BTreeSet<_>>().len() < rules.len() {
        return Err(s3_error!(InvalidArgument, "Rule IDs must be distinct."));
    }
    configure_bucket(api, &input.bucket, BucketChange::SetLifecycleRules(rules)).await
}

pub async fn delete_bucket_lifecycle(
    api: &Api,
    request: &S3Request<DeleteBucketLifecycleInput>,
) -> Reply<DeleteBucketLifecycleOutput> {
    configure_bucket(api, &request.input.bucket, BucketChange::SetLifecycleRules(Vec::new())).await
}

pub async fn get_bucket_lifecycle_configuration(
    api: &Api,
    request: &S3Request<GetBucketLifecycleConfigurationInput>,
) -> Reply<GetBucketLifecycleConfigurationOutput> {
    let bucket = api.fetch_bucket(&request.input.bucket).await?;
    if bucket.lifecycle_rules.is_empty() {
        return Err(s3_error!(NoSuchLifecycleConfiguration, "The bucket has no lifecycle rules."));
    }
    let rules = Some(bucket.lifecycle_rules.iter().map(describe_rule).collect());
    Ok(S3Response::new(GetBucketLifecycleConfigurationOutput { rules, ..Default::default() }))
}
