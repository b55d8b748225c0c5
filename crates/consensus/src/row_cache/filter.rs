//! A Bloom filter that grows with its keys, within one memory limit for the process.

use std::hash::BuildHasher;
use std::io;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use rustc_hash::FxBuildHasher;

use crate::Reader;
use crate::store::ScanStep;

const FIRST_WORD_COUNT: usize = 1024;
const GROWTH_FACTOR: usize = 4;
/// With four bits each, a full segment has about 2% false positives.
const KEYS_PER_WORD: usize = 6;
/// Bounds the time for which loading a filter delays apply.
const MAX_SCANNED_KEY_COUNT: usize = 16_384;

static LIMIT_BYTES: AtomicUsize = AtomicUsize::new(64 << 20);
static USED_BYTES: AtomicUsize = AtomicUsize::new(0);

pub fn set_memory_limit(memory_bytes: usize) {
    LIMIT_BYTES.store(memory_bytes, Relaxed);
}

/// Sets four bits of one word per key. The number of words is a power of two.
struct Segment(Vec<u64>);

impl Segment {
    fn try_allocate(word_count: usize) -> Option<Self> {
        let add_segment = |used_bytes| {
            Some(used_bytes + word_count * 8).filter(|bytes| *bytes <= LIMIT_BYTES.load(Relaxed))
        };
        USED_BYTES.fetch_update(Relaxed, Relaxed, add_segment).ok()?;
        Some(Self(vec![0; word_count]))
    }

    /// Returns the index of the key's word, and its bits.
    fn locate_key(&self, hash: u64) -> (usize, u64) {
        let bits =
            [40, 46, 52, 58].iter().fold(0, |bits, shift| bits | 1 << ((hash >> shift) % 64));
        (hash as usize & (self.0.len() - 1), bits)
    }
}

impl Drop for Segment {
    fn drop(&mut self) {
        USED_BYTES.fetch_sub(self.0.len() * 8, Relaxed);
    }
}

/// Covers all stored keys that start with `prefix`.
pub struct KeyFilter {
    pub prefix: Vec<u8>,
    /// `None` once the keys were too many to load or to hold.
    segments: Option<Vec<Segment>>,
    /// The number of keys that the last segment can still take.
    free_key_count: usize,
}

impl KeyFilter {
    pub fn load(reader: &Reader, prefix: &[u8]) -> io::Result<Self> {
        let mut filter =
            Self { prefix: prefix.to_vec(), segments: Some(Vec::new()), free_key_count: 0 };
        let mut end = prefix.to_vec();
        let mut key_count = 0;
        while end.pop_if(|byte| *byte == 0xff).is_some() {}
        *end.last_mut().expect("no row key starts with 0xff") += 1;
        reader.scan(prefix, &end, &mut |key, _| {
            filter.insert(key);
            key_count += 1;
            if key_count <= MAX_SCANNED_KEY_COUNT {
                return Ok(ScanStep::Next);
            }
            filter.segments = None;
            Ok(ScanStep::Stop)
        })?;
        Ok(filter)
    }

    pub fn insert(&mut self, key: &[u8]) {
        if self.try_insert(key).is_none() {
            self.segments = None;
        }
    }

    fn try_insert(&mut self, key: &[u8]) -> Option<()> {
        let segments = self.segments.as_mut()?;
        if self.free_key_count == 0 {
            let word_count =
                segments.last().map_or(FIRST_WORD_COUNT, |last| last.0.len() * GROWTH_FACTOR);
            segments.push(Segment::try_allocate(word_count)?);
            self.free_key_count = word_count * KEYS_PER_WORD;
        }
        self.free_key_count -= 1;
        let segment = segments.last_mut()?;
        let (index, bits) = segment.locate_key(FxBuildHasher.hash_one(key));
        segment.0[index] |= bits;
        Some(())
    }

    pub fn may_contain(&self, key: &[u8]) -> bool {
        let hash = FxBuildHasher.hash_one(key);
        let contains = |segment: &Segment| {
            let (index, bits) = segment.locate_key(hash);
            segment.0[index] & bits == bits
        };
        self.segments.as_ref().is_none_or(|segments| segments.iter().any(contains))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RaftGroupId;
    use crate::store::MemoryStore;

    #[test]
    fn filter_of_a_million_keys_has_them_all_and_few_others() {
        let store = MemoryStore::default();
        let mut filter = KeyFilter::load(&Reader::new(&store, RaftGroupId(1), 0), b"r").unwrap();
        let encode_key = |number: u64| number.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_be_bytes();
        (0..1_000_000).for_each(|number| filter.insert(&encode_key(number)));
        let count_hits = |numbers: std::ops::Range<u64>| {
            numbers.filter(|number| filter.may_contain(&encode_key(*number))).count()
        };
        assert_eq!(count_hits(0..1_000_000), 1_000_000);
        assert!(count_hits(1_000_000..1_100_000) < 10_000);
    }
}
