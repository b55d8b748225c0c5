//! The received part of a body, in blocks that are reserved as the bytes arrive.
//!
//! Blocks have few distinct lengths and are never reallocated, so the allocator can reuse each.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use groupstore_types::{ReadBody, read_body};
use smallvec::SmallVec;

use super::memory::{MemoryPool, Reservation};
use crate::RequestContext;

/// One TLS record.
pub const MIN_BLOCK_LENGTH: usize = 16 << 10;
const MAX_BLOCK_LENGTH: usize = 256 << 10;
const MAX_UNRESERVED_BLOCK_LENGTH: usize = 4 << 10;

struct Block {
    bytes: Vec<u8>,
    /// Its length is the block's capacity. `None` if the connection's allowance pays for the block.
    reservation: Option<Reservation>,
}

pub struct ReceiveBuffer<'a> {
    pool: &'a Arc<MemoryPool>,
    blocks: SmallVec<[Block; 1]>,
    length: usize,
    capacity: usize,
}

impl<'a> ReceiveBuffer<'a> {
    pub fn new(pool: &'a Arc<MemoryPool>) -> Self {
        Self { pool, blocks: SmallVec::new(), length: 0, capacity: 0 }
    }

    pub fn get_length(&self) -> usize {
        self.length
    }

    pub fn get_spare_length(&self) -> usize {
        self.capacity - self.length
    }

    /// At most a quarter of the bytes so far, within the bounds.
    pub fn choose_block_length(&self) -> usize {
        (1 << (self.length / 4).max(1).ilog2()).clamp(MIN_BLOCK_LENGTH, MAX_BLOCK_LENGTH)
    }

    /// The previous block must be full.
    pub fn add_block(&mut self, reservation: Reservation) {
        self.push_block(reservation.get_length(), Some(reservation));
    }

    /// Adds the first block of a request, of up to [`MAX_UNRESERVED_BLOCK_LENGTH`] bytes, outside the pool.
    pub fn add_unreserved_block(&mut self, length: usize) {
        self.push_block(length.min(MAX_UNRESERVED_BLOCK_LENGTH), None);
    }

    fn push_block(&mut self, length: usize, reservation: Option<Reservation>) {
        self.set_capacity(self.capacity + length);
        self.blocks.push(Block { bytes: Vec::with_capacity(length), reservation });
    }

    fn set_capacity(&mut self, capacity: usize) {
        if capacity != self.capacity {
            // The difference wraps around if it is negative.
            self.pool.partial_bytes.fetch_add(capacity.wrapping_sub(self.capacity), Relaxed);
            self.capacity = capacity;
        }
    }

    /// Reads into the spare capacity, which must not be 0. Returns 0 at the end of `body`.
    pub async fn read_more<B: ReadBody>(
        &mut self,
        context: &RequestContext,
        body: &mut B,
    ) -> Result<usize, B::Error> {
        let max_length = self.get_spare_length();
        let block = self.blocks.last_mut().expect("spare capacity implies a block");
        let length = wait_for_body(context, body, &mut block.bytes, max_length).await?;
        self.length += length;
        Ok(length)
    }

    /// Frees the spare capacity.
    pub fn shrink_to_fit(&mut self) {
        if let Some(Block { bytes, reservation }) = self.blocks.last_mut() {
            // An allocator may shrink a block without freeing any of it.
            *bytes = bytes.clone();
            reservation.iter_mut().for_each(|reservation| reservation.shrink_to(bytes.len()));
        }
        self.set_capacity(self.length);
    }

    /// Removes the first `length` bytes, and returns them in one piece that owns its reservation.
    pub fn take_prefix(&mut self, length: usize) -> Bytes {
        let mut blocks = std::mem::take(&mut self.blocks);
        let total_length = self.length;
        let is_exact = length == self.capacity;
        self.length = 0;
        self.set_capacity(0);
        if is_exact && blocks.len() == 1 {
            let Block { bytes, reservation } = blocks.remove(0);
            return match reservation {
                Some(reservation) => reservation.attach_to(bytes),
                None => bytes.into(),
            };
        }
        let mut prefix = Vec::with_capacity(length);
        let mut rest = Vec::with_capacity(total_length - length);
        for block in &blocks {
            let (head, tail) = block.bytes.split_at(block.bytes.len().min(length - prefix.len()));
            prefix.extend_from_slice(head);
            rest.extend_from_slice(tail);
        }
        if !rest.is_empty() {
            self.length = rest.len();
            self.set_capacity(rest.len());
            let reservation = Some(self.pool.force_reserve_bytes(rest.len()));
            self.blocks.push(Block { bytes: rest, reservation });
        }
        self.pool.force_reserve_bytes(length).attach_to(prefix)
    }
}

impl Drop for ReceiveBuffer<'_> {
    fn drop(&mut self) {
        self.set_capacity(0);
    }
}

/// Like [`read_body`], but a wait for the client does not count as the cluster's time.
pub async fn wait_for_body<B: ReadBody>(
    context: &RequestContext,
    body: &mut B,
    buffer: &mut Vec<u8>,
    max_length: usize,
) -> Result<usize, B::Error> {
    let read = read_body(body, buffer, max_length);
    if B::IS_FROM_CLIENT { context.exclude_from_timeout(read).await } else { read.await }
}
