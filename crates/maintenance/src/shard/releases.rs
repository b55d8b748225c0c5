//! Forwards a shard's releases to their disks, and fences the groups that the disks have sealed.
//!
//! A release of fenced fragments proves their death. Any other waits here for its fences, and is
//! then confirmed with one lookup per chunk.
//!
//! Invariant: a release row is removed only after each of its disks has at least counted its bytes,
//! or together with a note in the shard that the disk has missed it. The note is removed once the
//! node's outbox has delivered the missed releases. If another forwarder may have written it, the
//! disk is told of a gap instead, and looks up all its records.

use std::collections::BTreeMap;
use std::time::Duration;

use groupstore_controller::ClusterMap;
use groupstore_index::maintenance::{Acknowledgement, Command, Query, ReleasePage, ReleasedChunk};
use groupstore_runtime::metrics::get_event_counter;
use groupstore_runtime::warn_rate_limited;
use groupstore_types::{DiskId, GroupId, Location, ShardId};
use tokio::time::{Instant, sleep_until};

use super::unproven::UnprovenReleases;
use crate::MaintenanceOptions;
use crate::context::Context;
use crate::error::Result;
use crate::outbox::Ticket;
use crate::protocol::{DeadRecord, DiskReleases, TYPICAL_HEAD_LENGTH};
use crate::status::list_up_storage_nodes;

/// Past either limit a release stays unproven, and each of its disks looks the record up. A chunk
/// takes about 250 bytes, and the forwarders of one node share the first limit.
const MAX_UNPROVEN_CHUNKS_PER_NODE: usize = 96 << 10;
/// Ten minutes by default, which is longer than a group stays open under load.
const MAX_UNPROVEN_POLLS: u32 = 2400;
const MAX_CONFIRMATIONS_PER_QUERY: usize = 1024;
/// A round costs each node one report per destination, and the index one query and one command per
/// shard. So it takes one poll interval per this many nodes, or shards.
const NODES_PER_POLL: usize = 32;
const SHARDS_PER_POLL: usize = 64;
const MAX_POLLS_PER_ROUND: usize = 8;

type Reports = BTreeMap<DiskId, DiskReleases>;

struct Forwarder<'a> {
    context: &'a Context,
    shard_id: ShardId,
    min_elapsed_ms: u64,
    unproven: UnprovenReleases,
    /// The latest ticket of each disk, until it is delivered.
    tickets: BTreeMap<DiskId, Ticket>,
    /// While the shard's `miss_count` has this value, `tickets` cover every miss that it notes.
    expected_miss_count: u64,
}

fn compute_round_interval(map: &ClusterMap, options: &MaintenanceOptions) -> Duration {
    let poll_count = (list_up_storage_nodes(map).count().div_ceil(NODES_PER_POLL))
        .max(usize::from(map.settings.shard_count).div_ceil(SHARDS_PER_POLL));
    options.poll_interval * poll_count.min(MAX_POLLS_PER_ROUND) as u32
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
        unproven: UnprovenReleases::default(),
        tickets: BTreeMap::new(),
        expected_miss_count: 0,
    };
    loop {
        let map = context.get_map();
        let round_interval = compute_round_interval(&map, &context.options);
        let round_end = context.release_outbox.compute_next_round_start(round_interval);
        match forwarder.run_round(&map).await {
            Ok(true) => continue,
            Ok(false) => {}
            Err(error) => warn_rate_limited!(%shard_id, %error, "cannot forward releases"),
        }
        sleep_until(round_end).await;
    }
}

fn add_fragments(reports: &mut Reports, chunk: &ReleasedChunk, was_unproven: bool) {
    let length = chunk.fragment_length.saturating_add(TYPICAL_HEAD_LENGTH);
    for &Location { disk_id, group_id, offset } in &chunk.locations {
        let group = reports.entry(disk_id).or_default().groups.entry(group_id).or_default();
        match chunk.unproven_owner {
            Some(_) => group.unproven_bytes += u64::from(length),
            None => group.dead_records.push(DeadRecord { offset, length }),
        }
        group.confirmed_bytes += if was_unproven { length.into() } else { 0 };
    }
}

impl Forwarder<'_> {
    /// Returns whether more releases are waiting. `map` must precede the round's queries.
    async fn run_round(&mut self, map: &ClusterMap) -> Result<bool> {
        let query = Query::ListReleases { min_elapsed_ms: self.min_elapsed_ms };
        let page: ReleasePage = self.context.index.run_query(self.shard_id, query).await?;
        let confirmed = self.confirm_releases().await?;

        let mut reports = Reports::new();
        page.chunks.iter().for_each(|chunk| add_fragments(&mut reports, chunk, false));
        let mut missed_disks = Vec::from_iter(reports.keys().copied());
        confirmed.iter().for_each(|chunk| add_fragments(&mut reports, chunk, true));
        self.keep_unproven_releases(page.chunks, map);
        if page.missed.miss_count != self.expected_miss_count {
            self.expected_miss_count = page.missed.miss_count;
            for disk_id in page.missed.disks.keys() {
                reports.entry(*disk_id).or_default().has_gap = true;
            }
        }
        let fences = self.deliver_reports(reports, map).await;

        missed_disks.retain(|disk_id| self.tickets.contains_key(disk_id));
        let mut notified = page.missed.disks;
        notified.retain(|disk_id, _| !self.tickets.contains_key(disk_id));
        let row_ids = page.row_ids;
        self.acknowledge_page(Acknowledgement { row_ids, fences, missed_disks, notified }).await?;
        self.min_elapsed_ms = page.last_elapsed_ms;
        Ok(page.is_truncated)
    }

    /// Returns the dead fragments among the unproven releases that are fenced by now.
    async fn confirm_releases(&mut self) -> Result<Vec<ReleasedChunk>> {
        let due = self.unproven.take_due_releases(Instant::now());
        let mut confirmed = Vec::new();
        for batch in due.chunks(MAX_CONFIRMATIONS_PER_QUERY) {
            let query = Query::ConfirmReleases(batch.into());
            confirmed.append(&mut self.context.index.run_query(self.shard_id, query).await?);
            get_event_counter("confirmation_lookups").inc_by(batch.len() as u64);
        }
        Ok(confirmed)
    }

    fn keep_unproven_releases(&mut self, mut chunks: Vec<ReleasedChunk>, map: &ClusterMap) {
        let node_count = list_up_storage_nodes(map).count().max(1);
        let shards_per_node = usize::from(map.settings.shard_count).div_ceil(node_count);
        let free_count = (MAX_UNPROVEN_CHUNKS_PER_NODE / shards_per_node)
            .saturating_sub(self.unproven.count_chunks());
        chunks.retain(|chunk| chunk.unproven_owner.is_some());
        if chunks.len() > free_count {
            get_event_counter("dropped_proofs").inc_by((chunks.len() - free_count) as u64);
            chunks.truncate(free_count);
        }
        let expires_at = Instant::now() + self.context.options.poll_interval * MAX_UNPROVEN_POLLS;
        chunks.into_iter().for_each(|chunk| self.unproven.add_release(chunk, expires_at));
    }

    /// Leaves in `self.tickets` the disks that are behind. Returns the new fences that disks permit.
    async fn deliver_reports(
        &mut self,
        mut reports: Reports,
        map: &ClusterMap,
    ) -> BTreeMap<DiskId, GroupId> {
        for disk_id in self.unproven.list_awaited_disks() {
            reports.entry(disk_id).or_default();
        }
        for (disk_id, releases) in &mut reports {
            releases.incarnation = map.disks.get(disk_id).map_or(0, |disk| disk.incarnation);
        }
        let outbox = &self.context.release_outbox;
        let disk_ids = Vec::from_iter(reports.keys().copied());
        let ticket = outbox.add_releases(reports);
        self.tickets.extend(disk_ids.into_iter().map(|disk_id| (disk_id, ticket)));

        let mut fences = BTreeMap::new();
        for (disk_id, ticket) in self.tickets.clone() {
            if outbox.wait_for_delivery(disk_id, ticket, self.context.options.poll_interval).await {
                self.tickets.remove(&disk_id);
            }
            let fence = outbox.get_permitted_fence(disk_id);
            if fence > self.unproven.get_fence(disk_id) {
                fences.insert(disk_id, fence);
            }
        }
        fences
    }

    async fn acknowledge_page(&mut self, acknowledgement: Acknowledgement) -> Result {
        if acknowledgement == Acknowledgement::default() {
            return Ok(());
        }
        let Acknowledgement { fences, missed_disks, notified, .. } = &acknowledgement;
        let changes_misses = !missed_disks.is_empty() || !notified.is_empty();
        let fences = fences.clone();
        let command = Command::AcknowledgeReleases(acknowledgement);
        self.context.index.run_command(self.shard_id, command).await?;
        self.expected_miss_count += u64::from(changes_misses);
        self.unproven.raise_fences(fences);
        Ok(())
    }
}
