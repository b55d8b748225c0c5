//! The state of a disk's groups, as releases, requests and jobs change it. Performs no I/O.
//!
//! Losing any of it costs scans and lookups, not data.

use std::collections::BTreeMap;
use std::mem::take;
use std::time::Duration;

use groupstore_commit_log::is_media_error;
use groupstore_storage::{GroupStatus, MIN_ALIGNED_LENGTH, ScanMode};
use groupstore_types::GroupId;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::group::{DeadList, Group, Queue, SavedGroup};
use super::job::{Job, Purpose};
use super::ranking::{RankedGroups, Total};
use crate::protocol::{DeadRecord, DiskProgress, GroupReleases};
use crate::{MaintenanceError, MaintenanceOptions};

const MIN_REPORTED_FAILURE_COUNT: u32 = 4;
/// Limits the retry delay of a group that waits for a shard, since it may hold other dead records.
const MAX_LAG_RETRY_EXPONENT: u32 = 6;

#[derive(Default, Serialize, Deserialize)]
pub struct SavedTable {
    groups: BTreeMap<GroupId, SavedGroup>,
    reported_incarnation: u32,
    saved_unix_ms: u64,
}

pub struct GroupTable {
    pub groups: RankedGroups,
    /// The latest incarnation whose start was reported to the index.
    pub reported_incarnation: u32,
    /// Every existing group below this one is in the table.
    pub min_open_group_id: GroupId,
    /// The limit for the large listed records, and separately for the small ones.
    pub max_listed_count: u64,
    /// How often this disk has learned that it missed releases.
    pub gap_count: u64,
    /// Since when the dead bytes have been far above their limit.
    pub backlog_since: Option<Instant>,
    /// The dead bytes that releases have added since the last save.
    pub unsaved_dead_bytes: u64,
    request_count: u64,
    /// Every group below this one has been sealed for the fence delay.
    fenceable_group_id: GroupId,
}

/// The lowest fence that covers the group.
pub fn compute_fence(group_id: GroupId) -> GroupId {
    (u64::from(group_id) + 1).into()
}

impl GroupTable {
    /// Keeps the sealed groups that survived a restart. Their sizes are 0 until [`Self::set_size`].
    pub fn restore(
        mut saved: SavedTable,
        sealed_ids: &[GroupId],
        min_open_group_id: GroupId,
        max_listed_count: u64,
        unix_time_ms: u64,
    ) -> Self {
        let mut groups = RankedGroups::new();
        // A group that was not saved is newer than the table.
        let unsaved = SavedGroup {
            scrubbed_unix_ms: unix_time_ms,
            collected_unix_ms: saved.saved_unix_ms,
            ..SavedGroup::default()
        };
        for group_id in sealed_ids {
            let saved = saved.groups.remove(group_id).unwrap_or(unsaved);
            let sealed_at = Some(Instant::now());
            groups.insert_group(*group_id, Group { saved, sealed_at, ..Group::default() });
        }
        Self {
            groups,
            reported_incarnation: saved.reported_incarnation,
            min_open_group_id,
            max_listed_count,
            gap_count: 0,
            backlog_since: None,
            unsaved_dead_bytes: 0,
            request_count: 0,
            fenceable_group_id: GroupId::default(),
        }
    }

    /// Returns a [`SavedTable`] to which [`Self::save_group`] adds each group.
    pub fn start_saving(&self, saved_unix_ms: u64) -> SavedTable {
        let reported_incarnation = self.reported_incarnation;
        SavedTable { groups: BTreeMap::new(), reported_incarnation, saved_unix_ms }
    }

    /// Proofs are not saved: the index may be restored before the next start.
    pub fn save_group(&self, group_id: GroupId, table: &mut SavedTable) {
        let group = &self.groups.get_all()[&group_id];
        let unlisted_bytes = group.saved.unlisted_bytes
            + group.get_listed_bytes()
            + group.running_bytes.unwrap_or(0);
        table.groups.insert(group_id, SavedGroup { unlisted_bytes, ..group.saved });
    }

    pub fn set_size(&mut self, status: GroupStatus) {
        let is_sealed = status.group_id < self.min_open_group_id;
        self.groups.update_group(status.group_id, |group| {
            group.allocated_bytes = status.allocated_bytes;
            group.is_overhead_current &= status.length <= group.max_length;
            group.max_length = group.max_length.max(status.length);
            group.sealed_at = group.sealed_at.or(is_sealed.then(Instant::now));
        });
    }

    /// `open_group_id` is the volume's current one, which the table may not have seen yet.
    pub fn add_new_groups(&mut self, open_group_id: GroupId, unix_time_ms: u64) {
        let collected_unix_ms = unix_time_ms;
        let scrubbed_unix_ms = unix_time_ms;
        let saved = SavedGroup { collected_unix_ms, scrubbed_unix_ms, ..SavedGroup::default() };
        for file_id in u64::from(self.min_open_group_id)..=open_group_id.into() {
            self.groups.insert_group(file_id.into(), Group { saved, ..Group::default() });
        }
    }

    /// Returns the lowest group into which a PUT in progress may still commit.
    pub fn advance_fence(&mut self, fence_delay: Duration) -> GroupId {
        for (group_id, group) in
            self.groups.get_all().range(self.fenceable_group_id..self.min_open_group_id)
        {
            match group.sealed_at {
                Some(sealed_at) if sealed_at.elapsed() < fence_delay => break,
                Some(_) => self.fenceable_group_id = compute_fence(*group_id),
                // Its file was never created.
                None => {}
            }
        }
        self.fenceable_group_id
    }

    pub fn add_releases(&mut self, group_id: GroupId, releases: GroupReleases) {
        let [can_list_large, can_list_small] = [Total::LargeRecords, Total::SmallRecords]
            .map(|total| self.groups.get_total(total) < self.max_listed_count);
        self.groups.update_group(group_id, |group| {
            let previous_bytes = group.saved.unlisted_bytes + group.get_listed_bytes();
            let mut unlisted_bytes = (group.saved.unlisted_bytes + releases.unproven_bytes)
                .saturating_sub(releases.confirmed_bytes);
            for DeadRecord { offset, length } in releases.dead_records {
                let (list, can_list) = match length as usize >= MIN_ALIGNED_LENGTH {
                    true => (&mut group.large_records, can_list_large),
                    false => (&mut group.small_records, can_list_small),
                };
                if can_list {
                    list.offsets.push(offset);
                    list.byte_count += u64::from(length);
                } else {
                    unlisted_bytes += u64::from(length);
                    group.looked_up_gap_count = None;
                }
            }
            // Byte counts are estimates, so they cannot show that every dead record is listed.
            if releases.unproven_bytes > 0 {
                group.looked_up_gap_count = None;
            }
            if releases.confirmed_bytes > 0 {
                group.confirmed_at = Some(Instant::now());
            }
            group.saved.unlisted_bytes = unlisted_bytes;
            let added_bytes =
                (unlisted_bytes + group.get_listed_bytes()).saturating_sub(previous_bytes);
            self.unsaved_dead_bytes += added_bytes + group.overhead.compute_share(added_bytes);
            group.has_unerased_release = true;
            group.released_at = Some(Instant::now());
            group.first_released_at = group.first_released_at.or(group.released_at);
        });
    }

    /// Must precede the calls of [`Self::request_collection`] for one pass. A job that is running
    /// now does not count toward that pass. Returns the request's number.
    pub fn start_pass(&mut self) -> u64 {
        self.request_count += 1;
        self.request_count
    }

    pub fn request_collection(&mut self, group_id: GroupId, mode: ScanMode) {
        self.groups.update_group(group_id, |group| {
            group.request_mode(mode, self.request_count);
            group.retry_at = None;
            group.failure_count = 0;
            group.error = None;
        });
    }

    /// Like [`Self::request_collection`], but omits a group that is known to have no dead record, and
    /// needs no lookups where all dead records are listed.
    pub fn request_erasure(&mut self, group_id: GroupId) {
        let group = &self.groups.get_all()[&group_id];
        if group.has_unerased_release || !group.is_idle() || !self.are_dead_records_listed(group) {
            self.groups.update_group(group_id, |group| {
                group.erasure_request_number = Some(self.request_count);
                group.retry_at = None;
            });
        }
    }

    pub fn has_requested_erasure(&self) -> bool {
        self.groups.iter_queue(Queue::RequestedErasure).next().is_some()
    }

    pub fn are_dead_records_listed(&self, group: &Group) -> bool {
        group.looked_up_gap_count == Some(self.gap_count) && group.saved.was_collected
    }

    pub fn get_progress(&self, options: &MaintenanceOptions) -> DiskProgress {
        DiskProgress {
            allocated_bytes: self.groups.get_total(Total::AllocatedBytes),
            dead_bytes: self.groups.get_total(Total::DeadBytes),
            has_backlog: self.has_backlog(options),
            group_count: self.groups.get_all().len() as u64,
            requested_group_count: self.groups.get_total(Total::RequestedGroups),
            open_request_number: (self.groups.iter_queue(Queue::OpenRequest).next())
                .map(|(_, group)| group.open_request_number),
            failing_group_count: self.groups.get_total(Total::FailingRequestedGroups),
        }
    }

    pub fn find_error(&self) -> Option<String> {
        self.groups.iter_queue(Queue::Failing).next()?.1.error.clone()
    }

    /// Makes the groups whose retry delay has passed idle again.
    pub fn end_retry_delays(&mut self) {
        let now = Some(Instant::now());
        let due =
            self.groups.iter_queue(Queue::Retry).take_while(|(_, group)| group.retry_at <= now);
        for group_id in Vec::from_iter(due.map(|(group_id, _)| group_id)) {
            self.groups.update_group(group_id, |group| group.retry_at = None);
        }
    }

    /// Moves the dead bytes that `purpose` frees from the group to the job.
    pub fn start_job(&mut self, group_id: GroupId, purpose: Purpose, start_unix_ms: u64) -> Job {
        let request_count = self.request_count;
        let gap_count = self.gap_count;
        let job = self.groups.update_group(group_id, |group| {
            let large_records = match purpose {
                Purpose::Seal => DeadList::default(),
                _ => take(&mut group.large_records),
            };
            let small_records = match purpose {
                Purpose::Seal | Purpose::Punch => DeadList::default(),
                _ => {
                    group.first_released_at = None;
                    take(&mut group.small_records)
                }
            };
            group.has_unerased_release &= !purpose.erases_all_dead_records();
            let mut unlisted_bytes = 0;
            if purpose.has_lookups() {
                unlisted_bytes = take(&mut group.saved.unlisted_bytes);
                // Set now, so that a release that arrives during the job can clear it.
                group.looked_up_gap_count = group.sealed_at.map(|_| gap_count);
            }
            group.running_bytes =
                Some(large_records.byte_count + small_records.byte_count + unlisted_bytes);
            Job {
                group_id,
                purpose,
                is_retry: group.failure_count > 0,
                max_length: group.max_length,
                sealed_at: group.sealed_at,
                listed_at: group.released_at.unwrap_or_else(Instant::now),
                large_records,
                small_records,
                unlisted_bytes,
                start_unix_ms,
                request_count,
            }
        });
        job.expect("a job is started for a group in the table")
    }

    /// `status` is `None` if the group no longer exists.
    pub fn complete_job(&mut self, job: Job, status: Option<GroupStatus>) {
        let Some(status) = status else { return self.groups.remove_group(job.group_id) };
        let covers_all_requests = job.request_count == self.request_count;
        let is_scrub = job.purpose == Purpose::Audit(ScanMode::Payloads);
        self.groups.update_group(job.group_id, |group| {
            group.allocated_bytes = status.allocated_bytes;
            group.running_bytes = None;
            // Sealing and punching leave the small records in place.
            if !matches!(job.purpose, Purpose::Seal | Purpose::Punch) {
                (group.overhead, group.is_overhead_current) = Default::default();
            }
            group.error = None;
            group.failure_count = 0;
            group.has_media_error = false;
            // An empty group stays open.
            if job.purpose == Purpose::Seal && status.length > 0 {
                group.sealed_at.get_or_insert_with(Instant::now);
            }
            let saved = &mut group.saved;
            if job.purpose.erases_all_dead_records() {
                group.erasure_request_number.take_if(|number| *number <= job.request_count);
                saved.collected_unix_ms = job.start_unix_ms;
            }
            if job.purpose.has_lookups() {
                group.awaits_verification = false;
                saved.was_collected = status.length > 0;
                if is_scrub || saved.requested_mode == Some(ScanMode::Headers) {
                    group.open_request_number = job.request_count + 1;
                    saved.requested_mode.take_if(|_| covers_all_requests);
                }
            }
            if is_scrub {
                saved.scrubbed_unix_ms = job.start_unix_ms;
            }
        });
    }

    pub fn fail_job(
        &mut self,
        mut job: Job,
        error: &MaintenanceError,
        options: &MaintenanceOptions,
    ) {
        let max_exponent = match error {
            MaintenanceError::Deferred { .. } | MaintenanceError::Archive(_) => {
                MAX_LAG_RETRY_EXPONENT
            }
            _ => u32::MAX,
        };
        // Only a scan of the payloads finds the unreadable record, and has it rebuilt.
        if matches!(error, MaintenanceError::Io(error) if is_media_error(error)) {
            self.groups.update_group(job.group_id, |group| {
                group.request_mode(ScanMode::Payloads, self.request_count);
                group.has_media_error = true;
            });
        }
        self.groups.update_group(job.group_id, |group| {
            if let MaintenanceError::Deferred { records, .. } = error {
                job.large_records = DeadList::default();
                job.small_records = DeadList::default();
                for &DeadRecord { offset, length } in &records.dead_records {
                    let list = match length as usize >= MIN_ALIGNED_LENGTH {
                        true => &mut job.large_records,
                        false => &mut job.small_records,
                    };
                    list.append(DeadList { offsets: vec![offset], byte_count: length.into() });
                }
                job.unlisted_bytes = job.unlisted_bytes.min(records.unknown_bytes);
                group.allocated_bytes = records.allocated_bytes;
            }
            group.large_records.append(job.large_records);
            group.small_records.append(job.small_records);
            group.saved.unlisted_bytes += job.unlisted_bytes;
            group.running_bytes = None;
            group.looked_up_gap_count = None;
            let delay = options.compute_retry_delay(group.failure_count.min(max_exponent));
            group.retry_at = Some(Instant::now() + delay);
            group.failure_count += 1;
            group.awaits_verification = matches!(error, MaintenanceError::DamageNotVerified);
            group.error = (group.failure_count >= MIN_REPORTED_FAILURE_COUNT
                && !group.awaits_verification)
                .then(|| format!("cannot collect {:?}: {error}", job.group_id));
        });
    }
}
