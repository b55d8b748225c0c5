//! What the consumers need from a webhook and from a second site.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use groupstore_index::rows::{Content, ObjectValue};
use groupstore_object_store::{
    ByteStream, DownloadRequest, GatewayError, ObjectStore, RequestContext,
};
use groupstore_s3_protocol::timestamps::{format_http_date, parse_date};
use groupstore_types::ObjectKey;
use groupstore_types::object::{ETag, ReplicaOrigin, ReplicaWrite, Tags, Timestamps};

use crate::{Event, Target};

const DEFAULT_CONTENT_TYPE: &[u8] = b"binary/octet-stream";
/// What remains of a groupstore's 100 headers and 32 KiB beside those of the SDK and of a proxy.
const MAX_OBJECT_HEADER_COUNT: usize = 75;
const MAX_OBJECT_HEAD_BYTES: usize = 30 << 10;

/// The texts appear in `status` and in logs, so they hold no secret.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum TargetError {
    /// The write's condition does not hold, or its ID was already used.
    #[error("the target's object changed during the write")]
    Conflict,
    /// The target will never accept this object.
    #[error("{0}")]
    Rejected(String),
    /// The target can have no object with this key.
    #[error("{0}")]
    InvalidKey(String),
    /// The request has ended, and takes no later effect. A new one may succeed.
    #[error("{0}")]
    Failed(String),
    /// The target asks for fewer requests. This one may still take effect.
    #[error("{0}")]
    Overloaded(String),
    /// The request may still take effect.
    #[error("{0}")]
    Unavailable(String),
}

pub type TargetResult<T = ()> = Result<T, TargetError>;

/// Creates clients. It sends nothing, and a client of an unusable target fails each call.
pub trait Connector: Send + Sync {
    fn connect_webhook(&self, target: &Target) -> Arc<dyn EventSink>;

    fn connect_site(&self, target: &Target, bucket_name: &str) -> Arc<dyn Site>;
}

/// Each call ends within a timeout.
#[async_trait]
pub trait EventSink: Send + Sync {
    /// Succeeds only if the receiver has acknowledged all `events`.
    async fn deliver_events(&self, bucket_name: &str, events: &[Event]) -> TargetResult;

    /// Tells the receiver that events were discarded before their delivery.
    async fn deliver_gap(&self, bucket_name: &str) -> TargetResult;

    /// Tells the receiver that an erasure removed undelivered events of the erased keys.
    async fn deliver_erasure(&self, bucket_name: &str) -> TargetResult;
}

/// One bucket of an S3 endpoint. Each call ends within a timeout.
#[async_trait]
pub trait Site: Send + Sync {
    /// Fails unless the bucket exists. Returns its site ID if the endpoint is a groupstore, which
    /// applies at most one write with each [`RemoteWrite::write_id`], and stores each origin.
    async fn fetch_site_id(&self) -> TargetResult<Option<u64>>;

    /// Returns when a groupstore's bucket got the oldest of its own replications, if it has any.
    async fn fetch_replication_start(&self) -> TargetResult<Option<u64>>;

    /// Whether an answer has named a version of an object.
    fn has_versions(&self) -> bool {
        false
    }

    async fn head_object(&self, key: &str) -> TargetResult<RemoteKey>;

    /// Reads all bytes of an object that has no [`RemoteObject::plain_etag`].
    async fn compute_plain_etag(&self, key: &str, object: &RemoteObject) -> TargetResult<ETag>;

    async fn get_tags(&self, key: &str) -> TargetResult<Tags>;

    /// Lists the keys after `start_after`, in ascending order.
    async fn list_objects(&self, start_after: &str) -> TargetResult<RemotePage>;

    async fn put_object(&self, write: &RemoteWrite, source: &SourceObject) -> TargetResult;

    async fn put_tags(&self, write: &RemoteWrite, tags: &Tags) -> TargetResult;

    async fn delete_object(&self, write: &RemoteWrite) -> TargetResult;

    /// Uses up `write_id` without a change, so that no write with it can take effect any more.
    /// Only for a site that has an ID.
    async fn fence_write(&self, key: &str, write_id: u64) -> TargetResult;

    /// Like [`Self::fence_write`], whatever the write's key is. Does nothing at a site without an ID.
    async fn fence_unnamed_write(&self, write_id: u64) -> TargetResult;
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RemoteWrite {
    pub key: String,
    pub write_id: u64,
    /// The write's condition. `None` requires that the key is absent.
    pub expected_etag: Option<String>,
    /// A further condition of a deletion at a groupstore, so that it spares a later write of the
    /// same bytes. It is compared in seconds.
    pub expected_modified_unix_ms: Option<u64>,
    /// `None` unless the target is known to be a groupstore. See [`ReplicaWrite::expected`].
    pub expected_timestamps: Option<Timestamps>,
    pub origin: ReplicaOrigin,
    pub tags_unix_ms: u64,
    /// The value of [`MARKER_HEADER`] for a new object.
    pub marker: Option<u64>,
}

#[derive(Debug, Default, Clone, PartialEq, Eq)]
pub struct RemoteKey {
    pub object: Option<RemoteObject>,
    /// Whether a groupstore may lack the object because of a loss, and not of a deletion.
    pub may_be_lost: bool,
    /// The timestamp of the deletion, if a groupstore has erased the absent key and kept a record.
    pub erased_unix_ms: Option<u64>,
    /// The highest timestamp of the erased versions that it had received from another site.
    pub erased_copy_unix_ms: Option<u64>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RemoteObject {
    pub size: u64,
    /// Without quotes.
    pub etag: String,
    /// The ETag that its bytes have here. Unknown at first if KMS encrypts the object.
    pub plain_etag: Option<String>,
    pub modified_unix_ms: u64,
    /// As [`normalize_headers`] returns them.
    pub headers: Vec<(String, Vec<u8>)>,
    /// Whether the store drops an `Expires` that is no HTTP date, and replaces an empty
    /// `Content-Type`, as MinIO does.
    pub rewrites_headers: bool,
    /// The site at which the object was written, and when. Only a groupstore reports it.
    pub origin: Option<ReplicaOrigin>,
    /// The same for its tags. A groupstore of format 4 does not report it.
    pub tags_origin: Option<ReplicaOrigin>,
    /// Whether a groupstore's object is encrypted with SSE-C. Its headers are then unknown.
    pub has_customer_key: bool,
    pub marker: RemoteMarker,
}

/// The [`MARKER_HEADER`] of an object.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RemoteMarker {
    /// The store is not known to keep the header.
    Unknown,
    Absent,
    Present(u64),
}

#[derive(Debug, Default, Clone, PartialEq, Eq)]
pub struct RemotePage {
    pub items: Vec<RemoteItem>,
    pub is_truncated: bool,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RemoteItem {
    pub key: String,
    pub size: u64,
    /// Without quotes.
    pub etag: String,
}

/// One version of a local object.
pub struct SourceObject {
    pub objects: Arc<ObjectStore>,
    pub object: ObjectKey,
    pub value: ObjectValue,
}

impl SourceObject {
    /// `None` unless a multipart upload created the object. Equal parts give the copy an equal ETag.
    pub fn list_part_sizes(&self) -> Option<Vec<u64>> {
        match &self.value.content {
            _ if self.value.multipart.is_none() => None,
            Content::Blobs(extents) => Some(extents.iter().map(|extent| extent.size).collect()),
            Content::Empty | Content::Inline { .. } => Some(vec![self.value.digest.size]),
        }
    }

    pub async fn open_range(&self, range: Range<u64>) -> Result<ByteStream, GatewayError> {
        let request = DownloadRequest::new(self.object.clone(), self.value.clone(), range);
        self.objects.open_download(&RequestContext::start_now(), request).await
    }
}

/// Returns one line for each name, sorted by name. HTTP gives no meaning to the white space around
/// a value, or to whether values are on several lines or joined by commas, so servers change both.
pub fn normalize_headers<'a>(
    headers: impl Iterator<Item = (&'a str, &'a [u8])>,
) -> Vec<(String, Vec<u8>)> {
    let mut values = BTreeMap::<_, Vec<_>>::new();
    for (name, value) in headers {
        values.entry(name).or_default().push(value.trim_ascii());
    }
    values.into_iter().map(|(name, values)| (name.into(), values.join(&b','))).collect()
}

/// The headers that a HEAD of the object shows, as [`normalize_headers`] returns them.
pub fn list_replicated_headers(value: &ObjectValue) -> Vec<(String, Vec<u8>)> {
    let stored = &value.attributes.headers;
    let has_type = stored.iter().any(|(name, _)| name == "content-type");
    let default_type = (!has_type).then_some(("content-type", DEFAULT_CONTENT_TYPE));
    normalize_headers(stored.iter().map(|(name, value)| (&**name, &**value)).chain(default_type))
}

/// Returns `headers` in a form that a store with [`RemoteObject::rewrites_headers`] preserves.
pub fn rewrite_headers(headers: Vec<(String, Vec<u8>)>) -> Vec<(String, Vec<u8>)> {
    let rewrite_header = |(name, value): (String, Vec<u8>)| {
        let value = match &*name {
            "expires" => {
                format_http_date(parse_date(str::from_utf8(&value).ok()?)?).to_string().into()
            }
            "content-type" if value.is_empty() => DEFAULT_CONTENT_TYPE.into(),
            _ => value,
        };
        Some((name, value))
    };
    headers.into_iter().filter_map(rewrite_header).collect()
}

impl RemoteObject {
    pub fn get_tags_origin(&self) -> Option<ReplicaOrigin> {
        self.tags_origin.or(self.origin)
    }

    /// Both are 0 unless the target is a groupstore.
    pub fn get_timestamps(&self) -> Timestamps {
        let [content_unix_ms, tags_unix_ms] = [self.origin, self.get_tags_origin()]
            .map(|origin| origin.map_or(0, |origin| origin.modified_unix_ms));
        Timestamps { content_unix_ms, tags_unix_ms }
    }

    /// Whether a groupstore cannot replicate the object, so that it has the only copy.
    pub fn is_unreplicable(&self) -> bool {
        let is_unsignable = |(name, value): &(String, Vec<u8>)| {
            name.starts_with("x-amz-") && str::from_utf8(value).is_err()
        };
        self.has_customer_key || self.origin.is_some() && self.headers.iter().any(is_unsignable)
    }

    /// Whether the head of a PUT of this object with `key` and `tags` may exceed a groupstore's limits.
    /// A form and PutObjectTagging can store more than one head carries.
    pub fn may_exceed_request_head(&self, key: &str, tags: &Tags) -> bool {
        // The signature repeats each name, and the URL encoding triples a byte.
        let header_bytes =
            self.headers.iter().map(|(name, value)| 2 * name.len() + value.len() + 5);
        let tag_bytes = tags.iter().map(|(key, value)| 3 * (key.len() + value.len()) + 2);
        let byte_count = 3 * key.len() + header_bytes.chain(tag_bytes).sum::<usize>();
        self.headers.len() > MAX_OBJECT_HEADER_COUNT || byte_count > MAX_OBJECT_HEAD_BYTES
    }

    pub async fn resolve_plain_etag(&mut self, site: &dyn Site, key: &str) -> TargetResult {
        if self.plain_etag.is_none() {
            self.plain_etag = Some(site.compute_plain_etag(key, self).await?.to_string());
        }
        Ok(())
    }

    pub fn has_plain_etag(&self, etag: ETag) -> bool {
        self.plain_etag == Some(etag.to_string())
    }

    /// Compares everything but the tags.
    pub fn matches_value(&self, value: &ObjectValue) -> bool {
        self.matches_body(value) && self.matches_headers(value)
    }

    pub fn matches_body(&self, value: &ObjectValue) -> bool {
        self.size == value.digest.size && self.has_plain_etag(value.digest.etag)
    }

    pub fn matches_headers(&self, value: &ObjectValue) -> bool {
        let headers = list_replicated_headers(value);
        headers == self.headers
            || self.rewrites_headers
                && rewrite_headers(headers) == rewrite_headers(self.headers.clone())
    }
}

/// On a write, names the site and the time of the original. On a HEAD, asks for the same of the
/// object, or of the bucket itself.
pub const ORIGIN_HEADER: &str = "x-groupstore-origin";

pub fn format_origin(origin: ReplicaOrigin) -> String {
    format!("{:016x}:{}", origin.site_id, origin.modified_unix_ms)
}

pub fn parse_origin(text: &str) -> Option<ReplicaOrigin> {
    let (site_id, modified_unix_ms) = text.split_once(':')?;
    let site_id = u64::from_str_radix(site_id, 16).ok()?;
    Some(ReplicaOrigin { site_id, modified_unix_ms: modified_unix_ms.parse().ok()? })
}

/// On a write, has the rest of a [`ReplicaWrite`]. On a HEAD, asks for [`STATE_HEADER`].
pub const TIMESTAMPS_HEADER: &str = "x-groupstore-timestamps";
/// Like [`ORIGIN_HEADER`] in a response, for the object's tags.
pub const TAGS_ORIGIN_HEADER: &str = "x-groupstore-tags-origin";
/// In the response to a HEAD, has [`ABSENT_STATE`], [`LOST_STATE`] or [`CUSTOMER_KEY_STATE`].
pub const STATE_HEADER: &str = "x-groupstore-state";
/// In the response to such a HEAD, has [`RemoteKey::erased_unix_ms`].
pub const ERASURE_HEADER: &str = "x-groupstore-erased";
/// Likewise, has [`RemoteKey::erased_copy_unix_ms`].
pub const ERASED_COPY_HEADER: &str = "x-groupstore-erased-copy";
/// On a HEAD of a bucket, asks for [`Site::fetch_replication_start`], which the response has in it.
pub const REPLICATION_START_HEADER: &str = "x-groupstore-replication-start";
/// Likewise, for the number of the site's shards.
pub const SHARD_COUNT_HEADER: &str = "x-groupstore-shard-count";
/// Distinguishes a copy from another writer's object. MinIO stores the header with the object and
/// returns it, but not as user metadata. Other stores ignore it.
pub const MARKER_HEADER: &str = "x-minio-meta-groupstore";
/// The bucket exists, and the key has no object.
pub const ABSENT_STATE: &str = "absent";
/// See [`RemoteKey::may_be_lost`].
pub const LOST_STATE: &str = "lost";
/// See [`RemoteObject::has_customer_key`].
pub const CUSTOMER_KEY_STATE: &str = "customer-key";

pub fn format_timestamps(tags_unix_ms: u64, expected: Timestamps) -> String {
    format!("{tags_unix_ms}:{}:{}", expected.content_unix_ms, expected.tags_unix_ms)
}

pub fn parse_timestamps(origin: ReplicaOrigin, text: &str) -> Option<ReplicaWrite> {
    let numbers: Option<Vec<u64>> = text.split(':').map(|number| number.parse().ok()).collect();
    let [tags_unix_ms, content_unix_ms, expected_tags_unix_ms] = numbers?.try_into().ok()?;
    let expected = Timestamps { content_unix_ms, tags_unix_ms: expected_tags_unix_ms };
    Some(ReplicaWrite { origin, tags_unix_ms, expected })
}
