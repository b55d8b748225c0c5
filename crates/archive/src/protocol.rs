//! The requests to the storage nodes that hold the archive, and to the leaders that write it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use groupstore_consensus::{RaftGroupClient, RaftGroupId};
use groupstore_controller::ClusterMap;
use groupstore_rpc::{Client, Lane, Method};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::file::{ArchiveFile, FileKind, FileName};
use crate::{ArchiveError, Result};

const RETRY_DELAY: Duration = Duration::from_millis(50);

#[derive(Debug, thiserror::Error, Serialize, Deserialize)]
#[error("{reason}")]
pub struct FileError {
    pub reason: String,
    pub is_out_of_space: bool,
}

impl FileError {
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

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum FileOperation {
    /// Writes the payload at the file's end, durably unless the file is a partial snapshot. Offset 0
    /// creates the file.
    Append {
        offset: u64,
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
}

impl Method for ReadFile {
    const ID: u16 = 0x0603;
    const LANE: Lane = Lane::Background;
    type Response = std::result::Result<(), FileError>;
}

/// What a caller needs of the archive. Each includes every change before the call.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ArchiveGoal {
    /// A restore would include the changes. Also met while no disk has space for the archive,
    /// because only reclamation can end that.
    Durable,
    /// The archive is also on active disks only, with as many copies as the map allows.
    Redundant,
    /// No disk that is available holds a row that was deleted or overwritten.
    Erased,
}

#[derive(Serialize, Deserialize)]
pub enum GoalStatus {
    Met,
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

/// Without `min_index`, waits for every change that was committed before the call.
/// At `deadline`, returns [`ArchiveError::InProgress`] unless the archive was blocked throughout.
pub async fn wait_for_group(
    groups: &RaftGroupClient,
    group_id: RaftGroupId,
    goal: ArchiveGoal,
    mut min_index: Option<u64>,
    min_map_version: u64,
    deadline: Instant,
) -> Result {
    let mut has_progressed = false;
    loop {
        let attempt = async {
            let leader = groups.confirm_leader(group_id, deadline).await?;
            let min_index = *min_index.get_or_insert(leader.read_index);
            let request = WaitForGoal { group_id, goal, min_index, min_map_version };
            Result::Ok(groups.rpc_client().call(&leader.address, &request, deadline).await?)
        };
        let blocker = match attempt.await {
            Ok(GoalStatus::Met) => return Ok(()),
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
            file.kind != FileKind::Snapshot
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
