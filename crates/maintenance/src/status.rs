//! What operators see and start.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::{join, join_all, try_join_all};
use groupstore_controller::{ClusterMap, ControllerClient, NodeEntry, Role};
use groupstore_index::maintenance::{Command, GroupRanges};
use groupstore_storage::ScanMode;
use groupstore_types::{DiskId, NodeId};
use serde::Serialize;
use tokio::time::{Instant, timeout_at};

use crate::MaintenanceError;
use crate::context::{MaintenanceIndex, Result, start_deadline};
use crate::protocol::{
    DiskProgress, GetDiskProgress, ListErrors, ListUnreportedDisks, RequestPass,
};
use crate::shard::{SCRUB_REQUEST, ShardProgress, Urgency, needs_evacuation};

#[derive(Debug, Default, Clone, Copy, Serialize)]
pub struct Progress {
    pub done_count: u64,
    pub remaining_count: u64,
}

/// Counts are of chunks, and cover what the repair scans have seen so far. They do not include the
/// fragments of a node that is down but not yet lost.
#[derive(Debug, Default, Clone, Serialize)]
pub struct MaintenanceStatus {
    /// The chunks below full redundancy, unreadable ones included.
    pub degraded_chunk_count: u64,
    /// How many more fragments the worst degraded chunk can lose. Negative if it is unreadable.
    pub min_spare_fragment_count: Option<i8>,
    /// The evacuation of lost and draining disks, while there is one.
    pub repair: Option<Progress>,
    /// The shards that are verifying references for a scrub, or after a crash or damage.
    pub verifying_shard_count: u64,
    /// The verifying shards in which a whole scan has left chunks unverified or unrepaired.
    pub failing_shard_count: u64,
    pub unreachable_shard_count: u64,
    /// The disks that may lack fragments after a crash or damage, until every shard has checked them.
    pub unverified_disks: BTreeSet<DiskId>,
    /// The disks whose nodes answered.
    pub disks: BTreeMap<DiskId, DiskProgress>,
}

impl MaintenanceStatus {
    fn add_shard(&mut self, shard: &ShardProgress, repair: &mut Progress) {
        let checkpoint = &shard.checkpoint;
        self.verifying_shard_count += u64::from(
            shard.list_suspect_disks().next().is_some() || !checkpoint.scrub.is_finished(),
        );
        self.unverified_disks.extend(shard.list_suspect_disks().filter(|id| **id != SCRUB_REQUEST));
        self.failing_shard_count +=
            u64::from(shard.is_verification_failing() || checkpoint.scrub.is_failing());
        repair.done_count += checkpoint.evacuation.repaired_count;
        repair.remaining_count += checkpoint.evacuation.list_pending().values().sum::<u64>();
        let passes = [&checkpoint.evacuation, &checkpoint.verification, &checkpoint.scrub];
        for (urgency, count) in passes.iter().flat_map(|pass| pass.list_pending()) {
            let spare_count = match urgency {
                Urgency::Degraded { spare_fragment_count } => spare_fragment_count as i8,
                Urgency::Unreadable => -1,
                Urgency::Draining => continue,
            };
            self.degraded_chunk_count += count;
            let minimum = self.min_spare_fragment_count.get_or_insert(spare_count);
            *minimum = spare_count.min(*minimum);
        }
    }
}

pub fn list_up_storage_nodes(
    map: &ClusterMap,
) -> impl Iterator<Item = (&NodeId, &NodeEntry)> + Clone {
    map.nodes.iter().filter(|(_, node)| node.role == Role::Storage && node.is_up)
}

/// Sends one small request to each shard, and two to each storage node.
pub async fn fetch_status(
    controller: &ControllerClient,
    map: &ClusterMap,
    deadline: Instant,
) -> MaintenanceStatus {
    let (index, client) =
        (MaintenanceIndex(controller.create_index_client(map)), controller.rpc_client());
    let shards = index
        .0
        .list_shards()
        .map(|shard_id| timeout_at(deadline, ShardProgress::fetch(&index, shard_id)));
    let nodes = list_up_storage_nodes(map)
        .map(|(_, node)| client.call(&node.address, &GetDiskProgress, deadline));
    // A disk passes from its node's list to the shards' suspects, so the nodes are asked first.
    let now = Instant::now();
    let unreported_deadline = now + (deadline - now) / 3;
    let unreported = list_up_storage_nodes(map)
        .map(|(_, node)| client.call(&node.address, &ListUnreportedDisks, unreported_deadline));
    let unreported = join_all(unreported).await;
    let (shards, nodes) = join(join_all(shards), join_all(nodes)).await;

    let disks = nodes.into_iter().flatten().flatten().collect();
    let unverified_disks = unreported.into_iter().flatten().flatten().collect();
    let (mut status, mut repair) =
        (MaintenanceStatus { disks, unverified_disks, ..Default::default() }, Progress::default());
    for shard in shards {
        match shard {
            Ok(Ok(shard)) => status.add_shard(&shard, &mut repair),
            _ => status.unreachable_shard_count += 1,
        }
    }
    status.repair = map.disks.values().any(needs_evacuation).then_some(repair);
    status
}

/// Returns why a pass fails, as far as the storage nodes that answer know.
pub async fn fetch_errors(controller: &ControllerClient, map: &ClusterMap) -> Vec<String> {
    let calls = list_up_storage_nodes(map).map(async |(_, node)| {
        let errors = controller.rpc_client().call(&node.address, &ListErrors, start_deadline());
        errors.await.into_iter().flatten().map(|error| format!("{}: {error}", node.name))
    });
    join_all(calls).await.into_iter().flatten().collect()
}

/// Has every storage node that is up collect all its groups. [`ScanMode::Payloads`] makes that a
/// scrub, in which the shards also verify their references to those nodes.
pub async fn request_pass(
    controller: &ControllerClient,
    map: &ClusterMap,
    mode: ScanMode,
) -> Result {
    if let Some(reason) = &map.reclamation_hold {
        return Err(MaintenanceError::ReclamationHeld(reason.clone()));
    }
    let (client, request) = (controller.rpc_client(), RequestPass(mode));
    let calls = list_up_storage_nodes(map)
        .map(|(_, node)| client.call(&node.address, &request, start_deadline()));
    try_join_all(calls).await?;
    if mode == ScanMode::Payloads {
        let ranges = GroupRanges([(SCRUB_REQUEST, Default::default())].into());
        let index = MaintenanceIndex(controller.create_index_client(map));
        index.broadcast_command(Command::AddSuspects(ranges)).await?;
    }
    Ok(())
}
