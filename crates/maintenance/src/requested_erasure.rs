//! The storage nodes' part in a requested erasure. It visits only the groups that have lost a record
//! or were never looked up, so it must first wait until the releases have reached their disks.

use std::collections::BTreeSet;

use futures::future::{join_all, try_join_all};
use groupstore_controller::{ClusterMap, Role};
use groupstore_index::maintenance::{Query, ReleasePage};
use groupstore_rpc::Client;
use groupstore_types::{DiskId, ShardId};

use crate::MaintenanceIndex;
use crate::context::start_deadline;
use crate::error::Result;
use crate::protocol::{EraseDeadRecords, ErasureProgress};
use crate::status::list_up_storage_nodes;

/// Tracks the releases that the shards had at its creation.
pub struct ReleaseBarrier(Vec<ShardBarrier>);

struct ShardBarrier {
    shard_id: ShardId,
    /// The log times of the tracked release rows that may remain.
    elapsed_ms: std::ops::Range<u64>,
    /// The disks that have been behind ever since the last of those rows was removed.
    missed_disks: Option<BTreeSet<DiskId>>,
}

async fn list_releases(
    index: &MaintenanceIndex,
    shard_id: ShardId,
    min_elapsed_ms: u64,
) -> Result<ReleasePage> {
    index.run_query(shard_id, Query::ListReleases { min_elapsed_ms }).await
}

impl ShardBarrier {
    async fn create(index: &MaintenanceIndex, shard_id: ShardId) -> Result<Self> {
        let mut end_ms = 0;
        loop {
            let page = list_releases(index, shard_id, end_ms).await?;
            end_ms = page.last_elapsed_ms + 1;
            if !page.is_truncated {
                return Ok(Self { shard_id, elapsed_ms: 0..end_ms, missed_disks: None });
            }
        }
    }

    async fn poll_shard(&mut self, index: &MaintenanceIndex) -> Result {
        if self.missed_disks.as_ref().is_some_and(BTreeSet::is_empty) {
            return Ok(());
        }
        let page = list_releases(index, self.shard_id, self.elapsed_ms.start).await?;
        // The ID of a row starts with its log time.
        let first_ms = page.row_ids.first().and_then(|id| id.first_chunk().copied());
        self.elapsed_ms.start = first_ms.map_or(u64::MAX, u64::from_be_bytes);
        if self.elapsed_ms.is_empty() {
            let missed = page.missed.disks;
            let disks = self.missed_disks.get_or_insert_with(|| missed.keys().copied().collect());
            disks.retain(|disk_id| missed.contains_key(disk_id));
        }
        Ok(())
    }
}

impl ReleaseBarrier {
    pub async fn create(index: &MaintenanceIndex) -> Result<Self> {
        let shards = index.client.list_shards().map(|id| ShardBarrier::create(index, id));
        try_join_all(shards).await.map(Self)
    }

    /// Returns the disks that may not know of a tracked release, or `None` while some releases have
    /// not been forwarded.
    pub async fn find_missed_disks(
        &mut self,
        index: &MaintenanceIndex,
    ) -> Result<Option<BTreeSet<DiskId>>> {
        try_join_all(self.0.iter_mut().map(|shard| shard.poll_shard(index))).await?;
        let mut shards = self.0.iter().map(|shard| shard.missed_disks.as_ref());
        Ok(shards.try_fold(BTreeSet::new(), |all_disks, disks| Some(&all_disks | disks?)))
    }
}

/// Sends `request` to every storage node that is up.
pub async fn erase_dead_records(
    client: &Client,
    map: &ClusterMap,
    request: &EraseDeadRecords,
) -> ErasureProgress {
    let nodes = Vec::from_iter(list_up_storage_nodes(map).map(|(_, node)| node));
    let calls = nodes.iter().map(|node| client.call(&node.address, request, start_deadline()));
    let mut total = ErasureProgress::default();
    for (node, result) in nodes.iter().zip(join_all(calls).await) {
        let errors = match result {
            Ok(progress) => {
                total.finished_disks.extend(progress.finished_disks);
                total.unfinished_disks.extend(progress.unfinished_disks);
                progress.errors
            }
            Err(error) => vec![error.to_string()],
        };
        total.errors.extend(errors.iter().map(|error| format!("{}: {error}", node.name)));
    }
    total
}

/// The names of the nodes that a finished erasure had to omit.
pub fn list_unreached_nodes(
    map: &ClusterMap,
    is_erased: impl Fn(&DiskId) -> bool,
) -> BTreeSet<String> {
    let disks = map.disks.iter().filter(|(disk_id, _)| !is_erased(disk_id));
    let storage_nodes = disks.map(|(_, disk)| &map.nodes[&disk.node_id]);
    let index_nodes = map.list_nodes(Role::Index).map(|(_, node)| node);
    let nodes = storage_nodes.chain(index_nodes.filter(|node| !node.is_up));
    nodes.map(|node| node.name.clone()).collect()
}
