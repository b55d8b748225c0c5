//! The releases of one shard that wait for their fences. Performs no I/O.
//!
//! Each is filed under one of its unfenced groups, so a round visits only the releases that a new
//! fence concerns.

use std::collections::BTreeMap;

use groupstore_index::maintenance::ReleasedChunk;
use groupstore_runtime::metrics::get_event_counter;
use groupstore_types::{DiskId, GroupId, Location};
use tokio::time::Instant;

#[derive(Default)]
pub struct UnprovenReleases {
    /// The fences that the shard is known to have committed.
    fences: BTreeMap<DiskId, GroupId>,
    /// By disk and group, and then by expiry. The releases without an unfenced group are under `None`.
    waiting: BTreeMap<Option<GroupKey>, BTreeMap<Instant, Vec<ReleasedChunk>>>,
    /// The highest unfenced group of each disk that a release has named.
    awaited_groups: BTreeMap<DiskId, GroupId>,
    chunk_count: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct GroupKey {
    disk_id: DiskId,
    group_id: GroupId,
}

impl UnprovenReleases {
    pub fn count_chunks(&self) -> usize {
        self.chunk_count
    }

    pub fn get_fence(&self, disk_id: DiskId) -> GroupId {
        self.fences.get(&disk_id).copied().unwrap_or_default()
    }

    /// The disks whose fences the releases wait for.
    pub fn list_awaited_disks(&self) -> impl Iterator<Item = DiskId> {
        self.awaited_groups.keys().copied()
    }

    pub fn add_release(&mut self, chunk: ReleasedChunk, expires_at: Instant) {
        let mut group_key = None;
        for &Location { disk_id, group_id, .. } in &chunk.locations {
            if group_id >= self.get_fence(disk_id) {
                let awaited_id = self.awaited_groups.entry(disk_id).or_insert(group_id);
                *awaited_id = group_id.max(*awaited_id);
                group_key = Some(GroupKey { disk_id, group_id });
            }
        }
        self.waiting.entry(group_key).or_default().entry(expires_at).or_default().push(chunk);
        self.chunk_count += 1;
    }

    /// `fences` must be committed, and above the previous ones.
    pub fn raise_fences(&mut self, fences: BTreeMap<DiskId, GroupId>) {
        self.awaited_groups.retain(|disk_id, group_id| fences.get(disk_id) <= Some(group_id));
        let is_fenced = |key: GroupKey| fences.get(&key.disk_id) > Some(&key.group_id);
        let fenced = self.waiting.extract_if(.., |key, _| key.is_some_and(is_fenced));
        let fenced = Vec::from_iter(fenced.flat_map(|(_, releases)| releases));
        self.fences.extend(fences);
        for (expires_at, chunks) in fenced {
            self.chunk_count -= chunks.len();
            chunks.into_iter().for_each(|chunk| self.add_release(chunk, expires_at));
        }
    }

    /// Removes the releases whose groups are all fenced, and those that have expired at `now`.
    pub fn take_due_releases(&mut self, now: Instant) -> Vec<ReleasedChunk> {
        let fenced = self.waiting.remove(&None).unwrap_or_default();
        let mut due = Vec::from_iter(fenced.into_values().flatten());
        self.waiting.retain(|_, releases| {
            for (_, chunks) in releases.extract_if(..=now, |_, _| true) {
                get_event_counter("dropped_proofs").inc_by(chunks.len() as u64);
                due.extend(chunks);
            }
            !releases.is_empty()
        });
        self.chunk_count -= due.len();
        if self.chunk_count == 0 {
            self.awaited_groups.clear();
        }
        due
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn create_chunk(disk_ids: &[u32], group_id: u64) -> ReleasedChunk {
        let create_location =
            |id: &u32| Location { disk_id: DiskId(*id), group_id: group_id.into(), offset: 0 };
        let locations = disk_ids.iter().map(create_location).collect();
        ReleasedChunk { fragment_length: 1, locations, unproven_owner: None }
    }

    #[test]
    fn release_is_due_once_all_its_groups_are_fenced_in_any_order() {
        for disk_ids in [[1, 2, 3], [3, 2, 1], [2, 3, 1]] {
            let now = Instant::now();
            let mut unproven = UnprovenReleases::default();
            let chunk = create_chunk(&[1, 2, 3], 5);
            unproven.add_release(chunk.clone(), now + Duration::from_secs(1));
            unproven.raise_fences(disk_ids.map(|id| (DiskId(id), 5.into())).into());
            for (index, disk_id) in disk_ids.into_iter().enumerate() {
                assert_eq!(unproven.take_due_releases(now), []);
                assert_eq!(unproven.list_awaited_disks().count(), 3 - index);
                unproven.raise_fences([(DiskId(disk_id), 6.into())].into());
            }
            assert_eq!(unproven.take_due_releases(now), [chunk]);
            assert_eq!(unproven.count_chunks(), 0);
        }
    }

    #[test]
    fn each_release_of_an_unfenced_group_expires_at_its_own_time() {
        let start = Instant::now();
        let times = [1, 2].map(|seconds| start + Duration::from_secs(seconds));
        let mut unproven = UnprovenReleases::default();
        times.into_iter().for_each(|time| unproven.add_release(create_chunk(&[1], 0), time));
        let due_counts =
            [start, times[0], times[1]].map(|now| unproven.take_due_releases(now).len());
        assert_eq!(due_counts, [0, 1, 1]);
        assert_eq!(unproven.list_awaited_disks().count(), 0);
    }
}
