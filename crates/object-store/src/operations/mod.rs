//! S3 operations as index commands and queries, free of HTTP.
//!
//! Invariant: the response to a mutation is the outcome that its shard recorded for the request
//! ID, also when the gateway itself found the reason to refuse it.

mod bucket_requests;
mod buckets;
mod copy;
mod empty_objects;
mod encryption;
mod multipart;
mod read;
mod reconciliation;
mod request;
mod versions;
mod write;

pub use buckets::DeletionResult;
pub use copy::{CopyForecast, CopyOptions, CopySource, CopyVersions};
pub use encryption::{ChecksumCipher, Encryption, check_customer_key};
use groupstore_index::protocol::{Command, Mutation, Outcome, Receipt, Rejection};
use groupstore_index::queries::{FindOutcome, ShardQuery};
use groupstore_index::rows::{Attempt, ObjectSummary, RequestIdentity};
use groupstore_types::{ObjectKey, VersionId};
pub use multipart::{CompletedPart, CompletionRequest, MAX_PART_NUMBER, PartTarget};
pub use read::{ConditionFailure, ReadConditions};
pub use request::{BatchEntry, RequestScope, RequestToken, WriteRequest, compute_digest};
pub use versions::{UndeleteError, UndeleteProgress, UndeleteReport, UndeleteRequest};
pub use write::BodySource;

pub use crate::transfer::checksum::compute_body_digest;
use crate::{GatewayError, ObjectStore, RequestClass, RequestContext};

/// The result of a committed mutation, and the version that it created, changed or removed.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Written<T> {
    pub value: T,
    /// `None` if the bucket was never versioned.
    pub version_id: Option<VersionId>,
    pub is_delete_marker: bool,
    /// The version that a copy read.
    pub source_version_id: Option<VersionId>,
}

impl<T> Written<T> {
    fn new(value: T, receipt: &Receipt) -> Self {
        let (version_id, is_delete_marker) = match receipt {
            Receipt::Version(receipt) => (Some(receipt.version_id), receipt.is_delete_marker),
            Receipt::Copied { source_version_id, receipt } => {
                let source_version_id = Some(*source_version_id);
                return Self { source_version_id, ..Self::new(value, receipt) };
            }
            _ => (None, false),
        };
        Self { value, version_id, is_delete_marker, source_version_id: None }
    }
}

/// A receipt without a summary belongs to a different operation with the same fingerprint.
fn extract_summary(
    receipt: Receipt,
    cipher: &ChecksumCipher,
) -> Result<Written<ObjectSummary>, GatewayError> {
    let mut summary = receipt.clone().into_summary().ok_or(Rejection::RequestIdReused)?;
    cipher.unseal_digest(&mut summary.digest);
    Ok(Written::new(summary, &receipt))
}

impl ObjectStore {
    async fn commit_mutation(
        &self,
        context: &RequestContext,
        request: WriteRequest,
        identity: RequestIdentity,
        mutation: Mutation,
    ) -> Result<Receipt, GatewayError> {
        let WriteRequest { object, conditions, .. } = request;
        let shard_id = self.index().find_shard(&object);
        let command = Command::Mutate { object, request: identity, conditions, mutation };
        let receipt =
            self.commit_command(context, shard_id, &command, context.get_deadline()).await?;
        context.record_work(&[RequestClass::Upload, RequestClass::Mutation]);
        Ok(receipt)
    }

    /// Commits a mutation that is the same in every attempt, and so is its own fingerprint.
    async fn commit_bodiless(
        &self,
        context: &RequestContext,
        request: WriteRequest,
        scope: RequestScope,
        mutation: Mutation,
    ) -> Result<Receipt, GatewayError> {
        if let Some(identity) = request.create_format_2_identity(scope, &mutation)
            && let Some(outcome) =
                Box::pin(self.find_original_outcome(context, &request.object, identity)).await?
        {
            return Ok(outcome?);
        }
        let identity = request.create_identity(scope, ("bodiless", &mutation));
        self.commit_mutation(context, request, identity, mutation).await
    }

    /// Records `error` if it is a final rejection. An attempt that committed first prevails.
    async fn record_failure(
        &self,
        context: &RequestContext,
        request: WriteRequest,
        identity: RequestIdentity,
        error: GatewayError,
    ) -> Result<Receipt, GatewayError> {
        match error {
            GatewayError::Rejected(rejection) if rejection != Rejection::BucketDeleted => {
                let mutation = Mutation::Reject(rejection);
                self.commit_mutation(context, request, identity, mutation).await
            }
            error => Err(error),
        }
    }

    async fn query_shard<Q: ShardQuery>(
        &self,
        context: &RequestContext,
        object: &ObjectKey,
        query: Q,
    ) -> Result<Q::Response, GatewayError> {
        let shard_id = self.index().find_shard(object);
        let response = self.index().query(shard_id, query, context.get_deadline()).await?;
        context.record_work(&[RequestClass::Read]);
        Ok(response)
    }

    /// Whether the ID of `request` has a record in `scope`, so that it cannot be applied any more.
    pub async fn is_duplicate(
        &self,
        context: &RequestContext,
        request: &WriteRequest,
        scope: RequestScope,
    ) -> Result<bool, GatewayError> {
        let identity = request.create_identity(scope, ());
        Ok(!matches!(identity.attempt, Attempt::First { .. })
            && self.find_outcome(context, &request.object, identity).await?.is_some())
    }

    /// Like [`Self::find_outcome`], but ignores a record with another fingerprint.
    async fn find_original_outcome(
        &self,
        context: &RequestContext,
        object: &ObjectKey,
        request: RequestIdentity,
    ) -> Result<Option<Outcome>, GatewayError> {
        let outcome = self.find_outcome(context, object, request).await?;
        Ok(outcome.filter(|outcome| *outcome != Err(Rejection::RequestIdReused)))
    }

    async fn find_outcome(
        &self,
        context: &RequestContext,
        object: &ObjectKey,
        request: RequestIdentity,
    ) -> Result<Option<Outcome>, GatewayError> {
        let query = FindOutcome { object: object.clone(), request };
        self.query_shard(context, object, query).await
    }
}
