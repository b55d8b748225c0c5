//! Derives the deduplication key of a mutation.

use std::borrow::Cow;

use groupstore_runtime::Environment;
use groupstore_types::{ObjectKey, RequestId};
use percent_encoding::percent_decode_str;
use s3s::S3Request;

use crate::operations::compute_digest;

/// Uses `Idempotency-Key` (a header or a query parameter), else the SDK's invocation ID, else a
/// random ID that covers only the gateway's own retries.
pub fn derive_request_id<T>(
    request: &S3Request<T>,
    object: &ObjectKey,
    environment: &Environment,
) -> RequestId {
    let get_header = |name| request.headers.get(name).map(|value| Cow::from(value.as_bytes()));
    let parameter = request.uri.query().unwrap_or_default().split('&').find_map(|parameter| {
        let (name, value) = parameter.split_once('=')?;
        name.eq_ignore_ascii_case("idempotency-key").then(|| Cow::from(percent_decode_str(value)))
    });
    let tokens = [get_header("idempotency-key"), parameter, get_header("amz-sdk-invocation-id")];
    let access_key = request.credentials.as_ref().map(|credentials| &credentials.access_key);
    RequestId(match tokens.into_iter().flatten().find(|token| !token.is_empty()) {
        Some(token) => compute_digest(&(access_key, object, token)),
        None => environment.generate_bytes(),
    })
}
