//! What identifies a mutation, so that it is applied at most once.

use groupstore_types::object::RequestSource;
use groupstore_types::{RequestId, VersionId};
use serde::{Deserialize, Serialize};

/// A signature's digest only tells the first attempts with one ID apart, and each record holds it.
const SIGNATURE_DIGEST_BITS: u32 = 28;

/// Identifies a mutation and its content.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RequestIdentity {
    pub id: RequestId,
    /// A hash of the operation, its parameters and its body.
    pub fingerprint: [u8; 8],
    /// Whether the receipt carries an object's summary. A request with a body can compute its own
    /// response, which keeps its record small.
    pub needs_summary: bool,
    /// What was mixed into the client's ID to make `id`: a hash of the operation, upload ID,
    /// part number and batch entry, or 0 for none. Formats 1 and 2 recorded every ID without a scope.
    pub scope: u64,
    pub attempt: Attempt,
    /// In an object's row, the log's elapsed minutes when the request was applied, rounded up.
    /// `None` in the rows and commands of formats 1 and 2.
    pub applied_minute: Option<u32>,
    pub source: RequestSource,
    /// `None` in rows, and in the commands of formats 1 to 3.
    pub format_3: Option<Format3Identity>,
    /// `None` in rows, and in the commands of formats 1 to 4, which replay by their own rules.
    pub format_5: Option<Format5Options>,
    /// The version that a copy read, which its duplicates report too.
    pub source_version_id: Option<VersionId>,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Format5Options {
    pub id_sharing: IdSharing,
}

/// Whether another process may have sent a different request with the same ID and content.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum IdSharing {
    #[default]
    Impossible,
    /// Like `Possible`, but a first attempt with another signature is a new request. Only in logs.
    PossibleWithinSignature,
    Possible,
}

/// How formats 1 to 3 recorded the same request. Their fingerprints omit some options, and all
/// entries of a batch that name one key shared an ID.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Format3Identity {
    pub fingerprint: [u8; 8],
    pub scope: u64,
    /// Such a record does not show which customer key its request had, so it cannot confirm one.
    pub has_customer_key: bool,
}

/// What `amz-sdk-request` says about a request, if its SDK repeats invocation IDs.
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
        let attempt = Attempt::Unmarked;
        let applied_minute = Some(0);
        let source = RequestSource::Client;
        Self {
            id,
            fingerprint,
            needs_summary,
            scope: 0,
            attempt,
            applied_minute,
            source,
            format_3: None,
            format_5: None,
            source_version_id: None,
        }
    }

    /// `None` in rows, and in the commands of formats 1 to 4.
    pub(crate) fn get_id_sharing(&self) -> Option<IdSharing> {
        self.format_5.map(|options| options.id_sharing)
    }

    /// Makes the ID of this request differ from its ID in any other `scope`.
    pub fn with_scope(self, scope: u64, mut attempt: Attempt) -> Self {
        if let Attempt::First { signature_digest, .. } = &mut attempt {
            *signature_digest %= 1 << SIGNATURE_DIGEST_BITS;
        }
        Self { id: mix_into_id(self.id, scope), scope, attempt, ..self }
    }

    /// The identity with which formats 1 to 3 recorded this request.
    pub fn convert_to_format_3(&self) -> Option<Self> {
        let Format3Identity { fingerprint, scope, .. } = self.format_3?;
        let id = mix_into_id(self.get_unscoped_id(), scope);
        Some(Self { id, fingerprint, scope, format_3: None, ..*self })
    }

    pub(crate) fn get_unscoped_id(&self) -> RequestId {
        mix_into_id(self.id, self.scope)
    }

    pub(crate) fn get_version_nonce(&self) -> u64 {
        u128::from_be_bytes(self.get_unique_id().0) as u64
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
