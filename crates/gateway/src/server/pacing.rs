//! Bounds the CPU time that refusals take from admitted requests.
//!
//! A refusal is cheap but not free, and clients that retry multiply refusals. A connection sends
//! nothing while it waits for a response, so delaying refusals bounds their rate.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// The measured CPU time of a refusal, and of discarding one KiB of its body.
const REFUSAL_COST: Duration = Duration::from_micros(20);
const DISCARD_COST_PER_KIB: Duration = Duration::from_nanos(250);
const MAX_CHARGED_KIB: u64 = 4096;
/// Refusals may take one part in this many of each thread's time.
const CPU_SHARE_DIVISOR: u32 = 10;
const BURST_DURATION: Duration = Duration::from_millis(200);
const MAX_DELAY: Duration = Duration::from_secs(1);

pub struct RefusalPacer {
    thread_count: u32,
    /// When the CPU share has covered all refusals so far.
    covered_at: Mutex<Instant>,
}

impl RefusalPacer {
    pub fn new(thread_count: usize) -> Self {
        Self { thread_count: thread_count as u32, covered_at: Mutex::new(Instant::now()) }
    }

    /// Returns when to refuse a request that began at `start`, or `None` to refuse it at once.
    pub fn schedule_refusal(&self, start: Instant, body_size: u64) -> Option<Instant> {
        let cost =
            REFUSAL_COST + DISCARD_COST_PER_KIB * (body_size >> 10).min(MAX_CHARGED_KIB) as u32;
        let (now, mut covered_at) = (Instant::now(), self.covered_at.lock());
        let next = now.max(*covered_at) + cost * CPU_SHARE_DIVISOR / self.thread_count;
        *covered_at = next.min(now + BURST_DURATION + MAX_DELAY);
        (next > now + BURST_DURATION).then(|| (next - BURST_DURATION).min(start + MAX_DELAY))
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn refusals_are_delayed_only_beyond_the_cpu_share_and_at_most_by_max_delay() {
    let (pacer, start) = (RefusalPacer::new(1), Instant::now());
    let times: Vec<_> = (0..10_000).map(|_| pacer.schedule_refusal(start, 0)).collect();
    assert_eq!(times.iter().position(Option::is_some), Some(1000));
    assert_eq!(times.last(), Some(&Some(start + MAX_DELAY)));
    tokio::time::advance(MAX_DELAY + BURST_DURATION).await;
    assert_eq!(pacer.schedule_refusal(Instant::now(), 1 << 20), None);
}
