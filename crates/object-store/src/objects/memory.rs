//! Bounds the memory that bodies occupy.
//!
//! Invariant: a reservation is owned by the bytes that it pays for, so it lasts exactly as long as
//! any queue, batch or socket references them. Uploads and downloads, short and long, have separate
//! pools, so that none can starve another.

use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};

use crate::GatewayError;

/// A connection holds this much without a reservation. The connection limit bounds the total.
pub const MAX_UNRESERVED_LENGTH: usize = 8 << 10;
pub const MAX_SHORT_BODY_SIZE: u64 = 1 << 20;
/// The bytes that may wait for a pool, as a multiple of its capacity.
const QUEUE_CAPACITY_FACTOR: usize = 4;

pub struct MemoryPool {
    capacity: usize,
    free_bytes: Arc<Semaphore>,
    free_queue_bytes: Semaphore,
}

impl MemoryPool {
    pub fn new(capacity: usize) -> Self {
        let free_queue_bytes = Semaphore::new(capacity * QUEUE_CAPACITY_FACTOR);
        Self { capacity, free_bytes: Arc::new(Semaphore::new(capacity)), free_queue_bytes }
    }

    pub fn capacity(&self) -> usize {
        self.capacity
    }

    /// Whether slow clients must give up their reservations.
    pub fn is_nearly_full(&self) -> bool {
        self.free_bytes.available_permits() < self.capacity / 4
    }

    pub fn is_nearly_empty(&self) -> bool {
        self.free_bytes.available_permits() > self.capacity / 4 * 3
    }

    pub fn can_reserve(&self, length: usize) -> bool {
        length <= self.free_bytes.available_permits().max(MAX_UNRESERVED_LENGTH)
    }

    pub fn can_queue(&self, length: usize) -> bool {
        self.free_queue_bytes.available_permits() >= length
    }

    pub fn try_reserve_bytes(&self, length: usize) -> Result<Reservation, GatewayError> {
        let permit = self.free_bytes.clone().try_acquire_many_owned(length as u32);
        Ok(Reservation(Some(permit.map_err(|_| GatewayError::Overloaded)?)))
    }

    /// Waits in arrival order, unless the queue is full.
    pub async fn reserve_bytes(
        &self,
        length: usize,
        deadline: Instant,
    ) -> Result<Reservation, GatewayError> {
        if length <= MAX_UNRESERVED_LENGTH {
            return Ok(Reservation(None));
        }
        let length = length.min(self.capacity) as u32;
        if let Ok(reservation) = self.try_reserve_bytes(length as usize) {
            return Ok(reservation);
        }
        let _queued =
            self.free_queue_bytes.try_acquire_many(length).map_err(|_| GatewayError::Overloaded)?;
        match timeout_at(deadline, self.free_bytes.clone().acquire_many_owned(length)).await {
            Ok(Ok(permit)) => Ok(Reservation(Some(permit))),
            _ => Err(GatewayError::Overloaded),
        }
    }
}

/// The pools of one direction of transfer.
pub struct MemoryPools {
    short_bodies: MemoryPool,
    long_bodies: MemoryPool,
}

impl MemoryPools {
    pub fn new(short_body_capacity: usize, long_body_capacity: usize) -> Self {
        Self {
            short_bodies: MemoryPool::new(short_body_capacity),
            long_bodies: MemoryPool::new(long_body_capacity),
        }
    }

    pub fn select_pool(&self, body_size: u64) -> &MemoryPool {
        if body_size <= MAX_SHORT_BODY_SIZE { &self.short_bodies } else { &self.long_bodies }
    }
}

/// Returns a function for the capacity of a cache that borrows half of the unreserved memory of
/// `pools`, up to `max_bytes`.
pub fn lend_free_memory(
    pools: [&MemoryPools; 2],
    max_bytes: usize,
) -> impl Fn() -> usize + Send + Sync + use<> {
    let pools = pools.iter().flat_map(|pools| [&pools.short_bodies, &pools.long_bodies]);
    let free_bytes: Vec<_> = pools.map(|pool| pool.free_bytes.clone()).collect();
    move || max_bytes.min(free_bytes.iter().map(|free| free.available_permits() / 2).sum())
}

#[derive(Default)]
pub struct Reservation(Option<OwnedSemaphorePermit>);

impl Reservation {
    /// Releases the reservation when the last clone or slice of the result is dropped.
    pub fn attach_to(self, bytes: Bytes) -> Bytes {
        match self.0 {
            Some(permit) => Bytes::from_owner(ReservedBytes { bytes, _permit: permit }),
            None => bytes,
        }
    }
}

struct ReservedBytes {
    bytes: Bytes,
    _permit: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for ReservedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
