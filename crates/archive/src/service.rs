//! Runs a [`Writer`] for each group that an index node leads, and reports their lag.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use groupstore_consensus::store::Store;
use groupstore_consensus::store::passes::PassKind;
use groupstore_consensus::{ConsensusNode, HookStatus, PassHook, RaftGroupId};
use groupstore_controller::ControllerClient;
use groupstore_rpc::{Request, Router};
use groupstore_runtime::metrics::get_state_gauge;
use groupstore_runtime::problems::{clear_problem, raise_problem};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, timeout};

use crate::ArchiveError;
use crate::protocol::{ArchiveGoal, GoalStatus, WaitForGoal, wait_for_group};
use crate::writer::{PROBLEM_LAG, Writer, WriterHandle};

/// The age of the least recent archive among the groups that the node leads.
pub const LAG_GAUGE_NAME: &str = "index_archive_lag_ms";
const PROBLEM_NAME: &str = "index_archive_lag";
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A caller then learns the reason, and asks the current leader again.
const MAX_WAIT: Duration = Duration::from_millis(500);
const ERASURE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_CONCURRENT_SNAPSHOTS: usize = 4;

/// What the writers of one node share.
pub struct Resources {
    pub controller: ControllerClient,
    pub consensus: Arc<ConsensusNode>,
    pub store: Arc<dyn Store>,
    pub snapshot_permits: Arc<Semaphore>,
}

struct Leadership {
    term: u64,
    writer: Arc<WriterHandle>,
    task: AbortHandle,
}

pub struct Archiver {
    resources: Arc<Resources>,
    leaderships: Mutex<BTreeMap<RaftGroupId, Leadership>>,
}

impl Archiver {
    pub fn start(
        controller: ControllerClient,
        consensus: Arc<ConsensusNode>,
        store: Arc<dyn Store>,
        router: &mut Router,
    ) -> Arc<Self> {
        let snapshot_permits = Arc::new(Semaphore::new(MAX_CONCURRENT_SNAPSHOTS));
        let resources = Arc::new(Resources { controller, consensus, store, snapshot_permits });
        let archiver = Arc::new(Self { resources, leaderships: Mutex::default() });
        tokio::spawn(archiver.clone().supervise_writers());
        router.add_async_handler(&archiver, |archiver, request: Request<WaitForGoal>| async move {
            let Some(writer) = archiver.find_writer(request.message.group_id) else {
                return GoalStatus::Blocked { reason: "its leader is changing".into() };
            };
            if timeout(MAX_WAIT, writer.wait_for_goal(request.message)).await.is_ok() {
                return GoalStatus::Met;
            }
            writer
                .find_blocker()
                .map_or(GoalStatus::InProgress, |reason| GoalStatus::Blocked { reason })
        });
        archiver
    }

    fn find_writer(&self, group_id: RaftGroupId) -> Option<Arc<WriterHandle>> {
        Some(self.leaderships.lock().get(&group_id)?.writer.clone())
    }

    async fn supervise_writers(self: Arc<Self>) {
        loop {
            sleep(POLL_INTERVAL).await;
            let status = self.resources.consensus.get_status().await;
            let led =
                status.replicas.iter().filter(|group| group.leader_id == Some(status.node_id));
            self.update_writers(led.map(|group| (group.group_id, group.term)).collect());
            self.resources.consensus.change_log().expire_changes();
            self.report_lag();
        }
    }

    fn update_writers(&self, terms: BTreeMap<RaftGroupId, u64>) {
        let mut leaderships = self.leaderships.lock();
        let ended = leaderships.extract_if(.., |id, old| terms.get(id) != Some(&old.term));
        ended.for_each(|(_, leadership)| leadership.task.abort());
        for (group_id, term) in terms {
            leaderships.entry(group_id).or_insert_with(|| {
                let writer = Arc::new(WriterHandle::new());
                let run = Writer::run(self.resources.clone(), writer.clone(), group_id, term);
                Leadership { term, writer, task: tokio::spawn(run).abort_handle() }
            });
        }
    }

    fn report_lag(&self) {
        let leaderships = self.leaderships.lock();
        let slowest = leaderships.iter().max_by_key(|(_, leadership)| leadership.writer.get_lag());
        let lag = slowest.map_or(Duration::ZERO, |(_, leadership)| leadership.writer.get_lag());
        get_state_gauge(LAG_GAUGE_NAME).set(lag.as_millis() as i64);
        match slowest.filter(|_| lag >= PROBLEM_LAG) {
            Some((group_id, leadership)) => {
                let description = format!(
                    "the index archive of {} is {} s behind: {}",
                    group_id.describe(),
                    lag.as_secs(),
                    leadership.writer.find_blocker().unwrap_or_default()
                );
                raise_problem(PROBLEM_NAME, "", description);
            }
            None => clear_problem(PROBLEM_NAME, ""),
        }
    }

    /// Extends the verification and the erasure of the node's store to the archive.
    pub fn create_pass_hook(self: Arc<Self>) -> PassHook {
        Box::new(move |kind, read_indexes| {
            let archiver = self.clone();
            Box::pin(async move { archiver.run_pass(kind, &read_indexes).await })
        })
    }

    async fn run_pass(
        &self,
        kind: PassKind,
        read_indexes: &[(RaftGroupId, u64)],
    ) -> io::Result<HookStatus> {
        let controller = &self.resources.controller;
        if kind == PassKind::Verify {
            let group_ids = Vec::from_iter(self.leaderships.lock().keys().copied());
            for writer in group_ids.into_iter().filter_map(|group_id| self.find_writer(group_id)) {
                writer.verify_files(controller).await;
            }
            return Ok(HookStatus::Finished);
        }
        let deadline = Instant::now() + ERASURE_TIMEOUT;
        let map = controller.refresh_map(deadline).await.map_err(io::Error::other)?;
        let groups = controller.raft_group_client();
        let waits = read_indexes.iter().map(|&(group_id, index)| {
            wait_for_group(
                groups,
                group_id,
                ArchiveGoal::Erased,
                Some(index),
                map.version,
                deadline,
            )
        });
        let mut status = HookStatus::Finished;
        for result in join_all(waits).await {
            match result {
                Err(ArchiveError::InProgress(_)) => status = HookStatus::InProgress,
                result => result.map_err(io::Error::other)?,
            }
        }
        Ok(status)
    }
}
