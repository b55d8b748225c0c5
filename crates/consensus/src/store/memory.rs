//! An in-memory [`Store`] that models a crash, for tests and simulation.

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use super::{Mutation, PointReader, RowVisitor, ScanStep, Store, StoreReader};

type Rows = BTreeMap<Bytes, Bytes>;

#[derive(Default)]
pub struct MemoryStore {
    current: Mutex<Arc<Rows>>,
    flushed: Mutex<Arc<Rows>>,
}

impl MemoryStore {
    /// Returns what a restart after a crash would find.
    pub fn clone_flushed(&self) -> Self {
        let rows = self.flushed.lock().clone();
        Self { current: Mutex::new(rows.clone()), flushed: Mutex::new(rows) }
    }
}

impl StoreReader for MemoryStore {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        Ok(self.current.lock().get(key).map(|value| value.to_vec()))
    }

    fn scan(&self, start: &[u8], end: &[u8], visit: &mut RowVisitor) -> io::Result<()> {
        let rows = self.current.lock().clone();
        let seek = |key: &[u8]| rows.range::<[u8], _>((Bound::Included(key), Bound::Unbounded));
        let mut cursor = seek(start);
        while let Some((key, value)) = cursor.next().filter(|(key, _)| &key[..] < end) {
            match visit(key, value)? {
                ScanStep::Next => {}
                ScanStep::Seek(key) => cursor = seek(&key),
                ScanStep::Stop => break,
            }
        }
        Ok(())
    }
}

impl Store for MemoryStore {
    fn write(&self, mutations: Vec<Mutation>) -> io::Result<()> {
        let mut current = self.current.lock();
        let rows = Arc::make_mut(&mut current);
        for mutation in mutations {
            match mutation {
                Mutation::Put(key, value) => drop(rows.insert(key.into(), value.into())),
                Mutation::Delete(key) => drop(rows.remove(&key[..])),
                Mutation::DeleteRange(range) => {
                    rows.retain(|key, _| *key < range.start || *key >= range.end)
                }
            }
        }
        Ok(())
    }

    fn flush(&self) -> io::Result<()> {
        let current = self.current.lock();
        *self.flushed.lock() = current.clone();
        Ok(())
    }

    fn create_snapshot(&self) -> Arc<dyn StoreReader> {
        Arc::new(Self { current: Mutex::new(self.current.lock().clone()), ..Self::default() })
    }

    /// Models a cache that holds the keys with an even last byte.
    fn create_nonblocking_snapshot(&self) -> Box<dyn StoreReader + '_> {
        let snapshot = self.create_snapshot();
        Box::new(PointReader(move |key: &[u8]| match key.last() {
            Some(byte) if byte % 2 == 0 => snapshot.get(key),
            _ => Err(io::ErrorKind::WouldBlock.into()),
        }))
    }
}
