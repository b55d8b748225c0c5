//! Asks disks whether the fragments that the index references exist.
//!
//! Invariant: a fragment counts as missing or corrupt only if the index still references it after
//! its disk has answered. Any other may have been deleted or relocated since its row was read.

use std::collections::BTreeMap;

use futures::future::{join_all, try_join_all};
use groupstore_storage::ScanMode;
use groupstore_storage::protocol::{MAX_VERIFY_COUNT, ReadFragment, StorageError};
use groupstore_types::{Chunk, ChunkOwner, DiskId, Location};

use crate::context::{Context, Result, find_up_address, start_deadline};

/// Keeps a request that reads payloads within its deadline.
const MAX_PAYLOADS_PER_REQUEST: usize = 16;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Defect {
    Missing,
    /// It fails its CRC, or its read fails.
    Corrupt,
    /// Its node gave no answer.
    Unreachable,
}

impl Context {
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

    async fn verify_disk(
        &self,
        disk_id: DiskId,
        fragments: Vec<ReadFragment>,
        mode: ScanMode,
    ) -> Vec<(Location, Defect)> {
        let batch_length = match mode {
            ScanMode::Headers => MAX_VERIFY_COUNT,
            ScanMode::Payloads => MAX_PAYLOADS_PER_REQUEST,
        };
        let mut is_reachable = find_up_address(&self.get_map(), disk_id).is_some();
        let mut defects = Vec::new();
        for batch in fragments.chunks(batch_length) {
            let mut results = Vec::new();
            if is_reachable {
                let call =
                    self.blobs.verify_fragments(disk_id, batch.into(), mode, start_deadline());
                results = call.await.unwrap_or_default();
                is_reachable = !results.is_empty();
            }
            for (index, fragment) in batch.iter().enumerate() {
                let defect = match results.get(index) {
                    Some(Ok(())) => continue,
                    Some(Err(StorageError::Missing(_))) => Defect::Missing,
                    Some(Err(StorageError::Corrupt(_) | StorageError::Io(_))) => Defect::Corrupt,
                    _ => Defect::Unreachable,
                };
                defects.push((fragment.location, defect));
            }
        }
        defects
    }
}
