//! When a late request is repeated on another disk (`journal/hedging.md`).
//!
//! "Late" is relative to the median over all disks, so a uniformly overloaded cluster is not
//! hedged. Until the median has followed a sudden slowdown, a budget bounds the extra load.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use groupstore_runtime::metrics::{IntCounter, get_event_counter};

const MEDIAN_MULTIPLE: u32 = 3;
const INITIAL_MEDIAN_US: u64 = 10_000;
/// Allows a large fragment its transfer time at 100 MB/s.
const DELAY_NS_PER_BYTE: u64 = 10;
/// Each chunk earns one token per fragment, so hedges are at most 2% of requests.
const TOKENS_PER_HEDGE: u64 = 50;
/// Covers the requests that are in flight to a node when it stops.
const MAX_TOKENS: u64 = 1024 * TOKENS_PER_HEDGE;

pub struct HedgePolicy {
    min_delay: Duration,
    median_us: AtomicU64,
    token_count: AtomicU64,
    hedge_count: IntCounter,
}

impl HedgePolicy {
    pub fn new(event_name: &str, min_delay: Duration) -> Self {
        Self {
            min_delay,
            median_us: INITIAL_MEDIAN_US.into(),
            token_count: MAX_TOKENS.into(),
            hedge_count: get_event_counter(event_name),
        }
    }

    pub fn get_median_us(&self) -> u64 {
        self.median_us.load(Relaxed)
    }

    pub fn compute_delay(&self, byte_count: usize) -> Duration {
        let median = Duration::from_micros(self.get_median_us());
        self.min_delay.max(median * MEDIAN_MULTIPLE)
            + Duration::from_nanos(byte_count as u64 * DELAY_NS_PER_BYTE)
    }

    /// Records a chunk of `request_count` requests, whose median latency was `latency`.
    pub fn record_chunk(&self, request_count: usize, latency: Duration) {
        // A step of fixed ratio toward each sample converges on the median.
        let median_us = self.get_median_us();
        let step_us = 1 + median_us / 32;
        let bounds = (median_us.saturating_sub(step_us), median_us + step_us);
        self.median_us.store((latency.as_micros() as u64).clamp(bounds.0, bounds.1), Relaxed);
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
