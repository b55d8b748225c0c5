//! What reclamation and repair need from a shard: fences, relocation and reference queries.
//!
//! Invariants: a chunk is referenced only from its object's row or from its own chunk row. A
//! reference moves only from the first to the second, in one write that releases nothing, and a
//! lookup reads both from one snapshot. No command introduces a location below its disk's fence.
//! So a fenced location that one snapshot does not reference is never referenced again, and neither
//! is one that was already fenced when its only reference was released. `model` checks both.
//!
//! | Key | Row |
//! |---|---|
//! | `f`, page index | the fences of 128 consecutive disk IDs |
//! | `h`, elapsed time, location | the [`ReleasedChunk`]s of one log entry |
//! | `i` | [`IndexId`] |
//! | `l`, blob ID, chunk index | the `ChunkOwner` of a chunk that was found unreadable |
//! | `m` | [`RepairState`] |
//! | `mj` | [`DamageCounts`] |
//! | `ml` | the number of `l` rows |
//! | `mm` | [`MissedReleases`] |
//! | `ms` | empty; exists while a scrub is requested |
//! | `z`, blob ID, chunk index | [`ChunkDamage`] |

mod apply;
mod blob_users;
mod chunk_scan;
mod damage;
#[cfg(test)]
mod model;
mod query;

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

pub(crate) use apply::LocationTracker;
pub(crate) use blob_users::has_blob;
pub use blob_users::{BlobUser, BlobUserPage, UnreadableRemoval};
pub use damage::{ChunkDamage, ChunkEncoding, DamageChange, DamageCounts, FoundFragment};
use groupstore_types::{Chunk, ChunkOwner, DiskId, GroupId, Location, ObjectKey};
pub(crate) use query::{find_chunk_row, run_query};
use serde::{Deserialize, Serialize};

use crate::keys::RowTag;
use crate::rows::ShardSettings;

const DISKS_PER_FENCE_PAGE: u32 = 128;
const RELEASE_TAG: u8 = RowTag::Release as u8;
/// Starts a release row. In formats 1 and 2, a nonzero fragment count does.
const RELEASE_ROW_VERSION: u8 = 0;
const INDEX_ID_KEY: &[u8] = &[RowTag::IndexId as u8];
const DAMAGE_TAG: u8 = RowTag::Damage as u8;
const UNREADABLE_TAG: u8 = RowTag::Unreadable as u8;
const REPAIR_STATE_KEY: &[u8] = &[RowTag::MaintenanceState as u8];
const DAMAGE_COUNTS_KEY: &[u8] = &[RowTag::MaintenanceState as u8, b'j'];
const UNREADABLE_COUNT_KEY: &[u8] = &[RowTag::MaintenanceState as u8, b'l'];
const MISSED_RELEASES_KEY: &[u8] = &[RowTag::MaintenanceState as u8, b'm'];
const SCRUB_REQUEST_KEY: &[u8] = &[RowTag::MaintenanceState as u8, b's'];

/// Tells apart the indexes that were initialized with one cluster secret. A backup keeps it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexId(pub u64);

impl IndexId {
    /// The ID of every index that was initialized in format 1 or 2, and so stores none.
    pub const LEGACY: Self = Self(0);
}

/// Returns `None` for a shard that is not initialized.
fn find_index_id(
    stored_id: Option<IndexId>,
    get_settings: impl FnOnce() -> io::Result<Option<ShardSettings>>,
) -> io::Result<Option<IndexId>> {
    match stored_id {
        Some(index_id) => Ok(Some(index_id)),
        None => Ok(get_settings()?.map(|_| IndexId::LEGACY)),
    }
}

fn encode_owner_key(tag: u8, owner: &ChunkOwner) -> Vec<u8> {
    [&[tag][..], &owner.blob_id.0, &owner.chunk_index.to_be_bytes()].concat()
}

/// Returns the key of the row that holds the disk's fence, and the fence's index in that row.
fn locate_fence(disk_id: DiskId) -> ([u8; 5], usize) {
    let mut key = [RowTag::Fence as u8; 5];
    key[1..].copy_from_slice(&(disk_id.0 / DISKS_PER_FENCE_PAGE).to_be_bytes());
    (key, (disk_id.0 % DISKS_PER_FENCE_PAGE) as usize)
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Command {
    /// From now on, rejects new references to the disk's groups below `min_group_id`.
    RaiseFence {
        disk_id: DiskId,
        min_group_id: GroupId,
    },
    /// Applies each relocation that is still valid. Answers `Conflict` if any chunk has changed.
    Relocate(Vec<Relocation>),
    /// [`Self::AcknowledgeReleases`] as the logs of formats 1 and 2 hold it.
    RemoveReleases(Vec<Vec<u8>>),
    /// Asks for the verification of every reference into these groups.
    AddSuspects(GroupRanges),
    /// Answers `Conflict` unless [`RepairState::version`] is `expected_version`.
    SaveCheckpoint {
        expected_version: u64,
        checkpoint: Vec<u8>,
        taken_suspects: GroupRanges,
    },
    /// Takes effect only on a shard that is not initialized.
    SetIndexId(IndexId),
    /// Applies `command` if the shard belongs to `index_id`, and otherwise answers `Conflict`.
    ForIndex {
        index_id: IndexId,
        command: Box<Command>,
    },
    /// Sets [`MaintenanceState::is_scrub_requested`].
    SetScrubRequest(bool),
    /// Adds the chunks to those that [`Query::ListUnreadable`] returns, or removes them.
    SetUnreadable {
        owners: Vec<ChunkOwner>,
        is_unreadable: bool,
    },
    AcknowledgeReleases(Acknowledgement),
    /// Changes the rows that [`Query::ListDamage`] returns.
    ChangeDamage(Vec<(ChunkOwner, DamageChange)>),
}

/// Ends one round of forwarding a [`ReleasePage`] to the disks.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acknowledgement {
    /// The rows to remove.
    pub row_ids: Vec<Vec<u8>>,
    /// Each is applied like [`Command::RaiseFence`].
    pub fences: BTreeMap<DiskId, GroupId>,
    /// The disks that did not receive their releases in those rows.
    pub missed_disks: Vec<DiskId>,
    /// The entries of [`ReleasePage::missed`] whose disks now know of their miss.
    pub notified: BTreeMap<DiskId, u64>,
}

/// The disks that have missed a release, and so must look up all their records.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct MissedReleases {
    /// The value of `miss_count` at each disk's latest miss.
    pub disks: BTreeMap<DiskId, u64>,
    /// Increases with each acknowledgement that has missed or notified disks.
    pub miss_count: u64,
}

/// The response to every [`Query`]. An absent reference means nothing in another index.
#[derive(Debug, Serialize, Deserialize)]
pub struct Answer<T> {
    /// `None` if the shard is not initialized.
    pub index_id: Option<IndexId>,
    pub value: T,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Query {
    /// Returns [`References`].
    FindReferences { disk_id: DiskId, owners: Vec<ChunkOwner> },
    /// Returns [`ChunkPage`]: the chunks with a location in `filter`, or all chunks without one.
    /// A scan starts with an empty `cursor`.
    ScanChunks { cursor: Vec<u8>, filter: Option<GroupRanges> },
    /// Returns [`ReleasePage`].
    ListReleases { min_elapsed_ms: u64 },
    /// Returns [`MaintenanceState`].
    GetState,
    /// Returns `Vec<ChunkOwner>`: a bounded number of the chunks that were found unreadable.
    ListUnreadable { after: Option<ChunkOwner> },
    /// Returns `Vec<Option<Chunk>>`: the current chunk of each owner.
    FindChunks(Vec<ChunkOwner>),
    /// Returns `Vec<ReleasedChunk>`: the locations that are now fenced and unreferenced.
    ConfirmReleases(Vec<ReleasedChunk>),
    /// Returns `Vec<ChunkDamage>`: a bounded number of the chunks that wait for repair.
    ListDamage { after: Option<ChunkOwner> },
    /// Returns `Option<ChunkDamage>`.
    FindDamage(ChunkOwner),
    /// Returns [`BlobUserPage`]. A listing starts with an empty `cursor`.
    ListBlobUsers { owner: ChunkOwner, cursor: Vec<u8> },
    /// Returns `Vec<u8>`: a cursor of [`Self::ScanChunks`] that continues like this one, and names
    /// no deleted key.
    RefreshCursor(Vec<u8>),
    /// Returns `Vec<ChunkPresence>`: one for each owner.
    FindPresence(Vec<ChunkOwner>),
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum ChunkPresence {
    Stored,
    /// Deleted, but still recorded as unreadable or damaged.
    OnlyInDefectRows,
    Absent,
}

/// A compare-and-swap of the locations in which `relocated` differs from `expected`.
///
/// The other fragments must still be on the disks in `expected`, because the new failure domains
/// were chosen to differ from theirs. They may have been compacted within those disks.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Relocation {
    pub owner: ChunkOwner,
    pub expected: Chunk,
    pub relocated: Chunk,
}

/// At most one range of groups per disk.
#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupRanges(pub BTreeMap<DiskId, Range<GroupId>>);

impl GroupRanges {
    pub fn contains(&self, location: &Location) -> bool {
        self.0.get(&location.disk_id).is_some_and(|range| range.contains(&location.group_id))
    }

    /// Widens each disk's range to cover its range in `other`.
    pub fn merge_ranges(&mut self, other: Self) {
        for (disk_id, added) in other.0 {
            let range = self.0.entry(disk_id).or_insert(added.clone());
            *range = range.start.min(added.start)..range.end.max(added.end);
        }
    }
}

/// Read from one snapshot.
#[derive(Debug, Serialize, Deserialize)]
pub struct References {
    /// The disk's groups below this one are fenced.
    pub fence: GroupId,
    /// The current chunk of each owner.
    pub chunks: Vec<Option<Chunk>>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ChunkPage {
    pub chunks: Vec<(ChunkOwner, Chunk)>,
    /// Objects with a blob that lacks chunk rows. Only a scan without a filter looks for them.
    pub incomplete_objects: Vec<ObjectKey>,
    pub visited_row_count: u64,
    /// `None` at the end of the shard.
    pub next_cursor: Option<Vec<u8>>,
}

/// Fragments of one chunk that lost their reference.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReleasedChunk {
    pub fragment_length: u32,
    pub locations: Vec<Location>,
    /// `None` proves that the fragments are dead. It is present if one of them was not fenced, and
    /// so a duplicate of the command that introduced them may reference them again.
    pub unproven_owner: Option<ChunkOwner>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ReleasePage {
    pub chunks: Vec<ReleasedChunk>,
    pub missed: MissedReleases,
    pub row_ids: Vec<Vec<u8>>,
    /// The `min_elapsed_ms` with which the next query skips the tombstones of removed rows.
    pub last_elapsed_ms: u64,
    pub is_truncated: bool,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct RepairState {
    /// Increases with every checkpoint.
    pub version: u64,
    /// The progress of the shard's repair worker, which the index does not interpret.
    pub checkpoint: Vec<u8>,
    /// The groups whose verification no checkpoint has taken over yet.
    pub suspects: GroupRanges,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct MaintenanceState {
    pub repair: RepairState,
    /// Whether an operator has requested a scrub that no checkpoint has taken over yet.
    pub is_scrub_requested: bool,
    pub unreadable_chunk_count: u64,
    pub damage_counts: DamageCounts,
}
