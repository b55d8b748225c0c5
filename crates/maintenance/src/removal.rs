//! Removes the versions and parts whose bytes are gone, for `admin remove-unreadable`.
//!
//! Invariant: an entry is removed only if, just before, too many of its chunk's fragments were
//! missing, corrupt or on lost disks, and no found fragments could replace them.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use groupstore_controller::{ClusterMap, ControllerClient};
use groupstore_index::maintenance::{
    BlobUser, BlobUserPage, ChunkDamage, Query, UnreadableRemoval,
};
use groupstore_index::protocol::Command;
use groupstore_rpc::{Lane, Method};
use groupstore_types::{ChunkOwner, ObjectKey, ShardId, VersionId};
use serde::{Deserialize, Serialize};

use crate::context::{Context, start_deadline};
use crate::error::Result;
use crate::fsck::request_step;
use crate::relink::RelinkOutcome;
use crate::shard::MAX_CONCURRENT_CHUNKS;
use crate::verify::Readability;

/// Processes the next chunks of a shard that are recorded as unreadable.
#[derive(Serialize, Deserialize)]
pub(crate) struct RemoveUnreadable {
    shard_id: ShardId,
    after: Option<ChunkOwner>,
    is_dry_run: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RemovedPage {
    entries: Vec<LostEntry>,
    /// `None` at the end of the shard.
    last_owner: Option<ChunkOwner>,
}

impl Method for RemoveUnreadable {
    const ID: u16 = 0x0506;
    const LANE: Lane = Lane::Background;
    type Response = Result<RemovedPage, String>;
}

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LostEntry {
    pub object: ObjectKey,
    pub kind: LostEntryKind,
}

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LostEntryKind {
    Version(VersionId),
    Part { upload_id: String, part_number: u16 },
}

impl From<BlobUser> for LostEntryKind {
    fn from(user: BlobUser) -> Self {
        match user {
            BlobUser::Version(version_id) => Self::Version(version_id),
            BlobUser::Part { upload_id, part_number } => {
                Self::Part { upload_id: upload_id.to_string(), part_number }
            }
        }
    }
}

impl Context {
    pub(crate) async fn remove_unreadable(&self, request: RemoveUnreadable) -> Result<RemovedPage> {
        let RemoveUnreadable { shard_id, after, is_dry_run } = request;
        let mut owners: Vec<ChunkOwner> =
            self.index.run_query(shard_id, Query::ListUnreadable { after }).await?;
        // Keeps the request within its timeout.
        owners.truncate(MAX_CONCURRENT_CHUNKS);
        self.wait_for_current_map().await?;
        let last_owner = owners.last().cloned();
        let removals = stream::iter(owners).map(|owner| self.remove_chunk(owner, is_dry_run));
        let entries = removals.buffered(MAX_CONCURRENT_CHUNKS).try_concat().await?;
        Ok(RemovedPage { entries, last_owner })
    }

    /// Returns the entries that contain the chunk, or none unless it is lost.
    async fn remove_chunk(&self, owner: ChunkOwner, is_dry_run: bool) -> Result<Vec<LostEntry>> {
        let shard_id = self.index.client.find_shard(&owner.object);
        let damage: Option<ChunkDamage> =
            self.index.run_query(shard_id, Query::FindDamage(owner.clone())).await?;
        let found = damage.map(|damage| damage.found).unwrap_or_default();
        let mut entries = Vec::new();
        let Some(examined) = self.examine_chunk(&owner).await? else { return Ok(entries) };
        let readability =
            Readability::from_defects(&examined.chunk, &examined.defects, &self.get_map());
        if readability != Readability::Unreadable
            || self.relink_chunk(&owner, &examined, &found).await? != RelinkOutcome::Unchanged
        {
            return Ok(entries);
        }
        let mut next_cursor = Some(Vec::new());
        while let Some(cursor) = next_cursor {
            let _guard = self.running_copies.start_copy();
            if self.index.find_chunk(&owner).await?.is_none() {
                break;
            }
            let query = Query::ListBlobUsers { owner: owner.clone(), cursor };
            let page: BlobUserPage = self.index.run_query(shard_id, query).await?;
            next_cursor = page.next_cursor;
            let create_entry =
                |user: &BlobUser| LostEntry { object: owner.object.clone(), kind: (*user).into() };
            entries.extend(page.users.iter().filter(|_| !page.is_padding).map(create_entry));
            if !is_dry_run {
                let command = Command::RemoveAndReportUnreadable(UnreadableRemoval {
                    owner: owner.clone(),
                    expected: examined.chunk.clone(),
                    users: page.users,
                });
                self.index.client.run_command(shard_id, &command, start_deadline()).await??;
            }
        }
        Ok(entries)
    }
}

/// Reports, once each, the entries whose chunks `fsck` recorded as unreadable and that are still
/// lost, and removes them unless `is_dry_run`. Every disk that is not lost must be up and scanned.
pub async fn remove_unreadable_entries(
    controller: &ControllerClient,
    map: ClusterMap,
    is_dry_run: bool,
    mut report_entry: impl FnMut(&LostEntry),
) -> Result {
    let shard_ids = (0..map.settings.shard_count).map(ShardId);
    let maps = controller.watch_map(map);
    for shard_id in shard_ids {
        let mut reported = BTreeSet::new();
        let mut request = RemoveUnreadable { shard_id, after: None, is_dry_run };
        let mut node_index = shard_id.0.into();
        loop {
            let page =
                request_step(controller, maps.clone(), shard_id, &request, &mut node_index).await?;
            page.entries
                .iter()
                .filter(|entry| reported.insert((*entry).clone()))
                .for_each(&mut report_entry);
            request.after = page.last_owner;
            if request.after.is_none() {
                break;
            }
        }
    }
    Ok(())
}
