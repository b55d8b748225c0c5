//! The directory and device of each disk. The controller keeps them for when a disk cannot answer.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use groupstore_commit_log::Disk;
use groupstore_controller::protocol::{Command, Query};
use groupstore_controller::{ClusterMap, ControllerClient, DiskLocation, DiskLocations, Role};
use groupstore_types::NodeId;
use tokio::time::{Instant, sleep};

const COMMAND_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(100);

pub fn find_disk_location(disk: &dyn Disk) -> DiskLocation {
    let directory = disk.get_name().to_owned();
    DiskLocation { device: find_device(Path::new(&directory)), directory }
}

fn find_device(directory: &Path) -> Option<String> {
    let mounts = procfs::process::Process::myself().ok()?.mountinfo().ok()?;
    let directory = directory.canonicalize().ok()?;
    let mounts = mounts.into_iter().filter(|mount| directory.starts_with(&mount.mount_point));
    mounts.max_by_key(|mount| mount.mount_point.as_os_str().len())?.mount_source
}

/// Waits until the node has registered, and until the controller has stored `locations`.
pub async fn record_disk_locations(
    controller: ControllerClient,
    node_id: NodeId,
    locations: DiskLocations,
) {
    let command = Command::RecordDiskLocations { node_id, locations };
    loop {
        if controller.get_cached_map().is_some_and(|map| map.nodes.contains_key(&node_id)) {
            match controller.run_command(&command, Instant::now() + COMMAND_TIMEOUT).await {
                Ok(()) => return,
                Err(error) => tracing::debug!(%error, "cannot record the disks' locations"),
            }
            sleep(COMMAND_TIMEOUT).await;
        }
        sleep(RETRY_DELAY).await;
    }
}

/// Returns nothing while the controller has no quorum, which is a problem of its own.
pub async fn fetch_disk_locations(
    controller: &ControllerClient,
    map: &ClusterMap,
    deadline: Instant,
) -> BTreeMap<NodeId, DiskLocations> {
    let nodes = map.list_nodes(Role::Storage).chain(map.list_nodes(Role::Index));
    let query = Query::GetDiskLocations { node_ids: nodes.map(|(node_id, _)| node_id).collect() };
    controller.run_query(&query, deadline).await.unwrap_or_default()
}
