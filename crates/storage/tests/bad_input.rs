//! Neither a damaged file nor a peer's request makes a volume panic or return wrong bytes.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use groupstore_commit_log::{LocalDisk, format_file_name};
use groupstore_storage::protocol::{FragmentHeader, ReadFragment};
use groupstore_storage::{GroupEntry, GroupScanner, ScanMode, Volume, VolumeOptions};
use groupstore_types::{
    BlobId, BucketId, ChunkOwner, DiskId, GroupId, Location, ObjectKey, compute_crc,
};
use tokio::time::Instant;

const GROUP_ID: GroupId = GroupId { incarnation: 1, sequence: 0 };
const RECORD_COUNT: u8 = 12;

fn generate_payload(number: u8) -> Vec<u8> {
    vec![number + 1; [100, 3000, 20_000][usize::from(number) % 3]]
}

/// Returns the volume, and the requests that read the live records of its sealed group.
async fn create_group(path: &Path, is_packed: bool) -> (Volume, Vec<ReadFragment>) {
    let disk = Arc::new(LocalDisk::open(path).unwrap());
    let volume = Volume::open(disk, DiskId(1), 1, VolumeOptions::default()).await.unwrap();
    let mut requests = Vec::new();
    for number in 0..RECORD_COUNT {
        let blob_id = BlobId([number; 16]);
        let object = ObjectKey { bucket_id: BucketId(1), key: "photo".into() };
        let owner = ChunkOwner { object, blob_id, chunk_index: 0 };
        let header = FragmentHeader { owner, fragment_index: 0, chunk: None };
        let payload = generate_payload(number);
        let length = payload.len() as u32;
        let crc = compute_crc(&payload);
        let deadline = Instant::now() + Duration::from_secs(60);
        let append = volume.append_background_fragment(&header, payload.into(), crc, deadline);
        let location = append.await.unwrap();
        let range = None;
        requests.push(ReadFragment {
            location,
            blob_id,
            chunk_index: 0,
            fragment_index: 0,
            length,
            range,
        });
    }
    volume.seal_open_group().await;
    let dead_offset = requests.remove(4).location.offset;
    let extents = volume.find_extents(GROUP_ID, &[dead_offset]).await.unwrap();
    match is_packed {
        true => volume.pack_group(GROUP_ID, &extents).await.unwrap(),
        false => volume.erase_records(GROUP_ID, &extents).await.unwrap(),
    }
    (volume, requests)
}

async fn count_fragments(mut scanner: GroupScanner) -> usize {
    let mut fragment_count = 0;
    while let Some(entry) = scanner.read_next().await.unwrap() {
        fragment_count += usize::from(matches!(entry, GroupEntry::Fragment(_)));
    }
    fragment_count
}

/// Sends each request, and variants with extreme values. Returns how many of `requests` succeeded.
async fn read_fragments(volume: &Volume, requests: &[ReadFragment]) -> usize {
    let mut success_count = 0;
    for request in requests {
        if let Ok(fragment) = volume.read_fragment(request).await {
            assert!(fragment.payload == generate_payload(request.blob_id.0[0]), "{request:?}");
            success_count += 1;
        }
    }
    for offset in [1, 1 << 17, 1 << 40, i64::MAX as u64, u64::MAX - 1, u64::MAX] {
        for range in [None, Some(0..1), Some(u32::MAX - 1..u32::MAX)] {
            let location = Location { offset, ..requests[0].location };
            let request = ReadFragment { location, range, ..requests[0].clone() };
            volume.read_fragment(&request).await.unwrap_err();
            volume.verify_fragment(&request, ScanMode::Payloads).await.unwrap_err();
            assert!(volume.find_cached_fragment(&request).is_none());
        }
    }
    success_count
}

#[tokio::test]
async fn damaged_group_file_gives_errors_but_no_wrong_bytes() {
    for is_packed in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        let (volume, requests) = create_group(directory.path(), is_packed).await;
        assert_eq!(read_fragments(&volume, &requests).await, requests.len());
        let path = directory.path().join(format_file_name(GROUP_ID.into(), "group"));
        let intact = fs::read(&path).unwrap();
        let mut numbers = (0u64..).map(|index| compute_crc(&index.to_le_bytes()) as usize);
        let mut draw_below = |limit: usize| numbers.next().unwrap() % limit;
        let mut detected_count = 0;
        for round in 0..60 {
            let mut bytes = intact.clone();
            match round % 4 {
                0 => bytes.truncate(draw_below(intact.len())),
                // The first head, or the header of a packed file.
                1 => bytes[draw_below(64)] ^= 0xff,
                // The map of a packed file.
                2 => bytes[intact.len() - 1 - draw_below(500)] ^= 0xff,
                _ => bytes[draw_below(intact.len() - 5000)..][..5000].fill(draw_below(256) as u8),
            }
            fs::write(&path, bytes).unwrap();
            detected_count +=
                usize::from(read_fragments(&volume, &requests).await < requests.len());
            for mode in [ScanMode::Headers, ScanMode::Payloads] {
                let scanner = volume.scan_group(GROUP_ID, mode).await.unwrap();
                assert!(count_fragments(scanner).await <= requests.len());
            }
        }
        assert!(detected_count >= 30, "is_packed={is_packed} detected_count={detected_count}");
    }
}

#[tokio::test]
async fn record_list_with_valid_crcs_but_missing_heads_is_ignored() {
    let directory = tempfile::tempdir().unwrap();
    let (volume, requests) = create_group(directory.path(), false).await;
    let path = directory.path().join(format_file_name(GROUP_ID.into(), "list"));
    let mut bytes = fs::read(&path).unwrap();
    let crc_offset = bytes.len() - 4;
    let heads_offset =
        crc_offset - u32::from_le_bytes(*bytes[24..].first_chunk().unwrap()) as usize;
    bytes[heads_offset..].fill(0);
    let crc = compute_crc(&bytes[heads_offset..crc_offset]);
    bytes[crc_offset..].copy_from_slice(&crc.to_le_bytes());
    fs::write(&path, bytes).unwrap();
    assert_eq!(count_fragments(volume.list_records(GROUP_ID).await.unwrap()).await, requests.len());
}

#[tokio::test]
#[should_panic(expected = "is already being changed")]
async fn concurrent_changes_of_one_group_are_a_programmer_error() {
    let directory = tempfile::tempdir().unwrap();
    let (volume, _) = create_group(directory.path(), false).await;
    _ = tokio::join!(volume.pack_group(GROUP_ID, &[]), volume.erase_records(GROUP_ID, &[]));
}
