//! What other tasks ask of a group's writer, and what they learn from it.

use std::collections::BTreeSet;
use std::time::Duration;

use groupstore_controller::ControllerClient;
use groupstore_runtime::metrics::get_event_counter;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use crate::ArchiveError;
use crate::file::{ArchiveFile, FileKind, FileNumber};
use crate::placement::WRITE_TIMEOUT;
use crate::protocol::{ArchiveGoal, FileCopy, Listing, WaitForGoal};
use crate::reader::FileReader;

/// Longer than the replacement of a failed leader or disk takes.
pub const PROBLEM_LAG: Duration = Duration::from_secs(15);

#[derive(Default, Clone, Copy)]
pub struct Demands {
    pub archived_index: u64,
    pub erased_index: u64,
    /// The snapshot that was current when a scrub found damage.
    pub damaged_snapshot: Option<FileNumber>,
}

#[derive(Default)]
pub struct Progress {
    /// The index that a restore would reach. `None` without a usable snapshot.
    pub archived_index: Option<u64>,
    /// The start of the snapshot, once the available disks hold no older file.
    pub erased_index: Option<u64>,
    pub is_redundant: bool,
    /// The map for which the last two fields hold.
    pub map_version: u64,
    pub is_out_of_space: bool,
    /// Whether the cluster has no storage disk, and so no archive.
    pub has_no_disks: bool,
}

impl Progress {
    fn meets_goal(&self, request: WaitForGoal) -> bool {
        let is_archived = self.archived_index >= Some(request.min_index);
        let is_map_current = self.map_version >= request.min_map_version;
        match request.goal {
            _ if self.has_no_disks => is_map_current,
            ArchiveGoal::Durable => is_archived || self.is_out_of_space,
            ArchiveGoal::Redundant => is_archived && is_map_current && self.is_redundant,
            ArchiveGoal::Erased => is_map_current && self.erased_index >= Some(request.min_index),
        }
    }
}

pub struct WriterHandle {
    pub(super) demands: Mutex<Demands>,
    pub(super) wakeup: Notify,
    pub(super) progress: watch::Sender<Progress>,
    /// A restore would include every change that was applied before this time.
    pub(super) current_at: Mutex<Instant>,
    pub(super) last_error: Mutex<Option<String>>,
    /// The snapshot and then the change files that a restore would read.
    pub(super) files: Mutex<Vec<ArchiveFile>>,
}

impl WriterHandle {
    pub fn new() -> Self {
        Self {
            demands: Mutex::default(),
            wakeup: Notify::new(),
            progress: watch::Sender::default(),
            current_at: Mutex::new(Instant::now()),
            last_error: Mutex::default(),
            files: Mutex::default(),
        }
    }

    pub fn get_lag(&self) -> Duration {
        self.current_at.lock().elapsed()
    }

    /// Returns `None` while the writer works normally.
    pub fn find_blocker(&self) -> Option<String> {
        let last_error = self.last_error.lock().clone();
        last_error.or_else(|| (self.get_lag() >= PROBLEM_LAG).then(|| "it is being written".into()))
    }

    pub async fn wait_for_goal(&self, request: WaitForGoal) {
        let mut progress = self.progress.subscribe();
        if progress.borrow().meets_goal(request) {
            return;
        }
        {
            let mut demands = self.demands.lock();
            demands.archived_index = demands.archived_index.max(request.min_index);
            if request.goal == ArchiveGoal::Erased {
                demands.erased_index = demands.erased_index.max(request.min_index);
            }
        }
        self.wakeup.notify_one();
        let result = progress.wait_for(|progress| progress.meets_goal(request)).await;
        drop(result.expect("the handle holds the sender"));
    }

    /// Reads every copy on the nodes that are up. Damage makes the writer replace all the files.
    pub async fn verify_files(&self, controller: &ControllerClient) {
        let files = self.files.lock().clone();
        let (Some(snapshot), Some(map)) = (files.first(), controller.get_cached_map()) else {
            return;
        };
        // Each change file must reach the start of the next, and the last one what is archived.
        let archived_index = self.progress.borrow().archived_index.unwrap_or(0);
        let is_unchanged = *self.files.lock() == files;
        let next_indexes = files[1..].iter().map(|file| file.start_index);
        let min_indexes = next_indexes.chain([if is_unchanged { archived_index } else { 0 }]);
        let client = controller.rpc_client();
        let disks = files.iter().flat_map(|file| &file.disk_ids).filter_map(|id| map.disks.get(id));
        let addresses =
            BTreeSet::from_iter(disks.map(|disk| map.nodes[&disk.node_id].address.clone()));
        let deadline = Instant::now() + WRITE_TIMEOUT;
        let listing = Listing::fetch(client, &addresses, Some(snapshot.group_id), deadline).await;
        for (file, min_index) in files.iter().zip(min_indexes) {
            for copy in listing.list_copies(file) {
                let FileCopy { address, directory_id, .. } = copy.clone();
                let read = async {
                    FileReader::new(client, file, vec![copy], WRITE_TIMEOUT)?.find_end().await
                };
                let reason = match read.await {
                    Ok(end) if file.kind == FileKind::Snapshot || end.last_index >= min_index => {
                        continue;
                    }
                    Ok(end) => format!("it ends at index={}, before {min_index}", end.last_index),
                    Err(ArchiveError::Rpc(_)) => continue,
                    Err(error) => error.to_string(),
                };
                // Otherwise a new snapshot has replaced the files meanwhile.
                if self.files.lock().first() == Some(snapshot) {
                    tracing::warn!(
                        address,
                        directory_id,
                        reason,
                        "replacing a damaged index archive"
                    );
                    get_event_counter("index_archive_damage").inc();
                    self.demands.lock().damaged_snapshot = Some(snapshot.number);
                    self.wakeup.notify_one();
                }
                return;
            }
        }
    }
}
