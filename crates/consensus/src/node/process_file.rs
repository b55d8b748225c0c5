//! Keeps the [`ProcessTable`] across restarts, so that a process that is paused meanwhile is still
//! fenced by its successor.

use std::sync::Arc;
use std::time::Duration;

use groupstore_commit_log::{Disk, read_state_file, write_state_file};
use groupstore_runtime::warn_rate_limited;
use tokio::time::sleep;

use super::ConsensusNode;
use crate::driver::Driver;
use crate::processes::ProcessTable;

const FILE_NAME: &str = "processes";
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The peers relay the fences of a file that is absent or unreadable.
pub(super) async fn load_process_table(disk: &dyn Disk) -> ProcessTable {
    let result = read_state_file(disk, FILE_NAME).await;
    let result =
        result.inspect_err(|error| tracing::warn!(%error, "cannot read the process table"));
    result.ok().flatten().unwrap_or_default()
}

fn copy_process_table(driver: &mut Driver) -> ProcessTable {
    let transport = &driver.context.transport;
    let mut table = transport.processes.clone();
    table.retain_nodes(|node_id| transport.is_known_node(node_id));
    table
}

impl ConsensusNode {
    /// Frames do not wait for this, so that a node with a full disk still answers its peers.
    pub(super) async fn save_process_tables(self: Arc<Self>, disk: Arc<dyn Disk>) {
        let changed = self.driver.run_task(copy_process_table).await.changed;
        loop {
            changed.notified().await;
            let table = self.driver.run_task(copy_process_table).await;
            if let Err(error) = write_state_file(&*disk, FILE_NAME, &table).await {
                warn_rate_limited!(%error, "cannot save the process table");
                sleep(RETRY_INTERVAL).await;
                changed.notify_one();
            }
        }
    }
}
