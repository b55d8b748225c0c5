//! Asks disks whether the fragments that the index references exist.
//!
//! Invariant: a fragment counts as missing or corrupt only if the index still references it after
//! its disk has answered. Any other may have been deleted or relocated since its row was read.

use std::collections::BTreeMap;
use std::fmt::Display;

use futures::future::{join_all, try_join_all};
use groupstore_blob::{BlobError, BlobErrorKind, FragmentError};
use groupstore_controller::{ClusterMap, DiskEntry, DiskState};
use groupstore_index::maintenance::{BlobUserPage, Query};
use groupstore_rpc::{RECONNECT_DELAY, RpcError};
use groupstore_runtime::warn_rate_limited;
use groupstore_storage::ScanMode;
use groupstore_storage::protocol::{MAX_VERIFY_COUNT, ReadFragment, StorageError};
use groupstore_types::{Chunk, ChunkOwner, DiskId, Location};
use tokio::time::sleep;

use crate::context::{Context, MAX_REBUILD_BYTES_IN_PROGRESS, find_up_address, start_deadline};
use crate::error::{MaintenanceError, Result};
use crate::pacer::Pacer;
use crate::rebuild::MIN_OPERATION_BYTES;

/// Keeps a request that reads payloads within its deadline.
const MAX_PAYLOADS_PER_REQUEST: usize = 16;
/// A chunk that stays unverified costs another scan of its shard.
const MAX_READ_ATTEMPTS: usize = 3;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Defect {
    Missing,
    /// It fails its CRC, or passes it with wrong bytes.
    Corrupt,
    /// Its device fails the read. It is rebuilt, but not known to be lost: the error may pass.
    DeviceError,
    /// Its node or its disk gave no answer, so its state is unknown.
    Unreachable,
    /// Like `Unreachable`, but the node may only be busy, so a GET may well read the fragment.
    TimedOut,
}

impl Defect {
    /// Whether the fragment's disk has reported it.
    pub fn is_confirmed(self) -> bool {
        !matches!(self, Self::Unreachable | Self::TimedOut)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Readability {
    Readable,
    /// It depends on disks that are unreachable and not yet lost, or that fail reads and that no
    /// operator has drained.
    Unknown,
    Unreadable,
}

impl Readability {
    /// `defects` must cover all fragments of `chunk`.
    pub fn from_defects(
        chunk: &Chunk,
        defects: &BTreeMap<Location, Defect>,
        map: &ClusterMap,
    ) -> Self {
        let found = chunk.locations.iter().filter_map(|location| defects.get_key_value(location));
        let permanent = found.clone().filter(|(location, defect)| {
            let disk = map.disks.get(&location.disk_id);
            match defect {
                Defect::Missing | Defect::Corrupt => true,
                Defect::DeviceError => disk.is_none_or(|disk| disk.is_draining),
                Defect::Unreachable | Defect::TimedOut => {
                    !disk.is_some_and(DiskEntry::provides_redundancy)
                }
            }
        });
        let parity_count = usize::from(chunk.layout.parity_count);
        if permanent.count() > parity_count {
            Self::Unreadable
        } else if found.count() > parity_count {
            Self::Unknown
        } else {
            Self::Readable
        }
    }
}

/// Returns how many more failure domains `chunk` can lose, or -1 if it has too few fragments.
pub fn count_spare_fragments(chunk: &Chunk, defect_count: usize, misplaced_count: usize) -> i8 {
    let spare_count = usize::from(chunk.layout.parity_count).checked_sub(defect_count);
    spare_count.map_or(-1, |count| count.saturating_sub(misplaced_count) as i8)
}

/// Whether no evacuation will rebuild the disk's fragments although it will not answer. Only an
/// index that a recovery has moved back in time references such a disk.
pub fn is_disk_gone(map: &ClusterMap, disk_id: DiskId) -> bool {
    let disk = map.disks.get(&disk_id);
    disk.is_none_or(|disk| disk.state == DiskState::Evacuated && !map.is_disk_available(disk))
}

impl Context {
    /// Verifies all fragments of one chunk, within the repair rate.
    pub async fn assess_chunk(&self, owner: &ChunkOwner, chunk: &Chunk) -> Result<Readability> {
        let chunks = [(owner.clone(), chunk.clone())];
        for (mode, byte_count) in [(ScanMode::Headers, 0), (ScanMode::Payloads, chunk.length)] {
            self.verify_pacer.consume_units(byte_count.max(MIN_OPERATION_BYTES).into()).await;
            let mut defects = self.find_defects(&chunks, mode, |_| true).await?;
            if mode == ScanMode::Payloads {
                self.add_wrong_fragments(&chunks, &mut defects, None).await?;
            }
            let readability = Readability::from_defects(chunk, &defects, &self.get_map());
            if readability != Readability::Readable {
                return Ok(readability);
            }
        }
        Ok(Readability::Readable)
    }

    /// Whether a version, a part or a running upload contains the chunk. That of a replaced object
    /// stays in the index for the download grace, but its loss costs nothing.
    pub async fn is_chunk_used(&self, owner: &ChunkOwner) -> Result<bool> {
        let shard_id = self.index.client.find_shard(&owner.object);
        let mut next_cursor = Some(Vec::new());
        while let Some(cursor) = next_cursor {
            let query = Query::ListBlobUsers { owner: owner.clone(), cursor };
            let page: BlobUserPage = self.index.run_query(shard_id, query).await?;
            if page.is_open || !page.users.is_empty() {
                return Ok(true);
            }
            next_cursor = page.next_cursor;
        }
        Ok(false)
    }

    /// Logs why a disk's fragments are unverified, and keeps that for the command that waits.
    fn record_verification_error(&self, disk_id: DiskId, error: impl Display) {
        let message = format!("cannot verify the fragments on disk_id={disk_id}: {error}");
        warn_rate_limited!("{message}");
        *self.last_repair_error.lock() = Some(message);
    }

    /// Logs why a chunk is not repaired, and keeps that for the command that waits.
    pub fn record_repair_error(&self, owner: &ChunkOwner, error: &MaintenanceError) {
        warn_rate_limited!(?owner, %error, "cannot repair a chunk");
        let message = format!("cannot repair key={:?}: {error}", owner.object.key);
        *self.last_repair_error.lock() = Some(message);
    }

    /// Returns the defects of the fragments of `chunks` that `is_selected` accepts.
    pub async fn find_defects(
        &self,
        chunks: &[(ChunkOwner, Chunk)],
        mode: ScanMode,
        is_selected: impl Fn(&Location) -> bool,
    ) -> Result<BTreeMap<Location, Defect>> {
        let mut disks = BTreeMap::<_, Vec<_>>::new();
        for (owner, chunk) in chunks {
            for (index, location) in (0..).zip(&chunk.locations) {
                if is_selected(location) {
                    let fragment = ReadFragment::new(owner, chunk, index);
                    disks.entry(location.disk_id).or_default().push(fragment);
                }
            }
        }
        // A disk that has just joined must not count as gone.
        let map = self.get_map();
        if disks.keys().any(|disk_id| !map.disks.contains_key(disk_id)) {
            self.wait_for_current_map().await?;
        }
        let requests = disks
            .into_iter()
            .map(|(disk_id, fragments)| self.verify_disk(disk_id, fragments, mode));
        let mut defects: BTreeMap<_, _> = join_all(requests).await.into_iter().flatten().collect();
        let unconfirmed: BTreeMap<_, _> =
            defects.extract_if(.., |_, defect| defect.is_confirmed()).collect();
        let mut lookups = Vec::new();
        for (owner, chunk) in chunks {
            if chunk.locations.iter().any(|location| unconfirmed.contains_key(location)) {
                lookups.push(self.index.find_chunk(owner));
            }
        }
        let current_chunks = try_join_all(lookups).await?.into_iter().flatten();
        for location in current_chunks.flat_map(|chunk| chunk.locations) {
            defects.extend(unconfirmed.get_key_value(&location));
        }
        Ok(defects)
    }

    /// Reads the whole of each chunk that has no defect yet and whose disks are available, and adds
    /// the fragments that do not match the digest from before its encoding. A CRC cannot show that.
    pub async fn add_wrong_fragments(
        &self,
        chunks: &[(ChunkOwner, Chunk)],
        defects: &mut BTreeMap<Location, Defect>,
        pacer: Option<&Pacer>,
    ) -> Result {
        let map = self.get_map();
        let is_readable = |location: &Location| {
            !defects.contains_key(location)
                && map.disks.get(&location.disk_id).is_some_and(|disk| map.is_disk_available(disk))
        };
        let mut reads = Vec::new();
        for (owner, chunk) in
            chunks.iter().filter(|(_, chunk)| chunk.locations.iter().all(is_readable))
        {
            reads.push(self.find_wrong_fragments(owner, chunk, pacer));
        }
        defects.extend(try_join_all(reads).await?.into_iter().flatten());
        Ok(())
    }

    async fn find_wrong_fragments(
        &self,
        owner: &ChunkOwner,
        chunk: &Chunk,
        pacer: Option<&Pacer>,
    ) -> Result<Vec<(Location, Defect)>> {
        let byte_count = chunk.get_fragment_length().saturating_mul(chunk.locations.len() as u32);
        if let Some(pacer) = pacer {
            pacer.consume_units(byte_count.into()).await;
        }
        let cost = byte_count.clamp(MIN_OPERATION_BYTES, MAX_REBUILD_BYTES_IN_PROGRESS);
        let _memory = self.rebuild_memory.acquire_many(cost).await;
        for _ in 0..MAX_READ_ATTEMPTS {
            let locations =
                match self.blobs.find_wrong_fragments(owner, chunk, start_deadline()).await {
                    Ok(indexes) if indexes.is_empty() => return Ok(Vec::new()),
                    Ok(indexes) => {
                        indexes.iter().map(|index| chunk.locations[usize::from(*index)]).collect()
                    }
                    Err(error) if error.get_kind() == BlobErrorKind::DataLoss => {
                        // A read does not tell a device error from corruption, but the disks do.
                        let chunks = [(owner.clone(), chunk.clone())];
                        let defects =
                            self.find_defects(&chunks, ScanMode::Payloads, |_| true).await?;
                        match error {
                            _ if !defects.is_empty() => return Ok(Vec::from_iter(defects)),
                            BlobError::FragmentsMissing
                                if self.index.find_chunk(owner).await?.as_ref() == Some(chunk) =>
                            {
                                continue;
                            }
                            _ => chunk.locations.clone(),
                        }
                    }
                    Err(error) => {
                        self.record_verification_error(chunk.locations[0].disk_id, error);
                        continue;
                    }
                };
            let is_current = self.index.find_chunk(owner).await?.as_ref() == Some(chunk);
            let locations = locations.into_iter().filter(|_| is_current);
            return Ok(locations.map(|location| (location, Defect::Corrupt)).collect());
        }
        Ok(vec![(chunk.locations[0], Defect::Unreachable)])
    }

    /// A connection may have failed before its node restarted, so that failure is retried once.
    async fn request_verification(
        &self,
        disk_id: DiskId,
        fragments: &[ReadFragment],
        mode: ScanMode,
    ) -> Result<Vec<Result<(), StorageError>>, FragmentError> {
        let call =
            || self.blobs.verify_fragments(disk_id, fragments.into(), mode, start_deadline());
        match call().await {
            Err(FragmentError::Rpc(
                RpcError::Unreachable { .. } | RpcError::Disconnected { .. },
            )) => {
                sleep(RECONNECT_DELAY).await;
                call().await
            }
            result => result,
        }
    }

    /// Returns the defective ones of `fragments`, which are all on `disk_id`.
    pub async fn verify_disk(
        &self,
        disk_id: DiskId,
        fragments: Vec<ReadFragment>,
        mode: ScanMode,
    ) -> Vec<(Location, Defect)> {
        if is_disk_gone(&self.get_map(), disk_id) {
            return fragments.iter().map(|fragment| (fragment.location, Defect::Missing)).collect();
        }
        let batch_length = match mode {
            ScanMode::Headers => MAX_VERIFY_COUNT,
            ScanMode::Payloads => MAX_PAYLOADS_PER_REQUEST,
        };
        let is_reachable = find_up_address(&self.get_map(), disk_id).is_some();
        let mut defects = Vec::new();
        let mut remaining = &fragments[..];
        let mut remaining_defect = Defect::Unreachable;
        while is_reachable && !remaining.is_empty() {
            let batch = &remaining[..batch_length.min(remaining.len())];
            let results = match self.request_verification(disk_id, batch, mode).await {
                Ok(results) => results,
                Err(error) => {
                    if error.is_overload() {
                        remaining_defect = Defect::TimedOut;
                    }
                    self.record_verification_error(disk_id, error);
                    break;
                }
            };
            remaining = &remaining[results.len().min(batch.len())..];
            for (fragment, result) in batch.iter().zip(results) {
                let defect = match result {
                    Ok(()) => continue,
                    Err(StorageError::Missing(_)) => Defect::Missing,
                    Err(StorageError::Corrupt(_)) => Defect::Corrupt,
                    Err(StorageError::Unreadable(_)) => Defect::DeviceError,
                    Err(error) => {
                        self.record_verification_error(disk_id, error);
                        Defect::Unreachable
                    }
                };
                defects.push((fragment.location, defect));
            }
        }
        defects.extend(remaining.iter().map(|fragment| (fragment.location, remaining_defect)));
        defects
    }
}
