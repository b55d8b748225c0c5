//! CopyObject and UploadPartCopy. A copy to another key copies bytes, so a record has one owner.
//!
//! The fingerprint covers the request and not the source's content, so a retry gets the original
//! response after the source has changed or is gone.

use std::ops::Range;
use std::sync::Arc;

use futures::{Stream, TryStreamExt, stream};
use groupstore_index::protocol::{Mutation, Rejection};
use groupstore_index::rows::{CannedAcl, ChecksumAlgorithm, ObjectSummary, ObjectValue, Tags};
use groupstore_types::{ObjectKey, StreamReader, VersionId};
use serde::Serialize;
use tokio::time::timeout_at;

use super::{
    BodySource, PartTarget, ReadConditions, RequestScope, WriteRequest, Written, extract_summary,
};
use crate::{DownloadRequest, GatewayError, ObjectStore, RefusalReason, RequestContext};

const MAX_COPY_SIZE: u64 = 5 << 30;

#[derive(Serialize)]
pub struct CopySource {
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

struct CopyPlan {
    value: ObjectValue,
    version_id: Option<VersionId>,
    range: Range<u64>,
    checksum_algorithm: Option<ChecksumAlgorithm>,
}

/// A download may wait long for memory, because it cannot be refused any more. A copy can.
fn limit_each_read<T>(
    context: &RequestContext,
    blocks: impl Stream<Item = Result<T, GatewayError>> + Unpin,
) -> impl Stream<Item = Result<T, GatewayError>> + Unpin {
    Box::pin(stream::try_unfold(blocks, |mut blocks| async {
        let result = timeout_at(context.get_deadline(), blocks.try_next()).await;
        Ok(result.map_err(|_| RefusalReason::StorageBusy)??.map(|block| (block, blocks)))
    }))
}

impl ObjectStore {
    pub async fn copy_object(
        self: &Arc<Self>,
        context: &RequestContext,
        request: WriteRequest,
        source: CopySource,
        options: CopyOptions,
    ) -> Result<Written<ObjectSummary>, GatewayError> {
        let scope = options.part.map_or(RequestScope::CopyObject, RequestScope::UploadPart);
        let cipher = &request.create_checksum_cipher();
        let parameters = ("copy", &source, &options);
        let source_version_id = request.source_version_id;
        let identity = match source_version_id {
            Some(version_id) => request.create_summary_identity(scope, (parameters, version_id)),
            None => request.create_summary_identity(scope, parameters),
        };
        if source.object == request.object
            && source_version_id.is_none()
            && !request.rewrites_data
            && request.customer_key.is_none()
            && request.source_customer_key.is_none()
            && source.conditions == ReadConditions::default()
            && let CopyOptions { part: None, checksum_algorithm: None, headers, tags, acl } =
                options
        {
            let mutation = Mutation::ReplaceAttributes { headers, tags, acl };
            let receipt = self.commit_mutation(context, request, identity, mutation);
            return extract_summary(receipt.await?, cipher);
        }
        if let Some(outcome) = self.find_outcome(context, &request.object, identity).await? {
            return Ok(Written { source_version_id, ..extract_summary(outcome?, cipher)? });
        }
        let CopyPlan { value, version_id: source_version_id, range, checksum_algorithm } =
            match self.plan_copy(context, &request, &source, &options).await {
                Ok(plan) => plan,
                Err(error) => {
                    let receipt = self.record_failure(context, request, identity, error).await?;
                    return extract_summary(receipt, cipher);
                }
            };
        let size = range.end - range.start;
        let attributes =
            value.attributes.clone().replace_fields(options.headers, options.tags, options.acl);
        let customer_key = request.source_customer_key.clone();
        let blocks = self
            .open_download(
                context,
                DownloadRequest { object: source.object, value, range, customer_key },
            )
            .await?;
        let reader = StreamReader::new(limit_each_read(context, blocks));
        let source = BodySource::new(reader, Some(size), checksum_algorithm);
        let (body, digest) = self.store_source(context, &request, source).await?;
        let digest = request.conceal_digest(digest);
        let content = body.content;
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
        let receipt = self.commit_mutation(context, request, identity, mutation).await?;
        Ok(Written { source_version_id, ..extract_summary(receipt, cipher)? })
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
        Ok(CopyPlan {
            version_id: row.get_version_id(),
            value: row.value,
            range,
            checksum_algorithm,
        })
    }
}
