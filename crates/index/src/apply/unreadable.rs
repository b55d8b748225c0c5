//! Removes the versions and parts whose bytes are lost.

use std::io;

use groupstore_types::{BlobId, ObjectKey};

use super::{Applier, ApplyResult};
use crate::change::{Change, ChangeKind};
use crate::keys::{encode_part_key, encode_upload_key};
use crate::maintenance::{BlobUser, UnreadableRemoval, find_chunk_row, has_blob};
use crate::protocol::Rejection;
use crate::rows::{Content, PartRow, UploadId, UploadRow};

impl Applier<'_, '_> {
    pub(super) fn remove_unreadable(
        &mut self,
        removal: UnreadableRemoval,
        is_reported: bool,
    ) -> ApplyResult {
        let UnreadableRemoval { owner, expected, users } = removal;
        let transaction = &*self.transaction;
        match find_chunk_row(&owner, |key| transaction.get(key), |key| transaction.get(key))? {
            None => return Ok(()),
            Some(row) if row.chunk != expected => return Err(Rejection::Conflict.into()),
            Some(_) => {}
        }
        for user in users {
            match user {
                BlobUser::Version(version_id) => {
                    let mut key = self.open_key(&owner.object)?;
                    let row = self.find_version(&key, Some(version_id))?;
                    let object = row.and_then(|row| row.into_object());
                    if let Some(row) =
                        object.filter(|row| has_blob(&row.value.content, owner.blob_id))
                    {
                        // An empty object has lost only its padding.
                        if row.value.digest.size == 0 {
                            self.release_content(&owner.object, &row)?;
                            let mut row = row;
                            row.value.content = Content::Empty;
                            self.update_version(&mut key, row);
                            continue;
                        }
                        if key.current.as_ref() == Some(&row) {
                            self.record_loss(&owner.object, &row)?;
                        }
                        self.remove_version(&mut key, version_id)?;
                        if is_reported {
                            self.record_change(Change {
                                object: &owner.object,
                                kind: ChangeKind::Lose,
                                version_id: row.version.map(|version| version.id),
                                digest: Some(&row.value.digest),
                                origin: None,
                                // A second site must keep its copy.
                                affects_current: false,
                                timestamps: None,
                            })?;
                        }
                    }
                }
                BlobUser::Part { upload_id, part_number } => {
                    self.remove_part(&owner.object, upload_id, part_number, owner.blob_id)?;
                }
            }
        }
        Ok(self.abort_blob(owner.blob_id)?)
    }

    /// Does nothing unless the upload is open and the part still has `blob_id`.
    fn remove_part(
        &mut self,
        object: &ObjectKey,
        upload_id: UploadId,
        part_number: u16,
        blob_id: BlobId,
    ) -> io::Result<()> {
        let upload_key = encode_upload_key(object, upload_id);
        let part_key = encode_part_key(upload_id, part_number);
        if let Some(mut upload) = self.transaction.get::<UploadRow>(&upload_key)?
            && let Some(part) = self.transaction.get::<PartRow>(&part_key)?
            && part.extent.blob_id == blob_id
        {
            self.count_part_bytes(object, upload_id, 0, part.summary.digest.size)?;
            self.release_extents(&[part.extent]);
            self.transaction.delete(part_key);
            // A completion that has already read the part then fails.
            upload.overwrite_count += 1;
            self.transaction.put(upload_key, &upload);
        }
        Ok(())
    }
}
