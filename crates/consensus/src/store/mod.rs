//! The ordered key-value store under all state machines of a node. Calls may block.

mod memory;
pub mod passes;
mod rocks;
mod space;

use std::io;
use std::sync::Arc;

pub use memory::MemoryStore;
pub use rocks::RocksStore;
pub(crate) use rocks::is_device_error;
pub use space::{SpaceLevel, compute_space_reserve};

pub enum Mutation {
    Put(Vec<u8>, Vec<u8>),
    Delete(Vec<u8>),
    DeleteRange(std::ops::Range<Vec<u8>>),
}

/// What a scan does after visiting a row.
pub enum ScanStep {
    Next,
    /// Continues at the first row whose key is at least this one.
    Seek(Vec<u8>),
    Stop,
}

pub type RowVisitor<'a> = dyn FnMut(&[u8], &[u8]) -> io::Result<ScanStep> + 'a;

pub trait StoreReader: Send + Sync {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>>;

    /// Visits the rows in `start..end` in key order.
    fn scan(&self, start: &[u8], end: &[u8], visit: &mut RowVisitor) -> io::Result<()>;
}

/// Bounds the work that a query's reads may do.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ReadLimit {
    /// Like `Short`. A read that needs the disk, or follows many others, fails with
    /// [`io::ErrorKind::WouldBlock`].
    NonBlocking,
    /// A scan that visits or skips many rows fails with [`io::ErrorKind::QuotaExceeded`].
    Short,
    /// A scan that skips a million deleted rows fails with [`io::ErrorKind::TimedOut`].
    Long,
}

/// Background work on a whole store.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StoreTask {
    /// Reads every stored byte. Damage is a [`CorruptionError`](crate::CorruptionError).
    Verify,
    /// Removes from all files every row that was deleted or overwritten before the task began.
    Erase,
    /// Drops the deleted rows that slow scans or fill the disk. Usually has no steps.
    Compact,
}

/// A part of a [`StoreTask`]. The caller pauses between steps.
pub struct TaskStep {
    pub byte_count: u64,
    /// Blocks. After [`io::ErrorKind::WouldBlock`] it must be called again.
    pub run: Arc<dyn Fn() -> io::Result<()> + Send + Sync>,
}

impl TaskStep {
    fn new(byte_count: u64, run: impl Fn() -> io::Result<()> + Send + Sync + 'static) -> Self {
        Self { byte_count, run: Arc::new(run) }
    }
}

/// After a crash, a store holds a prefix of its writes that includes every flushed one.
pub trait Store: StoreReader {
    /// Applies `mutations` in order and atomically. Waits while the disk is full.
    fn write(&self, mutations: Vec<Mutation>) -> io::Result<()>;

    /// Makes all earlier writes durable. Waits while the disk is full.
    fn flush(&self) -> io::Result<()>;

    fn create_snapshot(&self) -> Arc<dyn StoreReader>;

    fn create_query_snapshot(&self, limit: ReadLimit) -> Box<dyn StoreReader + '_>;

    /// The steps must run in order.
    fn plan_task(&self, task: StoreTask) -> io::Result<Vec<TaskStep>>;
}
