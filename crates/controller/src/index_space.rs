//! Stops uploads before the index nodes' disks are full.
//!
//! An index node exits when a write fails, and a shard's replicas fill at the same rate. Gateways
//! therefore poll the free space, and leave a reserve for deletions and compaction.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use groupstore_commit_log::Disk;
use groupstore_consensus::RaftGroupId;
use groupstore_rpc::{Lane, Method, Request, Router};
use groupstore_runtime::metrics::get_state_gauge;
use groupstore_runtime::warn_rate_limited;
use groupstore_types::NodeId;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use crate::{ClusterMap, ControllerClient, DiskSpace, Role};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const MAX_RESERVE_BYTES: u64 = 4 << 30;
const MAX_RESERVE_PERCENT: u64 = 5;

#[derive(Serialize, Deserialize)]
struct GetIndexSpace;

impl Method for GetIndexSpace {
    const ID: u16 = 0x0404;
    const LANE: Lane = Lane::Control;
    type Response = DiskSpace;
}

/// Measures an index node's `disk` periodically, and reports it to callers and as metrics.
pub fn add_space_handler(router: &mut Router, disk: Arc<dyn Disk>) {
    let (sender, receiver) = watch::channel(DiskSpace::default());
    router.add_handler(move |_: Request<GetIndexSpace>, responder| {
        responder.respond(&receiver.borrow())
    });
    tokio::spawn(async move {
        while !sender.is_closed() {
            match disk.get_space().await {
                Ok(space) => {
                    let (capacity_bytes, free_bytes) = (space.total_bytes, space.available_bytes);
                    get_state_gauge("index_capacity_bytes").set(capacity_bytes as i64);
                    get_state_gauge("index_free_bytes").set(free_bytes as i64);
                    sender.send_replace(DiskSpace { capacity_bytes, free_bytes });
                }
                Err(error) => tracing::warn!(%error, "cannot measure free space"),
            }
            sleep(POLL_INTERVAL).await;
        }
    });
}

/// The last known space of each index node.
#[derive(Default)]
pub struct IndexSpaces(pub BTreeMap<NodeId, DiskSpace>);

impl IndexSpaces {
    fn is_full(&self, node_id: &NodeId) -> bool {
        self.0.get(node_id).is_some_and(|space| {
            space.free_bytes
                < MAX_RESERVE_BYTES.min(space.capacity_bytes / 100 * MAX_RESERVE_PERCENT)
        })
    }

    /// Whether `voters` need a full disk for a majority. A full minority is an ordinary failure.
    pub fn is_out_of_space(&self, map: &ClusterMap, voters: &[NodeId]) -> bool {
        let can_grow = |node_id: &&NodeId| {
            map.nodes.get(node_id).is_some_and(|node| node.is_up) && !self.is_full(node_id)
        };
        voters.iter().any(|node_id| self.is_full(node_id))
            && voters.iter().filter(can_grow).count() <= voters.len() / 2
    }
}

impl ControllerClient {
    /// Omits the nodes that do not answer.
    pub async fn fetch_index_spaces(&self, map: &ClusterMap, deadline: Instant) -> IndexSpaces {
        let mut calls = Vec::new();
        for (node_id, node) in map.list_nodes(Role::Index) {
            let call = self.rpc_client().call(&node.address, &GetIndexSpace, deadline);
            calls.push(async move { Some((node_id, call.await.ok()?)) });
        }
        IndexSpaces(join_all(calls).await.into_iter().flatten().collect())
    }

    /// Makes each group count as overloaded while it is out of space.
    pub(crate) async fn track_index_space(self) {
        let mut spaces = IndexSpaces::default();
        while let Some(map) = self.get_cached_map() {
            let deadline = Instant::now() + POLL_INTERVAL;
            spaces.0.extend(self.fetch_index_spaces(&map, deadline).await.0);
            for (group_id, voters) in (0..).map(RaftGroupId).zip(&map.groups).skip(1) {
                let is_out_of_space = spaces.is_out_of_space(&map, voters);
                self.group_client().set_out_of_space(group_id, is_out_of_space);
                if is_out_of_space {
                    warn_rate_limited!("refusing uploads, because index disks are full");
                }
            }
            sleep_until(deadline).await;
        }
    }
}
