//! Forwards a shard's releases to their disks, and fences the groups that the disks have sealed.
//!
//! A release of fenced fragments proves their death. Any other waits here for its fences, and is
//! then confirmed with one lookup per chunk.
//!
//! Invariant: a release row is removed only after each of its disks has at least counted its bytes,
//! or together with a note in the shard that the disk has missed it.

use std::collections::BTreeMap;
use std::mem::take;
use std::time::Duration;

use futures::future::join_all;
use groupstore_controller::ClusterMap;
use groupstore_index::maintenance::{Acknowledgement, Command, Query, ReleasePage, ReleasedChunk};
use groupstore_runtime::metrics::get_event_counter;
use groupstore_runtime::warn_rate_limited;
use groupstore_types::{DiskId, GroupId, Location, ShardId};
use tokio::time::{Instant, sleep_until};

use super::misses::RetainedMisses;
use crate::MaintenanceOptions;
use crate::context::{Context, find_up_address};
use crate::error::Result;
use crate::protocol::{DeadRecord, DiskReleases, GroupReleases, ReportReleases};
use crate::status::list_up_storage_nodes;

/// The record prefix and a header with a short key.
const TYPICAL_HEAD_LENGTH: u32 = 96;
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_UNDELIVERED_GROUPS: usize = 32_768;
/// Past either limit a release stays unproven, and each of its disks looks the record up. A chunk
/// takes about 250 bytes, and the forwarders of one node share the first limit.
const MAX_UNPROVEN_CHUNKS_PER_NODE: usize = 96 << 10;
const MAX_UNPROVEN_POLLS: u32 = 64;
const MAX_CONFIRMATIONS_PER_QUERY: usize = 1024;
/// A round sends a message from each shard to each node, so a large cluster has longer rounds.
const MESSAGES_PER_POLL: usize = 256;
const MAX_POLLS_PER_ROUND: usize = 8;

struct UnprovenRelease {
    chunk: ReleasedChunk,
    expires_at: Instant,
}

struct Forwarder<'a> {
    context: &'a Context,
    shard_id: ShardId,
    min_elapsed_ms: u64,
    /// The fences that this forwarder has committed.
    fences: BTreeMap<DiskId, GroupId>,
    unproven: Vec<UnprovenRelease>,
    /// Between rounds, it holds the byte counts for the disks that did not answer.
    outbox: BTreeMap<DiskId, DiskReleases>,
    retained_misses: RetainedMisses,
}

fn compute_round_interval(map: &ClusterMap, options: &MaintenanceOptions) -> Duration {
    let message_count = list_up_storage_nodes(map).count() * usize::from(map.settings.shard_count);
    let poll_count = (message_count / MESSAGES_PER_POLL).clamp(1, MAX_POLLS_PER_ROUND);
    options.poll_interval * poll_count as u32
}

/// Returns the time from a group's sealing until its earlier releases are confirmed. After the fence
/// delay, one round commits the fence and the next one confirms them.
pub fn compute_proof_delay(map: &ClusterMap, options: &MaintenanceOptions) -> Duration {
    options.fence_delay + 2 * compute_round_interval(map, options) + options.poll_interval
}

pub async fn forward_releases(context: &Context, shard_id: ShardId) {
    let mut forwarder = Forwarder {
        context,
        shard_id,
        min_elapsed_ms: 0,
        fences: BTreeMap::new(),
        unproven: Vec::new(),
        outbox: BTreeMap::new(),
        retained_misses: RetainedMisses::default(),
    };
    loop {
        let map = context.get_map();
        let round_end = Instant::now() + compute_round_interval(&map, &context.options);
        match forwarder.run_round(&map).await {
            Ok(true) => continue,
            Ok(false) => {}
            Err(error) => warn_rate_limited!(%shard_id, %error, "cannot forward releases"),
        }
        sleep_until(round_end).await;
    }
}

impl Forwarder<'_> {
    /// Returns whether more releases are waiting.
    async fn run_round(&mut self, map: &ClusterMap) -> Result<bool> {
        let index = &self.context.index;
        let query = Query::ListReleases { min_elapsed_ms: self.min_elapsed_ms };
        let page: ReleasePage = index.run_query(self.shard_id, query).await?;
        let confirmed = self.confirm_releases().await?;
        confirmed.iter().for_each(|chunk| self.add_fragments(chunk, true));
        self.add_new_releases(page.chunks, map);
        self.retained_misses.check_shard(&page.missed);
        for disk_id in page.missed.disks.keys() {
            self.outbox.entry(*disk_id).or_default().has_gap |=
                !self.retained_misses.contains(*disk_id);
        }

        let mut fences = self.deliver_outbox(map).await;
        fences.retain(|disk_id, fence| self.fences.get(disk_id) < Some(fence));
        let undelivered_disks = Vec::from_iter(self.outbox.keys().copied());
        let mut notified = page.missed.disks.clone();
        notified.retain(|disk_id, _| !self.outbox.contains_key(disk_id));
        let truncated_disks = self.trim_outbox();
        self.retained_misses.record_delivery(&page.missed, &undelivered_disks, &truncated_disks);
        let missed_disks = if page.row_ids.is_empty() { Vec::new() } else { undelivered_disks };
        let acknowledgement =
            Acknowledgement { row_ids: page.row_ids, fences, missed_disks, notified };
        if acknowledgement != Acknowledgement::default() {
            let command = Command::AcknowledgeReleases(acknowledgement.clone());
            index.run_command(self.shard_id, command).await?;
            self.retained_misses.record_acknowledgement(&acknowledgement);
            self.fences.extend(acknowledgement.fences);
        }
        self.min_elapsed_ms = page.last_elapsed_ms;
        Ok(page.is_truncated)
    }

    /// Returns the dead fragments among the unproven releases that are fenced by now.
    async fn confirm_releases(&mut self) -> Result<Vec<ReleasedChunk>> {
        let is_fenced =
            |location: &Location| self.fences.get(&location.disk_id) > Some(&location.group_id);
        let now = Instant::now();
        let due = self.unproven.extract_if(.., |release| {
            release.expires_at <= now || release.chunk.locations.iter().all(is_fenced)
        });
        let due = Vec::from_iter(due.map(|release| release.chunk));
        let mut confirmed = Vec::new();
        for batch in due.chunks(MAX_CONFIRMATIONS_PER_QUERY) {
            let query = Query::ConfirmReleases(batch.into());
            confirmed.append(&mut self.context.index.run_query(self.shard_id, query).await?);
            get_event_counter("reclamation_lookups").inc_by(batch.len() as u64);
        }
        Ok(confirmed)
    }

    fn add_new_releases(&mut self, chunks: Vec<ReleasedChunk>, map: &ClusterMap) {
        let node_count = list_up_storage_nodes(map).count().max(1);
        let shards_per_node = usize::from(map.settings.shard_count).div_ceil(node_count);
        let max_unproven_count = MAX_UNPROVEN_CHUNKS_PER_NODE / shards_per_node;
        // A disk answers even an empty report with its fence.
        for location in self.unproven.iter().flat_map(|release| &release.chunk.locations) {
            self.outbox.entry(location.disk_id).or_default();
        }
        let expires_at = Instant::now() + self.context.options.poll_interval * MAX_UNPROVEN_POLLS;
        for chunk in chunks {
            self.add_fragments(&chunk, false);
            if chunk.unproven_owner.is_some() && self.unproven.len() < max_unproven_count {
                self.unproven.push(UnprovenRelease { chunk, expires_at });
            }
        }
    }

    fn add_fragments(&mut self, chunk: &ReleasedChunk, was_unproven: bool) {
        let length = chunk.fragment_length.saturating_add(TYPICAL_HEAD_LENGTH);
        for &Location { disk_id, group_id, offset } in &chunk.locations {
            let group = self.outbox.entry(disk_id).or_default().groups.entry(group_id).or_default();
            match chunk.unproven_owner {
                Some(_) => group.unproven_bytes += u64::from(length),
                None => group.dead_records.push(DeadRecord { offset, length }),
            }
            group.confirmed_bytes += if was_unproven { length.into() } else { 0 };
        }
    }

    /// Leaves in the outbox what was not delivered. Returns the fences that the disks permit.
    async fn deliver_outbox(&mut self, map: &ClusterMap) -> BTreeMap<DiskId, GroupId> {
        let mut reports = BTreeMap::<_, ReportReleases>::new();
        for (disk_id, releases) in take(&mut self.outbox) {
            let disk = map.disks.get(&disk_id);
            // IDs ascend, so a disk outside the map was removed, unless it is newer than the map.
            if disk.is_some() || map.disks.keys().next_back() < Some(&disk_id) {
                let incarnation = disk.map_or(0, |disk| disk.incarnation);
                let report = reports.entry(find_up_address(map, disk_id)).or_default();
                report.0.insert(disk_id, DiskReleases { incarnation, ..releases });
            }
        }
        let client = self.context.controller.rpc_client();
        let deadline = Instant::now() + DELIVERY_TIMEOUT;
        let mut calls = Vec::new();
        for (address, report) in &reports {
            calls.push(async move { client.call((*address)?, report, deadline).await.ok() });
        }
        let fences = BTreeMap::from_iter(join_all(calls).await.into_iter().flatten().flatten());
        self.outbox = reports.into_values().flat_map(|report| report.0).collect();
        self.outbox.retain(|disk_id, _| !fences.contains_key(disk_id));
        fences
    }

    /// Reduces the outbox to byte counts: a proof is valid only for the disk incarnation of its own
    /// round. Keeps at most [`MAX_UNDELIVERED_GROUPS`], and returns the disks that lost any.
    fn trim_outbox(&mut self) -> Vec<DiskId> {
        let mut capacity = MAX_UNDELIVERED_GROUPS;
        let mut truncated_disks = Vec::new();
        self.outbox.retain(|disk_id, releases| {
            if releases.groups.len() > capacity {
                releases.groups = take(&mut releases.groups).into_iter().take(capacity).collect();
                truncated_disks.push(*disk_id);
            }
            capacity -= releases.groups.len();
            releases.groups.values_mut().for_each(GroupReleases::discard_proofs);
            !releases.groups.is_empty()
        });
        truncated_disks
    }
}
