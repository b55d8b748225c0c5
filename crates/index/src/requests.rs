//! The request table: outcomes of mutations that no object row records.
//!
//! Rows are keyed by epoch, the log's elapsed time divided by the retention. A lookup checks the
//! current and the previous epoch, so a row lasts one to two retention periods, on every replica
//! alike, and expires by one range deletion.

use std::io;

use groupstore_consensus::store::ScanStep;
use groupstore_consensus::{LogTime, Reader, Transaction};
use groupstore_types::RequestId;

use crate::duplicates::{Alias, RequestRow};
use crate::keys::{REQUEST_PREFIX_LENGTH, encode_request_key};
use crate::protocol::Outcome;
use crate::rows::{RequestIdentity, ShardSettings};

/// Looks `id` up without the log's time: the table holds at most two consecutive epochs.
pub fn query_request(reader: &Reader, id: RequestId) -> io::Result<Option<RequestRow>> {
    let mut first_epoch = 0;
    reader.scan(b"q", b"r", &mut |key, _| {
        first_epoch = u64::from_be_bytes(key[1..9].try_into().map_err(io::Error::other)?);
        Ok(ScanStep::Stop)
    })?;
    (first_epoch..=first_epoch + 1)
        .find_map(|epoch| reader.get(&encode_request_key(epoch, id)).transpose())
        .transpose()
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
            .map(|epoch| encode_request_key(epoch, id))
            .find_map(|key| transaction.get_filtered(&key, REQUEST_PREFIX_LENGTH).transpose())
            .transpose()
    }

    pub fn record_outcome(
        &self,
        transaction: &mut Transaction,
        request: RequestIdentity,
        outcome: Outcome,
    ) {
        let row = RequestRow::new(request, outcome);
        transaction.put(encode_request_key(self.epoch, request.id), &row);
    }

    pub fn record_alias(&self, transaction: &mut Transaction, alias: Alias) {
        transaction.put(encode_request_key(self.epoch, alias.id), &alias.row);
    }
}
