//! Decides which jobs an apply worker runs next. Performs no I/O.
//!
//! Invariant: at most one worker holds a Raft group at a time, which keeps its jobs in order. A
//! batch has one [`Priority`], so no caller waits for a follower's entries.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use raft::eraftpb::Entry;

use crate::events::Event;
use crate::keyspace::RaftGroupMeta;
use crate::memory::Reservation;
use crate::proposals::Call;
use crate::store::Store;
use crate::write_set::WriteSet;
use crate::{RaftGroupId, RowCache};

pub type StoreTask = Box<dyn FnOnce(&dyn Store) -> io::Result<Option<Event>> + Send>;

pub enum Job {
    Apply(Entry, Vec<Call>),
    Write(WriteSet, Reservation),
    Run(StoreTask),
}

impl Job {
    fn get_entry_bytes(&self) -> usize {
        match self {
            Self::Apply(entry, _) => entry.data.len(),
            Self::Write(write_set, _) => write_set.count_bytes(),
            Self::Run(_) => 0,
        }
    }
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// A follower's entries, for which nobody waits.
    #[default]
    Background,
    Foreground,
}

impl Priority {
    pub const ALL: [Self; 2] = [Self::Foreground, Self::Background];

    /// A batch takes no further job once it has this many bytes of entries. The store's writes
    /// share a queue, so this also bounds how long a background write delays a foreground one.
    fn get_max_batch_bytes(self) -> usize {
        match self {
            Self::Background => 64 << 10,
            Self::Foreground => 16 << 10,
        }
    }
}

/// What a Raft group's previous batch left for the next one.
pub struct ApplyCache {
    pub meta: RaftGroupMeta,
    pub rows: RowCache,
}

/// One Raft group's part of a batch.
pub struct ReplicaJobs {
    pub group_id: RaftGroupId,
    pub priority: Priority,
    pub jobs: Vec<Job>,
    pub cache: Option<ApplyCache>,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
enum Schedule {
    #[default]
    Idle,
    Waiting,
    Running,
}

#[derive(Default)]
struct ReplicaQueue {
    jobs: VecDeque<Job>,
    /// The highest priority among the jobs that were queued since `jobs` was last empty.
    priority: Priority,
    schedule: Schedule,
    cache: Option<ApplyCache>,
}

#[derive(Default)]
pub struct JobQueue {
    groups: BTreeMap<RaftGroupId, ReplicaQueue>,
    /// The groups that wait for a worker, indexed by priority.
    waiting_ids: [VecDeque<RaftGroupId>; 2],
}

impl JobQueue {
    pub fn has_waiting_jobs(&self, priority: Priority) -> bool {
        !self.waiting_ids[priority as usize].is_empty()
    }

    /// The group's earlier jobs inherit `priority`, because `job` waits for them.
    pub fn push_job(&mut self, group_id: RaftGroupId, job: Job, priority: Priority) {
        let group = self.groups.entry(group_id).or_default();
        if group.schedule == Schedule::Waiting && group.priority < priority {
            self.waiting_ids[group.priority as usize].retain(|id| *id != group_id);
            group.schedule = Schedule::Idle;
        }
        if group.jobs.is_empty() || group.priority < priority {
            group.priority = priority;
        }
        group.jobs.push_back(job);
        if group.schedule == Schedule::Idle {
            group.schedule = Schedule::Waiting;
            self.waiting_ids[group.priority as usize].push_back(group_id);
        }
    }

    /// The batch's groups are held until [`Self::release_batch`].
    pub fn acquire_batch(&mut self, priority: Priority) -> Vec<ReplicaJobs> {
        let mut batch = Vec::new();
        let mut entry_bytes = 0;
        let max_bytes = priority.get_max_batch_bytes();
        while entry_bytes < max_bytes
            && let Some(group_id) = self.waiting_ids[priority as usize].pop_front()
        {
            let group = self.groups.get_mut(&group_id).expect("a waiting group has a queue");
            assert_eq!(group.schedule, Schedule::Waiting, "{group_id:?} is acquired twice");
            assert_eq!(group.priority, priority, "{group_id:?} waits in the wrong queue");
            group.schedule = Schedule::Running;
            let mut jobs = Vec::new();
            while let Some(job) = group.jobs.pop_front_if(|_| entry_bytes < max_bytes) {
                entry_bytes += job.get_entry_bytes();
                jobs.push(job);
            }
            batch.push(ReplicaJobs { group_id, priority, jobs, cache: group.cache.take() });
        }
        batch
    }

    pub fn release_batch(&mut self, batch: Vec<ReplicaJobs>) {
        for ReplicaJobs { group_id, cache, .. } in batch {
            let group = self.groups.get_mut(&group_id).expect("a running group has a queue");
            assert_eq!(group.schedule, Schedule::Running, "{group_id:?} was not held");
            group.cache = cache;
            group.schedule = if group.jobs.is_empty() { Schedule::Idle } else { Schedule::Waiting };
            if group.schedule == Schedule::Waiting {
                self.waiting_ids[group.priority as usize].push_back(group_id);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEADER_ID: RaftGroupId = RaftGroupId(1);
    const FOLLOWER_ID: RaftGroupId = RaftGroupId(2);

    fn create_job(index: u64, entry_bytes: usize) -> Job {
        let entry = Entry { index, data: vec![0; entry_bytes].into(), ..Entry::default() };
        Job::Apply(entry, Vec::new())
    }

    fn list_indexes(batch: &[ReplicaJobs]) -> Vec<u64> {
        let get_index = |job: &Job| match job {
            Job::Apply(entry, _) => entry.index,
            _ => unreachable!("the tests queue only entries"),
        };
        batch.iter().flat_map(|group| &group.jobs).map(get_index).collect()
    }

    #[test]
    fn foreground_batch_takes_no_background_jobs() {
        let mut queue = JobQueue::default();
        queue.push_job(FOLLOWER_ID, create_job(1, 100), Priority::Background);
        queue.push_job(LEADER_ID, create_job(2, 100), Priority::Foreground);
        assert_eq!(list_indexes(&queue.acquire_batch(Priority::Foreground)), [2]);
        assert_eq!(list_indexes(&queue.acquire_batch(Priority::Background)), [1]);
    }

    #[test]
    fn backlog_of_a_new_leader_is_applied_in_order_in_the_foreground() {
        let mut queue = JobQueue::default();
        for index in 1..=3 {
            queue.push_job(FOLLOWER_ID, create_job(index, 1 << 20), Priority::Background);
        }
        let first_batch = queue.acquire_batch(Priority::Background);
        assert_eq!(list_indexes(&first_batch), [1]);
        queue.push_job(FOLLOWER_ID, create_job(4, 100), Priority::Foreground);
        assert!(queue.acquire_batch(Priority::Foreground).is_empty(), "the group is held");
        queue.release_batch(first_batch);
        for expected_index in 2..=4 {
            assert!(!queue.has_waiting_jobs(Priority::Background));
            let batch = queue.acquire_batch(Priority::Foreground);
            assert_eq!(list_indexes(&batch), [expected_index]);
            queue.release_batch(batch);
        }
    }
}
