//! Identifies a state by 128 bits, a tenth of its size. Among a billion states, a collision has a
//! probability below 1e-20.

use std::hash::{Hash, Hasher};

use twox_hash::XxHash3_128;

const MAX_ENCODED_LENGTH: usize = 1024;

/// Collects what a value writes to a hasher, because one pass over that is faster than many.
struct Encoder {
    bytes: [u8; MAX_ENCODED_LENGTH],
    length: usize,
}

impl Hasher for Encoder {
    fn write(&mut self, bytes: &[u8]) {
        self.bytes[self.length..][..bytes.len()].copy_from_slice(bytes);
        self.length += bytes.len();
    }

    fn finish(&self) -> u64 {
        unreachable!("`Hash` only writes to its hasher")
    }
}

pub fn compute_fingerprint(state: &impl Hash) -> u128 {
    let mut encoder = Encoder { bytes: [0; MAX_ENCODED_LENGTH], length: 0 };
    state.hash(&mut encoder);
    XxHash3_128::oneshot(&encoder.bytes[..encoder.length])
}
