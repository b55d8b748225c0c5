//! Starts an operator's pass over all groups, and tells when the disks have finished it.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::{join_all, try_join_all};
use groupstore_controller::{ClusterMap, ControllerClient};
use groupstore_index::maintenance::Command;
use groupstore_rpc::Client;
use groupstore_storage::ScanMode;
use groupstore_types::DiskId;

use crate::context::start_deadline;
use crate::error::{MaintenanceError, Result};
use crate::protocol::{AcceptedPass, RequestPass};
use crate::status::list_up_storage_nodes;
use crate::{MaintenanceIndex, MaintenanceStatus, wait_for_running_copies};

/// Has every storage node that is up collect all its groups. [`ScanMode::Payloads`] makes that a
/// scrub, in which the shards also verify their references to those nodes.
pub async fn request_pass(
    controller: &ControllerClient,
    map: &ClusterMap,
    mode: ScanMode,
) -> Result<PassTracker> {
    if let Some(reason) = &map.reclamation_hold {
        return Err(MaintenanceError::ReclamationHeld(reason.clone()));
    }
    let client = controller.rpc_client();
    if mode == ScanMode::Headers {
        wait_for_running_copies(client, map).await?;
    }
    let request = RequestPass(mode);
    let calls = list_up_storage_nodes(map)
        .map(|(_, node)| client.call(&node.address, &request, start_deadline()));
    let accepted_passes = try_join_all(calls).await?.into_iter().flatten().collect();
    if mode == ScanMode::Payloads {
        let index = MaintenanceIndex::for_operator(controller.create_index_client(map));
        index.broadcast_command(Command::SetScrubRequest(true)).await?;
    }
    Ok(PassTracker { client: client.clone(), request, accepted_passes })
}

/// Tells when the disks have finished a pass, even if later passes keep being requested.
pub struct PassTracker {
    client: Client,
    request: RequestPass,
    accepted_passes: BTreeMap<DiskId, AcceptedPass>,
}

impl PassTracker {
    /// Returns `None` unless the incarnation of `disk_id` in `status` has accepted the request.
    fn find_request_number(&self, status: &MaintenanceStatus, disk_id: DiskId) -> Option<u64> {
        let pass = self.accepted_passes.get(&disk_id)?;
        (status.incarnations.get(&disk_id) == Some(&pass.incarnation))
            .then_some(pass.request_number)
    }

    /// `status` must have been fetched after the latest request returned. Ignores silent and
    /// failed disks.
    pub fn is_finished(&self, status: &MaintenanceStatus) -> bool {
        status.disks.iter().filter(|(disk_id, _)| status.is_disk_working(disk_id)).all(
            |(disk_id, disk)| {
                self.find_request_number(status, *disk_id).is_some_and(|request_number| {
                    disk.open_request_number.is_none_or(|open_number| open_number > request_number)
                })
            },
        )
    }

    /// Sends the request to the nodes that have started since. The next call retries a failure.
    pub async fn repeat_lost_requests(&mut self, map: &ClusterMap, status: &MaintenanceStatus) {
        let is_lost = |disk_id: &&DiskId| self.find_request_number(status, **disk_id).is_none();
        let disks =
            status.disks.keys().filter(is_lost).filter_map(|disk_id| map.disks.get(disk_id));
        let addresses = BTreeSet::from_iter(disks.map(|disk| &map.nodes[&disk.node_id].address));
        let calls = addresses
            .iter()
            .map(|address| self.client.call(address, &self.request, start_deadline()));
        let responses = join_all(calls).await;
        self.accepted_passes.extend(responses.into_iter().flatten().flatten());
    }
}
