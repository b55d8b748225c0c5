//! Keeps clients from outgrowing the space that the storage disks hold for the index archive.
//!
//! Disks free bytes only after the archive has their deletion, so a full cluster can be emptied only
//! while a snapshot still fits. Gateways therefore limit the shards' commands by that [`SpaceLevel`] too.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use groupstore_consensus::store::SpaceLevel;
use groupstore_rpc::{Lane, Method};
use groupstore_runtime::warn_rate_limited;
use groupstore_types::DiskId;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::{ClusterMap, ControllerClient, DiskEntry, DiskState};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const POLL_TIMEOUT: Duration = Duration::from_secs(1);

/// One disk's space for the archive.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ArchiveSpace {
    /// Includes the bytes of partial snapshots and replaced files.
    pub free_bytes: u64,
    /// What uploads and repair leave for compaction.
    pub reserve_bytes: u64,
    /// What they also leave for a new snapshot of the largest shard on the disk.
    pub headroom_bytes: u64,
}

impl ArchiveSpace {
    /// With the disk's own `headroom_bytes`, this is above `Normal` only after uploads and repair have stopped.
    fn compute_level(&self, headroom_bytes: u64) -> SpaceLevel {
        match self.free_bytes.saturating_sub(headroom_bytes) {
            free_bytes if free_bytes < self.reserve_bytes / 2 => SpaceLevel::Critical,
            free_bytes if free_bytes < self.reserve_bytes / 4 * 3 => SpaceLevel::Low,
            _ => SpaceLevel::Normal,
        }
    }
}

/// To a storage node.
#[derive(Serialize, Deserialize)]
pub struct GetArchiveSpace;

impl Method for GetArchiveSpace {
    const ID: u16 = 0x0608;
    const LANE: Lane = Lane::Control;
    /// By directory ID. Omits the directories that cannot be measured.
    type Response = BTreeMap<u64, ArchiveSpace>;
}

fn list_usable_disks(map: &ClusterMap) -> impl Iterator<Item = (&DiskId, &DiskEntry)> {
    map.disks
        .iter()
        .filter(|(_, disk)| disk.state == DiskState::Active && map.is_disk_available(disk))
}

impl ControllerClient {
    /// Measures the active disks that are up, and omits those that do not answer.
    pub async fn fetch_archive_spaces(&self, map: &ClusterMap) -> BTreeMap<DiskId, ArchiveSpace> {
        let addresses = BTreeSet::from_iter(
            list_usable_disks(map).map(|(_, disk)| &map.nodes[&disk.node_id].address),
        );
        let deadline = Instant::now() + POLL_TIMEOUT;
        let calls = addresses
            .into_iter()
            .map(|address| self.rpc_client().call(address, &GetArchiveSpace, deadline));
        let spaces = BTreeMap::from_iter(
            join_all(Vec::from_iter(calls)).await.into_iter().flatten().flatten(),
        );
        list_usable_disks(map)
            .filter_map(|(disk_id, disk)| Some((*disk_id, *spaces.get(&disk.directory_id)?)))
            .collect()
    }

    /// The level of the best disk for the largest shard, which may have to move there. A disk whose
    /// space is unknown refuses no command.
    async fn fetch_archive_level(&self, map: &ClusterMap) -> SpaceLevel {
        // The map's values are coarse, but suffice to spare a cluster with much space the requests.
        if list_usable_disks(map)
            .any(|(_, disk)| disk.space.free_bytes >= disk.space.capacity_bytes / 2)
        {
            return SpaceLevel::Normal;
        }
        let spaces = self.fetch_archive_spaces(map).await;
        let headroom_bytes = spaces.values().map(|space| space.headroom_bytes).max().unwrap_or(0);
        let find_level = |(disk_id, _)| Some(spaces.get(disk_id)?.compute_level(headroom_bytes));
        list_usable_disks(map).map(find_level).min().flatten().unwrap_or_default()
    }

    pub(crate) async fn track_archive_space(self) {
        while let Some(map) = self.get_cached_map() {
            let level = self.fetch_archive_level(&map).await;
            self.raft_group_client().set_archive_space_level(level);
            if level > SpaceLevel::Normal {
                warn_rate_limited!(?level, "refusing index growth, because storage disks are full");
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}
