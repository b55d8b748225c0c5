//! Mutations: deduplication, then fences, then conditions.
//!
//! Invariant: every outcome is recorded, except a rejection that the same request can overcome
//! by being sent again.

use std::io;

use groupstore_types::ObjectKey;

use super::mutations::check_conditions;
use super::versions::OpenKey;
use super::{Applier, ApplyError, ApplyResult};
use crate::duplicates::{Alias, RequestHistory, create_retry_alias, find_history};
use crate::keys::{FORMAT_KEY, encode_upload_key};
use crate::protocol::{Condition, Mutation, Outcome, Receipt, Rejection};
use crate::request_row::RequestRow;
use crate::requests::{compute_applied_minute, is_recent_first_attempt};
use crate::rows::{IdSharing, ObjectRow, RequestIdentity, UploadRow, VersionRow};

/// Whether `request` cannot overcome `rejection` by being sent again.
fn is_final(rejection: Rejection, request: RequestIdentity) -> bool {
    match rejection {
        Rejection::PartOverwritten | Rejection::SourceChanged => false,
        Rejection::CustomerKeyRequired => request.format_5.is_some(),
        _ => true,
    }
}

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
            if request.format_5.is_some() && !self.is_format_5()? {
                self.transaction.put(FORMAT_KEY.to_vec(), &5_u8);
            }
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
                if request.get_id_sharing().is_some_and(|sharing| sharing != IdSharing::Impossible)
                    && !self.is_outcome_current(&key, conditions, &mutation, &outcome)?
                {
                    return Err(Rejection::AmbiguousDuplicate.into());
                }
                return Ok(outcome?);
            }
        };
        request.format_3 = None;
        if request.format_5.is_some() && matches!(mutation, Mutation::ReplaceAttributes { .. }) {
            request.source_version_id = current.and_then(ObjectRow::get_version_id);
        }
        self.check_bucket(object.bucket_id)?;
        if let Some(content) = mutation.get_new_content() {
            self.check_new_content(&key, content)?;
        }
        if request.format_5.is_some() && matches!(mutation, Mutation::DeleteVersion(_)) {
            self.enable_marker_hints()?;
        }
        if let Mutation::Put(value) = &mutation {
            self.check_not_moved(&value.content)?;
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
            Err(ApplyError::Rejected(rejection)) if is_final(rejection, request) => {
                let record = RequestRow::new(request, Err(rejection));
                self.requests.store_record(self.transaction, request.id, &record);
                Err(rejection)
            }
            unrecorded => return unrecorded,
        };
        assert!(
            key.current
                .as_ref()
                .is_some_and(|row| row.request == RequestIdentity { format_5: None, ..request })
                || self.requests.has_current_record(self.transaction, request.id)?,
            "outcome={outcome:?} of request={request:?} was not recorded"
        );
        if let Some(earlier_request) = earlier_request {
            self.record_repeated_id(earlier_request, request, &outcome)?;
        }
        Ok(outcome?)
    }

    /// Whether `key` is as a client would expect it after `mutation` was answered with `outcome`.
    /// Then that answer is right both for a retry and for an identical request of another process.
    fn is_outcome_current(
        &self,
        key: &OpenKey,
        conditions: &[Condition],
        mutation: &Mutation,
        outcome: &Outcome,
    ) -> io::Result<bool> {
        let version = self.find_version(key, mutation.get_version_id())?;
        let row = version.as_ref().and_then(VersionRow::as_object);
        let stored = row.map(|row| &row.value);
        Ok(match (mutation, outcome) {
            // Of two requests with one condition, only the first may hear that it was met.
            (_, Ok(_)) if check_conditions(conditions, row).is_err() => false,
            // The gateway reports the deletion of an absent key as a success.
            (Mutation::Delete | Mutation::DeleteVersion(_), Ok(_) | Err(Rejection::NoSuchKey)) => {
                version.is_none()
            }
            (_, Err(Rejection::RequestIdReused)) => true,
            (Mutation::Reject(rejection), Err(recorded)) if rejection == recorded => true,
            (_, Err(recorded)) => match (check_conditions(conditions, row), recorded) {
                (Err(error), _) => {
                    matches!(error, ApplyError::Rejected(rejection) if rejection == *recorded)
                }
                (_, Rejection::PreconditionFailed) => false,
                (_, Rejection::NoSuchUpload) => true,
                // The error concerned the source of a copy, which has been read since.
                _ if matches!(
                    mutation,
                    Mutation::Put(_) | Mutation::PutPart(_) | Mutation::Reject(_)
                ) =>
                {
                    false
                }
                (_, Rejection::NoSuchKey) => row.is_none(),
                _ => true,
            },
            (Mutation::CompleteUpload(completion), _) => row.is_some_and(|row| {
                row.is_completion_of(completion.upload_id, completion.value.digest.etag)
            }),
            (_, Ok(Receipt::UploadCreated(upload_id))) => {
                let row_key = encode_upload_key(key.object, *upload_id);
                self.transaction.get::<UploadRow>(&row_key)?.is_some()
            }
            (Mutation::Put(value), _) => stored.is_some_and(|stored| {
                stored.digest.etag == value.digest.etag && stored.attributes == value.attributes
            }),
            (Mutation::SetTags(tags) | Mutation::SetVersionTags { tags, .. }, _) => {
                stored.is_some_and(|stored| stored.attributes.tags == *tags)
            }
            (Mutation::SetAcl(acl) | Mutation::SetVersionAcl { acl, .. }, _) => {
                stored.is_some_and(|stored| stored.attributes.acl == *acl)
            }
            (Mutation::ReplaceAttributes { headers, tags, acl }, _) => {
                stored.is_some_and(|stored| {
                    let attributes = stored.attributes.clone();
                    attributes.replace_fields(headers.clone(), tags.clone(), *acl)
                        == stored.attributes
                })
            }
            // These name an upload, whose ID no later upload has.
            (
                Mutation::PutPart(_)
                | Mutation::AbortUpload(_)
                | Mutation::Confirm(_)
                | Mutation::Reject(Rejection::NoSuchUpload),
                _,
            ) => true,
            _ => false,
        })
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
