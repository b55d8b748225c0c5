//! Multipart uploads.
//!
//! Invariant: an upload accepts parts exactly while its row exists. Completion, abort and expiry
//! each remove that row, take its parts out of the bucket's count, and leave the part rows to a
//! cleanup task.

use std::io;

use groupstore_types::{ObjectKey, RequestId};

use super::versions::OpenKey;
use super::{Applier, ApplyResult, check_conditions};
use crate::keys::{encode_part_key, encode_upload_conditions_key, encode_upload_key};
use crate::protocol::{Completion, Condition, NewPart, Receipt, Rejection};
use crate::rows::{
    Attributes, ChecksumScheme, CleanupKind, CleanupTask, Content, CustomerKeyCheck, ObjectSummary,
    ObjectValue, PartRow, UploadId, UploadRow, UploadSummary,
};

impl Applier<'_, '_> {
    /// `conditions` must hold again at the completion.
    pub(super) fn create_upload(
        &mut self,
        object: &ObjectKey,
        request_id: RequestId,
        attributes: Attributes,
        checksum_scheme: Option<ChecksumScheme>,
        customer_key_check: Option<CustomerKeyCheck>,
        conditions: &[Condition],
    ) -> Receipt {
        let created_unix_ms = self.time.unix_time_ms;
        let mut upload_id = UploadId(request_id.0);
        upload_id.0[..6].copy_from_slice(&created_unix_ms.to_be_bytes()[2..]);
        let upload = UploadRow {
            summary: UploadSummary {
                upload_id,
                created_unix_ms,
                checksum_scheme,
                customer_key_check,
            },
            attributes,
            updated_elapsed_ms: 0,
            max_part_number: 0,
            overwrite_count: 0,
        };
        self.store_upload(object, upload);
        if !conditions.is_empty() {
            self.transaction.put(encode_upload_conditions_key(upload_id), &conditions);
        }
        Receipt::UploadCreated(upload_id)
    }

    pub(super) fn get_upload(&self, object: &ObjectKey, id: UploadId) -> ApplyResult<UploadRow> {
        Ok(self.transaction.get(&encode_upload_key(object, id))?.ok_or(Rejection::NoSuchUpload)?)
    }

    fn store_upload(&mut self, object: &ObjectKey, mut upload: UploadRow) {
        let upload_id = upload.summary.upload_id;
        upload.updated_elapsed_ms = self.time.elapsed_ms;
        self.transaction.put(encode_upload_key(object, upload_id), &upload);
        self.schedule_task(upload_id.0, &CleanupTask::AbortUpload(object.clone()));
    }

    pub(super) fn put_part(&mut self, object: &ObjectKey, part: NewPart) -> ApplyResult {
        let NewPart { upload_id, part_number, digest, content } = part;
        let mut upload = self.get_upload(object, upload_id)?;
        let part_key = encode_part_key(upload_id, part_number);
        let replaced = self.transaction.get::<PartRow>(&part_key)?;
        let replaced_size = replaced.as_ref().map_or(0, |part| part.summary.digest.size);
        self.count_part_bytes(object, upload_id, digest.size, replaced_size)?;
        if let Some(replaced) = replaced {
            self.release_extents(&[replaced.extent]);
            upload.overwrite_count += 1;
        }
        let extent = self.close_as_blob(object, content)?;
        let summary = ObjectSummary { modified_unix_ms: self.time.unix_time_ms, digest };
        self.transaction.put(part_key, &PartRow { part_number, summary, extent });
        upload.max_part_number = upload.max_part_number.max(part_number);
        self.cancel_task(CleanupKind::OpenUpload, upload.updated_elapsed_ms, upload_id.0);
        self.store_upload(object, upload);
        Ok(())
    }

    pub(super) fn complete_upload(
        &mut self,
        key: &OpenKey,
        completion: Completion,
    ) -> ApplyResult<ObjectValue> {
        let object = key.object;
        let upload = self.get_upload(object, completion.upload_id)?;
        if !matches!(completion.value.content, Content::Blobs(_)) {
            return Err(Rejection::MalformedContent.into());
        }
        if upload.overwrite_count != completion.overwrite_count {
            return Err(Rejection::PartOverwritten.into());
        }
        let conditions_key = encode_upload_conditions_key(completion.upload_id);
        let conditions: Vec<_> = self.transaction.get(&conditions_key)?.unwrap_or_default();
        check_conditions(&conditions, key.current.as_ref())?;
        self.close_upload(object, &upload, completion.part_numbers)?;
        Ok(completion.value)
    }

    pub(super) fn close_upload(
        &mut self,
        object: &ObjectKey,
        upload: &UploadRow,
        used_part_numbers: Vec<u16>,
    ) -> io::Result<()> {
        let upload_id = upload.summary.upload_id;
        let max_part_number = upload.max_part_number;
        self.transaction.delete(encode_upload_key(object, upload_id));
        self.cancel_task(CleanupKind::OpenUpload, upload.updated_elapsed_ms, upload_id.0);
        let task = CleanupTask::RemoveParts { max_part_number, used_part_numbers };
        self.schedule_task(upload_id.0, &task);
        let conditions_key = encode_upload_conditions_key(upload_id);
        if self.transaction.get::<Vec<Condition>>(&conditions_key)?.is_some() {
            self.transaction.delete(conditions_key);
        }
        self.remove_part_count(object, upload_id)
    }
}
