//! What other tasks ask of a group's writer, and what they learn from it.

use std::collections::BTreeSet;
use std::time::Duration;

use groupstore_controller::ControllerClient;
use groupstore_runtime::metrics::get_event_counter;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use crate::ArchiveError;
use crate::file::{ArchiveFile, FileKind, FileNumber, Lineage};
use crate::placement::WRITE_TIMEOUT;
use crate::protocol::{ArchiveGoal, FileCopy, Listing, WaitForGoal};
use crate::reader::FileReader;

/// A step writes the pending changes and one page, and each of its requests has a shorter timeout.
const STALL_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Default, Clone, Copy)]
pub struct Demands {
    pub archived_index: u64,
    pub erased_index: u64,
    /// A snapshot that must be replaced, as when a scrub has found damage.
    pub unusable_snapshot: Option<FileNumber>,
}

#[derive(Default, Clone, Copy)]
pub struct Progress {
    /// `None` until the writer has listed the archive.
    pub lineage: Option<Lineage>,
    /// The index that a restore would reach. `None` without a usable snapshot.
    pub archived_index: Option<u64>,
    /// The start of the snapshot, once the available disks hold no older file.
    pub erased_index: Option<u64>,
    pub is_redundant: bool,
    /// The map for which the last two fields hold.
    pub map_version: u64,
    /// Whether the cluster has no storage disk, and so no archive.
    pub has_no_disks: bool,
    /// `archived_index` covers every change that was applied before this time.
    pub current_at: Option<Instant>,
}

/// What a restore from the storage nodes would read.
pub struct ArchivedFiles {
    pub snapshot: ArchiveFile,
    pub change_files: Vec<ArchiveFile>,
    pub archived_index: u64,
    pub current_at: Instant,
}

impl Progress {
    fn meets_goal(&self, request: WaitForGoal) -> bool {
        let is_archived = self.archived_index >= Some(request.min_index);
        let is_map_current = self.map_version >= request.min_map_version;
        match request.goal {
            _ if self.has_no_disks => is_map_current,
            ArchiveGoal::Stored | ArchiveGoal::Durable | ArchiveGoal::DurableUnlessMirrorLags => {
                is_archived
            }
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
    pub(super) step_finished_at: Mutex<Instant>,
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
            step_finished_at: Mutex::new(Instant::now()),
            last_error: Mutex::default(),
            files: Mutex::default(),
        }
    }

    pub fn is_stalled(&self) -> bool {
        self.step_finished_at.lock().elapsed() >= STALL_TIMEOUT
    }

    pub fn get_lag(&self) -> Duration {
        self.current_at.lock().elapsed()
    }

    pub fn get_last_error(&self) -> Option<String> {
        self.last_error.lock().clone()
    }

    pub fn subscribe_to_progress(&self) -> watch::Receiver<Progress> {
        self.progress.subscribe()
    }

    /// Returns `None` without a usable snapshot.
    pub fn get_archived_files(&self) -> Option<ArchivedFiles> {
        // The writer holds this lock while it publishes its progress.
        let files = self.files.lock();
        let progress = self.progress.borrow();
        let (snapshot, change_files) = files.split_first()?;
        Some(ArchivedFiles {
            snapshot: snapshot.clone(),
            change_files: change_files.to_vec(),
            archived_index: progress.archived_index?,
            current_at: progress.current_at?,
        })
    }

    /// Makes the writer write a new snapshot, unless it has already replaced `snapshot`.
    pub fn replace_snapshot(&self, snapshot: &ArchiveFile) {
        self.demands.lock().unusable_snapshot = Some(snapshot.number);
        self.wakeup.notify_one();
    }

    /// Without disks, the archived index can be below `request.min_index`.
    pub async fn wait_for_goal(&self, request: WaitForGoal) -> Progress {
        let mut progress = self.progress.subscribe();
        if let Some(current) = Some(progress.borrow()).filter(|current| current.meets_goal(request))
        {
            return *current;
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
        *result.expect("the handle holds the sender")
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
                    FileReader::new(client, file, vec![copy], WRITE_TIMEOUT)?
                        .bypass_page_cache()
                        .find_end()
                        .await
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
                    self.replace_snapshot(snapshot);
                }
                return;
            }
        }
    }
}
