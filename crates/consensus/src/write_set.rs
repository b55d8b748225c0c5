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

/// Keys are those of a state machine, without the store's prefix.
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
        (self.last_entry, self.elapsed_ms) = (next.last_entry, next.elapsed_ms);
    }

    /// `encode_key` turns a row's key into the store's.
    pub fn add_mutations(
        &self,
        mutations: &mut Vec<Mutation>,
        encode_key: impl Fn(&[u8]) -> Vec<u8>,
    ) -> io::Result<()> {
        for transaction in &self.transactions {
            let changes: Vec<RowChange> = codec::decode(transaction)?;
            mutations.extend(changes.into_iter().map(|change| match change {
                RowChange::Put { key, value } => Mutation::Put(encode_key(key), value.to_vec()),
                RowChange::Delete { key } => Mutation::Delete(encode_key(key)),
                RowChange::DeleteRange { start, end } => {
                    Mutation::DeleteRange(encode_key(start)..encode_key(end))
                }
            }));
        }
        Ok(())
    }
}
