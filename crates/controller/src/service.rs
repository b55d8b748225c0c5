//! The part of the controller that runs on every index node, outside the Raft log.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use groupstore_consensus::ConsensusNode;
use groupstore_rpc::{Lane, Method, Request, Router};
use groupstore_types::NodeId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::heartbeat::{Heartbeat, HeartbeatResponse};
use crate::{ClusterMap, ControllerClient, NodeDescriptor};

const HEARTBEATS_PER_TIMEOUT: u32 = 5;

#[derive(Debug, Clone, Copy)]
pub struct ServiceOptions {
    /// A node is marked down after this long without a heartbeat. The heartbeat interval is a fifth
    /// of it, and the reconciliation interval a tenth.
    pub down_timeout: Duration,
    /// A disk is marked lost after it has been unavailable for this long.
    pub repair_delay: Duration,
    /// An index node's replicas are replaced after it has been down for this long.
    pub replace_delay: Duration,
}

impl Default for ServiceOptions {
    fn default() -> Self {
        Self {
            down_timeout: Duration::from_secs(5),
            repair_delay: Duration::from_mins(15),
            replace_delay: Duration::from_mins(5),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct DescribeNode;

impl Method for DescribeNode {
    const ID: u16 = 0x0402;
    const LANE: Lane = Lane::Control;
    type Response = NodeDescriptor;
}

/// Leads an index node to the controller, when none of its seeds knows where that is.
#[derive(Serialize, Deserialize)]
pub struct AnnounceMap(pub Arc<ClusterMap>);

impl Method for AnnounceMap {
    const ID: u16 = 0x0403;
    const LANE: Lane = Lane::Control;
    type Response = ();
}

#[derive(Default)]
pub(crate) struct SoftState {
    pub leader_id: Option<NodeId>,
    /// Received since the last reconciliation pass.
    pub heartbeats: BTreeMap<NodeId, Heartbeat>,
    /// The senders of heartbeats since the last reachability probe.
    pub sender_ids: BTreeSet<NodeId>,
    /// Their heartbeats are ignored.
    pub unreachable_ids: BTreeSet<NodeId>,
}

pub struct ControllerService {
    pub(crate) controller: ControllerClient,
    pub(crate) consensus: Arc<ConsensusNode>,
    pub(crate) node_id: NodeId,
    pub(crate) options: ServiceOptions,
    pub(crate) state: Mutex<SoftState>,
    pub(crate) descriptor: NodeDescriptor,
}

impl ControllerService {
    pub fn new(
        controller: ControllerClient,
        consensus: Arc<ConsensusNode>,
        node_id: NodeId,
        descriptor: NodeDescriptor,
        options: ServiceOptions,
    ) -> Arc<Self> {
        Arc::new(Self {
            controller,
            consensus,
            node_id,
            options,
            state: Mutex::default(),
            descriptor,
        })
    }

    pub fn add_handlers(self: &Arc<Self>, router: &mut Router) {
        self.add_probe_handler(router);
        let service = self.clone();
        let controller = self.controller.clone();
        let descriptor = self.descriptor.clone();
        router.add_handler(move |request: Request<Heartbeat>, responder| {
            responder.respond(&service.receive_heartbeat(request.message))
        });
        router.add_handler(move |request: Request<AnnounceMap>, _| {
            drop(controller.install_map(request.message.0))
        });
        router
            .add_handler(move |_: Request<DescribeNode>, responder| responder.respond(&descriptor));
    }

    fn receive_heartbeat(&self, heartbeat: Heartbeat) -> HeartbeatResponse {
        let mut state = self.state.lock();
        let is_leader = state.leader_id == Some(self.node_id);
        let known_version = heartbeat.known_version;
        if let Some(node_id) = heartbeat.node_id.filter(|_| is_leader) {
            state.sender_ids.insert(node_id);
            if !state.unreachable_ids.contains(&node_id) {
                state.heartbeats.insert(node_id, heartbeat);
            }
        }
        HeartbeatResponse {
            is_leader,
            leader_id: state.leader_id,
            newer_map: self.controller.get_cached_map().filter(|map| map.version > known_version),
            interval: self.options.down_timeout / HEARTBEATS_PER_TIMEOUT,
        }
    }
}
