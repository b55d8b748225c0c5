//! Asks disks whether the fragments that the index references exist.
//!
//! Invariant: a fragment counts as missing or corrupt only if the index still references it after
//! its disk has answered. Any other may have been deleted or relocated since its row was read.

use std::collections::BTreeMap;
use std::fmt::Display;

use futures::future::{join_all, try_join_all};
use groupstore_blob::{BlobErrorKind, FragmentError};
use groupstore_controller::{ClusterMap, DiskEntry, DiskState};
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
    /// It fails its CRC, passes it with wrong bytes, or its disk cannot read it.
    Corrupt,
    /// Its node or its disk gave no answer, so its state is unknown.
    Unreachable,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Readability {
    Readable,
    /// It depends on disks that are unreachable and not yet lost.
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
            **defect != Defect::Unreachable
                || !map.disks.get(&location.disk_id).is_some_and(DiskEntry::provides_redundancy)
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

/// Returns how many more fragments `chunk` can lose, or -1 if it has too few.
pub fn count_spare_fragments(chunk: &Chunk, defect_count: usize) -> i8 {
    let spare_count = usize::from(chunk.layout.parity_count).checked_sub(defect_count);
    spare_count.map_or(-1, |count| count as i8)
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
        let requests = disks
            .into_iter()
            .map(|(disk_id, fragments)| self.verify_disk(disk_id, fragments, mode));
        let mut defects: BTreeMap<_, _> = join_all(requests).await.into_iter().flatten().collect();
        let unconfirmed: BTreeMap<_, _> =
            defects.extract_if(.., |_, defect| *defect != Defect::Unreachable).collect();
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
                        chunk.locations.clone()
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
        let mut is_reachable = find_up_address(&self.get_map(), disk_id).is_some();
        let mut defects = Vec::new();
        for batch in fragments.chunks(batch_length) {
            let mut results = Vec::new();
            if is_reachable {
                match self.request_verification(disk_id, batch, mode).await {
                    Ok(answers) => results = answers,
                    Err(error) => self.record_verification_error(disk_id, error),
                }
                is_reachable = !results.is_empty();
            }
            for (index, fragment) in batch.iter().enumerate() {
                let defect = match results.get(index) {
                    Some(Ok(())) => continue,
                    Some(Err(StorageError::Missing(_))) => Defect::Missing,
                    Some(Err(StorageError::Corrupt(_))) => Defect::Corrupt,
                    Some(Err(error)) => {
                        self.record_verification_error(disk_id, error);
                        Defect::Unreachable
                    }
                    None => Defect::Unreachable,
                };
                defects.push((fragment.location, defect));
            }
        }
        defects
    }
}
