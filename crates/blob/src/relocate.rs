//! The background operations of repair, drain, compaction and scrubbing. None needs a key.

use groupstore_storage::protocol::{ReadFragment, StorageError, VerifyFragments};
use groupstore_storage::{Priority, ScanMode};
use groupstore_types::{Chunk, ChunkOwner, DiskId};
use tokio::time::Instant;

use crate::erasure::{Fragment, PaddedBytes};
use crate::fetch::{FragmentFetch, Goal};
use crate::write::{ChunkWrite, ExcludedDisks, StoredBytes};
use crate::{BlobClient, BlobError, FragmentError};

impl BlobClient {
    /// Copies or rebuilds the distinct `fragment_indexes` onto active disks outside
    /// `excluded_disks`, in failure domains that hold no other fragment of the chunk.
    ///
    /// Returns the chunk with the new, synced locations. The caller commits it to the index.
    pub async fn relocate_fragments(
        &self,
        owner: &ChunkOwner,
        chunk: &Chunk,
        fragment_indexes: &[u8],
        excluded_disks: &[DiskId],
        deadline: Instant,
    ) -> Result<Chunk, BlobError> {
        let mut relocated = chunk.clone();
        if fragment_indexes.is_empty() {
            return Ok(relocated);
        }
        let fragments = self.obtain_fragments(owner, chunk, fragment_indexes, deadline).await?;
        let topology = self.topology.load_full();
        let kept_disks: Vec<_> = (0..)
            .zip(&chunk.locations)
            .filter(|(index, _)| !fragment_indexes.contains(index))
            .filter_map(|(_, location)| topology.find_disk(location.disk_id))
            .collect();
        let mut excluded_disks = ExcludedDisks::new(excluded_disks);
        let write = ChunkWrite {
            client: self,
            topology: &topology,
            owner,
            chunk,
            fragments: &fragments,
            priority: Priority::Background,
            deadline,
            kept_disks: &kept_disks,
            excluded_disks: &mut excluded_disks,
            joins_run: false,
            can_narrow: false,
        };
        let result = write.append_fragments().await.map(|appended| appended.locations);
        let locations = result.map_err(|error| excluded_disks.explain_error(error))?;
        for (index, location) in fragment_indexes.iter().zip(locations) {
            relocated.locations[usize::from(*index)] = location;
        }
        Ok(relocated)
    }

    /// A drain copies fragments as they are, which takes a fraction of the reads. A fragment that
    /// leaves an active disk may be wrong, so it is taken from the decoded and verified chunk.
    async fn obtain_fragments(
        &self,
        owner: &ChunkOwner,
        chunk: &Chunk,
        indexes: &[u8],
        deadline: Instant,
    ) -> Result<Vec<Fragment>, BlobError> {
        let mut fetch = FragmentFetch::new(self, owner, chunk, Priority::Background, deadline);
        let is_draining = |index: &u8| {
            let disk_id = chunk.locations[usize::from(*index)].disk_id;
            self.topology.load().find_disk(disk_id).is_some_and(|disk| !disk.is_active())
        };
        if indexes.iter().all(is_draining) {
            fetch.fetch_fragments(Goal::Indexes(indexes)).await?;
            let copy_fragment = |index: &u8| {
                Some(Fragment::new(*index, fetch.fragments[usize::from(*index)].clone()?))
            };
            if let Some(copies) = indexes.iter().map(copy_fragment).collect() {
                return Ok(copies);
            }
        }
        let decoded = fetch.decode_chunk(None).await?;
        let select =
            |index: &u8| Fragment::new(*index, decoded.fragments[usize::from(*index)].clone());
        Ok(indexes.iter().map(select).collect())
    }

    /// The active disks whose remaining space is for uploads and repair.
    pub fn list_nearly_full_disks(&self) -> Vec<DiskId> {
        let topology = self.topology.load();
        let disks = topology.iter_active_disks().filter(|disk| disk.is_nearly_full());
        disks.map(|disk| disk.disk_id).collect()
    }

    /// Writes the whole chunk again in the current layout. The caller commits it to the index.
    pub async fn reencode_chunk(
        &self,
        owner: &ChunkOwner,
        chunk: &Chunk,
        excluded_disks: &[DiskId],
        deadline: Instant,
    ) -> Result<Chunk, BlobError> {
        let bytes = {
            let mut fetch = FragmentFetch::new(self, owner, chunk, Priority::Background, deadline);
            PaddedBytes::copy_payload(&fetch.decode_chunk(None).await?.data)
        };
        let stored = StoredBytes { bytes, chunk_length: chunk.length, seal: chunk.seal };
        Ok(self
            .store_bytes(owner, stored, Priority::Background, excluded_disks, deadline)
            .await?
            .chunk)
    }

    /// Reads every fragment, and returns the indexes of those that are missing, fail their CRC, or
    /// pass it with bytes that do not belong to the chunk. Fails if a fragment is unavailable.
    pub async fn find_wrong_fragments(
        &self,
        owner: &ChunkOwner,
        chunk: &Chunk,
        deadline: Instant,
    ) -> Result<Vec<u8>, BlobError> {
        let mut fetch = FragmentFetch::new(self, owner, chunk, Priority::Background, deadline);
        fetch.fetch_fragments(Goal::Count(chunk.locations.len())).await?;
        fetch.decode_chunk(None).await?;
        Ok((0..)
            .zip(fetch.is_damaged)
            .filter_map(|(index, is_damaged)| is_damaged.then_some(index))
            .collect())
    }

    /// Returns, for each of `fragments` on `disk_id`, whether it exists intact.
    pub async fn verify_fragments(
        &self,
        disk_id: DiskId,
        fragments: Vec<ReadFragment>,
        mode: ScanMode,
        deadline: Instant,
    ) -> Result<Vec<Result<(), StorageError>>, FragmentError> {
        let topology = self.topology.load_full();
        let disk = topology.find_disk(disk_id).ok_or(FragmentError::DiskNotInMap)?;
        Ok(self
            .client
            .call(&disk.address, &VerifyFragments { fragments, mode }, deadline)
            .await??)
    }
}
