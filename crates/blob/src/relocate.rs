//! The background operations of repair, drain, compaction and scrubbing.

use groupstore_storage::protocol::{ReadFragment, StorageError, VerifyFragments};
use groupstore_storage::{Priority, ScanMode};
use groupstore_types::{Chunk, ChunkOwner, DiskId, Payload};
use tokio::time::Instant;

use crate::erasure::Fragment;
use crate::read::ChunkRead;
use crate::write::{ChunkWrite, ExcludedDisks};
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
        let (required_indexes, priority) = (fragment_indexes, Priority::Background);
        let read = ChunkRead { client: self, owner, chunk, required_indexes, priority, deadline };
        let payloads = fragment_indexes.iter().zip(read.read_fragments().await?);
        let fragments: Vec<_> =
            payloads.map(|(index, bytes)| Fragment::new(*index, bytes.into())).collect();
        let topology = self.topology.load_full();
        let kept_disks: Vec<_> = (0..)
            .zip(&chunk.locations)
            .filter(|(index, _)| !fragment_indexes.contains(index))
            .filter_map(|(_, location)| topology.find_disk(location.disk_id))
            .collect();
        let write = ChunkWrite {
            client: self,
            topology: &topology,
            owner,
            fragments: &fragments,
            priority,
            deadline,
            kept_disks: &kept_disks,
            excluded_disks: &mut ExcludedDisks {
                disk_ids: excluded_disks.to_vec(),
                ..Default::default()
            },
            placement_seed: None,
            can_narrow: false,
        };
        for (index, location) in fragment_indexes.iter().zip(write.append_fragments().await?) {
            relocated.locations[usize::from(*index)] = location;
        }
        Ok(relocated)
    }

    /// Writes the whole chunk again in the current layout. The caller commits it to the index.
    pub async fn reencode_chunk(
        &self,
        owner: &ChunkOwner,
        chunk: &Chunk,
        deadline: Instant,
    ) -> Result<Chunk, BlobError> {
        let required_indexes = &Vec::from_iter(0..chunk.layout.data_count);
        let (priority, mut data) = (Priority::Background, Payload::default());
        let read = ChunkRead { client: self, owner, chunk, required_indexes, priority, deadline };
        read.read_fragments().await?.into_iter().for_each(|bytes| data.push(bytes));
        self.write_with_priority(owner, data.slice(0..chunk.length as usize), priority, deadline)
            .await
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
