//! What operators see and start.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use groupstore_controller::{ClusterMap, ControllerClient, DiskEntry, DiskState, NodeEntry, Role};
use groupstore_types::{DiskId, NodeId};
use serde::Serialize;
use tokio::time::{Instant, timeout_at};

use crate::MaintenanceIndex;
use crate::protocol::{DiskProgress, GetProgress, RecoveryPhase};
use crate::shard::{ShardProgress, Urgency, needs_evacuation};

#[derive(Debug, Default, Clone, Copy, Serialize)]
pub struct Progress {
    pub done_count: u64,
    pub remaining_count: u64,
}

/// Counts are of chunks, and cover what the repair scans and `fsck` have seen so far.
#[derive(Debug, Default, Clone, Serialize)]
pub struct MaintenanceStatus {
    /// The chunks below full redundancy, unreadable ones included.
    pub degraded_chunk_count: u64,
    /// Whether `degraded_chunk_count` is exact. Otherwise it is a lower bound, because a shard does
    /// not answer, or a disk is down, silent, unverified, or lost and not counted yet.
    pub is_count_complete: bool,
    /// How many more fragments the worst degraded chunk can lose. Negative if it is unreadable.
    pub min_spare_fragment_count: Option<i8>,
    /// The chunks that a read, a scrub or `fsck` found unreadable, and that still are.
    pub unreadable_chunk_count: u64,
    /// The evacuation of lost and draining disks, while there is one.
    pub repair: Option<Progress>,
    /// Whether repair waits for free space.
    pub is_repair_out_of_space: bool,
    /// The shards that are verifying references for a scrub, or after a crash or damage.
    pub verifying_shard_count: u64,
    /// The verifying shards in which a whole scan has left chunks unverified or unrepaired.
    pub failing_shard_count: u64,
    pub unreachable_shard_count: u64,
    /// The disks that may lack fragments after a crash or damage, until every shard has checked them.
    pub unverified_disks: BTreeSet<DiskId>,
    /// The disks that have joined the failure domain of another, until no chunk has two fragments
    /// there. All are in `unverified_disks`.
    pub relabeled_disks: BTreeSet<DiskId>,
    /// The disks that have not finished the latest recovery. All are in `unverified_disks`.
    pub recovering_disks: BTreeMap<DiskId, RecoveryPhase>,
    /// The chunks with fragments that a recovery's scan found, and that are not examined yet.
    pub unexamined_chunk_count: u64,
    /// The disks that the map shows as available, but whose nodes did not answer.
    pub silent_disks: BTreeSet<DiskId>,
    /// The nodes that answered, and that do not know of a reclamation hold or are still freeing bytes.
    #[serde(skip)]
    pub reclaiming_node_count: u64,
    /// Those of `disks` whose I/O fails or does not return.
    #[serde(skip)]
    pub failed_disks: BTreeSet<DiskId>,
    /// The disks whose nodes answered.
    pub disks: BTreeMap<DiskId, DiskProgress>,
    /// The incarnation with which each of `disks` runs.
    #[serde(skip)]
    pub incarnations: BTreeMap<DiskId, u32>,
    /// The storage nodes' latest failures to collect, verify or repair.
    pub errors: Vec<String>,
}

pub struct MaintenanceProblem {
    /// Whether requests fail because of it.
    pub fails_requests: bool,
    pub description: String,
}

/// Lists those of `disk_ids` that count as redundancy, with their nodes' names.
fn describe_disks<'a>(map: &ClusterMap, disk_ids: impl IntoIterator<Item = &'a DiskId>) -> String {
    let descriptions = disk_ids.into_iter().filter_map(|disk_id| {
        let disk = map.disks.get(disk_id).filter(|disk| disk.provides_redundancy())?;
        Some(format!("{disk_id} on {}", map.nodes[&disk.node_id].name))
    });
    descriptions.collect::<Vec<_>>().join(", ")
}

impl MaintenanceStatus {
    pub fn list_problems(&self, map: &ClusterMap) -> Vec<MaintenanceProblem> {
        let mut problems = Vec::new();
        let mut add_problem = |fails_requests, description| {
            problems.push(MaintenanceProblem { fails_requests, description });
        };
        if let count @ 1.. = self.unreadable_chunk_count {
            let advice = "`groupstore admin fsck --read-data` lists their keys";
            add_problem(true, format!("{count} object chunks cannot be read; {advice}"));
        }
        if let Some(spare_count) = self.min_spare_fragment_count {
            let detail = match spare_count {
                ..0 => "some are unreadable".into(),
                _ => format!("the worst can lose {spare_count} more fragments"),
            };
            let count = self.degraded_chunk_count;
            let description = format!("{count} object chunks are below full redundancy; {detail}");
            add_problem(spare_count < 0, description);
        }
        let has_repairs = self.repair.is_some()
            || self.verifying_shard_count > 0
            || self.degraded_chunk_count > 0;
        if self.is_repair_out_of_space && has_repairs {
            add_problem(false, "repair waits for free space; add disks or delete objects".into());
        }
        if let count @ 1.. = self.unreachable_shard_count {
            add_problem(false, format!("the redundancy is unknown: {count} shards do not answer"));
        }
        let backlogs = self.disks.iter().filter(|(_, disk)| disk.has_backlog).map(|(id, _)| id);
        for (title, disks) in [
            ("disks on which reclamation is behind the deletions", describe_disks(map, backlogs)),
            (
                "disks under verification after a crash or damage",
                describe_disks(
                    map,
                    self.unverified_disks.iter().filter(|id| {
                        !self.recovering_disks.contains_key(id)
                            && !self.relabeled_disks.contains(id)
                    }),
                ),
            ),
            (
                "disks that are searched for moved fragments after a recovery",
                describe_disks(map, self.recovering_disks.keys()),
            ),
            (
                "disks whose new failure domain may hold several fragments of a chunk",
                describe_disks(map, &self.relabeled_disks),
            ),
            ("disks whose nodes do not answer", describe_disks(map, &self.silent_disks)),
        ] {
            if !disks.is_empty() {
                add_problem(false, format!("{title}: {disks}"));
            }
        }
        problems
    }

    /// How many more failure domains can fail before an object may become unreadable. A disk whose
    /// state is unknown counts as failed, so a node may be taken out whenever this is positive.
    pub fn count_tolerated_failures(&self, map: &ClusterMap) -> usize {
        if self.unreachable_shard_count > 0
            || self.unexamined_chunk_count > 0
            || !self.relabeled_disks.is_empty()
        {
            return 0;
        }
        let failed_disks = self.list_failed_disks(map);
        let failed_domains: BTreeSet<_> =
            failed_disks.map(|(_, disk)| map.get_failure_domain(disk)).collect();
        let spare_count = self.min_spare_fragment_count.unwrap_or(i8::MAX).max(0) as usize;
        usize::from(map.settings.parity_count).saturating_sub(failed_domains.len()).min(spare_count)
    }

    /// The disks that the index may reference, and that may lack fragments.
    fn list_failed_disks<'a>(
        &'a self,
        map: &'a ClusterMap,
    ) -> impl Iterator<Item = (&'a DiskId, &'a DiskEntry)> {
        let is_intact = |disk_id: &DiskId, disk: &DiskEntry| {
            disk.provides_redundancy()
                && map.is_disk_available(disk)
                && !self.unverified_disks.contains(disk_id)
                && !self.silent_disks.contains(disk_id)
        };
        (map.disks.iter())
            .filter(move |(id, disk)| disk.state != DiskState::Evacuated && !is_intact(id, disk))
    }

    pub fn is_disk_working(&self, disk_id: &DiskId) -> bool {
        self.disks.contains_key(disk_id) && !self.failed_disks.contains(disk_id)
    }

    /// Whether a disk still searches its records after a recovery, or a shard has yet to examine
    /// what was found. Until then, an unreadable chunk may become readable.
    pub fn is_relinking(&self) -> bool {
        self.unexamined_chunk_count > 0
            || self.recovering_disks.values().any(|phase| *phase != RecoveryPhase::Scanned)
    }

    fn add_shard(&mut self, shard: &ShardProgress, repair: &mut Progress) {
        let checkpoint = &shard.checkpoint;
        self.verifying_shard_count += u64::from(
            shard.list_suspect_disks().next().is_some()
                || shard.is_scrub_requested
                || !checkpoint.scrub.is_finished(),
        );
        self.unverified_disks.extend(shard.list_suspect_disks());
        self.relabeled_disks.extend(shard.list_relabeled_disks());
        self.unreadable_chunk_count += shard.unreadable_chunk_count;
        self.failing_shard_count +=
            u64::from(shard.is_verification_failing() || checkpoint.scrub.is_failing());
        repair.done_count += checkpoint.evacuation.repaired_count;
        repair.remaining_count += checkpoint.evacuation.list_pending().values().sum::<u64>();
        self.unexamined_chunk_count += shard.damage_counts.get(&None).unwrap_or(&0);

        let damaged = shard
            .damage_counts
            .iter()
            .filter_map(|(spare_count, count)| Some(((*spare_count)?, *count)));
        let mut sources = vec![Vec::from_iter(damaged)];
        for pass in [&checkpoint.evacuation, &checkpoint.verification, &checkpoint.scrub] {
            let pending =
                pass.list_pending().into_iter().filter_map(|(urgency, count)| match urgency {
                    Urgency::Degraded { spare_fragment_count } => {
                        Some((spare_fragment_count as i8, count))
                    }
                    Urgency::Unreadable => Some((-1, count)),
                    Urgency::Draining => None,
                });
            sources.push(pending.collect());
        }
        let spare_counts = sources.iter().flatten().map(|(spare_count, _)| *spare_count);
        self.min_spare_fragment_count = spare_counts.chain(self.min_spare_fragment_count).min();
        // Several sources may count the same chunk, so only the largest is a lower bound.
        let counts =
            sources.iter().map(|source| source.iter().map(|(_, count)| count).sum::<u64>());
        self.is_count_complete &= counts.clone().filter(|count| *count > 0).count() <= 1;
        self.degraded_chunk_count += counts.fold(shard.unreadable_chunk_count, u64::max);
    }
}

pub fn list_up_storage_nodes(
    map: &ClusterMap,
) -> impl Iterator<Item = (&NodeId, &NodeEntry)> + Clone {
    map.nodes.iter().filter(|(_, node)| node.role == Role::Storage && node.is_up)
}

/// Sends one small request to each storage node and to each shard.
pub async fn fetch_status(
    controller: &ControllerClient,
    map: &ClusterMap,
    deadline: Instant,
) -> MaintenanceStatus {
    let mut status = MaintenanceStatus { is_count_complete: true, ..Default::default() };
    let mut repair = Progress::default();
    // A disk passes from its node's list to the shards' suspects, so the nodes are asked first.
    let now = Instant::now();
    let node_deadline = now + (deadline - now) / 2;
    let calls = list_up_storage_nodes(map)
        .map(|(_, node)| controller.rpc_client().call(&node.address, &GetProgress, node_deadline));
    for ((_, node), result) in list_up_storage_nodes(map).zip(join_all(calls).await) {
        let errors = match result {
            Ok(progress) => {
                status.disks.extend(progress.disks);
                status.unverified_disks.extend(progress.unreported_disks);
                status.relabeled_disks.extend(progress.relabeled_disks);
                status.recovering_disks.extend(progress.recovering_disks);
                // A recovery raises the incarnations, and the scans begin once the nodes have restarted.
                for (disk_id, incarnation) in progress.incarnations {
                    status.incarnations.insert(disk_id, incarnation);
                    if map.disks.get(&disk_id).is_some_and(|disk| disk.incarnation > incarnation) {
                        status.recovering_disks.insert(disk_id, RecoveryPhase::Scanning);
                        status.unverified_disks.insert(disk_id);
                    }
                }
                status.reclaiming_node_count += u64::from(!progress.is_reclamation_held);
                status.failed_disks.extend(progress.failed_disks);
                status.is_repair_out_of_space |= progress.is_repair_out_of_space;
                progress.errors
            }
            Err(error) => vec![error.to_string()],
        };
        status.errors.extend(errors.iter().map(|error| format!("{}: {error}", node.name)));
    }
    for (disk_id, disk) in &map.disks {
        if map.is_disk_available(disk) && !status.disks.contains_key(disk_id) {
            status.silent_disks.insert(*disk_id);
        }
    }

    let index = MaintenanceIndex::for_operator(controller.create_index_client(map));
    let fetch_shard = |shard_id| timeout_at(deadline, ShardProgress::fetch(&index, shard_id));
    let mut shards = Vec::new();
    for result in join_all(index.client.list_shards().map(fetch_shard)).await {
        match result {
            Ok(Ok(shard)) => shards.push(shard),
            _ => status.unreachable_shard_count += 1,
        }
    }
    shards.iter().for_each(|shard| status.add_shard(shard, &mut repair));
    let is_counted = |(disk_id, disk): (&DiskId, &DiskEntry)| {
        disk.state == DiskState::Lost
            && shards.iter().all(|shard| shard.has_counted_disk(*disk_id, disk))
    };
    let are_disks_counted = status.list_failed_disks(map).all(is_counted);
    status.is_count_complete &= are_disks_counted
        && status.unreachable_shard_count == 0
        && status.unexamined_chunk_count == 0;
    status.repair = map.disks.values().any(needs_evacuation).then_some(repair);
    status
}
