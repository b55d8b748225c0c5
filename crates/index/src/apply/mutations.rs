//! What each mutation does to its key, once it is known to be no duplicate.
//!
//! Invariant: a rejected mutation changes nothing.

use std::io;

use groupstore_types::object::{ReplicaOrigin, RequestSource};
use groupstore_types::{ObjectKey, VersionId, Versioning};

use super::deletions::Deleter;
use super::timestamps::check_replica_condition;
use super::versions::OpenKey;
use super::{Applier, ApplyResult};
use crate::change::{Change, ChangeKind};
use crate::feed::RowOrigins;
use crate::protocol::{Condition, Mutation, Receipt, Rejection, VersionReceipt};
use crate::request_row::{RequestRow, create_object_receipt, create_receipt};
use crate::rows::{
    Attributes, Content, IdSharing, ObjectRow, ObjectValue, RequestIdentity, Tags, VersionRow,
};

impl Applier<'_, '_> {
    pub(super) fn apply_mutation(
        &mut self,
        key: &mut OpenKey,
        request: RequestIdentity,
        conditions: &[Condition],
        mutation: Mutation,
    ) -> ApplyResult<Receipt> {
        let object = key.object;
        // The completion that lost a race with an identical one must not fail on its own object.
        // Forked processes share uploads, so there the object may be that of another process.
        if request
            .get_id_sharing()
            .is_some_and(|sharing| sharing == IdSharing::Impossible || conditions.is_empty())
            && let Mutation::CompleteUpload(completion) = &mutation
            && let Some(row) = &key.current
            && row.is_completion_of(completion.upload_id, completion.value.digest.etag)
        {
            let receipt = create_object_receipt(&ObjectRow { request, ..row.clone() });
            return self.apply_mutation(key, request, &[], Mutation::Confirm(receipt));
        }
        self.check_source(key, conditions)?;
        if !matches!(mutation, Mutation::Reject(_) | Mutation::Confirm(_)) {
            check_replica_condition(key, request.source)?;
        }
        match mutation.get_version_id().filter(|_| !conditions.is_empty()) {
            None => check_conditions(conditions, key.current.as_ref())?,
            version_id => {
                let row = self.find_version(key, version_id)?;
                check_conditions(conditions, row.as_ref().and_then(VersionRow::as_object))?
            }
        }
        // A mutation that writes an object returns early: the row is the record of its request.
        let receipt = match mutation {
            Mutation::Put(value) => return Ok(self.put_object(key, request, conditions, *value)?),
            Mutation::CompleteUpload(completion) => {
                let value = self.complete_upload(key, *completion)?;
                let row = self.create_row(object, request, value, None)?;
                return Ok(self.store_object(key, row, ChangeKind::CompleteUpload)?);
            }
            Mutation::ReplaceAttributes { headers, tags, acl } => {
                let replace =
                    |attributes: Attributes| attributes.replace_fields(headers, tags, acl);
                return self.replace_attributes(key, request, replace);
            }
            Mutation::RestoreVersion(version_id) => {
                if self.get_versioning(object)? == Versioning::Unversioned {
                    return Err(Rejection::NoSuchVersion.into());
                }
                let source = self.get_object_version(key, Some(version_id))?;
                let value = self.share_value(key, source)?;
                // A null version would replace the previous one, which an undelete must keep.
                let row = self.create_row(object, request, value, Some(Versioning::Enabled))?;
                return Ok(self.store_object(key, row, ChangeKind::Copy)?);
            }
            Mutation::Delete => self.delete_object(key, Deleter::Client(request))?,
            Mutation::DeleteVersion(version_id) => {
                let removed = self.delete_version(key, version_id, Deleter::Client(request))?;
                let is_delete_marker = matches!(removed, Some(VersionRow::DeleteMarker(_)));
                Receipt::Version(VersionReceipt { version_id, is_delete_marker, summary: None })
            }
            Mutation::SetTags(tags) => self.set_tags(key, request, None, tags)?,
            Mutation::SetVersionTags { version_id, tags } => {
                self.set_tags(key, request, Some(version_id), tags)?
            }
            Mutation::SetAcl(acl) | Mutation::SetVersionAcl { acl, .. } => {
                let mut row = self.get_object_version(key, mutation.get_version_id())?;
                row.value.attributes.acl = acl;
                self.update_attributes(key, request, row, ChangeKind::SetAcl)?
            }
            Mutation::CreateUpload { attributes, checksum_scheme } => {
                let id = request.get_unique_id();
                self.create_upload(object, id, attributes, checksum_scheme, None, conditions)
            }
            Mutation::CreateEncryptedUpload { attributes, checksum_scheme, customer_key_check } => {
                let id = request.get_unique_id();
                let check = Some(customer_key_check);
                self.create_upload(object, id, attributes, checksum_scheme, check, conditions)
            }
            Mutation::PutPart(part) => {
                let receipt = create_receipt(request, self.time.unix_time_ms, &part.digest);
                self.put_part(object, *part)?;
                receipt.with_source_version(request.source_version_id)
            }
            Mutation::AbortUpload(upload_id) => {
                let upload = self.get_upload(object, upload_id)?;
                self.close_upload(object, &upload, Vec::new())?;
                Receipt::Done
            }
            Mutation::Confirm(receipt) => receipt,
            Mutation::Reject(rejection) => return Err(rejection.into()),
        };
        let record = RequestRow::new(request, Ok(receipt.clone()));
        self.requests.store_record(self.transaction, request.id, &record);
        Ok(receipt)
    }

    fn check_source(&self, key: &OpenKey, conditions: &[Condition]) -> ApplyResult {
        for condition in conditions {
            let Condition::SourceUnchanged(expected) = condition else { continue };
            let row =
                self.find_version(key, expected.version_id)?.and_then(VersionRow::into_object);
            if row.is_none_or(|row| row.describe_as_source(expected.version_id) != **expected) {
                return Err(Rejection::SourceChanged.into());
            }
        }
        Ok(())
    }

    fn put_object(
        &mut self,
        key: &mut OpenKey,
        request: RequestIdentity,
        conditions: &[Condition],
        value: ObjectValue,
    ) -> io::Result<Receipt> {
        if let Content::Blobs(extents) = &value.content {
            self.close_new_blobs(extents)?;
        }
        let kind = match request.source {
            // Of the requests with new content, only a copy cannot compute its own response.
            _ if request.needs_summary => ChangeKind::Copy,
            RequestSource::Form => ChangeKind::Post,
            _ => ChangeKind::Put,
        };
        let mut row = self.create_row(key.object, request, value, None)?;
        if let (Some(&Condition::PreferredVersion(id)), Some(issued)) =
            (conditions.last(), row.version)
        {
            row.version = self.find_reserved_version(key, id, issued)?.or(row.version);
        }
        self.store_object(key, row, kind)
    }

    fn replace_attributes(
        &mut self,
        key: &mut OpenKey,
        request: RequestIdentity,
        replace: impl FnOnce(Attributes) -> Attributes,
    ) -> ApplyResult<Receipt> {
        let source = self.get_object_version(key, None)?;
        if source.value.customer_key_check.is_some() {
            return Err(Rejection::CustomerKeyRequired.into());
        }
        let origin = self.issue_origin(key, request.source)?;
        let value = if self.get_versioning(key.object)? == Versioning::Unversioned {
            // The new row takes the content over, so it is not released.
            self.replace_current(key, None)?;
            source.value
        } else {
            self.share_value(key, source)?
        };
        let value = ObjectValue { attributes: replace(value.attributes), ..value };
        let row = self.create_row(key.object, request, value, None)?;
        Ok(self.store_with_origin(key, row, ChangeKind::Copy, origin)?)
    }

    /// Returns the value of `source` for another version of the same key.
    fn share_value(&mut self, key: &mut OpenKey, mut source: ObjectRow) -> io::Result<ObjectValue> {
        if self.move_inline_chunk(key.object, &mut source.value.content)? {
            self.update_version(key, source.clone());
        }
        self.share_content(&source.value.content)?;
        Ok(source.value)
    }

    /// `versioning` overrides the bucket's.
    fn create_row(
        &mut self,
        object: &ObjectKey,
        request: RequestIdentity,
        value: ObjectValue,
        versioning: Option<Versioning>,
    ) -> io::Result<ObjectRow> {
        let versioning = versioning.map_or_else(|| self.get_versioning(object), Ok)?;
        assert!(
            request.format_3.is_none(),
            "a row cannot hold the format_3 of request={request:?}"
        );
        let version = self.issue_version(object, versioning, request.get_version_nonce())?;
        Ok(ObjectRow {
            modified_unix_ms: self.time.unix_time_ms,
            value,
            request: RequestIdentity { format_5: None, ..request },
            version,
            history: Default::default(),
            origins: None,
        })
    }

    fn store_object(
        &mut self,
        key: &mut OpenKey,
        row: ObjectRow,
        kind: ChangeKind,
    ) -> io::Result<Receipt> {
        let origin = self.issue_origin(key, row.request.source)?;
        self.store_with_origin(key, row, kind, origin)
    }

    /// `origin` is from [`Self::issue_origin`], while `key` still had the replaced row.
    fn store_with_origin(
        &mut self,
        key: &mut OpenKey,
        mut row: ObjectRow,
        kind: ChangeKind,
        origin: Option<ReplicaOrigin>,
    ) -> io::Result<Receipt> {
        if let Some(origin) = origin
            && row.request.source.get_origin().is_none()
        {
            row.set_origins(RowOrigins::from_write(origin));
        }
        self.record_object_change(key.object, &row, kind, row.request, true)?;
        let receipt = create_object_receipt(&row);
        self.push_object(key, row)?;
        Ok(receipt)
    }

    /// `None` selects the current object.
    fn get_object_version(
        &self,
        key: &OpenKey,
        version_id: Option<VersionId>,
    ) -> ApplyResult<ObjectRow> {
        let if_absent = version_id.map_or(Rejection::NoSuchKey, |_| Rejection::NoSuchVersion);
        let row = self.find_version(key, version_id)?.ok_or(if_absent)?;
        Ok(row.into_object().ok_or(Rejection::DeleteMarker)?)
    }

    fn set_tags(
        &mut self,
        key: &mut OpenKey,
        request: RequestIdentity,
        version_id: Option<VersionId>,
        tags: Tags,
    ) -> ApplyResult<Receipt> {
        let kind = if tags.is_empty() { ChangeKind::DeleteTags } else { ChangeKind::PutTags };
        let mut row = self.get_object_version(key, version_id)?;
        row.value.attributes.tags = tags;
        if let Some(origin) = self.issue_origin(key, request.source)? {
            row.set_origins(RowOrigins { tags: origin, ..row.get_origins() });
        }
        Ok(self.update_attributes(key, request, row, kind)?)
    }

    fn update_attributes(
        &mut self,
        key: &mut OpenKey,
        request: RequestIdentity,
        row: ObjectRow,
        kind: ChangeKind,
    ) -> io::Result<Receipt> {
        let is_current =
            key.current.as_ref().is_some_and(|current| current.get_version() == row.get_version());
        self.record_object_change(key.object, &row, kind, request, is_current)?;
        let receipt =
            self.find_reported_id(key.object, &row)?.map_or(Receipt::Done, |version_id| {
                Receipt::Version(VersionReceipt {
                    version_id,
                    is_delete_marker: false,
                    summary: None,
                })
            });
        self.update_version(key, row);
        Ok(receipt)
    }

    fn record_object_change(
        &mut self,
        object: &ObjectKey,
        row: &ObjectRow,
        kind: ChangeKind,
        request: RequestIdentity,
        affects_current: bool,
    ) -> io::Result<()> {
        let version_id = self.find_reported_id(object, row)?;
        let digest = Some(&row.value.digest);
        let origin = request.source.get_origin();
        let timestamps = (self.find_timestamp_floor(object.bucket_id)?)
            .map(|_| row.get_origins().get_timestamps());
        self.record_change(Change {
            object,
            kind,
            version_id,
            digest,
            origin,
            affects_current,
            timestamps,
        })
    }
}

pub fn check_conditions(conditions: &[Condition], current: Option<&ObjectRow>) -> ApplyResult {
    let has_etag = |row: &ObjectRow, etag: &str| row.value.digest.etag.to_string() == etag;
    for condition in conditions {
        let is_met = match (condition, current) {
            (Condition::Absent, _) => current.is_none(),
            (Condition::OtherETag(etag), _) => !current.is_some_and(|row| has_etag(row, etag)),
            // `check_source` tests it against another row.
            (Condition::SourceUnchanged(_), _) => true,
            (Condition::PreferredVersion(_), _) => true,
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
