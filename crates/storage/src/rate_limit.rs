//! An optional limit of bytes per second, which refuses instead of delaying.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Idle time of up to this length is credited to a burst.
const MAX_BURST_DURATION: Duration = Duration::from_millis(100);

struct Bucket {
    bytes_per_second: u64,
    /// Negative after an admission that exceeded it, so that any length is eventually admitted.
    available_bytes: f64,
    updated_at: Instant,
    has_refused: bool,
}

#[derive(Default)]
pub struct RateLimit(Mutex<Option<Bucket>>);

impl RateLimit {
    pub fn set_rate(&self, bytes_per_second: Option<u64>) {
        let mut bucket = self.0.lock();
        let unused = Bucket {
            bytes_per_second: 0,
            available_bytes: 0.0,
            updated_at: Instant::now(),
            has_refused: false,
        };
        let previous = bucket.take().unwrap_or(unused);
        *bucket = bytes_per_second.map(|bytes_per_second| Bucket { bytes_per_second, ..previous });
    }

    pub fn admit_bytes(&self, byte_count: u64) -> bool {
        let Some(bucket) = &mut *self.0.lock() else { return true };
        let now = Instant::now();
        let rate = bucket.bytes_per_second as f64;
        let earned_bytes = rate * (now - bucket.updated_at).as_secs_f64();
        bucket.available_bytes =
            (bucket.available_bytes + earned_bytes).min(rate * MAX_BURST_DURATION.as_secs_f64());
        bucket.updated_at = now;
        let is_admitted = bucket.available_bytes > 0.0;
        if is_admitted {
            bucket.available_bytes -= byte_count as f64;
        }
        bucket.has_refused |= !is_admitted;
        is_admitted
    }

    /// Whether anything was refused since the limit was last absent.
    pub fn has_refused(&self) -> bool {
        self.0.lock().as_ref().is_some_and(|bucket| bucket.has_refused)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn admitted_bytes_follow_the_rate_until_it_is_removed() {
        let limit = RateLimit::default();
        let mut admitted_count = 0;
        for _ in 0..1000 {
            limit.set_rate(Some(10_000));
            tokio::time::advance(Duration::from_millis(10)).await;
            admitted_count += u64::from(limit.admit_bytes(5000));
        }
        assert_eq!(admitted_count, 20);
        limit.set_rate(None);
        assert!(limit.admit_bytes(u64::MAX));
    }
}
