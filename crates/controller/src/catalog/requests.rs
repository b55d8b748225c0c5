//! The records by which a bucket operation is applied at most once.
//!
//! Invariant: a change is recorded by the command that makes it final, and never applied after that.

use std::io;

use groupstore_consensus::store::ScanStep;
use groupstore_consensus::{LogTime, Transaction};
use groupstore_types::{BucketId, RequestId, codec};
use serde::{Deserialize, Serialize};

use super::{
    Bucket, BucketChange, Counters, Deletion, FeedDocument, PublicAccess, Rejection, buckets, feeds,
};
use crate::state_machine::load_map;

/// Each new record removes up to this many expired ones.
const MAX_EXPIRED_COUNT: usize = 16;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum RequestOutcome {
    Applied,
    BucketNotEmpty,
    NoSuchBucket,
}

/// Creates the bucket unless it exists, and applies `changes` to it.
#[derive(Clone, Serialize, Deserialize)]
pub struct BucketCreation {
    pub request_id: RequestId,
    pub name: String,
    /// An existing bucket keeps its own.
    pub public_access: PublicAccess,
    pub changes: Vec<BucketChange>,
    /// The only existing bucket to which `changes` may be applied.
    pub authorized_id: Option<BucketId>,
}

#[derive(Serialize, Deserialize)]
pub enum CreationResult {
    Applied,
    Duplicate,
    /// Nothing changed: this bucket's deletion is committed, or its changes are not authorized.
    Conflict(Box<Bucket>),
}

#[derive(Serialize, Deserialize)]
pub enum ReplacementResult {
    /// Holds the document with its new revision.
    Applied(FeedDocument),
    Duplicate,
    /// Nothing changed: this stored document has another revision.
    Conflict(FeedDocument),
}

pub(super) fn encode_row_key(request_id: RequestId) -> Vec<u8> {
    [&b"i"[..], &request_id.0].concat()
}

fn encode_expiry_key(elapsed_ms: u64, request_id: &[u8]) -> Vec<u8> {
    [&b"j"[..], &elapsed_ms.to_be_bytes(), request_id].concat()
}

/// Returns the first outcome that was recorded for `request_id`.
pub(super) fn record_request(
    transaction: &mut Transaction,
    time: LogTime,
    request_id: RequestId,
    outcome: RequestOutcome,
) -> io::Result<RequestOutcome> {
    if let Some(recorded) = transaction.get(&encode_row_key(request_id))? {
        return Ok(recorded);
    }
    let retention_ms = load_map(transaction)?.settings.shard.request_retention_ms.get();
    let end = encode_expiry_key(time.elapsed_ms.saturating_sub(retention_ms), &[]);
    let mut expired = Vec::new();
    transaction.scan(&encode_expiry_key(0, &[]), &end, &mut |key, value| {
        expired.push([key.to_vec(), encode_row_key(codec::decode(value)?)]);
        Ok(if expired.len() < MAX_EXPIRED_COUNT { ScanStep::Next } else { ScanStep::Stop })
    })?;
    expired.into_iter().flatten().for_each(|key| transaction.delete(key));
    transaction.put(encode_row_key(request_id), &outcome);
    transaction.put(encode_expiry_key(time.elapsed_ms, &request_id.0), &request_id);
    Ok(outcome)
}

/// Calls `apply_change` unless `request_id` has a record, whose outcome is then the error.
pub(super) fn change_once(
    transaction: &mut Transaction,
    time: LogTime,
    request_id: RequestId,
    change: BucketChange,
    apply_change: impl FnOnce(&mut Transaction, BucketChange) -> io::Result<Option<Bucket>>,
) -> io::Result<Result<Option<Bucket>, RequestOutcome>> {
    if let Some(outcome) = transaction.get(&encode_row_key(request_id))? {
        return Ok(Err(outcome));
    }
    let is_final: fn(Option<&Bucket>) -> bool = match change {
        BucketChange::BeginDeletion => |_| false,
        BucketChange::DecideDeletion { .. } => {
            |bucket| bucket.is_none_or(|bucket| bucket.deletion == Some(Deletion::Committed))
        }
        _ => |bucket| bucket.is_some(),
    };
    let bucket = apply_change(transaction, change)?;
    if is_final(bucket.as_ref()) {
        record_request(transaction, time, request_id, RequestOutcome::Applied)?;
    }
    Ok(Ok(bucket))
}

pub(super) fn create_bucket_once(
    transaction: &mut Transaction,
    counters: &mut Counters,
    time: LogTime,
    creation: BucketCreation,
) -> io::Result<Result<CreationResult, Rejection>> {
    let BucketCreation { request_id, name, public_access, changes, authorized_id } = creation;
    if transaction.get::<RequestOutcome>(&encode_row_key(request_id))?.is_some() {
        return Ok(Ok(CreationResult::Duplicate));
    }
    if let Some(bucket) = transaction.get::<Bucket>(&buckets::encode_row_key(&name))?
        && (bucket.deletion == Some(Deletion::Committed)
            || !changes.is_empty() && authorized_id != Some(bucket.id))
    {
        return Ok(Ok(CreationResult::Conflict(Box::new(bucket))));
    }
    let bucket = match buckets::create_bucket(transaction, counters, time, name, public_access)? {
        Ok(bucket) => bucket,
        Err(rejection) => return Ok(Err(rejection)),
    };
    for change in changes {
        buckets::change_bucket(transaction, counters, &bucket.name, bucket.id, change)?;
    }
    record_request(transaction, time, request_id, RequestOutcome::Applied)?;
    Ok(Ok(CreationResult::Applied))
}

pub(super) fn replace_feeds_once(
    transaction: &mut Transaction,
    time: LogTime,
    request_id: RequestId,
    document: FeedDocument,
) -> io::Result<ReplacementResult> {
    if transaction.get::<RequestOutcome>(&encode_row_key(request_id))?.is_some() {
        return Ok(ReplacementResult::Duplicate);
    }
    let stored: FeedDocument = transaction.get(feeds::ROW_KEY)?.unwrap_or_default();
    if stored.revision != document.revision {
        return Ok(ReplacementResult::Conflict(stored));
    }
    record_request(transaction, time, request_id, RequestOutcome::Applied)?;
    feeds::replace_document(transaction, time, document, 0).map(ReplacementResult::Applied)
}
