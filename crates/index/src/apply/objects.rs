//! Mutations: deduplication, then fences, then conditions.
//!
//! Invariant: every outcome is recorded, except a rejection that the same request can overcome
//! by being sent again.

use std::io;

use groupstore_types::{BucketId, ChunkOwner, ObjectKey};

use super::{Applier, ApplyError, ApplyResult};
use crate::duplicates::{
    Alias, RequestHistory, RequestRow, create_receipt, create_retry_alias, find_history,
};
use crate::keys::encode_object_key;
use crate::protocol::{Condition, Mutation, Outcome, Receipt, Rejection};
use crate::requests::{compute_applied_minute, is_recent_first_attempt};
use crate::rows::{Attributes, Content, ObjectRow, ObjectValue, RequestIdentity};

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
            *applied_minute = compute_applied_minute(self.time);
        }
        let row_key = encode_object_key(object);
        let current: Option<ObjectRow> = self.transaction.get(&row_key)?;
        let is_recent = is_recent_first_attempt(request, self.time);
        let find_row = |id| self.requests.find_record_in(self.transaction, id, request, is_recent);
        let earlier_request =
            match find_history(&self.requests, current.as_ref(), request, find_row)? {
                RequestHistory::New => None,
                RequestHistory::RepeatedId(record) => Some(record),
                RequestHistory::Duplicate(outcome) => {
                    if let Some(alias) = create_retry_alias(request, &outcome, find_row)? {
                        self.record_duplicate_retry(current.as_ref(), request, alias)?;
                    }
                    return Ok(outcome?);
                }
            };
        self.check_bucket(object.bucket_id)?;
        if let Some(content) = mutation.get_new_content() {
            self.check_new_content(content)?;
        }
        let result = check_conditions(conditions, current.as_ref())
            .and_then(|()| self.apply_mutation(object, row_key, current, request, mutation));
        let outcome = match result {
            Ok(receipt) => Ok(receipt),
            Err(ApplyError::Rejected(rejection))
                if !matches!(
                    rejection,
                    Rejection::PartOverwritten | Rejection::CustomerKeyRequired
                ) =>
            {
                self.record_outcome(request, Err(rejection));
                Err(rejection)
            }
            unrecorded => return unrecorded,
        };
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

    /// Changes nothing if it rejects `mutation`.
    fn apply_mutation(
        &mut self,
        object: &ObjectKey,
        row_key: Vec<u8>,
        mut current: Option<ObjectRow>,
        request: RequestIdentity,
        mutation: Mutation,
    ) -> ApplyResult<Receipt> {
        let modified_unix_ms = self.time.unix_time_ms;
        let (mut receipt, mut new_value) = (Receipt::Done, None);
        match mutation {
            Mutation::Put(value) => {
                if let Content::Blobs(extents) = &value.content {
                    for extent in extents {
                        self.close_blob(extent.blob_id)?;
                    }
                }
                new_value = Some(*value);
            }
            Mutation::CompleteUpload(completion) => {
                new_value = Some(self.complete_upload(object, *completion)?);
            }
            Mutation::Delete => {
                if let Some(row) = &current {
                    self.transaction.delete(row_key.clone());
                    self.retire_row(object, row)?;
                }
            }
            Mutation::SetTags(tags) => {
                self.update_attributes(&row_key, &current, |attributes| attributes.tags = tags)?
            }
            Mutation::SetAcl(acl) => {
                self.update_attributes(&row_key, &current, |attributes| attributes.acl = acl)?
            }
            Mutation::ReplaceAttributes { headers, tags, acl } => {
                // Taking the row keeps its content from being released.
                let row = current.take().ok_or(Rejection::NoSuchKey)?;
                if row.value.customer_key_check.is_some() {
                    return Err(Rejection::CustomerKeyRequired.into());
                }
                self.requests.store_object_record(self.transaction, &row);
                let attributes = row.value.attributes.replace_fields(headers, tags, acl);
                new_value = Some(ObjectValue { attributes, ..row.value });
            }
            Mutation::CreateUpload { attributes, checksum_scheme } => {
                let id = request.get_unique_id();
                receipt = self.create_upload(object, id, attributes, checksum_scheme, None);
            }
            Mutation::CreateEncryptedUpload { attributes, checksum_scheme, customer_key_check } => {
                let (id, check) = (request.get_unique_id(), Some(customer_key_check));
                receipt = self.create_upload(object, id, attributes, checksum_scheme, check);
            }
            Mutation::PutPart(part) => {
                receipt = create_receipt(request, modified_unix_ms, &part.digest);
                self.put_part(object, *part)?;
            }
            Mutation::AbortUpload(upload_id) => {
                let upload = self.get_upload(object, upload_id)?;
                self.close_upload(object, &upload, Vec::new());
            }
            Mutation::Reject(rejection) => return Err(rejection.into()),
        }
        match new_value {
            Some(value) => {
                receipt = create_receipt(request, modified_unix_ms, &value.digest);
                self.transaction.put(row_key, &ObjectRow { modified_unix_ms, value, request });
                current.iter().try_for_each(|replaced| self.retire_row(object, replaced))?;
            }
            None => self.record_outcome(request, Ok(receipt.clone())),
        }
        Ok(receipt)
    }

    fn update_attributes(
        &mut self,
        row_key: &[u8],
        current: &Option<ObjectRow>,
        update: impl FnOnce(&mut Attributes),
    ) -> ApplyResult {
        let mut row = current.clone().ok_or(Rejection::NoSuchKey)?;
        update(&mut row.value.attributes);
        self.transaction.put(row_key.into(), &row);
        Ok(())
    }

    pub(super) fn expire_objects(
        &mut self,
        bucket_id: BucketId,
        keys: Vec<String>,
        cutoff_unix_ms: u64,
    ) -> io::Result<()> {
        for key in keys {
            let object = ObjectKey { bucket_id, key };
            let row_key = encode_object_key(&object);
            let row: Option<ObjectRow> = self.transaction.get(&row_key)?;
            if let Some(row) = row.filter(|row| row.modified_unix_ms < cutoff_unix_ms) {
                self.transaction.delete(row_key);
                self.retire_row(&object, &row)?;
            }
        }
        Ok(())
    }

    fn record_outcome(&mut self, request: RequestIdentity, outcome: Outcome) {
        self.requests.store_record(
            self.transaction,
            request.id,
            &RequestRow::new(request, outcome),
        );
    }

    /// Releases what an overwritten or deleted row referenced, and keeps its request's outcome.
    fn retire_row(&mut self, object: &ObjectKey, row: &ObjectRow) -> io::Result<()> {
        self.requests.store_object_record(self.transaction, row);
        match &row.value.content {
            Content::Empty => {}
            &Content::Inline { blob_id, ref chunk } => {
                let get_owner = || ChunkOwner { object: object.clone(), blob_id, chunk_index: 0 };
                self.locations.release_chunk(self.transaction, chunk, get_owner)?;
            }
            Content::Blobs(extents) => self.release_extents(extents),
        }
        Ok(())
    }
}

pub fn check_conditions(conditions: &[Condition], current: Option<&ObjectRow>) -> ApplyResult {
    let has_etag = |row: &ObjectRow, etag: &str| row.value.digest.etag.to_string() == etag;
    for condition in conditions {
        let is_met = match (condition, current) {
            (Condition::Absent, _) => current.is_none(),
            (Condition::OtherETag(etag), _) => !current.is_some_and(|row| has_etag(row, etag)),
            (_, None) => return Err(Rejection::NoSuchKey.into()),
            (Condition::Exists, _) => true,
            (Condition::ETag(etag), Some(row)) => has_etag(row, etag),
            (Condition::Size(size), Some(row)) => row.value.digest.size == *size,
            (Condition::ModifiedUnixSeconds(seconds), Some(row)) => {
                row.modified_unix_ms / 1000 == *seconds
            }
        };
        if !is_met {
            return Err(Rejection::PreconditionFailed.into());
        }
    }
    Ok(())
}
