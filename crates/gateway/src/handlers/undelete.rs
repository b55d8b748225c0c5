//! UndeleteObjects, which is not part of the S3 API.

use std::time::{Duration, UNIX_EPOCH};

use futures::{FutureExt, StreamExt};
use groupstore_http1::{Response, ResponseBody};
use groupstore_object_store::{UndeleteError, UndeleteRequest};
use groupstore_s3_protocol::request_id::{ClientRequestId, find_request_id};
use groupstore_s3_protocol::{S3Error, s3_error};
use serde::Deserialize;
use serde_json::json;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::pipeline::response::{create_json_response, create_typed_response, stream_whitespace};
use crate::pipeline::{Request, RequestError, RequestResult, Service};
use crate::server::DocumentError;

/// An undelete outlasts its admission slot, and runs up to 256 commands at a time.
static UNDELETE_SLOTS: Semaphore = Semaphore::const_new(4);
/// A later result follows `200` and whitespace.
const RESPONSE_DELAY: Duration = Duration::from_millis(500);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct UndeleteDocument {
    prefix: String,
    at: String,
    #[serde(default)]
    dry_run: bool,
    #[serde(default)]
    restore_uncertain: bool,
}

/// Stops if the client disconnects. It can be repeated.
pub async fn undelete_objects(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let UndeleteDocument { prefix, at, dry_run, restore_uncertain } = request.parse_json()?;
    let bucket = request.fetch_bucket(service).await?;
    service.check_prefix_access(request, &bucket, &prefix)?;
    let at = humantime::parse_rfc3339(&at).map_err(|_| {
        s3_error!(InvalidArgument, "at must be a time such as 2027-01-31T12:00:00Z.")
    })?;
    let now = UNIX_EPOCH + Duration::from_millis(service.get_unix_time_ms());
    let refuse = |error: UndeleteError| s3_error!(InvalidArgument, "Refused: {error}.");
    let mut undelete =
        UndeleteRequest::new(&bucket, prefix, at, now.max(at), dry_run).map_err(refuse)?;
    undelete.restores_uncertain = restore_uncertain;
    if let Some(ClientRequestId::Exact(id) | ClientRequestId::Invocation { id, .. }) =
        find_request_id(&request.head, request.caller.proof.as_ref())?
    {
        undelete.set_client_id((request.caller.key.as_ref().map(|key| &key.name), id));
    }
    // The gateway of an earlier attempt may have had another time.
    if at > now && service.objects.find_recorded_counts(&undelete).await?.is_none() {
        return Err(refuse(UndeleteError::FutureTime(at)).into());
    }
    let slot = UNDELETE_SLOTS.try_acquire().map_err(|_| {
        S3Error::create_refusal("undelete_limit", "The gateway is running other undeletes. Retry.")
    })?;
    let objects = service.objects.clone();
    let undelete = async move {
        let _slot = slot;
        objects.undelete_prefix(undelete, |_| {}).await.map_err(RequestError::from)
    };
    // In a task of its own, each call has its own deadline instead of the request's.
    let (task, mut result) = undelete.remote_handle();
    tokio::spawn(task);
    // Over HTTP/1.0, an aborted body of unknown length looks complete.
    if request.head.version == http::Version::HTTP_10 {
        return Ok(create_json_response(&result.await?));
    }
    if let Ok(report) = timeout(RESPONSE_DELAY, &mut result).await {
        return Ok(create_json_response(&report?));
    }
    let mut response = create_typed_response("application/json", ResponseBody::default());
    let document_error = DocumentError::attach_to(&mut response);
    let document = result.map(move |result| match result {
        Ok(report) => json!(report),
        Err(error) => {
            document_error.set_error(&error);
            json!({ "error": error.code().get_name(), "message": error.message() })
        }
    });
    let chunks = stream_whitespace(document.map(|document| Ok(format!("{document}\n").into())));
    *response.body_mut() = ResponseBody::Chunked(chunks.boxed());
    Ok(response)
}
