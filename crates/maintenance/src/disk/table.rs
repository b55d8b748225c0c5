//! What a disk's worker knows about each group, and which group it takes next. Performs no I/O.
//!
//! Everything here only schedules work: losing it costs scans, not data.

use std::collections::BTreeMap;
use std::time::Duration;

use groupstore_storage::{GroupStatus, ScanMode};
use groupstore_types::GroupId;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::protocol::{DeadRecords, DiskProgress};
use crate::{MaintenanceError, MaintenanceOptions};

/// A group with no new hint for this many poll intervals is reclaimed once half of it is dead.
/// While hints keep coming, waiting may let the whole file be deleted.
const SETTLED_POLL_COUNT: u32 = 2;
/// Scanning and packing cost more than punching, so they wait for this many times the limit.
const SCAN_LIMIT_RATIO: f64 = 1.25;
/// The syncs and queries of one collection cost about as much as scanning this many bytes.
const JOB_COST_BYTES: u64 = 1 << 20;
const MIN_REPORTED_FAILURE_COUNT: u32 = 4;
/// A group is punched once it has its share of this many hinted records, which bounds memory.
const MAX_LISTED_RECORDS: usize = 2 << 20;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Group {
    /// The sum of the hints since the last collection began.
    dead_bytes: u64,
    /// No record that lost its reference before this time remains.
    collected_unix_ms: u64,
    scrubbed_unix_ms: u64,
    /// Until then it may hold records of failed PUTs, for which there are no hints.
    was_collected: bool,
    requested_mode: Option<ScanMode>,
    #[serde(skip)]
    allocated_bytes: u64,
    #[serde(skip)]
    length: u64,
    /// The part of `dead_bytes` that can be freed without a scan.
    #[serde(skip)]
    large_dead_records: Vec<(u64, u64)>,
    #[serde(skip)]
    sealed_at: Option<Instant>,
    #[serde(skip)]
    hinted_at: Option<Instant>,
    #[serde(skip)]
    retry_at: Option<Instant>,
    #[serde(skip)]
    failure_count: u32,
    /// Present while its collection keeps failing.
    #[serde(skip)]
    error: Option<String>,
    /// Its last collection found damage that the shards had not verified yet.
    #[serde(skip)]
    awaits_verification: bool,
    #[serde(skip)]
    is_running: bool,
}

impl Group {
    fn get_dead_bytes(&self) -> u64 {
        self.dead_bytes.min(self.allocated_bytes)
    }

    fn get_dead_permille(&self) -> u64 {
        self.get_dead_bytes() * 1000 / self.allocated_bytes.max(1)
    }

    /// The bytes that a collection frees, per thousand that it processes.
    fn compute_benefit(&self) -> u64 {
        let processed_bytes =
            if self.is_punchable() { self.get_dead_bytes() } else { self.allocated_bytes };
        self.get_dead_bytes() * 1000 / (JOB_COST_BYTES + processed_bytes)
    }

    /// Whether most dead bytes are listed, and too much stays live to remove the file.
    fn is_punchable(&self) -> bool {
        let listed_bytes: u64 = self.large_dead_records.iter().map(|(_, length)| length).sum();
        listed_bytes * 2 > self.dead_bytes
            && self.allocated_bytes - self.get_dead_bytes() > self.length / 8
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// Frees space, as fast as deletes require.
    Reclaim,
    /// A periodic or requested collection, at the scrub rate.
    Audit(ScanMode),
    /// Moves the live records to emptier disks.
    Rebalance,
}

pub struct Job {
    pub group_id: GroupId,
    pub purpose: Purpose,
    /// `None` if the group may still be open.
    pub sealed_at: Option<Instant>,
    /// Ascending. If there are any, only these records are collected.
    pub offsets: Vec<u64>,
    start_unix_ms: u64,
    hinted_bytes: u64,
    request_count: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct GroupTable {
    groups: BTreeMap<GroupId, Group>,
    /// The latest incarnation whose start was reported to the index.
    pub reported_incarnation: u32,
    pub saved_unix_ms: u64,
    /// Tells a job whether a pass was requested after it began.
    #[serde(skip)]
    request_count: u64,
    /// Every existing group below this one is in the table, with its final size.
    #[serde(skip)]
    pub min_open_group_id: GroupId,
}

impl GroupTable {
    /// Keeps the groups that survived a restart. One that was not saved is newer than the table.
    pub fn restore_groups(
        &mut self,
        statuses: &[GroupStatus],
        open_group_id: GroupId,
        unix_time_ms: u64,
    ) {
        let mut saved = std::mem::take(&mut self.groups);
        self.min_open_group_id = open_group_id;
        for status in statuses {
            let unsaved = Group {
                scrubbed_unix_ms: unix_time_ms,
                collected_unix_ms: self.saved_unix_ms,
                ..Group::default()
            };
            self.groups.insert(status.group_id, saved.remove(&status.group_id).unwrap_or(unsaved));
            self.update_group(*status, unix_time_ms);
        }
    }

    pub fn update_group(&mut self, status: GroupStatus, unix_time_ms: u64) {
        let is_sealed = status.group_id < self.min_open_group_id;
        let group = self.insert_group(status.group_id, unix_time_ms);
        (group.allocated_bytes, group.length) = (status.allocated_bytes, status.length);
        group.sealed_at = group.sealed_at.or(is_sealed.then(Instant::now));
    }

    fn insert_group(&mut self, group_id: GroupId, unix_time_ms: u64) -> &mut Group {
        let (collected_unix_ms, scrubbed_unix_ms) = (unix_time_ms, unix_time_ms);
        let group = Group { collected_unix_ms, scrubbed_unix_ms, ..Group::default() };
        self.groups.entry(group_id).or_insert(group)
    }

    /// `open_group_id` is the volume's current one, which the table may not have seen yet.
    pub fn add_new_groups(&mut self, open_group_id: GroupId, unix_time_ms: u64) {
        for file_id in u64::from(self.min_open_group_id)..=open_group_id.into() {
            self.insert_group(file_id.into(), unix_time_ms);
        }
    }

    pub fn add_hint(&mut self, group_id: GroupId, hint: DeadRecords) {
        let max_listed_count = 2 * MAX_LISTED_RECORDS / self.groups.len().max(1);
        if let Some(group) = self.groups.get_mut(&group_id) {
            group.dead_bytes = group.dead_bytes.saturating_add(hint.byte_count);
            if group.large_dead_records.len() <= max_listed_count {
                group.large_dead_records.extend(hint.large_records);
            }
            group.hinted_at = Some(Instant::now());
        }
    }

    pub fn request_pass(&mut self, mode: ScanMode) {
        self.request_count += 1;
        for group in self.groups.values_mut() {
            (group.retry_at, group.failure_count, group.error) = (None, 0, None);
            if group.requested_mode != Some(ScanMode::Payloads) {
                group.requested_mode = Some(mode);
            }
        }
    }

    pub fn get_progress(&self) -> DiskProgress {
        let mut progress = DiskProgress::default();
        for group in self.groups.values() {
            progress.allocated_bytes += group.allocated_bytes;
            progress.dead_bytes += group.get_dead_bytes();
            progress.group_count += 1;
            if group.requested_mode.is_some() {
                progress.requested_group_count += 1;
                progress.failing_group_count += u64::from(group.error.is_some());
            }
        }
        progress
    }

    pub fn find_error(&self) -> Option<String> {
        self.groups.values().find_map(|group| group.error.clone())
    }

    fn list_idle_groups(&self) -> impl Iterator<Item = (GroupId, &Group)> {
        let now = Some(Instant::now());
        let groups = self.groups.iter().map(|(group_id, group)| (*group_id, group));
        groups.filter(move |(_, group)| !group.is_running && group.retry_at <= now)
    }

    /// Returns the group that frees the most for the least work, among those worth a collection.
    pub fn find_reclaimable(
        &self,
        options: &MaintenanceOptions,
        min_open_dead_bytes: u64,
        is_nearly_full: bool,
    ) -> Option<GroupId> {
        let dead_bytes: u64 =
            self.list_idle_groups().map(|(_, group)| group.get_dead_bytes()).sum();
        let allocated_bytes: u64 = self.groups.values().map(|group| group.allocated_bytes).sum();
        let max_dead_fraction = options.max_dead_fraction / if is_nearly_full { 8.0 } else { 1.0 };
        let limit_ratio = dead_bytes as f64 / (allocated_bytes as f64 * max_dead_fraction);
        let settled_age = options.poll_interval * SETTLED_POLL_COUNT;
        let candidates = self.list_idle_groups().filter(|(_, group)| {
            let is_over_limit = limit_ratio > SCAN_LIMIT_RATIO
                || (limit_ratio > 1.0
                    && (group.is_punchable() || group.get_dead_permille() >= 500));
            let min_permille = match group
                .hinted_at
                .is_none_or(|time| time.elapsed() >= settled_age)
            {
                _ if is_over_limit || is_nearly_full => (max_dead_fraction * 1000.0) as u64,
                true if group.large_dead_records.len() > MAX_LISTED_RECORDS / self.groups.len() => {
                    1
                }
                true => 500,
                false => return false,
            };
            // Sealing for every few deletes would make many small files.
            let can_seal = is_nearly_full || group.dead_bytes >= min_open_dead_bytes;
            group.get_dead_permille() >= min_permille.max(1)
                && (group.sealed_at.is_some() || can_seal)
        });
        candidates.max_by_key(|(_, group)| group.compute_benefit()).map(|(group_id, _)| group_id)
    }

    /// Returns a group that is due. Erasure has a deadline, so it precedes scrubbing. Otherwise a
    /// group that awaits verification is last, so that the damage of many groups shares a scan.
    pub fn find_audit(
        &self,
        options: &MaintenanceOptions,
        unix_time_ms: u64,
        is_nearly_full: bool,
    ) -> Option<(GroupId, Purpose)> {
        let is_older = |time_ms: u64, age: Duration| {
            u128::from(unix_time_ms.abs_diff(time_ms)) >= age.as_millis()
        };
        let due_groups = self.list_idle_groups().filter_map(|(group_id, group)| {
            // The other half of the period is for the wait behind other groups, and for retries.
            let needs_erasure = is_older(group.collected_unix_ms, options.erasure_period / 2)
                || (is_nearly_full && !group.was_collected && group.sealed_at.is_some());
            let needs_scrub = is_older(group.scrubbed_unix_ms, options.scrub_period)
                || group.requested_mode == Some(ScanMode::Payloads);
            let mode = if needs_scrub { ScanMode::Payloads } else { ScanMode::Headers };
            (needs_erasure || needs_scrub || group.requested_mode.is_some()).then_some((
                (
                    !needs_erasure,
                    !needs_erasure && group.awaits_verification,
                    group.collected_unix_ms,
                ),
                (group_id, Purpose::Audit(mode)),
            ))
        });
        due_groups.min_by_key(|(rank, _)| *rank).map(|(_, audit)| audit)
    }

    /// Old groups are the least likely to die soon by themselves.
    pub fn find_oldest_sealed(&self) -> Option<GroupId> {
        self.list_idle_groups()
            .find(|(_, group)| group.sealed_at.is_some())
            .map(|(group_id, _)| group_id)
    }

    pub fn start_job(&mut self, group_id: GroupId, purpose: Purpose, start_unix_ms: u64) -> Job {
        let request_count = self.request_count;
        let group = self.insert_group(group_id, start_unix_ms);
        group.is_running = true;
        let is_partial = purpose == Purpose::Reclaim && group.is_punchable();
        let (sealed_at, mut hinted_bytes, mut offsets) =
            (group.sealed_at, group.dead_bytes, Vec::new());
        let records = std::mem::take(&mut group.large_dead_records);
        if is_partial {
            hinted_bytes = records.iter().map(|(_, length)| length).sum();
            offsets = BTreeMap::from_iter(records).into_keys().collect();
        }
        Job { group_id, purpose, sealed_at, offsets, start_unix_ms, hinted_bytes, request_count }
    }

    /// `status` is `None` if the group no longer exists.
    pub fn complete_job(&mut self, job: Job, status: Option<GroupStatus>) {
        let Some(status) = status else {
            self.groups.remove(&job.group_id);
            return;
        };
        let covers_request = job.request_count == self.request_count;
        let is_scrub = job.purpose == Purpose::Audit(ScanMode::Payloads);
        let group = self.insert_group(job.group_id, job.start_unix_ms);
        group.dead_bytes = group.dead_bytes.saturating_sub(job.hinted_bytes);
        group.allocated_bytes = status.allocated_bytes;
        (group.is_running, group.error, group.failure_count) = (false, None, 0);
        group.awaits_verification = false;
        if job.offsets.is_empty() {
            group.collected_unix_ms = job.start_unix_ms;
            // An empty group stays open.
            group.was_collected = status.length > 0;
            group
                .requested_mode
                .take_if(|mode| covers_request && (is_scrub || *mode == ScanMode::Headers));
        }
        if is_scrub {
            group.scrubbed_unix_ms = job.start_unix_ms;
        }
    }

    pub fn fail_job(&mut self, job: &Job, error: &MaintenanceError, options: &MaintenanceOptions) {
        let group = self.insert_group(job.group_id, job.start_unix_ms);
        group.is_running = false;
        group.retry_at = Some(Instant::now() + options.compute_retry_delay(group.failure_count));
        group.failure_count += 1;
        group.awaits_verification = matches!(error, MaintenanceError::DamageNotVerified);
        group.error = (group.failure_count >= MIN_REPORTED_FAILURE_COUNT
            && !group.awaits_verification)
            .then(|| format!("cannot collect {:?}: {error}", job.group_id));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn group_that_awaits_verification_is_audited_last_until_its_erasure_is_due() {
        let options = MaintenanceOptions { poll_interval: Duration::ZERO, ..Default::default() };
        let (mut table, [damaged_id, other_id]) =
            (GroupTable::default(), [0, 1].map(GroupId::from));
        table.add_new_groups(other_id, 0);
        table.request_pass(ScanMode::Headers);
        let job = table.start_job(damaged_id, Purpose::Audit(ScanMode::Headers), 0);
        table.fail_job(&job, &MaintenanceError::DamageNotVerified, &options);
        let find_group = |unix_time_ms| table.find_audit(&options, unix_time_ms, false).unwrap().0;
        assert_eq!(find_group(0), other_id);
        assert_eq!(find_group(options.erasure_period.as_millis() as u64 / 2), damaged_id);
    }
}
