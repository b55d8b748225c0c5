//! What a client stores beside an object's data: headers, tags and a canned ACL.
//!
//! Stored headers are opaque bytes, whichever operation stores them.

use std::collections::BTreeSet;

use groupstore_types::object::{CannedAcl, Tags};
use http::{HeaderMap, HeaderValue, header};

use crate::headers::{get_text, insert_header, parse_header};
use crate::query::{decode_component, decode_utf8};
use crate::xml::{Children, Document, Element, XmlWriter};
use crate::{Query, S3Result, s3_error};

pub const MAX_OBJECT_TAG_COUNT: usize = 10;
pub const MAX_BUCKET_TAG_COUNT: usize = 50;
const MAX_TAG_KEY_LENGTH: usize = 128;
const MAX_TAG_VALUE_LENGTH: usize = 256;
const METADATA_PREFIX: &str = "x-amz-meta-";
const MAX_METADATA_BYTES: usize = 2 << 10;
const MAX_STORED_HEADER_BYTES: usize = 8 << 10;
pub(crate) const CONTENT_HEADERS: [&str; 6] = [
    "cache-control",
    "content-disposition",
    "content-encoding",
    "content-language",
    "content-type",
    "expires",
];

/// Lowercase names with their values.
pub type StoredHeaders = Vec<(String, Vec<u8>)>;

/// `name` is lowercase.
pub fn is_stored_header(name: &str) -> bool {
    name.starts_with(METADATA_PREFIX) || CONTENT_HEADERS.contains(&name)
}

/// Returns the headers to store, sorted by name so that a retry has the same fingerprint.
pub fn extract_stored_headers(headers: &HeaderMap) -> S3Result<StoredHeaders> {
    let mut stored = Vec::new();
    let mut metadata_bytes = 0;
    let mut total_bytes = 0;
    for (name, value) in headers {
        let mut value = value.as_bytes();
        let without_framing;
        if let Some(metadata_name) = name.as_str().strip_prefix(METADATA_PREFIX) {
            metadata_bytes += metadata_name.len() + value.len();
        } else if !CONTENT_HEADERS.contains(&name.as_str()) {
            continue;
        } else if name == header::CONTENT_ENCODING {
            let codings = value
                .split(|byte| *byte == b',')
                .filter(|coding| coding.trim_ascii() != b"aws-chunked");
            without_framing = codings.collect::<Vec<_>>().join(&b',');
            value = without_framing.trim_ascii();
            if value.is_empty() {
                continue;
            }
        }
        total_bytes += name.as_str().len() + value.len();
        stored.push((name.as_str().to_owned(), value.to_vec()));
    }
    if metadata_bytes > MAX_METADATA_BYTES {
        return Err(s3_error!(
            MetadataTooLarge,
            "User metadata has {metadata_bytes} bytes; the limit is {MAX_METADATA_BYTES}."
        ));
    }
    if total_bytes > MAX_STORED_HEADER_BYTES {
        return Err(s3_error!(
            MetadataTooLarge,
            "Stored headers have {total_bytes} bytes; the limit is {MAX_STORED_HEADER_BYTES}."
        ));
    }
    stored.sort_by(|left, right| left.0.cmp(&right.0));
    Ok(stored)
}

/// Returns the stored headers, as the `response-*` parameters of `query` override them.
pub fn restore_headers(stored: StoredHeaders, query: &Query) -> S3Result<HeaderMap> {
    // The spare capacity is for the other headers of a response.
    let mut headers = HeaderMap::with_capacity(stored.len() + 8);
    for (name, value) in stored {
        let (name, value) = parse_header(&name, &value)?;
        headers.append(name, value);
    }
    headers.entry(header::CONTENT_TYPE).or_insert(HeaderValue::from_static("binary/octet-stream"));
    if has_response_overrides(query) {
        for name in CONTENT_HEADERS {
            if let Some(value) =
                query.find_bytes(|parameter| parameter.strip_prefix("response-") == Some(name))?
            {
                insert_header(&mut headers, name, value)?;
            }
        }
    }
    Ok(headers)
}

pub fn has_response_overrides(query: &Query) -> bool {
    query.list_parameters().iter().any(|parameter| parameter.name.starts_with("response-"))
}

pub fn parse_acl(headers: &HeaderMap) -> S3Result<CannedAcl> {
    match get_text(headers, "x-amz-acl") {
        None | Some("private" | "bucket-owner-full-control" | "bucket-owner-read") => {
            Ok(CannedAcl::Private)
        }
        Some("authenticated-read") => Ok(CannedAcl::AuthenticatedRead),
        Some("public-read") => Ok(CannedAcl::PublicRead),
        Some("public-read-write") => Ok(CannedAcl::PublicReadWrite),
        Some(name) => Err(s3_error!(NotImplemented, "The ACL {name} is not supported.")),
    }
}

fn sort_tags(mut tags: Tags) -> Tags {
    tags.sort();
    tags
}

fn validate_tags(tags: Tags, max_tag_count: usize) -> S3Result<Tags> {
    let keys = BTreeSet::from_iter(tags.iter().map(|(key, _)| key));
    let has_valid_length = |(key, value): &(String, String)| {
        (1..=MAX_TAG_KEY_LENGTH).contains(&key.chars().count())
            && value.chars().count() <= MAX_TAG_VALUE_LENGTH
    };
    if tags.len() > max_tag_count || keys.len() < tags.len() {
        Err(s3_error!(InvalidTag, "Expected at most {max_tag_count} tags, with distinct keys."))
    } else if !tags.iter().all(has_valid_length) {
        Err(s3_error!(
            InvalidTag,
            "A tag's key has 1 to {MAX_TAG_KEY_LENGTH} characters, and its value at most \
             {MAX_TAG_VALUE_LENGTH}."
        ))
    } else {
        Ok(tags)
    }
}

/// Reads `x-amz-tagging`.
pub fn parse_tagging_header(headers: &HeaderMap) -> S3Result<Tags> {
    let Some(value) = headers.get("x-amz-tagging") else { return Ok(Tags::new()) };
    let parse_tag = |pair: &str| {
        let decode = |text| decode_utf8(decode_component(text)).map(String::from);
        let (key, value) = pair.split_once('=').unwrap_or((pair, ""));
        decode(key).zip(decode(value))
    };
    let tags = str::from_utf8(value.as_bytes())
        .ok()
        .and_then(|text| text.split('&').filter(|pair| !pair.is_empty()).map(parse_tag).collect())
        .ok_or_else(|| s3_error!(InvalidTag, "x-amz-tagging is not UTF-8."))?;
    validate_tags(tags, MAX_OBJECT_TAG_COUNT).map(sort_tags)
}

/// Takes the `Tag` children of `parent`, in the order of the document.
pub fn take_tags(parent: &mut Children, max_tag_count: usize) -> S3Result<Tags> {
    let parse_tag = |tag: Element| {
        tag.read_children(|tag| {
            Ok((
                tag.take_text("Key")?.unwrap_or_default(),
                tag.take_text("Value")?.unwrap_or_default(),
            ))
        })
    };
    validate_tags(parent.take_all("Tag").map(parse_tag).collect::<S3Result<_>>()?, max_tag_count)
}

pub fn parse_tag_set(tag_set: Element, max_tag_count: usize) -> S3Result<Tags> {
    tag_set.read_children(|tags| take_tags(tags, max_tag_count)).map(sort_tags)
}

pub fn parse_tagging_document(xml: &[u8], max_tag_count: usize) -> S3Result<Tags> {
    let tag_set =
        Element::parse(xml, &["Tagging"])?.read_children(|root| root.require_element("TagSet"));
    parse_tag_set(tag_set?, max_tag_count)
}

pub fn write_tags(xml: &mut XmlWriter, tags: &Tags) {
    for (key, value) in tags {
        xml.write_element("Tag", |xml| {
            xml.write_text("Key", key);
            xml.write_text("Value", value);
        });
    }
}

pub fn create_tagging_document(tags: &Tags) -> Document {
    Document::create("Tagging", |xml| xml.write_element("TagSet", |xml| write_tags(xml, tags)))
}
