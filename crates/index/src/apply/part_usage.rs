//! Counts the bytes in the parts of open uploads.
//!
//! Invariant: a bucket's count is the sum of its uploads' counts. Formats 1 to 3 had no counts, so
//! an upload of theirs gets one with its next part.

use std::io;

use groupstore_consensus::store::ScanStep;
use groupstore_types::{ObjectKey, codec};

use super::Applier;
use crate::keys::{encode_bucket_part_bytes_key, encode_part_key, encode_upload_part_bytes_key};
use crate::rows::{PartRow, UploadId};

impl Applier<'_, '_> {
    /// Must precede the change of a part row of an open upload.
    pub(super) fn count_part_bytes(
        &mut self,
        object: &ObjectKey,
        upload_id: UploadId,
        added_size: u64,
        removed_size: u64,
    ) -> io::Result<()> {
        if !self.is_format_4 {
            return Ok(());
        }
        let row_key = encode_upload_part_bytes_key(upload_id);
        let counted_size = self.transaction.get(&row_key)?;
        let old_size = counted_size.map_or_else(|| self.sum_part_sizes(upload_id), Ok)?;
        let new_size = old_size.saturating_add(added_size).saturating_sub(removed_size);
        self.transaction.put(row_key, &new_size);
        self.change_bucket_count(object, new_size, counted_size.unwrap_or(0))
    }

    pub(super) fn remove_part_count(
        &mut self,
        object: &ObjectKey,
        upload_id: UploadId,
    ) -> io::Result<()> {
        let row_key = encode_upload_part_bytes_key(upload_id);
        let Some(counted_size) = self.transaction.get(&row_key)? else { return Ok(()) };
        self.transaction.delete(row_key);
        self.change_bucket_count(object, 0, counted_size)
    }

    fn sum_part_sizes(&self, upload_id: UploadId) -> io::Result<u64> {
        let [start, end] = [0, u16::MAX].map(|number| encode_part_key(upload_id, number));
        let mut size = 0_u64;
        self.transaction.scan(&start, &end, &mut |_, value| {
            size = size.saturating_add(codec::decode::<PartRow>(value)?.summary.digest.size);
            Ok(ScanStep::Next)
        })?;
        Ok(size)
    }

    fn change_bucket_count(
        &mut self,
        object: &ObjectKey,
        added_size: u64,
        removed_size: u64,
    ) -> io::Result<()> {
        let row_key = encode_bucket_part_bytes_key(object.bucket_id);
        let old_size: u64 = self.transaction.get(&row_key)?.unwrap_or(0);
        match old_size.saturating_add(added_size).saturating_sub(removed_size) {
            0 => self.transaction.delete(row_key),
            new_size => self.transaction.put(row_key, &new_size),
        }
        Ok(())
    }
}
