//! Keeps a restored controller from issuing an ID twice.
//!
//! Each restore issues IDs from a range of its own, which the secret's restore count selects. An
//! outdated copy of the secret selects a used range. The storage directories show that, because
//! their group files have incarnations that the restored controller has not issued. Disk IDs also
//! start at a random offset in the range, for the disks that join before such a directory returns.

use groupstore_controller::protocol::{Command, Query, Rejection};
use groupstore_controller::{ClusterMap, ControllerClient, retry_until_available};

/// The number of bucket IDs and incarnations that can be issued between two restores, and twice
/// that of disk IDs.
pub(crate) const IDS_PER_RESTORE: u32 = 1 << 24;

pub(crate) fn find_next_range(id: u32) -> Result<u32, Rejection> {
    (id / IDS_PER_RESTORE + 1).checked_mul(IDS_PER_RESTORE).ok_or(Rejection::IdentifiersExhausted)
}

/// Holds reclamation and moves the controller to an unused range, if it has not issued the
/// `incarnation` that a directory stores. A storage node calls this before it registers.
pub async fn skip_used_ids(
    controller: &ControllerClient,
    directory_id: u64,
    incarnation: u32,
) -> Result<(), Rejection> {
    retry_until_available(|deadline| async move {
        let map = controller.refresh_map(deadline).await?;
        let issued_incarnation = match map.find_disk(directory_id) {
            Some((_, disk)) => disk.incarnation,
            None => controller.run_query(&Query::GetIncarnationFloor, deadline).await?,
        };
        if incarnation > issued_incarnation {
            let id_floor = find_next_range(incarnation)?;
            tracing::warn!(
                incarnation,
                issued_incarnation,
                id_floor,
                "the controller is older than a directory; raising its ID counters"
            );
            let command = Command::Recover { id_floor, index_nodes: None };
            controller.run_command::<ClusterMap>(&command, deadline).await?;
        }
        Ok(())
    })
    .await
}
