//! The in-memory view of one group's part of the shared log. Performs no I/O.
//!
//! Invariant: every unreleased entry is cached. Older entries keep only their term and file
//! position, in about four bytes, and are fetched asynchronously for a lagging follower.

use std::cell::RefCell;
use std::cmp::Ordering;
use std::collections::VecDeque;
use std::sync::Arc;

use groupstore_commit_log::Position;
use raft::eraftpb::{Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};

use crate::keyspace::RaftGroupMeta;
use crate::memory::{MemoryPool, Reservation};
use crate::rejoin::KnownMemberships;
use crate::snapshot::create_raft_snapshot;
use crate::wire::{EntryId, Membership};

const MIN_CACHE_CAPACITY: usize = 256;
const MAX_ENTRIES_PER_FETCH: usize = 1024;

struct Run {
    first_index: u64,
    value: u64,
}

/// A run-length encoded value per log index.
#[derive(Default)]
struct Runs(VecDeque<Run>);

impl Runs {
    fn find_run(&self, index: u64) -> Option<usize> {
        // Nearly every lookup is for the last run.
        if self.0.back()?.first_index <= index {
            return Some(self.0.len() - 1);
        }
        self.0.partition_point(|run| run.first_index <= index).checked_sub(1)
    }

    fn get_value(&self, index: u64) -> u64 {
        self.0[self.find_run(index).expect("the index is in the log")].value
    }

    /// Sets the value of `index` and of all later indexes.
    fn set_suffix(&mut self, index: u64, value: u64) {
        while self.0.pop_back_if(|run| run.first_index >= index).is_some() {}
        if self.0.back().is_none_or(|last| last.value != value) {
            self.0.push_back(Run { first_index: index, value });
        }
    }

    fn remove_runs_before(&mut self, index: u64) {
        self.0.drain(..self.find_run(index).unwrap_or(0));
    }
}

/// Uncached entries that `raft` asked for.
pub struct FetchRequest {
    pub first_index: u64,
    pub positions: Vec<Position>,
    pub context: GetEntriesContext,
}

#[derive(Default)]
pub struct ReplicaLog {
    pub hard_state: HardState,
    pub incarnation: [u8; 8],
    /// The generation of the group's rows in the store.
    pub generation: u8,
    /// The latest committed membership, which may not be applied yet.
    pub membership: Membership,
    pub applied: EntryId,
    /// Entries up to this index are applied and synced, so `raft` needs them only for followers.
    pub released_index: u64,
    /// Committed entries up to this index have left the cache unapplied, because the store is
    /// damaged. 0 if none has. `raft` treats them as applied.
    pub abandoned_index: u64,
    /// The entry before the first one.
    base: EntryId,
    entry_count: usize,
    terms: Runs,
    /// The positions of the records that hold the durable entries, which are a prefix of the log.
    file_ids: Runs,
    offsets: VecDeque<u32>,
    /// A suffix of the log.
    cache: VecDeque<Entry>,
    cached_bytes: usize,
    charged_bytes: usize,
    /// `None` until the first entry is cached after recovery.
    memory: Option<Reservation>,
    /// Consecutive applied entries, held only while `raft` retries the read that missed them.
    pub fetched: Vec<Entry>,
    pub fetch_request: RefCell<Option<FetchRequest>>,
}

fn get_memory_size(entry: &Entry) -> usize {
    size_of::<Entry>() + entry.data.len()
}

impl ReplicaLog {
    /// A log without entries, to be replayed and then reconciled with the store.
    pub fn new(meta: &RaftGroupMeta) -> Self {
        let RaftGroupMeta { incarnation, generation, applied, membership, .. } = meta.clone();
        Self {
            incarnation,
            generation,
            applied,
            released_index: applied.index,
            membership,
            ..Self::default()
        }
    }

    /// Whether the replica still waits for its first snapshot.
    pub fn is_empty(&self) -> bool {
        self.applied.index == 0
    }

    /// `index` must be at least `released_index`.
    pub fn list_entries_after(&self, index: u64) -> impl Iterator<Item = &Entry> {
        let later_count = self.get_last_index().saturating_sub(index.max(self.base.index)) as usize;
        assert!(
            later_count <= self.cache.len(),
            "{later_count} entries follow index={index}, but only {} are cached",
            self.cache.len()
        );
        self.cache.range(self.cache.len() - later_count..)
    }

    pub fn list_memberships(&self) -> KnownMemberships {
        let uncommitted = self
            .list_entries_after(self.applied.index.max(self.abandoned_index))
            .filter_map(Membership::from_entry);
        KnownMemberships {
            committed: self.membership.clone(),
            uncommitted: uncommitted.filter(|later| later.index > self.membership.index).collect(),
        }
    }

    pub fn base(&self) -> EntryId {
        self.base
    }

    pub fn charge_memory(&mut self, pool: &Arc<MemoryPool>) {
        if std::mem::replace(&mut self.charged_bytes, self.cached_bytes) != self.cached_bytes {
            let memory = self.memory.get_or_insert_with(|| pool.create_quota().reserve(0));
            memory.resize(self.cached_bytes);
        }
    }

    /// Whether the cache holds entries that only followers can still need.
    pub fn has_released_entries(&self) -> bool {
        self.get_last_index() - (self.cache.len() as u64) < self.released_index
    }

    pub fn exceeds_memory_quota(&self) -> bool {
        self.memory.as_ref().is_some_and(|memory| !memory.can_hold(self.cached_bytes))
    }

    pub fn get_last_index(&self) -> u64 {
        self.base.index + self.entry_count as u64
    }

    fn get_slot_index(&self, index: u64) -> Option<usize> {
        index.checked_sub(self.base.index + 1).map(|slot_index| slot_index as usize)
    }

    fn get_position(&self, index: u64) -> Option<Position> {
        let offset = *self.offsets.get(self.get_slot_index(index)?)?;
        Some(Position { file_id: self.file_ids.get_value(index), offset: offset.into() })
    }

    /// Appends `entry` after removing all entries from its index on.
    pub fn append_entry(&mut self, entry: Entry) {
        let valid_range = self.base.index + 1..=self.get_last_index() + 1;
        assert!(
            valid_range.contains(&entry.index),
            "index={} is outside {valid_range:?}",
            entry.index
        );
        self.entry_count = (entry.index - self.base.index) as usize;
        self.offsets.truncate(self.entry_count - 1);
        while let Some(removed) = self.cache.pop_back_if(|last| last.index >= entry.index) {
            self.cached_bytes -= get_memory_size(&removed);
        }
        self.terms.set_suffix(entry.index, entry.term);
        self.cached_bytes += get_memory_size(&entry);
        self.cache.push_back(entry);
    }

    /// Records where an entry is durable, unless it was replaced meanwhile.
    pub fn set_position(&mut self, id: EntryId, position: Position) {
        if let Some(slot_index) = self.get_slot_index(id.index)
            && slot_index <= self.offsets.len()
            && self.term(id.index) == Ok(id.term)
        {
            self.offsets.truncate(slot_index);
            self.offsets.push_back(position.offset.try_into().expect("a log file is below 4 GiB"));
            self.file_ids.set_suffix(id.index, position.file_id);
        }
    }

    /// Keeps released entries only after `replicated_index`, and while the cache is within `max_bytes`.
    pub fn evict_released_entries(&mut self, replicated_index: u64, max_bytes: usize) {
        while self.evict_oldest(self.released_index.min(replicated_index)) {}
        while self.cached_bytes > max_bytes && self.evict_oldest(self.released_index) {}
        if self.cache.capacity() > MIN_CACHE_CAPACITY.max(4 * self.cache.len()) {
            self.cache.shrink_to(MIN_CACHE_CAPACITY.max(2 * self.cache.len()));
        }
    }

    pub fn abandon_entries(&mut self, last_index: u64) {
        self.abandoned_index = self.abandoned_index.max(last_index);
        while self.evict_oldest(last_index) {}
    }

    fn evict_oldest(&mut self, max_index: u64) -> bool {
        let removed = self.cache.pop_front_if(|first| first.index <= max_index);
        removed.inspect(|entry| self.cached_bytes -= get_memory_size(entry)).is_some()
    }

    /// Discards every entry, so that the log continues after `base`.
    pub fn reset(&mut self, base: EntryId) {
        (self.entry_count, self.terms, self.file_ids, self.offsets) = Default::default();
        self.cache.clear();
        self.cached_bytes = 0;
        self.base = base;
    }

    /// Discards the entries up to and including `base`.
    pub fn truncate_prefix(&mut self, base: EntryId) {
        let removed_count = (base.index - self.base.index) as usize;
        self.entry_count = self.entry_count.saturating_sub(removed_count);
        self.offsets.drain(..removed_count.min(self.offsets.len()));
        self.offsets.shrink_to(2 * self.offsets.len());
        self.terms.remove_runs_before(base.index);
        self.file_ids.remove_runs_before(base.index);
        while self.evict_oldest(base.index) {}
        self.base = base;
    }

    /// Discards the entries that are stored in files below `file_id`, which must be released.
    pub fn truncate_files_below(&mut self, file_id: u64) {
        let unreleased_file_id = self.get_first_unreleased_file_id();
        assert!(
            unreleased_file_id.is_none_or(|id| id >= file_id),
            "unreleased_file_id={unreleased_file_id:?} is below file_id={file_id}"
        );
        let is_obsolete = |index: &u64| self.get_file_id(*index).is_some_and(|id| id < file_id);
        if let Some(index) =
            (self.base.index + 1..=self.released_index).take_while(is_obsolete).last()
        {
            self.truncate_prefix(EntryId { index, term: self.terms.get_value(index) });
        }
    }

    /// The oldest file that holds an unreleased entry.
    pub fn get_first_unreleased_file_id(&self) -> Option<u64> {
        self.get_file_id(self.released_index.max(self.base.index) + 1)
    }

    pub fn get_file_id(&self, index: u64) -> Option<u64> {
        Some(self.get_position(index)?.file_id)
    }
}

fn take_up_to_size<'a>(
    entries: impl Iterator<Item = &'a Entry>,
    high: u64,
    max_size: u64,
) -> Vec<Entry> {
    let mut size = 0;
    let is_included = |entry: &&Entry| {
        let is_first = size == 0;
        size += entry.data.len() as u64 + 16;
        entry.index < high && (is_first || size <= max_size)
    };
    entries.take_while(is_included).cloned().collect()
}

impl Storage for ReplicaLog {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::new(self.hard_state.clone(), self.membership.clone().into()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        let slot_index = self.get_slot_index(low).ok_or(StorageError::Compacted)?;
        let max_size = max_size.into().unwrap_or(u64::MAX);
        let uncached_count = self.entry_count - self.cache.len();
        if let Some(cache_index) = slot_index.checked_sub(uncached_count) {
            return Ok(take_up_to_size(self.cache.range(cache_index..), high, max_size));
        }
        if let Some(start) = self.fetched.iter().position(|entry| entry.index == low) {
            return Ok(take_up_to_size(self.fetched[start..].iter(), high, max_size));
        }
        assert!(context.can_async(), "index={low} was evicted, but {context:?} cannot wait");
        let indexes = (low..).take(MAX_ENTRIES_PER_FETCH.min(uncached_count - slot_index));
        let positions = indexes.map_while(|index| self.get_position(index)).collect();
        self.fetch_request.replace(Some(FetchRequest { first_index: low, positions, context }));
        Err(StorageError::LogTemporarilyUnavailable.into())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match index.cmp(&self.base.index) {
            Ordering::Less => Err(StorageError::Compacted.into()),
            Ordering::Equal => Ok(self.base.term),
            _ if index > self.get_last_index() => Err(StorageError::Unavailable.into()),
            Ordering::Greater => Ok(self.terms.get_value(index)),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.get_last_index())
    }

    /// Returns only metadata. The driver intercepts the message and streams the rows.
    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<Snapshot> {
        // A new member would refuse a snapshot from before its addition.
        if self.applied.index < self.membership.index {
            return Err(StorageError::SnapshotTemporarilyUnavailable.into());
        }
        Ok(create_raft_snapshot(self.applied, self.membership.clone()))
    }
}
