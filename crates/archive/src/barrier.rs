//! Shares one wait for the archive among all callers that arrived before it started.
//!
//! A group that misses a wait is *lagging* until a background task finds its archive current. No
//! wait includes a lagging group, so it delays only the callers that depend on it.
//!
//! Freed bytes depend on the controller only through its disks, to which fragments may have moved. So
//! a caller can exclude the controller too, while its archive has every disk.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use groupstore_consensus::{RaftGroupClient, RaftGroupId};
use groupstore_controller::{CONTROLLER_RAFT_GROUP_ID, ClusterMap, MapWatch};
use groupstore_types::DiskId;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, RwLock, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::floor::Confirmation;
use crate::protocol::wait_for_group;
use crate::writer::FLUSH_INTERVAL;
use crate::{ArchiveError, ArchiveGoal, Result};

/// A wait sends requests to every group, so it gathers callers until the running waits have ended,
/// or for this long. Under load each wait takes a second.
const MAX_START_DELAY: Duration = Duration::from_millis(200);
const WAIT_TIMEOUT: Duration = Duration::from_secs(5);

/// The reason for each group's lag, or `None` while its archive progresses.
type LaggingGroups = BTreeMap<RaftGroupId, Option<String>>;

struct WaitOutcome {
    confirmations: BTreeMap<RaftGroupId, Confirmation>,
    lagging_groups: LaggingGroups,
}

/// The disks that the controller's archive is known to have.
#[derive(Default)]
struct ArchivedDisks {
    disk_ids: BTreeSet<DiskId>,
    confirmation: Option<Confirmation>,
}

impl ArchivedDisks {
    fn covers_map(&self, map: &ClusterMap) -> bool {
        map.disks.keys().all(|disk_id| self.disk_ids.contains(disk_id))
    }
}

async fn track_archived_disks(
    groups: RaftGroupClient,
    goal: ArchiveGoal,
    mut maps: MapWatch,
    archived_disks: watch::Sender<ArchivedDisks>,
) {
    let has_new_disk = |map: &Arc<ClusterMap>| !archived_disks.borrow().covers_map(map);
    while let Ok(map) = maps.wait_for(has_new_disk).await.map(|map| map.clone()) {
        let deadline = Instant::now() + WAIT_TIMEOUT;
        let group_id = CONTROLLER_RAFT_GROUP_ID;
        if let Ok(confirmation) =
            wait_for_group(&groups, group_id, goal, None, map.version, deadline).await
        {
            let disk_ids = map.disks.keys().copied().collect();
            archived_disks.send_replace(ArchivedDisks { disk_ids, confirmation });
        }
    }
}

pub struct ArchiveBarrier {
    groups: RaftGroupClient,
    goal: ArchiveGoal,
    /// The wait that has not started yet. It is set once that wait has ended.
    next_wait: Mutex<Arc<OnceCell<WaitOutcome>>>,
    /// Each running wait holds a read guard.
    running_waits: RwLock<()>,
    lagging_groups: watch::Sender<LaggingGroups>,
    archived_disks: watch::Receiver<ArchivedDisks>,
}

fn extract_reason(error: ArchiveError) -> Option<String> {
    match error {
        ArchiveError::Behind { reason, .. } => Some(reason),
        _ => None,
    }
}

fn check_groups(lagging_groups: &LaggingGroups, excluded_shards: &BTreeSet<RaftGroupId>) -> Result {
    let required = lagging_groups.iter().filter(|(id, _)| !excluded_shards.contains(id));
    match required.min_by_key(|(_, reason)| reason.is_none()) {
        Some((&group_id, Some(reason))) => {
            Err(ArchiveError::Behind { group_id, reason: reason.clone() })
        }
        Some((&group_id, None)) => Err(ArchiveError::InProgress(group_id)),
        None => Ok(()),
    }
}

impl ArchiveBarrier {
    pub fn new(groups: RaftGroupClient, goal: ArchiveGoal, maps: MapWatch) -> Self {
        let (sender, archived_disks) = watch::channel(ArchivedDisks::default());
        tokio::spawn(track_archived_disks(groups.clone(), goal, maps, sender));
        Self {
            archived_disks,
            groups,
            goal,
            next_wait: Mutex::default(),
            running_waits: RwLock::default(),
            lagging_groups: watch::Sender::default(),
        }
    }

    pub fn list_lagging_groups(&self) -> BTreeSet<RaftGroupId> {
        self.lagging_groups.borrow().keys().copied().collect()
    }

    /// Fails with the reason if a group is lagging.
    pub fn check_lagging_groups(&self) -> Result {
        check_groups(&self.lagging_groups.borrow(), &BTreeSet::new())
    }

    /// Counts the group as lagging until its archive meets the goal.
    pub fn report_lagging_group(&self, group_id: RaftGroupId, reason: Option<String>) {
        let mut is_new = false;
        self.lagging_groups.send_modify(|map| is_new = map.insert(group_id, reason).is_none());
        if !is_new {
            return;
        }
        let (groups, goal) = (self.groups.clone(), self.goal);
        let lagging_groups = self.lagging_groups.clone();
        tokio::spawn(async move {
            while let Err(error) =
                wait_for_group(&groups, group_id, goal, None, 0, Instant::now() + WAIT_TIMEOUT)
                    .await
            {
                lagging_groups.send_modify(|map| drop(map.insert(group_id, extract_reason(error))));
            }
            lagging_groups.send_modify(|map| drop(map.remove(&group_id)));
        });
    }

    /// Meets the goal for every change that was committed before the call, in each group outside
    /// `excluded_shards`. If that names the controller, `map` must have been current at the call.
    pub async fn wait_for_groups(
        &self,
        map: &ClusterMap,
        excluded_shards: &BTreeSet<RaftGroupId>,
    ) -> Result<BTreeMap<RaftGroupId, Confirmation>> {
        let mut excluded_shards = excluded_shards.clone();
        let controller_confirmation = {
            let archived_disks = self.archived_disks.borrow();
            archived_disks.confirmation.filter(|_| archived_disks.covers_map(map))
        };
        if controller_confirmation.is_none() {
            excluded_shards.remove(&CONTROLLER_RAFT_GROUP_ID);
        }
        let excluded_shards = &excluded_shards;
        let mut receiver = self.lagging_groups.subscribe();
        let recovery = receiver.wait_for(|lagging| check_groups(lagging, excluded_shards).is_ok());
        if timeout(WAIT_TIMEOUT, recovery).await.is_err() {
            check_groups(&self.lagging_groups.borrow(), excluded_shards)?;
        }
        let start = Instant::now();
        let wait = self.next_wait.lock().clone();
        let outcome = wait.get_or_init(|| self.run_wait(map)).await;
        check_groups(&outcome.lagging_groups, excluded_shards)?;
        // Under load, one flush ends the waits of all nodes. If they then freed a second's bytes at
        // once, that would take the cores from the requests (`journal/index-archive.md`).
        let spread = FLUSH_INTERVAL.min(2 * start.elapsed());
        let environment = self.groups.rpc_client().environment();
        let delay_us = environment.generate_in_range(0..spread.as_micros() as u64 + 1);
        sleep(Duration::from_micros(delay_us)).await;
        let mut confirmations = outcome.confirmations.clone();
        if let Some(confirmation) = controller_confirmation {
            confirmations.entry(CONTROLLER_RAFT_GROUP_ID).or_insert(confirmation);
        }
        Ok(confirmations)
    }

    async fn run_wait(&self, map: &ClusterMap) -> WaitOutcome {
        drop(timeout(MAX_START_DELAY, self.running_waits.write()).await);
        let _guard = self.running_waits.read().await;
        *self.next_wait.lock() = Arc::default();
        let mut lagging_groups = self.lagging_groups.borrow().clone();
        let deadline = Instant::now() + WAIT_TIMEOUT;
        let group_ids = (0..=map.settings.shard_count).map(RaftGroupId);
        let waits = group_ids.filter(|id| !lagging_groups.contains_key(id)).map(|id| async move {
            (id, wait_for_group(&self.groups, id, self.goal, None, map.version, deadline).await)
        });
        let mut confirmations = BTreeMap::new();
        for (group_id, result) in join_all(waits).await {
            match result.map_err(extract_reason) {
                Ok(confirmation) => confirmations.extend(Some(group_id).zip(confirmation)),
                Err(reason) => {
                    self.report_lagging_group(group_id, reason.clone());
                    lagging_groups.insert(group_id, reason);
                }
            }
        }
        WaitOutcome { confirmations, lagging_groups }
    }
}
