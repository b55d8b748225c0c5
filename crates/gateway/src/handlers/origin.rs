//! The header by which two sites tell each other where an object was written.

use groupstore_controller::catalog::Permission;
use groupstore_feed::{ORIGIN_HEADER, compute_site_id, format_origin, parse_origin};
use groupstore_index::rows::ObjectRow;
use groupstore_s3_protocol::headers::{format_header_value, get_text};
use groupstore_s3_protocol::signing::Mechanism;
use groupstore_s3_protocol::{S3Result, s3_error};
use groupstore_types::object::{ReplicaOrigin, RequestSource};
use http::HeaderMap;

use crate::pipeline::Request;

impl Request<'_> {
    /// The holder of a presigned URL or of a form cannot pose as a site.
    fn find_origin_text(&self) -> Option<&str> {
        let text = get_text(&self.head.headers, ORIGIN_HEADER)?;
        (self.caller.proof.as_ref()?.mechanism == Mechanism::HeaderV4).then_some(text)
    }

    fn find_origin(&self) -> Option<ReplicaOrigin> {
        parse_origin(self.find_origin_text()?)
    }

    /// Checks a mutation. One with an origin is not replicated to that site, and its time decides
    /// conflicts, so it needs a key that is meant to replicate.
    pub fn authorize_origin(&self) -> S3Result {
        if self.find_origin_text().is_none() {
            return Ok(());
        }
        let bucket = &self.head.bucket;
        let may_replicate = (self.caller.key.as_ref())
            .is_some_and(|key| key.is_permitted(Permission::Replicate, bucket, &self.head.key));
        if !may_replicate {
            return Err(s3_error!(
                AccessDenied,
                "{ORIGIN_HEADER} needs an access key with --replicate {bucket}."
            ));
        }
        (self.find_origin().map(drop))
            .ok_or_else(|| s3_error!(InvalidArgument, "{ORIGIN_HEADER} is malformed."))
    }

    pub fn get_source(&self) -> RequestSource {
        self.find_origin().map_or(RequestSource::Client, RequestSource::Replica)
    }

    /// Tells another site, and no other client, the origin of `row`, or without it of the bucket.
    pub fn insert_origin(&self, headers: &mut HeaderMap, row: Option<&ObjectRow>) {
        if self.find_origin().is_some() {
            let local = ReplicaOrigin {
                site_id: compute_site_id(self.get_bucket()),
                modified_unix_ms: row.map_or(0, |row| row.modified_unix_ms),
            };
            let origin = row.and_then(|row| row.request.source.get_origin()).unwrap_or(local);
            headers.insert(ORIGIN_HEADER, format_header_value(format_origin(origin)));
        }
    }
}
