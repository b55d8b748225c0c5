//! Lists the buckets that an unfinished DeleteBucket has fenced.
//!
//! Gateways poll this list, and the state row of a deleted bucket stays forever. So from format 4 on,
//! each change of a state also writes the list to one row. Invariant: if that row exists, it equals
//! the result of a scan of the state rows.

use std::collections::BTreeMap;
use std::io;

use groupstore_consensus::store::{RowVisitor, ScanStep};
use groupstore_consensus::{Reader, Transaction};
use groupstore_types::{BucketId, codec};

use crate::keys::{BUCKET_FENCES_KEY, RowTag, decode_bucket_id};
use crate::rows::BucketState;

/// The attempt that holds each fence.
type BucketFences = BTreeMap<BucketId, u32>;

fn apply_state(fences: &mut BucketFences, bucket_id: BucketId, state: BucketState) {
    match state {
        BucketState::Deleting { attempt, is_cancelled: false } => fences.insert(bucket_id, attempt),
        _ => fences.remove(&bucket_id),
    };
}

fn scan_fences(
    scan: impl FnOnce(&[u8], &[u8], &mut RowVisitor) -> io::Result<()>,
) -> io::Result<BucketFences> {
    let mut fences = BucketFences::new();
    scan(&[RowTag::BucketState as u8], &[RowTag::BucketState as u8 + 1], &mut |key, value| {
        apply_state(&mut fences, decode_bucket_id(key)?, codec::decode(value)?);
        Ok(ScanStep::Next)
    })?;
    Ok(fences)
}

pub fn list_bucket_fences(reader: &Reader) -> io::Result<Vec<(BucketId, u32)>> {
    let fences = match reader.get(BUCKET_FENCES_KEY)? {
        Some(fences) => fences,
        None => scan_fences(|start, end, visit| reader.scan(start, end, visit))?,
    };
    Ok(Vec::from_iter(fences))
}

/// Must follow each change of a bucket's state in a shard of format 4.
pub fn update_bucket_fences(
    transaction: &mut Transaction,
    bucket_id: BucketId,
    state: BucketState,
) -> io::Result<()> {
    let mut fences = match transaction.get(BUCKET_FENCES_KEY)? {
        Some(fences) => fences,
        None => scan_fences(|start, end, visit| transaction.scan(start, end, visit))?,
    };
    apply_state(&mut fences, bucket_id, state);
    transaction.put(BUCKET_FENCES_KEY.to_vec(), &fences);
    Ok(())
}
