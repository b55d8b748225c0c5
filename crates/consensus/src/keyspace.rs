//! Divides a node's store among its groups.
//!
//! | Key | Value |
//! |---|---|
//! | `a`, node ID | a [`Peer`] |
//! | `m`, group ID | [`GroupMeta`] |
//! | `r`, group ID, generation, row key | a state machine row |
//! | `t`, group ID | empty: a replica of the group was destroyed |
//! | `v`, pass kind | the Unix time in milliseconds at which the last finished pass began |
//!
//! An incoming snapshot is staged under the unused generation, and installed by one write of
//! [`GroupMeta`], so a crash leaves either the old state or the new one.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::ops::{Bound, Range};

use groupstore_types::codec;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::protocol::Peer;
use crate::store::{Mutation, RowVisitor, ScanStep, StoreReader};
use crate::transport::AddressBook;
use crate::wire::{EntryId, Membership};
use crate::write_set::RowChange;
use crate::{RaftGroupId, RowCache};

/// Enough for the tag and the lengths of nearly every encoded [`RowChange`].
const CHANGE_OVERHEAD_BYTES: usize = 6;
/// Never stored. Deleting it gives a flush something to write.
pub const MANIFEST_ROTATION_KEY: &[u8] = b"x";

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
pub struct GroupMeta {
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

pub fn list_destruction_mutations(group_id: RaftGroupId) -> Vec<Mutation> {
    vec![
        Mutation::Delete(encode_meta_key(group_id)),
        Mutation::Put(encode_tombstone_key(group_id), Vec::new()),
        RowPrefix::new(group_id, 0).to_deletion(),
        RowPrefix::new(group_id, 1).to_deletion(),
    ]
}

impl GroupMeta {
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
            groups.insert(RaftGroupId(u16::from_be_bytes([key[1], key[2]])), codec::decode(value)?);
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

fn decode_row<T: DeserializeOwned>(value: Option<&[u8]>) -> io::Result<Option<T>> {
    Ok(value.map(codec::decode).transpose()?)
}

/// Buffered writes to the rows of one group. Reads see them.
pub struct Transaction<'a> {
    reader: Reader<'a>,
    deleted_ranges: Vec<Range<Vec<u8>>>,
    /// Newer than `deleted_ranges`. `None` is a deletion.
    writes: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
    cache: RefCell<RowCache>,
}

impl<'a> Transaction<'a> {
    pub fn new(reader: Reader<'a>) -> Self {
        Self::with_cache(reader, RowCache::default())
    }

    /// `cache` must come from the group's previous transaction, with no other write in between.
    pub fn with_cache(reader: Reader<'a>, cache: RowCache) -> Self {
        Self { reader, deleted_ranges: Vec::new(), writes: BTreeMap::new(), cache: cache.into() }
    }

    /// Returns the cache for the next transaction. Must follow the last write.
    pub fn take_cache(&mut self) -> RowCache {
        let mut cache = self.cache.take();
        cache.record_writes(self.writes.keys(), |key| self.find_write(key));
        cache
    }

    pub fn get<T: DeserializeOwned>(&self, key: &[u8]) -> io::Result<Option<T>> {
        self.find_write(key).map_or_else(|| self.reader.get(key), decode_row)
    }

    /// Like [`Self::get`], for the few rows that nearly every log entry reads.
    pub fn get_cached<T: DeserializeOwned>(&self, key: &[u8]) -> io::Result<Option<T>> {
        match self.find_write(key) {
            Some(value) => decode_row(value),
            None => decode_row(self.cache.borrow_mut().load_row(&self.reader, key)?),
        }
    }

    /// Like [`Self::get`], for a row that is usually absent. A filter of the keys that share
    /// the first `prefix_length` bytes of `key` spares the lookup. Two prefixes have filters at a time.
    pub fn get_filtered<T: DeserializeOwned>(
        &self,
        key: &[u8],
        prefix_length: usize,
    ) -> io::Result<Option<T>> {
        match self.cache.borrow_mut().may_contain(&self.reader, &key[..prefix_length], key)? {
            true => self.get(key),
            false => decode_row(self.find_write(key).flatten()),
        }
    }

    /// `Some(None)` is a deletion.
    fn find_write(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        let write = self.writes.get(key).map(Option::as_deref);
        write.or_else(|| self.is_in_deleted_range(key).then_some(None))
    }

    fn is_in_deleted_range(&self, key: &[u8]) -> bool {
        self.deleted_ranges.iter().any(|range| *range.start <= *key && *key < *range.end)
    }

    /// Visits the rows in `start..end` in key order.
    pub fn scan(&self, start: &[u8], end: &[u8], visit: &mut RowVisitor) -> io::Result<()> {
        let mut position = start.to_vec();
        while *position < *end {
            match self.scan_until_seek(&position, end, visit)? {
                ScanStep::Seek(key) => position = key,
                _ => break,
            }
        }
        Ok(())
    }

    /// Merges stored rows with buffered writes, until `visit` returns another step than `Next`.
    fn scan_until_seek(
        &self,
        start: &[u8],
        end: &[u8],
        visit: &mut RowVisitor,
    ) -> io::Result<ScanStep> {
        let bounds = (Bound::Included(start), Bound::Excluded(end));
        let writes = self.writes.range::<[u8], _>(bounds);
        let mut puts =
            writes.filter_map(|(key, value)| Some((&key[..], value.as_deref()?))).peekable();
        let mut last_step = ScanStep::Next;
        // Visits the buffered rows that precede `stored`, and then `stored` itself.
        let mut visit_through = |mut stored: Option<(&[u8], &[u8])>| {
            let limit = stored.map_or(end, |(key, _)| key);
            while matches!(last_step, ScanStep::Next) {
                match puts.next_if(|(key, _)| *key < limit).or_else(|| stored.take()) {
                    Some((key, value)) => last_step = visit(key, value)?,
                    None => return Ok(ScanStep::Next),
                }
            }
            io::Result::Ok(ScanStep::Stop)
        };
        self.reader.scan(start, end, &mut |key, value| {
            if self.find_write(key).is_some() {
                return Ok(ScanStep::Next);
            }
            visit_through(Some((key, value)))
        })?;
        visit_through(None)?;
        Ok(last_step)
    }

    pub fn put(&mut self, key: Vec<u8>, value: &impl Serialize) {
        self.writes.insert(key, Some(codec::encode(value)));
    }

    pub fn delete(&mut self, key: Vec<u8>) {
        self.writes.insert(key, None);
    }

    /// Range tombstones slow every read until they are compacted, so use this rarely.
    pub fn delete_range(&mut self, range: Range<Vec<u8>>) {
        self.writes.retain(|key, _| !range.contains(key));
        self.deleted_ranges.push(range);
    }

    /// Encodes the writes as an element of [`WriteSet::transactions`](crate::write_set::WriteSet).
    pub(crate) fn encode_changes(&self) -> Vec<u8> {
        let mut changes = Vec::with_capacity(self.deleted_ranges.len() + self.writes.len());
        let mut byte_count = 0;
        for Range { start, end } in &self.deleted_ranges {
            changes.push(RowChange::DeleteRange { start, end });
        }
        for (key, value) in &self.writes {
            byte_count += key.len() + value.as_ref().map_or(0, Vec::len) + CHANGE_OVERHEAD_BYTES;
            changes.push(match value {
                Some(value) => RowChange::Put { key, value },
                None => RowChange::Delete { key },
            });
        }
        codec::encode_after(Vec::with_capacity(byte_count), &changes)
    }

    pub fn into_mutations(self) -> impl Iterator<Item = Mutation> + use<> {
        let prefix = self.reader.prefix;
        let range_deletions = self.deleted_ranges.into_iter().map(move |range| {
            Mutation::DeleteRange(prefix.encode_key(&range.start)..prefix.encode_key(&range.end))
        });
        range_deletions.chain(self.writes.into_iter().map(move |(key, value)| match value {
            Some(value) => Mutation::Put(prefix.encode_key(&key), value),
            None => Mutation::Delete(prefix.encode_key(&key)),
        }))
    }
}
