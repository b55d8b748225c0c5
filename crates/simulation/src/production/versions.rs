//! Requests to the bucket whose versions, events and replica are checked.

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures::TryStreamExt;
use groupstore_checker::history::State;
use groupstore_checker::versions::{StoredVersion, VersionChange};
use groupstore_controller::catalog::BucketChange;
use groupstore_index::protocol::{ListQuery, Rejection};
use groupstore_index::rows::{Attributes, BodyDigest, Usage, VersionRow, VersionSummary};
use groupstore_object_store::{
    BodySource, CopyOptions, CopySource, DownloadRequest, GatewayError, RequestClass,
    RequestContext, WriteRequest, Written,
};
use groupstore_types::{BucketId, ObjectKey, RequestId, VersionId, Versioning};

use super::requests::{Change, Gateway, create_version};

pub const FEED_BUCKET: &str = "feed";
/// The second bucket that a cluster creates.
pub const FEED_BUCKET_ID: BucketId = BucketId(2);
const MAX_LISTED_VERSIONS: usize = 1000;

#[derive(Clone)]
pub struct VersionedRequest {
    pub key: String,
    pub request_id: u128,
    pub action: VersionedAction,
}

#[derive(Clone)]
pub enum VersionedAction {
    Put(Bytes),
    /// A copy onto itself. Of the current version, it shares the bytes with its source.
    Copy {
        source_version_id: Option<VersionId>,
    },
    Delete {
        version_id: Option<VersionId>,
    },
}

/// `digest` is `None` for a delete marker.
fn create_stored_version(version_id: VersionId, digest: Option<&BodyDigest>) -> StoredVersion {
    let version = digest.map(|digest| create_version(digest.etag, digest.size));
    StoredVersion {
        id: version_id.to_string(),
        content: version.map_or(State::Absent, State::Present),
    }
}

fn describe_write<T>(written: &Written<T>, digest: Option<&BodyDigest>) -> VersionChange {
    VersionChange::Add(create_stored_version(written.version_id.unwrap_or(VersionId::Null), digest))
}

impl Gateway {
    pub async fn set_versioning(
        self,
        name: &str,
        id: BucketId,
        versioning: Versioning,
    ) -> anyhow::Result<()> {
        let context = &RequestContext::start_now();
        let change = BucketChange::SetVersioning(versioning);
        let bucket = self.catalog.change_bucket(context, name, id, change).await?;
        let bucket = bucket.context("the bucket is gone")?;
        Ok(self.objects.install_settings(context, &self.catalog, &bucket).await?)
    }

    /// Returns `None` if the request was rejected for good.
    pub async fn write_version(
        self,
        write: VersionedRequest,
    ) -> anyhow::Result<Option<VersionChange>> {
        let context = &RequestContext::start_now();
        let is_deletion = matches!(write.action, VersionedAction::Delete { .. });
        let class = if is_deletion { RequestClass::Mutation } else { RequestClass::Upload };
        self.admit_request(context, class, &write.key).await?;
        let object = ObjectKey { bucket_id: FEED_BUCKET_ID, key: write.key };
        let request = WriteRequest::new(object.clone(), RequestId(write.request_id.to_le_bytes()));
        let result = match write.action {
            VersionedAction::Put(body) => {
                let source = BodySource::from_bytes(body);
                let put = self.objects.put_object(
                    context,
                    request,
                    Attributes::default(),
                    source,
                    |_| async { Ok(()) },
                );
                put.await.map(|written| describe_write(&written, Some(&written.value)))
            }
            VersionedAction::Copy { source_version_id } => {
                let request = WriteRequest { source_version_id, ..request };
                let source = CopySource {
                    bucket_name: "source".into(),
                    object,
                    range: None,
                    conditions: Default::default(),
                };
                let copy = self.objects.copy_object(
                    context,
                    request,
                    source,
                    CopyOptions::default(),
                    None,
                );
                copy.await.map(|written| describe_write(&written, Some(&written.value.digest)))
            }
            VersionedAction::Delete { version_id } => {
                let deletion =
                    self.objects.delete_object(context, WriteRequest { version_id, ..request });
                deletion.await.map(|written| match version_id {
                    None if written.is_delete_marker => describe_write(&written, None),
                    _ => VersionChange::Remove(version_id.unwrap_or(VersionId::Null).to_string()),
                })
            }
        };
        match result {
            Err(GatewayError::Rejected(
                Rejection::NoSuchKey | Rejection::NoSuchVersion | Rejection::DeleteMarker,
            )) => Ok(None),
            result => Ok(Some(result?)),
        }
    }

    /// The result has the digest of the bytes that were read, whatever the row states.
    pub async fn read_version(
        self,
        key: String,
        version_id: Option<VersionId>,
    ) -> anyhow::Result<Option<StoredVersion>> {
        let context = &RequestContext::start_now();
        self.admit_request(context, RequestClass::Read, &key).await?;
        let object = ObjectKey { bucket_id: FEED_BUCKET_ID, key };
        let row = match self.objects.get_version(context, &object, version_id).await {
            Err(GatewayError::Rejected(Rejection::NoSuchKey | Rejection::NoSuchVersion)) => {
                return Ok(None);
            }
            result => result?,
        };
        let mut version = create_stored_version(row.get_version().id, None);
        if let VersionRow::Object(row) = row {
            let range = 0..row.value.digest.size;
            let download =
                self.objects.open_download(context, DownloadRequest::new(object, row.value, range));
            let body = download.await?.try_collect::<Vec<_>>().await?.concat();
            version.content = Change::Put(body.into()).compute_state();
        }
        Ok(Some(version))
    }

    /// `key` must not be a prefix of another key.
    pub async fn list_versions(self, key: String) -> anyhow::Result<Vec<StoredVersion>> {
        let context = &RequestContext::start_now();
        let query = ListQuery::new(FEED_BUCKET_ID, &key, MAX_LISTED_VERSIONS);
        let page = self.objects.list_items::<VersionSummary>(context, query).await?;
        assert!(!page.is_truncated, "key={key} has over {MAX_LISTED_VERSIONS} versions");
        let summaries = page.items.into_iter().filter_map(|item| item.summary);
        let convert = |(index, summary): (usize, VersionSummary)| {
            assert_eq!(summary.is_latest, index == 0, "key={key} has {summary:?} at index={index}");
            create_stored_version(summary.version.id, summary.digest.as_ref())
        };
        Ok(summaries.enumerate().map(convert).collect())
    }

    /// Compares a bucket's counts with a listing of its versions. No write may be running.
    pub async fn check_usage(self, bucket_id: BucketId) -> anyhow::Result<()> {
        let context = &RequestContext::start_now();
        let mut query = ListQuery::new(bucket_id, "", MAX_LISTED_VERSIONS);
        let mut expected = Usage::default();
        loop {
            let page = self.objects.list_items::<VersionSummary>(context, query.clone()).await?;
            for summary in page.items.iter().filter_map(|item| item.summary.as_ref()) {
                match &summary.digest {
                    None => expected.marker_count += 1,
                    Some(digest) if summary.is_latest => {
                        expected.object_count += 1;
                        expected.byte_count += digest.size;
                    }
                    Some(digest) => {
                        expected.noncurrent_count += 1;
                        expected.noncurrent_byte_count += digest.size;
                    }
                }
            }
            let Some(last) = page.items.last().filter(|_| page.is_truncated) else { break };
            query.start = last.get_successor();
        }
        let usages = self.objects.get_usage(context).await?.context("the counts are incomplete")?;
        let usage = usages.get(&bucket_id).copied().unwrap_or_default();
        ensure!(usage == expected, "{bucket_id:?} has {usage:?}, but lists {expected:?}");
        Ok(())
    }
}
