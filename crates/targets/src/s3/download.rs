//! Reads an object of the target, to find the ETag that it would have without KMS.

use std::ops::Range;

use futures::TryFutureExt;
use groupstore_feed::{RemoteObject, TargetResult};
use groupstore_types::object::ETag;
use md5::{Digest, Md5};

use super::headers::HeaderCapture;
use super::sdk::{MAX_RESPONSE_BYTES, escape_key, limit_request, run_request};
use super::{S3Site, require_field};
use crate::transport::describe_error;

impl S3Site {
    /// Every request is conditional on `object.etag`.
    pub(super) async fn hash_object(&self, key: &str, object: &RemoteObject) -> TargetResult<ETag> {
        let if_match = format!("\"{}\"", object.etag);
        let part_count = object.etag.rsplit_once('-').and_then(|(_, count)| count.parse().ok());
        let Some(part_count) = part_count else {
            let md5 = self.hash_range(key, &if_match, 0..object.size).await?;
            return Ok(ETag { md5, part_count: 0 });
        };
        let mut hasher = Md5::new();
        let mut start = 0;
        for part_number in 1..=part_count {
            // MinIO refuses the HEAD of an empty part, and only the last one can be empty.
            let end = match part_number == part_count {
                true => object.size,
                false => start + self.fetch_part_size(key, &if_match, part_number).await?,
            };
            hasher.update(self.hash_range(key, &if_match, start..end).await?);
            start = end;
        }
        Ok(ETag { md5: hasher.finalize().into(), part_count })
    }

    async fn fetch_part_size(
        &self,
        key: &str,
        if_match: &str,
        part_number: u16,
    ) -> TargetResult<u64> {
        let request = (self.client.head_object().bucket(&self.bucket_name))
            .key(escape_key(key))
            .if_match(if_match)
            .part_number(i32::from(part_number));
        let request = request.customize().interceptor(HeaderCapture::default());
        let output = run_request(0, request.send()).await?;
        Ok(require_field(output.content_length, "Content-Length")? as u64)
    }

    async fn hash_range(
        &self,
        key: &str,
        if_match: &str,
        range: Range<u64>,
    ) -> TargetResult<[u8; 16]> {
        let mut hasher = Md5::new();
        for start in range.clone().step_by(MAX_RESPONSE_BYTES) {
            let end = range.end.min(start + MAX_RESPONSE_BYTES as u64);
            let request = (self.client.get_object().bucket(&self.bucket_name))
                .key(escape_key(key))
                .if_match(if_match)
                .range(format!("bytes={start}-{}", end - 1));
            let request = request.customize().interceptor(HeaderCapture::default());
            let body = run_request(0, request.send()).await?.body;
            let download = body.collect().map_err(|error| describe_error(&error));
            for segment in limit_request(end - start, download).await?.into_segments() {
                hasher.update(segment);
            }
        }
        Ok(hasher.finalize().into())
    }
}
