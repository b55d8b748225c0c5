//! What the workers of one node share.

use std::sync::Arc;
use std::time::Duration;

use groupstore_archive::{ArchiveBarrier, ArchiveGoal};
use groupstore_blob::BlobClient;
use groupstore_controller::{ClusterMap, ControllerClient, DiskEntry, MapWatch, Role};
use groupstore_index::maintenance::{GroupRanges, IndexId};
use groupstore_types::{DiskId, GroupId};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

use crate::error::Result;
use crate::outbox::ReleaseOutbox;
use crate::pacer::Pacer;
use crate::running_copies::RunningCopies;
use crate::{MaintenanceIndex, MaintenanceOptions};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
pub const MAX_REBUILD_BYTES_IN_PROGRESS: u32 = 32 << 20;

/// Returns the deadline of a request that starts now.
pub fn start_deadline() -> Instant {
    Instant::now() + REQUEST_TIMEOUT
}

pub struct Context {
    pub controller: ControllerClient,
    pub maps: MapWatch,
    pub index: MaintenanceIndex,
    pub blobs: BlobClient,
    pub options: MaintenanceOptions,
    pub archive_barrier: ArchiveBarrier,
    /// Replaces `archive_barrier` for a disk that lacks space, so that a failing mirror blocks no upload.
    pub full_disk_barrier: ArchiveBarrier,
    pub repair_pacer: Pacer,
    pub verify_pacer: Pacer,
    /// For the whole chunks that the scrubs of this node's shards read.
    pub scrub_pacer: Pacer,
    pub rebuild_memory: Semaphore,
    pub running_copies: RunningCopies,
    pub release_outbox: ReleaseOutbox,
    /// The latest failure to verify or repair since a pass was requested. The command that waits
    /// for the pass prints it.
    pub last_repair_error: Mutex<Option<String>>,
    /// When a rebuild last failed for lack of space.
    pub out_of_space_at: Mutex<Option<Instant>>,
}

impl Context {
    pub fn new(
        controller: &ControllerClient,
        maps: MapWatch,
        index_id: IndexId,
        options: MaintenanceOptions,
    ) -> Self {
        let client = controller.create_index_client(&maps.borrow());
        let map = maps.borrow().clone();
        let disks_per_node =
            (map.disks.len() / map.list_nodes(Role::Storage).count().max(1)).max(1);
        let create_barrier =
            |goal| ArchiveBarrier::new(controller.raft_group_client().clone(), goal, maps.clone());
        Self {
            scrub_pacer: Pacer::new(options.scrub_bytes_per_second * disks_per_node as u64),
            index: MaintenanceIndex { client, expected_id: Some(index_id) },
            blobs: BlobClient::start(controller.rpc_client().clone(), maps.clone()),
            controller: controller.clone(),
            maps: maps.clone(),
            options,
            archive_barrier: create_barrier(ArchiveGoal::Durable),
            full_disk_barrier: create_barrier(ArchiveGoal::DurableUnlessMirrorLags),
            repair_pacer: Pacer::new(options.repair_bytes_per_second),
            verify_pacer: Pacer::new(options.repair_bytes_per_second),
            rebuild_memory: Semaphore::new(MAX_REBUILD_BYTES_IN_PROGRESS as usize),
            running_copies: RunningCopies::default(),
            release_outbox: ReleaseOutbox::new(),
            last_repair_error: Mutex::default(),
            out_of_space_at: Mutex::default(),
        }
    }

    pub fn get_map(&self) -> Arc<ClusterMap> {
        self.maps.borrow().clone()
    }

    /// Waits until [`Self::get_map`] returns at least `map_version`.
    pub async fn wait_for_map(&self, map_version: u64) -> Result {
        let mut maps = self.maps.clone();
        let has_map = async { maps.wait_for(|map| map.version >= map_version).await.is_ok() };
        timeout_at(start_deadline(), has_map).await.map_err(std::io::Error::from)?;
        Ok(())
    }

    /// Waits until [`Self::get_map`] includes every disk that registered before the call.
    pub async fn wait_for_current_map(&self) -> Result {
        self.wait_for_map(self.controller.refresh_map(start_deadline()).await?.version).await
    }

    pub fn get_unix_time_ms(&self) -> u64 {
        self.controller.rpc_client().environment().system.get_unix_time_ms()
    }
}

/// Returns the address of the disk's node if that node is up.
pub fn find_up_address(map: &ClusterMap, disk_id: DiskId) -> Option<&str> {
    let node = &map.nodes[&map.disks.get(&disk_id)?.node_id];
    node.is_up.then_some(&node.address)
}

/// Every group that the disks selected by `is_selected` have had, up to their current incarnations.
pub fn select_disk_ranges(
    map: &ClusterMap,
    is_selected: impl Fn(DiskId, &DiskEntry) -> bool,
) -> GroupRanges {
    let disks = map.disks.iter().filter(|(disk_id, disk)| is_selected(**disk_id, disk));
    let ranges = disks.map(|(disk_id, disk)| {
        (*disk_id, GroupId::default()..GroupId { incarnation: disk.incarnation + 1, sequence: 0 })
    });
    GroupRanges(ranges.collect())
}
