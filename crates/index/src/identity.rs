//! What identifies a mutation, so that it is applied at most once.

use groupstore_types::RequestId;
use serde::{Deserialize, Serialize};

/// A signature's digest only tells the first attempts with one ID apart, and each record holds it.
const SIGNATURE_DIGEST_BITS: u32 = 28;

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
    /// In an object's row, the log's elapsed minutes when the request was applied, rounded up.
    /// `None` in the rows and commands of formats 1 and 2.
    pub applied_minute: Option<u32>,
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
        let (attempt, applied_minute) = (Attempt::Unmarked, Some(0));
        Self { id, fingerprint, needs_summary, scope: 0, attempt, applied_minute }
    }

    /// Makes the ID of this request differ from its ID in any other `scope`.
    pub fn with_scope(self, scope: u64, mut attempt: Attempt) -> Self {
        if let Attempt::First { signature_digest, .. } = &mut attempt {
            *signature_digest %= 1 << SIGNATURE_DIGEST_BITS;
        }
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
    Format3 { needs_summary: bool, scope: u64, attempt: Attempt, applied_minute: u32 },
}

impl From<EncodedIdentity> for RequestIdentity {
    fn from(EncodedIdentity { id, fingerprint, version }: EncodedIdentity) -> Self {
        let create_format_2 = |needs_summary| Self {
            applied_minute: None,
            ..Self::new(id, fingerprint, needs_summary)
        };
        match version {
            IdentityVersion::Format2WithoutSummary => create_format_2(false),
            IdentityVersion::Format2WithSummary => create_format_2(true),
            IdentityVersion::Format3 { needs_summary, scope, attempt, applied_minute } => {
                let applied_minute = Some(applied_minute);
                Self { id, fingerprint, needs_summary, scope, attempt, applied_minute }
            }
        }
    }
}

impl From<RequestIdentity> for EncodedIdentity {
    fn from(identity: RequestIdentity) -> Self {
        let RequestIdentity { id, fingerprint, needs_summary, scope, attempt, .. } = identity;
        let version = match identity.applied_minute {
            Some(applied_minute) => {
                IdentityVersion::Format3 { needs_summary, scope, attempt, applied_minute }
            }
            None if needs_summary => IdentityVersion::Format2WithSummary,
            None => IdentityVersion::Format2WithoutSummary,
        };
        Self { id, fingerprint, version }
    }
}
