//! Tells the controller how a recovery continues each shard's archive.

use std::collections::BTreeMap;

use groupstore_consensus::RaftGroupId;
use groupstore_controller::ControllerClient;
use groupstore_controller::archive_links::{ArchiveLink, ShardSource};
use groupstore_controller::protocol::{Command, DirectoryRegistration, Query};

use crate::{Error, compute_deadline};

/// The answer has the same recovery ID for every directory.
pub const RECOVERY_ID_QUERY: Query = Query::FindDirectory { directory_id: 0 };

pub async fn fetch_recovery_id(controller: &ControllerClient) -> Result<Option<u64>, Error> {
    let DirectoryRegistration { recovery_id, .. } =
        controller.run_query(&RECOVERY_ID_QUERY, compute_deadline()).await?;
    Ok(recovery_id)
}

/// Must follow [`Command::Recover`], and precede the change of any shard in `sources`.
pub async fn record_link(
    controller: &ControllerClient,
    previous_id: Option<u64>,
    sources: BTreeMap<RaftGroupId, ShardSource>,
) -> Result<(), Error> {
    let command = Command::RecordArchiveLink(ArchiveLink { previous_id, sources });
    Ok(controller.run_command(&command, compute_deadline()).await?)
}
