//! Deferred work: expiry of what was abandoned, and removal of what is unreferenced.
//!
//! Invariant: one command visits at most [`MAX_STEPS_PER_COMMAND`] chunk or part rows, so the
//! size of an object never stalls its shard. Ages are decided from logged time.

use std::io;

use groupstore_consensus::store::ScanStep;
use groupstore_types::{BlobId, Chunk, ChunkOwner};

use super::Applier;
use crate::keys::{
    decode_chunk_index, encode_blob_key, encode_chunk_key, encode_cleanup_key, encode_part_key,
    encode_upload_key,
};
use crate::rows::{CleanupKey, CleanupKind, CleanupTask, MAX_UNITS_PER_CHUNK, PartRow, UploadId};

const MAX_STEPS_PER_COMMAND: u32 = 512;

#[derive(PartialEq)]
pub enum TaskProgress {
    Finished,
    MetYoungTask,
    ReachedStepLimit,
}

impl Applier<'_, '_> {
    pub(super) fn schedule_task(&mut self, id: [u8; 16], task: &CleanupTask) {
        let kind = match task {
            CleanupTask::AbortBlob => CleanupKind::OpenBlob,
            CleanupTask::AbortUpload(_) => CleanupKind::OpenUpload,
            _ => CleanupKind::Unreferenced,
        };
        let key = CleanupKey { kind, elapsed_ms: self.time.elapsed_ms, id };
        self.transaction.put(encode_cleanup_key(key), task);
    }

    pub(super) fn cancel_task(&mut self, kind: CleanupKind, elapsed_ms: u64, id: [u8; 16]) {
        self.transaction.delete(encode_cleanup_key(CleanupKey { kind, elapsed_ms, id }));
    }

    pub(super) fn run_tasks(
        &mut self,
        keys: &[CleanupKey],
        min_age_ms: u64,
    ) -> io::Result<TaskProgress> {
        let mut steps = 0..MAX_STEPS_PER_COMMAND;
        for &key in keys {
            if self.time.elapsed_ms.saturating_sub(key.elapsed_ms) < min_age_ms {
                return Ok(TaskProgress::MetYoungTask);
            }
            let row_key = encode_cleanup_key(key);
            let Some(mut task) = self.transaction.get(&row_key)? else { continue };
            loop {
                if steps.next().is_none() {
                    self.transaction.put(row_key, &task);
                    return Ok(TaskProgress::ReachedStepLimit);
                }
                if self.run_step(key.id, &mut task)? {
                    break self.transaction.delete(row_key);
                }
            }
        }
        Ok(TaskProgress::Finished)
    }

    /// Returns whether `task` is finished.
    fn run_step(&mut self, id: [u8; 16], task: &mut CleanupTask) -> io::Result<bool> {
        match task {
            CleanupTask::AbortBlob => self.abort_blob(BlobId(id))?,
            CleanupTask::AbortUpload(object) => {
                let row_key = encode_upload_key(object, UploadId(id));
                if let Some(upload) = self.transaction.get(&row_key)? {
                    self.close_upload(object, &upload, Vec::new())?;
                }
            }
            CleanupTask::RemoveBlobs(blob_ids) => {
                if let Some(&blob_id) = blob_ids.last()
                    && self.remove_last_chunk(blob_id)? == 0
                {
                    blob_ids.pop();
                }
                return Ok(blob_ids.is_empty());
            }
            CleanupTask::RemoveDiscardedBlob => {
                return Ok(self.remove_last_chunk(BlobId(id))? == 0);
            }
            CleanupTask::RemoveParts { max_part_number, used_part_numbers } => {
                let row_key = encode_part_key(UploadId(id), *max_part_number);
                if let Some(part) = self.transaction.get::<PartRow>(&row_key)? {
                    self.transaction.delete(row_key);
                    if used_part_numbers.binary_search(max_part_number).is_err() {
                        self.release_extents(&[part.extent]);
                    }
                }
                *max_part_number = max_part_number.saturating_sub(1);
                return Ok(*max_part_number == 0);
            }
        }
        Ok(true)
    }

    /// The index of the last chunk below `end_index`, or an index that is above all of them.
    fn find_last_chunk_index(&self, blob_id: BlobId, end_index: u32) -> io::Result<u32> {
        let max_index = end_index.saturating_sub(1);
        if self.transaction.get::<Chunk>(&encode_chunk_key(blob_id, max_index))?.is_some() {
            return Ok(max_index);
        }
        let mut last_index = end_index.saturating_sub(MAX_UNITS_PER_CHUNK);
        let [start, end] = [last_index, end_index].map(|index| encode_chunk_key(blob_id, index));
        self.transaction.scan(&start, &end, &mut |key, _| {
            last_index = decode_chunk_index(key)?;
            Ok(ScanStep::Next)
        })?;
        Ok(last_index)
    }

    /// Returns the remaining chunk count.
    pub(super) fn remove_last_chunk(&mut self, blob_id: BlobId) -> io::Result<u32> {
        let Some(mut blob) = self.get_blob(blob_id)? else { return Ok(0) };
        blob.chunk_count = self.find_last_chunk_index(blob_id, blob.chunk_count)?;
        let chunk_key = encode_chunk_key(blob_id, blob.chunk_count);
        if let Some(chunk) = self.transaction.get(&chunk_key)? {
            let chunk_index = blob.chunk_count;
            let get_owner = || ChunkOwner { object: blob.object.clone(), blob_id, chunk_index };
            self.locations.release_chunk(self.transaction, &chunk, get_owner)?;
        }
        self.transaction.delete(chunk_key);
        match blob.chunk_count {
            0 => self.transaction.delete(encode_blob_key(blob_id)),
            _ => self.transaction.put(encode_blob_key(blob_id), &blob),
        }
        Ok(blob.chunk_count)
    }
}
