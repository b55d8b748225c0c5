//! Stores the index nodes' addresses, so that a node starts after all of `--join` were replaced.
//!
//! The file is only a hint: a failure to read or write it stops nothing.

use std::sync::Arc;
use std::time::Duration;

use groupstore_commit_log::{DEFAULT_IO_TIMEOUT, Disk, read_state_file, write_state_file};
use groupstore_controller::{ControllerClient, Role};
use tokio::time::timeout;

pub const SEEDS_FILE_NAME: &str = "index-addresses";
const POLL_INTERVAL: Duration = Duration::from_millis(500);

pub async fn read_addresses(disk: &dyn Disk, file_name: &str) -> Vec<String> {
    let result = timeout(DEFAULT_IO_TIMEOUT, read_state_file(disk, file_name)).await;
    result.ok().and_then(Result::ok).flatten().unwrap_or_default()
}

/// Adds the addresses on `disk` to the seeds of `controller`, and then keeps the file current.
pub async fn track_index_addresses(controller: ControllerClient, disk: Arc<dyn Disk>) {
    let mut stored = read_addresses(&*disk, SEEDS_FILE_NAME).await;
    let mut added = stored.clone();
    let configured = controller.list_seed_addresses();
    added.retain(|address| !configured.contains(address));
    controller.add_seed_addresses(&added);
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let Some(map) = controller.get_cached_map() else { continue };
        let current =
            Vec::from_iter(map.list_nodes(Role::Index).map(|(_, node)| node.address.clone()));
        // Another copy of this cluster may start at a former address.
        for address in added.extract_if(.., |address| !current.contains(address)) {
            controller.remove_seed_address(&address);
        }
        if current != stored
            && let Err(error) = write_state_file(&*disk, SEEDS_FILE_NAME, &current).await
        {
            tracing::warn!(%error, "cannot write the file {SEEDS_FILE_NAME}");
        }
        stored = current;
    }
}
