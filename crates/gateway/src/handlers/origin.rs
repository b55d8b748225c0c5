//! The header by which two sites tell each other where an object was written.

use groupstore_feed::{ORIGIN_HEADER, compute_site_id, format_origin, parse_origin};
use groupstore_index::rows::ObjectRow;
use groupstore_s3_protocol::headers::{format_header_value, get_text};
use groupstore_s3_protocol::signing::Mechanism;
use groupstore_types::object::{ReplicaOrigin, RequestSource};
use http::HeaderMap;

use crate::pipeline::Request;

impl Request<'_> {
    /// The holder of a presigned URL or of a form cannot pose as a site.
    fn find_origin(&self) -> Option<ReplicaOrigin> {
        let origin = parse_origin(get_text(&self.head.headers, ORIGIN_HEADER)?)?;
        (self.caller.proof.as_ref()?.mechanism == Mechanism::HeaderV4).then_some(origin)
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
