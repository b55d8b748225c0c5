//! Appends and reads over plain TCP, where long payloads are sent without a copy.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use groupstore_commit_log::{LocalDisk, format_file_name};
use groupstore_rpc::{Client, ClusterSecret, Router};
use groupstore_runtime::Environment;
use groupstore_storage::protocol::{AppendFragment, FragmentHeader, ReadFragment, StorageError};
use groupstore_storage::{Volume, VolumeOptions, add_storage_handlers};
use groupstore_types::{BlobId, BucketId, ChunkOwner, DiskId, Location, ObjectKey, compute_crc};
use tempfile::TempDir;
use tokio::time::Instant;

const FRAGMENT_LENGTH: u32 = 300_001;

struct TestNode {
    directory: TempDir,
    client: Client,
    address: String,
}

fn generate_payload(number: u8) -> Vec<u8> {
    (0..FRAGMENT_LENGTH).map(|index| (index % 251) as u8 ^ number).collect()
}

fn get_deadline() -> Instant {
    Instant::now() + Duration::from_secs(60)
}

impl TestNode {
    async fn start() -> Self {
        let directory = TempDir::new().unwrap();
        let environment = Environment::new_production();
        let disk = Arc::new(LocalDisk::open(directory.path()).unwrap());
        let options = VolumeOptions { max_cached_bytes: 0, ..VolumeOptions::default() };
        let volume = Volume::open(disk, DiskId(1), 1, options).await.unwrap();
        let mut router = Router::default();
        add_storage_handlers(&mut router, vec![Arc::new(volume)]);
        let secret = ClusterSecret::generate(&environment);
        let listener = environment.network.listen("127.0.0.1:0").await.unwrap();
        let address = listener.get_local_address().unwrap();
        tokio::spawn(router.serve(listener, environment.clone(), secret.clone()));
        Self { directory, client: Client::new(environment, secret), address }
    }

    async fn send_append(
        &self,
        key: String,
        blob_id: BlobId,
        payload: Vec<u8>,
    ) -> Result<Location, StorageError> {
        let object = ObjectKey { bucket_id: BucketId(1), key };
        let owner = ChunkOwner { object, blob_id, chunk_index: 0 };
        let header = FragmentHeader { owner, fragment_index: 0, chunk: None };
        let message =
            AppendFragment { disk_id: DiskId(1), header, payload_crc: compute_crc(&payload) };
        let call =
            self.client.call_with_payload(&self.address, &message, payload.into(), get_deadline());
        call.await.unwrap().0.map(|receipt| receipt.location)
    }

    async fn append_fragment(&self, number: u8) -> ReadFragment {
        let blob_id = BlobId([number; 16]);
        let append = self.send_append("photo".into(), blob_id, generate_payload(number));
        let location = append.await.unwrap();
        ReadFragment {
            location,
            blob_id,
            chunk_index: 0,
            fragment_index: 0,
            length: FRAGMENT_LENGTH,
            range: None,
        }
    }

    /// Verifies the payload, as every caller must.
    async fn read_fragment(&self, request: &ReadFragment) -> Result<Bytes, StorageError> {
        let call = self.client.call_with_payload(
            &self.address,
            request,
            Default::default(),
            get_deadline(),
        );
        let (crc, payload) = call.await.unwrap();
        (crc? == compute_crc(&payload))
            .then_some(payload)
            .ok_or(StorageError::Corrupt(request.location))
    }
}

#[tokio::test]
async fn payloads_that_exceed_the_socket_buffers_arrive_intact() {
    let node = TestNode::start().await;
    let requests = join_all((0..100).map(|number| node.append_fragment(number))).await;
    // The first pass fills the page cache.
    for _ in 0..2 {
        let results = join_all(requests.iter().map(|request| node.read_fragment(request))).await;
        for (number, result) in (0..).zip(results) {
            assert!(result.unwrap() == generate_payload(number), "number={number}");
        }
    }
}

#[tokio::test]
async fn damage_in_the_page_cache_is_detected_without_closing_the_connection() {
    let node = TestNode::start().await;
    let mut requests = Vec::new();
    for number in 0..4 {
        requests.push(node.append_fragment(number).await);
    }
    for request in &requests {
        node.read_fragment(request).await.unwrap();
    }
    let name = format_file_name(requests[0].location.group_id.into(), "group");
    let file = File::options().write(true).open(node.directory.path().join(name)).unwrap();
    file.write_all_at(b"head", requests[1].location.offset + 20).unwrap();
    file.write_all_at(b"payload", requests[2].location.offset + 9000).unwrap();
    file.set_len(requests[3].location.offset + u64::from(FRAGMENT_LENGTH)).unwrap();
    for request in &requests[1..] {
        let error = node.read_fragment(request).await.err();
        assert_eq!(error, Some(StorageError::Corrupt(request.location)));
    }
    let request = ReadFragment { blob_id: BlobId([9; 16]), ..requests[0].clone() };
    let error = node.read_fragment(&request).await.err();
    assert_eq!(error, Some(StorageError::Missing(request.location)));
}

#[tokio::test]
async fn append_with_an_overlong_key_is_refused() {
    let node = TestNode::start().await;
    for payload_length in [10, 100_000] {
        let append = |key_length| {
            node.send_append("k".repeat(key_length), BlobId([1; 16]), vec![1; payload_length])
        };
        for key_length in [1025, 70_000] {
            assert_eq!(append(key_length).await, Err(StorageError::KeyTooLong(key_length)));
        }
        append(1024).await.unwrap();
    }
}
