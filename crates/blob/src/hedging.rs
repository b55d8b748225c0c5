//! When a late request is repeated on another disk (`journal/hedging.md`).
//!
//! "Late" is relative to the median over all disks, so a uniformly overloaded cluster is not
//! hedged. Until the median has followed a sudden slowdown, a budget bounds the extra load.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use groupstore_runtime::RunningMedian;
use groupstore_runtime::metrics::{IntCounter, get_event_counter};

const MEDIAN_MULTIPLE: u32 = 3;
const INITIAL_MEDIAN: Duration = Duration::from_millis(10);
/// Allows a large fragment its transfer time at 100 MB/s.
const DELAY_NS_PER_BYTE: u64 = 10;
/// Each chunk earns one token per fragment, so hedges are at most 2% of requests.
const TOKENS_PER_HEDGE: u64 = 50;
/// Covers the requests that are in flight to a node when it stops.
const MAX_TOKENS: u64 = 1024 * TOKENS_PER_HEDGE;

pub struct HedgePolicy {
    min_delay: Duration,
    median: RunningMedian,
    token_count: AtomicU64,
    hedge_count: IntCounter,
}

impl HedgePolicy {
    pub fn new(event_name: &str, min_delay: Duration) -> Self {
        Self {
            min_delay,
            median: RunningMedian::new(INITIAL_MEDIAN),
            token_count: MAX_TOKENS.into(),
            hedge_count: get_event_counter(event_name),
        }
    }

    pub fn get_median_us(&self) -> u64 {
        self.median.get().as_micros() as u64
    }

    pub fn compute_delay(&self, byte_count: usize) -> Duration {
        self.min_delay.max(self.median.get() * MEDIAN_MULTIPLE)
            + Duration::from_nanos(byte_count as u64 * DELAY_NS_PER_BYTE)
    }

    /// Records a chunk of `request_count` requests, whose median latency was `latency`.
    pub fn record_chunk(&self, request_count: usize, latency: Duration) {
        self.median.record_sample(latency);
        if self.token_count.load(Relaxed) < MAX_TOKENS {
            self.token_count.fetch_add(request_count as u64, Relaxed);
        }
    }

    /// Charges one hedge and returns whether to send it. A stalled disk needs no budget: it is
    /// avoided from then on, so only the requests that it already has are repeated.
    pub fn admit_hedge(&self, is_stalled: bool) -> bool {
        let charge = |count: u64| count.checked_sub(TOKENS_PER_HEDGE);
        let is_admitted =
            self.token_count.fetch_update(Relaxed, Relaxed, charge).is_ok() || is_stalled;
        self.hedge_count.inc_by(is_admitted.into());
        is_admitted
    }
}
