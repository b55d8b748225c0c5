//! Cuts a request body into chunks, within the memory budget.
//!
//! A chunk is reserved only once its first bytes have arrived, and a slow client keeps its
//! reservation only while other clients have memory left.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use groupstore_index::get_shard_group_id;
use groupstore_runtime::observe_stage;
use groupstore_types::ShardId;
use tokio::time::{Instant, timeout_at};

use super::deadline::{extend_deadline, restart_timeout};
use super::memory::{MAX_SHORT_BODY_SIZE, MAX_UNRESERVED_LENGTH, MemoryPool, Reservation};
use super::{ObjectStore, ReadBody, get_deadline, read_body};
use crate::GatewayError;

/// The part of a request's timeout that may be spent waiting for memory.
const RESERVATION_TIMEOUT: Duration = Duration::from_millis(1000);
/// The part that receiving a short body may use while a quarter of its pool is reserved. The gateway
/// may then be the one that is behind, which it cannot tell from a slow client.
const MAX_DEDUCTED_RECEIVE_DURATION: Duration = Duration::from_millis(700);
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

pub struct ChunkReader<'a, B> {
    body: &'a mut B,
    pool: &'a MemoryPool,
    store: &'a ObjectStore,
    shard_id: ShardId,
    size: u64,
    unread_size: u64,
}

impl<'a, B: ReadBody<Error: From<GatewayError>>> ChunkReader<'a, B> {
    pub fn new(body: &'a mut B, size: u64, store: &'a ObjectStore, shard_id: ShardId) -> Self {
        Self {
            body,
            pool: store.upload_memory.select_pool(size),
            store,
            shard_id,
            size,
            unread_size: size,
        }
    }

    /// Runs on the head, and again on the first bytes: any number of bodies can be on their way.
    pub fn check_admission(&self) -> Result<(), GatewayError> {
        let length = self.get_next_chunk_length();
        let has_memory = self.pool.can_reserve(length)
            || self.pool.can_queue(length) && !self.store.admission.is_cluster_busy();
        let is_admitted = has_memory
            && !self.store.admission.should_refuse(|| self.shard_id)
            && !self.store.index.groups().is_overloaded(get_shard_group_id(self.shard_id));
        is_admitted.then_some(()).ok_or(GatewayError::Overloaded)
    }

    fn get_next_chunk_length(&self) -> usize {
        self.unread_size.min(self.store.chunk_length.into()) as usize
    }

    /// Returns the next chunk and the deadline for storing it. The last chunk is returned only
    /// after the end of the body, where its signature and checksums are verified.
    pub async fn read_chunk(&mut self) -> Result<(Bytes, Instant), B::Error> {
        if self.unread_size < self.size {
            restart_timeout();
        }
        let (start, length) = (Instant::now(), self.get_next_chunk_length());
        let unreserved_length = length.min(MAX_UNRESERVED_LENGTH);
        let mut data = Vec::with_capacity(unreserved_length);
        while data.len() < unreserved_length {
            self.extend_buffer(&mut data, unreserved_length).await?;
        }
        if self.unread_size == self.size {
            self.check_admission()?;
        }
        let reservation_timeout = RESERVATION_TIMEOUT.min(get_deadline() - start);
        let (reservation, mut deducted_duration) = match data.len() < length {
            true => self.read_reserved(&mut data, length, reservation_timeout).await?,
            false => Default::default(),
        };

        self.unread_size -= length as u64;
        if self.unread_size == 0 {
            let excess_length = read_body(self.body, &mut Vec::new(), 1).await?;
            assert_eq!(excess_length, 0, "a body longer than size={} must fail", self.size);
        }
        observe_stage!("gateway_receive", start);
        if self.size <= MAX_SHORT_BODY_SIZE && !self.pool.is_nearly_empty() {
            deducted_duration =
                deducted_duration.max(start.elapsed().min(MAX_DEDUCTED_RECEIVE_DURATION));
        }
        if B::IS_FROM_CLIENT {
            extend_deadline(start.elapsed() - deducted_duration);
        }
        Ok((reservation.attach_to(data.into()), get_deadline()))
    }

    /// Extends `data` to `length` bytes. Returns their reservation and how long it took to get.
    async fn read_reserved(
        &mut self,
        data: &mut Vec<u8>,
        length: usize,
        timeout: Duration,
    ) -> Result<(Reservation, Duration), B::Error> {
        let wait_start = Instant::now();
        let reservation = self.pool.reserve_bytes(length, wait_start + timeout).await?;
        let (wait_duration, mut monitor) = (wait_start.elapsed(), ProgressMonitor::new(self.pool));
        data.reserve_exact(length - data.len());
        while data.len() < length {
            monitor.wait_for_read(data.len(), self.extend_buffer(data, length)).await??;
        }
        Ok((reservation, wait_duration))
    }

    async fn extend_buffer(&mut self, data: &mut Vec<u8>, limit: usize) -> Result<(), B::Error> {
        let read_length = read_body(self.body, data, limit - data.len()).await?;
        assert_ne!(read_length, 0, "a body shorter than size={} must fail", self.size);
        Ok(())
    }
}
