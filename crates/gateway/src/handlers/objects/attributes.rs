//! GetObjectAttributes.

use groupstore_http1::Response;
use groupstore_index::rows::ObjectValue;
use groupstore_s3_protocol::checksums::{write_checksum, write_object_checksum};
use groupstore_s3_protocol::headers::parse_value;
use groupstore_s3_protocol::xml::XmlWriter;
use groupstore_s3_protocol::{S3Result, s3_error};
use http::{HeaderMap, StatusCode};

use super::read::{check_conditions, insert_last_modified, list_parts};
use super::{add_version_id, fetch_row, unseal_row};
use crate::handlers::listing::limit_page_size;
use crate::pipeline::response::{create_empty_response, create_xml_response};
use crate::pipeline::{Request, RequestResult, Service};

const ATTRIBUTE_NAMES: [&str; 5] =
    ["Checksum", "ETag", "ObjectParts", "ObjectSize", "StorageClass"];

fn parse_attribute_names(headers: &HeaderMap) -> S3Result<Vec<&str>> {
    let values = headers.get_all("x-amz-object-attributes").iter();
    let names = values.flat_map(|value| value.to_str().unwrap_or_default().split(','));
    let names: Vec<_> = names.map(str::trim).collect();
    match !names.is_empty() && names.iter().all(|name| ATTRIBUTE_NAMES.contains(name)) {
        true => Ok(names),
        false => Err(s3_error!(
            InvalidArgument,
            "x-amz-object-attributes must list some of {ATTRIBUTE_NAMES:?}."
        )),
    }
}

fn write_parts(xml: &mut XmlWriter, value: &ObjectValue, marker: usize, max_parts: usize) {
    let parts = list_parts(value);
    let next_marker = parts.len().min(marker.saturating_add(max_parts)).max(marker);
    xml.write_text("PartsCount", parts.len());
    xml.write_text("PartNumberMarker", marker);
    xml.write_text("NextPartNumberMarker", next_marker);
    xml.write_text("MaxParts", max_parts);
    xml.write_text("IsTruncated", next_marker < parts.len());
    for (index, part) in parts.iter().enumerate().skip(marker).take(max_parts) {
        xml.write_element("Part", |xml| {
            xml.write_text("PartNumber", index + 1);
            xml.write_text("Size", part.size);
            write_checksum(xml, part.checksum, 0);
        });
    }
}

pub async fn get_object_attributes(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let headers = &request.head.headers;
    let names = parse_attribute_names(headers)?;
    let marker = parse_value(headers, "x-amz-part-number-marker")?.unwrap_or(0);
    let max_parts = limit_page_size(parse_value(headers, "x-amz-max-parts")?);
    let mut row = fetch_row(service, request).await?;
    unseal_row(request, &mut row)?;
    if !check_conditions(&request.head, &row)? {
        return Ok(create_empty_response(StatusCode::NOT_MODIFIED));
    }
    let digest = &row.value.digest;
    let mut response = create_xml_response("GetObjectAttributesResponse", |xml| {
        // Unlike everywhere else, this ETag has no quotes.
        xml.write_texts("ETag", names.contains(&"ETag").then_some(digest.etag));
        if names.contains(&"Checksum") && digest.checksum.is_some() {
            xml.write_element("Checksum", |xml| write_object_checksum(xml, digest));
        }
        if names.contains(&"ObjectParts") && row.value.multipart.is_some() {
            xml.write_element("ObjectParts", |xml| write_parts(xml, &row.value, marker, max_parts));
        }
        xml.write_texts("StorageClass", names.contains(&"StorageClass").then_some("STANDARD"));
        xml.write_texts("ObjectSize", names.contains(&"ObjectSize").then_some(digest.size));
    });
    insert_last_modified(response.headers_mut(), &row);
    Ok(add_version_id(response, row.get_version_id()))
}
