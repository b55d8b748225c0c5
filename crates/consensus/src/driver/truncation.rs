//! Removes old log files.
//!
//! Invariant: a file is removed only after all its current entries are applied and flushed, and
//! every group's state is restated in a later file.

use std::io;

use super::{Driver, Event, Transition};
use crate::replica::Replica;
use crate::shared_log::encode_record;

/// While a responsive follower catches up, the retention grows by up to this factor. Otherwise a
/// long snapshot transfer would end behind the start of the log, and be repeated forever.
const CATCH_UP_RETENTION_FACTOR: u64 = 16;
/// The memory of an uncached entry: its file offset, in a queue that grows by doubling.
const UNCACHED_ENTRY_BYTES: u64 = 8;

impl Driver {
    /// Flushes the store if there are log files beyond the retention whose entries are all applied.
    pub(super) fn start_log_truncation(&mut self) {
        let (first_file_id, last_file_id) = self.log_file_ids.clone().into_inner();
        let mut end_file_id = last_file_id.saturating_sub(self.retained_log_file_count);
        if end_file_id <= first_file_id {
            return;
        }
        let catch_up_limit =
            last_file_id.saturating_sub(self.retained_log_file_count * CATCH_UP_RETENTION_FACTOR);
        let unreplicated =
            self.replicas.values().filter_map(Replica::find_first_unreplicated_file_id);
        let logs = self.replicas.values().map(Replica::log);
        let entry_count: u64 = logs.map(|log| log.get_last_index() - log.base().index).sum();
        if entry_count * UNCACHED_ENTRY_BYTES < self.context.log_memory.capacity_bytes() as u64 {
            end_file_id = unreplicated.fold(end_file_id, u64::min).max(catch_up_limit);
        }
        for replica in self.replicas.values_mut() {
            replica.rewrite_uncommitted_entries(&mut self.context, end_file_id);
        }
        let unapplied = self
            .replicas
            .values()
            .filter_map(|replica| replica.log().get_first_unreleased_file_id());
        end_file_id = unapplied.fold(end_file_id, u64::min);
        if end_file_id > first_file_id {
            self.log_file_ids = end_file_id..=last_file_id;
            let store = self.context.store.clone();
            self.context.events.spawn_blocking(&self.context.environment, move || {
                store.flush()?;
                Ok(Some(Event::from_task(move |driver| driver.finish_log_truncation(end_file_id))))
            });
        }
    }

    fn finish_log_truncation(&mut self, end_file_id: u64) {
        let shared_log = self.context.shared_log.clone();
        let mut checkpoints = Vec::new();
        for (group_id, replica) in &mut self.replicas {
            replica.log_mut().truncate_files_below(end_file_id);
            let record = encode_record(*group_id, replica.log(), Vec::new());
            checkpoints.push(shared_log.writer.append_and_wait(record));
        }
        // A replica whose destruction is not durable yet gets no checkpoint, and may reappear
        // after a crash. The next truncation removes these files.
        let can_remove =
            !self.transitions.values().any(|transition| *transition == Transition::Destroying);
        self.context.events.spawn_critical(async move {
            futures::future::try_join_all(checkpoints).await.map_err(io::Error::other)?;
            if can_remove {
                shared_log.remove_files_below(end_file_id).await?;
            }
            Ok(None)
        });
    }
}
