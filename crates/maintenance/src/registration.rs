//! Ties a storage directory to the one index whose references decide what it may free.
//!
//! An index that was initialized again with the same secret references nothing. So:
//!
//! 1. A directory with group files registers only in the index whose ID it stores.
//! 2. Every answer of a shard carries that ID, which [`crate::MaintenanceIndex`] checks.
//! 3. Between the answers and the freeing, the controller confirms the ID, the directory, the disk
//!    and its incarnation, and that no recovery has put reclamation on hold.
//! 4. The index archive holds the state that gave the answers, so no restore revives a reference.

use std::io::ErrorKind;

use groupstore_commit_log::{
    Disk, is_media_error, list_file_ids, read_state_file, write_state_file,
};
use groupstore_controller::protocol::{DirectoryRegistration, Query};
use groupstore_controller::{ControllerClient, ControllerError, retry_until_available};
use groupstore_index::maintenance::IndexId;
use groupstore_recovery::skip_used_ids;
use groupstore_storage::GROUP_FILE_EXTENSION;
use groupstore_types::{DiskId, GroupId};

use crate::context::{Context, start_deadline};
use crate::error::{MaintenanceError, Result};

const INDEX_ID_FILE_NAME: &str = "index-id";

/// Waits for the controller, and returns the ID of its index, which the directory then stores.
/// Must precede the directory's registration.
pub async fn bind_directory(
    controller: &ControllerClient,
    directory_id: u64,
    disk: &dyn Disk,
) -> Result<IndexId> {
    let query = Query::FindDirectory { directory_id };
    let DirectoryRegistration { index_id, disk: registered_disk, .. } =
        retry_until_available(|deadline| controller.run_query(&query, deadline))
            .await
            .map_err(ControllerError::from)?;
    let stored_id = match read_state_file(disk, INDEX_ID_FILE_NAME).await {
        // The controller can still vouch for the directory.
        Err(error) if error.kind() == ErrorKind::InvalidData || is_media_error(&error) => None,
        result => result?,
    };
    if let Some(file_id) = list_file_ids(disk, GROUP_FILE_EXTENSION).await?.pop() {
        let default_id = if registered_disk.is_some() { index_id } else { IndexId::LEGACY };
        let directory_index_id = stored_id.unwrap_or(default_id);
        if directory_index_id != index_id {
            return Err(MaintenanceError::ForeignDirectory { directory_index_id, index_id });
        }
        let incarnation = GroupId::from(file_id).incarnation;
        skip_used_ids(controller, directory_id, incarnation)
            .await
            .map_err(ControllerError::from)?;
    }
    if stored_id != Some(index_id) {
        write_state_file(disk, INDEX_ID_FILE_NAME, &index_id).await?;
    }
    Ok(index_id)
}

/// Waits for the controller, and returns the ID of its latest recovery. Must follow the node's
/// registration: a later recovery then restarts the node.
pub async fn fetch_recovery_id(controller: &ControllerClient) -> Result<Option<u64>> {
    // The answer has the same ID for every directory.
    let query = Query::FindDirectory { directory_id: 0 };
    let DirectoryRegistration { recovery_id, .. } =
        retry_until_available(|deadline| controller.run_query(&query, deadline))
            .await
            .map_err(ControllerError::from)?;
    Ok(recovery_id)
}

/// One start of one directory, as the controller registered it.
#[derive(Clone, Copy)]
pub struct DiskRegistration {
    pub index_id: IndexId,
    pub directory_id: u64,
    pub disk_id: DiskId,
    pub incarnation: u32,
}

impl DiskRegistration {
    /// Succeeds if the archived answers that shards gave before this call may be used to free bytes.
    ///
    /// A recovery sets the hold and raises every incarnation before its older index answers, so
    /// this linearizable read sees both. The cached map does not: it may have a higher version.
    pub async fn confirm(&self, context: &Context) -> Result {
        let Self { index_id, directory_id, disk_id, incarnation } = *self;
        let known_version = context.get_map().version;
        let current: DirectoryRegistration = (context.controller)
            .run_query(&Query::FindDirectory { directory_id }, start_deadline())
            .await?;
        if let Some(reason) = current.reclamation_hold {
            return Err(MaintenanceError::ReclamationHeld(reason));
        }
        let is_confirmed = current.index_id == index_id
            && current.map_version >= known_version
            && current
                .disk
                .is_some_and(|(id, disk)| id == disk_id && disk.incarnation == incarnation);
        is_confirmed
            .then_some(())
            .ok_or(MaintenanceError::UnknownIncarnation { disk_id, incarnation })
    }
}
