//! Creating, listing, completing and aborting a multipart upload.

use groupstore_http1::Response;
use groupstore_index::protocol::Rejection;
use groupstore_index::rows::{ObjectSummary, UploadId, UploadSummary};
use groupstore_object_store::{
    ChecksumCipher, CompletedPart, CompletionRequest, CustomerKeyError, GatewayError,
    MAX_PART_NUMBER, PartTarget, Written, check_customer_key,
};
use groupstore_s3_protocol::checksums::{
    ExpectedDigest, check_type_header, insert_scheme, parse_scheme, take_checksum, write_checksum,
    write_object_checksum,
};
use groupstore_s3_protocol::conditions::parse_write_conditions;
use groupstore_s3_protocol::headers::parse_value;
use groupstore_s3_protocol::versions::insert_new_version_id;
use groupstore_s3_protocol::xml::{Children, Element};
use groupstore_s3_protocol::{Query, S3Result, s3_error};
use hex::FromHex;
use http::StatusCode;

use super::extract_attributes;
use crate::handlers::listing::{limit_page_size, write_upload};
use crate::pipeline::response::{
    create_empty_response, create_xml_response, write_etag, write_time,
};
use crate::pipeline::{Request, RequestResult, Service};

const MIN_PART_SIZE: u64 = 5 << 20;

fn parse_upload_id(query: &Query) -> S3Result<UploadId> {
    let id = FromHex::from_hex(query.get_text("uploadId")?);
    id.map(UploadId).map_err(|_| s3_error!(NoSuchUpload, "The upload ID is invalid."))
}

pub fn check_part_number(number: i64) -> S3Result<u16> {
    (u16::try_from(number).ok().filter(|number| (1..=MAX_PART_NUMBER).contains(number)))
        .ok_or_else(|| s3_error!(InvalidArgument, "A part number must be 1 to {MAX_PART_NUMBER}."))
}

pub fn parse_part_target(query: &Query) -> S3Result<PartTarget> {
    let part_number = check_part_number(query.parse_value("partNumber")?.unwrap_or(0))?;
    Ok(PartTarget { part_number, upload_id: parse_upload_id(query)? })
}

pub async fn create_multipart_upload(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let scheme = parse_scheme(&request.head.headers)?;
    let attributes = extract_attributes(&request.head.headers)?;
    let mut write = request.create_write(service)?;
    // minio-go sends the conditions of a large PUT here, and may not repeat them in the completion.
    write.conditions = parse_write_conditions(&request.head.headers)?;
    let upload_id =
        service.objects.create_upload(request.context, write, attributes, scheme).await?;
    let mut response = create_xml_response("InitiateMultipartUploadResult", |xml| {
        xml.write_text("Bucket", &request.head.bucket);
        xml.write_echo("Key", &request.head.key);
        xml.write_text("UploadId", upload_id);
    });
    request.encryption.insert_headers(response.headers_mut());
    if let Some(scheme) = scheme {
        insert_scheme(response.headers_mut(), scheme);
    }
    Ok(response)
}

fn parse_completed_part(part: &mut Children) -> S3Result<CompletedPart> {
    let part_number = check_part_number(part.take_value("PartNumber")?.unwrap_or(0))?;
    let etag = part.take_text("ETag")?.unwrap_or_default();
    let md5 = FromHex::from_hex(etag.trim().trim_matches('"'))
        .map_err(|_| s3_error!(InvalidPart, "Part {part_number} has no valid ETag."))?;
    // Some clients return the elements of ListParts. The ETag already determines the part.
    part.take_text("Size")?;
    part.take_text("LastModified")?;
    let (checksum_algorithm, checksum) = take_checksum(part)?.unzip();
    Ok(CompletedPart { part_number, md5, checksum, checksum_algorithm })
}

fn parse_completed_parts(xml: &[u8]) -> S3Result<Vec<CompletedPart>> {
    let root = Element::parse(xml, &["CompleteMultipartUpload", "CompletedMultipartUpload"])?;
    let parse_element = |part: Element| part.read_children(parse_completed_part);
    let parts: Vec<_> =
        root.read_children(|root| root.take_all("Part").map(parse_element).collect())?;
    if parts.is_empty() {
        return Err(s3_error!(MalformedXML, "Expected at least one part."));
    }
    if !parts.is_sorted_by(|left, right| left.part_number < right.part_number) {
        return Err(s3_error!(InvalidPartOrder, "The part numbers must be strictly ascending."));
    }
    Ok(parts)
}

/// Checks the bucket's blocks, and the customer key and the checksum type that a completion may
/// repeat from its upload. Returns whether the request's headers describe the upload's encryption, if
/// the upload exists.
async fn check_upload(
    service: &Service,
    request: &Request<'_>,
    upload_id: UploadId,
) -> RequestResult<Option<bool>> {
    let upload = match service
        .objects
        .list_parts(request.context, &request.get_object(), upload_id, 0, 0)
        .await
    {
        Ok(stored) => stored.upload,
        // The request may be the retry of a completion.
        Err(GatewayError::Rejected(Rejection::NoSuchUpload)) => return Ok(None),
        Err(error) => return Err(error.into()),
    };
    service.check_upload_blocks(request.get_bucket(), &upload)?;
    let upload = upload.summary;
    check_type_header(&request.head.headers, upload.checksum_scheme)?;
    let has_key = has_upload_key(request, &upload)?;
    // As on AWS, because the response has the object's checksum.
    if !has_key && upload.checksum_scheme.is_some() {
        Err(GatewayError::from(CustomerKeyError::Missing))?;
    }
    Ok(Some(has_key))
}

/// Whether the request's headers describe the encryption of the object that `upload_id` became.
/// `None` if that object is gone.
async fn has_object_key(
    service: &Service,
    request: &Request<'_>,
    upload_id: UploadId,
    written: &Written<ObjectSummary>,
) -> RequestResult<Option<bool>> {
    let object = request.get_object();
    match service.objects.get_version(request.context, &object, written.version_id).await {
        Ok(row) => {
            let key = request.encryption.customer_key.as_ref();
            let row = row.as_object();
            let row = row.filter(|row| row.is_completion_of(upload_id, written.value.digest.etag));
            Ok(row
                .map(|row| check_customer_key(row.value.customer_key_check.as_ref(), key).is_ok()))
        }
        Err(GatewayError::Rejected(_)) => Ok(None),
        Err(error) => Err(error.into()),
    }
}

/// Whether the request has the customer key of `upload`, or both have none. Fails for a wrong key.
/// A checksum describes the plaintext, so no other request gets one.
fn has_upload_key(request: &Request, upload: &UploadSummary) -> Result<bool, GatewayError> {
    let key_check = upload.customer_key_check.as_ref();
    let Some(key) = &request.encryption.customer_key else { return Ok(key_check.is_none()) };
    check_customer_key(key_check, Some(key))?;
    Ok(true)
}

pub async fn complete_multipart_upload(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let head = &request.head;
    let mut expected_digest = ExpectedDigest::parse(&head.headers)?;
    let upload_id = parse_upload_id(&head.query)?;
    let completion = CompletionRequest {
        upload_id,
        parts: parse_completed_parts(request.get_document())?,
        min_part_size: MIN_PART_SIZE,
        expected_size: parse_value(&head.headers, "x-amz-mp-object-size")?,
        checksum_algorithm: expected_digest.algorithm(),
        expected_checksum: expected_digest.take_object_checksum()?,
    };
    let mut write = request.create_write(service)?;
    write.conditions = parse_write_conditions(&head.headers)?;
    let has_key = check_upload(service, request, upload_id).await?;
    let (written, has_customer_key) =
        service.objects.complete_upload(request.context, write, completion).await?;
    let is_encryption_known = match has_key {
        Some(has_key) => has_key,
        None => has_object_key(service, request, upload_id, &written)
            .await?
            .unwrap_or(has_customer_key == request.encryption.customer_key.is_some()),
    };
    let mut response = create_xml_response("CompleteMultipartUploadResult", |xml| {
        xml.write_text("Location", head.format_object_url(request.is_https));
        xml.write_text("Bucket", &head.bucket);
        xml.write_echo("Key", &head.key);
        write_etag(xml, written.value.digest.etag);
        write_object_checksum(xml, &written.value.digest);
    });
    insert_new_version_id(response.headers_mut(), written.version_id);
    if is_encryption_known {
        request.encryption.insert_headers(response.headers_mut());
    }
    Ok(response)
}

pub async fn abort_multipart_upload(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let upload_id = parse_upload_id(&request.head.query)?;
    service
        .objects
        .abort_upload(request.context, request.create_write(service)?, upload_id)
        .await?;
    Ok(create_empty_response(StatusCode::NO_CONTENT))
}

pub async fn list_parts(service: &Service, request: &mut Request<'_>) -> RequestResult<Response> {
    let query = &request.head.query;
    let upload_id = parse_upload_id(query)?;
    let max_parts = limit_page_size(query.parse_value("max-parts")?);
    let marker = query.parse_value::<u64>("part-number-marker")?.unwrap_or(0);
    let marker = marker.min(MAX_PART_NUMBER.into()) as u16;
    let object = request.get_object();
    let mut stored = service
        .objects
        .list_parts(request.context, &object, upload_id, marker + 1, max_parts + 1)
        .await?;
    let shows_checksums = has_upload_key(request, &stored.upload.summary)?;
    let cipher = ChecksumCipher::new(request.encryption.customer_key.as_ref(), &object.key);
    stored.parts.iter_mut().for_each(|part| cipher.unseal_digest(&mut part.summary.digest));
    let parts = &stored.parts[..max_parts.min(stored.parts.len())];
    Ok(create_xml_response("ListPartsResult", |xml| {
        xml.write_text("Bucket", &request.head.bucket);
        xml.write_echo("Key", &object.key);
        write_upload(xml, &stored.upload.summary);
        xml.write_text("PartNumberMarker", marker);
        xml.write_texts("NextPartNumberMarker", parts.last().map(|part| part.part_number));
        xml.write_text("MaxParts", max_parts);
        xml.write_text("IsTruncated", stored.parts.len() > max_parts);
        for part in parts {
            xml.write_element("Part", |xml| {
                xml.write_text("PartNumber", part.part_number);
                write_time(xml, "LastModified", part.summary.modified_unix_ms);
                write_etag(xml, part.summary.digest.etag);
                xml.write_text("Size", part.extent.size);
                let checksum = part.summary.digest.checksum.as_ref();
                write_checksum(xml, checksum.filter(|_| shows_checksums), 0);
            });
        }
    }))
}
