//! The request table: outcomes of mutations that no object row records.
//!
//! Rows are keyed by epoch, the log's elapsed time divided by the retention. A lookup checks the
//! current and the previous epoch, so a row lasts one to two retention periods, on every replica
//! alike, and expires by one range deletion.

use std::io;

use groupstore_consensus::{LogTime, Transaction};
use groupstore_types::RequestId;
use serde::{Deserialize, Serialize};

use crate::keys::encode_request_key;
use crate::protocol::Outcome;
use crate::rows::{RequestIdentity, ShardSettings};

#[derive(Serialize, Deserialize)]
pub struct RequestRow {
    pub fingerprint: [u8; 8],
    pub outcome: Outcome,
}

pub struct RequestTable {
    epoch: u64,
}

impl RequestTable {
    /// Also removes the rows that expired since the previous entry.
    pub fn open(transaction: &mut Transaction, settings: ShardSettings, time: LogTime) -> Self {
        let epoch = time.elapsed_ms / settings.request_retention_ms;
        if epoch > time.previous_elapsed_ms / settings.request_retention_ms && epoch > 1 {
            let lowest_id = RequestId([0; 16]);
            transaction.delete_range(
                encode_request_key(0, lowest_id)..encode_request_key(epoch - 1, lowest_id),
            );
        }
        Self { epoch }
    }

    pub fn find_request(
        &self,
        transaction: &Transaction,
        id: RequestId,
    ) -> io::Result<Option<RequestRow>> {
        (self.epoch.saturating_sub(1)..=self.epoch)
            .find_map(|epoch| transaction.get(&encode_request_key(epoch, id)).transpose())
            .transpose()
    }

    pub fn record_outcome(
        &self,
        transaction: &mut Transaction,
        request: RequestIdentity,
        outcome: Outcome,
    ) {
        let row = RequestRow { fingerprint: request.fingerprint, outcome };
        transaction.put(encode_request_key(self.epoch, request.id), &row);
    }
}
