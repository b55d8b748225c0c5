//! The names that the gateway's previous handlers use. New code imports from the crate's root.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::BoxStream;
use groupstore_index::rows::{Content, ObjectValue};
use groupstore_types::ObjectKey;
pub use groupstore_types::{ReadBody, StreamReader, read_body};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::{DownloadRequest, GatewayError};
pub use crate::{
    ObjectStore, StoreOptions, exclude_from_timeout, get_deadline, share_timeout,
    share_timeout_since,
};

pub const MAX_UNRESERVED_LENGTH: usize = 8 << 10;
pub const MAX_SHORT_BODY_SIZE: u64 = 1 << 20;

impl ObjectStore {
    pub fn should_refuse_put(&self, _: impl FnOnce() -> String) -> bool {
        false
    }

    pub async fn hold_refusal(&self, end: Instant) {
        sleep_until(end).await;
    }

    pub fn should_evict_download(&self, _: u64) -> bool {
        false
    }

    pub async fn read_content(
        self: &Arc<Self>,
        object: ObjectKey,
        content: Content,
        range: std::ops::Range<u64>,
        _: Instant,
    ) -> Result<BoxStream<'static, Result<Bytes, GatewayError>>, GatewayError> {
        let value = ObjectValue { content, ..ObjectValue::default() };
        self.open_download(DownloadRequest::new(object, value, range)).await
    }
}

pub struct MemoryPool {
    capacity: usize,
    free_bytes: Arc<Semaphore>,
}

impl MemoryPool {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, free_bytes: Arc::new(Semaphore::new(capacity)) }
    }

    pub fn capacity(&self) -> usize {
        self.capacity
    }

    pub fn is_nearly_full(&self) -> bool {
        self.free_bytes.available_permits() < self.capacity / 4
    }

    pub fn try_reserve_bytes(&self, length: usize) -> Result<Reservation, GatewayError> {
        let permit = self.free_bytes.clone().try_acquire_many_owned(length as u32);
        Ok(Reservation(Some(permit.map_err(|_| GatewayError::Overloaded)?)))
    }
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

/// A client is slow if it sends fewer bytes than this per [`PROGRESS_INTERVAL`].
const MIN_PROGRESS_LENGTH: usize = 128 << 10;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);

/// Detects a slow client that holds memory which others need.
pub struct ProgressMonitor<'a> {
    pool: &'a MemoryPool,
    interval_end: Instant,
    interval_start_length: usize,
}

impl<'a> ProgressMonitor<'a> {
    pub fn new(pool: &'a MemoryPool) -> Self {
        Self { pool, interval_end: Instant::now() + PROGRESS_INTERVAL, interval_start_length: 0 }
    }

    /// Waits for `read`, which follows the first `received_length` bytes.
    pub async fn wait_for_read<F: Future>(
        &mut self,
        received_length: usize,
        read: F,
    ) -> Result<F::Output, GatewayError> {
        let mut read = pin!(read);
        loop {
            if let Ok(output) = timeout_at(self.interval_end, &mut read).await {
                return Ok(output);
            }
            let is_slow = received_length < self.interval_start_length + MIN_PROGRESS_LENGTH;
            if is_slow && self.pool.is_nearly_full() {
                return Err(GatewayError::Overloaded);
            }
            *self = Self { interval_start_length: received_length, ..Self::new(self.pool) };
        }
    }
}
