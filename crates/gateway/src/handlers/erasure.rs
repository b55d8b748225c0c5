//! EraseObjects and GetErasure, which are not part of the S3 API.

use std::time::Duration;

use groupstore_controller::erasures::{
    self, MAX_DEADLINE, MAX_PENDING_PREFIX_COUNT, MAX_REMOVING_COUNT, Removal,
};
use groupstore_erasure::receipt::Receipt;
use groupstore_erasure::{DEFAULT_DELIVERY_TIMEOUT, ErasureClient};
use groupstore_http1::Response;
use groupstore_index::erasure::{ErasureId, PrefixSet};
use groupstore_object_store::{GatewayError, RequestContext, compute_digest};
use groupstore_s3_protocol::request_id::{ClientRequestId, find_request_id};
use groupstore_s3_protocol::{S3Error, s3_error};
use http::StatusCode;
use serde::Deserialize;
use tokio::time::Instant;

use crate::pipeline::response::create_json_response;
use crate::pipeline::{Request, RequestResult, Service};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct EraseDocument {
    #[serde(default)]
    prefixes: Vec<String>,
    #[serde(default)]
    whole_bucket: bool,
    deadline_seconds: Option<u64>,
}

fn create_client(
    service: &Service,
    context: &RequestContext,
) -> ErasureClient<impl Fn() -> Instant> {
    let get_deadline = || context.get_deadline();
    ErasureClient { controller: service.catalog.controller().clone(), get_deadline }
}

fn parse_prefixes(mut prefixes: Vec<String>, is_whole_bucket: bool) -> RequestResult<PrefixSet> {
    if prefixes.is_empty() != is_whole_bucket || prefixes.iter().any(String::is_empty) {
        Err(s3_error!(InvalidArgument, "Give either nonempty prefixes, or whole_bucket."))?;
    }
    prefixes.extend(is_whole_bucket.then(String::new));
    Ok(PrefixSet::new(prefixes).map_err(|error| s3_error!(InvalidArgument, "Refused: {error}."))?)
}

/// An early deadline makes every index node rewrite its files, so only an administrator may set one.
fn parse_deadline(
    service: &Service,
    request: &Request,
    seconds: Option<u64>,
) -> RequestResult<Duration> {
    let default_deadline = service.settings.erasure_deadline;
    let deadline = seconds.map_or(default_deadline, Duration::from_secs);
    if deadline > MAX_DEADLINE {
        Err(s3_error!(InvalidArgument, "deadline_seconds exceeds {}.", MAX_DEADLINE.as_secs()))?;
    } else if deadline < default_deadline && !request.caller.is_admin() {
        let min_seconds = default_deadline.as_secs();
        Err(s3_error!(AccessDenied, "deadline_seconds below {min_seconds} needs an admin key."))?;
    }
    Ok(deadline)
}

/// A retry gets the ID of its first attempt, and so does not remove what was written since.
///
/// The ID outlasts rotations of the cluster secret and the access key, and the bucket's re-creation.
/// An erasure of format 4 keeps its ID, which does not.
async fn resolve_erasure_id(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<ErasureId> {
    let Some(ClientRequestId::Exact(id) | ClientRequestId::Invocation { id, .. }) =
        find_request_id(&request.head, request.caller.proof.as_ref())?
    else {
        return Ok(ErasureId(service.objects.environment().generate_bytes()));
    };
    let secret = service.catalog.controller().rpc_client().secret();
    let truncate = |digest: [u8; 32]| ErasureId(*digest.first_chunk().expect("an ID has 16 bytes"));
    let access_key = request.caller.get_access_key();
    let scope: [u8; 32] =
        compute_digest(&(access_key, request.get_bucket().id, &id, request.get_document()));
    let format_4_id = truncate(secret.derive_erasure_id(&scope));
    let erasure = create_client(service, request.context).fetch_erasure(format_4_id).await;
    if erasure.map_err(GatewayError::from)?.is_some() {
        return Ok(format_4_id);
    }
    let key_name = request.caller.key.as_ref().map(|key| &key.name);
    let scope: [u8; 32] =
        compute_digest(&(key_name, &request.get_bucket().name, id, request.get_document()));
    Ok(truncate(secret.derive_stable_erasure_id(&scope)))
}

/// Records all prefixes or none.
pub async fn erase_objects(
    service: &Service,
    request: &mut Request<'_>,
) -> RequestResult<Response> {
    let EraseDocument { prefixes, whole_bucket, deadline_seconds } = request.parse_json()?;
    let prefixes = parse_prefixes(prefixes, whole_bucket)?;
    // The erasure of a deleted bucket's ID would find nothing in its successor.
    let bucket = request.fetch_bucket(service).await?;
    for prefix in prefixes.as_slice() {
        service.check_prefix_access(request, &bucket, prefix)?;
    }
    let erasure_request = erasures::Request {
        id: resolve_erasure_id(service, request).await?,
        bucket_name: bucket.name.clone(),
        key_name: request.caller.key.as_ref().map(|key| key.name.clone()),
        deadline: parse_deadline(service, request, deadline_seconds)?,
        removal: Removal {
            bucket_id: bucket.id,
            prefixes,
            delivery_timeout: DEFAULT_DELIVERY_TIMEOUT,
        },
    };
    let erasure = create_client(service, request.context).request_erasure(erasure_request).await;
    let erasure = erasure.map_err(GatewayError::from)?.ok_or_else(|| {
        let message = format!(
            "At most {MAX_REMOVING_COUNT} erasures may wait for their removal, and \
             {MAX_PENDING_PREFIX_COUNT} prefixes for their receipt. Retry."
        );
        S3Error::create_refusal("erasure_queue_full", message)
    })?;
    let mut response = create_json_response(&Receipt::from(erasure));
    *response.status_mut() = StatusCode::ACCEPTED;
    Ok(response)
}

/// Names no bucket, because a receipt outlives its bucket. A rotated key keeps its name.
pub async fn get_erasure(service: &Service, request: &mut Request<'_>) -> RequestResult<Response> {
    let id = request.head.query.get_text("erasure")?.parse();
    let id = id.map_err(|error| s3_error!(InvalidArgument, "Refused: {error}."))?;
    let erasure = create_client(service, request.context)
        .fetch_erasure(id)
        .await
        .map_err(GatewayError::from)?;
    let is_visible = |erasure: &erasures::Erasure| {
        let key = request.caller.key.as_ref();
        key.is_some_and(|key| key.is_admin || erasure.key_name.as_ref() == Some(&key.name))
    };
    let erasure = (erasure.filter(is_visible))
        .ok_or_else(|| s3_error!(NoSuchErasure, "This access key has no erasure with id={id}."))?;
    Ok(create_json_response(&Receipt::from(erasure)))
}
