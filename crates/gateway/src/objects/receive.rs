//! Cuts a request body into chunks, within the memory budget.
//!
//! A chunk is reserved only once its first bytes have arrived, and a slow client keeps its
//! reservation only while other clients have memory left.

use std::pin::Pin;
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures::{Stream, TryStreamExt};
use groupstore_runtime::observe_stage;
use tokio::time::{Instant, timeout};

use super::deadline::renew_timeout;
use super::memory::{MAX_SHORT_BODY_SIZE, MAX_UNRESERVED_LENGTH, MemoryPool};
use super::{ObjectStore, start_deadline};
use crate::GatewayError;

/// The part of a request's timeout that may be spent waiting for memory.
const RESERVATION_TIMEOUT: Duration = Duration::from_millis(1200);
/// The part that receiving a short body may use while a quarter of its pool is reserved. The gateway
/// may then be the one that is behind, which it cannot tell from a slow client.
const MAX_DEDUCTED_RECEIVE_DURATION: Duration = Duration::from_millis(800);
/// A client is slow if it sends fewer bytes than this per [`PROGRESS_INTERVAL`].
const MIN_PROGRESS_LENGTH: usize = 128 << 10;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);

pub struct ChunkReader<'a, S> {
    body: Pin<&'a mut S>,
    pool: &'a MemoryPool,
    store: &'a ObjectStore,
    size: u64,
    unread_size: u64,
    remainder: Bytes,
}

impl<'a, E: From<GatewayError>, S: Stream<Item = Result<Bytes, E>>> ChunkReader<'a, S> {
    pub fn new(body: Pin<&'a mut S>, size: u64, store: &'a ObjectStore) -> Self {
        let pool = store.upload_memory.select_pool(size);
        Self { body, pool, store, size, unread_size: size, remainder: Bytes::new() }
    }

    /// Fails if the next chunk would wait for memory and should not.
    pub fn check_memory(&self) -> Result<(), GatewayError> {
        let length = self.get_next_chunk_length();
        let is_admitted = self.pool.can_reserve(length)
            || self.pool.can_queue(length) && !self.store.admission.is_cluster_busy();
        is_admitted.then_some(()).ok_or(GatewayError::Overloaded)
    }

    fn get_next_chunk_length(&self) -> usize {
        self.unread_size.min(self.store.chunk_length.into()) as usize
    }

    /// Returns the next chunk and the deadline for storing it. The last chunk is returned only
    /// after the end of the body, where its signature and checksums are verified.
    pub async fn read_chunk(&mut self) -> Result<(Bytes, Instant), E> {
        let (start, length) = (Instant::now(), self.get_next_chunk_length());
        let unreserved_length = length.min(MAX_UNRESERVED_LENGTH);
        let mut data = Vec::with_capacity(unreserved_length);
        self.fill_buffer(&mut data, unreserved_length).await?;

        if self.unread_size == self.size {
            self.check_memory()?;
        }
        let wait_start = Instant::now();
        let reservation = self.pool.reserve_bytes(length, wait_start + RESERVATION_TIMEOUT).await?;
        let mut deducted_duration = wait_start.elapsed();
        data.reserve_exact(length - data.len());
        while data.len() < length {
            let min_expected_length = length.min(data.len() + MIN_PROGRESS_LENGTH);
            timeout(PROGRESS_INTERVAL, self.fill_buffer(&mut data, length))
                .await
                .unwrap_or(Ok(()))?;
            if data.len() < min_expected_length && self.pool.is_nearly_full() {
                return Err(GatewayError::Overloaded.into());
            }
        }

        self.unread_size -= length as u64;
        while self.unread_size == 0 && self.body.try_next().await?.is_some() {}
        observe_stage!("gateway_receive", start);
        if self.size <= MAX_SHORT_BODY_SIZE && !self.pool.is_nearly_empty() {
            deducted_duration =
                deducted_duration.max(start.elapsed().min(MAX_DEDUCTED_RECEIVE_DURATION));
        }
        let deadline = start_deadline() - deducted_duration;
        if self.unread_size > 0 {
            renew_timeout();
        }
        Ok((reservation.attach_to(data.into()), deadline))
    }

    /// Extends `data` to `length` bytes. Cancellation loses nothing.
    async fn fill_buffer(&mut self, data: &mut Vec<u8>, length: usize) -> Result<(), E> {
        while data.len() < length {
            // Dropping each consumed buffer lets the HTTP connection reuse it.
            let mut bytes = std::mem::take(&mut self.remainder);
            if bytes.is_empty() {
                bytes = self.body.try_next().await?.expect("a short body fails");
            }
            let copied_length = bytes.len().min(length - data.len());
            data.extend_from_slice(&bytes[..copied_length]);
            if copied_length < bytes.len() {
                bytes.advance(copied_length);
                self.remainder = bytes;
            }
        }
        Ok(())
    }
}
