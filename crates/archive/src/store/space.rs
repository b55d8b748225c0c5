//! Decides which appends a disk has space for. Performs no I/O.
//!
//! Bytes are freed only after their deletion is archived, so a full disk must keep the *headroom* for
//! one new snapshot. That replaces a group's changes, and is the only way to continue after a gap.
//! Uploads and repair leave the headroom in addition to the reserve for compaction.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};

use groupstore_commit_log::DiskSpace;
use groupstore_controller::ArchiveSpace;

use crate::file::{FileKind, FileName};
use crate::journal::MAX_ENTRY_BYTES;

/// The largest reserve that a disk's current size permits. The reserve from the node's start is too
/// large once the file system or its quota has shrunk.
const CAPACITY_DIVISOR: u64 = 50;

/// Travels inside an [`io::Error`] of the kind [`ErrorKind::StorageFull`].
#[derive(Debug, thiserror::Error)]
#[error("its remaining space is reserved for a snapshot")]
pub struct HeadroomError;

#[derive(Default, Clone, Copy)]
pub struct ArchiveUsage {
    /// The most that a new snapshot of one group can take: the length of its latest snapshot and of
    /// the later changes, and a journal entry.
    pub headroom_bytes: u64,
    /// Partial snapshots and replaced files, which are what the headroom is for.
    transient_bytes: u64,
}

impl ArchiveUsage {
    pub fn from_lengths(lengths: &BTreeMap<FileName, u64>) -> Self {
        let mut group_lengths = BTreeMap::new();
        let mut transient_bytes = 0;
        for (FileName { file, is_partial }, length) in lengths {
            let group_length = group_lengths.entry(file.group_id).or_insert(0);
            match file.kind {
                FileKind::Snapshot if *is_partial => transient_bytes += length,
                FileKind::Snapshot => transient_bytes += std::mem::replace(group_length, *length),
                _ => *group_length += length,
            }
        }
        let length = group_lengths.into_values().max().unwrap_or(0);
        Self { headroom_bytes: length + length.min(MAX_ENTRY_BYTES as u64), transient_bytes }
    }
}

pub struct SpaceMeasurement {
    available_bytes: u64,
    /// The available bytes once the transient files are removed.
    lasting_bytes: u64,
    reserve_bytes: u64,
    headroom_bytes: u64,
}

impl SpaceMeasurement {
    pub fn new(space: DiskSpace, max_reserve_bytes: u64, usage: ArchiveUsage) -> Self {
        Self {
            available_bytes: space.available_bytes,
            lasting_bytes: space.available_bytes + usage.transient_bytes,
            reserve_bytes: max_reserve_bytes.min(space.total_bytes / CAPACITY_DIVISOR),
            headroom_bytes: usage.headroom_bytes,
        }
    }

    pub fn create_report(&self) -> ArchiveSpace {
        let Self { lasting_bytes, reserve_bytes, headroom_bytes, .. } = *self;
        ArchiveSpace { free_bytes: lasting_bytes, reserve_bytes, headroom_bytes }
    }

    /// Only the longest partial snapshot, and the changes that a snapshot needs, may enter the headroom.
    /// All disks see the same lengths, so one of several concurrent snapshots finishes. If other files
    /// have taken the headroom, changes use what is left.
    pub fn check_append(
        &self,
        lengths: &BTreeMap<FileName, u64>,
        name: &FileName,
        byte_count: u64,
    ) -> io::Result<()> {
        let is_journaled = byte_count <= MAX_ENTRY_BYTES as u64;
        let required_bytes = if is_journaled { 2 * byte_count } else { byte_count };
        if self.available_bytes < required_bytes {
            return Err(io::Error::new(ErrorKind::StorageFull, "its disk is full"));
        }
        let min_bytes = self.headroom_bytes + self.reserve_bytes / 8 + required_bytes;
        let mut snapshots = lengths.iter().filter(|(other, _)| other.is_partial);
        let is_admitted = if name.is_partial {
            let length = lengths.get(name).copied().unwrap_or(0);
            self.available_bytes >= min_bytes
                || snapshots.all(|(_, other_length)| *other_length <= length)
        } else {
            // A change also adds to the headroom.
            !(self.headroom_bytes..min_bytes + byte_count).contains(&self.lasting_bytes)
                || snapshots.any(|(other, _)| other.file.group_id == name.file.group_id)
        };
        is_admitted.then_some(()).ok_or(io::Error::new(ErrorKind::StorageFull, HeadroomError))
    }
}
