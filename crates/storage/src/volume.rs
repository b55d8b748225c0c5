//! The group files of one disk.

use std::io;
use std::num::NonZeroUsize;
use std::sync::Arc;

use bytes::Bytes;
use groupstore_commit_log::{
    Disk, DiskFile, LogWriter, ReadError, Record, StoredRecord, WriterOptions, format_file_name,
    read_record,
};
use groupstore_types::{DiskId, GroupId, Location, codec, compute_crc};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::protocol::{AppendFragment, FragmentHeader, ReadFragment, StorageError};

pub const GROUP_FILE_EXTENSION: &str = "group";
const MAX_OPEN_FILES: NonZeroUsize = NonZeroUsize::new(1024).unwrap();
/// Covers the record prefix and a header with a key of 1,024 bytes.
const MAX_HEAD_LENGTH: usize = 1088;

#[derive(Debug, Clone, Copy)]
pub struct VolumeOptions {
    pub max_group_bytes: u64,
    pub max_queued_bytes: usize,
    pub max_batch_bytes: usize,
}

impl Default for VolumeOptions {
    fn default() -> Self {
        Self { max_group_bytes: 1 << 30, max_queued_bytes: 128 << 20, max_batch_bytes: 32 << 20 }
    }
}

pub struct Volume {
    disk_id: DiskId,
    disk: Arc<dyn Disk>,
    writer: LogWriter,
    open_files: Mutex<LruCache<GroupId, Arc<dyn DiskFile>>>,
}

impl Volume {
    /// Opens a new group under `incarnation`. All earlier groups are thereby sealed; a torn tail
    /// needs no recovery, because no index entry can reference it.
    pub async fn open(
        disk: Arc<dyn Disk>,
        disk_id: DiskId,
        incarnation: u32,
        options: VolumeOptions,
    ) -> io::Result<Self> {
        let options = WriterOptions {
            extension: GROUP_FILE_EXTENSION,
            first_file_id: GroupId { incarnation, sequence: 0 }.into(),
            max_file_bytes: options.max_group_bytes,
            max_queued_bytes: options.max_queued_bytes,
            max_batch_bytes: options.max_batch_bytes,
            stop_after_failure: false,
        };
        let writer = LogWriter::start(disk.clone(), options).await?;
        Ok(Self { disk_id, disk, writer, open_files: Mutex::new(LruCache::new(MAX_OPEN_FILES)) })
    }

    pub fn disk_id(&self) -> DiskId {
        self.disk_id
    }

    /// Calls `completion` once `payload` is synced or has failed.
    pub fn append_fragment(
        &self,
        request: &AppendFragment,
        payload: Bytes,
        deadline: Instant,
        completion: impl FnOnce(Result<Location, StorageError>) + Send + 'static,
    ) {
        if compute_crc(&payload) != request.payload_crc {
            return completion(Err(StorageError::PayloadCrcMismatch));
        }
        let record = Record::new(&request.header, payload.into(), request.payload_crc);
        let disk_id = self.disk_id;
        self.writer.append(record, Some(deadline), move |result| {
            completion(result.map_err(StorageError::Append).map(|position| Location {
                disk_id,
                group_id: position.file_id.into(),
                offset: position.offset,
            }));
        });
    }

    /// Returns the record only if it is intact and is the fragment that `request` names.
    pub async fn read_fragment(
        &self,
        request: &ReadFragment,
    ) -> Result<StoredRecord, StorageError> {
        let location = request.location;
        let read = async {
            let file = self.open_group(location.group_id).await?;
            read_record(&*file, location.offset, request.length as usize + MAX_HEAD_LENGTH).await
        };
        let record = read.await.map_err(|error| match error {
            ReadError::Io(error) if error.kind() != io::ErrorKind::NotFound => {
                StorageError::Io(error.to_string())
            }
            ReadError::Io(_) | ReadError::Missing { .. } => StorageError::Missing(location),
            ReadError::Corrupt { .. } => StorageError::Corrupt(location),
        })?;
        let header: FragmentHeader =
            codec::decode(&record.header).map_err(|_| StorageError::Corrupt(location))?;
        let is_expected = header.owner.blob_id == request.blob_id
            && header.owner.chunk_index == request.chunk_index
            && header.fragment_index == request.fragment_index
            && record.payload.len() == request.length as usize;
        if is_expected { Ok(record) } else { Err(StorageError::Missing(location)) }
    }

    async fn open_group(&self, group_id: GroupId) -> io::Result<Arc<dyn DiskFile>> {
        if let Some(file) = self.open_files.lock().get(&group_id) {
            return Ok(file.clone());
        }
        let file =
            self.disk.open_file(&format_file_name(group_id.into(), GROUP_FILE_EXTENSION)).await?;
        self.open_files.lock().put(group_id, file.clone());
        Ok(file)
    }
}
