//! Computes the checksums of bodies, and combines those of parts.

use crc_fast::CrcAlgorithm;
use groupstore_index::rows::{BodyDigest, Checksum, ChecksumAlgorithm, ChecksumScheme, ETag};
use md5::Md5;
use sha1::Sha1;
use sha2::{Digest, Sha256};

use super::crc_combination::CrcCombiner;

enum State {
    Crc(Box<crc_fast::Digest>, usize),
    Sha1(Box<Sha1>),
    Sha256(Box<Sha256>),
}

pub struct Hasher {
    algorithm: ChecksumAlgorithm,
    state: State,
}

/// The CRC of `algorithm` and its length in bytes.
fn find_crc(algorithm: ChecksumAlgorithm) -> Option<(CrcAlgorithm, usize)> {
    match algorithm {
        ChecksumAlgorithm::Crc32 => Some((CrcAlgorithm::Crc32IsoHdlc, 4)),
        ChecksumAlgorithm::Crc32c => Some((CrcAlgorithm::Crc32Iscsi, 4)),
        ChecksumAlgorithm::Crc64Nvme => Some((CrcAlgorithm::Crc64Nvme, 8)),
        ChecksumAlgorithm::Sha1 | ChecksumAlgorithm::Sha256 => None,
    }
}

fn encode_crc(crc: u64, length: usize) -> Vec<u8> {
    crc.to_be_bytes()[8 - length..].to_vec()
}

impl Hasher {
    pub fn new(algorithm: ChecksumAlgorithm) -> Self {
        let state = match find_crc(algorithm) {
            Some((crc, length)) => State::Crc(Box::new(crc_fast::Digest::new(crc)), length),
            None if algorithm == ChecksumAlgorithm::Sha1 => State::Sha1(Box::default()),
            None => State::Sha256(Box::default()),
        };
        Self { algorithm, state }
    }

    pub fn update(&mut self, bytes: &[u8]) {
        match &mut self.state {
            State::Crc(digest, _) => crc_fast::Digest::update(digest, bytes),
            State::Sha1(digest) => Sha1::update(digest, bytes),
            State::Sha256(digest) => Sha256::update(digest, bytes),
        }
    }

    pub fn finalize(self) -> Checksum {
        let value = match self.state {
            State::Crc(digest, length) => encode_crc(crc_fast::Digest::finalize(&digest), length),
            State::Sha1(digest) => digest.finalize().to_vec(),
            State::Sha256(digest) => digest.finalize().to_vec(),
        };
        Checksum {
            scheme: ChecksumScheme { algorithm: self.algorithm, is_composite: false },
            value,
        }
    }
}

pub fn compute_body_digest(body: &[u8], algorithm: Option<ChecksumAlgorithm>) -> BodyDigest {
    let mut hasher = algorithm.map(Hasher::new);
    hasher.iter_mut().for_each(|hasher| hasher.update(body));
    let etag = ETag { md5: Md5::digest(body).into(), part_count: 0 };
    BodyDigest { size: body.len() as u64, etag, checksum: hasher.map(Hasher::finalize) }
}

/// The checksum of an object, from the checksum and size of each part.
pub fn combine_checksums<'a>(
    scheme: ChecksumScheme,
    parts: impl Iterator<Item = (&'a Checksum, u64)>,
) -> Checksum {
    let value = match find_crc(scheme.algorithm).filter(|_| !scheme.is_composite) {
        Some((crc, length)) => {
            let combiner = CrcCombiner::new(crc);
            let append_part = |combined, (part, size): (&Checksum, u64)| {
                let value = part.value.iter().fold(0, |value, &byte| value << 8 | u64::from(byte));
                combiner.append_part(combined, value, size)
            };
            encode_crc(parts.filter(|(_, size)| *size > 0).fold(0, append_part), length)
        }
        None => {
            let mut hasher = Hasher::new(scheme.algorithm);
            parts.for_each(|(part, _)| hasher.update(&part.value));
            hasher.finalize().value
        }
    };
    Checksum { scheme, value }
}
