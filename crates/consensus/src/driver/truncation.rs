//! Removes old log files.
//!
//! Invariant: a file is removed only after all its current entries are applied and flushed, and
//! every group's state is restated in a later file.

use std::io;
use std::time::Duration;

use groupstore_commit_log::Position;
use tokio::time::Instant;

use super::{Driver, Transition};
use crate::TICK_INTERVAL;
use crate::events::Event;
use crate::replica::Replica;
use crate::shared_log::{LastOffsets, encode_record};

/// The memory of an uncached entry: its file offset, in a queue that grows by doubling.
const UNCACHED_ENTRY_BYTES: u64 = 8;

/// Covers the time between a peer's return and its leaders' learning where its logs end.
const HOLD_EXTENSION: Duration = Duration::from_secs(1);

/// The log files whose removal has not started.
pub struct LogFiles {
    pub first_id: u64,
    /// The driver has seen the sync of every record in the files below this one.
    pub open_id: u64,
    pub last_offsets: LastOffsets,
    /// The number of sealed files that are kept although no follower lags.
    pub retained_count: u64,
    /// The files below this one are removed even if a follower needs them.
    pub discarded_id: u64,
    /// How long files are kept for a peer that is down.
    pub max_absence: Duration,
    /// Until this time, files are kept for a peer that was down or is rejoining.
    pub held_until: Instant,
    pub flush_start: Option<Instant>,
}

impl LogFiles {
    pub fn record_sync(&mut self, position: Position) {
        self.open_id = self.open_id.max(position.file_id);
        self.last_offsets.insert(position.file_id, position.offset);
    }

    /// `end_file_id` must come from [`SharedLog::seal_files`](crate::shared_log::SharedLog).
    pub fn discard_sealed_files(&mut self, end_file_id: u64) {
        self.open_id = self.open_id.max(end_file_id);
        self.discarded_id = self.discarded_id.max(end_file_id);
    }
}

impl Driver {
    /// The oldest file from which a responsive follower still needs an entry.
    pub fn find_first_unreplicated_file_id(&self) -> Option<u64> {
        self.replicas.list_awake().filter_map(Replica::find_first_unreplicated_file_id).min()
    }

    /// While a peer reboots or catches up, the log grows as far as the disk and the memory allow.
    /// Otherwise a reboot would need a snapshot, whose transfer could end behind the log's start.
    fn select_first_retained_file(&self) -> u64 {
        let LogFiles { first_id, open_id, retained_count, discarded_id, .. } = self.log_files;
        let limit_id =
            discarded_id.max(open_id.saturating_sub(self.context.budget.get_max_log_file_count()));
        let mut file_id = open_id.saturating_sub(retained_count);
        if file_id > first_id {
            let logs = self.replicas.list_all().map(Replica::log);
            let entry_count: u64 = logs.map(|log| log.get_last_index() - log.base().index).sum();
            let max_entry_count =
                self.context.log_memory.capacity_bytes() as u64 / UNCACHED_ENTRY_BYTES;
            if entry_count >= max_entry_count {
                file_id = first_id + 1;
            } else if Instant::now() < self.log_files.held_until {
                file_id = first_id;
            } else if let Some(unreplicated_id) = self.find_first_unreplicated_file_id() {
                file_id = file_id.min(unreplicated_id);
            }
        }
        file_id.max(limit_id).min(open_id)
    }

    /// Flushes the store if there are log files beyond the retention whose entries are all applied.
    pub(super) fn start_log_truncation(&mut self) {
        let max_absent_ticks = self.log_files.max_absence.div_duration_f64(TICK_INTERVAL) as u32;
        if self.context.peers.expects_catch_up(max_absent_ticks) {
            self.log_files.held_until = Instant::now() + HOLD_EXTENSION;
        }
        let mut end_file_id = self.select_first_retained_file();
        if end_file_id <= self.log_files.first_id || self.log_files.flush_start.is_some() {
            return;
        }
        for replica in self.replicas.activate_all() {
            replica.rewrite_uncommitted_entries(&mut self.context, end_file_id);
        }
        let unapplied = self
            .replicas
            .list_all()
            .filter_map(|replica| replica.log().get_first_unreleased_file_id());
        end_file_id = unapplied.fold(end_file_id, u64::min);
        if end_file_id > self.log_files.first_id {
            self.log_files.flush_start = Some(Instant::now());
            let store = self.context.store.clone();
            self.context.events.spawn_blocking(&self.context.environment, move || {
                store.flush().map(|()| Some(Event::StoreFlushed { end_file_id }))
            });
        }
    }

    pub(super) fn finish_log_truncation(&mut self, end_file_id: u64) {
        self.log_files.flush_start = None;
        // A replica whose destruction is not durable yet would get no checkpoint, and may reappear
        // after a crash. The next tick tries again.
        if self.transitions.values().any(|transition| *transition == Transition::Destroying) {
            return;
        }
        let removable_ids = self.log_files.first_id..=self.log_files.open_id;
        assert!(
            removable_ids.contains(&end_file_id),
            "end_file_id={end_file_id} is outside {removable_ids:?}"
        );
        self.log_files.first_id = end_file_id;
        self.log_files.last_offsets.retain(|file_id, _| *file_id >= end_file_id);
        let shared_log = self.context.shared_log.clone();
        let mut checkpoints = Vec::new();
        for replica in self.replicas.activate_all() {
            replica.log_mut().truncate_files_below(end_file_id);
            let record = encode_record(replica.group_id, replica.log(), Vec::new());
            checkpoints.push(shared_log.writer.append_and_wait(record));
        }
        self.context.events.spawn_critical(async move {
            futures::future::try_join_all(checkpoints).await.map_err(io::Error::other)?;
            shared_log.remove_files_below(end_file_id).await.map(|()| None)
        });
    }

    /// The other replicas have the file's entries, and this one has applied or cached them.
    pub fn discard_damaged_file(&mut self, file_id: u64) {
        if self.log_files.discarded_id <= file_id {
            self.log_files.discarded_id = file_id + 1;
            let shared_log = self.context.shared_log.clone();
            self.context.events.spawn_critical(async move {
                Ok(Some(Event::LogSealed { open_file_id: shared_log.seal_files().await }))
            });
        }
    }
}
