//! Bodies that must be in memory as a whole: a form's file and XML documents.
//!
//! Invariant: memory is reserved from the gateway's budget as the bytes arrive. A body never waits
//! for memory, because it already holds some, and long bodies leave a quarter of the pool free.
//! A slow sender loses its memory once the pool is nearly full.

use bytes::Bytes;

use groupstore_object_store::GatewayError;
use groupstore_object_store::objects::{
    MAX_SHORT_BODY_SIZE, MAX_UNRESERVED_LENGTH, MemoryPool, ProgressMonitor, ReadBody, Reservation,
    exclude_from_timeout, read_body,
};

const BLOCK_LENGTH: usize = 32 << 10;

/// Returns `None` at the end of `body`.
pub async fn read_block<B: ReadBody>(body: &mut B) -> Result<Option<Bytes>, B::Error> {
    let mut block = Vec::new();
    let length = read_body(body, &mut block, MAX_UNRESERVED_LENGTH).await?;
    Ok((length > 0).then(|| block.into()))
}

pub struct BodyBuffer<'a> {
    pool: &'a MemoryPool,
    monitor: ProgressMonitor<'a>,
    copy_count: usize,
    blocks: Vec<(Vec<u8>, Reservation)>,
    pub size: u64,
}

impl<'a> BodyBuffer<'a> {
    /// Reserves for `copy_count` copies of each byte, to cover those that the consumer makes.
    pub fn new(pool: &'a MemoryPool, copy_count: usize) -> Self {
        let first_block = Vec::with_capacity(MAX_UNRESERVED_LENGTH / copy_count);
        let blocks = vec![(first_block, Reservation::default())];
        Self { pool, monitor: ProgressMonitor::new(pool), copy_count, blocks, size: 0 }
    }

    /// The size that fits when the pool has no other user.
    pub fn get_max_size(&self) -> u64 {
        (self.pool.capacity() / 4 * 3 / self.copy_count) as u64
    }

    /// Appends the result of `read`, and returns false if it is the end of the body.
    pub async fn append_block<E: From<GatewayError>>(
        &mut self,
        read: impl Future<Output = Result<Option<Bytes>, E>>,
    ) -> Result<bool, E> {
        let (read, has_reservation) = (exclude_from_timeout(read), self.blocks.len() > 1);
        let block = match has_reservation {
            true => self.monitor.wait_for_read(self.size as usize, read).await??,
            false => read.await.inspect(|_| self.monitor = ProgressMonitor::new(self.pool))?,
        };
        block.iter().try_for_each(|block| self.append_bytes(block))?;
        Ok(block.is_some())
    }

    fn append_bytes(&mut self, mut bytes: &[u8]) -> Result<(), GatewayError> {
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
