//! Keeps a restored controller from issuing an ID twice.
//!
//! Each restore issues IDs from a range of its own, which the secret's restore count selects. An
//! outdated copy of the secret selects a used range. The storage directories show that, because
//! their group files have incarnations that the restored controller has not issued. Disk IDs also
//! start at a random offset in the range, for the disks that join before such a directory returns.

use std::sync::Once;

use groupstore_archive::{ArchiveError, report_rollback};
use groupstore_controller::protocol::{Command, DirectoryRegistration, Query, Rejection};
use groupstore_controller::{
    ClusterMap, ControllerClient, DiskEntry, IDS_PER_RESTORE, compute_range_number,
    retry_until_available,
};

pub(crate) fn find_next_range(id: u32) -> Result<u32, Rejection> {
    (id / IDS_PER_RESTORE + 1).checked_mul(IDS_PER_RESTORE).ok_or(Rejection::IdentifiersExhausted)
}

/// Whether only a rollback explains that the controller has not issued a directory's `incarnation`.
/// The other cause is a restore into a used range, which each directory shows before it registers.
fn is_rolled_back(
    map: &ClusterMap,
    directory_id: u64,
    incarnation: u32,
    recovery_id: Option<u64>,
) -> bool {
    let Some(recovery_id) = recovery_id else {
        // The version shows a restore by a release that stored no `recovery_id`.
        return incarnation < IDS_PER_RESTORE || compute_range_number(Some(map.version)) == 0;
    };
    // A recovery by a release before format 4 has `recovery_id` 0.
    let has_registered = |disk: &DiskEntry| {
        (1..map.nodes[&disk.node_id].registered_version).contains(&recovery_id) && !disk.has_failed
    };
    if let Some((_, disk)) = map.find_disk(directory_id) {
        return has_registered(disk);
    }
    let mut disks = map.disks.values().filter(|disk| disk.provides_redundancy()).peekable();
    disks.peek().is_some() && disks.all(has_registered)
}

/// Holds reclamation and moves the controller to an unused range, if it has not issued the
/// `incarnation` that a directory stores. A storage node calls this before it registers.
///
/// If the controller was rolled back, this reports that and waits for a restore, since a recovery
/// would replace the newer archive.
pub async fn skip_used_ids(
    controller: &ControllerClient,
    directory_id: u64,
    incarnation: u32,
) -> Result<(), Rejection> {
    let logged = &Once::new();
    let check_directory = |deadline| async move {
        let map = controller.refresh_map(deadline).await?;
        let issued_incarnation = match map.find_disk(directory_id) {
            Some((_, disk)) => disk.incarnation,
            None => controller.run_query(&Query::GetIncarnationFloor, deadline).await?,
        };
        if incarnation <= issued_incarnation {
            return Ok(true);
        }
        let DirectoryRegistration { recovery_id, .. } =
            controller.run_query(&Query::FindDirectory { directory_id }, deadline).await?;
        if is_rolled_back(&map, directory_id, incarnation, recovery_id) {
            logged.call_once(|| {
                let error = ArchiveError::RolledBack;
                tracing::error!(directory_id, incarnation, issued_incarnation, "{error}");
            });
            return Ok(false);
        }
        let id_floor = find_next_range(incarnation)?;
        tracing::warn!(
            incarnation,
            issued_incarnation,
            id_floor,
            "the controller is older than a directory; raising its ID counters"
        );
        let command = Command::Recover { id_floor, index_nodes: None };
        controller.run_command::<ClusterMap>(&command, deadline).await?;
        Ok(true)
    };
    while !retry_until_available(check_directory).await? {
        report_rollback(controller).await;
    }
    Ok(())
}
