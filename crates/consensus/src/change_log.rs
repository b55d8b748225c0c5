//! The rows that each replica has changed recently, in memory, for the index archive.
//!
//! Followers keep them too, so that a new leader can continue its predecessor's archive.
//! Invariant: a group's write sets are consecutive, and the store holds all of them.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::protocol::Operation;
use crate::wire::EntryId;
use crate::write_set::WriteSet;
use crate::{ExecuteError, RaftGroupClient, RaftGroupId};

/// Longer than a restart of the storage nodes takes.
const MAX_AGE: Duration = Duration::from_secs(60);
/// What each write set and each transaction is charged besides its rows.
const OVERHEAD_BYTES: usize = 128;

struct RecordedChanges {
    write_set: WriteSet,
    recorded_at: Instant,
}

fn count_charged_bytes(write_set: &WriteSet) -> usize {
    write_set.count_bytes() + (write_set.transactions.len() + 1) * OVERHEAD_BYTES
}

#[derive(Default)]
struct GroupChanges {
    queue: VecDeque<RecordedChanges>,
    byte_count: usize,
    last_index: u64,
    /// The end of the first write set that has ended in the latest term.
    term_entry: EntryId,
    /// No change expires before this time.
    retained_until: Option<Instant>,
}

impl GroupChanges {
    /// Discards the oldest changes while `predicate` holds, and returns their size. It also
    /// receives the size of those that remain.
    fn discard_while(&mut self, predicate: impl Fn(&RecordedChanges, usize) -> bool) -> usize {
        let old_byte_count = self.byte_count;
        while let Some(changes) = self.queue.pop_front_if(|first| predicate(first, self.byte_count))
        {
            self.byte_count -= count_charged_bytes(&changes.write_set);
        }
        self.queue.shrink_to(4 * self.queue.len());
        old_byte_count - self.byte_count
    }
}

#[derive(Default)]
struct State {
    groups: BTreeMap<RaftGroupId, GroupChanges>,
    byte_count: usize,
}

pub struct ChangeLog {
    max_bytes: usize,
    state: Mutex<State>,
}

impl ChangeLog {
    pub(crate) fn new(max_bytes: usize) -> Self {
        Self { max_bytes, state: Mutex::default() }
    }

    pub(crate) fn record_changes(&self, group_id: RaftGroupId, write_set: WriteSet) {
        let State { groups, byte_count } = &mut *self.state.lock();
        let group = groups.entry(group_id).or_default();
        if write_set.first_index != group.last_index + 1 {
            *byte_count -= group.discard_while(|_, _| true);
        }
        let added_bytes = count_charged_bytes(&write_set);
        group.byte_count += added_bytes;
        *byte_count += added_bytes;
        group.last_index = write_set.last_entry.index;
        if group.term_entry.term != write_set.last_entry.term {
            group.term_entry = write_set.last_entry;
        }
        group.queue.push_back(RecordedChanges { write_set, recorded_at: Instant::now() });
        // A leader discards what it has archived, so the largest group is normally a follower.
        while *byte_count > self.max_bytes
            && let Some(largest) = groups.values_mut().max_by_key(|group| group.byte_count)
        {
            let max_bytes = largest.byte_count / 4 * 3;
            *byte_count -= largest.discard_while(|_, remaining_bytes| remaining_bytes > max_bytes);
        }
    }

    /// The last entry that the replica has applied, or 0 if it has applied none since the node started.
    pub fn get_last_index(&self, group_id: RaftGroupId) -> u64 {
        self.state.lock().groups.get(&group_id).map_or(0, |group| group.last_index)
    }

    /// The index after which all changes are retained.
    pub fn get_start_index(&self, group_id: RaftGroupId) -> u64 {
        self.state.lock().groups.get(&group_id).map_or(0, |group| {
            group.queue.front().map_or(group.last_index, |first| first.write_set.first_index - 1)
        })
    }

    /// The term of the entry at [`Self::get_last_index`], and the index of an early entry of that term.
    pub fn get_latest_term(&self, group_id: RaftGroupId) -> (u64, u64) {
        let entry = self.state.lock().groups.get(&group_id).map(|group| group.term_entry);
        entry.map_or((0, 0), |entry| (entry.term, entry.index))
    }

    /// When the replica applied the first retained entry from `min_index` on.
    pub fn find_change_time(&self, group_id: RaftGroupId, min_index: u64) -> Option<Instant> {
        let state = self.state.lock();
        let queue = &state.groups.get(&group_id)?.queue;
        let start = queue.partition_point(|old| old.write_set.last_entry.index < min_index);
        Some(queue.get(start)?.recorded_at)
    }

    /// Returns changes that include the first of `indexes`, or `None` if those were discarded. Adds
    /// later ones of `indexes` until it has `max_bytes`.
    pub fn merge_changes(
        &self,
        group_id: RaftGroupId,
        indexes: RangeInclusive<u64>,
        max_bytes: usize,
    ) -> Option<WriteSet> {
        let state = self.state.lock();
        let queue = &state.groups.get(&group_id)?.queue;
        let start = queue.partition_point(|old| old.write_set.last_entry.index < *indexes.start());
        let mut write_sets = queue.range(start..).map(|changes| &changes.write_set);
        let mut merged =
            write_sets.next().filter(|set| set.first_index <= *indexes.start())?.clone();
        let mut byte_count = merged.count_bytes();
        for next in write_sets {
            if byte_count >= max_bytes || next.first_index > *indexes.end() {
                break;
            }
            byte_count += next.count_bytes();
            merged.append(next.clone());
        }
        Some(merged)
    }

    pub fn discard_changes(&self, group_id: RaftGroupId, last_index: u64) {
        let State { groups, byte_count } = &mut *self.state.lock();
        if let Some(group) = groups.get_mut(&group_id) {
            *byte_count -=
                group.discard_while(|old, _| old.write_set.last_entry.index <= last_index);
        }
    }

    /// Restarts the expiry period of the group's changes, while they cannot be archived.
    pub fn retain_changes(&self, group_id: RaftGroupId) {
        if let Some(group) = self.state.lock().groups.get_mut(&group_id) {
            group.retained_until = Some(Instant::now() + MAX_AGE);
        }
    }

    pub fn expire_changes(&self) {
        let now = Instant::now();
        let State { groups, byte_count } = &mut *self.state.lock();
        for group in groups.values_mut().filter(|group| group.retained_until < Some(now)) {
            *byte_count -= group.discard_while(|old, _| now - old.recorded_at > MAX_AGE);
        }
    }
}

pub struct ConfirmedLeader {
    pub address: String,
    /// Covers every command that was applied before the request.
    pub read_index: u64,
}

impl RaftGroupClient {
    /// The leadership may have moved again by the time that this returns.
    pub async fn confirm_leader(
        &self,
        group_id: RaftGroupId,
        deadline: Instant,
    ) -> Result<ConfirmedLeader, ExecuteError> {
        let read_index = self.execute(group_id, Operation::ReadIndex, &(), deadline).await?;
        match self.find_leader_address(group_id, deadline).await {
            Some(address) => Ok(ConfirmedLeader { address, read_index }),
            None => Err(ExecuteError::Unavailable { group_id, reason: "it has no leader".into() }),
        }
    }
}
