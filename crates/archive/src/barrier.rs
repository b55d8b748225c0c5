//! Shares one wait for the archive among all callers that arrived before it started.

use std::sync::Arc;
use std::time::Duration;

use groupstore_consensus::RaftGroupClient;
use groupstore_controller::ClusterMap;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, RwLock};
use tokio::time::{Instant, sleep, timeout};

use crate::writer::FLUSH_INTERVAL;
use crate::{ArchiveGoal, Result, wait_for_archive};

/// A wait sends requests to every group, so it gathers callers until the running waits have ended,
/// or for this long. Under load each wait takes a second.
const MAX_START_DELAY: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct ArchiveBarrier {
    /// The wait that has not started yet. It is set once that wait has succeeded.
    next_wait: Mutex<Arc<OnceCell<()>>>,
    /// Each running wait holds a read guard.
    running_waits: RwLock<()>,
}

impl ArchiveBarrier {
    /// Meets [`ArchiveGoal::Durable`] for every change that was committed before the call.
    pub async fn wait_until_durable(
        &self,
        groups: &RaftGroupClient,
        map: &ClusterMap,
        deadline: Instant,
    ) -> Result {
        let start = Instant::now();
        let wait = self.next_wait.lock().clone();
        let run_wait = || async {
            drop(timeout(MAX_START_DELAY, self.running_waits.write()).await);
            let _guard = self.running_waits.read().await;
            *self.next_wait.lock() = Arc::default();
            wait_for_archive(groups, map, ArchiveGoal::Durable, deadline).await
        };
        wait.get_or_try_init(run_wait).await?;
        // Under load, one flush ends the waits of all nodes. If they then freed a second's bytes at
        // once, that would take the cores from the requests (`journal/index-archive.md`).
        let spread = FLUSH_INTERVAL.min(2 * start.elapsed());
        let delay_us =
            groups.rpc_client().environment().generate_in_range(0..spread.as_micros() as u64 + 1);
        sleep(Duration::from_micros(delay_us)).await;
        Ok(())
    }
}
