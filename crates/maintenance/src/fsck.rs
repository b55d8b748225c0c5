//! Confirms that every fragment that the index references exists.
//!
//! The storage nodes do the work, a few pages of one shard per request, so it scales with them. It
//! records the damaged chunks in their shards, where `status` counts them and repair finds them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{TryStreamExt, stream};
use groupstore_controller::{ClusterMap, ControllerClient, MapWatch};
use groupstore_index::maintenance::DamageChange;
use groupstore_rpc::{Lane, Method};
use groupstore_storage::ScanMode;
use groupstore_types::{Chunk, ObjectKey, ShardId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::context::Context;
use crate::domains::list_misplaced_fragments;
use crate::error::{MaintenanceError, Result};
use crate::status::list_up_storage_nodes;
use crate::verify::{Defect, Readability, count_spare_fragments};

/// A larger cluster checks one shard per storage node.
const MIN_CONCURRENT_SHARDS: usize = 8;
/// A request starts no further page once it lists this many objects.
const MAX_OBJECTS_PER_STEP: usize = 4096;
/// A request starts no further page after this time.
const STEP_DURATION: Duration = Duration::from_secs(1);
/// Covers a last page that waits for disks that do not answer.
const STEP_TIMEOUT: Duration = Duration::from_secs(30);

/// Checks the chunks of a shard from `cursor` on, for about [`STEP_DURATION`].
#[derive(Serialize, Deserialize)]
pub(crate) struct CheckChunks {
    shard_id: ShardId,
    cursor: Vec<u8>,
    mode: ScanMode,
    starts_repairs: bool,
    /// The node first waits for this map, so that it knows every node that the caller does.
    map_version: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CheckedChunks {
    report: FsckReport,
    /// `None` at the end of the shard.
    next_cursor: Option<Vec<u8>>,
}

impl Method for CheckChunks {
    const ID: u16 = 0x0505;
    const LANE: Lane = Lane::Background;
    type Response = Result<CheckedChunks, String>;
}

/// All that is needed to resume a check.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FsckState {
    /// [`ScanMode::Payloads`] also verifies every CRC and digest.
    pub mode: ScanMode,
    /// Without it, only the unreadable chunks are recorded.
    #[serde(skip)]
    pub starts_repairs: bool,
    /// Indexed by shard ID, and `None` for a finished shard.
    pub cursors: Vec<Option<Vec<u8>>>,
    pub report: FsckReport,
}

impl FsckState {
    pub fn new(map: &ClusterMap, mode: ScanMode) -> Self {
        let cursors = vec![Some(Vec::new()); map.settings.shard_count.into()];
        Self { mode, starts_repairs: false, cursors, report: FsckReport::default() }
    }
}

#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FsckReport {
    pub finished_shard_count: u64,
    pub chunk_count: u64,
    pub fragment_count: u64,
    /// The payload bytes of all referenced fragments.
    pub fragment_bytes: u64,
    pub missing_fragment_count: u64,
    /// Includes those that their devices cannot read.
    pub corrupt_fragment_count: u64,
    /// The intact fragments that share a failure domain with another of their chunk.
    #[serde(default)]
    pub misplaced_fragment_count: u64,
    /// The fragments on nodes that are down or did not answer.
    pub unreachable_fragment_count: u64,
    /// The chunks that have a defect and can still be read.
    pub degraded_chunk_count: u64,
    /// The chunks with too few intact fragments, and the objects that lack chunk rows.
    pub unreadable_chunk_count: u64,
    /// The chunks that are readable only if fragments are intact whose disks did not answer in time.
    #[serde(default)]
    pub unverified_chunk_count: u64,
    /// The objects with an unreadable chunk.
    pub unreadable_objects: BTreeSet<ObjectKey>,
}

impl FsckReport {
    pub fn is_clean(&self) -> bool {
        self.degraded_chunk_count == 0
            && self.unreadable_chunk_count == 0
            && self.unverified_chunk_count == 0
    }

    fn add_chunk(
        &mut self,
        object: &ObjectKey,
        chunk: &Chunk,
        defects: &[Defect],
        misplaced_count: usize,
    ) {
        let count_defects = |kind| defects.iter().filter(|defect| **defect == kind).count() as u64;
        self.chunk_count += 1;
        self.fragment_count += chunk.locations.len() as u64;
        self.fragment_bytes +=
            chunk.locations.len() as u64 * u64::from(chunk.get_fragment_length());
        self.missing_fragment_count += count_defects(Defect::Missing);
        self.corrupt_fragment_count +=
            count_defects(Defect::Corrupt) + count_defects(Defect::DeviceError);
        self.misplaced_fragment_count += misplaced_count as u64;
        self.unreachable_fragment_count +=
            count_defects(Defect::Unreachable) + count_defects(Defect::TimedOut);
        let parity_count = u64::from(chunk.layout.parity_count);
        if defects.len() as u64 - count_defects(Defect::TimedOut) > parity_count {
            self.add_unreadable(object);
        } else if defects.len() as u64 > parity_count {
            self.unverified_chunk_count += 1;
        } else if !defects.is_empty() || misplaced_count > 0 {
            self.degraded_chunk_count += 1;
        }
    }

    fn add_unreadable(&mut self, object: &ObjectKey) {
        self.unreadable_chunk_count += 1;
        self.unreadable_objects.insert(object.clone());
    }

    fn add_report(&mut self, other: &Self) {
        self.finished_shard_count += other.finished_shard_count;
        self.chunk_count += other.chunk_count;
        self.fragment_count += other.fragment_count;
        self.fragment_bytes += other.fragment_bytes;
        self.missing_fragment_count += other.missing_fragment_count;
        self.corrupt_fragment_count += other.corrupt_fragment_count;
        self.misplaced_fragment_count += other.misplaced_fragment_count;
        self.unreachable_fragment_count += other.unreachable_fragment_count;
        self.degraded_chunk_count += other.degraded_chunk_count;
        self.unreadable_chunk_count += other.unreadable_chunk_count;
        self.unverified_chunk_count += other.unverified_chunk_count;
        self.unreadable_objects.extend(other.unreadable_objects.iter().cloned());
    }
}

impl Context {
    pub(crate) async fn check_chunks(&self, request: CheckChunks) -> Result<CheckedChunks> {
        let CheckChunks { shard_id, mut cursor, mode, starts_repairs, map_version } = request;
        self.wait_for_map(map_version).await?;
        let mut report = FsckReport::default();
        let end = Instant::now() + STEP_DURATION;
        loop {
            let page = self.index.scan_page(shard_id, cursor, None).await?;
            let mut defects = self.find_defects(&page.chunks, mode, |_| true).await?;
            if mode == ScanMode::Payloads {
                self.add_wrong_fragments(&page.chunks, &mut defects, None).await?;
            }
            let map = self.get_map();
            let mut unreadable_owners = Vec::new();
            let mut damage = Vec::new();
            for (owner, chunk) in &page.chunks {
                let found = chunk.locations.iter().filter_map(|location| defects.get(location));
                let found = Vec::from_iter(found.copied());
                if found.len() > chunk.layout.parity_count.into()
                    && !self.is_chunk_used(owner).await?
                {
                    continue;
                }
                let is_defective = |location: &_| defects.contains_key(location);
                let misplaced_count = list_misplaced_fragments(chunk, &map, is_defective).len();
                report.add_chunk(&owner.object, chunk, &found, misplaced_count);
                let is_damaged = found.iter().any(|defect| defect.is_confirmed());
                if starts_repairs && (is_damaged || misplaced_count > 0) {
                    let spare_count = count_spare_fragments(chunk, found.len(), misplaced_count);
                    damage.push((owner.clone(), DamageChange::Add { spare_count }));
                }
                if Readability::from_defects(chunk, &defects, &map) == Readability::Unreadable {
                    unreadable_owners.push(owner.clone());
                }
            }
            self.set_unreadable(unreadable_owners, true).await?;
            self.change_damage(shard_id, damage).await?;
            page.incomplete_objects.iter().for_each(|object| report.add_unreadable(object));
            let can_continue =
                Instant::now() < end && report.unreadable_objects.len() < MAX_OBJECTS_PER_STEP;
            match page.next_cursor {
                Some(next_cursor) if can_continue => cursor = next_cursor,
                next_cursor => {
                    report.finished_shard_count = next_cursor.is_none().into();
                    return Ok(CheckedChunks { report, next_cursor });
                }
            }
        }
    }
}

/// Tries each storage node that is up once, starting at `node_index`, and leaves that at the one
/// that answered.
pub(crate) async fn request_step<T, M: Method<Response = Result<T, String>>>(
    controller: &ControllerClient,
    mut maps: MapWatch,
    shard_id: ShardId,
    request: &M,
    node_index: &mut usize,
) -> Result<T> {
    let map = maps.borrow().clone();
    let nodes = Vec::from_iter(list_up_storage_nodes(&map));
    let mut reason = "no storage node is up".to_string();
    for _ in &nodes {
        let ((node_id, node), deadline) =
            (nodes[*node_index % nodes.len()], Instant::now() + STEP_TIMEOUT);
        let is_down =
            |map: &Arc<ClusterMap>| !map.nodes.get(node_id).is_some_and(|node| node.is_up);
        let result = tokio::select! {
            biased;
            result = controller.rpc_client().call(&node.address, request, deadline) => {
                result.map_err(|error| error.to_string()).flatten()
            }
            _ = maps.wait_for(is_down) => Err("the node is down".into()),
        };
        match result {
            Ok(checked) => return Ok(checked),
            Err(error) => reason = format!("{}: {error}", node.name),
        }
        *node_index += 1;
    }
    Err(MaintenanceError::CheckFailed { shard_id, reason })
}

/// Checks all shards from the start, and starts no repair.
pub async fn run_fsck(
    controller: &ControllerClient,
    map: ClusterMap,
    mode: ScanMode,
    report_progress: impl Fn(&FsckState),
) -> Result<FsckReport> {
    let state = FsckState::new(&map, mode);
    resume_fsck(controller, map, state, report_progress).await
}

/// Fails if a shard does not answer. Each state passed to `report_progress` can be resumed.
pub async fn resume_fsck(
    controller: &ControllerClient,
    map: ClusterMap,
    state: FsckState,
    report_progress: impl Fn(&FsckState),
) -> Result<FsckReport> {
    let concurrency = MIN_CONCURRENT_SHARDS.max(list_up_storage_nodes(&map).count());
    let FsckState { mode, starts_repairs, .. } = state;
    let cursors = state.cursors.clone();
    let maps = &controller.watch_map(map);
    let state = &Mutex::new(state);
    let report_progress = &report_progress;
    let check_shard = |(shard_id, mut next_cursor): (ShardId, Option<Vec<u8>>)| async move {
        let mut node_index = shard_id.0.into();
        while let Some(cursor) = next_cursor {
            let request = CheckChunks {
                shard_id,
                cursor,
                mode,
                starts_repairs,
                map_version: maps.borrow().version,
            };
            let checked =
                request_step(controller, maps.clone(), shard_id, &request, &mut node_index).await?;
            next_cursor = checked.next_cursor;
            let mut state = state.lock();
            state.report.add_report(&checked.report);
            state.cursors[usize::from(shard_id.0)].clone_from(&next_cursor);
            report_progress(&state);
        }
        Result::<()>::Ok(())
    };
    let shards = stream::iter((0..).map(ShardId).zip(cursors).map(Ok));
    shards.try_for_each_concurrent(concurrency, check_shard).await?;
    Ok(state.lock().report.clone())
}
