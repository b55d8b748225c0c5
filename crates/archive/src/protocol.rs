//! The requests to the storage nodes that hold the archive, and to the leaders that write it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use groupstore_consensus::{RaftGroupClient, RaftGroupId};
use groupstore_controller::{CONTROLLER_RAFT_GROUP_ID, ClusterMap, ControllerClient, DiskEntry};
use groupstore_rpc::{Client, Lane, Method, Request, Responder, Router};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::file::{ArchiveFile, FileKind, FileName};
use crate::floor::{Confirmation, Floor};
use crate::mirror::RecoveryPoint;
use crate::{ArchiveError, Result};

const RETRY_DELAY: Duration = Duration::from_millis(50);
/// A shard waits this long for the controller's archive. A controller that is down changes nothing.
const CONTROLLER_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum FailureCause {
    OutOfSpace,
    /// The disk keeps its remaining space for one snapshot.
    Headroom,
    Other,
}

#[derive(Debug, thiserror::Error, Serialize, Deserialize)]
#[error("{reason}")]
pub struct FileError {
    pub reason: String,
    pub cause: FailureCause,
}

impl FileError {
    pub fn is_lack_of_space(error: &io::Error) -> bool {
        matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
    }

    pub fn add_address(self, address: &str) -> ArchiveError {
        ArchiveError::Storage { address: address.into(), reason: self.reason }
    }
}

#[derive(Serialize, Deserialize)]
pub struct ListFiles {
    /// `None` selects all groups, for a restore.
    pub group_id: Option<RaftGroupId>,
}

impl Method for ListFiles {
    const ID: u16 = 0x0601;
    const LANE: Lane = Lane::Background;
    /// The length of each file, by directory ID. Omits the directories that cannot be read.
    type Response = BTreeMap<u64, BTreeMap<FileName, u64>>;
}

#[derive(Serialize, Deserialize)]
pub struct ListFloors;

impl Method for ListFloors {
    const ID: u16 = 0x0606;
    const LANE: Lane = Lane::Background;
    /// By directory ID. Omits the directories that cannot be read.
    type Response = BTreeMap<u64, Floor>;
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum FileOperation {
    /// Writes the payload at the file's end, durably unless the file is a partial snapshot. Offset 0
    /// creates the file.
    Append {
        offset: u64,
    },
    /// Fails if an append of this length would be refused for lack of space.
    CheckSpace {
        byte_count: u64,
    },
    /// Syncs and renames a partial snapshot.
    Commit,
    Remove,
}

#[derive(Serialize, Deserialize)]
pub struct ChangeFile {
    pub directory_id: u64,
    pub name: FileName,
    pub operation: FileOperation,
}

impl Method for ChangeFile {
    const ID: u16 = 0x0602;
    const LANE: Lane = Lane::Background;
    type Response = std::result::Result<(), FileError>;
}

/// The bytes are the response's payload. They are fewer than `length` only at the file's end.
#[derive(Serialize, Deserialize)]
pub struct ReadFile {
    pub directory_id: u64,
    pub name: FileName,
    pub offset: u64,
    pub length: u32,
    /// Whether to read the device instead of the page cache.
    pub is_direct: bool,
}

impl Method for ReadFile {
    const ID: u16 = 0x0603;
    const LANE: Lane = Lane::Background;
    type Response = std::result::Result<(), FileError>;
}

pub fn add_read_handler<S: Send + Sync + 'static, F>(
    router: &mut Router,
    server: Arc<S>,
    read_file: fn(Arc<S>, ReadFile) -> F,
) where
    F: Future<Output = io::Result<Bytes>> + Send + 'static,
{
    router.add_task_handler(move |request: Request<ReadFile>, responder: Responder<ReadFile>| {
        let read = read_file(server.clone(), request.message);
        async move {
            match read.await {
                Ok(bytes) => responder.respond_with_payload(&Ok(()), bytes.into()),
                Err(error) => responder.respond(&Err(error.into())),
            }
        }
    });
}

/// To an index node, which then answers [`ReadFile`] for the listed files.
#[derive(Serialize, Deserialize)]
pub struct ListMirror {
    pub group_id: RaftGroupId,
}

#[derive(Serialize, Deserialize)]
pub struct MirrorListing {
    pub point: RecoveryPoint,
    pub lengths: BTreeMap<ArchiveFile, u64>,
}

impl Method for ListMirror {
    const ID: u16 = 0x0605;
    const LANE: Lane = Lane::Background;
    /// `None` if the mirror has no marker of the group.
    type Response = std::result::Result<Option<MirrorListing>, FileError>;
}

/// To an index node. Returns a random ID of its process, whose start may have changed its mirror.
#[derive(Serialize, Deserialize)]
pub struct GetStartId;

impl Method for GetStartId {
    const ID: u16 = 0x0607;
    const LANE: Lane = Lane::Background;
    type Response = [u8; 8];
}

/// What a caller needs of the archive. Each includes every change before the call.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ArchiveGoal {
    /// A restore from the storage nodes would include the changes.
    Stored,
    /// So would a restore from the mirror, if there is one.
    Durable,
    /// Like `Durable`, but does not wait for a mirror that is far behind. For a nearly full disk.
    DurableUnlessMirrorLags,
    /// The changes are stored, and the archive is on active disks only, with as many copies as the map allows.
    Redundant,
    /// Neither an available disk nor the mirror holds a row that was deleted or overwritten.
    Erased,
}

#[derive(Serialize, Deserialize)]
pub enum GoalStatus {
    /// `None` while the cluster has no disk.
    Met(Option<Confirmation>),
    /// Nothing has failed. The snapshots of a large index take hours.
    InProgress,
    Blocked {
        reason: String,
    },
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct WaitForGoal {
    pub group_id: RaftGroupId,
    pub goal: ArchiveGoal,
    pub min_index: u64,
    pub min_map_version: u64,
}

impl Method for WaitForGoal {
    const ID: u16 = 0x0604;
    const LANE: Lane = Lane::Control;
    type Response = GoalStatus;
}

/// Waits until the archive of the controller and of every shard meets `goal`.
pub async fn wait_for_archive(
    groups: &RaftGroupClient,
    map: &ClusterMap,
    goal: ArchiveGoal,
    deadline: Instant,
) -> Result {
    let group_ids = (0..=map.settings.shard_count).map(RaftGroupId);
    let wait = |group_id| wait_for_group(groups, group_id, goal, None, map.version, deadline);
    try_join_all(group_ids.map(wait)).await.map(drop)
}

/// Precedes the archiving of a shard's changes, which may name a new disk, bucket or data key.
pub async fn wait_for_controller(
    controller: &ControllerClient,
    group_id: RaftGroupId,
    goal: ArchiveGoal,
) {
    if group_id != CONTROLLER_RAFT_GROUP_ID {
        let groups = controller.raft_group_client();
        let deadline = Instant::now() + CONTROLLER_TIMEOUT;
        drop(wait_for_group(groups, CONTROLLER_RAFT_GROUP_ID, goal, None, 0, deadline).await);
    }
}

/// Without `min_index`, waits for every change that was committed before the call.
/// At `deadline`, returns [`ArchiveError::InProgress`] unless the archive was blocked throughout.
pub async fn wait_for_group(
    groups: &RaftGroupClient,
    group_id: RaftGroupId,
    goal: ArchiveGoal,
    mut min_index: Option<u64>,
    min_map_version: u64,
    deadline: Instant,
) -> Result<Option<Confirmation>> {
    let mut has_progressed = false;
    loop {
        let attempt = async {
            let leader = groups.confirm_leader(group_id, deadline).await?;
            let min_index = *min_index.get_or_insert(leader.read_index);
            let request = WaitForGoal { group_id, goal, min_index, min_map_version };
            Result::Ok(groups.rpc_client().call(&leader.address, &request, deadline).await?)
        };
        let blocker = match attempt.await {
            Ok(GoalStatus::Met(confirmation)) => return Ok(confirmation),
            Ok(GoalStatus::InProgress) => None,
            Ok(GoalStatus::Blocked { reason }) => Some(reason),
            Err(error) => Some(error.to_string()),
        };
        has_progressed |= blocker.is_none();
        if Instant::now() + 2 * RETRY_DELAY >= deadline {
            return Err(match blocker {
                Some(reason) if !has_progressed => ArchiveError::Behind { group_id, reason },
                _ => ArchiveError::InProgress(group_id),
            });
        }
        sleep(RETRY_DELAY).await;
    }
}

#[derive(Clone)]
pub struct FileCopy {
    pub address: String,
    pub directory_id: u64,
    pub length: u64,
}

/// The archive files of some storage nodes.
#[derive(Default)]
pub struct Listing {
    pub files: BTreeMap<FileName, Vec<FileCopy>>,
    /// The directories that answered.
    pub directory_ids: BTreeSet<u64>,
}

impl Listing {
    pub async fn fetch(
        client: &Client,
        addresses: &BTreeSet<String>,
        group_id: Option<RaftGroupId>,
        deadline: Instant,
    ) -> Self {
        let request = ListFiles { group_id };
        let calls = addresses.iter().map(|address| client.call(address, &request, deadline));
        let mut listing = Self::default();
        for (address, response) in addresses.iter().zip(join_all(calls).await) {
            for (directory_id, files) in response.unwrap_or_default() {
                listing.directory_ids.insert(directory_id);
                for (name, length) in files {
                    let copy = FileCopy { address: address.clone(), directory_id, length };
                    listing.files.entry(name).or_default().push(copy);
                }
            }
        }
        listing
    }

    pub fn list_missing_disks<'a>(&self, map: &'a ClusterMap) -> Vec<&'a DiskEntry> {
        let disks = map.disks.values().filter(|disk| disk.provides_redundancy());
        disks.filter(|disk| !self.directory_ids.contains(&disk.directory_id)).collect()
    }

    /// Whether the disks that did not answer could hold every copy of a file.
    pub fn may_omit_files(&self, map: &ClusterMap) -> bool {
        let disks = self.list_missing_disks(map).into_iter();
        let domains = BTreeSet::from_iter(disks.map(|disk| map.get_failure_domain(disk)));
        domains.len() > map.settings.parity_count.into()
    }

    /// Omits partial snapshots. The oldest file is first.
    pub fn list_files(
        &self,
        group_id: RaftGroupId,
    ) -> impl DoubleEndedIterator<Item = &ArchiveFile> {
        let names = self.files.keys().filter(|name| !name.is_partial);
        names.map(|name| &name.file).filter(move |file| file.group_id == group_id)
    }

    /// The change files that were created after `snapshot`, oldest first.
    pub fn list_changes(&self, snapshot: &ArchiveFile) -> Vec<&ArchiveFile> {
        let is_later = |file: &&ArchiveFile| {
            matches!(file.kind, FileKind::Changes { .. })
                && file.lineage == snapshot.lineage
                && file.number > snapshot.number
        };
        self.list_files(snapshot.group_id).filter(is_later).collect()
    }

    pub fn list_copies(&self, file: &ArchiveFile) -> Vec<FileCopy> {
        let name = FileName { file: file.clone(), is_partial: false };
        self.files.get(&name).cloned().unwrap_or_default()
    }
}
