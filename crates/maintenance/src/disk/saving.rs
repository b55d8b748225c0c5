//! Saves a disk's group table, which holds the only count of the bytes that releases made dead.
//!
//! Invariant: while the disk accepts the saves in time, the releases that it has acknowledged and
//! not saved are a small share of its groups' bytes. A crash leaves those to the next erasure pass.

use std::sync::Arc;

use groupstore_commit_log::write_state_file;
use groupstore_runtime::warn_rate_limited;
use tokio::time::{Instant, timeout};

use super::ranking::Total;
use super::{DiskWorker, TABLE_FILE_NAME};
use crate::context::Context;

pub const POLLS_PER_SAVE: u32 = 240;
/// Releases are saved before their acknowledgement once they exceed this fraction of the groups' bytes,
/// and of one full group.
const MAX_UNSAVED_DIVISOR: u64 = 50;

impl DiskWorker {
    pub(super) fn schedule_save(&self) {
        *self.save_at.lock() = Instant::now();
    }

    pub(super) async fn save_table(&self, context: &Context) {
        *self.save_at.lock() = Instant::now() + context.options.poll_interval * POLLS_PER_SAVE;
        self.write_table(context.get_unix_time_ms()).await
    }

    pub(super) async fn write_table(&self, unix_time_ms: u64) {
        let _guard = self.saving_lock.lock().await;
        let (mut saved, dead_bytes) = {
            let mut table = self.table.lock();
            table.add_new_groups(self.volume.get_min_open_group_id(), unix_time_ms);
            (table.start_saving(unix_time_ms), table.unsaved_dead_bytes)
        };
        self.visit_groups(|table, group_id| table.save_group(group_id, &mut saved)).await;
        if let Err(error) = write_state_file(&*self.volume.disk(), TABLE_FILE_NAME, &saved).await {
            warn_rate_limited!(disk_id = self.volume.disk_id().0, %error, "cannot save the group table");
        }
        // Also after an error, so that a full disk is not retried for each report.
        self.table.lock().unsaved_dead_bytes -= dead_bytes;
    }

    fn has_many_unsaved_releases(&self) -> bool {
        let table = self.table.lock();
        let base_bytes = table.groups.get_total(Total::AllocatedBytes).max(self.max_group_bytes);
        table.unsaved_dead_bytes > base_bytes / MAX_UNSAVED_DIVISOR
    }

    /// Must precede the acknowledgement of releases. A slow disk delays it by half a poll interval
    /// at most, because the shards count a disk as behind after a whole one.
    pub(crate) async fn save_releases(self: Arc<Self>, context: Arc<Context>) {
        if !self.has_many_unsaved_releases() {
            return;
        }
        let max_delay = context.options.poll_interval / 2;
        let save = async move {
            // One task saves for all concurrent reports. The others end when the timeout drops them.
            let guard = self.release_saving_lock.clone().lock_owned().await;
            if self.has_many_unsaved_releases() {
                // In a task, because a cancelled write could overlap the next one.
                let task = tokio::spawn(async move {
                    self.save_table(&context).await;
                    drop(guard);
                });
                task.await.ok();
            }
        };
        timeout(max_delay, save).await.ok();
    }
}
