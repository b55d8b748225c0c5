//! Stores the index nodes' addresses, so that a node starts after all of `--join` were replaced.
//!
//! The file is only a hint: a failure to read or write it stops nothing.

use std::sync::Arc;
use std::time::Duration;

use groupstore_commit_log::{Disk, read_state_file, write_state_file};
use groupstore_controller::{ControllerClient, Role};

pub const SEEDS_FILE_NAME: &str = "index-addresses";
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Adds the addresses on `disk` to the seeds of `controller`, and then keeps the file current.
pub async fn track_index_addresses(controller: ControllerClient, disk: Arc<dyn Disk>) {
    let mut stored: Vec<String> =
        read_state_file(&*disk, SEEDS_FILE_NAME).await.ok().flatten().unwrap_or_default();
    controller.add_seed_addresses(&stored);
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let Some(map) = controller.get_cached_map() else { continue };
        let current =
            Vec::from_iter(map.list_nodes(Role::Index).map(|(_, node)| node.address.clone()));
        if current != stored
            && let Err(error) = write_state_file(&*disk, SEEDS_FILE_NAME, &current).await
        {
            tracing::warn!(%error, "cannot write the file {SEEDS_FILE_NAME}");
        }
        stored = current;
    }
}
