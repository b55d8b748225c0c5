//! The group files of one disk.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use groupstore_commit_log::{
    AppendError, Disk, DiskFile, DiskSpace, LogKind, LogWriter, MonitoredDisk, Priority, ReadError,
    Record, ScanMode, SparseScanner, WriterOptions, find_cached_record, format_file_name,
    is_media_error, read_record, read_record_range,
};
use groupstore_runtime::FileRange;
use groupstore_types::{ChunkOwner, DiskId, GroupId, Location};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::Instant;

use crate::VolumeOptions;
use crate::health::HealthCheck;
use crate::list_store::ListStore;
use crate::packed::open_any_format;
use crate::protocol::{AppendReceipt, FragmentHeader, ReadFragment, StorageError};
use crate::rate_limit::RateLimit;
use crate::recent::RecentFragments;
use crate::space::{AppendPurpose, SpaceBudget};
use crate::unreadable::{FileUse, UnreadableRanges};

pub const GROUP_FILE_EXTENSION: &str = "group";
const RELEASE_INTERVAL: Duration = Duration::from_millis(100);
/// Covers the record prefix and a header with a key of [`MAX_KEY_LENGTH`](crate::protocol::MAX_KEY_LENGTH).
const MAX_HEAD_LENGTH: usize = 1152;

pub struct Volume {
    disk_id: DiskId,
    health: Arc<HealthCheck>,
    space: Arc<SpaceBudget>,
    upload_rate: RateLimit,
    pub(crate) lists: Arc<ListStore>,
    pub(crate) recent: Arc<Mutex<RecentFragments>>,
    pub(crate) max_read_bytes: usize,
    pub(crate) disk: Arc<MonitoredDisk>,
    pub(crate) unreadable: UnreadableRanges,
    /// One permit for each read that holds a descriptor, which the cache may have evicted.
    descriptor_permits: Semaphore,
    pub(crate) writer: LogWriter,
    pub(crate) open_files: Mutex<OpenFiles>,
    /// The groups that maintenance is erasing, packing or deleting.
    pub(crate) changing_groups: Mutex<BTreeSet<GroupId>>,
}

/// The result of a read.
#[derive(Debug, Clone)]
pub struct Fragment {
    /// The requested range of the payload.
    pub payload: Bytes,
    /// The CRC of the whole payload.
    pub payload_crc: u32,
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
        let disk = Arc::new(MonitoredDisk::new(disk, options.io_timeout));
        let space = SpaceBudget::start(disk.clone(), 2 * options.max_group_bytes).await?;
        let recent = Arc::new(Mutex::new(RecentFragments::new(options.max_cached_bytes)));
        let lists = Arc::new(ListStore::open(disk.clone(), options.max_list_bytes).await?);
        let VolumeOptions { max_queued_bytes, max_read_bytes, max_open_files, .. } = options;
        let options = WriterOptions {
            extension: GROUP_FILE_EXTENSION,
            first_file_id: GroupId { incarnation, sequence: 0 }.into(),
            max_file_bytes: options.max_group_bytes,
            max_queued_bytes,
            max_batch_bytes: options.max_batch_bytes,
            kind: LogKind::Sparse,
        };
        let writer = LogWriter::start(disk.clone(), options).await?;
        let health = HealthCheck::start(disk.clone(), writer.clone());
        tokio::spawn(release_memory(recent.clone(), lists.clone(), writer.clone()));
        let mut files = LruCache::unbounded();
        files.resize(max_open_files);
        let open_files = OpenFiles { files, deletion_count: 0 };
        Ok(Self {
            disk_id,
            health,
            space,
            upload_rate: RateLimit::default(),
            lists,
            recent,
            max_read_bytes,
            disk,
            unreadable: UnreadableRanges::default(),
            descriptor_permits: Semaphore::new(max_open_files.get()),
            writer,
            open_files: Mutex::new(open_files),
            changing_groups: Mutex::default(),
        })
    }

    pub fn disk_id(&self) -> DiskId {
        self.disk_id
    }

    /// The disk, for other files. Their I/O also counts toward [`Self::has_failed`].
    pub fn disk(&self) -> Arc<dyn Disk> {
        self.disk.clone()
    }

    /// Whether the disk persistently fails reads, writes or syncs, or its I/O no longer returns.
    pub fn has_failed(&self) -> bool {
        self.health.has_failed()
    }

    /// Fails every append whose sync ends from now on.
    pub fn stop_acknowledgements(&self) {
        self.writer.stop_acknowledgements();
    }

    /// Refuses uploads above this rate as overload. `None` removes the limit.
    pub fn limit_append_rate(&self, bytes_per_second: Option<u64>) {
        self.upload_rate.set_rate(bytes_per_second);
    }

    /// Whether [`Self::limit_append_rate`] is in effect, and has refused an upload.
    pub fn is_refusing_uploads(&self) -> bool {
        self.upload_rate.has_refused()
    }

    pub async fn get_space(&self) -> io::Result<DiskSpace> {
        self.disk.get_space().await
    }

    /// The free space that only compaction may use.
    pub fn get_reserve_bytes(&self) -> u64 {
        self.space.get_reserve_bytes()
    }

    /// The free space that uploads and repair leave to the index archive, which sets it.
    pub fn share_archive_headroom(&self) -> Arc<std::sync::atomic::AtomicU64> {
        self.space.archive_headroom_bytes.clone()
    }

    /// Calls `completion` once `payload` is synced or has failed.
    pub fn append_fragment(
        &self,
        header: &FragmentHeader,
        payload: Bytes,
        payload_crc: u32,
        purpose: AppendPurpose,
        deadline: Instant,
        completion: impl FnOnce(Result<AppendReceipt, StorageError>) + Send + 'static,
    ) {
        if let Err(error) = header.check_length() {
            return completion(Err(error));
        }
        let mut buffer = Record::allocate_buffer(header, payload.len());
        buffer.extend_from_slice(&payload);
        self.append_buffer(header, buffer, payload_crc, purpose, deadline, completion);
    }

    /// Like [`Self::append_fragment`], for a payload in a buffer from [`Record::allocate_buffer`].
    pub(crate) fn append_buffer(
        &self,
        header: &FragmentHeader,
        buffer: BytesMut,
        payload_crc: u32,
        purpose: AppendPurpose,
        deadline: Instant,
        completion: impl FnOnce(Result<AppendReceipt, StorageError>) + Send + 'static,
    ) {
        let Some(record) = Record::from_buffer(buffer, payload_crc) else {
            return completion(Err(StorageError::PayloadCrcMismatch));
        };
        let disk_id = self.disk_id;
        let byte_count = record.encoded_length() as u64;
        if self.disk.is_hung() {
            return completion(
                Err(AppendError::Io("the disk's I/O does not return".into()).into()),
            );
        } else if purpose == AppendPurpose::Upload && !self.upload_rate.admit_bytes(byte_count) {
            return completion(Err(StorageError::Overloaded));
        } else if !self.space.admit_append(byte_count, purpose) {
            return completion(Err(StorageError::DiskFull(disk_id)));
        }
        let priority = match purpose {
            AppendPurpose::Upload => Priority::Foreground,
            AppendPurpose::Repair | AppendPurpose::Compaction => Priority::Background,
        };
        let is_read_back = purpose == AppendPurpose::Upload && header.is_read_first();
        let recent = is_read_back.then(|| self.recent.clone());
        let space = self.space.clone();
        let lists = self.lists.clone();
        let ChunkOwner { blob_id, chunk_index, .. } = header.owner;
        let fragment_index = header.fragment_index;
        self.writer.append_with_priority(record, priority, Some(deadline), move |result| {
            space.complete_append(byte_count);
            completion(result.map_err(StorageError::Append).map(|record| {
                let group_id = record.position.file_id.into();
                let location = Location { disk_id, group_id, offset: record.position.offset };
                lists.add_record(group_id, record.get_extent(), record.get_head());
                if let Some(recent) = recent {
                    let payload = record.get_payload();
                    let length = payload.len() as u32;
                    let range = None;
                    let fragment = ReadFragment {
                        location,
                        blob_id,
                        chunk_index,
                        fragment_index,
                        length,
                        range,
                    };
                    recent.lock().insert_fragment(fragment, payload, payload_crc);
                }
                AppendReceipt {
                    location,
                    writable_bytes: space.get_writable_bytes(),
                    sync_latency_us: record.sync_duration.as_micros() as u64,
                }
            }));
        });
    }

    /// Copies one of this disk's records, for which it may use the space reserve.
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
            AppendPurpose::Compaction,
            deadline,
            completion,
        );
        let receipt = receiver.await.map_err(|_| AppendError::Io("the writer stopped".into()))?;
        Ok(receipt?.location)
    }

    /// Returns the payload only if it is that of the fragment that `request` names. A whole payload
    /// is also verified.
    pub async fn read_fragment(&self, request: &ReadFragment) -> Result<Fragment, StorageError> {
        let Location { group_id, offset, .. } = request.location;
        let convert_error = |error| convert_read_error(error, request.location);
        let _permit = self.descriptor_permits.acquire().await;
        let file = self.open_group(group_id).await.map_err(|error| convert_error(error.into()))?;
        if request.range.is_some() {
            let record = read_record_range(&*file, offset, request.get_payload_range());
            let record = record.await.map_err(convert_error)?;
            check_identity(request, &record.header, record.payload_length)?;
            return Ok(Fragment { payload: record.bytes, payload_crc: record.payload_crc });
        }
        let record = read_record(&*file, offset, request.length as usize + MAX_HEAD_LENGTH);
        let record = record.await.map_err(convert_error)?;
        check_identity(request, &record.header, record.payload.len())?;
        Ok(Fragment { payload: record.payload, payload_crc: record.payload_crc })
    }

    /// Returns the CRC and the unverified payload of the fragment, if it is in the page cache.
    pub fn find_cached_fragment(&self, request: &ReadFragment) -> Option<(u32, FileRange)> {
        let Location { group_id, offset, .. } = request.location;
        let file = self.open_files.lock().files.get(&group_id)?.clone();
        let head_buffer = &mut [0; MAX_HEAD_LENGTH];
        let record = find_cached_record(&*file, offset, request.length as usize, head_buffer)?;
        check_identity(request, record.header, record.payload.length).ok()?;
        let range = request.get_payload_range();
        let offset = record.payload.offset + range.start as u64;
        Some((record.payload_crc, FileRange { offset, length: range.len(), ..record.payload }))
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
            let file = self.open_masked_group(location.group_id, FileUse::Verify).await?;
            SparseScanner::open(file, mode).await?.read_at(location.offset).await
        };
        let result = read.await.map_err(|error| convert_read_error(error, location));
        let result = result.and_then(|record| {
            check_identity(request, &record.header, record.payload_length)?;
            if record.is_corrupt { Err(StorageError::Corrupt(location)) } else { Ok(()) }
        });
        let is_masked = self.unreadable.find_overlap(location.group_id, &(0..u64::MAX)).is_some();
        match result {
            // The bytes that stand in for unreadable ones prove nothing about the stored ones.
            Err(StorageError::Corrupt(_) | StorageError::Missing(_)) if is_masked => {
                self.read_fragment(request).await.and(Err(StorageError::Unreadable(location)))
            }
            result => result,
        }
    }

    async fn open_group(&self, group_id: GroupId) -> io::Result<Arc<dyn DiskFile>> {
        let deletion_count = {
            let mut open_files = self.open_files.lock();
            if let Some(file) = open_files.files.get(&group_id) {
                return Ok(file.clone());
            }
            open_files.deletion_count
        };
        let file = self.disk.open_file(&format_group_name(group_id)).await?;
        let file = open_any_format(file).await?;
        let mut open_files = self.open_files.lock();
        if open_files.deletion_count == deletion_count {
            open_files.files.put(group_id, file.clone());
        }
        Ok(file)
    }
}

/// Drops the expired fragments, and moves the record lists of sealed groups to the disk.
async fn release_memory(
    recent: Arc<Mutex<RecentFragments>>,
    lists: Arc<ListStore>,
    writer: LogWriter,
) {
    loop {
        tokio::time::sleep(RELEASE_INTERVAL).await;
        recent.lock().evict_entries(Instant::now());
        lists.write_sealed_lists(writer.get_min_open_file_id().into()).await;
    }
}

fn convert_read_error(error: ReadError, location: Location) -> StorageError {
    match error {
        ReadError::Io(error) if is_media_error(&error) => StorageError::Unreadable(location),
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
    let header = FragmentHeader::decode(header).ok_or(StorageError::Corrupt(request.location))?;
    let is_expected = header.owner.blob_id == request.blob_id
        && header.owner.chunk_index == request.chunk_index
        && header.fragment_index == request.fragment_index
        && payload_length == request.length as usize;
    if is_expected { Ok(()) } else { Err(StorageError::Missing(request.location)) }
}
