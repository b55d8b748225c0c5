use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use groupstore_commit_log::LocalDisk;
use groupstore_storage::protocol::{FragmentHeader, ReadFragment, StorageError};
use groupstore_storage::{Volume, VolumeOptions};
use groupstore_types::{BlobId, BucketId, ChunkOwner, DiskId, ObjectKey, compute_crc};
use tokio::time::Instant;

async fn open_volume(path: &Path) -> Volume {
    let options = VolumeOptions { max_group_bytes: 4096, ..VolumeOptions::default() };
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
    let volume = open_volume(directory.path()).await;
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
    let volume = open_volume(directory.path()).await;
    let request = ReadFragment { blob_id: BlobId([2; 16]), ..append_fragment(&volume, 1).await };
    assert_eq!(
        volume.read_fragment(&request).await.unwrap_err(),
        StorageError::Missing(request.location)
    );
}
