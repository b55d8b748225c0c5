//! ListObjectsV2.

use base64_simd::URL_SAFE_NO_PAD;
use groupstore_index::protocol::ListQuery;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use s3s::dto::{
    CommonPrefix, EncodingType, ListObjectsV2Input, ListObjectsV2Output, Object, ObjectStorageClass,
};
use s3s::{S3Response, s3_error};

use super::{Api, Reply, convert_timestamp, format_etag};

const MAX_KEYS_PER_PAGE: i32 = 1000;
const URL_ENCODED_BYTES: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'/');

pub async fn list_objects_v2(api: &Api, input: ListObjectsV2Input) -> Reply<ListObjectsV2Output> {
    let max_keys = input.max_keys.unwrap_or(MAX_KEYS_PER_PAGE);
    let max_items = usize::try_from(max_keys.min(MAX_KEYS_PER_PAGE))
        .map_err(|_| s3_error!(InvalidArgument, "max-keys must not be negative."))?;
    let encode_name: fn(String) -> String =
        match input.encoding_type.as_ref().map(EncodingType::as_str) {
            None => |name| name,
            Some(EncodingType::URL) => {
                |name| utf8_percent_encode(&name, URL_ENCODED_BYTES).collect()
            }
            Some(_) => return Err(s3_error!(InvalidArgument, "encoding-type must be url.")),
        };
    let start = match (
        input.continuation_token.as_ref().filter(|token| !token.is_empty()),
        &input.start_after,
    ) {
        (Some(token), _) => URL_SAFE_NO_PAD
            .decode_to_vec(token)
            .map_err(|_| s3_error!(InvalidArgument, "The continuation token is invalid."))?,
        (None, Some(key)) => [key.as_bytes(), &[0]].concat(),
        (None, None) => Vec::new(),
    };
    let query = ListQuery {
        bucket_id: api.resolve_bucket(&input.bucket).await?,
        prefix: input.prefix.clone().unwrap_or_default(),
        delimiter: input.delimiter.clone().unwrap_or_default(),
        start,
        max_items,
    };
    let page: groupstore_index::protocol::ListPage = api.objects.list_items(query).await?;

    let key_count = page.items.len() as i32;
    let next_start =
        page.items.last().filter(|_| page.is_truncated).map(|item| item.get_successor());
    let (mut contents, mut common_prefixes) = (Vec::new(), Vec::new());
    for item in page.items {
        let name = Some(encode_name(item.name));
        match item.summary {
            Some(summary) => contents.push(Object {
                key: name,
                size: Some(summary.digest.size as i64),
                e_tag: Some(format_etag(summary.digest.etag.md5)),
                last_modified: Some(convert_timestamp(summary.modified_unix_ms)),
                storage_class: Some(ObjectStorageClass::from_static(ObjectStorageClass::STANDARD)),
                ..Default::default()
            }),
            None => common_prefixes.push(CommonPrefix { prefix: name }),
        }
    }
    Ok(S3Response::new(ListObjectsV2Output {
        name: Some(input.bucket),
        prefix: Some(encode_name(input.prefix.unwrap_or_default())),
        delimiter: input.delimiter.filter(|delimiter| !delimiter.is_empty()).map(encode_name),
        start_after: input.start_after.map(encode_name),
        encoding_type: input.encoding_type,
        max_keys: Some(max_keys),
        key_count: Some(key_count),
        is_truncated: Some(page.is_truncated),
        continuation_token: input.continuation_token,
        next_continuation_token: next_start.map(|start| URL_SAFE_NO_PAD.encode_to_string(start)),
        contents: Some(contents),
        common_prefixes: Some(common_prefixes),
        request_charged: None,
    }))
}
