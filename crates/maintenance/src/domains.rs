//! Keeps each chunk's fragments in distinct failure domains when a node's label changes.
//!
//! Invariant: a directory's state file names the domain for which its chunks were placed, until every
//! shard has been asked to check them for another one.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use groupstore_commit_log::{
    CorruptFileError, Disk, is_media_error, read_state_file, write_state_file,
};
use groupstore_controller::ClusterMap;
use groupstore_index::maintenance::{Command, GroupRanges};
use groupstore_storage::Volume;
use groupstore_types::{Chunk, GroupId, Location};

use crate::MaintenanceIndex;
use crate::error::Result;

const DOMAIN_FILE_NAME: &str = "domain";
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

/// Returns whether the directory's chunks were placed for another domain than `new_domain`. Must
/// precede its registration, which replaces the domain in `map`.
pub async fn detect_domain_change(
    disk: &dyn Disk,
    directory_id: u64,
    new_domain: &str,
    map: &ClusterMap,
) -> io::Result<bool> {
    match read_state_file::<String>(disk, DOMAIN_FILE_NAME).await {
        Ok(Some(domain)) => Ok(domain != new_domain),
        Ok(None) => {
            let entry = map.find_disk(directory_id);
            let domain = entry.map_or(new_domain, |(_, entry)| map.get_failure_domain(entry));
            store_domain(disk, domain).await?;
            Ok(domain != new_domain)
        }
        Err(error) if CorruptFileError::is_cause_of(&error) || is_media_error(&error) => Ok(true),
        Err(error) => Err(error),
    }
}

/// A full disk must still start, and so keeps its previous file or none.
async fn store_domain(disk: &dyn Disk, domain: &str) -> io::Result<()> {
    match write_state_file(disk, DOMAIN_FILE_NAME, &domain).await {
        Err(error) if error.kind() == io::ErrorKind::StorageFull => Ok(()),
        result => result,
    }
}

/// Has every shard check the chunks with a fragment on `volume`, which is now in `new_domain`.
pub async fn report_domain_change(
    index: &MaintenanceIndex,
    volume: &Volume,
    new_domain: &str,
) -> Result {
    let suspects = GroupRanges([(volume.disk_id(), ALL_GROUPS)].into());
    index.broadcast_command(Command::AddSuspects(suspects)).await?;
    Ok(store_domain(&*volume.disk(), new_domain).await?)
}
