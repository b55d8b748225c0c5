//! Computes the CRC of a concatenation from the CRCs and sizes of its parts.
//!
//! For a reflected CRC whose initial value equals its final XOR, `crc(A || B)` is
//! `crc(A) * x^(8 * size(B)) + crc(B)`, modulo the CRC's polynomial. `crc_fast::checksum_combine`
//! rebuilds a matrix for each part, and so needs more than a request's timeout for 10,000 parts.

use crc_fast::CrcAlgorithm;

/// Polynomials are reflected: the highest of `width` bits is the coefficient of `x^0`.
pub struct CrcCombiner {
    modulus: u64,
    width: u32,
    /// Element `index` is `x^(8 * 2^index)`.
    powers: [u64; 64],
}

impl CrcCombiner {
    pub fn new(algorithm: CrcAlgorithm) -> Self {
        let (modulus, width) = match algorithm {
            CrcAlgorithm::Crc32IsoHdlc => (0xedb8_8320, 32),
            CrcAlgorithm::Crc32Iscsi => (0x82f6_3b78, 32),
            CrcAlgorithm::Crc64Nvme => (0x9a6c_9329_ac4b_c9b5, 64),
            _ => unreachable!("S3 has no algorithm={algorithm:?}"),
        };
        let mut combiner = Self { modulus, width, powers: [1 << (width - 1 - 8); 64] };
        for index in 1..combiner.powers.len() {
            let root = combiner.powers[index - 1];
            combiner.powers[index] = combiner.multiply(root, root);
        }
        combiner
    }

    fn multiply(&self, left: u64, mut right: u64) -> u64 {
        let mut product = 0;
        for bit in (0..self.width).rev() {
            product ^= right * (left >> bit & 1);
            right = (right >> 1) ^ (self.modulus * (right & 1));
        }
        product
    }

    /// The CRC of the bytes that have `crc`, followed by `part_size` bytes that have `part_crc`.
    pub fn append_part(&self, crc: u64, part_crc: u64, part_size: u64) -> u64 {
        let set_bits = (0..self.powers.len()).filter(|bit| part_size >> bit & 1 == 1);
        set_bits.fold(crc, |crc, bit| self.multiply(crc, self.powers[bit])) ^ part_crc
    }
}

#[cfg(test)]
#[test]
fn combination_matches_the_library() {
    use CrcAlgorithm::*;
    for algorithm in [Crc32IsoHdlc, Crc32Iscsi, Crc64Nvme] {
        let combiner = CrcCombiner::new(algorithm);
        let mut crc = 0;
        for part_size in (0..40).flat_map(|exponent| [1 << exponent, 3u64.pow(exponent)]) {
            let part_crc = crc_fast::checksum(algorithm, &part_size.to_le_bytes());
            let expected = crc_fast::checksum_combine(algorithm, crc, part_crc, part_size);
            crc = combiner.append_part(crc, part_crc, part_size);
            assert_eq!(crc, expected, "algorithm={algorithm:?} part_size={part_size}");
        }
    }
}
