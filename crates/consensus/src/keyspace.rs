//! Divides a node's store among its groups.
//!
//! | Key | Value |
//! |---|---|
//! | `a`, node ID | a [`Peer`] |
//! | `h`, group ID, log index | logged times, see [`crate::LogTimes`] |
//! | `m`, group ID | [`RaftGroupMeta`] |
//! | `r`, group ID, generation, row key | a state machine row |
//! | `t`, group ID | empty: a replica of the group was destroyed |
//! | `v`, pass kind | the Unix time in milliseconds at which the last finished pass began |
//! | `x` | never stored; the store deletes it to force a flush |
//!
//! An incoming snapshot is staged under the unused generation, and installed by one write of
//! [`RaftGroupMeta`], so a crash leaves either the old state or the new one.

use std::collections::BTreeMap;
use std::io;

use groupstore_types::codec;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::protocol::{AddressBook, Peer};
use crate::store::{Mutation, RowVisitor, ScanStep, StoreReader};
use crate::wire::{EntryId, Membership};
use crate::{CorruptionError, RaftGroupId};

pub fn encode_pass_key(kind: u8) -> Vec<u8> {
    vec![b'v', kind]
}

pub fn encode_peer(peer: &Peer) -> Mutation {
    Mutation::Put([&b"a"[..], &peer.node_id.0.to_be_bytes()].concat(), codec::encode(peer))
}

pub fn load_address_book(store: &dyn StoreReader) -> io::Result<AddressBook> {
    let mut addresses = AddressBook::new();
    store.scan(b"a", b"b", &mut |_, value| {
        let Peer { node_id, address } = codec::decode(value)?;
        addresses.insert(node_id, address);
        Ok(ScanStep::Next)
    })?;
    Ok(addresses)
}

/// Written atomically with the rows that it describes.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct RaftGroupMeta {
    /// Distinguishes the log records of successive replicas of one group on one node.
    pub incarnation: [u8; 8],
    /// 0 or 1.
    pub generation: u8,
    pub applied: EntryId,
    pub membership: Membership,
    pub elapsed_ms: u64,
}

fn encode_meta_key(group_id: RaftGroupId) -> Vec<u8> {
    [&b"m"[..], &group_id.0.to_be_bytes()].concat()
}

pub fn encode_tombstone_key(group_id: RaftGroupId) -> Vec<u8> {
    [&b"t"[..], &group_id.0.to_be_bytes()].concat()
}

pub fn encode_log_time_key(group_id: RaftGroupId, index: u64) -> Vec<u8> {
    [&b"h"[..], &group_id.0.to_be_bytes(), &index.to_be_bytes()].concat()
}

pub fn list_destruction_mutations(group_id: RaftGroupId) -> Vec<Mutation> {
    vec![
        Mutation::DeleteRange(
            encode_log_time_key(group_id, 0)..encode_log_time_key(group_id, u64::MAX),
        ),
        Mutation::Delete(encode_meta_key(group_id)),
        Mutation::Put(encode_tombstone_key(group_id), Vec::new()),
        RowPrefix::new(group_id, 0).to_deletion(),
        RowPrefix::new(group_id, 1).to_deletion(),
    ]
}

impl RaftGroupMeta {
    pub fn get_staging_prefix(&self, group_id: RaftGroupId) -> RowPrefix {
        RowPrefix::new(group_id, self.generation ^ 1)
    }

    pub fn find(store: &dyn StoreReader, group_id: RaftGroupId) -> io::Result<Option<Self>> {
        decode_row(store.get(&encode_meta_key(group_id))?.as_deref())
    }

    pub fn load(store: &dyn StoreReader, group_id: RaftGroupId) -> io::Result<Self> {
        Self::find(store, group_id)?
            .ok_or_else(|| io::Error::other(format!("{group_id:?} has no replica on this node")))
    }

    pub fn load_all(store: &dyn StoreReader) -> io::Result<BTreeMap<RaftGroupId, Self>> {
        let mut groups = BTreeMap::new();
        store.scan(b"m", b"n", &mut |key, value| {
            let &[_, high, low] = key else {
                return Err(CorruptionError(format!("key={key:?} names no Raft group")).into());
            };
            groups.insert(RaftGroupId(u16::from_be_bytes([high, low])), codec::decode(value)?);
            Ok(ScanStep::Next)
        })?;
        Ok(groups)
    }

    pub fn to_mutation(&self, group_id: RaftGroupId) -> Mutation {
        Mutation::Put(encode_meta_key(group_id), codec::encode(self))
    }
}

/// The prefix of all rows of one generation of one group.
#[derive(Clone, Copy)]
pub struct RowPrefix([u8; 4]);

impl RowPrefix {
    pub fn new(group_id: RaftGroupId, generation: u8) -> Self {
        let [high, low] = group_id.0.to_be_bytes();
        Self([b'r', high, low, generation])
    }

    pub fn encode_key(self, key: &[u8]) -> Vec<u8> {
        [&self.0, key].concat()
    }

    /// Returns the row key within the store's `key`, or `None` if that is not a row of any group.
    pub fn decode_key(key: &[u8]) -> Option<&[u8]> {
        match key {
            [b'r', _, _, _, row_key @ ..] => Some(row_key),
            _ => None,
        }
    }

    pub fn to_deletion(self) -> Mutation {
        let [tag, high, low, generation] = self.0;
        Mutation::DeleteRange(self.0.to_vec()..vec![tag, high, low, generation + 1])
    }
}

/// Read access to the rows of one group. A row key must not start with `0xff`.
pub struct Reader<'a> {
    store: &'a dyn StoreReader,
    prefix: RowPrefix,
    scan_deadline: Option<Instant>,
}

impl<'a> Reader<'a> {
    pub fn new(store: &'a dyn StoreReader, group_id: RaftGroupId, generation: u8) -> Self {
        Self { store, prefix: RowPrefix::new(group_id, generation), scan_deadline: None }
    }

    pub(crate) fn get_prefix(&self) -> RowPrefix {
        self.prefix
    }

    /// Makes a scan that passes `deadline` fail with [`io::ErrorKind::TimedOut`].
    pub(crate) fn with_scan_deadline(self, deadline: Option<Instant>) -> Self {
        Self { scan_deadline: deadline, ..self }
    }

    pub fn get<T: DeserializeOwned>(&self, key: &[u8]) -> io::Result<Option<T>> {
        decode_row(self.get_bytes(key)?.as_deref())
    }

    pub fn get_bytes(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.store.get(&self.prefix.encode_key(key))
    }

    /// Visits the rows in `start..end` in key order.
    pub fn scan(&self, start: &[u8], end: &[u8], visit: &mut RowVisitor) -> io::Result<()> {
        let prefix = self.prefix;
        self.store.scan(&prefix.encode_key(start), &prefix.encode_key(end), &mut |key, value| {
            if self.scan_deadline.is_some_and(|deadline| deadline <= Instant::now()) {
                return Err(io::ErrorKind::TimedOut.into());
            }
            Ok(match visit(&key[prefix.0.len()..], value)? {
                ScanStep::Seek(key) => ScanStep::Seek(prefix.encode_key(&key)),
                step => step,
            })
        })
    }
}

pub fn decode_row<T: DeserializeOwned>(value: Option<&[u8]>) -> io::Result<Option<T>> {
    Ok(value.map(codec::decode).transpose()?)
}
