//! Bounds the age and the size of the log, and verifies its files.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use groupstore_commit_log::Disk;
use groupstore_runtime::{metrics, warn_rate_limited};
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::ConsensusNode;
use crate::driver::Driver;
use crate::events::Event;
use crate::{RaftGroupId, TICK_INTERVAL};

const SPACE_POLL_INTERVAL: Duration = Duration::from_millis(500);

impl ConsensusNode {
    pub(super) async fn track_free_space(self: Arc<Self>, disk: Arc<dyn Disk>) {
        loop {
            sleep(SPACE_POLL_INTERVAL).await;
            match disk.get_space().await {
                Ok(space) => {
                    self.driver.submit_task(move |driver| driver.context.budget.space = space)
                }
                Err(error) => warn_rate_limited!(%error, "cannot measure the log's free space"),
            }
        }
    }

    pub(super) async fn expire_log_files(self: Arc<Self>, max_age: Duration) {
        loop {
            let end_file_id = self.shared_log.seal_files().await;
            sleep(max_age).await;
            self.driver
                .submit_task(move |driver| driver.log_files.discard_sealed_files(end_file_id));
        }
    }

    async fn wait_until(&self, condition: impl Fn(&Driver) -> bool + Clone + Send + 'static) {
        loop {
            let condition = condition.clone();
            if self.driver.run_task(move |driver| condition(driver)).await {
                return;
            }
            sleep(TICK_INTERVAL).await;
        }
    }

    /// Removes every log record that holds an entry up to the given index of each group, and the
    /// rows of abandoned snapshots. Groups without a local replica are ignored.
    ///
    /// Waits until the replicas have applied those entries, and the responsive followers have
    /// received them. A follower that is down then needs a snapshot.
    pub async fn discard_log(&self, min_applied: Vec<(RaftGroupId, u64)>) -> io::Result<()> {
        let min_applied = Arc::new(min_applied);
        self.wait_until(move |driver| {
            min_applied.iter().all(|(group_id, index)| {
                let replica = driver.replicas.get(*group_id);
                replica.is_none_or(|replica| replica.log().released_index >= *index)
            })
        })
        .await;
        let discard_snapshots = |driver: &mut Driver| {
            let mut receivers = Vec::new();
            for replica in driver.replicas.activate_all() {
                let (sender, receiver) = oneshot::channel();
                replica.discard_abandoned_snapshot(&mut driver.context, sender);
                receivers.push(receiver);
            }
            receivers
        };
        join_all(self.driver.run_task(discard_snapshots).await).await;
        let end_file_id = self.shared_log.seal_files().await;
        self.wait_until(move |driver| {
            driver.find_first_unreplicated_file_id().is_none_or(|file_id| file_id >= end_file_id)
        })
        .await;
        self.driver.submit_task(move |driver| driver.log_files.discard_sealed_files(end_file_id));
        self.wait_for_removal(end_file_id).await
    }

    async fn wait_for_removal(&self, end_file_id: u64) -> io::Result<()> {
        self.wait_until(move |driver| driver.log_files.first_id >= end_file_id).await;
        while self.shared_log.has_files_below(end_file_id).await? {
            sleep(TICK_INTERVAL).await;
        }
        Ok(())
    }

    /// Reads every log file, and returns the number of damaged or unreadable ones. Those are removed
    /// before this returns, which loses nothing: the store or the cache holds their entries.
    pub async fn verify_log(&self) -> io::Result<usize> {
        let end_file_id = self.shared_log.seal_files().await;
        let last_offsets =
            self.driver.run_task(|driver| driver.log_files.last_offsets.clone()).await;
        let mut damaged_ids = Vec::new();
        for (&file_id, &last_offset) in last_offsets.range(..end_file_id) {
            // A truncation may have removed the file meanwhile.
            if let Err(error) = self.shared_log.verify_file(file_id, last_offset).await
                && self.driver.run_task(move |driver| driver.log_files.first_id <= file_id).await
            {
                tracing::error!(file_id, %error, "discarding a damaged log file");
                metrics::get_event_counter("raft_damaged_file").inc();
                damaged_ids.push(file_id);
            }
        }
        if let Some(&file_id) = damaged_ids.last() {
            self.events.send(Event::LogDamaged { file_id });
            self.wait_for_removal(file_id + 1).await?;
        }
        Ok(damaged_ids.len())
    }
}
