use std::collections::BTreeSet;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use groupstore_commit_log::{Disk, DiskFile, DiskSpace, LocalDisk, format_file_name};
use groupstore_storage::protocol::{FragmentHeader, ReadFragment, StorageError};
use groupstore_storage::{AppendPurpose, GroupEntry, ScanMode, Volume, VolumeOptions};
use groupstore_types::{BlobId, BucketId, ChunkOwner, DiskId, GroupId, ObjectKey, compute_crc};
use tokio::time::Instant;

const FIRST_GROUP_ID: GroupId = GroupId { incarnation: 1, sequence: 0 };

async fn open_volume(path: &Path, max_group_bytes: u64) -> Volume {
    let options = VolumeOptions { max_group_bytes, ..VolumeOptions::default() };
    Volume::open(Arc::new(LocalDisk::open(path).unwrap()), DiskId(1), 1, options).await.unwrap()
}

fn create_header(blob_id: BlobId) -> FragmentHeader {
    let object = ObjectKey { bucket_id: BucketId(1), key: "photo".into() };
    FragmentHeader {
        owner: ChunkOwner { object, blob_id, chunk_index: 0 },
        fragment_index: 0,
        chunk: None,
    }
}

/// Appends 1,000 bytes of `number`, and returns the request that reads them.
async fn append_fragment(volume: &Volume, number: u8) -> ReadFragment {
    let blob_id = BlobId([number; 16]);
    let header = create_header(blob_id);
    let (payload, crc) = (vec![number; 1000].into(), compute_crc(&[number; 1000]));
    let deadline = Instant::now() + Duration::from_secs(60);
    ReadFragment {
        location: volume.append_background_fragment(&header, payload, crc, deadline).await.unwrap(),
        blob_id,
        chunk_index: 0,
        fragment_index: 0,
        length: 1000,
        range: None,
    }
}

#[tokio::test]
async fn fragments_are_readable_across_rotations() {
    let directory = tempfile::tempdir().unwrap();
    let volume = open_volume(directory.path(), 4096).await;
    let mut requests = Vec::new();
    for number in 0..20 {
        requests.push(append_fragment(&volume, number).await);
    }
    assert!(
        BTreeSet::from_iter(requests.iter().map(|request| request.location.group_id)).len() >= 5
    );
    for (number, request) in (0..).zip(&requests) {
        assert_eq!(volume.read_fragment(request).await.unwrap().payload, vec![number; 1000]);
    }
}

#[tokio::test]
async fn another_blob_at_the_location_reads_as_missing() {
    let directory = tempfile::tempdir().unwrap();
    let volume = open_volume(directory.path(), 4096).await;
    let request = ReadFragment { blob_id: BlobId([2; 16]), ..append_fragment(&volume, 1).await };
    assert_eq!(
        volume.read_fragment(&request).await.unwrap_err(),
        StorageError::Missing(request.location)
    );
}

/// Fills the first group with 40 fragments, and seals it.
async fn create_sealed_group(path: &Path) -> (Volume, Vec<ReadFragment>) {
    let volume = open_volume(path, 1 << 20).await;
    let appends = (1..=40).map(|number| append_fragment(&volume, number));
    let mut requests = futures::future::join_all(appends).await;
    requests.sort_by_key(|request| request.location);
    assert!(volume.delete_group(FIRST_GROUP_ID).await.is_err(), "an open group was deleted");
    volume.seal_open_group().await;
    (volume, requests)
}

async fn scan_first_group(volume: &Volume, mode: ScanMode) -> Vec<GroupEntry> {
    let mut scanner = volume.scan_group(FIRST_GROUP_ID, mode).await.unwrap();
    let mut entries = Vec::new();
    while let Some(entry) = scanner.read_next().await.unwrap() {
        entries.push(entry);
    }
    entries
}

#[tokio::test]
async fn a_scan_reports_damage_and_continues_after_it() {
    let directory = tempfile::tempdir().unwrap();
    let (volume, requests) = create_sealed_group(directory.path()).await;
    let path = directory.path().join(format_file_name(FIRST_GROUP_ID.into(), "group"));
    let file = std::fs::File::options().write(true).open(&path).unwrap();
    let get_offset = |index: usize| requests[index].location.offset;
    file.write_all_at(&[0xff], get_offset(3) + 9).unwrap();
    // A copy of a valid head, inside the record whose own head is damaged.
    file.write_all_at(&std::fs::read(path).unwrap()[..100], get_offset(3) + 500).unwrap();
    file.write_all_at(&[0xff], get_offset(7) + 500).unwrap();
    file.set_len(get_offset(39) + 500).unwrap();

    for (mode, corrupt_indexes) in [(ScanMode::Headers, &[39][..]), (ScanMode::Payloads, &[7, 39])]
    {
        let entries = scan_first_group(&volume, mode).await;
        assert_eq!(entries.len(), 40);
        for (index, (entry, request)) in entries.iter().zip(&requests).enumerate() {
            let is_corrupt = corrupt_indexes.contains(&index);
            match entry {
                GroupEntry::Damage(range) => assert_eq!(*range, get_offset(3)..get_offset(4)),
                GroupEntry::Fragment(found) => {
                    assert_eq!((found.location, found.is_corrupt), (request.location, is_corrupt))
                }
            }
            let expected =
                (is_corrupt || index == 3).then_some(StorageError::Corrupt(request.location));
            assert_eq!(volume.verify_fragment(request, mode).await.err(), expected);
        }
    }
}

#[tokio::test]
async fn erased_records_free_space_and_leave_the_rest_scannable() {
    let directory = tempfile::tempdir().unwrap();
    let (volume, requests) = create_sealed_group(directory.path()).await;
    // The second pass erases the records between the holes of the first.
    for (kept_interval, expected_count) in [(2, 40), (20, 20), (1, 1)] {
        let entries = scan_first_group(&volume, ScanMode::Payloads).await;
        assert_eq!(entries.len(), expected_count);
        let mut extents = Vec::new();
        for (index, entry) in entries.into_iter().enumerate() {
            let GroupEntry::Fragment(fragment) = entry else { panic!("{entry:?}") };
            assert!(!fragment.is_corrupt);
            extents.extend((index % kept_interval != 0).then_some(fragment.extent));
        }
        volume.erase_records(FIRST_GROUP_ID, &extents).await.unwrap();
    }
    assert!(volume.get_group_status(FIRST_GROUP_ID).await.unwrap().allocated_bytes <= 3 * 4096);
    let kept = &requests[0];
    let erased = &requests[1];
    assert_eq!(
        volume.read_fragment(erased).await.unwrap_err(),
        StorageError::Missing(erased.location)
    );
    volume.read_fragment(kept).await.unwrap();
    volume.delete_group(FIRST_GROUP_ID).await.unwrap();
    assert_eq!(volume.read_fragment(kept).await.unwrap_err(), StorageError::Missing(kept.location));
}

/// Reports a capacity of 1,000,000 bytes, so its reserve is 20,000.
struct SmallDisk {
    inner: LocalDisk,
    available_bytes: AtomicU64,
}

#[async_trait::async_trait]
impl Disk for SmallDisk {
    async fn get_space(&self) -> io::Result<DiskSpace> {
        let available_bytes = self.available_bytes.load(Ordering::Relaxed);
        Ok(DiskSpace { total_bytes: 1_000_000, available_bytes })
    }
    async fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.inner.create_file(name).await
    }
    async fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.inner.open_file(name).await
    }
    async fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.inner.rename_file(old_name, new_name).await
    }
    async fn remove_file(&self, name: &str) -> io::Result<()> {
        self.inner.remove_file(name).await
    }
    async fn list_files(&self) -> io::Result<Vec<String>> {
        self.inner.list_files().await
    }
    async fn sync_directory(&self) -> io::Result<()> {
        self.inner.sync_directory().await
    }
}

async fn append_foreground_fragment(volume: &Volume) -> Result<(), StorageError> {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    let (header, crc) = (create_header(BlobId([9; 16])), compute_crc(b"photo"));
    let deadline = Instant::now() + Duration::from_secs(60);
    let completion = |result| drop(sender.send(result));
    volume.append_fragment(
        &header,
        "photo".into(),
        crc,
        AppendPurpose::Upload,
        deadline,
        completion,
    );
    receiver.await.unwrap().map(drop)
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_refuses_only_foreground_appends_until_space_is_freed() {
    let directory = tempfile::tempdir().unwrap();
    let inner = LocalDisk::open(directory.path()).unwrap();
    let disk = Arc::new(SmallDisk { inner, available_bytes: 15_000.into() });
    let volume = Volume::open(disk.clone(), DiskId(1), 1, VolumeOptions::default()).await.unwrap();
    assert_eq!(append_foreground_fragment(&volume).await, Err(StorageError::DiskFull(DiskId(1))));
    volume.read_fragment(&append_fragment(&volume, 1).await).await.unwrap();

    disk.available_bytes.store(500_000, Ordering::Relaxed);
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(append_foreground_fragment(&volume).await, Ok(()));
}
