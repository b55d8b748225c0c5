//! Stores the logged time after each entry that a restarted replica applies, until its group is known
//! not to have been rolled back.
//!
//! After a rollback of all replicas, the log reuses the terms and indexes of the lost entries. The
//! logged time is a sum of intervals that the leaders have measured, so it differs between the two
//! histories, and is equal on all replicas of one. Its rows are written atomically with the entries'
//! changes, so they outlast further restarts and the log's truncation.

use std::collections::BTreeMap;
use std::io;

use groupstore_types::codec;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::RaftGroupId;
use crate::keyspace::encode_log_time_key;
use crate::store::{Mutation, ScanStep, StoreReader};

/// For each group and process. A row has the entries of one apply.
const MAX_ROW_COUNT: usize = 1 << 20;
/// More rows are deleted as a range, which slows all reads until it is compacted.
const MAX_POINT_DELETION_COUNT: usize = 1024;

/// Its key has the index of its last entry.
#[derive(Serialize, Deserialize)]
struct Row {
    first_index: u64,
    elapsed_times_ms: Vec<u64>,
}

enum GroupState {
    Recording {
        row_count: usize,
    },
    /// The next apply deletes the rows.
    Stopped,
}

pub struct LogTimes(Mutex<BTreeMap<RaftGroupId, GroupState>>);

impl LogTimes {
    pub(crate) fn new(group_ids: impl Iterator<Item = RaftGroupId>) -> Self {
        Self(Mutex::new(group_ids.map(|id| (id, GroupState::Recording { row_count: 0 })).collect()))
    }

    pub fn stop_recording(&self, group_id: RaftGroupId) {
        self.0.lock().entry(group_id).and_modify(|state| *state = GroupState::Stopped);
    }

    pub(crate) fn is_recording(&self, group_id: RaftGroupId) -> bool {
        matches!(self.0.lock().get(&group_id), Some(GroupState::Recording { .. }))
    }

    /// `elapsed_times_ms` has the logged time after each entry from `first_index` on.
    pub(crate) fn add_mutations(
        &self,
        mutations: &mut Vec<Mutation>,
        store: &dyn StoreReader,
        group_id: RaftGroupId,
        first_index: u64,
        elapsed_times_ms: Vec<u64>,
    ) -> io::Result<()> {
        let mut groups = self.0.lock();
        match groups.get_mut(&group_id) {
            Some(GroupState::Recording { row_count }) if *row_count < MAX_ROW_COUNT => {
                *row_count += 1;
                let last_index = first_index + elapsed_times_ms.len() as u64 - 1;
                let row = codec::encode(&Row { first_index, elapsed_times_ms });
                mutations.push(Mutation::Put(encode_log_time_key(group_id, last_index), row));
            }
            Some(GroupState::Stopped) => {
                groups.remove(&group_id);
                drop(groups);
                mutations.extend(list_deletions(store, group_id)?);
            }
            _ => {}
        }
        Ok(())
    }

    /// Returns the logged time after the entry at `index`, or `None` if that was not recorded.
    pub fn find_elapsed_ms(
        store: &dyn StoreReader,
        group_id: RaftGroupId,
        index: u64,
    ) -> io::Result<Option<u64>> {
        let [start, end] = [index, u64::MAX].map(|index| encode_log_time_key(group_id, index));
        let mut elapsed_ms = None;
        store.scan(&start, &end, &mut |_, value| {
            let Row { first_index, elapsed_times_ms } = codec::decode(value)?;
            elapsed_ms = (index.checked_sub(first_index))
                .and_then(|offset| elapsed_times_ms.get(offset as usize).copied());
            Ok(ScanStep::Stop)
        })?;
        Ok(elapsed_ms)
    }
}

fn list_deletions(store: &dyn StoreReader, group_id: RaftGroupId) -> io::Result<Vec<Mutation>> {
    let [start, end] = [0, u64::MAX].map(|index| encode_log_time_key(group_id, index));
    let mut deletions = Vec::new();
    store.scan(&start, &end, &mut |key, _| {
        deletions.push(Mutation::Delete(key.to_vec()));
        Ok(if deletions.len() > MAX_POINT_DELETION_COUNT { ScanStep::Stop } else { ScanStep::Next })
    })?;
    if deletions.len() > MAX_POINT_DELETION_COUNT {
        return Ok(vec![Mutation::DeleteRange(start..end)]);
    }
    Ok(deletions)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::{MemoryStore, Store};

    #[test]
    fn times_are_found_until_the_first_apply_after_the_recording() {
        for row_count in [2, MAX_POINT_DELETION_COUNT as u64 + 2] {
            let group_ids = [RaftGroupId(1), RaftGroupId(2)];
            let (store, times) = (MemoryStore::default(), LogTimes::new(group_ids.into_iter()));
            let apply_entries = |group_id, index| {
                let (mut mutations, times_ms) = (Vec::new(), vec![index * 10, index * 10 + 10]);
                times.add_mutations(&mut mutations, &store, group_id, index, times_ms).unwrap();
                store.write(mutations).unwrap();
            };
            let find_times = |group_id| {
                [2, 3, 4, 5, 6, row_count * 3 + 2]
                    .map(|index| LogTimes::find_elapsed_ms(&store, group_id, index).unwrap())
            };
            for group_id in group_ids {
                (1..=row_count).for_each(|number| apply_entries(group_id, number * 3));
            }
            times.stop_recording(group_ids[0]);
            apply_entries(group_ids[0], row_count * 3 + 2);
            assert_eq!(find_times(group_ids[0]), [None; 6]);
            assert_eq!(find_times(group_ids[1]), [None, Some(30), Some(40), None, Some(60), None]);
        }
    }
}
