//! Chooses the disks of a group's archive files, and writes to all of them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use groupstore_consensus::RaftGroupId;
use groupstore_controller::{ClusterMap, DiskEntry, DiskState};
use groupstore_rpc::Client;
use groupstore_runtime::metrics::get_event_counter;
use groupstore_types::{DiskId, Payload};
use tokio::time::Instant;
use twox_hash::XxHash3_64;

use crate::file::{ArchiveFile, FileKind, FileName};
use crate::frame::{FileCipher, Frame};
use crate::protocol::{ChangeFile, FailureCause, FileOperation};
use crate::{ArchiveError, Result};

/// Keeps a file's name within 255 bytes.
const MAX_COPY_COUNT: usize = 8;
pub const WRITE_TIMEOUT: Duration = Duration::from_secs(3);
const EXCLUSION_PERIOD: Duration = Duration::from_secs(3);
/// A disk with a smaller share of free space is chosen last.
const MIN_FREE_PERCENT: u64 = 5;

struct Failure {
    time: Instant,
    incarnation: u32,
    cause: FailureCause,
}

pub struct Placement {
    group_id: RaftGroupId,
    /// The latest failed write to each disk, unless a later one has succeeded.
    failures: BTreeMap<DiskId, Failure>,
}

fn list_usable_disks(map: &ClusterMap) -> impl Iterator<Item = (&DiskId, &DiskEntry)> {
    map.disks
        .iter()
        .filter(|(_, disk)| disk.state == DiskState::Active && map.is_disk_available(disk))
}

impl Placement {
    pub fn new(group_id: RaftGroupId) -> Self {
        Self { group_id, failures: BTreeMap::new() }
    }

    /// Ranks the disks by a hash, so a group keeps its disks, and a lost disk affects few groups.
    /// Those whose write failed come last, by the time of that failure, so retries reach every disk.
    /// Returns fewer than `parity_count + 1` if fewer failure domains work.
    pub fn choose_disks(&self, map: &ClusterMap) -> Vec<DiskId> {
        let mut disks = Vec::from_iter(list_usable_disks(map).filter(|(disk_id, disk)| {
            self.failures.get(disk_id).is_none_or(|failure| {
                failure.incarnation != disk.incarnation
                    || failure.cause == FailureCause::Headroom
                    || failure.time.elapsed() >= EXCLUSION_PERIOD
            })
        }));
        disks.sort_by_cached_key(|(disk_id, DiskEntry { space, .. })| {
            let is_nearly_full = space.free_bytes < space.capacity_bytes / 100 * MIN_FREE_PERCENT;
            let seed = self.group_id.0.into();
            (
                self.failures.get(disk_id).map(|failure| failure.time),
                is_nearly_full,
                XxHash3_64::oneshot_with_seed(seed, &disk_id.0.to_le_bytes()),
            )
        });
        let mut domains = BTreeSet::new();
        disks.retain(|(_, disk)| domains.insert(map.get_failure_domain(disk)));
        let copy_count = MAX_COPY_COUNT.min(usize::from(map.settings.parity_count) + 1);
        disks.into_iter().take(copy_count).map(|(disk_id, _)| *disk_id).collect()
    }

    /// Once the archive is current, old failures must not count toward [`Self::is_out_of_space`].
    pub fn remove_expired_failures(&mut self) {
        self.failures.retain(|_, failure| failure.time.elapsed() < EXCLUSION_PERIOD);
    }

    /// Whether every disk that could take the archive has refused it for lack of space.
    pub fn is_out_of_space(&self, map: &ClusterMap) -> bool {
        let mut disks = list_usable_disks(map).peekable();
        disks.peek().is_some()
            && disks.all(|(disk_id, _)| self.has_failure(disk_id, FailureCause::OutOfSpace))
    }

    pub fn has_failure(&self, disk_id: &DiskId, cause: FailureCause) -> bool {
        self.failures.get(disk_id).is_some_and(|failure| failure.cause == cause)
    }
}

/// A file that this leader appends to. It must be dropped after any error.
pub struct OpenFile {
    pub file: ArchiveFile,
    pub length: u64,
    client: Client,
    cipher: FileCipher,
}

impl OpenFile {
    /// The first append creates the copies.
    pub fn new(client: &Client, file: ArchiveFile) -> Result<Self> {
        let cipher = FileCipher::new(client.secret(), &file)?;
        Ok(Self { file, length: 0, client: client.clone(), cipher })
    }

    pub async fn append_frame(
        &mut self,
        map: &ClusterMap,
        placement: &mut Placement,
        frame: &Frame,
    ) -> Result {
        let offset = self.length;
        let bytes = self.cipher.seal_frame(self.client.environment(), offset, frame)?;
        let length = bytes.len() as u64;
        // Otherwise each retry would leave a copy on the disks that still have space.
        let has_refused =
            |id| placement.failures.get(id).is_some_and(|last| last.cause != FailureCause::Other);
        if self.file.disk_ids.iter().any(has_refused) {
            let operation = FileOperation::CheckSpace { byte_count: length };
            self.change_copies(map, placement, operation, Payload::default()).await?;
        }
        self.change_copies(map, placement, FileOperation::Append { offset }, bytes.into()).await?;
        get_event_counter("index_archive_append").inc();
        get_event_counter("index_archive_bytes").inc_by(length);
        self.length += length;
        Ok(())
    }

    pub async fn commit_snapshot(&self, map: &ClusterMap, placement: &mut Placement) -> Result {
        self.change_copies(map, placement, FileOperation::Commit, Payload::default()).await
    }

    async fn change_copies(
        &self,
        map: &ClusterMap,
        placement: &mut Placement,
        operation: FileOperation,
        payload: Payload,
    ) -> Result {
        let is_partial = self.file.kind == FileKind::Snapshot;
        let deadline = Instant::now() + WRITE_TIMEOUT;
        let mut disks = Vec::new();
        for disk_id in &self.file.disk_ids {
            let disk = map.disks.get(disk_id).filter(|disk| map.is_disk_available(disk));
            disks.push((*disk_id, disk.ok_or(ArchiveError::NoDisk)?));
        }
        let calls = disks.iter().map(|(_, disk)| {
            let address = &map.nodes[&disk.node_id].address;
            let name = FileName { file: self.file.clone(), is_partial };
            let request = ChangeFile { directory_id: disk.directory_id, name, operation };
            let payload = payload.clone();
            async move { self.client.call_with_payload(address, &request, payload, deadline).await }
        });
        let mut result = Ok(());
        for ((disk_id, disk), response) in disks.iter().zip(join_all(calls).await) {
            let cause = match &response {
                Ok((Err(error), _)) => error.cause,
                _ => FailureCause::Other,
            };
            result = match response {
                Ok((Ok(()), _)) => {
                    placement.failures.remove(disk_id);
                    continue;
                }
                Ok((Err(error), _)) => Err(error.add_address(&map.nodes[&disk.node_id].address)),
                Err(error) => Err(error.into()),
            };
            let failure = Failure { time: Instant::now(), incarnation: disk.incarnation, cause };
            placement.failures.insert(*disk_id, failure);
        }
        result
    }
}
