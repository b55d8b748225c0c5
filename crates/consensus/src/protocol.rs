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

pub(crate) type AddressBook = std::collections::BTreeMap<NodeId, String>;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    Command,
    Query,
    /// A query whose output is the applied index.
    ReadIndex,
    /// The input is the expected membership index and a [`MembershipChange`].
    ChangeMembership,
    /// The input is a [`MergedQuery`].
    MergedQuery,
}

/// A query of several groups, all of which the node must lead.
#[derive(Serialize, Deserialize)]
pub struct MergedQuery<'a> {
    /// The groups besides [`Execute::group_id`].
    pub other_group_ids: Vec<RaftGroupId>,
    #[serde(with = "serde_bytes")]
    pub query: &'a [u8],
}

impl Operation {
    pub fn is_write(self) -> bool {
        matches!(self, Self::Command | Self::ChangeMembership)
    }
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
    /// On success, the duration of the node's latest log sync, in microseconds.
    type Response = Result<u32, RaftGroupError>;

    fn find_failure(response: &Self::Response) -> Option<&dyn std::fmt::Display> {
        Some(response.as_ref().err().filter(|error| **error != RaftGroupError::NotLeader)?)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum RaftGroupError {
    #[error("this node is not the leader; not applied")]
    NotLeader,
    #[error("the group's queue is full; not applied")]
    QueueFull,
    #[error("the deadline passed in the group's queue; not applied")]
    Expired,
    #[error("leadership changed after the proposal; outcome unknown")]
    LeadershipLost,
    #[error("query failed: {0}")]
    QueryFailed(String),
    /// Its node gives up the leadership, so a retry may succeed.
    #[error("query failed on a damaged replica: {0}")]
    ReplicaDamaged(String),
    #[error("the group is not yet compared with its archive, to rule out a rollback; not applied")]
    RollbackNotExcluded,
    #[error("the group was rolled back, and needs `groupstore admin restore`; not applied")]
    RolledBack,
}

/// The response is `None` if the node knows no leader.
#[derive(Debug, Serialize, Deserialize)]
pub struct FindLeader {
    pub group_id: RaftGroupId,
    /// If present, the node waits briefly until it leads in a later term.
    pub wait_after_term: Option<u64>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum LeaderAnswer {
    Leading { term: u64 },
    Following { leader_address: String },
}

impl Method for FindLeader {
    const ID: u16 = 0x0204;
    /// The lane of [`Execute`], so that a failover waits for no handshake.
    const LANE: Lane = Lane::Data;
    type Response = Option<LeaderAnswer>;
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum MembershipChange {
    /// The node creates an empty replica when the leader's first heartbeat arrives.
    AddLearner(Peer),
    Promote(NodeId),
    /// Removes a voter or a learner. A leader first transfers its leadership.
    Remove(NodeId),
    /// Only starts the transfer. Nodes may later move the leadership again, for balance.
    TransferLeadership(NodeId),
}

/// After any of these, read the group's status again and decide anew.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum MembershipError {
    #[error("expected_index={expected_index} differs from membership_index={membership_index}")]
    Stale { expected_index: u64, membership_index: u64 },
    #[error("a membership change or leadership transfer is in progress")]
    InProgress,
    #[error("node_id={node_id} has not caught up with the leader")]
    NotCaughtUp { node_id: NodeId },
    #[error("the responsive voters would not be a majority after the removal")]
    QuorumAtRisk,
    #[error("invalid membership change: {0}")]
    Invalid(String),
}

/// Deletes a removed replica and its rows. The response says whether the replica is gone; it is
/// false while the replica is busy, or if it is a member as of `membership_index` or later.
#[derive(Debug, Serialize, Deserialize)]
pub struct DestroyReplica {
    pub group_id: RaftGroupId,
    /// The index of a committed membership that lacks the node.
    pub membership_index: u64,
}

impl Method for DestroyReplica {
    const ID: u16 = 0x0205;
    const LANE: Lane = Lane::Control;
    type Response = bool;
}

/// Lets restarted replicas vote without their peers' answers. If the disk was in fact rolled back,
/// acknowledged writes can be lost.
#[derive(Debug, Serialize, Deserialize)]
pub struct DeclareIntact {
    /// `None` selects all of the node's replicas.
    pub group_id: Option<RaftGroupId>,
}

impl Method for DeclareIntact {
    const ID: u16 = 0x0206;
    const LANE: Lane = Lane::Control;
    type Response = ();
}

/// Names the nodes that a client cannot reach. The recipient tells them, and they give up their
/// leaderships for as long as the report is repeated.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReportUnreachable {
    pub node_ids: Vec<NodeId>,
}

impl Method for ReportUnreachable {
    const ID: u16 = 0x021a;
    const LANE: Lane = Lane::Control;
    type Response = ();
}

/// A step of [`crate::recovery::force_membership`]. The response says whether it was accepted.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ForceMembership {
    pub group_id: RaftGroupId,
    pub voters: Vec<NodeId>,
    pub command: Option<Vec<u8>>,
}

impl Method for ForceMembership {
    const ID: u16 = 0x0207;
    const LANE: Lane = Lane::Control;
    type Response = bool;
}

/// Durably creates the replicas of new groups. Skips each group that the node holds or once held.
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

/// The response is `None` unless the node's replica of the group has an entry at `index`.
#[derive(Debug, Serialize, Deserialize)]
pub struct GetEntryTerm {
    pub group_id: RaftGroupId,
    pub index: u64,
}

impl Method for GetEntryTerm {
    const ID: u16 = 0x0209;
    const LANE: Lane = Lane::Control;
    type Response = Option<u64>;
}

#[derive(Debug, Serialize, Deserialize)]
pub struct GetStatus;

impl Method for GetStatus {
    const ID: u16 = 0x0203;
    const LANE: Lane = Lane::Control;
    type Response = NodeStatus;
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct NodeStatus {
    pub node_id: NodeId,
    /// The node's own wall clock, uncorrected.
    pub unix_time_ms: u64,
    /// The node has too little free space to take a snapshot.
    pub is_disk_full: bool,
    pub replicas: Vec<ReplicaStatus>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub group_id: RaftGroupId,
    pub leader_id: Option<NodeId>,
    pub voters: Vec<NodeId>,
    pub learners: Vec<NodeId>,
    /// The log index of the durably committed entry that set `voters` and `learners`.
    pub membership_index: u64,
    pub term: u64,
    pub first_index: u64,
    pub last_index: u64,
    pub last_term: u64,
    pub commit_index: u64,
    pub applied_index: u64,
    /// The recent peak of the time that a local log write or apply took.
    pub delay_ms: u32,
    /// Empty unless this replica leads. Includes the learners.
    pub followers: Vec<FollowerStatus>,
    pub waiting_for: Option<WaitReason>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FollowerStatus {
    pub node_id: NodeId,
    pub match_index: u64,
    /// The number of committed Raft entries that the follower has not acknowledged.
    pub lag_entries: u64,
    pub is_responsive: bool,
    pub is_receiving_snapshot: bool,
}

/// Why a replica cannot fully take part in its group.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum WaitReason {
    #[error("answers from node_ids={:?}, to rule out an old disk", Vec::from_iter(.node_ids.iter().map(|id| id.0)))]
    PeerAnswers { node_ids: Vec<NodeId> },
    #[error("the log up to index={index}")]
    CatchUp { index: u64 },
    #[error("a snapshot from the leader")]
    Snapshot,
    #[error("the election of a leader")]
    Leader,
}
