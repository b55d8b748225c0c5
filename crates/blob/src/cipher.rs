//! Seals and opens one chunk with AES-256-GCM (`docs/security.md`). Performs no I/O.
//!
//! Invariant: a nonce never repeats under a key. Every call of [`seal_bytes`] draws a salt and so
//! has a key of its own, under which the nonce is the segment's index. A retry with another layout,
//! a hedge and a repair all reuse the sealed bytes, and encrypt nothing.

use std::ops::Range;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use bytes::Bytes;
use groupstore_runtime::Environment;
use groupstore_types::{ChunkOwner, ChunkSeal, CustomerKey, DataKey, Payload, compute_crc};
use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;

use crate::erasure::PaddedBytes;

const SEGMENT_LENGTH: usize = ChunkSeal::SEGMENT_LENGTH as usize;
const SEALED_SEGMENT_LENGTH: usize = SEGMENT_LENGTH + ChunkSeal::TAG_LENGTH as usize;

/// The inputs of a chunk's key, except its salt.
#[derive(Clone, Copy)]
pub struct KeyInputs<'a> {
    pub data_key: &'a DataKey,
    pub customer_key: Option<&'a CustomerKey>,
    pub owner: &'a ChunkOwner,
    pub chunk_length: u32,
}

impl KeyInputs<'_> {
    /// Only the last field is optional and all have fixed lengths, so the encoding is unambiguous.
    fn derive_key(self, salt: &[u8; 8]) -> LessSafeKey {
        let key = Hmac::<Sha256>::new_from_slice(&self.data_key.secret)
            .expect("HMAC accepts any key length")
            .chain_update(b"groupstore chunk key")
            .chain_update(self.owner.blob_id.0)
            .chain_update(self.owner.chunk_index.to_le_bytes())
            .chain_update(self.chunk_length.to_le_bytes())
            .chain_update(salt)
            .chain_update(self.customer_key.map_or(&[][..], |key| &key.0))
            .finalize();
        let key = UnboundKey::new(&AES_256_GCM, &key.into_bytes());
        LessSafeKey::new(key.expect("SHA-256 yields 32 bytes"))
    }
}

fn create_nonce(segment_index: usize) -> Nonce {
    let mut nonce = [0; 12];
    nonce[..8].copy_from_slice(&(segment_index as u64).to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

/// `plaintext` must have `inputs.chunk_length` bytes.
pub fn seal_bytes(
    environment: &Environment,
    inputs: KeyInputs,
    plaintext: &Payload,
) -> (ChunkSeal, PaddedBytes) {
    let salt = environment.generate_bytes();
    let key = inputs.derive_key(&salt);
    let sealed_length = ChunkSeal::compute_sealed_length(inputs.chunk_length) as usize;
    let mut sealed = PaddedBytes::allocate_buffer(sealed_length);
    for (segment_index, segment) in plaintext.to_bytes().chunks(SEGMENT_LENGTH).enumerate() {
        key.seal_out_of_place_append(
            create_nonce(segment_index),
            Aad::empty(),
            segment,
            &[],
            &mut sealed,
        )
        .expect("a segment is within the length limit of AES-GCM");
    }
    let seal = ChunkSeal {
        key_id: inputs.data_key.id,
        salt,
        digest: compute_crc(&sealed).to_le_bytes(),
        has_customer_key: inputs.customer_key.is_some(),
    };
    (seal, PaddedBytes::new(sealed))
}

/// Returns the whole segments of the sealed bytes that hold the plaintext's `range`.
pub fn find_sealed_range(range: &Range<usize>, chunk_length: u32) -> Range<usize> {
    let end = range.end.div_ceil(SEGMENT_LENGTH) * SEALED_SEGMENT_LENGTH;
    range.start / SEGMENT_LENGTH * SEALED_SEGMENT_LENGTH
        ..end.min(ChunkSeal::compute_sealed_length(chunk_length) as usize)
}

/// Returns the plaintext's `range`, or `None` unless every segment is authentic. `sealed` must hold
/// the bytes that [`find_sealed_range`] names.
pub fn open_bytes(
    inputs: KeyInputs,
    seal: &ChunkSeal,
    sealed: &Payload,
    range: Range<usize>,
) -> Option<Bytes> {
    let key = inputs.derive_key(&seal.salt);
    let first_index = range.start / SEGMENT_LENGTH;
    let mut plaintext = Vec::with_capacity(sealed.len());
    for (segment_index, start) in
        (first_index..).zip((0..sealed.len()).step_by(SEALED_SEGMENT_LENGTH))
    {
        // A segment can span fragments. The copy joins it, and leaves it in the CPU's cache.
        let offset = plaintext.len();
        let segment = sealed.slice(start..sealed.len().min(start + SEALED_SEGMENT_LENGTH));
        segment.segments().iter().for_each(|bytes| plaintext.extend_from_slice(bytes));
        let nonce = create_nonce(segment_index);
        let length = key.open_in_place(nonce, Aad::empty(), &mut plaintext[offset..]).ok()?.len();
        plaintext.truncate(offset + length);
    }
    let start = range.start - first_index * SEGMENT_LENGTH;
    Some(Bytes::from(plaintext).slice(start..start + range.len()))
}

#[cfg(test)]
mod tests {
    use groupstore_types::{BlobId, BucketId, DataKeyId, ObjectKey};

    use super::*;

    const LENGTH: usize = 2 * SEGMENT_LENGTH + 5;
    static OWNER: ChunkOwner = ChunkOwner {
        object: ObjectKey { bucket_id: BucketId(1), key: String::new() },
        blob_id: BlobId([1; 16]),
        chunk_index: 2,
    };
    static INPUTS: KeyInputs = KeyInputs {
        data_key: &DataKey { id: DataKeyId([3; 4]), secret: [4; 32] },
        customer_key: Some(&CustomerKey([5; 32])),
        owner: &OWNER,
        chunk_length: LENGTH as u32,
    };

    fn seal_zeros() -> (ChunkSeal, Vec<u8>) {
        let environment = Environment::new_production();
        let (seal, sealed) = seal_bytes(&environment, INPUTS, &vec![0; LENGTH].into());
        (seal, sealed.get_unpadded().to_vec())
    }

    #[test]
    fn no_key_stream_repeats_within_or_between_sealings() {
        let sealings = [seal_zeros().1, seal_zeros().1];
        let segments = sealings.iter().flat_map(|sealed| sealed.chunks(SEALED_SEGMENT_LENGTH));
        let starts = std::collections::BTreeSet::from_iter(segments.map(|segment| &segment[..16]));
        assert_eq!(starts.len(), 6);
    }

    #[test]
    fn bytes_open_only_unaltered_in_order_and_with_every_input_of_their_key() {
        let (seal, sealed) = seal_zeros();
        let open =
            |inputs, sealed: &[u8]| open_bytes(inputs, &seal, &sealed.to_vec().into(), 0..LENGTH);
        assert_eq!(open(INPUTS, &sealed).unwrap(), vec![0; LENGTH]);
        for offset in [0, SEGMENT_LENGTH, SEALED_SEGMENT_LENGTH, sealed.len() - 1] {
            let mut altered = sealed.clone();
            altered[offset] ^= 1;
            assert_eq!(open(INPUTS, &altered), None, "offset={offset}");
        }
        let mut swapped = sealed.clone();
        swapped[..2 * SEALED_SEGMENT_LENGTH].rotate_left(SEALED_SEGMENT_LENGTH);
        assert_eq!(open(INPUTS, &swapped), None);

        let data_key = &DataKey { secret: [9; 32], ..INPUTS.data_key.clone() };
        let other_blob = &ChunkOwner { blob_id: BlobId([9; 16]), ..OWNER.clone() };
        let other_chunk = &ChunkOwner { chunk_index: 9, ..OWNER.clone() };
        for inputs in [
            KeyInputs { data_key, ..INPUTS },
            KeyInputs { customer_key: None, ..INPUTS },
            KeyInputs { customer_key: Some(&CustomerKey([9; 32])), ..INPUTS },
            KeyInputs { owner: other_blob, ..INPUTS },
            KeyInputs { owner: other_chunk, ..INPUTS },
            KeyInputs { chunk_length: LENGTH as u32 + 1, ..INPUTS },
        ] {
            assert_eq!(open(inputs, &sealed), None);
        }
    }

    /// The expected bytes are from Python's `cryptography`, following `docs/security.md`.
    #[test]
    fn the_stored_format_is_stable() {
        let seal = ChunkSeal { salt: [6; 8], ..seal_zeros().0 };
        let sealed = Payload::from(&b"\x1f\x53\x7f\x16\xa6\x47\xd9\xc8\x25\xae\x6a\x13\x49\x06\x00\xa2\x22\xf0\x5f\x19\x3e"[..]);
        let plaintext = open_bytes(INPUTS, &seal, &sealed, LENGTH - 5..LENGTH);
        assert_eq!(plaintext.unwrap(), &b"photo"[..]);
    }
}
