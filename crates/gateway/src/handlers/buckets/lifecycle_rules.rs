//! The XML of lifecycle rules.

use std::collections::BTreeSet;

use groupstore_controller::catalog::{DAY_MS, Expiration, LifecycleRule, NoncurrentExpiration};
use groupstore_runtime::Environment;
use groupstore_s3_protocol::attributes::{MAX_OBJECT_TAG_COUNT, take_tags, write_tags};
use groupstore_s3_protocol::timestamps::parse_iso_date;
use groupstore_s3_protocol::xml::{Children, Element, XmlWriter};
use groupstore_s3_protocol::{S3Result, s3_error};
use groupstore_types::object::ObjectFilter;

use crate::pipeline::response::write_time;

const MAX_RULE_COUNT: usize = 1000;
const MAX_ID_LENGTH: usize = 255;
/// Keeps every expiry within the years that an HTTP date can express.
const MAX_DAYS: u32 = 1_000_000;
const MAX_RETAINED_COUNT: u32 = 100;

fn check_days(days: i64) -> S3Result<u32> {
    (u32::try_from(days).ok().filter(|days| (1..=MAX_DAYS).contains(days)))
        .ok_or_else(|| s3_error!(InvalidArgument, "A number of days must be 1 to {MAX_DAYS}."))
}

fn parse_date(date: &str) -> S3Result<Expiration> {
    (parse_iso_date(date.trim()).map(|seconds| seconds * 1000))
        .filter(|unix_ms| unix_ms % DAY_MS == 0 && unix_ms / DAY_MS <= MAX_DAYS.into())
        .map(|unix_ms| Expiration::Date { unix_ms })
        .ok_or_else(|| s3_error!(InvalidArgument, "Date must be a midnight UTC in ISO 8601."))
}

fn read_expiration(expiration: &mut Children, rule: &mut LifecycleRule) -> S3Result {
    let removes_markers: Option<bool> = expiration.take_value("ExpiredObjectDeleteMarker")?;
    rule.removes_expired_markers = removes_markers == Some(true);
    rule.expiration = match (expiration.take_value("Days")?, expiration.take_text("Date")?) {
        (None, None) if removes_markers.is_some() => None,
        (Some(days), None) if !rule.removes_expired_markers => {
            Some(Expiration::Days(check_days(days)?))
        }
        (None, Some(date)) if !rule.removes_expired_markers => Some(parse_date(&date)?),
        _ => {
            return Err(s3_error!(
                MalformedXML,
                "Expiration needs exactly one of Days, Date and ExpiredObjectDeleteMarker."
            ));
        }
    };
    Ok(())
}

fn parse_noncurrent_expiration(expiration: &mut Children) -> S3Result<NoncurrentExpiration> {
    let days = check_days(expiration.take_value("NoncurrentDays")?.unwrap_or(0))?;
    let retained_count = expiration.take_value("NewerNoncurrentVersions")?.unwrap_or(0);
    if retained_count > MAX_RETAINED_COUNT {
        return Err(s3_error!(
            InvalidArgument,
            "NewerNoncurrentVersions must be at most {MAX_RETAINED_COUNT}."
        ));
    }
    Ok(NoncurrentExpiration { days, retained_count })
}

fn parse_abort_days(abort: &mut Children) -> S3Result<u32> {
    check_days(abort.take_value("DaysAfterInitiation")?.unwrap_or(0))
}

/// Some clients send an empty `Prefix` beside the one that they mean.
fn read_prefix(parent: &mut Children, rule: &mut LifecycleRule) -> S3Result {
    let Some(prefix) = parent.take_text("Prefix")? else { return Ok(()) };
    rule.omits_prefix = false;
    if rule.prefix.is_empty() {
        rule.prefix = prefix;
    } else if !prefix.is_empty() {
        return Err(s3_error!(MalformedXML, "A rule has at most one prefix."));
    }
    Ok(())
}

/// Reads the children of a `Filter` or of its `And`.
fn read_predicates(parent: &mut Children, rule: &mut LifecycleRule) -> S3Result {
    read_prefix(parent, rule)?;
    let filter = ObjectFilter {
        tags: take_tags(parent, MAX_OBJECT_TAG_COUNT)?,
        size_greater_than: parent.take_value("ObjectSizeGreaterThan")?,
        size_less_than: parent.take_value("ObjectSizeLessThan")?,
    };
    if rule.filter == ObjectFilter::default() {
        rule.filter = filter;
    } else if filter != ObjectFilter::default() {
        return Err(s3_error!(MalformedXML, "A filter has tags or sizes both in and beside And."));
    }
    Ok(())
}

fn read_filter(filter: &mut Children, rule: &mut LifecycleRule) -> S3Result {
    rule.has_filter = true;
    read_predicates(filter, rule)?;
    let Some(conjunction) = filter.take_element("And")? else { return Ok(()) };
    rule.has_conjunction = true;
    conjunction.read_children(|conjunction| read_predicates(conjunction, rule))
}

fn check_rule(rule: &LifecycleRule) -> S3Result {
    let ObjectFilter { size_greater_than, size_less_than, .. } = rule.filter;
    let acts_on_versions = rule.expiration.is_some() || rule.noncurrent_expiration.is_some();
    // Delete markers and unfinished uploads have neither tags nor a size.
    let acts_on_others = rule.removes_expired_markers || rule.abort_upload_days.is_some();
    if rule.id.chars().count() > MAX_ID_LENGTH {
        Err(s3_error!(InvalidArgument, "A rule ID has at most {MAX_ID_LENGTH} characters."))
    } else if !rule.has_filter && rule.omits_prefix {
        Err(s3_error!(
            MalformedXML,
            "A rule needs a Filter or a Prefix. An empty one selects the whole bucket."
        ))
    } else if !acts_on_versions && !acts_on_others {
        Err(s3_error!(InvalidRequest, "A rule needs at least one action."))
    } else if acts_on_others && rule.filter != ObjectFilter::default() {
        Err(s3_error!(
            InvalidRequest,
            "A rule with ExpiredObjectDeleteMarker or AbortIncompleteMultipartUpload cannot \
             filter by tag or size."
        ))
    } else if size_greater_than.zip(size_less_than).is_some_and(|(lower, upper)| lower >= upper) {
        Err(s3_error!(InvalidRequest, "ObjectSizeGreaterThan must be below ObjectSizeLessThan."))
    } else {
        Ok(())
    }
}

fn parse_rule(children: &mut Children, environment: &Environment) -> S3Result<LifecycleRule> {
    children.refuse_elements(&["NoncurrentVersionTransition", "Transition"])?;
    let generate_id = || hex::encode(environment.generate_bytes::<16>());
    let mut rule = LifecycleRule {
        id: children.take_text("ID")?.unwrap_or_else(generate_id),
        is_enabled: match &*children.require_text("Status")? {
            "Enabled" => true,
            "Disabled" => false,
            _ => return Err(s3_error!(MalformedXML, "Status must be Enabled or Disabled.")),
        },
        omits_prefix: true,
        ..LifecycleRule::default()
    };
    read_prefix(children, &mut rule)?;
    if let Some(filter) = children.take_element("Filter")? {
        filter.read_children(|filter| read_filter(filter, &mut rule))?;
    }
    if let Some(expiration) = children.take_element("Expiration")? {
        expiration.read_children(|expiration| read_expiration(expiration, &mut rule))?;
    }
    if let Some(expiration) = children.take_element("NoncurrentVersionExpiration")? {
        rule.noncurrent_expiration = Some(expiration.read_children(parse_noncurrent_expiration)?);
    }
    if let Some(abort) = children.take_element("AbortIncompleteMultipartUpload")? {
        rule.abort_upload_days = Some(abort.read_children(parse_abort_days)?);
    }
    check_rule(&rule).map(|()| rule)
}

/// `environment` generates the IDs that are missing.
pub fn parse_rules(xml: &[u8], environment: &Environment) -> S3Result<Vec<LifecycleRule>> {
    let root = Element::parse(xml, &["LifecycleConfiguration", "BucketLifecycleConfiguration"])?;
    let parse_element = |rule: Element| rule.read_children(|rule| parse_rule(rule, environment));
    let rules: Vec<_> =
        root.read_children(|root| root.take_all("Rule").map(parse_element).collect())?;
    if !(1..=MAX_RULE_COUNT).contains(&rules.len()) {
        return Err(s3_error!(MalformedXML, "Expected 1 to {MAX_RULE_COUNT} rules."));
    }
    if rules.iter().map(|rule| &rule.id).collect::<BTreeSet<_>>().len() < rules.len() {
        return Err(s3_error!(InvalidArgument, "Rule IDs must be distinct."));
    }
    Ok(rules)
}

fn write_predicates(xml: &mut XmlWriter, rule: &LifecycleRule) {
    xml.write_texts("Prefix", (!rule.omits_prefix).then_some(&rule.prefix));
    write_tags(xml, &rule.filter.tags);
    xml.write_texts("ObjectSizeGreaterThan", rule.filter.size_greater_than);
    xml.write_texts("ObjectSizeLessThan", rule.filter.size_less_than);
}

pub fn write_rule(xml: &mut XmlWriter, rule: &LifecycleRule) {
    xml.write_text("ID", &rule.id);
    if rule.has_filter {
        xml.write_element("Filter", |xml| match rule.has_conjunction {
            true => xml.write_element("And", |xml| write_predicates(xml, rule)),
            false => write_predicates(xml, rule),
        });
    } else {
        xml.write_text("Prefix", &rule.prefix);
    }
    xml.write_text("Status", if rule.is_enabled { "Enabled" } else { "Disabled" });
    if rule.expiration.is_some() || rule.removes_expired_markers {
        xml.write_element("Expiration", |xml| match rule.expiration {
            Some(Expiration::Days(days)) => xml.write_text("Days", days),
            Some(Expiration::Date { unix_ms }) => write_time(xml, "Date", unix_ms),
            None => xml.write_text("ExpiredObjectDeleteMarker", true),
        });
    }
    if let Some(NoncurrentExpiration { days, retained_count }) = rule.noncurrent_expiration {
        xml.write_element("NoncurrentVersionExpiration", |xml| {
            xml.write_text("NoncurrentDays", days);
            xml.write_texts(
                "NewerNoncurrentVersions",
                (retained_count > 0).then_some(retained_count),
            );
        });
    }
    if let Some(days) = rule.abort_upload_days {
        xml.write_element("AbortIncompleteMultipartUpload", |xml| {
            xml.write_text("DaysAfterInitiation", days);
        });
    }
}
