//! Where the bytes of an object are stored.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{BlobId, DiskId, GroupId, ObjectKey};

/// The position of one record in a group file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Location {
    pub disk_id: DiskId,
    pub group_id: GroupId,
    pub offset: u64,
}

/// `data_count` data fragments plus `parity_count` parity fragments.
/// With `data_count == 1` every fragment is a full copy.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub data_count: u8,
    pub parity_count: u8,
}

impl Layout {
    pub fn fragment_count(self) -> usize {
        usize::from(self.data_count) + usize::from(self.parity_count)
    }

    /// All fragments of a chunk have this length. Zeros pad the chunk to `data_count` fragments.
    /// A decoded `data_count` of 0, which the index rejects, counts as 1.
    pub fn compute_fragment_length(self, chunk_length: u32) -> u32 {
        chunk_length.div_ceil(self.data_count.max(1).into())
    }
}

/// One independently placed byte range of a blob.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Chunk {
    pub length: u32,
    pub layout: Layout,
    /// One location per fragment, ordered by fragment index.
    pub locations: SmallVec<[Location; 6]>,
    /// `None` if the fragments hold plaintext, as in formats 1 and 2.
    pub seal: Option<ChunkSeal>,
}

/// What is needed, besides a key, to verify and decrypt a chunk.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkSeal {
    pub key_id: u32,
}

impl Chunk {
    pub fn get_fragment_length(&self) -> u32 {
        self.layout.compute_fragment_length(self.length)
    }
}

/// Identifies a chunk, and thereby the only index rows that can reference its fragments.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChunkOwner {
    pub object: ObjectKey,
    pub blob_id: BlobId,
    pub chunk_index: u32,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fragment_length_is_defined_for_every_data_count() {
        for (data_count, expected_length) in [(0, 9), (1, 9), (4, 3), (255, 1)] {
            let layout = Layout { data_count, parity_count: 2 };
            assert_eq!(layout.compute_fragment_length(9), expected_length);
        }
    }
}
