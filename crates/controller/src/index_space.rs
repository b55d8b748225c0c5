//! Keeps clients from filling the index nodes' disks.
//!
//! A shard's replicas fill at the same rate, and a replica with a full disk stalls. Gateways
//! therefore poll the free space, and send only the commands that a group's [`SpaceLevel`] allows.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use groupstore_commit_log::Disk;
use groupstore_consensus::store::SpaceLevel;
use groupstore_consensus::{ExecuteError, RaftGroupId};
use groupstore_rpc::{Lane, Method, Request, Router};
use groupstore_runtime::metrics::get_state_gauge;
use groupstore_runtime::problems::{clear_problem, raise_problem};
use groupstore_runtime::warn_rate_limited;
use groupstore_types::NodeId;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::catalog::{self, BucketChange};
use crate::protocol::Command;
use crate::{CONTROLLER_RAFT_GROUP_ID, ClusterMap, ControllerClient, DiskSpace, Role};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A gateway polls this often while a disk is within twice its reserve.
const URGENT_POLL_INTERVAL: Duration = Duration::from_millis(100);
const PROBLEM_NAME: &str = "index_space_unknown";

/// The response is `None` if the space cannot be measured.
#[derive(Serialize, Deserialize)]
struct GetIndexSpace;

impl Method for GetIndexSpace {
    const ID: u16 = 0x0404;
    const LANE: Lane = Lane::Control;
    type Response = Option<DiskSpace>;
}

async fn measure_space(disk: &dyn Disk) -> Option<DiskSpace> {
    let result = timeout(POLL_INTERVAL, disk.get_space()).await;
    match result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
        Ok(space) => {
            clear_problem(PROBLEM_NAME, "");
            Some(DiskSpace { capacity_bytes: space.total_bytes, free_bytes: space.available_bytes })
        }
        Err(error) => {
            raise_problem(PROBLEM_NAME, "", format!("its free space cannot be measured: {error}"));
            None
        }
    }
}

/// Measures an index node's `disk` periodically, and reports it to callers and as metrics.
pub fn add_space_handler(router: &mut Router, disk: Arc<dyn Disk>) {
    let (sender, receiver) = watch::channel(None);
    router.add_handler(move |_: Request<GetIndexSpace>, responder| {
        responder.respond(&receiver.borrow())
    });
    tokio::spawn(async move {
        while !sender.is_closed() {
            let space = measure_space(&*disk).await;
            let DiskSpace { capacity_bytes, free_bytes } = space.unwrap_or_default();
            get_state_gauge("index_capacity_bytes").set(capacity_bytes as i64);
            get_state_gauge("index_free_bytes").set(free_bytes as i64);
            sender.send_replace(space);
            sleep(if space.is_some() { URGENT_POLL_INTERVAL } else { POLL_INTERVAL }).await;
        }
    });
}

/// The last known space of each index node.
#[derive(Default)]
pub struct IndexSpaces(pub BTreeMap<NodeId, DiskSpace>);

impl IndexSpaces {
    /// The level of the fullest disk that a majority of `voters` needs. A full minority is an
    /// ordinary failure. A node that is down, or whose space is unknown, is no part of the majority.
    pub fn find_level(&self, map: &ClusterMap, voters: &[NodeId]) -> SpaceLevel {
        let is_up = |node_id: &&NodeId| map.nodes.get(node_id).is_some_and(|node| node.is_up);
        let mut levels: Vec<_> = (voters.iter().filter(is_up))
            .filter_map(|node_id| self.0.get(node_id))
            .map(|space| SpaceLevel::from_space(space.capacity_bytes, space.free_bytes))
            .collect();
        levels.sort();
        levels.get(voters.len() / 2).or(levels.last()).copied().unwrap_or_default()
    }

    pub fn is_out_of_space(&self, map: &ClusterMap, voters: &[NodeId]) -> bool {
        self.find_level(map, voters) > SpaceLevel::Normal
    }

    fn is_any_disk_nearly_full(&self) -> bool {
        self.0.values().any(|space| {
            SpaceLevel::from_space(space.capacity_bytes, space.free_bytes / 2) > SpaceLevel::Normal
        })
    }
}

/// The fullest level at which the controller still takes `command`.
fn get_max_space_level(command: &Command) -> SpaceLevel {
    match command {
        Command::Catalog(
            catalog::Command::CreateBucket { .. }
            | catalog::Command::CreateBucketWithoutBlock { .. }
            | catalog::Command::CreateBucketOnce(_),
        ) => SpaceLevel::Normal,
        Command::Catalog(
            catalog::Command::ChangeBucket { change, .. }
            | catalog::Command::ChangeBucketOnce { change, .. },
        ) => match change {
            BucketChange::BeginDeletion
            | BucketChange::DecideDeletion { .. }
            | BucketChange::FinishDeletion => SpaceLevel::Critical,
            BucketChange::SetLifecycleRules(_) => SpaceLevel::Low,
            _ => SpaceLevel::Normal,
        },
        Command::Catalog(catalog::Command::RecordRequest { .. }) => SpaceLevel::Critical,
        Command::Erasure(crate::erasures::Command::Request(_)) => SpaceLevel::Critical,
        _ => SpaceLevel::Exhausted,
    }
}

impl ControllerClient {
    /// Omits the nodes that do not answer, or cannot measure their space.
    pub async fn fetch_index_spaces(&self, map: &ClusterMap, deadline: Instant) -> IndexSpaces {
        let mut calls = Vec::new();
        for (node_id, node) in map.list_nodes(Role::Index) {
            let call = self.rpc_client().call(&node.address, &GetIndexSpace, deadline);
            calls.push(async move { Some((node_id, call.await.ok()??)) });
        }
        IndexSpaces(join_all(calls).await.into_iter().flatten().collect())
    }

    /// Refuses a client's `command` that the controller's disks have no space for.
    pub fn check_space(&self, command: &Command) -> Result<(), ExecuteError> {
        let level = self.raft_group_client().get_space_level(CONTROLLER_RAFT_GROUP_ID);
        level.check_at_most(get_max_space_level(command), CONTROLLER_RAFT_GROUP_ID)
    }

    /// Keeps each group's space level current.
    pub(crate) async fn track_index_space(self) {
        let mut spaces = IndexSpaces::default();
        while let Some(map) = self.get_cached_map() {
            let start = Instant::now();
            let fresh_spaces = self.fetch_index_spaces(&map, start + POLL_INTERVAL).await;
            // A silent node that was full stays full, and one that had space becomes unknown.
            spaces.0.retain(|node_id, space| {
                let level = SpaceLevel::from_space(space.capacity_bytes, space.free_bytes);
                level > SpaceLevel::Normal && map.nodes.contains_key(node_id)
            });
            spaces.0.extend(fresh_spaces.0);
            for (group_id, voters) in (0..).map(RaftGroupId).zip(&map.groups) {
                let level = spaces.find_level(&map, voters);
                self.raft_group_client().set_space_level(group_id, level);
                if level > SpaceLevel::Normal {
                    warn_rate_limited!(?level, "refusing uploads, because index disks are full");
                }
            }
            let is_urgent = spaces.is_any_disk_nearly_full();
            sleep_until(start + if is_urgent { URGENT_POLL_INTERVAL } else { POLL_INTERVAL }).await;
        }
    }
}
