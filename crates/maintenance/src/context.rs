//! What the workers of one node share, and their calls to the index.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use groupstore_blob::{BlobClient, BlobError};
use groupstore_consensus::ExecuteError;
use groupstore_controller::{ClusterMap, ControllerClient, ControllerError, DiskEntry, MapWatch};
use groupstore_index::maintenance::{ChunkPage, Command, GroupRanges, Query, References};
use groupstore_index::{IndexClient, protocol};
use groupstore_rpc::RpcError;
use groupstore_storage::protocol::StorageError;
use groupstore_types::{Chunk, ChunkOwner, DiskId, GroupId, Location, ShardId};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::MaintenanceOptions;
use crate::pacer::Pacer;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
pub const MAX_REBUILD_BYTES_IN_PROGRESS: u32 = 32 << 20;
/// Limits a scan to 200,000 rows a second, about a tenth of a core on the shard's leader.
pub const SCAN_DELAY_PER_ROW: Duration = Duration::from_micros(5);

/// After any of these the work is incomplete, nothing referenced was freed, and a retry is safe.
#[derive(Debug, thiserror::Error)]
pub enum MaintenanceError {
    #[error(transparent)]
    Index(#[from] ExecuteError),
    #[error(transparent)]
    Rejected(#[from] protocol::Rejection),
    #[error(transparent)]
    Controller(#[from] ControllerError),
    #[error(transparent)]
    Blob(#[from] BlobError),
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Rpc(#[from] RpcError),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("reclamation is on hold ({0}); end it with `groupstore admin release-reclamation`")]
    ReclamationHeld(String),
    #[error("fewer than data_count={data_count} fragments are on nodes that are up")]
    TooFewFragments { data_count: u8 },
    #[error("the group has damaged bytes that the index may still reference")]
    DamageNotVerified,
    #[error("the group has damaged bytes, and the repair of the references to its disk fails")]
    DamageNotRepaired,
    #[error("the corrupt record at {0:?} cannot be rebuilt: {1}")]
    CorruptRecord(Location, Box<MaintenanceError>),
    #[error("a record is still referenced after its relocation")]
    StillReferenced,
}

pub type Result<T = (), E = MaintenanceError> = std::result::Result<T, E>;

pub fn start_deadline() -> Instant {
    Instant::now() + REQUEST_TIMEOUT
}

pub struct Context {
    pub controller: ControllerClient,
    pub maps: MapWatch,
    pub index: MaintenanceIndex,
    pub blobs: BlobClient,
    pub options: MaintenanceOptions,
    pub repair_pacer: Pacer,
    pub verify_pacer: Pacer,
    pub rebuild_memory: Semaphore,
    /// The latest since a pass was requested, for the command that waits for it.
    pub last_repair_error: Mutex<Option<String>>,
}

impl Context {
    pub fn new(controller: &ControllerClient, maps: MapWatch, options: MaintenanceOptions) -> Self {
        let index = MaintenanceIndex(controller.create_index_client(&maps.borrow()));
        Self {
            index,
            blobs: BlobClient::start(controller.rpc_client().clone(), maps.clone()),
            controller: controller.clone(),
            maps,
            options,
            repair_pacer: Pacer::new(options.repair_bytes_per_second),
            verify_pacer: Pacer::new(options.repair_bytes_per_second),
            rebuild_memory: Semaphore::new(MAX_REBUILD_BYTES_IN_PROGRESS as usize),
            last_repair_error: Mutex::default(),
        }
    }

    pub fn get_map(&self) -> Arc<ClusterMap> {
        self.maps.borrow().clone()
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

pub struct MaintenanceIndex(pub IndexClient);

impl MaintenanceIndex {
    pub async fn run_command(&self, shard_id: ShardId, command: Command) -> Result {
        let command = protocol::Command::Maintenance(command);
        self.0.run_command(shard_id, &command, start_deadline()).await??;
        Ok(())
    }

    pub async fn broadcast_command(&self, command: Command) -> Result {
        let run_on_shard = |shard_id| self.run_command(shard_id, command.clone());
        try_join_all(self.0.list_shards().map(run_on_shard)).await.map(drop)
    }

    pub async fn run_query<R: DeserializeOwned>(
        &self,
        shard_id: ShardId,
        query: Query,
    ) -> Result<R> {
        let query = protocol::Query::Maintenance(query);
        Ok(self.0.run_query(shard_id, &query, start_deadline()).await?)
    }

    pub async fn scan_page(
        &self,
        shard_id: ShardId,
        cursor: Vec<u8>,
        filter: Option<GroupRanges>,
    ) -> Result<ChunkPage> {
        let page: ChunkPage =
            self.run_query(shard_id, Query::ScanChunks { cursor, filter }).await?;
        sleep(SCAN_DELAY_PER_ROW * page.visited_row_count as u32).await;
        Ok(page)
    }

    pub async fn find_chunk(&self, owner: &ChunkOwner) -> Result<Option<Chunk>> {
        let query = Query::FindReferences { disk_id: DiskId(0), owners: vec![owner.clone()] };
        let References { mut chunks, .. } =
            self.run_query(self.0.find_shard(&owner.object), query).await?;
        Ok(chunks.pop().flatten())
    }

    pub fn group_by_shard<T>(
        &self,
        items: Vec<T>,
        get_owner: impl Fn(&T) -> &ChunkOwner,
    ) -> BTreeMap<ShardId, Vec<T>> {
        let mut shards = BTreeMap::<_, Vec<_>>::new();
        for item in items {
            shards.entry(self.0.find_shard(&get_owner(&item).object)).or_default().push(item);
        }
        shards
    }

    /// Fences `groups`, and then has every shard verify and repair its references into them.
    pub async fn report_suspects(&self, disk_id: DiskId, groups: Range<GroupId>) -> Result {
        self.broadcast_command(Command::RaiseFence { disk_id, min_group_id: groups.end }).await?;
        self.broadcast_command(Command::AddSuspects(GroupRanges([(disk_id, groups)].into()))).await
    }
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
