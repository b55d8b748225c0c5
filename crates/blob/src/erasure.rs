//! Systematic Reed-Solomon coding over GF(2^8) with a Cauchy matrix. Performs no I/O.
//!
//! Data fragment `i` is the `i`th contiguous part of the chunk, so encoding copies no data and a
//! ranged read needs only the fragments that it covers (`journal/erasure-coding.md`).

use bytes::Bytes;
use groupstore_types::{Layout, Payload};
use rusty_erasure::{Coder, Matrix};

use crate::PerFragment;

fn create_coder(layout: Layout) -> Coder {
    Matrix::cauchy(layout.data_count.into(), layout.parity_count.into())
        .and_then(rusty_erasure::coder)
        .expect("an erasure-coded layout has parity and at most 255 fragments")
}

/// One fragment's bytes, ready to append.
#[derive(Clone)]
pub struct Fragment {
    pub index: u8,
    pub payload: Payload,
    pub crc: u32,
}

impl Fragment {
    pub fn new(index: u8, payload: Payload) -> Self {
        Self { index, crc: payload.compute_crc(), payload }
    }
}

pub fn encode_chunk(mut data: Payload, layout: Layout) -> Vec<Fragment> {
    let indexes = 0..layout.fragment_count() as u8;
    if layout.data_count == 1 {
        let copy = Fragment::new(0, data);
        return indexes.map(|index| Fragment { index, ..copy.clone() }).collect();
    }
    let data_count = usize::from(layout.data_count);
    let length = layout.compute_fragment_length(data.len() as u32) as usize;
    data.push(vec![0; length * data_count - data.len()].into());
    let sources: PerFragment<_> =
        (0..data_count).map(|index| data.slice(index * length..(index + 1) * length)).collect();
    let parity = compute_parity(&sources, layout);
    let payloads = sources.into_iter().chain(parity.into_iter().map(Payload::from));
    indexes.zip(payloads).map(|(index, payload)| Fragment::new(index, payload)).collect()
}

/// Encodes one column range at a time, each as long as every source stays contiguous.
fn compute_parity(sources: &[Payload], layout: Layout) -> PerFragment<Vec<u8>> {
    let (coder, length) = (create_coder(layout), sources[0].len());
    let mut parity: PerFragment<_> = (0..layout.parity_count).map(|_| vec![0; length]).collect();
    let mut cursors: PerFragment<(&[u8], _)> =
        sources.iter().map(|source| (&[][..], source.segments().iter())).collect();
    let mut offset = 0;
    while offset < length {
        let mut step = length;
        for (unread, segments) in &mut cursors {
            if unread.is_empty() {
                *unread = segments.next().expect("all sources have the same length");
            }
            step = step.min(unread.len());
        }
        let inputs: PerFragment<_> =
            cursors.iter_mut().filter_map(|(unread, _)| unread.split_off(..step)).collect();
        let mut outputs: PerFragment<_> =
            parity.iter_mut().map(|output| &mut output[offset..offset + step]).collect();
        coder.encode(&inputs, &mut outputs).expect("the slices match the layout");
        offset += step;
    }
    parity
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
    create_coder(layout)
        .recover(&inputs, &absent_indexes, &mut outputs)
        .expect("data_count fragments of equal length are present");
    for (index, bytes) in absent_indexes.into_iter().zip(rebuilt) {
        fragments[index] = Some(bytes.into());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_data_count_fragments_rebuild_all_others() {
        for (data_count, length, segment_length) in
            [(1, 9, 4), (2, 1, 1), (4, 3, 2), (3, 1000, 77), (4, 70_001, 9_973), (4, 4096, 4096)]
        {
            let layout = Layout { data_count, parity_count: 2 };
            let bytes: Vec<u8> =
                (0..length).map(|index: u64| (index * index % 251) as u8).collect();
            let mut data = Payload::default();
            bytes.chunks(segment_length).for_each(|segment| data.push(segment.to_vec().into()));
            let expected: Vec<Bytes> = encode_chunk(data, layout)
                .iter()
                .map(|fragment| fragment.payload.segments().concat().into())
                .collect();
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
