//! Browser uploads: POST with a signed policy.
//!
//! A form does not declare its file's size, so the file is buffered. Invariant: buffering starts
//! after the signature and the policy are verified.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::task::{Poll, ready};

use futures::{Stream, TryFutureExt, stream};
use groupstore_controller::catalog::Permission;
use groupstore_index::rows::{Attributes, BodyDigest};
use http::request::Parts;
use http::{HeaderMap, Method, StatusCode, header};
use multer::{Field, Multipart};
use percent_encoding::utf8_percent_encode;
use s3s::dto::{PostResponse, Tagging};
use s3s::path::S3Path;
use s3s::xml::{Deserialize, Deserializer, Serialize, Serializer};
use s3s::{S3Error, S3Result, s3_error};

use super::acl::{PublicCaller, reject_disabled_acl};
use super::api::Api;
use super::auth::check_access;
use super::body::MAX_BODY_SIZE;
use super::buffer::BodyBuffer;
use super::checksums::ExpectedDigest;
use super::form_policy::FormFields;
use super::headers::{extract_attributes, get_text, parse_header, reject_unsupported};
use super::listing::URL_ENCODED_BYTES;
use super::request_id::scope_request_id;
use super::tagging::parse_tagging;
use super::write::check_key;
use groupstore_http1::{RequestBody, Response, ResponseBody};
use groupstore_object_store::objects::{
    MAX_UNRESERVED_LENGTH, ReadBody, StreamReader, exclude_from_timeout,
};
use groupstore_object_store::operations::{BodySource, WriteRequest};

const MAX_FIELD_BYTES: usize = 20 << 10;
/// What the parser may read without yielding any of the file.
const MAX_UNPARSED_BYTES: usize = 48 << 10;

pub fn is_form(head: &Parts) -> bool {
    let is_form_type = |value: &http::HeaderValue| {
        value.as_bytes().to_ascii_lowercase().starts_with(b"multipart/form-data")
    };
    head.method == Method::POST
        && head.headers.get_all(header::CONTENT_TYPE).iter().any(is_form_type)
}

fn convert_form_error(error: multer::Error) -> S3Error {
    s3_error!(MalformedPOSTRequest, "The form is malformed: {error}")
}

/// `multer` reads for as long as its source is ready. This gives it a block only when it needs one.
#[derive(Default)]
struct ReadLimiter {
    needs_block: AtomicBool,
    /// The bytes that the current step has read.
    step_length: AtomicUsize,
}

impl ReadLimiter {
    fn stream_blocks(&self, mut body: RequestBody) -> impl Stream<Item = io::Result<Vec<u8>>> {
        stream::poll_fn(move |context| {
            if !self.needs_block.load(Relaxed) {
                return Poll::Pending;
            }
            let mut block = Vec::new();
            let length = ready!(body.poll_read(context, &mut block, MAX_UNRESERVED_LENGTH))?;
            self.needs_block.store(false, Relaxed);
            if self.step_length.fetch_add(length, Relaxed) > MAX_UNPARSED_BYTES {
                let message = format!("more than {MAX_UNPARSED_BYTES} bytes precede the file");
                Err(io::Error::other(message))?;
            }
            Poll::Ready((length > 0).then_some(Ok(block)))
        })
    }

    /// Runs one `step` of the parser. No other poll of the parser can read.
    async fn run_step<F: Future>(&self, step: F) -> F::Output {
        let mut step = pin!(step);
        self.step_length.store(0, Relaxed);
        poll_fn(|context| {
            loop {
                let poll = step.as_mut().poll(context);
                if poll.is_ready() || self.needs_block.swap(true, Relaxed) {
                    return poll;
                }
            }
        })
        .await
    }
}

/// Returns the fields and the start of the file. Whatever follows the file is ignored.
async fn read_fields<'a>(form: &mut Multipart<'a>) -> S3Result<(FormFields, Field<'a>)> {
    let (mut fields, mut total_bytes) = (FormFields::default(), 0);
    while let Some(field) = form.next_field().await.map_err(convert_form_error)? {
        let name = field.name().unwrap_or_default().to_ascii_lowercase();
        if name == "file" {
            let file_name = field.file_name().and_then(|path| path.rsplit(['/', '\\']).next());
            let key =
                fields.get_field("key")?.replacen("${filename}", file_name.unwrap_or_default(), 1);
            fields.0.insert("key".into(), key);
            return Ok((fields, field));
        }
        let value = field.text().await.map_err(convert_form_error)?;
        total_bytes += name.len() + value.len();
        if total_bytes > MAX_FIELD_BYTES {
            return Err(s3_error!(
                MaxPostPreDataLengthExceededError,
                "The fields exceed {MAX_FIELD_BYTES} bytes."
            ));
        }
        if fields.0.insert(name, value).is_some() {
            return Err(s3_error!(InvalidArgument, "The form repeats a field."));
        }
    }
    Err(s3_error!(InvalidArgument, "The form has no field named file."))
}

/// Interprets the fields as the headers of a PUT.
fn parse_fields(api: &Api, fields: &FormFields) -> S3Result<(Attributes, ExpectedDigest)> {
    let headers = (fields.0.iter())
        .map(|(name, value)| (if name == "acl" { "x-amz-acl" } else { name }, value))
        .filter(|(name, _)| {
            ["x-amz-", "content-", "cache-", "expires"]
                .iter()
                .any(|prefix| name.starts_with(prefix))
        })
        .map(|(name, value)| parse_header(name, value.as_bytes()))
        .collect::<S3Result<HeaderMap>>()?;
    reject_unsupported(&headers)?;
    reject_disabled_acl(api, &headers)?;
    let mut attributes = extract_attributes(&headers)?;
    if let Some(xml) = fields.find_field("tagging") {
        let xml = super::xml_body::normalize_xml(xml.as_bytes())?;
        let tagging = Tagging::deserialize(&mut Deserializer::new(&xml));
        attributes.tags =
            parse_tagging(tagging.map_err(|error| s3_error!(MalformedXML, "{error}"))?)?;
    }
    Ok((attributes, ExpectedDigest::parse(&headers, None)?))
}

pub async fn post_object(
    api: &Api,
    head: &Parts,
    path: &S3Path,
    body: RequestBody<'_>,
) -> S3Result<Response> {
    let bucket = (path.as_bucket())
        .ok_or_else(|| s3_error!(MethodNotAllowed, "A form must be posted to a bucket."))?;
    let content_type = get_text(&head.headers, "content-type").unwrap_or_default();
    let boundary = multer::parse_boundary(content_type).map_err(convert_form_error)?;
    let limiter = ReadLimiter::default();
    let mut form = Multipart::new(limiter.stream_blocks(body), boundary);
    let (mut fields, mut file) =
        exclude_from_timeout(limiter.run_step(read_fields(&mut form))).await?;
    fields.0.insert("bucket".into(), bucket.into());

    let (key, environment) = (fields.get_field("key")?, api.objects.environment());
    check_key(key)?;
    let (mut access_key, mut sizes) = (String::new(), 0..=u64::MAX);
    if fields.find_field("policy").is_some() {
        let caller = fields.verify_signature(api).await?;
        check_access(caller.is_permitted(Permission::Write, bucket, key))?;
        sizes = fields.check_policy(environment.system.get_unix_time_ms())?;
        access_key.clone_from(&caller.credential.access_key);
    } else {
        PublicCaller { is_authenticated: false }.check_operation(api, bucket, "PutObject").await?;
    }
    let (min_size, max_size) = sizes.into_inner();
    let (attributes, expected) = parse_fields(api, &fields)?;
    let object = api.resolve_object(bucket, key).await?;

    let mut buffer = BodyBuffer::new(&api.objects.buffer_memory, 1);
    let max_size = max_size.min(buffer.get_max_size()).min(MAX_BODY_SIZE);
    while buffer.append_block(limiter.run_step(file.chunk()).map_err(convert_form_error)).await? {
        if buffer.size > max_size {
            return Err(s3_error!(EntityTooLarge, "The file exceeds {max_size} bytes."));
        }
    }
    let size = buffer.size;
    if size < min_size {
        return Err(s3_error!(EntityTooSmall, "The file has fewer than {min_size} bytes."));
    }

    let token = fields.find_field("idempotency-key").map(str::as_bytes);
    let request_id = scope_request_id(token, &access_key, bucket, key, environment);
    let reader = StreamReader::new(stream::iter(buffer.into_blocks().into_iter().map(Ok)));
    let source = BodySource { reader, size, checksum_algorithm: expected.algorithm };
    let write = WriteRequest::new(object, request_id);
    let result = api
        .objects
        .put_object(write, attributes, source, |digest| expected.verify_digest(digest))
        .await;
    api.refuse_if_stale(bucket, result.as_ref().err()).await?;
    create_response(&fields, bucket, key, &result?)
}

fn create_response(
    fields: &FormFields,
    bucket: &str,
    key: &str,
    digest: &BodyDigest,
) -> S3Result<Response> {
    let (etag, encoded_key) =
        (&digest.etag.to_string(), utf8_percent_encode(key, URL_ENCODED_BYTES));
    let (mut location, mut xml) = (format!("/{bucket}/{encoded_key}"), Vec::new());
    let redirect = (fields.find_field("success_action_redirect").or(fields.find_field("redirect")))
        .and_then(|url| url.parse::<http::Uri>().ok().filter(|url| url.scheme().is_some()));
    let status = match (redirect, fields.find_field("success_action_status")) {
        (Some(url), _) => {
            let separator = if url.query().is_some() { '&' } else { '?' };
            location =
                format!("{url}{separator}bucket={bucket}&key={encoded_key}&etag=%22{etag}%22");
            StatusCode::SEE_OTHER
        }
        (None, Some("200")) => StatusCode::OK,
        (None, Some("201")) => {
            let document = PostResponse { location: &location, bucket, key, etag };
            document.serialize(&mut Serializer::new(&mut xml)).map_err(S3Error::internal_error)?;
            StatusCode::CREATED
        }
        _ => StatusCode::NO_CONTENT,
    };
    let response = http::Response::builder().status(status).header(header::LOCATION, location);
    let response = response.header(header::ETAG, format!("\"{etag}\""));
    response
        .header(header::CONTENT_TYPE, "application/xml")
        .body(ResponseBody::Whole(xml.into()))
        .map_err(S3Error::internal_error)
}
