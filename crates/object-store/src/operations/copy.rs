//! CopyObject and UploadPartCopy. A copy to another key copies bytes, so a record has one owner.
//!
//! The fingerprint covers the request and not the source's content, so a retry gets the original
//! response after the source has changed or is gone.
//!
//! Invariant: a copy onto itself commits only if the row that it read is unchanged, so it never
//! reverts a concurrent write.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use futures::future::try_join;
use futures::{Stream, TryStreamExt, stream};
use groupstore_index::check_conditions;
use groupstore_index::protocol::{Command, Condition, Mutation, Receipt, Rejection};
use groupstore_index::rows::{
    Attributes, CannedAcl, ChecksumAlgorithm, ETag, ObjectRow, ObjectSummary, ObjectValue,
    RequestIdentity, Tags,
};
use groupstore_types::{ObjectKey, StreamReader, VersionId};
use serde::Serialize;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use super::{
    BodySource, PartTarget, ReadConditions, RequestScope, WriteRequest, Written,
    check_customer_key, extract_summary,
};
use crate::thresholds::REQUEST_TIMEOUT;
use crate::transfer::ProgressClock;
use crate::{DownloadRequest, GatewayError, ObjectStore, RefusalReason, RequestContext};

const MAX_COPY_SIZE: u64 = 5 << 30;

#[derive(Serialize)]
pub struct CopySource {
    /// Unlike the ID in `object`, it outlives a deletion and re-creation of the bucket.
    #[serde(skip)]
    pub bucket_name: String,
    pub object: ObjectKey,
    pub range: Option<Range<u64>>,
    pub conditions: ReadConditions,
}

/// What to use in place of the source's own values.
#[derive(Default, Clone, PartialEq, Serialize)]
pub struct CopyOptions {
    /// Writes this part instead of the object.
    pub part: Option<PartTarget>,
    pub headers: Option<Vec<(String, Vec<u8>)>>,
    pub tags: Option<Tags>,
    /// A copy never inherits its source's ACL.
    pub acl: CannedAcl,
    pub checksum_algorithm: Option<ChecksumAlgorithm>,
}

/// The version IDs in the result of a copy.
#[derive(Clone, Copy)]
pub struct CopyVersions {
    pub version_id: Option<VersionId>,
    pub source_version_id: Option<VersionId>,
}

/// Gets the version IDs that a copy expects, if it is still copying bytes at `time`. Its result has
/// others if a concurrent write or another attempt commits first.
pub struct CopyForecast {
    pub time: Instant,
    pub sender: watch::Sender<Option<CopyVersions>>,
}

struct CopyPlan {
    row: ObjectRow,
    range: Range<u64>,
    checksum_algorithm: Option<ChecksumAlgorithm>,
}

/// What is known about the result of a copy before it has read its source.
struct ExpectedCopy<'a> {
    size: u64,
    /// `None` unless the source's ETag is the MD5 of the bytes to copy.
    etag: Option<ETag>,
    source_modified_unix_ms: u64,
    attributes: &'a Attributes,
}

/// A copy waits behind other reads until the cluster has completed none for one request timeout.
fn limit_each_read<T>(
    context: &RequestContext,
    progress: &ProgressClock,
    blocks: impl Stream<Item = Result<T, GatewayError>> + Unpin,
) -> impl Stream<Item = Result<T, GatewayError>> + Unpin {
    Box::pin(stream::try_unfold(blocks, |mut blocks| async {
        let result = progress.run_until_stall(context.get_deadline(), blocks.try_next()).await;
        let block = result.ok_or(RefusalReason::StorageBusy)??;
        context.extend_deadline(progress);
        Ok(block.map(|block| (block, blocks)))
    }))
}

/// Runs `prediction` too if `transfer` outlasts the time of `forecast`, and then returns its version ID.
async fn run_transfer<T>(
    transfer: impl Future<Output = Result<T, GatewayError>>,
    forecast: Option<&CopyForecast>,
    prediction: impl Future<Output = Result<CopyVersions, GatewayError>>,
) -> Result<(T, Option<VersionId>), GatewayError> {
    let mut transfer = pin!(transfer);
    let Some(CopyForecast { time, sender }) = forecast else { return Ok((transfer.await?, None)) };
    if let Ok(result) = timeout_at(*time, &mut transfer).await {
        return Ok((result?, None));
    }
    let send_prediction = async {
        let versions = prediction.await?;
        sender.send_replace(Some(versions));
        Ok(versions.version_id)
    };
    try_join(transfer, send_prediction).await
}

impl CopyOptions {
    fn get_scope(&self) -> RequestScope {
        self.part.map_or(RequestScope::CopyObject, RequestScope::UploadPart)
    }
}

impl WriteRequest {
    fn create_copy_identity(&self, source: &CopySource, options: &CopyOptions) -> RequestIdentity {
        let CopySource { bucket_name, object, range, conditions } = source;
        let parameters = ("copy by name", bucket_name, &object.key, range, conditions, options);
        self.create_summary_identity(options.get_scope(), parameters)
    }

    /// Formats 1 to 4 recorded the ID of the source's bucket instead of its name.
    fn create_format_4_copy_identity(
        &self,
        source: &CopySource,
        options: &CopyOptions,
    ) -> RequestIdentity {
        let scope = options.get_scope();
        let parameters = ("copy", source, options);
        match self.source_version_id {
            Some(version_id) => self.create_summary_identity(scope, (parameters, version_id)),
            None => self.create_summary_identity(scope, parameters),
        }
    }

    fn convert_copy_receipt(
        &self,
        receipt: Receipt,
    ) -> Result<Written<ObjectSummary>, GatewayError> {
        let written = extract_summary(receipt, &self.create_checksum_cipher())?;
        let source_version_id = written.source_version_id.or(self.source_version_id);
        Ok(Written { source_version_id, ..written })
    }

    /// The mutation of a copy onto itself that stores no bytes.
    fn find_attribute_change(
        &self,
        source: &CopySource,
        options: &CopyOptions,
    ) -> Option<Mutation> {
        let keeps_content = source.object == self.object
            && self.source_version_id.is_none()
            && !self.rewrites_data
            && self.customer_key.is_none()
            && self.source_customer_key.is_none()
            && options.part.is_none()
            && options.checksum_algorithm.is_none();
        let CopyOptions { headers, tags, acl, .. } = keeps_content.then(|| options.clone())?;
        Some(Mutation::ReplaceAttributes { headers, tags, acl })
    }
}

impl ObjectStore {
    pub async fn copy_object(
        self: &Arc<Self>,
        context: &RequestContext,
        request: WriteRequest,
        source: CopySource,
        options: CopyOptions,
        forecast: Option<&CopyForecast>,
    ) -> Result<Written<ObjectSummary>, GatewayError> {
        let retry_deadline = context.get_deadline();
        loop {
            match self
                .attempt_copy(context, request.clone(), &source, options.clone(), forecast)
                .await
            {
                Err(GatewayError::Rejected(Rejection::SourceChanged))
                    if Instant::now() < retry_deadline => {}
                Err(error @ GatewayError::Rejected(Rejection::RequestIdReused)) => {
                    let written = self.find_copy_result(context, &request, &source, &options);
                    return written.await?.ok_or(error);
                }
                result => return request.convert_copy_receipt(result?),
            }
        }
    }

    /// Returns the recorded result of a copy, or `None` if it has none. Does not read its source.
    pub async fn find_copy_result(
        &self,
        context: &RequestContext,
        request: &WriteRequest,
        source: &CopySource,
        options: &CopyOptions,
    ) -> Result<Option<Written<ObjectSummary>>, GatewayError> {
        for identity in [
            request.create_copy_identity(source, options),
            request.create_format_4_copy_identity(source, options),
        ] {
            let outcome = self.find_original_outcome(context, &request.object, identity).await?;
            if let Some(receipt) = outcome.transpose()? {
                if request.token.may_share_id() {
                    return Err(Rejection::AmbiguousDuplicate.into());
                }
                return request.convert_copy_receipt(receipt).map(Some);
            }
        }
        Ok(None)
    }

    async fn attempt_copy(
        self: &Arc<Self>,
        context: &RequestContext,
        mut request: WriteRequest,
        source: &CopySource,
        options: CopyOptions,
        forecast: Option<&CopyForecast>,
    ) -> Result<Receipt, GatewayError> {
        let mut identity = request.create_copy_identity(source, &options);
        let mut attribute_change = request.find_attribute_change(source, &options);
        if let Some(mutation) =
            attribute_change.take_if(|_| source.conditions == ReadConditions::default())
        {
            return self.commit_mutation(context, request, identity, mutation).await;
        }
        // Another process's success answers this request only if it copied the same bytes.
        if (options.part.is_some() || !request.token.may_share_id())
            && let Some(outcome) = self.find_outcome(context, &request.object, identity).await?
            && (outcome.is_ok() || !request.token.may_share_id())
        {
            return Ok(outcome?);
        }
        let CopyPlan { row, range, checksum_algorithm } =
            match self.plan_copy(context, &request, source, &options).await {
                Ok(plan) => plan,
                // The fingerprint covers both keys, so no attempt of this request has others.
                Err(GatewayError::CustomerKey(error)) => {
                    let error = Rejection::CustomerKey(error).into();
                    return self.record_failure(context, request, identity, error).await;
                }
                Err(error) => return self.record_failure(context, request, identity, error).await,
            };
        identity.source_version_id = row.get_version_id();
        if source.object == request.object && options.part.is_none() {
            let state = row.describe_as_source(request.source_version_id);
            request.conditions.push(Condition::SourceUnchanged(state.into()));
        }
        if let Some(mutation) = attribute_change {
            return self.commit_mutation(context, request, identity, mutation).await;
        }
        let value = row.value;
        let size = range.end - range.start;
        let attributes =
            value.attributes.clone().replace_fields(options.headers, options.tags, options.acl);
        let customer_key = request.source_customer_key.clone();
        let has_md5 = value.digest.etag.part_count == 0
            && customer_key.is_none()
            && size == value.digest.size;
        let expected = ExpectedCopy {
            size,
            etag: has_md5.then(|| request.conceal_digest(value.digest.clone()).etag),
            source_modified_unix_ms: row.modified_unix_ms,
            attributes: &attributes,
        };
        let transfer = async {
            let blocks = self
                .open_reader(
                    context,
                    DownloadRequest { object: source.object.clone(), value, range, customer_key },
                    REQUEST_TIMEOUT,
                )
                .await?;
            let reader = StreamReader::new(limit_each_read(context, &self.read_progress, blocks));
            let source = BodySource::new(reader, Some(size), checksum_algorithm);
            self.store_source(context, &request, source).await
        };
        let prediction = self.predict_versions(&request, identity, options.part, expected);
        let ((body, digest), reserved_id) = match run_transfer(transfer, forecast, prediction).await
        {
            // The shard answers with the recorded error instead if that still holds.
            Err(error @ GatewayError::Rejected(Rejection::AmbiguousDuplicate)) => {
                return self.record_failure(context, request, identity, error).await;
            }
            result => result?,
        };
        request.conditions.extend(reserved_id.map(Condition::PreferredVersion));
        let digest = request.conceal_digest(digest);
        let content = match size == 0 && options.part.is_none() {
            true => Box::pin(self.store_padding(context, &request)).await?,
            false => body.content,
        };
        let mutation = match options.part {
            Some(part) => part.create_mutation(digest, content),
            None => Mutation::Put(Box::new(ObjectValue {
                digest,
                attributes,
                multipart: None,
                customer_key_check: self.create_key_check(request.customer_key.as_ref()),
                content,
            })),
        };
        self.commit_mutation(context, request, identity, mutation).await
    }

    /// Whether the commit can confirm a duplicate of the copy `recorded` whose ID may be shared. That
    /// needs the key to have what this attempt would write. Only hashing a multipart or SSE-C source
    /// would tell whether its bytes have changed, so its modification time stands in for them.
    async fn can_confirm_duplicate(
        &self,
        context: &RequestContext,
        request: &WriteRequest,
        expected: &ExpectedCopy<'_>,
        recorded: &Written<ObjectSummary>,
    ) -> Result<bool, GatewayError> {
        let current = match self.get_version(context, &request.object, None).await {
            Ok(row) => row.into_object(),
            Err(GatewayError::Rejected(Rejection::NoSuchKey)) => None,
            Err(error) => return Err(error),
        };
        let Some(current) = current else { return Ok(false) };
        let ObjectValue { digest, attributes, .. } = &current.value;
        let has_source_bytes = match expected.etag {
            Some(etag) => digest.etag == etag,
            None => {
                digest.etag == recorded.value.digest.etag
                    && digest.size == expected.size
                    && expected.source_modified_unix_ms <= recorded.value.modified_unix_ms
            }
        };
        Ok(has_source_bytes
            && attributes == expected.attributes
            && recorded.version_id.is_none_or(|id| id == current.get_version().id)
            && check_conditions(&request.conditions, Some(&current)).is_ok())
    }

    /// Returns the IDs of the recorded attempt, or else reserves one. Fails with `AmbiguousDuplicate` for
    /// a duplicate that the commit would refuse, which would be after the head of its response.
    async fn predict_versions(
        &self,
        request: &WriteRequest,
        identity: RequestIdentity,
        part: Option<PartTarget>,
        expected: ExpectedCopy<'_>,
    ) -> Result<CopyVersions, GatewayError> {
        let (object, context) = (&request.object, &RequestContext::start_now());
        match self.find_outcome(context, object, identity).await? {
            Some(Ok(receipt)) => {
                let recorded = request.convert_copy_receipt(receipt)?;
                if request.token.may_share_id()
                    && part.is_none()
                    && !self.can_confirm_duplicate(context, request, &expected, &recorded).await?
                {
                    return Err(Rejection::AmbiguousDuplicate.into());
                }
                let Written { version_id, source_version_id, .. } = recorded;
                return Ok(CopyVersions { version_id, source_version_id });
            }
            Some(Err(_)) => return Err(Rejection::AmbiguousDuplicate.into()),
            None => {}
        }
        let mut version_id = None;
        if part.is_none() {
            let nonce = u64::from_le_bytes(self.environment().generate_bytes());
            let command = Command::ReserveVersion { object: object.clone(), nonce };
            let shard_id = self.index().find_shard(object);
            let receipt = self.index().run_command(shard_id, &command, context.get_deadline());
            version_id = Written::new((), &receipt.await??).version_id;
        }
        let source_version_id = identity.source_version_id.or(request.source_version_id);
        Ok(CopyVersions { version_id, source_version_id })
    }

    async fn plan_copy(
        &self,
        context: &RequestContext,
        request: &WriteRequest,
        source: &CopySource,
        options: &CopyOptions,
    ) -> Result<CopyPlan, GatewayError> {
        let version_id = request.source_version_id;
        let if_marker = version_id.map_or(Rejection::NoSuchKey, |_| Rejection::DeleteMarker);
        let row = self.get_version(context, &source.object, version_id).await?;
        let row = row.into_object().ok_or(if_marker)?;
        source.conditions.check_row(&row).map_err(|_| Rejection::PreconditionFailed)?;
        let size = row.value.digest.size;
        let range = source.range.clone().unwrap_or(0..size);
        if range.start > range.end || range.end > size {
            return Err(Rejection::InvalidRange { size }.into());
        }
        if range.end - range.start > MAX_COPY_SIZE {
            return Err(Rejection::SourceTooLarge { max_size: MAX_COPY_SIZE }.into());
        }
        let scheme = match options.part {
            Some(part) => self.check_upload(context, request, part.upload_id).await?,
            None => row.value.digest.checksum.as_ref().map(|checksum| checksum.scheme),
        };
        let checksum_algorithm =
            options.checksum_algorithm.or(scheme.map(|scheme| scheme.algorithm));
        check_customer_key(
            row.value.customer_key_check.as_ref(),
            request.source_customer_key.as_ref(),
        )?;
        Ok(CopyPlan { row, range, checksum_algorithm })
    }
}
