//! Records which disk has given up its copy of a group's archive, to make space for a new snapshot.
//!
//! A disk that is down does not show whether it has its copy, and full disks can store no record.
//! Invariant: of the disks that provide redundancy, at most one is selected for each snapshot.

use std::io;

use groupstore_consensus::{RaftGroupId, Reader, Transaction};
use groupstore_types::{DiskId, codec};
use serde::{Deserialize, Serialize};

use crate::ClusterMap;

/// Identifies a snapshot file of the archive.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotId {
    pub group_id: RaftGroupId,
    pub recovery_id: Option<u64>,
    pub term: u64,
    pub sequence: u64,
}

/// Only the latest of each group is stored.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct CopyRemoval {
    pub snapshot_id: SnapshotId,
    pub disk_id: DiskId,
}

fn encode_removal_key(group_id: RaftGroupId) -> Vec<u8> {
    codec::encode_after(b"y".to_vec(), &group_id)
}

/// A lost disk is not returned: its space can never take the new snapshot.
fn get_selected_disk(
    removal: Option<CopyRemoval>,
    map: &ClusterMap,
    snapshot_id: SnapshotId,
) -> Option<DiskId> {
    let disk_id = removal.filter(|removal| removal.snapshot_id == snapshot_id)?.disk_id;
    map.disks.get(&disk_id)?.provides_redundancy().then_some(disk_id)
}

pub(crate) fn find_removal(
    reader: &Reader,
    map: &ClusterMap,
    snapshot_id: SnapshotId,
) -> io::Result<Option<DiskId>> {
    Ok(get_selected_disk(reader.get(&encode_removal_key(snapshot_id.group_id))?, map, snapshot_id))
}

/// Returns the disk that is selected afterward.
pub(crate) fn record_removal(
    transaction: &mut Transaction,
    map: &ClusterMap,
    removal: CopyRemoval,
) -> io::Result<DiskId> {
    let key = encode_removal_key(removal.snapshot_id.group_id);
    if let Some(disk_id) = get_selected_disk(transaction.get(&key)?, map, removal.snapshot_id) {
        return Ok(disk_id);
    }
    transaction.put(key, &removal);
    Ok(removal.disk_id)
}
