//! An in-memory [`Store`] that models a crash and corruption, for tests and simulation.

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use super::{Mutation, ReadLimit, RowVisitor, ScanStep, Store, StoreReader, StoreTask, TaskStep};
use crate::CorruptionError;

type Rows = BTreeMap<Bytes, Bytes>;

#[derive(Default)]
pub struct MemoryStore {
    current: Mutex<Arc<Rows>>,
    flushed: Mutex<Arc<Rows>>,
    corrupt_key: Mutex<Option<Bytes>>,
    /// Models a cache that holds the keys with an even last byte.
    is_nonblocking: bool,
}

impl MemoryStore {
    /// Returns what a restart after a crash would find.
    pub fn clone_flushed(&self) -> Self {
        let rows = self.flushed.lock().clone();
        Self {
            current: Mutex::new(rows.clone()),
            flushed: Mutex::new(rows),
            ..self.clone_current()
        }
    }

    /// Damages the flushed row that `selector` picks, so that reading it and verifying the store
    /// fail. Returns whether there was such a row.
    pub fn corrupt_row(&self, selector: u64) -> bool {
        let rows = self.flushed.lock();
        let Some(key) = rows.keys().nth(selector as usize % rows.len().max(1)) else {
            return false;
        };
        *self.corrupt_key.lock() = Some(key.clone());
        true
    }

    pub fn is_corrupt(&self) -> bool {
        self.corrupt_key.lock().is_some()
    }

    fn clone_current(&self) -> Self {
        Self {
            current: Mutex::new(self.current.lock().clone()),
            corrupt_key: Mutex::new(self.corrupt_key.lock().clone()),
            ..Self::default()
        }
    }

    fn check_read(&self, key: &[u8]) -> io::Result<()> {
        if self.is_nonblocking && key.last().is_some_and(|byte| byte % 2 == 1) {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        if self.corrupt_key.lock().as_deref() == Some(key) {
            return Err(CorruptionError(format!("the row with key={key:?} is damaged")).into());
        }
        Ok(())
    }
}

impl StoreReader for MemoryStore {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.check_read(key)?;
        Ok(self.current.lock().get(key).map(|value| value.to_vec()))
    }

    fn scan(&self, start: &[u8], end: &[u8], visit: &mut RowVisitor) -> io::Result<()> {
        let rows = self.current.lock().clone();
        let seek = |key: &[u8]| rows.range::<[u8], _>((Bound::Included(key), Bound::Unbounded));
        let mut cursor = seek(start);
        while let Some((key, value)) = cursor.next().filter(|(key, _)| &key[..] < end) {
            self.check_read(key)?;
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
        Arc::new(self.clone_current())
    }

    fn create_query_snapshot(&self, limit: ReadLimit) -> Box<dyn StoreReader + '_> {
        Box::new(Self { is_nonblocking: limit == ReadLimit::NonBlocking, ..self.clone_current() })
    }

    fn plan_task(&self, task: StoreTask) -> io::Result<Vec<TaskStep>> {
        match task {
            StoreTask::Verify => {
                let corrupt_key = self.corrupt_key.lock().clone();
                corrupt_key.map_or(Ok(()), |key| self.check_read(&key))?
            }
            StoreTask::Erase => self.flush()?,
            StoreTask::Compact => {}
        }
        Ok(Vec::new())
    }
}
