//! Builds responses.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt, stream};
use groupstore_http1::{Response, ResponseBody};
use groupstore_runtime::TraceId;
use groupstore_s3_protocol::headers::format_header_value;
use groupstore_s3_protocol::timestamps::format_iso_date;
use groupstore_s3_protocol::xml::{Document, XmlWriter};
use groupstore_s3_protocol::{OWNER_ID, S3Error};
use groupstore_types::object::ETag;
use http::{HeaderMap, HeaderValue, StatusCode, header};
use tokio::time::timeout;

use super::RequestResult;
use crate::server::{BodyError, RequestRecord};

const KEEP_ALIVE_INTERVAL: Duration = Duration::from_millis(500);

pub fn create_empty_response(status: StatusCode) -> Response {
    let mut response = Response::default();
    *response.status_mut() = status;
    response
}

pub fn create_typed_response(content_type: &'static str, body: ResponseBody) -> Response {
    let mut response = Response::new(body);
    response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}

pub fn convert_document(document: Document) -> Response {
    create_typed_response("application/xml", ResponseBody::Whole(document.into_bytes()))
}

pub fn create_xml_response(
    root_name: &str,
    write_content: impl FnOnce(&mut XmlWriter),
) -> Response {
    convert_document(Document::create(root_name, write_content))
}

pub fn create_error_response(error: S3Error, record: &mut RequestRecord) -> Response {
    record.error_code = Some(error.code().get_name());
    record.refusal_reason = error.refusal_reason();
    let mut response = convert_document(error.create_document(record.request_id));
    *response.status_mut() = error.code().get_status();
    response.headers_mut().extend(error.into_headers());
    response
}

/// The result of an operation that may outlast the head of its response.
pub struct LateResult {
    pub document: Document,
    pub headers: HeaderMap,
}

impl LateResult {
    pub fn into_response(self) -> Response {
        let mut response = convert_document(self.document);
        response.headers_mut().extend(self.headers);
        response
    }
}

/// Answers with the result of `operation`, whose document has `root_name`. If `early_headers`
/// resolves first, sends `200`, those headers, the start tag and whitespace, so that the client keeps
/// waiting. A later failure, or a result with other headers, aborts the response, because some clients
/// take an `Error` document for a success, and then delete a copy's source. The unclosed tag shows the
/// failure even where a proxy completes the response.
pub async fn answer_with_keep_alive(
    request_id: TraceId,
    early_headers: impl Future<Output = Option<HeaderMap>>,
    root_name: &str,
    operation: impl Future<Output = RequestResult<LateResult>> + Send + 'static,
) -> RequestResult<Response> {
    let mut operation = Box::pin(operation);
    let headers = tokio::select! {
        biased;
        result = &mut operation => return Ok(result?.into_response()),
        Some(headers) = early_headers => headers,
    };
    let sent_headers = headers.clone();
    let opening = Document::format_opening(root_name);
    let opening_length = opening.len();
    let operation = operation.map(move |result| match result {
        Ok(result) if result.headers != sent_headers => {
            let message = "The result has other version IDs than the head of its response. Retry.";
            Err(BodyError::from(&S3Error::create_refusal("version_changed", message)).into())
        }
        Ok(result) => Ok(result.document.into_bytes().slice(opening_length..)),
        Err(error) => Err(BodyError::from(&*error).into()),
    });
    let remainder = stream_whitespace(TraceId::enter_scope(Some(request_id), operation));
    let chunks = stream::iter([Ok(opening)]).chain(remainder);
    let mut response =
        create_typed_response("application/xml", ResponseBody::Chunked(chunks.boxed()));
    response.headers_mut().extend(headers);
    Ok(response)
}

/// Yields whitespace until `document` is ready, and then the document.
pub fn stream_whitespace(
    document: impl Future<Output = io::Result<Bytes>>,
) -> impl Stream<Item = io::Result<Bytes>> {
    stream::unfold(Some(Box::pin(document)), |document| async move {
        let mut document = document?;
        Some(match timeout(KEEP_ALIVE_INTERVAL, &mut document).await {
            Ok(bytes) => (bytes, None),
            Err(_) => (Ok(Bytes::from_static(b" ")), Some(document)),
        })
    })
}

pub fn create_json_response(value: &impl serde::Serialize) -> Response {
    let text = serde_json::to_string(value).expect("the keys are strings") + "\n";
    create_typed_response("application/json", ResponseBody::Whole(text.into()))
}

pub fn insert_etag(headers: &mut HeaderMap, etag: ETag) {
    headers.insert(header::ETAG, format_header_value(format_args!("\"{etag}\"")));
}

pub fn write_etag(xml: &mut XmlWriter, etag: ETag) {
    xml.write_text("ETag", format_args!("\"{etag}\""));
}

/// Drops the milliseconds, so that documents agree with `Last-Modified` headers.
pub fn write_time(xml: &mut XmlWriter, name: &str, unix_ms: u64) {
    xml.write_text(name, format_iso_date(unix_ms / 1000));
}

/// Writes the content of an `Owner`, an `Initiator` or a `Grantee`.
pub fn write_owner(xml: &mut XmlWriter) {
    xml.write_text("ID", OWNER_ID);
    xml.write_text("DisplayName", OWNER_ID);
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn only_a_late_failure_follows_a_200() {
    let answer_after = |seconds| {
        let operation = async move {
            tokio::time::sleep(Duration::from_secs(seconds)).await;
            Err(S3Error::create_refusal("test", "Retry.").into())
        };
        let request_id = TraceId(std::num::NonZeroU64::MIN);
        answer_with_keep_alive(
            request_id,
            tokio::time::sleep(Duration::from_millis(1600)).map(|()| Some(HeaderMap::new())),
            "Result",
            operation,
        )
    };
    assert!(answer_after(1).await.is_err());
    let ResponseBody::Chunked(chunks) = answer_after(5).await.unwrap().into_body() else {
        panic!("a late response has no length");
    };
    let mut chunks: Vec<_> = chunks.collect().await;
    let error = BodyError::from_io_error(&chunks.pop().unwrap().unwrap_err());
    assert_eq!(error.unwrap().refusal_reason, Some("test"));
    let chunks: Vec<_> = chunks.into_iter().map(Result::unwrap).collect();
    let complete = Document::create("Result", |_| {}).into_bytes();
    assert_eq!(
        chunks.concat(),
        [complete.strip_suffix(b"</Result>").unwrap(), &[b' '; 6]].concat()
    );
}
