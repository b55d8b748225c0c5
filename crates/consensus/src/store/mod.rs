//! The ordered key-value store under all state machines of a node. Every call may block.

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
}
