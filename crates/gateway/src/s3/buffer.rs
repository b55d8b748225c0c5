//! Bodies that must be in memory as a whole: a form's file and XML documents.
//!
//! Invariant: memory is reserved from the gateway's budget as the bytes arrive. A body never waits
//! for memory, because it already holds some, and long bodies leave a quarter of the pool free.

use bytes::Bytes;

use crate::GatewayError;
use crate::objects::{MAX_SHORT_BODY_SIZE, MAX_UNRESERVED_LENGTH, MemoryPool, Reservation};

const BLOCK_LENGTH: usize = 32 << 10;

pub struct BodyBuffer<'a> {
    pool: &'a MemoryPool,
    copy_count: usize,
    blocks: Vec<(Vec<u8>, Reservation)>,
    pub size: u64,
}

impl<'a> BodyBuffer<'a> {
    /// Reserves for `copy_count` copies of each byte, to cover those that the consumer makes.
    pub fn new(pool: &'a MemoryPool, copy_count: usize) -> Self {
        let first_block = Vec::with_capacity(MAX_UNRESERVED_LENGTH / copy_count);
        Self { pool, copy_count, blocks: vec![(first_block, Reservation::default())], size: 0 }
    }

    /// The size that fits when the pool has no other user.
    pub fn get_max_size(&self) -> u64 {
        (self.pool.capacity() / 4 * 3 / self.copy_count) as u64
    }

    pub fn append_bytes(&mut self, mut bytes: &[u8]) -> Result<(), GatewayError> {
        self.size += bytes.len() as u64;
        loop {
            let (block, _) = self.blocks.last_mut().expect("there is always a block");
            let (head, tail) = bytes.split_at(bytes.len().min(block.capacity() - block.len()));
            block.extend_from_slice(head);
            if tail.is_empty() {
                return Ok(());
            }
            if self.size > MAX_SHORT_BODY_SIZE && self.pool.is_nearly_full() {
                return Err(GatewayError::Overloaded);
            }
            let reservation = self.pool.try_reserve_bytes(BLOCK_LENGTH * self.copy_count)?;
            self.blocks.push((Vec::with_capacity(BLOCK_LENGTH), reservation));
            bytes = tail;
        }
    }

    /// Each block releases its memory when it is dropped.
    pub fn into_blocks(self) -> Vec<Bytes> {
        let blocks = self.blocks.into_iter();
        blocks.map(|(block, reservation)| reservation.attach_to(block.into())).collect()
    }
}
