//! Bytes that travel from a socket to a disk without being concatenated.

use std::ops::Range;

use bytes::Bytes;
use smallvec::SmallVec;

/// CRC-32C, the checksum of every internal format.
pub fn compute_crc(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

/// A byte string stored as a sequence of nonempty shared buffers.
#[derive(Debug, Clone, Default)]
pub struct Payload {
    segments: SmallVec<[Bytes; 2]>,
    length: usize,
}

impl Payload {
    pub fn push(&mut self, segment: Bytes) {
        if !segment.is_empty() {
            self.length += segment.len();
            self.segments.push(segment);
        }
    }

    pub fn len(&self) -> usize {
        self.length
    }

    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    pub fn segments(&self) -> &[Bytes] {
        &self.segments
    }

    pub fn into_segments(self) -> impl Iterator<Item = Bytes> {
        self.segments.into_iter()
    }

    /// Copies only if there are several segments.
    pub fn to_bytes(&self) -> Bytes {
        match &self.segments[..] {
            [segment] => segment.clone(),
            segments => segments.concat().into(),
        }
    }

    /// Returns `range`, which must be in bounds, without copying.
    pub fn slice(&self, range: Range<usize>) -> Self {
        assert!(range.end <= self.length, "range={range:?} exceeds length={}", self.length);
        let mut slice = Self::default();
        let mut offset = 0;
        for segment in &self.segments {
            let clamp = |position: usize| position.saturating_sub(offset).min(segment.len());
            slice.push(segment.slice(clamp(range.start)..clamp(range.end)));
            offset += segment.len();
        }
        slice
    }

    pub fn compute_crc(&self) -> u32 {
        let mut digest = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc32Iscsi);
        self.segments.iter().for_each(|segment| digest.update(segment));
        digest.finalize() as u32
    }
}

impl FromIterator<Bytes> for Payload {
    fn from_iter<I: IntoIterator<Item = Bytes>>(segments: I) -> Self {
        let mut payload = Self::default();
        segments.into_iter().for_each(|segment| payload.push(segment));
        payload
    }
}

impl<T: Into<Bytes>> From<T> for Payload {
    fn from(bytes: T) -> Self {
        let mut payload = Self::default();
        payload.push(bytes.into());
        payload
    }
}
