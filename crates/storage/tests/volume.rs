use std::collections::BTreeSet;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use groupstore_commit_log::{LocalDisk, format_file_name};
use groupstore_storage::protocol::{FragmentHeader, ReadFragment, StorageError};
use groupstore_storage::{GroupEntry, ScanMode, Volume, VolumeOptions};
use groupstore_types::{BlobId, BucketId, ChunkOwner, DiskId, GroupId, ObjectKey, compute_crc};
use tokio::time::Instant;

const FIRST_GROUP_ID: GroupId = GroupId { incarnation: 1, sequence: 0 };

async fn open_volume(path: &Path, max_group_bytes: u64) -> Volume {
    let options = VolumeOptions { max_group_bytes, ..VolumeOptions::default() };
    Volume::open(Arc::new(LocalDisk::open(path).unwrap()), DiskId(1), 1, options).await.unwrap()
}

/// Appends 1,000 bytes of `number`, and returns the request that reads them.
async fn append_fragment(volume: &Volume, number: u8) -> ReadFragment {
    let blob_id = BlobId([number; 16]);
    let object = ObjectKey { bucket_id: BucketId(1), key: "photo".into() };
    let header =
        FragmentHeader { owner: ChunkOwner { object, blob_id, chunk_index: 0 }, fragment_index: 0 };
    let (payload, crc) = (vec![number; 1000].into(), compute_crc(&[number; 1000]));
    let deadline = Instant::now() + Duration::from_secs(60);
    ReadFragment {
        location: volume.append_background_fragment(&header, payload, crc, deadline).await.unwrap(),
        blob_id,
        chunk_index: 0,
        fragment_index: 0,
        length: 1000,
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
    let (kept, erased) = (&requests[0], &requests[1]);
    assert_eq!(
        volume.read_fragment(erased).await.unwrap_err(),
        StorageError::Missing(erased.location)
    );
    volume.read_fragment(kept).await.unwrap();
    volume.delete_group(FIRST_GROUP_ID).await.unwrap();
    assert_eq!(volume.read_fragment(kept).await.unwrap_err(), StorageError::Missing(kept.location));
}
