//! Derives the deduplication key of a mutation.
//!
//! It covers the bucket's name and not its ID, so it outlives a deletion and re-creation.

use groupstore_index::rows::Attempt;
use groupstore_runtime::Environment;
use groupstore_types::RequestId;
use http::{HeaderMap, HeaderValue, Uri};

use super::auth::Caller;
use super::query::list_parameters;
use groupstore_object_store::operations::{RequestToken, compute_digest};

/// Uses `Idempotency-Key`, else the SDK's invocation ID. The query parameter is always signed, so it
/// takes precedence over the header.
pub fn derive_request_id(
    uri: &Uri,
    headers: &HeaderMap,
    caller: &Caller,
    bucket: &str,
    key: &str,
    environment: &Environment,
) -> RequestToken {
    let get_header = |name| headers.get(name).map(HeaderValue::as_bytes);
    let parameter =
        list_parameters(uri).find(|(name, _)| name.eq_ignore_ascii_case("idempotency-key"));
    let parameter = parameter.as_ref().map(|(_, value)| value.as_bytes());
    let access_key = caller.key.as_ref().map_or("", |key| &key.credential.access_key);
    let derive_id = |token| scope_request_id(token, access_key, bucket, key, environment);
    let is_present = |token: &&[u8]| !token.is_empty();
    let token = parameter.filter(is_present).or(get_header("idempotency-key").filter(is_present));
    match (token, get_header("amz-sdk-invocation-id").filter(is_present)) {
        (None, invocation_id @ Some(_)) => RequestToken::Invocation {
            id: derive_id(invocation_id),
            attempt: parse_attempt(headers),
        },
        (token, _) => RequestToken::Exact(derive_id(token)),
    }
}

/// Reads `amz-sdk-request`. Without the time of the signature, attempts cannot be ordered.
fn parse_attempt(headers: &HeaderMap) -> Attempt {
    let get_text = |name| headers.get(name)?.to_str().ok();
    let parse = || {
        let mut fields = get_text("amz-sdk-request")?.split(';');
        let number = fields.find_map(|field| field.trim().strip_prefix("attempt="))?;
        let date = get_text("x-amz-date")?;
        let format =
            time::macros::format_description!("[year][month][day]T[hour][minute][second]Z");
        let time = time::PrimitiveDateTime::parse(date, format).ok()?;
        let signed_unix_seconds = time.assume_utc().unix_timestamp().try_into().ok()?;
        Some(match number.parse::<u32>().ok()? {
            0 | 1 => {
                let signature = (date, get_text("authorization"));
                let signature_digest = u64::from_le_bytes(compute_digest(&signature));
                Attempt::First { signed_unix_seconds, signature_digest }
            }
            _ => Attempt::Retry { signed_unix_seconds },
        })
    };
    parse().unwrap_or_default()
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
