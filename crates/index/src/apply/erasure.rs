//! Applies the steps of an erasure, and counts what they remove.

use std::io;

use super::Applier;
use super::cleanup::TaskProgress;
use crate::erasure::{ErasureId, ErasureRecord, ErasureStep, PrefixRow};
use crate::keys::encode_cleanup_key;
use crate::protocol::Receipt;
use crate::rows::{CleanupKey, CleanupKind, CleanupTask};

impl Applier<'_, '_> {
    pub(super) fn apply_erasure_step(
        &mut self,
        erasure_id: ErasureId,
        step: ErasureStep,
    ) -> io::Result<Receipt> {
        let mut receipt = Receipt::Done;
        if self.transaction.get::<()>(&erasure_id.encode_key())?.is_some() {
            return Ok(receipt);
        }
        let mut removed = ErasureRecord::default();
        let digest = match step {
            ErasureStep::RemoveVersions { digest, bucket_id, versions } => {
                removed = self.erase_versions(bucket_id, versions)?;
                digest
            }
            ErasureStep::FinishTasks { digest, keys } => {
                let initial_count = self.count_open_uploads(&keys)?;
                if self.run_tasks(&keys, 0)? == TaskProgress::ReachedStepLimit {
                    receipt = Receipt::CleanupPending;
                }
                removed.upload_count = initial_count - self.count_open_uploads(&keys)?;
                digest
            }
            ErasureStep::Close => {
                self.transaction.put(erasure_id.encode_key(), &());
                return Ok(receipt);
            }
        };
        if removed.count_items() > 0 {
            removed.first_removal_unix_ms = Some(self.time.unix_time_ms);
            let row_key = digest.encode_key();
            if let Some(row) = self.transaction.get::<PrefixRow>(&row_key)? {
                removed += row.removed;
            }
            self.transaction.put(row_key, &PrefixRow { removed, erasure_id });
        }
        Ok(receipt)
    }

    fn count_open_uploads(&self, keys: &[CleanupKey]) -> io::Result<u64> {
        let mut count = 0;
        for &key in keys.iter().filter(|key| key.kind == CleanupKind::OpenUpload) {
            let task: Option<CleanupTask> = self.transaction.get(&encode_cleanup_key(key))?;
            count += u64::from(task.is_some());
        }
        Ok(count)
    }
}
