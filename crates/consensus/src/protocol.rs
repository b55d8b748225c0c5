//! The requests that clients and operators send to a consensus node.

use groupstore_rpc::{Lane, Method};
use groupstore_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::RaftGroupId;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peer {
    pub node_id: NodeId,
    pub address: String,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    Command,
    Query,
}

/// Runs the request payload on the group's state machine. Its result is the response payload.
#[derive(Debug, Serialize, Deserialize)]
pub struct Execute {
    pub group_id: RaftGroupId,
    pub operation: Operation,
}

impl Method for Execute {
    const ID: u16 = 0x0201;
    const LANE: Lane = Lane::Data;
    type Response = Result<(), GroupError>;
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum GroupError {
    #[error("this node is not the leader (leader_id={leader_id:?}); not applied")]
    NotLeader { leader_id: Option<NodeId> },
    #[error("the group's queue is full; not applied")]
    QueueFull,
    #[error("the deadline passed in the group's queue; not applied")]
    Expired,
    #[error("leadership changed after the proposal; outcome unknown")]
    LeadershipLost,
    #[error("query failed: {0}")]
    QueryFailed(String),
}

/// Durably creates the replicas that do not exist yet.
#[derive(Debug, Serialize, Deserialize)]
pub struct CreateReplicas {
    /// Each group's initial voters, which must be the same on every node.
    pub groups: Vec<(RaftGroupId, Vec<NodeId>)>,
    pub peers: Vec<Peer>,
}

impl Method for CreateReplicas {
    const ID: u16 = 0x0202;
    const LANE: Lane = Lane::Control;
    type Response = ();
}

#[derive(Debug, Serialize, Deserialize)]
pub struct GetStatus;

impl Method for GetStatus {
    const ID: u16 = 0x0203;
    const LANE: Lane = Lane::Control;
    type Response = NodeStatus;
}

#[derive(Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    pub node_id: NodeId,
    pub replicas: Vec<ReplicaStatus>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub group_id: RaftGroupId,
    pub leader_id: Option<NodeId>,
    pub voters: Vec<NodeId>,
    pub term: u64,
    pub first_index: u64,
    pub last_index: u64,
    pub commit_index: u64,
    pub applied_index: u64,
}
