//! The record of one request, from which its duplicates are answered.

use serde::{Deserialize, Serialize};

use crate::outcome::{Outcome, Receipt, Rejection, VersionReceipt};
use crate::rows::{Attempt, BodyDigest, ObjectRow, ObjectSummary, RequestIdentity, Version};

#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "EncodedRequestRow", into = "EncodedRequestRow")]
pub struct RequestRow {
    pub fingerprint: [u8; 8],
    pub attempt: Attempt,
    pub outcome: Outcome,
    /// The period of the request table that holds the record. It is in the key, not the row.
    pub period: u64,
}

impl RequestRow {
    pub fn new(request: RequestIdentity, outcome: Outcome) -> Self {
        Self { fingerprint: request.fingerprint, attempt: request.attempt, outcome, period: 0 }
    }

    /// The record of the request that wrote `row`.
    pub fn from_object(row: &ObjectRow) -> Self {
        Self::new(row.request, Ok(create_object_receipt(row)))
    }
}

pub fn create_receipt(
    request: RequestIdentity,
    modified_unix_ms: u64,
    digest: &BodyDigest,
) -> Receipt {
    match request.needs_summary {
        true => Receipt::Stored(ObjectSummary { modified_unix_ms, digest: digest.clone() }),
        false => Receipt::Done,
    }
}

/// The response to the request that wrote `row`.
pub fn create_object_receipt(row: &ObjectRow) -> Receipt {
    let receipt = create_receipt(row.request, row.modified_unix_ms, &row.value.digest);
    let receipt = match row.version.filter(|version| *version != Version::UNVERSIONED) {
        None => receipt,
        Some(Version { id: version_id, .. }) => {
            let summary = receipt.into_summary();
            Receipt::Version(VersionReceipt { version_id, is_delete_marker: false, summary })
        }
    };
    receipt.with_source_version(row.request.source_version_id)
}

#[derive(Serialize, Deserialize)]
struct EncodedRequestRow {
    fingerprint: [u8; 8],
    version: RowVersion,
}

/// Formats 1 and 2 ended a row with its outcome, which encodes as the first two variants.
#[derive(Serialize, Deserialize)]
enum RowVersion {
    Format2Success(Receipt),
    Format2Rejection(Rejection),
    Format3 { attempt: Attempt, outcome: Outcome },
}

impl From<EncodedRequestRow> for RequestRow {
    fn from(EncodedRequestRow { fingerprint, version }: EncodedRequestRow) -> Self {
        let (attempt, outcome) = match version {
            RowVersion::Format2Success(receipt) => (Attempt::Unmarked, Ok(receipt)),
            RowVersion::Format2Rejection(rejection) => (Attempt::Unmarked, Err(rejection)),
            RowVersion::Format3 { attempt, outcome } => (attempt, outcome),
        };
        Self { fingerprint, attempt, outcome, period: 0 }
    }
}

impl From<RequestRow> for EncodedRequestRow {
    fn from(RequestRow { fingerprint, attempt, outcome, .. }: RequestRow) -> Self {
        Self { fingerprint, version: RowVersion::Format3 { attempt, outcome } }
    }
}
