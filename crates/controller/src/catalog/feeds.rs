//! The targets and subscriptions of the change feed, as one document that `groupstore-feed` encodes.

use std::io;

use groupstore_consensus::{LogTime, Transaction};
use serde::{Deserialize, Serialize};

pub(super) const ROW_KEY: &[u8] = b"f";

/// Deliberately not `Debug`, which keeps the targets' secrets out of logs.
#[derive(Default, Clone, Serialize, Deserialize)]
pub struct FeedDocument {
    /// 0 before the first change.
    pub revision: u64,
    pub bytes: Vec<u8>,
}

/// The revision follows the clock, so that it also rises across a recovery from older state.
pub(super) fn replace_document(
    transaction: &mut Transaction,
    time: LogTime,
    mut document: FeedDocument,
    min_revision: u64,
) -> io::Result<FeedDocument> {
    let stored: FeedDocument = transaction.get(ROW_KEY)?.unwrap_or_default();
    if stored.revision != document.revision {
        return Ok(stored);
    }
    document.revision = (stored.revision + 1).max(min_revision).max(time.unix_time_ms);
    transaction.put(ROW_KEY.to_vec(), &document);
    Ok(document)
}
