//! A store write that runs on another thread while its apply worker computes the next batch.
//!
//! Invariant: reads through a deferred write see its mutations, and the worker finishes it before
//! it starts another write.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::store::{Mutation, RowVisitor, Store, StoreReader};

type Completion = Box<dyn FnOnce() + Send>;

pub struct DeferredWrite {
    store: Arc<dyn Store>,
    /// Sorted by key.
    mutations: Vec<Mutation>,
    /// `None` once the mutations are written.
    completion: Mutex<Option<Completion>>,
}

/// The key and the new value, or `None` for a range deletion.
fn get_row(mutation: &Mutation) -> Option<(&[u8], Option<&[u8]>)> {
    match mutation {
        Mutation::Put(key, value) => Some((key, Some(value))),
        Mutation::Delete(key) => Some((key, None)),
        Mutation::DeleteRange(_) => None,
    }
}

fn get_key(mutation: &Mutation) -> Option<&[u8]> {
    get_row(mutation).map(|(key, _)| key)
}

impl DeferredWrite {
    pub fn can_defer(mutations: &[Mutation]) -> bool {
        mutations.iter().all(|mutation| get_row(mutation).is_some())
    }

    /// `mutations` must have distinct keys and satisfy [`Self::can_defer`].
    pub fn new(
        store: Arc<dyn Store>,
        mut mutations: Vec<Mutation>,
        completion: Completion,
    ) -> Self {
        mutations.sort_by(|left, right| get_key(left).cmp(&get_key(right)));
        Self { store, mutations, completion: Mutex::new(Some(completion)) }
    }

    /// Writes the mutations and runs the completion, or waits for the thread that is doing so.
    pub fn finish_write(&self) -> io::Result<()> {
        let mut completion = self.completion.lock();
        if completion.is_some() {
            let copy_row = |(key, value): (&[u8], Option<&[u8]>)| match value {
                Some(value) => Mutation::Put(key.into(), value.into()),
                None => Mutation::Delete(key.into()),
            };
            self.store.write(self.mutations.iter().filter_map(get_row).map(copy_row).collect())?;
        }
        if let Some(complete) = completion.take() {
            complete();
        }
        Ok(())
    }
}

impl StoreReader for DeferredWrite {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        match self.mutations.binary_search_by_key(&Some(key), get_key) {
            Ok(index) => {
                Ok(get_row(&self.mutations[index]).and_then(|(_, value)| value).map(Vec::from))
            }
            Err(_) => self.store.get(key),
        }
    }

    fn scan(&self, start: &[u8], end: &[u8], visit: &mut RowVisitor) -> io::Result<()> {
        self.finish_write()?;
        self.store.scan(start, end, visit)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;
    use crate::store::{MemoryStore, ScanStep};

    #[test]
    fn reads_see_the_mutations_before_and_after_the_write() {
        let store = Arc::new(MemoryStore::default());
        store.write((1..=3).map(|key| Mutation::Put(vec![key], vec![0])).collect()).unwrap();
        let mutations = vec![Mutation::Put(vec![3], vec![1]), Mutation::Delete(vec![1])];
        let (sender, completions) = mpsc::channel();
        let write = DeferredWrite::new(
            store.clone(),
            mutations,
            Box::new(move || sender.send(()).unwrap()),
        );
        let read_rows = |reader: &dyn StoreReader| [1, 2, 3].map(|key| reader.get(&[key]).unwrap());
        let expected = [None, Some(vec![0]), Some(vec![1])];
        assert_eq!(read_rows(&write), expected);
        assert_eq!(completions.try_iter().count(), 0);

        let mut values = Vec::new();
        let mut visit = |_: &[u8], value: &[u8]| {
            values.push(value[0]);
            Ok(ScanStep::Next)
        };
        write.scan(&[0], &[4], &mut visit).unwrap();
        assert_eq!(values, [0, 1]);
        write.finish_write().unwrap();
        assert_eq!(read_rows(&*store), expected);
        assert_eq!(completions.try_iter().count(), 1);
    }
}
