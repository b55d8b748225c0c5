//! Decides whether a disk that missed releases must look up all its records. Performs no I/O.
//!
//! A shard notes each miss, in case the forwarder dies. A forwarder that survives still has the
//! affected groups in its outbox, and the disk then looks up only those. Otherwise one timeout
//! would cost a lookup of every record on the disk.
//!
//! Invariant: a disk is retained only while the outbox has the group of each release that it missed.

use std::collections::BTreeSet;

use groupstore_index::maintenance::{Acknowledgement, MissedReleases};
use groupstore_types::DiskId;

#[derive(Default)]
pub struct RetainedMisses {
    disks: BTreeSet<DiskId>,
    /// The shard's [`MissedReleases::miss_count`] if no other forwarder has changed it.
    expected_miss_count: u64,
}

impl RetainedMisses {
    pub fn contains(&self, disk_id: DiskId) -> bool {
        self.disks.contains(&disk_id)
    }

    /// Starts a round. An unexpected count may stand for misses that this forwarder never saw.
    pub fn check_shard(&mut self, missed: &MissedReleases) {
        if missed.miss_count != self.expected_miss_count {
            self.disks.clear();
            self.expected_miss_count = missed.miss_count;
        }
    }

    /// `missed` is from the start of the round. `truncated_disks` lost groups to the outbox's limit.
    pub fn record_delivery(
        &mut self,
        missed: &MissedReleases,
        undelivered_disks: &[DiskId],
        truncated_disks: &[DiskId],
    ) {
        let is_complete = |disk_id: &DiskId| {
            (self.contains(*disk_id) || !missed.disks.contains_key(disk_id))
                && !truncated_disks.contains(disk_id)
        };
        self.disks = undelivered_disks.iter().copied().filter(is_complete).collect();
    }

    /// Must be called only if the shard is known to have applied `acknowledgement`.
    pub fn record_acknowledgement(&mut self, acknowledgement: &Acknowledgement) {
        if !acknowledgement.missed_disks.is_empty() || !acknowledgement.notified.is_empty() {
            self.expected_miss_count += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DISK_ID: DiskId = DiskId(1);

    fn create_missed(miss_count: u64) -> MissedReleases {
        MissedReleases { disks: [(DISK_ID, miss_count)].into(), miss_count }
    }

    /// Runs a round in which the disk does not answer. Returns whether it began without a gap.
    fn miss_round(
        misses: &mut RetainedMisses,
        missed: &MissedReleases,
        truncated: &[DiskId],
    ) -> bool {
        misses.check_shard(missed);
        let was_retained = misses.contains(DISK_ID);
        misses.record_delivery(missed, &[DISK_ID], truncated);
        let missed_disks = vec![DISK_ID];
        misses.record_acknowledgement(&Acknowledgement { missed_disks, ..Default::default() });
        was_retained
    }

    #[test]
    fn disk_is_retained_until_another_forwarder_notes_a_miss() {
        let misses = &mut RetainedMisses::default();
        miss_round(misses, &MissedReleases::default(), &[]);
        let rounds = [1, 2, 4, 5].map(|count| miss_round(misses, &create_missed(count), &[]));
        assert_eq!(rounds, [true, true, false, false]);
    }

    #[test]
    fn disk_is_not_retained_after_an_inherited_miss_or_a_truncation() {
        for (missed, truncated) in [(create_missed(1), &[][..]), (Default::default(), &[DISK_ID])] {
            let misses = &mut RetainedMisses::default();
            miss_round(misses, &missed, truncated);
            for count in missed.miss_count + 1..4 {
                assert!(!miss_round(misses, &create_missed(count), &[]), "count={count}");
            }
        }
    }
}
