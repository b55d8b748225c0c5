//! Keeps each chunk's fragments in distinct failure domains when a node's label changes.
//!
//! Invariant: a directory whose registration puts it into the domain of another disk has a marker
//! file, until every shard has been asked to check the chunks that have a fragment in it.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use groupstore_commit_log::{Disk, write_state_file};
use groupstore_controller::ClusterMap;
use groupstore_index::maintenance::{Command, GroupRanges};
use groupstore_storage::Volume;
use groupstore_types::{Chunk, GroupId, Location};

use crate::MaintenanceIndex;
use crate::error::Result;

const MARKER_FILE_NAME: &str = "domain-change";
/// The suspects of a disk that has changed its domain. Any other range of suspects ends at a fence.
pub const ALL_GROUPS: Range<GroupId> =
    GroupId { incarnation: 0, sequence: 0 }..GroupId { incarnation: u32::MAX, sequence: u32::MAX };

/// Returns the fragments that share a failure domain with an earlier one. Ignores those for which
/// `is_defective` is true and those on lost disks, which are rebuilt anyway.
pub fn list_misplaced_fragments(
    chunk: &Chunk,
    map: &ClusterMap,
    is_defective: impl Fn(&Location) -> bool,
) -> Vec<Location> {
    let mut domains = BTreeSet::new();
    let is_misplaced = |location: &Location| {
        let disk = map.disks.get(&location.disk_id).filter(|disk| disk.provides_redundancy());
        !is_defective(location)
            && disk.is_some_and(|disk| !domains.insert(map.get_failure_domain(disk)))
    };
    chunk.locations.iter().copied().filter(is_misplaced).collect()
}

/// Must precede the directory's registration in `new_domain`.
pub async fn record_domain_change(
    disk: &dyn Disk,
    directory_id: u64,
    new_domain: &str,
    map: &ClusterMap,
) -> io::Result<()> {
    let is_in_new_domain = |entry| map.get_failure_domain(entry) == new_domain;
    if map.find_disk(directory_id).is_some_and(|(_, entry)| !is_in_new_domain(entry))
        && map.disks.values().any(is_in_new_domain)
    {
        write_state_file(disk, MARKER_FILE_NAME, &()).await?;
    }
    Ok(())
}

pub async fn has_unreported_domain_change(volume: &Volume) -> io::Result<bool> {
    Ok(volume.disk().list_files().await?.iter().any(|name| name == MARKER_FILE_NAME))
}

/// Has every shard check the chunks with a fragment on `volume`.
pub async fn report_domain_change(index: &MaintenanceIndex, volume: &Volume) -> Result {
    let suspects = GroupRanges([(volume.disk_id(), ALL_GROUPS)].into());
    index.broadcast_command(Command::AddSuspects(suspects)).await?;
    match volume.disk().remove_file(MARKER_FILE_NAME).await {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => Ok(result?),
    }
}
