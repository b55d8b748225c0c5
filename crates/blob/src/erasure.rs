//! Systematic Reed-Solomon coding over GF(2^8) with a Cauchy matrix. Performs no I/O.
//!
//! Data fragment `i` is the `i`th contiguous part of the chunk, so encoding copies no data and a
//! ranged read needs only the fragments that it covers (`journal/erasure-coding.md`).

use std::cell::RefCell;
use std::sync::Once;

use bytes::Bytes;
use groupstore_types::{Layout, Payload, compute_crc};
use rusty_erasure::{Coder, Matrix};

use crate::PerFragment;

/// A layout pads a chunk by less than its `data_count`.
const PADDING_LENGTH: usize = u8::MAX as usize;

thread_local! {
    /// Building a coder allocates and inverts field elements, and the layout rarely changes.
    static LAST_CODER: RefCell<Option<(Layout, Coder)>> = const { RefCell::new(None) };
}

fn with_coder<T>(layout: Layout, work: impl FnOnce(&Coder) -> T) -> T {
    LAST_CODER.with_borrow_mut(|last| {
        last.take_if(|(last_layout, _)| *last_layout != layout);
        let (_, coder) = last.get_or_insert_with(|| {
            let coder = Matrix::cauchy(layout.data_count.into(), layout.parity_count.into())
                .and_then(rusty_erasure::coder)
                .expect("an erasure-coded layout has parity and at most 255 fragments");
            (layout, coder)
        });
        work(coder)
    })
}

/// A chunk's stored bytes, followed by enough zeros to divide them for any layout.
#[derive(Clone)]
pub struct PaddedBytes(Bytes);

impl PaddedBytes {
    /// Returns an empty buffer that holds `length` bytes and the padding without growing.
    pub fn allocate_buffer(length: usize) -> Vec<u8> {
        Vec::with_capacity(length + PADDING_LENGTH)
    }

    pub fn new(mut bytes: Vec<u8>) -> Self {
        bytes.resize(bytes.len() + PADDING_LENGTH, 0);
        Self(bytes.into())
    }

    pub fn copy_payload(payload: &Payload) -> Self {
        let mut bytes = Self::allocate_buffer(payload.len());
        payload.segments().iter().for_each(|segment| bytes.extend_from_slice(segment));
        Self::new(bytes)
    }

    /// Drops `guard` when the last slice of these bytes is dropped.
    pub fn attach_guard(&mut self, guard: impl Send + 'static) {
        struct Guarded<G> {
            bytes: Bytes,
            _guard: G,
        }
        impl<G> AsRef<[u8]> for Guarded<G> {
            fn as_ref(&self) -> &[u8] {
                &self.bytes
            }
        }
        self.0 = Bytes::from_owner(Guarded { bytes: std::mem::take(&mut self.0), _guard: guard });
    }

    pub fn get_unpadded(&self) -> &[u8] {
        &self.0[..self.0.len() - PADDING_LENGTH]
    }
}

/// One fragment's bytes, ready to append.
#[derive(Clone)]
pub struct Fragment {
    pub index: u8,
    pub bytes: Bytes,
    pub crc: u32,
}

impl Fragment {
    pub fn new(index: u8, bytes: Bytes) -> Self {
        Self { index, crc: compute_crc(&bytes), bytes }
    }
}

pub fn encode_chunk(data: &PaddedBytes, layout: Layout) -> PerFragment<Fragment> {
    let indexes = 0..layout.fragment_count() as u8;
    let length = layout.compute_fragment_length(data.get_unpadded().len() as u32) as usize;
    let split = |bytes: &Bytes, count: u8| -> PerFragment<Bytes> {
        (0..usize::from(count))
            .map(|index| bytes.slice(index * length..(index + 1) * length))
            .collect()
    };
    let sources = split(&data.0, layout.data_count);
    if layout.data_count == 1 {
        let copy = Fragment::new(0, sources[0].clone());
        return indexes.map(|index| Fragment { index, ..copy.clone() }).collect();
    }
    let mut parity = vec![0; length * usize::from(layout.parity_count)];
    {
        let inputs: PerFragment<&[u8]> = sources.iter().map(|source| &source[..]).collect();
        let mut outputs: PerFragment<_> = parity.chunks_mut(length).collect();
        with_coder(layout, |coder| coder.encode(&inputs, &mut outputs))
            .expect("the slices match the layout");
    }
    let fragments = sources.into_iter().chain(split(&parity.into(), layout.parity_count));
    indexes.zip(fragments).map(|(index, bytes)| Fragment::new(index, bytes)).collect()
}

/// Checks the SIMD kernels that this CPU selects against known answers, once per process.
pub fn verify_kernels() {
    static VERIFICATION: Once = Once::new();
    VERIFICATION.call_once(|| run_self_test(encode_chunk, reconstruct_fragments));
}

fn run_self_test(
    encode: fn(&PaddedBytes, Layout) -> PerFragment<Fragment>,
    reconstruct: fn(&mut [Option<Bytes>], &[u8], Layout),
) {
    /// The CRCs of the fragments below, computed with bitwise arithmetic.
    const EXPECTED_CRCS: [u32; 6] =
        [0x8ec7_3e08, 0xbc8b_66ea, 0x664f_9769, 0x69c3_8a4a, 0xdb09_b568, 0x58e3_ece4];
    // Fragments of 5,003 bytes run the vector loops and their scalar tails.
    let data = PaddedBytes::new((0..20_011u64).map(|index| (index * index % 251) as u8).collect());
    let layout = Layout { data_count: 4, parity_count: 2 };
    let encoded = encode(&data, layout);
    let crcs: Vec<_> = encoded.iter().map(|fragment| fragment.crc).collect();
    assert_eq!(crcs, EXPECTED_CRCS, "the erasure coding or CRC kernel fails its self-test");
    let mut fragments: Vec<_> =
        encoded.iter().map(|fragment| Some(fragment.bytes.clone())).collect();
    fragments[..2].fill(None);
    reconstruct(&mut fragments, &[0, 1], layout);
    assert!(
        fragments.iter().flatten().eq(encoded.iter().map(|fragment| &fragment.bytes)),
        "the erasure decoding kernel fails its self-test"
    );
}

/// Fills in the absent `required_indexes`, from at least `data_count` present `fragments`.
pub fn reconstruct_fragments(
    fragments: &mut [Option<Bytes>],
    required_indexes: &[u8],
    layout: Layout,
) {
    let indexes = required_indexes.iter().map(|index| usize::from(*index));
    let absent_indexes: PerFragment<_> =
        indexes.filter(|index| fragments[*index].is_none()).collect();
    if absent_indexes.is_empty() {
        return;
    }
    let present = fragments.iter().flatten().next().expect("a fragment is present").clone();
    if layout.data_count == 1 {
        return absent_indexes.iter().for_each(|index| fragments[*index] = Some(present.clone()));
    }
    let mut rebuilt = vec![vec![0; present.len()]; absent_indexes.len()];
    let inputs: Vec<_> = fragments.iter().map(Option::as_deref).collect();
    let mut outputs: Vec<_> = rebuilt.iter_mut().map(Vec::as_mut_slice).collect();
    with_coder(layout, |coder| coder.recover(&inputs, &absent_indexes, &mut outputs))
        .expect("data_count fragments of equal length are present");
    for (index, bytes) in absent_indexes.into_iter().zip(rebuilt) {
        fragments[index] = Some(bytes.into());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn invert_last_bit(bytes: &[u8]) -> Bytes {
        let mut altered = bytes.to_vec();
        *altered.last_mut().unwrap() ^= 1;
        altered.into()
    }

    #[test]
    #[should_panic = "coding or CRC kernel fails its self-test"]
    fn self_test_detects_one_wrong_parity_bit() {
        let encode_wrongly = |data: &PaddedBytes, layout| {
            let mut fragments = encode_chunk(data, layout);
            fragments[5] = Fragment::new(5, invert_last_bit(&fragments[5].bytes));
            fragments
        };
        run_self_test(encode_wrongly, reconstruct_fragments);
    }

    #[test]
    #[should_panic = "decoding kernel fails its self-test"]
    fn self_test_detects_one_wrong_decoded_bit() {
        run_self_test(encode_chunk, |fragments, indexes, layout| {
            reconstruct_fragments(fragments, indexes, layout);
            fragments[1] = fragments[1].as_deref().map(invert_last_bit);
        });
    }

    #[test]
    fn any_data_count_fragments_rebuild_all_others() {
        for (data_count, length) in [(1, 9), (2, 1), (4, 3), (3, 1000), (4, 70_001), (4, 4096)] {
            let layout = Layout { data_count, parity_count: 2 };
            let bytes: Vec<u8> =
                (0..length).map(|index: u64| (index * index % 251) as u8).collect();
            let fragments = encode_chunk(&PaddedBytes::new(bytes.clone()), layout);
            let expected: Vec<_> = fragments.into_iter().map(|fragment| fragment.bytes).collect();
            assert!(expected.concat().starts_with(&bytes));

            let indexes: Vec<u8> = (0..expected.len() as u8).collect();
            let masks = 0u32..1 << expected.len();
            for mask in masks.filter(|mask| mask.count_ones() == u32::from(data_count)) {
                let keep = |index: usize| (mask >> index & 1 == 1).then(|| expected[index].clone());
                let mut fragments: Vec<_> = (0..expected.len()).map(keep).collect();
                reconstruct_fragments(&mut fragments, &indexes, layout);
                assert!(fragments.iter().flatten().eq(&expected), "{layout:?} mask={mask:b}");
            }
        }
    }
}
