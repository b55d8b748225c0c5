//! The ordered key-value store under all state machines of a node. Calls may block.

mod memory;
mod rocks;

use std::io;
use std::sync::Arc;

pub use memory::MemoryStore;
pub use rocks::RocksStore;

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

/// After a crash, a store holds a prefix of its writes that includes every flushed one.
pub trait Store: StoreReader {
    /// Applies `mutations` in order and atomically.
    fn write(&self, mutations: Vec<Mutation>) -> io::Result<()>;

    /// Makes all earlier writes durable.
    fn flush(&self) -> io::Result<()>;

    fn create_snapshot(&self) -> Arc<dyn StoreReader>;

    /// Its scans, and its lookups that need the disk, fail with [`io::ErrorKind::WouldBlock`].
    fn create_nonblocking_snapshot(&self) -> Box<dyn StoreReader + '_>;
}

/// A reader that can only look rows up.
struct PointReader<F>(F);

impl<F: Fn(&[u8]) -> io::Result<Option<Vec<u8>>> + Send + Sync> StoreReader for PointReader<F> {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.0(key)
    }

    fn scan(&self, _start: &[u8], _end: &[u8], _visit: &mut RowVisitor) -> io::Result<()> {
        Err(io::ErrorKind::WouldBlock.into())
    }
}
