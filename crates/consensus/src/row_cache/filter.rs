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
/// Bounds the time for which a new filter delays apply.
const FIRST_LOAD_KEY_COUNT: usize = 16_384;
/// The other keys are loaded in steps, which take about as long as the lookups of their probes.
const PROBES_PER_LOAD: usize = 128;
const KEYS_PER_LOAD: usize = 8 * PROBES_PER_LOAD;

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

/// Covers the stored keys that start with `prefix`, up to those that are not loaded yet.
pub struct KeyFilter {
    pub prefix: Vec<u8>,
    /// `None` once the keys were too many to hold.
    segments: Option<Vec<Segment>>,
    /// The number of keys that the last segment can still take.
    free_key_count: usize,
    /// The keys from this one on are not loaded yet.
    first_unloaded_key: Option<Vec<u8>>,
    probe_count: usize,
}

impl KeyFilter {
    pub fn load(reader: &Reader, prefix: &[u8]) -> io::Result<Self> {
        let mut filter = Self {
            prefix: prefix.to_vec(),
            segments: Some(Vec::new()),
            free_key_count: 0,
            first_unloaded_key: Some(prefix.to_vec()),
            probe_count: 0,
        };
        filter.load_keys(reader, FIRST_LOAD_KEY_COUNT)?;
        Ok(filter)
    }

    /// Must be called once per probe, so that a large filter is completed while it is in use.
    pub fn continue_loading(&mut self, reader: &Reader) -> io::Result<()> {
        self.probe_count += 1;
        if self.probe_count.is_multiple_of(PROBES_PER_LOAD) && self.segments.is_some() {
            self.load_keys(reader, KEYS_PER_LOAD)?;
        }
        Ok(())
    }

    fn load_keys(&mut self, reader: &Reader, max_key_count: usize) -> io::Result<()> {
        let Some(start) = self.first_unloaded_key.clone() else { return Ok(()) };
        let mut end = self.prefix.clone();
        while end.pop_if(|byte| *byte == 0xff).is_some() {}
        *end.last_mut().expect("no row key starts with 0xff") += 1;
        let mut key_indexes = 0..max_key_count;
        let mut first_unloaded_key = None;
        reader.scan(&start, &end, &mut |key, _| {
            if key_indexes.next().is_none() {
                first_unloaded_key = Some(key.to_vec());
                return Ok(ScanStep::Stop);
            }
            self.insert_or_discard(key);
            Ok(ScanStep::Next)
        })?;
        self.first_unloaded_key = first_unloaded_key;
        Ok(())
    }

    fn is_loaded(&self, key: &[u8]) -> bool {
        self.first_unloaded_key.as_deref().is_none_or(|unloaded_key| key < unloaded_key)
    }

    /// Must be called for each written key. One that is not loaded yet is left to the loading.
    pub fn insert(&mut self, key: &[u8]) {
        if self.is_loaded(key) {
            self.insert_or_discard(key);
        }
    }

    /// Discards all segments if the memory limit is reached.
    fn insert_or_discard(&mut self, key: &[u8]) {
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
        !self.is_loaded(key)
            || self.segments.as_ref().is_none_or(|segments| segments.iter().any(contains))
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
