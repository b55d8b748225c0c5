//! Client requests as calls of the gateway's HTTP-free operations.

use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures::TryStreamExt;
use groupstore_checker::history::{Outcome, State, Version};
use groupstore_controller::ControllerClient;
use groupstore_controller::catalog::{BucketCreation, PublicAccess};
use groupstore_index::protocol::{Condition, ListPage, ListQuery, Rejection};
use groupstore_index::rows::{Attributes, BodyDigest, ETag, UploadId};
use groupstore_object_store::{
    self as object_store, AdmissionRequest, BodySource, Catalog, CompletedPart, CompletionRequest,
    CopyOptions, CopySource, DownloadRequest, GatewayError, ObjectStore, PartTarget,
    ReadConditions, RequestClass, RequestContext, RequestSize,
};
use groupstore_types::{BucketId, ObjectKey, RequestId};
use md5::{Digest, Md5};
use parking_lot::Mutex;
use tokio::runtime::Handle;

pub const BUCKET: &str = "photos";
/// The first bucket that a cluster creates.
pub const BUCKET_ID: BucketId = BucketId(1);
/// A bucket that is deleted and created again. It holds the keys that start with its name.
pub const EPHEMERAL_BUCKET: &str = "ephemeral";

#[derive(Clone)]
pub struct Gateway {
    pub objects: Arc<ObjectStore>,
    pub catalog: Arc<Catalog>,
    pub controller: ControllerClient,
}

/// How clients reach the current process of a gateway host.
pub type GatewaySlot = Arc<Mutex<GatewayStatus>>;

#[derive(Default)]
pub struct GatewayStatus {
    pub running: Option<(Handle, Gateway)>,
    pub paused_until: Duration,
}

#[derive(Clone)]
pub struct WriteRequest {
    pub key: String,
    pub request_id: u128,
    pub change: Change,
    /// Requires the key to be in the state that this earlier change produced.
    pub condition: Option<Change>,
}

#[derive(Clone)]
pub enum Change {
    Put(Bytes),
    /// Fails unless the source still has `body`.
    Copy {
        source_key: String,
        body: Bytes,
    },
    Delete,
    CompleteUpload {
        upload_id: UploadId,
        parts: Vec<Bytes>,
    },
}

pub(super) fn create_version(etag: ETag, size: u64) -> Version {
    Version { digest: (&etag.md5[..]).get_u64(), size }
}

impl Change {
    pub fn list_segments(&self) -> &[Bytes] {
        match self {
            Self::Put(body) | Self::Copy { body, .. } => std::slice::from_ref(body),
            Self::Delete => &[],
            Self::CompleteUpload { parts, .. } => parts,
        }
    }

    pub fn compute_state(&self) -> State {
        let size = self.list_segments().iter().map(|segment| segment.len() as u64).sum();
        self.compute_etag().map_or(State::Absent, |etag| State::Present(create_version(etag, size)))
    }

    fn compute_etag(&self) -> Option<ETag> {
        let (md5, part_count) = match self {
            Self::Put(body) | Self::Copy { body, .. } => (Md5::digest(body), 0),
            Self::Delete => return None,
            Self::CompleteUpload { parts, .. } => {
                let part_md5s: Vec<_> = parts.iter().flat_map(Md5::digest).collect();
                (Md5::digest(part_md5s), parts.len() as u16)
            }
        };
        Some(ETag { md5: md5.into(), part_count })
    }
}

impl Gateway {
    pub async fn create_bucket(self) -> anyhow::Result<()> {
        let context = &RequestContext::start_now();
        let creation = BucketCreation {
            request_id: RequestId(self.objects.environment().generate_bytes()),
            name: EPHEMERAL_BUCKET.into(),
            public_access: PublicAccess::Default,
            changes: Vec::new(),
            authorized_id: None,
        };
        Ok(self.objects.create_bucket(context, &self.catalog, &creation).await.map(drop)?)
    }

    pub async fn delete_bucket(self) -> anyhow::Result<()> {
        let context = &RequestContext::start_now();
        let request_id = groupstore_types::RequestId(self.objects.environment().generate_bytes());
        Ok(self
            .objects
            .delete_bucket(context, &self.catalog, EPHEMERAL_BUCKET, request_id)
            .await
            .map(drop)?)
    }

    async fn resolve_key(
        &self,
        context: &RequestContext,
        key: &str,
        uses_cache: bool,
    ) -> Result<ObjectKey, GatewayError> {
        let mut bucket_id = BUCKET_ID;
        if key.starts_with(EPHEMERAL_BUCKET) {
            let bucket = match uses_cache {
                true => self.catalog.find_bucket(context, EPHEMERAL_BUCKET).await?,
                false => self.catalog.fetch_bucket(context, EPHEMERAL_BUCKET).await?,
            };
            bucket_id = bucket.ok_or(Rejection::BucketDeleted)?.id;
        }
        Ok(ObjectKey { bucket_id, key: key.into() })
    }

    pub(super) async fn admit_request(
        &self,
        context: &RequestContext,
        class: RequestClass,
        key: &str,
    ) -> Result<(), GatewayError> {
        let request = AdmissionRequest {
            class,
            access_key: "",
            object_key: Some(key),
            is_retry: false,
            size: RequestSize::Unit,
        };
        self.objects.admit_request(context, request).await
    }

    pub async fn write_object(self, write: WriteRequest) -> anyhow::Result<Outcome> {
        let context = &RequestContext::start_now();
        let class = match write.change {
            Change::Put(_) | Change::Copy { .. } => RequestClass::Upload,
            Change::Delete | Change::CompleteUpload { .. } => RequestClass::Mutation,
        };
        self.admit_request(context, class, &write.key).await?;
        let object =
            self.resolve_key(context, &write.key, write.request_id.is_multiple_of(4)).await?;
        let mut request =
            object_store::WriteRequest::new(object, RequestId(write.request_id.to_le_bytes()));
        request.conditions.extend(write.condition.map(|change| {
            change
                .compute_etag()
                .map_or(Condition::Absent, |etag| Condition::ETag(etag.to_string()))
        }));
        let result = match write.change {
            Change::Put(body) => {
                let source = BodySource::from_bytes(body);
                self.objects
                    .put_object(context, request, Attributes::default(), source, |_| async {
                        Ok(())
                    })
                    .await
                    .map(drop)
            }
            Change::Copy { ref source_key, .. } => {
                let if_match = write.change.compute_etag().map(|etag| vec![etag.to_string()]);
                let conditions = ReadConditions { if_match, ..ReadConditions::default() };
                let source = CopySource {
                    bucket_name: "source".into(),
                    object: self.resolve_key(context, source_key, true).await?,
                    range: None,
                    conditions,
                };
                self.objects
                    .copy_object(context, request, source, CopyOptions::default(), None)
                    .await
                    .map(drop)
            }
            Change::Delete => self.objects.delete_object(context, request).await.map(drop),
            Change::CompleteUpload { upload_id, parts } => {
                let describe_part = |(part_number, body)| CompletedPart {
                    checksum_algorithm: None,
                    part_number,
                    md5: Md5::digest(body).into(),
                    checksum: None,
                };
                let parts = (1..).zip(parts).map(describe_part).collect();
                let completion = CompletionRequest {
                    checksum_algorithm: None,
                    upload_id,
                    parts,
                    expected_size: None,
                    expected_checksum: None,
                    min_part_size: 1,
                };
                self.objects.complete_upload(context, request, completion).await.map(drop)
            }
        };
        match result {
            Ok(()) => Ok(Outcome::Acknowledged),
            Err(GatewayError::Rejected(Rejection::PreconditionFailed | Rejection::NoSuchKey)) => {
                Ok(Outcome::ConditionFailed)
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Returns the change that completes the upload.
    pub async fn upload_parts(self, key: String, parts: Vec<Bytes>) -> anyhow::Result<Change> {
        let context = &RequestContext::start_now();
        let object = self.resolve_key(context, &key, true).await?;
        let start_request = || {
            object_store::WriteRequest::new(
                object.clone(),
                RequestId(self.objects.environment().generate_bytes()),
            )
        };
        let upload_id = self
            .objects
            .create_upload(context, start_request(), Attributes::default(), None)
            .await?;
        for (part_number, body) in (1..).zip(parts.clone()) {
            let target = PartTarget { upload_id, part_number };
            let source = BodySource::from_bytes(body);
            let context = &RequestContext::start_now();
            self.admit_request(context, RequestClass::Upload, &key).await?;
            self.objects
                .upload_part(context, start_request(), target, source, |_| async { Ok(()) })
                .await?;
        }
        Ok(Change::CompleteUpload { upload_id, parts })
    }

    pub async fn read_object(
        self,
        key: String,
        reads_body: bool,
    ) -> anyhow::Result<(State, Option<Vec<u8>>)> {
        let context = &RequestContext::start_now();
        self.admit_request(context, RequestClass::Read, &key).await?;
        let find_object = async |uses_cache| {
            let object = self.resolve_key(context, &key, uses_cache).await?;
            Ok((self.objects.get_row(context, &object).await?.value, object))
        };
        let mut result = find_object(true).await;
        if matches!(result, Err(GatewayError::Rejected(Rejection::BucketDeleted))) {
            result = find_object(false).await;
        }
        let (value, object) = match result {
            Err(GatewayError::Rejected(Rejection::NoSuchKey | Rejection::BucketDeleted)) => {
                return Ok((State::Absent, None));
            }
            result => result?,
        };
        let BodyDigest { etag, size, .. } = value.digest;
        let mut body = None;
        if reads_body {
            let segments = self
                .objects
                .open_download(context, DownloadRequest::new(object, value, 0..size))
                .await?;
            body = Some(segments.try_collect::<Vec<_>>().await?.concat());
        }
        Ok((State::Present(create_version(etag, size)), body))
    }

    /// Returns one page, and whether it is truncated.
    pub async fn list_objects(
        self,
        start_after: String,
        max_items: usize,
    ) -> anyhow::Result<(Vec<(String, Version)>, bool)> {
        let context = &RequestContext::start_now();
        let start = (start_after + "\0").into();
        let query = ListQuery { start, ..ListQuery::new(BUCKET_ID, "", max_items) };
        let page: ListPage = self.objects.list_items(context, query).await?;
        let items = page.items.into_iter().filter_map(|item| {
            let BodyDigest { etag, size, .. } = item.summary?.digest;
            Some((item.name, create_version(etag, size)))
        });
        Ok((items.collect(), page.is_truncated))
    }
}
