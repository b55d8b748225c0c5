//! Tells the operator about objects whose bytes a read found lost.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use groupstore_blob::ChunkData;
use groupstore_runtime::metrics::get_event_counter;
use groupstore_runtime::problems::{clear_problem, raise_problem};
use groupstore_types::BlobId;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::window::Window;
use crate::{GatewayError, ObjectStore, create_deadline};

const PROBLEM_NAME: &str = "data_lost";
/// `admin fsck` lists all of them.
const MAX_TRACKED_BLOB_COUNT: usize = 16;
const RECHECK_INTERVAL: Duration = Duration::from_secs(5);

/// The problem lasts until each of these blobs is readable again, overwritten or deleted.
#[derive(Default)]
pub struct LossMonitor {
    blob_ids: Mutex<BTreeSet<BlobId>>,
}

impl ObjectStore {
    pub(super) fn report_loss(self: &Arc<Self>, window: &Window) {
        get_event_counter("data_lost").inc();
        let blob_id = window.owner.blob_id;
        let mut blob_ids = self.losses.blob_ids.lock();
        if blob_ids.len() == MAX_TRACKED_BLOB_COUNT || !blob_ids.insert(blob_id) {
            return;
        }
        let description = "found objects whose bytes are lost; `groupstore admin fsck` lists them";
        raise_problem(PROBLEM_NAME, "", description);
        let store = self.clone();
        let mut window = window.clone();
        tokio::spawn(async move {
            loop {
                sleep(RECHECK_INTERVAL).await;
                let result = store.fetch_window(&mut window, create_deadline()).await;
                if matches!(
                    result,
                    Ok(ChunkData { is_verified: true, .. }) | Err(GatewayError::ObjectReplaced)
                ) {
                    break;
                }
            }
            let mut blob_ids = store.losses.blob_ids.lock();
            if blob_ids.remove(&blob_id) && blob_ids.is_empty() {
                clear_problem(PROBLEM_NAME, "");
            }
        });
    }
}
