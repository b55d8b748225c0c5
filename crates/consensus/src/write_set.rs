//! The row changes that applying some entries made on the leader.
//!
//! Apply is deterministic, so a follower that stores these changes reaches the same state as one
//! that runs the commands, without their lookups. A write set is only ever a shortcut: the log holds
//! the commands, and a follower that lacks a write set runs them.

use std::io;

use bytes::Bytes;
use groupstore_types::codec;
use serde::{Deserialize, Serialize};

use crate::store::Mutation;
use crate::wire::EntryId;

/// Keys are those of a state machine, without the store's prefix. The index archive stores this type.
#[derive(Serialize, Deserialize)]
pub enum RowChange<'a> {
    Put {
        #[serde(with = "serde_bytes")]
        key: &'a [u8],
        #[serde(with = "serde_bytes")]
        value: &'a [u8],
    },
    Delete {
        #[serde(with = "serde_bytes")]
        key: &'a [u8],
    },
    DeleteRange {
        #[serde(with = "serde_bytes")]
        start: &'a [u8],
        #[serde(with = "serde_bytes")]
        end: &'a [u8],
    },
}

impl<'a> RowChange<'a> {
    /// `None` for a range.
    fn get_row_key(&self) -> Option<&'a [u8]> {
        match self {
            Self::Put { key, .. } | Self::Delete { key } => Some(key),
            Self::DeleteRange { .. } => None,
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct WriteSet {
    pub first_index: u64,
    pub last_entry: EntryId,
    /// The group's logged time after `last_entry`.
    pub elapsed_ms: u64,
    /// In order, an encoded list of [`RowChange`] for each of the leader's transactions.
    pub transactions: Vec<Bytes>,
}

impl WriteSet {
    pub fn count_bytes(&self) -> usize {
        self.transactions.iter().map(Bytes::len).sum()
    }

    pub fn is_followed_by(&self, next: &Self) -> bool {
        self.last_entry.index + 1 == next.first_index
    }

    /// `next` must follow this write set.
    pub fn append(&mut self, mut next: Self) {
        self.transactions.append(&mut next.transactions);
        self.last_entry = next.last_entry;
        self.elapsed_ms = next.elapsed_ms;
    }

    /// `encode_key` turns a row's key into the store's.
    pub fn add_mutations(
        &self,
        mutations: &mut Vec<Mutation>,
        encode_key: impl Fn(&[u8]) -> Vec<u8>,
    ) -> io::Result<()> {
        let mut changes: Vec<RowChange> = Vec::new();
        for transaction in &self.transactions {
            changes.append(&mut codec::decode(transaction)?);
        }
        // The store inserts sorted rows faster. The sort is stable, and moves no row across a
        // range deletion.
        for rows in changes.split_mut(|change| change.get_row_key().is_none()) {
            rows.sort_by_key(RowChange::get_row_key);
        }
        // Only a row's last change is stored. Nearly every transaction changes its bucket's counts.
        changes.dedup_by(|later, earlier| {
            let is_same_row =
                later.get_row_key().is_some_and(|key| earlier.get_row_key() == Some(key));
            if is_same_row {
                std::mem::swap(later, earlier);
            }
            is_same_row
        });
        mutations.extend(changes.into_iter().map(|change| match change {
            RowChange::Put { key, value } => Mutation::Put(encode_key(key), value.to_vec()),
            RowChange::Delete { key } => Mutation::Delete(encode_key(key)),
            RowChange::DeleteRange { start, end } => {
                Mutation::DeleteRange(encode_key(start)..encode_key(end))
            }
        }));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::store::{MemoryStore, ScanStep, Store, StoreReader};
    use crate::{RaftGroupId, Reader, RowPrefix, Transaction};

    fn list_rows(store: &MemoryStore) -> Vec<(Vec<u8>, Vec<u8>)> {
        let mut rows = Vec::new();
        let result = store.scan(&[], &[0xff], &mut |key, value| {
            rows.push((key.to_vec(), value.to_vec()));
            Ok(ScanStep::Next)
        });
        result.map(|()| rows).unwrap()
    }

    #[test]
    fn write_set_of_random_transactions_makes_the_same_rows() {
        const GROUP_ID: RaftGroupId = RaftGroupId(1);
        let leader_store = MemoryStore::default();
        let follower_store = MemoryStore::default();
        let mut random = SmallRng::seed_from_u64(0);
        for _ in 0..200 {
            let mut transactions = Vec::new();
            for _ in 0..random.random_range(1..6) {
                let mut transaction = Transaction::new(Reader::new(&leader_store, GROUP_ID, 0));
                for _ in 0..8 {
                    let key = random.random_range(0..24);
                    match random.random_range(0..10) {
                        0 => transaction.delete_range(vec![key]..vec![key + 4]),
                        1..4 => transaction.delete(vec![key]),
                        _ => transaction.put(vec![key], &random.random::<u32>()),
                    }
                }
                transactions.push(transaction.encode_changes().into());
                leader_store.write(transaction.into_mutations().collect()).unwrap();
            }
            let last_entry = EntryId::default();
            let write_set = WriteSet { first_index: 0, last_entry, elapsed_ms: 0, transactions };
            let mut mutations = Vec::new();
            let prefix = RowPrefix::new(GROUP_ID, 0);
            write_set.add_mutations(&mut mutations, |key| prefix.encode_key(key)).unwrap();
            follower_store.write(mutations).unwrap();
            assert_eq!(list_rows(&follower_store), list_rows(&leader_store));
        }
    }
}
