//! Shares a fixed amount of memory among a node's groups.
//!
//! Invariant: a group takes no more than the pool has free. So `n` backlogged groups hold
//! `1 / (n + 1)` of the pool each, and as much remains for the others.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// A longer backlog would only expire.
const MAX_REPLICA_BYTES: usize = 8 << 20;

pub struct MemoryPool {
    capacity_bytes: usize,
    used_bytes: AtomicUsize,
}

impl MemoryPool {
    pub fn new(capacity_bytes: usize) -> Arc<Self> {
        Arc::new(Self { capacity_bytes, used_bytes: AtomicUsize::new(0) })
    }

    pub fn create_quota(self: &Arc<Self>) -> Arc<ReplicaQuota> {
        Arc::new(ReplicaQuota { pool: self.clone(), used_bytes: AtomicUsize::new(0) })
    }

    pub fn capacity_bytes(&self) -> usize {
        self.capacity_bytes
    }
}

/// One group's part of a pool.
pub struct ReplicaQuota {
    pool: Arc<MemoryPool>,
    used_bytes: AtomicUsize,
}

impl ReplicaQuota {
    /// Concurrent callers can each pass the check, and exceed the limit by one reservation. An
    /// empty pool also admits one that exceeds its capacity, whose retries could never succeed.
    pub fn try_reserve(self: &Arc<Self>, byte_count: usize) -> Option<Reservation> {
        let fits_alone = self.pool.used_bytes.load(Relaxed) == 0 && byte_count <= MAX_REPLICA_BYTES;
        (fits_alone || self.has_capacity(byte_count)).then(|| self.reserve(byte_count))
    }

    /// For memory that cannot be refused.
    pub fn reserve(self: &Arc<Self>, byte_count: usize) -> Reservation {
        let mut reservation = Reservation { quota: self.clone(), byte_count: 0 };
        reservation.resize(byte_count);
        reservation
    }

    fn has_capacity(&self, byte_count: usize) -> bool {
        let free_bytes =
            self.pool.capacity_bytes.saturating_sub(self.pool.used_bytes.load(Relaxed));
        self.used_bytes.load(Relaxed) + byte_count <= free_bytes.min(MAX_REPLICA_BYTES)
    }
}

/// Returns its bytes when it is dropped.
pub struct Reservation {
    quota: Arc<ReplicaQuota>,
    byte_count: usize,
}

impl Reservation {
    /// Ignores the limit.
    pub fn resize(&mut self, byte_count: usize) {
        let old_byte_count = std::mem::replace(&mut self.byte_count, byte_count);
        for counter in [&self.quota.used_bytes, &self.quota.pool.used_bytes] {
            let used_bytes = counter.fetch_add(byte_count.wrapping_sub(old_byte_count), Relaxed);
            assert!(
                used_bytes >= old_byte_count,
                "used_bytes={used_bytes} lacks a reservation of byte_count={old_byte_count}"
            );
        }
    }

    /// Whether the group would be within its limit if this reservation had `byte_count` bytes.
    pub fn can_hold(&self, byte_count: usize) -> bool {
        self.quota.has_capacity(byte_count.saturating_sub(self.byte_count))
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.resize(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn call_that_exceeds_the_pool_is_admitted_alone() {
        let quota = MemoryPool::new(1000).create_quota();
        let reservation = quota.try_reserve(2000).unwrap();
        assert!(quota.try_reserve(1).is_none());
        drop(reservation);
        assert!(quota.try_reserve(2000).is_some());
    }

    #[test]
    fn backlogged_groups_stay_within_the_pool_and_leave_capacity_for_another() {
        const CALL_BYTES: usize = 500;
        let pool = MemoryPool::new(4 << 20);
        let quotas: Vec<_> = (0..255).map(|_| pool.create_quota()).collect();
        let offers = quotas.iter().cycle().take(100_000);
        let backlog: Vec<_> = offers.filter_map(|quota| quota.try_reserve(CALL_BYTES)).collect();
        assert!((3 << 20..4 << 20).contains(&(backlog.len() * CALL_BYTES)));
        assert!(pool.create_quota().try_reserve(CALL_BYTES).is_some());
        assert!(quotas[0].try_reserve(CALL_BYTES).is_none());
        drop(backlog);
        assert!(quotas[0].try_reserve(4 << 20).is_some());
    }
}
