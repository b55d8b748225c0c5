//! One periodic request per node, which reports that it is alive and fetches a newer map.
//!
//! Heartbeats are soft state in the controller's leader. They reach the Raft log only when they
//! change the map.

use std::sync::Arc;
use std::time::Duration;

use groupstore_rpc::{Lane, Method};
use groupstore_types::{DiskId, NodeId};
use serde::{Deserialize, Serialize};

use crate::{ClusterMap, DiskSpace};

/// What a storage node says about one of its disks in each heartbeat.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskReport {
    pub disk_id: DiskId,
    pub space: DiskSpace,
    /// Whether it currently fails I/O. A full disk has not failed.
    pub has_failed: bool,
}

/// Every index node answers this from its cached map, also without a quorum.
#[derive(Default, Serialize, Deserialize)]
pub struct Heartbeat {
    /// `None` for a client that only needs the map.
    pub node_id: Option<NodeId>,
    pub disks: Vec<DiskReport>,
    pub known_version: u64,
}

#[derive(Serialize, Deserialize)]
pub struct HeartbeatResponse {
    pub is_leader: bool,
    pub leader_id: Option<NodeId>,
    pub newer_map: Option<Arc<ClusterMap>>,
    pub interval: Duration,
}

impl Method for Heartbeat {
    const ID: u16 = 0x0401;
    const LANE: Lane = Lane::Control;
    type Response = HeartbeatResponse;
}
