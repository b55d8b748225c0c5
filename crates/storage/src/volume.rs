//! The group files of one disk.

use std::io;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use groupstore_commit_log::{
    AppendError, Disk, DiskFile, DiskSpace, LogWriter, Priority, ReadError, Record, ScanMode,
    SparseScanner, StoredRecord, WriterOptions, find_cached_record, format_file_name, read_record,
    write_state_file,
};
use groupstore_runtime::FileRange;
use groupstore_types::{DiskId, GroupId, Location, codec, compute_crc};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::protocol::{AppendReceipt, FragmentHeader, ReadFragment, StorageError};
use crate::recent::RecentFragments;
use crate::space::SpaceBudget;

pub const GROUP_FILE_EXTENSION: &str = "group";
const PROBE_FILE_NAME: &str = "probe";
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_OPEN_FILES: NonZeroUsize = NonZeroUsize::new(1024).unwrap();
/// Covers the record prefix and a header with a key of 1,024 bytes.
const MAX_HEAD_LENGTH: usize = 1088;

#[derive(Debug, Clone, Copy)]
pub struct VolumeOptions {
    pub max_group_bytes: u64,
    pub max_queued_bytes: usize,
    pub max_batch_bytes: usize,
    /// The limit of the reads in progress.
    pub max_read_bytes: usize,
    /// The limit of the cache of recently synced fragments.
    pub max_cached_bytes: usize,
}

impl VolumeOptions {
    /// The process needs up to about 100 MiB besides its queues.
    pub const MIN_MEMORY_BYTES: usize = 256 << 20;

    /// Divides one disk's `memory_bytes`, at least [`Self::MIN_MEMORY_BYTES`], among its queues.
    /// Over half is left for the program, the allocator, maintenance and connection buffers.
    pub fn with_memory_budget(memory_bytes: usize) -> Self {
        Self {
            max_group_bytes: 1 << 30,
            max_queued_bytes: memory_bytes / 8,
            max_batch_bytes: (memory_bytes / 16).min(32 << 20),
            max_read_bytes: memory_bytes / 8,
            max_cached_bytes: memory_bytes / 32,
        }
    }
}

impl Default for VolumeOptions {
    fn default() -> Self {
        Self::with_memory_budget(1 << 30)
    }
}

pub struct Volume {
    disk_id: DiskId,
    space: SpaceBudget,
    max_queued_bytes: usize,
    pub(crate) recent: Arc<Mutex<RecentFragments>>,
    pub(crate) max_read_bytes: usize,
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) writer: LogWriter,
    pub(crate) open_files: Mutex<OpenFiles>,
}

/// Descriptors for reads. A deleted group has none, so that its space is freed.
pub(crate) struct OpenFiles {
    files: LruCache<GroupId, Arc<dyn DiskFile>>,
    /// A descriptor is cached only if this did not change while its file was being opened.
    deletion_count: u64,
}

impl OpenFiles {
    pub fn evict_group(&mut self, group_id: GroupId) {
        self.deletion_count += 1;
        self.files.pop(&group_id);
    }
}

pub(crate) fn format_group_name(group_id: GroupId) -> String {
    format_file_name(group_id.into(), GROUP_FILE_EXTENSION)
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
        let space = SpaceBudget::start(disk.clone(), 2 * options.max_group_bytes).await?;
        let recent = Arc::new(Mutex::new(RecentFragments::new(options.max_cached_bytes)));
        let VolumeOptions { max_queued_bytes, max_read_bytes, .. } = options;
        let options = WriterOptions {
            extension: GROUP_FILE_EXTENSION,
            first_file_id: GroupId { incarnation, sequence: 0 }.into(),
            max_file_bytes: options.max_group_bytes,
            max_queued_bytes,
            max_batch_bytes: options.max_batch_bytes,
            stop_after_failure: false,
        };
        let writer = LogWriter::start(disk.clone(), options).await?;
        tokio::spawn(probe_failed_disk(disk.clone(), writer.clone()));
        let open_files = OpenFiles { files: LruCache::new(MAX_OPEN_FILES), deletion_count: 0 };
        Ok(Self {
            disk_id,
            space,
            max_queued_bytes,
            recent,
            max_read_bytes,
            disk,
            writer,
            open_files: Mutex::new(open_files),
        })
    }

    pub fn disk_id(&self) -> DiskId {
        self.disk_id
    }

    /// Whether the disk persistently fails writes or syncs.
    pub fn has_failed(&self) -> bool {
        self.writer.has_failed()
    }

    /// Fails every append whose sync ends from now on.
    pub fn stop_acknowledgements(&self) {
        self.writer.stop_acknowledgements();
    }

    pub async fn get_space(&self) -> io::Result<DiskSpace> {
        self.disk.get_space().await
    }

    /// Calls `completion` once `payload` is synced or has failed.
    pub fn append_fragment(
        &self,
        header: &FragmentHeader,
        payload: Bytes,
        payload_crc: u32,
        priority: Priority,
        deadline: Instant,
        completion: impl FnOnce(Result<AppendReceipt, StorageError>) + Send + 'static,
    ) {
        if compute_crc(&payload) != payload_crc {
            return completion(Err(StorageError::PayloadCrcMismatch));
        }
        // A backlog must not keep whole receive buffers allocated, which also hold refused
        // appends and those of other disks.
        let has_backlog = self.writer.get_queued_bytes() > self.max_queued_bytes / 8;
        let payload = if has_backlog { Bytes::copy_from_slice(&payload) } else { payload };
        let record = Record::new(header, payload.clone().into(), payload_crc);
        let (recent, fragment_index) = (self.recent.clone(), header.fragment_index);
        let (blob_id, chunk_index, length) =
            (header.owner.blob_id, header.owner.chunk_index, payload.len() as u32);
        let disk_id = self.disk_id;
        let writable_bytes = match self.space.consume_bytes(record.encoded_length() as u64) {
            Some(byte_count) => byte_count,
            None if priority == Priority::Background => 0,
            None => return completion(Err(StorageError::DiskFull(disk_id))),
        };
        self.writer.append_with_priority(record, priority, Some(deadline), move |result| {
            completion(result.map_err(StorageError::Append).map(|position| {
                let group_id = position.file_id.into();
                let location = Location { disk_id, group_id, offset: position.offset };
                let fragment =
                    ReadFragment { location, blob_id, chunk_index, fragment_index, length };
                recent.lock().insert_fragment(fragment, payload, payload_crc);
                AppendReceipt { location, writable_bytes }
            }));
        });
    }

    pub async fn append_background_fragment(
        &self,
        header: &FragmentHeader,
        payload: Bytes,
        payload_crc: u32,
        deadline: Instant,
    ) -> Result<Location, StorageError> {
        let (sender, receiver) = oneshot::channel();
        let completion = move |result| drop(sender.send(result));
        self.append_fragment(
            header,
            payload,
            payload_crc,
            Priority::Background,
            deadline,
            completion,
        );
        let receipt = receiver.await.map_err(|_| AppendError::Io("the writer stopped".into()))?;
        Ok(receipt?.location)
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
        let record = read.await.map_err(|error| convert_read_error(error, location))?;
        check_identity(request, &record.header, record.payload.len()).map(|()| record)
    }

    /// Returns the CRC and the unverified payload of the fragment, if it is in the page cache.
    pub fn find_cached_fragment(&self, request: &ReadFragment) -> Option<(u32, FileRange)> {
        let Location { group_id, offset, .. } = request.location;
        let file = self.open_files.lock().files.get(&group_id)?.clone();
        let head_buffer = &mut [0; MAX_HEAD_LENGTH];
        let record = find_cached_record(&*file, offset, request.length as usize, head_buffer)?;
        check_identity(request, record.header, record.payload.length).ok()?;
        Some((record.payload_crc, record.payload))
    }

    /// Checks that the fragment that `request` names exists and is intact.
    pub async fn verify_fragment(
        &self,
        request: &ReadFragment,
        mode: ScanMode,
    ) -> Result<(), StorageError> {
        let location = request.location;
        let read = async {
            // A cached descriptor would still read a file that was unlinked.
            let file = self.open_group_file(location.group_id).await?;
            SparseScanner::open(file, mode).await?.read_at(location.offset).await
        };
        let record = read.await.map_err(|error| convert_read_error(error, location))?;
        check_identity(request, &record.header, record.payload_length)?;
        if record.is_corrupt { Err(StorageError::Corrupt(location)) } else { Ok(()) }
    }

    async fn open_group(&self, group_id: GroupId) -> io::Result<Arc<dyn DiskFile>> {
        let deletion_count = {
            let mut open_files = self.open_files.lock();
            if let Some(file) = open_files.files.get(&group_id) {
                return Ok(file.clone());
            }
            open_files.deletion_count
        };
        let file = self.open_group_file(group_id).await?;
        let mut open_files = self.open_files.lock();
        if open_files.deletion_count == deletion_count {
            open_files.files.put(group_id, file.clone());
        }
        Ok(file)
    }
}

/// A failed disk gets no appends, so only a probe can show that it works again.
async fn probe_failed_disk(disk: Arc<dyn Disk>, writer: LogWriter) {
    loop {
        tokio::time::sleep(PROBE_INTERVAL).await;
        if writer.has_failed() && write_state_file(&*disk, PROBE_FILE_NAME, &()).await.is_ok() {
            writer.clear_failures();
        }
    }
}

fn convert_read_error(error: ReadError, location: Location) -> StorageError {
    match error {
        ReadError::Io(error) if error.kind() != io::ErrorKind::NotFound => {
            StorageError::Io(error.to_string())
        }
        ReadError::Io(_) | ReadError::Missing { .. } => StorageError::Missing(location),
        ReadError::Corrupt { .. } => StorageError::Corrupt(location),
    }
}

fn check_identity(
    request: &ReadFragment,
    header: &[u8],
    payload_length: usize,
) -> Result<(), StorageError> {
    let header: FragmentHeader =
        codec::decode(header).map_err(|_| StorageError::Corrupt(request.location))?;
    let is_expected = header.owner.blob_id == request.blob_id
        && header.owner.chunk_index == request.chunk_index
        && header.fragment_index == request.fragment_index
        && payload_length == request.length as usize;
    if is_expected { Ok(()) } else { Err(StorageError::Missing(request.location)) }
}
