//! Finds the chunk that a set of fragments encodes, although some of them may be wrong.
//!
//! A fragment's CRC is computed after encoding, so it passes even if encoding went wrong. A decoded
//! chunk is therefore checked against the best evidence that exists from before encoding. Performs
//! no I/O.

use bytes::Bytes;
use groupstore_types::{Chunk, Payload};
use md5::{Digest, Md5};

use crate::PerFragment;
use crate::erasure::reconstruct_fragments;

/// Covers every subset of layouts up to 8+3, and one wrong fragment in any layout.
const MAX_SUBSET_COUNT: usize = 256;

pub struct DecodedChunk {
    /// Every fragment, as it should be stored.
    pub fragments: PerFragment<Bytes>,
    /// The stored bytes, without padding.
    pub data: Payload,
    /// `false` if nothing but the padding confirms the bytes that were computed from parity.
    pub is_verified: bool,
}

impl DecodedChunk {
    /// Returns `None` unless the padding is zero.
    fn decode_subset(chunk: &Chunk, present: &[Option<Bytes>], subset: &[usize]) -> Option<Self> {
        let select = |index: usize| present[index].clone().filter(|_| subset.contains(&index));
        let mut fragments: PerFragment<_> = (0..present.len()).map(select).collect();
        let indexes: PerFragment<_> = (0..present.len() as u8).collect();
        reconstruct_fragments(&mut fragments, &indexes, chunk.layout);
        let fragments: PerFragment<_> = fragments.into_iter().flatten().collect();
        let padded = Payload::from_iter(fragments[..subset.len()].iter().cloned());
        let length = chunk.get_stored_length() as usize;
        let is_padding_zero =
            padded.slice(length..padded.len()).to_bytes().iter().all(|byte| *byte == 0);
        is_padding_zero.then(|| Self {
            fragments,
            data: padded.slice(0..length),
            is_verified: true,
        })
    }

    /// Lists the fragments that are present and differ from the decoded ones.
    pub fn list_wrong_indexes(&self, present: &[Option<Bytes>]) -> PerFragment<usize> {
        let is_wrong = |index: &usize| {
            present[*index].as_ref().is_some_and(|bytes| *bytes != self.fragments[*index])
        };
        (0..present.len()).filter(is_wrong).collect()
    }

    fn compute_md5(&self) -> [u8; 16] {
        self.data.segments().iter().fold(Md5::new(), Md5::chain_update).finalize().into()
    }
}

/// Lists the subsets of `0..count` with `size` elements, those of the lowest elements first.
fn list_subsets(count: usize, size: usize) -> impl Iterator<Item = PerFragment<usize>> {
    std::iter::successors((size <= count).then(|| (0..size).collect()), move |previous| {
        let mut subset: PerFragment<usize> = PerFragment::clone(previous);
        let can_advance =
            |index: &usize| subset[*index] + 1 < *subset.get(index + 1).unwrap_or(&count);
        let index = (0..size).find(can_advance)?;
        subset[index] += 1;
        (0..index).for_each(|lower| subset[lower] = lower);
        Some(subset)
    })
}

/// `md5` is that of the whole chunk, and is used only if the chunk has no seal. Returns `None` if no
/// subset of `present` can be right, or if the evidence does not show which one is.
pub fn decode_chunk(
    chunk: &Chunk,
    present: &[Option<Bytes>],
    md5: Option<[u8; 16]>,
) -> Option<DecodedChunk> {
    let data_count = usize::from(chunk.layout.data_count);
    let indexes: PerFragment<_> =
        (0..present.len()).filter(|index| present[*index].is_some()).collect();
    let decode = |subset: PerFragment<usize>| {
        let subset: PerFragment<_> = subset.iter().map(|position| indexes[*position]).collect();
        DecodedChunk::decode_subset(chunk, present, &subset)
    };
    let mut candidates =
        list_subsets(indexes.len(), data_count).take(MAX_SUBSET_COUNT).filter_map(decode);
    if let Some(seal) = chunk.seal {
        return candidates.find(|decoded| decoded.data.compute_crc().to_le_bytes() == seal.digest);
    }
    if let Some(md5) = md5 {
        return candidates.find(|decoded| decoded.compute_md5() == md5);
    }
    let has_spare = |decoded: &DecodedChunk| {
        indexes.len() - decoded.list_wrong_indexes(present).len() > data_count
    };
    candidates.find(has_spare).or_else(|| {
        // Data fragments and copies are the received bytes, with CRCs from before encoding.
        let is_verified = data_count == 1 || present[..data_count].iter().all(Option::is_some);
        let subset =
            indexes.get(..data_count).filter(|_| is_verified || indexes.len() == data_count)?;
        Some(DecodedChunk { is_verified, ..DecodedChunk::decode_subset(chunk, present, subset)? })
    })
}

#[cfg(test)]
#[test]
fn subsets_are_listed_once_each_with_the_lowest_elements_first() {
    let subsets: Vec<_> = list_subsets(4, 2).map(|subset| subset.to_vec()).collect();
    assert_eq!(subsets, [[0, 1], [0, 2], [1, 2], [0, 3], [1, 3], [2, 3]]);
    assert_eq!(list_subsets(1, 2).count(), 0);
}
