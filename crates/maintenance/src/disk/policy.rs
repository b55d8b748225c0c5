//! Chooses the group to collect next, and the method. Performs no I/O, and visits only a few groups.
//!
//! `journal/reclamation-proofs.md` has the measurements behind the choices.

use std::time::Duration;

use groupstore_controller::DiskSpace;
use groupstore_storage::ScanMode;
use groupstore_types::GroupId;
use tokio::time::Instant;

use super::group::{Group, Queue};
use super::job::Purpose;
use super::ranking::Total;
use super::table::GroupTable;
use crate::MaintenanceOptions;

/// A group with no new release for this many poll intervals is reclaimed once half of it is dead.
/// While releases keep coming, waiting may let the whole file be deleted.
const SETTLED_POLL_COUNT: u32 = 2;
/// Punching starts at this share of the limit of dead bytes. The rest is for the releases that have
/// not arrived yet.
const PUNCH_SHARE_OF_LIMIT: f64 = 0.6;
/// Copying starts later, because its cost per freed byte falls as the dead share rises.
const COPY_SHARE_OF_LIMIT: f64 = 0.95;
/// Under steady deletions, the deadest group has about this multiple of the disk's dead share.
const STEADY_COPY_FACTOR: f64 = 2.0;
/// A half-empty group is searched for records of failed PUTs once it has had no release for this
/// long, and not before [`Group::get_quiet_at`].
const QUIET_POLL_COUNT: u32 = 40;
/// Sealing for every few deletes would make many small files, so the open group is sealed early only
/// once this fraction of `max_group_bytes` is dead.
const MIN_OPEN_DEAD_DIVISOR: u64 = 64;
const NEARLY_FULL_FREE_PERCENT: u64 = 10;
/// See [`GroupTable::is_nearly_full`].
const MIN_FREE_GROUP_COUNT: u64 = 4;
/// How many groups at the front of a queue are considered.
const MAX_CANDIDATES: usize = 8;
/// After this many failures, a collection no longer relies on the group's record list.
const MAX_LISTED_FAILURE_COUNT: u32 = 2;

/// What the choice depends on besides the table.
pub struct SchedulingState<'a> {
    pub options: &'a MaintenanceOptions,
    pub max_group_bytes: u64,
    /// See [`crate::shard::compute_proof_delay`].
    pub proof_delay: Duration,
    pub is_nearly_full: bool,
    pub can_start_copy: bool,
    pub unix_time_ms: u64,
}

impl SchedulingState<'_> {
    /// A release is confirmed only once the groups of its other fragments are fenced too. Waiting
    /// for that avoids a scan, which would look up every record of the group.
    fn awaits_proofs(&self, group: &Group, purpose: Purpose) -> bool {
        is_within(group.sealed_at, self.proof_delay)
            || (purpose == Purpose::Scan
                && group.saved.unlisted_bytes > 0
                && is_within(group.confirmed_at, self.proof_delay))
    }

    /// Each shard forwards its releases at another time, so those of one bulk deletion arrive in
    /// parts. A packing that started with the first part would copy the records of the others.
    fn awaits_other_shards(&self, group: &Group, purpose: Purpose) -> bool {
        let delay = self.proof_delay.saturating_sub(self.options.fence_delay);
        purpose == Purpose::Pack && is_within(group.first_released_at, delay)
    }

    /// A `time_ms` that far in the future counts as old too, so that a clock that was once wrong
    /// postpones nothing.
    fn is_older(&self, time_ms: u64, age: Duration) -> bool {
        u128::from(self.unix_time_ms.abs_diff(time_ms)) >= age.as_millis()
    }
}

fn is_within(time: Option<Instant>, duration: Duration) -> bool {
    time.is_some_and(|time| time.elapsed() < duration)
}

/// One way to free dead bytes of one group.
struct Candidate {
    group_id: GroupId,
    purpose: Purpose,
    benefit: u64,
}

impl Candidate {
    fn new(group_id: GroupId, group: &Group, frees_only_large_records: bool) -> Self {
        let is_nearly_dead = group.get_dead_fraction() > 7.0 / 8.0;
        let purpose = if group.sealed_at.is_none() {
            Purpose::Seal
        } else if is_nearly_dead || group.failure_count >= MAX_LISTED_FAILURE_COUNT {
            Purpose::Scan
        } else if frees_only_large_records {
            Purpose::Punch
        } else if group.small_records.byte_count > 4 * group.saved.unlisted_bytes {
            Purpose::Pack
        } else {
            Purpose::Scan
        };
        let benefit = match frees_only_large_records {
            true => group.compute_punch_benefit(),
            false => group.compute_copy_benefit(),
        };
        Self { group_id, purpose, benefit }
    }
}

impl GroupTable {
    /// Whether space is worth many copies, and a lookup of every record. That is not so while the
    /// free space exceeds all groups and a few more: other files then fill the file system.
    pub fn is_nearly_full(&self, space: DiskSpace, max_group_bytes: u64) -> bool {
        let allocated_bytes = self.groups.get_total(Total::AllocatedBytes);
        space.free_bytes < space.capacity_bytes / 100 * NEARLY_FULL_FREE_PERCENT
            && space.free_bytes < allocated_bytes + MIN_FREE_GROUP_COUNT * max_group_bytes
    }

    /// Returns the collection that frees the most for the least work, among those worth starting.
    pub fn find_reclaimable(&self, state: &SchedulingState) -> Option<(GroupId, Purpose)> {
        let &SchedulingState { options, is_nearly_full, can_start_copy, .. } = state;
        if can_start_copy && let Some(group_id) = self.find_possible_orphans(state) {
            return Some((group_id, Purpose::Scan));
        }
        let limit = options.max_dead_fraction / if is_nearly_full { 8.0 } else { 1.0 };
        let allocated_bytes = self.groups.get_total(Total::AllocatedBytes).max(1) as f64;
        let disk_dead_fraction =
            self.groups.get_total(Total::IdleDeadBytes) as f64 / allocated_bytes;
        let min_copy_fraction = COPY_SHARE_OF_LIMIT * limit;
        // While only the groups that wait for their fences exceed the limit, copying the others at
        // `min_copy_fraction` would cost several times as much, and still not meet it.
        let unfenced_fraction =
            self.sum_unfenced_dead_bytes(state.proof_delay) as f64 / allocated_bytes;
        let min_sealed_fraction = match disk_dead_fraction - unfenced_fraction > min_copy_fraction {
            true => min_copy_fraction,
            false => (STEADY_COPY_FACTOR * min_copy_fraction).min(0.5).max(min_copy_fraction),
        };
        let settling_time = options.poll_interval * SETTLED_POLL_COUNT;
        let whole_groups = self.list_dead_groups(state).filter_map(|(group_id, group)| {
            let has_enough_dead_bytes = match disk_dead_fraction > min_copy_fraction {
                true if group.sealed_at.is_some() => {
                    group.get_dead_fraction() >= min_sealed_fraction
                }
                true => group.get_dead_fraction() >= min_copy_fraction,
                false => {
                    group.get_dead_fraction() >= 0.5 && !is_within(group.released_at, settling_time)
                }
            };
            let is_mostly_large = group.large_records.byte_count * 2 > group.get_dead_bytes();
            let candidate = Candidate::new(group_id, group, is_mostly_large);
            let is_waiting = state.awaits_proofs(group, candidate.purpose)
                || state.awaits_other_shards(group, candidate.purpose);
            (has_enough_dead_bytes && !is_waiting).then_some(candidate)
        });
        let is_list_long = self.groups.get_total(Total::LargeRecords) > self.max_listed_count / 2;
        let min_punch_fraction = PUNCH_SHARE_OF_LIMIT * limit;
        // This includes the bytes of running jobs, which wait for the index archive for a second or two.
        let needs_punching =
            self.groups.get_total(Total::DeadBytes) as f64 > min_punch_fraction * allocated_bytes;
        // A job has a fixed cost, so a group that is still receiving releases first gathers some.
        let has_full_batch = |group: &Group| {
            group.large_records.byte_count as f64
                >= min_punch_fraction * group.allocated_bytes as f64
                || !is_within(group.released_at, settling_time)
        };
        let punch = (self.groups.iter_queue(Queue::Punch).rev().take(MAX_CANDIDATES))
            .find(|(_, group)| is_list_long || (needs_punching && has_full_batch(group)))
            .map(|(group_id, group)| Candidate::new(group_id, group, true));
        let best = whole_groups
            .chain(punch)
            .filter(|candidate| can_start_copy || !candidate.purpose.is_copy())
            .max_by_key(|candidate| candidate.benefit)?;
        Some((best.group_id, best.purpose))
    }

    /// Returns a group whose remaining bytes may well be records that are never released.
    fn find_possible_orphans(&self, state: &SchedulingState) -> Option<GroupId> {
        let quiet_time = state.options.poll_interval * QUIET_POLL_COUNT;
        let quiet_group = (self.groups.iter_queue(Queue::HalfEmpty).next())
            .filter(|(_, group)| !is_within(group.released_at, quiet_time))
            .filter(|(_, group)| group.get_quiet_at() <= Some(Instant::now()));
        let depleted_group = (self.groups.iter_queue(Queue::Depleted).take(MAX_CANDIDATES))
            .find(|(_, group)| !state.awaits_proofs(group, Purpose::Scan));
        depleted_group.or(quiet_group).map(|(group_id, _)| group_id)
    }

    /// Returns the few idle groups for which a copy or a sealing would free the most.
    fn list_dead_groups(&self, state: &SchedulingState) -> impl Iterator<Item = (GroupId, &Group)> {
        let min_open_dead_bytes = match state.is_nearly_full {
            true => 1,
            false => state.max_group_bytes / MIN_OPEN_DEAD_DIVISOR,
        };
        let open_groups = (self.groups.get_all().range(self.min_open_group_id..))
            .map(|(group_id, group)| (*group_id, group))
            .filter(move |(_, group)| {
                group.is_idle() && group.get_dead_bytes() >= min_open_dead_bytes
            });
        (self.groups.iter_queue(Queue::Copy).rev().take(MAX_CANDIDATES))
            .chain(self.groups.iter_queue(Queue::MostlyDead).next())
            .chain(open_groups)
    }

    /// Returns a group that is due. Erasure has a deadline, so it precedes scrubbing. Otherwise a
    /// group that awaits verification is last, so that the damage of many groups shares a scan.
    pub fn find_audit(&self, state: &SchedulingState) -> Option<(GroupId, Purpose)> {
        let options = state.options;
        // The other half of the period is for the wait behind other groups, and for retries.
        let needs_erasure = |group: &Group| {
            state.is_older(group.saved.collected_unix_ms, options.erasure_period / 2)
        };
        let needs_scrub =
            |group: &Group| state.is_older(group.saved.scrubbed_unix_ms, options.scrub_period);
        let find_first = |queue| self.groups.iter_queue(queue).next();
        let find_due = |queue, is_due: &dyn Fn(&Group) -> bool| {
            let ends = [find_first(queue), self.groups.iter_queue(queue).next_back()];
            ends.into_iter().flatten().find(|(_, group)| is_due(group))
        };
        let (group_id, group) = find_due(Queue::Erasure, &needs_erasure)
            .or_else(|| find_first(Queue::Uncollected).filter(|_| state.is_nearly_full))
            .or_else(|| {
                find_first(Queue::RequestedErasure)
                    .filter(|(_, group)| group.is_idle() && !group.awaits_verification)
            })
            .or_else(|| find_first(Queue::Requested))
            .or_else(|| find_due(Queue::Scrub, &needs_scrub))
            .or_else(|| find_first(Queue::AwaitingVerification))?;
        let purpose = match group.saved.requested_mode {
            _ if needs_scrub(group) => Purpose::Audit(ScanMode::Payloads),
            Some(mode) => Purpose::Audit(mode),
            None if self.are_dead_records_listed(group) => Purpose::Erase,
            None => Purpose::Audit(ScanMode::Headers),
        };
        Some((group_id, purpose))
    }

    /// Old groups are the least likely to die soon by themselves.
    pub fn find_oldest_sealed(&self) -> Option<GroupId> {
        let mut groups = self.groups.get_all().iter();
        groups.find(|(_, group)| group.is_idle() && group.sealed_at.is_some()).map(|(id, _)| *id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MaintenanceError;

    #[test]
    fn group_that_awaits_verification_is_audited_last_until_its_erasure_is_due() {
        let options = MaintenanceOptions { poll_interval: Duration::ZERO, ..Default::default() };
        let [damaged_id, other_id] = [0, 1].map(GroupId::from);
        let mut table = GroupTable::restore(Default::default(), &[], damaged_id, 0, 0);
        table.add_new_groups(other_id, 0);
        table.start_pass();
        for group_id in [damaged_id, other_id] {
            table.request_collection(group_id, ScanMode::Headers);
        }
        let job = table.start_job(damaged_id, Purpose::Audit(ScanMode::Headers), 0);
        table.fail_job(job, &MaintenanceError::DamageNotVerified, &options);
        table.end_retry_delays();
        let find_group = |unix_time_ms| {
            let state = SchedulingState {
                options: &options,
                max_group_bytes: 0,
                proof_delay: Duration::ZERO,
                is_nearly_full: false,
                can_start_copy: true,
                unix_time_ms,
            };
            table.find_audit(&state).unwrap().0
        };
        assert_eq!(find_group(0), other_id);
        assert_eq!(find_group(options.erasure_period.as_millis() as u64 / 2), damaged_id);
    }

    #[test]
    fn dead_bytes_of_an_unfenced_group_cause_no_copy_of_a_barely_dead_one() {
        const GROUP_BYTES: u64 = 100 << 20;
        let options = MaintenanceOptions::default();
        let state = SchedulingState {
            options: &options,
            max_group_bytes: GROUP_BYTES,
            proof_delay: Duration::from_secs(3600),
            is_nearly_full: false,
            can_start_copy: true,
            unix_time_ms: 0,
        };
        // The last of three groups was sealed just now.
        let find_copy = |dead_percents: [u64; 3]| {
            let mut table = GroupTable::restore(Default::default(), &[], GroupId::from(3), 0, 0);
            for (file_id, dead_percent) in (0..).zip(dead_percents) {
                let age = state.proof_delay * (2 - file_id as u32);
                let mut group = Group { allocated_bytes: GROUP_BYTES, ..Group::default() };
                group.sealed_at = Some(Instant::now() - age);
                group.small_records.byte_count = GROUP_BYTES / 100 * dead_percent;
                table.groups.insert_group(GroupId::from(file_id), group);
            }
            table.find_reclaimable(&state)
        };
        let first_copy = Some((GroupId::from(0), Purpose::Pack));
        assert_eq!(find_copy([25, 0, 45]), None);
        assert_eq!(find_copy([40, 0, 45]), first_copy);
        assert_eq!(find_copy([32, 30, 45]), first_copy);
    }

    #[test]
    fn file_system_that_other_files_fill_is_not_nearly_full_while_the_groups_have_room() {
        const GIB: u64 = 1 << 30;
        let is_nearly_full = |allocated_bytes, free_bytes| {
            let mut table = GroupTable::restore(Default::default(), &[], GroupId::from(1), 0, 0);
            table
                .groups
                .insert_group(GroupId::from(0), Group { allocated_bytes, ..Group::default() });
            table.is_nearly_full(DiskSpace { capacity_bytes: 250 * GIB, free_bytes }, GIB)
        };
        assert!(!is_nearly_full(2 * GIB, 24 * GIB));
        assert!(is_nearly_full(0, 3 * GIB));
        assert!(is_nearly_full(226 * GIB, 24 * GIB));
        assert!(!is_nearly_full(224 * GIB, 26 * GIB));
    }
}
