//! What a mutation names, and the identity by which its shard recognizes a duplicate.
//!
//! Invariant: the fingerprint covers every input that changes the outcome. Records hold
//! fingerprints, so the encoding of an existing input never changes.

use groupstore_index::protocol::{Condition, Mutation};
use groupstore_index::rows::{
    Attempt, ChecksumAlgorithm, Format3Identity, Format5Options, IdSharing, RequestIdentity,
    UploadId,
};
use groupstore_types::object::RequestSource;
use groupstore_types::{CustomerKey, ObjectKey, RequestId, VersionId, codec};
use serde::Serialize;
use sha2::{Digest, Sha256};
use smallvec::SmallVec;

use super::PartTarget;

/// The first `N` bytes of the SHA-256 of the encoding of `value`.
pub fn compute_digest<const N: usize>(value: &impl Serialize) -> [u8; N] {
    let encoding = codec::encode_after(SmallVec::<[u8; 256]>::new(), value);
    *Sha256::digest(encoding).first_chunk().expect("N is at most 32")
}

/// How a client identifies a mutation.
#[derive(Debug, Clone, Copy)]
pub enum RequestToken {
    /// The ID means exactly one request: it is an `Idempotency-Key`, or random.
    Exact(RequestId),
    /// An SDK's invocation ID. Some SDKs share one among the steps of a multipart upload. `attempt`
    /// is [`Attempt::Unmarked`] unless forked processes of the SDK repeat the ID. With
    /// `may_share_id`, a duplicate is confirmed only while its effect holds.
    Invocation { id: RequestId, attempt: Attempt, may_share_id: bool },
    /// A random ID for a client that sends none, which covers the gateway's own retries. Its time
    /// spares the index the search of its older records.
    Generated { id: RequestId, unix_seconds: u32 },
}

impl RequestToken {
    /// Whether different requests may have this ID and the same content.
    pub fn may_share_id(self) -> bool {
        matches!(self, Self::Invocation { may_share_id: true, .. })
    }
}

impl From<RequestId> for RequestToken {
    fn from(id: RequestId) -> Self {
        Self::Exact(id)
    }
}

/// Requests in different scopes are different, even if they have the same invocation ID.
/// Recorded IDs depend on the order of the variants.
#[derive(Clone, Copy, Serialize)]
pub enum RequestScope {
    PutObject,
    DeleteObject,
    SetTags,
    SetAcl,
    CopyObject,
    CreateUpload,
    UploadPart(PartTarget),
    CompleteUpload(UploadId),
    AbortUpload(UploadId),
}

/// An input that a request sets to other than its default. Recorded fingerprints depend on the
/// order of the variants, so append new ones.
#[derive(Serialize)]
enum RequestOption<'a> {
    CustomerKey(&'a [u8; 32]),
    SourceCustomerKey(&'a [u8; 32]),
    RewritesData,
    VersionId(VersionId),
    SourceVersionId(VersionId),
    Source(RequestSource),
    ChecksumAlgorithm(ChecksumAlgorithm),
}

/// Tells apart the entries of a batch that name one key, and so have the same [`RequestToken`].
#[derive(Debug, Default, Clone, Copy, PartialEq, Serialize)]
pub struct BatchEntry {
    pub version_id: Option<VersionId>,
    /// Numbers the entries of one version that have different conditions.
    pub variant_index: usize,
}

/// What every mutation names.
#[derive(Clone)]
pub struct WriteRequest {
    pub object: ObjectKey,
    pub token: RequestToken,
    pub batch_entry: BatchEntry,
    pub conditions: Vec<Condition>,
    /// Encrypts the bytes that the request stores.
    pub customer_key: Option<CustomerKey>,
    /// Decrypts the source of a copy.
    pub source_customer_key: Option<CustomerKey>,
    /// Makes a copy onto itself store the bytes again, which encrypts them with the current key.
    pub rewrites_data: bool,
    /// The version to delete, or whose tags or ACL to set, instead of the current one.
    pub version_id: Option<VersionId>,
    /// The version that a copy reads, instead of the current one.
    pub source_version_id: Option<VersionId>,
    pub source: RequestSource,
    /// The checksum to store with the body, as the request names it.
    pub checksum_algorithm: Option<ChecksumAlgorithm>,
}

impl WriteRequest {
    pub fn new(object: ObjectKey, token: impl Into<RequestToken>) -> Self {
        Self {
            object,
            token: token.into(),
            batch_entry: BatchEntry::default(),
            conditions: Vec::new(),
            customer_key: None,
            source_customer_key: None,
            rewrites_data: false,
            version_id: None,
            source_version_id: None,
            source: RequestSource::Client,
            checksum_algorithm: None,
        }
    }

    /// `parameters` are the inputs of the operation that are not in `self`.
    pub(super) fn create_identity(
        &self,
        scope: RequestScope,
        parameters: impl Serialize,
    ) -> RequestIdentity {
        // The pattern has no `..`, so a new field does not compile until it is used here.
        let Self {
            // The token is derived from the bucket's name and the key.
            object: _,
            token,
            batch_entry,
            conditions,
            customer_key,
            source_customer_key,
            rewrites_data,
            version_id,
            source_version_id,
            source,
            checksum_algorithm,
        } = self;
        let options = [
            customer_key.as_ref().map(|key| RequestOption::CustomerKey(&key.0)),
            source_customer_key.as_ref().map(|key| RequestOption::SourceCustomerKey(&key.0)),
            rewrites_data.then_some(RequestOption::RewritesData),
            version_id.map(RequestOption::VersionId),
            source_version_id.map(RequestOption::SourceVersionId),
            (*source != RequestSource::Client).then_some(RequestOption::Source(*source)),
            checksum_algorithm.map(RequestOption::ChecksumAlgorithm),
        ];
        let options: Vec<_> = options.into_iter().flatten().collect();
        let (id, attempt, operation_scope) = match (*token, scope) {
            (RequestToken::Exact(id), _) => (id, Attempt::Unmarked, 0),
            (RequestToken::Generated { id, unix_seconds }, _) => {
                (id, Attempt::First { signed_unix_seconds: unix_seconds, signature_digest: 0 }, 0)
            }
            (RequestToken::Invocation { id, attempt, .. }, RequestScope::PutObject) => {
                (id, attempt, 0)
            }
            (RequestToken::Invocation { id, attempt, .. }, scope) => {
                (id, attempt, u64::from_le_bytes(compute_digest(&scope)))
            }
        };
        let entry_scope = match *batch_entry == BatchEntry::default() {
            true => 0,
            false => u64::from_le_bytes(compute_digest(&("batch entry", batch_entry))),
        };
        let mut format_3 = Format3Identity {
            fingerprint: compute_digest(&(parameters, conditions)),
            scope: operation_scope,
            has_customer_key: customer_key.is_some(),
        };
        let fingerprint = compute_digest(&(format_3.fingerprint, options));
        if format_3.has_customer_key {
            // The log must not hold a hash of the plaintext's MD5 that omits the customer key.
            format_3.fingerprint = fingerprint;
        }
        let id_sharing =
            if token.may_share_id() { IdSharing::Possible } else { IdSharing::Impossible };
        let identity = RequestIdentity {
            format_5: Some(Format5Options { id_sharing }),
            source: *source,
            format_3: Some(format_3),
            ..RequestIdentity::new(id, fingerprint, false)
        };
        identity.with_scope(operation_scope ^ entry_scope, attempt)
    }

    /// Formats 1 and 2 recorded a mutation of the null version as one of the current object. Returns
    /// that identity, if a client can have sent this request then.
    pub(super) fn create_format_2_identity(
        &self,
        scope: RequestScope,
        mutation: &Mutation,
    ) -> Option<RequestIdentity> {
        if self.version_id? != VersionId::Null
            || matches!(self.token, RequestToken::Generated { .. })
        {
            return None;
        }
        let mutation = match mutation {
            Mutation::DeleteVersion(_) => Mutation::Delete,
            Mutation::SetVersionTags { tags, .. } => Mutation::SetTags(tags.clone()),
            Mutation::SetVersionAcl { acl, .. } => Mutation::SetAcl(*acl),
            _ => return None,
        };
        let request = Self { version_id: None, batch_entry: BatchEntry::default(), ..self.clone() };
        request.create_identity(scope, ("bodiless", &mutation)).convert_to_format_3()
    }

    pub(super) fn create_summary_identity(
        &self,
        scope: RequestScope,
        parameters: impl Serialize,
    ) -> RequestIdentity {
        RequestIdentity { needs_summary: true, ..self.create_identity(scope, parameters) }
    }
}
