//! Chooses the group to collect next, and the method. Performs no I/O, and visits only a few groups.
//!
//! `journal/reclamation-proofs.md` has the measurements behind the choices.

use std::time::Duration;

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
/// Reclamation starts at this share of the limit of dead bytes. The rest is for the releases that
/// have not arrived yet, and for the groups that are being collected.
const START_SHARE_OF_LIMIT: f64 = 0.8;
/// A half-empty group is searched for records of failed PUTs once it has had no release for this long.
const QUIET_POLL_COUNT: u32 = 40;
/// This long after a group's fence, its earlier releases are proven. A copy before that needs lookups.
const PROOF_POLL_COUNT: u32 = 3;
/// How many of the best groups are checked for having enough dead bytes to be worth a copy.
const MAX_COPY_CANDIDATES: usize = 8;
/// After this many failures, a collection no longer relies on the group's record list.
const MAX_LISTED_FAILURE_COUNT: u32 = 2;
/// A backlog is twice the limit of dead bytes and several whole groups, for this many poll intervals.
const BACKLOG_POLL_COUNT: u32 = 40;
const MIN_BACKLOG_GROUP_COUNT: u64 = 4;

/// What the choice depends on besides the table.
pub struct Circumstances<'a> {
    pub options: &'a MaintenanceOptions,
    pub max_group_bytes: u64,
    pub is_nearly_full: bool,
    pub can_start_copy: bool,
    pub unix_time_ms: u64,
}

impl Circumstances<'_> {
    /// A time in the future also counts, so a clock that was wrong postpones nothing.
    fn is_older(&self, time_ms: u64, age: Duration) -> bool {
        u128::from(self.unix_time_ms.abs_diff(time_ms)) >= age.as_millis()
    }
}

/// Returns how to free the dead bytes of `group`, or only its large records if `is_punch`.
fn choose_purpose(group: &Group, is_punch: bool) -> Purpose {
    let is_nearly_dead = group.get_dead_fraction() > 7.0 / 8.0;
    if is_nearly_dead
        || group.sealed_at.is_none()
        || group.failure_count >= MAX_LISTED_FAILURE_COUNT
    {
        Purpose::Scan
    } else if is_punch {
        Purpose::Punch
    } else if group.small_records.byte_count > 4 * group.saved.unlisted_bytes {
        Purpose::Pack
    } else {
        Purpose::Scan
    }
}

impl GroupTable {
    /// Returns the collection that frees the most for the least work, among those worth starting.
    pub fn find_reclaimable(&self, circumstances: &Circumstances) -> Option<(GroupId, Purpose)> {
        let &Circumstances { options, is_nearly_full, .. } = circumstances;
        let groups = &self.groups;
        if let Some((group_id, group)) = groups.iter_queue(Queue::Depleted).next()
            && circumstances.can_start_copy
            && (group.is_depleted_below(8)
                || group
                    .released_at
                    .is_none_or(|time| time.elapsed() >= options.poll_interval * QUIET_POLL_COUNT))
        {
            return Some((group_id, Purpose::Scan));
        }
        let max_dead_fraction = START_SHARE_OF_LIMIT * options.max_dead_fraction
            / if is_nearly_full { 8.0 } else { 1.0 };
        let is_over_limit = groups.get_total(Total::IdleDeadBytes) as f64
            > groups.get_total(Total::AllocatedBytes) as f64 * max_dead_fraction;
        let is_list_long = groups.get_total(Total::LargeRecords) > self.max_listed_count / 2;
        let is_worth_copying = |(_, group): &(GroupId, &Group)| {
            let is_settled = (group.released_at)
                .is_none_or(|time| time.elapsed() >= options.poll_interval * SETTLED_POLL_COUNT);
            let min_fraction = if is_over_limit { max_dead_fraction } else { 0.5 };
            let proof_delay = options.fence_delay + options.poll_interval * PROOF_POLL_COUNT;
            let awaits_proofs = group.sealed_at.is_some_and(|time| time.elapsed() < proof_delay);
            !awaits_proofs
                && (is_over_limit || is_settled)
                && group.get_dead_fraction() >= min_fraction
        };
        // Sealing for every few deletes would make many small files.
        let min_open_dead_bytes =
            if is_nearly_full { 1 } else { circumstances.max_group_bytes / 64 };
        let open_groups =
            groups.get_all().range(self.min_open_group_id..).filter_map(|(id, group)| {
                (group.is_idle() && group.get_dead_bytes() >= min_open_dead_bytes)
                    .then_some((*id, group))
            });
        let whole_groups = (groups.iter_queue(Queue::Copy).rev().take(MAX_COPY_CANDIDATES))
            .chain(groups.iter_queue(Queue::MostlyDead).next())
            .chain(open_groups)
            .filter(is_worth_copying)
            .map(|(id, group)| {
                (id, group, group.large_records.byte_count * 2 > group.get_dead_bytes())
            });
        let punch =
            groups.iter_queue(Queue::Punch).next_back().filter(|_| is_over_limit || is_list_long);
        let candidates = whole_groups.chain(punch.map(|(id, group)| (id, group, true)));
        let (group_id, purpose, _) = candidates
            .map(|(group_id, group, is_punch)| {
                let benefit = if is_punch {
                    group.compute_punch_benefit()
                } else {
                    group.compute_copy_benefit()
                };
                (group_id, choose_purpose(group, is_punch), benefit)
            })
            .filter(|(_, purpose, _)| *purpose == Purpose::Punch || circumstances.can_start_copy)
            .max_by_key(|(.., benefit)| *benefit)?;
        Some((group_id, purpose))
    }

    /// Returns a group that is due. Erasure has a deadline, so it precedes scrubbing. Otherwise a
    /// group that awaits verification is last, so that the damage of many groups shares a scan.
    pub fn find_audit(&self, circumstances: &Circumstances) -> Option<(GroupId, Purpose)> {
        let options = circumstances.options;
        // The other half of the period is for the wait behind other groups, and for retries.
        let needs_erasure = |group: &Group| {
            circumstances.is_older(group.saved.collected_unix_ms, options.erasure_period / 2)
        };
        let needs_scrub = |group: &Group| {
            circumstances.is_older(group.saved.scrubbed_unix_ms, options.scrub_period)
        };
        let find_first = |queue| self.groups.iter_queue(queue).next();
        let find_due = |queue, is_due: &dyn Fn(&Group) -> bool| {
            let ends = [find_first(queue), self.groups.iter_queue(queue).next_back()];
            ends.into_iter().flatten().find(|(_, group)| is_due(group))
        };
        let (group_id, group) = find_due(Queue::Erasure, &needs_erasure)
            .or_else(|| find_first(Queue::Uncollected).filter(|_| circumstances.is_nearly_full))
            .or_else(|| find_first(Queue::Requested))
            .or_else(|| find_due(Queue::Scrub, &needs_scrub))
            .or_else(|| find_first(Queue::AwaitingVerification))?;
        let is_listed =
            group.looked_up_gap_count == Some(self.gap_count) && group.saved.was_collected;
        let purpose = match group.saved.requested_mode {
            _ if needs_scrub(group) => Purpose::Audit(ScanMode::Payloads),
            Some(mode) => Purpose::Audit(mode),
            None if is_listed => Purpose::Erase,
            None => Purpose::Audit(ScanMode::Headers),
        };
        Some((group_id, purpose))
    }

    /// Old groups are the least likely to die soon by themselves.
    pub fn find_oldest_sealed(&self) -> Option<GroupId> {
        let mut groups = self.groups.get_all().iter();
        groups.find(|(_, group)| group.is_idle() && group.sealed_at.is_some()).map(|(id, _)| *id)
    }

    pub fn track_backlog(&mut self, options: &MaintenanceOptions, max_group_bytes: u64) {
        let dead_bytes = self.groups.get_total(Total::DeadBytes);
        let max_fraction = (2.0 * options.max_dead_fraction).min(0.75);
        let is_behind = dead_bytes > MIN_BACKLOG_GROUP_COUNT * max_group_bytes
            && dead_bytes as f64
                > self.groups.get_total(Total::AllocatedBytes) as f64 * max_fraction;
        self.backlog_since = is_behind.then(|| self.backlog_since.unwrap_or_else(Instant::now));
    }

    pub fn has_backlog(&self, options: &MaintenanceOptions) -> bool {
        self.backlog_since
            .is_some_and(|time| time.elapsed() >= options.poll_interval * BACKLOG_POLL_COUNT)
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
        table.request_pass(ScanMode::Headers);
        let job = table.start_job(damaged_id, Purpose::Audit(ScanMode::Headers), 0);
        table.fail_job(job, &MaintenanceError::DamageNotVerified, &options);
        table.end_retry_delays();
        let find_group = |unix_time_ms| {
            let (is_nearly_full, can_start_copy) = (false, true);
            let circumstances = Circumstances {
                options: &options,
                max_group_bytes: 0,
                is_nearly_full,
                can_start_copy,
                unix_time_ms,
            };
            table.find_audit(&circumstances).unwrap().0
        };
        assert_eq!(find_group(0), other_id);
        assert_eq!(find_group(options.erasure_period.as_millis() as u64 / 2), damaged_id);
    }
}
