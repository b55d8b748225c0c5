//! The request table: outcomes of mutations that no object row records.
//!
//! Records are keyed by the period of logged time in which their request was applied. A period is a
//! quarter of the retention, so a record lasts 1 to 1.25 retentions, on every replica alike, and a
//! period expires by one range deletion.
//!
//! Formats 1 and 2 used epochs of a whole retention, under another tag. A shard keeps writing those
//! until it applies its first mutation of format 3, so replicas agree wherever each resumes its log.

use std::io;
use std::ops::RangeInclusive;

use groupstore_consensus::store::ScanStep;
use groupstore_consensus::{LogTime, Reader, Transaction};
use groupstore_types::RequestId;
use serde::{Deserialize, Serialize};

use crate::keys::{
    FORMAT_2_REQUEST_TAG, OBJECT_TAG, REQUEST_PREFIX_LENGTH, REQUEST_TABLE_KEY, REQUEST_TAG,
    SETTINGS_KEY, encode_format_2_request_key, encode_request_key, read_array,
};
use crate::request_row::RequestRow;
use crate::rows::{Attempt, IdSharing, ObjectRow, RequestIdentity, ShardSettings};

const PERIODS_PER_RETENTION: u64 = 4;
const MINUTE_MS: u64 = 60_000;
/// A first attempt is *recent* if it was signed within this time of the log's clock. Gateways accept
/// a client's clock that is 15 minutes fast, so the attempt began at most 20 minutes ago.
const MAX_RECENT_SKEW_MS: u64 = 5 * MINUTE_MS;
/// The replay or retry that a recent first attempt may repeat was applied within this time.
const RECENT_WINDOW_MS: u64 = 30 * MINUTE_MS;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct TableState {
    current_period: u64,
    /// When the shard switched to format 3, for as long as older requests are within retention.
    upgrade_elapsed_ms: Option<u64>,
}

/// Where the records of one shard are, at one point of its log.
pub struct RequestTable {
    retention_ms: u64,
    elapsed_ms: u64,
    /// `None` before the first mutation of format 3.
    state: Option<TableState>,
}

/// Whether `request` is a first attempt that only a record of the last minutes can make a duplicate.
pub fn is_recent_first_attempt(request: RequestIdentity, time: LogTime) -> bool {
    request.get_id_sharing() != Some(IdSharing::Possible)
        && matches!(request.attempt, Attempt::First { signed_unix_seconds, .. }
        if (u64::from(signed_unix_seconds) * 1000).abs_diff(time.unix_time_ms) <= MAX_RECENT_SKEW_MS)
}

/// What [`RequestIdentity::applied_minute`] is for a request that is applied at `time`.
pub fn compute_applied_minute(time: LogTime) -> u32 {
    time.elapsed_ms.div_ceil(MINUTE_MS).try_into().unwrap_or(u32::MAX)
}

fn has_rows(transaction: &Transaction, tag: u8) -> io::Result<bool> {
    let mut has_rows = false;
    transaction.scan(&[tag], &[tag + 1], &mut |_, _| {
        has_rows = true;
        Ok(ScanStep::Stop)
    })?;
    Ok(has_rows)
}

impl RequestTable {
    /// Also removes the records that expired since the previous entry.
    pub fn open(transaction: &mut Transaction, time: LogTime) -> io::Result<Self> {
        let settings: ShardSettings = transaction.get_cached(SETTINGS_KEY)?.unwrap_or_default();
        let retention_ms = settings.request_retention_ms.get();
        let state = transaction.get_cached(REQUEST_TABLE_KEY)?;
        let mut table = Self { retention_ms, elapsed_ms: time.elapsed_ms, state };
        let Some(TableState { current_period, upgrade_elapsed_ms }) = state else {
            let epoch = time.elapsed_ms / retention_ms;
            if epoch > time.previous_elapsed_ms / retention_ms && epoch > 1 {
                let end = encode_format_2_request_key(epoch - 1, RequestId([0; 16]));
                transaction.delete_range(vec![FORMAT_2_REQUEST_TAG]..end);
            }
            return Ok(table);
        };
        if current_period != table.find_period(time.elapsed_ms) {
            let is_retained = |elapsed_ms: &u64| table.is_retained(table.find_period(*elapsed_ms));
            let retained_upgrade_ms = upgrade_elapsed_ms.filter(is_retained);
            if retained_upgrade_ms != upgrade_elapsed_ms {
                transaction
                    .delete_range(vec![FORMAT_2_REQUEST_TAG]..vec![FORMAT_2_REQUEST_TAG + 1]);
            }
            table.store_state(transaction, retained_upgrade_ms);
            let end = encode_request_key(*table.list_periods().start(), RequestId([0; 16]));
            transaction.delete_range(vec![REQUEST_TAG]..end);
        }
        Ok(table)
    }

    /// For queries, which do not know the log's time.
    pub fn open_snapshot(reader: &Reader) -> io::Result<Self> {
        let settings: ShardSettings = reader.get(SETTINGS_KEY)?.unwrap_or_default();
        let retention_ms = settings.request_retention_ms.get();
        let mut table = Self { retention_ms, elapsed_ms: 0, state: reader.get(REQUEST_TABLE_KEY)? };
        match table.state {
            Some(state) => table.elapsed_ms = state.current_period * table.get_period_ms(),
            // The table holds at most two consecutive epochs.
            None => reader.scan(&[FORMAT_2_REQUEST_TAG], &[REQUEST_TAG], &mut |key, _| {
                let epoch = u64::from_be_bytes(read_array(key, 1)?);
                table.elapsed_ms = (epoch + 1) * retention_ms;
                Ok(ScanStep::Stop)
            })?,
        }
        Ok(table)
    }

    /// Must precede each mutation of format 3.
    pub fn switch_to_periods(&mut self, transaction: &mut Transaction) -> io::Result<()> {
        if self.state.is_none() {
            let has_old_requests =
                has_rows(transaction, OBJECT_TAG)? || has_rows(transaction, FORMAT_2_REQUEST_TAG)?;
            self.store_state(transaction, has_old_requests.then_some(self.elapsed_ms));
        }
        Ok(())
    }

    fn store_state(&mut self, transaction: &mut Transaction, upgrade_elapsed_ms: Option<u64>) {
        let state = TableState { current_period: self.get_current_period(), upgrade_elapsed_ms };
        transaction.put(REQUEST_TABLE_KEY.to_vec(), &state);
        self.state = Some(state);
    }

    fn get_period_ms(&self) -> u64 {
        self.retention_ms.div_ceil(PERIODS_PER_RETENTION)
    }

    fn find_period(&self, elapsed_ms: u64) -> u64 {
        elapsed_ms / self.get_period_ms()
    }

    pub fn get_current_period(&self) -> u64 {
        self.find_period(self.elapsed_ms)
    }

    fn list_periods(&self) -> RangeInclusive<u64> {
        self.get_current_period().saturating_sub(PERIODS_PER_RETENTION)..=self.get_current_period()
    }

    pub fn is_retained(&self, period: u64) -> bool {
        self.list_periods().contains(&period)
    }

    /// The last epoch of format 2, while its records are retained.
    fn find_format_2_epoch(&self) -> Option<u64> {
        let elapsed_ms = self.state.map_or(Some(self.elapsed_ms), |state| state.upgrade_elapsed_ms);
        Some(elapsed_ms? / self.retention_ms)
    }

    /// Whether the table or `current` may hold a record of format 1 or 2.
    pub fn may_have_unscoped_record(&self, current: Option<&ObjectRow>) -> bool {
        self.find_format_2_epoch().is_some()
            || current.is_some_and(|row| row.request.applied_minute.is_none())
    }

    /// The record of the request that wrote `row`.
    pub fn get_object_record(&self, row: &ObjectRow) -> RequestRow {
        let applied_ms = u64::from(row.request.applied_minute.unwrap_or(0)) * MINUTE_MS;
        let period = self.find_period(applied_ms.min(self.elapsed_ms));
        RequestRow { period, ..RequestRow::from_object(row) }
    }

    /// Returns the newest record of `id` with the fingerprint of `request`, or else its newest one.
    /// With `is_recent`, the record under the ID of `request` must be from the last minutes.
    ///
    /// `get_row` is also told whether its key is in one of the two periods that have a filter.
    pub fn find_record(
        &self,
        id: RequestId,
        request: RequestIdentity,
        is_recent: bool,
        get_row: impl Fn(&[u8], bool) -> io::Result<Option<RequestRow>>,
    ) -> io::Result<Option<RequestRow>> {
        let first_recent_period =
            self.find_period(self.elapsed_ms.saturating_sub(RECENT_WINDOW_MS));
        let first_filtered_period =
            first_recent_period.max(self.get_current_period().saturating_sub(1));
        let is_unscoped = id != request.id && id == request.get_unscoped_id();
        let periods = self.list_periods().rev().filter(|period| {
            let is_too_old = is_recent && id == request.id && *period < first_recent_period;
            self.state.is_some() && !is_unscoped && !is_too_old
        });
        let epochs = self.find_format_2_epoch().into_iter();
        let epochs = epochs.flat_map(|epoch| (epoch.saturating_sub(1)..=epoch).rev());
        let mut newest = None;
        for (key, period) in (periods.map(|period| (encode_request_key(period, id), Some(period))))
            .chain(epochs.map(|epoch| (encode_format_2_request_key(epoch, id), None)))
        {
            let Some(row) = get_row(&key, period >= Some(first_filtered_period))? else { continue };
            let row = RequestRow { period: period.unwrap_or(0), ..row };
            if row.fingerprint == request.fingerprint {
                return Ok(Some(row));
            }
            newest.get_or_insert(row);
        }
        Ok(newest)
    }

    /// Like [`Self::find_record`], through the filters of the recent periods.
    pub fn find_record_in(
        &self,
        transaction: &Transaction,
        id: RequestId,
        request: RequestIdentity,
        is_recent: bool,
    ) -> io::Result<Option<RequestRow>> {
        self.find_record(id, request, is_recent, |key, has_filter| match has_filter {
            true => transaction.get_filtered(key, REQUEST_PREFIX_LENGTH),
            false => transaction.get(key),
        })
    }

    pub fn has_current_record(&self, transaction: &Transaction, id: RequestId) -> io::Result<bool> {
        Ok(transaction.get::<RequestRow>(&self.encode_new_key(id))?.is_some())
    }

    /// The key under which a request that is being applied is recorded.
    fn encode_new_key(&self, id: RequestId) -> Vec<u8> {
        match self.state {
            Some(state) => encode_request_key(state.current_period, id),
            None => encode_format_2_request_key(self.elapsed_ms / self.retention_ms, id),
        }
    }

    /// Records a request that is being applied.
    pub fn store_record(&self, transaction: &mut Transaction, id: RequestId, record: &RequestRow) {
        transaction.put(self.encode_new_key(id), record);
    }

    /// Keeps the record of a row that is being replaced, for the rest of its retention.
    pub fn store_object_record(&self, transaction: &mut Transaction, row: &ObjectRow) {
        let id = row.request.id;
        let record = self.get_object_record(row);
        let key = match row.request.applied_minute {
            Some(_) => {
                self.is_retained(record.period).then(|| encode_request_key(record.period, id))
            }
            None => self.find_format_2_epoch().map(|epoch| encode_format_2_request_key(epoch, id)),
        };
        if let Some(key) = key {
            transaction.put(key, &record);
        }
    }
}
