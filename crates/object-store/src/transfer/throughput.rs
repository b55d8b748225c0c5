//! Bounds admitted bytes by what the cluster has recently stored.
//!
//! A gate's limit follows latencies, so it falls only after an overload has delayed requests. Until
//! then it allows more bytes than slow disks store within a request's timeout. These bounds start
//! low instead, and grow exponentially while the cluster keeps up.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::memory::{MemoryPool, Reservation, Stage};
use crate::thresholds::{QUIET_POOL_DIVISOR, THROUGHPUT_TIME_CONSTANT};

/// An exponentially decaying sum. At a constant rate, it is the bytes of one `time_constant`.
pub struct DecayingSum {
    time_constant: Duration,
    byte_count: f64,
    /// The time of the latest update, on the caller's clock.
    time: Duration,
}

impl DecayingSum {
    pub fn new(time_constant: Duration) -> Self {
        Self { time_constant, byte_count: 0.0, time: Duration::ZERO }
    }

    /// Returns the sum at `time`, which must not decrease between calls.
    pub fn add_bytes(&mut self, length: usize, time: Duration) -> usize {
        let elapsed = time - std::mem::replace(&mut self.time, time);
        self.byte_count *= (-elapsed.div_duration_f64(self.time_constant)).exp();
        self.byte_count += length as f64;
        self.byte_count as usize
    }

    /// Returns the duration whose bytes the sum equals, after a constant rate has lasted for `age`.
    pub fn compute_span(&self, age: Duration) -> Duration {
        self.time_constant.mul_f64(1.0 - (-age.div_duration_f64(self.time_constant)).exp())
    }
}

/// A pool whose capacity is the recently recorded bytes, and at least `min_capacity`.
pub struct ThroughputPool {
    pool: Arc<MemoryPool>,
    /// A further part, for which only quiet access keys compete.
    quiet_pool: Arc<MemoryPool>,
    min_capacity: usize,
    start: Instant,
    recent_bytes: Mutex<DecayingSum>,
}

impl ThroughputPool {
    pub fn new(min_capacity: usize) -> Self {
        Self {
            pool: MemoryPool::new(min_capacity),
            quiet_pool: MemoryPool::new(min_capacity / QUIET_POOL_DIVISOR),
            min_capacity,
            start: Instant::now(),
            recent_bytes: DecayingSum::new(THROUGHPUT_TIME_CONSTANT).into(),
        }
    }

    pub fn record_bytes(&self, length: usize) {
        let byte_count = self.recent_bytes.lock().add_bytes(length, self.start.elapsed());
        let capacity = byte_count.max(self.min_capacity);
        self.pool.set_capacity(capacity);
        self.quiet_pool.set_capacity(capacity / QUIET_POOL_DIVISOR);
    }

    /// Whether the recently recorded bytes exceed `min_capacity`.
    pub fn has_grown(&self) -> bool {
        self.refresh_pool().get_sixteenths(16) > self.min_capacity
    }

    /// Waits in arrival order.
    pub async fn wait_for_bytes(&self, length: usize, has_quiet_key: bool) -> Reservation {
        tokio::select! {
            biased;
            reservation = self.refresh_pool().wait_for_bytes(length, Stage::Encoding) => reservation,
            reservation = self.quiet_pool.wait_for_bytes(length, Stage::Encoding), if has_quiet_key => reservation,
        }
    }

    /// Returns the pool, with its current capacity.
    pub fn refresh_pool(&self) -> &Arc<MemoryPool> {
        self.record_bytes(0);
        &self.pool
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn capacity_follows_the_recorded_rate_and_returns_to_its_minimum() {
    let pool = ThroughputPool::new(1000);
    for _ in 0..1000 {
        tokio::time::advance(THROUGHPUT_TIME_CONSTANT / 100).await;
        pool.record_bytes(50);
    }
    assert!((4900..5100).contains(&pool.refresh_pool().get_free_bytes()));
    tokio::time::advance(2 * THROUGHPUT_TIME_CONSTANT).await;
    assert_eq!(pool.refresh_pool().get_free_bytes(), 1000);
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn quiet_keys_pass_a_full_pool_only_up_to_their_part() {
    use futures::FutureExt;

    let pool = ThroughputPool::new(6400);
    let reserve_all = |has_quiet_key| {
        let reserve = || pool.wait_for_bytes(100, has_quiet_key).now_or_never();
        Vec::from_iter(std::iter::from_fn(reserve).take(20))
    };
    let _others = pool.wait_for_bytes(6400, false).await;
    assert_eq!((reserve_all(false).len(), reserve_all(true).len()), (0, 8));
}
