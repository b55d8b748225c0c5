//! The records by which a bucket operation is applied at most once.
//!
//! Invariant: a change is recorded by the command that makes it final, and never applied after that.

use std::io;

use groupstore_consensus::store::ScanStep;
use groupstore_consensus::{LogTime, Transaction};
use groupstore_types::{RequestId, codec};
use serde::{Deserialize, Serialize};

use super::{Bucket, BucketChange, Deletion};
use crate::state_machine::load_map;

/// Each new record removes up to this many expired ones.
const MAX_EXPIRED_COUNT: usize = 16;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum RequestOutcome {
    Applied,
    BucketNotEmpty,
    NoSuchBucket,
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
