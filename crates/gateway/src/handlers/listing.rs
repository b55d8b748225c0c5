//! ListObjects, ListObjectsV2, ListObjectVersions and ListMultipartUploads.

use base64_simd::URL_SAFE_NO_PAD;
use groupstore_http1::Response;
use groupstore_index::protocol::{ListItem, ListPage, ListQuery};
use groupstore_index::rows::{ObjectSummary, UploadSummary, VersionSummary};
use groupstore_index::{Listable, encode_uploads_start};
use groupstore_s3_protocol::checksums::write_scheme;
use groupstore_s3_protocol::versions::parse_version_id;
use groupstore_s3_protocol::xml::XmlWriter;
use groupstore_s3_protocol::{S3Result, encode_key, s3_error};
use groupstore_types::ObjectKey;
use groupstore_types::object::BodyDigest;

use crate::pipeline::response::{create_xml_response, write_etag, write_owner, write_time};
use crate::pipeline::{Request, RequestResult, Service};

const MAX_PAGE_SIZE: u32 = 1000;

pub fn limit_page_size(requested: Option<u32>) -> usize {
    requested.unwrap_or(MAX_PAGE_SIZE).min(MAX_PAGE_SIZE) as usize
}

/// One page, with the parameters that all listings share.
struct Listing<'a, T> {
    prefix: &'a str,
    delimiter: &'a str,
    is_url_encoded: bool,
    requested_page_size: u32,
    page: ListPage<T>,
}

async fn fetch_listing<'a, T: Listable>(
    service: &Service,
    request: &'a Request<'_>,
    start: Vec<u8>,
    page_size_parameter: &str,
) -> RequestResult<Listing<'a, T>> {
    let query = &request.head.query;
    let prefix = query.get_text("prefix")?;
    let delimiter = query.get_text("delimiter")?;
    let is_url_encoded = match query.get_text("encoding-type")? {
        "" => false,
        "url" => true,
        _ => Err(s3_error!(InvalidArgument, "encoding-type must be url."))?,
    };
    let page_size = query.parse_value(page_size_parameter)?;
    let query = ListQuery::new(request.get_bucket().id, prefix, limit_page_size(page_size));
    let query = ListQuery { delimiter: delimiter.into(), start, ..query };
    let page = service.objects.list_items(request.context, query).await?;
    let requested_page_size = page_size.unwrap_or(MAX_PAGE_SIZE);
    Ok(Listing { prefix, delimiter, is_url_encoded, requested_page_size, page })
}

impl<T> Listing<'_, T> {
    /// The last item, if the page is truncated.
    fn find_continuation(&self) -> Option<&ListItem<T>> {
        self.page.items.last().filter(|_| self.page.is_truncated)
    }

    /// Writes a key, or a part of one, in the encoding that the request asks for.
    fn write_key(&self, xml: &mut XmlWriter, name: &str, key: &str) {
        match self.is_url_encoded {
            true => xml.write_text(name, encode_key(key)),
            false => xml.write_text(name, key),
        }
    }

    fn write_parameters(&self, xml: &mut XmlWriter, page_size_name: &str) {
        self.write_key(xml, "Prefix", self.prefix);
        if !self.delimiter.is_empty() {
            self.write_key(xml, "Delimiter", self.delimiter);
        }
        xml.write_text(page_size_name, self.requested_page_size);
        xml.write_texts("EncodingType", self.is_url_encoded.then_some("url"));
        xml.write_text("IsTruncated", self.find_continuation().is_some());
    }

    /// Writes an element for each entry, and then the common prefixes.
    fn write_items(
        &self,
        xml: &mut XmlWriter,
        get_entry_name: impl Fn(&T) -> &'static str,
        write_summary: impl Fn(&mut XmlWriter, &T),
    ) {
        for item in &self.page.items {
            let Some(summary) = &item.summary else { continue };
            xml.write_element(get_entry_name(summary), |xml| {
                self.write_key(xml, "Key", &item.name);
                write_summary(xml, summary);
            });
        }
        for item in self.page.items.iter().filter(|item| item.summary.is_none()) {
            xml.write_element("CommonPrefixes", |xml| self.write_key(xml, "Prefix", &item.name));
        }
    }
}

fn compute_start_after(marker: &str) -> Vec<u8> {
    if marker.is_empty() { Vec::new() } else { format!("{marker}\0").into() }
}

fn write_content(xml: &mut XmlWriter, digest: &BodyDigest) {
    write_etag(xml, digest.etag);
    write_scheme(xml, digest.get_scheme());
    xml.write_text("Size", digest.size);
    xml.write_text("StorageClass", "STANDARD");
}

fn write_object(xml: &mut XmlWriter, summary: &ObjectSummary, has_owner: bool) {
    write_time(xml, "LastModified", summary.modified_unix_ms);
    write_content(xml, &summary.digest);
    if has_owner {
        xml.write_element("Owner", write_owner);
    }
}

pub async fn list_objects(service: &Service, request: &mut Request<'_>) -> RequestResult<Response> {
    let marker = request.head.query.get_text("marker")?;
    let listing = fetch_listing(service, request, compute_start_after(marker), "max-keys").await?;
    Ok(create_xml_response("ListBucketResult", |xml| {
        xml.write_text("Name", &request.head.bucket);
        listing.write_parameters(xml, "MaxKeys");
        listing.write_key(xml, "Marker", marker);
        if let Some(item) = listing.find_continuation() {
            listing.write_key(xml, "NextMarker", &item.name);
        }
        listing.write_items(xml, |_| "Contents", |xml, summary| write_object(xml, summary, true));
    }))
}

fn decode_continuation_token(token: &str) -> S3Result<Vec<u8>> {
    let start = URL_SAFE_NO_PAD.decode_to_vec(token);
    start.map_err(|_| s3_error!(InvalidArgument, "The continuation token is invalid."))
}

pub async fn list_objects_v2(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let query = &request.head.query;
    let token = query.find_text("continuation-token")?;
    let start_after = query.find_text("start-after")?;
    let has_owner = query.parse_value("fetch-owner")?.unwrap_or(false);
    let start = match token.filter(|token| !token.is_empty()) {
        Some(token) => decode_continuation_token(token)?,
        None => compute_start_after(start_after.unwrap_or_default()),
    };
    let listing = fetch_listing(service, request, start, "max-keys").await?;
    let next_start = listing.find_continuation().map(ListItem::get_successor);
    Ok(create_xml_response("ListBucketResult", |xml| {
        xml.write_text("Name", &request.head.bucket);
        listing.write_parameters(xml, "MaxKeys");
        xml.write_text("KeyCount", listing.page.items.len());
        xml.write_texts("ContinuationToken", token);
        let next_token = next_start.map(|start| URL_SAFE_NO_PAD.encode_to_string(start));
        xml.write_texts("NextContinuationToken", next_token);
        if let Some(key) = start_after {
            listing.write_key(xml, "StartAfter", key);
        }
        listing.write_items(
            xml,
            |_| "Contents",
            |xml, summary| write_object(xml, summary, has_owner),
        );
    }))
}

fn write_version(xml: &mut XmlWriter, summary: &VersionSummary) {
    xml.write_text("VersionId", summary.version.id);
    xml.write_text("IsLatest", summary.is_latest);
    write_time(xml, "LastModified", summary.modified_unix_ms);
    if let Some(digest) = &summary.digest {
        write_content(xml, digest);
    }
    xml.write_element("Owner", write_owner);
}

pub async fn list_object_versions(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let key_marker = request.head.query.get_text("key-marker")?;
    let version_marker = request.head.query.get_text("version-id-marker")?;
    let start = match (key_marker, version_marker) {
        ("", "") => Vec::new(),
        ("", _) => Err(s3_error!(InvalidArgument, "version-id-marker needs a key-marker."))?,
        _ => {
            let version_id = (!version_marker.is_empty()).then_some(version_marker);
            let version_id = version_id.map(parse_version_id).transpose()?;
            let object = ObjectKey { bucket_id: request.get_bucket().id, key: key_marker.into() };
            service.objects.find_versions_start(request.context, &object, version_id).await?
        }
    };
    let listing: Listing<VersionSummary> =
        fetch_listing(service, request, start, "max-keys").await?;
    Ok(create_xml_response("ListVersionsResult", |xml| {
        xml.write_text("Name", &request.head.bucket);
        listing.write_parameters(xml, "MaxKeys");
        listing.write_key(xml, "KeyMarker", key_marker);
        xml.write_text("VersionIdMarker", version_marker);
        if let Some(item) = listing.find_continuation() {
            listing.write_key(xml, "NextKeyMarker", &item.name);
            let version_id = item.summary.as_ref().map(VersionSummary::get_page_marker);
            xml.write_texts("NextVersionIdMarker", version_id);
        }
        let get_entry_name = |summary: &VersionSummary| match summary.digest {
            Some(_) => "Version",
            None => "DeleteMarker",
        };
        listing.write_items(xml, get_entry_name, write_version);
    }))
}

/// Writes what ListParts and ListMultipartUploads both say about an upload.
pub fn write_upload(xml: &mut XmlWriter, upload: &UploadSummary) {
    xml.write_text("UploadId", upload.upload_id);
    xml.write_element("Initiator", write_owner);
    xml.write_element("Owner", write_owner);
    xml.write_text("StorageClass", "STANDARD");
    write_scheme(xml, upload.checksum_scheme);
}

pub async fn list_multipart_uploads(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let key_marker = request.head.query.get_text("key-marker")?;
    let upload_id_marker = request.head.query.get_text("upload-id-marker")?;
    let start = match (key_marker, upload_id_marker) {
        ("", _) => Vec::new(),
        (key, "") => compute_start_after(key),
        (key, upload_id) => encode_uploads_start(key, upload_id),
    };
    let listing: Listing<UploadSummary> =
        fetch_listing(service, request, start, "max-uploads").await?;
    Ok(create_xml_response("ListMultipartUploadsResult", |xml| {
        xml.write_text("Bucket", &request.head.bucket);
        listing.write_parameters(xml, "MaxUploads");
        listing.write_key(xml, "KeyMarker", key_marker);
        xml.write_text("UploadIdMarker", upload_id_marker);
        if let Some(item) = listing.find_continuation() {
            listing.write_key(xml, "NextKeyMarker", &item.name);
            xml.write_texts(
                "NextUploadIdMarker",
                item.summary.as_ref().map(|upload| upload.upload_id),
            );
        }
        listing.write_items(
            xml,
            |_| "Upload",
            |xml, upload| {
                write_upload(xml, upload);
                write_time(xml, "Initiated", upload.created_unix_ms);
            },
        );
    }))
}
