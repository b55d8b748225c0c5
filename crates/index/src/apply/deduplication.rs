//! Mutations: deduplication, then fences, then conditions.
//!
//! Invariant: every outcome is recorded, except a rejection that the same request can overcome
//! by being sent again.

use std::io;

use groupstore_types::ObjectKey;

use super::{Applier, ApplyError, ApplyResult};
use crate::duplicates::{Alias, RequestHistory, create_retry_alias, find_history};
use crate::protocol::{Condition, Mutation, Outcome, Receipt, Rejection};
use crate::request_row::RequestRow;
use crate::requests::{compute_applied_minute, is_recent_first_attempt};
use crate::rows::{ObjectRow, RequestIdentity};

impl Applier<'_, '_> {
    pub(super) fn mutate_object(
        &mut self,
        object: &ObjectKey,
        mut request: RequestIdentity,
        conditions: &[Condition],
        mutation: Mutation,
    ) -> ApplyResult<Receipt> {
        if let Some(applied_minute) = &mut request.applied_minute {
            self.requests.switch_to_periods(self.transaction)?;
            self.buckets.start_count(self.transaction)?;
            *applied_minute = compute_applied_minute(self.time);
        }
        if request.format_3.is_some() {
            self.switch_to_format_4();
        }
        let mut key = self.open_key(object)?;
        let current = key.current.as_ref();
        let is_recent = is_recent_first_attempt(request, self.time);
        let find_row =
            |id, request| self.requests.find_record_in(self.transaction, id, request, is_recent);
        let earlier_request = match find_history(&self.requests, current, request, find_row)? {
            RequestHistory::New => None,
            RequestHistory::RepeatedId(record) => Some(record),
            RequestHistory::Duplicate(outcome) => {
                let find_row = |id| find_row(id, request);
                if let Some(alias) = create_retry_alias(request, &outcome, find_row)? {
                    self.record_duplicate_retry(current, request, alias)?;
                }
                return Ok(outcome?);
            }
        };
        request.format_3 = None;
        self.check_bucket(object.bucket_id)?;
        if let Some(content) = mutation.get_new_content() {
            self.check_new_content(&key, content)?;
        }
        let written_row_count = self.transaction.count_written_rows();
        let result = self.apply_mutation(&mut key, request, conditions, mutation);
        if let Err(ApplyError::Rejected(rejection)) = &result {
            assert_eq!(
                self.transaction.count_written_rows(),
                written_row_count,
                "a mutation with rejection={rejection:?} wrote a row"
            );
        }
        let outcome = match result {
            Ok(receipt) => Ok(receipt),
            Err(ApplyError::Rejected(rejection))
                if !matches!(
                    rejection,
                    Rejection::PartOverwritten | Rejection::CustomerKeyRequired
                ) =>
            {
                let record = RequestRow::new(request, Err(rejection));
                self.requests.store_record(self.transaction, request.id, &record);
                Err(rejection)
            }
            unrecorded => return unrecorded,
        };
        assert!(
            key.current.as_ref().is_some_and(|row| row.request == request)
                || self.requests.has_current_record(self.transaction, request.id)?,
            "outcome={outcome:?} of request={request:?} was not recorded"
        );
        if let Some(earlier_request) = earlier_request {
            self.record_repeated_id(earlier_request, request, &outcome)?;
        }
        Ok(outcome?)
    }

    /// The delayed first attempt of `request` reads `alias` only if it finds a recent record.
    fn record_duplicate_retry(
        &mut self,
        current: Option<&ObjectRow>,
        request: RequestIdentity,
        alias: Alias,
    ) -> io::Result<()> {
        let record = match current.filter(|row| row.request.id == request.id) {
            Some(row) => Some(self.requests.get_object_record(row)),
            None => self.requests.find_record_in(self.transaction, request.id, request, false)?,
        };
        if record.is_some_and(|record| record.period < self.requests.get_current_period())
            && !self.requests.has_current_record(self.transaction, request.id)?
        {
            self.requests.store_record(self.transaction, request.id, &alias.row);
        }
        self.requests.store_record(self.transaction, alias.id, &alias.row);
        Ok(())
    }

    /// Keeps both requests that share an ID reachable, whichever of them holds its record.
    fn record_repeated_id(
        &mut self,
        earlier_request: RequestRow,
        request: RequestIdentity,
        outcome: &Outcome,
    ) -> io::Result<()> {
        for alias in earlier_request.list_aliases(request.id) {
            if self.requests.find_record_in(self.transaction, alias.id, request, false)?.is_none() {
                self.requests.store_record(self.transaction, alias.id, &alias.row);
            }
        }
        for alias in RequestRow::new(request, outcome.clone()).list_aliases(request.id) {
            self.requests.store_record(self.transaction, alias.id, &alias.row);
        }
        Ok(())
    }
}
