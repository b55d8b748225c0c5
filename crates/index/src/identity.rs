//! What identifies a mutation, so that it is applied at most once.

use groupstore_types::RequestId;
use serde::{Deserialize, Serialize};

/// Identifies a mutation and its content.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedIdentity", into = "EncodedIdentity")]
pub struct RequestIdentity {
    pub id: RequestId,
    /// A hash of the operation, its parameters and its body.
    pub fingerprint: [u8; 8],
    /// Whether the receipt carries an object's summary. A request with a body can compute its own
    /// response, which keeps its record small.
    pub needs_summary: bool,
    /// What was mixed into an SDK's invocation ID to make `id`: a hash of the operation, upload ID
    /// and part number, or 0 for none. Formats 1 and 2 recorded every ID without a scope.
    pub scope: u64,
    pub attempt: Attempt,
}

/// What an SDK's `amz-sdk-request` header says about a request.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Attempt {
    /// Every request with the ID is the same request.
    #[default]
    Unmarked,
    /// Not a retry, though a proxy may replay it. Forked clients repeat IDs in first attempts.
    First {
        signed_unix_seconds: u32,
        /// A hash of the signature, which is equal in a replay.
        signature_digest: u64,
    },
    Retry {
        signed_unix_seconds: u32,
    },
}

impl RequestIdentity {
    /// The identity of a request whose ID is never used for another.
    pub fn new(id: RequestId, fingerprint: [u8; 8], needs_summary: bool) -> Self {
        Self { id, fingerprint, needs_summary, scope: 0, attempt: Attempt::Unmarked }
    }

    /// Makes the ID of this request differ from its ID in any other `scope`.
    pub fn with_scope(self, scope: u64, attempt: Attempt) -> Self {
        Self { id: mix_into_id(self.id, scope), scope, attempt, ..self }
    }

    pub(crate) fn get_unscoped_id(&self) -> RequestId {
        mix_into_id(self.id, self.scope)
    }

    /// An ID that also differs between the first attempts of clients that repeat `id`.
    pub(crate) fn get_unique_id(&self) -> RequestId {
        match self.attempt {
            Attempt::First { signature_digest, .. } => {
                mix_into_id(self.id, signature_digest ^ u64::from_le_bytes(self.fingerprint))
            }
            _ => self.id,
        }
    }
}

/// Mixing the same `value` again restores `id`.
pub(crate) fn mix_into_id(id: RequestId, value: u64) -> RequestId {
    RequestId((u128::from_be_bytes(id.0) ^ u128::from(value)).to_be_bytes())
}

#[derive(Serialize, Deserialize)]
struct EncodedIdentity {
    id: RequestId,
    fingerprint: [u8; 8],
    version: IdentityVersion,
}

/// Formats 1 and 2 ended an identity with `needs_summary`, which encodes as the first two variants.
#[derive(Serialize, Deserialize)]
enum IdentityVersion {
    Format2WithoutSummary,
    Format2WithSummary,
    Format3 { needs_summary: bool, scope: u64, attempt: Attempt },
}

impl From<EncodedIdentity> for RequestIdentity {
    fn from(EncodedIdentity { id, fingerprint, version }: EncodedIdentity) -> Self {
        match version {
            IdentityVersion::Format2WithoutSummary => Self::new(id, fingerprint, false),
            IdentityVersion::Format2WithSummary => Self::new(id, fingerprint, true),
            IdentityVersion::Format3 { needs_summary, scope, attempt } => {
                Self { id, fingerprint, needs_summary, scope, attempt }
            }
        }
    }
}

impl From<RequestIdentity> for EncodedIdentity {
    fn from(identity: RequestIdentity) -> Self {
        let RequestIdentity { id, fingerprint, needs_summary, scope, attempt } = identity;
        Self {
            id,
            fingerprint,
            version: IdentityVersion::Format3 { needs_summary, scope, attempt },
        }
    }
}
