//! Runs a [`Writer`], and with a mirror a [`Copier`], for each group that an index node leads, and
//! reports their lag.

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
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::ArchiveError;
use crate::file::{FileNumber, Lineage};
use crate::floor::{Confirmation, LogPosition};
use crate::leader_changes::LeaderChanges;
use crate::mirror::{Copier, CopierHandle, Mirror, add_mirror_handlers, compare_mirrors};
use crate::peer_changes::add_change_handlers;
use crate::protocol::{ArchiveGoal, GoalStatus, WaitForGoal, wait_for_group};
use crate::rollback_gate::RollbackGate;
use crate::writer::{Writer, WriterHandle};

/// The age of the least recent archive or mirror among the groups that the node leads.
pub const LAG_GAUGE_NAME: &str = "index_archive_lag_ms";
const PROBLEM_NAME: &str = "index_archive_lag";
/// The most that a restore is promised to lose.
const MAX_LAG_MS: u128 = 5000;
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
    pub rollback_gate: Arc<RollbackGate>,
    pub snapshot_permits: Arc<Semaphore>,
    pub mirror: Option<Arc<Mirror>>,
    /// The highest number that this process has given to a file of each group.
    pub last_file_numbers: Mutex<BTreeMap<(RaftGroupId, Lineage), FileNumber>>,
}

#[derive(Clone)]
struct Leadership {
    writer: Arc<WriterHandle>,
    copier: Option<Arc<CopierHandle>>,
}

impl Leadership {
    fn get_lag(&self) -> Duration {
        let mirror_lag =
            self.copier.as_ref().map(|copier| copier.progress.borrow().current_at.elapsed());
        self.writer.get_lag().max(mirror_lag.unwrap_or_default())
    }

    /// Returns `None` while the writer and the copier progress. A lag is no blocker: it grows
    /// throughout a first snapshot, which can take hours.
    fn find_blocker(&self) -> Option<String> {
        (self.writer.get_last_error())
            .or_else(|| self.copier.as_ref()?.progress.borrow().last_error.clone())
            .or_else(|| self.writer.is_stalled().then(|| "its writer is stalled".into()))
    }

    fn explain_lag(&self) -> String {
        self.find_blocker().unwrap_or_else(|| {
            // The mirror's lag includes the writer's.
            let is_writer_slower = 2 * self.writer.get_lag() > self.get_lag();
            if is_writer_slower {
                "it is being written"
            } else {
                "it is being copied to the mirror"
            }
            .into()
        })
    }

    async fn wait_for_goal(&self, request: WaitForGoal) -> Option<Confirmation> {
        let progress = self.writer.wait_for_goal(request).await;
        if let Some(copier) = &self.copier {
            copier.wait_for_goal(request, progress.archived_index).await;
        }
        Some(Confirmation {
            position: LogPosition { lineage: progress.lineage?, index: request.min_index },
            is_urgent: self.copier.is_some(),
        })
    }
}

struct RunningLeadership {
    term: u64,
    leadership: Leadership,
    /// Dropping it aborts the tasks.
    _tasks: JoinSet<()>,
}

pub struct Archiver {
    resources: Arc<Resources>,
    leaderships: Mutex<BTreeMap<RaftGroupId, RunningLeadership>>,
    /// Present while an erasure pass waits for the archive.
    leader_changes: Mutex<Option<LeaderChanges>>,
}

impl Archiver {
    pub fn start(
        controller: ControllerClient,
        consensus: Arc<ConsensusNode>,
        store: Arc<dyn Store>,
        mirror: Option<Mirror>,
        router: &mut Router,
    ) -> io::Result<Arc<Self>> {
        let rollback_gate =
            RollbackGate::start(controller.clone(), consensus.clone(), &*store, router)?;
        add_change_handlers(router, &consensus);
        let snapshot_permits = Arc::new(Semaphore::new(MAX_CONCURRENT_SNAPSHOTS));
        let mirror = mirror.map(Arc::new);
        add_mirror_handlers(router, mirror.clone(), controller.rpc_client().environment());
        let resources = Arc::new(Resources {
            controller,
            consensus,
            store,
            rollback_gate,
            snapshot_permits,
            mirror,
            last_file_numbers: Mutex::default(),
        });
        let archiver = Arc::new(Self {
            resources,
            leaderships: Mutex::default(),
            leader_changes: Mutex::default(),
        });
        tokio::spawn(archiver.clone().supervise_writers());
        if let Some(mirror) = archiver.resources.mirror.clone() {
            let controller = archiver.resources.controller.clone();
            let archiver = archiver.clone();
            let find_led_group = move || archiver.leaderships.lock().keys().next().copied();
            tokio::spawn(compare_mirrors(controller, mirror, find_led_group));
        }
        router.add_async_handler(&archiver, |archiver, request: Request<WaitForGoal>| async move {
            let Some(leadership) = archiver.find_leadership(request.message.group_id) else {
                return GoalStatus::Blocked { reason: "its leader is changing".into() };
            };
            if let Ok(confirmation) =
                timeout(MAX_WAIT, leadership.wait_for_goal(request.message)).await
            {
                return GoalStatus::Met(confirmation);
            }
            leadership
                .find_blocker()
                .map_or(GoalStatus::InProgress, |reason| GoalStatus::Blocked { reason })
        });
        Ok(archiver)
    }

    fn find_leadership(&self, group_id: RaftGroupId) -> Option<Leadership> {
        Some(self.leaderships.lock().get(&group_id)?.leadership.clone())
    }

    async fn supervise_writers(self: Arc<Self>) {
        loop {
            sleep(POLL_INTERVAL).await;
            let status = self.resources.consensus.get_status().await;
            self.resources.rollback_gate.add_new_replicas(&status);
            let led =
                status.replicas.iter().filter(|group| group.leader_id == Some(status.node_id));
            self.update_writers(led.map(|group| (group.group_id, group.term)).collect());
            if let Some(changes) = &mut *self.leader_changes.lock() {
                for group in status.replicas.iter().filter(|group| group.leader_id.is_some()) {
                    changes.record_term(group.group_id, group.term, Instant::now());
                }
            }
            let change_log = self.resources.consensus.change_log();
            // The leader after a quorum recovery continues the archive with them.
            for group in status.replicas.iter().filter(|group| group.leader_id.is_none()) {
                change_log.retain_changes(group.group_id);
            }
            change_log.expire_changes();
            self.report_lag();
        }
    }

    fn update_writers(&self, terms: BTreeMap<RaftGroupId, u64>) {
        let mut leaderships = self.leaderships.lock();
        leaderships.retain(|group_id, running| terms.get(group_id) == Some(&running.term));
        for (group_id, term) in terms {
            leaderships.entry(group_id).or_insert_with(|| self.start_leadership(group_id, term));
        }
    }

    fn start_leadership(&self, group_id: RaftGroupId, term: u64) -> RunningLeadership {
        let mut tasks = JoinSet::new();
        let writer = Arc::new(WriterHandle::new());
        tasks.spawn(Writer::run(self.resources.clone(), writer.clone(), group_id, term));
        let copier = self.resources.mirror.clone().map(|mirror| {
            let copier = Arc::new(CopierHandle::new(mirror, writer.clone(), group_id));
            tasks.spawn(Copier::run(self.resources.controller.clone(), copier.clone()));
            copier
        });
        RunningLeadership { term, leadership: Leadership { writer, copier }, _tasks: tasks }
    }

    fn report_lag(&self) {
        let leaderships = self.leaderships.lock();
        let leaderships =
            leaderships.iter().map(|(group_id, running)| (group_id, &running.leadership));
        let slowest = leaderships.max_by_key(|(_, leadership)| leadership.get_lag());
        let lag = slowest.map_or(Duration::ZERO, |(_, leadership)| leadership.get_lag());
        get_state_gauge(LAG_GAUGE_NAME).set(lag.as_millis() as i64);
        match slowest.filter(|_| lag.as_millis() > MAX_LAG_MS) {
            Some((group_id, leadership)) => {
                let description = format!(
                    "the index archive of {} is {} s behind: {}",
                    group_id.describe(),
                    lag.as_secs(),
                    leadership.explain_lag()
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
            let mut result = Ok(());
            for leadership in group_ids.into_iter().filter_map(|id| self.find_leadership(id)) {
                leadership.writer.verify_files(controller).await;
                if let Some(copier) = leadership.copier {
                    result =
                        result.and(copier.verify_parts(controller.rpc_client().secret()).await);
                }
            }
            result.map_err(io::Error::other)?;
            return Ok(HookStatus::Finished);
        }
        self.leader_changes.lock().get_or_insert_default();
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
        let results = join_all(waits).await;
        let mut changes = self.leader_changes.lock();
        let is_unstable =
            |id| changes.as_ref().is_some_and(|changes| changes.is_unstable(id, Instant::now()));
        for result in results {
            match result {
                Err(ArchiveError::InProgress(group_id)) if is_unstable(group_id) => {
                    let reason = "its leader changes before a snapshot is complete".into();
                    return Err(io::Error::other(ArchiveError::Behind { group_id, reason }));
                }
                Err(ArchiveError::InProgress(_)) => status = HookStatus::InProgress,
                result => drop(result.map_err(io::Error::other)?),
            }
        }
        changes.take_if(|_| matches!(status, HookStatus::Finished));
        Ok(status)
    }
}
