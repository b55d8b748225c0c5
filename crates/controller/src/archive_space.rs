//! Keeps clients from outgrowing the space that the storage disks hold for the index archive.
//!
//! Disks free bytes only after the archive has their deletion, so a full cluster can be emptied only
//! while a snapshot still fits. Gateways therefore limit the shards' commands by that [`SpaceLevel`] too.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use groupstore_consensus::store::SpaceLevel;
use groupstore_rpc::{Lane, Method};
use groupstore_runtime::warn_rate_limited;
use groupstore_types::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::{ClusterMap, ControllerClient, DiskState};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const POLL_TIMEOUT: Duration = Duration::from_secs(1);

/// To a storage node.
#[derive(Serialize, Deserialize)]
pub struct GetArchiveSpace;

impl Method for GetArchiveSpace {
    const ID: u16 = 0x0608;
    const LANE: Lane = Lane::Control;
    /// By directory ID. Omits the directories that cannot be measured.
    type Response = BTreeMap<u64, SpaceLevel>;
}

impl ControllerClient {
    /// The level of the emptiest usable disk. A disk whose space is unknown refuses no command.
    async fn fetch_archive_level(&self, map: &ClusterMap) -> SpaceLevel {
        let disks = map.disks.values();
        let mut disks = Vec::from_iter(
            disks.filter(|disk| disk.state == DiskState::Active && map.is_disk_available(disk)),
        );
        disks.sort_by_key(|disk| Reverse(disk.space.free_bytes));
        let mut directory_ids = BTreeMap::<NodeId, Vec<u64>>::new();
        for disk in &disks {
            directory_ids.entry(disk.node_id).or_default().push(disk.directory_id);
        }
        let fetch_level = async |node_id: NodeId| {
            let deadline = Instant::now() + POLL_TIMEOUT;
            let address = &map.nodes[&node_id].address;
            let levels = self.rpc_client().call(address, &GetArchiveSpace, deadline).await.ok()?;
            directory_ids[&node_id].iter().map(|id| levels.get(id).copied()).min()?
        };
        // One request suffices unless the cluster is full.
        match disks.first() {
            Some(disk) if fetch_level(disk.node_id).await > Some(SpaceLevel::Normal) => {
                let levels = join_all(directory_ids.keys().copied().map(&fetch_level)).await;
                levels.into_iter().min().flatten().unwrap_or_default()
            }
            _ => SpaceLevel::Normal,
        }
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
