//! Where the bytes of an object are stored.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{BlobId, DataKeyId, DiskId, GroupId, ObjectKey};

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
    /// Of the plaintext.
    pub length: u32,
    pub layout: Layout,
    /// One location per fragment, ordered by fragment index.
    pub locations: SmallVec<[Location; 6]>,
    /// `None` if the fragments hold plaintext, as in formats 1 and 2.
    pub seal: Option<ChunkSeal>,
}

/// What is needed, besides a key, to verify and decrypt a chunk. It holds no secret.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkSeal {
    pub key_id: DataKeyId,
    /// Random, and new whenever bytes are encrypted.
    pub salt: [u8; 8],
    /// The little-endian CRC-32C of the sealed bytes, from before erasure coding.
    pub digest: [u8; 4],
    /// Whether an SSE-C key is part of the chunk's key.
    pub has_customer_key: bool,
}

impl ChunkSeal {
    /// The plaintext is sealed in segments of this length, each followed by its tag.
    pub const SEGMENT_LENGTH: u32 = 16 << 10;
    pub const TAG_LENGTH: u32 = 16;

    /// Saturates, because the index must not panic on any decoded length.
    pub fn compute_sealed_length(chunk_length: u32) -> u32 {
        chunk_length.saturating_add(chunk_length.div_ceil(Self::SEGMENT_LENGTH) * Self::TAG_LENGTH)
    }
}

impl Chunk {
    /// The length of the bytes that are divided into fragments.
    pub fn get_stored_length(&self) -> u32 {
        self.seal.map_or(self.length, |_| ChunkSeal::compute_sealed_length(self.length))
    }

    pub fn get_fragment_length(&self) -> u32 {
        self.layout.compute_fragment_length(self.get_stored_length())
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
