//! Derives the deduplication key of a mutation.
//!
//! It covers the bucket's name and not its ID, so it outlives a deletion and re-creation.

use groupstore_runtime::Environment;
use groupstore_types::RequestId;
use http::{HeaderMap, HeaderValue, Uri};

use super::auth::Caller;
use super::query::list_parameters;
use groupstore_object_store::operations::compute_digest;

/// Uses `Idempotency-Key`, else the SDK's invocation ID. The query parameter is always signed, so it
/// takes precedence over the header.
pub fn derive_request_id(
    uri: &Uri,
    headers: &HeaderMap,
    caller: &Caller,
    bucket: &str,
    key: &str,
    environment: &Environment,
) -> RequestId {
    let get_header = |name| headers.get(name).map(HeaderValue::as_bytes);
    let parameter =
        list_parameters(uri).find(|(name, _)| name.eq_ignore_ascii_case("idempotency-key"));
    let parameter = parameter.as_ref().map(|(_, value)| value.as_bytes());
    let tokens = [parameter, get_header("idempotency-key"), get_header("amz-sdk-invocation-id")];
    let token = tokens.into_iter().flatten().find(|token| !token.is_empty());
    let access_key = caller.key.as_ref().map_or("", |key| &key.credential.access_key);
    scope_request_id(token, access_key, bucket, key, environment)
}

/// Without a token the ID is random, and covers only the gateway's own retries.
pub fn scope_request_id(
    token: Option<&[u8]>,
    access_key: &str,
    bucket: &str,
    key: &str,
    environment: &Environment,
) -> RequestId {
    RequestId(match token {
        None | Some([]) => environment.generate_bytes(),
        Some(token) => compute_digest(&(access_key, bucket, key, token)),
    })
}
