//! Keeps a restored controller from issuing an ID twice.
//!
//! Each restore issues IDs from a range of its own, which the secret's restore count selects. An
//! outdated copy of the secret selects a used range. The storage directories show that, because
//! their group files have incarnations that the restored controller has not issued. Disk IDs also
//! start at a random offset in the range, for the disks that join before such a directory returns.

use std::time::Duration;

use groupstore_archive::ArchiveError;
use groupstore_controller::protocol::{Command, DirectoryRegistration, Query, Rejection};
use groupstore_controller::{ClusterMap, ControllerClient, retry_until_available};
use tokio::time::sleep;

const ROLLBACK_POLL_INTERVAL: Duration = Duration::from_secs(5);

/// The number of bucket IDs and incarnations that can be issued between two restores, and twice
/// that of disk IDs.
pub(crate) const IDS_PER_RESTORE: u32 = 1 << 24;

pub(crate) fn find_next_range(id: u32) -> Result<u32, Rejection> {
    (id / IDS_PER_RESTORE + 1).checked_mul(IDS_PER_RESTORE).ok_or(Rejection::IdentifiersExhausted)
}

/// The range of IDs that the recovery `recovery_id` has selected. A recovery's ID is a map version,
/// which it raises to at least `id_floor << 16`.
pub(crate) fn compute_range_number(recovery_id: Option<u64>) -> u64 {
    (recovery_id.unwrap_or(0) >> 16) / u64::from(IDS_PER_RESTORE)
}

/// Holds reclamation and moves the controller to an unused range, if it has not issued the
/// `incarnation` that a directory stores. A storage node calls this before it registers.
///
/// Only a recovery explains that. If the directory and the controller have seen none, the controller
/// was rolled back, and this waits for a recovery: starting one would replace the newer archive.
pub async fn skip_used_ids(
    controller: &ControllerClient,
    directory_id: u64,
    incarnation: u32,
) -> Result<(), Rejection> {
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
        if recovery_id.is_none() && incarnation < IDS_PER_RESTORE {
            tracing::error!(
                directory_id,
                incarnation,
                issued_incarnation,
                "{}",
                ArchiveError::RolledBack
            );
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
        sleep(ROLLBACK_POLL_INTERVAL).await;
    }
    Ok(())
}
