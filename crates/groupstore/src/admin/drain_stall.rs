//! Tells a drain that needs more space from one that waits for the cluster's own reclamation.

use std::time::Duration;

use tokio::time::Instant;

/// Covers three of the pauses that repair makes after each failure for lack of space.
const STALL_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Clone, Copy)]
pub(super) struct DrainSample {
    pub time: Instant,
    pub done_count: u64,
    /// The sum over all disks.
    pub allocated_bytes: u64,
    pub is_out_of_space: bool,
}

/// Holds the last sample that showed progress.
#[derive(Default)]
pub(super) struct StallDetector(Option<DrainSample>);

impl StallDetector {
    /// Returns whether the drain has lacked space for [`STALL_TIMEOUT`], in which it has moved no
    /// chunk and the allocated bytes have reached no new minimum.
    pub(super) fn add_sample(&mut self, sample: DrainSample) -> bool {
        self.0.take_if(|last| {
            !(last.is_out_of_space && sample.is_out_of_space)
                || sample.done_count != last.done_count
                || sample.allocated_bytes < last.allocated_bytes
        });
        sample.time - self.0.get_or_insert(sample).time >= STALL_TIMEOUT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `get_state` returns `done_count`, `allocated_bytes` and `is_out_of_space` for each second.
    fn find_stall_second(get_state: impl Fn(u64) -> (u64, u64, bool)) -> Option<u64> {
        let (start, mut detector) = (Instant::now(), StallDetector::default());
        (0..100).find(|&second| {
            let (done_count, allocated_bytes, is_out_of_space) = get_state(second);
            let time = start + Duration::from_secs(second);
            detector.add_sample(DrainSample { time, done_count, allocated_bytes, is_out_of_space })
        })
    }

    #[test]
    fn drain_does_not_stall_while_it_moves_chunks_or_space_is_freed() {
        assert_eq!(find_stall_second(|second| (second / 10, 90, true)), None);
        assert_eq!(find_stall_second(|second| (0, 90 - second / 10, true)), None);
        assert_eq!(find_stall_second(|_| (0, 90, false)), None);
    }

    #[test]
    fn stall_is_reported_after_the_last_progress() {
        assert_eq!(find_stall_second(|second| (0, 90 + second % 2, true)), Some(15));
        assert_eq!(find_stall_second(|second| (0, 90 - second.min(20), true)), Some(35));
        assert_eq!(find_stall_second(|second| (0, 90, second >= 20)), Some(35));
    }
}
