//! Chooses the disks of a group's archive files, and writes to all of them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use groupstore_consensus::RaftGroupId;
use groupstore_controller::{ArchiveSpace, ClusterMap, DiskEntry, DiskState};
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
const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(1);
/// A disk with a smaller share of free space is chosen last.
const MIN_FREE_PERCENT: u64 = 5;

struct Failure {
    time: Instant,
    incarnation: u32,
    cause: FailureCause,
}

/// Lasts from a write that a disk has no space for, until the archive is current.
struct Shortage {
    started_at: Instant,
    measure_at: Instant,
    /// The map's values are too coarse to find the few disks that have space.
    spaces: BTreeMap<DiskId, ArchiveSpace>,
    copy_count: usize,
    /// The consecutive refusals of change files, and of snapshots.
    refusal_counts: [usize; 2],
}

pub struct Placement {
    group_id: RaftGroupId,
    /// The latest failed write to each disk, unless a later one has succeeded.
    failures: BTreeMap<DiskId, Failure>,
    shortage: Option<Shortage>,
}

fn compute_copy_count(map: &ClusterMap) -> usize {
    MAX_COPY_COUNT.min(usize::from(map.settings.parity_count) + 1)
}

fn is_nearly_full(DiskEntry { space, .. }: &DiskEntry) -> bool {
    space.free_bytes < space.capacity_bytes / 100 * MIN_FREE_PERCENT
}

fn list_usable_disks(map: &ClusterMap) -> impl Iterator<Item = (&DiskId, &DiskEntry)> {
    map.disks
        .iter()
        .filter(|(_, disk)| disk.state == DiskState::Active && map.is_disk_available(disk))
}

impl Placement {
    pub fn new(group_id: RaftGroupId) -> Self {
        Self { group_id, failures: BTreeMap::new(), shortage: None }
    }

    /// Ranks the disks by a hash, so a group keeps its disks, and a lost disk affects few groups.
    /// Those whose write failed come last, by the time of that failure, so retries reach every disk.
    /// During a shortage, the emptiest disks come first.
    /// Returns fewer than `parity_count + 1` if fewer failure domains work.
    pub fn choose_disks(&self, map: &ClusterMap) -> Vec<DiskId> {
        let mut disks = Vec::from_iter(list_usable_disks(map).filter(|(disk_id, disk)| {
            self.failures.get(disk_id).is_none_or(|failure| {
                failure.incarnation != disk.incarnation
                    || failure.cause == FailureCause::Headroom
                    || failure.time.elapsed() >= EXCLUSION_PERIOD
            })
        }));
        disks.sort_by_cached_key(|(disk_id, disk)| {
            let seed = self.group_id.0.into();
            let space = self.shortage.as_ref().and_then(|shortage| shortage.spaces.get(disk_id));
            let space = space.filter(|_| !self.has_failure(disk_id, FailureCause::Other));
            (
                Reverse(space.map(|space| space.free_bytes)),
                self.failures.get(disk_id).map(|failure| failure.time),
                is_nearly_full(disk),
                XxHash3_64::oneshot_with_seed(seed, &disk_id.0.to_le_bytes()),
            )
        });
        let mut domains = BTreeSet::new();
        disks.retain(|(_, disk)| domains.insert(map.get_failure_domain(disk)));
        disks.into_iter().take(compute_copy_count(map)).map(|(disk_id, _)| *disk_id).collect()
    }

    /// Must be called only while the archive is current.
    pub fn remove_expired_failures(&mut self) {
        self.failures.retain(|_, failure| failure.time.elapsed() < EXCLUSION_PERIOD);
        self.shortage.take_if(|_| self.failures.is_empty());
    }

    /// Each file that has found no space gives the next of its kind one copy less, on the emptiest disks.
    pub fn limit_copy_count(&self, map: &ClusterMap, is_snapshot: bool) -> usize {
        let refusal_count = self
            .shortage
            .as_ref()
            .map_or(0, |shortage| shortage.refusal_counts[usize::from(is_snapshot)]);
        // The first refusal precedes the measurement.
        compute_copy_count(map).saturating_sub(refusal_count.saturating_sub(1)).max(1)
    }

    /// Whether not even one copy has found space. The next file then has all its copies again.
    pub fn take_exhaustion(&mut self, is_snapshot: bool) -> bool {
        self.shortage.as_mut().is_some_and(|shortage| {
            let refusal_count = &mut shortage.refusal_counts[usize::from(is_snapshot)];
            let is_exhausted = *refusal_count > shortage.copy_count;
            if is_exhausted {
                *refusal_count = 1;
            }
            is_exhausted
        })
    }

    pub fn has_shortage(&self) -> bool {
        self.shortage.is_some()
    }

    pub fn get_shortage_duration(&self) -> Duration {
        self.shortage.as_ref().map_or(Duration::ZERO, |shortage| shortage.started_at.elapsed())
    }

    pub fn needs_measurement(&self) -> bool {
        self.shortage.as_ref().is_some_and(|shortage| shortage.measure_at <= Instant::now())
    }

    /// Forgets the refusals once the free space has doubled, so that the next file has all its copies.
    pub fn record_spaces(&mut self, spaces: BTreeMap<DiskId, ArchiveSpace>) {
        if let Some(shortage) = &mut self.shortage {
            let sum_free_bytes = |spaces: &BTreeMap<_, ArchiveSpace>| {
                spaces.values().map(|space| space.free_bytes).sum::<u64>()
            };
            if spaces.keys().eq(shortage.spaces.keys())
                && sum_free_bytes(&spaces) / 2 > sum_free_bytes(&shortage.spaces)
            {
                shortage.refusal_counts = [0; 2];
                self.failures.retain(|_, failure| failure.cause != FailureCause::OutOfSpace);
            }
            shortage.spaces = spaces;
            shortage.measure_at = Instant::now() + MEASUREMENT_INTERVAL;
        }
    }

    /// `is_refused` is false once a change or a whole snapshot is stored.
    fn record_space_result(&mut self, map: &ClusterMap, is_snapshot: bool, is_refused: bool) {
        if is_refused {
            let now = Instant::now();
            self.shortage.get_or_insert_with(|| Shortage {
                started_at: now,
                measure_at: now,
                spaces: BTreeMap::new(),
                copy_count: compute_copy_count(map),
                refusal_counts: [0; 2],
            });
        }
        if let Some(shortage) = &mut self.shortage {
            let refusal_count = &mut shortage.refusal_counts[usize::from(is_snapshot)];
            *refusal_count = if is_refused { *refusal_count + 1 } else { 0 };
        }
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
        // An append that one disk refuses would otherwise stay on the others, and take their headroom.
        let may_refuse = |id| {
            placement.failures.get(id).is_some_and(|last| last.cause != FailureCause::Other)
                || map.disks.get(id).is_some_and(is_nearly_full)
        };
        if placement.has_shortage() || self.file.disk_ids.iter().any(may_refuse) {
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
        let mut is_refused = false;
        for ((disk_id, disk), response) in disks.iter().zip(join_all(calls).await) {
            let cause = match &response {
                Ok((Err(error), _)) => error.cause,
                _ => FailureCause::Other,
            };
            is_refused |= cause == FailureCause::OutOfSpace;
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
        let is_stored = match operation {
            FileOperation::Append { .. } => !is_partial,
            operation => matches!(operation, FileOperation::Commit),
        };
        if is_refused || (is_stored && result.is_ok()) {
            placement.record_space_result(map, is_partial, is_refused);
        }
        result
    }
}
