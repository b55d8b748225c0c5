//! The releases that wait for each disk. Performs no I/O.
//!
//! Invariants: a [`Ticket`] counts as delivered only after its disk has received the byte count of
//! each of its groups, or has been told of a gap. A proof is sent only under the disk incarnation
//! with which it was added.

use std::collections::BTreeMap;
use std::mem::take;

use groupstore_runtime::metrics::get_event_counter;
use groupstore_types::{DiskId, GroupId};
use tokio::time::Instant;

use crate::protocol::{DeadRecord, DiskReleases, GroupReleases};

/// Includes the spare capacity of the map's nodes.
const BYTES_PER_GROUP: usize = 2 * size_of::<(GroupId, GroupReleases)>();

/// Identifies one call of [`DiskQueues::add_releases`]. A disk's tickets are delivered in order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket {
    number: u64,
    pub issued_at: Instant,
}

/// The merged releases of consecutive tickets of one disk.
struct Batch {
    first_ticket: Ticket,
    releases: DiskReleases,
    record_count: usize,
}

impl Batch {
    fn new(first_ticket: Ticket, releases: DiskReleases) -> Self {
        let record_count = releases.groups.values().map(|group| group.dead_records.len()).sum();
        Self { first_ticket, releases, record_count }
    }

    fn count_bytes(&self) -> usize {
        self.record_count * size_of::<DeadRecord>() + self.releases.groups.len() * BYTES_PER_GROUP
    }

    fn discard_proofs(&mut self) {
        if self.record_count > 0 {
            get_event_counter("dropped_proofs").inc_by(take(&mut self.record_count) as u64);
            self.releases.groups.values_mut().for_each(GroupReleases::discard_proofs);
        }
    }

    fn append(&mut self, mut later: Self) {
        if self.releases.incarnation < later.releases.incarnation {
            self.discard_proofs();
            self.releases.incarnation = later.releases.incarnation;
        } else if self.releases.incarnation > later.releases.incarnation {
            later.discard_proofs();
        }
        self.record_count += later.record_count;
        self.releases.has_gap |= later.releases.has_gap;
        for (group_id, releases) in later.releases.groups {
            self.releases.groups.entry(group_id).or_default().append(releases);
        }
    }
}

#[derive(Default)]
struct DiskQueue {
    /// The first ticket of the report that awaits its response.
    sent_ticket: Option<Ticket>,
    waiting: Option<Batch>,
    /// From the disk's latest response.
    permitted_fence: GroupId,
}

pub struct DiskQueues {
    disks: BTreeMap<DiskId, DiskQueue>,
    max_waiting_bytes: usize,
    ticket_count: u64,
}

impl DiskQueues {
    pub fn new(max_waiting_bytes: usize) -> Self {
        Self { disks: BTreeMap::new(), max_waiting_bytes, ticket_count: 0 }
    }

    pub fn add_releases(&mut self, releases: BTreeMap<DiskId, DiskReleases>) -> Ticket {
        self.ticket_count += 1;
        let ticket = Ticket { number: self.ticket_count, issued_at: Instant::now() };
        for (disk_id, releases) in releases {
            let batch = Batch::new(ticket, releases);
            match &mut self.disks.entry(disk_id).or_default().waiting {
                Some(waiting) => waiting.append(batch),
                waiting => *waiting = Some(batch),
            }
        }
        self.enforce_limit();
        ticket
    }

    /// Reduces the largest batch to byte counts, and then to a gap, until the batches fit.
    fn enforce_limit(&mut self) {
        let mut batches =
            Vec::from_iter(self.disks.values_mut().flat_map(|disk| &mut disk.waiting));
        while batches.iter().map(|batch| batch.count_bytes()).sum::<usize>()
            > self.max_waiting_bytes
            && let Some(largest) = batches.iter_mut().max_by_key(|batch| batch.count_bytes())
        {
            if largest.record_count > 0 {
                largest.discard_proofs();
            } else {
                largest.releases.groups.clear();
                largest.releases.has_gap = true;
            }
        }
    }

    /// Returns the disk's oldest undelivered ticket, unless `ticket` is delivered.
    pub fn find_undelivered(&self, disk_id: DiskId, ticket: Ticket) -> Option<Ticket> {
        let disk = self.disks.get(&disk_id)?;
        let oldest = disk.sent_ticket.or(disk.waiting.as_ref().map(|batch| batch.first_ticket));
        oldest.filter(|oldest| *oldest <= ticket)
    }

    pub fn get_permitted_fence(&self, disk_id: DiskId) -> GroupId {
        self.disks.get(&disk_id).map(|disk| disk.permitted_fence).unwrap_or_default()
    }

    /// The tickets of the other disks count as delivered.
    pub fn retain_disks(&mut self, should_retain: impl Fn(DiskId) -> bool) {
        self.disks.retain(|disk_id, _| should_retain(*disk_id));
    }

    /// Groups the waiting releases by destination. Skips the disks that have no destination, or whose
    /// previous releases have not been passed to [`Self::finish_delivery`].
    pub fn start_deliveries<D: Ord>(
        &mut self,
        find_destination: impl Fn(DiskId) -> Option<D>,
    ) -> BTreeMap<D, BTreeMap<DiskId, DiskReleases>> {
        let mut reports = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (&disk_id, disk) in &mut self.disks {
            if disk.sent_ticket.is_none()
                && let Some(destination) = find_destination(disk_id)
                && let Some(batch) = disk.waiting.take()
            {
                disk.sent_ticket = Some(batch.first_ticket);
                reports.entry(destination).or_default().insert(disk_id, batch.releases);
            }
        }
        reports
    }

    /// The releases of each disk in `report` that has not answered with a fence wait again.
    pub fn finish_delivery(
        &mut self,
        report: BTreeMap<DiskId, DiskReleases>,
        fences: &BTreeMap<DiskId, GroupId>,
    ) {
        let mut has_failure = false;
        for (disk_id, releases) in report {
            let Some(disk) = self.disks.get_mut(&disk_id) else { continue };
            let Some(first_ticket) = disk.sent_ticket.take() else { continue };
            if let Some(fence) = fences.get(&disk_id) {
                disk.permitted_fence = *fence;
                continue;
            }
            let mut batch = Batch::new(first_ticket, releases);
            if let Some(later) = disk.waiting.take() {
                batch.append(later);
            }
            disk.waiting = Some(batch);
            has_failure = true;
        }
        if has_failure {
            self.enforce_limit();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    const DISK_ID: DiskId = DiskId(1);
    const RECORD_LENGTH: u32 = 100;

    fn create_releases(incarnation: u32, group_id: u64, offsets: Range<u64>) -> DiskReleases {
        let dead_records =
            offsets.map(|offset| DeadRecord { offset, length: RECORD_LENGTH }).collect();
        let group = GroupReleases { dead_records, ..Default::default() };
        DiskReleases { incarnation, has_gap: false, groups: [(group_id.into(), group)].into() }
    }

    fn start_delivery(queues: &mut DiskQueues) -> BTreeMap<DiskId, DiskReleases> {
        queues.start_deliveries(|_| Some(())).remove(&()).unwrap_or_default()
    }

    fn list_offsets(releases: &DiskReleases) -> Vec<u64> {
        let records = releases.groups.values().flat_map(|group| &group.dead_records);
        records.map(|record| record.offset).collect()
    }

    #[test]
    fn releases_of_many_shards_share_one_report_per_node() {
        let mut queues = DiskQueues::new(usize::MAX);
        for offset in 0..256 {
            let create_entry = |id| (DiskId(id), create_releases(1, 0, offset..offset + 1));
            queues.add_releases((0..12).map(create_entry).collect());
        }
        let reports = queues.start_deliveries(|disk_id| Some(disk_id.0 / 4));
        assert_eq!(Vec::from_iter(reports.values().map(BTreeMap::len)), [4, 4, 4]);
        for releases in reports.values().flat_map(BTreeMap::values) {
            assert_eq!(list_offsets(releases), Vec::from_iter(0..256));
        }
    }

    #[test]
    fn ticket_is_undelivered_until_its_own_report_is_answered() {
        let mut queues = DiskQueues::new(usize::MAX);
        let fences = [(DISK_ID, GroupId::from(7))].into();
        let first = queues.add_releases([(DISK_ID, create_releases(1, 0, 0..1))].into());
        let report = start_delivery(&mut queues);
        let second = queues.add_releases([(DISK_ID, create_releases(1, 0, 1..2))].into());
        assert!(start_delivery(&mut queues).is_empty());
        queues.finish_delivery(report, &BTreeMap::new());
        assert_eq!(queues.find_undelivered(DISK_ID, first), Some(first));

        let report = start_delivery(&mut queues);
        assert_eq!(list_offsets(&report[&DISK_ID]), [0, 1]);
        let third = queues.add_releases([(DISK_ID, create_releases(1, 0, 2..3))].into());
        assert_eq!(queues.find_undelivered(DISK_ID, second), Some(first));
        queues.finish_delivery(report, &fences);
        let undelivered = [second, third].map(|ticket| queues.find_undelivered(DISK_ID, ticket));
        assert_eq!(undelivered, [None, Some(third)]);
        assert_eq!(queues.get_permitted_fence(DISK_ID), GroupId::from(7));
    }

    #[test]
    fn proofs_of_an_older_incarnation_become_byte_counts_in_either_order() {
        for incarnations in [[1, 2], [2, 1]] {
            let mut queues = DiskQueues::new(usize::MAX);
            for incarnation in incarnations {
                let offset = u64::from(incarnation);
                let releases = create_releases(incarnation, 0, offset..offset + 1);
                queues.add_releases([(DISK_ID, releases)].into());
            }
            let releases = &start_delivery(&mut queues)[&DISK_ID];
            assert_eq!((releases.incarnation, list_offsets(releases)), (2, vec![2]));
            assert_eq!(releases.groups[&GroupId::from(0)].unproven_bytes, RECORD_LENGTH.into());
        }
    }

    #[test]
    fn limit_reduces_only_the_largest_queue_to_byte_counts_and_then_to_a_gap() {
        const OTHER_DISK_ID: DiskId = DiskId(2);
        for (group_count, has_gap) in [(2, false), (20, true)] {
            let mut queues = DiskQueues::new(10 * BYTES_PER_GROUP);
            queues.add_releases([(OTHER_DISK_ID, create_releases(1, 0, 0..2))].into());
            for group_id in 0..group_count {
                queues.add_releases([(DISK_ID, create_releases(1, group_id, 0..1000))].into());
            }
            let report = start_delivery(&mut queues);
            assert_eq!(list_offsets(&report[&OTHER_DISK_ID]), [0, 1]);
            let releases = &report[&DISK_ID];
            assert!(list_offsets(releases).is_empty() && releases.groups.len() < 10);
            assert_eq!(releases.has_gap, has_gap);
            let expected_bytes = 1000 * u64::from(RECORD_LENGTH);
            assert!(releases.groups.values().all(|group| group.unproven_bytes == expected_bytes));
        }
    }
}
