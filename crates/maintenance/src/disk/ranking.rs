//! A disk's groups, with sums and queues that follow every change. Performs no I/O.

use std::collections::{BTreeMap, BTreeSet};

use groupstore_types::GroupId;
use tokio::time::Instant;

use super::group::{Group, Queue};

/// A quantity that is summed over all groups.
#[derive(Clone, Copy)]
pub enum Total {
    AllocatedBytes,
    DeadBytes,
    /// The dead bytes of the groups that no job is collecting or waiting to retry.
    IdleDeadBytes,
    /// The dead bytes of the groups that no job is collecting.
    WaitingDeadBytes,
    LargeRecords,
    SmallRecords,
    RequestedGroups,
    FailingRequestedGroups,
}

const TOTAL_COUNT: usize = Total::FailingRequestedGroups as usize + 1;

/// What one group contributes, indexed by [`Total`] and by [`Queue`].
#[derive(Default)]
struct Contribution {
    totals: [u64; TOTAL_COUNT],
    ranks: [Option<u64>; Queue::ALL.len()],
}

impl Contribution {
    fn new(group: &Group, epoch: Instant) -> Self {
        let is_requested = group.saved.requested_mode.is_some();
        let totals = [
            group.allocated_bytes,
            group.get_dead_bytes(),
            if group.is_idle() { group.get_dead_bytes() } else { 0 },
            if group.running_bytes.is_none() { group.get_dead_bytes() } else { 0 },
            group.large_records.offsets.len() as u64,
            group.small_records.offsets.len() as u64,
            is_requested.into(),
            (is_requested && group.error.is_some()).into(),
        ];
        Self { totals, ranks: Queue::ALL.map(|queue| group.compute_rank(queue, epoch)) }
    }
}

pub struct RankedGroups {
    groups: BTreeMap<GroupId, Group>,
    totals: [u64; TOTAL_COUNT],
    queues: [BTreeSet<(u64, GroupId)>; Queue::ALL.len()],
    epoch: Instant,
}

impl RankedGroups {
    pub fn new() -> Self {
        let (groups, totals, queues) = Default::default();
        Self { groups, totals, queues, epoch: Instant::now() }
    }

    pub fn get_all(&self) -> &BTreeMap<GroupId, Group> {
        &self.groups
    }

    pub fn get_total(&self, total: Total) -> u64 {
        self.totals[total as usize]
    }

    /// In ascending order of rank.
    pub fn iter_queue(&self, queue: Queue) -> impl DoubleEndedIterator<Item = (GroupId, &Group)> {
        self.queues[queue as usize].iter().map(|(_, group_id)| (*group_id, &self.groups[group_id]))
    }

    /// Does nothing if the group exists.
    pub fn insert_group(&mut self, group_id: GroupId, group: Group) {
        if !self.groups.contains_key(&group_id) {
            let added = Contribution::new(&group, self.epoch);
            self.groups.insert(group_id, group);
            self.replace_contribution(group_id, Contribution::default(), added);
        }
    }

    pub fn remove_group(&mut self, group_id: GroupId) {
        if let Some(group) = self.groups.remove(&group_id) {
            let removed = Contribution::new(&group, self.epoch);
            self.replace_contribution(group_id, removed, Contribution::default());
        }
    }

    /// Returns `None` if the group does not exist.
    pub fn update_group<T>(
        &mut self,
        group_id: GroupId,
        update: impl FnOnce(&mut Group) -> T,
    ) -> Option<T> {
        let group = self.groups.get_mut(&group_id)?;
        let before = Contribution::new(group, self.epoch);
        let output = update(group);
        let after = Contribution::new(group, self.epoch);
        self.replace_contribution(group_id, before, after);
        Some(output)
    }

    fn replace_contribution(
        &mut self,
        group_id: GroupId,
        before: Contribution,
        after: Contribution,
    ) {
        for (index, total) in self.totals.iter_mut().enumerate() {
            *total = *total - before.totals[index] + after.totals[index];
        }
        for (index, queue) in self.queues.iter_mut().enumerate() {
            if before.ranks[index] != after.ranks[index] {
                if let Some(rank) = before.ranks[index] {
                    queue.remove(&(rank, group_id));
                }
                queue.extend(after.ranks[index].map(|rank| (rank, group_id)));
            }
        }
    }
}
