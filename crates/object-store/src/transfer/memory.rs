//! Bounds the memory that bodies occupy.
//!
//! Invariant: a reservation is owned by the bytes that it pays for, so it lasts exactly as long as
//! any queue, batch or socket references them. Uploads, downloads, documents and batches have separate pools,
//! so that none can starve another.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use bytes::Bytes;
use tokio::sync::{Mutex, Notify};
use tokio::time::{Instant, timeout_at};

use super::backlog::UploadBacklog;
use super::forecast::UploadForecasts;
use super::key_memory::KeyMemory;
use super::throughput::ThroughputPool;
use crate::RefusalReason;
use crate::thresholds::{
    BATCH_POOL_SIXTEENTHS, DOCUMENT_POOL_SIXTEENTHS, DOWNLOAD_POOL_SIXTEENTHS, FORECAST_SIXTEENTHS,
    MAX_CACHE_SIXTEENTHS, MIN_WRITE_WINDOW_LENGTH, NEW_TRANSFER_SIXTEENTHS,
    RUNNING_TRANSFER_SIXTEENTHS, UPLOAD_POOL_SIXTEENTHS,
};

pub struct BodyMemory {
    pub uploads: Arc<MemoryPool>,
    pub upload_backlog: UploadBacklog,
    pub upload_forecasts: UploadForecasts,
    /// Counts the chunks of several slots that are on their way to the disks.
    pub write_window: ThroughputPool,
    pub downloads: Arc<MemoryPool>,
    /// For what is held as a whole: parsed bodies, long heads and responses.
    pub documents: Arc<MemoryPool>,
    pub document_shares: KeyMemory,
    /// For the mutations that one request runs concurrently.
    pub batches: Arc<MemoryPool>,
    max_cache_bytes: usize,
}

impl BodyMemory {
    pub fn new(total_bytes: usize) -> Self {
        let sixteenth = total_bytes / 16;
        let uploads = MemoryPool::new(UPLOAD_POOL_SIXTEENTHS * sixteenth);
        Self {
            upload_forecasts: UploadForecasts::new(uploads.get_sixteenths(FORECAST_SIXTEENTHS)),
            write_window: ThroughputPool::new(MIN_WRITE_WINDOW_LENGTH),
            uploads,
            upload_backlog: UploadBacklog::new(UPLOAD_POOL_SIXTEENTHS * sixteenth),
            downloads: MemoryPool::new(DOWNLOAD_POOL_SIXTEENTHS * sixteenth),
            documents: MemoryPool::new(DOCUMENT_POOL_SIXTEENTHS * sixteenth),
            document_shares: KeyMemory::default(),
            batches: MemoryPool::new(BATCH_POOL_SIXTEENTHS * sixteenth),
            max_cache_bytes: MAX_CACHE_SIXTEENTHS * sixteenth,
        }
    }

    /// Returns a function for the capacity of a cache that borrows half of the free memory.
    pub fn lend_free_memory(&self) -> impl Fn() -> usize + Send + Sync + use<> {
        let pools = [self.uploads.clone(), self.downloads.clone()];
        let max_bytes = self.max_cache_bytes;
        move || max_bytes.min(pools.iter().map(|pool| pool.get_free_bytes() / 2).sum())
    }
}

/// Each later stage may fill a pool further, so an earlier one cannot block it.
#[derive(Clone, Copy)]
pub enum Stage {
    New,
    Running,
    /// Work that waits for no client: the fragments of a chunk that has arrived, the commands of
    /// such a batch, or a read.
    Encoding,
}

pub struct MemoryPool {
    capacity: AtomicUsize,
    used_bytes: AtomicUsize,
    /// The part of `used_bytes` that waits for the rest of its body.
    pub partial_bytes: AtomicUsize,
    /// One per [`Stage`]. Only the holder of a lock waits for `released`, so a release wakes few.
    queues: [Mutex<()>; 3],
    waiter_count: AtomicUsize,
    released: Notify,
}

impl MemoryPool {
    pub fn new(capacity: usize) -> Arc<Self> {
        Arc::new(Self {
            capacity: capacity.into(),
            used_bytes: 0.into(),
            partial_bytes: 0.into(),
            queues: Default::default(),
            waiter_count: 0.into(),
            released: Notify::new(),
        })
    }

    /// A lower capacity affects only later reservations.
    pub fn set_capacity(&self, capacity: usize) {
        if self.capacity.swap(capacity, SeqCst) < capacity {
            self.notify_waiters();
        }
    }

    fn notify_waiters(&self) {
        if self.waiter_count.load(SeqCst) > 0 {
            self.released.notify_waiters();
        }
    }

    /// Returns `count` sixteenths of the capacity.
    pub fn get_sixteenths(&self, count: usize) -> usize {
        self.capacity.load(SeqCst) / 16 * count
    }

    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes.load(Relaxed)
    }

    pub fn get_free_bytes(&self) -> usize {
        self.capacity.load(Relaxed).saturating_sub(self.get_used_bytes())
    }

    /// Reserves `length` bytes that are about to replace others, even beyond the capacity.
    pub fn force_reserve_bytes(self: &Arc<Self>, length: usize) -> Reservation {
        self.used_bytes.fetch_add(length, SeqCst);
        Reservation { pool: self.clone(), length }
    }

    fn take_bytes(self: &Arc<Self>, length: usize, max_used_bytes: usize) -> Option<Reservation> {
        let add_length = |used| Some(used + length).filter(|used| *used <= max_used_bytes);
        self.used_bytes.fetch_update(SeqCst, SeqCst, add_length).ok()?;
        Some(Reservation { pool: self.clone(), length })
    }

    fn get_max_used_bytes(&self, stage: Stage) -> usize {
        self.get_sixteenths(match stage {
            Stage::New => NEW_TRANSFER_SIXTEENTHS,
            Stage::Running => RUNNING_TRANSFER_SIXTEENTHS,
            Stage::Encoding => 16,
        })
    }

    pub fn try_reserve_bytes(self: &Arc<Self>, length: usize, stage: Stage) -> Option<Reservation> {
        let has_waiters =
            self.waiter_count.load(SeqCst) > 0 && self.queues[stage as usize].try_lock().is_err();
        if has_waiters { None } else { self.take_bytes(length, self.get_max_used_bytes(stage)) }
    }

    /// Like [`Self::wait_for_bytes`], but fails at `deadline`.
    pub async fn reserve_bytes(
        self: &Arc<Self>,
        length: usize,
        stage: Stage,
        deadline: Instant,
    ) -> Result<Reservation, RefusalReason> {
        if let Some(reservation) = self.try_reserve_bytes(length, stage) {
            return Ok(reservation);
        }
        let wait = Box::pin(self.wait_for_bytes(length, stage));
        timeout_at(deadline, wait).await.map_err(|_| RefusalReason::OutOfMemory)
    }

    /// Waits in arrival order. A length beyond the distance between two stages may exceed its
    /// stage's level by the difference, because it could otherwise wait forever in a small pool.
    pub async fn wait_for_bytes(self: &Arc<Self>, length: usize, stage: Stage) -> Reservation {
        let _waiter = Waiter::new(&self.waiter_count);
        let _turn = self.queues[stage as usize].lock().await;
        loop {
            let released = pin!(self.released.notified());
            let distance =
                self.get_sixteenths(RUNNING_TRANSFER_SIXTEENTHS - NEW_TRANSFER_SIXTEENTHS);
            let max_used_bytes = self.get_max_used_bytes(stage) + length.saturating_sub(distance);
            match self.take_bytes(length, max_used_bytes) {
                Some(reservation) => return reservation,
                None => released.await,
            }
        }
    }
}

struct Waiter<'a>(&'a AtomicUsize);

impl<'a> Waiter<'a> {
    fn new(count: &'a AtomicUsize) -> Self {
        count.fetch_add(1, SeqCst);
        Self(count)
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, SeqCst);
    }
}

pub struct Reservation {
    pool: Arc<MemoryPool>,
    length: usize,
}

impl Reservation {
    pub fn get_length(&self) -> usize {
        self.length
    }

    /// Releases the bytes beyond `length`.
    pub fn shrink_to(&mut self, length: usize) {
        let Some(excess @ 1..) = self.length.checked_sub(length) else { return };
        self.length = length;
        self.pool.used_bytes.fetch_sub(excess, SeqCst);
        self.pool.notify_waiters();
    }

    /// Sets the length, even beyond the pool's capacity.
    pub fn force_resize(&mut self, length: usize) {
        if length > self.length {
            self.pool.used_bytes.fetch_add(length - self.length, SeqCst);
            self.length = length;
        }
        self.shrink_to(length);
    }

    /// Releases the reservation when the last clone or slice of the result is dropped.
    pub fn attach_to(self, bytes: impl AsRef<[u8]> + Send + 'static) -> Bytes {
        Bytes::from_owner(ReservedBytes { bytes, _reservation: self })
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

struct ReservedBytes<T> {
    bytes: T,
    _reservation: Reservation,
}

impl<T: AsRef<[u8]>> AsRef<[u8]> for ReservedBytes<T> {
    fn as_ref(&self) -> &[u8] {
        self.bytes.as_ref()
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn full_stage_waits_for_a_release_and_blocks_no_later_stage() {
    let pool = MemoryPool::new(1600);
    let timeout = std::time::Duration::from_secs(1);
    let reserve = |length, stage| pool.reserve_bytes(length, stage, Instant::now() + timeout);
    let bytes = reserve(1100, Stage::New).await.unwrap().attach_to([0; 8]).slice(..1);
    assert_eq!(reserve(1, Stage::New).await.err(), Some(RefusalReason::OutOfMemory));
    let (waiter, ()) = tokio::join!(reserve(100, Stage::New), async {
        let later_stages =
            [reserve(200, Stage::Running).await, reserve(300, Stage::Encoding).await];
        assert!(later_stages.iter().all(Result::is_ok) && pool.get_free_bytes() == 0);
        drop(bytes);
    });
    assert_eq!((waiter.is_ok(), pool.get_used_bytes()), (true, 100));
}
