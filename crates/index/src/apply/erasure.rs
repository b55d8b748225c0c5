//! Applies the steps of an erasure, and counts what they remove.

use std::collections::BTreeMap;
use std::io;

use groupstore_consensus::store::ScanStep;
use groupstore_types::{BucketId, codec};

use super::Applier;
use super::cleanup::TaskProgress;
use crate::erasure::{
    ErasureKey, ErasureRecord, ErasureStep, MIN_NUMBER_KEY, PrefixDigest, PrefixRow,
    PrefixVersions, encode_number_bound,
};
use crate::feed::KeyDigest;
use crate::keys::encode_cleanup_key;
use crate::protocol::Receipt;
use crate::rows::{CleanupKey, CleanupKind, CleanupTask};

const MAX_EXPIRED_ROWS_PER_COMMAND: usize = 256;

impl Applier<'_, '_> {
    pub(super) fn apply_erasure_step(
        &mut self,
        erasure: ErasureKey,
        step: ErasureStep,
    ) -> io::Result<Receipt> {
        let closing_key = erasure.encode_key(None);
        if erasure.number < self.transaction.get(MIN_NUMBER_KEY)?.unwrap_or(0)
            || self.transaction.get::<Option<PrefixDigest>>(&closing_key)?.is_some()
        {
            return Ok(Receipt::Done);
        }
        match step {
            ErasureStep::RemoveVersions { bucket_id, prefixes } => {
                self.erase_prefixes(erasure, bucket_id, prefixes, &BTreeMap::new())?
            }
            ErasureStep::RemoveReplicatedVersions { bucket_id, prefixes, key_digests } => {
                self.erase_prefixes(erasure, bucket_id, prefixes, &key_digests)?
            }
            ErasureStep::FinishTasks { digest, keys } => {
                let initial_count = self.count_open_uploads(&keys)?;
                let progress = self.run_tasks(&keys, 0)?;
                let upload_count = initial_count - self.count_open_uploads(&keys)?;
                self.record_removal(
                    erasure,
                    digest,
                    ErasureRecord { upload_count, ..Default::default() },
                )?;
                if progress == TaskProgress::ReachedStepLimit {
                    return Ok(Receipt::CleanupPending);
                }
            }
            ErasureStep::Close => self.transaction.put(closing_key, &None::<PrefixDigest>),
        }
        Ok(Receipt::Done)
    }

    fn erase_prefixes(
        &mut self,
        erasure: ErasureKey,
        bucket_id: BucketId,
        prefixes: Vec<PrefixVersions>,
        key_digests: &BTreeMap<String, KeyDigest>,
    ) -> io::Result<()> {
        for PrefixVersions { digest, versions } in prefixes {
            let removed = self.erase_versions(bucket_id, versions, key_digests)?;
            self.record_removal(erasure, digest, removed)?;
        }
        Ok(())
    }

    fn record_removal(
        &mut self,
        erasure: ErasureKey,
        digest: PrefixDigest,
        mut removed: ErasureRecord,
    ) -> io::Result<()> {
        if removed.count_items() > 0 {
            removed.first_removal_unix_ms = Some(self.time.unix_time_ms);
            let row_key = digest.encode_key();
            if let Some(row) = self.transaction.get::<PrefixRow>(&row_key)? {
                removed += row.removed;
            }
            self.transaction.put(row_key, &PrefixRow { removed, erasure });
            self.transaction.put(erasure.encode_key(Some(digest)), &Some(digest));
        }
        Ok(())
    }

    pub(super) fn expire_erasures(&mut self, min_number: u64) -> io::Result<Receipt> {
        let min_number = min_number.max(self.transaction.get(MIN_NUMBER_KEY)?.unwrap_or(0));
        self.transaction.put(MIN_NUMBER_KEY.to_vec(), &min_number);
        let mut rows = BTreeMap::<Vec<u8>, Option<PrefixDigest>>::new();
        let [start, end] = [0, min_number].map(encode_number_bound);
        let mut receipt = Receipt::Done;
        self.transaction.scan(&start, &end, &mut |key, value| {
            if rows.len() == MAX_EXPIRED_ROWS_PER_COMMAND {
                receipt = Receipt::CleanupPending;
                return Ok(ScanStep::Stop);
            }
            rows.insert(key.to_vec(), codec::decode(value)?);
            Ok(ScanStep::Next)
        })?;
        for (key, digest) in rows {
            self.transaction.delete(key);
            let Some(row_key) = digest.map(PrefixDigest::encode_key) else { continue };
            let row: Option<PrefixRow> = self.transaction.get(&row_key)?;
            if row.is_some_and(|row| row.erasure.number < min_number) {
                self.transaction.delete(row_key);
            }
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
