//! One volume on a simulated disk.

mod faults;
mod record_lists;

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use groupstore_commit_log::format_file_name;
use groupstore_simulation::disk::SimulatedDisk;
use groupstore_simulation::random::Random;
use groupstore_storage::protocol::{FragmentHeader, ReadFragment, StorageError};
use groupstore_storage::{
    AppendPurpose, GroupEntry, GroupScanner, ScanMode, Volume, VolumeOptions,
};
use groupstore_types::{BlobId, BucketId, ChunkOwner, DiskId, GroupId, ObjectKey, compute_crc};
use tokio::time::Instant;

const FIRST_GROUP_ID: GroupId = GroupId { incarnation: 1, sequence: 0 };

struct TestVolume {
    disk: SimulatedDisk,
    volume: Volume,
}

fn format_first_group_name() -> String {
    format_file_name(FIRST_GROUP_ID.into(), "group")
}

fn format_key(number: u8) -> String {
    format!("photo-{number:03}")
}

async fn read_entries(mut scanner: GroupScanner) -> Vec<GroupEntry> {
    let mut entries = Vec::new();
    while let Some(entry) = scanner.read_next().await.unwrap() {
        entries.push(entry);
    }
    entries
}

impl TestVolume {
    async fn start() -> Self {
        Self::open(SimulatedDisk::new(Random::new(1)), 1).await
    }

    async fn open(disk: SimulatedDisk, incarnation: u32) -> Self {
        let options = VolumeOptions::default();
        let volume = Volume::open(Arc::new(disk.clone()), DiskId(1), incarnation, options);
        Self { volume: volume.await.unwrap(), disk }
    }

    /// Appends `length` bytes of `number`, and returns the request that reads them.
    async fn append_fragment(
        &self,
        number: u8,
        length: u32,
        purpose: AppendPurpose,
    ) -> Result<ReadFragment, StorageError> {
        let (blob_id, payload) = (BlobId([number; 16]), vec![number; length as usize]);
        let object = ObjectKey { bucket_id: BucketId(1), key: format_key(number) };
        let owner = ChunkOwner { object, blob_id, chunk_index: 0 };
        let header = FragmentHeader { owner, fragment_index: 0, chunk: None };
        let crc = compute_crc(&payload);
        let deadline = Instant::now() + Duration::from_secs(600);
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let completion = |result| drop(sender.send(result));
        self.volume.append_fragment(&header, payload.into(), crc, purpose, deadline, completion);
        let location = receiver.await.unwrap()?.location;
        Ok(ReadFragment {
            location,
            blob_id,
            chunk_index: 0,
            fragment_index: 0,
            length,
            range: None,
        })
    }

    /// Returns the requests in the order of `lengths`. Fragment `i` has the number `i + 1`.
    async fn create_sealed_group(&self, lengths: &[u32]) -> Vec<ReadFragment> {
        let append = |(number, length)| self.append_fragment(number, length, AppendPurpose::Upload);
        let results = join_all((1..).zip(lengths.iter().copied()).map(append)).await;
        self.volume.seal_open_group().await;
        results.into_iter().map(Result::unwrap).collect()
    }

    async fn scan_first_group(&self, mode: ScanMode) -> Vec<GroupEntry> {
        read_entries(self.volume.scan_group(FIRST_GROUP_ID, mode).await.unwrap()).await
    }
}
