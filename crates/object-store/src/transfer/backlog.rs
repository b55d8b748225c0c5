//! Counts the bytes that admitted uploads cannot receive for lack of memory.
//!
//! The gate does not see them, because an upload holds no slot while it waits for memory.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::memory::{MemoryPool, Reservation};
use crate::RequestSize;
use crate::admission::BacklogSize;
use crate::thresholds::{MAX_BURST_BACKLOG_MULTIPLE, MAX_BURST_DURATION, STANDING_BACKLOG_DIVISOR};

pub struct UploadBacklog {
    /// Has no capacity.
    counter: Arc<MemoryPool>,
    /// When `counter` last rose from 0.
    start: Mutex<Instant>,
    pool_capacity: usize,
}

impl UploadBacklog {
    pub fn new(pool_capacity: usize) -> Self {
        Self { counter: MemoryPool::new(0), start: Instant::now().into(), pool_capacity }
    }

    /// Counts `length` bytes until the result is dropped.
    pub fn add_bytes(&self, length: usize) -> Reservation {
        if self.get_bytes() == 0 {
            *self.start.lock() = Instant::now();
        }
        self.counter.force_reserve_bytes(length)
    }

    fn get_bytes(&self) -> usize {
        self.counter.get_used_bytes()
    }

    /// Returns `None` if no upload waits.
    pub fn measure_size(&self) -> Option<BacklogSize> {
        let byte_count @ 1.. = self.get_bytes() else { return None };
        Some(BacklogSize {
            slot_count: RequestSize::Bytes(byte_count).count_slots(),
            is_short: byte_count <= self.pool_capacity / STANDING_BACKLOG_DIVISOR,
            is_burst: byte_count <= MAX_BURST_BACKLOG_MULTIPLE * self.pool_capacity
                && self.start.lock().elapsed() < MAX_BURST_DURATION,
        })
    }
}
