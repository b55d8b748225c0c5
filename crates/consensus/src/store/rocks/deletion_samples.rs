//! Samples deleted keys, so that the runs of a bulk deletion are compacted before a scan meets them.
//! Performs no I/O.
//!
//! Deletions in random order form long runs only when they end, so the samples are examined after
//! a pause. Those of fewer than a million deletions are never examined, which bounds the compaction
//! work per deletion (`journal/index-upkeep.md`).

use std::time::{Duration, Instant};

use crate::RowPrefix;

/// A prime, so that deletions that visit the shards in turn leave samples in all of them.
const DELETIONS_PER_SAMPLE: u64 = 4093;
const MIN_SAMPLE_COUNT: usize = 256;
/// This many samples are examined without a pause.
const MAX_SAMPLE_COUNT: usize = 1024;
/// The time without a new sample that counts as a pause.
pub const PAUSE_DURATION: Duration = Duration::from_secs(2);

/// Selects rows by their key in the state machine.
pub type RowFilter = fn(&[u8]) -> bool;

#[derive(Default)]
pub struct DeletionSamples {
    /// Without it, no deletion is sampled.
    pub filter: Option<RowFilter>,
    deletion_count: u64,
    /// Oldest first.
    keys: Vec<Vec<u8>>,
    last_sample_time: Option<Instant>,
}

impl DeletionSamples {
    pub fn record_deletion(&mut self, key: &[u8]) {
        let Some((is_selected, row_key)) = self.filter.zip(RowPrefix::decode_key(key)) else {
            return;
        };
        if is_selected(row_key) {
            self.deletion_count += 1;
            if self.deletion_count.is_multiple_of(DELETIONS_PER_SAMPLE) {
                self.keys.push(key.to_vec());
                self.last_sample_time = Some(Instant::now());
            }
        }
    }

    /// Returns the sampled keys in key order, or none if they are not due at `now`.
    pub fn take_due_keys(&mut self, now: Instant) -> Vec<Vec<u8>> {
        let has_paused = self.last_sample_time.is_some_and(|time| now >= time + PAUSE_DURATION);
        let min_count = if has_paused { MIN_SAMPLE_COUNT } else { MAX_SAMPLE_COUNT };
        if self.keys.len() < min_count {
            return Vec::new();
        }
        let mut keys = std::mem::take(&mut self.keys);
        if !has_paused {
            // The deletions may end before they leave enough further samples.
            self.keys = keys[keys.len() - MIN_SAMPLE_COUNT..].to_vec();
        }
        keys.sort_unstable();
        keys
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RaftGroupId;

    fn record_samples(samples: &mut DeletionSamples, row_key: &[u8], sample_count: usize) {
        let key = RowPrefix::new(RaftGroupId(1), 0).encode_key(row_key);
        (0..sample_count as u64 * DELETIONS_PER_SAMPLE).for_each(|_| samples.record_deletion(&key));
    }

    /// `delay` counts from the last sample.
    fn count_due_keys(samples: &mut DeletionSamples, delay: Duration) -> usize {
        samples.take_due_keys(samples.last_sample_time.unwrap() + delay).len()
    }

    #[test]
    fn only_many_deletions_of_selected_rows_become_due() {
        let samples = &mut DeletionSamples { filter: Some(|key| key == b"o"), ..<_>::default() };
        record_samples(samples, b"o", MIN_SAMPLE_COUNT - 1);
        record_samples(samples, b"h", 2);
        assert_eq!(count_due_keys(samples, PAUSE_DURATION), 0);
        record_samples(samples, b"o", 1);
        assert_eq!(count_due_keys(samples, Duration::ZERO), 0);
        assert_eq!(count_due_keys(samples, PAUSE_DURATION), MIN_SAMPLE_COUNT);
        assert_eq!(count_due_keys(samples, PAUSE_DURATION), 0);
    }

    #[test]
    fn continuous_deletions_become_due_at_the_limit_and_again_when_they_end() {
        let samples = &mut DeletionSamples { filter: Some(|_| true), ..<_>::default() };
        record_samples(samples, b"o", MAX_SAMPLE_COUNT);
        assert_eq!(count_due_keys(samples, Duration::ZERO), MAX_SAMPLE_COUNT);
        assert_eq!(count_due_keys(samples, Duration::ZERO), 0);
        assert_eq!(count_due_keys(samples, PAUSE_DURATION), MIN_SAMPLE_COUNT);
    }
}
